//! The client side of the metadata store: a retrying [`StoreClient`].

#![forbid(unsafe_code)]
#![warn(missing_docs)]

// The load generator drives it from its own event loop.
#[doc(hidden)]
pub mod balancer;
mod client;
mod discovery;
mod log_reader;
mod open_attempts;
mod watermark_file;
mod witness;

#[doc(hidden)]
pub use client::is_permanent_refusal;
pub use client::{Gateways, StoreClient, StoreError};
pub use log_reader::{LogEntryView, LogPage, LogReader};
