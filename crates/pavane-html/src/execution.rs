//! The data of the counterexample viewer.

use serde::Serialize;

use crate::{Site, Sources, Template};

const TEMPLATE: Template = Template {
    body: include_str!("../assets/viewer.html"),
    style: include_str!("../assets/viewer.css"),
    script: concat!(
        include_str!("../assets/diagram.js"),
        include_str!("../assets/state.js"),
        include_str!("../assets/viewer.js"),
    ),
};

/// The name of a field, frame or monitor, and the text of its value.
pub type Field = (String, String);

/// One schedule of a scenario, with everything that its steps did.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Execution {
    /// The package and the scenario.
    pub title: String,
    /// Further facts about the run, such as its mutation.
    pub remarks: Vec<String>,
    /// What the mutation changed in the sources.
    pub source_edits: Vec<SourceEdit>,
    /// How it ended.
    pub result: String,
    /// Whether it ended in a violation.
    pub is_violation: bool,
    /// The nodes, by index.
    pub nodes: Vec<Node>,
    /// The states of the monitors before the first step.
    pub monitors: Vec<Field>,
    /// The messages, in the order of their sends.
    pub messages: Vec<Message>,
    /// The steps.
    pub steps: Vec<Step>,
    /// The index of the first step of the fault-free continuation, if there is one.
    pub continuation_index: Option<usize>,
    /// The index of the first of the final steps that can repeat for ever.
    pub cycle_index: Option<usize>,
    /// The number of steps of the continuation that `steps` omits.
    pub omitted_step_count: usize,
    /// For a deadlock, a leaked frame or a lack of progress: the frames that must end and have not.
    pub waiting_frames: Vec<WaitingFrame>,
}

impl Execution {
    /// Returns the viewer's HTML file.
    pub fn render_page(&self, sources: &Sources) -> String {
        TEMPLATE.render_page(self, sources)
    }
}

/// Consecutive lines that a mutation replaced.
#[derive(Clone, Debug, Serialize)]
pub struct SourceEdit {
    /// The source file, as `file!()` gives it.
    pub file: String,
    /// The first new line, from 1. After a deletion it is the line that follows.
    pub first_line: usize,
    /// The number of new lines.
    pub line_count: usize,
    /// The text of the original lines.
    pub removed_lines: Vec<String>,
}

/// One node of an [`Execution`].
#[derive(Clone, Debug, Serialize)]
pub struct Node {
    /// The name.
    pub name: String,
    /// The fields and frames before the first step.
    pub fields: Vec<Field>,
}

/// A frame that still waits after the last step.
#[derive(Clone, Debug, Serialize)]
pub struct WaitingFrame {
    /// The index of its node.
    pub node: usize,
    /// Its name and state.
    pub field: Field,
    /// The index of the last step that changed it, or `None` if it has waited since the setup.
    pub step_index: Option<usize>,
}

/// A message, a client's request or a copy of a disk.
#[derive(Clone, Debug, Serialize)]
pub struct Message {
    /// The endpoints, the receiving variable and the value.
    pub text: String,
    /// Whether a client sent it.
    pub is_request: bool,
    /// The indices of the nodes of which one can receive it.
    pub destinations: Vec<usize>,
    /// The index of the step that sent it, or `None` if it was in flight after the setup.
    pub send_index: Option<usize>,
    /// The index of the step after which it was no longer in flight, and the cause.
    pub end: Option<(usize, MessageEnd)>,
}

/// Why a [`Message`] is no longer in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum MessageEnd {
    /// A node received it.
    Received,
    /// The network dropped it.
    Lost,
    /// No frame can receive it any more.
    Discarded,
}

/// The cause of a [`Step`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StepKind {
    /// The node received a message or a copy of one.
    Receive,
    /// The network dropped a message for the node.
    Loss,
    /// A procedure started, or a frame continued.
    Local,
    /// A frame timed out or was abandoned.
    Timeout,
    /// The node crashed and restarted.
    Crash,
    /// The node's disk was copied for a later restart.
    Backup,
}

/// One atomic step of one node.
#[derive(Clone, Debug, Serialize)]
pub struct Step {
    /// The index of the node.
    pub node: usize,
    /// The cause.
    pub kind: StepKind,
    /// The cause as text.
    pub description: String,
    /// The index of the message that it received or lost.
    pub message_index: Option<usize>,
    /// The statement that receives that message.
    pub receive_site: Option<Site>,
    /// The sites that it ran, in order, or at which frames were blocked in a crash.
    pub sites: Vec<Site>,
    /// The changes of the node's fields and frames.
    pub changes: Vec<Change>,
    /// The indices of the messages that it sent.
    pub sent_indices: Vec<usize>,
    /// Its choices, events and responses. A response begins with `answers`.
    pub notes: Vec<String>,
    /// The changes of the monitors.
    pub monitor_changes: Vec<Change>,
}

/// A [`Field`] that a step added, changed or removed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Change {
    /// The name.
    pub name: String,
    /// The value before the step, or `None` if the step added the field.
    pub before: Option<String>,
    /// The value after the step, or `None` if the step removed the field.
    pub after: Option<String>,
}
