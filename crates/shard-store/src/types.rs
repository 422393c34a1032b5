//! Commits and their results, as clients see them.

use crate::ByteString;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A key.
pub type Key = ByteString;
/// A value.
pub type Value = ByteString;
/// The name under which a client numbers its requests.
pub type ClientId = ByteString;

/// The client id of markers in the global log. Their request id is their index in their group's log.
pub const MOVE_CLIENT_ID: &str = "!move";

/// The keys of all leases start with this.
pub const LEASE_PREFIX: &str = "!lease/";

/// Returns the key of the lease `name`.
pub fn get_lease_key(name: &[u8]) -> Key {
    [LEASE_PREFIX.as_bytes(), name].concat().into()
}

/// The least size that an entry counts for in retention, so that tiny entries stay bounded too.
const MIN_ENTRY_BYTES: usize = 64;

/// Requires a key to have a version.
#[pavane::data(json)]
#[serde(deny_unknown_fields)]
pub struct Condition {
    /// The key.
    pub key: Key,
    /// The expected version. `None` requires the key to be absent; JSON must give it as `null`, not
    /// omit it.
    #[serde(deserialize_with = "serde::Deserialize::deserialize")]
    pub version: Option<u64>,
}

/// Sets or deletes a key.
#[pavane::data(json)]
#[serde(deny_unknown_fields)]
pub struct Write {
    /// The key.
    pub key: Key,
    /// The new value. `None` deletes the key; JSON must give it as `null`, not omit it.
    #[serde(deserialize_with = "serde::Deserialize::deserialize")]
    pub value: Option<Value>,
}

/// Writes that take effect together, and only if all conditions hold.
#[pavane::data]
#[derive(Default)]
pub struct Commit {
    /// With `request_id`, identifies the commit across retries.
    pub client_id: ClientId,
    /// Increases with each new commit of the client.
    pub request_id: u64,
    /// The conditions.
    pub conditions: Vec<Condition>,
    /// The writes. Of two writes to one key, the later wins.
    pub writes: Vec<Write>,
}

impl Commit {
    /// Returns a commit with the same ids, and no conditions or writes.
    pub fn clone_ids(&self) -> Self {
        let client_id = self.client_id.clone();
        Self {
            client_id,
            request_id: self.request_id,
            conditions: Vec::new(),
            writes: Vec::new(),
        }
    }

    /// Iterates over the keys of the writes, then of the conditions.
    #[inline]
    pub fn iter_keys(&self) -> impl Iterator<Item = &Key> {
        let written = self.writes.iter().map(|write| &write.key);
        written.chain(self.conditions.iter().map(|condition| &condition.key))
    }

    /// Returns the key whose group records the outcome: the least written key, or else the least key. It must not
    /// depend on the order of the writes or conditions.
    pub fn find_home_key(&self) -> &[u8] {
        let written_key = self.writes.iter().map(|write| &write.key).min();
        written_key
            .or_else(|| self.iter_keys().min())
            .map_or(&[], |key| key)
    }

    /// Returns the total length of the keys and values.
    #[inline]
    pub fn count_bytes(&self) -> usize {
        let conditions = self.conditions.iter().map(|condition| condition.key.len());
        conditions
            .chain(self.writes.iter().map(Write::count_bytes))
            .sum()
    }

    /// Hashes the client id and the request id.
    #[inline]
    pub fn hash_ids(&self) -> u64 {
        xxh3_64_with_seed(&self.client_id, self.request_id ^ 0x9E37_79B9_7F4A_7C15)
    }

    /// Returns the size that the commit counts for in the global log.
    #[inline]
    pub fn count_log_bytes(&self) -> u64 {
        self.writes
            .iter()
            .map(Write::count_bytes)
            .sum::<usize>()
            .max(MIN_ENTRY_BYTES) as u64
    }
}

impl Write {
    /// Returns the length of the key and the value.
    #[inline]
    pub fn count_bytes(&self) -> usize {
        self.key.len() + self.value.as_ref().map_or(0, |value| value.len())
    }
}

/// The result of a commit.
#[pavane::data(json)]
#[derive(Copy, PartialOrd, Ord)]
pub enum Outcome {
    /// It took effect.
    Committed {
        /// Its position in the global log.
        position: u64,
        /// The new version of every key that it wrote.
        version: u64,
    },
    /// A condition did not hold. No attempt with these ids will take effect.
    Conflict,
    /// This attempt had no effect, and is not recorded, so another one may commit.
    Refused(RefusalReason),
    /// The outcome of this request id is no longer recorded. This attempt had no effect.
    Expired,
    /// A request with other conditions or writes has these ids. This one has no effect.
    Reused,
    /// The retries ran out. It may or may not take effect.
    Unknown,
}

impl Outcome {
    /// The attempt must be routed again. An earlier one may have committed.
    pub const WRONG_GROUP: Self = Self::Refused(RefusalReason::WrongGroup);
}

/// The cause of [`Outcome::Refused`].
#[pavane::data(json)]
#[derive(Copy, PartialOrd, Ord)]
pub enum RefusalReason {
    /// A group does not own the shard of a key that it received, or has frozen it for a move.
    WrongGroup,
    /// It would grow a group in which a replica is short of memory.
    MemoryFull,
    /// The same for disk space.
    DiskFull,
}

/// A key with its value and version, which are both `None` if it is absent.
#[pavane::data(json)]
pub struct Item {
    /// The key.
    pub key: Key,
    /// The value.
    pub value: Option<Value>,
    /// The version of the commit that wrote the value.
    pub version: Option<u64>,
}

/// One commit in the global log.
#[pavane::data(json)]
pub struct LogEntry {
    /// The position, from 1.
    pub position: u64,
    /// [`Commit::client_id`].
    pub client_id: ClientId,
    /// [`Commit::request_id`].
    #[serde(with = "crate::json_integer")]
    pub request_id: u64,
    /// The version that the written keys got.
    pub version: u64,
    /// The writes, in the order of the request.
    pub writes: Vec<Write>,
}

/// The writes of a [`LogEntry`] on one shard.
#[pavane::data]
pub struct LogFragment {
    /// The entry, with this shard's writes only.
    pub entry: LogEntry,
    /// The index of each write in the whole entry. Empty for a commit on one shard.
    pub write_indices: Vec<u32>,
}
