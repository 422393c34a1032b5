//! The limits of a search that are no budgets. The report prints each one that has applied.

use std::sync::atomic::{AtomicU16, Ordering};

use pavane_core::{TimingReads, TimingSample};

use super::SystemMachine;
use super::join_laws::TRIPLE_VALUE_LIMIT;
use super::timing::COMBINATION_LIMIT;

/// A limit on the values that user code has been given.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Bound {
    TimingSamples,
    CoupledSamples,
    HintCombinations,
    Entries,
    Nonces,
    MemberNames,
    JoinOperands,
    SetupOutcomes,
}

impl Bound {
    const ALL: [Self; 8] = [
        Self::TimingSamples,
        Self::CoupledSamples,
        Self::HintCombinations,
        Self::Entries,
        Self::Nonces,
        Self::MemberNames,
        Self::JoinOperands,
        Self::SetupOutcomes,
    ];

    /// Returns the name, and the limit in a search without variants.
    pub(crate) fn get_name_and_limit(self) -> (&'static str, u16) {
        match self {
            Self::TimingSamples => ("timing samples", TimingSample::ALL.len() as u16),
            Self::CoupledSamples => ("independent timing values", 1),
            Self::HintCombinations => ("hint combinations", COMBINATION_LIMIT as u16),
            Self::Entries => ("archived entries", 0),
            Self::SetupOutcomes => ("outcomes of a setup step", 1),
            Self::Nonces => ("nonce assignments", 1),
            Self::MemberNames => ("member names per kind", 1),
            Self::JoinOperands => ("verified join operands", TRIPLE_VALUE_LIMIT as u16),
        }
    }
}

/// The set of the bounds that have applied to some step.
#[derive(Default)]
pub(crate) struct AppliedBounds(AtomicU16);

impl AppliedBounds {
    pub(crate) fn has_bound(&self, bound: Bound) -> bool {
        self.0.load(Ordering::Relaxed) & 1 << bound as u16 != 0
    }

    pub(crate) fn record_bound(&self, bound: Bound) {
        // The load keeps the cache line shared between the workers.
        if !self.has_bound(bound) {
            self.0.fetch_or(1 << bound as u16, Ordering::Relaxed);
        }
    }

    pub(super) fn record_reads(&self, reads: TimingReads) {
        for (bound, applies) in [
            (Bound::TimingSamples, reads.has_sample),
            (Bound::CoupledSamples, reads.has_coupled_samples),
            (
                Bound::HintCombinations,
                reads.combination_count > COMBINATION_LIMIT,
            ),
            (Bound::Entries, reads.has_entries),
            (Bound::Nonces, reads.has_nonce),
            (Bound::MemberNames, reads.has_member_name),
        ] {
            if applies {
                self.record_bound(bound);
            }
        }
    }

    pub(crate) fn list_bounds(&self) -> impl Iterator<Item = Bound> {
        Bound::ALL
            .into_iter()
            .filter(|&bound| self.has_bound(bound))
    }
}

impl SystemMachine {
    /// Whether the scenario lets a message, request or response be lost.
    pub(crate) fn has_losses(&self) -> bool {
        self.plan.has_losses
    }
}
