//! The encoding of frames and of a whole role: stored frames, and the checker's canonical state.

use super::entry::{Child, Entries, Entry, Timeout};
use super::{Host, Surroundings};
use crate::codec::create_error;
use crate::storage::DurableFields;
use crate::{Field, FrameId, Lineage, Message, PartId, Wait, decode, encode, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{io, time::Duration};

/// Version 1 lacks the lineage after the [`SavedEntry`].
const FRAME_FORMAT_VERSION: u8 = 2;

/// The callers and callees of a frame, by id. Those that have ended are omitted.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct SavedLinks {
    parents: Vec<FrameId>,
    /// The id, the branch, and whether the child is owned.
    children: Vec<(FrameId, u8, bool)>,
}

impl SavedLinks {
    fn new(entries: &Entries, entry: &Entry) -> Self {
        let find_id = |handle| Some(entries.slots[entries.resolve_handle(handle)?].id);
        let save_child =
            |child: &Child| Some((find_id(child.handle)?, child.branch, child.is_owned));
        Self {
            parents: entry.parents.iter().copied().filter_map(find_id).collect(),
            children: entry.children.iter().filter_map(save_child).collect(),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct SavedEntry {
    id: FrameId,
    part: PartId,
    frame: Option<Vec<u8>>,
    wait: Wait,
    /// Slots and durations in microseconds. A resumed timeout runs for its whole duration again.
    timeouts: Vec<(u8, u64)>,
    mailbox: Vec<Message>,
    links: SavedLinks,
    key: Option<Vec<u8>>,
    token: Option<u64>,
    is_triggered: bool,
}

impl SavedEntry {
    /// With `is_canonical`, the result omits time and arrival order.
    fn new(entries: &Entries, slot: usize, is_canonical: bool) -> Self {
        let entry = &entries.slots[slot];
        let mut mailbox = entry.list_mailbox().to_vec();
        if is_canonical {
            for message in &mut mailbox {
                let codec = entry.part.points[usize::from(message.header.point)].codec;
                message.payload = (codec.canonicalize)(&message.payload)
                    .expect("a buffered payload decodes")
                    .into();
            }
            mailbox.sort_by_cached_key(encode);
        }
        let frame = entry.frame.as_ref().map(|frame| {
            let mut bytes = Vec::new();
            frame.encode(&mut bytes);
            bytes
        });
        let get_duration_us = |timeout: &Timeout| {
            if is_canonical {
                0
            } else {
                timeout.duration.as_micros().try_into().unwrap_or(u64::MAX)
            }
        };
        let timeouts = entry
            .timeouts
            .iter()
            .map(|timeout| (timeout.slot, get_duration_us(timeout)))
            .collect();
        let is_triggered = entry.trigger_index.is_some();
        Self {
            id: entry.id,
            part: entry.part.get_wire_id(),
            frame,
            wait: entry.wait,
            timeouts,
            mailbox,
            links: SavedLinks::new(entries, entry),
            key: entry.get_key().cloned(),
            token: entry.token,
            is_triggered,
        }
    }
}

impl Host {
    /// Logs the frame at `slot` if it is durable.
    pub(super) fn store_frame(&mut self, surroundings: &Surroundings, slot: usize) {
        let entry = &self.entries.slots[slot];
        if entry.id.is_durable() {
            // The client's connection does not survive a restart.
            let saved = SavedEntry {
                token: None,
                ..SavedEntry::new(&self.entries, slot, surroundings.environment.is_checked())
            };
            let (procedure, lineage) = (entry.part.procedure.name, entry.get_lineage());
            let bytes = encode(&(FRAME_FORMAT_VERSION, procedure, saved, lineage));
            self.stored_frames.insert(entry.id, bytes);
            self.has_stepped = true;
        }
    }

    pub(super) fn load_stored_frames(&mut self, surroundings: &mut Surroundings) -> io::Result<()> {
        let mut restored = Vec::new();
        for bytes in Vec::from_iter(self.stored_frames.values().cloned()) {
            let mut input = bytes.as_slice();
            let (version, procedure) = <(u8, String)>::deserialize(&mut input)?;
            let (saved, lineage) = match version {
                1 => (decode(input)?, Lineage::UNKNOWN),
                FRAME_FORMAT_VERSION => decode(input)?,
                _ => {
                    return Err(create_error(format!(
                        "stored frame has format version {version}, expected at most {FRAME_FORMAT_VERSION}"
                    )));
                }
            };
            let entry = self.restore_entry(surroundings, saved).map_err(|error| {
                create_error(format!(
                    "cannot resume a stored instance of procedure `{procedure}`: {error}; start the previous build and stop it gracefully, which drains its durable instances"
                ))
            })?;
            self.entries.slots[entry.0].add_lineage(&lineage);
            restored.push(entry);
        }
        self.restore_links(&mut restored);
        Ok(())
    }

    /// Links the frames that [`Self::restore_entry`] returned.
    fn restore_links(&mut self, restored: &mut [(usize, SavedLinks)]) {
        restored.sort_unstable_by_key(|entry| self.entries.slots[entry.0].id);
        for (slot, links) in &*restored {
            let entries = &self.entries;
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
                })
            };
            let parents = links.parents.iter().filter_map(find_handle).collect();
            let children = links.children.iter().filter_map(restore_child).collect();
            let entry = &mut self.entries.slots[*slot];
            (entry.parents, entry.children) = (parents, children);
        }
    }

