//! What a [`Participant`] refuses while a replica of its group is short of memory or disk.

use crate::{Commit, Participant, RefusalReason, Write};
use pavane::prelude::*;
use pavane::{Shortage, ShortageLevel};

/// The sequencer trims the global log in steps of an eighth, so it grows by that much before it shrinks.
const HISTORY_STEP_DIVISOR: usize = 8;
/// The unit of `max_history_bytes`.
const HISTORY_UNIT_BYTES: usize = 1 << 20;
/// A table below this fraction of the global log is not the cause of a shortage, and may grow until that is critical.
const SMALL_TABLE_DIVISOR: usize = 16;

impl Participant {
    /// Returns why `commit` may not be stored now, if it may not. A deletion always may.
    pub(crate) fn check_growth(
        &mut self,
        commit: &Commit,
        context: &Context,
    ) -> Option<RefusalReason> {
        let Shortage { memory, disk } = context.get_shortage();
        let level = memory.max(disk);
        let history_bytes = self.store.get_history_bytes();
        self.max_history_bytes = (memory == ShortageLevel::Critical).then(|| {
            let limit_bytes =
                history_bytes + history_bytes / HISTORY_STEP_DIVISOR + HISTORY_UNIT_BYTES;
            (self.max_history_bytes).unwrap_or(
                limit_bytes / HISTORY_UNIT_BYTES * HISTORY_UNIT_BYTES + HISTORY_UNIT_BYTES,
            )
        });
        if level == ShortageLevel::None {
            self.max_table_bytes = None;
            return None;
        }
        // The allocator keeps the memory that a deletion frees, so the level does not show that room.
        let table_bytes = self.store.estimate_table_bytes();
        let max_bytes = self.max_table_bytes.get_or_insert(table_bytes);
        if level == ShortageLevel::Critical {
            *max_bytes = table_bytes.min(*max_bytes);
        }
        let max_bytes = match level {
            ShortageLevel::Critical => *max_bytes,
            _ => (*max_bytes).max(history_bytes / SMALL_TABLE_DIVISOR),
        };
        let exceeds_limit =
            self.store.estimate_growth(commit) > max_bytes.saturating_sub(table_bytes);
        // A replaced value grows the log too. Watched keys are exempt, so that leases can be handed off.
        let is_ordinary_put = |write: &Write| {
            write.value.is_some()
                && !(self.watched_prefix.as_ref())
                    .is_some_and(|prefix| write.key.starts_with(prefix))
        };
        let is_history_full =
            (self.max_history_bytes).is_some_and(|max_bytes| history_bytes > max_bytes);
        let fills_log = (disk == ShortageLevel::Critical || is_history_full)
            && commit.writes.iter().any(is_ordinary_put);
        (exceeds_limit || fills_log).then_some(match disk == level {
            true => RefusalReason::DiskFull,
            false => RefusalReason::MemoryFull,
        })
    }
}
