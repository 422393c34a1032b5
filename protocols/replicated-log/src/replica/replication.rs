//! Storing the leader's entries and applying the committed ones.

use super::catch_up::MAX_READ_ENTRY_COUNT;
use crate::Replica;
use crate::messages::{Append, LeaderMessage, get_entry_bytes};
use pavane::prelude::*;

/// A busy follower applies entries once it has so many, or `apply_batch_bytes`. It runs on cold caches, so
/// each application has a fixed cost (journal/shard-cost.md).
const APPLY_BATCH_COUNT: u64 = 16;
/// A larger batch does not wait for the acknowledgement, because that sync may evict its payloads.
const MAX_DEFERRED_BYTES: usize = 2 << 20;
/// Any positive delay ends after the turn that acknowledges the append, or starts its sync.
const APPLY_DELAY: Duration = Duration::from_micros(1);

/// A step stops applying entries once its turn has lasted this long, and it has applied so many bytes.
const MAX_APPLY_DURATION: Duration = Duration::from_millis(10);
const MIN_SLICE_BYTES: usize = 32 << 10;

/// The old entries that one step passes to the replicated role.
const SUPPLY_BYTES: usize = 256 << 10;

impl Replica {
    /// Handles a message of a leader, and replies if this replica counts toward its majority.
    pub(crate) fn accept_append(
        &mut self,
        (mut append, (generations, admissions), epoch, retention): LeaderMessage,
        leader: Member,
        context: &mut Context,
    ) -> Option<()> {
        if !self.learn_generations(&generations, context) {
            return None;
        }
        if append.term < *self.term {
            return None;
        }
        if !self.end_restore(epoch) || !self.compare_append(&append, epoch, context) {
            return None;
        }
        self.observe_bootstrap(context);
        self.observe_term(append.term);
        self.learn_admissions(&admissions, context);
        self.detect_recovered_successor(epoch, context);
        self.observe_epoch(epoch);
        self.observe_leader(leader, append.is_stalled, context);
        self.store_summary(&append);
        if self.role_problem != append.problem {
            self.role_problem.clone_from(&append.problem);
            self.report_status(context);
        }
        let retention = retention.filter(|_| self.is_witness);
        if let Some(retention) = retention {
            append = self.skip_stable_entries(append, retention);
        }
        if !self.matches_leader(append.previous) {
            self.defer_append(append, context);
            return None;
        }
        context.get_port_mut().set_awaiting_checkpoint(false);
        let is_idle = append.is_heartbeat;
        self.add_rebuild_credit(&append);
        let previous_end = self.get_last();
        self.store_append(append, context);
        self.store_reordered_appends(context);
        self.clear_missing_commit(context);
        self.update_acknowledged_end(previous_end);
        self.schedule_announcement(is_idle, context);
        context.announce_log_progress(pavane::LogProgress {
            last_index: self.get_last().index,
            commit_index: self.commit_index,
        });
        if !is_idle && self.can_defer_entries(context) {
            self.schedule_full_batch(context);
        } else if self.rebuild.is_none() {
            self.apply_entries(context);
        }
        if retention.is_some_and(|retention| !self.compact_witness_log(retention)) {
            return None;
        }
        self.is_voting().then_some(())
    }

    /// Stores an append of the current term whose previous entry matches.
    pub(super) fn store_append(&mut self, append: Append, context: &mut Context) {
        let last_index = append.previous.index + append.entries.len() as u64;
        if !self.is_voting() && self.is_log_incomplete(context) {
            self.has_lost_log.set(true);
        }
        self.record_epoch_start(self.epoch.term, self.epoch.previous);
        self.merge_entries(append.previous, append.entries, append.commit_index);
        self.commit_index = self.commit_index.max(append.commit_index.min(last_index));
        self.complete_admission(context);
    }

    /// A witness applies nothing, so every committed entry counts as applied there.
    pub(super) fn get_next_unapplied_index(&self, context: &Context) -> u64 {
        let base_index = self.log.get_range().start.max(*self.rebuild_base);
        if self.is_witness {
            return self.commit_index.max(base_index) + 1;
        }
        context.get_port().get_applied_index().max(base_index) + 1
    }

