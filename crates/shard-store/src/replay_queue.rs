//! The writes of a replay whose hash buckets are updated later, on several threads.
//!
//! A write takes a fresh slot at once, which touches no cold memory. See journal/large-groups.md.

use crate::Entry;
use crate::arena::{Arena, Handle};
use crate::partition::{PARTITION_COUNT, Partition, get_partition_index};
use pavane::{PrefetchBatch, WorkerPool};
use smallvec::SmallVec;

/// The size of a batch, for which [`ReplayQueue::count_batches`] counts this much more for each write.
const BATCH_BYTES: usize = if cfg!(test) { 16 << 10 } else { 8 << 20 };
const WRITE_BYTES: usize = 256;
const PREFETCH_WRITE_COUNT: usize = 32;

#[derive(Clone, Copy)]
struct QueuedWrite {
    hash: u64,
    /// For a deletion, its slot holds only the key.
    handle: Handle,
    is_deletion: bool,
}

#[derive(Clone, Default)]
pub struct ReplayQueue {
    /// The writes of each partition, in their order. It is empty if there are none.
    writes: Vec<Vec<QueuedWrite>>,
    byte_count: usize,
}

impl ReplayQueue {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    /// Returns the number of full batches, each of which is worth waking the threads for.
    pub fn count_batches(&self) -> usize {
        self.byte_count / BATCH_BYTES
    }

    pub fn push_write(&mut self, arena: &mut Arena, hash: u64, entry: Entry, phase: u8) {
        let (is_deletion, version) = (entry.version == 0, entry.version.max(1));
        let handle = arena.store_entry(Entry { version, ..entry }, phase, None);
        self.byte_count += WRITE_BYTES + entry.count_bytes();
        self.writes.resize_with(PARTITION_COUNT, Vec::new);
        self.writes[get_partition_index(hash)].push(QueuedWrite {
            hash,
            handle,
            is_deletion,
        });
    }

    /// If `key` has a write here, returns the slot that its newest one leaves it with.
    pub fn find_write(&self, arena: &Arena, hash: u64, key: &[u8]) -> Option<Option<Handle>> {
        let mut writes = self.writes.get(get_partition_index(hash))?.iter();
        let write =
            writes.rfind(|write| write.hash == hash && arena.get_entry(write.handle).key == key)?;
        Some((!write.is_deletion).then_some(write.handle))
    }

    /// Applies the writes to `partitions`, and returns the slots that no bucket refers to afterwards.
    pub fn apply_writes(
        self,
        partitions: &mut [Partition],
        arena: &Arena,
        pool: WorkerPool,
    ) -> Vec<Handle> {
        let mut tasks =
            Vec::from_iter((partitions.iter_mut().zip(self.writes)).map(|pair| (pair, Vec::new())));
        pool.visit_items(&mut tasks, |((partition, writes), unused_handles)| {
            for group in writes.chunks(PREFETCH_WRITE_COUNT) {
                apply_group(partition, arena, group, unused_handles);
            }
        });
        tasks.into_iter().flat_map(|task| task.1).collect()
    }
}

fn apply_group(
    partition: &mut Partition,
    arena: &Arena,
    writes: &[QueuedWrite],
    unused_handles: &mut Vec<Handle>,
) {
    let batch = &mut PrefetchBatch::default();
    (writes.iter()).for_each(|write| partition.prefetch_bucket(write.hash, batch));
    batch.start_loads();
    let find_handles =
        |write: &QueuedWrite| Some([partition.find_handle(write.hash, |_| true)?.1, write.handle]);
    let handles = writes.iter().filter_map(find_handles).flatten();
    arena.prefetch_keys(&SmallVec::<[_; 2 * PREFETCH_WRITE_COUNT]>::from_iter(
        handles,
    ));
    for &QueuedWrite {
        hash,
        handle,
        is_deletion,
    } in writes
    {
        let found = partition.find_handle(hash, |other| {
            arena.get_entry(other).key == arena.get_entry(handle).key
        });
        match (found, is_deletion) {
            (None, false) => partition.insert_handle(hash, handle),
            (None, true) => {}
            (Some((index, _)), false) => partition.set_handle(index, handle),
            (Some((index, _)), true) => partition.remove_handle(index),
        }
        unused_handles.extend(found.map(|pair| pair.1));
        unused_handles.extend(is_deletion.then_some(handle));
    }
}
