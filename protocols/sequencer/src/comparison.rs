//! The sequencer's half of the comparison of histories.

use crate::absence::Evidence;
use crate::epochs::compute_watermark_count;
use crate::ledger::{Boundary, SourceRecord};
use crate::session::{
    Grant, HistorySummary, Origin, Session, Succession, TermAnswer, TermReport,
    compute_version_floor,
};
use crate::{
    Batch, Cut, Decision, Health, Report, Run, Sequencer, SessionId, Slice, Source, Transaction,
    format_members,
};
use pavane::{Watermark, prelude::*};

pub(crate) const REMEDY: &str = "Stop the whole group and put all of its current data directories back, or run `pavane cluster restore` or `pavane cluster accept-loss`";

/// The latest session of each source.
#[pavane::data]
#[derive(Default)]
pub struct Sessions {
    /// [`Recovery::id`] of the sequencer, once every source has confirmed its history.
    pub(crate) recovery_id: RecoveryId,
    pub(crate) restore_time_ms: u64,
    #[pavane(added)]
    pub(crate) version_floor: u64,
    /// A transaction's version exceeds its position by this much. No other entry's does by more.
    pub(crate) version_offset: u64,
    pub(crate) records: MemberMap<SessionRecord>,
    /// The term in which `recovery_id` was stored.
    #[pavane(added)]
    pub(crate) recovery_term: u64,
}

#[pavane::data]
#[derive(Copy, Default)]
pub(crate) struct SessionRecord {
    session: Session,
    /// The session that the source still has if it did not store the grant.
    previous_id: SessionId,
    /// The source's reported entries at the time of the grant.
    first_count: u64,
    /// The cut of the source's last slice at that time.
    first_cut: u64,
    /// The highest term of the source's reports. See [`Terms`](crate::Terms).
    #[pavane(added)]
    pub(crate) source_term: u64,
    /// The sequencer's term that the source had in `previous_id`.
    #[pavane(added)]
    previous_term: u64,
}

/// Which side lacks a part of the history that the other has seen.
#[derive(Clone, Copy)]
struct Comparison {
    is_source_behind: bool,
    is_sequencer_behind: bool,
}

impl Comparison {
    fn is_match(self) -> bool {
        !self.is_source_behind && !self.is_sequencer_behind
    }
}

impl Sessions {
    /// Returns the highest stored term of any source, or 0.
    pub fn get_highest_term(&self) -> u64 {
        let term = self.records.join_values(|record| Max(record.source_term));
        term.map_or(0, |term| term.0)
    }
}

impl Sequencer {
    pub(crate) fn begin_recovery(&mut self, context: &mut Context) {
        if !self.trusts_disks.0 {
            let recovery = context.get_recovery();
            self.recovery_id = recovery.id;
            self.restore_time_ms = recovery.restore_time_ms;
            self.operator_time_ms = recovery.operator_time_ms;
            self.start_time_ms = recovery.start_time_ms;
            self.accepts_loss = recovery.accepts_loss;
            self.is_committed_backup = recovery.is_committed_backup;
            self.leader_term = context.get_term().unwrap_or(*self.term);
            self.begin_announcement(context);
        }
        if self.has_recovered() {
            self.load_absence_mismatch();
        }
        context.set_problem(self.get_health(context).into_problem());
    }

    /// Until the histories are compared, `term` remains that of the disks.
    pub(crate) fn store_terms(&mut self) {
        if self.is_serving() && self.leader_term != *self.term {
            self.begin_term();
        }
        self.store_source_terms();
    }

    /// Whether `report` is that of a new leader of `source`, in a session that a later one has replaced.
    pub(crate) fn has_replaced_session(&self, source: Member, report: &TermReport) -> bool {
        let number = self.get_session_number(source);
        self.is_serving()
            && (report.history.as_ref()).is_some_and(|history| history.last_session.number < number)
    }

