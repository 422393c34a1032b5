//! The workload's keys: a dense range of indices, and their text.

use super::{KeyShape, mix_bits};

const INDEX_DIGIT_COUNT: usize = 8;
const MEMBER_DIGIT_COUNT: usize = 4;
const PADDING: u8 = b'.';

/// An odd number, and its inverse modulo 2^64.
const MULTIPLIER: u64 = 0x9E37_79B9_7F4A_7C15;
const INVERSE_MULTIPLIER: u64 = 0xF1DE_83E1_9937_733D;

/// A bijection, which the inverse of `multiplier` reverses.
fn permute_number(number: u64, multiplier: u64) -> u64 {
    let product = number.wrapping_mul(multiplier);
    (product ^ product >> 32).wrapping_mul(multiplier)
}

/// Iterates over the bytes of a random key, whose first eight determine `index`.
fn iter_random_bytes(index: u32) -> impl Iterator<Item = u8> {
    let first_word = permute_number(index.into(), MULTIPLIER);
    std::iter::successors(Some(first_word), |&word| Some(mix_bits(!word)))
        .flat_map(u64::to_be_bytes)
}

/// Converts between indices and keys.
///
/// A key is the prefix and its index in hexadecimal. With groups it is `prefix{group}member`, and
/// the braces place all members on one shard.
pub struct KeySpace {
    /// The key of index 0.
    template: Vec<u8>,
    digit_offset: usize,
    group_size: u32,
    total_count: u32,
    is_random: bool,
}

impl KeySpace {
    pub fn new(shape: &KeyShape) -> Self {
        let is_grouped = shape.group_size > 1;
        let digits = if is_grouped {
            "{00000000}0000"
        } else {
            "00000000"
        };
        let mut template = format!("{}{digits}", shape.prefix).into_bytes();
        template.resize(template.len().max(shape.min_bytes), PADDING);
        Self {
            template,
            digit_offset: shape.prefix.len() + usize::from(is_grouped),
            group_size: shape.group_size,
            is_random: shape.is_random,
            total_count: shape.count + shape.spare_count,
        }
    }

    /// The count of preloaded and spare keys.
    pub fn get_total_count(&self) -> u32 {
        self.total_count
    }

    pub fn get_key_length(&self) -> usize {
        self.template.len()
    }

    /// The length of the prefix that the keys of one group share, with the `}` that selects its shard.
    pub fn get_group_prefix_length(&self) -> usize {
        self.digit_offset + INDEX_DIGIT_COUNT + usize::from(self.group_size > 1)
    }

    /// The indices of the group of `index`, in key order.
    pub fn list_group(&self, index: u32) -> std::ops::Range<u32> {
        let start = index - index % self.group_size;
        start..self.total_count.min(start + self.group_size)
    }

    pub fn append_key(&self, output: &mut Vec<u8>, index: u32) {
        let start = output.len() + self.digit_offset;
        output.extend_from_slice(&self.template);
        let digits = &mut output[start..];
        if self.is_random {
            (digits.iter_mut().zip(iter_random_bytes(index)))
                .for_each(|(digit, byte)| *digit = byte);
        } else if self.group_size == 1 {
            write_digits(&mut digits[..INDEX_DIGIT_COUNT], index);
        } else {
            write_digits(&mut digits[..INDEX_DIGIT_COUNT], index / self.group_size);
            write_digits(
                &mut digits[INDEX_DIGIT_COUNT + 1..][..MEMBER_DIGIT_COUNT],
                index % self.group_size,
            );
        }
    }

    pub fn format_key(&self, index: u32) -> Vec<u8> {
        let mut key = Vec::new();
        self.append_key(&mut key, index);
        key
    }

