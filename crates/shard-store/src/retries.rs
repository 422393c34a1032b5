//! How the leader of a [`Store`] finds, records and expires outcomes.

use crate::content_hash::hash_writes;
use crate::outcomes::{Link, Outcomes, RequestKey, RequestStatus, UNKNOWN_CONTENT_HASH};
use crate::record::Record;
use crate::{Append, Attempt, Commit, Location, Payload, Store, Write};
use std::{collections::BTreeMap, ops::Range};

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

impl Payload<'_> {
    /// Whether this commit's last write to each key is that of `writes`.
    pub fn has_writes(&self, writes: &[Write]) -> bool {
        hash_writes(&self.to_fragment(0).entry.writes) == hash_writes(writes)
    }
}

/// Identifies a request by the hash of its client id, its request id and the hash of its content.
#[pavane::data]
#[derive(Copy, PartialOrd, Ord)]
pub struct RequestContent(u64, u64, u64);

impl RequestContent {
    /// Returns the request of `attempt`.
    pub fn from_attempt(attempt: &Attempt) -> Self {
        let key = RequestKey::new(&attempt.commit.client_id, attempt.commit.request_id);
        Self(key.client_key, key.request_id, attempt.get_content_hash())
    }
}

impl Store {
    /// Whether it has dropped no outcome, and no outcome or part is from a version before 0.3.0.
    pub fn lacks_legacy_outcomes(&self) -> bool {
        let Outcomes {
            queue,
            clients,
            forgotten,
        } = &self.contents.outcomes;
        let outcome_hashes = (queue.get_range()).map(|index| queue.get_outcome(index).content_hash);
        let part_hashes = self
            .get_parts()
            .values()
            .map(|part| part.decode_prefix().content_hash);
        queue.get_range().start == 0
            && clients.count_records() == 0
            && *forgotten == Default::default()
            && (outcome_hashes.chain(part_hashes)).all(|hash| hash != UNKNOWN_CONTENT_HASH)
    }

