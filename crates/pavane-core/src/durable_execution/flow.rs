//! Flow control of durable messages: a frame pauses while its earlier messages are outstanding.
//!
//! A receiver stores every message, but answers with a deferral instead of an acknowledgement while
//! the mailbox exceeds `mailbox_limit`. A message counts against the frame that sent it, and then
//! against that frame's caller. A frame thus waits only for messages that precede its next action in
//! program order, never for another instance or `par` block.
//!
//! Once one member of a group has acknowledged a message, the copies for the others are *stragglers*. They
//! count only toward `straggler_bytes`, so a failed member does not stop the frame. A deferral still does.
//! See `journal/durable-flow-control.md`.

use super::channels::MessageKey;
use crate::executor::{RoleExecutor, StepContext};
use crate::{FrameId, Header, Message, Wait, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};

/// An estimate of the memory for one straggler, beside its payload.
const STRAGGLER_OVERHEAD_BYTES: usize = 1 << 10;

/// The unacknowledged messages that count against one frame.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Window {
    keys: BTreeSet<MessageKey>,
    deferred_count: usize,
    straggler_count: usize,
}

impl Window {
    fn is_congested(&self, limit: usize) -> bool {
        self.deferred_count > 0 || self.keys.len() - self.straggler_count >= limit.max(1)
    }
}

/// Returns what the copies of one message to a group have in common.
fn encode_copy_id(header: &Header) -> Vec<u8> {
    encode(&(header.frame, header.point, &header.iteration))
}

/// The windows of a role. They are volatile.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Windows {
    by_frame: BTreeMap<FrameId, Window>,
    owners: BTreeMap<MessageKey, FrameId>,
    /// The unacknowledged messages that their receiver has stored.
    deferred: BTreeSet<MessageKey>,
    /// By [`encode_copy_id`], the unacknowledged messages to groups that are not stragglers.
    copies: BTreeMap<Vec<u8>, BTreeSet<MessageKey>>,
    /// The bytes of each straggler, and their sum.
    stragglers: BTreeMap<MessageKey, usize>,
    straggler_bytes: usize,
    /// The frames whose window has a deferred message or `unacknowledged_limit` others than stragglers, each with
    /// the children that it has started since. Older children may be what unblocks the receiver.
    congested: BTreeMap<FrameId, BTreeSet<FrameId>>,
    /// The frames whose step was postponed. The checker asks [`RoleExecutor::is_paused`] in each state instead.
    #[borsh(skip)]
    paused_slots: BTreeSet<usize>,
}

impl Windows {
    pub fn add_message(&mut self, key: MessageKey, owner: FrameId, limit: usize) {
        let window = self.by_frame.entry(owner).or_default();
        window.deferred_count += usize::from(self.deferred.contains(&key));
        window.straggler_count += usize::from(self.stragglers.contains_key(&key));
        window.keys.insert(key.clone());
        self.owners.insert(key, owner);
        if window.is_congested(limit) {
            self.congested.entry(owner).or_default();
        }
    }

    /// Notes the sent message with `header`, if it is for a member of a group.
    pub fn add_copy(&mut self, key: &MessageKey, header: &Header) {
        if header.frame.is_shared() {
            let copies = self.copies.entry(encode_copy_id(header)).or_default();
            copies.insert(key.clone());
        }
    }

    /// Returns the other copies of the acknowledged message with `header`. The caller passes each to
    /// [`Self::add_straggler`].
    pub fn take_other_copies(&mut self, key: &MessageKey, header: &Header) -> BTreeSet<MessageKey> {
        if !header.frame.is_shared() {
            return BTreeSet::new();
        }
        let mut copies = (self.copies.remove(&encode_copy_id(header))).unwrap_or_default();
        copies.remove(key);
        copies
    }

    /// Makes `message` a straggler, unless all would then exceed `byte_limit`.
    pub fn add_straggler(&mut self, key: MessageKey, message: &Message, byte_limit: usize) {
        let byte_count = STRAGGLER_OVERHEAD_BYTES + message.payload.len();
        if self.straggler_bytes + byte_count > byte_limit {
            return;
        }
        if let Some(owner) = self.owners.get(&key) {
            self.by_frame.entry(*owner).or_default().straggler_count += 1;
        }
        self.stragglers.insert(key, byte_count);
        self.straggler_bytes += byte_count;
    }

    pub fn has_paused_frames(&self) -> bool {
        !self.paused_slots.is_empty()
    }

    pub fn count_stragglers(&self) -> usize {
        self.stragglers.len()
    }

    pub fn defer_message(&mut self, key: MessageKey) {
        let owner = self.owners.get(&key).copied();
        if self.deferred.insert(key)
            && let Some(owner) = owner
        {
            self.by_frame.entry(owner).or_default().deferred_count += 1;
            self.congested.entry(owner).or_default();
        }
    }

    #[inline]
    pub fn add_child(&mut self, caller: FrameId, child: FrameId) {
        if let Some(children) = self.congested.get_mut(&caller) {
            children.insert(child);
        }
    }

