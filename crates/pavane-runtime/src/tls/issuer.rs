//! Issues the certificates of a cluster, with its newest authority.

use std::path::Path;
use std::time::SystemTime;

use super::authority::{Authority, DAY};
use super::keys::Keys;
use super::{Certificates, Identity, PublicKeys, Subject};

/// Issues certificates of one lifetime.
pub struct Issuer {
    pub(super) authority: Authority,
    lifetime_days: u32,
}

impl Issuer {
    /// Finds the key of the newest authority in `certificates`, which are the files of `directory`.
    pub fn load(
        certificates: &Certificates,
        directory: &Path,
        lifetime_days: u32,
    ) -> Result<Self, String> {
        let (root, certificate, _) = certificates.find_newest_authority()?;
        let authority = Authority::load(&root, directory)?;
        // rustls ignores the expiry of an authority, but OpenSSL does not.
        match certificates.find_expiry_time(&certificate) {
            Some(time) if time < SystemTime::now() + lifetime_days * DAY => Err(format!(
                "the authority expires at {}, within {lifetime_days} days; first run `pavane cluster certificates add-authority`",
                humantime::format_rfc3339_seconds(time)
            )),
            _ => Ok(Self {
                authority,
                lifetime_days,
            }),
        }
    }

    /// Returns the certificates of `subject` for `keys`. Commands on a machine need a client's too.
    pub fn certify_keys(
        &self,
        subject: Subject,
        keys: &PublicKeys,
    ) -> Result<Certificates, String> {
        let issue =
            |subject, key| (self.authority).issue_certificate(subject, key, self.lifetime_days);
        let mut files = Certificates::default();
        if !matches!(subject, Subject::Client(_)) {
            files.set_chain(Identity::Node, issue(subject, &keys.node)?);
        }
        let client = Subject::Client(subject.get_name());
        files.set_chain(Identity::Client, issue(client, &keys.client)?);
        Ok(files)
    }

    /// Returns new keys of `subject`, and their certificates.
    pub fn create_credentials(&self, subject: Subject) -> Result<Certificates, String> {
        let keys = Keys::generate()?;
        let mut files = self.certify_keys(subject, &keys.public)?;
        files.add_missing_keys(&keys.into());
        Ok(files)
    }
}
