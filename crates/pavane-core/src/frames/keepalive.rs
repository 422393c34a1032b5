//! Keeps volatile names from being abandoned while they wait for a loop that sends them nothing.
//!
//! A frame in a loop, and its callers, send keepalives to the names that they still address, and to those
//! in their buffered messages, which a name that runs ahead has bound. A receiver
//! passes one on to its own names, which may wait for it in turn. Durable frames send and pass them on
//! too, since a keyed instance can have volatile callers.

use super::Frames;
use super::entry::Entry;
use crate::settings::Settings;
use crate::{Delivery, FrameId, Header, Iteration, Member, Message, Name, Output, PartId};
use std::{collections::BTreeSet, time::Duration};

/// The number of names that pass one keepalive on. Names that wait for each other must not do so for ever.
pub const MAX_HOP_COUNT: u64 = 16;

/// What a production node does when the keepalives of one frame are due.
#[derive(Debug, Default)]
pub struct KeepaliveEffect {
    /// The names that get one.
    pub receivers: Vec<Name>,
    /// The instances, by an address with the path 0, for whose later calls the node keeps messages.
    pub calling_instances: Vec<FrameId>,
    /// The frames whose buffered messages may have names, which get one too.
    pub buffering_frames: Vec<FrameId>,
}

fn can_buffer_names(entry: &Entry) -> bool {
    !entry.id.is_durable() && (entry.part.points.iter()).any(|point| point.list_names.is_some())
}

/// Lists the names in the messages that `entry` has not taken yet, once each.
fn list_buffered_names(entry: &Entry) -> Vec<(PartId, Name)> {
    let messages = can_buffer_names(entry).then(|| entry.list_mailbox().iter());
    let mut names = Vec::new();
    let _scope = crate::version::EncodingScope::enter(entry.id.version);
    for Message { header, payload } in messages.into_iter().flatten() {
        let list_names = entry.part.points[usize::from(header.point)].list_names;
        names.extend(
            list_names
                .into_iter()
                .flat_map(|list_names| list_names(payload)),
        );
    }
    let mut addresses = BTreeSet::new();
    names.retain(|(_, name)| addresses.insert((name.member.to_bits(), name.frame)));
    names
}

/// The role that sends keepalives, at one time.
pub(crate) struct KeepaliveSender<'a> {
    pub member: Member,
    pub outputs: &'a mut Vec<Output>,
    pub settings: &'a Settings,
    pub now: Duration,
}

impl Frames {
    /// Must follow each step after which the frame at `slot` blocks.
    #[inline]
    pub fn send_keepalives_if_due(&mut self, sender: &mut KeepaliveSender, slot: usize) {
        let now = sender.now;
        let entry = &mut self.slots[slot];
        entry.keepalive_time = entry.keepalive_time.min(now);
        if self.is_keepalive_due(sender, slot) {
            self.send_loop_keepalives(sender, slot);
        }
    }

    #[inline]
    fn is_keepalive_due(&self, sender: &KeepaliveSender, slot: usize) -> bool {
        sender.now.saturating_sub(self.slots[slot].keepalive_time)
            > sender.settings.get_keepalive_interval()
    }

    #[cold]
    fn send_loop_keepalives(&mut self, sender: &mut KeepaliveSender, slot: usize) {
        let entry = &mut self.slots[slot];
        if entry.frame.as_ref().is_some_and(|frame| frame.is_in_loop()) {
            entry.keepalive_time = sender.now;
            let callers = self.list_waiting_callers(slot);
            self.keep_later_calls(sender, &callers, Some(slot), 0);
            for caller in callers {
                self.send_keepalives(sender, caller, caller == slot, 0);
            }
        }
    }

    /// Like [`Self::note_running_loop`], and sends keepalives to the names in the messages that it keeps.
    fn keep_later_calls(
        &mut self,
        sender: &mut KeepaliveSender,
        slots: &[usize],
        iterating_slot: Option<usize>,
        hop_count: u64,
    ) {
        self.note_running_loop(slots, iterating_slot, sender.now, sender.settings);
        for instance in BTreeSet::from_iter(self.list_calling_instances(slots, iterating_slot)) {
            for slot in Vec::from_iter(self.list_named_calls(instance)) {
                self.send_keepalives(sender, slot, false, hop_count);
            }
        }
    }

    fn send_keepalives(
        &self,
        sender: &mut KeepaliveSender,
        slot: usize,
        is_iterating: bool,
        hop_count: u64,
    ) {
        let entry = &self.slots[slot];
        let names = entry
            .frame
            .iter()
            .flat_map(|frame| frame.list_skipped_names(is_iterating))
            .chain(list_buffered_names(entry));
        let create_message = |(part, name): (PartId, Name)| {
            let header = Header {
                sender: sender.member,
                receiver: name.member,
                part: entry.part.procedure.get_wire_id(part, entry.id.version),
                frame: name.frame,
                point: 0,
                iteration: Iteration(smallvec::smallvec![hop_count]),
                delivery: Delivery::Keepalive,
            };
            Output::Message(Message {
                header,
                payload: bytes::Bytes::new(),
            })
        };
        sender.outputs.extend(names.map(create_message));
    }

