//! After a search that could not finish, finds the largest smaller bounds at which one does.

use std::fmt;
use std::time::{Duration, Instant};

use serde::Serialize;

use super::report::format_count;
use super::strategy::{DEADLOCK_UNDECIDED, Finding};
use super::{CheckArguments, Checker, Verdict};
use crate::decoupled::PROGRESS_UNDECIDED;
use crate::machine::{Machine, ViewPropertyKind};
use crate::scenario::Scenario;
use crate::search::Engine;

/// These searches get half the time of the first one, and at least this much.
const MIN_DURATION: Duration = Duration::from_secs(20);
/// They exceed the time limit by at most this fraction of it.
const TIME_LIMIT_DIVISOR: u32 = 10;
/// The least size to which a group is reduced. A smaller one has no minority.
const MIN_GROUP_SIZE: usize = 3;

/// The limits of a complete search of a smaller scenario.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CompletedBound {
    /// `safety`, or `progress`, which includes deadlocks and leaked frames.
    pub property: &'static str,
    /// The number of nodes.
    pub node_count: usize,
    /// The number of clients, which are the first ones of the scenario.
    pub client_count: usize,
    /// The limit that has replaced each greater one, or `None` if all budgets are those of the scenario.
    pub budget_limit: Option<u16>,
    /// The violation of the next larger scenario, which need not be one of the original.
    pub next_violation: Option<String>,
}

impl fmt::Display for CompletedBound {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (nodes, clients) = (
            format_count(self.node_count as u64, "node"),
            format_count(self.client_count as u64, "client"),
        );
        write!(
            formatter,
            "{}: complete at {nodes}, {clients}, and ",
            self.property
        )?;
        match self.budget_limit {
            Some(limit) => write!(formatter, "at most {limit} of each budget"),
            None => write!(formatter, "all budgets"),
        }?;
        (self.next_violation.iter())
            .try_for_each(|violation| write!(formatter, "; the next bound fails: {violation}"))
    }
}

/// Lists ever larger parts of `scenario`, the last of which is all of it: first more clients, then more of each budget.
fn list_workloads(scenario: &Scenario, greatest_limit: u16) -> Vec<Scenario> {
    let client_count = scenario.clients.len();
    let partial_counts = (1..client_count).map(|count| (count, Some(0)));
    let limits = (0..greatest_limit).map(Some).chain([None]);
    let create_scenario = |(client_count, budget_limit)| Scenario {
        clients: scenario.clients[..client_count].to_vec(),
        budget_limit,
        ..scenario.clone()
    };
    (partial_counts.chain(limits.map(|limit| (client_count, limit))))
        .map(create_scenario)
        .collect()
}

fn limit_group_sizes(scenario: &Scenario, size: usize) -> Scenario {
    let mut scenario = scenario.clone();
    (scenario.groups.iter_mut()).for_each(|group| group.sizes[0] = group.sizes[0].min(size));
    scenario
}

impl Checker {
    /// Returns the largest bound that is complete for safety, and that for progress if `scenario` checks it.
    /// `finding` is that of its search, which began at `start`.
    pub(super) fn search_smaller_bounds(
        &self,
        scenario: &Scenario,
        machine: &dyn Machine,
        finding: &Finding,
        arguments: &CheckArguments,
        start: Instant,
    ) -> Vec<CompletedBound> {
        let report = &finding.report;
        let is_undecided = matches!(
            report.incomplete_reason.as_deref(),
            Some(DEADLOCK_UNDECIDED | PROGRESS_UNDECIDED)
        );
        // With a checkpoint, the next run continues at the full bound.
        if report.result != Verdict::Incomplete
            || !(finding.is_interrupted || is_undecided)
            || report.engine == Engine::Random
            || arguments.checkpoint.is_some()
            || arguments.mutation.is_some()
        {
            return Vec::new();
        }
        let elapsed = start.elapsed();
        let get_remainder =
            |limit: Duration| (limit + limit / TIME_LIMIT_DIVISOR).saturating_sub(elapsed);
        let duration = (elapsed / 2)
            .max(MIN_DURATION)
            .min(arguments.time_limit.map_or(Duration::MAX, get_remainder));
        let mut scenario = Scenario {
            is_smaller_bound: true,
            goals: Vec::new(),
            ..scenario.clone()
        };
        (scenario.view_checks).retain(|check| !matches!(check.kind, ViewPropertyKind::Goal(_)));
        let budgets = machine
            .get_layout()
            .budgets
            .iter()
            .map(|budget| budget.limit);
        let restarts =
            (scenario.limits.restarts.iter()).filter_map(|restarts| restarts.limit.try_into().ok());
        let greatest_limit = budgets.chain(restarts).max().unwrap_or(0);
        let checks_progress = scenario.fair_procedures.is_some()
            || !scenario.allows_deadlock && scenario.engine != Some(Engine::Decoupled);
        let mut safety = Scenario {
            allows_deadlock: true,
            fair_procedures: None,
            omits_durations: true,
            ..scenario.clone()
        };
        (safety.view_checks).retain(|check| check.kind != ViewPropertyKind::Progress);
        let mut workloads = list_workloads(&safety, greatest_limit);
        if !checks_progress && report.engine == Engine::Decoupled {
            workloads.pop();
        }
        let engine = if scenario.drift_limit.is_some() {
            Engine::Stateful
        } else {
            Engine::Decoupled
        };
        let start = Instant::now();
        let search_bounds = |property, engine, time_limit, scenarios: &[Scenario]| {
            let arguments = CheckArguments {
                engine: Some(engine),
                time_limit: Some(time_limit),
                quiet: true,
                ..arguments.clone()
            };
            let mut bound = None::<CompletedBound>;
            for scenario in scenarios
                .iter()
                .take_while(|_| start.elapsed() < time_limit)
            {
                let machine = self
                    .create_machine(scenario, &arguments.volatile_field)
                    .map_err(drop)?;
                let report = self
                    .search_leader_changes(scenario, &machine, &arguments, start)
                    .report;
                match report.result {
                    Verdict::Passed => {}
                    Verdict::Violation => {
                        bound.as_mut().ok_or(())?.next_violation =
                            report.violation.map(|violation| violation.to_string());
                        break;
                    }
                    Verdict::Incomplete => break,
                }
                bound = Some(CompletedBound {
                    property,
                    node_count: report.node_count,
                    client_count: scenario.clients.len(),
                    budget_limit: scenario.budget_limit,
                    next_violation: None,
                });
            }
            Ok::<_, ()>(bound)
        };
        let safety_duration = if checks_progress {
            duration / 3 * 2
        } else {
            duration
        };
        let mut bounds = Vec::from_iter(
            search_bounds("safety", engine, safety_duration, &workloads)
                .ok()
                .flatten(),
        );
        scenario.omits_durations = false;
        let greatest_size = scenario
            .groups
            .iter()
            .map(|group| group.sizes[0])
            .max()
            .unwrap_or(0);
        // A scenario fails at once with fewer nodes than its requests or parameters name.
        let search_from_size = |size: usize| {
            let mut scenarios = list_workloads(&limit_group_sizes(&scenario, size), greatest_limit);
            scenarios
                .extend((size + 1..=greatest_size).map(|size| limit_group_sizes(&scenario, size)));
            search_bounds("progress", Engine::Stateful, duration, &scenarios).ok()
        };
        let mut sizes =
            (MIN_GROUP_SIZE.min(greatest_size)..=greatest_size).filter(|_| checks_progress);
        bounds.extend(sizes.find_map(search_from_size).flatten());
        bounds
    }
}
