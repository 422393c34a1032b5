//! Lists the states in which the setup of a scenario can end (journal/setup-symmetry.md).

use std::collections::BTreeSet;

use pavane_core::encode;
use xxhash_rust::xxh3::xxh3_128;

use crate::instrumentation::get_id_access;
use crate::machine::InitialState;
use crate::search::Progress;
use crate::semantics::GlobalState;
use crate::symmetry::Canonicalizer;
use crate::system::{
    SETUP_BRANCH_LIMIT, SetupMembers, SystemMachine, advance_choices, start_setup,
};
use crate::transitions::{ObserverId, Transitions};
use crate::violation::Violation;

/// One run of the setup. The default is the one that takes each first outcome.
#[derive(Default)]
pub(super) struct SetupEnd {
    pub choices: Vec<usize>,
    pub members: SetupMembers,
    /// The result, if the run has finished.
    pub state: Option<Result<InitialState, Violation>>,
    /// Equal for two ends only if a permutation of interchangeable nodes maps one to the other.
    pub orbit: Option<u128>,
    /// The number of sequences of outcomes that the run represents.
    weight: u64,
}

pub(super) struct SetupEnds {
    pub ends: Vec<SetupEnd>,
    /// Whether a choice has tried only some of several interchangeable members.
    pub has_omitted_renamings: bool,
}

impl SetupEnds {
    pub fn from_end(end: SetupEnd) -> Self {
        Self {
            ends: vec![end],
            has_omitted_renamings: false,
        }
    }

    fn has_violation(&self) -> bool {
        matches!(self.ends[0].state, Some(Err(_)))
    }
}

/// Lists the distinct ends of the setup, or only a run that fails. Returns `None` at a limit.
///
/// The setup delivers messages in the order of the nodes' indices, so two choices of interchangeable members can
/// have ends that are not symmetric. It therefore tries all members if they fit into the limit, and otherwise
/// the first and the last of each class.
pub(super) fn list_setup_ends(
    machine: &SystemMachine,
    transitions: &Transitions,
    progress: &Progress,
) -> Option<SetupEnds> {
    let list_ends = |members| run_setups(machine, transitions, progress, members);
    let mut result = list_ends(SetupMembers::First)?;
    if result.has_omitted_renamings {
        let weights = result.ends.iter().map(|end| end.weight);
        let is_small = weights.fold(0, u64::saturating_add) <= SETUP_BRANCH_LIMIT as u64;
        result = match is_small.then(|| list_ends(SetupMembers::All)).flatten() {
            Some(all) => all,
            None => match list_ends(SetupMembers::Last)? {
                last if last.has_violation() => last,
                last => {
                    result.ends.extend(last.ends);
                    result
                }
            },
        };
    }
    if result.ends.len() > 1
        && let Some(mut canonicalizer) = Canonicalizer::new(transitions)
    {
        for end in &mut result.ends {
            if let Some(Ok(state)) = &end.state {
                let fingerprint =
                    canonicalizer.compute_fingerprint(&intern_state(transitions, state));
                end.orbit = Some(xxh3_128(&encode(&(fingerprint, state.goals))));
            }
        }
    }
    Some(result)
}

fn intern_state(transitions: &Transitions, initial: &InitialState) -> GlobalState {
    let nodes = initial.nodes.iter().enumerate();
    let mut state = GlobalState {
        nodes: (nodes.map(|(node, bytes)| transitions.intern_state(node, bytes))).collect(),
        observer: ObserverId(transitions.intern_value(&initial.observer)),
        ..GlobalState::default()
    };
    for message in &initial.messages {
        state.insert_message(transitions.intern_message(message));
    }
    state
}

/// Runs the setup with each sequence of choices among `members`.
fn run_setups(
    machine: &SystemMachine,
    transitions: &Transitions,
    progress: &Progress,
    members: SetupMembers,
) -> Option<SetupEnds> {
    let report_failure = |choices, violation| {
        Some(SetupEnds::from_end(SetupEnd {
            choices,
            members,
            state: Some(Err(violation)),
            ..SetupEnd::default()
        }))
    };
    let first_run = match (transitions.run_guarded(0, |_| start_setup(machine, members))).flatten()
    {
        Ok(run) => run,
        Err(violation) => return report_failure(Vec::new(), violation),
    };
    // Each run, with the fingerprints along it.
    let mut pending = vec![(first_run, Vec::new())];
    let (mut ends, mut fingerprints, mut branch_count) = (Vec::new(), BTreeSet::new(), 0);
    let (mut has_omitted_renamings, mut has_exposed_members) = (false, false);
    while let Some((run, path)) = pending.pop() {
        if run.has_ended() {
            ends.push(SetupEnd {
                choices: run.choices.clone(),
                members,
                orbit: None,
                weight: run.weight,
                state: Some(Ok(run.into_initial_state())),
            });
            continue;
        }
        let mut round_choices = Vec::new();
        loop {
            let mut next = run.clone();
            next.choices.extend(&round_choices);
            let key = xxh3_128(&encode(&(path.len(), &next.choices)));
            if let Err(violation) = transitions.run_guarded(key, |_| next.run_round()).flatten() {
                return report_failure(next.choices, violation);
            }
            has_omitted_renamings |= next.weight > 1;
            has_exposed_members |= next.has_exposed_members;
            next.choices.resize(next.option_counts.len(), 0);
            let has_branch =
                advance_choices(&mut round_choices, &next.option_counts[run.choices.len()..]);
            branch_count += usize::from(has_branch);
            if next.is_truncated
                || branch_count > SETUP_BRANCH_LIMIT
                || progress.get_stop_reason().is_some()
            {
                return None;
            }
            // A run that repeats its own state continues, and fails as endless.
            let fingerprint = next.compute_fingerprint();
            if fingerprints.insert(fingerprint) || path.contains(&fingerprint) {
                pending.push((next, [&path[..], &[fingerprint]].concat()));
            }
            if !has_branch {
                break;
            }
        }
    }
    // Code that reads the ids or the order of members need not treat them alike.
    if has_omitted_renamings && (has_exposed_members || get_id_access().is_some()) {
        return run_setups(machine, transitions, progress, SetupMembers::All);
    }
    Some(SetupEnds {
        ends,
        has_omitted_renamings,
    })
}
