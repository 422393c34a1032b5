//! A source's half of the comparison of histories.
//!
//! A source and the sequencer exchange reports and slices only within a *session*. A session ends
//! when either reads its state from disks again (a [`Recovery`]), since those may be old or empty.

use crate::{Health, Progress, Resolution, Slice, Source, TransactionId};
use pavane::{Watermark, prelude::*};

/// The rise of the floor for each millisecond up to the last restore, apart from [`ADDED_VERSIONS_PER_MILLISECOND`].
const VERSIONS_PER_MILLISECOND: u64 = 2048;

/// The same from that restore to a recovery. It is lower, so that a start with a clock that is ahead stays below
/// the floor of the next restore.
const RECOVERY_VERSIONS_PER_MILLISECOND: u64 = 256;

/// Raises both rates from [`ADDED_RATE_START_MS`] on, so that they cover 4,096,000 commits per second.
const ADDED_VERSIONS_PER_MILLISECOND: u64 = 4096 - RECOVERY_VERSIONS_PER_MILLISECOND;

/// The start of 2026. At the full rates, the time since 1970 alone would exceed 2^53, the limit of JavaScript's integers.
const ADDED_RATE_START_MS: u64 = 1_767_225_600_000;

/// The time, in 2054, at which the floor of a restore reaches 2^53. A later clock is wrong.
const MAX_TIME_MS: u64 = ((1 << 53) + ADDED_VERSIONS_PER_MILLISECOND * ADDED_RATE_START_MS)
    / (VERSIONS_PER_MILLISECOND + ADDED_VERSIONS_PER_MILLISECOND);

pub(crate) const SERVING: Signal = Signal::new("source.serving");

/// Identifies a session. It never repeats for one source, whichever disks are restored.
pub type SessionId = RecoveryId;

/// A period in which neither a source nor the sequencer can have lost a change.
#[pavane::data]
#[derive(Copy, Default)]
pub struct Session {
    pub(crate) id: SessionId,
    /// Counts the sessions of the source.
    pub(crate) number: u64,
    /// [`Recovery::id`] of the source.
    pub(crate) source_recovery: RecoveryId,
    /// [`Recovery::id`] of the sequencer.
    pub(crate) sequencer_recovery: RecoveryId,
    /// The time of the cluster's last restore, or 0.
    pub(crate) restore_time_ms: u64,
    /// The result of [`compute_version_floor`] at the sequencer's recovery.
    #[pavane(added)]
    pub(crate) version_floor: u64,
    /// The sequencer's term at its recovery.
    #[pavane(added)]
    pub(crate) recovery_term: u64,
}

/// The terms of the latest leaders in a session, or 0 for a role without a replicated log.
///
/// An old disk can hold an uncommitted change that a later leader has replaced, so counts alone do not show
/// its age. Each leader stores its term with its first entry or cut, or in [`Source::announce_term`], and the
/// other side keeps the highest one.
#[pavane::data]
#[derive(Copy, Default)]
pub struct Terms {
    /// The term of the source's leader.
    pub source: u64,
    /// The term of the sequencer's leader.
    pub sequencer: u64,
}

/// The session and the term in which a source has answered or voted. In others, its indices may belong to other entries.
#[pavane::data]
#[derive(Copy, Default)]
pub struct Origin {
    pub(crate) session: SessionId,
    pub(crate) term: u64,
}

/// The latest leader of a source, as the sequencer knows it.
#[pavane::data]
#[derive(Copy, Default, PartialOrd, Ord)]
pub struct Succession {
    pub(crate) term: u64,
    /// The term of its predecessor, and the number of entries that it has from that one.
    pub(crate) inherited: Option<(u64, u64)>,
}

impl Succession {
    /// Returns the number of entries that the log is known to share with that of the leader of `term`.
    pub(crate) fn count_shared_entries(self, term: u64) -> u64 {
        match self.inherited {
            _ if term >= self.term => u64::MAX,
            Some((previous_term, count)) if term >= previous_term => count,
            _ => 0,
        }
    }
}

