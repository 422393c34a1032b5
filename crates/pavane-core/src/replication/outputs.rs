//! The rule that nothing leaves a role until its earlier durable writes are stored.

use crate::executor::RoleExecutor;
use crate::storage::{self, DurableFields, Markers, Selection};
use crate::{DroppedEvents, Event, Output, Refusal, RefusalKind};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::collections::VecDeque;

/// The longest record of the write-ahead log.
const MAXIMUM_UNSPLIT_BYTES: usize = 2 << 30;

/// The outputs that wait for one record, or for one majority round.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct SealedBatch {
    outputs: Vec<Output>,
    markers: Option<Markers>,
    /// Whether further fragments of the record follow.
    is_partial: bool,
    /// The offset of the record in the write-ahead log.
    offset: u64,
    /// The least offset that the fields still read once the record is stored.
    retained_offset: Option<u64>,
    backlog_bytes: usize,
    /// Whether the record may end a durable frame or message.
    #[borsh(skip)]
    has_instance_changes: bool,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct HeldOutputs {
    sealed: VecDeque<SealedBatch>,
    /// The payload bytes accepted since the last batch, and in all unreleased batches.
    unsealed_bytes: usize,
    sealed_bytes: usize,
    retained_offset: Option<u64>,
    /// The entries of a split record that the log has not taken. Each has a sealed batch.
    #[borsh(skip)]
    fragments: VecDeque<Bytes>,
    /// The offset in the write-ahead log at which the last split record begins.
    #[borsh(skip)]
    split_offset: Option<u64>,
    #[borsh(skip)]
    pub released_count: u64,
}

impl HeldOutputs {
    pub fn add_backlog_bytes(&mut self, byte_count: usize) {
        self.unsealed_bytes += byte_count;
    }

    pub fn get_backlog_bytes(&self) -> usize {
        self.unsealed_bytes + self.sealed_bytes
    }

    /// Returns the number of the next batch. It is stored once `released_count` exceeds that.
    pub fn count_batches(&self) -> u64 {
        self.released_count + self.sealed.len() as u64
    }

    pub fn has_instance_changes(&self) -> bool {
        self.sealed.iter().any(|batch| batch.has_instance_changes)
    }

    pub fn list_outputs(&self) -> impl Iterator<Item = &Output> {
        self.sealed.iter().flat_map(|batch| &batch.outputs)
    }
}

impl RoleExecutor {
    pub fn has_unsealed_outputs(&self) -> bool {
        !self.services.outputs.is_empty()
    }

    /// Forgets the bytes of the inputs that have caused no change and no output. No batch would release them.
    pub(crate) fn clear_idle_backlog(&mut self) {
        if !self.log.has_changes && !self.has_unsealed_outputs() {
            self.log.held.unsealed_bytes = 0;
        }
    }

    pub fn has_fragments(&self) -> bool {
        !self.log.held.fragments.is_empty()
    }

    /// Returns the next entry of a split record, which must precede any further batch.
    pub fn take_fragment(&mut self) -> Option<Bytes> {
        self.log.held.fragments.pop_front()
    }

    /// Like [`Self::write_record`], for a replicated role. If the record is too long for one entry,
    /// it returns the first fragment, and the outputs wait for the last.
    pub fn write_entry(&mut self, capacity: usize) -> Bytes {
        let (byte_limit, mut record) = (
            self.log.storage.get_entry_limit(),
            Vec::with_capacity(capacity),
        );
        self.write_record(&mut record, None, 0);
        if record.len() <= byte_limit {
            return record.into();
        }
        self.split_last_batch(&record);
        self.take_fragment().expect("a record is not empty")
    }