    pub fn is_deferred(&self, key: &MessageKey) -> bool {
        self.deferred.contains(key)
    }

    /// Returns whether the removal ends the congestion of a frame.
    pub fn remove_message(&mut self, key: &MessageKey, limit: usize) -> bool {
        let was_deferred = self.deferred.remove(key);
        let straggler_bytes = self.stragglers.remove(key);
        self.straggler_bytes -= straggler_bytes.unwrap_or(0);
        let Some(owner) = self.owners.remove(key) else {
            return false;
        };
        let window = self.by_frame.entry(owner).or_default();
        window.keys.remove(key);
        window.deferred_count -= usize::from(was_deferred);
        window.straggler_count -= usize::from(straggler_bytes.is_some());
        let is_open = !window.is_congested(limit);
        if window.keys.is_empty() {
            self.by_frame.remove(&owner);
        }
        is_open && self.congested.remove(&owner).is_some()
    }
}

impl RoleExecutor {
    /// Returns whether the frame at `slot` must postpone its step, because it is congested or a
    /// congested caller started it.
    #[inline]
    pub(crate) fn is_paused(&self, slot: usize) -> bool {
        let (windows, entries) = (&self.services.channels.windows, &self.frames);
        if windows.congested.is_empty() {
            return false;
        }
        let slots = std::iter::successors(Some(slot), |&slot| entries.find_caller(slot));
        let ids = slots.map(|slot| entries.slots[slot].id);
        windows.congested.contains_key(&entries.slots[slot].id)
            || ids.clone().zip(ids.skip(1)).any(|(child, caller)| {
                let children = windows.congested.get(&caller);
                children.is_some_and(|children| children.contains(&child))
            })
    }

    /// Like [`Self::is_paused`]. [`Self::resume_paused_frames`] queues a paused frame again.
    #[inline]
    pub(crate) fn pause_if_congested(&mut self, slot: usize) -> bool {
        if self.pause_if_suspended(slot) {
            return true;
        }
        let is_paused = self.is_paused(slot);
        if is_paused {
            self.services.channels.windows.paused_slots.insert(slot);
        }
        is_paused
    }

    pub(crate) fn resume_paused_frames(&mut self) {
        for slot in std::mem::take(&mut self.services.channels.windows.paused_slots) {
            if self.pause_if_congested(slot) {
                continue;
            }
            let (entry, waiters) = (&self.frames.slots[slot], &mut self.services.waiters);
            self.frames
                .deadlines
                .add_deadline(slot, entry.get_deadline());
            waiters.ready.push_back(slot);
            if entry.wait == Wait::Yield {
                waiters.yielded.push(slot);
            }
        }
    }

    /// Passes the window of the frame at `slot`, which ends, to its caller.
    pub(crate) fn transfer_window(&mut self, slot: usize) {
        let (windows, entries) = (&mut self.services.channels.windows, &self.frames);
        let id = entries.slots[slot].id;
        windows.paused_slots.remove(&slot);
        let caller = entries.find_caller(slot).map(|slot| entries.slots[slot].id);
        if let Some(children) = caller.and_then(|caller| windows.congested.get_mut(&caller)) {
            children.remove(&id);
        }
        let Some(window) = windows.by_frame.remove(&id) else {
            return;
        };
        windows.congested.remove(&id);
        for key in window.keys {
            match caller {
                Some(caller) => {
                    windows.add_message(key, caller, self.settings.unacknowledged_limit)
                }
                None => _ = windows.owners.remove(&key),
            }
        }
    }

    /// If the message with `header` is buffered, returns by how much its backlog exceeds
    /// `mailbox_limit`. The backlog is its mailbox, or the pending calls of its outermost caller.
    pub fn find_excess(&self, header: &Header) -> Option<usize> {
        let slot = self.frames.find_slot(header.frame)?;
        let mailbox = self.frames.slots[slot].list_mailbox();
        let backlog = mailbox.len().max(self.frames.count_pending_calls(slot));
        let mut headers = mailbox.iter().rev().map(|message| &message.header);
        (backlog > self.settings.mailbox_limit
            && headers.any(|other| {
                (other.point, other.sender, &other.iteration)
                    == (header.point, header.sender, &header.iteration)
            }))
        .then(|| backlog - self.settings.mailbox_limit)
    }

    /// Returns whether the acknowledgement of the delivered message with `header` must wait.
    pub(crate) fn is_deferral_needed(
        &mut self,
        step_context: &mut StepContext,
        header: &Header,
        is_duplicate: bool,
    ) -> bool {
        // Messages for calls that have ended must not pause their sender until the next sweep.
        if !is_duplicate && self.find_excess(header) == Some(1) {
            let slots = self.frames.slots.iter().map(|(slot, _)| slot).collect();
            self.abandon_passed_calls(step_context, slots);
        }
        self.find_excess(header).is_some()
    }
}
