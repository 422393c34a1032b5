//! Steps and conditions that read a value which depends on timing, such as `Context::draw_duration`.

use pavane_core::{Node, TimingSample};

use super::SystemMachine;
use super::steps::NodeAction;
use crate::machine::Outcome;
use crate::violation::{Violation, ViolationKind};

const FURTHER_SAMPLES: [TimingSample; 2] = [TimingSample::Maximum, TimingSample::Intermediate];

/// Returns the distinct outcomes of `run` under all samples. It also returns whether it read one.
pub(super) fn enumerate_samples(
    mut run: impl FnMut(TimingSample) -> (Vec<Outcome>, bool),
) -> Vec<Outcome> {
    let (mut outcomes, has_read_timing) = run(TimingSample::Minimum);
    let mut notes = Vec::new();
    for sample in FURTHER_SAMPLES.into_iter().filter(|_| has_read_timing) {
        for outcome in run(sample).0 {
            if !outcomes.contains(&outcome) {
                notes.push((
                    outcomes.len(),
                    format!("reads the timing sample {sample:?}"),
                ));
                outcomes.push(outcome);
            }
        }
    }
    for (index, note) in notes {
        outcomes[index].notes.push(note);
    }
    outcomes
}

/// Returns a violation if another sample enables a further action of `node`, whose actions were just
/// listed. Timing may delay an action, since the search delays each one anyway.
pub(super) fn find_timing_dependence(node: &mut Node) -> Option<Violation> {
    if !node.has_read_timing() {
        return None;
    }
    let mut list_actions = |sample| {
        node.set_timing_sample(sample);
        let actions = node.list_actions().into_iter().map(NodeAction::Core);
        Vec::from_iter(actions.map(|action| SystemMachine::describe_node_action(&action)))
    };
    let further = FURTHER_SAMPLES.map(&mut list_actions).concat();
    let explored = list_actions(TimingSample::Minimum);
    let action = further.iter().find(|action| !explored.contains(action))?;
    let message = format!(
        "the condition of the step `{action}` depends on `draw_duration`, `get_sync_delay`, \
         `align_interval` or `is_batch_due`, which may only delay a step"
    );
    Some(Violation::new(ViolationKind::Nondeterminism, message))
}
