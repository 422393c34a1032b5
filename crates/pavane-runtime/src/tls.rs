//! Mutual TLS: the certificates of a cluster, and the rustls configurations that use them.
//!
//! A directory holds `ca.pem`, `node.pem`, `node.key`, `client.pem` and `client.key`. Only a node
//! certificate has the name [`NODE_DNS_NAME`], so a client cannot act as a peer.

use std::collections::BTreeSet;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::config::{ConfigError, write_file_atomically};

/// The DNS name in every node certificate. It is never resolved.
pub const NODE_DNS_NAME: &str = "node.pavane.invalid";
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

/// Writes a new certificate authority, a node certificate that is valid for `hosts`, and a client
/// certificate to `directory`. The authority's key is discarded.
pub fn generate_certificates(directory: &Path, hosts: &[&str]) -> Result<(), ConfigError> {
    let files = create_certificate_files(hosts)
        .map_err(|error| ConfigError::from_message(directory, error))?;
    // The directory appears complete or not at all, since its presence means "already generated".
    let temporary_directory = directory.with_added_extension("tmp");
    let create_error = |error| ConfigError::from_io(directory, error);
    std::fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&temporary_directory)
        .map_err(create_error)?;
    for (name, text) in files {
        write_file_atomically(&temporary_directory.join(name), text.as_bytes(), 0o600)?;
    }
    std::fs::rename(&temporary_directory, directory).map_err(create_error)
}

fn create_certificate_files(hosts: &[&str]) -> Result<Vec<(String, String)>, rcgen::Error> {
    let mut authority = CertificateParams::default();
    authority
        .distinguished_name
        .push(DnType::CommonName, "Pavane cluster authority");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority_key = generate_key()?;
    let mut files = vec![(
        "ca.pem".to_owned(),
        authority.self_signed(&authority_key)?.pem(),
    )];
    let issuer = Issuer::new(authority, authority_key);

    let node_names: BTreeSet<_> = hosts.iter().copied().chain([NODE_DNS_NAME]).collect();
    for (identity, names) in [
        (Identity::Node, node_names),
        (Identity::Client, ["client.pavane.invalid"].into()),
    ] {
        let stem = identity.get_file_stem();
        let mut parameters =
            CertificateParams::new(names.into_iter().map(String::from).collect::<Vec<_>>())?;
        parameters
            .distinguished_name
            .push(DnType::CommonName, format!("Pavane {stem}"));
        parameters.use_authority_key_identifier_extension = true;
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if identity == Identity::Node {
            parameters
                .extended_key_usages
                .push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let key = generate_key()?;
        files.push((
            format!("{stem}.pem"),
            parameters.signed_by(&key, &issuer)?.pem(),
        ));
        files.push((format!("{stem}.key"), key.serialize_pem()));
    }
    Ok(files)
}

struct Credentials {
    roots: Arc<RootCertStore>,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
}

fn load_credentials(directory: &Path, identity: Identity) -> Result<Credentials, ConfigError> {
    let load_chain = |name: &str| {
        let path = directory.join(name);
        CertificateDer::pem_file_iter(&path)
            .and_then(Iterator::collect::<Result<Vec<_>, _>>)
            .map_err(|error| ConfigError::from_message(&path, error))
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(load_chain("ca.pem")?);
    let stem = identity.get_file_stem();
    let key_path = directory.join(format!("{stem}.key"));
    Ok(Credentials {
        roots: Arc::new(roots),
        chain: load_chain(&format!("{stem}.pem"))?,
        key: PrivateKeyDer::from_pem_file(&key_path)
            .map_err(|error| ConfigError::from_message(&key_path, error))?,
    })
}

/// Handshakes run on a node's event loop, and a new leader gets hundreds at once. With `rcgen`'s
/// default, P-384, each takes milliseconds. Ed25519 is faster still, but OpenSSL 3.0, and so `curl`,
/// cannot load the PKCS #8 v2 keys that `ring` writes for it.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// AES-128-GCM comes first because it is the cheapest suite on processors with AES instructions.
#[allow(
    deprecated,
    reason = "ring builds in seconds and without cmake; it lacks only post-quantum key exchange"
)]
fn create_provider() -> Arc<rustls::crypto::CryptoProvider> {
    let mut provider = rustls::crypto::ring::default_provider();
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

/// Loads the configuration for connecting to nodes as `identity`.
pub fn load_client_config(
    directory: &Path,
    identity: Identity,
) -> Result<Arc<ClientConfig>, ConfigError> {
    let Credentials { roots, chain, key } = load_credentials(directory, identity)?;
    let mut config = ClientConfig::builder_with_provider(create_provider())
        .with_safe_default_protocol_versions()
        .and_then(|builder| {
            builder
                .with_root_certificates(roots)
                .with_client_auth_cert(chain, key)
        })
        .map_err(|error| ConfigError::from_message(directory, error))?;
    config.resumption = rustls::client::Resumption::disabled();
    Ok(Arc::new(config))
}

/// Loads the configuration with which a node accepts connections.
pub fn load_server_config(directory: &Path) -> Result<Arc<ServerConfig>, ConfigError> {
    let Credentials { roots, chain, key } = load_credentials(directory, Identity::Node)?;
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, create_provider())
        .build()
        .map_err(|error| ConfigError::from_message(&directory.join("ca.pem"), error))?;
    let mut config = ServerConfig::builder_with_provider(create_provider())
        .with_safe_default_protocol_versions()
        .and_then(|builder| {
            builder
                .with_client_cert_verifier(verifier)
                .with_single_cert(chain, key)
        })
        .map_err(|error| ConfigError::from_message(directory, error))?;
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}

/// Returns the name to verify when connecting to any node.
pub fn get_server_name() -> ServerName<'static> {
    ServerName::try_from(NODE_DNS_NAME).expect("NODE_DNS_NAME is a valid DNS name")
}

/// Returns whether a verified `certificate` belongs to a node.
pub fn is_node_certificate(certificate: &CertificateDer<'_>) -> bool {
    ParsedCertificate::try_from(certificate)
        .and_then(|parsed| rustls::client::verify_server_name(&parsed, &get_server_name()))
        .is_ok()
}

/// Starts the TLS session of a connection to a node.
pub(crate) fn create_client_session(
    config: &Arc<ClientConfig>,
) -> std::io::Result<rustls::Connection> {
    let session = rustls::ClientConnection::new(config.clone(), get_server_name());
    session.map(Into::into).map_err(std::io::Error::other)
}
