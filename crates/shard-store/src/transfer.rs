//! Copies keys and outcomes from one store to another, for the move of a shard.
//!
//! An outcome does not name its keys, so the target takes all of the source's. That changes the answer to no
//! request with ids of its own. See journal/shard-moves.md.

use crate::clients::{ClientRecord, PARTITION_COUNT};
use crate::forgotten::{Block, LegacyFloors};
use crate::outcomes::{ClientKey, Outcomes, RecordedOutcome, RequestKey};
use crate::record::Record;
use crate::{Contents, Entry, Item, Location, Store};

/// The part of [`ForgottenClients`](crate::forgotten::ForgottenClients) that clients share.
#[pavane::data]
#[derive(Default)]
pub struct SharedFloors {
    pub floors: Vec<RequestKey>,
    pub blocks: Vec<(u32, Block)>,
    pub legacy_floors: LegacyFloors,
}

/// Keys and outcomes that are added to a store without an entry in the log.
#[pavane::data]
#[derive(Default)]
pub struct Delta {
    /// An absent item deletes its key.
    pub items: Vec<Item>,
    /// Commits have positions here, since an index belongs to one group's log.
    outcomes: Vec<RecordedOutcome>,
    pub(crate) clients: Vec<ClientRecord>,
    pub(crate) forgotten_clients: Vec<RequestKey>,
    pub(crate) shared: SharedFloors,
}

/// The stages follow the path of an outcome, so one that advances during the copy is met again.
#[pavane::data]
#[derive(Copy)]
enum FloorStage {
    Clients { partition: usize },
    Forgotten { start: ClientKey },
    Filter { index: u32 },
}

/// The progress of [`Store::export_outcomes`].
#[pavane::data]
#[derive(Copy)]
pub struct OutcomeCursor {
    index: u64,
    /// `None` once all that precedes the queue is copied.
    stage: Option<FloorStage>,
}

impl Default for OutcomeCursor {
    fn default() -> Self {
        Self {
            index: 0,
            stage: Some(FloorStage::Clients { partition: 0 }),
        }
    }
}

impl OutcomeCursor {
    /// Whether every outcome below the index `end` of the queue is copied.
    pub fn has_reached(&self, end: u64) -> bool {
        self.index >= end && self.stage.is_none()
    }

    /// Returns the number of outcomes below that index that are not copied.
    pub fn count_remaining(&self, end: u64) -> u64 {
        end.saturating_sub(self.index)
    }
}

/// Returns `outcome` without an index, or `None` if that has no known position.
fn resolve_index(
    outcome: RecordedOutcome,
    find_position: impl Fn(u64) -> Option<u64>,
) -> Option<RecordedOutcome> {
    let Some(Location::Index(index)) = outcome.get_location() else {
        return Some(outcome);
    };
    let location = Some(Location::Position(find_position(index)?));
    Some(RecordedOutcome::new(
        outcome.key,
        outcome.content_hash,
        location,
        outcome.version,
    ))
}

impl Delta {
    fn count_records(&self) -> usize {
        self.outcomes.len()
            + self.clients.len()
            + self.forgotten_clients.len()
            + self.shared.blocks.len()
    }
}

impl Outcomes {
    /// Adds about `limit` records of `stage` to `delta`, and returns the stage after them.
    fn export_floors(
        &self,
        stage: FloorStage,
        limit: usize,
        find_position: impl Fn(u64) -> Option<u64>,
        delta: &mut Delta,
    ) -> Option<FloorStage> {
        match stage {
            FloorStage::Clients {
                partition: PARTITION_COUNT..,
            } => Some(FloorStage::Forgotten { start: 0 }),
            FloorStage::Clients { partition } => {
                for mut record in self.clients.list_partition(partition) {
                    match resolve_index(record.floor, &find_position) {
                        Some(floor) => {
                            record.floor = floor;
                            delta.clients.push(record);
                        }
                        None => delta.forgotten_clients.push(record.floor.key),
                    }
                }
                Some(FloorStage::Clients {
                    partition: partition + 1,
                })
            }
            FloorStage::Forgotten { start } => {
                let mut floors = self.forgotten.exact_floors.range(start..);
                (delta.forgotten_clients)
                    .extend(floors.by_ref().take(limit).map(RequestKey::from_pair));
                Some(
                    floors
                        .next()
                        .map_or(FloorStage::Filter { index: 0 }, |(&start, _)| {
                            FloorStage::Forgotten { start }
                        }),
                )
            }
            FloorStage::Filter { index } => {
                let mut blocks =
                    (self.forgotten.filter.range(index..)).map(|(&index, &block)| (index, block));
                delta.shared.blocks.extend(blocks.by_ref().take(limit));
                let next_stage = blocks.next().map(|(index, _)| FloorStage::Filter { index });
                if next_stage.is_none() {
                    delta.shared.floors = Vec::from_iter(
                        self.forgotten
                            .shared_floors
                            .iter()
                            .map(RequestKey::from_pair),
                    );
                    delta.shared.legacy_floors = self.forgotten.legacy_floors;
                }
                next_stage
            }
        }
    }

