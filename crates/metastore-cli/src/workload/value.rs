//! Values that are incompressible and that verify themselves.
//!
//! A value is a function of its key index, a nonce and its length, and its first bytes are
//! the nonce. A reader regenerates the value, so the nonce alone identifies it afterwards.

pub use metastore_client::balancer::mix_bits;

use std::num::NonZeroU32;

use super::ValueSizes;

/// The nonce and enough derived bytes to detect a value of another key.
pub const MIN_VALUE_BYTES: usize = 16;

const QUANTILE_COUNT: usize = 4096;

/// Identifies one value of a key.
pub type Nonce = NonZeroU32;

/// Yields the bytes that follow the nonce, 8 at a time.
fn generate_words(key: u32, nonce: Nonce, length: usize) -> impl Iterator<Item = [u8; 8]> {
    let identity = u64::from(key) << 32 | u64::from(nonce.get());
    let mut state = mix_bits(identity) ^ identity.rotate_left(17) ^ length as u64;
    std::iter::repeat_with(move || {
        state = state.wrapping_add(0x2d35_8dcc_aa6c_78a5);
        mix_bits(state).to_le_bytes()
    })
}

/// Appends the `length` bytes of the value to `output`.
pub fn append_value(output: &mut Vec<u8>, key: u32, nonce: Nonce, length: usize) {
    let end = output.len() + length;
    output.extend_from_slice(&nonce.get().to_le_bytes());
    let start = output.len();
    output.resize(end + 8, 0);
    let (chunks, _) = output[start..].as_chunks_mut::<8>();
    for (chunk, word) in chunks.iter_mut().zip(generate_words(key, nonce, length)) {
        *chunk = word;
    }
    output.truncate(end);
}

/// Returns the nonce if `value` is exactly what [`append_value`] writes for `key`.
pub fn verify_value(key: u32, value: &[u8]) -> Option<Nonce> {
    if value.len() < MIN_VALUE_BYTES {
        return None;
    }
    let (header, body) = value.split_first_chunk()?;
    let nonce = Nonce::new(u32::from_le_bytes(*header))?;
    let (chunks, remainder) = body.as_chunks::<8>();
    let mut words = generate_words(key, nonce, value.len());
    // Without a branch for each word, their multiplications overlap.
    let differences = (chunks.iter().zip(&mut words))
        .map(|(chunk, word)| u64::from_ne_bytes(*chunk) ^ u64::from_ne_bytes(word));
    let is_valid = differences.fold(0, |all, difference| all | difference) == 0
        && words.next()?.starts_with(remainder);
    is_valid.then_some(nonce)
}

/// Maps a nonce to a length, so that a retry can regenerate a value from its nonce.
pub struct LengthTable(Vec<u32>);

impl LengthTable {
    /// Tabulates the exponential distribution on `min_bytes..=max_bytes` with the mean `mean_bytes`.
    pub fn new(sizes: &ValueSizes) -> Self {
        let (min, max) = (f64::from(sizes.min_bytes), f64::from(sizes.max_bytes));
        let tabulate = |slope: f64| {
            (0..QUANTILE_COUNT).map(move |index| {
                let quantile = (index as f64 + 0.5) / QUANTILE_COUNT as f64;
                let fraction = (quantile * slope.exp_m1()).ln_1p() / slope;
                (min + fraction * (max - min)).round() as u32
            })
        };
        // The mean grows with the slope. The bounds are asymmetric so that no midpoint is 0.
        let (mut low, mut high) = (-100_000.0, 699.9);
        for _ in 0..50 {
            let slope = (low + high) / 2.0;
            let mean = tabulate(slope).map(f64::from).sum::<f64>() / QUANTILE_COUNT as f64;
            *(if mean < sizes.get_mean_bytes() {
                &mut low
            } else {
                &mut high
            }) = slope;
        }
        Self(tabulate(high).collect())
    }

    pub fn get_length(&self, nonce: Nonce) -> usize {
        self.0[nonce.get() as usize % QUANTILE_COUNT] as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NONCE: Nonce = Nonce::new(0xdead_beef).unwrap();

    fn build_value(key: u32, length: usize) -> Vec<u8> {
        let mut value = Vec::new();
        append_value(&mut value, key, NONCE, length);
        value
    }

    #[test]
    fn generated_value_verifies() {
        for length in MIN_VALUE_BYTES..50 {
            let value = build_value(3, length);
            assert_eq!(value.len(), length);
            assert_eq!(verify_value(3, &value), Some(NONCE));
        }
    }

    #[test]
    fn all_byte_values_are_about_equally_frequent() {
        let mut counts = [0; 256];
        for byte in build_value(3, 256_000) {
            counts[usize::from(byte)] += 1;
        }
        assert!(counts.iter().all(|count| (850..1150).contains(count)));
    }

    #[test]
    fn changed_truncated_or_misplaced_value_is_rejected() {
        let value = build_value(3, 61);
        assert_eq!(verify_value(4, &value), None);
        for index in 0..value.len() {
            assert_eq!(verify_value(3, &value[..index]), None);
            for bit in 0..8 {
                let mut changed = value.clone();
                changed[index] ^= 1 << bit;
                assert_eq!(verify_value(3, &changed), None, "byte {index}, bit {bit}");
            }
        }
    }

    #[test]
    fn lengths_have_the_requested_bounds_and_mean() {
        for (min_bytes, max_bytes, mean) in [
            (64, 1024, 256.0),
            (256, 256, 256.0),
            (16, 100, 90.0),
            (16, 65_536, 200.0),
        ] {
            let LengthTable(lengths) = LengthTable::new(&ValueSizes {
                min_bytes,
                max_bytes,
                mean_bytes: Some(mean),
            });
            assert!(
                lengths
                    .iter()
                    .all(|length| (min_bytes..=max_bytes).contains(length))
            );
            let actual = f64::from(lengths.iter().sum::<u32>()) / lengths.len() as f64;
            assert!(
                (actual - mean).abs() < 0.5,
                "mean {actual}, expected {mean}"
            );
        }
    }
}
