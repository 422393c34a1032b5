//! What a [`Participant`] refuses while a replica of its group is short of memory or disk.

use crate::{Commit, Participant, RefusalReason, Write};
use pavane::prelude::*;
use pavane::{Shortage, ShortageLevel};

impl Participant {
    /// Returns why `commit` may not be stored now, if it may not. A deletion always may.
    pub(crate) fn check_growth(
        &mut self,
        commit: &Commit,
        context: &Context,
    ) -> Option<RefusalReason> {
        let Shortage { memory, disk } = context.get_shortage();
        let level = memory.max(disk);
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
        let exceeds_limit =
            self.store.estimate_growth(commit) > max_bytes.saturating_sub(table_bytes);
        // A replaced value grows the log too. Watched keys are exempt, so that leases can be handed off.
        let is_ordinary_put = |write: &Write| {
            write.value.is_some()
                && !(self.watched_prefix.as_ref())
                    .is_some_and(|prefix| write.key.starts_with(prefix))
        };
        let fills_log =
            disk == ShortageLevel::Critical && commit.writes.iter().any(is_ordinary_put);
        (exceeds_limit || fills_log).then_some(match disk == level {
            true => RefusalReason::DiskFull,
            false => RefusalReason::MemoryFull,
        })
    }
}
