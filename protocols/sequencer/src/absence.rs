//! Lets the sequencer recover while the groups of some sources have no leader (journal/absent-groups.md).
//!
//! Such a source is *absent*: it has no session, and the sequencer keeps what it needs to compare their histories later.

use crate::{CLAIM_TIMEOUT, HistorySummary, Sequencer, SessionId, Source};
use pavane::{Watermark, prelude::*};

/// The time before each report of a replica. A complete group elects its leader sooner.
const REPORT_INTERVAL: Duration = Duration::from_secs(2);

choreography! {
    protocol SourceAbsence;
    use role crate::Sequencer;
    use role replicated_log::Replica;

    /// As in `open_session`, evidence that reaches the sequencer's frame was read after its recovery.
    on timer report_evidence at replica: Replica every (REPORT_INTERVAL) {
        // With this as its guard, the timer would be overdue at each failover.
        if replica.(self.get_leaderless_summary(context).is_none()) {
            return;
        }
        let sequencer: Sequencer = replica.(context.get_single_member::<Sequencer>());
        replica.(context.get_group_size()) -> sequencer.group_size: usize when (!self.has_recovered());

        // A second name, so that no frame waits for a sequencer that needs no evidence.
        let reporter: Replica = sequencer.(replica);
        reporter.(self.get_leaderless_summary(context).and_then(Evidence::decode_summary))?
            -> sequencer.evidence: Evidence timeout (CLAIM_TIMEOUT) else { return; }
        sequencer.{ self.add_evidence(reporter, group_size, evidence); }
    }

    on timer omit_absent_sources at sequencer: Sequencer every (2 * REPORT_INTERVAL) when (self.can_omit_sources(context)) {
        sequencer.{ self.omit_sources(context); }
        emit sequencer.(SourcesOmitted { cut_number: self.ledger.cut_number });
    }
}

/// The event of a recovery that has not compared every source.
#[pavane::data]
pub struct SourcesOmitted {
    /// The last cut that the recovery has found.
    pub cut_number: u64,
}

/// What a source knows of the sequencer's history. The sequencer has committed all of it, even if the source has not.
#[pavane::data]
#[derive(Copy)]
pub struct Evidence {
    pub(crate) source: Member,
    pub(crate) session_id: SessionId,
    pub(crate) session_number: u64,
    pub(crate) sequencer_term: u64,
    pub(crate) cut: u64,
    pub(crate) witnessed: Watermark,
}

impl Evidence {
    /// The summary of version 0.6.0 ends before `witnessed`.
    fn decode_summary(bytes: &[u8]) -> Option<Self> {
        let extend_summary = || [bytes, &pavane::encode(&Watermark::default())].concat();
        (pavane::decode(bytes).or_else(|_| pavane::decode(&extend_summary()))).ok()
    }
}

/// The reports of one source's replicas during a recovery.
#[pavane::data]
#[derive(Default)]
pub struct EvidenceReports {
    replicas: MemberSet,
    group_size: usize,
    is_sequencer_behind: bool,
}

/// The sequencer's state at the first recovery that has omitted a source. Later cuts and terms would hide a rollback.
#[pavane::data]
#[derive(Default)]
pub struct Absence {
    pub(crate) last_cut: u64,
    pub(crate) term: u64,
    /// How the source has shown since that this state was old.
    mismatch: Option<String>,
}

impl HistorySummary {
    pub(crate) fn get_evidence(&self, source: Member) -> Evidence {
        Evidence {
            source,
            session_id: self.last_session.id,
            session_number: self.last_session.number,
            sequencer_term: self.terms.sequencer,
            cut: self.cut,
            witnessed: self.witnessed,
        }
    }
}

impl Source {
    /// Lets the replicas answer for this source. Call it in each step that has taken a slice.
    pub fn publish_evidence(&self, context: &mut Context) {
        if self.session.number > 0 {
            context.set_summary(&Evidence {
                source: context.get_member(),
                session_id: self.session.id,
                session_number: self.session.number,
                sequencer_term: self.terms.sequencer,
                cut: self.applied.cut,
                witnessed: *self.witnessed,
            });
        }
    }
}