    /// Like [`Self::write_entry`], for a role on the write-ahead log, in which `output` begins at `offset`.
    /// While fragments remain, it appends the next one instead.
    pub fn write_local_record(&mut self, output: &mut Vec<u8>, offset: u64, foreign_bytes: usize) {
        if !self.has_fragments() {
            let (byte_limit, start) = (self.log.storage.get_entry_limit(), output.len());
            let mut changed_names = Vec::new();
            (self.role.state).visit_selected(Selection::Changed, &mut |_, name, field| {
                changed_names.extend(field.has_changes().then_some(name))
            });
            self.write_record(output, Some(offset), foreign_bytes);
            if output.len() - start <= byte_limit {
                return;
            } else if self.has_spilled_payloads(&changed_names) {
                assert!(
                    output.len() <= MAXIMUM_UNSPLIT_BYTES,
                    "a migration or step changes {} bytes of {changed_names:?}, but one that changes a `SpillSequence` is limited to 2 GiB; none of it is stored, so start a build that keeps both fields, and move the payloads in several steps",
                    output.len() - start
                );
                return;
            }
            self.split_last_batch(&output[start..]);
            self.log.held.split_offset = Some(offset);
            output.truncate(start);
            output.shrink_to_fit();
        }
        let index = self.log.held.sealed.len() - self.log.held.fragments.len();
        self.log.held.sealed[index].offset = offset;
        output.extend_from_slice(&self.take_fragment().expect("a record is not empty"));
    }

    /// Returns whether one of the fields `names` addresses payloads by their offsets, which a split would change.
    fn has_spilled_payloads(&mut self, names: &[&str]) -> bool {
        let mut is_found = false;
        self.role.state.visit_durable(&mut |name, field| {
            is_found |= names.contains(&name) && field.get_retained_offset().is_some()
        });
        is_found
    }

    /// Replaces the last sealed batch, which has `record`, with one batch for each fragment.
    fn split_last_batch(&mut self, record: &[u8]) {
        // A later leader may commit the remaining fragments, and this node has not applied the first.
        self.log.storage.mark_irreversible();
        let held = &mut self.log.held;
        held.fragments = storage::split_record(record);
        let mut batch = held.sealed.pop_back().expect("the record has a batch");
        let (mut first_markers, last_markers) = batch.markers.map(Markers::split).unzip();
        batch.markers = last_markers;
        // Until the last fragment, a recovery needs the payloads of the earlier state.
        let earlier_offsets = held.sealed.iter().filter_map(|batch| batch.retained_offset);
        let retained_offset = earlier_offsets.chain(held.retained_offset).min();
        held.sealed
            .extend((1..held.fragments.len()).map(|_| SealedBatch {
                markers: first_markers.take(),
                is_partial: true,
                retained_offset,
                ..Default::default()
            }));
        held.sealed.push_back(batch);
    }

    /// Makes the later changes of a role on a replicated log reversible until they are committed.
    pub(crate) fn begin_undo_log(&mut self, is_checked: bool) {
        if self.log.is_replicated {
            let (storage, mut fields) = self.split_storage();
            storage.begin_undo_log(&mut fields, is_checked);
        } else if is_checked {
            self.enable_undo_verification();
        }
    }

    /// A replicated role that the checker runs without its log has an undo log on a cluster.
    fn enable_undo_verification(&mut self) {
        if !self.log.is_replicated && self.get_program().role.is_replicated {
            self.role.state.enable_undo_verification();
        }
    }

    /// Must follow each step. The checker verifies the changes of one step at a time, so a record
    /// of a custom type holds those of several only if the type permits it.
    #[inline]
    pub(crate) fn stage_unbatched_changes(&mut self) {
        let is_encoded =
            self.durable.suspended.shared.encodes_each_step.get() && self.is_attributed();
        if self.role.state.is_restricted {
            self.restrict_changes();
        }
        if is_encoded || self.role.state.has_unbatched_fields {
            let (storage, mut fields) = self.split_storage();
            match is_encoded {
                true => storage.stage_changes(&mut fields, |field| !field.needs_offset()),
                false => storage.stage_changes(&mut fields, crate::durable::is_unbatched),
            }
            self.log.has_changes |= self.log.storage.has_staged_changes();
        }
    }

    /// Discards what the step has written to fields that the role's version does not store.
    #[inline(never)]
    fn restrict_changes(&mut self) {
        self.role.state.discard_absent_changes();
        let (storage, mut fields) = self.split_storage();
        storage.stage_changes(&mut fields, |_| {
            crate::version::EncodingScope::is_restricted()
        });
        self.log.has_changes |= self.log.storage.has_staged_changes();
    }