    /// Returns the index of `key`, or `None` if it is not one of the workload's keys.
    pub fn parse_key(&self, key: &[u8]) -> Option<u32> {
        if key.len() != self.template.len() {
            return None;
        }
        if self.is_random {
            let bytes = key.strip_prefix(&self.template[..self.digit_offset])?;
            let index = permute_number(
                u64::from_be_bytes(*bytes.first_chunk()?),
                INVERSE_MULTIPLIER,
            ) as u32;
            let is_equal = iter_random_bytes(index)
                .take(bytes.len())
                .eq(bytes.iter().copied());
            return (is_equal && index < self.total_count).then_some(index);
        }
        let mut end = self.digit_offset + INDEX_DIGIT_COUNT;
        let mut index = parse_digits(&key[self.digit_offset..end])?;
        if self.group_size > 1 {
            let member = parse_digits(&key[end + 1..][..MEMBER_DIGIT_COUNT])?;
            if key[end] != b'}' || member >= self.group_size {
                return None;
            }
            index = index.checked_mul(self.group_size)?.checked_add(member)?;
            end += 1 + MEMBER_DIGIT_COUNT;
        }
        let has_template = key[..self.digit_offset] == self.template[..self.digit_offset]
            && key[end..].iter().all(|&byte| byte == PADDING);
        (has_template && index < self.total_count).then_some(index)
    }
}

/// Fills `digits` with `number` in lowercase hexadecimal.
pub fn write_digits(digits: &mut [u8], mut number: u32) {
    for digit in digits.iter_mut().rev() {
        *digit = b"0123456789abcdef"[number as usize % 16];
        number /= 16;
    }
}

/// The inverse of [`write_digits`], for at most 8 digits.
pub fn parse_digits(digits: &[u8]) -> Option<u32> {
    // Branches on the digits would be mispredicted about every other time.
    let mut is_valid = digits.len() <= INDEX_DIGIT_COUNT;
    let mut number = 0;
    for &digit in digits {
        is_valid &= digit.is_ascii_digit() | (b'a'..=b'f').contains(&digit);
        number = number << 4 | u32::from((digit & 0xf) + 9 * (digit >> 6));
    }
    is_valid.then_some(number)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_key_space(group_size: u32) -> KeySpace {
        KeySpace::new(&KeyShape {
            count: 990,
            spare_count: 10,
            prefix: "k/".into(),
            min_bytes: 18,
            group_size,
            is_random: false,
        })
    }

    #[test]
    fn random_keys_parse_back_and_have_no_order() {
        let keys = KeySpace {
            is_random: true,
            ..build_key_space(1)
        };
        assert!((0..1000).all(|index| keys.parse_key(&keys.format_key(index)) == Some(index)));
        let descents =
            (1..1000).filter(|&index| keys.format_key(index) < keys.format_key(index - 1));
        assert!((400..600).contains(&descents.count()));
        let mut key = keys.format_key(7);
        key[17] ^= 1;
        assert_eq!(keys.parse_key(&key), None);
    }

    #[test]
    fn keys_parse_back_and_sort_by_index() {
        for group_size in [1, 7] {
            let keys = build_key_space(group_size);
            assert!((0..1000).map(|index| keys.format_key(index)).is_sorted());
            assert!((0..1000).all(|index| keys.parse_key(&keys.format_key(index)) == Some(index)));
        }
        assert_eq!(build_key_space(7).format_key(76), b"k/{0000000a}0006..");
    }

    #[test]
    fn group_prefix_contains_the_whole_tag() {
        let keys = build_key_space(7);
        assert_eq!(
            &keys.format_key(76)[..keys.get_group_prefix_length()],
            b"k/{0000000a}"
        );
    }

    #[test]
    fn foreign_keys_do_not_parse() {
        let keys = build_key_space(7);
        for key in [
            "",
            "x/{0000000a}0006..",
            "k/{0000000A}0006..",
            "k/{0000000a}0007..",
            "k/{0000ffff}0000..",
            "k/{0000000a}0006.x",
        ] {
            assert_eq!(keys.parse_key(key.as_bytes()), None, "{key}");
        }
    }
}
