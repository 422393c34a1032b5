//! The reasons for which a node does not start, or stops.

use std::io;
use std::path::PathBuf;

use crate::config::ConfigError;

/// The reason for which a node did not start, or stopped without being asked to.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// The manifest or a certificate cannot be used, or does not fit this program.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The write-ahead log failed. After a failed write or sync the node acknowledges nothing more.
    #[error(transparent)]
    Storage(#[from] pavane_wal::Error),
    /// Stored data is damaged, and no other node has a copy.
    #[error("{0}; no other node has a copy, so restore its data directory from a backup")]
    Corrupt(pavane_wal::Error),
    /// The node has stopped before a checkpoint could replace damaged records.
    #[error(
        "stopped with damaged records before offset {0} of the write-ahead log, which no checkpoint has replaced; restore its data directory from a backup"
    )]
    UnreplacedDamage(u64),
    /// A replica cannot read its log, and its group cannot do without it.
    #[error(
        "{0}; the log is kept, because no majority of other replicas runs with complete logs. Start them and then this node, or repair its disk"
    )]
    Unreadable(pavane_wal::Error),
    /// Another process runs as this replica, and its address leads there.
    #[error(
        "another process runs as this replica at {address}, and this one would supersede it. If this machine should run it, stop that process, and make the name resolve to this machine"
    )]
    Superseded {
        /// The address in the manifest.
        address: String,
    },
    /// The stored data does not fit the roles of this program.
    #[error("cannot open the data in {}: {error}", path.display())]
    Recovery {
        /// The node's data directory.
        path: PathBuf,
        /// The cause.
        error: io::Error,
    },
    /// The node's address cannot be bound.
    #[error("cannot listen on {address}: {error}; {}", describe_remedy(error))]
    Listen {
        /// The address in the manifest.
        address: String,
        /// The cause.
        error: io::Error,
    },
    /// The operating system refused a thread, a pipe or a wait.
    #[error("system call failed: {0}")]
    System(#[from] io::Error),
    /// The code of a role panicked or failed an `assert`.
    #[error("a thread of the node panicked")]
    Panicked,
}

fn describe_remedy(error: &io::Error) -> &'static str {
    match error.kind() {
        io::ErrorKind::AddrInUse => {
            "stop the process that uses this port, or change the node's address in cluster.json"
        }
        _ => "check that the address belongs to this machine",
    }
}
