//! Tests the projection of random choreographies against the reference semantics.
//!
//! [`source`] turns a seed into a `choreography!` block, rustc compiles batches of them, and
//! [`Subject::check_conformance`] explores each on real nodes. See `docs/internals/projection.md`.

#![warn(missing_docs)]

pub mod differential;
mod explore;
pub mod extension;
mod hints;
pub mod peer;
pub mod production;
mod pruning;
pub mod replication;
pub mod services;

pub mod source;
pub mod storage;
mod subject;

pub use subject::{Report, Subject, print_reports};