    /// Whether `outcome` is in the queue, or `is_expired` and may have left it. Otherwise it could circulate with
    /// repeated moves. A floor alone does not tell, since a client can commit a lower id at another store.
    fn has_seen(&self, outcome: &RecordedOutcome, is_expired: bool) -> bool {
        let RecordedOutcome {
            key, content_hash, ..
        } = *outcome;
        let record = self.clients.find_record(key.client_key);
        self.queue.find_content(key, content_hash).is_some()
            || (is_expired && record.is_some_and(|record| key.request_id < record.expired_end))
    }
}

impl Store {
    /// Adds about `limit` outcomes and floors from `cursor` on to `delta`. It stops before a commit that is not among the first
    /// `covered_count` of the group's log. Returns whether it has stopped at `limit` instead. `observe` gets the index
    /// of each added outcome.
    pub fn export_outcomes(
        &self,
        cursor: &mut OutcomeCursor,
        (limit, covered_count): (usize, u64),
        find_position: impl Fn(u64) -> Option<u64>,
        delta: &mut Delta,
        mut observe: impl FnMut(u64),
    ) -> bool {
        let (outcomes, range) = (&self.contents.outcomes, self.get_outcome_range());
        if cursor.index < range.start {
            // Outcomes have become floors before they were copied.
            *cursor = OutcomeCursor {
                index: range.start,
                ..OutcomeCursor::default()
            };
        }
        while delta.count_records() < limit {
            let next = range
                .contains(&cursor.index)
                .then(|| outcomes.queue.get_outcome(cursor.index));
            let is_covered = |outcome: &RecordedOutcome| !matches!(outcome.get_location(), Some(Location::Index(index)) if index >= covered_count);
            if let Some(outcome) = next.filter(is_covered) {
                let resolved = resolve_index(outcome, &find_position);
                match resolved.inspect(|_| observe(cursor.index)) {
                    Some(outcome) => delta.outcomes.push(outcome),
                    None => delta.forgotten_clients.push(outcome.key),
                }
                cursor.index += 1;
            } else if let Some(stage) = cursor.stage {
                cursor.stage = outcomes.export_floors(stage, limit, &find_position, delta);
            } else {
                return false;
            }
        }
        true
    }

    /// Removes the outcomes of `delta` that this store does not need, and their `ages`. One that has reached
    /// `expired_age` is older than `outcome_retention`.
    pub fn remove_known_outcomes(&self, delta: &mut Delta, ages: &mut Vec<u8>, expired_age: u8) {
        let pairs = delta.outcomes.iter().copied().zip(ages.iter().copied());
        let is_needed = |(outcome, age): &(RecordedOutcome, u8)| {
            !(self.contents.outcomes).has_seen(outcome, *age >= expired_age)
        };
        (delta.outcomes, *ages) = pairs.filter(is_needed).unzip();
    }

    /// Stores the items of `delta` with their versions, and merges its outcomes with those of this store.
    pub fn import_delta(&mut self, mut delta: Delta) {
        let (outcomes, first_index) = (&self.contents.outcomes, self.get_outcome_range().end);
        // The record holds the merged values, since a rebuild applies it to a partial store.
        for record in &mut delta.clients {
            *record = outcomes.clients.merge_record(*record, first_index);
        }
        if delta != Delta::default() {
            let start_length = self.changes.len();
            self.log_record(Record::Import {
                first_index,
                delta: delta.into(),
            });
            self.imported_bytes += self.changes.len() - start_length;
        }
    }
}

impl Contents {
    /// Applies the items and the queued outcomes of `delta`, and passes each replaced entry, and its phase, to `observe`.
    pub(crate) fn import_entries(
        &mut self,
        first_index: u64,
        delta: &Delta,
        mut observe: impl FnMut(Entry, u8),
    ) {
        for item in &delta.items {
            let entry = Entry {
                version: item.version.unwrap_or(0),
                key: &item.key,
                value: item.value.as_deref().unwrap_or_default(),
            };
            self.table.set_entry(entry, self.phase, &mut observe);
        }
        for (index, &outcome) in (first_index..u64::MAX).zip(&delta.outcomes) {
            self.outcomes.queue.push_back(index, outcome);
        }
    }

    pub(crate) fn apply_import(&mut self, first_index: u64, delta: &Delta) {
        self.import_entries(first_index, delta, |_, _| ());
        for &record in &delta.clients {
            self.outcomes.clients.restore_record(record);
        }
        for &key in &delta.forgotten_clients {
            self.outcomes.forgotten.insert_client(key);
        }
        self.outcomes.forgotten.merge_shared_floors(&delta.shared);
    }
}
