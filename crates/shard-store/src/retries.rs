//! How the leader of a [`Store`] finds, records and expires outcomes.

use crate::Commit;
use crate::content_hash::hash_writes;
use crate::outcomes::{Link, RecordedOutcome, RequestKey, RequestStatus, UNKNOWN_CONTENT_HASH};
use crate::record::Record;
use crate::{Location, Payload, Store};
use std::ops::Range;

/// Outcomes are trimmed after so many new ones, and at most twice as many at once.
const TRIM_INTERVAL: u64 = 256;

/// How much a shard keeps for retries.
#[derive(Clone, Copy)]
pub struct RetryLimits {
    /// The most outcomes.
    pub outcome_window: u32,
    /// The outcomes that are kept whatever their age.
    pub min_outcome_count: u32,
    /// The outcomes below this index are older than `outcome_retention`.
    pub expired_end: u64,
    /// The most clients that keep a floor.
    pub idle_client_limit: u32,
}

impl Store {
    /// `commit` is this shard's part of a request with this `content_hash`.
    pub fn get_request_status(&self, commit: &Commit, content_hash: u64) -> RequestStatus {
        let outcomes = &self.contents.outcomes;
        let outcome = match outcomes.find_outcome(&commit.client_id, commit.request_id) {
            Ok(outcome) => outcome,
            Err(status) => return status,
        };
        let is_reused = match outcome.content_hash {
            UNKNOWN_CONTENT_HASH => self.compare_logged_writes(outcome, commit) == Some(false),
            recorded_hash => recorded_hash != content_hash,
        };
        let version = outcome.version;
        match outcome.get_location() {
            _ if is_reused => RequestStatus::Reused,
            Some(location) => RequestStatus::Committed { location, version },
            None => RequestStatus::Conflict,
        }
    }

    /// Returns whether the log entry of `outcome` has the writes of `commit`, if it is retained.
    fn compare_logged_writes(&self, outcome: RecordedOutcome, commit: &Commit) -> Option<bool> {
        let (history, number) = match outcome.get_location()? {
            Location::Index(index) => (&self.contents.singles, index),
            Location::Position(position) => (&self.contents.transactions, position),
        };
        let (_, bytes) = (history.iter_from(number).next()).filter(|pair| pair.0 == number)?;
        let entry = Payload::from_history(bytes).to_fragment(number).entry;
        Some(hash_writes(&entry.writes) == hash_writes(&commit.writes))
    }

    /// Returns the indices of the outcomes in the queue.
    pub fn get_outcome_range(&self) -> Range<u64> {
        self.contents.outcomes.queue.get_range()
    }

    /// Returns the length of the queue of outcomes.
    pub fn count_outcomes(&self) -> usize {
        self.contents.outcomes.queue.get_length()
    }

    /// Returns the index from which retries need the positions of a log of `entry_count` entries.
    pub fn find_first_recorded_index(&self, entry_count: u64) -> u64 {
        let queue = &self.contents.outcomes.queue;
        let mut oldest = queue.get_range().take(TRIM_INTERVAL as usize);
        let first_index =
            oldest.find_map(|index| match queue.get_outcome(index).get_location()? {
                Location::Index(index) => Some(index),
                Location::Position(_) => None,
            });
        first_index.unwrap_or(entry_count.saturating_sub(queue.get_length() as u64))
    }

    pub(crate) fn create_link(&self, content_hash: u64) -> Link {
        let index = self.get_outcome_range().end;
        Link::Queue {
            index,
            content_hash,
        }
    }

    /// Records that a condition of `commit` has failed.
    pub fn record_conflict(&mut self, commit: &Commit, content_hash: u64, limits: RetryLimits) {
        self.log_record(Record::AddConflict {
            index: self.get_outcome_range().end,
            key: RequestKey::new(&commit.client_id, commit.request_id),
            content_hash,
        });
        self.trim_outcomes(limits);
    }

    /// Follows each new outcome. It spreads the work evenly, also after many have expired at once.
    pub(crate) fn trim_outcomes(&mut self, limits: RetryLimits) {
        let (range, window) = (self.get_outcome_range(), u64::from(limits.outcome_window));
        let interval = (window / 8).next_power_of_two().min(TRIM_INTERVAL);
        if range.end & (interval - 1) != 0 {
            return;
        }
        let start = (limits.expired_end)
            .min(range.end.saturating_sub(limits.min_outcome_count.into()))
            .max(range.end.saturating_sub(window))
            .min(range.start + 2 * TRIM_INTERVAL);
        if start <= range.start {
            return;
        }
        // After a decrease of `idle_client_limit`, the count falls gradually.
        let previous_count = self.contents.outcomes.clients.count_records();
        let client_limit =
            (limits.idle_client_limit as usize).max(previous_count.saturating_sub(1));
        self.log_record(Record::TrimOutcomes { start });
        while self.contents.outcomes.clients.count_records() > client_limit {
            self.log_record(Record::ForgetClients(
                self.contents.outcomes.clients.plan_eviction(),
            ));
        }
    }

    /// Converts the outcomes that a version before 0.3.0 stored. It must precede every other change.
    pub fn migrate_outcomes(&mut self) {
        if !self.contents.legacy_outcomes.clients.is_empty() {
            self.log_record(Record::MigrateOutcomes);
        }
    }
}
