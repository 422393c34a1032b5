//! Trace files: schedules that replay in any process.

mod minimize;
mod recorder;
mod replay;
mod text;

use std::path::Path;

use serde::{Deserialize, Serialize};

pub use self::minimize::minimize_counterexample;
pub use self::replay::{Replay, ReplayEnd, replay_leniently, replay_steps};
use crate::machine::Item;
use crate::semantics::{GlobalState, Input, Semantics, Step};
use crate::system::{DurationRanges, IdReductions, SetupMembers};
use crate::transitions::Transitions;
use crate::violation::Violation;

/// The version of the trace format. Earlier versions hashed messages or states differently.
pub const FORMAT_VERSION: u32 = 7;

/// The content of a trace file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trace {
    /// [`FORMAT_VERSION`].
    pub version: u32,
    /// The protocol crate.
    pub package: String,
    /// The scenario, with its size.
    pub scenario: String,
    /// The mutation of the code under which the trace was found.
    pub mutation: Option<String>,
    /// The durable fields that were made volatile.
    pub volatile_fields: Vec<String>,
    /// A hash of the program points and types of the procedures.
    pub protocol_fingerprint: String,
    /// The seed of the search.
    pub seed: u64,
    /// The variant of the scenario that the steps belong to, or 0 for its main search.
    #[serde(default)]
    pub variant_index: u16,
    /// The outcome of each step of the setup that has several. Further steps take their first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub setup_choices: Vec<usize>,
    /// The members among which the setup has made those choices.
    #[serde(default)]
    pub setup_members: SetupMembers,
    /// The reductions that determine the ids in its states and messages.
    #[serde(default)]
    pub id_reductions: IdReductions,
    /// Whether new leaders sent notices in that search.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_leader_notices: bool,
    /// Whether that search had no check of deadlocks, and so no budget of losses.
    #[serde(default)]
    pub allows_deadlock: bool,
    /// Its limit on the sweeps of the collector, which may be a default that the search has added.
    #[serde(default)]
    pub collection_limit: Option<usize>,
    /// Whether its states hold the durations of their armed timers, if it decides deadlocks.
    #[serde(default)]
    pub has_durations: bool,
    /// In version 0.6.0, the range of nanoseconds of each timer that the search has armed with several durations.
    #[serde(default, skip_serializing_if = "DurationRanges::is_empty")]
    pub durations: DurationRanges,
    /// The violation, or `None` for the witness of the peak number of messages in flight.
    pub violation: Option<Violation>,
    /// The schedule, after the setup.
    pub steps: Vec<TraceStep>,
}

/// A [`Step`] without interned ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceStep {
    /// The index of the node.
    pub node: u32,
    /// The index of the action, or the verb and the hash of the message.
    pub input: String,
    /// The index of the sequence of choices.
    pub outcome: u32,
    /// What the step does.
    pub description: String,
    /// A hash of the whole state after the step. It is empty in a trace of an earlier version, and
    /// `description` then identifies the step.
    pub state: String,
}

/// Why a trace file cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{path}: {cause}")]
pub struct TraceError {
    path: String,
    cause: String,
}

impl Trace {
    /// Reads a trace file.
    pub fn load(path: &Path) -> Result<Self, TraceError> {
        #[derive(Deserialize)]
        struct Header {
            version: u32,
        }
        let fail = |cause: String| TraceError {
            path: path.display().to_string(),
            cause,
        };
        let text = std::fs::read_to_string(path).map_err(|error| fail(error.to_string()))?;
        let text = text.trim_start_matches('\u{feff}');
        let reject = |error: serde_json::Error| fail(format!("not a trace: {error}"));
        let Header { version } = serde_json::from_str(text).map_err(reject)?;
        if !(1..=FORMAT_VERSION).contains(&version) {
            return Err(fail(format!(
                "trace format version {version}, expected 1 to {FORMAT_VERSION}"
            )));
        }
        let mut trace: Self = serde_json::from_str(text).map_err(reject)?;
        if version < FORMAT_VERSION {
            trace.steps.iter_mut().for_each(|step| step.state.clear());
        }
        Ok(trace)
    }

    /// Writes the trace file, and creates its directory.
    pub fn save(&self, path: &Path) -> Result<(), TraceError> {
        let text = serde_json::to_string_pretty(self).expect("a trace has a JSON form") + "\n";
        let result = path.parent().map_or(Ok(()), std::fs::create_dir_all);
        let result = result.and_then(|()| std::fs::write(path, text));
        result.map_err(|error| TraceError {
            path: path.display().to_string(),
            cause: error.to_string(),
        })
    }
}

fn format_input(transitions: &Transitions, input: Input) -> String {
    let get_hash = |id| transitions.get_message(id).fingerprint;
    match input {
        Input::Action(index) => format!("action {index}"),
        Input::Deliver(id) => format!("deliver {:032x}", get_hash(id)),
        Input::Duplicate(id) => format!("duplicate {:032x}", get_hash(id)),
        Input::Lose(id) => format!("lose {:032x}", get_hash(id)),
    }
}

fn describe_step(transitions: &Transitions, state: &GlobalState, step: Step) -> String {
    let (machine, node) = (transitions.get_machine(), step.node as usize);
    let describe = |id| machine.describe_item(Item::Message(&transitions.get_message(id).bytes));
    match step.input {
        Input::Action(index) => machine.describe_action(
            node,
            &transitions.get_state(state.nodes[node]).bytes,
            index as usize,
        ),
        Input::Deliver(id) => format!("receives {}", describe(id)),
        Input::Duplicate(id) => format!("receives a copy of {}", describe(id)),
        Input::Lose(id) => format!("never receives {}", describe(id)),
    }
}

fn format_state(semantics: &Semantics<'_>, state: &GlobalState) -> String {
    format!("{:016x}", semantics.compute_fingerprint(state) as u64)
}

/// Converts a schedule. Steps on dead messages, which an unreduced search keeps, do not occur.
pub fn record_steps(transitions: &Transitions, steps: &[Step]) -> Vec<TraceStep> {
    let semantics = Semantics::new(transitions);
    let Ok(mut state) = semantics.create_initial_state() else {
        return Vec::new();
    };
    let mut recorded = Vec::new();
    for &step in steps {
        let enabled = semantics
            .find_step(&state, step)
            .expect("an engine returns a valid schedule");
        let description = describe_step(transitions, &state, step);
        let result = semantics.apply_step(&mut state, &enabled);
        let (input, state) = (
            format_input(transitions, step.input),
            format_state(&semantics, &state),
        );
        recorded.push(TraceStep {
            node: step.node,
            input,
            outcome: step.outcome,
            description,
            state,
        });
        if result.is_err() {
            break;
        }
    }
    recorded
}