/// A sorted list of ids. A shard can have hundreds of thousands, which the sequencer searches in one step.
#[pavane::data]
#[derive(Default)]
pub struct TransactionIds(Vec<TransactionId>);

impl TransactionIds {
    pub(crate) fn contains(&self, id: &TransactionId) -> bool {
        self.0.binary_search(id).is_ok()
    }
}

/// What a source without a session, or its new leader, has stored or received.
#[pavane::data]
pub struct HistorySummary {
    pub(crate) recovery_id: RecoveryId,
    pub(crate) last_session: Session,
    pub(crate) terms: Terms,
    pub(crate) progress: Progress,
    pub(crate) change_count: u64,
    /// [`Source::handover_count`].
    pub(crate) handover_count: u64,
    /// The cut of its last slice.
    pub(crate) cut: u64,
    /// [`Source::witnessed`].
    pub(crate) witnessed: Watermark,
    pub(crate) covered_count: u64,
    pub(crate) abort_floor: u64,
    pub(crate) transaction_position: u64,
    /// Exceeds every position that it knows.
    pub(crate) end_position: u64,
    /// Its undecided transactions, if it has recovered or failed over since the last comparison.
    pub(crate) prepared: Option<TransactionIds>,
    pub(crate) resolution: Resolution,
}

/// Announces the term of a source's leader.
#[pavane::data]
pub struct TermReport {
    pub(crate) session: SessionId,
    pub(crate) term: u64,
    pub(crate) change_count: u64,
    /// The history of a leader that has inherited `session`, and has not served yet.
    pub(crate) history: Option<HistorySummary>,
}

/// The term of a [`TermReport`], and its stored `change_count` or the reason for its refusal.
pub type TermAnswer = (u64, Result<u64, String>);

/// The sequencer's answer to a [`HistorySummary`] that agrees with its own history.
#[pavane::data]
pub struct Grant {
    pub(crate) session: Session,
    /// The sequencer's term at the claim's cut. After an accepted loss it may be below the claim's.
    pub(crate) term: u64,
    /// The source's entries of which the sequencer had heard before `session`.
    pub(crate) reported_count: u64,
    /// When an operator last restored the cluster or accepted a loss. It is at most the `restore_time_ms` of `session`.
    pub(crate) operator_time_ms: u64,
    /// Each with the term of its cut.
    pub(crate) slices: Vec<(u64, Slice)>,
}

/// Returns a number above the versions of every history that has ended before `restore_time_ms`, or
/// without a later restore before `start_time_ms`. After a rollback of all disks, only the clock still rises.
pub(crate) fn compute_version_floor(restore_time_ms: u64, start_time_ms: u64) -> u64 {
    let elapsed_ms = match start_time_ms < MAX_TIME_MS {
        true => start_time_ms.saturating_sub(restore_time_ms),
        false => 0,
    };
    let recent_ms = (restore_time_ms + elapsed_ms).saturating_sub(ADDED_RATE_START_MS);
    (restore_time_ms.saturating_mul(VERSIONS_PER_MILLISECOND))
        .saturating_add(elapsed_ms * RECOVERY_VERSIONS_PER_MILLISECOND)
        .saturating_add(recent_ms.saturating_mul(ADDED_VERSIONS_PER_MILLISECOND))
}

impl Source {
    /// Whether the including role may answer requests and append entries.
    pub fn is_serving(&self) -> bool {
        !self.is_recovering()
            && self.mismatch.is_none()
            && !self.needs_comparison
            && !self.is_restoring
            && !self.has_unproven_entry()
    }

    /// Keeps the source from serving while the including role rebuilds its volatile state in several steps.
    pub fn set_restoring(&mut self, is_restoring: bool, context: &mut Context) {
        self.is_restoring = is_restoring;
        context.notify(SERVING);
    }

