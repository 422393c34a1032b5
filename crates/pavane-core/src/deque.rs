//! A binary search of a `VecDeque` whose result does not depend on the layout of its buffer.

use std::collections::VecDeque;

/// Returns the index of the first element of `deque` for which `predicate` is false, by binary search.
///
/// Unlike `VecDeque::partition_point`, it tests the same elements wherever the buffer wraps. A node
/// therefore agrees with the checker even if `predicate` does not partition `deque`.
pub fn find_partition_point<T>(
    deque: &VecDeque<T>,
    mut predicate: impl FnMut(&T) -> bool,
) -> usize {
    let (mut start, mut length) = (0, deque.len());
    while length > 1 {
        let middle = start + length / 2;
        start = std::hint::select_unpredictable(predicate(&deque[middle]), middle, start);
        length -= length / 2;
    }
    start + usize::from(deque.get(start).is_some_and(predicate))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_result_is_the_same_for_every_layout() {
        for (length, bits) in
            (0..7).flat_map(|length| (0..1 << length).map(move |bits| (length, bits)))
        {
            let elements = Vec::from_iter((0..length).map(|index| bits >> index & 1 == 1));
            let expected = find_partition_point(&elements.clone().into(), |&element| element);
            if elements.is_sorted_by_key(|element| !element) {
                assert_eq!(expected, elements.partition_point(|&element| element));
            }
            for front_length in 0..length {
                let mut deque = VecDeque::with_capacity(length);
                deque.extend(&elements[front_length..]);
                for &element in elements[..front_length].iter().rev() {
                    deque.push_front(element);
                }
                assert_eq!(find_partition_point(&deque, |&element| element), expected);
            }
        }
    }
}
