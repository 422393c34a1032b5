//! Turns a workload into a schedule of requests.

use std::collections::VecDeque;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rand_distr::weighted::WeightedAliasIndex;
use smallvec::{SmallVec, smallvec};

use super::run::Run;
use super::verifier::{Condition, RequestIdentity, Write};
use crate::workload::{Operation, OperationKind, Placement, Ranking, ZipfSampler, mix_bits};
use metastore_client::balancer::Duplication;

/// After this many samples on shards that a request already has, it takes a second key on one.
const MAX_PLACEMENT_ATTEMPT_COUNT: usize = 2048;

/// The keys that are drawn together, while the sampler's tables are in the cache.
const DRAWN_KEY_COUNT: usize = 512;

/// The content of a request.
pub enum Body {
    Commit {
        identity: RequestIdentity,
        conditions: SmallVec<[Condition; 1]>,
        writes: SmallVec<[Write; 2]>,
    },
    Read {
        keys: SmallVec<[u32; 4]>,
    },
    Scan {
        keys: Range<u32>,
    },
}

impl Body {
    pub fn classify_duplication(&self) -> Duplication {
        let has_one_key = match self {
            Self::Commit {
                conditions, writes, ..
            } => {
                matches!(&writes[..], [write] if conditions.iter().all(|condition| condition.key == write.key))
            }
            Self::Read { keys } => keys.len() == 1,
            Self::Scan { .. } => false,
        };
        if has_one_key {
            Duplication::Cheap
        } else {
            Duplication::Costly
        }
    }
}

/// A generated request.
pub struct Arrival {
    /// Since the start of the load.
    pub scheduled_us: u64,
    pub operation_index: u32,
    /// An index into the generator's clients.
    pub client_offset: u32,
    /// For a commit, the shard of its first key.
    pub shard: u32,
    pub body: Body,
}

/// The sampling tables, which all threads share.
pub struct Samplers {
    operations: WeightedAliasIndex<f64>,
    /// For each operation, an index into `ranks`.
    distribution_indices: Vec<usize>,
    ranks: Vec<ZipfSampler>,
    /// Empty unless a distribution has a hot shard.
    keys_by_shard: Vec<Vec<u32>>,
}

impl Samplers {
    pub fn new(run: &Run) -> Self {
        let workload = &run.workload;
        let distributions = &workload.distributions;
        let mut keys_by_shard = Vec::new();
        if distributions
            .values()
            .any(|distribution| distribution.hot_shard_fraction > 0.0)
        {
            keys_by_shard.resize(run.shard_count, Vec::new());
            let mut buffer = Vec::new();
            (0..workload.keys.count)
                .for_each(|key| keys_by_shard[run.compute_shard(key, &mut buffer)].push(key));
            keys_by_shard.retain(|keys| !keys.is_empty());
        }
        let weights = workload
            .operations
            .iter()
            .map(|operation| operation.weight)
            .collect();
        let find_distribution = |operation: &Operation| {
            distributions
                .keys()
                .position(|name| *name == operation.distribution)
        };
        Self {
            operations: WeightedAliasIndex::new(weights).expect("the workload is valid"),
            distribution_indices: workload
                .operations
                .iter()
                .filter_map(find_distribution)
                .collect(),
            ranks: distributions
                .values()
                .map(|distribution| {
                    ZipfSampler::new(workload.keys.count, distribution.zipf_exponent)
                })
                .collect(),
            keys_by_shard,
        }
    }
}

/// One distribution's ranking and hot shard, which hold until `end_us`.
struct Epoch {
    end_us: f64,
    ranking: Ranking,
    /// Those that no request has taken yet.
    drawn_keys: Vec<u32>,
    hot_shard_index: usize,
    hot_shard_fraction: f64,
}

impl Epoch {
    /// Depends only on its parameters and the workload's seed, so all threads and processes agree.
    fn new(run: &Run, distribution_index: usize, time_us: f64) -> Self {
        let distribution = run
            .workload
            .distributions
            .values()
            .nth(distribution_index)
            .expect("the index is in range");
        let interval_us = distribution
            .ranking_interval_seconds
            .map_or(f64::MAX, |seconds| seconds * 1e6);
        let epoch_index = (time_us / interval_us).floor();
        let seed =
            mix_bits(!run.workload.seed) ^ (distribution_index as u64) << 40 ^ epoch_index as u64;
        Self {
            end_us: (epoch_index + 1.0) * interval_us,
            ranking: Ranking::new(run.workload.keys.count, seed),
            drawn_keys: Vec::new(),
            hot_shard_index: mix_bits(seed) as usize,
            hot_shard_fraction: distribution.hot_shard_fraction,
        }
    }

