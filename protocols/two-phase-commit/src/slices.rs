//! How a [`Participant`] rebuilds its locks and applies slices, in steps of a bounded size.
//!
//! A leader sends no heartbeat during a step, so a step must not grow with the number of parts. Each
//! intermediate state is one that shorter cuts, or a later arrival of the slices, could have caused.

use crate::Participant;
use crate::locks::compute_weight;
use pavane::prelude::*;
use sequencer::{AppliedState, Decision, TransactionId};

/// The decisions whose cache misses are overlapped.
const PREFETCH_DECISION_COUNT: usize = 48;

/// The passes over the prepared parts that a shard has yet to finish.
#[pavane::data]
#[derive(Default)]
pub struct Passes {
    /// The first part whose locks are not rebuilt.
    pub(crate) restore_cursor: Option<TransactionId>,
    /// The first part that the current pass has not compared with the abort floor.
    abort_cursor: Option<TransactionId>,
    /// The abort floor at the start of the last such pass.
    abort_floor: u64,
    /// Whether the last step reached `step_weight_limit`. Only `continue_backlog` takes the next.
    pub(crate) has_backlog: bool,
}

impl Participant {
    /// Starts to rebuild the volatile state of uncovered entries and prepared parts. The shard serves after that.
    pub(crate) fn begin_restoring_parts(&mut self, context: &mut Context) {
        self.passes.restore_cursor = Some(TransactionId::default());
        self.source.set_restoring(true, context);
        self.run_bounded_step(context);
    }

    /// Applies the slices that have arrived, or as many as `step_weight_limit` allows.
    #[inline]
    pub fn apply_slices(&mut self, context: &mut Context) {
        // A step without a backlog has completed all other stages.
        if !self.passes.has_backlog && !self.source.inbox.is_empty() {
            self.run_bounded_step(context);
        }
    }

    /// Each of its stages begins only once the previous one has nothing left.
    pub(crate) fn run_bounded_step(&mut self, context: &mut Context) {
        let mut budget = self.step_weight_limit.max(1);
        self.restore_parts(&mut budget, context);
        self.apply_deferred_decisions(&mut budget, context);
        self.take_slices(&mut budget, context);
        self.abort_parts_below_floor(&mut budget, context);
        self.passes.has_backlog = budget == 0;
    }

    fn restore_parts(&mut self, budget: &mut usize, context: &mut Context) {
        let Some(start) = self.passes.restore_cursor else {
            return;
        };
        if !self.restore_uncovered_entries(budget) {
            return;
        }
        for (&id, part) in self.store.get_parts().range(start..) {
            if *budget == 0 {
                self.passes.restore_cursor = Some(id);
                return;
            }
            let attempt = &part.decode_attempt();
            *budget = budget.saturating_sub(compute_weight(&attempt.commit));
            self.locks.restore_locks(id, attempt);
            // Its vote or its coordinator may have been lost with the previous leader.
            self.prepare_timers
                .set(id, self.prepare_timeout / 4, context);
        }
        self.passes.restore_cursor = None;
        self.source.set_restoring(false, context);
    }

    fn apply_decision(&mut self, decision: Decision, budget: &mut usize, context: &mut Context) {
        *budget = budget.saturating_sub(self.end_part(decision.id, Some(decision), context));
    }

    fn apply_deferred_decisions(&mut self, budget: &mut usize, context: &mut Context) {
        if self.deferred_decisions.is_empty() {
            return;
        }
        while *budget > 0
            && let Some(&decision) = self.deferred_decisions.get_first()
        {
            self.apply_decision(decision, budget, context);
            let next_index = self.deferred_decisions.get_range().start + 1;
            self.deferred_decisions.drop_prefix(next_index);
        }
        self.locks.notify_awaited_keys(context);
    }

    fn take_slices(&mut self, budget: &mut usize, context: &mut Context) {
        let AppliedState {
            first_position,
            cut,
            ..
        } = *self.source.applied;
        while *budget > 0
            && let Some(slice) =
                (self.source).take_slice(|id| self.store.get_parts().contains_key(&id))
        {
            if let Some(writer) = &mut self.archive_writer {
                writer.add_run(slice.run);
            }
            for (index, &decision) in slice.decisions.iter().enumerate() {
                if *budget > 0 {
                    if index % PREFETCH_DECISION_COUNT == 0 {
                        let end = slice.decisions.len().min(index + PREFETCH_DECISION_COUNT);
                        self.store.prefetch_decisions(&slice.decisions[index..end]);
                        self.locks.prefetch_decisions(&slice.decisions[index..end]);
                    }
                    self.apply_decision(decision, budget, context);
                } else {
                    self.deferred_decisions.push(decision);
                }
            }
            *budget = budget.saturating_sub(1);
        }
        if self.source.applied.cut == cut {
            return;
        }
        self.source.publish_evidence(context);
        self.locks.notify_awaited_keys(context);
        self.drop_covered_entries();
        self.notify_capacity(context);
        // The `first_position` of a slice precedes its own decisions, so none that is deferred is trimmed.
        self.update_archive(context);
        if self.source.applied.first_position > first_position {
            self.copy_early_commits(first_position);
            let first_index = self.source.get_first_retained_index();
            // A retry needs the position of its commit for as long as its outcome is recorded.
            let window_start = self
                .store
                .find_first_recorded_index(self.counters.progress.count);
            self.source.forget_positions(first_index.min(window_start));
        }
        if self.store.get_history_start() < self.source.applied.first_position {
            let first_index = self.source.get_first_retained_index();
            (self.store).continue_trim(first_index, self.source.applied.first_position);
        }
    }

    /// No later slice commits what an earlier floor aborts, so the last floor stands for all.
    fn abort_parts_below_floor(&mut self, budget: &mut usize, context: &mut Context) {
        let abort_floor = self.source.applied.abort_floor;
        while *budget > 0 {
            if self.passes.abort_cursor.is_none() && self.passes.abort_floor < abort_floor {
                self.passes.abort_floor = abort_floor;
                self.passes.abort_cursor = Some(TransactionId::default());
            }
            let Some(start) = self.passes.abort_cursor else {
                return;
            };
            let mut ids = self.store.get_parts().range(start..).map(|pair| *pair.0);
            let header = ids.next().and_then(|id| self.find_header(id));
            self.passes.abort_cursor = ids.next();
            *budget = budget.saturating_sub(match header {
                Some(header) if header.base_cut < abort_floor => {
                    self.end_part(header.id, None, context)
                }
                _ => 1,
            });
        }
    }
}