    /// Stores the term of `report`, unless its history differs. Returns `None` if its session has ended.
    pub(crate) fn store_announced_term(
        &mut self,
        source: Member,
        report: &TermReport,
        context: &Context,
    ) -> Option<TermAnswer> {
        self.is_current(source, report.session).then(|| {
            if let Some(history) = &report.history {
                if let Some(mismatch) = self.describe_mismatch(source, history, context) {
                    return (report.term, Err(mismatch));
                }
                self.refuse_lost_votes(source, history);
                let previous_term = self.get_source_term(source);
                if report.term > previous_term {
                    let inherited = Some((previous_term, history.progress.count));
                    (self.successions).insert(
                        source,
                        Succession {
                            term: report.term,
                            inherited,
                        },
                    );
                }
            }
            self.raise_source_term(source, report.term);
            self.store_source_terms();
            self.set_change_count(
                source,
                report.change_count.max(self.get_change_count(source)),
            );
            (report.term, Ok(report.change_count))
        })
    }

    /// Returns what subscribers need to match `run` with the answers of the leaders of `source`.
    pub(crate) fn get_succession(&self, source: Member, run: Run) -> Succession {
        let term = self.get_source_term(source);
        let succession =
            (self.successions.get(source)).filter(|succession| succession.term == term);
        let inherited = (succession.and_then(|succession| succession.inherited))
            .filter(|&(_, count)| run.first_index <= count);
        Succession { term, inherited }
    }

    fn get_change_count(&self, source: Member) -> u64 {
        self.change_counts.get(source).copied().unwrap_or(0)
    }

    fn set_change_count(&mut self, source: Member, change_count: u64) {
        if change_count != self.get_change_count(source) {
            self.change_counts.insert(source, change_count);
        }
    }

    fn raise_source_term(&mut self, source: Member, term: u64) {
        if term > self.get_source_term(source) {
            self.source_terms.insert(source, term);
        }
    }

    fn store_source_terms(&mut self) {
        if !self.source_terms.is_empty() {
            self.sessions.records =
                self.sessions
                    .records
                    .map_values(|source, record| SessionRecord {
                        source_term: self.get_source_term(source),
                        ..*record
                    });
            self.source_terms = MemberMap::default();
        }
    }

    fn get_source_term(&self, source: Member) -> u64 {
        (self.source_terms.get(source).copied()).unwrap_or(self.get_record(source).source_term)
    }

    /// Whether the sources have confirmed that the ledger lacks no cut.
    pub fn is_serving(&self) -> bool {
        self.has_recovered() && self.get_mismatch().is_none()
    }

    /// Returns why the sequencer needs an operator, if it does.
    pub(crate) fn get_mismatch(&self) -> Option<&String> {
        self.mismatch.as_ref().or(self.loss.as_ref())
    }

    pub(crate) fn has_recovered(&self) -> bool {
        self.sessions.recovery_id == self.recovery_id
    }

    /// Returns the end of the history.
    pub fn get_watermark(&self) -> Watermark {
        if self.trusts_disks.0 {
            return Watermark::default();
        }
        Watermark {
            epoch: self.recovery_id,
            restore_time_ms: self.sessions.restore_time_ms,
            count: self.get_watermark_count(),
        }
    }

    pub(crate) fn get_watermark_count(&self) -> u64 {
        compute_watermark_count(
            self.ledger.cut_number,
            *self.term,
            self.sessions.recovery_term,
        )
    }

    fn get_record(&self, source: Member) -> SessionRecord {
        self.sessions
            .records
            .get(source)
            .copied()
            .unwrap_or_default()
    }

    pub(crate) fn get_session_number(&self, source: Member) -> u64 {
        self.get_record(source).session.number
    }

    pub(crate) fn get_session_id(&self, source: Member) -> SessionId {
        self.get_record(source).session.id
    }

    /// Whether a message of `source` in the session `id` still describes its state.
    pub(crate) fn is_current(&self, source: Member, id: SessionId) -> bool {
        let session = self.get_record(source).session;
        self.is_serving() && session.sequencer_recovery == self.recovery_id && session.id == id
    }

    /// Adds `report` to the next cut, unless its session of `source` has ended, or a later leader was compared without it.
    pub fn handle_report(&mut self, source: Member, report: &Report, context: &mut Context) {
        if report.term < self.get_source_term(source) {
            return;
        }
        if self.is_current(source, report.session) {
            let count = compute_watermark_count(
                report.applied_cut,
                report.sequencer_term,
                self.sessions.recovery_term,
            );
            let watermark = Watermark {
                count,
                ..self.get_watermark()
            };
            self.detect_loss(source, watermark, context);
        }
        if self.is_current(source, report.session) {
            self.raise_source_term(source, report.term);
            if report.abort_floor > self.batch.get_abort_floor(&self.ledger, source) {
                self.refuse_votes(source, report.abort_floor);
            }
            self.batch.add_report(&self.ledger, source, report);
            for vote in &report.votes {
                self.add_vote(source, vote);
            }
            self.raise_log_start(report.log_start);
        }
    }

