//! Samples the keys of a [`Participant`]'s operations, which shows the load of any interval of their hashes.
//!
//! A sample is the first key of a batch, and stands for all operations of its kind since the previous sample. So the
//! cost does not depend on the size of the batches.

use crate::{Batch, HashInterval, Key, Participant};
use shard_store::{compute_key_hash, find_tag};
use std::collections::BTreeMap;

/// The samples of one kind of operation in a window, which has at most four times as many if the load rises.
const SAMPLE_COUNT: usize = 512;
/// Fewer samples of one hash may be chance.
const MIN_HOT_SAMPLE_COUNT: u64 = 4;

/// Operations and their bytes. A key that several clients read in one batch counts once.
#[pavane::data]
#[derive(Copy, Default)]
pub struct Load {
    /// Reads of one key, commits, and parts of transactions.
    pub operation_count: u64,
    /// The size of those commits and parts.
    pub byte_count: u64,
}

impl std::ops::AddAssign for Load {
    fn add_assign(&mut self, other: Self) {
        self.operation_count += other.operation_count;
        self.byte_count += other.byte_count;
    }
}

/// The samples of one kind of operation.
#[pavane::data]
#[derive(Default)]
struct Sampler {
    samples: Vec<(Key, Load)>,
    /// What no sample stands for yet.
    pending: Load,
    /// The least number of operations for which a sample stands.
    stride: u64,
}

impl Sampler {
    #[inline]
    fn record_load(&mut self, load: Load, get_key: impl FnOnce() -> Key) {
        self.pending += load;
        if load.operation_count > 0 && self.pending.operation_count >= self.stride {
            self.add_sample(get_key());
        }
    }

    fn add_sample(&mut self, key: Key) {
        self.samples.push((key, std::mem::take(&mut self.pending)));
        if self.samples.len() == 4 * SAMPLE_COUNT {
            let mut samples = std::mem::take(&mut self.samples).into_iter();
            while let Some((mut kept, dropped)) = samples.next().zip(samples.next()) {
                kept.1 += dropped.1;
                self.samples.push(kept);
            }
            self.stride = self.count_operations() / self.samples.len() as u64;
        }
    }

    fn count_operations(&self) -> u64 {
        self.samples
            .iter()
            .map(|(_, load)| load.operation_count)
            .sum()
    }

    fn take_samples(&mut self) -> Vec<(Key, Load)> {
        self.stride = self.count_operations() / SAMPLE_COUNT as u64;
        std::mem::take(&mut self.samples)
    }
}

/// A leader's samples since the start of its current window.
#[pavane::data]
#[derive(Default)]
pub struct LoadSamplers {
    /// For reads, for commits, and for parts.
    samplers: [Sampler; 3],
    /// The number of the next window, and `ownership_count` at the start of this one.
    start: (u64, u64),
    /// The result of the previous window.
    last_window: Option<LoadWindow>,
}

/// The load of each second of one window.
#[pavane::data]
#[derive(Default)]
pub struct LoadWindow {
    /// The sampled hashes in order, each with the load for which it stands in the whole window.
    hashes: Vec<(u64, Load)>,
    duration_ms: u64,
    /// The busiest tag, or key without one, if it was sampled repeatedly.
    pub hottest_tag: Option<Key>,
}

impl LoadWindow {
    /// Returns the window of `duration_ms` that has `samples`.
    pub fn new(samples: impl IntoIterator<Item = (Key, Load)>, duration_ms: u64) -> Self {
        let mut hashes = BTreeMap::<u64, (Load, u64, Key)>::new();
        for (key, load) in samples {
            let entry = (hashes.entry(compute_key_hash(&key))).or_insert((Load::default(), 0, key));
            entry.0 += load;
            entry.1 += 1;
        }
        let repeated = hashes
            .values()
            .filter(|entry| entry.1 >= MIN_HOT_SAMPLE_COUNT);
        let hottest = repeated.max_by_key(|entry| entry.0.operation_count);
        Self {
            hottest_tag: hottest.map(|(_, _, key)| find_tag(key).unwrap_or(key).into()),
            hashes: Vec::from_iter(hashes.iter().map(|(&hash, entry)| (hash, entry.0))),
            duration_ms,
        }
    }

    fn select_hashes(&self, interval: HashInterval) -> &[(u64, Load)] {
        let start = self
            .hashes
            .partition_point(|sample| sample.0 < interval.first);
        &self.hashes[start
            ..self
                .hashes
                .partition_point(|sample| sample.0 <= interval.last)]
    }