    /// [`Self::is_serving`] as the condition of a `wait`.
    pub fn can_serve(&self) -> Condition {
        SERVING.until(self.is_serving())
    }

    /// Returns what must accompany an index or a count to a subscriber.
    pub fn get_origin(&self) -> Origin {
        Origin {
            session: self.session.id,
            term: self.terms.source,
        }
    }

    /// Returns this source's share of [`crate::Transaction::sessions`].
    pub fn list_vote_sessions(&self, context: &Context) -> MemberMap<Origin> {
        let voter = self.get_origin();
        let entry = (voter != Default::default()).then(|| (context.get_member(), voter));
        entry.into_iter().collect()
    }

    /// Returns a number above every version that was issued before the last restore, even in the part of
    /// the history that the restore discarded. The same holds for the sequencer's last recovery.
    pub fn get_version_floor(&self) -> u64 {
        self.session.version_floor
    }

    /// Sets the undecided transactions, and the position of the last one in a slice that was taken. A role that
    /// prepares transactions calls it at its start.
    pub fn restore_transactions(
        &mut self,
        mut prepared: Vec<TransactionId>,
        last_position: u64,
        context: &mut Context,
    ) {
        self.begin_recovery(context);
        self.has_prepared = !prepared.is_empty();
        self.transaction_position = last_position;
        if self.is_uncompared() {
            prepared.sort_unstable();
            self.recovered_transactions = TransactionIds(prepared);
        }
    }

    pub(crate) fn begin_recovery(&mut self, context: &mut Context) {
        if !self.trusts_disks.0 {
            self.recovery_id = context.get_recovery().id;
            let known_term = self.terms.source.max(self.pending_terms.source);
            self.pending_terms.source = context.get_term().unwrap_or(known_term);
        }
        self.needs_comparison = !self.is_recovering() && self.pending_terms.source > 0;
        self.publish_evidence(context);
        self.is_claim_due = !self.has_session();
        if self.has_session() {
            self.begin_term_reports(context);
        }
        context.set_problem(self.get_health().into_problem());
    }

    /// A leader that has inherited its session first reports the term of its disks. Its own would hide their age,
    /// also from its successors.
    fn begin_term_reports(&mut self, context: &Context) {
        match self.needs_comparison && !self.skips_inherited_term.0 {
            true => self.term_timer.set(Duration::ZERO, context),
            false => self.announce_term(context),
        }
        // A role without terms announces none.
        if self.stored_change_count < *self.change_count && !self.term_timer.is_set() {
            self.term_timer.set(Duration::ZERO, context);
        }
    }

    pub(crate) fn is_recovering(&self) -> bool {
        self.session.source_recovery != self.recovery_id
    }

    /// Whether the sequencer has yet to compare the history with which this source has started.
    fn is_uncompared(&self) -> bool {
        self.is_recovering() || self.needs_comparison
    }

    /// A report would let the sequencer forget slices that the comparison needs, and store the term of a leader that it refuses.
    pub(crate) fn can_send_reports(&self) -> bool {
        self.has_session() && !self.needs_comparison
    }

    pub(crate) fn create_term_report(&self) -> TermReport {
        TermReport {
            session: self.session.id,
            term: self.terms.source,
            change_count: *self.change_count,
            history: self.needs_comparison.then(|| self.create_claim()),
        }
    }

    /// Handles the answer to a report of this leader. Once one has confirmed the history, a late report may have an outdated one.
    pub(crate) fn end_comparison(&mut self, mismatch: Option<String>, context: &mut Context) {
        if self.needs_comparison {
            self.needs_comparison = mismatch.is_some();
            self.mismatch = mismatch;
            self.forget_compared_transactions();
            context.set_problem(self.get_health().into_problem());
        }
    }

    fn forget_compared_transactions(&mut self) {
        if !self.is_uncompared() {
            self.recovered_transactions = TransactionIds::default();
        }
    }

