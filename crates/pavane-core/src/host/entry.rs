//! The table of a role's frames, with what the node keeps beside each.

use super::pending_returns::PendingReturn;
use super::step_history::StoredHashes;
use super::suspension::Attribution;
use super::{awaited_groups::AwaitedGroups, mailbox::Mailbox, waiters::Registration};
use crate::Slots;
use crate::credits::Permits;
use crate::{Frame, FrameId, Lineage, Message, PartInfo, Readiness, Wait};
use hashbrown::HashTable;
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};
use std::{hash::BuildHasher, time::Duration};

/// The slot of the timeout of the statement that a frame is blocked at. Regions use the others.
pub const STATEMENT_SLOT: u8 = 0;

#[derive(Clone, Copy)]
pub(super) struct Timeout {
    pub slot: u8,
    pub duration: Duration,
    pub deadline: Duration,
}

/// Refers to an entry without a lookup by id. It resolves to nothing once the frame has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Handle {
    slot: u32,
    generation: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Child {
    pub handle: Handle,
    pub branch: u8,
    /// False for a keyed instance, which outlives its callers.
    pub is_owned: bool,
    /// Whether its return begins a step of the caller, as that of a keyed instance does once it has blocked.
    pub is_return_new_step: bool,
}

/// The state of an entry that most frames do not have.
#[derive(Default)]
pub(super) struct Extras {
    pub mailbox: Mailbox,
    pub key: Option<Vec<u8>>,
    pub lineage: Lineage,
    /// The number of [`Entry::parents`] that no longer wait for this keyed instance.
    pub unlinked_count: usize,
    pub pending_return: Option<Box<PendingReturn>>,
    /// The number of the batch that first stores this instance, and the attribution of the step that created it.
    pub creator: Option<(u64, Box<Attribution>)>,
    /// Empty unless the role is replicated.
    pub stored_hashes: StoredHashes,
    /// Empty without `Fidelity::has_region_entries`.
    pub region_entries: super::region_entries::RegionEntries,
    /// The outermost caller, while the entry counts in [`Entries::count_pending_calls`].
    pending_root: Option<FrameId>,
}

pub(super) struct Entry {
    pub id: FrameId,
    pub part: &'static PartInfo,
    /// `None` while the entry only holds messages that overtook the start of the frame, and in
    /// a tombstone.
    pub frame: Option<Box<dyn Frame>>,
    pub wait: Wait,
    /// In the order of arming.
    pub timeouts: SmallVec<[Timeout; 1]>,
    pub abandon_deadline: Duration,
    /// The time of the last keepalives that the frame sent, or else of its first step.
    pub keepalive_time: Duration,
    /// The time of the last step, in whole seconds. Only status reports read it.
    pub step_time_seconds: u32,
    /// Orders the role's durable frames at a `wait` or a keyed call by the time at which they blocked.
    /// It is 0 for other frames, and in the checker.
    pub wait_sequence: u64,
    /// The frames that called this one, in that order. Only a keyed instance has several.
    pub parents: SmallVec<[Handle; 2]>,
    pub children: SmallVec<[Child; 1]>,
    pub extras: Option<Box<Extras>>,
    /// The client request that the frame answers.
    pub token: Option<u64>,
    pub permits: Permits,
    /// The trigger whose limit the frame counts against.
    pub trigger_index: Option<u16>,
    pub registration: Registration,
    pub awaited_groups: AwaitedGroups,
    /// Whether a region of the frame may have been interrupted, its loop may have missed a message, or a child may have left a tombstone,
    /// which the collector can remove before this frame ends.
    pub needs_tombstone: bool,
    generation: u32,
    is_addressable: bool,
}

impl Entry {
    #[inline]
    pub fn new(
        id: FrameId,
        part: &'static PartInfo,
        frame: Option<Box<dyn Frame>>,
        wait: Wait,
    ) -> Self {
        Self {
            id,
            part,
            frame,
            wait,
            timeouts: SmallVec::new(),
            abandon_deadline: Duration::MAX,
            keepalive_time: Duration::MAX,
            step_time_seconds: 0,
            wait_sequence: 0,
            parents: SmallVec::new(),
            children: SmallVec::new(),
            extras: None,
            token: None,
            permits: Permits::Empty,
            trigger_index: None,
            registration: Registration::None,
            awaited_groups: AwaitedGroups::default(),
            needs_tombstone: false,
            generation: 0,
            is_addressable: false,
        }
    }

