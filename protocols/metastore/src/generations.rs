//! The generations of assignments and releases, which outlast the processes of the storage nodes.
//!
//! A storage node has no disk to lose, and can be replaced at any time. So the sequencer stores them or, if it
//! does not answer, every shard. The sequencer and any one shard together therefore have the highest.
//! That excludes a group without hashes, which may be new or about to retire. A move carries the generations along.
//!
//! A shard's last generation is at least its version floor, so a restore or an accepted loss repeats none.

use pavane::{Watermark, prelude::*};
use sequencer::CommonWatermark;
use two_phase_commit::Failures;

/// The most by which a generation exceeds the highest one of the shards: some shard stores each multiple of it
/// before the next generation is used. A request may skip so many, which must not overtake the next version floor.
pub(crate) const GENERATION_GAP: u64 = 1024;

/// The highest generations that a gateway may have sent to a storage node.
#[pavane::data]
#[derive(Copy, Default)]
pub struct Generations {
    /// Of any instruction.
    pub(crate) last: u64,
    /// Of a release.
    pub(crate) release: u64,
}

impl Join for Generations {
    fn join(self, other: Self) -> Self {
        Self {
            last: self.last.max(other.last),
            release: self.release.max(other.release),
        }
    }
}

choreography! {
    protocol GenerationRecording;
    use protocol sequencer::Sequencing;
    use role crate::Shard;
    use role two_phase_commit::Coordinator;

    /// The sequencer of the store.
    role GenerationRecorder {
        /// Orders the commits.
        include sequencer: sequencer::Sequencer,
        /// A gateway raises them before it sends an instruction.
        durable generations: Cell<Generations>,
        /// What `balance_shards` has seen of the groups.
        balancer: crate::balancer::Balancer,
        /// Whether it moves shards to added groups, and from overloaded ones. It always empties a group that is leaving.
        parameter balances_shards: bool = true,
        /// The time between two reports of each group's load.
        parameter balance_interval: Duration = Duration::from_secs(5),
    }

    /// Raises the sequencer's generations to `minimum`, and returns them, or `None` after a timeout, which is
    /// longer if it `is_slow`.
    procedure raise_at_sequencer(minimum: Generations, is_slow: bool) -> Option<Generations>
        at coordinator: Coordinator
    {
        let recorder: GenerationRecorder = coordinator.(context.get_single_member::<GenerationRecorder>());
        coordinator.(minimum) -> recorder.minimum: Generations when (self.sequencer.is_serving());
        recorder.((raise_generations(&mut self.generations, minimum), self.sequencer.get_watermark()))
            -> coordinator.answer: (Generations, Watermark)
            timeout (if is_slow { self.reply_timeout } else { self.subscriber.cut_timeout }) else { return coordinator.(None); }
        let is_verified: bool = call sequencer::await_verification(answer.1) at coordinator;
        return coordinator.(is_verified.then_some(answer.0));
    }

    /// Raises the shards' generations to `minimum`, and returns the highest of all shards or, unless it
    /// `needs_all`, of the first to answer. Returns `None` after a timeout.
    procedure raise_at_shards(minimum: Generations, needs_all: bool) -> Option<Generations> at coordinator: Coordinator {
        let shards: [Shard] = coordinator.(context.list_members::<Shard>());
        let required_count: usize = coordinator.(if needs_all { shards.len() } else { 1 });
        coordinator.((minimum, needs_all)) -> shards.request: (Generations, bool) when (self.can_raise_generations(request.1));
        shards.((self.raise_generations(request.0), CommonWatermark(Some(self.grantor.participant.source.get_watermark()))))
            -> coordinator.answers: join (Generations, CommonWatermark)
            until count(required_count) or timeout (self.reply_timeout);
        let answer: Option<(Generations, CommonWatermark)> = coordinator.(answers.into_value());
        // An answer may have told of an added group, which has got its first shard without `minimum`.
        if coordinator.(needs_all && shards != context.list_members::<Shard>()) { return coordinator.(None); }
        let watermark: Option<Watermark> = coordinator.(answer.and_then(|answer| answer.1.0));
        let is_verified: bool = call sequencer::await_verification(watermark.unwrap_or_default()) at coordinator;
        return coordinator.(answer.filter(|_| is_verified && watermark.is_some()).map(|answer| answer.0));
    }

    /// Makes one attempt to read the stored generations. A shard stores their last multiple of `GENERATION_GAP`.
    procedure read_generations(is_slow: bool) -> Option<Generations> at coordinator: Coordinator {
        let first: Option<Generations> = call raise_at_sequencer(Generations::default(), is_slow) at coordinator;
        if coordinator.(first.is_none()) { return coordinator.(None); }
        let second: Option<Generations> = call raise_at_shards(compute_shard_minimum(first.unwrap_or_default()), false) at coordinator;
        return coordinator.(first.zip(second).map(|(first, second)| first.join(second)));
    }

    /// Returns the stored generations, or `None` if the retries run out.
    procedure load_generations() -> Option<Generations> at coordinator: Coordinator {
        let mut failures: Failures = coordinator.(Failures::default());
        while coordinator.(self.can_attempt(failures)) {
            let stored: Option<Generations> = call read_generations(true) at coordinator;
            if coordinator.(stored.is_some()) { return coordinator.(stored); }
            coordinator.{ failures.count_missing_reply(); }
        }
        return coordinator.(None);
    }

    /// Returns a generation that no acknowledged instruction exceeds, or `None` if the retries run out.
    /// `known_bound` is such a generation.
    procedure find_last_generation(known_bound: Option<u64>) -> Option<u64> at coordinator: Coordinator {
        let mut failures: Failures = coordinator.(Failures::default());
        while coordinator.(self.can_attempt(failures)) {
            let stored: Option<Generations> = call read_generations(failures.is_retry()) at coordinator;
            if let Some(last) = coordinator.(stored.map(|stored| stored.last).or(known_bound.filter(can_exceed_without_shard))) {
                return coordinator.(Some(last));
            }
            let highest: Option<Generations> = call raise_at_shards(Generations::default(), true) at coordinator;
            if let Some(highest) = coordinator.(highest) {
                let raised: Option<Generations> =
                    call raise_at_shards(Generations { last: highest.last + GENERATION_GAP, release: 0 }, true) at coordinator;
                if let Some(raised) = coordinator.(raised) { return coordinator.(Some(raised.last)); }
            }
            coordinator.{ failures.count_missing_reply(); }
        }
        return coordinator.(None);
    }

    /// Raises the stored generations to `minimum`. Returns false if the retries run out.
    procedure store_generations(minimum: Generations) -> bool at coordinator: Coordinator {
        let mut failures: Failures = coordinator.(Failures::default());
        while coordinator.(self.can_attempt(failures)) {
            let first: Option<Generations> = call raise_at_sequencer(minimum, failures.is_retry()) at coordinator;
            if coordinator.(first.is_some()) { return coordinator.(true); }
            let second: Option<Generations> = call raise_at_shards(minimum, true) at coordinator;
            if coordinator.(second.is_some()) { return coordinator.(true); }
            coordinator.{ failures.count_missing_reply(); }
        }
        return coordinator.(false);
    }
}

impl crate::Shard {
    fn can_raise_generations(&self, needs_all: bool) -> bool {
        let participant = &self.grantor.participant;
        participant.source.is_serving()
            && (needs_all || !participant.owned_shards.get_hashes().is_empty())
    }

    pub(crate) fn raise_generations(&mut self, minimum: Generations) -> Generations {
        // The floor is durable in the shard's session.
        raise_generations(&mut self.generations, minimum).join(Generations {
            last: self.grantor.participant.source.get_version_floor(),
            release: 0,
        })
    }
}

/// Returns what a shard must store before the generation after `stored.last` is used.
fn compute_shard_minimum(stored: Generations) -> Generations {
    Generations {
        last: stored.last / GENERATION_GAP * GENERATION_GAP,
        release: 0,
    }
}

/// Whether the successor of `generation` needs the same [`compute_shard_minimum`] as `generation` did.
fn can_exceed_without_shard(generation: &u64) -> bool {
    !generation.is_multiple_of(GENERATION_GAP)
}

fn raise_generations(stored: &mut Cell<Generations>, minimum: Generations) -> Generations {
    let raised = minimum.join(**stored);
    if raised != **stored {
        stored.set(raised);
    }
    raised
}
