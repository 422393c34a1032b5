//! What the continuation needs to know about a long run: what a node reclaims, and what repeats.

use pavane_core::{
    CheckedNode, Delivery, FrameId, FrameStatus, KeepaliveEffect, Message, Name, encode,
};
use xxhash_rust::xxh3::xxh3_128;

use super::channels::get_instance_id;
use super::durations::TimerKey;
use super::encoding::{Envelope, StateHeader};
use super::failover::Leadership;
use super::{SystemMachine, get_gather_key};
use crate::machine::{Content, ContentPart, FrameTimers, Item, Keepalives, MessageAddress};

/// Removes the addresses in the instance of `frame` from the names that `bytes` encodes.
fn remove_addresses(mut bytes: &[u8], frame: FrameId) -> Vec<u8> {
    let (instance, mut output) = (
        encode(&(frame.origin, frame.nonce, frame.counter)),
        Vec::new(),
    );
    while let Some((&first, rest)) = bytes.split_first() {
        let suffix = bytes.strip_prefix(&instance[..]);
        let suffix = suffix.and_then(|suffix| suffix.get(size_of_val(&frame.path)..));
        bytes = suffix.unwrap_or_else(|| {
            output.push(first);
            rest
        });
    }
    output
}

/// Encodes a frame without the id of its instance and the indices of its loops, which only address messages.
pub(super) fn encode_frame_content(status: &FrameStatus<'_>) -> Vec<u8> {
    let mut bytes = encode(&status.part.id);
    if let Some(frame) = status.frame {
        frame.encode_content(&mut bytes, &mut Vec::new());
    }
    bytes
}

fn create_part(frame: FrameId, bytes: &[u8], loop_indices: Vec<u64>) -> ContentPart {
    ContentPart {
        address: [get_instance_id(frame), frame].map(get_gather_key),
        hash: xxh3_128(bytes),
        loop_indices,
    }
}

/// `location` identifies the list that holds `message`.
fn create_message_part(location: &[u8], Message { header, payload }: &Message) -> ContentPart {
    let is_answer = matches!(
        header.delivery,
        Delivery::Acknowledgement(_) | Delivery::Deferral(_)
    );
    let receive = (header.sender, header.receiver, header.part, header.point);
    let payload = remove_addresses(payload, header.frame);
    let bytes = encode(&(location, receive, is_answer, payload));
    create_part(header.frame, &bytes, header.iteration.to_vec())
}

fn compute_frame_key(frame: FrameId) -> u64 {
    TimerKey::Abandonment(frame).compute_hash(0)
}

impl SystemMachine {
    /// Lists the node and the key of each frame that a keepalive for one of `names` can reach.
    fn locate_names(&self, names: impl IntoIterator<Item = Name>) -> Vec<(u32, u64)> {
        let frames = names.into_iter().flat_map(|name| {
            let nodes = self.plan.list_member_nodes(name.member).into_iter();
            nodes.map(move |node| (node as u32, compute_frame_key(name.frame)))
        });
        frames.collect()
    }

    fn convert_keepalives(&self, effect: KeepaliveEffect) -> Keepalives {
        let list_keys = |frames: Vec<_>| frames.into_iter().map(compute_frame_key).collect();
        Keepalives {
            receivers: self.locate_names(effect.receivers),
            calling_instances: list_keys(effect.calling_instances),
            buffering_frames: list_keys(effect.buffering_frames),
        }
    }

    /// Adds the frames of `node`, which is one process of a node, to `timers`.
    pub(super) fn add_frame_timers(&self, node: &CheckedNode, timers: &mut FrameTimers) {
        let frames = node.list_frames().filter(|status| status.frame.is_some());
        (timers.frame_keys).extend(frames.map(|status| compute_frame_key(status.id)));
        let loops = (node.list_loop_keepalives())
            .map(|(frame, effect)| (compute_frame_key(frame), self.convert_keepalives(effect)));
        (timers.loops).extend(loops.filter(|(_, keepalives)| !keepalives.is_empty()));
        timers.is_leader |= node.get_leadership().is_some();
        timers.settings = node.get_reclamation_settings();
    }

