//! The client side of the metadata store: a retrying [`StoreClient`], the [`workload`] file, and
//! the load generator that verifies every answer ([`mod@bench`]).

#![forbid(unsafe_code)]

pub mod bench;
mod client;
pub mod workload;

pub use client::{Gateways, StoreClient, StoreError};
