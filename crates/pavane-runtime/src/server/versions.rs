//! Finalizes and enables a cluster version on one node, and passes that on to its peers.
//!
//! `pavane cluster finalize` reaches the nodes that answer. Any other learns of it from the first peer that
//! it exchanges a [`PeerCode`] with, and then follows, or exits if its build is too old.

use pavane_core::{ClusterVersion, Input};

use super::Server;
use crate::config::ConfigError;
use crate::placement::PeerCode;
use crate::version_record::{VersionState, describe_outdated_build};

impl Server {
    /// Stores `state`, and then applies it. After a failure, the node exits.
    fn adopt_version_state(&mut self, state: VersionState) {
        let deployment = &mut self.deployment;
        let state = deployment.versions.join(state);
        if state == deployment.versions || deployment.failure.is_some() {
            return;
        }
        let (directory, name) = (&deployment.directory, &self.entry.name);
        deployment.failure = (directory.save_version_state(self.cluster_id, name, state)).err();
        if !deployment.build.version.includes(state.finalized) {
            let message = describe_outdated_build(deployment.build.version, state.finalized);
            let path = directory.get_version_path(name);
            deployment.failure = Some(ConfigError::from_message(&path, message));
        }
        if deployment.failure.is_some() {
            return;
        }
        tracing::info!(node = %name, finalized = %state.finalized, enabled = %state.enabled, "the cluster version changed");
        deployment.versions = state;
        self.node.handle_input(Input::Version(state.enabled));
        (self.peers).update_versions(&mut self.connections, &deployment.manifest, state);
    }

    /// Records a version that the node has learnt from a message or from its stored data.
    #[inline]
    pub(super) fn record_enabled_version(&mut self) {
        let version = self.node.get_status().get_version();
        if version != self.deployment.versions.enabled {
            self.adopt_version_state(VersionState::enable(version));
        }
    }

    /// Handles [`crate::control::ControlRequest::FinalizeVersion`].
    pub(super) fn finalize_version(
        &mut self,
        version: ClusterVersion,
        is_enabled: bool,
    ) -> Result<(), String> {
        let build_version = self.deployment.build.version;
        if !build_version.includes(version) {
            return Err(format!(
                "its build has version {build_version}, not {version}"
            ));
        }
        self.adopt_version_state(match is_enabled {
            true => VersionState::enable(version),
            false => VersionState {
                finalized: version,
                ..VersionState::default()
            },
        });
        (self.deployment.failure.as_ref()).map_or(Ok(()), |error| Err(error.to_string()))
    }

    /// Merges the versions of `peer`. Fails if this node must not take its messages.
    pub(super) fn receive_versions(&mut self, peer: &PeerCode) -> Result<(), String> {
        self.adopt_version_state(peer.versions);
        let finalized = self.deployment.versions.finalized;
        match peer.build_version.includes(finalized) {
            true => Ok(()),
            false => Err(format!(
                "node `{}` has finalized version {finalized}, and the build of its peer has version {}",
                self.entry.name, peer.build_version
            )),
        }
    }

    /// Fails for a connecting `peer` that has missed a finalization, and has another build. One of the two
    /// may have deleted the marks of the peer's version. The peer connects again once it has followed.
    pub(super) fn verify_peer_version(&self, peer: &PeerCode) -> Result<(), String> {
        let (own, enabled) = (&self.deployment, self.deployment.versions.enabled);
        match peer.versions.finalized.includes(enabled) || peer.build.id == own.build.identity.id {
            true => Ok(()),
            false => Err(format!(
                "node `{}` runs version {enabled}, and its peer another build in version {}",
                self.entry.name, peer.versions.enabled
            )),
        }
    }
}
