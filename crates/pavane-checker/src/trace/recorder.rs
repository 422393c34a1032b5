//! Records what each step of a replay does.

use std::collections::HashMap;

use pavane_html::{
    Change, Execution, Field, Message, MessageEnd, Node, Site, StepKind, WaitingFrame,
};

use super::describe_step;
use crate::machine::{ActionKind, Item, MessageKind, NodeInput};
use crate::semantics::{EnabledStep, GlobalState, Input, Semantics, Step};
use crate::transitions::{Cause, MessageId, StateId, Transitions, catch_panic};
use crate::violation::{Violation, ViolationKind};

pub(super) struct Recorder<'a> {
    transitions: &'a Transitions,
    sites: HashMap<u64, Site>,
    /// The messages in flight with their indices in `execution`, oldest first.
    in_flight: Vec<(MessageId, usize)>,
    pub execution: Execution,
}

impl<'a> Recorder<'a> {
    pub fn new(transitions: &'a Transitions) -> Self {
        let sites = transitions.get_machine().list_sites().into_iter();
        Self {
            transitions,
            sites: sites.map(|site| (site.id, site.into())).collect(),
            in_flight: Vec::new(),
            execution: Execution::default(),
        }
    }

    /// Records the nodes after the setup, even if their state violates a property.
    pub fn record_nodes(&mut self) {
        let transitions = self.transitions;
        let Ok(Ok(initial)) = transitions.run_guarded(0, |machine| machine.create_initial_state())
        else {
            return;
        };
        for (index, layout) in transitions.get_layout().nodes.iter().enumerate() {
            self.execution.nodes.push(Node {
                name: layout.name.clone(),
                fields: self.describe_fields(Item::State(index, &initial.nodes[index])),
            });
        }
    }

    /// Records the monitors and messages after the setup.
    pub fn record_initial_state(&mut self, state: &GlobalState) {
        self.execution.monitors = self.list_monitors(state);
        // The order of ids depends on the search that interned them.
        let mut network = state.network.clone();
        network.sort_by_key(|&id| &self.transitions.get_message(id).bytes);
        for id in network {
            self.add_message(id, None);
        }
    }

    /// Applies `enabled` to `state`, and records the step even if it fails.
    pub fn run_step(
        &mut self,
        semantics: &Semantics<'_>,
        state: &mut GlobalState,
        enabled: &EnabledStep<'_>,
    ) -> Result<(), Violation> {
        let (node, index) = (enabled.step.node as usize, self.execution.steps.len());
        let (source, monitors) = (state.nodes[node], self.list_monitors(state));
        let message = enabled.step.input.get_message();
        let mut step = pavane_html::Step {
            node,
            kind: self.classify_input(source, enabled.step.input),
            description: describe_step(self.transitions, state, enabled.step),
            message_index: self.take_message(enabled.step.input, index),
            receive_site: message.and_then(|id| self.find_receive_site(id)),
            sites: Vec::new(),
            changes: Vec::new(),
            sent_indices: Vec::new(),
            notes: Vec::new(),
            monitor_changes: Vec::new(),
        };
        let result = semantics.apply_step(state, enabled);
        let is_repeatable = |violation: &Violation| {
            !matches!(
                violation.kind,
                ViolationKind::NonTermination | ViolationKind::Nondeterminism
            )
        };
        if let Some(transition) = enabled.transition
            && transition.violation.as_deref().is_none_or(is_repeatable)
        {
            let sites = transition.sites.iter().filter_map(|id| self.sites.get(id));
            step.sites = sites.cloned().collect();
            step.changes = list_changes(
                &self.list_fields(source),
                &self.list_fields(transition.state),
            );
            for &id in &transition.messages {
                step.sent_indices.push(self.add_message(id, Some(index)));
            }
            step.notes = self.list_notes(source, enabled.step);
            step.monitor_changes = list_changes(&monitors, &self.list_monitors(state));
        }
        // A step that fails may not have added its messages to the network.
        if result.is_ok() {
            self.discard_dead_messages(state, index);
        }
        self.execution.steps.push(step);
        result.map(drop)
    }

    /// Records the frames of the final `state` that the scenario does not allow to remain.
    pub fn record_waiting_frames(&mut self, state: &GlobalState) {
        for (node, &id) in state.nodes.iter().enumerate() {
            // Each is `PROCEDURE.NAME at LOCATION`, and its field is `PROCEDURE.NAME@ADDRESS`.
            let frames = &self.transitions.get_details(id).frames;
            let must_end = |(name, _): &Field| {
                name.split_once('@').is_some_and(|(part, _)| {
                    let prefix = format!("{part} at ");
                    frames.iter().any(|frame| frame.starts_with(&prefix))
                })
            };
            for field in self.list_fields(id).into_iter().filter(must_end) {
                let step_index = self.execution.steps.iter().rposition(|step| {
                    step.node == node && step.changes.iter().any(|change| change.name == field.0)
                });
                self.execution.waiting_frames.push(WaitingFrame {
                    node,
                    field,
                    step_index,
                });
            }
        }
    }

