//! Lets a replica tell whether another leader has run a step at which this one has panicked.

use crate::executor::RoleExecutor;
use crate::frames::entry::Entry;
use crate::{Frame, FrameId, PartInfo, decode, encode};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

/// A frame with more encodings in uncommitted batches has no [`StepHistory`].
const MAX_HASH_COUNT: usize = 4;

/// The hashes of a frame's encodings since its last committed one, each with the number of batches whose
/// commit includes it.
pub(crate) type StoredHashes = SmallVec<[(u64, u64); 2]>;

/// What a replicated role had stored about a frame before one of its steps.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct StepHistory {
    #[serde(with = "encoded_id")]
    id: FrameId,
    /// The hashes of the encodings with which a later leader can start.
    hashes: [Option<u64>; MAX_HASH_COUNT],
    /// Whether one of them is committed.
    is_committed: bool,
    /// For the first step of a frame that a timer or condition has caused, its [`compute_first_step_key`] and the term.
    first_step: Option<(u64, u64)>,
}

mod encoded_id {
    use super::{FrameId, decode, encode};
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    pub fn serialize<S: Serializer>(id: &FrameId, serializer: S) -> Result<S::Ok, S::Error> {
        encode(id).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<FrameId, D::Error> {
        decode(&Vec::deserialize(deserializer)?).map_err(Error::custom)
    }
}

/// Identifies the first steps of `part` in all instances of the timer or condition behind `id`, if there is one.
fn compute_first_step_key(id: FrameId, part: &PartInfo) -> Option<u64> {
    (id.get_trigger_tag() != 0).then(|| id.get_trigger_tag() ^ part.id.0)
}

fn encode_frame(frame: &dyn Frame) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame.encode(&mut bytes);
    bytes
}

/// A frame that a message starts is stored before its first step if it is paused.
fn has_taken_step(entry: &Entry) -> bool {
    match (&entry.frame, entry.part.create) {
        (Some(frame), Some(create)) => encode_frame(&**frame) != encode_frame(&*create()),
        (frame, _) => frame.is_some() || entry.is_tombstone(),
    }
}

impl RoleExecutor {
    /// Notes that the frame at `slot` has the encoding `bytes` once `batch_count` batches are committed.
    pub(crate) fn record_stored_hash(&mut self, slot: usize, bytes: &[u8], batch_count: u64) {
        if self.log.is_replicated {
            let hashes = &mut self.frames.slots[slot].get_extras().stored_hashes;
            hashes.retain(|entry| entry.0 != batch_count);
            let committed_index =
                (hashes.iter()).rposition(|entry| entry.0 <= self.log.held.released_count);
            hashes.drain(..committed_index.unwrap_or(0));
            hashes.push((batch_count, xxh3_64(bytes)));
        }
    }

    /// Stores the term if the frame at `slot` has just taken its first step for a timer or condition.
    #[inline]
    pub(crate) fn record_first_step(&mut self, slot: usize) {
        let (entry, term) = (&self.frames.slots[slot], self.services.nonce);
        if self.log.is_replicated
            && entry.id.is_durable()
            && self.role.state.schema.is_some()
            && (entry.extras.as_ref()).is_none_or(|extras| extras.stored_hashes.is_empty())
            && let Some(key) = compute_first_step_key(entry.id, entry.part)
            && self.durable.first_step_terms.get(&key) != Some(&term)
        {
            self.durable.first_step_terms.insert(key, term);
        }
    }

    /// Returns the history before the next step of `entry`, in a replicated role.
    pub(crate) fn get_step_history(&self, entry: &Entry) -> Option<StepHistory> {
        let stored = (entry.extras.as_ref()).map_or(&[][..], |extras| &extras.stored_hashes);
        let committed_index =
            (stored.iter()).rposition(|entry| entry.0 <= self.log.held.released_count);
        let stored = &stored[committed_index.unwrap_or(0)..];
        (self.log.is_replicated && stored.len() <= MAX_HASH_COUNT).then(|| StepHistory {
            id: entry.id,
            hashes: std::array::from_fn(|index| Some(stored.get(index)?.1)),
            is_committed: committed_index.is_some(),
            first_step: compute_first_step_key(entry.id, entry.part)
                .filter(|_| stored.is_empty())
                .map(|key| (key, self.services.nonce)),
        })
    }

    /// Returns whether the loaded state shows that another leader has run the step after `history`, or that
    /// of a later instance of its timer or condition.
    pub(crate) fn has_run_step(&self, history: &StepHistory) -> bool {
        let has_later_term = |(key, term)| self.durable.first_step_terms.get(&key) > Some(&term);
        match self.durable.stored_frames.get(&history.id) {
            None => history.is_committed || history.first_step.is_some_and(has_later_term),
            Some(bytes) => {
                let mut entries = self.frames.slots.iter().map(|(_, entry)| entry);
                !history.hashes.contains(&Some(xxh3_64(bytes)))
                    && (history.hashes[0].is_some()
                        || entries.any(|entry| entry.id == history.id && has_taken_step(entry)))
            }
        }
    }
}
