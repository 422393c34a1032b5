//! The limits of a search that are no budgets: sampled values, which the report names, and omissions,
//! which make it incomplete.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU16, Ordering};

use pavane_core::{TimingReads, TimingSample};

use super::SystemMachine;
use super::timing::COMBINATION_LIMIT;

/// A limit on the values that user code has been given.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Bound {
    TimingSamples,
    CoupledSamples,
    Entries,
    Nonces,
    MemberNames,
}

impl Bound {
    const ALL: [Self; 5] = [
        Self::TimingSamples,
        Self::CoupledSamples,
        Self::Entries,
        Self::Nonces,
        Self::MemberNames,
    ];

    /// Returns the name, and the limit in a search without variants.
    pub(crate) fn get_name_and_limit(self) -> (&'static str, u16) {
        match self {
            Self::TimingSamples => ("timing samples", TimingSample::ALL.len() as u16),
            Self::CoupledSamples => ("independent timing values", 1),
            Self::Entries => ("archived entries", 0),
            Self::Nonces => ("nonce assignments", 1),
            Self::MemberNames => ("member names per kind", 1),
        }
    }
}

/// The set of the bounds that have applied to some step.
#[derive(Default)]
pub(crate) struct AppliedBounds {
    mask: AtomicU16,
    omission: OnceLock<String>,
}

impl AppliedBounds {
    /// Records that the search has skipped something, so that it cannot pass.
    pub(super) fn record_omission(&self, describe: impl FnOnce() -> String) {
        self.omission.get_or_init(describe);
    }

    pub(super) fn get_omission(&self) -> Option<&String> {
        self.omission.get()
    }

    pub(crate) fn has_bound(&self, bound: Bound) -> bool {
        self.mask.load(Ordering::Relaxed) & 1 << bound as u16 != 0
    }

    pub(crate) fn record_bound(&self, bound: Bound) {
        // The load keeps the cache line shared between the workers.
        if !self.has_bound(bound) {
            self.mask.fetch_or(1 << bound as u16, Ordering::Relaxed);
        }
    }

    pub(super) fn record_reads(&self, reads: TimingReads) {
        if reads.combination_count > COMBINATION_LIMIT {
            self.record_omission(|| format!(
                "a step or condition reads flags and ranks of `context` that have {} combinations, expected at most {COMBINATION_LIMIT}; read fewer in one step",
                reads.combination_count
            ));
        }
        for (bound, applies) in [
            (Bound::TimingSamples, reads.has_sample),
            (Bound::CoupledSamples, reads.has_coupled_samples),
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
    pub(super) fn encode_reads(&self) -> Vec<u8> {
        let AppliedBounds { mask, omission } = &self.applied_bounds;
        let group_reads = self
            .group_reads
            .iter()
            .map(|is_read| is_read.load(Ordering::Relaxed));
        pavane_core::encode(&(
            mask.load(Ordering::Relaxed),
            omission.get(),
            Vec::from_iter(group_reads),
            self.has_exempt_permit.load(Ordering::Relaxed),
        ))
    }

    pub(super) fn merge_reads(&self, reads: &[u8]) {
        let (mask, omission, group_reads, has_exempt_permit): (u16, Option<String>, Vec<bool>, _) =
            pavane_core::decode(reads).expect("the checker encoded the reads");
        self.has_exempt_permit
            .fetch_or(has_exempt_permit, Ordering::Relaxed);
        self.applied_bounds.mask.fetch_or(mask, Ordering::Relaxed);
        if let Some(omission) = omission {
            self.applied_bounds.record_omission(|| omission);
        }
        for (is_read, was_read) in self.group_reads.iter().zip(group_reads) {
            is_read.fetch_or(was_read, Ordering::Relaxed);
        }
    }

    /// Whether the scenario lets a message, request or response be lost.
    pub(crate) fn has_losses(&self) -> bool {
        self.plan.has_losses
    }
}
