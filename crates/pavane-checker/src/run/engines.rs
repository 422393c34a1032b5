//! Runs an engine and the checks that need a whole search.

use crate::search::{Engine, Exploration, Reductions, SearchOptions};
use crate::transitions::{MessageId, Transitions};
use crate::violation::{Violation, ViolationKind};

fn run_engine(transitions: &Transitions, engine: Engine, options: &SearchOptions) -> Exploration {
    match engine {
        // Both assume that no step of another node enables or disables an action.
        Engine::Dpor | Engine::Decoupled if transitions.get_layout().has_clock => Exploration {
            incomplete_reason: Some(
                "`limit_clock_drift` needs the stateful, random or oracle engine".to_owned(),
            ),
            ..Exploration::default()
        },
        Engine::Stateful => crate::stateful::explore(transitions, options),
        Engine::Dpor => crate::dpor::explore(transitions, options),
        Engine::Decoupled => crate::decoupled::explore(transitions, options),
        Engine::Oracle => crate::oracle::explore(transitions, options),
        Engine::Random => crate::random::explore(transitions, options),
    }
}

/// Decides every property of the machine with `engine`.
pub fn check_machine(
    transitions: &Transitions,
    engine: Engine,
    options: &SearchOptions,
) -> Exploration {
    let layout = transitions.get_layout();
    let is_passing = |result: &Exploration| {
        result.counterexample.is_none() && result.incomplete_reason.is_none()
    };
    let mut result = run_engine(transitions, engine, options);
    if is_passing(&result)
        && layout.checks_quiescence
        && result.has_checked_quiescence
        && crate::cycles::may_contain_cycle(transitions)
    {
        // A cycle of silent steps lies between the states that deferral explores.
        let reductions = Reductions {
            deferral: false,
            ..options.reductions
        };
        let options = SearchOptions {
            reductions,
            checks_livelock: true,
            checkpoint: None,
            ..options.clone()
        };
        result = run_engine(transitions, engine, &options);
        result.notes.push(
            "the steps may form a cycle, so every state was checked for a livelock".to_owned(),
        );
    }
    if result.counterexample.is_none() {
        let ids = (0..transitions.count_interned()[1] as u32).map(MessageId);
        let mut messages = ids.map(|id| &*transitions.get_message(id).bytes);
        let machine = transitions.get_machine();
        if let Err(violation) = machine.check_messages(&mut messages.clone()) {
            result.record_violation(violation, Vec::new);
        } else if result.incomplete_reason.is_none() {
            result.incomplete_reason =
                machine.find_exceeded_limit(result.peak_in_flight, &mut messages);
        }
    }
    if let Ok(Ok(initial)) = transitions.run_guarded(0, |machine| machine.create_initial_state()) {
        transitions.record_goals(initial.goals);
    }
    let goals = layout.goals.iter().enumerate();
    let missing = goals.filter(|(index, _)| transitions.get_reached_goals() >> index & 1 == 0);
    let missing: Vec<&str> = missing.map(|(_, name)| name.as_str()).collect();
    if is_passing(&result) && !missing.is_empty() {
        result.record_violation(
            Violation::new(ViolationKind::Vacuous, missing.join("; ")),
            Vec::new,
        );
    }
    result
}
