//! The durable contents of a shard: keys, recent commits and the outcomes of requests.
//!
//! They form one [`Durable`] value, so that a commit is logged once and changes all three. The
//! leader encodes a record and then applies those bytes, as a follower does.

mod arena;
mod checkpoint;
mod clients;
mod entry;
mod forgotten;
mod history;
mod key_index;
mod key_table;
mod outcome_queue;
mod outcomes;
mod partition;
mod prefetch;
mod record;
#[cfg(test)]
mod tests;

pub(crate) use entry::Entry;
pub(crate) use history::History;
pub(crate) use outcomes::RequestStatus;
pub(crate) use record::Payload;

use crate::{ClientId, Commit, Key};
use key_table::{KeyTable, PREFETCH_KEY_COUNT};
use outcomes::{Link, Outcomes, RecordedOutcome};
use pavane::{Durable, encode_into};
use record::{Change, Record, read_change, write_commit, write_payload};
use std::io;

/// The most outcomes that are forgotten in one step.
const EXPIRY_STEP_COUNT: u64 = 1024;

/// Where a commit is stored.
#[pavane::data]
#[derive(Copy)]
pub(crate) enum Location {
    /// A commit on this shard alone, by its index in the shard's own log.
    Index(u64),
    /// A transaction, by its position in the global log.
    Position(u64),
}

/// How much a shard keeps for retries.
#[derive(Clone, Copy)]
pub(crate) struct RetryLimits {
    pub outcome_window: u32,
    pub idle_client_limit: u32,
}

/// A commit that is about to be stored.
pub(crate) struct Append<'a> {
    pub commit: &'a Commit,
    pub write_indices: &'a [u32],
    pub version: u64,
    pub location: Location,
    /// Whether this shard records its outcome.
    pub is_recorded: bool,
}

#[derive(Clone, Default)]
struct Contents {
    table: KeyTable,
    /// By [`Location::Index`].
    singles: History,
    /// By [`Location::Position`].
    transactions: History,
    outcomes: Outcomes,
    /// The phase of changes, and of the current or next checkpoint pass.
    phase: u8,
}

/// The durable contents of a shard.
#[derive(Clone, Default)]
pub struct Store {
    contents: Contents,
    changes: Vec<u8>,
}

impl Contents {
    /// Applies a change, and passes each entry that it replaces to `observe`.
    #[inline]
    fn apply_change(&mut self, change: Change, mut observe: impl FnMut(Entry)) -> io::Result<()> {
        match change {
            Change::Commit {
                location,
                link,
                payload,
            } => {
                for entry in payload.iter_writes() {
                    self.table.set_entry(entry?, self.phase, &mut observe);
                }
                match location {
                    Location::Index(index) => self.singles.push(index, payload.bytes),
                    Location::Position(position) => self.transactions.push(position, payload.bytes),
                }
                if let Some(link) = link {
                    let outcome = RecordedOutcome {
                        request_id: payload.request_id,
                        location: Some(location),
                        version: payload.version,
                    };
                    self.outcomes.add_outcome(link, outcome);
                }
            }
            Change::Converted(bytes) => self.apply_changes(&bytes)?,
            Change::Other(record) => self.apply_record(record),
        }
        Ok(())
    }

    fn apply_record(&mut self, record: Record) {
        match record {
            Record::AddConflict { link, request_id } => {
                let outcome = RecordedOutcome {
                    request_id,
                    location: None,
                    version: 0,
                };
                self.outcomes.add_outcome(link, outcome);
            }
            Record::AddClient { number, client_id } => {
                self.outcomes.clients.add_client(number, client_id)
            }
            Record::ForgetClients(eviction) => self.outcomes.clients.apply_eviction(*eviction),
            Record::TrimOutcomes { start } => self.outcomes.drop_prefix(start),
            Record::TrimHistory { index, position } => {
                self.singles.drop_prefix(index);
                self.transactions.drop_prefix(position);
            }
            Record::Commit | Record::LegacyCommit { .. } => {
                unreachable!("read_change decodes commits")
            }
        }
    }

    /// Applies encoded changes in groups, and overlaps the cache misses of each group.
    fn apply_changes(&mut self, mut input: &[u8]) -> io::Result<()> {
        let mut group = Vec::with_capacity(PREFETCH_KEY_COUNT);
        while !input.is_empty() {
            while !input.is_empty() && group.len() < PREFETCH_KEY_COUNT {
                group.push(read_change(&mut input)?);
            }
            let payloads = group.iter().filter_map(|change| {
                let Change::Commit { link, payload, .. } = change else {
                    return None;
                };
                if let Some(link) = link {
                    self.outcomes.clients.prefetch_record(link.client_number);
                }
                Some(payload)
            });
            self.table
                .prefetch_entries(payloads.flat_map(Payload::iter_writes).flatten());
            for change in group.drain(..) {
                self.apply_change(change, |_| ())?;
            }
        }
        Ok(())
    }
}

impl Store {
    /// Returns the entry of `key`, which may be an absent one.
    pub(crate) fn get_entry<'a>(&'a self, key: &'a [u8]) -> Entry<'a> {
        self.contents.table.get_entry(key)
    }

