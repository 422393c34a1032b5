//! Searches from each state in which the setup of a scenario can end, and with both models of a change of leader.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use super::setup_ends::{SetupEnd, SetupEnds, list_setup_ends};
use super::strategy::Finding;
use super::supervisor::Supervision;
use super::{CheckArguments, Checker, ScenarioReport, Verdict};
use crate::scenario::Scenario;
use crate::search::Engine;
use crate::system::bounds::Bound;
use crate::system::{SETUP_BRANCH_LIMIT, SystemMachine};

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
    report.execution_count = (report.execution_count.into_iter())
        .chain(earlier.execution_count)
        .reduce(|left, right| left + right);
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

/// Whether the searches of `machine`, with `report`, also decide each renaming of its initial state.
fn covers_renamings(machine: &SystemMachine, report: &ScenarioReport) -> bool {
    let bounds = &machine.applied_bounds;
    let has_ranks = bounds.has_bound(Bound::Ranks) && report.has_checked_quiescence;
    report.reductions.contains(&"symmetry") && !has_ranks && !bounds.has_bound(Bound::MemberNames)
}

/// The order of delivery in the setup can distinguish an omitted choice from those that were tried.
fn report_sampled_setup(report: &mut ScenarioReport, scenario: &Scenario) {
    if scenario.required_variant_count.is_some() {
        report.has_omitted_variants = true;
        report.sampled_values.insert("members in the setup");
    } else {
        report.set_incomplete(format!(
            "`choose_member` has over {SETUP_BRANCH_LIMIT} outcomes in the setup, so it tried only the first and \
             the last of interchangeable nodes, which show no violation; let a client send that request, or accept \
             this with `allow_sampled_variants()`"
        ));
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
        start: Instant,
    ) -> Finding {
        let mut earlier_arguments = arguments.clone();
        // Random schedules can use any time, so the two models share it.
        if machine.needs_leader_notices()
            && arguments.engine.or(scenario.engine) == Some(Engine::Random)
        {
            earlier_arguments.time_limit = arguments.time_limit.map(|limit| limit / 2);
        }
        let earlier = self.search_setups(scenario, machine, &earlier_arguments, start);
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
        let mut finding = self.search_setups(&scenario, &machine, arguments, start);
        merge_reports(&mut finding, &earlier.report);
        finding
    }

    /// Returns the first violation or incomplete result after any end of the setup, or else a pass.
    fn search_setups(
        &self,
        scenario: &Scenario,
        setup_machine: &Arc<SystemMachine>,
        arguments: &CheckArguments,
        start: Instant,
    ) -> Finding {
        // Random schedules never pass.
        if scenario.setup.is_empty() || arguments.engine.or(scenario.engine) == Some(Engine::Random)
        {
            return self.search_variants(scenario, setup_machine, arguments, start);
        }
        let supervision = Supervision {
            start,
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
        let mut is_truncated = ends.is_none();
        let SetupEnds {
            ends,
            has_omitted_renamings,
        } = ends.unwrap_or_else(|| SetupEnds::from_end(SetupEnd::default()));
        let (mut finding, mut decided_orbits) = (None::<Finding>, BTreeSet::new());
        for end in ends {
            if end
                .orbit
                .is_some_and(|orbit| decided_orbits.contains(&orbit))
            {
                continue;
            }
            let coverage = finding.as_ref().map(|earlier| &earlier.coverage);
            let scenario = Scenario {
                setup_choices: end.choices,
                setup_members: end.members,
                earlier_coverage: coverage.unwrap_or(&scenario.earlier_coverage).clone(),
                ..scenario.clone()
            };
            let machine = (self.create_machine(&scenario, &arguments.volatile_field))
                .expect("the choices of its setup do not invalidate a scenario");
            (end.state.into_iter()).for_each(|state| _ = machine.store_initial_state(state));
            machine.import_setup_records(setup_machine);
            let mut next = self.search_variants(&scenario, &machine, arguments, start);
            if covers_renamings(&machine, &next.report) {
                decided_orbits.extend(end.orbit);
            } else {
                is_truncated |= has_omitted_renamings && !is_final(&next);
            }
            if let Some(earlier) = &finding {
                merge_reports(&mut next, &earlier.report);
            }
            if is_final(finding.insert(next)) {
                break;
            }
        }
        let mut finding = finding.expect("a setup has an end");
        if is_truncated && !finding.has_violation() {
            let earlier_reason = finding.report.incomplete_reason.take();
            let prefix = earlier_reason.map_or_else(String::new, |reason| reason + "; ");
            finding.report.set_incomplete(format!(
                "{prefix}the choices and durations in the setup have more sequences of outcomes than {SETUP_BRANCH_LIMIT}, or than \
                 the limits of time and memory allow; make fewer choices there, or let a client send that request"
            ));
        } else if has_omitted_renamings && !is_final(&finding) {
            report_sampled_setup(&mut finding.report, scenario);
        }
        finding
    }
}
