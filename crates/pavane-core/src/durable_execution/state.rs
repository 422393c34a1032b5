//! The encoding of a frame with its entry, as a durable instance stores it.

use crate::codec::create_error;
use crate::environment::Environment;
use crate::executor::{RoleExecutor, StepContext};
use crate::frames::Frames;
use crate::frames::entry::{Child, Entry, Timeout};
use crate::frames::mailbox::Mailbox;
use crate::schema::suggest_part_id;
use crate::version::EncodingScope;
use crate::{FrameId, Lineage, Message, PartId, PartInfo, Wait, decode, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{collections::BTreeMap, io, time::Duration};

/// Version 1 lacks the lineage after the [`SavedEntry`]. Version 3 omits the mailbox, which has rows of
/// its own, and the callers of a keyed instance, whose links name it. Version 4 has the deadlines of timeouts
/// as uptimes, in place of their durations. Version 5 ends with [`Entry::wait_sequence`] and the pending return.
const FRAME_FORMAT_VERSION: u8 = 5;

/// The version in which a frame without an [`Entry::wait_sequence`] is stored.
const UNORDERED_FORMAT_VERSION: u8 = 4;

/// Versions 6 and 7 are versions 4 and 5, followed by [`Entry::start_seconds`]. The checker has no clock.
const START_TIME_INCREMENT: u8 = 2;

/// In the checker, this and [`Entry::list_region_entries`] precede the stored form of a frame that has any.
const REGION_ENTRIES_TAG: u8 = u8::MAX;

/// The callers and callees of a frame, by id. Those that have ended are omitted.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SavedLinks {
    parents: Vec<FrameId>,
    /// The id, the branch, and whether the child is owned.
    children: Vec<(FrameId, u8, bool)>,
}