    /// Restarts the `abandon_timeout` of the frame with `header`, and of its calls.
    pub fn handle_keepalive(&mut self, sender: &mut KeepaliveSender, header: &Header) {
        let Some(slot) = self.find_keepalive_slot(header.frame) else {
            return;
        };
        let now = sender.now;
        let entry = &mut self.slots[slot];
        // A restored frame, or one that awaits its first message, has taken no step yet.
        entry.keepalive_time = entry.keepalive_time.min(now);
        let mut slots = self.list_kept_slots(slot);
        // The deadline of a durable frame only starts a sweep of the collector.
        for &slot in slots.iter().filter(|_| !header.frame.is_durable()) {
            let deadline = &mut self.slots[slot].abandon_deadline;
            *deadline = now
                .saturating_add(sender.settings.abandon_timeout)
                .max(*deadline);
        }
        if let [hop_count @ ..MAX_HOP_COUNT] = header.iteration[..]
            && self.is_keepalive_due(sender, slot)
        {
            self.slots[slot].keepalive_time = now;
            slots.extend(self.list_waiting_callers(slot).split_off(1));
            self.keep_later_calls(sender, &slots, None, hop_count + 1);
            slots
                .into_iter()
                .for_each(|slot| self.send_keepalives(sender, slot, false, hop_count + 1));
        }
    }

    /// Returns whether a `within` around the call at `slot` ends its wait, so that it is not abandoned.
    pub fn has_enclosing_timeout(&self, slot: usize) -> bool {
        let mut callers = self.list_callers(slot).skip(1);
        callers.any(|caller| !self.slots[caller].timeouts.is_empty())
    }

    /// Like [`Self::list_callers`], and continues with each frame that waits for a keyed instance.
    fn list_waiting_callers(&self, slot: usize) -> Vec<usize> {
        let (mut slots, mut visited, mut index) = (vec![slot], BTreeSet::from([slot]), 0);
        while let Some(&slot) = slots.get(index) {
            let (entries, handle) = (self, self.get_handle(slot));
            let is_waiting = |&caller: &usize| {
                (entries.slots[caller].children.iter()).any(|child| child.handle == handle)
            };
            let parents = entries.slots[slot].parents.iter();
            let callers = parents.filter_map(|&parent| entries.resolve_handle(parent));
            slots.extend(callers.filter(|caller| is_waiting(caller) && visited.insert(*caller)));
            index += 1;
        }
        slots
    }

    /// Lists the frames whose `abandon_timeout` a keepalive for the one at `slot` restarts.
    fn list_kept_slots(&self, slot: usize) -> Vec<usize> {
        let handles = self.list_descendants(slot).into_iter();
        Vec::from_iter(handles.filter_map(|handle| self.resolve_handle(handle)))
    }

    /// Returns the effect of the keepalives of the frames at `slots`, of which `iterating_slot` is in a running loop.
    fn describe_keepalives(
        &self,
        slots: &[usize],
        iterating_slot: Option<usize>,
    ) -> KeepaliveEffect {
        let frames =
            (slots.iter()).filter_map(|&slot| Some((slot, self.slots[slot].frame.as_ref()?)));
        let names =
            frames.flat_map(|(slot, frame)| frame.list_skipped_names(Some(slot) == iterating_slot));
        KeepaliveEffect {
            receivers: names.map(|(_, name)| name).collect(),
            calling_instances: self.list_calling_instances(slots, iterating_slot),
            buffering_frames: (slots.iter().map(|&slot| &self.slots[slot]))
                .filter(|entry| can_buffer_names(entry))
                .map(|entry| entry.id)
                .collect(),
        }
    }

    /// See [`CheckedNode::list_loop_keepalives`](crate::CheckedNode::list_loop_keepalives).
    pub fn list_loop_keepalives(&self) -> impl Iterator<Item = (FrameId, KeepaliveEffect)> {
        let entries = self.slots.iter();
        entries
            .filter(|(_, entry)| entry.frame.as_ref().is_some_and(|frame| frame.is_in_loop()))
            .map(|(slot, entry)| {
                let callers = self.list_waiting_callers(slot);
                (entry.id, self.describe_keepalives(&callers, Some(slot)))
            })
    }

    /// See [`CheckedNode::trace_keepalive`](crate::CheckedNode::trace_keepalive).
    pub fn trace_keepalive(&self, frame: FrameId) -> Option<(Vec<FrameId>, KeepaliveEffect)> {
        let slot = self.find_keepalive_slot(frame)?;
        let mut slots = self.list_kept_slots(slot);
        let kept_frames = Vec::from_iter(slots.iter().map(|&slot| self.slots[slot].id));
        slots.extend(self.list_waiting_callers(slot).split_off(1));
        Some((kept_frames, self.describe_keepalives(&slots, None)))
    }
}
