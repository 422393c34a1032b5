//! Runs a recorded schedule and prints it.

use std::collections::HashMap;
use std::fmt::Write;

use super::{TraceStep, describe_step, format_input, format_state};
use crate::machine::{Item, NodeInput, Site};
use crate::quiescence;
use crate::semantics::{EnabledStep, GlobalState, Semantics, StepList};
use crate::transitions::{Cause, Transitions};
use crate::violation::{Violation, ViolationKind};

/// The most steps of the fault-free continuation that are printed.
const CONTINUATION_PRINT_LIMIT: usize = 60;

/// How a replay ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReplayEnd {
    /// A property failed.
    Violation(Violation),
    /// Every step ran and no property failed.
    Passed,
    /// The code does something else than it did when the trace was recorded.
    Diverged(String),
}

/// The result of a replay.
#[derive(Clone, Debug)]
pub struct Replay {
    /// The steps with their source lines, messages and state changes. Equal in every process.
    pub text: String,
    /// How it ended.
    pub end: ReplayEnd,
}

struct Printer<'a> {
    transitions: &'a Transitions,
    sites: HashMap<u64, Site>,
    text: String,
    step_count: usize,
}

macro_rules! print_line {
    ($printer:expr, $($argument:tt)*) => {
        writeln!($printer.text, $($argument)*).expect("writing to a string succeeds")
    };
}

/// Replays `steps`, and stops at the first that the code does not take as recorded.
pub fn replay_steps(transitions: &Transitions, steps: &[TraceStep]) -> Replay {
    let sites = transitions
        .get_machine()
        .list_sites()
        .into_iter()
        .map(|site| (site.id, site));
    let mut printer = Printer {
        transitions,
        sites: sites.collect(),
        text: String::new(),
        step_count: 0,
    };
    let end = printer
        .run_steps(steps)
        .unwrap_or_else(ReplayEnd::Violation);
    match &end {
        ReplayEnd::Violation(violation) => print_line!(printer, "\nviolation: {violation}"),
        ReplayEnd::Passed => print_line!(printer, "\nno violation"),
        ReplayEnd::Diverged(cause) => print_line!(printer, "\ndiverged: {cause}"),
    }
    Replay {
        text: printer.text,
        end,
    }
}

/// Replays `steps` on changed code: each is matched by its description, or skipped.
pub fn replay_leniently(transitions: &Transitions, steps: &[TraceStep]) -> Result<(), Violation> {
    let semantics = Semantics::new(transitions);
    let (mut state, mut list) = (semantics.create_initial_state()?, StepList::default());
    // Frame ids and payloads may have changed, so the longest common prefix decides.
    let get_stem = |text: &str| text.split(['=', '@']).next().unwrap_or_default().to_owned();
    for recorded in steps {
        semantics.list_steps_where(&state, |node| node == recorded.node as usize, &mut list);
        let described = list
            .steps
            .iter()
            .map(|next| (describe_step(transitions, &state, next.step), next));
        let candidates =
            described.filter(|(text, _)| get_stem(text) == get_stem(&recorded.description));
        let best = candidates.max_by_key(|(text, next)| {
            let common = text
                .bytes()
                .zip(recorded.description.bytes())
                .take_while(|(a, b)| a == b)
                .count();
            let input = format_input(transitions, next.step.input);
            (
                common,
                next.step.outcome == recorded.outcome,
                input == recorded.input,
                input,
            )
        });
        if let Some((_, enabled)) = best {
            semantics.apply_step(&mut state, enabled)?;
        }
    }
    quiescence::check_state(transitions, &state)
}

