//! What a node has durably promised about the cluster version.

use std::path::PathBuf;

use pavane_core::ClusterVersion;
use serde::{Deserialize, Serialize};

use crate::config::{
    ClusterDirectory, ClusterId, ConfigError, Manifest, load_checksummed, save_checksummed,
};

const FILE_NAME: &str = "cluster-version";
const RECORD_VERSION: u32 = 1;

/// The progress of the cluster's upgrades, as far as one node knows it. Both versions only grow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionState {
    /// The node refuses each peer whose build lacks this version, and does not start with such a build.
    pub finalized: ClusterVersion,
    /// The version of new instances and records. A majority of each group has finalized it.
    pub enabled: ClusterVersion,
}

impl VersionState {
    /// Returns the state after both steps of the finalization of `version`.
    pub fn enable(version: ClusterVersion) -> Self {
        Self {
            finalized: version,
            enabled: version,
        }
    }

    /// Returns the state of a node that knows all that either knows.
    pub fn join(self, other: Self) -> Self {
        Self {
            finalized: self.finalized.join(other.finalized),
            enabled: self.enabled.join(other.enabled),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Record {
    cluster_id: ClusterId,
    state: VersionState,
}

/// Describes why a build whose latest version is `build_version` cannot run after `finalized`.
pub fn describe_outdated_build(build_version: ClusterVersion, finalized: ClusterVersion) -> String {
    format!(
        "the cluster has finalized version {finalized}, and this build has version {build_version}; a finalized upgrade cannot be rolled back"
    )
}

impl ClusterDirectory {
    pub(crate) fn get_version_path(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join(FILE_NAME)
    }

    /// Returns what the node called `name` has recorded, or the state at the creation of the cluster.
    pub fn load_version_state(
        &self,
        manifest: &Manifest,
        name: &str,
    ) -> Result<VersionState, ConfigError> {
        let record: Option<Record> =
            load_checksummed(&self.get_version_path(name), RECORD_VERSION)?;
        // A restore gives the cluster another id.
        let record = record.filter(|record| record.cluster_id == manifest.cluster_id);
        let initial = VersionState::enable(manifest.initial_version);
        Ok(record.map_or(initial, |record| record.state.join(initial)))
    }

    pub(crate) fn save_version_state(
        &self,
        cluster_id: ClusterId,
        name: &str,
        state: VersionState,
    ) -> Result<(), ConfigError> {
        let record = Record { cluster_id, state };
        save_checksummed(&self.get_version_path(name), RECORD_VERSION, &record)
    }
}
