//! The values that stand in the checker for the clock, the disk's speed and the load.

use crate::Member;
use std::time::Duration;

/// Selects everything that one run of a step reads about timing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timing {
    /// The value of the first duration or count, and without [`Fidelity`] of all.
    pub sample: TimingSample,
    /// The values of the flags and the rank, as digits of a mixed-radix number in the order of their
    /// first reads. `u64::MAX` selects the last value of each.
    pub combination: u64,
    /// Whether each flag has the value that it eventually has on a node without faults.
    pub is_fault_free: bool,
    /// Whether each drawn duration is its maximum, whatever `sample`.
    pub has_longest_draws: bool,
}

/// What local code has read since a [`Timing`] was selected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimingReads {
    /// Whether it read a [`TimingSample`].
    pub has_sample: bool,
    /// The product of the numbers of values of the flags and the rank that it read.
    pub combination_count: u64,
    /// Whether it read the samples of two values, which vary together.
    pub has_coupled_samples: bool,
    /// Whether it asked for archived entries of the log.
    pub has_entries: bool,
    /// Whether it read its boot nonce or its recovery.
    pub has_nonce: bool,
    /// Whether it read the name of a member.
    pub has_member_name: bool,
    /// Whether it read the members or the size of its group.
    pub has_group: bool,
    /// The result of `Context::get_rank`, if it called that. [`Self::merge_reads`] ignores it.
    pub rank: Option<Option<u32>>,
    /// Whether it saw a stopping process or a failed connection. [`Self::merge_reads`] ignores it.
    pub has_fault_flag: bool,
    /// Whether it measured a delay or a load above the minimum. [`Self::merge_reads`] ignores it.
    pub has_load: bool,
    /// The part of these reads that code outside [`Fidelity::sampled_protocols`] has made.
    pub required: RequiredReads,
}

/// The reads that need a search without its simplifications. The fields are those of [`TimingReads`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequiredReads {
    /// See [`TimingReads::has_coupled_samples`].
    pub has_coupled_samples: bool,
    /// See [`TimingReads::has_entries`].
    pub has_entries: bool,
    /// See [`TimingReads::has_nonce`].
    pub has_nonce: bool,
    /// See [`TimingReads::has_member_name`].
    pub has_member_name: bool,
    /// Whether the code read its rank.
    pub has_rank: bool,
}

impl RequiredReads {
    fn merge_reads(&mut self, other: Self) {
        self.has_coupled_samples |= other.has_coupled_samples;
        self.has_entries |= other.has_entries;
        self.has_nonce |= other.has_nonce;
        self.has_member_name |= other.has_member_name;
        self.has_rank |= other.has_rank;
    }

    /// Adds `reads`, whoever has made them.
    pub(crate) fn add_reads(&mut self, reads: TimingReads) {
        self.merge_reads(Self {
            has_coupled_samples: reads.has_coupled_samples,
            has_entries: reads.has_entries,
            has_nonce: reads.has_nonce,
            has_member_name: reads.has_member_name,
            has_rank: reads.rank.is_some(),
        });
    }
}

impl TimingReads {
    /// Adds the reads of another run.
    pub fn merge_reads(&mut self, other: Self) {
        self.has_sample |= other.has_sample;
        self.combination_count = self.combination_count.max(other.combination_count);
        self.has_coupled_samples |= other.has_coupled_samples;
        self.has_entries |= other.has_entries;
        self.has_group |= other.has_group;
        self.has_nonce |= other.has_nonce;
        self.has_member_name |= other.has_member_name;
        self.required.merge_reads(other.required);
    }
}

/// The behaviours of a production node that a checked node has only on request, because they multiply
/// the states or break symmetry (journal/search-variants.md).
#[derive(Clone, Copy, Debug, Default)]
pub struct Fidelity {
    /// Whether each duration and count has its own [`TimingSample`].
    pub has_independent_samples: bool,
    /// Whether a replicated role can read old entries of its log.
    pub has_entries: bool,
    /// Whether `Context::format_member` distinguishes the members of a kind.
    pub has_member_names: bool,
    /// Whether the state and the disk hold the duration of each timeout of a durable frame.
    pub has_durable_durations: bool,
    /// Whether the state holds the groups that each frame awaits, for [`crate::CheckedNode::list_awaiting_frames`].
    pub has_awaited_groups: bool,
    /// Whether the state and the disk hold the loop indices at which a durable frame has entered each region.
    pub has_region_entries: bool,
    /// The names of the protocols whose reads are omitted from [`TimingReads::required`].
    pub sampled_protocols: &'static [&'static str],
}

/// A value with a small domain. The checker varies each independently of the others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Hint {
    Rank,
    Stopping,
    Disconnected(Member),
    ReceivingFrom(Member),
    SendingToMajority,
    BatchDue(Member),
    PayloadReady(u64),
    Damage,
    /// With the number of candidates.
    DamagedIndex(usize),
    EntriesSupplied,
    SuppliedEntryCount,
    /// The number of values that were read before it, since each draw is a new one.
    Draw(usize),
    SyncDelay,
    SyncAge,
    IdleTime,
    BatchInterval,
    Alignment(Duration),
    OutputCount,
    Pressure(u8),
    Shortage,
    Congested(Member),
    TurnDuration,
}

/// The values that one step has read.
pub struct HintValues {
    pub(crate) sample: TimingSample,
    pub(crate) values: Vec<(Hint, u64)>,
}

/// Selects the result of each method of `Context` that measures a time or a load. The checker runs a step
/// that calls one once for each sample, so a value that only sets a deadline adds no outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TimingSample {
    /// The shortest duration.
    #[default]
    Minimum,
    /// The longest duration.
    Maximum,
    /// A duration between those that is no round number.
    Intermediate,
}

impl TimingSample {
    /// All samples, the default first.
    pub const ALL: [Self; 3] = [Self::Minimum, Self::Maximum, Self::Intermediate];

    pub(crate) fn select_duration(self, minimum: Duration, maximum: Duration) -> Duration {
        let range = maximum.saturating_sub(minimum);
        match self {
            Self::Minimum => minimum,
            Self::Maximum => minimum + range,
            Self::Intermediate => minimum + range / 7 * 3,
        }
    }
}
