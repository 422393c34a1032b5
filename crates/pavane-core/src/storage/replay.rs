//! Rebuilds a role from the pass after a change of types, once that pass is complete.
//!
//! The schemas do not always show that the writer of the pass converted the earlier records as this
//! build has. Until the pass ends, this build's conversion is the only state there is, so the records
//! are both applied and kept.

use super::{Coverage, DurableFields, Storage};
use crate::settings::Settings;
use std::io;

#[derive(Debug)]
pub(super) struct KeptRecord {
    pub bytes: Vec<u8>,
    pub position: u64,
    pub offset: Option<u64>,
}

impl Storage {
    /// Makes the next records apply to the default state, although no pass precedes them.
    pub fn assume_genesis(&mut self) {
        self.coverage = Coverage::Complete;
    }

    /// Keeps `record`, which was applied. If it completes the pass, the kept records replace the state.
    pub(super) fn keep_record(
        &mut self,
        fields: &mut dyn DurableFields,
        settings: &Settings,
        record: KeptRecord,
    ) -> io::Result<()> {
        // A rebuild begins again with each pass, and a cycle of phased ones is too long for memory.
        if self.coverage != Coverage::Complete || fields.summarize_fields().phased_bytes.is_some() {
            self.kept_records = Vec::new();
            return Ok(());
        }
        self.kept_records.push(record);
        if self.checkpoint_position >= Some(self.kept_records[0].position) {
            (self.coverage, self.routes) = (Coverage::Skipping, Default::default());
            for kept in std::mem::take(&mut self.kept_records) {
                self.apply_record(fields, settings, &kept.bytes, kept.position, kept.offset)?;
            }
        }
        Ok(())
    }
}
