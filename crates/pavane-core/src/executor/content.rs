//! The state of a role without the ids and numbers that never repeat, by which the checker finds cycles.

use super::RoleExecutor;
use crate::{FrameId, Message, Output, encode_into};

/// The result of [`CheckedNode::split_content`](crate::CheckedNode::split_content).
#[derive(Debug, Default)]
pub struct NodeContent {
    /// The encoding of what belongs to no frame.
    pub shared: Vec<u8>,
    /// The frames, in no particular order.
    pub frames: Vec<FrameContent>,
    /// The messages that the node stores, each with a tag for the list that it is in.
    pub messages: Vec<(u8, Message)>,
}

/// One frame of a [`NodeContent`].
#[derive(Debug)]
pub struct FrameContent {
    /// The address, which `bytes` omits.
    pub id: FrameId,
    /// The part, the variables and what the node keeps beside them.
    pub bytes: Vec<u8>,
    /// See [`Frame::encode_content`](crate::Frame::encode_content).
    pub loop_indices: Vec<u64>,
}

/// The lists of [`NodeContent::messages`].
enum MessageList {
    Mailbox,
    Unacknowledged,
    Held,
}

impl RoleExecutor {
    /// Adds the state of this role to `content`.
    pub fn append_content(&mut self, content: &mut NodeContent) {
        let shared = &mut content.shared;
        (self.role.state).visit_fields(&mut |_, field| field.into_value().encode_value(shared));
        encode_into(&self.is_running, shared);
        self.services.deferred.encode_state(shared);
        let mut add_message =
            |list, message: &Message| content.messages.push((list as u8, message.clone()));
        for output in self.log.held.list_outputs().chain(&self.services.outputs) {
            match output {
                Output::Message(message) => add_message(MessageList::Held, message),
                other => encode_into(other, shared),
            }
        }
        for message in self.services.channels.list_in_flight() {
            add_message(MessageList::Unacknowledged, message);
        }
        for (_, entry) in self.frames.slots.iter() {
            for message in entry.list_mailbox().iter() {
                add_message(MessageList::Mailbox, message);
            }
            let (mut bytes, mut loop_indices) = (Vec::new(), Vec::new());
            let slots = Vec::from_iter(entry.timeouts.iter().map(|timeout| timeout.slot));
            let call = (entry.get_key(), entry.token, &entry.permits);
            encode_into(&(entry.part.id, entry.wait, slots, call), &mut bytes);
            if let Some(frame) = &entry.frame {
                frame.encode_content(&mut bytes, &mut loop_indices);
            }
            content.frames.push(FrameContent {
                id: entry.id,
                bytes,
                loop_indices,
            });
        }
    }
}
