//! The limits of a search that are no budgets: sampled values, which the report names, and omissions,
//! which make it incomplete.

use std::collections::BTreeMap;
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
    /// A continuation ranks the nodes by their indices, so symmetry leaves one assignment for each state.
    Ranks,
}

impl Bound {
    const ALL: [Self; 6] = [
        Self::TimingSamples,
        Self::CoupledSamples,
        Self::Entries,
        Self::Nonces,
        Self::MemberNames,
        Self::Ranks,
    ];

    /// Returns the name of the values that it limits.
    pub(crate) fn get_input_name(self) -> &'static str {
        match self {
            Self::TimingSamples | Self::CoupledSamples => "durations",
            Self::Entries => "archived entries",
            Self::Nonces => "nonces",
            Self::MemberNames => "member names",
            Self::Ranks => "ranks",
        }
    }

    /// Returns the name, and the limit in a search without variants.
    pub(crate) fn get_name_and_limit(self) -> (&'static str, u16) {
        match self {
            Self::TimingSamples => ("timing samples", TimingSample::ALL.len() as u16),
            Self::CoupledSamples => ("independent timing values", 1),
            Self::Entries => ("archived entries", 0),
            Self::Nonces => ("nonce assignments", 1),
            Self::MemberNames => ("member names per kind", 1),
            Self::Ranks => ("rank assignments per state", 1),
        }
    }
}

/// The shift from the bit of a bound to the one that [`AppliedBounds::is_required`] tests.
const REQUIRED_SHIFT: u16 = 8;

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

    /// Whether `bound` has applied to code for which the scenario does not accept samples.
    pub(crate) fn is_required(&self, bound: Bound) -> bool {
        self.mask.load(Ordering::Relaxed) >> REQUIRED_SHIFT & 1 << bound as u16 != 0
    }

    fn add_mask(&self, mask: u16) {
        // The load keeps the cache line shared between the workers.
        if self.mask.load(Ordering::Relaxed) & mask != mask {
            self.mask.fetch_or(mask, Ordering::Relaxed);
        }
    }

    /// Adds the bounds that have applied in the search of a variant.
    pub(crate) fn merge_bounds(&self, other: &Self) {
        self.add_mask(other.mask.load(Ordering::Relaxed));
    }

    pub(super) fn record_reads(&self, reads: TimingReads) {
        if reads.combination_count > COMBINATION_LIMIT {
            self.record_omission(|| format!(
                "a step or condition reads flags and ranks of `context` that have {} combinations, expected at most {COMBINATION_LIMIT}; read fewer in one step",
                reads.combination_count
            ));
        }
        let required = reads.required;
        let bounds = [
            (Bound::TimingSamples, reads.has_sample, false),
            (
                Bound::CoupledSamples,
                reads.has_coupled_samples,
                required.has_coupled_samples,
            ),
            (Bound::Entries, reads.has_entries, required.has_entries),
            (Bound::Nonces, reads.has_nonce, required.has_nonce),
            (
                Bound::MemberNames,
                reads.has_member_name,
                required.has_member_name,
            ),
            (
                Bound::Ranks,
                reads.rank.is_some() || required.has_rank,
                required.has_rank,
            ),
        ];
        self.add_mask(
            bounds
                .into_iter()
                .fold(0, |mask, (bound, applies, is_required)| {
                    mask | (u16::from(applies) | u16::from(is_required) << REQUIRED_SHIFT)
                        << bound as u16
                }),
        );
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
            self.ancestry.export_origins(),
        ))
    }

    pub(super) fn merge_reads(&self, reads: &[u8]) {
        let (mask, omission, group_reads, has_exempt_permit, origins): (
            u16,
            Option<String>,
            Vec<bool>,
            _,
            BTreeMap<_, _>,
        ) = pavane_core::decode(reads).expect("the checker encoded the reads");
        self.ancestry.import_origins(origins);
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
