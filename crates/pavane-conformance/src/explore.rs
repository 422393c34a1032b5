//! Visits every state of a scenario on the checker's transition layer, without reductions.

use crate::peer::{Peer, Record};
use pavane::checker::Scenario;
use pavane::checker::machine::ActionKind;
use pavane::checker::semantics::{EnabledStep, GlobalState, Input, Semantics, StepList};
use pavane::checker::system::SystemMachine;
use pavane::checker::transitions::Transitions;
use pavane::{System, decode};
use pavane_semantics::behaviour::{Entry, Execution, History};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

/// The result of [`explore_scenario`].
#[derive(Default)]
pub struct Exploration {
    pub state_count: usize,
    /// Whether every state was visited.
    pub is_complete: bool,
    /// The executions that cannot continue without a fault, each with the frames that it leaves.
    pub executions: HashMap<Execution, BTreeSet<String>>,
}

/// Adds the view from which [`explore_scenario`] reads the logs. It must be the only one.
pub fn observe_records(scenario: Scenario) -> Scenario {
    scenario.expect_views(
        "records",
        |node| {
            Some(Vec::from_iter(
                node.get_role::<Peer>()?.records.iter_from(0).cloned(),
            ))
        },
        |_: &[Vec<Record>]| true,
    )
}

/// Visits up to `state_limit` states depth-first. The only monitor of `scenario` holds the response.
///
/// # Errors
/// The panic or other violation of a step.
pub fn explore_scenario(
    system: &System,
    scenario: &Scenario,
    state_limit: usize,
) -> Result<Exploration, String> {
    let machine = Arc::new(SystemMachine::new(system, scenario, &[])?);
    let transitions = Transitions::with_watchdog(machine, Arc::default(), 0);
    let semantics = Semantics::new(&transitions);
    let initial = semantics
        .create_initial_state()
        .map_err(|violation| format!("{violation:?}"))?;
    let (mut visited, mut pending) = (
        HashSet::from([semantics.compute_fingerprint(&initial)]),
        vec![initial],
    );
    let (mut exploration, mut list) = (Exploration::default(), StepList::default());
    while let Some(state) = pending.pop() {
        if exploration.state_count == state_limit {
            return Ok(exploration);
        }
        exploration.state_count += 1;
        semantics.list_steps(&state, &mut list);
        if list
            .steps
            .iter()
            .all(|step| is_fault(&transitions, &state, step))
        {
            let remainder = exploration
                .executions
                .entry(read_execution(&semantics, &state))
                .or_default();
            for &node in &state.nodes {
                remainder.extend(transitions.get_details(node).frames.iter().cloned());
            }
        }
        for step in &list.steps {
            let mut next = state.clone();
            semantics
                .apply_step(&mut next, step)
                .map_err(|violation| format!("{violation:?}"))?;
            if visited.insert(semantics.compute_fingerprint(&next)) {
                pending.push(next);
            }
        }
    }
    exploration.is_complete = true;
    Ok(exploration)
}

fn is_fault(transitions: &Transitions, state: &GlobalState, step: &EnabledStep) -> bool {
    match step.step.input {
        Input::Action(index) => {
            let actions = &transitions
                .get_details(state.nodes[step.step.node as usize])
                .actions;
            !matches!(
                actions[index as usize].kind,
                ActionKind::Internal | ActionKind::Timeout
            )
        }
        Input::Deliver(_) => false,
        Input::Duplicate(_) | Input::Lose(_) => true,
    }
}

fn read_execution(semantics: &Semantics, state: &GlobalState) -> Execution {
    let read_value = |id| &semantics.transitions.get_value(id).bytes;
    let views = semantics.list_views(state, 0).into_iter();
    let logs = views.map(|view| decode(read_value(view.0)).expect("the view holds records"));
    let monitors: Vec<Vec<u8>> =
        decode(read_value(state.observer.0)).expect("the observer lists monitors");
    let response = decode(&monitors[0]).expect("the monitor holds the response");
    create_execution(logs, response)
}

/// Splits the records of each node by frame.
pub fn create_execution(
    logs: impl Iterator<Item = Vec<Record>>,
    response: Option<u32>,
) -> Execution {
    let mut frames = BTreeMap::new();
    for (records, node) in logs.zip(0..) {
        for (index, Record { frame, tag, value }) in records.into_iter().enumerate() {
            let create_history = || {
                (
                    History {
                        node,
                        entries: Vec::new(),
                    },
                    Vec::new(),
                )
            };
            let (history, indices) = frames.entry((node, frame)).or_insert_with(create_history);
            history.entries.push(Entry { tag, value });
            indices.push(index);
        }
    }
    let mut histories = Vec::from_iter(frames.into_values());
    histories.sort();
    Execution {
        histories,
        response,
    }
}
