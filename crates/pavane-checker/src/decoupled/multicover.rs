//! Decides whether one configuration per member can satisfy all quorum constraints together.

use foldhash::HashSet;

/// Bit `index` is set if a configuration counts towards the constraint at `index`, and bit
/// `WAIVER_SHIFT + index` as well if it satisfies that constraint by itself.
pub type Mask = u128;

pub const WAIVER_SHIFT: usize = 64;

/// Picks one mask from each `options[member]` so that bit `index` is set in at least
/// `counts[index]` of them, or one waives it. Members with waivers should be first, and members with
/// equal options adjacent and last.
pub fn solve_multicover(options: &[&[Mask]], counts: &[u8]) -> Option<Vec<Mask>> {
    let mut solver = Solver {
        options,
        failures: HashSet::default(),
        chosen: Vec::new(),
    };
    solver
        .assign_members(counts.to_vec())
        .then_some(solver.chosen)
}

/// Removes duplicates and masks that are subsets of another mask.
pub fn retain_maximal_masks(mut masks: Vec<Mask>) -> Vec<Mask> {
    masks.sort_unstable_by_key(|&mask| (mask.count_zeros(), mask));
    let mut maximal: Vec<Mask> = Vec::new();
    for mask in masks {
        if !maximal.iter().any(|other| mask & !other == 0) {
            maximal.push(mask);
        }
    }
    maximal
}

struct Solver<'a> {
    options: &'a [&'a [Mask]],
    failures: HashSet<(usize, Vec<u8>)>,
    chosen: Vec<Mask>,
}

impl Solver<'_> {
    fn assign_members(&mut self, remaining: Vec<u8>) -> bool {
        let member = self.chosen.len();
        let unmet = (0..remaining.len()).filter(|&index| remaining[index] > 0);
        let unmet_mask: Mask = unmet.map(|index| 1 << index).sum();
        if unmet_mask == 0 {
            self.chosen.resize(self.options.len(), 0);
            return true;
        }
        let key = (member, remaining);
        let remaining = &key.1;
        let later_masks = self.options[member..].iter().copied().flatten();
        let waivable = later_masks.fold(0, |bits, mask| bits | mask >> WAIVER_SHIFT);
        if self.failures.contains(&key) || !self.has_capacity(remaining, unmet_mask & !waivable) {
            return false;
        }
        let mut masks = retain_maximal_masks(
            self.options[member]
                .iter()
                .map(|mask| mask & (unmet_mask | unmet_mask << WAIVER_SHIFT))
                .collect(),
        );
        masks.sort_by_cached_key(|&mask| {
            (
                -sum_counts(remaining, mask >> WAIVER_SHIFT),
                -sum_counts(remaining, mask & unmet_mask),
            )
        });
        for mask in masks {
            self.chosen.push(mask);
            let next = remaining
                .iter()
                .enumerate()
                .map(|(index, &count)| subtract_mask(count, mask, index));
            if self.assign_members(next.collect()) {
                return true;
            }
            self.chosen.pop();
        }
        self.failures.insert(key);
        false
    }

    /// Counting bound for all unmet constraints, for each one, and for each pair.
    fn has_capacity(&self, remaining: &[u8], unmet_mask: Mask) -> bool {
        let is_within_bound = |subset: Mask| {
            let groups = self.options[self.chosen.len()..].chunk_by(|a, b| std::ptr::eq(*a, *b));
            let capacity = groups.map(|group| {
                let gains = group[0].iter().map(|mask| (mask & subset).count_ones());
                gains.max().unwrap_or(0) as i32 * group.len() as i32
            });
            sum_counts(remaining, subset) <= capacity.sum()
        };
        let unmet = || (0..remaining.len()).filter(|&index| unmet_mask >> index & 1 == 1);
        is_within_bound(unmet_mask)
            && unmet().all(|a| {
                unmet()
                    .take_while(|&b| b <= a)
                    .all(|b| is_within_bound(1 << a | 1 << b))
            })
    }
}

/// Returns what remains of `count`, for the constraint at `index`, after a member with `mask`.
pub fn subtract_mask(count: u8, mask: Mask, index: usize) -> u8 {
    match mask >> (WAIVER_SHIFT + index) & 1 {
        0 => count.saturating_sub((mask >> index & 1) as u8),
        _ => 0,
    }
}

fn sum_counts(counts: &[u8], mut subset: Mask) -> i32 {
    let mut sum = 0;
    while subset != 0 {
        sum += i32::from(counts[subset.trailing_zeros() as usize]);
        subset &= subset - 1;
    }
    sum
}

#[cfg(test)]
mod tests {
    use super::*;

    fn solve_exhaustively(options: &[&[Mask]], counts: &[u8]) -> bool {
        let Some((first, others)) = options.split_first() else {
            return counts.iter().all(|&count| count == 0);
        };
        first.iter().any(|mask| {
            let remaining = counts
                .iter()
                .enumerate()
                .map(|(index, count)| subtract_mask(*count, *mask, index));
            solve_exhaustively(others, &remaining.collect::<Vec<_>>())
        })
    }

    #[test]
    fn match_exhaustive_search() {
        let mut seed = 1u64;
        let mut draw_number = |bound: u64| {
            seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1);
            (seed >> 33) % bound
        };
        for _ in 0..5000 {
            let lists: [[Mask; 3]; 3] = [(); 3].map(|_| {
                [(); 3].map(|_| {
                    let waivers = (draw_number(32) & draw_number(32) & draw_number(32)) as Mask;
                    draw_number(32) as Mask | waivers | waivers << WAIVER_SHIFT
                })
            });
            let options = [0, 1, 2, 2, 2, 2, 2].map(|index| &lists[index][..]);
            let counts = [(); 5].map(|_| draw_number(6) as u8);
            let expected = solve_exhaustively(&options, &counts);
            assert_eq!(
                solve_multicover(&options, &counts).is_some(),
                expected,
                "options={options:?} counts={counts:?}"
            );
        }
    }
}
