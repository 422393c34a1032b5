//! Issues, verifies and stores the certificates of a cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io;
use std::net::IpAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, TrustAnchor, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, Connection, RootCertStore, ServerConfig, ServerConnection};
use serde::{Deserialize, Serialize};

use super::{
    CertificateHistory, Identity, NODE_DNS_NAME, create_client_session, create_provider, has_name,
};
use crate::config::{ConfigError, write_file_atomically};

const AUTHORITY_NAME: &str = "Pavane cluster authority";
const AUTHORITIES_FILE: &str = "ca.pem";
const AUTHORITY_KEY_FILE: &str = "ca.key";
/// Holds all new files until each is written, so that a crash cannot separate a key from its certificate.
const PENDING_FILE: &str = "pending.json";
const PENDING_VERSION: u32 = 1;
const HISTORY_FILE: &str = "history.json";
/// A message of a TLS handshake has at most 65,535 bytes, and the rest of a certificate below 1,000.
const MAX_HOST_LIST_BYTES: usize = 64_000;
const FILE_NAMES: [&str; 7] = [
    AUTHORITIES_FILE,
    AUTHORITY_KEY_FILE,
    "node.pem",
    "node.key",
    "client.pem",
    "client.key",
    HISTORY_FILE,
];

/// The files of a TLS directory, by name. A process needs only some of them.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificates(BTreeMap<String, String>);

/// Handshakes run on a node's event loop, and a new leader gets hundreds at once. With `rcgen`'s
/// default, P-384, each takes milliseconds. Ed25519 is faster still, but OpenSSL 3.0, and so `curl`,
/// cannot load the PKCS #8 v2 keys that `ring` writes for it.
fn generate_key() -> Result<KeyPair, String> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(format_error)
}

fn format_error(error: impl ToString) -> String {
    error.to_string()
}

/// The hash depends on the public keys only.
fn hash_authorities<'a>(roots: impl IntoIterator<Item = &'a TrustAnchor<'a>>) -> u64 {
    let keys = BTreeSet::from_iter(
        roots
            .into_iter()
            .map(|root| &root.subject_public_key_info[..]),
    );
    xxhash_rust::xxh3::xxh3_64(&Vec::from_iter(keys).concat())
}

fn has_key(root: &TrustAnchor, key: &KeyPair) -> bool {
    root.subject_public_key_info.ends_with(key.public_key_raw())
}

/// Returns whether Pavane has created `root`.
fn is_generated(root: &TrustAnchor) -> bool {
    String::from_utf8_lossy(&root.subject).contains(AUTHORITY_NAME)
}