    #[inline]
    fn draw_key(&mut self, ranks: &ZipfSampler, random: &mut SmallRng) -> u32 {
        if self.drawn_keys.is_empty() {
            let keys = std::iter::repeat_with(|| self.ranking.get_index(ranks.sample_rank(random)));
            self.drawn_keys.extend(keys.take(DRAWN_KEY_COUNT));
        }
        self.drawn_keys.pop().expect("keys were drawn")
    }
}

/// The Poisson arrivals of a range of clients.
pub struct Generator<'a> {
    run: &'a Run,
    samplers: &'a Samplers,
    random: SmallRng,
    requests_per_us: f64,
    next_time_us: f64,
    first_client_index: u32,
    last_request_ids: Vec<u64>,
    epochs: Vec<Epoch>,
    deleted_keys: VecDeque<u32>,
    next_spare_index: u32,
    used_shards: Vec<bool>,
    key_buffer: Vec<u8>,
}

impl<'a> Generator<'a> {
    /// Generators with different `stream` values draw independent requests.
    pub fn new(run: &'a Run, samplers: &'a Samplers, clients: Range<u32>, stream: u64) -> Self {
        let workload = &run.workload;
        let client_fraction = clients.len() as f64 / f64::from(workload.clients.count);
        let spare_offset = u64::from(workload.keys.spare_count) * u64::from(clients.start)
            / u64::from(workload.clients.count);
        let mut generator = Self {
            run,
            samplers,
            random: SmallRng::seed_from_u64(mix_bits(!workload.seed) ^ stream),
            requests_per_us: workload.rate
                * workload.compute_requests_per_commit()
                * client_fraction
                / 1e6,
            next_time_us: 0.0,
            first_client_index: clients.start,
            last_request_ids: vec![0; clients.len()],
            epochs: (0..samplers.ranks.len())
                .map(|index| Epoch::new(run, index, 0.0))
                .collect(),
            deleted_keys: VecDeque::new(),
            next_spare_index: spare_offset as u32,
            used_shards: vec![false; run.shard_count],
            key_buffer: Vec::new(),
        };
        generator.advance_time();
        generator
    }

    /// The scheduled time of the next arrival, since the start of the load.
    pub fn get_next_time_us(&self) -> u64 {
        self.next_time_us as u64
    }

    pub fn end_arrivals(&mut self) {
        self.next_time_us = f64::INFINITY;
    }

    /// Makes `key`, which a commit deleted, a candidate for `create` operations.
    pub fn recycle_key(&mut self, key: u32) {
        if self.deleted_keys.len() < self.run.workload.keys.spare_count as usize {
            self.deleted_keys.push_back(key);
        }
    }

    pub fn generate_arrival(&mut self) -> Arrival {
        let operation_index = self.random.sample(&self.samplers.operations);
        let operation = &self.run.workload.operations[operation_index];
        let client_offset = self
            .random
            .random_range(0..self.last_request_ids.len() as u32);
        let keys = self.sample_keys(
            operation,
            self.samplers.distribution_indices[operation_index],
        );
        let mut shard = 0;
        let body = match operation.kind {
            OperationKind::Read => Body::Read { keys },
            OperationKind::Scan => Body::Scan {
                keys: self.run.keys.list_group(keys[0]),
            },
            kind => {
                shard = self.run.compute_shard(keys[0], &mut self.key_buffer) as u32;
                self.build_commit(kind, client_offset, &keys)
            }
        };
        let scheduled_us = self.get_next_time_us();
        self.advance_time();
        Arrival {
            scheduled_us,
            operation_index: operation_index as u32,
            client_offset,
            shard,
            body,
        }
    }

    fn advance_time(&mut self) {
        let is_bursting = |interval: f64, duration: f64| {
            (self.next_time_us / 1e6) % interval >= interval - duration
        };
        let bursts = self
            .run
            .workload
            .bursts
            .filter(|bursts| is_bursting(bursts.interval_seconds, bursts.duration_seconds));
        let rate = self.requests_per_us * bursts.map_or(1.0, |bursts| bursts.rate_factor);
        self.next_time_us += self.random.sample::<f64, _>(Exp1) / rate;
    }

