//! Repeats a passed search without its approximations, and prints those that remain as bounds.
//!
//! A *variant* has pseudorandom boot nonces, independent timing values, archived entries, distinct
//! member names and no symmetry. A pass needs those that the reads of the code call for, unless the
//! scenario accepts samples. See journal/search-variants.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use super::strategy::Finding;
use super::{BoundReport, CheckArguments, Checker, Reduction, ScenarioReport, Verdict};
use crate::machine::Machine;
use crate::scenario::{INDEPENDENT_SAMPLES_BIT, SYMMETRIC_VARIANT_INDEX, Scenario};
use crate::search::Engine;
use crate::system::SystemMachine;
use crate::system::bounds::{AppliedBounds, Bound};

/// The number of variants for code that reads a nonce. It misses an order of two nonces once in 2^15.
const NONCE_VARIANT_COUNT: u16 = 15;
/// The transitions of all variants that the scenario does not require.
const TRANSITION_BUDGET: u64 = 10_000;
/// A variant that is required by default may have this many states, and this many more for each of the main search.
const STATE_LIMIT: u64 = 1_000_000;
const STATE_LIMIT_FACTOR: u64 = 100;
/// The number of random schedules of a first variant that exceeds that budget.
const SCHEDULE_COUNT: u64 = 8;
/// The assumed relative cost of a step with independent timing values.
const INDEPENDENT_TIMING_FACTOR: u64 = 8;

/// Returns the number of permutations under which the search of `report` has merged states.
fn count_permutations(machine: &SystemMachine, report: &ScenarioReport) -> u64 {
    let nodes = machine.get_layout().nodes.iter();
    let has_indexed_classes = report.reductions.contains(&"indexed-symmetry");
    let classes = nodes.filter_map(|node| {
        (node.symmetry_class).or(node.indexed_class.filter(|_| has_indexed_classes))
    });
    let mut class_sizes = BTreeMap::<_, u64>::new();
    let classes = classes.filter(|_| report.reductions.contains(&"symmetry"));
    classes.fold(1, |count, class| {
        let size = class_sizes.entry(class).or_default();
        *size += 1;
        count.saturating_mul(*size)
    })
}

/// Lists the bounds other than budgets.
fn list_bounds(
    machine: &SystemMachine,
    report: &ScenarioReport,
    variants: &Variants<'_>,
) -> Vec<BoundReport> {
    let (scenario, mut bounds) = (variants.scenario, Vec::from_iter(variants.list_limits()));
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

/// The variants of one passed search.
struct Variants<'a> {
    scenario: &'a Scenario,
    bounds: &'a AppliedBounds,
    report: &'a ScenarioReport,
    permutation_count: u64,
    /// The number of complete searches of variants without symmetry.
    count: u16,
    /// Whether the search of [`SYMMETRIC_VARIANT_INDEX`] is complete.
    has_symmetric_search: bool,
    /// Whether a counted variant has read two durations in one step without independent timing values.
    has_coupled_variant: bool,
}