    /// Returns the frame's slot, and its links for [`Self::restore_links`].
    fn restore_entry(
        &mut self,
        surroundings: &mut Surroundings,
        saved: SavedEntry,
    ) -> io::Result<(usize, SavedLinks)> {
        let part = self
            .get_program()
            .parts
            .iter()
            .find(|part| part.list_accepted_ids().contains(&saved.part));
        let part = *part.ok_or_else(|| {
            create_error("this build lacks the procedure or has another version of it")
        })?;
        let frame = saved.frame.as_deref().map(part.decode).transpose()?;
        let mut entry = Entry::new(saved.id, part, frame, saved.wait);
        for (slot, duration_us) in saved.timeouts {
            let duration = Duration::from_micros(duration_us);
            entry.timeouts.push(Timeout {
                slot,
                duration,
                deadline: surroundings.environment.now.saturating_add(duration),
            });
        }
        entry.token = saved.token;
        if !saved.mailbox.is_empty() || saved.key.is_some() {
            let extras = entry.get_extras();
            (extras.mailbox, extras.key) = (saved.mailbox, saved.key);
        }
        if let Some(index) = self
            .triggers
            .iter()
            .position(|trigger| saved.is_triggered && trigger.part.id == part.id)
        {
            entry.trigger_index = Some(index as u16);
            self.triggers[index].running_count += 1;
        }
        let slot = self.entries.insert(entry);
        self.block_frame(surroundings, slot);
        Ok((slot, saved.links))
    }

    /// Appends the durable fields: what a restart finds.
    pub fn encode_disk(&mut self, output: &mut Vec<u8>) {
        self.split_storage()
            .1
            .visit_durable(&mut |_, field| field.encode_value(output));
    }

    /// Replaces the state with the output of [`Self::encode_disk`], or with an empty disk.
    pub fn decode_disk(&mut self, input: Option<&mut &[u8]>) -> io::Result<()> {
        self.clear_volatile_state();
        self.released.clear();
        self.reset_storage();
        (self.is_running, self.has_stepped) = (false, false);
        let mut result = Ok(());
        if let Some(input) = input {
            self.split_storage().1.visit_durable(&mut |_, field| {
                keep_first_error(&mut result, || field.decode_value(input))
            });
        }
        result
    }

    /// Appends the canonical state. Pending changes have been settled.
    pub fn encode_state(&mut self, output: &mut Vec<u8>) {
        // While the role runs, its stored frames repeat its live ones.
        let stored_frames = self
            .is_running
            .then(|| std::mem::take(&mut self.stored_frames));
        self.encode_disk(output);
        if let Some(stored_frames) = stored_frames {
            self.stored_frames = stored_frames;
        }
        encode_into(&(&self.storage, self.is_running), output);
        if !self.is_running {
            return;
        }
        self.role.state.visit_fields(&mut |_, field| {
            if let Field::Volatile(field) = field {
                field.encode_value(output);
            }
        });
        let services = &self.services;
        encode_into(
            &(
                services.nonce,
                &services.counters,
                &services.channels.next_indices,
                &services.outputs,
                &self.held,
            ),
            output,
        );
        let slots = self.entries.list_sorted_slots();
        encode_into(
            &Vec::from_iter(
                slots
                    .iter()
                    .map(|&slot| SavedEntry::new(&self.entries, slot, true)),
            ),
            output,
        );
    }

    /// Replaces the state with the output of [`Self::encode_state`].
    pub fn decode_state(
        &mut self,
        surroundings: &mut Surroundings,
        input: &mut &[u8],
    ) -> io::Result<()> {
        self.decode_disk(Some(input))?;
        (self.storage, self.is_running) = BorshDeserialize::deserialize(input)?;
        if !self.is_running {
            return Ok(());
        }
        let mut result = Ok(());
        self.role.state.visit_fields(&mut |_, field| {
            if let Field::Volatile(field) = field {
                keep_first_error(&mut result, || field.decode_value(input));
            }
        });
        result?;
        let services = &mut self.services;
        (
            services.nonce,
            services.counters,
            services.channels.next_indices,
            services.outputs,
            self.held,
        ) = BorshDeserialize::deserialize(input)?;
        let saved_entries = Vec::<SavedEntry>::deserialize(input)?.into_iter();
        let mut restored: Vec<_> = saved_entries
            .map(|saved| self.restore_entry(surroundings, saved))
            .collect::<io::Result<_>>()?;
        self.restore_links(&mut restored);
        for (slot, _) in restored {
            self.store_frame(surroundings, slot);
        }
        crate::Durable::take_changes(&mut self.stored_frames, &mut Vec::new(), None);
        (self.has_changes, self.has_stepped) = (self.storage.has_staged_changes(), false);
        Ok(())
    }

    /// Appends the name and `Debug` text of each field and frame.
    pub fn describe_state(&mut self, lines: &mut Vec<(String, String)>) {
        self.role.state.visit_fields(&mut |name, field| {
            lines.push((name.to_owned(), format!("{:?}", field.into_value())))
        });
        for status in self.list_frames() {
            let name = format!(
                "{}.{}@{:?}",
                status.part.procedure.name, status.part.name, status.id
            );
            lines.push((
                name,
                status
                    .frame
                    .map_or_else(|| "not started".to_owned(), |frame| format!("{frame:?}")),
            ));
        }
        let held_count = self.held.list_outputs().count() + self.services.outputs.len();
        if held_count > 0 {
            lines.push((
                format!("{} (held outputs)", self.get_program().role.info.name),
                held_count.to_string(),
            ));
        }
    }
}

fn keep_first_error(result: &mut io::Result<()>, run: impl FnOnce() -> io::Result<()>) {
    if result.is_ok() {
        *result = run();
    }
}
