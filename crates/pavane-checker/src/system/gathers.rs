//! What decides whether a reply only fills the accumulator of its gather.

use pavane_core::{CheckedNode, FrameId, Timing};
use xxhash_rust::xxh3::xxh3_128;

use crate::transitions::catch_panic;

/// Hashes the frame `id` of `node`, with the result of the scopes around it: a reply interrupts a
/// failed one. Returns `None` if that result depends on timing, and so on more than one evaluation.
pub(super) fn hash_gathering_frame(node: &mut CheckedNode, id: FrameId) -> Option<u128> {
    let timing = node.set_timing(Timing::default());
    let has_failed_scope = catch_panic(|| node.has_failed_scope(id));
    let reads = node.get_timing_reads();
    node.set_timing(timing);
    if reads.has_sample || reads.combination_count > 0 {
        return None;
    }
    let mut bytes = vec![u8::from(has_failed_scope.ok()?)];
    let frames = node.list_frames().filter(|status| status.id == id);
    frames
        .filter_map(|status| status.frame)
        .for_each(|frame| frame.encode(&mut bytes));
    Some(xxh3_128(&bytes))
}
