//! How a lease is stored: as a key whose version is its fencing token.

pub use shard_store::{LEASE_PREFIX, get_lease_key};
use two_phase_commit::{ByteString, ClientId, Commit, Condition, Item, Key, Outcome, Value, Write};

/// The value of a lease's key, which is stored as the text `TTL_MS HOLDER`.
#[pavane::data]
pub struct Terms {
    /// Names the holder to readers. The token alone proves ownership.
    pub holder: ByteString,
    /// The lease expires this long after its last grant or renewal, at the earliest.
    pub ttl_ms: u64,
}

impl Terms {
    fn to_value(&self) -> Value {
        [format!("{} ", self.ttl_ms).as_bytes(), &self.holder]
            .concat()
            .into()
    }

    /// Parses the value of a lease's key.
    pub fn parse_value(value: &[u8]) -> Option<Self> {
        let separator = value.iter().position(|&byte| byte == b' ')?;
        let ttl_ms = str::from_utf8(&value[..separator]).ok()?.parse().ok()?;
        Some(Self {
            holder: value[separator + 1..].into(),
            ttl_ms,
        })
    }
}

/// An acquisition, handoff, release or expiry.
#[pavane::data]
pub struct Transfer {
    /// As in a [`Commit`].
    pub client_id: ClientId,
    /// As in a [`Commit`].
    pub request_id: u64,
    /// The key of the lease.
    pub key: Key,
    /// The current token. `None` requires the lease to be free.
    pub token: Option<u64>,
    /// The new terms. `None` frees the lease.
    pub terms: Option<Terms>,
}

impl Transfer {
    /// Returns what the lease's `item` shows of this transfer, once no attempt can take effect any more.
    pub(crate) fn infer_outcome(&self, item: &Item) -> Outcome {
        match item.version {
            version if version == self.token => Outcome::Expired,
            Some(version) if item.value == self.terms.as_ref().map(Terms::to_value) => {
                Outcome::Committed {
                    position: 0,
                    version,
                }
            }
            _ => Outcome::Conflict,
        }
    }

    /// Returns the commit that performs the transfer. Its version is the new token.
    pub fn to_commit(&self) -> Commit {
        Commit {
            client_id: self.client_id.clone(),
            request_id: self.request_id,
            conditions: vec![Condition {
                key: self.key.clone(),
                version: self.token,
            }],
            writes: vec![Write {
                key: self.key.clone(),
                value: self.terms.as_ref().map(Terms::to_value),
            }],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_survive_their_stored_form() {
        let terms = Terms {
            holder: "rack 7".into(),
            ttl_ms: 1500,
        };
        assert_eq!(terms.to_value(), "1500 rack 7".into());
        assert_eq!(Terms::parse_value(&terms.to_value()), Some(terms));
        assert_eq!(Terms::parse_value(b"soon rack"), None);
    }
}
