//! The frames that a run must see end, however many other procedures keep starting beside them.

use std::collections::BTreeSet;

use super::TakenStep;
use super::run::Run;
use crate::machine::ActionKind;
use crate::semantics::Input;
use crate::transitions::{MessageId, StateId};

/// What descends from the frames and messages of one state, or from the next start of each fair procedure.
pub(super) struct Descendants {
    /// The node and the id of each frame that must not remain.
    frames: BTreeSet<(u32, u64)>,
    messages: BTreeSet<MessageId>,
    /// The node and the first site of each procedure that has started.
    procedures: BTreeSet<(u32, u64)>,
    /// The number of steps of the run that have been followed.
    step_count: usize,
}

impl Descendants {
    pub fn new(run: &Run<'_>) -> Self {
        Self {
            frames: run.list_frame_ids().into_iter().collect(),
            messages: run.state.network.iter().copied().collect(),
            procedures: BTreeSet::new(),
            step_count: run.steps.len(),
        }
    }

    /// Returns whether one of the frames remains in the state of `run`.
    pub fn has_frames(&mut self, run: &Run<'_>) -> bool {
        for taken in &run.steps[self.step_count..] {
            self.follow_step(run, taken);
        }
        self.step_count = run.steps.len();
        (run.list_frame_ids().iter()).any(|frame| self.frames.contains(frame))
    }

    fn follow_step(&mut self, run: &Run<'_>, taken: &TakenStep<'_>) {
        let (transitions, node) = (run.semantics.transitions, taken.step.node);
        let mut is_descendant = match taken.step.input {
            Input::Action(index) => {
                let action = &transitions.get_details(taken.source).actions[index as usize];
                match (action.gather, taken.transition.sites.first()) {
                    (Some(frame), _) => self.frames.contains(&(node, frame)),
                    (None, Some(&site)) => {
                        matches!(action.kind, ActionKind::Start { .. } | ActionKind::Internal)
                            && !run.has_all_starts()
                            && self.procedures.insert((node, site))
                    }
                    (None, None) => false,
                }
            }
            input => (input.get_message()).is_some_and(|id| self.messages.contains(&id)),
        };
        let get_frames = |id: StateId| {
            let timers = transitions.get_timers(id);
            let further = timers.interruptible_frames.iter().map(|frame| frame.id);
            Vec::from_iter(timers.frames.iter().copied().chain(further))
        };
        let (before, after) = (get_frames(taken.source), get_frames(taken.transition.state));
        for frame in before.iter().filter(|frame| !after.contains(frame)) {
            is_descendant |= self.frames.remove(&(node, *frame));
        }
        if is_descendant {
            let created = after.iter().filter(|frame| !before.contains(frame));
            self.frames.extend(created.map(|&frame| (node, frame)));
            self.messages.extend(&taken.transition.messages);
        }
    }
}
