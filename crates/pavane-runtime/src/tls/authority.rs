//! The certificate authorities that Pavane creates. Their keys are stored outside every data directory,
//! so that no copy or backup of one can contain them.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder};
use std::net::IpAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData,
};
use rustls::pki_types::TrustAnchor;

use super::keys::{PublicKey, generate_key};
use super::{MACHINE_DNS_NAME, NODE_DNS_NAME, format_error};
use crate::config::write_file_atomically;

/// The default lifetime of the certificate of a machine or client.
pub const DEFAULT_LIFETIME_DAYS: u32 = 730;
const AUTHORITY_LIFETIME_DAYS: u32 = 3650;
pub(super) const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const AUTHORITY_NAME: &str = "Pavane cluster authority";
const DIRECTORY_VARIABLE: &str = "PAVANE_AUTHORITY_DIR";
/// Releases 0.3.0 to 0.5.0 stored the key under this name in every TLS directory.
const LEGACY_KEY_FILE: &str = "ca.key";

/// The holder of a certificate.
#[derive(Clone, Copy, Debug)]
pub enum Subject<'a> {
    /// The directory in which the operator issues certificates. It may run the nodes of all these hosts.
    Operator(&'a [&'a str]),
    /// A machine, with its name and its hosts.
    Machine(&'a str, &'a [&'a str]),
    /// A client, with its name.
    Client(&'a str),
}

impl<'a> Subject<'a> {
    pub(super) fn get_name(self) -> &'a str {
        match self {
            Self::Operator(_) => "operator",
            Self::Machine(name, _) | Self::Client(name) => name,
        }
    }

    fn list_alternative_names(self) -> Result<Vec<String>, String> {
        // A message of a TLS handshake has at most 65,535 bytes, and the rest of a certificate below 1,000.
        const MAX_LIST_BYTES: usize = 64_000;

        let (hosts, roles) = match self {
            Self::Operator(hosts) => (hosts, &[NODE_DNS_NAME][..]),
            Self::Machine(_, hosts) => (hosts, &[NODE_DNS_NAME, MACHINE_DNS_NAME][..]),
            Self::Client(_) => (&[][..], &["client.pavane.invalid"][..]),
        };
        let names = hosts.iter().chain(roles);
        let names = BTreeSet::from_iter(names.map(|name| name.trim_end_matches('.')));
        // DER adds 2 bytes to each name, or 3 from a length of 128.
        let count_bytes = |name: &&str| match name.parse() {
            Ok(IpAddr::V4(_)) => 6,
            Ok(IpAddr::V6(_)) => 18,
            Err(_) => name.len() + 2 + name.len() / 128,
        };
        match names.iter().map(count_bytes).sum() {
            ..=MAX_LIST_BYTES => Ok(names.into_iter().map(String::from).collect()),
            byte_count => Err(format!(
                "the {} hosts take {byte_count} bytes in node.pem, and a TLS handshake allows {MAX_LIST_BYTES}; \
                 use addresses or shorter names, or your own certificate with a wildcard",
                hosts.len()
            )),
        }
    }
}

/// Returns the directory of the current user's authority keys.
pub fn get_authority_directory() -> Result<PathBuf, String> {
    let read_variable = |name| std::env::var_os(name).filter(|value| !value.is_empty());
    let data_directory = (read_variable("XDG_DATA_HOME").map(PathBuf::from))
        .or_else(|| Some(std::env::home_dir()?.join(".local/share")));
    (read_variable(DIRECTORY_VARIABLE).map(PathBuf::from))
        .or(data_directory.map(|directory| directory.join("pavane/authorities")))
        .ok_or_else(|| format!("this user has no home directory; set {DIRECTORY_VARIABLE}"))
}

/// `public_key` ends with the point of a P-256 key.
fn get_key_path(public_key: &[u8]) -> Result<PathBuf, String> {
    const POINT_BYTES: usize = 65;

    let point = &public_key[public_key.len().saturating_sub(POINT_BYTES)..];
    Ok(get_authority_directory()?.join(format_key_id(point) + ".key"))
}

fn format_key_id(point: &[u8]) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(point))
}

/// Returns whether Pavane has created `root`.
pub(super) fn is_generated(root: &TrustAnchor) -> bool {
    String::from_utf8_lossy(&root.subject).contains(AUTHORITY_NAME)
}

