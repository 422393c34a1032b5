//! Searches from each state in which the setup of a scenario can end, and with both models of a change of leader.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use pavane_core::encode;
use xxhash_rust::xxh3::xxh3_128;

use super::strategy::Finding;
use super::supervisor::Supervision;
use super::{CheckArguments, Checker, ScenarioReport, Verdict};
use crate::machine::InitialState;
use crate::scenario::Scenario;
use crate::search::{Engine, Progress};
use crate::system::{SystemMachine, advance_choices, start_setup};
use crate::transitions::Transitions;
use crate::violation::Violation;

/// The most outcomes of steps in a setup, beside the first of each. With more, the result is incomplete.
const BRANCH_LIMIT: usize = 4_096;

/// The choices of a run, with its result if it has finished.
type SetupEnd = (Vec<usize>, Option<Result<InitialState, Violation>>);

/// Lists the distinct ends of the setup, or only a run that fails. Returns `None` at a limit.
fn list_setup_ends(
    machine: &SystemMachine,
    transitions: &Transitions,
    progress: &Progress,
) -> Option<Vec<SetupEnd>> {
    let first_run = match transitions
        .run_guarded(0, |_| start_setup(machine))
        .flatten()
    {
        Ok(run) => run,
        Err(violation) => return Some(vec![(Vec::new(), Some(Err(violation)))]),
    };
    // Each run, with the fingerprints along it.
    let mut pending = vec![(first_run, Vec::new())];
    let (mut ends, mut fingerprints, mut branch_count) = (Vec::new(), BTreeSet::new(), 0);
    while let Some((run, path)) = pending.pop() {
        if run.has_ended() {
            ends.push((run.choices.clone(), Some(Ok(run.into_initial_state()))));
            continue;
        }
        let mut round_choices = Vec::new();
        loop {
            let mut next = run.clone();
            next.choices.extend(&round_choices);
            let key = xxh3_128(&encode(&(path.len(), &next.choices)));
            if let Err(violation) = transitions.run_guarded(key, |_| next.run_round()).flatten() {
                return Some(vec![(next.choices, Some(Err(violation)))]);
            }
            next.choices.resize(next.option_counts.len(), 0);
            let has_branch =
                advance_choices(&mut round_choices, &next.option_counts[run.choices.len()..]);
            // A run that repeats its own state continues, and fails as endless.
            let fingerprint = next.compute_fingerprint();
            if fingerprints.insert(fingerprint) || path.contains(&fingerprint) {
                pending.push((next, [&path[..], &[fingerprint]].concat()));
            }
            branch_count += usize::from(has_branch);
            if branch_count > BRANCH_LIMIT || progress.get_stop_reason().is_some() {
                return None;
            } else if !has_branch {
                break;
            }
        }
    }
    Some(ends)
}

fn is_final(finding: &Finding) -> bool {
    finding.has_violation() || finding.report.result == Verdict::Incomplete
}

/// Adds the report of an `earlier` search of the same scenario to `finding`.
fn merge_reports(finding: &mut Finding, earlier: &ScenarioReport) {
    // One search that exercises the properties is enough.
    if earlier.result == Verdict::Passed && !is_final(finding) {
        (finding.report.result, finding.report.violation) = (Verdict::Passed, None);
    }
    let report = &mut finding.report;
    report.state_count += earlier.state_count;
    report.transition_count += earlier.transition_count;
    report.depth = report.depth.max(earlier.depth);
    report.collision_probability += earlier.collision_probability;
    for bound in &earlier.bounds {
        match report
            .bounds
            .iter_mut()
            .find(|other| other.name == bound.name)
        {
            Some(other) => other.cutoff_count += bound.cutoff_count,
            None => report.bounds.push(bound.clone()),
        }
    }
    report.sampled_values.extend(&earlier.sampled_values);
    report.has_omitted_variants |= earlier.has_omitted_variants;
    if report.contracts.is_empty() {
        report.contracts.clone_from(&earlier.contracts);
    }
}

impl Checker {
    /// Searches `scenario` with its budgets, and then with the notices of new leaders in place of the default
    /// budget of timeouts. One search with both would have the product of their states.
    pub(super) fn search_leader_changes(
        &self,
        scenario: &Scenario,
        machine: &Arc<SystemMachine>,
        arguments: &CheckArguments,
    ) -> Finding {
        let start = Instant::now();
        let earlier = self.search_setups(scenario, machine, arguments);
        let is_sample = earlier.report.engine == Engine::Random && !earlier.has_violation();
        if !machine.needs_leader_notices() || is_final(&earlier) && !is_sample {
            return earlier;
        }
        let scenario = Scenario {
            has_leader_notices: true,
            earlier_coverage: earlier.coverage,
            ..scenario.clone()
        };
        let machine = (self.create_machine(&scenario, &arguments.volatile_field))
            .expect("notices need no budget");
        let mut finding = self.search_setups(&scenario, &machine, &arguments.deduct_time(start));
        merge_reports(&mut finding, &earlier.report);
        finding
    }

    /// Returns the first violation or incomplete result after any end of the setup, or else a pass.
    fn search_setups(
        &self,
        scenario: &Scenario,
        setup_machine: &Arc<SystemMachine>,
        arguments: &CheckArguments,
    ) -> Finding {
        // Random schedules never pass.
        if scenario.setup.is_empty() || arguments.engine.or(scenario.engine) == Some(Engine::Random)
        {
            return self.search_variants(scenario, setup_machine, arguments);
        }
        let start = Instant::now();
        let search_end = |(setup_choices, state): SetupEnd, earlier_coverage| {
            let scenario = Scenario {
                setup_choices,
                earlier_coverage,
                ..scenario.clone()
            };
            let machine = (self.create_machine(&scenario, &arguments.volatile_field))
                .expect("the choices of its setup do not invalidate a scenario");
            state
                .into_iter()
                .for_each(|state| _ = machine.store_initial_state(state));
            machine.import_setup_records(setup_machine);
            self.search_variants(&scenario, &machine, &arguments.deduct_time(start))
        };
        let supervision = Supervision {
            time_limit: arguments.time_limit,
            memory_bytes: arguments
                .memory
                .unwrap_or_else(super::process::get_default_memory_bytes),
            ..Supervision::new(arguments.step_timeout)
        };
        let machine = setup_machine.clone();
        let ends = supervision.run_job(&(machine.clone() as _), move |transitions, progress| {
            list_setup_ends(&machine, transitions, &progress)
        });
        let ends = ends.ok().flatten();
        let is_truncated = ends.is_none();
        let mut ends = ends.into_iter().flatten();
        let mut finding = search_end(
            ends.next().unwrap_or_default(),
            scenario.earlier_coverage.clone(),
        );
        while let Some(choices) = ends.next().filter(|_| !is_final(&finding)) {
            let earlier = finding.report;
            finding = search_end(choices, finding.coverage);
            merge_reports(&mut finding, &earlier);
        }
        if is_truncated && !is_final(&finding) {
            finding.report.set_incomplete(format!(
                "the choices and durations in the setup have more sequences of outcomes than {BRANCH_LIMIT}, or than \
                 the limits of time and memory allow; make fewer choices there, or let a client send that request"
            ));
        }
        finding
    }
}
