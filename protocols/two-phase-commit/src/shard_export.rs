//! The source's half of the move of a shard.
//!
//! The source alone decides a move, by *releasing* the shard. So a copy and its freeze are volatile: a new leader serves the
//! shard and copies it again, and the release of a deposed one never commits.

use crate::ownership::MarkerId;
use crate::{HashInterval, Key, Participant, Reassignment};
use pavane::prelude::*;
use sequencer::TransactionId;
pub use shard_store::MovePhase;
use shard_store::{Delta, OutcomeCursor};
use std::collections::BTreeSet;

/// A copied item weighs this, and 1 more for each [`BYTES_PER_WEIGHT`]. A key of another shard weighs 1.
const ITEM_WEIGHT: usize = 2;
const BYTES_PER_WEIGHT: usize = 64;
/// The consecutive failures after which a copy is dropped.
const COPY_FAILURE_LIMIT: u32 = 16;
/// The changes since the last chunk, and its outcomes, each get at most this multiple of `step_weight_limit`.
const MAX_BUDGET_FACTOR: usize = 16;
/// The consecutive chunks at that limit, none of which reduces the backlog, after which a move is cancelled.
const OVERFLOW_LIMIT: u32 = 16;
/// A *handover* begins with the chunk that catches up. Each failed one doubles the timeouts of the next, up to this factor.
pub const MAX_HANDOVER_TIMEOUT_FACTOR: u32 = 4;
/// The failed handovers of one copy after which a move is cancelled.
const FAILED_HANDOVER_LIMIT: u32 = 5;

/// A move, as its source stores it.
#[pavane::data]
#[derive(Copy)]
pub struct OutgoingMove {
    /// Its result.
    pub reassignment: Reassignment,
    /// Its progress.
    pub phase: MovePhase,
    /// The move's last marker. It orders the messages to the target.
    pub(crate) marker_id: MarkerId,
    /// After the release, no key of the shard has had a higher version, nor has a deleted one.
    pub(crate) version: u64,
}

/// One message of a copy.
#[pavane::data]
pub struct Chunk {
    /// [`OutgoingMove::marker_id`], which identifies the copy.
    pub(crate) marker_id: MarkerId,
    pub(crate) index: u64,
    pub(crate) interval: HashInterval,
    /// Whether it completes the copy of a frozen shard.
    pub(crate) is_last: bool,
    pub(crate) may_have_legacy_outcomes: bool,
    pub(crate) delta: Delta,
    /// The age of each outcome of `delta`.
    pub(crate) outcome_ages: Vec<u8>,
    /// The source keeps this multiple of `outcome_window`, and the copy has all its outcomes.
    pub(crate) window_count: u32,
}

/// The target's answer to a [`Chunk`].
#[pavane::data]
#[derive(Copy)]
pub enum ChunkReply {
    /// It has the chunk.
    Stored,
    /// It cannot take the chunk now.
    Busy,
    /// It lacks an earlier chunk, or knows of a later copy.
    OutOfOrder,
    /// It is short of memory or disk.
    Full,
    /// It is about to leave the store.
    Closed,
}

#[pavane::data]
enum Stage {
    Streaming,
    /// The last chunk had all changes so far.
    CaughtUp,
    /// Frozen, with prepared parts on the shard.
    Draining,
    /// Frozen. The log and the queue of outcomes have nothing of the shard beyond these lengths.
    Drained {
        entry_count: u64,
        outcome_end: u64,
    },
}

/// One leader's copy of a shard.
#[pavane::data]
pub struct Export {
    interval: HashInterval,
    stage: Stage,
    /// The first key that the pass over the table has not visited.
    next_key: Option<Key>,
    /// The keys that were written after the pass had visited them.
    changed_keys: BTreeSet<Key>,
    outcome_cursor: OutcomeCursor,
    /// The parts that had a key of the shard at the last freeze.
    prepared_ids: Vec<TransactionId>,
    /// The chunk that the target has yet to confirm.
    pending_chunk: Option<Chunk>,
    chunk_count: u64,
    item_count: u64,
    /// The consecutive attempts that have failed.
    failure_count: u32,
    failed_handover_count: u32,
    /// Whether the last reply was [`ChunkReply::Full`], after the target had stored a chunk.
    has_filled_target: bool,
    /// The end of the queue of outcomes at the last chunk.
    outcome_end: u64,
    /// Present while the chunks cannot take all that is new.
    overflow: Option<Overflow>,
}

#[pavane::data]
#[derive(Copy)]
struct Overflow {
    /// The fewest changed keys and outcomes that one of those chunks has left, plus the outcomes imported since.
    min_backlog: u64,
    /// The chunks since that one.
    chunk_count: u32,
}

