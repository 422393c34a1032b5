//! The unreduced explorer against which every reduction is tested.
//!
//! It stores whole states, compares them for equality, keeps dead messages and takes every step.

use std::collections::HashSet;
use std::sync::atomic::Ordering;

use crate::quiescence;
use crate::search::{Exploration, SearchOptions};
use crate::semantics::{Semantics, Step, StepList};
use crate::transitions::Transitions;

/// Visits every reachable state breadth-first.
pub fn explore(transitions: &Transitions, options: &SearchOptions) -> Exploration {
    let semantics = Semantics {
        drops_dead_messages: false,
        records_coverage: true,
        ..Semantics::new(transitions)
    };
    let initial = match semantics.create_initial_state() {
        Ok(state) => state,
        Err(violation) => return Exploration::from_initial_violation(violation),
    };
    let mut result = Exploration {
        has_checked_quiescence: true,
        ..Exploration::default()
    };
    let mut visited = HashSet::from([initial.clone()]);
    let mut queue = std::collections::VecDeque::from([(initial, Vec::<Step>::new())]);
    let mut list = StepList::default();
    while let Some((state, path)) = queue.pop_front() {
        if result.counterexample.is_some() && !options.collects_outcomes {
            break;
        }
        result.incomplete_reason = options.progress.get_stop_reason().cloned();
        if path.len() > options.depth_limit {
            result.incomplete_reason = Some(crate::search::describe_depth_limit(options));
        }
        if result.incomplete_reason.is_some() {
            break;
        }
        result.state_count += 1;
        result.depth = path.len() as u64;
        options
            .progress
            .state_count
            .store(result.state_count, Ordering::Relaxed);
        if semantics.count_in_flight(&state) > result.peak_in_flight {
            result.peak_in_flight = semantics.count_in_flight(&state);
            result.peak_steps = path.clone();
        }
        semantics.list_steps(&state, &mut list);
        result.record_cutoffs(list.cutoffs);
        let is_quiescent = !list.steps.iter().any(|step| step.is_mandatory);
        if is_quiescent && options.collects_outcomes {
            result.outcomes.quiescent_states.push(state.clone());
        }
        if (is_quiescent || options.checks_livelock)
            && let Err(violation) = quiescence::check_state(transitions, &state)
        {
            result.record_violation(violation, || path.clone());
        }
        for enabled in &list.steps {
            result.transition_count += 1;
            let mut next = state.clone();
            let extend_path = || [&path[..], &[enabled.step]].concat();
            match semantics.apply_step(&mut next, enabled) {
                Err(violation) => result.record_violation(violation, extend_path),
                Ok(_) if visited.insert(next.clone()) => queue.push_back((next, extend_path())),
                Ok(_) => {}
            }
        }
    }
    result
}
