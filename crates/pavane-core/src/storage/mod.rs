//! The stored form of one role: records of changes, interleaved with checkpoint passes.
//!
//! A record is a version byte followed by sections. It becomes part of the node's write-ahead log,
//! or an entry of the group's log if the role is replicated. Its *position* is its offset or index.

mod application;
mod forced;
mod fragments;
mod instance;
mod migration_check;
mod migration_limits;
mod replay;
mod resumption;
mod retention;
mod routes;
mod summary;
#[cfg(test)]
mod tests;
mod undo;
mod verification;
mod versions;

pub(crate) use fragments::{PartialRecord, split_record};
pub(crate) use instance::RoleInstance;
pub use summary::FieldScan;
pub(crate) use summary::{FieldSummary, Selection};

use crate::codec::{create_error, read_slice, write_slice};
use crate::schema::{Mismatch, RoleSchema};
use crate::settings::Settings;
use crate::{ClusterVersion, Durable, PHASE_COUNT, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::{collections::VecDeque, io, rc::Rc, time::Duration};
use versions::StagedSchemas;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Version 2 adds [`Section::PhaseBegin`], and version 3 the sections after it. Version 4 extends
/// [`Section::Schemas`], the tables of the node and the changes of a [`crate::Logged`], and adds
/// [`Section::Fragment`]. Version 5 adds the build of the stored frames, and the deltas of a `Logged`.
/// Version 6 tells apart the types of one name in a schema. Version 7 adds
/// [`Section::VersionedSchemas`], and the cluster version in the addresses of frames.
///
/// This lists the format that is written for each value of [`ClusterVersion::pavane`], from 1. A release that
/// changes the format adds an element, so that its nodes write the earlier one until the cluster is finalized.
const FORMAT_VERSIONS: [u8; ClusterVersion::PAVANE_NUMBER as usize] = [7];
/// The latest format that this build reads.
const FORMAT_VERSION: u8 = FORMAT_VERSIONS[FORMAT_VERSIONS.len() - 1];
const MAXIMUM_CHUNK_BYTES: usize = 4 << 20;
/// The `byte_limit` of a chunk with a whole value. Adding it to a length does not overflow.
const UNLIMITED_CHUNK_BYTES: usize = usize::MAX / 2;
/// A pass that frees nothing still shortens recovery. It follows changes of this many times its size.
const PINNED_PASS_FACTOR: u64 = 64;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Section {
    /// The role had no stored data before this point.
    Genesis,
    /// Followed by a field name and its changes.
    Changes,
    /// Followed by the names of the fields that the pass writes.
    PassBegin,
    /// Followed by a field name and a chunk.
    Chunk,
    PassEnd,
    /// Begins a phased pass. Followed by the names of the fields, and its phase.
    PhaseBegin,
    /// Followed by a field name, and one chunk with the whole value that has replaced the field's.
    Replacement,
    /// Followed by the types of the fields. It precedes each pass, and the first changes with other
    /// types or another cluster version.
    Schemas,
    /// Followed by a hash of the order of the fields, and by the [`Pass`] that the next record continues.
    Progress,
    /// The only section of its record. Followed by an offset in a longer record, the length of that
    /// record, and its bytes from the offset.
    Fragment,
    /// Replaces [`Self::Schemas`] after the initial cluster version. Followed by the version, and the same contents.
    VersionedSchemas,
}

/// Takes the index of a field among the visited ones, its name, and its value.
pub(crate) type IndexedVisitor<'a> = dyn FnMut(usize, &'static str, &mut dyn Durable) + 'a;

