//! Identifies the steps of a trace of an earlier format version, whose hashes are not comparable.

use super::{TraceStep, describe_step};
use crate::quiescence;
use crate::semantics::{GlobalState, Semantics, Step, StepList};

/// The most steps that are tried in addition to those of the trace.
const BACKTRACKING_STEP_LIMIT: usize = 100_000;

/// Removes the hash that ends the frame id of an action, because it depends on the compiler.
fn strip_path_hash(description: &str) -> &str {
    let has_frame_id = !description.contains("receives ") && description.contains('@');
    let parts = description.rsplit_once('.').filter(|_| has_frame_id);
    parts.map_or(description, |(stem, _)| stem)
}

/// Returns a schedule from `initial` whose steps have the descriptions of `recorded`. Messages of
/// different instances can have one description, so it prefers a schedule that ends in a violation,
/// and otherwise returns one for the longest prefix.
pub(super) fn match_descriptions(
    semantics: &Semantics<'_>,
    initial: &GlobalState,
    recorded: &[TraceStep],
) -> Vec<Step> {
    let (mut path, mut longest, mut list) = (Vec::new(), Vec::new(), StepList::default());
    let mut stack = vec![(0, None, initial.clone())];
    for _ in 0..recorded.len() + BACKTRACKING_STEP_LIMIT {
        let Some((prefix_length, last_step, state)) = stack.pop() else {
            break;
        };
        path.truncate(prefix_length);
        path.extend(last_step);
        if path.len() > longest.len() {
            longest.clone_from(&path);
        }
        let Some(expected) = recorded.get(path.len()) else {
            if quiescence::check_state(semantics.transitions, &state).is_err() {
                return path;
            }
            continue;
        };
        semantics.list_steps_where(&state, |node| node == expected.node as usize, &mut list);
        for next in list.steps.iter().rev() {
            let description = describe_step(semantics.transitions, &state, next.step);
            if next.step.outcome != expected.outcome
                || strip_path_hash(&description) != strip_path_hash(&expected.description)
            {
                continue;
            }
            let mut successor = state.clone();
            if semantics.apply_step(&mut successor, next).is_ok() {
                stack.push((path.len(), Some(next.step), successor));
            } else if path.len() + 1 == recorded.len() {
                return [&path[..], &[next.step]].concat();
            } else if path.len() >= longest.len() {
                longest = [&path[..], &[next.step]].concat();
            }
        }
    }
    longest
}
