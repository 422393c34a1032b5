//! The load generator of the metadata store and its workload file, for the `metastore` command and `bench/peers`.

#![forbid(unsafe_code)]

#[doc(hidden)]
pub mod bench;
#[doc(hidden)]
pub mod workload;
