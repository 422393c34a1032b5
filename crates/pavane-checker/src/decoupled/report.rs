//! Turns what the threads found into concrete schedules and notes.

use super::locals::LocalId;
use super::paths::PathId;
use super::search::{Search, Worker};
use super::witness::Ending;
use crate::search::Exploration;
use crate::semantics::{Semantics, Step};
use crate::violation::Violation;
use std::cmp::Reverse;

/// The number of states with the most messages from which a concrete peak is derived.
pub const PEAK_CANDIDATE_COUNT: usize = 8;
/// The most violations that are expanded into schedules.
const REPLAYED_VIOLATION_COUNT: usize = 16;
/// The most member states that the diagnosis sees.
const SAMPLED_STATE_COUNT: usize = 16_000;
/// The number of statements that the report names as causes of branching.
const REPORTED_SITE_COUNT: usize = 5;
/// A complete search with fewer states needs no tuning, so its report omits the branching.
const MIN_REPORTED_STATE_COUNT: u64 = 10_000;

const UNCONFIRMED_VIOLATION: &str = "decoupled search found a violation that has no concrete \
    schedule; a step may depend on the order of member ids or of replies";

impl Search<'_> {
    /// Runs a schedule for `path` on the concrete semantics.
    pub fn replay_path(&self, path: PathId, ending: &Ending) -> Option<Replay> {
        let steps =
            self.engine
                .build_schedule(&self.initial, &self.paths.list_edges(path), ending)?;
        let semantics = Semantics::new(self.engine.sets.model.transitions);
        let mut state = self.global_initial.clone();
        let mut replay = Replay {
            steps,
            violation: None,
            peak: (semantics.count_in_flight(&state), Reverse(0)),
        };
        for (index, &step) in replay.steps.iter().enumerate() {
            let enabled = semantics.find_step(&state, step)?;
            if let Err(violation) = semantics.apply_step(&mut state, &enabled) {
                replay.violation = Some(violation);
                replay.steps.truncate(index + 1);
                break;
            }
            replay.peak = replay
                .peak
                .max((semantics.count_in_flight(&state), Reverse(index + 1)));
        }
        Some(replay)
    }

    pub fn report_violations(&self, workers: &[Worker], result: &mut Exploration) {
        for (path, ending) in workers
            .iter()
            .flat_map(|worker| &worker.violations)
            .take(REPLAYED_VIOLATION_COUNT)
        {
            match self.replay_path(*path, ending) {
                Some(Replay {
                    steps,
                    violation: Some(violation),
                    ..
                }) => result.record_violation(violation, || steps),
                _ => result.incomplete_reason = Some(UNCONFIRMED_VIOLATION.into()),
            }
            if result.counterexample.is_some() && !self.options.collects_outcomes {
                return;
            }
        }
    }

    pub fn report_peak(&self, workers: &[Worker], result: &mut Exploration) {
        let mut candidates: Vec<_> = workers
            .iter()
            .flat_map(|worker| &worker.peak_candidates)
            .collect();
        candidates.sort_unstable();
        let replays = candidates
            .iter()
            .take(PEAK_CANDIDATE_COUNT)
            .filter_map(|&&(_, path)| self.replay_path(path, &Ending::Traffic));
        if let Some(Replay {
            mut steps,
            peak: (peak_in_flight, Reverse(length)),
            ..
        }) = replays.max_by_key(|replay| replay.peak)
        {
            steps.truncate(length);
            (result.peak_in_flight, result.peak_steps) = (peak_in_flight, steps);
        }
    }

    /// The diagnosis of an incomplete search reads the states of the transition layer.
    pub fn export_state_sample(&self) {
        let outer = &self.engine.sets.model;
        let model = outer
            .groups
            .as_ref()
            .map_or(outer, |groups| &groups.engine.sets.model);
        let state_count = model.locals.count_states();
        for state in (0..state_count).step_by(state_count / SAMPLED_STATE_COUNT + 1) {
            model.visit_node_state(state as LocalId, |state| {
                model.transitions.intern_state(state.node, state.bytes)
            });
        }
    }

    pub fn report_branching(&self, workers: &[Worker], result: &mut Exploration) {
        if result.incomplete_reason.is_none() && result.state_count < MIN_REPORTED_STATE_COUNT {
            return;
        }
        let sets = &self.engine.sets;
        result.notes.push(format!(
            "each state stands for a product of sets: {} sets of at most {} configurations, over {} member states",
            self.dropped_set_count + sets.count_sets(),
            sets.model.get_max_set_size(),
            sets.model.locals.count_states()
        ));
        if let Some(inner) = (sets.model.groups.as_ref()).map(|groups| &groups.engine.sets) {
            result.notes.push(format!(
                "the members are groups, whose states have {} sets over {} node states",
                inner.count_sets(),
                inner.model.locals.count_states()
            ));
        }
        let count_steps = |site| {
            workers
                .iter()
                .filter_map(|worker| worker.steps_by_site.get(&site))
                .sum::<u64>()
        };
        let sites = sets
            .model
            .transitions
            .get_machine()
            .list_sites()
            .into_iter();
        let mut sites: Vec<_> = sites
            .map(|site| (count_steps(site.id), site))
            .filter(|pair| pair.0 > 0)
            .collect();
        sites.sort_by_key(|pair| Reverse(pair.0));
        for (count, site) in sites.into_iter().take(REPORTED_SITE_COUNT) {
            result.notes.push(format!(
                "{count} global steps end at {} ({})",
                site.location, site.description
            ));
        }
    }
}

pub struct Replay {
    steps: Vec<Step>,
    violation: Option<Violation>,
    /// The most messages in flight, and the number of steps that lead there.
    peak: (usize, Reverse<usize>),
}