impl Variants<'_> {
    /// Whether the searches so far have omitted behaviours of code to which `bound` has applied.
    fn is_simplified(&self, bound: Bound) -> bool {
        let has_variant = self.count > 0 || self.has_symmetric_search;
        match bound {
            Bound::TimingSamples => false,
            Bound::Nonces => self.count < NONCE_VARIANT_COUNT,
            Bound::CoupledSamples => !has_variant,
            Bound::Entries => !has_variant && !self.scenario.has_archived_entries,
            Bound::MemberNames => self.count == 0,
            Bound::Ranks => {
                self.count == 0 && self.permutation_count > 1 && self.report.has_checked_quiescence
            }
        }
    }

    /// Like [`Self::is_simplified`], and includes the omissions that no further variant removes.
    fn has_omissions(&self, bound: Bound) -> bool {
        self.is_simplified(bound) || bound == Bound::CoupledSamples && self.has_coupled_variant
    }

    /// Lists the simplifications that a pass must not have by default.
    fn list_unaccepted_bounds(&self) -> Vec<Bound> {
        let bounds = (self.bounds.list_bounds()).filter(|&bound| self.is_simplified(bound));
        (bounds.filter(|&bound| self.bounds.is_required(bound))).collect()
    }

    /// Whether a variant after the first gets independent timing values. In a scenario that accepts samples, an
    /// optional one gets them only if `fits_budget`, since they would otherwise displace assignments of nonces.
    fn needs_independent_samples(&self, is_required: bool, fits_budget: bool) -> bool {
        match self.scenario.required_variant_count {
            None => self.bounds.is_required(Bound::CoupledSamples),
            Some(_) => {
                self.bounds.has_bound(Bound::CoupledSamples)
                    && (is_required || fits_budget && !self.has_coupled_variant)
            }
        }
    }

    /// Returns the index of the next variant, if the scenario cannot pass without it.
    fn find_required_index(&self, is_small: bool) -> Option<u16> {
        if let Some(required_count) = self.scenario.required_variant_count {
            return (self.count < required_count).then_some(self.count + 1);
        }
        let bounds = self.list_unaccepted_bounds();
        let keeps_symmetry =
            |bound: &Bound| matches!(bound, Bound::CoupledSamples | Bound::Entries);
        let is_symmetric =
            !is_small && self.permutation_count > 1 && bounds.iter().all(keeps_symmetry);
        (!bounds.is_empty()).then_some(match is_symmetric {
            true => SYMMETRIC_VARIANT_INDEX,
            false => self.count + 1,
        })
    }

    /// Lists the bounds that the report names, with their limits.
    fn list_limits(&self) -> impl Iterator<Item = (&'static str, u16)> {
        self.bounds.list_bounds().filter_map(|bound| {
            let (name, limit) = bound.get_name_and_limit();
            match bound {
                Bound::TimingSamples => Some((name, limit)),
                Bound::Nonces => Some((name, limit.saturating_add(self.count))),
                _ if self.has_omissions(bound) => Some((name, limit)),
                Bound::Entries if !self.scenario.unreplicated_kinds.is_empty() => {
                    Some(("steps per archived entry", 1))
                }
                _ => None,
            }
        })
    }

    /// Lists the inputs of which the searches have tried only some values.
    fn list_sampled_values(&self) -> impl Iterator<Item = &'static str> {
        let is_sampled = |&bound: &Bound| {
            matches!(bound, Bound::TimingSamples | Bound::Nonces) || self.is_simplified(bound)
        };
        (self.bounds.list_bounds().filter(is_sampled)).map(Bound::get_input_name)
    }

    /// Says why the search of a variant that the scenario has not asked for ends it as incomplete.
    fn describe_requirement(&self) -> String {
        let names = self.list_unaccepted_bounds().into_iter();
        format!(
            "the main search has passed, but has simplified the {} that the code reads, and a variant without \
             that did not finish; check a smaller scenario, and accept samples in this one with \
             `allow_sampled_variants()`, or lift the limit of states with `require_variants`",
            Vec::from_iter(names.map(Bound::get_input_name)).join(" and ")
        )
    }
}