    /// Returns the fields of a stopped role to their committed state. Returns false if that takes a rebuild.
    pub fn undo_uncommitted_changes(&mut self) -> bool {
        self.durable.stored_frames.discard_mailbox_changes();
        (self.log.has_changes, self.has_stepped) = (false, false);
        let (storage, mut fields) = self.split_storage();
        storage.undo_uncommitted_changes(&mut fields)
    }

    /// See `Storage::force_checkpoint`.
    pub fn force_checkpoint(&mut self, position: u64) {
        self.log.has_changes |= self.log.storage.force_checkpoint(position);
    }

    /// Returns the least offset of a spilled payload, as of the last synced record.
    pub fn get_payload_offset(&self) -> Option<u64> {
        self.log.held.retained_offset
    }

    pub fn is_pass_due(&mut self) -> bool {
        let settings = self.settings;
        let (storage, mut fields) = self.split_storage();
        storage.is_pass_due(&mut fields, &settings)
    }

    /// Appends a record with the pending changes to `output`, and holds the outputs so far for it.
    pub fn write_record(
        &mut self,
        output: &mut Vec<u8>,
        offset: Option<u64>,
        foreign_bytes: usize,
    ) {
        let (settings, start) = (self.settings, output.len());
        self.durable.stored_frames.update_messages(&self.frames);
        self.durable
            .uptime
            .record_time(!self.durable.stored_frames.is_empty());
        let has_instance_changes = self.has_instance_changes();
        self.durable.suspended.shared.is_writing_record.set(true);
        let (storage, mut fields) = self.split_storage();
        let markers =
            Some(storage.write_record(&mut fields, &settings, output, offset, foreign_bytes));
        // A replicated role has no offsets in the write-ahead log.
        let retained_offset = offset.and_then(|_| fields.summarize_fields().retained_offset);
        self.durable.suspended.shared.is_writing_record.set(false);
        self.log.has_changes = false;
        self.note_stored_responders(&output[start..]);
        self.seal_batch(SealedBatch {
            markers,
            offset: offset.unwrap_or(0),
            has_instance_changes,
            retained_offset,
            ..Default::default()
        });
    }

    /// Holds the outputs so far for a round without a record.
    pub fn seal_outputs(&mut self) {
        self.seal_batch(SealedBatch::default());
    }

    fn seal_batch(&mut self, batch: SealedBatch) {
        let capacity = self.services.outputs.len();
        let outputs = std::mem::replace(&mut self.services.outputs, Vec::with_capacity(capacity));
        let backlog_bytes = std::mem::take(&mut self.log.held.unsealed_bytes);
        self.log.held.sealed_bytes += backlog_bytes;
        self.log.held.sealed.push_back(SealedBatch {
            outputs,
            backlog_bytes,
            ..batch
        });
    }

    /// Releases the oldest batch, whose record is stored at `position`.
    pub fn release_oldest(&mut self, position: u64) {
        let batch = self
            .log
            .held
            .sealed
            .pop_front()
            .expect("a batch was taken before it is committed");
        if let Some(markers) = batch.markers {
            self.log.storage.confirm_record(markers, position);
            self.log.has_changes |= self.log.storage.is_pass_forced;
            self.log.held.retained_offset = batch.retained_offset;
            if !batch.is_partial {
                self.log.storage.drop_undo_record();
            }
        }
        self.log.held.sealed_bytes -= batch.backlog_bytes;
        self.log.held.released_count += 1;
        if self.log.released.is_empty() {
            self.log.released = batch.outputs.into();
        } else {
            self.log.released.extend(batch.outputs);
        }
    }

    /// Releases the batches of a role on the write-ahead log whose records end at or before `end_offset`.
    pub fn handle_synced(&mut self, end_offset: u64) {
        while let Some(batch) = self
            .log
            .held
            .sealed
            .front()
            .filter(|batch| batch.offset < end_offset)
            && self.log.held.sealed.len() > self.log.held.fragments.len()
        {
            self.release_oldest(batch.offset);
        }
        (self.role.state).visit_selected(Selection::Active, &mut |_, _, field| {
            field.handle_synced(end_offset)
        });
    }