fn create_parameters(common_name: String, lifetime_days: u32) -> CertificateParams {
    let (mut parameters, now) = (CertificateParams::default(), SystemTime::now());
    (parameters.distinguished_name).push(DnType::CommonName, common_name);
    // The clock of another machine may be behind.
    parameters.not_before = (now - DAY).into();
    parameters.not_after = (now + lifetime_days * DAY).into();
    parameters
}

/// An authority whose key this user has.
pub(super) struct Authority(KeyPair);

impl Authority {
    /// Creates an authority, and stores its key.
    pub fn generate() -> Result<Self, String> {
        let authority = Self(generate_key()?);
        authority.save_key().map(|()| authority)
    }

    fn save_key(&self) -> Result<(), String> {
        let (directory, path) = (
            get_authority_directory()?,
            get_key_path(self.0.der_bytes())?,
        );
        let text = self.0.serialize_pem();
        (DirBuilder::new().recursive(true).mode(0o700).create(&directory))
            .map_err(format_error)
            .and_then(|()| write_file_atomically(&path, text.as_bytes(), 0o600).map_err(format_error))
            .map_err(|error| {
                format!(
                    "cannot store the authority's key in {} ({error}); set {DIRECTORY_VARIABLE} to a directory that is not copied to the machines",
                    directory.display()
                )
            })
    }

    fn read_key(path: &Path, root: &TrustAnchor) -> Option<Self> {
        let key = KeyPair::from_pem(&fs::read_to_string(path).ok()?).ok()?;
        (root.subject_public_key_info.ends_with(key.der_bytes())).then_some(Self(key))
    }

    /// Reads the key of `root`, which Pavane has created for the cluster of `tls_directory`.
    pub fn load(root: &TrustAnchor, tls_directory: &Path) -> Result<Self, String> {
        let path = get_key_path(&root.subject_public_key_info)?;
        Self::read_key(&path, root)
            .or_else(|| Self::read_key(&tls_directory.join(LEGACY_KEY_FILE), root))
            .ok_or_else(|| {
                format!(
                    "the authority's key {} is missing or unreadable; run this command as the operator who has it. \
                     If it is lost, run `pavane cluster certificates add-authority` and then `renew` in the operator's directory",
                    path.display()
                )
            })
    }

    /// Removes the key of `root` from `tls_directory`. With `keeps_key`, this user gets it first.
    pub fn remove_legacy_key(
        root: &TrustAnchor,
        tls_directory: &Path,
        keeps_key: bool,
    ) -> Result<(), String> {
        let path = tls_directory.join(LEGACY_KEY_FILE);
        match Self::read_key(&path, root) {
            Some(authority) if keeps_key => authority.save_key()?,
            Some(_) => {}
            None => return Ok(()),
        }
        super::remove_file(&path)
    }

    /// The name depends on the key, so that the authorities of one file differ in it.
    fn create_own_parameters(&self) -> CertificateParams {
        let name = format!("{AUTHORITY_NAME} {}", format_key_id(self.0.der_bytes()));
        let mut parameters = create_parameters(name, AUTHORITY_LIFETIME_DAYS);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        parameters
    }

    /// Returns its self-signed certificate, as PEM.
    pub fn create_certificate(&self) -> Result<String, String> {
        let certificate = self.create_own_parameters().self_signed(&self.0);
        Ok(certificate.map_err(format_error)?.pem())
    }

    /// Returns a certificate of `subject` for `key`, as PEM.
    pub fn issue_certificate(
        &self,
        subject: Subject,
        key: &PublicKey,
        lifetime_days: u32,
    ) -> Result<String, String> {
        use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};

        let (role, usages) = match subject {
            Subject::Client(_) => ("client", vec![ClientAuth]),
            _ => ("node", vec![ClientAuth, ServerAuth]),
        };
        let name = format!("Pavane {role} {}", subject.get_name());
        let mut parameters = create_parameters(name, lifetime_days);
        let names = CertificateParams::new(subject.list_alternative_names()?);
        parameters.subject_alt_names = names.map_err(format_error)?.subject_alt_names;
        parameters.use_authority_key_identifier_extension = true;
        parameters.extended_key_usages = usages;
        self.sign_certificate(&parameters, key)
    }

    pub fn sign_certificate(
        &self,
        parameters: &CertificateParams,
        key: &PublicKey,
    ) -> Result<String, String> {
        let issuer = Issuer::new(self.create_own_parameters(), &self.0);
        Ok((parameters.signed_by(key, &issuer).map_err(format_error)?).pem())
    }
}
