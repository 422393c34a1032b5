//! The current execution with its vector clocks, and the races that add nodes to source sets.
//!
//! Each state first explores a *key step*: one that is mandatory, spends no budget and can be
//! disabled only by its own node. Every execution that does not involve that node also runs after
//! the key step, so its subtree shows everything that the other nodes could have done before it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::machine::Readiness;
use crate::semantics::EnabledStep;
use crate::transitions::{MessageId, StateId, Transitions};

/// A set of node indices. Source sets are off with more than 64 nodes.
pub(super) type NodeSet = u64;

/// What the steps of one node did in a subtree.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Access {
    /// The nodes that they sent messages to.
    pub destinations: NodeSet,
    /// Whether one emitted an event or changed a view.
    pub is_visible: bool,
}

/// What a subtree did, for each node, or `None` if that is unknown because it reached a cycle.
pub(super) type Summary = Option<Vec<Access>>;

/// One step of the current execution.
struct Event<'a> {
    enabled: EnabledStep<'a>,
    /// For each node, one more than the index of its last event that happens before or is this one.
    clock: Vec<usize>,
    /// The key step's situation. Other steps need no race detection.
    key: Option<KeyStep>,
}

/// A state from which the key step is being explored.
pub(super) struct KeyStep {
    /// The state of the node before the step.
    pub node_state: StateId,
    /// Whether any enabled step of the node is visible, asleep or not.
    pub has_visible_step: bool,
    /// The nodes that must be explored from this state.
    pub source_set: NodeSet,
}

/// The current execution.
pub(super) struct Execution<'a> {
    transitions: &'a Transitions,
    events: Vec<Event<'a>>,
}

pub(super) fn is_visible(enabled: &EnabledStep<'_>) -> bool {
    enabled
        .transition
        .is_some_and(|next| next.changes_views || !next.events.is_empty())
}

pub(super) fn list_sent<'a>(enabled: &EnabledStep<'a>) -> &'a [MessageId] {
    enabled.transition.map_or(&[], |next| &next.messages)
}

/// Returns whether the order of two steps that are both enabled matters.
pub(super) fn are_dependent(left: &EnabledStep<'_>, right: &EnabledStep<'_>) -> bool {
    let message = left.step.input.get_message();
    left.step.node == right.step.node
        || is_visible(left) && is_visible(right)
        || message.is_some() && message == right.step.input.get_message()
}

impl<'a> Execution<'a> {
    pub fn new(transitions: &'a Transitions) -> Self {
        Self {
            transitions,
            events: Vec::new(),
        }
    }

    /// Appends a step, and reverses its races with the earlier key steps.
    pub fn push_step(&mut self, enabled: EnabledStep<'a>, key: Option<KeyStep>) {
        let mut clock = vec![0; self.transitions.get_layout().nodes.len()];
        let message = enabled.step.input.get_message();
        let has_sent =
            |event: &&Event<'_>| message.is_some_and(|id| list_sent(&event.enabled).contains(&id));
        let sender = self.events.iter().rfind(has_sent);
        let dependencies = self
            .events
            .iter()
            .filter(|event| are_dependent(&event.enabled, &enabled));
        // A conflict with a visible key step is the race itself, not a reason to keep the order.
        let mut candidates = Vec::new();
        for (index, event) in self.events.iter().enumerate() {
            if event
                .key
                .as_ref()
                .is_some_and(|key| self.is_in_conflict(event, key, &enabled))
            {
                candidates.push(index);
            }
        }
        let predecessors: Vec<&Event<'_>> = dependencies.chain(sender).collect();
        let mut additions = Vec::new();
        for index in candidates {
            let key_event = &self.events[index];
            let is_cause = |event: &&&Event<'_>| {
                !std::ptr::eq(**event, key_event)
                    || sender.is_some_and(|sender| std::ptr::eq(sender, key_event))
            };
            let mut past = vec![0; clock.len()];
            predecessors
                .iter()
                .filter(is_cause)
                .for_each(|event| join_clock(&mut past, &event.clock));
            if past[key_event.enabled.step.node as usize] <= index {
                additions.push((
                    index,
                    self.list_initial_nodes(index, &past, enabled.step.node),
                ));
            }
        }
        predecessors
            .iter()
            .for_each(|event| join_clock(&mut clock, &event.clock));
        for (index, initial_nodes) in additions {
            let key = self.events[index]
                .key
                .as_mut()
                .expect("only key steps have races");
            if key.source_set & initial_nodes == 0 {
                key.source_set |= 1 << initial_nodes.trailing_zeros();
            }
        }
        clock[enabled.step.node as usize] = self.events.len() + 1;
        self.events.push(Event {
            enabled,
            clock,
            key,
        });
    }

    /// Removes the last step and returns its source set if it was a key step.
    pub fn pop_step(&mut self) -> Option<NodeSet> {
        Some(self.events.pop()?.key?.source_set)
    }

    /// Returns whether `later` could change what the node of the key step does in its place.
    fn is_in_conflict(&self, event: &Event<'_>, key: &KeyStep, later: &EnabledStep<'_>) -> bool {
        let node = event.enabled.step.node;
        let enables = |&message: &MessageId| {
            self.transitions
                .get_message(message)
                .info
                .destinations
                .contains(&(node as usize))
                && self.transitions.classify_message(key.node_state, message) == Readiness::Ready
        };
        later.step.node != node
            && (key.has_visible_step && is_visible(later) || list_sent(later).iter().any(enables))
    }

    /// Returns the nodes that can begin `past`, the causes of a step of `node`, after event `start`.
    fn list_initial_nodes(&self, start: usize, past: &[usize], node: u32) -> NodeSet {
        let later_events = self.events.iter().enumerate().skip(start + 1);
        let causes =
            later_events.filter(|(index, event)| past[event.enabled.step.node as usize] > *index);
        let (mut seen_nodes, mut initial_nodes): (NodeSet, NodeSet) = (0, 0);
        for (_, event) in causes {
            let own = event.enabled.step.node as usize;
            let mut others = event
                .clock
                .iter()
                .enumerate()
                .filter(|entry| entry.0 != own);
            if seen_nodes >> own & 1 == 0 && others.all(|(_, &time)| time <= start) {
                initial_nodes |= 1 << own;
            }
            seen_nodes |= 1 << own;
        }
        if seen_nodes == 0 {
            1 << node
        } else {
            initial_nodes
        }
    }

    /// Accounts for a subtree that is not explored again. Its steps have no clocks, so a possible
    /// race makes the state before the key step explore every node.
    pub fn add_summary(&mut self, summary: &Summary) {
        let node_count = self.transitions.get_layout().nodes.len();
        let mut clocks = vec![vec![0; node_count]; node_count];
        for event in &self.events {
            clocks[event.enabled.step.node as usize].clone_from(&event.clock);
        }
        for (index, event) in self.events.iter_mut().enumerate() {
            let (Some(key), node) = (&mut event.key, event.enabled.step.node as usize) else {
                continue;
            };
            let may_race = |(access, clock): (&Access, &Vec<usize>)| {
                clock[node] <= index
                    && (access.destinations >> node & 1 == 1
                        || access.is_visible && key.has_visible_step)
            };
            if summary
                .as_ref()
                .is_none_or(|accesses| accesses.iter().zip(&clocks).any(may_race))
            {
                key.source_set = NodeSet::MAX;
            }
        }
    }
}

fn join_clock(clock: &mut [usize], other: &[usize]) {
    clock
        .iter_mut()
        .zip(other)
        .for_each(|(time, &other)| *time = other.max(*time));
}