    fn raise_log_start(&mut self, position: u64) {
        if position > (*self.log_start).max(1) {
            self.log_start.set(position);
        }
    }

    pub(crate) fn get_required_bytes(&self) -> u64 {
        self.retained_bytes.min(self.min_retained_bytes)
    }

    pub(crate) fn get_snapshot(&self) -> crate::Snapshot {
        let mut snapshot = self.ledger.get_snapshot();
        if self.retained_bytes > self.min_retained_bytes {
            snapshot.first_position = (*self.log_start).clamp(1, snapshot.first_position);
        }
        snapshot
    }

    /// Returns the first position of the global log that a client can read.
    pub fn get_first_position(&self) -> u64 {
        self.get_snapshot().first_position
    }

    pub(crate) fn has_current_votes(&self, transaction: &Transaction) -> bool {
        let is_stale = |source| {
            let Origin { session, term } =
                (transaction.sessions.get(source).copied()).unwrap_or_default();
            !self.is_current(source, session) || term < self.get_source_term(source)
        };
        transaction.sources.select_members(is_stale).is_empty()
    }

    /// Lists the sources whose claims the sequencer still needs.
    pub(crate) fn list_awaited_sources(&self, context: &Context) -> MemberSet {
        match self.has_recovered() {
            true => self.absences.list_members(),
            false => (context.list_members::<Source>())
                .select_members(|source| self.claims.get(source).is_none()),
        }
    }

    pub(crate) fn add_claim(
        &mut self,
        source: Member,
        claim: &HistorySummary,
        context: &mut Context,
    ) {
        if self.has_recovered() {
            self.compare_absent_source(source, claim, context);
            if self.is_serving()
                // A source can lose a grant after it has served, so it never gets that session again.
                && (self.find_session(source, claim)).is_none_or(|session| session.id != claim.last_session.id)
                && self.compare_claim(source, claim).is_match()
            {
                self.open_session(source, claim);
            }
            return;
        }
        self.claims.insert(source, claim.clone());
        if self.mismatch.is_some()
            || self.accepts_loss
            || self.is_behind(claim.get_evidence(source))
        {
            self.update_mismatch(context);
        }
        if self.get_mismatch().is_none() && self.list_awaited_sources(context).is_empty() {
            self.complete_recovery(|sources| context.choose_member(sources));
        }
        context.set_problem(self.get_health(context).into_problem());
    }

    /// Compares all claims again.
    fn update_mismatch(&mut self, context: &Context) {
        let accepts_loss = self.has_new_acceptance();
        let mut mismatches = self.claims.map_values(|source, claim| {
            let is_blocking =
                self.compare_claim(source, claim).is_sequencer_behind && !accepts_loss;
            self.describe_mismatch(source, claim, context)
                .filter(|_| is_blocking)
        });
        mismatches.retain(|_, mismatch| mismatch.is_some());
        self.mismatch = mismatches
            .join_values(|mismatch| Min(mismatch.clone()))
            .and_then(|mismatch| mismatch.0);
    }

    fn get_last_restore_time_ms(&self) -> u64 {
        let time = (self.claims).join_values(|claim| Max(claim.last_session.restore_time_ms));
        (time.map_or(0, |time| time.0)).max(self.sessions.restore_time_ms)
    }

    /// An acceptance that some disk has already recorded belongs to an earlier loss.
    pub(crate) fn has_new_acceptance(&self) -> bool {
        self.accepts_loss && self.operator_time_ms > self.get_last_restore_time_ms()
    }

