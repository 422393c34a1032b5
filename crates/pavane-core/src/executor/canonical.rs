//! The canonical encoding of a whole role, and its description, for the checker.

use super::{RoleExecutor, StepContext};
use crate::durable_execution::state::SavedEntry;
use crate::environment::Environment;
use crate::frames::awaited_groups::AwaitedGroups;
use crate::responder::DeferredRequests;
use crate::storage::DurableFields;
use crate::{Field, FrameId, PartId, TriggerKind, encode_into};
use borsh::BorshDeserialize;
use std::{io, time::Duration};

fn keep_first_error(result: &mut io::Result<()>, run: impl FnOnce() -> io::Result<()>) {
    if result.is_ok() {
        *result = run();
    }
}

/// The last input of [`RoleExecutor::decode_state`]. Most steps run in one role of a node, so the others need
/// neither a verification nor another decoding.
#[derive(Default)]
pub(crate) struct DecodedState {
    /// Empty if the decoding ran local code, whose result can depend on the port.
    bytes: Vec<u8>,
    /// Whether the host has had no input since.
    pub is_current: bool,
}

impl RoleExecutor {
    /// Must precede every input to this host, and every change through its port.
    #[inline]
    pub fn invalidate_decoded_state(&mut self) {
        self.decoded.is_current = false;
    }

    /// Gives the id of the last instance of `part` to the next one too.
    pub fn release_instance_id(&mut self, part: crate::PartId) {
        self.services.counters.retain_mut(|(id, counter)| {
            *counter -= u64::from(*id == part);
            *counter > 0
        });
    }

    /// Whether the host has had no input since [`Self::decode_state`].
    pub fn is_decoded_state_current(&self) -> bool {
        self.decoded.is_current
    }

    /// Evaluates the conditions that [`Self::verify_notifications`] tests.
    pub fn evaluate_indexed_waits(&mut self, step_context: &mut StepContext) {
        for (slot, ..) in self.services.waiters.list_indexed_waits() {
            self.evaluate_condition(step_context, slot);
        }
    }

    /// Whether an instance has the current boot nonce in its id.
    pub fn has_started_instance(&self) -> bool {
        !self.services.counters.is_empty()
    }

    /// Sets the number of the next instance of the trigger at `index`, and returns the previous one.
    pub fn replace_instance_number(&mut self, index: usize, number: u64) -> u64 {
        let part = self.triggers[index].part.id;
        self.invalidate_decoded_state();
        let counters = &mut self.services.counters;
        let index = counters.partition_point(|entry| entry.0 < part);
        let has_entry = counters.get(index).is_some_and(|entry| entry.0 == part);
        let previous = has_entry.then(|| counters.remove(index).1);
        counters.splice(index..index, (number > 0).then_some((part, number)));
        previous.unwrap_or(0)
    }

    /// See [`CheckedNode::list_armed_timeouts`](crate::CheckedNode::list_armed_timeouts).
    pub fn list_armed_timeouts(&self) -> impl Iterator<Item = (FrameId, u8, Duration)> {
        self.frames.slots.iter().flat_map(|(_, entry)| {
            (entry.timeouts.iter()).map(|timeout| (entry.id, timeout.slot, timeout.duration))
        })
    }

    /// Appends to `timers` what [`CheckedNode::list_armed_timers`](crate::CheckedNode::list_armed_timers) returns for this role.
    pub fn list_armed_timers(&mut self, timers: &mut Vec<(PartId, Vec<u8>)>) {
        for trigger in self.triggers.iter().filter(|_| self.is_running) {
            if let TriggerKind::Timer(get_source) = trigger.info.kind {
                let keys = get_source(self.role.get_role(trigger.part)).list_keys(usize::MAX);
                timers.extend(keys.into_iter().map(|key| (trigger.part.id, key)));
            }
        }
    }

    pub fn list_unacknowledged_messages(&self) -> impl Iterator<Item = &crate::Message> {
        self.services.channels.list_in_flight()
    }

    /// Appends the durable fields: what a restart finds.
    pub fn encode_disk(&mut self, output: &mut Vec<u8>) {
        self.split_storage()
            .1
            .visit_durable(&mut |_, field| field.encode_value(output));
    }

