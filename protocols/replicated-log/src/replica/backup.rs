//! Copying committed entries to a backup, and from there into the logs of a new group.

use super::MAX_READ_ENTRY_COUNT;
use super::read_timer::ReadTimer;
use crate::Replica;
use crate::messages::{Entry, EntryId, Term, TermEnds, get_entry_bytes};
use pavane::{BackupProcedure, prelude::*};

/// The time after a backup's last request at which compaction continues.
const PIN_TIMEOUT: Duration = Duration::from_secs(30);
/// The entries that one step reads from the disk. A longer entry is a chunk by itself.
const CHUNK_BYTES: usize = 512 << 10;

/// Backups store this encoding: the `rebuild_base` if the chunk is the first, the term and index of
/// the entry before it, and the term and payload of each entry.
pub type BackupChunk = (Option<u64>, (Term, u64), Vec<(Term, Bytes)>);

/// What a backup has yet to read.
#[pavane::data]
#[derive(Copy)]
pub struct Pin {
    /// The entry before the first one that compaction must keep.
    base: EntryId,
    /// That field of the replica when the backup began.
    rebuild_base: u64,
}

fn create_refusal(message: String) -> Refusal {
    Refusal::new(RefusalKind::Unavailable, message)
}

impl Replica {
    /// A checkpoint that begins after the base is committed by now, so it ends before any entry that is held later.
    pub(crate) fn pin_entries(&mut self, backup_id: u64, context: &Context) {
        let (base, rebuild_base) = (self.find_readable_base(), *self.rebuild_base);
        self.pins.insert(backup_id, Pin { base, rebuild_base });
        self.pin_timers.set(backup_id, PIN_TIMEOUT, context);
    }

    /// It never creates a pin, whose `rebuild_base` could be that of a checkpoint which ends after the held entry.
    pub(crate) fn renew_pin(&mut self, backup_id: u64, is_released: bool, context: &Context) {
        if is_released {
            self.remove_pin(backup_id);
        } else if self.pins.contains_key(&backup_id) {
            self.pin_timers.set(backup_id, PIN_TIMEOUT, context);
        }
    }

    pub(crate) fn remove_pin(&mut self, backup_id: u64) {
        self.pins.remove(&backup_id);
        self.pin_timers.cancel(&backup_id);
    }

    /// Returns the highest base up to `index` that the backups allow. They fail before they fill the disk.
    pub(super) fn limit_compaction(&self, index: u64, context: &Context) -> u64 {
        let pins = (self.pins.values()).filter(|_| context.get_port().has_free_space());
        pins.map(|pin| pin.base.index).fold(index, u64::min)
    }

    /// Returns the chunk after `previous_index`, or the first one, and the index at which it ends. All logs that
    /// contain `last` are equal up to it, so a backup can continue at another replica.
    pub(crate) fn export_entries(
        &mut self,
        backup_id: u64,
        (term, index): (Term, u64),
        previous_index: Option<u64>,
        context: &mut Context,
    ) -> Result<(u64, Vec<u8>), Refusal> {
        if backup_id == BackupProcedure::SALVAGE_ID {
            return (self.export_salvaged_entries(index, previous_index.unwrap_or(0), context))
                .ok_or_else(|| create_refusal("no further entry is readable".into()));
        }
        let (last, pin) = (EntryId { term, index }, self.pins.get(&backup_id).copied());
        let has_entry = |entry: &EntryId| self.get_position(entry.index) == Some(*entry);
        if !has_entry(&last) {
            return Err(create_refusal(format!(
                "its log lacks entry {index} of term {term}"
            )));
        }
        let previous = match previous_index {
            Some(index) => self.get_position(index),
            None => pin.map(|pin| pin.base).filter(has_entry),
        };
        let previous = (previous.filter(|previous| previous.index <= last.index))
            .ok_or_else(|| create_refusal("its log was compacted during the backup".into()))?;
        let (mut entries, mut byte_count, mut end) = (Vec::new(), 0, previous);
        let mut timer = ReadTimer::default();
        for index in (previous.index + 1..=last.index).take(MAX_READ_ENTRY_COUNT) {
            let length = self.log.get_payload_length(index).unwrap_or(0);
            if byte_count > 0 && byte_count + length > CHUNK_BYTES.min(self.chunk_bytes)
                || timer.is_expired(entries.len(), byte_count, context)
            {
                break;
            }
            let payload = (self.read_entry(index, context))
                .ok_or_else(|| create_refusal(format!("entry {index} is unreadable")))?;
            end = self.get_position(index).expect("the entry has a payload");
            byte_count += get_entry_bytes(&payload);
            entries.push((end.term, payload));
        }
        if end == last {
            self.remove_pin(backup_id);
        } else if pin.is_some() {
            self.pin_timers.set(backup_id, PIN_TIMEOUT, context);
        }
        let rebuild_base = (pin.filter(|_| previous_index.is_none())).map(|pin| pin.rebuild_base);
        let chunk: BackupChunk = (rebuild_base, (previous.term, previous.index), entries);
        Ok((end.index, pavane::encode(&chunk)))
    }

    /// Appends a result of [`Self::export_entries`]. The first one replaces all that this replica has stored.
    pub(crate) fn import_entries(&mut self, chunk: &[u8]) -> Result<(), Refusal> {
        let (rebuild_base, (term, index), entries): BackupChunk = pavane::decode(chunk)
            .map_err(|error| create_refusal(format!("malformed chunk: {error}")))?;
        let previous = EntryId { term, index };
        let entries =
            Vec::from_iter((entries.into_iter()).map(|(term, payload)| Entry { term, payload }));
        if self.lost_log_end.is_some() {
            self.add_salvaged_entries(rebuild_base, previous, entries);
            return Ok(());
        }
        if let Some(rebuild_base) = rebuild_base {
            self.reset_log(previous, TermEnds::default());
            self.rebuild_base.set(rebuild_base);
            self.has_lost_log.set(false);
            self.generations.set(Default::default());
            self.epoch_starts.set(Default::default());
            self.stored_commits.set(Default::default());
            self.role_summary.set(Default::default());
        }
        if previous != self.get_last() {
            return Err(create_refusal(format!(
                "the chunk after entry {index} does not continue the log"
            )));
        }
        self.merge_entries(previous, entries, u64::MAX);
        self.term.set(self.get_last().term);
        self.store_backup_end();
        Ok(())
    }
}
