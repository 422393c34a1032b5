//! Decides cheaply, after a search, whether its state space can contain a livelock.
//!
//! On a cycle of global states each node returns to its state, and each consumed message is sent
//! again. Transitions that cannot meet both conditions are removed until none is left, which proves
//! that there is no cycle. Otherwise the search is repeated with a check in every state.

use std::collections::HashMap;

use foldhash::fast::FixedState;

use crate::machine::ActionKind;
use crate::symmetry::Canonicalizer;
use crate::transitions::{Cause, Transitions};

/// A node state as a source or as a target, or a message, up to renaming.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Resource {
    Entered(u128),
    Left(u128),
    Sent(u128),
    /// Every transition provides it, so none that remains has an empty list.
    Step,
}

#[derive(Default)]
struct Supply {
    provider_count: usize,
    consumers: Vec<usize>,
}

/// Returns false if the recorded mandatory transitions cannot form a global cycle.
pub fn may_contain_cycle(transitions: &Transitions) -> bool {
    let canonicalizer = Canonicalizer::new(transitions);
    let hash_state = |id| match &canonicalizer {
        Some(canonicalizer) => canonicalizer.get_state_shape(id).hash,
        None => transitions.get_state(id).fingerprint,
    };
    let hash_message = |id| match &canonicalizer {
        Some(canonicalizer) => canonicalizer.get_message_shape(id).hash,
        None => transitions.get_message(id).fingerprint,
    };
    let mut supplies = HashMap::<Resource, Supply, FixedState>::default();
    let mut provided: Vec<Vec<Resource>> = Vec::new();
    for (source, cause, transition) in transitions.iterate_taken() {
        let consumed = match cause {
            Cause::Action(index)
                if transitions.get_details(source).actions[index].kind == ActionKind::Internal =>
            {
                None
            }
            Cause::Message(id) if !transitions.get_message(id).info.kind.is_optional() => {
                Some(Resource::Sent(hash_message(id)))
            }
            _ => continue,
        };
        let (source, target) = (hash_state(source), hash_state(transition.state));
        // A step that keeps its state must not support the steps into and out of that state.
        let moves = |resources: [Resource; 2]| resources.into_iter().filter(|_| source != target);
        for needed in moves([Resource::Entered(source), Resource::Left(target)]).chain(consumed) {
            supplies
                .entry(needed)
                .or_default()
                .consumers
                .push(provided.len());
        }
        let sent = transition
            .messages
            .iter()
            .map(|&id| Resource::Sent(hash_message(id)));
        let mut resources: Vec<_> = sent
            .chain(moves([Resource::Entered(target), Resource::Left(source)]))
            .collect();
        resources.push(Resource::Step);
        resources
            .iter()
            .for_each(|&resource| supplies.entry(resource).or_default().provider_count += 1);
        provided.push(resources);
    }
    let missing = supplies
        .values()
        .filter(|supply| supply.provider_count == 0);
    let mut removable: Vec<usize> = missing
        .flat_map(|supply| supply.consumers.iter().copied())
        .collect();
    while let Some(index) = removable.pop() {
        for resource in std::mem::take(&mut provided[index]) {
            let supply = supplies
                .get_mut(&resource)
                .expect("every resource has a supply");
            supply.provider_count -= 1;
            if supply.provider_count == 0 {
                removable.append(&mut supply.consumers);
            }
        }
    }
    provided.iter().any(|resources| !resources.is_empty())
}
