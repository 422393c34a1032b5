//! Keeps the volatile messages for a call or `par` that a frame will start after a running loop.
//!
//! Such a message has no frame yet, and its address shows only its instance. It may as well be late for a
//! call that has ended, so an instance keeps a bounded number of them.

use super::Frames;
use crate::FrameId;
use crate::settings::Settings;
use std::{collections::BTreeMap, time::Duration};

#[derive(Default)]
struct Instance {
    /// When `abandon_timeout` has passed since its loop last ran.
    deadline: Duration,
    /// The entries that it has kept since the last [`LaterCalls::period_end`].
    kept_count: usize,
}

/// The instances with a frame that makes calls after a running loop, by an address with the path 0.
#[derive(Default)]
pub(crate) struct LaterCalls {
    instances: BTreeMap<FrameId, Instance>,
    period_end: Duration,
}

impl Frames {
    /// Lists the instances of the frames at `slots` that make calls after a running loop.
    pub fn list_calling_instances(
        &self,
        slots: &[usize],
        iterating_slot: Option<usize>,
    ) -> Vec<FrameId> {
        let find_instance = |&slot: &usize| {
            let entry = &self.slots[slot];
            let frame = entry.frame.as_ref().filter(|_| !entry.id.is_durable())?;
            (frame.has_later_calls(Some(slot) == iterating_slot)).then_some(FrameId {
                path: 0,
                ..entry.id
            })
        };
        slots.iter().filter_map(find_instance).collect()
    }

    /// Records that the frames at `slots` await the end of a running loop, which is that of `iterating_slot` if it is local.
    pub fn note_running_loop(
        &mut self,
        slots: &[usize],
        iterating_slot: Option<usize>,
        now: Duration,
        settings: &Settings,
    ) {
        let instances = self.list_calling_instances(slots, iterating_slot);
        let (calls, deadline) = (
            &mut self.later_calls,
            now.saturating_add(settings.abandon_timeout),
        );
        if now >= calls.period_end {
            calls.period_end = deadline;
            calls.instances.retain(|_, instance| {
                instance.kept_count = 0;
                instance.deadline > now
            });
        }
        for instance in instances {
            calls.instances.entry(instance).or_default().deadline = deadline;
        }
    }

    /// Restarts the `abandon_timeout` of the entry at `slot` if a later call may start its frame. Returns whether it has.
    pub fn keep_for_later_call(&mut self, slot: usize, now: Duration, settings: &Settings) -> bool {
        let entry = &mut self.slots[slot];
        let Some(instance) = self.later_calls.instances.get_mut(&FrameId {
            path: 0,
            ..entry.id
        }) else {
            return false;
        };
        let is_kept = entry.frame.is_none()
            && entry.part.create.is_none()
            && instance.deadline > now
            && instance.kept_count < settings.mailbox_limit;
        if is_kept {
            instance.kept_count += 1;
            entry.abandon_deadline = now.saturating_add(settings.abandon_timeout);
            self.deadlines.add_deadline(slot, entry.abandon_deadline);
        }
        is_kept
    }
}
