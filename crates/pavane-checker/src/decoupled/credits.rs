//! Shared budgets as local resources.
//!
//! A step that only spends a budget, such as a restart or a timeout, would be global, and multiply
//! the states by the members and the moments at which it can happen. Each configuration instead holds
//! one [`Item::Credit`] for each unit that the center has not spent, and the step consumes one. A state
//! denotes only the choices of configurations whose missing credits together fit into the budget.

use super::configuration::{Configuration, Dictionary, Item};
use super::model::Model;
use super::packed_set::PackedSet;
use super::sets::SetStore;
use super::state::{Center, State};
use super::transforms::Transform;
use crate::machine::{BudgetMask, COUNTED_BUDGET_LIMIT, Layout};
use crate::symmetry::iterate_bits;
use crate::transitions::MessageId;

/// A greater limit does not fit into a field of [`Credits`], so its steps stay global.
const MAX_CREDIT_COUNT: u16 = 7;
const FIELD_BITS: usize = 4;
/// The top bit of each field, which detects a borrow.
const GUARD_BITS: u64 = 0x8888_8888_8888_8888;

/// A number of units for each counted budget. The derived order extends that of [`Self::covers`].
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    PartialOrd,
    Ord,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
pub struct Credits(u64);

impl Credits {
    pub const NONE: Self = Self(0);
    pub const MAX: Self = Self(!GUARD_BITS);

    /// Counts the credits among `items`.
    pub fn count_items(items: impl IntoIterator<Item = Item>) -> Self {
        let units = items.into_iter().map(|item| match item {
            Item::Credit(budget) => 1 << (FIELD_BITS * usize::from(budget)),
            _ => 0,
        });
        Self(units.sum())
    }

    /// Counts the credits of `configuration`, whose dictionary is `items`.
    pub fn count_held(items: &[Item], configuration: &Configuration) -> Self {
        Self::count_items(configuration.items.iterate().map(|index| items[index]))
    }

    pub fn get_count(self, budget: usize) -> u16 {
        (self.0 >> (FIELD_BITS * budget)) as u16 & MAX_CREDIT_COUNT
    }

    /// Lists one item for each unit.
    pub fn list_items(self) -> impl Iterator<Item = Item> {
        (0..COUNTED_BUDGET_LIMIT).flat_map(move |budget| {
            std::iter::repeat_n(Item::Credit(budget as u8), self.get_count(budget).into())
        })
    }

    /// Returns `None` if `other` has more units of some budget.
    #[inline]
    pub fn subtract(self, other: Self) -> Option<Self> {
        let difference = (self.0 | GUARD_BITS) - other.0;
        (difference & GUARD_BITS == GUARD_BITS).then_some(Self(difference & !GUARD_BITS))
    }

    #[inline]
    pub fn covers(self, other: Self) -> bool {
        self.subtract(other).is_some()
    }

    /// Returns the units of `self` that `held`, a part of it, lacks.
    pub fn get_deficit(self, held: Self) -> Self {
        self.subtract(held)
            .expect("a configuration holds at most the remaining credits")
    }
}

/// Returns the budgets of `layout` that credits can represent.
pub fn select_local_budgets(layout: &Layout) -> BudgetMask {
    let budgets = layout.budgets.iter().take(COUNTED_BUDGET_LIMIT).enumerate();
    let local = budgets.filter(|(_, budget)| (1..=MAX_CREDIT_COUNT).contains(&budget.limit));
    local.map(|(index, _)| 1 << index).sum()
}

impl Model<'_> {
    /// Returns the credits of a configuration that has spent none, when the center has spent `spent`.
    pub fn count_credits(&self, spent: &[u16]) -> Credits {
        let budgets = &self.transitions.get_layout().budgets;
        let fields = iterate_bits(self.local_budgets).map(|index| {
            let count = budgets[index].limit - spent.get(index).copied().unwrap_or(0);
            u64::from(count) << (FIELD_BITS * index)
        });
        Credits(fields.sum())
    }

    /// Returns the budgets of a second delivery of `message`, if it needs only credits.
    pub fn get_local_duplicate_budgets(&self, message: MessageId) -> Option<BudgetMask> {
        let budgets = self.get_route(message).duplicate_budgets;
        budgets.filter(|&budgets| budgets != 0 && budgets & !self.local_budgets == 0)
    }
}

impl Dictionary {
    /// Whether `configuration` holds a credit for each of `budgets`.
    #[inline]
    pub fn has_credits(&self, configuration: &Configuration, budgets: BudgetMask) -> bool {
        iterate_bits(budgets).all(|budget| self.has_item(configuration, Item::Credit(budget as u8)))
    }