    pub fn get_extras(&mut self) -> &mut Extras {
        self.extras.get_or_insert_default()
    }

    pub fn list_mailbox(&self) -> &Mailbox {
        static EMPTY: Mailbox = Mailbox::EMPTY;
        self.extras
            .as_ref()
            .map_or(&EMPTY, |extras| &extras.mailbox)
    }

    /// Returns the id of the oldest buffered message that the frame can take now.
    pub fn find_ready_message(&self) -> Option<usize> {
        (self.extras.as_ref()?.mailbox).find_ready(self.frame.as_deref()?)
    }

    /// With `is_canonical`, the result does not depend on the order of arrival.
    pub fn copy_mailbox(&self, is_canonical: bool) -> Vec<Message> {
        let mut mailbox = self.list_mailbox().to_vec();
        if is_canonical {
            for message in &mut mailbox {
                let codec = self.part.points[usize::from(message.header.point)].codec;
                message.payload = (codec.canonicalize)(&message.payload)
                    .expect("a buffered payload decodes")
                    .into();
            }
            mailbox.sort_by_cached_key(crate::encode);
        }
        mailbox
    }

    pub fn get_key(&self) -> Option<&Vec<u8>> {
        self.extras.as_ref()?.key.as_ref()
    }

    pub fn get_lineage(&self) -> &Lineage {
        static EMPTY: Lineage = Lineage::EMPTY;
        self.extras
            .as_ref()
            .map_or(&EMPTY, |extras| &extras.lineage)
    }

    pub fn add_lineage(&mut self, lineage: &Lineage) {
        if lineage != self.get_lineage() {
            self.get_extras().lineage.add_lineage(lineage);
        }
    }

    pub fn classify(&self, message: &Message) -> Readiness {
        let header = &message.header;
        self.frame.as_ref().map_or(Readiness::Later, |frame| {
            frame.classify(header.point, &header.iteration)
        })
    }

    /// Whether the entry only records that its durable frame has ended, so that messages are dropped.
    pub fn is_tombstone(&self) -> bool {
        self.wait == Wait::Done && self.frame.is_none()
    }

    /// Whether other names may keep sending to this durable frame, or to its calls, after its end.
    pub fn can_end_before_senders(&self) -> bool {
        let procedure = self.part.procedure;
        self.part.has_unbounded_input
            && (self.needs_tombstone || (procedure.has_returns && self.id.is_shared()))
    }

    /// Whether only abandonment ends the wait if the message never comes. The collector decides
    /// that for a durable frame.
    pub fn is_abandonable(&self) -> bool {
        matches!(self.wait, Wait::Message | Wait::Done) && self.timeouts.is_empty()
    }

    /// Whether the entry is durable, and only a further message or a child can wake it.
    pub fn is_passive(&self) -> bool {
        self.id.is_durable()
            && matches!(self.wait, Wait::Message | Wait::Children | Wait::Done)
            && self.timeouts.is_empty()
            && matches!(self.registration, Registration::None)
            && self.find_ready_message().is_none()
            && self.get_pending_return().is_none()
    }

    pub fn get_deadline(&self) -> Duration {
        self.timeouts
            .iter()
            .map(|timeout| timeout.deadline)
            .fold(self.abandon_deadline, Duration::min)
    }
}

/// Frame ids come from authenticated peers, so a fixed hash seed is safe.
fn hash_id(id: FrameId) -> u64 {
    foldhash::fast::FixedState::default().hash_one(id)
}

#[derive(Default)]
pub(super) struct Entries {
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
}

impl Entries {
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
    }

    /// Lists the slots in an order that depends only on the state.
    pub fn list_sorted_slots(&self) -> Vec<usize> {
        let mut slots: Vec<_> = self.slots.iter().map(|pair| pair.0).collect();
        slots.sort_unstable_by_key(|&slot| self.slots[slot].id);
        slots
    }
}