    fn build_commit(&mut self, kind: OperationKind, client_offset: u32, keys: &[u32]) -> Body {
        let run = self.run;
        let require_known_version = |key| Condition {
            key,
            version: run.get_version(key),
        };
        let conditions = match kind {
            OperationKind::CompareAndSet => {
                keys.iter().copied().map(require_known_version).collect()
            }
            OperationKind::Create => smallvec![Condition {
                key: keys[0],
                version: None
            }],
            OperationKind::FencedWrite => {
                let lease_index = self
                    .random
                    .random_range(0..run.lease_keys.get_total_count());
                smallvec![require_known_version(
                    run.keys.get_total_count() + lease_index
                )]
            }
            _ => SmallVec::new(),
        };
        let writes = keys
            .iter()
            .map(|&key| Write {
                key,
                nonce: (kind != OperationKind::Delete).then(|| self.random.random()),
            })
            .collect();
        let request_id = &mut self.last_request_ids[client_offset as usize];
        *request_id += 1;
        let identity = RequestIdentity {
            client_index: self.first_client_index + client_offset,
            request_id: *request_id,
        };
        Body::Commit {
            identity,
            conditions,
            writes,
        }
    }

    fn sample_keys(
        &mut self,
        operation: &Operation,
        distribution_index: usize,
    ) -> SmallVec<[u32; 4]> {
        if operation.kind == OperationKind::Create {
            return smallvec![self.take_absent_key()];
        }
        if self.next_time_us >= self.epochs[distribution_index].end_us {
            self.epochs[distribution_index] =
                Epoch::new(self.run, distribution_index, self.next_time_us);
        }
        let first_key = self.sample_first_key(distribution_index);
        let key_count = operation.key_count.get() as usize;
        match operation.placement {
            _ if key_count == 1 => smallvec![first_key],
            Placement::Group => {
                let group = self.run.keys.list_group(first_key);
                (first_key..group.end)
                    .chain(group.start..first_key)
                    .take(key_count)
                    .collect()
            }
            Placement::DistinctShards => {
                self.sample_across_shards(first_key, key_count, distribution_index)
            }
        }
    }

    fn take_absent_key(&mut self) -> u32 {
        let run = self.run;
        let mut deleted_keys = std::iter::from_fn(|| self.deleted_keys.pop_front());
        deleted_keys
            .find(|&key| run.get_version(key).is_none())
            .unwrap_or_else(|| {
                self.next_spare_index = (self.next_spare_index + 1) % run.workload.keys.spare_count;
                run.workload.keys.count + self.next_spare_index
            })
    }

    fn sample_first_key(&mut self, distribution_index: usize) -> u32 {
        let (epoch, samplers) = (&mut self.epochs[distribution_index], self.samplers);
        let key = epoch.draw_key(&samplers.ranks[distribution_index], &mut self.random);
        if epoch.hot_shard_fraction > 0.0 && self.random.random_bool(epoch.hot_shard_fraction) {
            let hot_keys =
                &samplers.keys_by_shard[epoch.hot_shard_index % samplers.keys_by_shard.len()];
            return hot_keys[key as usize % hot_keys.len()];
        }
        key
    }

