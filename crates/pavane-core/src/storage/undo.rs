//! Returns a replicated role to its last committed record, in a time that does not depend on its size.
//!
//! Each record of a leader has an *undo record* until it is committed. Applying them from the newest
//! gives the state that a replay of the committed records gives. See journal/undo-log.md.

use super::{Coverage, DurableFields, Pass, Storage, UNLIMITED_CHUNK_BYTES};
use crate::codec::{read_slice, write_slice};
use crate::durable::is_custom_type;
use crate::{Durable, UndoMethod, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{collections::VecDeque, io};

/// A snapshot is taken again once the changes after it exceed both its own size and this.
const MIN_REDO_BYTES: usize = 4 << 10;

/// Reverts one section of changes.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
enum FieldUndo {
    /// The result of [`Durable::take_undo`].
    Inverse(Vec<u8>),
    /// The earlier length of the field's [`Image`].
    ImageLength(usize),
    /// The field's earlier [`Image`].
    Image(Image),
}

/// The logged value of a field with [`UndoMethod::Snapshot`]: one chunk, and the changes since. It is
/// empty if that value is unknown.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Image(Vec<u8>);

impl Image {
    pub fn take_snapshot(field: &dyn Durable) -> Self {
        let mut bytes = Vec::new();
        write_slice(&mut bytes, |output| {
            let is_last = field.write_chunk(&mut Vec::new(), UNLIMITED_CHUNK_BYTES, output);
            assert!(
                is_last,
                "a type with `UndoMethod::Snapshot` must fit one chunk without a `byte_limit`"
            );
        });
        Self(bytes)
    }

    fn can_append(&self, change_bytes: usize) -> bool {
        let mut changes = self.0.as_slice();
        read_slice(&mut changes)
            .is_ok_and(|chunk| changes.len() + change_bytes <= chunk.len().max(MIN_REDO_BYTES))
    }

    fn restore_field(&self, field: &mut dyn Durable) -> io::Result<()> {
        let input = &mut self.0.as_slice();
        field.begin_rebuild();
        field.apply_chunk(read_slice(input)?)?;
        while !input.is_empty() {
            field.apply_changes(read_slice(input)?, None)?;
        }
        Ok(())
    }
}

/// The fields of [`Storage`] that change when a record is written. The others change when it is committed.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct WriterState {
    coverage: Coverage,
    pass: Option<Pass>,
    phase: u8,
    logged_bytes: u64,
    pass_bytes: u64,
    #[borsh(skip)]
    pass_phased_bytes: u64,
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
struct UndoRecord {
    /// Each has the index of its field.
    sections: Vec<(usize, FieldUndo)>,
    /// Whether only a rebuild reverts the record.
    is_irreversible: bool,
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct UndoLog {
    /// Those of the uncommitted records from the oldest, each with the state before its record.
    records: VecDeque<(UndoRecord, WriterState)>,
    /// That of the sections which no record holds yet.
    next_record: UndoRecord,
    /// By field index.
    #[borsh(skip)]
    images: Vec<Image>,
    /// False in the checker, whose states omit `images`.
    #[borsh(skip)]
    can_append_to_images: bool,
}

impl UndoLog {
    /// Runs `write_section`, which takes the changes of `field`, and records how to revert them. It
    /// returns the changes, or `None` if it has logged the whole value.
    pub fn add_section<'a>(
        &mut self,
        field_index: usize,
        field: &mut dyn Durable,
        write_section: impl FnOnce(&mut dyn Durable) -> Option<&'a [u8]>,
    ) {
        let method = field.get_undo_method();
        let is_reversible = field.can_undo_changes();
        let inverse = (method == UndoMethod::Inverse).then(|| field.take_undo());
        let changes = write_section(field);
        let undo = match method {
            UndoMethod::Snapshot => self.update_image(field_index, field, changes),
            // The value that a replacement has moved out of the field is gone.
            _ => (changes.and(inverse).filter(|_| is_reversible)).map(FieldUndo::Inverse),
        };
        field.set_undo_recording(true);
        match undo {
            Some(undo) => self.next_record.sections.push((field_index, undo)),
            None => self.next_record.is_irreversible = true,
        }
    }

    fn update_image(
        &mut self,
        field_index: usize,
        field: &dyn Durable,
        changes: Option<&[u8]>,
    ) -> Option<FieldUndo> {
        let image = &mut self.images[field_index];
        let length = image.0.len();
        if let Some(changes) = changes
            && self.can_append_to_images
            && image.can_append(changes.len())
        {
            encode_into(&changes, &mut image.0);
            return Some(FieldUndo::ImageLength(length));
        }
        let previous = std::mem::replace(image, Image::take_snapshot(field));
        (length > 0).then_some(FieldUndo::Image(previous))
    }
}

/// Applies `sections`, which run from the newest to the oldest.
fn revert_field(
    field: &mut dyn Durable,
    mut image: Image,
    sections: Vec<FieldUndo>,
) -> io::Result<()> {
    let mut is_image_changed = false;
    for undo in sections {
        is_image_changed = !matches!(undo, FieldUndo::Inverse(_));
        match undo {
            FieldUndo::Inverse(bytes) => field.apply_undo(&bytes)?,
            FieldUndo::ImageLength(length) => image.0.truncate(length),
            FieldUndo::Image(previous) => image = previous,
        }
    }
    match is_image_changed {
        true => image.restore_field(field),
        false => Ok(()),
    }
}

impl Storage {
    /// Makes the later changes of `fields` reversible until their records are confirmed. The checker
    /// calls it again after it has decoded a state.
    pub fn begin_undo_log(&mut self, fields: &mut dyn DurableFields, is_checked: bool) {
        let log = self.undo_log.get_or_insert_default();
        log.can_append_to_images = !is_checked;
        // A migration has consumed the earlier values.
        log.next_record.is_irreversible |= self.routes.has_migrated();
        fields.visit_durable(&mut |_, field| {
            log.next_record.is_irreversible |= field.has_changes();
            let has_image = field.get_undo_method() == UndoMethod::Snapshot && !field.has_changes();
            let image = has_image.then(|| Image::take_snapshot(field));
            log.images.push(image.unwrap_or_default());
            field.set_undo_recording(true);
        });
    }

    /// Must follow the checker's verification of `fields`, which decodes them in place.
    pub fn resume_undo_recording(&self, fields: &mut dyn DurableFields) {
        if self.undo_log.is_some() {
            fields.visit_durable(&mut |_, field| field.set_undo_recording(true));
        }
    }

    /// Returns the argument of [`Self::seal_undo_record`] for the next record.
    pub(super) fn save_writer_state(&self) -> Option<WriterState> {
        self.undo_log.is_some().then(|| WriterState {
            coverage: self.coverage,
            pass: self.pass.clone(),
            phase: self.phase,
            logged_bytes: self.logged_bytes,
            pass_bytes: self.pass_bytes,
            pass_phased_bytes: self.retention.pass_phased_bytes,
        })
    }

    pub(super) fn seal_undo_record(&mut self, previous_state: Option<WriterState>) {
        if let Some((log, state)) = self.undo_log.as_mut().zip(previous_state) {
            let record = std::mem::take(&mut log.next_record);
            log.records.push_back((record, state));
        }
    }

    /// Notes that only a rebuild reverts the last written record.
    pub fn mark_irreversible(&mut self) {
        let last = (self.undo_log.as_mut()).and_then(|log| log.records.back_mut());
        if let Some((record, _)) = last {
            record.is_irreversible = true;
        }
    }

    /// Notes that the oldest uncommitted record is committed.
    pub fn drop_undo_record(&mut self) {
        if let Some(log) = &mut self.undo_log {
            (log.records.pop_front()).expect("each uncommitted record has an undo record");
        }
    }

    /// Reverts all pending changes and uncommitted records, and ends the undo log. If it returns
    /// false, one of them is irreversible, and the caller must reset the role.
    pub fn undo_uncommitted_changes(&mut self, fields: &mut dyn DurableFields) -> bool {
        if self.undo_log.is_some() {
            self.stage_changes(fields, |_| true);
            self.staged_sections = Vec::new();
        }
        // Without one, the role has taken no step.
        let Some(mut log) = self.undo_log.take() else {
            return true;
        };
        let (records, states): (Vec<_>, Vec<_>) = log.records.drain(..).unzip();
        let mut field_sections = Vec::from_iter(log.images.iter().map(|_| Vec::new()));
        for record in records.into_iter().chain([log.next_record]).rev() {
            if record.is_irreversible {
                return false;
            }
            for (field_index, undo) in record.sections.into_iter().rev() {
                field_sections[field_index].push(undo);
            }
        }
        // The `begin_rebuild` of a custom type may rely on a default value.
        let (mut sections, mut rebuilt_names) = (field_sections.iter(), Vec::new());
        fields.visit_durable(&mut |name, field| {
            if sections.next().is_some_and(|sections| !sections.is_empty())
                && field.get_undo_method() == UndoMethod::Snapshot
                && is_custom_type(field)
            {
                rebuilt_names.push(name);
            }
        });
        (rebuilt_names.into_iter()).for_each(|name| fields.reset_field(name));
        let mut inputs = log.images.into_iter().zip(field_sections);
        fields.visit_durable(&mut |name, field| {
            let (image, sections) = inputs.next().expect("a role has a fixed list of fields");
            field.set_undo_recording(false);
            revert_field(field, image, sections)
                .unwrap_or_else(|error| panic!("cannot undo the changes of `{name}`: {error}"));
        });
        if let Some(state) = states.into_iter().next() {
            (self.coverage, self.pass) = (state.coverage, state.pass);
            (self.logged_bytes, self.pass_bytes) = (state.logged_bytes, state.pass_bytes);
            self.retention.pass_phased_bytes = state.pass_phased_bytes;
            self.set_phase(fields, state.phase);
            self.retention.inspect_fields(fields);
        }
        true
    }
}

impl Storage {
    /// Follows a change of the list of fields, which no undo record reverts.
    pub(super) fn restart_undo_log(&mut self, fields: &mut dyn DurableFields) {
        if let Some(log) = &mut self.undo_log {
            log.next_record.is_irreversible = true;
            log.images.clear();
            self.begin_undo_log(fields, false);
        }
    }
}
