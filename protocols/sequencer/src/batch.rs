//! The reports and transactions that wait for the next cut.

use crate::ledger::{Boundary, SourceRecord};
use crate::{
    Cut, CutNotification, Decision, DirectVote, Progress, Report, Run, Sequencer, SequencerState,
    Slice, Transaction, TransactionId, Verdict,
};
use pavane::prelude::*;

/// The changes to one source. Each field is zero or empty unless it exceeds the ledger.
#[pavane::data]
#[derive(Default)]
struct Update {
    progress: Progress,
    abort_floor: u64,
    /// Positions are relative to the first transaction of the cut, and versions are not yet set.
    decisions: Vec<Decision>,
}

/// The input of the next cut.
#[pavane::data]
#[derive(Default)]
pub struct Batch {
    updates: MemberMap<Update>,
    /// These are stored with the next cut, but do not cause one.
    applied_cuts: MemberMap<u64>,
    /// The sources with new entries, by arrival, since member ids have no order.
    appenders: Vec<Member>,
    /// The subscriber and id of each accepted transaction.
    accepted: Vec<(Member, TransactionId)>,
    refused: Vec<(Member, TransactionId)>,
    transaction_bytes: u64,
}

impl Batch {
    pub(crate) fn is_cut_needed(&self) -> bool {
        !self.updates.is_empty() || !self.refused.is_empty()
    }

    /// Returns the source that stores this batch's cut for the subscribers. One that has caused the cut was alive just now.
    pub(crate) fn choose_witness(&self, sequencer: &Sequencer, context: &mut Context) -> MemberSet {
        let is_needed =
            !sequencer.trusts_disks.0 && !sequencer.skips_evidence.0 && !self.updates.is_empty();
        (is_needed.then(|| context.choose_member(&self.updates.list_members())))
            .into_iter()
            .collect()
    }

    pub(crate) fn from_applied_cuts(applied_cuts: MemberMap<u64>) -> Self {
        Self {
            applied_cuts,
            ..Self::default()
        }
    }

    pub(crate) fn get_applied_cut(&self, source: Member) -> u64 {
        self.applied_cuts.get(source).copied().unwrap_or(0)
    }

    pub(crate) fn list_decisions(&self, source: Member) -> &[Decision] {
        self.updates
            .get(source)
            .map_or(&[], |update| &update.decisions)
    }

    pub(crate) fn get_count(&self, ledger: &SequencerState, source: Member) -> u64 {
        let stored = ledger
            .sources
            .get(source)
            .map_or(0, |record| record.frontier.count);
        stored.max(
            self.updates
                .get(source)
                .map_or(0, |update| update.progress.count),
        )
    }

    pub(crate) fn get_abort_floor(&self, ledger: &SequencerState, source: Member) -> u64 {
        let stored = ledger
            .sources
            .get(source)
            .map_or(0, |record| record.abort_floor);
        stored.max(
            self.updates
                .get(source)
                .map_or(0, |update| update.abort_floor),
        )
    }

    fn add_progress(&mut self, ledger: &SequencerState, source: Member, progress: Progress) {
        if progress.count > self.get_count(ledger, source) {
            let update = self.updates.get_or_default(source);
            if update.progress.count == 0 {
                self.appenders.push(source);
            }
            update.progress = progress;
        }
    }

    pub(crate) fn add_report(&mut self, ledger: &SequencerState, source: Member, report: &Report) {
        self.add_progress(ledger, source, report.progress);
        if report.abort_floor > self.get_abort_floor(ledger, source) {
            self.updates.get_or_default(source).abort_floor = report.abort_floor;
        }
        let oldest_slice = ledger
            .sources
            .get(source)
            .and_then(|record| record.slices.front());
        if oldest_slice.is_some_and(|slice| slice.cut <= report.applied_cut) {
            let applied_cut = self.applied_cuts.get_or_default(source);
            *applied_cut = report.applied_cut.max(*applied_cut);
        }
    }

    pub(crate) fn add_transaction(
        &mut self,
        ledger: &SequencerState,
        subscriber: Member,
        transaction: &Transaction,
        context: &mut Context,
    ) {
        let Transaction {
            id,
            base_cut,
            ref sources,
            ref uncovered,
            byte_count,
            ..
        } = *transaction;
        // `uncovered` has no terms. A decision shows as well that an old disk lacks these entries; a refusal does not.
        if self.is_aborted(ledger, base_cut, sources) {
            return self.refuse_transaction(subscriber, id);
        }
        // The entries that a source appended before it voted precede the transaction. Their own
        // report has usually arrived, and any order of the remaining sources is valid.
        let mut unreported = uncovered
            .select_members(|source, progress| progress.count > self.get_count(ledger, source));
        while !unreported.is_empty() {
            let source = context.choose_member(&unreported);
            unreported.remove(source);
            self.add_progress(ledger, source, uncovered[source]);
        }
        let vote = DirectVote {
            id,
            subscriber,
            base_cut,
            source_count: sources.len() as u32,
            byte_count,
        };
        self.decide_transaction(ledger, &vote, sources);
    }