impl Checker {
    /// Searches `scenario` and its variants. Returns the first violation, or else the main search's finding.
    pub(super) fn search_variants(
        &self,
        scenario: &Scenario,
        machine: &Arc<SystemMachine>,
        arguments: &CheckArguments,
        start: Instant,
    ) -> Finding {
        let mut finding = self.search_scenario(scenario, machine, arguments, start);
        let (bounds, report) = (&machine.applied_bounds, finding.report.clone());
        let mut variants = Variants {
            scenario,
            bounds,
            report: &report,
            permutation_count: count_permutations(machine, &report),
            count: 0,
            has_symmetric_search: false,
            has_coupled_variant: false,
        };
        let is_approximate = variants.permutation_count > 1
            || [Bound::CoupledSamples, Bound::Entries, Bound::MemberNames]
                .into_iter()
                .any(|bound| bounds.has_bound(bound));
        let mut estimated_cost =
            (report.transition_count).saturating_mul(variants.permutation_count);
        let mut schedule_count = SCHEDULE_COUNT;
        if bounds.has_bound(Bound::CoupledSamples) {
            estimated_cost = estimated_cost.saturating_mul(INDEPENDENT_TIMING_FACTOR);
            schedule_count /= INDEPENDENT_TIMING_FACTOR;
        }
        let mut remaining_budget = TRANSITION_BUDGET;
        // Whether a variant after the first was the first to read two durations in one step.
        let mut has_late_samples = false;
        loop {
            let is_small = estimated_cost <= remaining_budget;
            let required_index = variants.find_required_index(is_small);
            let useful_count = match bounds.has_bound(Bound::Nonces) {
                true => NONCE_VARIANT_COUNT,
                false => is_approximate.into(),
            };
            let is_required = required_index.is_some();
            let is_sampled = !is_required && !is_small;
            if report.result != Verdict::Passed
                || !is_required && variants.count >= useful_count
                || is_sampled && variants.count > 0
            {
                break;
            }
            let is_default = is_required && scenario.required_variant_count.is_none();
            let state_limit = match (is_default, is_required || is_sampled) {
                (true, _) => Some(STATE_LIMIT + STATE_LIMIT_FACTOR * report.state_count),
                (_, true) => None,
                (_, false) => Some(TRANSITION_BUDGET),
            };
            let mut variant_index = required_index.unwrap_or(variants.count + 1);
            let remaining_count = useful_count.saturating_sub(variants.count);
            let fits_budget =
                estimated_cost.saturating_mul(remaining_count.into()) <= remaining_budget;
            if variant_index > 1
                && (has_late_samples
                    || variants.needs_independent_samples(is_required, fits_budget))
            {
                variant_index |= INDEPENDENT_SAMPLES_BIT;
            }
            let variant = Scenario {
                variant_index,
                omits_durations: scenario.omits_durations && !is_sampled,
                state_limit,
                // Random schedules must not add a property that the scenario has given up.
                allows_deadlock: scenario.allows_deadlock || !report.has_checked_quiescence,
                ..scenario.clone()
            };
            let is_symmetric = variant.variant_index == SYMMETRIC_VARIANT_INDEX;
            let mut arguments = arguments.clone();
            (arguments.disable).extend((!is_symmetric).then_some(Reduction::Symmetry));
            arguments.checkpoint = arguments.checkpoint.filter(|_| is_required && !is_small);
            if is_sampled {
                (arguments.engine, arguments.schedules) =
                    (Some(Engine::Random), Some(schedule_count));
            } else if is_default {
                arguments.engine = Some(report.engine);
            }
            let variant_machine = (self.create_machine(&variant, &arguments.volatile_field))
                .expect("a variant has the nodes and budgets of its scenario");
            let mut other = self.search_scenario(&variant, &variant_machine, &arguments, start);
            if other.has_violation() || is_required && other.report.result == Verdict::Incomplete {
                let reason = other.report.incomplete_reason.as_mut();
                if let Some(reason) = reason.filter(|_| is_default) {
                    *reason += &format!("; {}", variants.describe_requirement());
                }
                return other;
            } else if is_sampled || other.report.result == Verdict::Incomplete {
                break;
            }
            let had_samples = bounds.has_bound(Bound::CoupledSamples);
            bounds.merge_bounds(&variant_machine.applied_bounds);
            if !variant.has_independent_samples() {
                has_late_samples = !had_samples && bounds.has_bound(Bound::CoupledSamples);
                if has_late_samples || variants.needs_independent_samples(is_required, fits_budget)
                {
                    continue;
                }
                variants.has_coupled_variant |=
                    (variant_machine.applied_bounds).has_bound(Bound::CoupledSamples);
            }
            if is_symmetric {
                variants.has_symmetric_search = true;
            } else {
                estimated_cost = other.report.transition_count;
                remaining_budget = remaining_budget.saturating_sub(estimated_cost);
                variants.count += 1;
            }
        }
        let report = &mut finding.report;
        report.sampled_values.extend(variants.list_sampled_values());
        let has_omissions = (bounds.list_bounds()).any(|bound| variants.has_omissions(bound));
        if report.result == Verdict::Passed && has_omissions {
            match scenario.required_variant_count {
                Some(_) => report.has_omitted_variants = true,
                None => report.contracts.push(format!(
                    "the protocols `{}` are correct in the variants that this search has omitted",
                    scenario.sampled_protocols.join("`, `")
                )),
            }
        }
        if let Some(reason) =
            (machine.find_unstated_group()).filter(|_| report.result == Verdict::Passed)
        {
            report.set_incomplete(reason);
        }
        let bounds = list_bounds(machine, report, &variants);
        report.bounds.extend(bounds);
        finding
    }
}
