//! The frames of one role, by slot, by id and by key.

use super::entry::{Entry, Handle};
use super::{deadlines::Deadlines, later_calls::LaterCalls, leader_change::LeaderChange};
use crate::{FrameId, Slots, Wait};
use hashbrown::HashTable;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;

/// Frame ids come from authenticated peers, so a fixed hash seed is safe.
fn hash_id(id: FrameId) -> u64 {
    foldhash::fast::FixedState::default().hash_one(id)
}

#[derive(Default)]
pub(crate) struct Frames {
    pub slots: Slots<Entry>,
    /// The slots of the frames that messages can reach. It holds no ids, so that it fits the cache.
    by_id: HashTable<u32>,
    /// The durable frames that only keepalives reach. A sender on an old disk may start one twice.
    durable_callers: BTreeSet<(FrameId, usize)>,
    /// The volatile entries that have buffered a message with names before their call, by their address with the path 0.
    named_calls: BTreeSet<(FrameId, usize)>,
    /// Two instances have one key only if version 0.4.0 or an earlier one stored them with two types.
    by_key: BTreeSet<(Vec<u8>, usize)>,
    /// By outermost caller, the number of durable calls that have messages and no frame.
    pending_call_counts: BTreeMap<FrameId, usize>,
    last_generation: u32,
    pub deadlines: Deadlines,
    pub(super) later_calls: LaterCalls,
    pub(super) leader_changes: VecDeque<LeaderChange>,
}

impl Frames {
    /// Returns the slot of the frame `id`, if it has blocked and its part receives messages.
    pub fn find_slot(&self, id: FrameId) -> Option<usize> {
        let slot = self
            .by_id
            .find(hash_id(id), |&slot| self.slots[slot as usize].id == id)?;
        Some(*slot as usize)
    }

    /// Returns the slot of the frame that takes the keepalives for `id`.
    pub fn find_keepalive_slot(&self, id: FrameId) -> Option<usize> {
        let mut callers = self.durable_callers.range((id, 0)..=(id, usize::MAX));
        self.find_slot(id).or_else(|| Some(callers.next()?.1))
    }

    /// Lets [`Self::list_named_calls`] find the entry at `slot`.
    pub fn add_named_call(&mut self, slot: usize) {
        let id = self.slots[slot].id;
        self.named_calls.insert((FrameId { path: 0, ..id }, slot));
    }

    /// Lists the entries of `instance` that hold names for a call that has not started.
    pub fn list_named_calls(&self, instance: FrameId) -> impl Iterator<Item = usize> {
        let calls = (self.named_calls).range((instance, 0)..=(instance, usize::MAX));
        (calls.map(|call| call.1)).filter(|&slot| self.slots[slot].frame.is_none())
    }

    pub fn find_keyed_slot(&self, key: &[u8]) -> Option<usize> {
        let (found_key, slot) = self.by_key.range((key.to_vec(), 0)..).next()?;
        (found_key == key).then_some(*slot)
    }

    pub fn replace_key(&mut self, slot: usize, key: Vec<u8>) {
        if let Some(previous) = self.slots[slot].get_extras().key.replace(key.clone()) {
            self.by_key.remove(&(previous, slot));
        }
        self.by_key.insert((key, slot));
    }

    pub fn get_handle(&self, slot: usize) -> Handle {
        Handle {
            slot: slot as u32,
            generation: self.slots[slot].generation,
        }
    }

    pub fn resolve_handle(&self, handle: Handle) -> Option<usize> {
        let slot = handle.slot as usize;
        (self.slots.get(slot)?.generation == handle.generation).then_some(slot)
    }

    /// Returns the slot of the frame that owns the one at `slot`.
    pub fn find_caller(&self, slot: usize) -> Option<usize> {
        let entry = &self.slots[slot];
        match (entry.get_key(), &entry.parents[..]) {
            (None, &[parent]) => self.resolve_handle(parent),
            _ => None,
        }
    }

