//! Replaces the certificates of a running node.

use std::time::UNIX_EPOCH;

use super::Server;
use crate::control::ControlRequest;
use crate::tls::{Certificates, PublicKeys};

/// Returns whether the encoded [`ControlRequest`] in `json` writes to `tls/`.
pub(super) fn changes_certificates(json: &[u8]) -> bool {
    matches!(
        serde_json::from_slice(json),
        Ok(ControlRequest::PrepareKeys(_) | ControlRequest::InstallCertificates(_))
    )
}

impl Server {
    fn get_certificates(&self) -> Result<&Certificates, String> {
        (self.deployment.certificates.as_ref())
            .ok_or_else(|| "the cluster does not use TLS".to_owned())
    }

    /// Returns the Unix time at which the node's certificate expires.
    pub(super) fn find_expiry_seconds(&self) -> Option<u64> {
        let time = self
            .deployment
            .certificates
            .as_ref()?
            .get_expiry_time(crate::tls::Identity::Node)?;
        Some(time.duration_since(UNIX_EPOCH).ok()?.as_secs())
    }

    pub(super) fn prepare_keys(&self, renewal_id: u64) -> Result<PublicKeys, String> {
        self.get_certificates()?;
        PublicKeys::prepare(&self.deployment.directory.get_tls_directory(), renewal_id)
    }

    /// Returns `update` with its keys, if the node can adopt it.
    pub(super) fn verify_certificates(
        &self,
        update: &Certificates,
    ) -> Result<Certificates, String> {
        let current = self.get_certificates()?;
        let update = update.with_prepared_keys(&self.deployment.directory.get_tls_directory())?;
        let client_host = (self.deployment.build.has_requests).then(|| self.entry.get_host());
        current.verify_installation(&current.with_files(&update), client_host)?;
        Ok(update)
    }

    pub(super) fn install_certificates(&mut self, update: &Certificates) -> Result<(), String> {
        let directory = self.deployment.directory.get_tls_directory();
        let (current, update) = (self.get_certificates()?, self.verify_certificates(update)?);
        let successor = current.with_files(&update);
        let (server_config, client_config) = successor.create_node_configs()?;
        current.remove_legacy_key(&directory, false)?;
        update.save_update(&directory)?;
        self.connections.tls = Some(server_config);
        self.peers.tls = Some(client_config);
        self.deployment.certificates = Some(successor);
        Ok(())
    }
}