    /// Begins to serve. Each source has made a claim that does not prevent that, or is absent. `choose_source` orders
    /// the sources that get positions after an accepted loss.
    pub(crate) fn complete_recovery(&mut self, choose_source: impl FnMut(&MemberSet) -> Member) {
        let accepts_loss = self.has_new_acceptance();
        self.evidence_reports = MemberMap::new();
        let has_unproven_cuts = self.has_new_operator_time() && !self.is_committed_backup;
        self.end_epoch();
        self.sessions.recovery_id = self.recovery_id;
        self.sessions.recovery_term = self.leader_term;
        self.sessions.restore_time_ms = self.get_last_restore_time_ms().max(self.restore_time_ms);
        let floor = compute_version_floor(self.sessions.restore_time_ms, self.start_time_ms);
        self.sessions.version_floor = floor.max(self.sessions.version_floor);
        if has_unproven_cuts {
            self.renumber_unproven_cuts();
        }
        self.open_claimed_sessions(accepts_loss, choose_source);
        let next_version = self.sessions.version_floor + 1;
        let offset = next_version.saturating_sub(self.ledger.end.position);
        self.sessions.version_offset = offset.max(self.sessions.version_offset);
        self.term.set(self.leader_term);
        self.store_source_terms();
    }

    fn open_claimed_sessions(
        &mut self,
        accepts_loss: bool,
        choose_source: impl FnMut(&MemberSet) -> Member,
    ) {
        let mut claims = std::mem::take(&mut self.claims);
        if accepts_loss {
            self.adopt_claims(&claims, choose_source);
        } else {
            claims.retain(|source, claim| self.compare_claim(source, claim).is_match());
        }
        let records = claims.map_values(|source, claim| self.create_record(source, claim));
        self.sessions
            .records
            .merge(&records, |record, new| *record = *new);
        let mut change_counts = (*self.change_counts).clone();
        change_counts.merge(&claims, |count, claim| *count = claim.change_count);
        change_counts.retain(|_, &count| count > 0);
        self.change_counts.set(change_counts);
        self.end_absences(&records.list_members());
    }

    fn open_session(&mut self, source: Member, claim: &HistorySummary) {
        // The source may have lost the parts that it voted for.
        self.refuse_votes(source, u64::MAX);
        let record = self.create_record(source, claim);
        self.sessions.records.insert(source, record);
        self.source_terms.remove(source);
        self.successions.remove(source);
        self.set_change_count(source, claim.change_count);
        if self.absences.get(source).is_some() {
            self.absences.remove(source);
        }
    }

    fn create_record(&self, source: Member, claim: &HistorySummary) -> SessionRecord {
        let number = (self.get_record(source).session.number).max(claim.last_session.number) + 1;
        SessionRecord {
            session: Session {
                id: RecoveryId::hash_parts(&(self.recovery_id, claim.recovery_id, number)),
                number,
                source_recovery: claim.recovery_id,
                sequencer_recovery: self.recovery_id,
                restore_time_ms: self.sessions.restore_time_ms,
                version_floor: self.sessions.version_floor,
                recovery_term: self.sessions.recovery_term,
            },
            previous_id: claim.last_session.id,
            first_count: self.batch.get_count(&self.ledger, source),
            first_cut: self.get_last_cut(source),
            source_term: claim.terms.source,
            previous_term: claim.terms.sequencer,
        }
    }

    fn get_last_cut(&self, source: Member) -> u64 {
        self.ledger
            .sources
            .get(source)
            .map_or(0, |record| record.last_cut)
    }

    /// Returns the last cut and the last term that `source` can have received from this history.
    pub(crate) fn get_history_end(&self, source: Member) -> (u64, u64) {
        match self.absences.get(source) {
            Some(absence) => (absence.last_cut, absence.term),
            None => (self.get_last_cut(source), *self.term),
        }
    }

    /// Within one session each side's history only grows, so counts decide. Equal counts in unrelated
    /// sessions may stand for different entries.
    fn is_related(&self, evidence: Evidence) -> bool {
        let record = self.get_record(evidence.source);
        let count = self.batch.get_count(&self.ledger, evidence.source);
        evidence.session_id == record.session.id
            || (evidence.session_id == record.previous_id
                && count <= record.first_count
                && evidence.cut <= record.first_cut)
    }

    pub(crate) fn is_behind(&self, evidence: Evidence) -> bool {
        let session_number = self.get_record(evidence.source).session.number;
        evidence.cut > self.get_history_end(evidence.source).0
            || self.has_sequencer_lost_term(evidence)
            || self.classify_watermark(evidence.witnessed) == crate::HistoryStatus::Lost
            || (!self.is_related(evidence) && evidence.session_number >= session_number)
    }