    fn classify_input(&self, source: StateId, input: Input) -> StepKind {
        match input {
            Input::Lose(_) => StepKind::Loss,
            Input::Deliver(id) | Input::Duplicate(id) => {
                match self.transitions.get_message(id).info.kind {
                    MessageKind::Restore => StepKind::Crash,
                    _ => StepKind::Receive,
                }
            }
            Input::Action(index) => {
                match self.transitions.get_details(source).actions[index as usize].kind {
                    ActionKind::Restart => StepKind::Crash,
                    ActionKind::Backup => StepKind::Backup,
                    ActionKind::Timeout | ActionKind::Abandon | ActionKind::Collect => {
                        StepKind::Timeout
                    }
                    ActionKind::Internal | ActionKind::Start { .. } | ActionKind::Hinted => {
                        StepKind::Local
                    }
                }
            }
        }
    }

    fn find_receive_site(&self, id: MessageId) -> Option<Site> {
        let bytes = &self.transitions.get_message(id).bytes;
        let (site_id, _) = self.transitions.get_machine().identify_receive(bytes);
        self.sites.get(&site_id).cloned()
    }

    /// Returns the index of the new message.
    pub fn add_message(&mut self, id: MessageId, send_index: Option<usize>) -> usize {
        let (record, index) = (
            self.transitions.get_message(id),
            self.execution.messages.len(),
        );
        let machine = self.transitions.get_machine();
        self.execution.messages.push(Message {
            text: machine.describe_item(Item::Message(&record.bytes)),
            is_request: record.info.kind.is_request(),
            destinations: record.info.destinations.clone(),
            send_index,
            end: None,
        });
        self.in_flight.push((id, index));
        index
    }

    /// Returns the index of the message that `input` concerns: of equal ones, the oldest.
    fn take_message(&mut self, input: Input, step_index: usize) -> Option<usize> {
        let id = input.get_message()?;
        let position = self.in_flight.iter().position(|entry| entry.0 == id)?;
        let end = match input {
            Input::Duplicate(_) => return Some(self.in_flight[position].1),
            Input::Lose(_) => MessageEnd::Lost,
            _ => MessageEnd::Received,
        };
        let (_, index) = self.in_flight.remove(position);
        self.execution.messages[index].end = Some((step_index, end));
        Some(index)
    }

    fn discard_dead_messages(&mut self, state: &GlobalState, step_index: usize) {
        let is_dead = |(id, _): &mut (MessageId, usize)| !state.network.contains(id);
        for (_, index) in self.in_flight.extract_if(.., is_dead) {
            self.execution.messages[index].end = Some((step_index, MessageEnd::Discarded));
        }
    }

    /// Runs the step again, since the transition layer keeps no text.
    fn list_notes(&self, source: StateId, step: Step) -> Vec<String> {
        let input = match step.input.get_cause() {
            Some(Cause::Action(index)) => NodeInput::Action(index),
            Some(Cause::Message(id)) => NodeInput::Message(&self.transitions.get_message(id).bytes),
            None => return Vec::new(),
        };
        let (machine, record) = (
            self.transitions.get_machine(),
            self.transitions.get_state(source),
        );
        let outcomes = catch_panic(|| machine.run_input(record.node, &record.bytes, input));
        let outcome = outcomes.into_iter().flatten().nth(step.outcome as usize);
        outcome.map_or_else(Vec::new, |outcome| outcome.notes)
    }

    fn list_fields(&self, id: StateId) -> Vec<Field> {
        let record = self.transitions.get_state(id);
        self.describe_fields(Item::State(record.node, &record.bytes))
    }

    fn list_monitors(&self, state: &GlobalState) -> Vec<Field> {
        let record = self.transitions.get_value(state.observer.0);
        let mut monitors = self.describe_fields(Item::Observer(&record.bytes));
        monitors.retain(|(name, _)| name != "linearizability");
        monitors
    }

    /// A line that is indented or has no name continues a value whose `Debug` text has line breaks.
    fn describe_fields(&self, item: Item<'_>) -> Vec<Field> {
        let mut fields = Vec::<Field>::new();
        for line in self.transitions.get_machine().describe_item(item).lines() {
            let field = line.split_once(": ").filter(|_| !line.starts_with(' '));
            match (field, fields.last_mut()) {
                (Some((name, value)), _) => fields.push((name.to_owned(), value.to_owned())),
                (None, Some((_, value))) => value.extend(["\n", line]),
                (None, None) => fields.push((line.to_owned(), String::new())),
            }
        }
        fields
    }
}

/// Lists the fields that are new or changed, then those that are gone.
fn list_changes(before: &[Field], after: &[Field]) -> Vec<Change> {
    let find_value = |fields: &[Field], name: &str| {
        let field = fields.iter().find(|field| field.0 == name);
        field.map(|field| field.1.clone())
    };
    let written = after.iter().filter(|field| !before.contains(field));
    let written = written.map(|(name, value)| Change {
        name: name.clone(),
        before: find_value(before, name),
        after: Some(value.clone()),
    });
    let removed = before
        .iter()
        .filter(|(name, _)| find_value(after, name).is_none());
    let removed = removed.map(|(name, value)| Change {
        name: name.clone(),
        before: Some(value.clone()),
        after: None,
    });
    written.chain(removed).collect()
}
