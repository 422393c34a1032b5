//! The encoding of frames and of a whole role: stored frames, and the checker's canonical state.

use super::entry::{Entry, Links, Timeout};
use super::{Host, Surroundings};
use crate::codec::create_error;
use crate::storage::DurableFields;
use crate::{Field, FrameId, PartId, Wait, decode, encode, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{io, time::Duration};

const FRAME_FORMAT_VERSION: u8 = 1;

#[derive(BorshSerialize, BorshDeserialize)]
struct SavedEntry {
    id: FrameId,
    part: PartId,
    frame: Option<Vec<u8>>,
    wait: Wait,
    /// Slots and durations in microseconds. A resumed timeout runs for its whole duration again.
    timeouts: Vec<(u8, u64)>,
    links: Links,
    token: Option<u64>,
    is_triggered: bool,
}

impl SavedEntry {
    /// With `is_canonical`, the result omits time and arrival order.
    fn new(entry: &Entry, is_canonical: bool) -> Self {
        let mut links = entry.links.as_deref().cloned().unwrap_or_default();
        if is_canonical {
            for message in &mut links.mailbox {
                let codec = entry.part.points[usize::from(message.header.point)].codec;
                message.payload = (codec.canonicalize)(&message.payload)
                    .expect("a buffered payload decodes")
                    .into();
            }
            links.mailbox.sort_by_cached_key(encode);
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
            part: entry.part.id,
            frame,
            wait: entry.wait,
            timeouts,
            links,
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
                ..SavedEntry::new(entry, surroundings.environment.is_checked())
            };
            self.stored_frames.insert(
                entry.id,
                encode(&(FRAME_FORMAT_VERSION, entry.part.procedure.name, saved)),
            );
            self.has_stepped = true;
        }
    }

    pub(super) fn load_stored_frames(&mut self, surroundings: &mut Surroundings) -> io::Result<()> {
        for bytes in Vec::from_iter(self.stored_frames.values().cloned()) {
            let mut input = bytes.as_slice();
            let (version, procedure) = <(u8, String)>::deserialize(&mut input)?;
            if version != FRAME_FORMAT_VERSION {
                return Err(create_error(format!(
                    "stored frame has format version {version}, expected {FRAME_FORMAT_VERSION}"
                )));
            }
            self.restore_entry(surroundings, decode(input)?).map_err(|error| {
                create_error(format!(
                    "cannot resume a stored instance of procedure `{procedure}`: {error}; start the previous build and stop it gracefully, which drains its durable instances"
                ))
            })?;
        }
        Ok(())
    }

    fn restore_entry(
        &mut self,
        surroundings: &mut Surroundings,
        saved: SavedEntry,
    ) -> io::Result<usize> {
        let part = self
            .get_program()
            .parts
            .iter()
            .find(|part| part.id == saved.part);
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
        (entry.links, entry.token) = (Some(Box::new(saved.links)), saved.token);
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
        Ok(slot)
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
                    .map(|&slot| SavedEntry::new(&self.entries.slots[slot], true)),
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
        for saved in Vec::<SavedEntry>::deserialize(input)? {
            let slot = self.restore_entry(surroundings, saved)?;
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
