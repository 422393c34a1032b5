//! Restricts a search to the executions that can still reach one outcome.
//!
//! Records are only appended, so a node whose records are no prefix of the expected ones never gets
//! them. That node halts instead. Halting sends nothing, so it makes no other state reachable.

use pavane_checker::machine::*;
use pavane_checker::system::SystemMachine;
use pavane_checker::violation::Violation;

/// The name of the node invariant whose violation halts the node.
pub const PREFIX_INVARIANT: &str = "the records are a prefix of the expected ones";

/// A machine in which the empty state stands for a halted node.
pub struct PrunedMachine(pub SystemMachine);

impl Machine for PrunedMachine {
    fn run_input(&self, node: usize, state: &[u8], input: NodeInput<'_>) -> Vec<Outcome> {
        let mut outcomes = self.0.run_input(node, state, input);
        for outcome in outcomes
            .iter_mut()
            .filter(|outcome| outcome.violation.is_none())
        {
            let violation = self.0.inspect_state(node, &outcome.state).violation;
            if violation.is_some_and(|violation| violation.message == PREFIX_INVARIANT) {
                // The verification of symmetry counts its samples by the sites of a step.
                *outcome = Outcome {
                    sites: std::mem::take(&mut outcome.sites),
                    ..Outcome::default()
                };
            }
        }
        outcomes
    }

    fn inspect_state(&self, node: usize, state: &[u8]) -> StateInfo {
        if !state.is_empty() {
            return self.0.inspect_state(node, state);
        }
        StateInfo {
            views: vec![None; self.get_layout().view_properties.len()],
            ..StateInfo::default()
        }
    }

    fn classify_message(&self, node: usize, state: &[u8], message: &[u8]) -> Readiness {
        match state {
            [] => Readiness::Never,
            _ => self.0.classify_message(node, state, message),
        }
    }

    fn list_mentions(&self, item: Item<'_>) -> Vec<usize> {
        match item {
            Item::State(_, []) => Vec::new(),
            _ => self.0.list_mentions(item),
        }
    }

    fn rename_item(&self, item: Item<'_>, permutation: &[usize]) -> Vec<u8> {
        match item {
            Item::State(_, []) => Vec::new(),
            _ => self.0.rename_item(item, permutation),
        }
    }

    fn get_layout(&self) -> &Layout {
        self.0.get_layout()
    }

    fn create_initial_state(&self) -> Result<InitialState, Violation> {
        self.0.create_initial_state()
    }

    fn inspect_message(&self, message: &[u8]) -> MessageInfo {
        self.0.inspect_message(message)
    }

    fn observe_event(&self, observer: &[u8], event: &[u8]) -> ObserverOutcome {
        self.0.observe_event(observer, event)
    }

    fn evaluate_views(&self, property: usize, views: &[&[u8]]) -> bool {
        self.0.evaluate_views(property, views)
    }

    fn canonicalize_event(&self, event: Vec<u8>) -> Vec<u8> {
        self.0.canonicalize_event(event)
    }

    fn canonicalize_view(&self, property: usize, view: Vec<u8>) -> Vec<u8> {
        self.0.canonicalize_view(property, view)
    }

    fn identify_receive(&self, message: &[u8]) -> (u64, u64) {
        self.0.identify_receive(message)
    }

    fn identify_gather(&self, node: usize, state: &[u8], reply: &[u8]) -> u128 {
        self.0.identify_gather(node, state, reply)
    }

    fn store_replies(&self, node: usize, state: &[u8], replies: &[&[u8]]) -> Option<Vec<u8>> {
        self.0.store_replies(node, state, replies)
    }

    fn remove_sender(&self, reply: &[u8]) -> Option<Vec<u8>> {
        self.0.remove_sender(reply)
    }

    fn join_replies(&self, left: &[u8], right: &[u8]) -> Vec<u8> {
        self.0.join_replies(left, right)
    }

    fn list_replicated_groups(&self) -> Vec<usize> {
        self.0.list_replicated_groups()
    }

    fn identify_request(&self, message: &[u8]) -> Option<(u32, u32)> {
        self.0.identify_request(message)
    }
}
