//! The durable contents of a shard: keys, undecided parts, recent commits and the outcomes of requests.
//!
//! They form one [`Durable`] value, so that a commit is logged once and changes them all. The
//! leader encodes a record and then applies those bytes, as a follower does.

mod apply;
mod archive;
mod arena;
mod attempt;
mod checkpoint;
mod clients;
mod compression;
mod content_hash;
mod entry;
mod forgotten;
mod format_sample;
mod history;
mod index_builder;
mod index_page;
pub mod json_integer;
mod key_index;
mod key_table;
mod legacy_outcomes;
mod outcome_queue;
mod outcomes;
mod partition;
mod parts;
mod record;
mod renumbering;
mod replay_queue;
mod retries;
mod shard_map;
#[cfg(test)]
mod tests;
mod transfer;
mod types;
mod undo;
mod views;

pub use archive::{Archive, ArchiveLimits, ArchiveReader, ArchiveWriter, EarlyBlock, LogState};
pub use attempt::{Action, Attempt, Header, Part};
pub use content_hash::combine_hashes;
pub use entry::Entry;
pub use history::History;
pub use outcomes::RequestStatus;
pub use parts::{LegacyPart, PreparedPart};
pub use pavane::ByteString;
pub use record::Payload;
pub use retries::{RequestContent, RetryLimits};
pub use shard_map::{
    HashInterval, MovePhase, MovedShards, OwnedShards, Reassignment, Reassignments, ShardMap,
    compute_key_hash, compute_shard_index, find_tag,
};
pub use transfer::{Delta, OutcomeCursor};
pub use types::{
    ClientId, Commit, Condition, Item, Key, LEASE_PREFIX, LogEntry, LogFragment, MOVE_CLIENT_ID,
    Outcome, RefusalReason, Value, Write, get_lease_key,
};
pub use views::{CommitView, ConditionView, WriteView};

use global_order::{Decision, Run, TransactionId};
use key_table::{KeyPrefetch, KeyTable};
use legacy_outcomes::LegacyOutcomes;
use outcomes::{Outcomes, RequestKey};
use pavane::{Durable, UndoMethod, WorkerPool, encode_into};
use record::{Change, PREPARE_TAG, Record, write_commit, write_decision, write_payload};
use std::{collections::BTreeMap, io, ops::Range};
use undo::UndoBuffer;

/// The typical size of an outcome in a checkpoint.
const OUTCOME_BYTES: usize = 30;

/// The typical memory of a key in the table, beyond its own bytes and those of its value.
const KEY_OVERHEAD_BYTES: usize = 64;

/// Where a commit is stored.
#[pavane::data]
#[derive(Copy)]
pub enum Location {
    /// A commit on this shard alone, by its index in the shard's own log.
    Index(u64),
    /// A transaction, by its position in the global log.
    Position(u64),
}

impl Location {
    fn get_number(self) -> u64 {
        let (Self::Index(number) | Self::Position(number)) = self;
        number
    }
}

/// A commit that is about to be stored.
pub enum Append<'a> {
    /// A commit on this shard alone.
    Single {
        /// The commit.
        commit: &'a Commit,
        /// Its index in the shard's own log.
        index: u64,
        /// The version of its keys.
        version: u64,
        /// `None` if its outcome is not recorded.
        content_hash: Option<u64>,
    },
    /// A prepared part. Its outcome is recorded if this shard is its home.
    Part(Decision),
}

impl Append<'_> {
    /// Returns where the commit will be stored.
    pub fn get_location(&self) -> Location {
        match *self {
            Self::Single { index, .. } => Location::Index(index),
            Self::Part(decision) => Location::Position(decision.position),
        }
    }
}

#[derive(Clone, Default)]
struct Contents {
    table: KeyTable,
    /// By [`Location::Index`].
    singles: History,
    /// By [`Location::Position`].
    transactions: History,
    outcomes: Outcomes,
    /// Empty once [`Store::migrate_outcomes`] has run.
    legacy_outcomes: LegacyOutcomes,
    parts: BTreeMap<TransactionId, PreparedPart>,
    /// Whether a rebuild has yet to get all parts. A decision may name one that is missing, so until
    /// then only the parts follow the changes, and the passes restore the rest.
    is_restoring_parts: bool,
    /// The phase of changes, and of the current or next checkpoint pass.
    phase: u8,
}

