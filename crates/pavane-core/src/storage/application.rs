//! Applies the sections of a stored record to a role's fields, in a recovery or on a follower.

use super::fragments::Progress;
use super::{
    Coverage, DurableFields, FORMAT_VERSION, Section, Storage, hash_field_order, replay,
    resumption, routes,
};
use crate::Durable;
use crate::codec::{create_error, read_slice};
use crate::durable::KeyCollision;
use crate::schema::Conversion;
use crate::settings::Settings;
use borsh::BorshDeserialize;
use std::io;

impl Storage {
    /// Applies a stored record. `offset` is the position of `record[0]` in the write-ahead log.
    pub fn apply_record(
        &mut self,
        fields: &mut dyn DurableFields,
        settings: &Settings,
        record: &[u8],
        position: u64,
        offset: Option<u64>,
    ) -> io::Result<()> {
        let mut input = record;
        let version = u8::deserialize(&mut input)?;
        if !(1..=FORMAT_VERSION).contains(&version) {
            return Err(create_error(format!(
                "stored record has format version {version}, expected 1 to {FORMAT_VERSION}"
            )));
        }
        let mut partial = std::mem::take(&mut self.partial_record);
        let mut contents = input;
        if let Ok(Section::Fragment) = Section::deserialize(&mut contents) {
            match partial.add_fragment(contents, position)? {
                Progress::MissingStart if self.is_empty() => self.coverage = Coverage::Skipping,
                Progress::MissingStart => {}
                Progress::Incomplete => self.partial_record = partial,
                Progress::Complete => {
                    self.apply_record(fields, settings, &partial.bytes, partial.position, None)?
                }
            }
            return Ok(());
        }
        self.routes.initialize_routes(fields, settings);
        self.applied_bytes += record.len() as u64;
        let mut is_unverified = false;
        let mut last_chunk = resumption::LastChunk::new(self.pass.take());
        if self.coverage == Coverage::Empty {
            self.coverage = Coverage::Skipping;
        }
        while !input.is_empty() {
            let remaining_length = input.len();
            match Section::deserialize(&mut input)? {
                Section::Genesis => {
                    self.coverage = Coverage::Complete;
                    self.checkpoint_position = Some(position);
                }
                Section::Changes => {
                    let (name, changes) = (read_slice(&mut input)?, read_slice(&mut input)?);
                    self.count_logged_bytes(remaining_length - input.len(), settings);
                    if self.coverage != Coverage::Skipping {
                        let offset = offset.map(|offset| {
                            offset + (record.len() - input.len() - changes.len()) as u64
                        });
                        self.apply_to_field(fields, settings, name, &|field, conversion| {
                            field.convert_changes(changes, offset, conversion)
                        })?;
                    }
                }
                Section::Replacement => {
                    let (name, chunk) = (read_slice(&mut input)?, read_slice(&mut input)?);
                    self.count_logged_bytes(remaining_length - input.len(), settings);
                    if self.coverage != Coverage::Skipping {
                        self.apply_to_field(fields, settings, name, &|field, conversion| {
                            field.begin_rebuild();
                            field.convert_chunk(chunk, conversion)
                        })?;
                    }
                }
                tag @ (Section::Schemas | Section::VersionedSchemas) => {
                    let section = routes::SchemaSection::read(tag, version, &mut input)?;
                    match self.routes.apply_section(fields, settings, section) {
                        Ok(is_verified) => is_unverified |= !is_verified,
                        Err(error) => self.skip_records(error),
                    }
                }
                Section::PassBegin => {
                    last_chunk.reset_cursor();
                    self.begin_pass(
                        fields,
                        settings,
                        &Vec::<String>::deserialize(&mut input)?,
                        position,
                        false,
                    );
                }
                Section::PhaseBegin => {
                    last_chunk.reset_cursor();
                    self.begin_pass(
                        fields,
                        settings,
                        &Vec::<String>::deserialize(&mut input)?,
                        position,
                        true,
                    );
                    self.set_phase(fields, u8::deserialize(&mut input)?);
                }
                Section::Chunk => {
                    let (name, chunk) = (read_slice(&mut input)?, read_slice(&mut input)?);
                    self.count_chunk_bytes(chunk.len());
                    last_chunk.add_chunk(chunk);
                    if self.coverage == Coverage::Rebuilding {
                        // A field without phases is whole after the first pass.
                        let is_first_pass = self.phased_positions.is_empty();
                        self.apply_to_field(fields, settings, name, &|field, conversion| {
                            match is_first_pass || field.get_phased_bytes().is_some() {
                                true => field.convert_chunk(chunk, conversion),
                                false => Ok(()),
                            }
                        })?;
                    }
                }
                Section::Progress => {
                    let (order_hash, pass): (u64, _) = BorshDeserialize::deserialize(&mut input)?;
                    let is_resumable = self.coverage != Coverage::Skipping
                        && order_hash == hash_field_order(fields)
                        && last_chunk.is_cursor_valid(fields, &pass);
                    self.pass = is_resumable.then_some(pass);
                }
                Section::Fragment => {
                    return Err(create_error("a fragment follows another section"));
                }
                Section::PassEnd if self.coverage == Coverage::Skipping => {}
                Section::PassEnd => {
                    self.set_phase(fields, self.phase + u8::from(self.is_pass_phased));
                    if self.complete_pass(self.is_pass_phased) {
                        self.coverage = Coverage::Complete;
                    }
                }
            }
        }
        self.count_padding(record.len(), settings);
        self.retention.inspect_fields(fields);
        if is_unverified || !self.kept_records.is_empty() {
            let kept = replay::KeptRecord {
                bytes: record.to_vec(),
                position,
                offset,
            };
            self.keep_record(fields, settings, kept)?;
        }
        Ok(())
    }

    /// Calls `apply` on the value to which the stored field `name` leads.
    fn apply_to_field(
        &mut self,
        fields: &mut dyn DurableFields,
        settings: &Settings,
        name: &[u8],
        apply: &dyn Fn(&mut dyn Durable, &Conversion) -> io::Result<()>,
    ) -> io::Result<()> {
        match self.routes.apply_to_field(fields, settings, name, apply) {
            Err(error) if self.routes.is_assumed() => self.skip_records(error.to_string()),
            Err(error) if KeyCollision::is_cause_of(&error) => self.skip_records(error.to_string()),
            result => result?,
        }
        Ok(())
    }

    /// Skips records that this build cannot open, up to the next pass that it can.
    pub(super) fn skip_records(&mut self, error: String) {
        (self.coverage, self.schema_error) = (Coverage::Skipping, Some(error));
        self.phased_positions.clear();
    }
}
