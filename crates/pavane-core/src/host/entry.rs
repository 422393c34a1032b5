//! The table of a role's frames, with what the node keeps beside each.

use super::{services::AwaitedGroups, waiters::Registration};
use crate::{Frame, FrameId, Message, PartInfo, Readiness, Wait};
use borsh::{BorshDeserialize, BorshSerialize};
use slab::Slab;
use smallvec::SmallVec;
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

#[derive(Clone, Copy)]
pub(super) struct Timeout {
    pub slot: u8,
    pub duration: Duration,
    pub deadline: Duration,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Child {
    pub id: FrameId,
    pub branch: u8,
    /// False for a keyed instance, which outlives its callers.
    pub is_owned: bool,
}

/// The state of an entry that most frames do not have.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Links {
    pub mailbox: Vec<Message>,
    pub parents: Vec<FrameId>,
    pub children: Vec<Child>,
    pub key: Option<Vec<u8>>,
}

pub(super) struct Entry {
    pub id: FrameId,
    pub part: &'static PartInfo,
    /// `None` while the entry only holds messages that overtook the start of the frame.
    pub frame: Option<Box<dyn Frame>>,
    pub wait: Wait,
    /// In the order of arming.
    pub timeouts: SmallVec<[Timeout; 1]>,
    pub abandon_deadline: Duration,
    /// The time of the last step, in whole seconds. Only status reports read it.
    pub step_time_seconds: u32,
    pub links: Option<Box<Links>>,
    /// The client request that the frame answers.
    pub token: Option<u64>,
    /// The trigger whose limit the frame counts against.
    pub trigger_index: Option<u16>,
    pub registration: Registration,
    pub awaited_groups: AwaitedGroups,
}

impl Entry {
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
            step_time_seconds: 0,
            links: None,
            token: None,
            trigger_index: None,
            registration: Registration::None,
            awaited_groups: AwaitedGroups::None,
        }
    }

    pub fn get_links(&mut self) -> &mut Links {
        self.links.get_or_insert_default()
    }

    pub fn list_mailbox(&self) -> &[Message] {
        self.links.as_ref().map_or(&[], |links| &links.mailbox)
    }

    pub fn classify(&self, message: &Message) -> Readiness {
        let header = &message.header;
        self.frame.as_ref().map_or(Readiness::Later, |frame| {
            frame.classify(header.point, &header.iteration)
        })
    }

    /// Whether only abandonment ends the wait if the message is lost.
    pub fn is_abandonable(&self) -> bool {
        self.wait == Wait::Message && self.timeouts.is_empty() && !self.id.is_durable()
    }

    pub fn get_deadline(&self) -> Duration {
        self.timeouts
            .iter()
            .map(|timeout| timeout.deadline)
            .fold(self.abandon_deadline, Duration::min)
    }
}

/// Frame ids come from authenticated peers, so a fixed hash seed is safe.
type SlotMap = HashMap<FrameId, u32, foldhash::fast::FixedState>;

#[derive(Default)]
pub(super) struct Entries {
    pub slots: Slab<Entry>,
    by_id: SlotMap,
    by_key: BTreeMap<Vec<u8>, usize>,
}

impl Entries {
    pub fn find_slot(&self, id: FrameId) -> Option<usize> {
        self.by_id.get(&id).map(|&slot| slot as usize)
    }

    pub fn find_keyed_slot(&self, key: &[u8]) -> Option<usize> {
        self.by_key.get(key).copied()
    }

    pub fn insert(&mut self, entry: Entry) -> usize {
        let slot = self.slots.vacant_key();
        let previous = self.by_id.insert(entry.id, slot as u32);
        assert!(
            previous.is_none(),
            "frame {:?} of `{}` started twice",
            entry.id,
            entry.part.procedure.name
        );
        if let Some(key) = entry.links.as_ref().and_then(|links| links.key.clone()) {
            self.by_key.insert(key, slot);
        }
        self.slots.insert(entry)
    }

    pub fn remove(&mut self, slot: usize) -> Entry {
        let entry = self.slots.remove(slot);
        self.by_id.remove(&entry.id);
        if let Some(key) = entry.links.as_ref().and_then(|links| links.key.as_ref()) {
            self.by_key.remove(key);
        }
        entry
    }

    pub fn clear(&mut self) {
        self.slots.clear();
        self.by_id.clear();
        self.by_key.clear();
    }

    /// Lists the slots in an order that depends only on the state.
    pub fn list_sorted_slots(&self) -> Vec<usize> {
        let mut slots: Vec<_> = self.slots.iter().map(|pair| pair.0).collect();
        slots.sort_unstable_by_key(|&slot| self.slots[slot].id);
        slots
    }
}