/// The durable contents of a shard.
#[derive(Clone, Default)]
pub struct Store {
    contents: Contents,
    changes: Vec<u8>,
    /// Present on the leader of a replicated shard.
    undo: Option<UndoBuffer>,
    /// The size of the changes that were taken, since an [`ArchiveWriter`] last counted them.
    logged_bytes: u64,
    /// The part of `changes` that copies or purges a shard. It is not packed, and does not count in `logged_bytes`.
    imported_bytes: usize,
    identity: pavane::ValueIdentity,
}

/// The result of [`Store::begin_prefetch`].
pub struct Prefetch<'a> {
    keys: KeyPrefetch<'a>,
    outcomes: &'a Outcomes,
}

impl Prefetch<'_> {
    /// Adds a write of `value_bytes` to `key`.
    #[inline]
    pub fn add_write(&mut self, key: &[u8], value_bytes: usize) {
        self.keys.add_write(key, value_bytes);
    }

    /// Adds a read of `key`.
    #[inline]
    pub fn add_key(&mut self, key: &[u8]) {
        self.keys.add_key(key);
    }

    /// Adds the lookup and the recording of the outcome of a request.
    #[inline]
    pub fn add_request(&mut self, client_id: &[u8], request_id: u64) {
        let key = RequestKey::new(client_id, request_id);
        self.outcomes
            .queue
            .prefetch_bucket(key, &mut self.keys.lines);
        self.outcomes
            .clients
            .prefetch_floor(key.client_key, &mut self.keys.lines);
    }

    /// Must follow the last operation.
    pub fn start_loads(&mut self) {
        self.keys.start_loads();
    }
}

impl Store {
    /// Returns the entry of `key`, which may be an absent one.
    #[inline]
    pub fn get_entry<'a>(&'a self, key: &'a [u8]) -> Entry<'a> {
        self.contents.table.get_entry(key)
    }

    /// Returns the number of keys that have a value.
    pub fn count_keys(&self) -> usize {
        self.contents.table.count_keys()
    }

    /// Returns the total length of the keys and values.
    pub fn get_item_bytes(&self) -> usize {
        self.contents.table.get_byte_count()
    }

    /// Returns the approximate memory of the keys and values.
    pub fn estimate_table_bytes(&self) -> usize {
        self.get_item_bytes() + self.count_keys() * KEY_OVERHEAD_BYTES
    }

    /// Returns the approximate size of the commits in memory.
    #[inline]
    pub fn get_history_bytes(&self) -> usize {
        self.contents.singles.get_byte_count() + self.contents.transactions.get_byte_count()
    }

    /// Returns the most that `commit` adds to [`Self::estimate_table_bytes`]. What it frees does not count.
    pub fn estimate_growth(&self, commit: &Commit) -> usize {
        let count_bytes = |entry: Entry| {
            entry
                .get_version()
                .map_or(0, |_| entry.count_bytes() + KEY_OVERHEAD_BYTES)
        };
        let entries = commit.writes.iter().map(Entry::predict_entry);
        (entries
            .map(|entry| count_bytes(entry).saturating_sub(count_bytes(self.get_entry(entry.key)))))
        .sum()
    }

