//! The generations of assignments and releases, which outlast the processes of the storage nodes.
//!
//! The sequencer's group stores them. A storage node has no disk to lose, and can be replaced at any time.

use pavane::prelude::*;
use two_phase_commit::Failures;

/// The highest generations that a gateway may have sent to a storage node.
#[pavane::data]
#[derive(Copy, Default)]
pub struct Generations {
    /// Of any instruction.
    pub(crate) last: u64,
    /// Of a release.
    pub(crate) release: u64,
}

choreography! {
    protocol GenerationRecording;
    use role two_phase_commit::Coordinator;

    /// The sequencer of the store.
    role GenerationRecorder {
        /// Orders the commits.
        include sequencer: sequencer::Sequencer,
        /// A gateway raises them before it sends an instruction.
        durable generations: Cell<Generations>,
    }

    /// Raises the stored generations to `minimum`, and returns them, or `None` if the retries run out.
    procedure raise_generations(minimum: Generations) -> Option<Generations> at coordinator: Coordinator {
        let mut failures: Failures = coordinator.(Failures::default());
        while coordinator.(self.can_attempt(failures)) {
            let recorder: GenerationRecorder = coordinator.(context.get_single_member::<GenerationRecorder>());
            coordinator.(minimum) -> recorder.minimum: Generations when (self.sequencer.is_serving());
            recorder.(self.store_generations(minimum)) -> coordinator.stored: Generations
                timeout (self.get_reply_timeout(failures)) else {
                    coordinator.{ failures.count_missing_reply(); }
                    continue;
                }
            return coordinator.(Some(stored));
        }
        return coordinator.(None);
    }
}

impl GenerationRecorder {
    fn store_generations(&mut self, minimum: Generations) -> Generations {
        let raised = Generations {
            last: self.generations.last.max(minimum.last),
            release: self.generations.release.max(minimum.release),
        };
        if raised != *self.generations {
            self.generations.set(raised);
        }
        raised
    }
}
