//! Sockets, disks and timers for Pavane role programs.

#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod admin;
#[allow(dead_code)]
mod channel;
pub mod client;
pub mod config;
pub mod tls;
#[allow(dead_code)]
mod wire;
