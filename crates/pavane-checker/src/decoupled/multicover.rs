//! Decides whether one configuration per member can satisfy all quorum constraints together.

use super::credits::Credits;
use foldhash::HashSet;

/// Bit `index` is set if a configuration counts towards the constraint at `index`, and bit
/// `WAIVER_SHIFT + index` as well if it satisfies that constraint by itself.
pub type Mask = u128;

pub const WAIVER_SHIFT: usize = 64;

/// What one configuration adds to the constraints, and takes from the budgets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Contribution {
    pub mask: Mask,
    pub cost: Credits,
}

impl Contribution {
    /// Whether it can replace `other` in every solution.
    pub fn dominates(self, other: Self) -> bool {
        other.mask & !self.mask == 0 && other.cost.covers(self.cost)
    }
}

/// Picks one contribution from each `options[member]` so that bit `index` is set in at least
/// `counts[index]` of their masks, or one waives it, and `credits` cover their costs. Members with
/// waivers should be first, and members with equal options adjacent and last.
pub fn solve_multicover(
    options: &[&[Contribution]],
    counts: &[u8],
    credits: Credits,
) -> Option<Vec<Contribution>> {
    let needs_credits =
        |list: &&[Contribution]| list.iter().all(|option| option.cost != Credits::NONE);
    let mut solver = Solver {
        options,
        first_free_member: options
            .iter()
            .rposition(needs_credits)
            .map_or(0, |last| last + 1),
        failures: HashSet::default(),
        chosen: Vec::new(),
    };
    solver
        .assign_members(counts.to_vec(), credits)
        .then_some(solver.chosen)
}

/// Removes duplicates and the contributions that another one dominates.
pub fn retain_maximal_contributions(mut options: Vec<Contribution>) -> Vec<Contribution> {
    options.sort_unstable_by_key(|option| (option.mask.count_zeros(), option.mask, option.cost));
    let mut maximal: Vec<Contribution> = Vec::new();
    for option in options {
        if !maximal.iter().any(|other| other.dominates(option)) {
            maximal.push(option);
        }
    }
    maximal
}

struct Solver<'a> {
    options: &'a [&'a [Contribution]],
    /// This member and all later ones have an option without a cost.
    first_free_member: usize,
    failures: HashSet<(usize, Vec<u8>, Credits)>,
    chosen: Vec<Contribution>,
}

impl Solver<'_> {
    fn assign_members(&mut self, remaining: Vec<u8>, credits: Credits) -> bool {
        let member = self.chosen.len();
        let unmet = (0..remaining.len()).filter(|&index| remaining[index] > 0);
        let unmet_mask: Mask = unmet.map(|index| 1 << index).sum();
        if unmet_mask == 0 && member >= self.first_free_member {
            self.chosen
                .resize(self.options.len(), Contribution::default());
            return true;
        }
        let key = (member, remaining, credits);
        let remaining = &key.1;
        let later_masks = self.options[member..].iter().copied().flatten();
        let waivable = later_masks.fold(0, |bits, option| bits | option.mask >> WAIVER_SHIFT);
        if self.failures.contains(&key)
            || !self.has_capacity(remaining, unmet_mask & !waivable, credits)
        {
            return false;
        }
        let affordable = (self.options[member].iter()).filter(|option| credits.covers(option.cost));
        let restrict = |&Contribution { mask, cost }| Contribution {
            mask: mask & (unmet_mask | unmet_mask << WAIVER_SHIFT),
            cost,
        };
        let mut options = retain_maximal_contributions(affordable.map(restrict).collect());
        options.sort_by_cached_key(|&Contribution { mask, cost }| {
            (
                cost,
                -sum_counts(remaining, mask >> WAIVER_SHIFT),
                -sum_counts(remaining, mask & unmet_mask),
            )
        });
        for option in options {
            self.chosen.push(option);
            let next = remaining
                .iter()
                .enumerate()
                .map(|(index, &count)| subtract_mask(count, option.mask, index));
            if self.assign_members(next.collect(), credits.get_deficit(option.cost)) {
                return true;
            }
            self.chosen.pop();
        }
        self.failures.insert(key);
        false
    }

    /// Counting bound for all unmet constraints, for each one, and for each pair.
    fn has_capacity(&self, remaining: &[u8], unmet_mask: Mask, credits: Credits) -> bool {
        let is_within_bound = |subset: Mask| {
            let groups = self.options[self.chosen.len()..].chunk_by(|a, b| std::ptr::eq(*a, *b));
            let capacity = groups.map(|group| {
                let gains = group[0].iter().filter(|option| credits.covers(option.cost));
                let gains = gains.map(|option| (option.mask & subset).count_ones());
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
    use crate::decoupled::configuration::Item;

    fn create_credits(first_count: u64, second_count: u64) -> Credits {
        let first = (0..first_count).map(|_| Item::Credit(0));
        Credits::count_items(first.chain((0..second_count).map(|_| Item::Credit(15))))
    }

    fn solve_exhaustively(options: &[&[Contribution]], counts: &[u8], credits: Credits) -> bool {
        let Some((first, others)) = options.split_first() else {
            return counts.iter().all(|&count| count == 0);
        };
        first.iter().any(|option| {
            let remaining = counts
                .iter()
                .enumerate()
                .map(|(index, count)| subtract_mask(*count, option.mask, index));
            credits.subtract(option.cost).is_some_and(|credits| {
                solve_exhaustively(others, &remaining.collect::<Vec<_>>(), credits)
            })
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
            let lists: [[Contribution; 3]; 3] = [(); 3].map(|_| {
                [(); 3].map(|_| {
                    let waivers = (draw_number(32) & draw_number(32) & draw_number(32)) as Mask;
                    let mask = draw_number(32) as Mask | waivers | waivers << WAIVER_SHIFT;
                    let cost = create_credits(draw_number(4) / 3, draw_number(6) / 4);
                    Contribution { mask, cost }
                })
            });
            let options = [0, 1, 2, 2, 2, 2, 2].map(|index| &lists[index][..]);
            let counts = [(); 5].map(|_| draw_number(6) as u8);
            let credits = create_credits(draw_number(4), draw_number(4));
            let expected = solve_exhaustively(&options, &counts, credits);
            assert_eq!(
                solve_multicover(&options, &counts, credits).is_some(),
                expected,
                "options={options:?} counts={counts:?}"
            );
        }
    }
}
