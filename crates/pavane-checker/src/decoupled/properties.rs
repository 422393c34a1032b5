//! Invariants and `sometimes` properties over the views of several members.

use super::constraints::MaskListId;
use super::interner::Interner;
use super::locals::LocalId;
use super::model::Model;
use super::renaming::PermutationId;
use super::sets::SetId;
use super::state::State;
use super::successors::Engine;
use crate::machine::ViewPropertyKind;
use crate::transitions::{Memo, ViewId};
use foldhash::HashMap;
use smallvec::SmallVec;

pub type MemberView = Option<ViewId>;
/// An interned, sorted list of distinct member views.
type ViewListId = u32;

/// Views that violate an invariant together.
pub struct ViewTarget {
    pub property: usize,
    /// Members, each with a state under its own id that has the view.
    pub states: Vec<(usize, LocalId)>,
}

/// The views of one set.
struct SetViews {
    list: ViewListId,
    /// For each view in `list`, a state of the set that has it.
    examples: Box<[LocalId]>,
}

pub struct ViewChecker {
    view_lists: Interner<Vec<MemberView>>,
    set_views: Memo<(SetId, usize, Option<PermutationId>), SetViews>,
    /// For each view, the first state that had it. Views are renamed through their states.
    examples: Memo<(usize, usize, MemberView), LocalId>,
    /// Whether some choice of views matches a property, regardless of the constraints.
    candidates: Memo<(usize, SmallVec<[ViewListId; 4]>), bool>,
}

impl ViewChecker {
    pub fn new() -> Self {
        Self {
            view_lists: Interner::default(),
            set_views: Memo::new(16),
            examples: Memo::new(12),
            candidates: Memo::new(14),
        }
    }
}

pub fn get_member_view(model: &Model, state: LocalId, property: usize) -> MemberView {
    model.get_info(state).views[property]
}

/// Whether the views violate an invariant, or satisfy a `sometimes` property. A panic violates both.
fn is_match(model: &Model, property: usize, views: &[ViewId]) -> bool {
    let evaluate = |views: &[ViewId]| model.transitions.evaluate_views(property, views);
    match model.transitions.get_layout().view_properties[property].kind {
        ViewPropertyKind::Pair | ViewPropertyKind::GroupPair => (0..views.len()).any(|left| {
            (0..views.len())
                .any(|right| left != right && evaluate(&[views[left], views[right]]) != Ok(true))
        }),
        ViewPropertyKind::Global => evaluate(views) != Ok(true),
        ViewPropertyKind::Goal(_) => evaluate(views) != Ok(false),
        ViewPropertyKind::Progress => false,
    }
}

/// A choice of one view for each of some members, up to their order.
type Choice = (Vec<ViewId>, Vec<MaskListId>);

/// Lists the distinct choices from `options`, each with the indices of one way to make it.
fn list_choices(
    model: &Model,
    options: &[Vec<(&MemberView, MaskListId)>],
) -> HashMap<Choice, Vec<usize>> {
    let mut choices = HashMap::from_iter([(Choice::default(), Vec::new())]);
    for member_options in options {
        for ((views, mask_lists), indices) in std::mem::take(&mut choices)
            .into_iter()
            .take_while(|_| !model.is_stopped())
        {
            for (index, &(view, mask_list)) in member_options.iter().enumerate() {
                let mut choice = (
                    [&views[..], view.as_slice()].concat(),
                    [&mask_lists[..], &[mask_list]].concat(),
                );
                choice.0.sort_unstable();
                choice.1.sort_unstable();
                choices
                    .entry(choice)
                    .or_insert_with(|| [&indices[..], &[index]].concat());
            }
        }
    }
    choices
}

