//! Compares what an engine saw with what the oracle saw.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::machine::{GoalMask, Item, Layout, Machine};
use crate::search::{Exploration, SearchOptions};
use crate::semantics::{GlobalState, Semantics};
use crate::transitions::Transitions;
use crate::violation::{Violation, ViolationKind};

/// An engine's entry point.
pub type Explore<'a> = &'a dyn Fn(&Transitions, &SearchOptions) -> Exploration;

/// The results that every reduction must preserve, up to symmetry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Behaviour {
    /// The violations.
    pub violations: BTreeSet<String>,
    /// The reached `sometimes` properties.
    pub goals: GoalMask,
    /// The node states that some step produced, other than by storing a reply in a gather.
    pub node_states: BTreeSet<(usize, Vec<u8>)>,
    /// The quiescent states, without their budgets and dead messages.
    pub quiescent_states: BTreeSet<Vec<Vec<u8>>>,
    /// Whether one of the violations is that of a pair invariant.
    pub violates_pair_invariant: bool,
    /// Whether one of the violations is that of any invariant.
    pub violates_invariant: bool,
}

impl Behaviour {
    /// Returns whether a search with this behaviour agrees with the oracle's `expected`.
    ///
    /// A search ends each execution at its first violation. Deferred views reorder the steps around
    /// a violated pair invariant, so there they must find a violated invariant, but what lies
    /// beyond it may differ. Everything else must be equal.
    pub fn agrees_with(&self, expected: &Self, exploration: &Exploration) -> bool {
        if expected.violates_pair_invariant && exploration.reductions.contains(&"deferred-views") {
            return self.violates_invariant;
        }
        self == expected
    }
}

/// Lists all permutations that keep each node in its symmetry class.
pub fn list_permutations(layout: &Layout) -> Vec<Vec<usize>> {
    let node_count = layout.nodes.len();
    let mut permutations = vec![(0..node_count).collect::<Vec<usize>>()];
    for first in 0..node_count {
        let class = layout.nodes[first].symmetry_class;
        let mut extended = permutations.clone();
        for second in first + 1..node_count {
            if class.is_some() && layout.nodes[second].symmetry_class == class {
                extended.extend(permutations.iter().cloned().map(|mut permutation| {
                    permutation.swap(first, second);
                    permutation
                }));
            }
        }
        permutations = extended;
    }
    permutations
}

/// Returns the smallest encoding of `state` under `permutations`, without its budgets. This shares
/// no code with the symmetry reduction.
pub fn encode_orbit(
    transitions: &Transitions,
    state: &GlobalState,
    permutations: &[Vec<usize>],
) -> Vec<Vec<u8>> {
    let machine = transitions.get_machine();
    let semantics = Semantics::new(transitions);
    let encode = |permutation: &Vec<usize>| {
        let rename = |item| machine.rename_item(item, permutation);
        let mut parts = vec![Vec::new(); state.nodes.len()];
        for (node, &id) in state.nodes.iter().enumerate() {
            parts[permutation[node]] = rename(Item::State(node, &transitions.get_state(id).bytes));
        }
        parts.push(rename(Item::Observer(
            &transitions.get_value(state.observer.0).bytes,
        )));
        let live = state
            .network
            .iter()
            .filter(|&&id| !semantics.is_dead(&state.nodes, id));
        parts.extend(live.map(|&id| rename(Item::Message(&transitions.get_message(id).bytes))));
        parts[state.nodes.len() + 1..].sort();
        parts
    };
    permutations
        .iter()
        .map(encode)
        .min()
        .expect("the identity is a permutation")
}

/// Runs `explore` past all violations. Returns `None` if the search is incomplete.
pub fn record_behaviour(
    machine: Arc<dyn Machine>,
    explore: Explore<'_>,
    options: &SearchOptions,
) -> Option<(Behaviour, Exploration)> {
    record_normalized_behaviour(machine, explore, options, <[u8]>::to_vec)
}

/// Like [`record_behaviour`], and passes each node state through `normalize_state`.
pub fn record_normalized_behaviour(
    machine: Arc<dyn Machine>,
    explore: Explore<'_>,
    options: &SearchOptions,
    normalize_state: fn(&[u8]) -> Vec<u8>,
) -> Option<(Behaviour, Exploration)> {
    let transitions = Transitions::with_watchdog(machine, Arc::default(), 0);
    let options = SearchOptions {
        collects_outcomes: true,
        ..options.clone()
    };
    let exploration = explore(&transitions, &options);
    if exploration.incomplete_reason.is_some() {
        return None;
    }
    let permutations = list_permutations(transitions.get_layout());
    let taken = transitions
        .iterate_taken()
        .map(|(_, _, transition)| transition);
    let produced = taken.filter(|next| next.violation.is_none() && !next.is_partial);
    let produced: BTreeSet<_> = produced.map(|transition| transition.state).collect();
    let rename_smallest = |id| {
        let record = transitions.get_state(id);
        let bytes = normalize_state(&record.bytes);
        let item = Item::State(record.node, &bytes);
        let rename = |p: &Vec<usize>| {
            (
                p[record.node],
                transitions.get_machine().rename_item(item, p),
            )
        };
        permutations
            .iter()
            .map(rename)
            .min()
            .expect("the identity is a permutation")
    };
    let outcomes = &exploration.outcomes;
    let quiescent: std::collections::HashSet<_> = outcomes.quiescent_states.iter().collect();
    let encode = |state| encode_orbit(&transitions, state, &permutations);
    let mut invariants = outcomes
        .violations
        .iter()
        .filter(|violation| violation.kind == ViolationKind::Invariant);
    let is_pairwise = |violation: &Violation| {
        let mut properties = transitions.get_layout().view_properties.iter();
        properties.any(|property| property.kind.is_pairwise() && property.name == violation.message)
    };
    let behaviour = Behaviour {
        violates_pair_invariant: invariants.clone().any(is_pairwise),
        violates_invariant: invariants.next().is_some(),
        violations: outcomes
            .violations
            .iter()
            .map(ToString::to_string)
            .collect(),
        goals: transitions.get_reached_goals(),
        node_states: produced.into_iter().map(rename_smallest).collect(),
        quiescent_states: quiescent.into_iter().map(encode).collect(),
    };
    Some((behaviour, exploration))
}
