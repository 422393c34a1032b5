//! Checkpoints that are written without waiting for changes, one chunk for each stored record.
//!
//! They end a shortage of disk, and replace damaged records. See journal/full-groups.md.

use super::{Markers, Storage};

/// The size of a forced chunk, which bounds its step and the delay of the messages behind it.
pub(super) const FORCED_CHUNK_BYTES: usize = 1 << 20;

impl Storage {
    /// Makes records follow each other until the checkpoint begins at `position` or later, unless another
    /// forced checkpoint is in progress or a disk lacks the space. Returns whether a record is now due.
    pub fn force_checkpoint(&mut self, position: u64) -> bool {
        if self.forced_position.is_none()
            && !self.has_checkpoint_from(position)
            && self.can_write_pass()
        {
            (self.forced_position, self.is_pass_forced) = (Some(position), true);
            self.retention.begin_forced_checkpoint();
        }
        self.is_pass_forced
    }

    pub fn cancel_forced_checkpoint(&mut self) {
        (self.forced_position, self.is_pass_forced) = (None, false);
    }

    /// Like [`Self::cancel_forced_checkpoint`], after the record that is already due.
    pub fn end_forced_checkpoint(&mut self) {
        self.forced_position = None;
    }

    pub fn is_checkpoint_forced(&self) -> bool {
        self.forced_position.is_some()
    }

    fn has_checkpoint_from(&self, position: u64) -> bool {
        self.checkpoint_position >= Some(position)
    }

    fn can_write_pass(&self) -> bool {
        let written_bytes = self.pass.as_ref().map_or(0, |_| self.pass_bytes);
        self.retention.has_space_for_pass(self.phase, written_bytes)
    }

    /// Follows the confirmation of the record with `markers`.
    pub(super) fn continue_forced_checkpoint(&mut self, markers: Markers) {
        // An idle role must also complete the pass after which no build needs the earlier types.
        if markers.has_new_types && !markers.is_phased {
            self.force_checkpoint(self.begin_position);
        }
        let Some(position) = self.forced_position.filter(|_| markers.is_forced) else {
            return;
        };
        if self.has_checkpoint_from(position) {
            self.retention.end_forced_checkpoint();
            self.cancel_forced_checkpoint();
        } else if self.can_write_pass() {
            self.is_pass_forced = true;
        } else {
            self.cancel_forced_checkpoint();
        }
    }
}
