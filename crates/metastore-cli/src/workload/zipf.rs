//! Constant-time Zipf sampling, and the permutation that turns a rank into a key index.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::weighted::WeightedAliasIndex;

/// A bucket of ranks is at most this fraction of its first rank wide. The probability of a rank is
/// therefore within `exponent / 512` of the exact one, and the table fits the L2 cache.
const BUCKET_WIDTH_DIVISOR: u32 = 256;

/// Samples ranks in `0..count`, where rank `r` has a weight of `(r + 1)^-exponent`.
pub struct ZipfSampler {
    /// The first rank of each bucket, followed by `count`.
    boundaries: Vec<u32>,
    buckets: WeightedAliasIndex<f64>,
}

impl ZipfSampler {
    /// # Panics
    /// If `count` is 0 or `exponent` is not finite.
    pub fn new(count: u32, exponent: f64) -> Self {
        let mut boundaries = vec![0];
        let mut weights = Vec::new();
        let mut start = 0;
        while start < count {
            let width = (start / BUCKET_WIDTH_DIVISOR).clamp(1, count - start);
            let midpoint = f64::from(start) + (f64::from(width) + 1.0) / 2.0;
            weights.push(f64::from(width) * midpoint.powf(-exponent));
            start += width;
            boundaries.push(start);
        }
        let buckets = WeightedAliasIndex::new(weights).expect("count > 0 and a finite exponent");
        Self {
            boundaries,
            buckets,
        }
    }

    pub fn sample_rank(&self, random: &mut SmallRng) -> u32 {
        let bucket = random.sample(&self.buckets);
        random.random_range(self.boundaries[bucket]..self.boundaries[bucket + 1])
    }
}

/// An affine permutation of `0..count`. Keys are hashed to shards, so it needs no further mixing.
#[derive(Clone, Copy)]
pub struct Ranking {
    multiplier: u64,
    offset: u64,
    count: u64,
}

impl Ranking {
    pub fn new(count: u32, seed: u64) -> Self {
        let count = u64::from(count);
        let mut random = SmallRng::seed_from_u64(seed);
        let offset = random.random_range(0..count);
        let multiplier = std::iter::repeat_with(|| random.random_range(1..=count))
            .find(|&candidate| compute_gcd(candidate, count) == 1)
            .expect("the iterator is infinite");
        Self {
            multiplier,
            offset,
            count,
        }
    }

    pub fn get_index(&self, rank: u32) -> u32 {
        ((u64::from(rank) * self.multiplier + self.offset) % self.count) as u32
    }
}

fn compute_gcd(left: u64, right: u64) -> u64 {
    if right == 0 {
        left
    } else {
        compute_gcd(right, left % right)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sampled_ranks_match_the_exact_distribution() {
        const COUNT: u32 = 1_000_000;
        const SAMPLE_COUNT: u32 = 400_000;
        for exponent in [0.0, 0.6, 0.99] {
            let sum_weights = |end: u32| {
                (1..=end)
                    .map(|rank| f64::from(rank).powf(-exponent))
                    .sum::<f64>()
            };
            let sampler = ZipfSampler::new(COUNT, exponent);
            let mut random = SmallRng::seed_from_u64(1);
            let ranks: Vec<u32> = (0..SAMPLE_COUNT)
                .map(|_| sampler.sample_rank(&mut random))
                .collect();
            for end in [1, 10, 1_000, 100_000, COUNT] {
                let expected = sum_weights(end) / sum_weights(COUNT);
                let actual = ranks.iter().filter(|&&rank| rank < end).count() as f64
                    / f64::from(SAMPLE_COUNT);
                assert!(
                    (actual - expected).abs() < 0.003,
                    "exponent {exponent}, ranks below {end}: {actual} != {expected}"
                );
            }
        }
    }

    #[test]
    fn ranking_is_a_permutation() {
        for count in [1, 2, 360, 997] {
            let ranking = Ranking::new(count, 7);
            let mut indices: Vec<u32> = (0..count).map(|rank| ranking.get_index(rank)).collect();
            indices.sort_unstable();
            assert_eq!(indices, (0..count).collect::<Vec<_>>());
        }
    }
}
