//! Orders the versions of a cluster's certificates, so that outdated files never replace current ones.

use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;

/// A hash of the set of authorities for each version of the certificates, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateHistory(Vec<u64>);

impl CertificateHistory {
    /// Returns the history in `text`, ending with `authority_hash`. Without a valid `text`, that is
    /// the only version, so the files count as older than those of any later command.
    pub(super) fn parse(text: Option<&String>, authority_hash: u64) -> Self {
        let stored = text.and_then(|text| serde_json::from_str::<(u32, Self)>(text).ok());
        let stored = stored.filter(|(version, _)| *version == FORMAT_VERSION);
        let mut history = stored.unwrap_or_default().1;
        if history.0.last() != Some(&authority_hash) {
            history.0.push(authority_hash);
        }
        history
    }

    pub(super) fn format_file(&self) -> String {
        serde_json::to_string(&(FORMAT_VERSION, self)).expect("a history has only integers")
    }

    pub(super) fn add_version(&mut self, authority_hash: u64) {
        self.0.push(authority_hash);
    }

    /// Returns whether the files of this history are those of `other`, or were derived from them.
    pub fn extends(&self, other: &Self) -> bool {
        self.0.starts_with(&other.0)
    }

    pub(super) fn has_version(&self, authority_hash: u64) -> bool {
        self.0.contains(&authority_hash)
    }

    /// Returns whether the latest authorities of this history are a set that `other` has replaced.
    pub(super) fn has_authorities_replaced_in(&self, other: &Self) -> bool {
        let latest = self.0.last();
        latest != other.0.last() && latest.is_some_and(|hash| other.0.contains(hash))
    }

    /// Returns whether the command that wrote this history knew the latest version of `other`.
    pub fn can_replace(&self, other: &Self) -> bool {
        let later_hashes = self.0.get(other.0.len().saturating_sub(1)..);
        (later_hashes.zip(other.0.last())).is_some_and(|(hashes, latest)| hashes.contains(latest))
    }

    /// Extends this history until it can replace `other`.
    pub(super) fn merge(&mut self, other: &Self) {
        if other.0.len() > self.0.len() {
            let previous = std::mem::replace(self, other.clone());
            self.merge(&previous);
        } else if !self.can_replace(other) {
            self.0.extend(other.0.last());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_history(hashes: &[u64]) -> CertificateHistory {
        CertificateHistory(hashes.to_vec())
    }

    #[test]
    fn earlier_and_concurrent_versions_replace_nothing() {
        let current = create_history(&[1, 2, 2]);
        for (hashes, expected) in [
            (&[1, 2, 2][..], true),
            (&[1, 2, 2, 3], true),
            (&[1], false),
            (&[1, 2], false),
            (&[1, 2, 3], false),
            (&[1, 2, 3, 3], false),
        ] {
            let history = create_history(hashes);
            assert_eq!(history.extends(&current), expected, "{hashes:?}");
            assert_eq!(history.can_replace(&current), expected, "{hashes:?}");
        }
    }

    #[test]
    fn merged_history_replaces_each_of_its_sources() {
        let sources = [&[4][..], &[1, 2, 2], &[1, 3], &[5]].map(create_history);
        let mut merged = CertificateHistory::default();
        sources.iter().for_each(|source| merged.merge(source));
        assert!(sources.iter().all(|source| merged.can_replace(source)));
    }
}