/// The durable fields of a role.
pub(crate) trait DurableFields {
    fn visit_durable(&mut self, visit: &mut dyn FnMut(&'static str, &mut dyn Durable));
    /// Returns every field to its value on an empty disk.
    fn reset_fields(&mut self);

    /// Returns the types of the fields, unless all records have those of this build.
    fn get_schema(&self) -> Option<&Rc<RoleSchema>> {
        None
    }

    /// Returns the cluster version of [`Self::get_schema`].
    fn get_version(&self) -> ClusterVersion {
        ClusterVersion::INITIAL
    }

    /// Returns the latest cluster version that this build supports.
    fn get_build_version(&self) -> ClusterVersion {
        ClusterVersion::INITIAL
    }

    /// Selects the fields and the schema of `version`.
    fn set_version(&mut self, _version: ClusterVersion) {}

    /// Like `reset_fields`, for one field of the schema.
    fn reset_field(&mut self, _name: &str) {}

    /// Like `visit_durable`, with the index of each field. It may omit those outside `selection`.
    fn visit_selected(&mut self, _selection: Selection, visit: &mut IndexedVisitor) {
        let mut indices = 0..;
        self.visit_durable(&mut |name, field| {
            visit(indices.next().unwrap_or_default(), name, field)
        });
    }

    fn has_changes(&mut self) -> bool {
        let mut has_changes = false;
        self.visit_selected(Selection::Changed, &mut |_, _, field| {
            has_changes |= field.has_changes()
        });
        has_changes
    }

    fn summarize_fields(&mut self) -> FieldSummary {
        let mut summary = FieldSummary::default();
        self.visit_durable(&mut |_, field| summary.add_field(field));
        summary
    }
}

/// How much of the role's state the records applied so far have restored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Coverage {
    /// No record was seen.
    #[default]
    Empty,
    /// The records so far precede the first retained pass.
    Skipping,
    Rebuilding,
    Complete,
}

/// The bounds of passes in one record.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Markers {
    has_begin: bool,
    has_end: bool,
    is_phased: bool,
    /// Whether the record continues a forced checkpoint.
    is_forced: bool,
    /// Whether it is the first with the types of this build.
    has_new_types: bool,
}

impl Markers {
    /// Returns the markers of the first and of the last fragment of the record.
    pub fn split(self) -> (Self, Self) {
        let (has_begin, has_end, is_forced, has_new_types) = (false, false, false, false);
        (
            Self {
                has_end,
                is_forced,
                has_new_types,
                ..self
            },
            Self { has_begin, ..self },
        )
    }
}

/// The progress of the pass that is being written.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Pass {
    field_index: usize,
    cursor: Vec<u8>,
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Storage {
    coverage: Coverage,
    pass: Option<Pass>,
    /// Whether the next record continues a forced checkpoint.
    pub is_pass_forced: bool,
    /// The least position at which that checkpoint begins.
    forced_position: Option<u64>,
    /// The position of the latest stored start of a pass.
    begin_position: u64,
    /// Whether that pass is phased. Its writer reads it too, if another node ends the pass.
    is_pass_phased: bool,
    /// The phase of the current or next phased pass.
    phase: u8,
    /// The starts of the latest consecutive phased passes that are stored whole.
    phased_positions: VecDeque<u64>,
    /// The position from which the stored records rebuild the role.
    checkpoint_position: Option<u64>,
    /// The bytes, other than chunks, that were logged since the latest start of a pass.
    logged_bytes: u64,
    /// The bytes of the chunks of the latest pass.
    pass_bytes: u64,
    /// Sections that were taken from the fields and belong to the next record.
    staged_sections: Vec<u8>,
    #[borsh(skip)]
    staged_schemas: StagedSchemas,
    /// Present while the role runs on a replicated log.
    undo_log: Option<undo::UndoLog>,
    #[borsh(skip)]
    pub retention: retention::Retention,
    #[borsh(skip)]
    routes: routes::Routes,
    #[borsh(skip)]
    partial_record: fragments::PartialRecord,
    #[borsh(skip)]
    kept_records: Vec<replay::KeptRecord>,
    /// The bytes of all applied records, which bound the size of the fields.
    #[borsh(skip)]
    applied_bytes: u64,
    /// The longest time that migrations have taken on this node. It outlasts a reset of the role.
    #[borsh(skip)]
    pub measured_migration_time: Duration,
    /// Why records were last skipped.
    #[borsh(skip)]
    schema_error: Option<String>,
}

