//! Names for the members of symmetric families.
//!
//! A member stays anonymous until a global step distinguishes it from the other anonymous members.
//! It then takes the lowest free index of its family.

use super::model::LabelId;
use super::renaming::{Permutation, PermutationId, invert_permutation};
use super::sets::{GlobalStep, SetId, SetStore};
use super::settings::has_defect;
use super::state::{CandidateState, Center};
use super::transforms::Transform;
use crate::transitions::{Memo, MessageId};
use smallvec::SmallVec;
use std::ops::Range;

/// A global step whose effects have not yet been applied to the other members.
#[derive(Clone, Copy)]
pub struct PendingStep {
    pub actor: usize,
    pub label: LabelId,
    /// The shared message that the step takes.
    pub consumed: Option<MessageId>,
    /// The configurations of the actor after the step.
    pub images: SetId,
    /// Whether `images` may distinguish members that `label` and `consumed` do not.
    pub has_asymmetric_images: bool,
}

impl PendingStep {
    fn rename_members(&mut self, sets: &SetStore, permutation: Permutation) -> PermutationId {
        self.actor = permutation[self.actor].into();
        let permutation = sets.model.intern_permutation(permutation);
        self.label = sets.model.rename_label(self.label, permutation);
        self.consumed = self
            .consumed
            .map(|message| sets.model.rename_message(message, permutation));
        self.images = sets.apply_total_transform(self.images, Transform::Rename(permutation));
        permutation
    }
}

type StepKey = (LabelId, Option<MessageId>, Option<SetId>, Range<usize>);

pub struct Symmetry {
    families: Vec<Range<usize>>,
    /// For a step and a range of anonymous members, the members that it does not distinguish.
    anonymous_classes: Memo<StepKey, Vec<usize>>,
    symmetric_replies: Memo<(MessageId, Range<usize>), bool>,
}

impl Symmetry {
    pub fn new(families: Vec<Range<usize>>) -> Self {
        Self {
            families,
            anonymous_classes: Memo::new(12),
            symmetric_replies: Memo::new(12),
        }
    }