    fn compare_claim(&self, source: Member, claim: &HistorySummary) -> Comparison {
        let (record, evidence) = (self.get_record(source), claim.get_evidence(source));
        let count = self.batch.get_count(&self.ledger, source);
        Comparison {
            is_source_behind: claim.progress.count < count
                || claim.change_count < self.get_change_count(source)
                || self.has_source_lost_term(source, claim)
                || !self.can_continue_slices(source, claim)
                || (!self.is_related(evidence) && evidence.session_number <= record.session.number),
            is_sequencer_behind: self.is_behind(evidence),
        }
    }

    pub(crate) fn is_matching_claim(&self, source: Member, claim: &HistorySummary) -> bool {
        self.compare_claim(source, claim).is_match()
    }

    fn has_source_lost_term(&self, source: Member, claim: &HistorySummary) -> bool {
        claim.terms.source < self.get_source_term(source)
    }

    /// Until it stores its grant, a source repeats the term of a history whose loss was accepted.
    fn has_sequencer_lost_term(&self, evidence: Evidence) -> bool {
        let record = self.get_record(evidence.source);
        let is_accepted = evidence.session_id == record.previous_id
            && evidence.sequencer_term <= record.previous_term;
        evidence.sequencer_term > self.get_history_end(evidence.source).1 && !is_accepted
    }

    /// Whether every slice after the claim's cut is retained, and decides only prepared transactions.
    fn can_continue_slices(&self, source: Member, claim: &HistorySummary) -> bool {
        let empty_record = SourceRecord::default();
        let record = self.ledger.sources.get(source).unwrap_or(&empty_record);
        let forgotten_cut = record
            .slices
            .front()
            .map_or(record.last_cut, |slice| slice.previous_cut);
        let slices = record.slices.iter().filter(|slice| slice.cut > claim.cut);
        let mut decisions = slices
            .flat_map(|slice| &slice.decisions)
            .chain(self.batch.list_decisions(source));
        claim.cut >= forgotten_cut.max(self.batch.get_applied_cut(source))
            && (claim.prepared.as_ref())
                .is_none_or(|ids| decisions.all(|decision| ids.contains(&decision.id)))
    }

    pub(crate) fn describe_mismatch(
        &self,
        source: Member,
        claim: &HistorySummary,
        context: &Context,
    ) -> Option<String> {
        let comparison = self.compare_claim(source, claim);
        let name = context.format_member(source);
        let summary = match (comparison.is_source_behind, comparison.is_sequencer_behind) {
            (false, false) => return None,
            (true, false) => {
                format!("{name} is behind the sequencer: its data is lost or an older copy")
            }
            (false, true) => {
                format!("the sequencer is behind {name}: its data is lost or an older copy")
            }
            (true, true) => format!("the histories of {name} and the sequencer have diverged"),
        };
        let mut term_details = String::new();
        if self.has_source_lost_term(source, claim) {
            term_details += &format!(
                "; the data of {name} ends in its leader term {}, but the sequencer has seen its term {}",
                claim.terms.source,
                self.get_source_term(source)
            );
        }
        if claim.change_count < self.get_change_count(source) {
            term_details += &format!(
                "; {name} has {} changes without an entry, such as conflicts, but the sequencer has seen {}",
                claim.change_count,
                self.get_change_count(source)
            );
        }
        if self.classify_watermark(claim.witnessed) == crate::HistoryStatus::Lost {
            term_details +=
                &format!("; {name} has stored the watermark of a cut that the sequencer lacks");
        }
        let (last_cut, last_term) = self.get_history_end(source);
        if self.has_sequencer_lost_term(claim.get_evidence(source)) {
            term_details += &format!(
                "; the data of the sequencer ends in its leader term {}, but {name} has seen its term {}",
                last_term, claim.terms.sequencer
            );
        }
        Some(format!(
            "{summary} ({name} has session {}, cut {} and {} entries; the sequencer recorded session {}, cut {} and {} entries{term_details}). {REMEDY}",
            claim.last_session.number,
            claim.cut,
            claim.progress.count,
            self.get_record(source).session.number,
            last_cut,
            self.batch.get_count(&self.ledger, source),
        ))
    }

    fn find_session(&self, source: Member, claim: &HistorySummary) -> Option<Session> {
        let session = self.get_record(source).session;
        (self.is_current(source, session.id) && session.source_recovery == claim.recovery_id)
            .then_some(session)
    }