    pub(crate) fn refuse_transaction(&mut self, subscriber: Member, id: TransactionId) {
        self.refused.push((subscriber, id));
    }

    fn is_aborted(&self, ledger: &SequencerState, base_cut: u64, sources: &MemberSet) -> bool {
        let aborted =
            sources.select_members(|source| base_cut < self.get_abort_floor(ledger, source));
        !aborted.is_empty()
    }

    /// Commits the transaction for which all of its `sources` have cast `vote`, unless one has aborted it.
    pub(crate) fn decide_transaction(
        &mut self,
        ledger: &SequencerState,
        vote: &DirectVote,
        sources: &MemberSet,
    ) {
        if self.is_aborted(ledger, vote.base_cut, sources) {
            return self.refuse_transaction(vote.subscriber, vote.id);
        }
        let decision = Decision {
            id: vote.id,
            position: self.accepted.len() as u64,
            version: 0,
        };
        self.updates
            .merge(&sources.map_members(|_| ()), |update, ()| {
                update.decisions.push(decision)
            });
        self.accepted.push((vote.subscriber, vote.id));
        self.transaction_bytes += vote.byte_count;
    }

    pub(crate) fn build_cut(
        &self,
        ledger: &SequencerState,
        retained_bytes: u64,
        version_offset: u64,
    ) -> Cut {
        let (empty_record, empty_update) = (SourceRecord::default(), Update::default());
        let get_record = |source| ledger.sources.get(source).unwrap_or(&empty_record);
        let get_update = |source| self.updates.get(source).unwrap_or(&empty_update);

        let mut end = ledger.end;
        let mut run_positions = MemberMap::new();
        for &source in &self.appenders {
            let (before, after) = (
                get_record(source).get_progress(),
                get_update(source).progress,
            );
            run_positions.insert(source, end.position);
            end.position += after.count - before.count;
            end.byte_count += after.byte_count - before.byte_count;
        }
        let transaction_position = end.position;
        let end = Boundary {
            position: end.position + self.accepted.len() as u64,
            byte_count: end.byte_count + self.transaction_bytes,
        };

        let number = ledger.cut_number + 1;
        let first_position = ledger.find_first_position(end, retained_bytes);
        let mut involved = self.updates.map_values(|_, _| ());
        if first_position > ledger.get_first_position() {
            // Idle sources must trim their logs too.
            involved.merge(&ledger.sources, |(), _| ());
        }
        let slices = involved.map_values(|source, ()| {
            let (record, update) = (get_record(source), get_update(source));
            let progress = record.get_progress().max(update.progress);
            let decisions = update.decisions.iter();
            Slice {
                cut: number,
                previous_cut: record.last_cut,
                run: Run {
                    first_index: record.frontier.count,
                    first_position: run_positions.get(source).copied().unwrap_or_default(),
                    length: progress.count - record.frontier.count,
                },
                byte_count: progress.byte_count,
                decisions: decisions
                    .map(|decision| Decision {
                        id: decision.id,
                        position: transaction_position + decision.position,
                        version: version_offset + transaction_position + decision.position,
                    })
                    .collect(),
                abort_floor: record.abort_floor.max(update.abort_floor),
                first_position,
            }
        });
        let is_trim_point = ledger.is_trim_point_due(end, retained_bytes);
        Cut {
            number,
            end,
            is_trim_point,
            first_position,
            slices,
            applied_cuts: self.applied_cuts.clone(),
        }
    }

    pub(crate) fn build_notice(
        &self,
        cut: &Cut,
        subscriber: Member,
        sequencer: &Sequencer,
    ) -> CutNotification {
        let positions = cut.end.position - self.accepted.len() as u64..;
        let create_verdict = |position| Verdict::Committed {
            position,
            version: sequencer.sessions.version_offset + position,
        };
        let committed = self.accepted.iter().zip(positions.map(create_verdict));
        let refused = self.refused.iter().map(|entry| (entry, Verdict::Refused));
        let verdicts = committed
            .chain(refused)
            .filter(|(entry, _)| entry.0 == subscriber);
        let get_run = |&source| {
            (
                source,
                sequencer.get_session_id(source),
                sequencer.get_succession(source, cut.slices[source].run),
                cut.slices[source].run,
            )
        };
        CutNotification {
            cut: cut.number,
            watermark: sequencer.get_watermark(),
            runs: self.appenders.iter().map(get_run).collect(),
            verdicts: verdicts
                .map(|(entry, verdict)| (entry.1, verdict))
                .collect(),
        }
    }
}
