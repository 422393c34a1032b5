//! The local code of a [`Source`].
//!
//! Slices first wait in a volatile inbox. The including role takes them with its next own write,
//! so a slice that only assigns positions costs no extra sync unless the source is idle.

use crate::session::SERVING;
use crate::{Progress, Report, Run, Slice, Source, TermAnswer, TransactionId};
use pavane::prelude::*;

const COVERED: Signal = Signal::new("source.covered");
const CHANGE_STORED: Signal = Signal::new("source.change_stored");

/// A source without entries of its own acknowledges its slices once in this many cuts.
const ACKNOWLEDGEMENT_CUT_COUNT: u64 = 64;

/// The sum of the slices that a source has taken.
#[pavane::data]
#[derive(Copy)]
pub struct AppliedState {
    /// The cut of the last slice.
    pub cut: u64,
    /// The number of entries with a position.
    pub count: u64,
    /// The abort floor.
    pub abort_floor: u64,
    /// The oldest retained position.
    pub first_position: u64,
}

impl Default for AppliedState {
    fn default() -> Self {
        Self {
            cut: 0,
            count: 0,
            abort_floor: 0,
            first_position: 1,
        }
    }
}

impl Source {
    /// Sets the length of the local log, whose entries must be durable. Call it at each start, and in the step
    /// of each append.
    pub fn set_progress(&mut self, progress: Progress) {
        if std::mem::replace(&mut self.has_progress, true)
            && progress.count > self.progress.count
            && self.pending_terms.source > self.terms.source
        {
            self.terms.source = self.pending_terms.source;
        }
        self.progress = progress;
        self.is_report_due |= progress.count > self.get_covered_count();
    }

    /// Stores this leader's term, and reports it to the sequencer, as soon as the leader has a session.
    pub fn announce_term(&mut self, context: &Context) {
        if self.pending_terms.source > self.announced_term {
            self.announced_term = self.pending_terms.source;
            self.terms.source = self.announced_term;
            self.term_timer.set(Duration::ZERO, context);
        }
    }

    /// Counts a durable change of this step that appends no entry. Once the sequencer has stored the count, it refuses
    /// the disks that lack the change.
    pub fn count_change(&mut self, context: &Context) {
        if !self.trusts_disks.0 {
            *self.change_count += 1;
            self.term_timer.set(Duration::ZERO, context);
        }
    }

    /// Returns the number of calls of [`Self::count_change`].
    pub fn get_change_count(&self) -> u64 {
        *self.change_count
    }

    /// Holds once the sequencer refuses the disks that lack one of the first `change_count` changes.
    pub fn is_change_stored(&self, change_count: u64) -> Condition {
        CHANGE_STORED.until_level(self.stored_change_count, change_count)
    }

    fn confirm_changes(&mut self, change_count: u64, context: &mut Context) {
        if change_count > self.stored_change_count && change_count <= *self.change_count {
            self.stored_change_count = change_count;
            context.notify_level(CHANGE_STORED, change_count);
        }
    }

    /// Handles the answer to a report of this leader or an earlier one.
    pub(crate) fn confirm_term(&mut self, (term, result): TermAnswer, context: &mut Context) {
        if term != self.terms.source {
            return;
        }
        match result {
            Err(mismatch) => self.end_comparison(Some(mismatch), context),
            Ok(_) if self.needs_comparison && term < self.pending_terms.source => {
                self.announce_term(context)
            }
            Ok(change_count) => {
                self.end_comparison(None, context);
                self.confirmed_term = term;
                self.confirm_changes(change_count, context);
                if change_count == *self.change_count {
                    self.term_timer.cancel();
                }
                context.notify(SERVING);
            }
        }
    }

    /// Whether this source serves, and the sequencer would refuse the disks of its earlier leaders. An answer
    /// that appends no entry requires this if an uncommitted entry on such a disk could contradict it.
    pub fn is_confirmed(&self) -> bool {
        self.is_serving() && self.confirmed_term >= self.pending_terms.source
    }

    /// [`Self::is_confirmed`] as the condition of a `wait`.
    pub fn await_confirmation(&self) -> Condition {
        SERVING.until(self.is_confirmed())
    }

    /// Sets the position from which this source can serve the log.
    pub fn set_log_start(&mut self, position: u64) {
        self.is_report_due |= position - 1 > self.dropped_count;
        self.dropped_count = position - 1;
    }

    /// Notes that a reader was sent here for `position`. If that is dropped, a report was lost.
    pub fn observe_reader(&mut self, position: u64) {
        self.is_report_due |= position <= self.dropped_count;
    }

    /// Asks the sequencer to abort every undecided transaction up to `base_cut`. A later slice
    /// either commits it or has a higher abort floor.
    pub fn request_abort(&mut self, base_cut: u64) {
        if base_cut >= self.requested_floor {
            self.requested_floor = base_cut + 1;
            self.is_report_due = true;
        }
    }

    /// Returns the length of the local log, if some of its entries are not known to have a position.
    pub fn get_uncovered_progress(&self) -> Option<Progress> {
        (self.progress.count > self.get_covered_count()).then_some(self.progress)
    }

    /// Returns the number of local entries that are known to have a position.
    pub fn get_covered_count(&self) -> u64 {
        self.inbox
            .back()
            .map_or(self.applied.count, |slice| slice.run.get_end_index())
    }

    /// Holds once the first `count` local entries have positions.
    pub fn is_covered(&self, count: u64) -> Condition {
        COVERED.until_level(self.get_covered_count(), count)
    }

