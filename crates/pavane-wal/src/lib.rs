//! The write-ahead log of the Pavane runtime.
