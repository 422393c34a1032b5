//! Sockets, disks and timers for Pavane role programs.

pub mod config;
pub mod tls;