    /// Iterates over the transactions in memory, from `first_position` on, that are among `requests`. It yields the value
    /// of the request, the position and the version. Only the home of a transaction can also compare its content.
    pub fn find_transactions<'a, T>(
        &'a self,
        requests: &'a BTreeMap<RequestContent, T>,
        first_position: u64,
    ) -> impl Iterator<Item = (&'a T, (u64, u64))> {
        let transactions = self.contents.transactions.iter_from(first_position);
        transactions.flat_map(move |(position, bytes)| {
            let payload = Payload::from_history(bytes);
            let key = payload.get_request_key();
            let create_bound = |hash| RequestContent(key.client_key, key.request_id, hash);
            let is_same_content = move |request: &RequestContent| {
                (self.contents.outcomes.queue.find_outcome(key)).is_none_or(|outcome| {
                    outcome.get_location() != Some(Location::Position(position))
                        || [request.2, UNKNOWN_CONTENT_HASH].contains(&outcome.content_hash)
                })
            };
            (requests.range(create_bound(0)..=create_bound(u64::MAX)))
                .filter(move |(request, _)| is_same_content(request))
                .map(move |(_, value)| (value, (position, payload.version)))
        })
    }

    /// `commit` is this shard's part of a request with this `content_hash`.
    pub fn get_request_status(&self, commit: &Commit, content_hash: u64) -> RequestStatus {
        let outcomes = &self.contents.outcomes;
        let outcome = match outcomes.find_outcome(&commit.client_id, commit.request_id) {
            Ok(outcome) => outcome,
            Err(status) => return status,
        };
        let is_reused = match outcome.content_hash {
            UNKNOWN_CONTENT_HASH => outcome.get_location().is_some_and(|location| {
                let is_match = (self.compare_logged_writes(location, &commit.writes))
                    .or_else(|| self.compare_current_entries(outcome.version, &commit.writes));
                is_match == Some(false)
            }),
            recorded_hash => recorded_hash != content_hash,
        };
        if is_reused {
            (outcomes.queue.find_content(outcome.key, content_hash))
                .map_or(RequestStatus::Reused, |other| other.get_status())
        } else {
            outcome.get_status()
        }
    }

    /// Returns the outcome that a version before 0.3.0 recorded under the ids of `commit`, whatever
    /// its content was.
    pub fn find_legacy_status(&self, commit: &Commit) -> Option<RequestStatus> {
        let outcomes = &self.contents.outcomes;
        let outcome = outcomes
            .find_outcome(&commit.client_id, commit.request_id)
            .ok()?;
        (outcome.content_hash == UNKNOWN_CONTENT_HASH).then(|| outcome.get_status())
    }

    /// Returns whether the log entry at `location` has `writes`, or `None` if the store has no such entry.
    pub fn compare_logged_writes(&self, location: Location, writes: &[Write]) -> Option<bool> {
        let (history, number) = match location {
            Location::Index(index) => (&self.contents.singles, index),
            Location::Position(position) => (&self.contents.transactions, position),
        };
        let (_, bytes) = (history.iter_from(number).next()).filter(|pair| pair.0 == number)?;
        Some(Payload::from_history(bytes).has_writes(writes))
    }

    /// Returns whether the commit with `version` had `writes`, or `None` if the keys' current entries
    /// do not show that, because one is absent or was overwritten since.
    pub fn compare_current_entries(&self, version: u64, writes: &[Write]) -> Option<bool> {
        let last_values: BTreeMap<_, _> = writes
            .iter()
            .map(|write| (&write.key, write.value.as_deref()))
            .collect();
        let mut result = Some(true);
        for (key, value) in last_values {
            let entry = self.get_entry(key);
            if entry.get_version().is_none_or(|current| current > version) {
                result = None;
            } else if entry.version != version || value != Some(entry.value) {
                return Some(false);
            }
        }
        result
    }

    /// Returns the indices of the outcomes in the queue.
    #[inline]
    pub fn get_outcome_range(&self) -> Range<u64> {
        self.contents.outcomes.queue.get_range()
    }

    /// Returns the length of the queue of outcomes.
    pub fn count_outcomes(&self) -> usize {
        self.contents.outcomes.queue.get_length()
    }

    /// Returns the index from which retries need the positions of a log of `entry_count` entries.
    pub fn find_first_recorded_index(&self, entry_count: u64) -> u64 {
        let first_index = self.contents.outcomes.queue.find_first_single();
        first_index.unwrap_or(entry_count)
    }

    /// Returns where the outcome of `append` goes, if this shard records it.
    #[inline]
    pub(crate) fn create_link(&self, append: &Append) -> Option<Link> {
        let content_hash = match append {
            Append::Single { content_hash, .. } => *content_hash,
            Append::Part(decision) => {
                let prefix = self.contents.parts[&decision.id].decode_prefix();
                prefix.is_home().then_some(prefix.content_hash)
            }
        };
        Some(Link::Queue {
            index: self.get_outcome_range().end,
            content_hash: content_hash?,
        })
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
    #[inline]
    pub(crate) fn trim_outcomes(&mut self, limits: RetryLimits) {
        let window = u64::from(limits.outcome_window);
        let interval = (window / 8).next_power_of_two().min(TRIM_INTERVAL);
        if self.get_outcome_range().end & (interval - 1) == 0 {
            self.drop_outcomes(limits, 2 * TRIM_INTERVAL);
        }
    }

    /// Drops at most `max_count` of the outcomes that exceed `limits`.
    pub fn drop_outcomes(&mut self, limits: RetryLimits, max_count: u64) {
        let (range, window) = (self.get_outcome_range(), u64::from(limits.outcome_window));
        let start = (limits.expired_end)
            .min(range.end.saturating_sub(limits.min_outcome_count.into()))
            .max(range.end.saturating_sub(window))
            .min(range.start + max_count);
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
