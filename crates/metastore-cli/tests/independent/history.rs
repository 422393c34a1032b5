//! The record of what clients sent and received.

use metastore::compute_shard_index;
use serde::{Deserialize, Serialize};

/// The shard count of `short.toml` and `long.toml`.
const SHARD_COUNT: usize = 3;
/// An operation accesses one key set, so linearizability can be checked for each set separately.
pub const KEY_SET_COUNT: usize = 3;
pub const KEYS_PER_SET: usize = 4;

/// The value and version of a key, or `None` if it is absent.
pub type Item = Option<(String, u64)>;
pub type KeySetState = [Item; KEYS_PER_SET];

/// Keys are indices into the key set.
#[derive(Clone, Debug, Serialize)]
pub struct Commit {
    pub key_set: usize,
    pub client_id: String,
    pub request_id: u64,
    pub conditions: Vec<(usize, Option<u64>)>,
    pub writes: Vec<(usize, Option<String>)>,
}

impl Commit {
    pub fn are_conditions_met(&self, state: &KeySetState) -> bool {
        let get_version = |key: usize| state[key].as_ref().map(|(_, version)| *version);
        self.conditions
            .iter()
            .all(|&(key, version)| get_version(key) == version)
    }

    pub fn apply_writes(&self, state: &mut KeySetState, version: u64) {
        for (key, value) in &self.writes {
            state[*key] = value.clone().map(|value| (value, version));
        }
    }

    pub fn list_log_writes(&self) -> Vec<LogWrite> {
        let writes = self.writes.iter().map(|(key, value)| LogWrite {
            key: format_key(self.key_set, *key),
            value: value.clone(),
        });
        writes.collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum Outcome {
    Committed { position: u64, version: u64 },
    Conflict,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogWrite {
    pub key: String,
    pub value: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogEntry {
    pub position: u64,
    pub client_id: String,
    pub request_id: u64,
    pub version: u64,
    pub writes: Vec<LogWrite>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogPage {
    pub entries: Vec<LogEntry>,
    pub next_position: u64,
}

#[derive(Clone, Debug, Serialize)]
pub enum Operation {
    /// Spans all attempts, up to the first that returned an outcome.
    Commit(Commit, Outcome),
    /// A commit that was sent again after its outcome was known.
    Retry(Commit, Outcome),
    /// A read or a complete scan.
    Read {
        key_set: usize,
        items: Vec<(usize, Item)>,
    },
    ReadLog {
        from: u64,
        page: LogPage,
    },
}

/// Times are nanoseconds on the monotonic clock of the test process.
#[derive(Clone, Debug, Serialize)]
pub struct Record {
    pub call_time: i64,
    pub return_time: i64,
    pub operation: Operation,
}

pub fn format_prefix(key_set: usize) -> String {
    format!("set{key_set}/")
}

/// Key `key` is on shard `key % SHARD_COUNT`, so a set spans all shards and has two keys on shard 0.
pub fn format_key(key_set: usize, key: usize) -> String {
    (0..)
        .map(|suffix| format!("{}{key}-{suffix}", format_prefix(key_set)))
        .find(|name| compute_shard_index(name.as_bytes(), SHARD_COUNT) == key % SHARD_COUNT)
        .unwrap()
}
