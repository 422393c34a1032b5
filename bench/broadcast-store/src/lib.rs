//! The metadata store, projected so that the label of every choice goes to every node. It is the
//! baseline for the inferred projection:
//!
//! ```sh
//! pavane build --manifest-path bench/broadcast-store/Cargo.toml --output-dir target/broadcast
//! pavane cluster up --executables target/broadcast --topology FILE --data-dir DIR
//! ```

pub use metastore::{describe_system, nodes};
