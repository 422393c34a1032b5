//! Quorum constraints: their satisfiability and their simplification.

use super::configuration::{Configuration, Item};
use super::interner::Interner;
use super::multicover::{Mask, WAIVER_SHIFT, retain_maximal_masks, solve_multicover};
use super::optional_ends::{find_waiver, remove_waived_constraint};
use super::sets::{SetId, SetStore};
use super::settings::has_defect;
use super::state::{Constraint, State};
use super::transforms::Transform;
use crate::transitions::Memo;
use smallvec::SmallVec;

pub const MAX_CONSTRAINT_COUNT: usize = WAIVER_SHIFT;

/// The id of the maximal masks that the configurations of one set have.
pub type MaskListId = u32;

/// The mask list of each member, and the count of each constraint.
type Problem = (Box<[MaskListId]>, Box<[u8]>);

pub struct ConstraintSolver {
    token_lists: Interner<Vec<Constraint>>,
    mask_lists: Interner<Vec<Mask>>,
    set_masks: Memo<(SetId, u32), MaskListId>,
    verdicts: Memo<Problem, bool>,
}

impl ConstraintSolver {
    pub fn new() -> Self {
        Self {
            token_lists: Interner::default(),
            mask_lists: Interner::default(),
            set_masks: Memo::new(16),
            verdicts: Memo::new(14),
        }
    }

    /// Whether `state` denotes a concrete state in which `member` has `configuration`.
    pub fn is_possible(
        &self,
        sets: &SetStore,
        state: &State,
        member: usize,
        configuration: &Configuration,
    ) -> bool {
        let constraints = &state.center.constraints;
        let items = sets.get_set(state.members[member]).list_items();
        let mut mask_lists = self.list_mask_lists(sets, state);
        mask_lists[member] = self.intern_mask_list(items, [configuration.clone()], constraints);
        self.solve_mask_lists(mask_lists, constraints)
    }

    pub fn is_satisfiable(&self, sets: &SetStore, state: &State) -> bool {
        let constraints = &state.center.constraints;
        constraints.is_empty()
            || has_defect!(sets.model, IgnoredConstraints)
            || self.solve_mask_lists(self.list_mask_lists(sets, state), constraints)
    }

    /// Returns the mask list of each member.
    pub fn list_mask_lists(&self, sets: &SetStore, state: &State) -> Vec<MaskListId> {
        let constraints = &state.center.constraints;
        let tokens = self.token_lists.intern_value(constraints.clone());
        let mask_lists = state.members.iter().map(|&set| {
            let packed = sets.get_set(set);
            let compute = || {
                self.intern_mask_list(
                    packed.list_items(),
                    packed.list_configurations(),
                    constraints,
                )
            };
            *self.set_masks.get_or_insert(&(set, tokens), compute).1
        });
        mask_lists.collect()
    }

    /// `items` is the dictionary of `configurations`.
    pub fn intern_mask_list(
        &self,
        items: &[Item],
        configurations: impl IntoIterator<Item = Configuration>,
        constraints: &[Constraint],
    ) -> MaskListId {
        let table = MaskTable::new(items, constraints);
        let masks = configurations
            .into_iter()
            .map(|configuration| table.compute_mask(&configuration));
        self.mask_lists
            .intern_value(retain_maximal_masks(masks.collect()))
    }

    pub fn solve_mask_lists(
        &self,
        mut mask_lists: Vec<MaskListId>,
        constraints: &[Constraint],
    ) -> bool {
        mask_lists.sort_unstable();
        let counts: Box<[u8]> = constraints
            .iter()
            .map(|constraint| constraint.count)
            .collect();
        let key = (mask_lists.into_boxed_slice(), counts);
        let solve = || {
            let mut options: Vec<_> = key
                .0
                .iter()
                .map(|&id| self.mask_lists.get_value(id).as_slice())
                .collect();
            options.sort_by_key(|masks| {
                (
                    masks.iter().all(|mask| mask >> WAIVER_SHIFT == 0),
                    masks.len(),
                )
            });
            solve_multicover(&options, &key.1).is_some()
        };
        *self.verdicts.get_or_insert(&key, solve).1
    }
}

/// The indices in one dictionary of the items that count toward constraints, with their masks.
pub struct MaskTable(SmallVec<[(usize, Mask); 16]>);

impl MaskTable {
    pub fn new(items: &[Item], constraints: &[Constraint]) -> Self {
        let mut table = SmallVec::new();
        for (bit, constraint) in constraints.iter().enumerate() {
            let find_index = |item| items.iter().position(|&other| other == item);
            table.extend(find_index(constraint.token).map(|index| (index, 1 << bit)));
            let waiver = constraint.get_waiver().and_then(find_index);
            table.extend(waiver.map(|index| (index, (1 << WAIVER_SHIFT | 1) << bit)));
        }
        Self(table)
    }

    /// Returns the constraints that `configuration` counts toward or waives.
    pub fn compute_mask(&self, configuration: &Configuration) -> Mask {
        let held = self
            .0
            .iter()
            .filter(|pair| configuration.items.contains(pair.0));
        held.fold(0, |mask, pair| mask | pair.1)
    }
}

/// Removes the constraints that the sets can express alone, without changing what `state` denotes.
/// Returns `None` if some constraint has too few candidates.
///
/// A constraint is *implied* if enough members hold its token in every configuration, and *tight*
/// if it needs every member that can hold the token. A gather from all members is always tight.
/// One that some configuration waives is dropped only if all of that member do.
pub fn simplify_constraints(sets: &SetStore, state: &mut State) -> Option<()> {
    let mut index = 0;
    while let Some(&constraint) = state.center.constraints.get(index) {
        let Constraint { token, count } = constraint;
        if let Some((member, waiver)) = find_waiver(sets, state, constraint) {
            if sets
                .get_set(state.members[member])
                .is_item_universal(waiver)
            {
                remove_waived_constraint(sets, state, constraint);
                index = 0;
            } else {
                index += 1;
            }
            continue;
        }
        let can_hold = |&member: &usize| sets.get_set(state.members[member]).has_item(token);
        let candidates: SmallVec<[usize; 16]> = (0..state.members.len()).filter(can_hold).collect();
        let slack = candidates.len().checked_sub(count.into())?;
        let is_optional =
            |&&member: &&usize| !sets.get_set(state.members[member]).is_item_universal(token);
        let transform = if slack == 0 {
            Transform::TakeItem(token)
        } else if candidates.iter().filter(is_optional).nth(slack).is_none() {
            Transform::DropItem(token)
        } else {
            index += 1;
            continue;
        };
        for member in candidates {
            state.members[member] = sets.apply_transform(state.members[member], transform)?;
        }
        state.center.constraints.remove(index);
        index = 0;
    }
    Some(())
}