    /// Replaces the state with the output of [`Self::encode_disk`], or with an empty disk.
    pub fn decode_disk(&mut self, input: Option<&mut &[u8]>) -> io::Result<()> {
        self.invalidate_decoded_state();
        self.clear_volatile_state();
        self.durable.collector = Default::default();
        self.log.released.clear();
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
    pub fn encode_state(&mut self, environment: &Environment, output: &mut Vec<u8>) {
        // While the role runs, its stored frames repeat its live ones.
        let stored_frames = self
            .is_running
            .then(|| std::mem::take(&mut self.durable.stored_frames));
        self.encode_disk(output);
        if let Some(stored_frames) = stored_frames {
            self.durable.stored_frames = stored_frames;
        }
        encode_into(&(&self.log.storage, self.is_running), output);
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
                &self.log.held,
            ),
            output,
        );
        services.deferred.encode_state(output);
        let slots = self.frames.list_sorted_slots();
        encode_into(
            &Vec::from_iter(slots.iter().map(|&slot| {
                SavedEntry::new(&self.frames, slot, true)
                    .add_durations(&self.frames.slots[slot], environment)
            })),
            output,
        );
        for &slot in &slots {
            let entry = &self.frames.slots[slot];
            encode_into(&entry.permits, output);
            if environment.fidelity.has_awaited_groups {
                entry.awaited_groups.encode_state(output);
            }
            if environment.fidelity.has_region_entries && entry.id.is_durable() {
                encode_into(entry.list_region_entries(), output);
            }
        }
        if environment.has_channels() {
            encode_into(
                &(&services.channels.windows, &self.durable.collector),
                output,
            );
            for entry in slots.iter().map(|&slot| &self.frames.slots[slot]) {
                encode_into(&(entry.get_lineage(), entry.needs_tombstone), output);
            }
        }
    }

    /// Replaces the state with the output of [`Self::encode_state`].
    pub fn decode_state(
        &mut self,
        step_context: &mut StepContext,
        input: &mut &[u8],
    ) -> io::Result<()> {
        let (start, DecodedState { bytes, is_current }) = (*input, &self.decoded);
        if *is_current
            && !bytes.is_empty()
            && let Some(rest) = start.strip_prefix(bytes.as_slice())
        {
            // A paused role refuses a request without an input.
            self.log.released.clear();
            *input = rest;
            return Ok(());
        }
        self.decode_disk(Some(input))?;
        self.role.state.take_access_flag();
        self.decode_volatile_state(step_context, input)?;
        self.decoded.bytes.clear();
        if !self.role.state.take_access_flag() && self.services.waiters.yielded.is_empty() {
            (self.decoded.bytes).extend_from_slice(&start[..start.len() - input.len()]);
        }
        self.decoded.is_current = true;
        Ok(())
    }

    fn decode_volatile_state(
        &mut self,
        step_context: &mut StepContext,
        input: &mut &[u8],
    ) -> io::Result<()> {
        (self.log.storage, self.is_running) = BorshDeserialize::deserialize(input)?;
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
            self.log.held,
        ) = BorshDeserialize::deserialize(input)?;
        services.credits = Default::default();
        services.deferred = DeferredRequests::decode_state(input, &mut services.credits)?;
        let saved_entries = Vec::<SavedEntry>::deserialize(input)?.into_iter();
        let mut restored: Vec<_> = saved_entries
            .map(|saved| self.restore_entry(step_context, saved))
            .collect::<io::Result<_>>()?;
        for &(slot, _) in &restored {
            let permits = BorshDeserialize::deserialize(input)?;
            self.services.credits.restore_permits(&permits);
            self.frames.slots[slot].permits = permits;
            if step_context.environment.fidelity.has_awaited_groups {
                self.frames.slots[slot].awaited_groups = AwaitedGroups::decode_state(input)?;
            }
            let entry = &mut self.frames.slots[slot];
            if step_context.environment.fidelity.has_region_entries && entry.id.is_durable() {
                entry.set_region_entries(BorshDeserialize::deserialize(input)?);
            }
        }
        for &(slot, _) in &restored {
            self.watch_condition(step_context, slot);
        }
        if step_context.environment.has_channels() {
            (self.services.channels.windows, self.durable.collector) =
                BorshDeserialize::deserialize(input)?;
            for &(slot, _) in &restored {
                let entry = &mut self.frames.slots[slot];
                entry.add_lineage(&BorshDeserialize::deserialize(input)?);
                entry.needs_tombstone = bool::deserialize(input)?;
                self.frames.add_pending_call(slot);
            }
        }
        self.restore_links(&mut restored);
        for (slot, _) in restored {
            self.store_frame(step_context, slot);
        }
        self.durable.stored_frames.update_messages(&self.frames);
        (self.durable.stored_frames)
            .visit_durable(&mut |_, table| table.take_changes(&mut Vec::new(), None));
        self.begin_undo_log(true);
        self.log.has_changes =
            self.log.storage.has_staged_changes() || self.log.storage.is_pass_forced;
        self.has_stepped = false;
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
        let held_count = self.log.held.list_outputs().count() + self.services.outputs.len();
        if held_count > 0 {
            lines.push((
                format!("{} (held outputs)", self.get_program().role.info.name),
                held_count.to_string(),
            ));
        }
    }
}