impl Engine<'_> {
    /// Records the `sometimes` properties over views that `state` reaches, and lists the invariants
    /// that it violates.
    pub fn check_views(&self, state: &State) -> Vec<ViewTarget> {
        let model = &self.sets.model;
        let layout = model.transitions.get_layout();
        let member_count = state.members.len();
        let mut targets = Vec::new();
        // The inner search checks the views of merged groups.
        for (property, definition) in layout
            .view_properties
            .iter()
            .enumerate()
            .filter(|_| model.groups.is_none())
        {
            let all_members = || self.find_match(state, property, &Vec::from_iter(0..member_count));
            targets.extend(match definition.kind {
                ViewPropertyKind::Pair | ViewPropertyKind::GroupPair => {
                    self.find_pair(state, property)
                }
                ViewPropertyKind::Global => all_members(),
                ViewPropertyKind::Goal(goal)
                    if model.transitions.get_reached_goals() >> goal & 1 == 0 =>
                {
                    all_members().filter(|target| {
                        let views: Vec<_> = target
                            .states
                            .iter()
                            .flat_map(|pair| get_member_view(model, pair.1, property))
                            .collect();
                        let has_panicked =
                            model.transitions.evaluate_views(property, &views).is_err();
                        model
                            .transitions
                            .record_goals(u64::from(!has_panicked) << goal);
                        has_panicked
                    })
                }
                ViewPropertyKind::Goal(_) | ViewPropertyKind::Progress => None,
            });
        }
        targets
    }

    fn find_pair(&self, state: &State, property: usize) -> Option<ViewTarget> {
        let model = &self.sets.model;
        let layout = model.transitions.get_layout();
        let is_by_group = layout.view_properties[property].kind == ViewPropertyKind::GroupPair;
        let get_group =
            |member| is_by_group.then(|| layout.nodes[model.members.get_node(member)].group);
        let is_twin = |member: usize, distance| {
            state.members.get(member + distance) == Some(&state.members[member])
        };
        // Two of the members that have one set stand for all of them.
        let members = (0..state.members.len()).filter(|&member| !is_twin(member, 2));
        members.clone().find_map(|left| {
            let mut partners = members
                .clone()
                .filter(|&right| right > left && get_group(right) == get_group(left));
            partners.find_map(|right| self.find_match(state, property, &[left, right]))
        })
    }

    /// Finds views of `members` that match `property` in one concrete state.
    fn find_match(&self, state: &State, property: usize, members: &[usize]) -> Option<ViewTarget> {
        let (model, constraints) = (&self.sets.model, &state.center.constraints);
        let get_swap = |member| {
            self.symmetry
                .get_representative(&state.center, member)
                .map(|last| model.intern_swap(member, last))
        };
        let set_views: SmallVec<[_; 16]> = members
            .iter()
            .map(|&member| self.get_set_views(state.members[member], property, get_swap(member)))
            .collect();
        let mut key = (
            property,
            set_views
                .iter()
                .map(|views| views.list)
                .collect::<SmallVec<_>>(),
        );
        key.1.sort_unstable();
        let has_candidate = || {
            let list_options = |&list| {
                self.views
                    .view_lists
                    .get_value(list)
                    .iter()
                    .map(|view| (view, 0))
                    .collect()
            };
            let options: Vec<_> = key.1.iter().map(list_options).collect();
            list_choices(model, &options)
                .keys()
                .any(|choice| is_match(model, property, &choice.0))
        };
        if !self.views.candidates.get_or_insert(&key, has_candidate).1 {
            return None;
        }
        let list_options = |(&member, views): (&usize, &&SetViews)| {
            let set = self.sets.get_set(state.members[member]);
            let mut by_view = HashMap::<MemberView, Vec<_>>::default();
            for configuration in set.list_configurations() {
                let view = get_member_view(model, configuration.state, property);
                by_view.entry(view).or_default().push(configuration);
            }
            let options = self
                .views
                .view_lists
                .get_value(views.list)
                .iter()
                .zip(&views.examples)
                .map(|(view, &example)| {
                    let stored_view = get_member_view(model, example, property);
                    let configurations = by_view[&stored_view].iter().cloned();
                    (
                        view,
                        self.solver
                            .intern_mask_list(set.list_items(), configurations, constraints),
                    )
                });
            options.collect()
        };
        let options: Vec<_> = members.iter().zip(&set_views).map(list_options).collect();
        let mask_lists = self
            .solver
            .list_mask_lists(&self.sets, state)
            .into_iter()
            .enumerate();
        let other_mask_lists: Vec<_> = mask_lists
            .filter(|pair| !members.contains(&pair.0))
            .map(|pair| pair.1)
            .collect();
        let (_, indices) =
            list_choices(model, &options)
                .into_iter()
                .find(|((views, mask_lists), _)| {
                    is_match(model, property, views)
                        && self.solver.solve_mask_lists(
                            [&mask_lists[..], &other_mask_lists].concat(),
                            constraints,
                        )
                })?;
        let states = members
            .iter()
            .zip(set_views)
            .zip(indices)
            .map(|((&member, views), index)| {
                let example = views.examples[index];
                (
                    member,
                    get_swap(member).map_or(example, |swap| model.rename_state(example, swap)),
                )
            });
        Some(ViewTarget {
            property,
            states: states.collect(),
        })
    }

    /// Returns the views of `set` after `swap`.
    fn get_set_views(&self, set: SetId, property: usize, swap: Option<PermutationId>) -> &SetViews {
        let model = &self.sets.model;
        let compute = || {
            let mut pairs: Vec<(MemberView, LocalId)> = match swap {
                None => {
                    let states = self.sets.get_set(set).list_states().into_iter();
                    states
                        .map(|state| (get_member_view(model, state, property), state))
                        .collect()
                }
                Some(swap) => {
                    let rename_view = |&state: &LocalId| {
                        let key = (
                            property,
                            model.get_member(state),
                            get_member_view(model, state, property),
                        );
                        let example = *self.views.examples.get_or_insert(&key, || state).1;
                        (
                            get_member_view(model, model.rename_state(example, swap), property),
                            state,
                        )
                    };
                    self.get_set_views(set, property, None)
                        .examples
                        .iter()
                        .map(rename_view)
                        .collect()
                }
            };
            pairs.sort_unstable();
            pairs.dedup_by(|left, right| left.0 == right.0);
            let (views, examples): (Vec<_>, Vec<_>) = pairs.into_iter().unzip();
            SetViews {
                list: self.views.view_lists.intern_value(views),
                examples: examples.into(),
            }
        };
        self.views
            .set_views
            .get_or_insert(&(set, property, swap), compute)
            .1
    }
}