    fn sample_across_shards(
        &mut self,
        first_key: u32,
        key_count: usize,
        distribution_index: usize,
    ) -> SmallVec<[u32; 4]> {
        let (run, ranks, epoch) = (
            self.run,
            &self.samplers.ranks[distribution_index],
            &mut self.epochs[distribution_index],
        );
        let mut keys: SmallVec<[u32; 4]> = smallvec![first_key];
        self.used_shards.fill(false);
        self.used_shards[run.compute_shard(first_key, &mut self.key_buffer)] = true;
        let mut attempt_count = 0;
        while keys.len() < key_count {
            let mut key = epoch.draw_key(ranks, &mut self.random);
            while keys.contains(&key) {
                key = (key + 1) % run.workload.keys.count;
            }
            let is_shard_used = std::mem::replace(
                &mut self.used_shards[run.compute_shard(key, &mut self.key_buffer)],
                true,
            );
            attempt_count += 1;
            if !is_shard_used
                || keys.len() >= run.shard_count
                || attempt_count > MAX_PLACEMENT_ATTEMPT_COUNT
            {
                keys.push(key);
                attempt_count = 0;
            }
        }
        keys
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;
    use crate::workload::{Bursts, Workload};

    fn load_reference() -> Workload {
        let mut workload = Workload::parse(include_str!(
            "../../../../protocols/metastore/workloads/reference.toml"
        ))
        .unwrap();
        workload.keys.count = 100_000;
        workload
    }

    fn generate_arrivals(run: &Run, seconds: u64) -> Vec<Arrival> {
        let samplers = Samplers::new(run);
        let mut generator = Generator::new(run, &samplers, 0..run.workload.clients.count, 0);
        std::iter::from_fn(|| {
            (generator.get_next_time_us() < seconds * 1_000_000)
                .then(|| generator.generate_arrival())
        })
        .collect()
    }

    fn find_most_frequent<T: Ord>(values: impl Iterator<Item = T>) -> (T, u32) {
        let mut counts = BTreeMap::new();
        values.for_each(|value| *counts.entry(value).or_insert(0) += 1);
        counts.into_iter().max_by_key(|(_, count)| *count).unwrap()
    }

    #[test]
    fn reference_workload_has_the_stated_mix_and_widths() {
        let run = Run::new(load_reference(), 64);
        let arrivals = generate_arrivals(&run, 1);
        // The count per second, of conditions and of shards of each operation.
        let expectations = [
            (150_000.0, 0, 1),
            (30_000.0, 1, 1),
            (18_000.0, 2, 2),
            (1_980.0, 4, 4),
            (20.0, 0, 64),
            (600_000.0, 0, 0),
        ];
        for (index, (expected_count, condition_count, shard_count)) in (0..).zip(expectations) {
            let selected: Vec<_> = arrivals
                .iter()
                .filter(|arrival| arrival.operation_index == index)
                .collect();
            let deviation = (selected.len() as f64 - expected_count).abs();
            assert!(
                deviation < 4.0 * f64::sqrt(expected_count),
                "operation {index} has {} arrivals",
                selected.len()
            );
            for arrival in selected {
                if let Body::Commit {
                    conditions, writes, ..
                } = &arrival.body
                {
                    let shards: BTreeSet<_> = writes
                        .iter()
                        .map(|write| run.compute_shard(write.key, &mut Vec::new()))
                        .collect();
                    assert_eq!(
                        (conditions.len(), writes.len(), shards.len()),
                        (condition_count, shard_count, shard_count)
                    );
                }
            }
        }
    }

    #[test]
    fn hottest_key_changes_with_each_ranking_interval() {
        let run = Run::new(
            Workload {
                rate: 100.0,
                ..load_reference()
            },
            64,
        );
        let arrivals = generate_arrivals(&run, 60);
        let [first, second, third] = [0..15, 15..30, 30..60].map(|seconds| {
            let selected = arrivals
                .iter()
                .filter(|arrival| seconds.contains(&(arrival.scheduled_us / 1_000_000)));
            find_most_frequent(selected.filter_map(|arrival| match &arrival.body {
                Body::Read { keys } => Some(keys[0]),
                _ => None,
            }))
            .0
        });
        assert!(
            first == second && second != third,
            "{first}, {second}, {third}"
        );
    }

    #[test]
    fn bursts_and_hot_shards_take_their_share() {
        let bursts = Some(Bursts {
            interval_seconds: 2.0,
            duration_seconds: 1.0,
            rate_factor: 4.0,
        });
        let mut workload = Workload {
            rate: 2_000.0,
            bursts,
            ..load_reference()
        };
        workload.operations.truncate(1);
        workload
            .distributions
            .values_mut()
            .for_each(|distribution| distribution.hot_shard_fraction = 0.5);
        let arrivals = generate_arrivals(&Run::new(workload, 64), 2);
        let burst_count = arrivals
            .iter()
            .filter(|arrival| arrival.scheduled_us >= 1_000_000)
            .count();
        assert!((7_600..8_400).contains(&burst_count) && (9_600..10_400).contains(&arrivals.len()));
        let (_, hot_count) = find_most_frequent(arrivals.iter().map(|arrival| arrival.shard));
        assert!((4_800..5_800).contains(&hot_count), "{hot_count}");
    }
}