    /// Whether this source has not served since the restore or accepted loss at `operator_time_ms`. Only those stop
    /// every node. Otherwise a subscriber may hold the version of an unreported entry, and acknowledge it later.
    fn is_recovering_from_restore(&self, operator_time_ms: u64) -> bool {
        self.is_recovering() && operator_time_ms > self.session.restore_time_ms
    }

    pub(crate) fn has_session(&self) -> bool {
        !self.is_recovering() && !*self.has_session_ended
    }

    pub(crate) fn has_session_with(&self, sequencer_recovery: RecoveryId) -> bool {
        self.has_session() && self.session.sequencer_recovery == sequencer_recovery
    }

    pub(crate) fn end_session(&mut self) {
        self.has_session_ended.set(true);
        self.is_claim_due = true;
    }

    /// Returns the sequencer's term at the last received cut.
    pub(crate) fn get_sequencer_term(&self) -> u64 {
        (self.inbox_terms.last_key_value()).map_or(self.terms.sequencer, |(_, &term)| term)
    }

    pub(crate) fn create_claim(&self) -> HistorySummary {
        let last_slice = self.inbox.back();
        let runs = self
            .runs
            .get_last()
            .into_iter()
            .chain(self.inbox.iter().map(|slice| &slice.run));
        let first_position =
            last_slice.map_or(self.applied.first_position, |slice| slice.first_position);
        HistorySummary {
            recovery_id: self.recovery_id,
            last_session: *self.session,
            terms: Terms {
                sequencer: self.get_sequencer_term(),
                ..*self.terms
            },
            progress: self.progress,
            change_count: *self.change_count,
            handover_count: self.handover_count,
            cut: self.get_received_cut(),
            witnessed: *self.witnessed,
            covered_count: self.get_covered_count(),
            abort_floor: last_slice.map_or(self.applied.abort_floor, |slice| slice.abort_floor),
            transaction_position: self.transaction_position,
            end_position: (runs.map(|run| run.get_end_position()))
                .fold(first_position.max(self.transaction_position + 1), u64::max),
            prepared: self
                .is_uncompared()
                .then(|| self.recovered_transactions.clone()),
            resolution: self.resolution.clone().unwrap_or_default(),
        }
    }

    pub(crate) fn handle_comparison(
        &mut self,
        result: Result<Grant, String>,
        context: &mut Context,
    ) {
        // The claim of an earlier attempt lacks the entries since the grant.
        if result.is_err() && self.has_session() {
            return;
        }
        self.mismatch = result.as_ref().err().cloned();
        if let Ok(Grant {
            session,
            term,
            reported_count,
            operator_time_ms,
            slices,
        }) = result
        {
            if self.is_recovering_from_restore(operator_time_ms) {
                self.begin_renumbering(reported_count);
            }
            // In the same session, slices may have arrived since the claim.
            if session.id != self.session.id {
                self.inbox_terms.clear();
                self.terms.sequencer = term;
            }
            if session.sequencer_recovery != self.witnessed.epoch {
                self.witnessed.set(Watermark::default());
            }
            self.session.set(session);
            self.has_session_ended.set(false);
            (self.is_resolving, self.resolution) = (false, None);
            self.begin_term_reports(context);
            self.forget_compared_transactions();
            self.publish_evidence(context);
            context.notify(SERVING);
            self.is_claim_due = false;
            self.claim_timer.cancel();
            self.is_report_due |=
                self.get_uncovered_progress().is_some() || self.requested_floor > 0;
            for (term, slice) in slices {
                self.handle_slice(session.sequencer_recovery, term, slice, context);
            }
        }
        context.set_problem(self.get_health().into_problem());
    }

    pub(crate) fn get_health(&self) -> Health {
        match &self.mismatch {
            Some(mismatch) => Health::Refusing(mismatch.clone()),
            None if self.is_uncompared() => {
                Health::Waiting("waiting for the sequencer to compare their histories".into())
            }
            None => Health::Serving,
        }
    }
}