impl Export {
    pub(crate) fn has_frozen(&self, key: &[u8]) -> bool {
        matches!(self.stage, Stage::Draining | Stage::Drained { .. })
            && self.interval.contains_key(key)
    }

    /// Follows a chunk. `has_excess_outcomes` holds if [`MAX_BUDGET_FACTOR`] has limited its outcomes.
    fn update_overflow(&mut self, has_excess_outcomes: bool) {
        let backlog =
            self.changed_keys.len() as u64 + self.outcome_cursor.count_remaining(self.outcome_end);
        self.overflow = match self.overflow {
            _ if self.changed_keys.is_empty() && !has_excess_outcomes => None,
            Some(overflow) if backlog >= overflow.min_backlog => Some(Overflow {
                chunk_count: overflow.chunk_count + 1,
                ..overflow
            }),
            _ => Some(Overflow {
                min_backlog: backlog,
                chunk_count: 0,
            }),
        };
    }

    /// Follows an import of `outcome_count` outcomes. They add to the backlog, but end with their own move.
    pub(crate) fn record_import(&mut self, outcome_count: u64) {
        if let Some(overflow) = &mut self.overflow {
            overflow.min_backlog += outcome_count;
        }
    }

    /// Returns why this copy cannot end, if it cannot.
    fn find_cancellation_cause(&self) -> Option<String> {
        if self.failed_handover_count >= FAILED_HANDOVER_LIMIT {
            return Some(format!(
                "{FAILED_HANDOVER_LIMIT} handovers have failed, because the target, the sequencer or a prepared transaction was too slow"
            ));
        }
        // Each further copy would fill it again, and refuse its own commits.
        if self.has_filled_target && self.failure_count >= COPY_FAILURE_LIMIT {
            return Some("the target has become short of memory or disk".to_owned());
        }
        (self.overflow?.chunk_count >= OVERFLOW_LIMIT)
            .then(|| "this group takes commits faster than the target can copy them".to_owned())
    }

    pub(crate) fn record_write(&mut self, key: &[u8]) {
        if self.interval.contains_key(key) && self.next_key.as_deref().is_none_or(|next| key < next)
        {
            self.changed_keys.insert(key.into());
        }
    }

    /// Adds the changed keys, and then those of the pass up to the weight `budget`. Returns whether any remain.
    fn export_items(
        &mut self,
        store: &shard_store::Store,
        mut budget: usize,
        delta: &mut Delta,
    ) -> bool {
        let mut add_entry = |entry: shard_store::Entry| {
            delta.items.push(entry.to_item());
            ITEM_WEIGHT + entry.count_bytes() / BYTES_PER_WEIGHT
        };
        let mut change_budget = budget.saturating_mul(MAX_BUDGET_FACTOR);
        while change_budget > 0
            && let Some(key) = self.changed_keys.pop_first()
        {
            change_budget = change_budget.saturating_sub(add_entry(store.get_entry(&key)));
        }
        if let Some(start) = self.next_key.take() {
            store.visit_entries(&start, |entry| {
                if budget == 0 {
                    self.next_key = Some(entry.key.into());
                    return false;
                }
                budget = budget.saturating_sub(if self.interval.contains_key(entry.key) {
                    add_entry(entry)
                } else {
                    1
                });
                true
            });
        }
        self.next_key.is_some() || !self.changed_keys.is_empty()
    }
}

impl Participant {
    /// Starts to move the shard with `interval` to the group at `group_index`, or cancels its move if that is this
    /// group's own index. Returns false if this group lacks the shard in `epoch`, or runs another move. It must serve,
    /// and the result must wait for [`Self::are_moves_covered`].
    pub fn request_move(&mut self, interval: HashInterval, epoch: u64, group_index: u32) -> bool {
        if !self.owned_shards.contains_interval(interval)
            || self.moves.find_request_epoch(interval) != epoch
        {
            return false;
        }
        if group_index == self.owned_shards.group_index {
            self.cancel_move(interval);
            return true;
        }
        let reassignment = Reassignment {
            interval,
            epoch: epoch + 1,
            group_index,
        };
        match self.moves.outgoing {
            Some(outgoing) => {
                self.is_copying()
                    && outgoing.reassignment.interval.contains_interval(interval)
                    && outgoing.reassignment.group_index == group_index
            }
            None => {
                self.append_request_marker();
                self.moves.outgoing = Some(OutgoingMove {
                    reassignment,
                    phase: MovePhase::Copying,
                    marker_id: MarkerId::default(),
                    version: 0,
                });
                true
            }
        }
    }

