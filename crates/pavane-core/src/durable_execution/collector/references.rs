//! The frame addresses inside encoded frames and messages.
//!
//! A *target* is the address of a frame, or an address with the path 0, which stands for every
//! frame with the same origin, nonce and counter.

use crate::frames::entry::Entry;
use crate::{Frame, FrameId, Message, find_members};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub(super) fn get_instance_target(id: FrameId) -> FrameId {
    FrameId { path: 0, ..id }
}

/// Returns the target that a frame or message must reference in order to affect `entry`.
pub(super) fn get_target(entry: &Entry) -> FrameId {
    let lineage = entry.get_lineage();
    if entry.frame.is_some() || entry.part.create.is_some() {
        entry.id
    } else if lineage.is_partial() {
        get_instance_target(entry.id)
    } else {
        // A call or `par` starts this frame, so its outermost caller must run.
        let outermost = lineage.list_derivations(entry.id).last();
        outermost.map_or(entry.id, |derivation| derivation.caller)
    }
}

/// Returns whether `entry` holds messages for a called frame that has ended or was skipped. That
/// is so if its innermost caller among `started` is past the call that leads to it. A tombstone,
/// which has no frame, is past every call.
pub(super) fn is_call_passed(
    entry: &Entry,
    started: &BTreeMap<FrameId, Option<&dyn Frame>>,
) -> bool {
    let mut derivations = entry.get_lineage().list_derivations(entry.id);
    let innermost = derivations.find_map(|call| Some((started.get(&call.caller)?, call)));
    entry.frame.is_none()
        && innermost.is_some_and(|(caller, call)| {
            caller.is_none_or(|frame| frame.has_passed_call(call.site, &call.iteration))
        })
}

fn list_targets(id: FrameId) -> [FrameId; 2] {
    [id, get_instance_target(id)]
}

/// Lists the targets that `bytes` references. An address starts with a member, so the scan needs no
/// types. A member that starts no address yields a spurious target, which can only retain a frame.
pub(super) fn list_references(bytes: &[u8]) -> impl Iterator<Item = FrameId> {
    find_members(bytes)
        .filter_map(|(offset, _)| FrameId::deserialize(&mut &bytes[offset..]).ok())
        .flat_map(list_targets)
}

pub(super) fn list_message_references(message: &Message) -> impl Iterator<Item = FrameId> {
    let receiver = list_targets(message.header.frame).into_iter();
    receiver.chain(list_references(&message.payload))
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Watch {
    /// The host's counter when the watch started, or when a message last referenced its target.
    counter: u64,
    #[borsh(skip)]
    deadline: Duration,
}

/// The targets of recent probes. Without them, a reference could move from a host that a round
/// probes late to one that it probes early, and never be seen.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Watches {
    by_target: BTreeMap<FrameId, Watch>,
    /// No watch expires before this time.
    #[borsh(skip)]
    next_deadline: Duration,
}

impl Watches {
    pub fn is_empty(&self) -> bool {
        self.by_target.is_empty()
    }

    /// Watches `targets` until `deadline`. Returns those that may have changed after `previous_counter`.
    pub fn watch_targets(
        &mut self,
        targets: &BTreeSet<FrameId>,
        previous_counter: u64,
        counter: u64,
        deadline: Duration,
    ) -> BTreeSet<FrameId> {
        self.next_deadline = self.next_deadline.min(deadline);
        let mut changed = BTreeSet::new();
        for &target in targets {
            let watch = self.by_target.entry(target);
            let watch = watch.or_insert(Watch { counter, deadline });
            watch.deadline = deadline;
            changed.extend((watch.counter > previous_counter).then_some(target));
        }
        changed
    }

    pub fn mark_changed(&mut self, targets: impl Iterator<Item = FrameId>, counter: u64) {
        for target in targets {
            if let Some(watch) = self.by_target.get_mut(&target) {
                watch.counter = counter;
            }
        }
    }

    /// Returns when to call again.
    #[inline]
    pub fn remove_expired(&mut self, now: Duration) -> Duration {
        if now >= self.next_deadline {
            self.by_target.retain(|_, watch| watch.deadline > now);
            let deadlines = self.by_target.values().map(|watch| watch.deadline);
            self.next_deadline = deadlines.fold(Duration::MAX, Duration::min);
        }
        self.next_deadline
    }
}