    fn can_defer_entries(&self, context: &Context) -> bool {
        self.has_leader()
            && !self.is_elected
            && self.rebuild.is_none()
            && !context.get_port().is_running()
            && self.get_next_unapplied_index(context) + 2 * APPLY_BATCH_COUNT > self.commit_index
    }

    fn schedule_full_batch(&mut self, context: &mut Context) {
        let indices = self.get_next_unapplied_index(context)..self.commit_index + 1;
        let entry_count = indices.end.saturating_sub(indices.start);
        let lengths = indices.filter_map(|index| self.log.get_payload_length(index));
        let byte_count: usize = lengths.sum();
        let is_full = entry_count >= APPLY_BATCH_COUNT || byte_count >= self.apply_batch_bytes;
        if byte_count > MAX_DEFERRED_BYTES {
            self.apply_entries(context);
        } else if is_full && !self.apply_timer.is_set() {
            self.apply_timer.set(APPLY_DELAY, context);
        }
    }

    pub(crate) fn has_overdue_entries(&self, context: &Context) -> bool {
        // A rebuild whose remaining entries were discarded needs a step to end.
        (self.has_unapplied_entries(context) || self.rebuild.is_some())
            && !self.can_defer_entries(context)
            && !self.is_damaged(self.get_next_unapplied_index(context))
    }

    pub(super) fn has_unapplied_entries(&self, context: &Context) -> bool {
        self.get_next_unapplied_index(context) <= self.commit_index
    }

    /// Applies committed entries of about `byte_limit`, and drops those that a checkpoint replaces.
    /// Returns the applied bytes.
    pub(super) fn apply_entry_bytes(&mut self, byte_limit: usize, context: &mut Context) -> usize {
        let (mut byte_count, mut entry_count) = (0, 0);
        while self.has_unapplied_entries(context)
            && byte_count <= byte_limit
            && entry_count < MAX_READ_ENTRY_COUNT
            && (byte_count < MIN_SLICE_BYTES || context.get_turn_duration() < MAX_APPLY_DURATION)
        {
            entry_count += 1;
            // A running role has applied all that its own leader committed, so this entry is a
            // later leader's.
            context.get_port_mut().stop_role();
            let index = self.get_next_unapplied_index(context);
            let Some(payload) = self.read_entry(index, context) else {
                break;
            };
            context.get_port_mut().apply_entry(index, &payload);
            byte_count += get_entry_bytes(&payload);
        }

        // On the leader's node the role can be ahead of the log, which then lacks the checkpoint's end.
        let port = context.get_port();
        let base_index = port.get_checkpoint_index().saturating_sub(1);
        if port.get_applied_index() <= self.commit_index && base_index > self.log.get_range().start
        {
            let retained_count = port.get_checkpoint_index() - port.get_retained_index();
            if retained_count > 0 {
                self.rebuild_base.set(base_index);
            }
            let index = base_index.saturating_sub(retained_count);
            self.drop_entries(self.limit_compaction(index, context));
        }
        (context.get_port_mut()).set_first_index(self.log.get_range().start + 1);
        byte_count
    }

    pub(crate) fn can_supply_entries(&self, context: &Context) -> bool {
        (context.get_requested_index())
            .is_some_and(|index| index <= self.commit_index && !self.is_damaged(index))
    }

    pub(crate) fn supply_entries(&mut self, context: &mut Context) {
        let start = (context.get_requested_index()).expect("the guard requires a request");
        if start <= self.get_base().index {
            return context.supply_entries(Vec::new());
        }
        let (mut payloads, mut byte_count) = (Vec::new(), 0);
        for index in start..=self.commit_index {
            if byte_count < SUPPLY_BYTES
                && let Some(payload) = self.poll_entry(index, context)
            {
                byte_count += get_entry_bytes(&payload);
                payloads.push(payload);
            } else {
                break;
            }
        }
        if !payloads.is_empty() {
            context.supply_entries(payloads);
        }
    }
}
