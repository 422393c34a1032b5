//! The parts of an encoded state on which a step depends, by which the checker memoises steps.
//!
//! Segment 0 has the indices of the port, 1 the replicated role, and each further one a role on the node's own disk.
//! A step can read the first and the [view of the port](CheckedNode::encode_port_view) without accessing a role.

use super::CheckedNode;
use crate::{Message, encode_into};
use smallvec::SmallVec;

/// The length of each segment of [`CheckedNode::encode_state`].
pub type SegmentLengths = SmallVec<[u32; 6]>;

/// A set of segments. Its last bit also stands for all later ones.
pub type SegmentMask = u32;

const REPLICATED_SEGMENT: SegmentMask = 0b10;

impl CheckedNode {
    fn get_segment(&self, host_index: usize) -> SegmentMask {
        match host_index == self.hosts.len() {
            true => REPLICATED_SEGMENT,
            false => 1 << (host_index + 2).min(SegmentMask::BITS as usize - 1),
        }
    }

    /// Returns the roles that have had an input or a mutable borrow since [`Self::decode_state`] and
    /// [`Self::set_choices`].
    pub fn list_accessed_segments(&self) -> SegmentMask {
        let accessed = self
            .list_hosts()
            .enumerate()
            .filter(|(_, host)| !host.is_decoded_state_current());
        let port_mask =
            REPLICATED_SEGMENT * SegmentMask::from(self.environment.observations.has_port_access);
        accessed.fold(port_mask, |mask, (host_index, _)| {
            mask | self.get_segment(host_index)
        })
    }

    /// Returns the role that [`Self::classify_message`] reads for `message`, if it is running.
    pub fn find_target_segment(&self, message: &Message) -> Option<SegmentMask> {
        Some(self.get_segment(self.find_target(message).ok()?.0))
    }

    /// Returns the roles with a wait for a signal whose condition reads the port. The step of any role tests
    /// that it has not changed such a condition.
    pub fn list_port_readers(&mut self) -> SegmentMask {
        (0..self.hosts.len()).fold(0, |mask, host_index| {
            let segment = self.get_segment(host_index);
            let (host, mut step_context) = self.get_host(host_index);
            step_context.environment.has_read_port.set(false);
            host.evaluate_indexed_waits(&mut step_context);
            mask | (segment * SegmentMask::from(step_context.environment.has_read_port.get()))
        })
    }

    /// Appends the result of each method of a shared borrow of the port.
    pub fn encode_port_view(&mut self, output: &mut Vec<u8>) {
        let Some(port) = &mut self.port else {
            return;
        };
        port.host.note_changes();
        let indices = (
            port.get_applied_index(),
            port.get_checkpoint_index(),
            port.get_retained_index(),
        );
        let flags = [
            port.has_deferred_work(),
            port.has_free_space(),
            port.has_checkpoint(),
            port.has_batch(),
            port.is_running(),
            port.is_paused(),
            port.spans_machines(),
        ];
        let limits = (
            port.get_catch_up_limit(),
            port.get_start_delay().as_nanos(),
            port.count_local_groups() as u64,
        );
        encode_into(
            &(
                indices,
                flags,
                limits,
                port.get_term(),
                port.get_problem(),
                port.get_summary(),
            ),
            output,
        );
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_view_of_the_port_has_each_of_its_getters() {
        let (port, view) = (
            include_str!("../replication/port.rs"),
            include_str!("segments.rs"),
        );
        let signatures = port
            .split("    pub fn ")
            .skip(1)
            .filter_map(|text| text.split_once('('));
        let getters =
            Vec::from_iter(signatures.filter(|(_, rest)| rest.trim_start().starts_with("&self")));
        assert!(
            getters.len() > 10,
            "only {} getters were found",
            getters.len()
        );
        for (name, _) in getters {
            assert!(
                view.contains(&format!("port.{name}(")),
                "add `{name}` to `encode_port_view`"
            );
        }
    }
}