    /// Whether a received slice decides a transaction or trims the log, or has waited for
    /// `inbox_timeout`, and must be taken now.
    pub fn has_urgent_slice(&self) -> bool {
        self.inbox.iter().any(|slice| {
            !self.inbox_timer.is_set()
                || !slice.decisions.is_empty()
                || slice.abort_floor > self.applied.abort_floor
                || slice.first_position > self.applied.first_position
        })
    }

    /// Returns a base cut that is recent, and not below any abort floor that this source has requested.
    pub fn get_base_cut(&self) -> u64 {
        let abort_floor = self.applied.abort_floor.max(self.requested_floor);
        self.get_received_cut().max(abort_floor)
    }

    /// Takes the next slice. The caller must apply or store its decisions in the same step, and apply
    /// them before it takes another. It must also call [`Self::publish_evidence`].
    ///
    /// A deposed leader of a replicated source can receive a slice for the entries and transactions
    /// of its successor. It drops such a slice; none of its outputs is released any more.
    pub fn take_slice(&mut self, is_prepared: impl Fn(TransactionId) -> bool) -> Option<Slice> {
        let slice = self.inbox.pop_front()?;
        if self.inbox.is_empty() {
            self.inbox_timer.cancel();
        }
        if slice.run.get_end_index() > self.progress.count
            || !slice
                .decisions
                .iter()
                .all(|decision| is_prepared(decision.id))
        {
            self.inbox.clear();
            self.inbox_terms.clear();
            self.inbox_timer.cancel();
            return None;
        }
        if let Some(term) = self.inbox_terms.remove(&slice.cut) {
            self.terms.sequencer = term;
        }
        if slice.run.length > 0 {
            self.runs.push(slice.run);
        }
        if slice.abort_floor >= self.requested_floor {
            self.requested_floor = 0;
        }
        self.is_report_due |=
            slice.cut / ACKNOWLEDGEMENT_CUT_COUNT > slice.previous_cut / ACKNOWLEDGEMENT_CUT_COUNT;
        self.applied.set(AppliedState {
            cut: slice.cut,
            count: slice.run.get_end_index(),
            abort_floor: slice.abort_floor,
            first_position: slice.first_position,
        });
        Some(slice)
    }

    /// Returns the position of the local entry at `index`, unless it has none yet or was forgotten.
    pub fn find_position(&self, index: u64) -> Option<u64> {
        let stored = self.runs.get(
            self.runs
                .find_partition_point(|run| run.get_end_index() <= index),
        );
        let mut runs = stored
            .into_iter()
            .chain(self.inbox.iter().map(|slice| &slice.run));
        runs.find_map(|run| run.find_position(index))
    }

    /// Iterates over the runs of the taken slices that end after `position`.
    pub fn iter_runs_from(&self, position: u64) -> impl Iterator<Item = &Run> {
        self.runs.iter_from(
            self.runs
                .find_partition_point(|run| run.get_end_position() <= position),
        )
    }

    /// Returns the index of the oldest local entry that must be retained.
    pub fn get_first_retained_index(&self) -> u64 {
        let run = self.iter_runs_from(self.applied.first_position).next();
        run.map_or(self.applied.count, |run| run.first_index)
    }

    /// Forgets the positions of the local entries before `index`.
    pub fn forget_positions(&mut self, index: u64) {
        self.runs.drop_prefix(
            self.runs
                .find_partition_point(|run| run.get_end_index() <= index),
        );
    }

    pub(crate) fn get_received_cut(&self) -> u64 {
        self.inbox
            .back()
            .map_or(self.applied.cut, |slice| slice.cut)
    }

    /// Whether an entry or a prepared transaction waits for a cut.
    pub fn is_slice_expected(&self) -> bool {
        self.get_uncovered_progress().is_some() || self.has_prepared
    }

    /// Whether the sequencer has yet to be told of a change, and can be.
    pub fn can_report(&self) -> bool {
        self.is_report_due && self.can_send_reports()
    }

    /// Returns the next report, and removes the queued votes.
    pub fn take_report(&mut self) -> Report {
        self.is_report_due = false;
        Report {
            session: self.session.id,
            term: self.terms.source,
            progress: match self.has_unproven_entry() {
                true => Progress::default(),
                false => self.progress,
            },
            applied_cut: self.applied.cut,
            sequencer_term: self.terms.sequencer,
            abort_floor: self.requested_floor,
            log_start: self.dropped_count + 1,
            votes: std::mem::take(&mut self.votes),
        }
    }

    /// Ignores a duplicate, and a slice after a gap, which a later pull fills. A slice from an earlier
    /// recovery of the sequencer may be one that it has lost. Before the comparison of a new leader, a slice would hide
    /// that its disk lacks the entries or transactions of that slice.
    pub(crate) fn handle_slice(
        &mut self,
        sequencer_recovery: RecoveryId,
        sequencer_term: u64,
        slice: Slice,
        context: &mut Context,
    ) {
        if self.has_session_with(sequencer_recovery)
            && !self.needs_comparison
            && slice.previous_cut == self.get_received_cut()
        {
            if self.inbox.is_empty() {
                self.inbox_timer.set(self.inbox_timeout, context);
            }
            if sequencer_term > self.get_sequencer_term() {
                self.inbox_terms.insert(slice.cut, sequencer_term);
            }
            if let Some(decision) = slice.decisions.last() {
                self.transaction_position = decision.position;
            }
            context.notify_level(COVERED, slice.run.get_end_index());
            self.inbox.push_back(slice);
        }
    }
}
