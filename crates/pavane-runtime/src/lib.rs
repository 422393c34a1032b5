//! Sockets, disks and timers for Pavane role programs.
//!
//! | To | Use |
//! |---|---|
//! | Describe a cluster | [`config`], [`tls`] |
//! | Run a node as a process | [`run_main`] |
//! | Run a node inside your own program | [`EmbeddedNode`] |
//! | Create its nodes on other machines | [`bootstrap`] |
//! | Send requests | [`client`] |
//! | Reconfigure running nodes | [`control`] |
//!
//! The runtime knows no protocol. It moves the messages and records of a [`pavane_core::Node`].

#![deny(unsafe_code)]
#![warn(missing_docs)]

#[cfg(target_os = "linux")]
mod address_space_holder;
mod admin;
mod admission;
mod allocator;
pub mod backup;
pub mod bootstrap;
mod build_description;
mod build_record;
mod channel;
pub mod client;
pub mod config;
pub mod control;
mod drain_record;
mod embedded;
mod error;
mod event_queue;
mod former_processes;
mod histogram;
mod log_store;
mod log_text;
mod memory;
mod memory_limits;
mod network;
mod placement;
mod process;
mod replica_group;
mod server;
mod source_description;
mod suspensions;
pub mod tls;
mod version_record;
mod wire;
mod workers;

pub use admin::{Instance, InstanceList, InstanceQuery};
pub use allocator::Allocator;
pub use build_record::BuildRecord;
pub use drain_record::erase_drain_record;
pub use embedded::EmbeddedNode;
pub use error::NodeError;
pub use memory::disable_huge_pages;
pub use pavane_core::{BuildIdentity, ClusterVersion};
pub use pavane_core::{Resolution, SuspendedInstance};
pub use process::{run_main, run_recorded_main};
pub use tokio::sync::broadcast::error::RecvError;
pub use version_record::{VersionState, describe_outdated_build};
