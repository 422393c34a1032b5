//! The sequencer can stop after a coordinator has received a verdict, and before a shard has received its slice. The
//! coordinator then shares that verdict, so that the shard can answer reads from its prepared part.
//!
//! Only a slice applies the part, since the slices before it may be missing too.

use crate::{Coordinator, Participant};
use pavane::{Watermark, prelude::*};
use sequencer::TransactionId;
use shard_store::Entry;
use std::collections::BTreeMap;

/// A shard asks for this many of the oldest parts of a coordinator, and of its own. Later ones follow the outage's start.
const MAX_QUERIED_COUNT: usize = 1 << 12;

/// The prepared parts of a shard that are known to have committed.
#[pavane::data]
#[derive(Default)]
pub struct SharedVerdicts {
    pub(crate) versions: BTreeMap<TransactionId, u64>,
    /// Covers their cuts.
    watermark: Watermark,
}

impl Coordinator {
    pub(crate) fn has_verdicts_to_share(&self, context: &Context) -> bool {
        !self.subscriber.recent_commits.is_empty() && self.subscriber.is_sequencer_stalled(context)
    }
}

impl Participant {
    /// Lists, in order, the parts without a verdict whose ids are from the process with `boot_nonce` or from this one.
    pub(crate) fn list_undecided_parts(
        &self,
        boot_nonce: u64,
        context: &Context,
    ) -> Vec<TransactionId> {
        let mut ids = Vec::new();
        for boot_nonce in [boot_nonce, context.get_boot_nonce().to_bits()] {
            let parts = self.store.get_parts().range(
                TransactionId {
                    boot_nonce,
                    ..TransactionId::default()
                }..,
            );
            let own_ids = parts
                .map(|(&id, _)| id)
                .take_while(|id| id.boot_nonce == boot_nonce);
            ids.extend(
                own_ids
                    .filter(|id| !self.shared_verdicts.versions.contains_key(id))
                    .take(MAX_QUERIED_COUNT),
            );
        }
        ids.sort_unstable();
        ids
    }

    pub(crate) fn add_shared_verdicts(&mut self, commits: Vec<sequencer::RecentCommit>) {
        for (id, version, watermark) in commits {
            if self.source.can_witness(watermark) && self.store.get_parts().contains_key(&id) {
                let verdicts = &mut self.shared_verdicts;
                if verdicts.watermark.epoch != watermark.epoch {
                    verdicts.versions.clear();
                }
                verdicts.watermark = verdicts
                    .watermark
                    .select_later(watermark)
                    .unwrap_or(watermark);
                verdicts.versions.insert(id, version);
            }
        }
    }

    /// A recovery of the sequencer ends the verdicts of its earlier epoch, which an accepted loss may have discarded.
    fn has_shared_verdicts(&self) -> bool {
        !self.shared_verdicts.versions.is_empty()
            && self.source.can_witness(self.shared_verdicts.watermark)
    }

    /// Returns the last write of `key` among its prepared writers, if all of them are known to have committed.
    #[inline]
    pub(crate) fn find_committed_write<'a>(&'a self, key: &'a [u8]) -> Option<Entry<'a>> {
        if !self.has_shared_verdicts() {
            return None;
        }
        let mut last_writer = None;
        for id in self.locks.iter_writers(key) {
            let &version = self.shared_verdicts.versions.get(&id)?;
            last_writer = last_writer.max(Some((version, id)));
        }
        let (version, id) = last_writer?;
        self.store.get_parts()[&id].find_write(key, version)
    }

    /// Returns a watermark that covers the results of reads.
    pub(crate) fn get_read_watermark(&self) -> Watermark {
        let watermark = self.source.get_watermark();
        let later = self
            .has_shared_verdicts()
            .then(|| watermark.select_later(self.shared_verdicts.watermark));
        later.flatten().unwrap_or(watermark)
    }
}
