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
mod outcomes;
#[cfg(test)]
mod tests;

pub(crate) use entry::Entry;
pub(crate) use history::History;
pub(crate) use outcomes::RequestStatus;

use crate::{ClientId, Commit, LogEntry, LogFragment};
use borsh::BorshDeserialize;
use clients::Eviction;
use key_table::KeyTable;
use outcomes::{Link, Outcomes, RecordedOutcome};
use pavane::{Durable, decode, encode_into, read_slice};
use std::io;

/// The most outcomes that are forgotten in one step.
const EXPIRY_STEP_COUNT: u64 = 1024;

/// A follower prefetches the keys of this many records, and then applies them.
const PREFETCH_RECORD_COUNT: usize = 64;

/// Where a commit is stored.
#[pavane::data]
#[derive(Copy)]
pub(crate) enum Location {
    /// A commit on this shard alone, by its index in the shard's own log.
    Index(u64),
    /// A transaction, by its position in the global log.
    Position(u64),
}

/// A logged change. New variants go last: the tags are the stored format.
#[pavane::data]
enum Record {
    /// A commit, whose payload follows. With a `link`, its outcome is recorded here.
    Append {
        location: Location,
        link: Option<Link>,
    },
    AddConflict {
        link: Link,
        request_id: u64,
    },
    AddClient {
        number: u32,
        client_id: ClientId,
    },
    TrimOutcomes {
        start: u64,
    },
    TrimHistory {
        index: u64,
        position: u64,
    },
    ForgetClients(Box<Eviction>),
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
}

/// The durable contents of a shard.
#[derive(Clone, Default)]
pub struct Store {
    contents: Contents,
    changes: Vec<u8>,
}

/// The encoding of a commit, from which [`decode_fragment`] builds its log entry.
struct Payload<'a> {
    bytes: &'a [u8],
    request_id: u64,
    version: u64,
    write_count: u32,
    writes: &'a [u8],
}

impl<'a> Payload<'a> {
    fn read_payload(input: &mut &'a [u8]) -> io::Result<Self> {
        let bytes = read_slice(input)?;
        let mut fields = bytes;
        let _client_id = read_slice(&mut fields)?;
        let (request_id, version, write_count) = BorshDeserialize::deserialize(&mut fields)?;
        Ok(Self {
            bytes,
            request_id,
            version,
            write_count,
            writes: fields,
        })
    }

    fn iter_writes(&self) -> impl Iterator<Item = io::Result<Entry<'a>>> + use<'a> {
        let (mut input, version) = (self.writes, self.version);
        (0..self.write_count).map(move |_| {
            let key = read_slice(&mut input)?;
            Ok(match bool::deserialize(&mut input)? {
                true => Entry {
                    version,
                    key,
                    value: read_slice(&mut input)?,
                },
                false => Entry::create_absent(key),
            })
        })
    }
}

fn read_record<'a>(input: &mut &'a [u8]) -> io::Result<(Record, Option<Payload<'a>>)> {
    let record = Record::deserialize(input)?;
    let payload = matches!(record, Record::Append { .. })
        .then(|| Payload::read_payload(input))
        .transpose()?;
    Ok((record, payload))
}

impl Contents {
    /// Applies a record, and passes each entry that it replaces to `observe`.
    fn apply_record(
        &mut self,
        record: Record,
        payload: Option<Payload>,
        mut observe: impl FnMut(Entry),
    ) -> io::Result<()> {
        match record {
            Record::Append { location, link } => {
                let payload = payload.expect("read_record reads the payload of an append");
                for entry in payload.iter_writes() {
                    self.table.set_entry(entry?, &mut observe);
                }
                let Payload {
                    bytes,
                    request_id,
                    version,
                    ..
                } = payload;
                match location {
                    Location::Index(index) => self.singles.push(index, bytes),
                    Location::Position(position) => self.transactions.push(position, bytes),
                }
                if let Some(link) = link {
                    self.outcomes.add_outcome(
                        link,
                        RecordedOutcome {
                            request_id,
                            location: Some(location),
                            version,
                        },
                    );
                }
            }
            Record::AddConflict { link, request_id } => {
                self.outcomes.add_outcome(
                    link,
                    RecordedOutcome {
                        request_id,
                        location: None,
                        version: 0,
                    },
                );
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
        }
        Ok(())
    }
}

/// Decodes a payload from [`Store::iter_singles`] or [`Store::iter_transactions`].
pub(crate) fn decode_fragment(position: u64, payload: &[u8]) -> LogFragment {
    let (client_id, request_id, version, writes, write_indices) =
        decode(payload).expect("the store encoded the payload");
    LogFragment {
        entry: LogEntry {
            position,
            client_id,
            request_id,
            version,
            writes,
        },
        write_indices,
    }
}

impl Store {
    /// Returns the entry of `key`, which may be an absent one.
    pub(crate) fn get_entry<'a>(&'a self, key: &'a [u8]) -> Entry<'a> {
        self.contents.table.get_entry(key)
    }

    /// Overlaps the cache misses of coming lookups of `keys`.
    pub(crate) fn prefetch_keys<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        self.contents.table.prefetch_keys(keys);
    }

    /// Calls `visit` with each entry from the key `start` on, in order, until it returns false.
    pub(crate) fn visit_entries<'a>(&'a self, start: &[u8], visit: impl FnMut(Entry<'a>) -> bool) {
        self.contents.table.visit_entries(start, visit);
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
        let payload = (
            &commit.client_id,
            commit.request_id,
            version,
            &commit.writes,
            write_indices,
        );
        let payload_length =
            borsh::object_length(&payload).expect("a commit has an encoding") as u32;
        encode_into(
            &(Record::Append { location, link }, payload_length, payload),
            &mut self.changes,
        );
        self.apply_last_record(start, observe);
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
        let start = self.changes.len();
        encode_into(&record, &mut self.changes);
        self.apply_last_record(start, |_| ());
    }

    fn apply_last_record(&mut self, start: usize, observe: impl FnMut(Entry)) {
        read_record(&mut &self.changes[start..])
            .and_then(|(record, payload)| self.contents.apply_record(record, payload, observe))
            .expect("the store encoded the record");
    }
}

impl Durable for Store {
    fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, _: Option<u64>) {
        output.append(&mut self.changes);
    }

    fn apply_changes(&mut self, mut changes: &[u8], _: Option<u64>) -> io::Result<()> {
        let mut records = Vec::with_capacity(PREFETCH_RECORD_COUNT);
        while !changes.is_empty() {
            while !changes.is_empty() && records.len() < PREFETCH_RECORD_COUNT {
                records.push(read_record(&mut changes)?);
            }
            let writes = records
                .iter()
                .flat_map(|pair| &pair.1)
                .flat_map(Payload::iter_writes);
            self.contents
                .table
                .prefetch_keys(writes.flatten().map(|entry| entry.key));
            for (record, payload) in records.drain(..) {
                self.contents.apply_record(record, payload, |_| ())?;
            }
        }
        Ok(())
    }

    fn write_chunk(&self, cursor: &mut Vec<u8>, byte_limit: usize, output: &mut Vec<u8>) -> bool {
        self.contents.write_chunk(cursor, byte_limit, output)
    }

    fn apply_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.contents.apply_chunk(chunk)
    }
}