    /// Returns an empty set of coming operations, whose cache misses it overlaps.
    #[inline]
    pub fn begin_prefetch(&self) -> Prefetch<'_> {
        Prefetch {
            keys: self.contents.table.begin_prefetch(),
            outcomes: &self.contents.outcomes,
        }
    }

    /// Overlaps the cache misses of appending the parts that `decisions` commit.
    pub fn prefetch_decisions(&self, decisions: &[Decision]) {
        let ids = decisions.iter().map(|decision| decision.id);
        (self.contents).prefetch_parts(ids, &mut self.contents.table.begin_prefetch());
    }

    /// Calls `visit` with each entry from the key `start` on, in order, until it returns false.
    pub fn visit_entries<'a>(&'a self, start: &[u8], mut visit: impl FnMut(Entry<'a>) -> bool) {
        self.contents
            .table
            .visit_entries(start, |entry, _| visit(entry));
    }

    /// Iterates over the commits at `positions` that are in memory. `runs` are those from its start on.
    pub fn iter_commits<'a>(
        &'a self,
        runs: impl Iterator<Item = &'a Run>,
        positions: Range<u64>,
    ) -> impl Iterator<Item = (u64, Payload<'a>)> {
        let Contents {
            singles,
            transactions,
            ..
        } = &self.contents;
        history::merge_histories(singles, transactions, runs, positions)
    }

    /// Iterates over the single-shard commits from `index` on. Each is its version and its writes.
    pub fn iter_singles(
        &self,
        index: u64,
    ) -> impl Iterator<Item = (u64, impl Iterator<Item = Entry<'_>>)> {
        self.contents.singles.iter_from(index).map(|(_, bytes)| {
            let payload = Payload::from_history(bytes);
            let entries = payload.iter_writes();
            (
                payload.version,
                entries.map(|entry| entry.expect("the history has only valid payloads")),
            )
        })
    }

    /// Returns the size of the replaced entries that the current batch may still copy.
    #[inline]
    pub fn get_spare_undo_bytes(&self) -> usize {
        (self.undo.as_ref()).map_or(undo::MAX_UNDO_BYTES, UndoBuffer::get_spare_bytes)
    }

    /// Stores a commit, and passes each entry that it replaces to `observe`.
    pub fn append_commit(
        &mut self,
        append: Append,
        limits: RetryLimits,
        mut observe: impl FnMut(Entry),
    ) {
        if let (Some(undo), Append::Part(decision)) = (&mut self.undo, &append) {
            undo.save_part(&self.contents, decision.id);
        }
        let link = self.create_link(&append);
        let observe = |entry: Entry, phase| {
            if let Some(undo) = &mut self.undo {
                undo.save_entry(entry, phase);
            }
            observe(entry);
        };
        let location = append.get_location();
        match append {
            Append::Single {
                commit, version, ..
            } => {
                let start = write_commit(location, link, &mut self.changes, |output| {
                    write_payload(commit, version, &[], output)
                });
                Payload::read_payload(&self.changes[start..]).and_then(|payload| {
                    self.contents.apply_commit(location, link, payload, observe)
                })
            }
            Append::Part(decision) => {
                write_decision(decision, link, &mut self.changes);
                self.contents
                    .apply_change(Change::Decision(decision, link), observe)
            }
        }
        .expect("the store encoded the change");
        self.trim_outcomes(limits);
    }

    /// Returns the undecided parts of transactions.
    pub fn get_parts(&self) -> &BTreeMap<TransactionId, PreparedPart> {
        &self.contents.parts
    }

    /// Stores `attempt`, which must be a prepare, until its decision or its abort.
    pub fn prepare_part(&mut self, attempt: &Attempt) {
        let part = attempt.get_part().expect("only parts are prepared");
        if let Some(undo) = &mut self.undo {
            undo.save_part(&self.contents, part.header.id);
        }
        self.changes.push(PREPARE_TAG);
        let start = self.changes.len();
        parts::write_part(attempt, &mut self.changes);
        (self.contents.parts).insert(
            part.header.id,
            PreparedPart::from_bytes(&self.changes[start..]),
        );
    }

    /// Removes a prepared part.
    pub fn abort_part(&mut self, id: TransactionId) {
        self.log_record(Record::Abort(id));
    }

    fn trim_history(&mut self, index: u64, position: u64) {
        self.log_record(Record::TrimHistory { index, position });
    }

    /// Drops some of the single-shard commits below `index` and of the transactions below `position`: a leader
    /// copies them into its undo record. Repeat it until [`Self::get_history_start`] is `position`.
    pub fn continue_trim(&mut self, index: u64, position: u64) {
        let Contents {
            singles,
            transactions,
            ..
        } = &self.contents;
        match singles.limit_trim(index) {
            limit if limit < index => self.trim_history(limit, transactions.start),
            _ => self.trim_history(index, transactions.limit_trim(position)),
        }
    }

    /// Returns the `position` of the last completed trim, or one between that and the `position` of a later trim.
    pub fn get_history_start(&self) -> u64 {
        self.contents.transactions.start.max(1)
    }

    fn run_replay(
        &mut self,
        apply: impl FnOnce(&mut Contents) -> io::Result<()>,
    ) -> io::Result<()> {
        self.contents.table.begin_replay();
        let result = apply(&mut self.contents);
        self.contents.table.end_replay();
        result
    }

    fn log_record(&mut self, record: Record) {
        encode_into(&record, &mut self.changes);
        match &mut self.undo {
            Some(undo) => undo.apply_record(&mut self.contents, record),
            None => self.contents.apply_record(record),
        }
    }
}

