//! Completes a transaction whose decision the sequencer has lost, and that another source has applied.
//!
//! After an accepted loss, a source with prepared transactions asks the others for their decisions before its claim.
//! The sequencer repeats those in a slice, with their original positions and versions.

use crate::session::HistorySummary;
use crate::{Batch, Decision, Report, Sequencer, Slice, Source};
use pavane::prelude::*;

/// The decision of a prepared transaction, as another source has applied it.
#[pavane::data]
#[derive(Copy)]
pub struct FoundDecision {
    /// It has the id under which this source has prepared the transaction.
    pub decision: Decision,
    /// The base cut of the prepared transaction.
    pub base_cut: u64,
    /// The number of local entries that must precede it in the global log.
    pub required_count: u64,
}

/// What a source adds to its claim.
#[pavane::data]
#[derive(Default)]
pub struct Resolution {
    /// By position.
    decisions: Vec<FoundDecision>,
    /// The source's oldest retained position.
    first_position: u64,
}

impl Source {
    /// Returns the claim, unless the sequencer `needs_resolution` and the including role has yet to call [`Self::end_resolution`].
    pub(crate) fn prepare_claim(&mut self, needs_resolution: bool) -> Option<HistorySummary> {
        let is_withheld = needs_resolution && self.has_prepared && self.resolution.is_none();
        // With a session, the sequencer's answer is late, or `end_sessions` will cause another attempt.
        self.is_resolving = is_withheld && !self.has_session();
        (!is_withheld).then(|| self.create_claim())
    }

    /// Whether this source has taken every decision that it can get from the lost sequencer.
    pub fn has_final_decisions(&self) -> bool {
        !self.has_session() && self.inbox.iter().all(|slice| slice.decisions.is_empty())
    }

    /// Returns the lowest position that a prepared transaction can have. Slices arrive in order.
    pub fn get_first_undecided_position(&self) -> u64 {
        self.create_claim().end_position
    }

    /// Sets the `decisions` that the other sources have for the prepared transactions.
    pub fn end_resolution(&mut self, mut decisions: Vec<FoundDecision>) {
        if std::mem::take(&mut self.is_resolving) {
            decisions.sort_by_key(|found| found.decision.position);
            self.resolution = Some(Resolution {
                decisions,
                first_position: self.applied.first_position,
            });
            self.is_claim_due = true;
        }
    }
}

impl Sequencer {
    /// Whether its recovery will adopt the claims. A source does not know that if the operator's command has not reached it.
    pub(crate) fn needs_resolutions(&self) -> bool {
        !self.has_recovered() && self.has_new_acceptance()
    }

    /// Returns the last cut with a decision that the source of `claim` has also found at another source, or 0.
    pub(crate) fn find_resolved_cut(&self, source: Member, claim: &HistorySummary) -> u64 {
        let found = &claim.resolution.decisions;
        let is_found = |decision: &Decision| {
            let index = found.partition_point(|found| found.decision.position < decision.position);
            found
                .get(index)
                .is_some_and(|found| found.decision == *decision)
        };
        let record = self.ledger.sources.get(source);
        let mut slices = record.into_iter().flat_map(|record| &record.slices);
        slices
            .rfind(|slice| slice.decisions.iter().any(is_found))
            .map_or(0, |slice| slice.cut)
    }

    /// Lists the decisions of `claim` that follow the last slice of `source`, and that no slice has decided or aborted.
    fn list_lost_decisions(&self, source: Member, claim: &HistorySummary) -> Vec<FoundDecision> {
        let record = self.ledger.sources.get(source).cloned().unwrap_or_default();
        let retained_decisions = record.slices.iter().flat_map(|slice| &slice.decisions);
        let decided_ids =
            std::collections::BTreeSet::from_iter(retained_decisions.map(|decision| decision.id));
        let mut min_position = record.frontier.end_position;
        let mut decisions = claim.resolution.decisions.clone();
        decisions.retain(
            |&FoundDecision {
                 decision, base_cut, ..
             }| {
                let is_lost = decision.position >= min_position
                    && base_cut >= record.abort_floor
                    && !decided_ids.contains(&decision.id);
                if is_lost {
                    min_position = decision.position + 1;
                }
                is_lost
            },
        );
        decisions
    }

    /// Adds a cut with the lost decisions of `claims`, and one with the entries that precede those transactions. The
    /// first takes `applied_cuts`, and the second ends with a trim point.
    pub(crate) fn repeat_lost_decisions(
        &mut self,
        claims: &MemberMap<HistorySummary>,
        applied_cuts: &mut MemberMap<u64>,
        mut choose_source: impl FnMut(&MemberSet) -> Member,
    ) {
        let mut lists = claims.map_values(|source, claim| self.list_lost_decisions(source, claim));
        lists.retain(|_, decisions| !decisions.is_empty());
        if lists.is_empty() {
            return;
        }
        let batch = Batch::from_applied_cuts(std::mem::take(applied_cuts));
        let mut cut = batch.build_cut(&self.ledger, u64::MAX, 0);
        cut.slices = lists.map_values(|source, decisions| {
            let record = self.ledger.sources.get(source).cloned().unwrap_or_default();
            Slice {
                cut: cut.number,
                previous_cut: record.last_cut,
                run: crate::Run {
                    first_index: record.frontier.count,
                    ..Default::default()
                },
                byte_count: record.byte_count,
                decisions: decisions.iter().map(|found| found.decision).collect(),
                abort_floor: record.abort_floor,
                first_position: (cut.first_position).max(claims[source].resolution.first_position),
            }
        });
        self.ledger.apply_change(cut);

        // Those entries are committed, since the transactions follow them. They must not follow the trim point, where a
        // reader of the log would take them for the later writes.
        let (mut batch, mut sources) = (Batch::default(), lists.list_members());
        while !sources.is_empty() {
            let source = choose_source(&sources);
            sources.remove(source);
            let mut report = Report::default();
            report.progress.byte_count = claims[source].progress.byte_count;
            report.progress.count =
                (lists[source].iter()).fold(0, |count, found| count.max(found.required_count));
            batch.add_report(&self.ledger, source, &report);
        }
        let mut cut = batch.build_cut(&self.ledger, u64::MAX, 0);
        cut.is_trim_point = true;
        self.ledger.apply_change(cut);
    }
}