    /// Counts the entry at `slot` if it holds messages for a durable call that has not started.
    pub fn add_pending_call(&mut self, slot: usize) {
        let entry = &mut self.slots[slot];
        if entry.frame.is_none()
            && let Some(extras) = &mut entry.extras
            && extras.pending_root.is_none()
            && !extras.mailbox.is_empty()
            && let Some(outermost) = extras.lineage.list_derivations(entry.id).last()
        {
            *self
                .pending_call_counts
                .entry(outermost.caller)
                .or_default() += 1;
            extras.pending_root = Some(outermost.caller);
        }
    }

    #[inline]
    pub fn remove_pending_call(&mut self, slot: usize) {
        if let Some(extras) = &mut self.slots[slot].extras
            && let Some(root) = extras.pending_root.take()
            && let Some(count) = self.pending_call_counts.get_mut(&root)
        {
            *count -= 1;
            if *count == 0 {
                self.pending_call_counts.remove(&root);
            }
        }
    }

    /// Returns the number of pending calls with the same outermost caller as the one at `slot`.
    pub fn count_pending_calls(&self, slot: usize) -> usize {
        let extras = self.slots[slot].extras.as_ref();
        let root = extras.and_then(|extras| extras.pending_root);
        root.map_or(0, |root| self.pending_call_counts[&root])
    }

    #[inline(always)]
    pub fn insert(&mut self, mut entry: Entry) -> usize {
        if let Some(key) = entry.get_key() {
            self.by_key
                .insert((key.clone(), self.slots.get_vacant_slot()));
        }
        self.last_generation = self.last_generation.wrapping_add(1);
        entry.generation = self.last_generation;
        self.slots.insert(entry)
    }

    /// Lets [`Self::find_slot`] find the frame at `slot`, which is about to block. A frame that ends
    /// in its first step, or receives no messages, never pays for that.
    pub fn make_addressable(&mut self, slot: usize) {
        let entry = &mut self.slots[slot];
        let takes_keepalives =
            entry.wait == Wait::Children && entry.part.procedure.has_several_names;
        let takes_messages = !entry.part.points.is_empty() || entry.is_tombstone();
        if takes_keepalives && !takes_messages && entry.id.is_durable() {
            self.durable_callers.insert((entry.id, slot));
            return;
        }
        if !(takes_keepalives || takes_messages)
            || std::mem::replace(&mut entry.is_addressable, true)
        {
            return;
        }
        let (id, name) = (entry.id, entry.part.procedure.name);
        let get_id = |&slot: &u32| self.slots[slot as usize].id;
        match self.by_id.entry(
            hash_id(id),
            |slot| get_id(slot) == id,
            |slot| hash_id(get_id(slot)),
        ) {
            hashbrown::hash_table::Entry::Vacant(vacant) => _ = vacant.insert(slot as u32),
            _ => panic!("frame {id:?} of `{name}` started twice"),
        }
    }

    pub fn remove(&mut self, slot: usize) {
        self.remove_pending_call(slot);
        let entry = &self.slots[slot];
        if entry.is_addressable
            && let Ok(indexed) = self
                .by_id
                .find_entry(hash_id(entry.id), |&listed| listed as usize == slot)
        {
            indexed.remove();
        }
        if entry.id.is_durable() {
            self.durable_callers.remove(&(entry.id, slot));
        } else if !self.named_calls.is_empty() {
            let id = entry.id;
            self.named_calls.remove(&(FrameId { path: 0, ..id }, slot));
        }
        if let Some(key) = entry.get_key() {
            self.by_key.remove(&(key.clone(), slot));
        }
        self.slots.drop_value(slot);
    }

    pub fn clear(&mut self) {
        self.slots.clear();
        self.by_id.clear();
        self.durable_callers.clear();
        self.named_calls.clear();
        self.by_key.clear();
        self.pending_call_counts.clear();
        self.leader_changes.clear();
    }

    /// Lists the slots in an order that depends only on the state.
    pub fn list_sorted_slots(&self) -> Vec<usize> {
        let mut slots: Vec<_> = self.slots.iter().map(|pair| pair.0).collect();
        slots.sort_unstable_by_key(|&slot| self.slots[slot].id);
        slots
    }
}
