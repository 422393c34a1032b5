//! What the checker remembers of the earlier steps of frames, because a checked node does not.

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_core::{FrameId, Node, encode};

use super::channels::get_instance_id;
use super::plan::Plan;

/// Both lists are sorted by their encodings.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct FrameHistory {
    /// The durable instances in which this node has interrupted a `within` or `scope`. Only they may leave frames.
    pub interrupted_instances: Vec<FrameId>,
    /// The frames whose armed timeout a change of leader would expire, because of `Context::watch_leader`.
    pub watching_frames: Vec<FrameId>,
}

impl FrameHistory {
    /// Adds what the step of `node` has done, as far as `plan` needs it.
    pub fn record_step(&mut self, plan: &Plan, node: &Node) {
        let observations = node.get_observations();
        if plan.layout.tracks_interruptions {
            let frames = observations.interrupted_frames.iter();
            let frames = frames.filter(|frame| frame.is_durable());
            (self.interrupted_instances).extend(frames.map(|&frame| get_instance_id(frame)));
        }
        if plan.leader_change_budgets != 0 {
            let started = observations.started_timeouts.iter();
            let is_restarted = |frame: &FrameId| started.clone().any(|timeout| timeout.1 == *frame);
            self.watching_frames.retain(|frame| !is_restarted(frame));
            self.watching_frames.extend(&observations.watching_frames);
            (self.watching_frames)
                .retain(|&frame| node.list_armed_timeouts().any(|timeout| timeout.0 == frame));
        }
        self.sort_frames();
    }

    /// Restores the canonical order, also after a renaming of members.
    pub fn sort_frames(&mut self) {
        for frames in [&mut self.interrupted_instances, &mut self.watching_frames] {
            frames.sort_by_cached_key(encode);
            frames.dedup();
        }
    }
}
