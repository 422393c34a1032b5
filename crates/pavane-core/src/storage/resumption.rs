//! Decides whether this build could continue the pass of an applied record.

use super::{DurableFields, Pass};

/// The last chunk of a record.
pub(super) struct LastChunk<'a> {
    /// The cursor from which it was written, unless this build could not have continued from that.
    cursor: Option<Vec<u8>>,
    bytes: Option<&'a [u8]>,
}

impl<'a> LastChunk<'a> {
    /// `pass` is what this build could have continued before the record.
    pub fn new(pass: Option<Pass>) -> Self {
        let cursor = pass.map(|pass| pass.cursor);
        Self {
            cursor,
            bytes: None,
        }
    }

    /// Notes that the next chunk is the first of its field.
    pub fn reset_cursor(&mut self) {
        self.cursor = Some(Vec::new());
    }

    pub fn add_chunk(&mut self, bytes: &'a [u8]) {
        if self.bytes.replace(bytes).is_some() {
            self.reset_cursor();
        }
    }

    /// Returns whether the cursor of `pass`, which follows the chunk, has the same meaning in this build.
    pub fn is_cursor_valid(&self, fields: &mut dyn DurableFields, pass: &Pass) -> bool {
        let (mut field_count, mut is_valid) = (0, false);
        fields.visit_durable(&mut |_, field| {
            if field_count == pass.field_index {
                let chunk = self.bytes.unwrap_or_default();
                is_valid = field.is_cursor_valid(self.cursor.as_deref(), chunk, &pass.cursor);
            }
            field_count += 1;
        });
        is_valid
    }
}