impl SavedLinks {
    fn new(entries: &Frames, entry: &Entry, has_parents: bool) -> Self {
        let parents = if has_parents { &entry.parents[..] } else { &[] };
        let find_id = |handle| Some(entries.slots[entries.resolve_handle(handle)?].id);
        let save_child =
            |child: &Child| Some((find_id(child.handle)?, child.branch, child.is_owned));
        Self {
            parents: parents.iter().copied().filter_map(find_id).collect(),
            children: entry.children.iter().filter_map(save_child).collect(),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SavedEntry {
    id: FrameId,
    part: PartId,
    frame: Option<Vec<u8>>,
    wait: Wait,
    /// Slots, and durations or deadlines in microseconds.
    timeouts: Vec<(u8, u64)>,
    mailbox: Vec<Message>,
    links: SavedLinks,
    key: Option<Vec<u8>>,
    token: Option<u64>,
    is_triggered: bool,
}

fn get_duration_us(timeout: &Timeout) -> u64 {
    timeout.duration.as_micros().try_into().unwrap_or(u64::MAX)
}

impl SavedEntry {
    /// With `is_canonical`, the result omits time and arrival order.
    pub(crate) fn new(entries: &Frames, slot: usize, is_canonical: bool) -> Self {
        let entry = &entries.slots[slot];
        Self {
            mailbox: entry.copy_mailbox(is_canonical),
            links: SavedLinks::new(entries, entry, true),
            ..Self::new_stored(entries, entry, is_canonical)
        }
    }

    /// Gives the canonical encoding of `entry` the durations of its timeouts, if the checker needs them
    /// to survive a restart.
    pub(crate) fn add_durations(mut self, entry: &Entry, environment: &Environment) -> Self {
        if environment.fidelity.has_durable_durations && entry.id.is_durable() {
            for (saved, timeout) in self.timeouts.iter_mut().zip(&entry.timeouts) {
                saved.1 = get_duration_us(timeout);
            }
        }
        self
    }

    /// Like [`Self::new`], without the lists that grow while the frame waits. The checker lists the
    /// callers of a keyed instance, since an [`Entry::wait_sequence`] would distinguish equal states.
    fn new_stored(entries: &Frames, entry: &Entry, is_canonical: bool) -> Self {
        let frame = entry.frame.as_ref().map(|frame| {
            let _scope = EncodingScope::enter(entry.id.version);
            let mut bytes = Vec::new();
            frame.encode(&mut bytes);
            bytes
        });
        let timeouts = (entry.timeouts.iter())
            .map(|timeout| match is_canonical {
                true => (timeout.slot, 0),
                false => (timeout.slot, get_duration_us(timeout)),
            })
            .collect();
        let is_triggered = entry.trigger_index.is_some();
        Self {
            id: entry.id,
            part: (entry.part.procedure).get_wire_id(entry.part.id, entry.id.version),
            frame,
            wait: entry.wait,
            timeouts,
            mailbox: Vec::new(),
            links: SavedLinks::new(entries, entry, is_canonical || entry.get_key().is_none()),
            key: entry.get_key().cloned(),
            token: entry.token,
            is_triggered,
        }
    }
}

impl RoleExecutor {
    /// Logs the frame at `slot` if it is durable.
    pub(crate) fn store_frame(&mut self, step_context: &StepContext, slot: usize) {
        let entry = &self.frames.slots[slot];
        if entry.id.is_durable() {
            let is_canonical = step_context.environment.is_checked();
            // The client's connection does not survive a restart.
            let mut saved = SavedEntry {
                token: None,
                ..SavedEntry::new_stored(&self.frames, entry, is_canonical)
                    .add_durations(entry, step_context.environment)
            };
            for (saved, timeout) in saved
                .timeouts
                .iter_mut()
                .zip(&entry.timeouts)
                .filter(|_| !is_canonical)
            {
                saved.1 = self.durable.uptime.save_deadline(timeout.deadline);
            }
            let (procedure, lineage) = (entry.part.procedure.name, entry.get_lineage());
            let mut bytes = match (entry.wait_sequence, entry.get_pending_return()) {
                (0, None) => encode(&(UNORDERED_FORMAT_VERSION, procedure, saved, lineage)),
                suffix => encode(&(FRAME_FORMAT_VERSION, procedure, saved, lineage, suffix)),
            };
            if !is_canonical {
                bytes[0] += START_TIME_INCREMENT;
                bytes.extend(entry.start_seconds.to_le_bytes());
            }
            if !entry.list_region_entries().is_empty() {
                let prefix = encode(&(REGION_ENTRIES_TAG, entry.list_region_entries()));
                bytes.splice(..0, prefix);
            }
            let part = entry.part;
            if !is_canonical {
                self.record_stored_hash(slot, &bytes, self.log.held.count_batches() + 1);
            }
            (self.durable.stored_frames).insert(&self.frames, slot, bytes, is_canonical);
            self.durable.collector.note_stored_frame(slot);
            self.record_procedure(part);
            self.has_stepped = true;
        }
    }

    /// Returns the slots of the frames that were stored with durations, and must be stored again.
    /// Returns the procedure of a stored frame that has not ended, if this build lacks it.
    pub(crate) fn find_unknown_frame(&self) -> Option<String> {
        self.durable
            .stored_frames
            .list_frames()
            .into_iter()
            // The checker runs one build.
            .filter(|bytes| bytes.first() != Some(&REGION_ENTRIES_TAG))
            .find_map(|bytes| {
                let (_, procedure, saved) =
                    <(u8, String, SavedEntry)>::deserialize(&mut &bytes[..]).ok()?;
                (saved.wait != Wait::Done && !self.has_procedure(saved.part)).then_some(procedure)
            })
    }

    pub(crate) fn load_stored_frames(
        &mut self,
        step_context: &mut StepContext,
    ) -> io::Result<Vec<usize>> {
        let (mut restored, mut outdated_slots) = (Vec::new(), Vec::new());
        let mut caller_indices = BTreeMap::new();
        for bytes in self.durable.stored_frames.list_frames() {
            let (mut input, mut region_entries) = (bytes.as_slice(), Vec::new());
            if step_context.environment.is_checked() && input.first() == Some(&REGION_ENTRIES_TAG) {
                (_, region_entries) = <(u8, _)>::deserialize(&mut input)?;
            }
            let (mut version, procedure) = <(u8, String)>::deserialize(&mut input)?;
            let mut start_seconds = u32::MAX;
            if (FRAME_FORMAT_VERSION + 1..=FRAME_FORMAT_VERSION + START_TIME_INCREMENT)
                .contains(&version)
                && let Some((rest, time)) = input.split_last_chunk()
            {
                (input, start_seconds) = (rest, u32::from_le_bytes(*time));
                version -= START_TIME_INCREMENT;
            }
            let ((mut saved, lineage), wait_sequence, pending_return): ((SavedEntry, _), u64, _) =
                match version {
                    1 => ((decode(input)?, Lineage::UNKNOWN), 0, None),
                    2..=UNORDERED_FORMAT_VERSION => (decode(input)?, 0, None),
                    FRAME_FORMAT_VERSION => decode(input)?,
                    _ => {
                        return Err(create_error(format!(
                            "stored frame has format version {version}, expected at most {}",
                            FRAME_FORMAT_VERSION + START_TIME_INCREMENT
                        )));
                    }
                };
            // A graceful stop does not wait for tombstones, so they may belong to another version.
            if saved.wait == Wait::Done && self.find_part(&saved).is_none() {
                // A later leader may have the procedure, and get a late message for the frame.
                if self.has_procedure(saved.part) || !self.get_program().role.is_replicated {
                    self.durable.stored_frames.remove(&saved.id);
                    self.has_stepped = true;
                }
                continue;
            }
            (saved.mailbox).extend(self.durable.stored_frames.list_messages(saved.id)?);
            if saved.key.is_some() {
                let calls = saved.links.parents.drain(..).map(|id| (saved.id, id));
                caller_indices.extend(calls.zip(0..));
            }
            let has_durations = version < 4 && !saved.timeouts.is_empty();
            for (_, deadline_us) in saved.timeouts.iter_mut().filter(|_| !has_durations) {
                *deadline_us = self.durable.uptime.restore_deadline(*deadline_us);
            }
            let stored_id = saved.part;
            let entry = self.restore_entry(step_context, saved).map_err(|error| {
                let suggestion = suggest_part_id(&self.get_program().parts, stored_id);
                create_error(format!(
                    "cannot resume a stored instance of procedure `{procedure}`: {error}; start the previous build and stop it gracefully, which drains its durable instances{suggestion}"
                ))
            })?;
            if !step_context.environment.is_checked() {
                self.record_stored_hash(entry.0, &bytes, 0);
            }
            self.frames.slots[entry.0].add_lineage(&lineage);
            self.frames.slots[entry.0].set_region_entries(region_entries);
            self.frames.slots[entry.0].wait_sequence = wait_sequence;
            let start = &mut self.frames.slots[entry.0].start_seconds;
            *start = start_seconds.min(*start);
            self.durable.last_wait_sequence = self.durable.last_wait_sequence.max(wait_sequence);
            if let Some(pending) = pending_return {
                self.verify_pending_return(&procedure, &pending)?;
                self.frames.slots[entry.0].get_extras().pending_return = Some(Box::new(pending));
            }
            // The flag is not stored.
            self.frames.slots[entry.0].needs_tombstone = true;
            self.frames.add_pending_call(entry.0);
            outdated_slots.extend(has_durations.then_some(entry.0));
            restored.push(entry);
        }
        self.restore_links(&mut restored);
        self.end_stale_suspensions();
        let is_checked = step_context.environment.is_checked();
        for slot in self.link_keyed_callers(&caller_indices) {
            if self.frames.slots[slot].wait_sequence == 0 && !is_checked {
                self.assign_wait_sequence(slot);
                outdated_slots.push(slot);
            }
        }
        Ok(outdated_slots)
    }

    /// Adds the loaded callers to their keyed instances in the order in which they joined, and returns
    /// their slots. `caller_indices` has the index of each in the list that its instance stored, if any.
    fn link_keyed_callers(
        &mut self,
        caller_indices: &BTreeMap<(FrameId, FrameId), usize>,
    ) -> Vec<usize> {
        let (entries, mut links) = (&mut self.frames, Vec::new());
        for (slot, entry) in entries.slots.iter() {
            let keyed = entry.children.iter().filter(|child| !child.is_owned);
            for keyed_slot in keyed.filter_map(|child| entries.resolve_handle(child.handle)) {
                let index = caller_indices.get(&(entries.slots[keyed_slot].id, entry.id));
                links.push(((entry.wait_sequence, index), slot, keyed_slot));
            }
        }
        links.sort_unstable();
        for &(_, slot, keyed_slot) in &links {
            let caller = entries.get_handle(slot);
            entries.slots[keyed_slot].parents.push(caller);
        }
        links.into_iter().map(|(_, slot, _)| slot).collect()
    }

    /// Sets [`Entry::wait_sequence`] of the frame at `slot`, which has just blocked.
    #[inline]
    pub(crate) fn assign_wait_sequence(&mut self, slot: usize) {
        let entry = &mut self.frames.slots[slot];
        if !entry.id.is_durable() {
            return;
        }
        entry.wait_sequence = 0;
        if entry.wait == Wait::Condition || entry.children.iter().any(|child| !child.is_owned) {
            self.durable.last_wait_sequence += 1;
            entry.wait_sequence = self.durable.last_wait_sequence;
        }
    }

    /// Encodes what `entry` references apart from its stored frame.
    pub(crate) fn encode_mailbox_and_parents(&self, entry: &Entry) -> Vec<u8> {
        let parents = SavedLinks::new(&self.frames, entry, true).parents;
        encode(&(Vec::from_iter(entry.list_mailbox().iter()), parents))
    }

    /// Links the frames that [`Self::restore_entry`] returned.
    pub(crate) fn restore_links(&mut self, restored: &mut [(usize, SavedLinks)]) {
        restored.sort_unstable_by_key(|entry| self.frames.slots[entry.0].id);
        for (slot, links) in &*restored {
            let entries = &self.frames;
            let find_handle = |id: &FrameId| {
                let index = restored
                    .binary_search_by_key(id, |entry| entries.slots[entry.0].id)
                    .ok()?;
                Some(entries.get_handle(restored[index].0))
            };
            let restore_child = |&(id, branch, is_owned): &(FrameId, u8, bool)| {
                Some(Child {
                    handle: find_handle(&id)?,
                    branch,
                    is_owned,
                    is_return_new_step: !is_owned,
                })
            };
            let parents = links.parents.iter().filter_map(find_handle).collect();
            let children = links.children.iter().filter_map(restore_child).collect();
            let entry = &mut self.frames.slots[*slot];
            (entry.parents, entry.children) = (parents, children);
        }
    }

    fn find_part(&self, saved: &SavedEntry) -> Option<&'static PartInfo> {
        let mut parts = self.get_program().list_all_parts();
        parts.find(|part| part.accepts_id(saved.part, saved.id.version))
    }

    /// Returns the frame's slot for [`Self::watch_condition`], and its links for [`Self::restore_links`].
    pub(crate) fn restore_entry(
        &mut self,
        step_context: &mut StepContext,
        saved: SavedEntry,
    ) -> io::Result<(usize, SavedLinks)> {
        let part = self.find_part(&saved).ok_or_else(|| {
            create_error("this build lacks the procedure or has another version of it")
        })?;
        let scope = EncodingScope::enter(saved.id.version);
        let frame = saved.frame.as_deref().map(part.decode).transpose()?;
        drop(scope);
        let mut entry = Entry::new(saved.id, part, frame, saved.wait);
        for (slot, duration_us) in saved.timeouts {
            let duration = Duration::from_micros(duration_us);
            entry.timeouts.push(Timeout {
                slot,
                duration,
                deadline: step_context.environment.get_deadline(duration),
            });
        }
        entry.token = saved.token;
        if !saved.mailbox.is_empty() || saved.key.is_some() {
            let extras = entry.get_extras();
            (extras.mailbox, extras.key) = (Mailbox::new(saved.mailbox), saved.key);
        }
        if let Some(index) = self
            .triggers
            .iter()
            .position(|trigger| saved.is_triggered && trigger.part.is_variant_of(part))
        {
            entry.trigger_index = Some(index as u16);
            self.triggers[index].running_count += 1;
        }
        let slot = self.frames.insert(entry);
        self.index_frame(step_context, slot);
        Ok((slot, saved.links))
    }
}