/// Changes and chunks begin with a tag, and the store reads those of every earlier version.
impl pavane::DurableSchema for Store {
    type Records = (Record, checkpoint::Element, checkpoint::Cursor);
}

impl Durable for Store {
    fn get_identity(&mut self) -> &mut pavane::ValueIdentity {
        &mut self.identity
    }

    fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, _: Option<u64>) {
        let start_length = output.len();
        compression::pack_changes(&self.changes, output);
        let imported_bytes = std::mem::take(&mut self.imported_bytes);
        self.logged_bytes += (output.len() - start_length - imported_bytes) as u64;
        self.changes.clear();
    }

    fn can_batch_changes(&self) -> bool {
        true
    }

    /// The store can fill the node's memory, and its one migration only calls `prepare_part`.
    fn needs_migration_check(&self) -> bool {
        false
    }

    fn describe_format(&mut self) -> String {
        format_sample::describe_deviation(format_sample::SAMPLE)
            + &format_sample::describe_edit(format_sample::SOURCES)
    }

    fn apply_changes(&mut self, changes: &[u8], _: Option<u64>) -> io::Result<()> {
        self.run_replay(|contents| contents.apply_changes(changes))
    }

    fn write_chunk(&self, cursor: &mut Vec<u8>, byte_limit: usize, output: &mut Vec<u8>) -> bool {
        self.contents.write_chunk(cursor, byte_limit, output)
    }

    fn apply_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.run_replay(|contents| contents.apply_chunk(chunk))
    }

    fn begin_rebuild(&mut self) {
        self.contents.is_restoring_parts = true;
    }

    fn has_deferred_work(&self) -> bool {
        self.contents.table.is_index_deferred()
    }

    fn run_deferred_work(&mut self, pool: WorkerPool, has_caught_up: bool) {
        self.contents.table.run_deferred_work(pool, has_caught_up);
    }

    fn get_undo_method(&self) -> UndoMethod {
        UndoMethod::Inverse
    }

    fn set_undo_recording(&mut self, is_enabled: bool) {
        if is_enabled != self.undo.is_some() {
            self.undo = is_enabled.then(|| UndoBuffer::new(&self.contents, 0));
        }
    }

    fn can_undo_changes(&self) -> bool {
        self.undo.as_ref().is_none_or(|undo| !undo.has_overflowed)
    }

    fn take_undo(&mut self) -> Vec<u8> {
        (self.undo.as_mut()).map_or_else(Vec::new, |undo| undo.take_bytes(&self.contents))
    }

    fn apply_undo(&mut self, undo: &[u8]) -> io::Result<()> {
        self.logged_bytes = 0;
        self.contents.apply_undo(undo)
    }

    fn get_phased_bytes(&self) -> Option<u64> {
        // The outcomes are also written once in each cycle of passes.
        Some((self.contents.table.get_byte_count() + self.count_outcomes() * OUTCOME_BYTES) as u64)
    }

    fn get_unphased_bytes(&self) -> u64 {
        self.get_history_bytes() as u64
    }

    fn set_phase(&mut self, phase: u8) {
        self.contents.phase = phase;
    }
}