    /// See [`Machine::trace_keepalive`](crate::machine::Machine::trace_keepalive).
    pub(super) fn follow_keepalive(
        &self,
        index: usize,
        state: &[u8],
        key: u64,
    ) -> (Vec<u64>, Keepalives) {
        let processes = super::durations::list_processes(state);
        let mut processes = processes.iter().enumerate();
        let traced = processes.find_map(|(process_index, process)| {
            let (frames, effect) = self.read_node(index, process, |header, node| {
                let mut frames = node.list_frames().map(|status| status.id);
                let frame = frames.find(|&frame| compute_frame_key(frame) == key)?;
                (node.trace_keepalive(frame)).filter(|_| header.leadership != Leadership::Failed)
            })?;
            let compute_key = |frame| TimerKey::Abandonment(frame).compute_hash(process_index);
            let keys = frames.into_iter().map(compute_key).collect();
            Some((keys, self.convert_keepalives(effect)))
        });
        traced.unwrap_or_default()
    }

    /// See [`Machine::find_address`](crate::machine::Machine::find_address).
    pub(super) fn inspect_address(&self, bytes: &[u8]) -> Option<MessageAddress> {
        let message = Envelope::decode_message(bytes).into_message()?;
        let (header, (part, point)) = (&message.header, self.find_point(&message)?);
        let is_durable = header.frame.is_durable();
        // Without channels, one message stands for its retransmissions too.
        let is_reliable = is_durable && header.delivery == Delivery::Once;
        (!is_reliable).then(|| MessageAddress {
            frame_key: compute_frame_key(header.frame),
            calling_instance: (part.create.is_none())
                .then(|| compute_frame_key(get_instance_id(header.frame))),
            needs_leader: header.receiver.get_group_index().is_some(),
            is_durable,
            names: self.locate_names(
                (point.list_names.into_iter())
                    .flat_map(|list_names| list_names(&message.payload))
                    .map(|(_, name)| name),
            ),
        })
    }

    /// Adds `state` of node `index`, with its other processes, to `content`. `path` identifies the process.
    fn add_process_content(&self, index: usize, state: &[u8], path: &[u8], content: &mut Content) {
        let header = StateHeader::split_state(state).0;
        let node = self.read_node(index, state, |_, node| node.split_content());
        let has_failed = header.leadership == Leadership::Failed;
        let shared = encode(&(path, &header.pending_requests, has_failed, node.shared));
        content.shared = content.shared.wrapping_add(xxh3_128(&shared));
        for frame in node.frames {
            let bytes = encode(&(path, frame.bytes));
            (content.parts).push(create_part(frame.id, &bytes, frame.loop_indices));
        }
        for (list, message) in &node.messages {
            (content.parts).push(create_message_part(&encode(&(path, list)), message));
        }
        let leaders = header.leadership.into_deposed_leaders();
        let deposed = leaders.iter().map(|deposed| &deposed.state);
        for (number, process) in header.old_processes.iter().chain(deposed).enumerate() {
            self.add_process_content(index, process, &encode(&(path, number)), content);
        }
    }

    /// See [`Machine::split_content`](crate::machine::Machine::split_content).
    pub(super) fn collect_content(&self, item: Item<'_>) -> Content {
        let mut content = Content::default();
        let message = match item {
            Item::Message(bytes) => Envelope::decode_message(bytes).into_message(),
            _ => None,
        };
        match (item, message) {
            (Item::State(index, state), _) => {
                self.add_process_content(index, state, &encode(&index), &mut content);
            }
            (_, Some(message)) => content.parts.push(create_message_part(&[], &message)),
            _ => content.shared = xxh3_128(item.get_bytes()),
        }
        content
    }
}