    /// Ends the move of `interval`, and raises its epoch. Without a move, a request for one may have yet to arrive.
    fn cancel_move(&mut self, interval: HashInterval) {
        let cancellation = Reassignment {
            interval,
            epoch: self.moves.find_request_epoch(interval) + 1,
            group_index: self.owned_shards.group_index,
        };
        self.moves.cancellations.add_reassignment(cancellation);
        let marker_id = self.append_request_marker();
        if self.is_copying_interval(interval)
            && let Some(outgoing) = &mut self.moves.outgoing
        {
            (outgoing.phase, outgoing.marker_id) = (MovePhase::Cancelled, marker_id);
            self.export = None;
        }
    }

    /// Cancels the outgoing move, unless it is past [`MovePhase::Copying`].
    pub fn cancel_copy(&mut self) {
        if let Some(outgoing) = self.moves.outgoing.filter(|_| self.is_copying()) {
            self.cancel_move(outgoing.reassignment.interval);
        }
    }

    /// Returns the pause before the next chunk. It leaves both groups time for their clients during the pass over the table.
    pub fn get_chunk_pause(&self) -> Option<Duration> {
        let export = self.export.as_ref()?;
        (export.stage == Stage::Streaming
            && export.overflow.is_none()
            && !self.chunk_interval.is_zero())
        .then_some(self.chunk_interval)
    }

    fn is_copying_interval(&self, interval: HashInterval) -> bool {
        self.is_copying()
            && (self.moves.outgoing)
                .is_some_and(|outgoing| outgoing.reassignment.interval.overlaps(interval))
    }

    /// Whether the outgoing move is in [`MovePhase::Copying`].
    pub fn is_copying(&self) -> bool {
        self.moves
            .outgoing
            .is_some_and(|outgoing| outgoing.phase == MovePhase::Copying)
    }

    /// Returns the number of items that this leader has sent in the current copy.
    pub fn count_copied_items(&self) -> u64 {
        self.export.as_ref().map_or(0, |export| export.item_count)
    }

    /// Starts a copy, which replaces all earlier ones. Its first chunk must wait for [`Self::is_marker_covered`].
    pub fn begin_export(&mut self) {
        let marker_id = self.append_marker();
        let outgoing = self.moves.outgoing.as_mut().expect("is_copying holds");
        outgoing.marker_id = marker_id;
        self.export = Some(Box::new(Export {
            interval: outgoing.reassignment.interval,
            stage: Stage::Streaming,
            next_key: Some(Key::default()),
            changed_keys: BTreeSet::new(),
            outcome_cursor: OutcomeCursor::default(),
            prepared_ids: Vec::new(),
            pending_chunk: None,
            chunk_count: 0,
            item_count: 0,
            failure_count: 0,
            failed_handover_count: 0,
            has_filled_target: false,
            outcome_end: self.store.get_outcome_range().end,
            overflow: None,
        }));
    }

    /// Stops accepting commits on the shard, if the target has caught up. Returns whether it did.
    pub fn freeze_shard(&mut self) -> bool {
        let Some(export) = self
            .export
            .as_mut()
            .filter(|export| export.stage == Stage::CaughtUp)
        else {
            return false;
        };
        let parts = self.store.get_parts().iter().filter(|(_, part)| {
            part.decode_attempt()
                .commit
                .iter_keys()
                .any(|key| export.interval.contains_key(key))
        });
        export.prepared_ids = parts.map(|(&id, _)| id).collect();
        export.stage = Stage::Draining;
        true
    }

    /// Whether the parts that had a key of the shard at its last freeze have ended.
    pub fn is_drained(&self) -> bool {
        let mut ids = self.export.iter().flat_map(|export| &export.prepared_ids);
        !ids.any(|id| self.store.get_parts().contains_key(id))
    }

    /// Follows the wait for [`Self::is_drained`], and returns the number of entries that need positions before the last chunk.
    pub fn end_draining(&mut self) -> u64 {
        let (entry_count, outcome_end) = (
            self.counters.progress.count,
            self.store.get_outcome_range().end,
        );
        match self.export.as_mut().map(|export| &mut export.stage) {
            Some(stage @ Stage::Draining) => {
                *stage = Stage::Drained {
                    entry_count,
                    outcome_end,
                }
            }
            _ => return 0,
        }
        entry_count
    }

    /// Returns the chunk to send, unless the copy has ended.
    pub fn get_next_chunk(&mut self) -> Option<Chunk> {
        let mut export = self.export.take()?;
        if export.pending_chunk.is_none() {
            export.pending_chunk = self.create_chunk(&mut export);
        }
        self.export.insert(export).pending_chunk.clone()
    }