/// The name depends on `key`, so that the authorities of one file differ in it.
fn create_authority_parameters(key: &KeyPair) -> CertificateParams {
    let hash = xxhash_rust::xxh3::xxh3_64(key.public_key_raw());
    let mut parameters = CertificateParams::default();
    let name = format!("{AUTHORITY_NAME} {hash:016x}");
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

/// Runs a handshake between the two configurations in memory.
fn verify_handshake(client: &Arc<ClientConfig>, server: &Arc<ServerConfig>) -> Result<(), String> {
    let mut sender = create_client_session(client).map_err(format_error)?;
    let mut receiver =
        Connection::from(ServerConnection::new(server.clone()).map_err(format_error)?);
    while sender.wants_write() {
        let mut bytes = Vec::new();
        while sender.wants_write() {
            sender.write_tls(&mut bytes).map_err(format_error)?;
        }
        let mut input = &bytes[..];
        while !input.is_empty() {
            receiver.read_tls(&mut input).map_err(format_error)?;
            receiver.process_new_packets().map_err(format_error)?;
        }
        std::mem::swap(&mut sender, &mut receiver);
    }
    match sender.is_handshaking() || receiver.is_handshaking() {
        true => Err("the handshake does not complete".to_owned()),
        false => Ok(()),
    }
}

impl Certificates {
    /// Reads the files that `directory` has and this user may read, after it completes an interrupted [`Self::save`].
    pub fn load(directory: &Path) -> Result<Self, ConfigError> {
        let lock = File::open(directory).map_err(|error| ConfigError::from_io(directory, error))?;
        // A file system without locks is usable, as long as no renewal is in progress.
        _ = lock.lock_shared();
        let pending_path = directory.join(PENDING_FILE);
        if pending_path.exists()
            && lock.lock().is_ok()
            && let Ok(bytes) = fs::read(&pending_path)
        {
            let (version, certificates): (u32, Self) = serde_json::from_slice(&bytes)
                .map_err(|error| ConfigError::from_message(&pending_path, error))?;
            if version != PENDING_VERSION {
                let message =
                    format!("version {version} is not supported; expected {PENDING_VERSION}");
                return Err(ConfigError::from_message(&pending_path, message));
            }
            certificates.write_pending_files(directory)?;
        }
        let read_file = |name: &str| {
            Some((
                name.to_owned(),
                fs::read_to_string(directory.join(name)).ok()?,
            ))
        };
        Ok(Self(FILE_NAMES.into_iter().filter_map(read_file).collect()))
    }

    /// Durably writes the files that differ from those in `directory`.
    pub fn save(&self, directory: &Path) -> Result<(), ConfigError> {
        let lock_directory = || -> io::Result<File> {
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(directory)?;
            let handle = File::open(directory)?;
            handle.lock().map(|()| handle)
        };
        let _lock = lock_directory().map_err(|error| ConfigError::from_io(directory, error))?;
        if self.list_changed_files(directory).next().is_none() {
            return Ok(());
        }
        let bytes =
            serde_json::to_vec(&(PENDING_VERSION, self)).expect("the file names are strings");
        write_file_atomically(&directory.join(PENDING_FILE), &bytes, 0o600)?;
        self.write_pending_files(directory)
    }

    /// Returns the files with which a node connects to another.
    pub(crate) fn select_node_files(mut self) -> Self {
        (self.0)
            .retain(|name, _| [AUTHORITIES_FILE, "node.pem", "node.key"].contains(&name.as_str()));
        self
    }

    fn list_changed_files(&self, directory: &Path) -> impl Iterator<Item = (PathBuf, &String)> {
        (FILE_NAMES.into_iter())
            .filter_map(|name| Some((directory.join(name), self.0.get(name)?)))
            .filter(|(path, text)| fs::read_to_string(path).ok().as_ref() != Some(text))
    }

    /// The caller has locked `directory`.
    fn write_pending_files(&self, directory: &Path) -> Result<(), ConfigError> {
        for (path, text) in self.list_changed_files(directory) {
            write_file_atomically(&path, text.as_bytes(), 0o600)?;
        }
        (fs::remove_file(directory.join(PENDING_FILE)))
            .and_then(|()| File::open(directory)?.sync_all())
            .map_err(|error| ConfigError::from_io(directory, error))
    }

    fn parse_file<T: PemObject>(&self, name: &str) -> Result<Vec<T>, String> {
        let text = self
            .0
            .get(name)
            .ok_or_else(|| format!("{name} is missing or unreadable"))?;
        match T::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>() {
            Ok(items) if items.is_empty() => {
                Err(format!("{name} has no PEM section of the expected type"))
            }
            result => result.map_err(|error| format!("{name}: {error}")),
        }
    }

    fn parse_chain(&self, identity: Identity) -> Result<Vec<CertificateDer<'static>>, String> {
        self.parse_file(&format!("{}.pem", identity.get_file_stem()))
    }

    fn parse_key(&self, identity: Identity) -> Result<PrivateKeyDer<'static>, String> {
        Ok(self
            .parse_file(&format!("{}.key", identity.get_file_stem()))?
            .remove(0))
    }

    fn parse_authorities(&self) -> Result<Arc<RootCertStore>, String> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(self.parse_file(AUTHORITIES_FILE)?);
        Ok(Arc::new(roots))
    }

    fn create_verifier(&self) -> Result<Arc<dyn ClientCertVerifier>, String> {
        WebPkiClientVerifier::builder_with_provider(self.parse_authorities()?, create_provider())
            .build()
            .map_err(|error| format!("{AUTHORITIES_FILE}: {error}"))
    }

    pub(crate) fn create_client_config(
        &self,
        identity: Identity,
    ) -> Result<Arc<ClientConfig>, String> {
        let mut config = ClientConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()
            .map_err(format_error)?
            .with_root_certificates(self.parse_authorities()?)
            .with_client_auth_cert(self.parse_chain(identity)?, self.parse_key(identity)?)
            .map_err(format_error)?;
        config.resumption = rustls::client::Resumption::disabled();
        Ok(Arc::new(config))
    }

    /// Returns the configurations with which a node accepts and opens connections.
    pub(crate) fn create_node_configs(
        &self,
    ) -> Result<(Arc<ServerConfig>, Arc<ClientConfig>), String> {
        let mut config = ServerConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()
            .map_err(format_error)?
            .with_client_cert_verifier(self.create_verifier()?)
            .with_single_cert(
                self.parse_chain(Identity::Node)?,
                self.parse_key(Identity::Node)?,
            )
            .map_err(format_error)?;
        config.send_tls13_tickets = 0;
        Ok((Arc::new(config), self.create_client_config(Identity::Node)?))
    }

    /// Verifies that these authorities have issued the certificate of `identity` in `subject`.
    fn verify_issuer(&self, subject: &Self, identity: Identity) -> Result<(), String> {
        let chain = subject.parse_chain(identity)?;
        let result =
            self.create_verifier()?
                .verify_client_cert(&chain[0], &chain[1..], UnixTime::now());
        result.map(drop).map_err(format_error)
    }

    /// Verifies that nodes with these files and nodes with `successor` all accept each other, and that
    /// the latter accept its client certificate.
    ///
    /// # Errors
    /// A message that names the certificate that would be refused.
    pub fn verify_successor(&self, successor: &Self) -> Result<(), String> {
        if !successor.covers_host(NODE_DNS_NAME) {
            return Err(format!("the new node.pem lacks the name {NODE_DNS_NAME}"));
        }
        let (current, new) = (("current", self), ("new", successor));
        for (verifier, subject) in [(new, new), (current, new), (new, current)] {
            verifier.1.verify_issuer(subject.1, Identity::Node).map_err(|error| {
                format!(
                    "the {} ca.pem does not accept the {} node.pem ({error}); add an authority, then renew, then remove the old authorities",
                    verifier.0, subject.0
                )
            })?;
        }
        let (server, client) = (successor.create_node_configs())
            .map_err(|error| format!("the new node.pem and node.key are not usable ({error})"))?;
        verify_handshake(&client, &server).map_err(|error| {
            format!("nodes cannot connect with the new node.pem ({error}); it needs the usages clientAuth and serverAuth, and a chain below 64 KiB")
        })?;
        if successor.0.contains_key("client.pem") {
            (successor.create_client_config(Identity::Client))
                .and_then(|client| verify_handshake(&client, &server))
                .map_err(|error| {
                    format!("clients cannot connect with the new client.pem ({error})")
                })?;
        }
        Ok(())
    }

    /// Verifies that a running node with these files can adopt `successor`. Its HTTPS clients, if it
    /// has any, verify `client_host`.
    pub(crate) fn verify_installation(
        &self,
        successor: &Self,
        client_host: Option<&str>,
    ) -> Result<(), String> {
        if !successor.get_history().can_replace(&self.get_history()) {
            return Err("another command has changed the certificates in the meantime".to_owned());
        }
        match client_host {
            Some(host) if self.covers_host(host) && !successor.covers_host(host) => Err(format!(
                "the new node.pem does not name {host}, so HTTPS clients would refuse this node"
            )),
            _ => self.verify_successor(successor),
        }
    }

    fn compute_authority_hash(&self) -> u64 {
        let authorities = self.parse_authorities().ok();
        hash_authorities(authorities.iter().flat_map(|store| &store.roots))
    }

    /// Returns whether these files would bring back an authority that the files with `history` have removed.
    pub fn has_removed_authority(&self, history: &CertificateHistory) -> bool {
        let (authorities, key) = (self.parse_authorities().ok(), self.find_authority_key());
        let roots = authorities.iter().flat_map(|store| &store.roots);
        let is_issuer = |root: &TrustAnchor| key.as_ref().is_some_and(|key| has_key(root, key));
        // Release 0.4.0 recorded no removal. Only `add_authority` adds a generated authority, so files that
        // exceed a version of `history` by one predate its removal.
        let removals: [&dyn Fn(&TrustAnchor) -> bool; 3] =
            [&|root| !is_issuer(root), &is_generated, &|root| {
                is_generated(root) && !is_issuer(root)
            }];
        self.get_history().has_authorities_replaced_in(history)
            || removals.iter().any(|is_removed| {
                let (removed, kept): (Vec<_>, Vec<_>) =
                    roots.clone().partition(|root| is_removed(root));
                removed.into_iter().any(is_generated) && history.has_version(hash_authorities(kept))
            })
    }

    /// Returns the versions that led to these files.
    pub fn get_history(&self) -> CertificateHistory {
        CertificateHistory::parse(self.0.get(HISTORY_FILE), self.compute_authority_hash())
    }

    /// Declares these files the version that follows all of `predecessors`.
    pub fn record_version(&mut self, predecessors: &[CertificateHistory]) {
        let mut history = CertificateHistory::default();
        for predecessor in predecessors {
            history.merge(predecessor);
        }
        history.add_version(self.compute_authority_hash());
        self.0
            .insert(HISTORY_FILE.to_owned(), history.format_file());
    }

    /// Issues a node certificate for `hosts`, if the current one lacks one of them and `ca.key` is
    /// that of an authority which Pavane has created. Returns whether it did.
    pub fn cover_hosts(&mut self, hosts: &[&str]) -> Result<bool, String> {
        if !self.has_authority_key() || hosts.iter().all(|host| self.covers_host(host)) {
            return Ok(false);
        }
        let mut successor = self.clone();
        successor.issue_certificate(Identity::Node, hosts)?;
        // An operator's own authority has another name than the issuer of that certificate.
        let is_valid = self.verify_issuer(&successor, Identity::Node).is_ok();
        if is_valid {
            *self = successor;
        }
        Ok(is_valid)
    }

    /// Returns whether the node certificate is valid for `host`.
    pub fn covers_host(&self, host: &str) -> bool {
        match (self.parse_chain(Identity::Node), ServerName::try_from(host)) {
            (Ok(chain), Ok(name)) => has_name(&chain[0], &name),
            _ => false,
        }
    }

    /// Returns `ca.key`, if it belongs to an authority in `ca.pem`.
    fn find_authority_key(&self) -> Option<KeyPair> {
        let key = KeyPair::from_pem(self.0.get(AUTHORITY_KEY_FILE)?).ok()?;
        let authorities = self.parse_authorities().ok()?;
        let mut roots = authorities.roots.iter();
        roots.any(|root| has_key(root, &key)).then_some(key)
    }

    fn get_authority_key(&self) -> Result<KeyPair, String> {
        let message = "ca.key is missing, or belongs to no authority in ca.pem";
        self.find_authority_key().ok_or_else(|| message.to_owned())
    }

    /// Returns whether certificates can be issued without a new authority.
    pub fn has_authority_key(&self) -> bool {
        self.find_authority_key().is_some()
    }

    /// Returns whether `ca.key` has issued `node.pem`. Otherwise clients may not accept its certificates yet.
    pub fn is_issued_by_authority_key(&self) -> bool {
        let mut verifier = self.clone();
        verifier.remove_old_authorities().is_ok()
            && verifier.verify_issuer(self, Identity::Node).is_ok()
    }

    fn append_authority(&mut self, key: &KeyPair) -> Result<(), String> {
        let certificate = create_authority_parameters(key)
            .self_signed(key)
            .map_err(format_error)?;
        let authorities = self.0.entry(AUTHORITIES_FILE.to_owned()).or_default();
        *authorities = format!("{authorities}\n{}", certificate.pem())
            .trim_start()
            .to_owned();
        self.0
            .insert(AUTHORITY_KEY_FILE.to_owned(), key.serialize_pem());
        Ok(())
    }

    /// Adds a new authority to `ca.pem`. It issues all later certificates.
    pub fn add_authority(&mut self) -> Result<(), String> {
        self.append_authority(&generate_key()?)
    }

    /// Removes all authorities from `ca.pem` but that of `ca.key`.
    pub fn remove_old_authorities(&mut self) -> Result<(), String> {
        let key = self.get_authority_key()?;
        self.0.remove(AUTHORITIES_FILE);
        self.append_authority(&key)
    }

    /// Replaces the key and certificate of `identity`. That of a node is valid for `hosts`.
    pub fn issue_certificate(&mut self, identity: Identity, hosts: &[&str]) -> Result<(), String> {
        let authority_key = self.get_authority_key()?;
        let issuer = Issuer::new(create_authority_parameters(&authority_key), authority_key);
        let (stem, key) = (identity.get_file_stem(), generate_key()?);
        let names: BTreeSet<_> = match identity {
            Identity::Node => hosts.iter().copied().chain([NODE_DNS_NAME]).collect(),
            Identity::Client => ["client.pavane.invalid"].into(),
        };
        // DER adds 2 bytes to each name, or 3 from a length of 128.
        let count_bytes = |name: &&str| match name.parse() {
            Ok(IpAddr::V4(_)) => 6,
            Ok(IpAddr::V6(_)) => 18,
            Err(_) => name.len() + 2 + name.len() / 128,
        };
        let byte_count: usize = names.iter().map(count_bytes).sum();
        if byte_count > MAX_HOST_LIST_BYTES {
            return Err(format!(
                "the {} hosts take {byte_count} bytes in node.pem, and a TLS handshake allows {MAX_HOST_LIST_BYTES}; \
                 use addresses or shorter names, or your own certificate with a wildcard",
                hosts.len()
            ));
        }
        let names = Vec::from_iter(names.into_iter().map(String::from));
        let mut parameters = CertificateParams::new(names).map_err(format_error)?;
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
        let certificate = parameters.signed_by(&key, &issuer).map_err(format_error)?;
        self.0.insert(format!("{stem}.pem"), certificate.pem());
        self.0.insert(format!("{stem}.key"), key.serialize_pem());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOST: &str = "10.0.0.1";

    fn create_certificates() -> Certificates {
        let mut certificates = Certificates::default();
        certificates.add_authority().unwrap();
        for identity in [Identity::Node, Identity::Client] {
            certificates.issue_certificate(identity, &[HOST]).unwrap();
        }
        certificates
    }

    #[track_caller]
    fn assert_refused(result: Result<(), String>, expected: &str) {
        let error = result.unwrap_err();
        assert!(error.contains(expected), "{error}");
    }

    #[test]
    fn certificate_that_no_handshake_accepts_is_refused() {
        let current = create_certificates();
        current.verify_successor(&current).unwrap();

        let mut successor = current.clone();
        let (authority_key, key) = (
            current.get_authority_key().unwrap(),
            generate_key().unwrap(),
        );
        let issuer = Issuer::new(create_authority_parameters(&authority_key), authority_key);
        let mut parameters = CertificateParams::new([NODE_DNS_NAME.to_owned()]).unwrap();
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        let certificate = parameters.signed_by(&key, &issuer).unwrap();
        successor.0.insert("node.pem".into(), certificate.pem());
        assert_refused(current.verify_successor(&successor), "are not usable");
        successor.0.insert("node.key".into(), key.serialize_pem());
        assert_refused(current.verify_successor(&successor), "serverAuth");

        let mut successor = current.clone();
        let foreign_files = create_certificates().0.into_iter();
        (successor.0).extend(foreign_files.filter(|(name, _)| name.starts_with("client")));
        assert_refused(current.verify_successor(&successor), "client.pem");
    }

    #[test]
    fn node_refuses_older_files_and_a_certificate_without_its_host() {
        let first = create_certificates();
        let mut second = first.clone();
        second.issue_certificate(Identity::Node, &[]).unwrap();
        second.record_version(&[first.get_history()]);
        first.verify_installation(&second, None).unwrap();
        assert_refused(first.verify_installation(&second, Some(HOST)), HOST);
        assert_refused(second.verify_installation(&first, None), "another command");
    }

    #[test]
    fn key_of_an_own_authority_issues_nothing() {
        let mut certificates = create_certificates();
        let key = certificates.get_authority_key().unwrap();
        let mut parameters = create_authority_parameters(&key);
        (parameters.distinguished_name).push(DnType::CommonName, "Own authority");
        let authority = parameters.self_signed(&key).unwrap();
        (certificates.0).insert(AUTHORITIES_FILE.into(), authority.pem());
        let expected = certificates.0.clone();
        assert_eq!(certificates.cover_hosts(&["10.0.0.2"]), Ok(false));
        assert_eq!(certificates.0, expected);
    }

    #[test]
    fn longest_host_list_fits_a_handshake_and_a_longer_one_is_refused() {
        let mut certificates = create_certificates();
        // Each takes 64 bytes, and the name of all nodes 21.
        let names = Vec::from_iter((0..1000).map(|index| format!("h{index:061}")));
        let hosts = Vec::from_iter(names.iter().map(String::as_str));
        assert_refused(certificates.cover_hosts(&hosts).map(drop), "64021 bytes");
        assert_eq!(certificates.cover_hosts(&hosts[1..]), Ok(true));
        certificates.verify_successor(&certificates).unwrap();
    }

    #[test]
    fn interrupted_save_is_completed_unless_its_version_is_unknown() {
        let directory = tempfile::tempdir().unwrap();
        let (path, name) = (directory.path(), "node.key");
        let certificates = Certificates([(name.to_owned(), "key".to_owned())].into());
        fs::create_dir(path.join("node.key.tmp")).unwrap();
        assert!(certificates.save(path).is_err());
        fs::remove_dir(path.join("node.key.tmp")).unwrap();
        assert_eq!(Certificates::load(path).unwrap().0, certificates.0);

        fs::write(path.join(PENDING_FILE), "[2, {}]").unwrap();
        let error = Certificates::load(path).err().unwrap();
        assert!(
            error.to_string().contains("version 2 is not supported"),
            "{error}"
        );
    }
}
