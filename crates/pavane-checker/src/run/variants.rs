//! Repeats a passed search without its approximations, and prints those that remain as bounds.
//!
//! A *variant* has pseudorandom boot nonces, independent timing values, archived entries, distinct
//! member names and no symmetry. See journal/search-variants.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use super::strategy::Finding;
use super::{BoundReport, CheckArguments, Checker, Reduction, ScenarioReport, Verdict};
use crate::machine::Machine;
use crate::scenario::Scenario;
use crate::search::Engine;
use crate::system::SystemMachine;
use crate::system::bounds::Bound;

/// The number of variants for code that reads a nonce. It misses an order of two nonces once in 2^15.
const NONCE_VARIANT_COUNT: u16 = 15;
/// The transitions of all variants that the scenario does not require.
const TRANSITION_BUDGET: u64 = 10_000;
/// The number of random schedules of a first variant that exceeds that budget.
const SCHEDULE_COUNT: u64 = 8;
/// The assumed relative cost of a step with independent timing values, which only the first variant has.
const INDEPENDENT_TIMING_FACTOR: u64 = 8;

/// Returns the number of permutations under which the search of `report` has merged states.
fn count_permutations(machine: &SystemMachine, report: &ScenarioReport) -> u64 {
    let nodes = machine.get_layout().nodes.iter();
    let classes = nodes.filter_map(|node| node.symmetry_class);
    let mut class_sizes = BTreeMap::<_, u64>::new();
    let classes = classes.filter(|_| report.reductions.contains(&"symmetry"));
    classes.fold(1, |count, class| {
        let size = class_sizes.entry(class).or_default();
        *size += 1;
        count.saturating_mul(*size)
    })
}

/// Lists the bounds other than budgets, after `variant_count` complete variants.
fn list_bounds(
    scenario: &Scenario,
    machine: &SystemMachine,
    report: &ScenarioReport,
    variant_count: u16,
) -> Vec<BoundReport> {
    let mut bounds = Vec::new();
    for bound in machine.applied_bounds.list_bounds() {
        let (name, limit) = bound.get_name_and_limit();
        bounds.extend(match bound {
            Bound::Nonces => Some((name, limit.saturating_add(variant_count))),
            Bound::Entries if variant_count > 0 || scenario.has_archived_entries => {
                (!scenario.unreplicated_kinds.is_empty()).then_some(("steps per archived entry", 1))
            }
            Bound::CoupledSamples | Bound::MemberNames if variant_count > 0 => None,
            _ => Some((name, limit)),
        });
    }
    // Only the continuation takes the steps that a budget has cut off.
    let has_cutoffs = report.bounds.iter().any(|bound| bound.cutoff_count > 0);
    if machine.get_layout().requires_progress || report.has_checked_quiescence && has_cutoffs {
        bounds.push(("fair schedules per state", 1));
    }
    if !machine.has_losses() && !machine.get_layout().checks_quiescence {
        bounds.push(("lost responses", 0));
    }
    // Only a repetition finds nondeterminism that no instrumentation sees, such as a raw system call.
    bounds.push(("repetitions of a step", 1));
    let create_report = |(name, limit): (&str, u16)| BoundReport {
        name: name.into(),
        limit,
        cutoff_count: 0,
    };
    // The other restarts are budgets.
    let restart_limits = (scenario.limits.restarts.iter()).filter_map(|restarts| {
        let (kind_name, disks) = (&restarts.kind_name, &restarts.disks);
        let limit = restarts.limit.try_into().unwrap_or(BoundReport::UNLIMITED);
        let quantifier = if restarts.is_per_node { "each " } else { "" };
        let name = format!("restarts of {quantifier}{kind_name} with disks {disks:?}");
        (restarts.is_per_node || limit == BoundReport::UNLIMITED)
            .then(|| create_report((&name, limit)))
    });
    restart_limits
        .chain(bounds.into_iter().map(create_report))
        .collect()
}

impl Checker {
    /// Searches `scenario` and its variants. Returns the first violation, or else the main search's finding.
    pub(super) fn search_variants(
        &self,
        scenario: &Scenario,
        machine: &Arc<SystemMachine>,
        arguments: &CheckArguments,
    ) -> Finding {
        let start = Instant::now();
        let mut finding = self.search_scenario(scenario, machine, arguments);
        let permutation_count = count_permutations(machine, &finding.report);
        let bounds = &machine.applied_bounds;
        let is_approximate = permutation_count > 1
            || [Bound::CoupledSamples, Bound::Entries, Bound::MemberNames]
                .into_iter()
                .any(|bound| bounds.has_bound(bound));
        let mut estimated_cost =
            (finding.report.transition_count).saturating_mul(permutation_count);
        let mut schedule_count = SCHEDULE_COUNT;
        if bounds.has_bound(Bound::CoupledSamples) {
            estimated_cost = estimated_cost.saturating_mul(INDEPENDENT_TIMING_FACTOR);
            schedule_count /= INDEPENDENT_TIMING_FACTOR;
        }
        let (mut remaining_budget, mut variant_count) = (TRANSITION_BUDGET, 0);
        loop {
            let is_required = variant_count < scenario.required_variant_count;
            let useful_count = match bounds.has_bound(Bound::Nonces) {
                true => NONCE_VARIANT_COUNT,
                false => is_approximate.into(),
            };
            let is_sampled = !is_required && estimated_cost > remaining_budget;
            if finding.report.result != Verdict::Passed
                || !is_required && variant_count >= useful_count
                || is_sampled && variant_count > 0
            {
                break;
            }
            let variant = Scenario {
                variant_index: variant_count + 1,
                omits_durations: scenario.omits_durations && !is_sampled,
                state_limit: (!is_required && !is_sampled).then_some(TRANSITION_BUDGET),
                // Random schedules must not add a property that the scenario has given up.
                allows_deadlock: scenario.allows_deadlock || !finding.report.has_checked_quiescence,
                ..scenario.clone()
            };
            let mut arguments = arguments.deduct_time(start);
            arguments.disable.push(Reduction::Symmetry);
            arguments.checkpoint = None;
            if is_sampled {
                (arguments.engine, arguments.schedules) =
                    (Some(Engine::Random), Some(schedule_count));
            }
            let variant_machine = (self.create_machine(&variant, &arguments.volatile_field))
                .expect("a variant has the nodes and budgets of its scenario");
            let other = self.search_scenario(&variant, &variant_machine, &arguments);
            if other.has_violation() || is_required && other.report.result == Verdict::Incomplete {
                return other;
            } else if is_sampled || other.report.result == Verdict::Incomplete {
                break;
            }
            (variant_machine.applied_bounds.list_bounds())
                .for_each(|bound| bounds.record_bound(bound));
            estimated_cost = other.report.transition_count;
            remaining_budget = remaining_budget.saturating_sub(estimated_cost);
            variant_count += 1;
        }
        let names = bounds.list_bounds().filter_map(|bound| match bound {
            Bound::TimingSamples | Bound::CoupledSamples => Some("durations"),
            Bound::Nonces => Some("nonces"),
            Bound::Entries => {
                (variant_count == 0 && !scenario.has_archived_entries).then_some("archived entries")
            }
            Bound::MemberNames => (variant_count == 0).then_some("member names"),
        });
        finding.report.sampled_values.extend(names);
        if let Some(reason) = machine
            .find_unstated_group()
            .filter(|_| finding.report.result == Verdict::Passed)
        {
            finding.report.set_incomplete(reason);
        }
        let bounds = list_bounds(scenario, machine, &finding.report, variant_count);
        finding.report.bounds.extend(bounds);
        finding
    }
}
