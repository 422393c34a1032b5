//! The record of what clients sent and received, and the sequential specification of a key set.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::keys::{DATA_KEY_COUNT, LEASE_KEY};

/// The value and version of a key, or `None` if it is absent.
pub type Item = Option<(String, u64)>;
pub type KeySetState = [Item; DATA_KEY_COUNT + 1];
pub type Counts = BTreeMap<String, u64>;

pub fn add_count(counts: &mut Counts, name: &str, amount: usize) {
    *counts.entry(name.into()).or_default() += amount as u64;
}

pub fn get_version(item: &Item) -> Option<u64> {
    item.as_ref().map(|(_, version)| *version)
}

/// The value of a lease's key.
pub fn format_lease_terms(holder: &str, ttl_ms: u64) -> String {
    format!("{ttl_ms} {holder}")
}

/// Returns the holder and `ttl_ms`.
pub fn parse_lease_terms(value: &str) -> (&str, u64) {
    let (ttl_ms, holder) = value.split_once(' ').unwrap();
    (holder, ttl_ms.parse().unwrap())
}

/// Keys are indices into the key set. A commit that writes [`LEASE_KEY`] stands for an acquisition,
/// a handoff, a release or an expiry.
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
        let mut conditions = self.conditions.iter();
        conditions.all(|&(key, version)| get_version(&state[key]) == version)
    }

    pub fn apply_writes(&self, state: &mut KeySetState, version: u64) {
        for (key, value) in &self.writes {
            state[*key] = value.clone().map(|value| (value, version));
        }
    }

    pub fn has_lease_condition(&self) -> bool {
        self.conditions.iter().any(|(key, _)| *key == LEASE_KEY)
    }

    pub fn is_lease_transfer(&self) -> bool {
        self.writes.iter().any(|(key, _)| *key == LEASE_KEY)
    }

    pub fn create_log_entry(&self, position: u64, version: u64) -> LogEntry {
        let writes = self.writes.iter().cloned();
        LogEntry {
            position,
            client_id: self.client_id.clone(),
            request_id: self.request_id,
            version,
            writes: Vec::from_iter(writes.map(|(key, value)| (self.key_set, key, value))),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum Outcome {
    Committed {
        position: u64,
        version: u64,
    },
    Granted {
        token: u64,
    },
    Released,
    Conflict,
    /// The only attempt was refused as `overloaded` or `unavailable`.
    #[serde(skip_deserializing)]
    Refused,
}

impl Outcome {
    pub fn is_success(self) -> bool {
        !matches!(self, Self::Conflict | Self::Refused)
    }

    pub fn get_version(self) -> Option<u64> {
        match self {
            Self::Committed { version, .. } | Self::Granted { token: version } => Some(version),
            Self::Released | Self::Conflict | Self::Refused => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LogEntry {
    pub position: u64,
    pub client_id: String,
    pub request_id: u64,
    pub version: u64,
    /// The key set, the key and the value.
    pub writes: Vec<(usize, usize, Option<String>)>,
}

#[derive(Clone, Debug, Serialize)]
pub struct LogPage {
    /// The positions of all returned entries.
    pub positions: Range<u64>,
    /// The returned entries, without those of the background load.
    pub entries: Vec<LogEntry>,
    pub first_position: u64,
    pub next_position: u64,
}

#[derive(Clone, Debug, Serialize)]
pub enum Operation {
    /// Spans all attempts, up to the first that returned an outcome.
    Commit(Commit, Outcome),
    /// A commit that was sent again after its outcome was known.
    Retry(Commit, Outcome),
    /// A read, a page of a scan, or `get_lease`.
    Read {
        key_set: usize,
        items: Vec<(usize, Item)>,
    },
    Renew {
        key_set: usize,
        token: u64,
        is_granted: bool,
    },
    ReadLog(LogPage),
}

impl Operation {
    /// Returns the key set whose state determines the answer.
    pub fn get_key_set(&self) -> Option<usize> {
        match self {
            Self::Commit(_, Outcome::Refused) | Self::Retry(..) | Self::ReadLog(_) => None,
            Self::Commit(Commit { key_set, .. }, _)
            | Self::Read { key_set, .. }
            | Self::Renew { key_set, .. } => Some(*key_set),
        }
    }

    pub fn depends_on_lease(&self) -> bool {
        match self {
            Self::Commit(commit, _) => commit.has_lease_condition(),
            Self::Read { items, .. } => items.iter().any(|(key, _)| *key == LEASE_KEY),
            Self::Renew { .. } => true,
            Self::Retry(..) | Self::ReadLog(_) => false,
        }
    }

    /// Returns whether the answer is right if the operation takes effect in `state`.
    pub fn is_legal_in(&self, state: &KeySetState) -> bool {
        match self {
            Self::Commit(_, Outcome::Refused) | Self::Retry(..) | Self::ReadLog(_) => true,
            Self::Commit(commit, outcome) => {
                commit.are_conditions_met(state) == outcome.is_success()
            }
            Self::Read { items, .. } => items.iter().all(|(key, item)| state[*key] == *item),
            Self::Renew {
                token, is_granted, ..
            } => (get_version(&state[LEASE_KEY]) == Some(*token)) == *is_granted,
        }
    }
}

/// Times are nanoseconds on the monotonic clock of the test process.
#[derive(Clone, Debug, Serialize)]
pub struct Record {
    pub call_time: i64,
    pub return_time: i64,
    pub operation: Operation,
}

/// The history and the counters that all threads share.
pub struct Recorder {
    start_time: Instant,
    pub records: Mutex<Vec<Record>>,
    pub counts: Mutex<Counts>,
}

impl Recorder {
    pub fn new() -> Self {
        Self {
            start_time: Instant::now(),
            records: Mutex::default(),
            counts: Mutex::default(),
        }
    }

    pub fn get_time(&self) -> i64 {
        self.start_time.elapsed().as_nanos() as i64
    }

    pub fn add_count(&self, name: &str, amount: usize) {
        add_count(&mut self.counts.lock().unwrap(), name, amount);
    }

    pub fn record_operation(&self, name: &str, call_time: i64, operation: Operation) {
        let record = Record {
            call_time,
            return_time: self.get_time(),
            operation,
        };
        self.records.lock().unwrap().push(record);
        self.add_count(&format!("operation: {name}"), 1);
    }
}