    /// Lists the first slices of `source` after `received_cut`, each with the term of its cut.
    pub(crate) fn list_slices(
        &self,
        source: Member,
        received_cut: u64,
    ) -> Option<Vec<(u64, Slice)>> {
        let slices = self.ledger.list_slices(source, received_cut)?.into_iter();
        Some(
            slices
                .map(|slice| (self.find_term(slice.cut), slice))
                .collect(),
        )
    }

    /// Returns the session of `claim` or the reason for its refusal, once either is known.
    pub(crate) fn answer_claim(
        &self,
        source: Member,
        claim: &HistorySummary,
        context: &Context,
    ) -> Option<Result<Grant, String>> {
        let Some(session) = self.find_session(source, claim) else {
            let mismatch = self.describe_mismatch(source, claim, context);
            return mismatch.or_else(|| self.get_mismatch().cloned()).map(Err);
        };
        // A source that lacks the grant of its recovery has not served since, unless its disks have lost it.
        // Nor has a new leader that awaits its comparison.
        let lacks_grant = claim.last_session.source_recovery != claim.recovery_id
            || (claim.prepared.is_some() && claim.last_session.id != session.id);
        if lacks_grant && self.compare_claim(source, claim).is_source_behind {
            return self.describe_mismatch(source, claim, context).map(Err);
        }
        let slices = self.list_slices(source, claim.cut).unwrap_or_default();
        Some(Ok(Grant {
            session,
            term: self.find_term(claim.cut),
            reported_count: self.get_record(source).first_count,
            operator_time_ms: self.epochs.operator_time_ms,
            slices,
        }))
    }

    /// Makes the ledger agree with every claim. If one differed, the global log has gaps, so it is
    /// trimmed to its end.
    fn adopt_claims(
        &mut self,
        claims: &MemberMap<HistorySummary>,
        choose_source: impl FnMut(&MemberSet) -> Member,
    ) {
        let mut differing = claims.clone();
        differing.retain(|source, claim| !self.compare_claim(source, claim).is_match());
        let Some((Max(cut), Max(position))) =
            differing.join_values(|claim| (Max(claim.cut), Max(claim.end_position)))
        else {
            return;
        };
        let lacking_sources = differing
            .select_members(|source, claim| self.compare_claim(source, claim).is_source_behind);
        // The receiver of a handover may have returned to the same time as the sequencer, and so lack that data.
        let releasing_sources = differing.select_members(|source, claim| {
            claim.handover_count > self.batch.get_count(&self.ledger, source)
        });
        if !lacking_sources.is_empty() || !releasing_sources.is_empty() {
            self.discard_epochs();
        }
        // Each of these slices stands for all that its source has received. The next cut drops them.
        let first_position = self.ledger.get_first_position();
        let slices = differing.map_values(|_, claim| Slice {
            cut: claim.cut,
            previous_cut: 0,
            run: Run {
                first_index: claim.covered_count,
                ..Run::default()
            },
            byte_count: claim.progress.byte_count,
            decisions: vec![Decision {
                id: Default::default(),
                position: claim.transaction_position,
                version: 0,
            }],
            abort_floor: claim.abort_floor,
            first_position,
        });
        self.ledger.apply_change(Cut {
            number: self.ledger.cut_number.max(cut),
            end: Boundary {
                position: self.ledger.end.position.max(position),
                ..self.ledger.end
            },
            is_trim_point: true,
            first_position,
            slices,
            applied_cuts: MemberMap::new(),
        });
        let mut applied_cuts = differing.map_values(|_, _| u64::MAX);
        self.repeat_lost_decisions(claims, &mut applied_cuts, choose_source);
        let batch = Batch::from_applied_cuts(applied_cuts);
        self.ledger
            .apply_change(batch.build_cut(&self.ledger, 0, 0));
        self.raise_log_start(self.ledger.get_first_position());
    }

    pub(crate) fn get_health(&self, context: &Context) -> Health {
        match self.get_mismatch() {
            Some(mismatch) => Health::Refusing(mismatch.clone()),
            None if self.is_serving() => Health::Serving,
            None => Health::Waiting(format!(
                "waiting to compare its history with that of {}",
                format_members(&self.list_awaited_sources(context), context)
            )),
        }
    }
}