    fn divide_by_duration(&self, count: u64) -> u64 {
        count * 1000 / self.duration_ms.max(1)
    }

    /// Returns the load of `interval` in one second.
    pub fn compute_rate(&self, interval: HashInterval) -> Load {
        let mut sum = Load::default();
        (self.select_hashes(interval).iter()).for_each(|sample| sum += sample.1);
        Load {
            operation_count: self.divide_by_duration(sum.operation_count),
            byte_count: self.divide_by_duration(sum.byte_count),
        }
    }

    /// Iterates over the sampled hashes of `interval`, each with the operations a second up to and including it.
    pub fn iter_prefix_rates(&self, interval: HashInterval) -> impl Iterator<Item = (u64, u64)> {
        (self.select_hashes(interval).iter()).scan(0, |sum, (hash, load)| {
            *sum += load.operation_count;
            Some((*hash, self.divide_by_duration(*sum)))
        })
    }

    /// Returns the operations a second of all hashes.
    pub fn compute_total_rate(&self) -> u64 {
        self.compute_rate(HashInterval {
            first: 0,
            last: u64::MAX,
        })
        .operation_count
    }

    /// The same for [`Self::hottest_tag`].
    pub fn compute_hottest_rate(&self) -> u64 {
        let hash = self.hottest_tag.as_ref().map(|tag| compute_key_hash(tag));
        hash.map_or(0, |first| {
            self.compute_rate(HashInterval { first, last: first })
                .operation_count
        })
    }
}

impl Participant {
    /// It does nothing before the first [`Self::begin_load_window`].
    #[inline]
    pub(crate) fn sample_load(&mut self, batch: &Batch) {
        let Some(load) = &mut self.load_samplers else {
            return;
        };
        let [reads, commits, parts] = &mut load.samplers;
        let create_load = |count: usize, byte_count: usize| Load {
            operation_count: count as u64,
            byte_count: byte_count as u64,
        };
        let get_first_key =
            |commit: &crate::Commit| commit.iter_keys().next().cloned().unwrap_or_default();
        reads.record_load(create_load(batch.keys.len(), 0), || {
            batch.keys.decode_item(0)
        });
        let byte_count = batch.commits.count_bytes();
        commits.record_load(create_load(batch.commits.len(), byte_count), || {
            get_first_key(&batch.commits.decode_item(0))
        });
        let byte_count = batch.parts.iter().map(crate::DirectPart::count_bytes).sum();
        parts.record_load(create_load(batch.parts.len(), byte_count), || {
            get_first_key(&batch.parts[0].attempt.commit)
        });
    }

    /// Begins the window with `number`. The previous one has a result only if it had the preceding number, and so has
    /// lasted `duration_ms`, and if this group has kept its shards meanwhile.
    pub fn begin_load_window(&mut self, number: u64, duration_ms: u64) {
        let (load, ownership_count) = (
            self.load_samplers.get_or_insert_default(),
            self.moves.ownership_count,
        );
        let is_complete = std::mem::replace(&mut load.start, (number + 1, ownership_count))
            == (number, ownership_count);
        let mut samples = Vec::from_iter(load.samplers.iter_mut().flat_map(Sampler::take_samples));
        samples.retain(|(key, _)| self.owned_shards.contains_key(key));
        load.last_window =
            (is_complete && number > 0).then(|| LoadWindow::new(samples, duration_ms));
    }

    /// Returns the result of the last window.
    pub fn get_load_window(&self) -> Option<&LoadWindow> {
        self.load_samplers.as_ref()?.last_window.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_are_bounded_and_keep_the_rates() {
        let mut sampler = Sampler::default();
        let load = Load {
            operation_count: 3,
            byte_count: 300,
        };
        for number in 0..100_000u64 {
            let is_hot = compute_key_hash(&number.to_be_bytes()).is_multiple_of(4);
            sampler.record_load(load, || {
                if is_hot {
                    format!("{{hot}}{number}")
                } else {
                    format!("key{number}")
                }
                .into()
            });
            assert!(sampler.samples.len() < 4 * SAMPLE_COUNT);
        }
        let window = LoadWindow::new(sampler.take_samples(), 10_000);
        assert_eq!(window.hottest_tag, Some("hot".into()));
        assert!((29_900..=30_000).contains(&window.compute_total_rate()));
        assert!((6500..8500).contains(&window.compute_hottest_rate()));
    }
}