    fn create_chunk(&self, export: &mut Export) -> Option<Chunk> {
        let (budget, covered_count) = (
            self.step_weight_limit.max(1),
            self.source.get_covered_count(),
        );
        let (mut delta, mut outcome_ages) = (Delta::default(), Vec::new());
        let has_more_items = export.export_items(&self.store, budget, &mut delta);
        // A chunk takes more outcomes than have arrived since the last one, so the backlog shrinks.
        let outcome_end = self.store.get_outcome_range().end;
        let new_count = outcome_end - std::mem::replace(&mut export.outcome_end, outcome_end);
        let min_count = budget.div_ceil(ITEM_WEIGHT);
        let (outcome_count, max_count) = (
            min_count + 2 * new_count as usize,
            min_count.saturating_mul(MAX_BUDGET_FACTOR),
        );
        let has_more_outcomes = self.store.export_outcomes(
            &mut export.outcome_cursor,
            (outcome_count.min(max_count), covered_count),
            |index| self.source.find_position(index),
            &mut delta,
            |index| outcome_ages.push(self.compute_outcome_age(index)),
        );
        export.update_overflow(has_more_outcomes && outcome_count > max_count);
        if export.stage == Stage::Streaming && !has_more_items && !has_more_outcomes {
            export.stage = Stage::CaughtUp;
        }
        let is_last = !has_more_items
            && matches!(export.stage, Stage::Drained { entry_count, outcome_end }
                if covered_count >= entry_count && export.outcome_cursor.has_reached(outcome_end));
        export.item_count += delta.items.len() as u64;
        Some(Chunk {
            marker_id: self.moves.outgoing?.marker_id,
            index: export.chunk_count,
            interval: export.interval,
            is_last,
            may_have_legacy_outcomes: self.may_have_legacy_outcomes(),
            delta,
            outcome_ages,
            window_count: self.count_outcome_windows(),
        })
    }

    /// Accepts commits on the shard again. After many calls without progress it drops the copy, whose
    /// changed keys would accumulate.
    pub fn count_copy_failure(&mut self, context: &mut Context) {
        if let Some(export) = &mut self.export {
            export.failed_handover_count += u32::from(export.stage != Stage::Streaming);
            export.stage = Stage::Streaming;
            export.failure_count += 1;
        }
        self.cancel_endless_move(context);
        self.export
            .take_if(|export| export.failure_count >= COPY_FAILURE_LIMIT);
    }

    fn cancel_endless_move(&mut self, context: &mut Context) {
        if let (Some(export), Some(outgoing)) = (&self.export, self.moves.outgoing)
            && let Some(cause) = export.find_cancellation_cause()
        {
            let group_index = outgoing.reassignment.group_index;
            context.log_notice(format!(
                "cancelled the move of a shard to the group at index {group_index}: {cause}"
            ));
            self.cancel_move(export.interval);
        }
    }

    /// Returns `timeout`, which a handover doubles for each earlier one that has failed.
    pub fn scale_handover_timeout(&self, timeout: Duration) -> Duration {
        let export = self
            .export
            .as_ref()
            .filter(|export| export.stage != Stage::Streaming);
        let factor = export.map_or(1, |export| 1 << export.failed_handover_count);
        timeout * factor.min(MAX_HANDOVER_TIMEOUT_FACTOR)
    }

    /// Takes the answer to the chunk of [`Self::get_next_chunk`]. After the last one, it releases the shard.
    pub fn handle_chunk_reply(&mut self, reply: ChunkReply, context: &mut Context) {
        if let Some(export) = &mut self.export {
            export.has_filled_target = reply == ChunkReply::Full && export.chunk_count > 0;
        }
        match reply {
            ChunkReply::Stored => {}
            ChunkReply::Busy | ChunkReply::Full => return self.count_copy_failure(context),
            ChunkReply::OutOfOrder => self.export = None,
            ChunkReply::Closed => return self.cancel_copy(),
        }
        let (Some(export), Some(outgoing)) = (&mut self.export, self.moves.outgoing) else {
            return;
        };
        let chunk = export.pending_chunk.take().expect("a chunk was sent");
        (export.chunk_count, export.failure_count) = (chunk.index + 1, 0);
        // A repeated chunk lacks the commits that were accepted after its timeout.
        if chunk.is_last && export.stage != Stage::Streaming {
            let (phase, version) = (MovePhase::Released, self.counters.version);
            self.keep_log_limit();
            self.extend_outcome_surplus(context);
            let marker_id = self.change_ownership(outgoing.reassignment);
            self.moves.outgoing = Some(OutgoingMove {
                phase,
                marker_id,
                version,
                ..outgoing
            });
            (self.export, self.released_interval) = (None, Some(outgoing.reassignment.interval));
            self.begin_purge();
        }
        self.cancel_endless_move(context);
    }
}