    /// Lists the anonymous members of each family. A range is empty or has at least two members.
    pub fn list_anonymous_ranges(
        &self,
        center: &Center,
    ) -> impl Iterator<Item = Range<usize>> + use<'_> {
        let families = self.families.iter().zip(center.named_counts.clone());
        families.map(|(family, named_count)| family.start + usize::from(named_count)..family.end)
    }

    /// Returns the member in whose terms the set of `member` is written, if `member` is anonymous.
    pub fn get_representative(&self, center: &Center, member: usize) -> Option<usize> {
        self.list_anonymous_ranges(center)
            .find(|range| range.contains(&member))
            .map(|range| range.end - 1)
    }

    /// Whether `message` is the same for every order of the anonymous members other than `holder`.
    pub fn is_message_symmetric(
        &self,
        sets: &SetStore,
        center: &Center,
        message: MessageId,
        holder: Option<usize>,
    ) -> bool {
        self.list_anonymous_ranges(center).all(|mut range| {
            range.end -= usize::from(holder.is_some_and(|holder| range.contains(&holder)));
            let is_symmetric = || {
                let mut swaps = range
                    .clone()
                    .skip(1)
                    .map(|member| sets.model.intern_swap(range.start, member));
                swaps.all(|swap| sets.model.rename_message(message, swap) == message)
            };
            *self
                .symmetric_replies
                .get_or_insert(&(message, range.clone()), is_symmetric)
                .1
        })
    }

    /// Whether the label and the images of `step` are the same for every order of the anonymous members.
    pub fn is_step_symmetric(&self, sets: &SetStore, center: &Center, step: &GlobalStep) -> bool {
        let step = PendingStep {
            actor: 0,
            label: step.label,
            consumed: None,
            images: step.images,
            has_asymmetric_images: true,
        };
        (self.list_anonymous_ranges(center))
            .all(|range| self.find_anonymous_class(sets, &step, range.clone()).len() == range.len())
    }

    pub fn name_all_members(&self, sets: &SetStore, draft: &mut CandidateState) {
        for (index, range) in self.list_anonymous_ranges(&draft.state.center).enumerate() {
            for member in range.clone() {
                draft.state.members[member] =
                    assign_name(sets, draft.state.members[member], range.end - 1, member);
            }
            draft.state.center.named_counts[index] = self.families[index].len() as u8;
        }
    }

    /// Names the members that `step` distinguishes, and rewrites `step` with their new indices. An
    /// anonymous actor must be the representative. The actor's set in `draft` becomes meaningless.
    pub fn name_members(
        &self,
        sets: &SetStore,
        draft: &mut CandidateState,
        step: &mut PendingStep,
    ) {
        for (index, family) in self.families.iter().enumerate() {
            let range =
                family.start + usize::from(draft.state.center.named_counts[index])..family.end;
            if range.is_empty() {
                continue;
            }
            let anonymous = self.find_anonymous_class(sets, step, range.clone());
            if anonymous.len() == range.len() {
                continue;
            }
            debug_assert!(
                draft.state.center.constraints.iter().all(|constraint| {
                    let mut swaps =
                        (range.clone()).map(|member| sets.model.intern_swap(member, range.end - 1));
                    swaps.all(|swap| {
                        sets.model.rename_item(constraint.token, swap) == constraint.token
                    })
                }),
                "the token of a constraint distinguishes anonymous members"
            );
            let named = range
                .clone()
                .rev()
                .filter(|member| !anonymous.contains(member));
            let order: Vec<_> = named.chain(anonymous.iter().copied()).collect();
            let first_anonymous = family.end - anonymous.len();
            let source = draft.clone();
            let mut permutation: Permutation = (0..source.origins.len() as u8).collect();
            for (target, member) in range.zip(order) {
                permutation[member] = target as u8;
                draft.origins[target] = source.origins[member];
                draft.state.members[target] = source.state.members[member];
                if target < first_anonymous && member != step.actor {
                    draft.state.members[target] =
                        assign_name(sets, source.state.members[member], family.end - 1, target);
                }
            }
            draft.state.center.named_counts[index] = (first_anonymous - family.start) as u8;
            step.rename_members(sets, permutation);
        }
    }

    /// Adds `step` to the sort key of its actor, and sorts the named members of that family.
    pub fn sort_named_members(
        &self,
        sets: &SetStore,
        draft: &mut CandidateState,
        step: &mut PendingStep,
    ) {
        let (model, state) = (&sets.model, &mut draft.state);
        let mut named_ranges = self
            .families
            .iter()
            .zip(self.list_anonymous_ranges(&state.center));
        let Some((family, anonymous)) = named_ranges
            .find(|(family, anonymous)| (family.start..anonymous.start).contains(&step.actor))
        else {
            return;
        };
        if state.sort_keys[step.actor].is_full() {
            return;
        }
        // Under the last id, the label is the same whatever the actor's name is.
        state.sort_keys[step.actor].append_label(
            model.rename_label(step.label, model.intern_swap(step.actor, family.end - 1)),
        );
        let named = family.start..anonymous.start;
        if state.sort_keys[named.clone()].is_sorted() {
            return;
        }
        let mut order: Permutation = (0..state.members.len() as u8).collect();
        order[named].sort_by_key(|&member| state.sort_keys[usize::from(member)]);
        let permutation = step.rename_members(sets, invert_permutation(&order));
        let source = draft.clone();
        let state = &mut draft.state;
        for (target, member) in order.into_iter().map(usize::from).enumerate() {
            draft.origins[target] = source.origins[member];
            state.sort_keys[target] = source.state.sort_keys[member];
            if target != step.actor {
                state.members[target] = sets.apply_total_transform(
                    source.state.members[member],
                    Transform::Rename(permutation),
                );
            }
        }
        let center = &mut state.center;
        center.observer = model.rename_observer(center.observer, permutation);
        center.shared_messages = model.rename_messages(&center.shared_messages, permutation);
        for constraint in &mut center.constraints {
            constraint.token = model.rename_item(constraint.token, permutation);
        }
        center.constraints.sort_unstable();
    }

    /// Sorts the anonymous members by their sets.
    pub fn sort_members(&self, draft: &mut CandidateState) {
        for range in self.list_anonymous_ranges(&draft.state.center) {
            let mut pairs: SmallVec<[_; 16]> = range
                .clone()
                .map(|member| (draft.state.members[member], draft.origins[member]))
                .collect();
            pairs.sort_unstable();
            for (member, pair) in range.zip(pairs) {
                (draft.state.members[member], draft.origins[member]) = pair;
            }
        }
    }

    fn find_anonymous_class(
        &self,
        sets: &SetStore,
        step: &PendingStep,
        range: Range<usize>,
    ) -> &[usize] {
        let images = step.has_asymmetric_images.then_some(step.images);
        let key = (step.label, step.consumed, images, range.clone());
        let find_class = || {
            let model = &sets.model;
            find_largest_class(range, |left, right| {
                let swap = model.intern_swap(left, right);
                model.rename_label(step.label, swap) == step.label
                    && step
                        .consumed
                        .is_none_or(|message| model.rename_message(message, swap) == message)
                    && images.is_none_or(|images| {
                        sets.apply_total_transform(images, Transform::Rename(swap)) == images
                    })
            })
        };
        self.anonymous_classes.get_or_insert(&key, find_class).1
    }
}

/// Returns the largest class of the equivalence `is_equivalent` in ascending order, or nothing if
/// it has one member: a single anonymous member gains nothing over a named one.
pub fn find_largest_class(
    members: Range<usize>,
    mut is_equivalent: impl FnMut(usize, usize) -> bool,
) -> Vec<usize> {
    let mut classes: Vec<Vec<usize>> = Vec::new();
    for member in members {
        match classes
            .iter_mut()
            .find(|class| is_equivalent(class[0], member))
        {
            Some(class) => class.push(member),
            None => classes.push(vec![member]),
        }
    }
    classes
        .into_iter()
        .filter(|class| class.len() > 1)
        .max_by_key(Vec::len)
        .unwrap_or_default()
}

/// Rewrites an anonymous `set` for the member `name`.
fn assign_name(sets: &SetStore, set: SetId, representative: usize, name: usize) -> SetId {
    if name == representative || has_defect!(sets.model, MissingRename) {
        return set;
    }
    sets.apply_total_transform(
        set,
        Transform::Rename(sets.model.intern_swap(name, representative)),
    )
}
