//! Limits the rate of a shard's large replies.
//!
//! A request of a few bytes can ask for megabytes, which the leader copies and holds until its round
//! commits. A reader that waits here holds only its request.

use crate::{Coordinator, Key, Participant};
use pavane::prelude::*;

const RENEWED: Signal = Signal::new("participant.reply_limit_renewed");
const INTERVALS_PER_SECOND: u32 = 20;
pub(crate) const REPLY_INTERVAL: Duration =
    Duration::from_millis(1000 / INTERVALS_PER_SECOND as u64);
/// A shorter value or page is neither counted nor delayed.
pub const MIN_LARGE_VALUE_BYTES: usize = 4 << 10;

impl Participant {
    fn get_reply_limit(&self) -> usize {
        (self.reply_bytes_per_second / INTERVALS_PER_SECOND as usize).max(1)
    }

    /// Holds while the shard may make another large reply.
    pub fn can_reply(&self) -> Condition {
        RENEWED.until(self.reply_bytes < self.get_reply_limit())
    }

    /// Like [`Self::can_reply`], and holds only while the link to `reader` takes the earlier replies.
    pub fn can_reply_to(&self, reader: Member) -> Condition {
        RENEWED.until(self.can_reply().is_ready() && !self.congested_readers.contains(reader))
    }

    /// Counts a value or a page of `byte_count` bytes.
    pub fn count_reply(&mut self, byte_count: usize) {
        if byte_count >= MIN_LARGE_VALUE_BYTES {
            self.reply_bytes += byte_count;
        }
    }

    pub(crate) fn has_large_value(&self, key: &[u8]) -> bool {
        self.store.get_entry(key).value.len() >= MIN_LARGE_VALUE_BYTES
    }

    /// Whether the limit keeps the shard from reading all of `keys`.
    pub(crate) fn exceeds_reply_limit(&self, keys: &[Key], reader: Member) -> bool {
        !keys.is_empty()
            && !self.can_reply_to(reader).is_ready()
            && keys.iter().all(|key| self.has_large_value(key))
    }

    pub(crate) fn renew_reply_limit(&mut self, context: &mut Context) {
        self.reply_bytes = 0;
        let readers = context.list_members::<Coordinator>();
        self.congested_readers = readers.select_members(|reader| context.is_congested(reader));
        context.notify(RENEWED);
    }
}