    /// Lets the outputs of a role on the write-ahead log without pending changes follow its last record.
    pub fn forward_outputs(&mut self) {
        self.note_changes();
        if self.log.has_changes {
            return;
        }
        self.log.held.unsealed_bytes = 0;
        match self.log.held.sealed.back_mut() {
            Some(batch) => batch.outputs.append(&mut self.services.outputs),
            None if self.services.outputs.is_empty() => {}
            None if self.log.released.is_empty() => {
                // The two buffers are swapped, so no output is copied.
                let outputs = std::mem::take(&mut self.services.outputs);
                self.services.outputs =
                    std::mem::replace(&mut self.log.released, outputs.into()).into();
            }
            None => self.log.released.extend(self.services.outputs.drain(..)),
        }
    }

    /// Takes the pending changes out of the fields, so that the state can be encoded. They are kept
    /// for the next record if the role is replicated, and otherwise count as synced and go to `records`.
    pub fn settle_changes(&mut self, is_replicated: bool, records: Option<&mut Vec<bytes::Bytes>>) {
        self.note_changes();
        if self.log.has_changes {
            self.durable.stored_frames.update_messages(&self.frames);
            let (storage, mut fields) = self.split_storage();
            storage.stage_changes(&mut fields, |_| true);
        }
        if !self.decoded.is_current {
            self.role.state.verify_fields();
            let (storage, mut fields) = self.split_storage();
            storage.resume_undo_recording(&mut fields);
            self.enable_undo_verification();
        }
        if !is_replicated {
            self.log.storage.discard_staged_changes(records);
            self.log.has_changes = false;
            self.forward_outputs();
        }
    }

    /// Notes which part of the write-ahead log the recovered fields read.
    pub fn finish_recovery(&mut self) {
        // A migration may move a value with spilled payloads into a field.
        let retired_offset = self.log.storage.get_retired_offset();
        let offset = self.role.state.summarize_fields().retained_offset;
        self.log.held.retained_offset = offset.into_iter().chain(retired_offset).min();
    }

    /// Returns the least offset in the write-ahead log that a recovery of this role needs.
    pub fn get_retained_offset(&self) -> Option<u64> {
        let written_count = self.log.held.sealed.len() - self.log.held.fragments.len();
        let first_unsynced = self
            .log
            .held
            .sealed
            .front()
            .filter(|_| written_count > 0)
            .map(|batch| batch.offset);
        // The record in fragments may be the role's first.
        let checkpoint_position = self
            .log
            .storage
            .get_checkpoint_position()
            .or(self.log.held.split_offset);
        [
            checkpoint_position,
            self.log.held.retained_offset,
            first_unsynced,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Counts the events that wait for a sync or a commit.
    pub fn count_held_events(&self) -> u64 {
        let outputs = self.log.held.list_outputs().chain(&self.services.outputs);
        outputs
            .filter(|output| matches!(output, Output::Event(_)))
            .count() as u64
    }

    /// Tells the application of a role that stops how many events it will not get.
    fn report_held_events(&mut self) {
        let count = self.count_held_events();
        // Only a node has a schema. The checker's monitors see only the events of the protocol.
        if count > 0 && self.role.state.schema.is_some() {
            self.log.released.push_back(Output::Event(Event {
                type_name: std::any::type_name::<DroppedEvents>().into(),
                payload: crate::encode(&DroppedEvents { count }).into(),
            }));
        }
    }

    /// Tells the clients of a role that stops that their requests have an unknown outcome.
    pub(crate) fn refuse_held_requests(&mut self) {
        self.report_held_events();
        let held_tokens = self
            .log
            .held
            .list_outputs()
            .chain(&self.services.outputs)
            .flat_map(|output| match output {
                Output::Response { token, .. } => vec![*token],
                Output::Responses(batch) => {
                    Vec::from_iter(batch.iter_responses().map(|response| response.0))
                }
                _ => Vec::new(),
            });
        let deferred_requests = self.services.deferred.list_requests();
        let mut tokens: Vec<_> = held_tokens
            .chain(deferred_requests.iter().map(|request| request.2))
            .chain(self.frames.slots.iter().filter_map(|pair| pair.1.token))
            .collect();
        tokens.sort_unstable();
        let refusal = Refusal::new(
            RefusalKind::Unknown,
            "this node stopped leading before the request was committed",
        );
        self.log
            .released
            .extend(tokens.into_iter().map(|token| Output::Response {
                token,
                result: Err(refusal.clone()),
            }));
    }
}
