//! The client side of the metadata store: a retrying [`StoreClient`].

#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod balancer;
// The load generator and its workload file are public only for the `metastore` command and `bench/peers`.
#[doc(hidden)]
pub mod bench;
mod client;
mod open_attempts;
mod watermark_file;
mod witness;
#[doc(hidden)]
pub mod workload;

pub use client::{Gateways, StoreClient, StoreError};
