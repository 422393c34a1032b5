//! Decoupled search (Gnad and Hoffmann, "Star-topology decoupled state space search").
//!
//! A state holds a set of configurations for each member, closed under the steps that no other
//! member can notice, and stands for their product. Only the other steps branch.
//! `journal/reduction-arguments.md` gives the argument for each reduction.

mod accumulators;
mod bits;
mod checkpoint;
mod chunks;
mod closure;
mod configuration;
mod constraints;
mod count_ranges;
mod counted_replies;
mod deferred;
mod deposed_leaders;
mod differential;
mod frontier;
mod gathers;
mod groups;
mod held_messages;
mod initial;
mod interner;
mod locals;
mod members;
mod model;
mod moves;
mod multicover;
mod optional_ends;
mod packed_set;
mod paths;
mod pools;
mod properties;
mod renaming;
mod report;
mod search;
mod sets;
mod settings;
mod state;
mod successors;
mod symmetry;
#[cfg(test)]
mod tests;
mod transforms;
mod witness;

pub use self::differential::compare_with_reference;
use self::search::{Inspector, Search};
use self::settings::Settings;
use crate::checkpoint::resume_checkpoint;
use crate::machine::ViewPropertyKind;
use crate::search::{Exploration, SearchOptions};
use crate::semantics::Semantics;
use crate::transitions::Transitions;

/// A matching between anonymous members is a row of 128 bits for each.
const NODE_LIMIT: usize = 127;

pub(crate) const PROGRESS_UNDECIDED: &str =
    "the scenario requires progress, which decoupled search cannot decide";

/// Decides the safety and `sometimes` properties. Deadlocks, leaked frames and progress are not
/// checked: dominance keeps undelivered messages, so it does not preserve quiescent states. The
/// result of a scenario that requires progress is therefore incomplete at best.
pub fn explore(transitions: &Transitions, options: &SearchOptions) -> Exploration {
    let mut result = run_passes(
        transitions,
        options,
        Settings::new(options.reductions),
        &|_, _, _| {},
    );
    let layout = transitions.get_layout();
    let has_progress_goal = layout
        .view_properties
        .iter()
        .any(|property| property.kind == ViewPropertyKind::Progress);
    if (layout.requires_progress || has_progress_goal) && result.counterexample.is_none() {
        (result.incomplete_reason).get_or_insert(PROGRESS_UNDECIDED.into());
    }
    result
}

/// Runs the search, and again without each assumption that it refutes.
fn run_passes(
    transitions: &Transitions,
    options: &SearchOptions,
    mut settings: Settings,
    inspect: Inspector,
) -> Exploration {
    let node_count = transitions.get_layout().nodes.len();
    if node_count > NODE_LIMIT {
        let reason = format!(
            "decoupled search supports {NODE_LIMIT} nodes, and the scenario has {node_count}"
        );
        return Exploration {
            incomplete_reason: Some(reason),
            ..Exploration::default()
        };
    }
    let semantics = Semantics {
        records_coverage: true,
        ..Semantics::new(transitions)
    };
    // A checkpoint fills the transition layer before the initial state is interned.
    let initial = std::cell::LazyCell::new(|| semantics.create_initial_state());
    let mut notes = Vec::new();
    let mut resumed = resume_checkpoint(
        options.checkpoint.as_ref(),
        transitions,
        &mut notes,
        |mut input| {
            let initial = initial
                .as_ref()
                .map_err(|violation| std::io::Error::other(violation.to_string()))?;
            let mut search = Search::new(
                transitions,
                options,
                checkpoint::read_settings(&mut input)?,
                initial,
            );
            let position = search.read_pass(&mut input)?;
            let state_count = position.worker.counts.state_count;
            settings = search.engine.sets.model.get_node_model().settings.clone();
            Ok(((search, position), state_count))
        },
    );
    let initial = match &*initial {
        Ok(state) => state,
        Err(violation) => return Exploration::from_initial_violation(violation.clone()),
    };
    loop {
        let (mut search, position) = resumed.take().unwrap_or_else(|| {
            settings.features =
                (settings.features).unite(transitions.get_machine().get_observed_features());
            let search = Search::new(transitions, options, settings.clone(), initial);
            let position = search.insert_initial_state();
            (search, position)
        });
        let mut result = search.run_pass(position, inspect);
        let model = &search.engine.sets.model;
        let Some(fallback) = model.get_fallback() else {
            result.reductions = list_reductions(model);
            result.notes.append(&mut notes);
            return result;
        };
        let cause = settings.apply_fallback(fallback, transitions.get_machine());
        notes.push(format!(
            "the search started again after {} states, because {cause}",
            result.state_count
        ));
    }
}

fn list_reductions(model: &model::Model) -> Vec<&'static str> {
    let settings = &model.get_node_model().settings;
    let switches = [
        ("decoupling", true),
        ("symmetry", settings.symmetry),
        ("dead-messages", settings.dead_messages),
        ("subsumption", settings.subsumption),
        ("held-replies", settings.held_replies),
        (
            "held-messages",
            settings.held_replies && settings.held_messages,
        ),
        (
            "pooled-replies",
            settings.held_replies && settings.pooled_replies,
        ),
        (
            "counted-quorums",
            settings.held_replies && settings.counted_quorums,
        ),
        (
            "answered-messages",
            settings.held_replies && settings.answered_messages,
        ),
        (
            "optional-ends",
            settings.held_replies && settings.counted_quorums && settings.optional_ends,
        ),
        (
            "collected-backups",
            settings.dead_messages && settings.collected_backups,
        ),
        (
            "counted-replies",
            settings.held_replies && settings.counted_replies,
        ),
        ("inert-steps", settings.inert_steps),
        ("separate-leaders", !model.deposed_states.is_empty()),
        (
            "spent-budgets",
            settings.subsumption && settings.spent_budgets,
        ),
        ("merged-groups", model.groups.is_some()),
    ];
    switches
        .into_iter()
        .filter_map(|(name, is_on)| is_on.then_some(name))
        .collect()
}