    /// Overlaps the cache misses of coming lookups of `keys`, and of running `commits`.
    pub(crate) fn prefetch_batch(&self, keys: &[Key], commits: &[Commit]) {
        for commit in commits {
            self.contents
                .outcomes
                .clients
                .prefetch_client(&commit.client_id);
        }
        let conditions = commits.iter().flat_map(|commit| &commit.conditions);
        let read_keys = keys
            .iter()
            .chain(conditions.map(|condition| &condition.key));
        let writes = commits
            .iter()
            .flat_map(|commit| &commit.writes)
            .map(|write| match &write.value {
                Some(value) => Entry {
                    version: u64::MAX,
                    key: &write.key,
                    value,
                },
                None => Entry::create_absent(&write.key),
            });
        self.contents
            .table
            .prefetch_entries(read_keys.map(|key| Entry::create_absent(key)).chain(writes));
    }

    /// Calls `visit` with each entry from the key `start` on, in order, until it returns false.
    pub(crate) fn visit_entries<'a>(
        &'a self,
        start: &[u8],
        mut visit: impl FnMut(Entry<'a>) -> bool,
    ) {
        self.contents
            .table
            .visit_entries(start, |entry, _| visit(entry));
    }

    pub(crate) fn get_request_status(&self, commit: &Commit) -> RequestStatus {
        self.contents
            .outcomes
            .get_status(&commit.client_id, commit.request_id)
    }

    pub(crate) fn iter_singles(&self, first_index: u64) -> impl Iterator<Item = (u64, &[u8])> {
        self.contents.singles.iter_from(first_index)
    }

    pub(crate) fn iter_transactions(
        &self,
        first_position: u64,
    ) -> impl Iterator<Item = (u64, &[u8])> {
        self.contents.transactions.iter_from(first_position)
    }

    /// Stores a commit, and passes each entry that it replaces to `observe`.
    pub(crate) fn append_commit(
        &mut self,
        append: Append,
        limits: RetryLimits,
        observe: impl FnMut(Entry),
    ) {
        let Append {
            commit,
            write_indices,
            version,
            location,
            is_recorded,
        } = append;
        let link = is_recorded.then(|| self.create_link(commit, limits));
        let start = self.changes.len();
        write_commit(location, link, &mut self.changes, |output| {
            let ids = (&*commit.client_id, commit.request_id);
            write_payload(ids, version, &commit.writes, write_indices, output)
        });
        read_change(&mut &self.changes[start..])
            .and_then(|change| self.contents.apply_change(change, observe))
            .expect("the store encoded the change");
        self.expire_outcomes(limits.outcome_window.into());
    }

    pub(crate) fn record_conflict(&mut self, commit: &Commit, limits: RetryLimits) {
        let link = self.create_link(commit, limits);
        self.log_record(Record::AddConflict {
            link,
            request_id: commit.request_id,
        });
        self.expire_outcomes(limits.outcome_window.into());
    }

    fn create_link(&mut self, commit: &Commit, limits: RetryLimits) -> Link {
        let known_number = self
            .contents
            .outcomes
            .clients
            .find_number(&commit.client_id);
        let number = known_number.unwrap_or_else(|| self.add_client(&commit.client_id, limits));
        self.contents
            .outcomes
            .create_link(number, commit.request_id)
    }

    /// Returns the number of the new client.
    fn add_client(&mut self, client_id: &ClientId, limits: RetryLimits) -> u32 {
        let Outcomes { queue, clients } = &self.contents.outcomes;
        let idle_limit = limits.idle_client_limit as usize;
        if let Some(eviction) = clients.plan_eviction(queue.get_range().start, idle_limit) {
            self.log_record(Record::ForgetClients(Box::new(eviction)));
        }
        let number = self.contents.outcomes.clients.get_next_number();
        self.log_record(Record::AddClient {
            number,
            client_id: client_id.clone(),
        });
        number
    }

    /// Forgets all but the latest `window` outcomes, once enough of them are due.
    fn expire_outcomes(&mut self, window: u64) {
        let range = self.contents.outcomes.queue.get_range();
        if range.end - range.start > window + EXPIRY_STEP_COUNT.min(window / 8) {
            self.log_record(Record::TrimOutcomes {
                start: range.end - window,
            });
        }
    }

    /// Drops the single-shard commits below `index` and the transactions below `position`.
    pub(crate) fn trim_history(&mut self, index: u64, position: u64) {
        self.log_record(Record::TrimHistory { index, position });
    }

    fn log_record(&mut self, record: Record) {
        encode_into(&record, &mut self.changes);
        self.contents.apply_record(record);
    }
}

impl Durable for Store {
    fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, _: Option<u64>) {
        output.append(&mut self.changes);
    }

    fn apply_changes(&mut self, changes: &[u8], _: Option<u64>) -> io::Result<()> {
        self.contents.apply_changes(changes)
    }

    fn write_chunk(&self, cursor: &mut Vec<u8>, byte_limit: usize, output: &mut Vec<u8>) -> bool {
        self.contents.write_chunk(cursor, byte_limit, output)
    }

    fn apply_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.contents.apply_chunk(chunk)
    }

    fn get_phased_bytes(&self) -> Option<u64> {
        Some(self.contents.table.get_byte_count() as u64)
    }

    fn set_phase(&mut self, phase: u8) {
        self.contents.phase = phase;
    }
}
