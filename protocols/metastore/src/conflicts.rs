//! Delays the conflicts on a contended key: a backoff that needs no help from the clients (journal/hard-traffic.md).
//!
//! Of the clients that read and then write one key, one wins each version. If all the others try again
//! at once, the next winner waits behind all of their requests.

use crate::CommitResponse;
use pavane::{Watermark, prelude::*};
use std::collections::{BTreeMap, VecDeque};
use two_phase_commit::{ConditionView, Key};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) const RELEASE_INTERVAL: Duration = Duration::from_millis(2);
/// Each release answers this many conflicts of a key, or more if one would otherwise wait for more releases than the second.
const MIN_RELEASED_COUNT: usize = 2;
const MAX_RELEASE_COUNT: usize = 250;

#[pavane::data]
#[derive(Default)]
struct Losers {
    /// From the oldest, each with the watermark that covers its conflict.
    responders: VecDeque<(Responder<CommitResponse>, Watermark)>,
    /// The number of them that the next release answers.
    released_count: usize,
}

#[pavane::data]
#[derive(Default)]
pub struct HeldConflicts {
    /// By the key of the commit's first condition. None is empty.
    losers_by_key: BTreeMap<Key, Losers>,
    /// The hashes of recent conditions with their numbers of conflicts, by their low byte.
    counts: BTreeMap<u8, (u64, usize)>,
}

impl HeldConflicts {
    pub(crate) fn is_empty(&self) -> bool {
        self.losers_by_key.is_empty()
    }

    /// Answers the conflict of a commit whose first condition is `condition`, unless that has had `min_count`
    /// conflicts, or its key has held ones.
    pub(crate) fn add_conflict(
        &mut self,
        condition: ConditionView,
        min_count: usize,
        loser: (Responder<CommitResponse>, Watermark),
        context: &mut Context,
    ) {
        if let Some(losers) = self.losers_by_key.get_mut(condition.key) {
            return losers.responders.push_back(loser);
        }
        let hash = xxh3_64_with_seed(condition.key, condition.version.unwrap_or(u64::MAX));
        let (counted_hash, count) = self.counts.entry(hash as u8).or_default();
        *count = 1 + *count * usize::from(std::mem::replace(counted_hash, hash) == hash);
        if *count < min_count {
            return loser.0.respond(&CommitResponse::Conflict, context);
        }
        let losers = self.losers_by_key.entry(condition.key.into()).or_default();
        losers.responders.push_back(loser);
    }

    pub(crate) fn release_conflicts(&mut self, context: &mut Context) {
        self.losers_by_key.retain(|_, losers| {
            let length = losers.responders.len();
            // It never falls, or the last ones of a burst would wait many times as long.
            losers.released_count = (losers.released_count).max(length.div_ceil(MAX_RELEASE_COUNT));
            let count = losers.released_count.max(MIN_RELEASED_COUNT).min(length);
            for (responder, watermark) in losers.responders.drain(..count) {
                context.raise_watermark(watermark);
                responder.respond(&CommitResponse::Conflict, context);
            }
            count < length
        });
    }
}