impl Printer<'_> {
    fn run_steps(&mut self, steps: &[TraceStep]) -> Result<ReplayEnd, Violation> {
        let transitions = self.transitions;
        let semantics = Semantics::new(transitions);
        let (mut state, mut list) = (semantics.create_initial_state()?, StepList::default());
        for (number, recorded) in (1..).zip(steps) {
            semantics.list_steps_where(&state, |node| node == recorded.node as usize, &mut list);
            let is_recorded = |next: &&EnabledStep<'_>| {
                next.step.outcome == recorded.outcome
                    && format_input(transitions, next.step.input) == recorded.input
            };
            let Some(enabled) = list.steps.iter().find(is_recorded) else {
                let description = &recorded.description;
                return Ok(ReplayEnd::Diverged(format!(
                    "step {number} is not possible: {description}"
                )));
            };
            self.run_step(&semantics, &mut state, enabled)?;
            if format_state(&semantics, &state) != recorded.state {
                return Ok(ReplayEnd::Diverged(format!(
                    "step {number} has another result than recorded"
                )));
            }
        }
        let mut continuation = Vec::new();
        let Err(violation) = quiescence::run_continuation(transitions, &state, &mut continuation)
        else {
            return Ok(ReplayEnd::Passed);
        };
        if !continuation.is_empty() {
            print_line!(self, "\nFaults stop here, and the budgets no longer apply.");
        }
        let semantics = Semantics {
            ignores_budgets: true,
            ..semantics
        };
        for &step in continuation.iter().take(CONTINUATION_PRINT_LIMIT) {
            let enabled = semantics
                .find_step(&state, step)
                .expect("the continuation took this step");
            self.run_step(&semantics, &mut state, &enabled)?;
        }
        if continuation.len() > CONTINUATION_PRINT_LIMIT {
            print_line!(
                self,
                "\n({} further steps)",
                continuation.len() - CONTINUATION_PRINT_LIMIT
            );
        }
        Err(violation)
    }

    fn run_step(
        &mut self,
        semantics: &Semantics<'_>,
        state: &mut GlobalState,
        enabled: &EnabledStep<'_>,
    ) -> Result<(), Violation> {
        let (transitions, node) = (self.transitions, enabled.step.node as usize);
        let machine = transitions.get_machine();
        self.step_count += 1;
        let (name, description) = (
            &transitions.get_layout().nodes[node].name,
            describe_step(transitions, state, enabled.step),
        );
        print_line!(self, "\n{:>3}. {name} {description}", self.step_count);
        let (source, observer) = (transitions.get_state(state.nodes[node]), state.observer);
        let result = semantics.apply_step(state, enabled);
        let (Some(transition), Some(cause)) = (enabled.transition, enabled.step.input.get_cause())
        else {
            return result.map(drop);
        };
        let is_unrepeatable = |violation: &Violation| {
            matches!(
                violation.kind,
                ViolationKind::NonTermination | ViolationKind::Nondeterminism
            )
        };
        if transition.violation.as_deref().is_some_and(is_unrepeatable) {
            return result.map(drop);
        }
        for site in transition.sites.iter().filter_map(|id| self.sites.get(id)) {
            let prefix = if site.kind == "crash point" {
                "blocked at "
            } else {
                ""
            };
            print_line!(
                self,
                "       {}  {prefix}{}",
                site.location,
                site.description
            );
        }
        let describe_state = |bytes| machine.describe_item(Item::State(node, bytes));
        self.print_changes(
            &describe_state(&source.bytes),
            &describe_state(&transitions.get_state(transition.state).bytes),
        );
        for &message in &transition.messages {
            let text =
                machine.describe_item(Item::Message(&transitions.get_message(message).bytes));
            print_line!(self, "     sends {text}");
        }
        // The notes are only text, so the transition layer does not keep them.
        let input = match cause {
            Cause::Action(index) => NodeInput::Action(index),
            Cause::Message(id) => NodeInput::Message(&transitions.get_message(id).bytes),
        };
        let outcomes =
            crate::transitions::catch_panic(|| machine.run_input(node, &source.bytes, input));
        for note in outcomes
            .iter()
            .filter_map(|list| list.get(enabled.step.outcome as usize))
            .flat_map(|o| &o.notes)
        {
            print_line!(self, "     {note}");
        }
        let describe_observer = |id: crate::transitions::ObserverId| {
            machine.describe_item(Item::Observer(&transitions.get_value(id.0).bytes))
        };
        let monitors = [observer, state.observer].map(describe_observer);
        let [before, after] = monitors.map(|text| {
            text.lines()
                .filter(|line| !line.starts_with("linearizability:"))
                .collect::<Vec<_>>()
                .join("\n")
        });
        self.print_changes(&before, &after);
        result.map(drop)
    }

    /// Prints the `name: value` lines that are new, changed or gone.
    fn print_changes(&mut self, before: &str, after: &str) {
        fn get_name(line: &str) -> &str {
            line.split_once(": ").map_or(line, |pair| pair.0)
        }
        for line in after
            .lines()
            .filter(|line| !before.lines().any(|old| old == *line))
        {
            let is_new = !before.lines().any(|old| get_name(old) == get_name(line));
            print_line!(self, "     {} {line}", if is_new { '+' } else { '~' });
        }
        for name in before
            .lines()
            .map(get_name)
            .filter(|name| !after.lines().any(|new| get_name(new) == *name))
        {
            print_line!(self, "     - {name}");
        }
    }
}
