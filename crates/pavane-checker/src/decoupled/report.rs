//! Turns what the threads found into concrete schedules and notes.

use super::configuration::Cause;
use super::locals::LocalId;
use super::paths::PathId;
use super::search::{Search, Worker};
use super::successors::{Repliers, Transition};
use super::witness::Ending;
use crate::search::Exploration;
use crate::semantics::{Semantics, Step};
use crate::violation::Violation;
use std::cmp::Reverse;
use std::collections::BTreeMap;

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

/// A statement is a cause of an incomplete search if it has this fraction of the steps of the first.
const CAUSE_DIVISOR: u64 = 4;

/// The reason for which a step is global.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Branching {
    Subset,
    Quorum,
    Delivery,
    Budget,
    Message,
    Event,
}

impl Branching {
    fn get_advice(self) -> &'static str {
        match self {
            Self::Subset => {
                "is a gather whose subsets of senders are enumerated. Neither read nor keep the ids of \
                 its senders, and give its replies fewer values or a `join`"
            }
            Self::Quorum => {
                "is a gather that ends in many ways. Give its replies fewer values, or run fewer \
                 instances at once"
            }
            Self::Delivery => {
                "changes its receiver with the message of each member. Put the value into the reply \
                 of a gather, or keep only a maximum or a flag instead of a count or an entry for each sender"
            }
            Self::Budget => {
                "spends a shared budget. Lower it, or use `allow_restarts_per_node` and \
                 `limit_timeouts(UNLIMITED)`, whose steps are local"
            }
            Self::Message => {
                "ends a step that sends a message or takes a request. Make many-to-one messages a \
                 gather, replace all-to-all messages by a gather and a multicast, and send requests from one client"
            }
            Self::Event => {
                "ends a step that a monitor observes. Emit the event at one node, and check the others \
                 with an invariant"
            }
        }
    }
}

impl Search<'_> {
    /// Returns the statement that makes `transition` global, and the reason.
    pub fn classify_step(&self, transition: &Transition) -> Option<(u64, Branching)> {
        let model = &self.engine.sets.model;
        let label = model.labels.get_value(transition.label);
        let branching = match transition.cause {
            Cause::HeldMessage(message) => {
                return Some((model.get_point(message), Branching::Delivery));
            }
            Cause::Gather(sequence, _) => {
                let point = model.get_point(model.accumulators.sequences.get_value(sequence)[0]);
                return Some(match transition.repliers {
                    Repliers::Listed(_) => (point, Branching::Subset),
                    _ => (point, Branching::Quorum),
                });
            }
            _ if label.budgets != 0 => Branching::Budget,
            _ if label.messages.is_empty() && !label.events.is_empty() => Branching::Event,
            _ => Branching::Message,
        };
        Some((transition.site?, branching))
    }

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
        let model = self.engine.sets.model.get_node_model();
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
        let mut counts = BTreeMap::<_, u64>::new();
        for (&key, count) in workers.iter().flat_map(|worker| &worker.steps_by_site) {
            *counts.entry(key).or_default() += count;
        }
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|entry| Reverse(entry.1));
        let sites = sets.model.transitions.get_machine().list_sites();
        for &((id, branching), count) in counts.iter().take(REPORTED_SITE_COUNT) {
            let Some(site) = sites.iter().find(|site| site.id == id) else {
                continue;
            };
            let statement = format!("{} ({})", site.location, site.description);
            result
                .notes
                .push(format!("{count} global steps at {statement}"));
            if count >= counts[0].1 / CAUSE_DIVISOR {
                result
                    .causes
                    .push(format!("{statement} {}", branching.get_advice()));
            }
        }
    }
}

pub struct Replay {
    steps: Vec<Step>,
    violation: Option<Violation>,
    /// The most messages in flight, and the number of steps that lead there.
    peak: (usize, Reverse<usize>),
}