    /// Removes one credit for each of `budgets`.
    #[inline]
    pub fn remove_credits(&self, configuration: &mut Configuration, budgets: BudgetMask) {
        for budget in iterate_bits(budgets) {
            let was_held = self.remove_item(configuration, Item::Credit(budget as u8));
            assert!(was_held, "a move of budget {budget} has its credit");
        }
    }
}

/// For each local budget, the fewest credits in the configurations of one set.
pub struct LeastCredits {
    overall: [u8; COUNTED_BUDGET_LIMIT],
    /// Among those that have an action of the budget, or [`u8::MAX`].
    with_action: [u8; COUNTED_BUDGET_LIMIT],
}

impl LeastCredits {
    pub fn new(model: &Model, set: &PackedSet) -> Self {
        let [mut overall, mut with_action] = [[u8::MAX; COUNTED_BUDGET_LIMIT]; 2];
        let items = set.list_items();
        let first_credit = items.partition_point(|item| !matches!(item, Item::Credit(_)));
        for source in set
            .list_configurations()
            .take_while(|_| model.local_budgets != 0)
        {
            let indices = (first_credit..items.len()).filter(|&index| source.items.contains(index));
            let held = Credits::count_items(indices.map(|index| items[index]));
            let masks = model.get_info(source.state).budget_masks.iter();
            let action_budgets = masks.fold(0, |all, mask| all | mask);
            for budget in iterate_bits(model.local_budgets) {
                let count = held.get_count(budget) as u8;
                overall[budget] = overall[budget].min(count);
                if action_budgets >> budget & 1 == 1 {
                    with_action[budget] = with_action[budget].min(count);
                }
            }
        }
        Self {
            overall,
            with_action,
        }
    }
}

/// Returns the local budgets that the members can exhaust while one has an action that needs them. It ignores
/// the quorum constraints and the other budgets, so it can include one that no denoted choice exhausts.
pub fn find_cutoffs(sets: &SetStore, state: &State) -> BudgetMask {
    let remaining = sets.model.count_credits(&state.center.spent);
    let is_cut_off = |&budget: &usize| {
        let members = state.members.iter();
        let members = members.map(|&set| &sets.get_summary(set).least_credits);
        let count_spent =
            |least: &LeastCredits| remaining.get_count(budget) - u16::from(least.overall[budget]);
        let total: u16 = members.clone().map(count_spent).sum();
        members.into_iter().any(|least| {
            least.with_action[budget] != u8::MAX
                && u16::from(least.with_action[budget]) <= total - count_spent(least)
        })
    };
    let budgets = iterate_bits(sets.model.local_budgets).filter(is_cut_off);
    budgets.map(|budget| 1 << budget).sum()
}

/// Whether each member has a configuration that has spent no credit.
pub fn has_free_choice(sets: &SetStore, state: &State) -> bool {
    let remaining = sets.model.count_credits(&state.center.spent);
    (state.members.iter()).all(|&set| sets.get_set(set).get_greatest_credits() == Some(remaining))
}

/// Moves the units that all configurations of one member have spent to the center, which changes
/// nothing that the satisfiable `state` denotes. Returns whether there were any.
pub fn settle_credits(sets: &SetStore, state: &mut State) -> bool {
    let initial = sets.model.count_credits(&state.center.spent);
    let mut remaining = initial;
    for member in 0..state.members.len() {
        let held = sets.get_set(state.members[member]).get_max_credits();
        let deficit = remaining.get_deficit(held);
        if deficit == Credits::NONE {
            continue;
        }
        for (_, set) in (state.members.iter_mut().enumerate()).filter(|pair| pair.0 != member) {
            *set = (sets.apply_transform(*set, Transform::TakeCredits(deficit)))
                .expect("a satisfiable state is within its budgets");
        }
        let Center { spent, .. } = &mut state.center;
        for (budget, count) in spent.iter_mut().enumerate() {
            *count += deficit.get_count(budget);
        }
        remaining = held;
    }
    remaining != initial
}

/// Splits `configurations` into overlapping parts, each with one configuration that has all the credits
/// of the others. Returns each part with those credits.
pub fn split_by_credits(
    dictionary: &Dictionary,
    configurations: &[Configuration],
) -> Vec<(Credits, Vec<Configuration>)> {
    let count = |configuration| Credits::count_held(dictionary.list_items(), configuration);
    let mut bounds: Vec<Credits> = Vec::new();
    for credits in configurations.iter().map(count) {
        if !bounds.iter().any(|bound| bound.covers(credits)) {
            bounds.retain(|&bound| !credits.covers(bound));
            bounds.push(credits);
        }
    }
    let create_part = |bound: Credits| {
        let part = (configurations.iter()).filter(|&other| bound.covers(count(other)));
        (bound, part.cloned().collect())
    };
    bounds.into_iter().map(create_part).collect()
}
