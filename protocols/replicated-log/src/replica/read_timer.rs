//! Bounds the time for which one step reads old entries.
//!
//! Such a read blocks the node. On a leader's node, a long series of them would delay the heartbeats beyond `election_timeout`.

use pavane::prelude::*;

const MAX_READ_DURATION: Duration = Duration::from_millis(25);
/// A step reads no clock before it has read this much. Each entry takes at least a block on disk.
const UNTIMED_BYTES: usize = 32 << 10;
const UNTIMED_ENTRY_COUNT: usize = 16;

/// Measures the reads of one step. The earlier steps of a busy turn do not count, or no catch-up would end under load.
#[derive(Default)]
pub(super) struct ReadTimer {
    start: Option<Duration>,
}

impl ReadTimer {
    /// Whether a step that has read `entry_count` entries with `byte_count` bytes must read no further one.
    pub(super) fn is_expired(
        &mut self,
        entry_count: usize,
        byte_count: usize,
        context: &Context,
    ) -> bool {
        if entry_count < UNTIMED_ENTRY_COUNT && byte_count < UNTIMED_BYTES {
            return false;
        }
        let duration = context.get_turn_duration();
        duration.saturating_sub(*self.start.get_or_insert(duration)) >= MAX_READ_DURATION
    }
}