impl Sequencer {
    fn add_evidence(&mut self, replica: Member, group_size: usize, evidence: Evidence) {
        if !self.has_recovered() {
            let is_sequencer_behind = self.is_behind(evidence);
            let reports = self.evidence_reports.get_or_default(evidence.source);
            reports.replicas.insert(replica);
            reports.group_size = group_size;
            reports.is_sequencer_behind |= is_sequencer_behind;
        }
    }

    /// A bare majority may share only one replica with that of a commit, and its disk may be silently old.
    fn can_omit_source(&self, source: Member) -> bool {
        let is_confirmed = |reports: &EvidenceReports| {
            reports.replicas.len() + 1 >= reports.group_size && !reports.is_sequencer_behind
        };
        self.evidence_reports.get(source).is_some_and(is_confirmed)
            && (self.absences.get(source)).is_none_or(|absence| absence.mismatch.is_none())
    }

    /// The first recovery after a restore or an accepted loss needs the claim of every source.
    fn can_omit_sources(&self, context: &Context) -> bool {
        !self.evidence_reports.is_empty()
            && self.get_mismatch().is_none()
            && !self.is_announcing
            && !self.has_new_operator_time()
            && (self.list_awaited_sources(context))
                .select_members(|source| !self.can_omit_source(source))
                .is_empty()
    }

    fn omit_sources(&mut self, context: &mut Context) {
        let absences = (self.list_awaited_sources(context)).map_members(|source| {
            let (last_cut, term) = self.get_history_end(source);
            Absence {
                last_cut,
                term,
                mismatch: None,
            }
        });
        self.absences.merge(&absences, Absence::clone_from);
        self.complete_recovery(|sources| context.choose_member(sources));
        context.set_problem(self.get_health(context).into_problem());
    }

    /// Stops the sequencer for as long as the last claim of an absent source shows that it has lost history.
    pub(crate) fn compare_absent_source(
        &mut self,
        source: Member,
        claim: &HistorySummary,
        context: &mut Context,
    ) {
        let Some(absence) = self.absences.get(source) else {
            return;
        };
        let mismatch = (self.describe_mismatch(source, claim, context))
            .filter(|_| self.is_behind(claim.get_evidence(source)));
        if mismatch != absence.mismatch {
            self.absences.get_or_default(source).mismatch = mismatch;
            self.load_absence_mismatch();
            context.set_problem(self.get_health(context).into_problem());
        }
    }

    /// Handles the end of a recovery, in which `sources` have opened sessions, and no claim has shown a loss.
    pub(crate) fn end_absences(&mut self, sources: &MemberSet) {
        let mut absences = self.absences.map_values(|_, absence| Absence {
            mismatch: None,
            ..*absence
        });
        absences.retain(|source, _| !sources.contains(source));
        self.absences.set(absences);
    }

    pub(crate) fn load_absence_mismatch(&mut self) {
        let mismatch = (self.absences).join_values(|absence| Max(absence.mismatch.clone()));
        self.mismatch = mismatch.and_then(|mismatch| mismatch.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use pavane::Role;

    #[test]
    fn summary_of_version_0_6_0_is_evidence() {
        let summary = (
            Member::from_group(0),
            SessionId::default(),
            1u64,
            2u64,
            3u64,
        );
        let evidence = Evidence::decode_summary(&pavane::encode(&summary)).unwrap();
        assert_eq!(
            (evidence.cut, evidence.witnessed),
            (3, Watermark::default())
        );
    }

    #[test]
    fn source_with_five_replicas_needs_four_reports() {
        let (mut sequencer, source) = (
            Sequencer::create(&Default::default()),
            Member::from_group(0),
        );
        let results = [0, 1, 2, 2, 3].map(|index| {
            let reports = sequencer.evidence_reports.get_or_default(source);
            reports.group_size = 5;
            reports.replicas.insert(Member::from_node(index));
            sequencer.can_omit_source(source)
        });
        assert_eq!(results, [false, false, false, false, true]);
    }
}
