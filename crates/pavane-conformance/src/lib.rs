//! Tests the projection of random choreographies against the reference semantics.
//!
//! [`source`] turns a seed into a `choreography!` block, rustc compiles batches of them, and
//! [`Subject::check_conformance`] explores each on real nodes. See `docs/semantics.md`.

#![warn(missing_docs)]

mod explore;
pub mod peer;
mod simulate;
pub mod source;
mod subject;

pub use subject::{Report, Subject, print_reports};
