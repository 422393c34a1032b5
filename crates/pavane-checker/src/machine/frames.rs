//! What a machine tells the continuation about frames: what repeats, and what a node reclaims.

use pavane_core::{ReclamationSettings, encode};
use xxhash_rust::xxh3::xxh3_128;

/// A state of a node, or a message, without the ids of instances.
#[derive(Clone, Debug, Default)]
pub struct Content {
    /// The hash of what belongs to no frame.
    pub shared: u128,
    /// The frames, and the messages for frames.
    pub parts: Vec<ContentPart>,
}

/// A frame, or a message for one.
#[derive(Clone, Debug)]
pub struct ContentPart {
    /// The hashes of the ids of the instance and of the frame. They only group the parts.
    pub address: [u64; 2],
    /// The hash of everything else but `loop_indices`.
    pub hash: u128,
    /// The iterations of the loops that it is in. Only their order within the instance counts.
    pub loop_indices: Vec<u64>,
}

impl Content {
    /// Hashes the multiset `contents`, so that a renumbering of the instances, of their calls and of their
    /// iterations does not change the result.
    pub fn hash_all<'a>(contents: impl Iterator<Item = &'a Self>) -> u128 {
        let (mut sum, mut parts) = (0_u128, Vec::new());
        for content in contents {
            sum = sum.wrapping_add(content.shared);
            parts.extend(&content.parts);
        }
        parts.sort_unstable_by_key(|part| part.address);
        let instances = parts.chunk_by(|left, right| left.address[0] == right.address[0]);
        sum.wrapping_add(hash_multiset(instances.map(hash_instance)))
    }
}

fn hash_multiset(hashes: impl Iterator<Item = u128>) -> u128 {
    xxh3_128(&hashes.fold(0, u128::wrapping_add).to_le_bytes())
}

/// `parts` are those of one instance, sorted by address.
fn hash_instance(parts: &[&ContentPart]) -> u128 {
    let mut indices = Vec::from_iter(parts.iter().flat_map(|part| &part.loop_indices));
    indices.sort_unstable();
    indices.dedup();
    let hash_part = |part: &&ContentPart| {
        let compute_rank = |index| indices.partition_point(|&other| other < index);
        let ranks = Vec::from_iter(part.loop_indices.iter().map(compute_rank));
        xxh3_128(&encode(&(part.hash, ranks)))
    };
    let frames = parts.chunk_by(|left, right| left.address == right.address);
    hash_multiset(frames.map(|parts| hash_multiset(parts.iter().map(hash_part))))
}

/// What a node does when the keepalives of one frame are due.
#[derive(Clone, Debug, Default)]
pub struct Keepalives {
    /// The node and the key of each frame that gets one.
    pub receivers: Vec<(u32, u64)>,
    /// The keys of the instances for whose later calls the node keeps messages.
    pub calling_instances: Vec<u64>,
    /// The keys of the frames whose waiting messages add their [`MessageAddress::names`] to the receivers.
    pub buffering_frames: Vec<u64>,
}

impl Keepalives {
    /// Returns whether they have no effect.
    pub fn is_empty(&self) -> bool {
        self.receivers.is_empty()
            && self.calling_instances.is_empty()
            && self.buffering_frames.is_empty()
    }
}

/// The frames of one state of one node, as far as its reclamation depends on them.
#[derive(Clone, Debug, Default)]
pub struct FrameTimers {
    /// For each frame, the [`TimerInfo::key`](super::TimerInfo::key) that its abandonment would have.
    pub frame_keys: Vec<u64>,
    /// The key of each frame that is blocked in a loop, if the keepalives after its steps have an effect.
    pub loops: Vec<(u64, Keepalives)>,
    /// Whether the node leads its group.
    pub is_leader: bool,
    /// The durations and limits on a cluster.
    pub settings: ReclamationSettings,
}

/// The receiver of a message that is not kept for ever.
#[derive(Clone, Debug)]
pub struct MessageAddress {
    /// The key of the frame; see [`FrameTimers::frame_keys`].
    pub frame_key: u64,
    /// The key of the instance, if only a call can start the frame.
    pub calling_instance: Option<u64>,
    /// Whether only the leader among the destinations takes it.
    pub needs_leader: bool,
    /// Whether the receiver stores it until its frame starts.
    pub is_durable: bool,
    /// The node and the key of each frame whose name travels with the message.
    pub names: Vec<(u32, u64)>,
}