impl Storage {
    pub fn get_checkpoint_position(&self) -> Option<u64> {
        self.checkpoint_position
    }

    pub fn is_empty(&self) -> bool {
        self.coverage == Coverage::Empty
    }

    /// Whether no record is known to be missing. [`Self::open_fields`] then either finds the role's
    /// whole state in the fields, or says why this build cannot read it.
    pub fn is_whole(&self) -> bool {
        matches!(self.coverage, Coverage::Empty | Coverage::Complete) || self.schema_error.is_some()
    }

    /// Returns the difference for which this build cannot open the records so far.
    pub fn get_schema_error(&self) -> Option<&str> {
        self.schema_error
            .as_deref()
            .filter(|_| self.coverage != Coverage::Complete)
    }

    /// Runs the migrations of a role that starts. Returns whether a record must follow, with their
    /// changes, with the first schema of the data, or with values that depend on an attribute.
    /// `create_state` returns the role on an empty disk.
    pub fn open_fields(
        &mut self,
        instance: &mut RoleInstance,
        create_state: &dyn Fn() -> Box<dyn crate::RoleState>,
    ) -> io::Result<bool> {
        (self.partial_record, self.kept_records) = Default::default();
        match self.get_schema_error() {
            Some(error) => Err(create_error(error)),
            None => Ok(self.run_migrations(instance, create_state)?
                || self.routes.is_assumed()
                || self.routes.has_legacy_types()
                || self.routes.has_declared_decisions()),
        }
    }

