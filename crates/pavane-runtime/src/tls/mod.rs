//! Mutual TLS: the certificates of a cluster, and the rustls configurations that use them.
//!
//! A directory holds `ca.pem`, and a `.pem` and a `.key` file for each of `node` and `client`. Only a
//! node certificate has the name [`NODE_DNS_NAME`], so a client cannot act as a peer.

mod authority;
mod certificates;
mod history;
mod issuer;
mod keys;
mod proposal;
#[cfg(test)]
mod tests;

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;

use rustls::ClientConfig;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;

use crate::config::ConfigError;
pub use authority::{DEFAULT_LIFETIME_DAYS, Subject, get_authority_directory};
pub use certificates::Certificates;
pub use history::CertificateHistory;
pub use issuer::Issuer;
pub use keys::PublicKeys;

/// The DNS name in every node certificate. It is never resolved.
pub const NODE_DNS_NAME: &str = "node.pavane.invalid";
/// The DNS name that marks a node certificate as that of one machine.
const MACHINE_DNS_NAME: &str = "machine.pavane.invalid";
/// The gauge with the Unix time at which a node's certificate expires.
pub const EXPIRY_GAUGE: &str = "certificate_expiry_timestamp_seconds";
/// The start of a TLS alert record, which is what a node answers to a client without TLS.
pub(crate) const ALERT_PREFIX: [u8; 3] = [21, 3, 3];

/// Which certificate of a TLS directory a process presents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Identity {
    /// `node.pem` and `node.key`.
    Node,
    /// `client.pem` and `client.key`.
    Client,
}

impl Identity {
    fn get_file_stem(self) -> &'static str {
        match self {
            Self::Node => "node",
            Self::Client => "client",
        }
    }
}

/// Returns the host of `host:port`, without the brackets of an IPv6 address.
pub(crate) fn get_host(address: &str) -> &str {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    host.trim_matches(['[', ']'])
}

fn format_error(error: impl ToString) -> String {
    error.to_string()
}

/// Creates `directory` if it is missing, and locks it until the result is dropped.
fn lock_directory(directory: &Path) -> Result<File, ConfigError> {
    (DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory))
    .and_then(|()| File::open(directory))
    .and_then(|handle| handle.lock().map(|()| handle))
    .map_err(|error| ConfigError::from_io(directory, error))
}

/// Succeeds if another node of the directory has removed the file first.
fn remove_file(path: &Path) -> Result<(), String> {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            Err(format!("cannot remove {}: {error}", path.display()))
        }
        _ => Ok(()),
    }
}

/// Creates an authority, whose key goes to [`get_authority_directory`]. Writes its certificate, a node
/// certificate that is valid for `hosts`, and a client certificate to `directory`.
pub fn generate_certificates(directory: &Path, hosts: &[&str]) -> Result<(), ConfigError> {
    let mut authorities = Certificates::default();
    let certificates = (authorities.add_authority())
        .and_then(|()| Issuer::load(&authorities, directory, DEFAULT_LIFETIME_DAYS))
        .and_then(|issuer| issuer.create_credentials(Subject::Operator(hosts)))
        .map_err(|error| ConfigError::from_message(directory, error))?
        .with_files(&authorities);
    // A link or a mount point, which a restore has emptied.
    if directory.is_dir() {
        return certificates.save(directory);
    }
    // The directory appears complete or not at all, since its presence means "already generated".
    let temporary_directory = directory.with_added_extension("tmp");
    certificates.save(&temporary_directory)?;
    std::fs::rename(&temporary_directory, directory)
        .map_err(|error| ConfigError::from_io(directory, error))
}

/// AES-128-GCM comes first because it is the cheapest suite on processors with AES instructions.
/// So does X25519: a key exchange on P-384 blocks the event loop for milliseconds.
#[allow(
    deprecated,
    reason = "ring builds in seconds and without cmake; it lacks only post-quantum key exchange"
)]
fn create_provider() -> Arc<rustls::crypto::CryptoProvider> {
    let mut provider = rustls::crypto::ring::default_provider();
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    provider
        .kx_groups
        .sort_by_key(|group| group.name() != rustls::NamedGroup::X25519);
    Arc::new(provider)
}

/// Loads the configuration for connecting to nodes as `identity`.
pub fn load_client_config(
    directory: &Path,
    identity: Identity,
) -> Result<Arc<ClientConfig>, ConfigError> {
    let config = Certificates::load(directory)?.create_client_config(identity);
    config.map_err(|error| ConfigError::from_message(directory, error))
}

/// Returns the name to verify when connecting to any node.
pub fn get_server_name() -> ServerName<'static> {
    ServerName::try_from(NODE_DNS_NAME).expect("NODE_DNS_NAME is a valid DNS name")
}

/// Returns whether a verified `certificate` belongs to a node.
pub fn is_node_certificate(certificate: &CertificateDer<'_>) -> bool {
    has_name(certificate, &get_server_name())
}

/// Returns whether a verified `certificate` is that of one machine, which may not change certificates.
pub(crate) fn is_machine_certificate(certificate: &CertificateDer<'_>) -> bool {
    ServerName::try_from(MACHINE_DNS_NAME).is_ok_and(|name| has_name(certificate, &name))
}

fn has_name(certificate: &CertificateDer<'_>, name: &ServerName<'_>) -> bool {
    ParsedCertificate::try_from(certificate)
        .and_then(|parsed| rustls::client::verify_server_name(&parsed, name))
        .is_ok()
}

/// Starts the TLS session of a connection to a node.
pub(crate) fn create_client_session(
    config: &Arc<ClientConfig>,
) -> std::io::Result<rustls::Connection> {
    let session = rustls::ClientConnection::new(config.clone(), get_server_name());
    session.map(Into::into).map_err(std::io::Error::other)
}
