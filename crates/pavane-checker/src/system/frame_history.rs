//! What the checker remembers of the earlier steps of frames, because a checked node does not.

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_core::{CheckedNode, FrameId, STATEMENT_SLOT, encode};

use super::ancestry::RegionHistory;
use super::plan::Plan;

/// The lists are sorted by their encodings.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct FrameHistory {
    /// Only an interrupted `within` or `scope` may leave durable frames.
    pub regions: RegionHistory,
    /// The frames whose armed timeout a change of leader would expire, because of `Context::watch_leader`.
    pub watching_frames: Vec<FrameId>,
    /// The frames whose armed timeout in [`STATEMENT_SLOT`] the notice of a new leader has expired.
    pub expired_frames: Vec<FrameId>,
}

impl FrameHistory {
    /// Adds what the step of `node` has done, as far as `plan` needs it.
    pub fn record_step(&mut self, plan: &Plan, node: &CheckedNode) {
        let observations = node.get_observations();
        if plan.layout.tracks_interruptions {
            self.regions.record_step(node);
        }
        let started = observations.started_timeouts.iter();
        let is_restarted = |frame: &FrameId| started.clone().any(|timeout| timeout.1 == *frame);
        if plan.leader_change_budgets != 0 {
            self.watching_frames.retain(|frame| !is_restarted(frame));
            self.watching_frames.extend(&observations.watching_frames);
            (self.watching_frames)
                .retain(|&frame| node.list_armed_timeouts().any(|timeout| timeout.0 == frame));
        }
        self.expired_frames.retain(|frame| {
            let mut timeouts = node.list_armed_timeouts();
            !is_restarted(frame)
                && timeouts.any(|timeout| (timeout.0, timeout.1) == (*frame, STATEMENT_SLOT))
        });
        self.sort_frames();
    }

    /// Restores the canonical order, also after a renaming of members.
    pub fn sort_frames(&mut self) {
        self.regions.sort_frames();
        for frames in [&mut self.watching_frames, &mut self.expired_frames] {
            frames.sort_by_cached_key(encode);
            frames.dedup();
        }
    }
}