    /// Visits the fields that [`Self::open_fields`] would pass to migrations.
    pub fn visit_retired_fields(&mut self, visit: &mut dyn FnMut(&'static str, &mut dyn Durable)) {
        self.routes.visit_retired_fields(visit);
    }

    /// Returns the least offset in the write-ahead log that a field of an earlier build may still read.
    pub fn get_retired_offset(&mut self) -> Option<u64> {
        let mut offsets = Vec::new();
        (self.routes).visit_retired_values(|value| offsets.extend(value.get_retained_offset()));
        offsets.into_iter().min()
    }

    pub fn has_staged_changes(&self) -> bool {
        !self.staged_sections.is_empty()
    }

    /// Moves the pending changes out of the fields that satisfy `is_selected`, whose encoding does not include them.
    pub fn stage_changes(
        &mut self,
        fields: &mut dyn DurableFields,
        is_selected: fn(&mut dyn Durable) -> bool,
    ) {
        write_changes(
            fields,
            is_selected,
            self.undo_log.as_mut(),
            &mut self.staged_sections,
            None,
        );
    }

    /// Discards the staged changes, after adding them to `records` as one record.
    pub fn discard_staged_changes(&mut self, records: Option<&mut Vec<Bytes>>) {
        if let Some(records) = records.filter(|_| self.has_staged_changes()) {
            records.push(
                [&[FORMAT_VERSION], &self.staged_sections[..]]
                    .concat()
                    .into(),
            );
        }
        self.staged_sections.clear();
    }

    /// Counts bytes that make the log longer without changing this role.
    pub fn count_logged_bytes(&mut self, byte_count: usize, settings: &Settings) {
        // Without passes the counter would only distinguish equivalent states in the checker.
        if settings.checkpoint_bytes != u64::MAX {
            self.logged_bytes += byte_count as u64;
            self.retention.change_bytes += byte_count as u64;
        }
    }

    /// Counts the disk space that a record of `record_bytes` takes beyond its length.
    pub fn count_padding(&mut self, record_bytes: usize, settings: &Settings) {
        let padding_bytes = self.retention.min_record_bytes.saturating_sub(record_bytes);
        self.count_logged_bytes(padding_bytes, settings);
    }

    fn count_chunk_bytes(&mut self, byte_count: usize) {
        self.pass_bytes += byte_count as u64;
    }

    /// Whether the next record starts or continues a pass. A pass starts once the log has grown by
    /// the size of the last one, which bounds both write amplification and the length of the log.
    pub fn is_pass_due(&self, fields: &mut dyn DurableFields, settings: &Settings) -> bool {
        let interval_bytes = match fields.summarize_fields().phased_bytes {
            None => settings.checkpoint_bytes,
            Some(_) => {
                (self.retention).get_interval_bytes(self.checkpoint_position.unwrap_or(0), settings)
            }
        };
        self.pass.is_some() || self.logged_bytes >= interval_bytes.max(self.pass_bytes)
    }

    /// Appends a record with the pending changes. `offset` is the position of `output[0]` in the
    /// write-ahead log. `foreign_bytes` is the size of the other roles' recent changes there.
    pub fn write_record(
        &mut self,
        fields: &mut dyn DurableFields,
        settings: &Settings,
        output: &mut Vec<u8>,
        offset: Option<u64>,
        foreign_bytes: usize,
    ) -> Markers {
        let previous_state = self.save_writer_state();
        let has_new_types =
            self.routes.is_outdated(fields) || self.staged_schemas == StagedSchemas::Types;
        let (is_forced, start_length) = (self.is_pass_forced, output.len());
        let markers = self.write_sections(fields, settings, output, offset, foreign_bytes);
        self.count_padding(output.len() - start_length, settings);
        self.seal_undo_record(previous_state);
        if has_new_types {
            self.mark_irreversible();
        }
        Markers {
            is_forced,
            has_new_types,
            ..markers
        }
    }

    fn write_sections(
        &mut self,
        fields: &mut dyn DurableFields,
        settings: &Settings,
        output: &mut Vec<u8>,
        offset: Option<u64>,
        foreign_bytes: usize,
    ) -> Markers {
        output.push(FORMAT_VERSIONS[usize::from(fields.get_version().pavane) - 1]);
        let is_genesis =
            std::mem::replace(&mut self.coverage, Coverage::Complete) == Coverage::Empty;
        if is_genesis {
            encode_into(&Section::Genesis, output);
        }
        let has_staged_types = std::mem::take(&mut self.staged_schemas) == StagedSchemas::Types;
        let is_outdated = has_staged_types || self.routes.is_outdated(fields);
        if is_outdated {
            self.pass = None;
            fields.visit_durable(&mut |_, field| field.log_default());
        }
        if is_outdated && !has_staged_types {
            self.routes.write_section(fields, settings, output);
        }
        let start_length = output.len();
        output.append(&mut self.staged_sections);
        write_changes(fields, |_| true, self.undo_log.as_mut(), output, offset);
        let change_bytes = output.len() - start_length;
        self.count_logged_bytes(change_bytes, settings);
        self.retention.inspect_fields(fields);
        let is_forced = std::mem::take(&mut self.is_pass_forced);
        if (is_outdated || is_forced) && !is_genesis {
            if !is_outdated && self.pass.is_none() {
                self.routes.write_section(fields, settings, output);
            }
            // After a pass with new types, no build needs to open the earlier ones.
            let byte_limit = match is_outdated {
                true => MAXIMUM_CHUNK_BYTES,
                false => forced::FORCED_CHUNK_BYTES,
            };
            return self.advance_pass(fields, settings, byte_limit, !is_forced, output);
        }
        if is_genesis || !self.is_pass_due(fields, settings) || self.is_pass_postponed(fields) {
            return Markers {
                has_begin: is_genesis,
                has_end: is_genesis,
                ..Markers::default()
            };
        }
        if self.pass.is_none() {
            self.routes.write_section(fields, settings, output);
        }
        let byte_limit = (change_bytes + foreign_bytes).saturating_mul(settings.checkpoint_ratio);
        self.advance_pass(
            fields,
            settings,
            byte_limit
                .min(MAXIMUM_CHUNK_BYTES)
                .max(settings.checkpoint_chunk_bytes),
            true,
            output,
        )
    }

    /// Whether spilled payloads keep the start of the last pass, so that a new one frees nothing,
    /// and the log has grown too little for one that only shortens recovery.
    fn is_pass_postponed(&self, fields: &mut dyn DurableFields) -> bool {
        let pinned_offset = fields.summarize_fields().retained_offset;
        self.pass.is_none()
            && pinned_offset.is_some()
            && pinned_offset <= self.checkpoint_position
            && self.logged_bytes / PINNED_PASS_FACTOR < self.pass_bytes
    }

    fn advance_pass(
        &mut self,
        fields: &mut dyn DurableFields,
        settings: &Settings,
        byte_limit: usize,
        is_paced: bool,
        output: &mut Vec<u8>,
    ) -> Markers {
        let has_begin = self.pass.is_none();
        let is_phased = fields.summarize_fields().phased_bytes.is_some();
        if has_begin {
            let mut names = Vec::new();
            fields.visit_durable(&mut |name, _| names.push(name));
            if is_phased {
                encode_into(&(Section::PhaseBegin, names, self.phase), output);
            } else {
                encode_into(&(Section::PassBegin, names), output);
            }
            (self.logged_bytes, self.pass_bytes) = (0, 0);
            self.retention.begin_pass();
        }
        let divisor = self
            .retention
            .get_chunk_divisor(self.logged_bytes, settings);
        let byte_limit = byte_limit / if is_phased && is_paced { divisor } else { 1 };
        let mut pass = self.pass.take().unwrap_or_default();
        let (mut field_count, mut chunk_bytes) = (0, 0);
        let mut is_paused = false;
        fields.visit_durable(&mut |name, field| {
            if field_count == pass.field_index && !is_paused {
                encode_into(&(Section::Chunk, name), output);
                let start_length = output.len() + size_of::<u32>();
                let remaining = byte_limit.saturating_sub(chunk_bytes).max(1);
                is_paused = !write_slice(output, |output| {
                    field.write_chunk(&mut pass.cursor, remaining, output)
                });
                chunk_bytes += output.len() - start_length;
                if !is_paused {
                    pass = Pass {
                        field_index: field_count + 1,
                        cursor: Vec::new(),
                    };
                }
            }
            field_count += 1;
        });
        self.count_chunk_bytes(chunk_bytes);
        if is_paused {
            encode_into(
                &(Section::Progress, hash_field_order(fields), &pass),
                output,
            );
            self.pass = Some(pass);
        } else {
            encode_into(&Section::PassEnd, output);
            self.set_phase(fields, self.phase + u8::from(is_phased));
        }
        Markers {
            has_begin,
            has_end: !is_paused,
            is_phased,
            ..Markers::default()
        }
    }

    fn set_phase(&mut self, fields: &mut dyn DurableFields, phase: u8) {
        self.phase = phase % PHASE_COUNT;
        fields.visit_durable(&mut |_, field| field.set_phase(self.phase));
        self.routes
            .visit_retired_values(|value| value.set_phase(self.phase));
    }

    /// Notes that the latest pass is stored whole. Returns whether that completes a checkpoint.
    fn complete_pass(&mut self, is_phased: bool) -> bool {
        if !is_phased {
            self.retention.whole_pass_bytes = self.pass_bytes;
            self.phased_positions.clear();
            self.checkpoint_position = Some(self.begin_position);
            return true;
        }
        self.retention.whole_pass_bytes = 0;
        self.phased_positions.push_back(self.begin_position);
        let is_cycle_complete = self.phased_positions.len() == usize::from(PHASE_COUNT);
        if is_cycle_complete {
            self.checkpoint_position = self.phased_positions.pop_front();
        }
        is_cycle_complete
    }

    /// Notes that the record with `markers` is stored at `position`.
    pub fn confirm_record(&mut self, markers: Markers, position: u64) {
        if markers.has_begin {
            (self.begin_position, self.is_pass_phased) = (position, markers.is_phased);
        }
        if markers.has_end {
            self.complete_pass(markers.is_phased);
        }
        self.continue_forced_checkpoint(markers);
    }

    fn begin_pass(
        &mut self,
        fields: &mut dyn DurableFields,
        settings: &Settings,
        names: &[String],
        position: u64,
        is_phased: bool,
    ) {
        (self.logged_bytes, self.pass_bytes) = (0, 0);
        (self.begin_position, self.is_pass_phased) = (position, is_phased);
        self.retention.begin_pass();
        if !is_phased {
            self.phased_positions.clear();
        }
        if self.coverage != Coverage::Complete
            && self.phased_positions.is_empty()
            && !self.routes.has_mismatch()
        {
            self.coverage = Coverage::Rebuilding;
            fields.reset_fields();
            self.routes.reset_values();
            // A field that was added after the pass was written starts from its default. The
            // chunk of one that this build lacks reports it.
            for name in names {
                _ = self
                    .routes
                    .apply_to_field(fields, settings, name.as_bytes(), &|field, _| {
                        field.begin_rebuild();
                        Ok(())
                    });
            }
        }
    }
}

fn hash_field_order(fields: &mut dyn DurableFields) -> u64 {
    let mut hash = 0;
    fields.visit_durable(&mut |name, _| hash = xxh3_64_with_seed(name.as_bytes(), hash));
    hash
}

/// Returns the changes of the field `name` in `record`, which may be empty.
pub(crate) fn list_field_changes(record: &Bytes, name: &str) -> io::Result<Vec<Bytes>> {
    let (input, mut changes) = (&mut record.get(1..).unwrap_or_default(), Vec::new());
    while !input.is_empty() {
        match Section::deserialize(input)? {
            Section::Genesis => {}
            tag @ (Section::Schemas | Section::VersionedSchemas) => {
                _ = routes::SchemaSection::read(tag, record[0], input)?
            }
            section @ (Section::Changes | Section::Replacement) => {
                let (stored_name, bytes) = (read_slice(input)?, read_slice(input)?);
                if matches!(section, Section::Changes) && stored_name == name.as_bytes() {
                    changes.push(record.slice_ref(bytes));
                }
            }
            Section::Fragment => return Err(create_error("the entry is a fragment of a record")),
            // A pass follows all changes.
            _ => break,
        }
    }
    Ok(changes)
}

fn write_changes(
    fields: &mut dyn DurableFields,
    is_selected: fn(&mut dyn Durable) -> bool,
    mut undo_log: Option<&mut undo::UndoLog>,
    output: &mut Vec<u8>,
    offset: Option<u64>,
) {
    fields.visit_selected(Selection::Changed, &mut |field_index, name, field| {
        if field.has_changes() && is_selected(field) {
            let output = &mut *output;
            match &mut undo_log {
                Some(log) => log.add_section(field_index, field, |field| {
                    write_field_section(name, field, output, offset)
                }),
                None => _ = write_field_section(name, field, output, offset),
            }
        }
    });
}

/// Appends the pending changes of `field`, and returns them unless they replace its whole value.
fn write_field_section<'a>(
    name: &str,
    field: &mut dyn Durable,
    output: &'a mut Vec<u8>,
    offset: Option<u64>,
) -> Option<&'a [u8]> {
    if (field.get_binding()).is_some_and(|binding| binding.is_replaced) {
        field.take_changes(&mut Vec::new(), None);
        let binding = field.get_binding().expect("the type has a binding");
        binding.is_replaced = false;
        encode_into(&(Section::Replacement, name), output);
        write_slice(output, |output| {
            field.write_chunk(&mut Vec::new(), UNLIMITED_CHUNK_BYTES, output)
        });
        return None;
    }
    encode_into(&(Section::Changes, name), output);
    let start_length = output.len() + size_of::<u32>();
    write_slice(output, |output| field.take_changes(output, offset));
    Some(&output[start_length..])
}

/// Fails unless the operator has allowed stored data without a field or role to be discarded.
pub(crate) fn refuse_unknown_name(name: &[u8], settings: &Settings) -> io::Result<()> {
    if settings.drop_unknown_fields {
        return Ok(());
    }
    Err(create_error(
        Mismatch::Unknown(name.escape_ascii().to_string()).to_string(),
    ))
}
