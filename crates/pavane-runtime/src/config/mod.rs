//! What a cluster consists of: the topology that a user writes, and the manifest resolved from it.

mod checksummed_file;
mod directory;
mod disk;
mod duration;
mod files;
mod legacy_directory;
mod manifest;
mod names;
mod origin;
mod placement;
mod port_counter;
mod settings;
mod topology;
mod validation;

use std::io;
use std::path::{Path, PathBuf};

pub(crate) use checksummed_file::{load_checksummed, save_checksummed};
pub use directory::ClusterDirectory;
pub(crate) use directory::write_file_atomically;
pub(crate) use disk::{DiskHistory, Durability};
pub use disk::{Grant, PermitRequest, PermitScope, erase_restart_proof};
pub(crate) use files::allow_missing;
pub use manifest::{ClusterId, MANIFEST_VERSION, Manifest, NodeEntry, NodePresence};
pub(crate) use names::is_loopback_host;
pub use names::{get_listen_address, parse_address, validate_name};
pub use origin::Origin;
pub use placement::SpareMachines;
pub use settings::{Settings, SettingsOverrides};
pub use topology::{GroupSpec, MAX_NODE_COUNT, MachineSpec, ParameterValue, Topology};
pub use validation::find_toml_line;

/// A topology, manifest or certificate that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// A file could not be read or written.
    #[error("{}: {error}", path.display())]
    Io {
        /// The file.
        path: PathBuf,
        /// The cause.
        error: io::Error,
    },
    /// A file has a mistake at a known line.
    #[error("{}:{line}: {message}", path.display())]
    InvalidLine {
        /// The file.
        path: PathBuf,
        /// The line, from 1.
        line: usize,
        /// The cause.
        message: String,
    },
    /// A file cannot be used as a whole.
    #[error("{}: {message}", path.display())]
    InvalidFile {
        /// The file.
        path: PathBuf,
        /// The cause.
        message: String,
    },
}

impl ConfigError {
    pub(crate) fn from_io(path: &Path, error: io::Error) -> Self {
        let path = path.to_owned();
        Self::Io { path, error }
    }

    pub(crate) fn from_message(path: &Path, message: impl ToString) -> Self {
        let (path, message) = (path.to_owned(), message.to_string());
        Self::InvalidFile { path, message }
    }
}
