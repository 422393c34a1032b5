//! Builds the ordered index of an unchanging table by a sample sort, in short steps on several threads.
//!
//! Sampled keys divide the key space into ranges. Each worker first assigns some slots of the arena to
//! their ranges, and then sorts whole ranges, which fit its cache. See journal/large-groups.md.

use crate::Key;
use crate::arena::{Arena, Handle, SlotRange};
use crate::index_page::IndexPage;
use crate::key_index::{KeyIndex, count_shared_bytes, encode_pages};
use pavane::WorkerPool;

/// The keys of one worker in one step, which take a few milliseconds.
const TASK_KEY_COUNT: usize = if cfg!(test) { 32 } else { 1 << 13 };
/// The samples for each range. With so many, hardly any range has three times the mean size.
const RANGE_SAMPLE_COUNT: usize = 8;
const PREFETCH_KEY_COUNT: usize = 32;

/// Returns the eight bytes of `key` from `offset` on, padded with zeros, as a number with their order.
fn read_head(key: &[u8], offset: usize) -> u64 {
    let rest = &key[offset..];
    u64::from_be_bytes(match rest.first_chunk() {
        Some(&bytes) => bytes,
        None => std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0)),
    })
}

/// The progress of one build.
#[derive(Clone)]
pub struct IndexBuilder {
    /// The lower bound of each range but the first, after its [`read_head`] at `shared_length`.
    bounds: Vec<(u64, Key)>,
    /// The length of the prefix that all of `bounds` share.
    shared_length: usize,
    unassigned_slots: Vec<SlotRange>,
    /// The assigned handles of each worker, by range.
    assignments: Vec<Vec<Vec<Handle>>>,
    /// The ranges below this one are in `index`.
    sorted_range_count: usize,
    pub index: KeyIndex,
}

impl IndexBuilder {
    /// `handles` are those of the `key_count` entries of `arena`, in an order that does not depend on that of their keys.
    pub fn new(
        arena: &Arena,
        key_count: usize,
        handles: impl Iterator<Item = Handle>,
        pool: WorkerPool,
    ) -> Self {
        let handles = handles.take(key_count / TASK_KEY_COUNT * RANGE_SAMPLE_COUNT);
        let mut samples =
            Vec::from_iter(handles.map(|handle| Key::from(arena.get_entry(handle).key)));
        samples.sort_unstable();
        let shared_length = (samples.first().zip(samples.last()))
            .map_or(0, |(first, last)| count_shared_bytes(first, last));
        let bounds = samples.into_iter().step_by(RANGE_SAMPLE_COUNT).skip(1);
        let bounds = Vec::from_iter(bounds.map(|key| (read_head(&key, shared_length), key)));
        Self {
            assignments: vec![vec![Vec::new(); bounds.len() + 1]; pool.get_thread_count()],
            bounds,
            shared_length,
            unassigned_slots: arena.list_slot_ranges(TASK_KEY_COUNT),
            sorted_range_count: 0,
            index: KeyIndex::default(),
        }
    }

    /// Does one step, and returns whether `index` is complete.
    pub fn run_step(&mut self, arena: &Arena, pool: WorkerPool) -> bool {
        match self.unassigned_slots.is_empty() {
            true => self.sort_ranges(arena, pool),
            false => self.assign_slots(arena, pool),
        }
        self.sorted_range_count > self.bounds.len()
    }

    fn find_range_index(&self, key: &[u8]) -> usize {
        match self.bounds.first() {
            Some((_, first)) if key.starts_with(&first[..self.shared_length]) => {
                let head = read_head(key, self.shared_length);
                (self.bounds).partition_point(|bound| {
                    bound.0 < head || bound.0 == head && &bound.1[..] <= key
                })
            }
            Some((_, first)) if key > &first[..] => self.bounds.len(),
            _ => 0,
        }
    }

    fn assign_slots(&mut self, arena: &Arena, pool: WorkerPool) {
        let mut assignments = std::mem::take(&mut self.assignments);
        let mut tasks = Vec::from_iter(
            (assignments.iter_mut()).zip(std::iter::from_fn(|| self.unassigned_slots.pop())),
        );
        pool.visit_items(&mut tasks, |(ranges, slots)| {
            for (handle, entry) in arena.iter_entries(slots.clone()) {
                ranges[self.find_range_index(entry.key)].push(handle);
            }
        });
        self.assignments = assignments;
    }

    fn sort_ranges(&mut self, arena: &Arena, pool: WorkerPool) {
        let indices = (self.sorted_range_count..=self.bounds.len()).take(pool.get_thread_count());
        let mut tasks = Vec::from_iter(indices.map(|index| {
            let lists = self
                .assignments
                .iter_mut()
                .map(|ranges| std::mem::take(&mut ranges[index]));
            (Vec::from_iter(lists), Vec::new())
        }));
        pool.visit_items(&mut tasks, |(lists, pages)| {
            *pages = sort_range(arena, &lists.concat())
        });
        self.sorted_range_count += tasks.len();
        (tasks.into_iter().flat_map(|task| task.1)).for_each(|page| self.index.insert_page(page));
    }
}

fn sort_range(arena: &Arena, handles: &[Handle]) -> Vec<IndexPage> {
    // Each slot is on another page of memory, so the keys are copied together first.
    let (mut bytes, mut ranges) = (Vec::new(), Vec::with_capacity(handles.len()));
    for group in handles.chunks(PREFETCH_KEY_COUNT) {
        arena.prefetch_keys(group);
        for &handle in group {
            let start = bytes.len();
            bytes.extend_from_slice(arena.get_entry(handle).key);
            ranges.push(start..bytes.len());
        }
    }
    let keys = ranges.iter().map(|range| &bytes[range.clone()]);
    let first_key = keys.clone().next().unwrap_or_default();
    let shared_length = keys.clone().fold(first_key.len(), |length, key| {
        count_shared_bytes(&first_key[..length], key)
    });
    let mut pairs = Vec::from_iter(keys.map(|key| (read_head(key, shared_length), key)));
    pairs.sort_unstable();
    encode_pages(pairs.into_iter().map(|pair| pair.1))
}
