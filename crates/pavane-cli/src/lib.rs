//! The pavane command.
