//! The old processes of a node that was replaced.
//!
//! Their states lie inside that of the current process. They take every step but a restart, their
//! outputs leave, and each message to the node reaches any one process that can receive it.

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_core::{decode, encode};

use super::SystemMachine;
use super::encoding::StateHeader;
use crate::machine::{NodeInput, Outcome, Readiness, StateInfo, ViewPropertyKind};
use crate::scenario::ViewCheck;
use crate::violation::{Violation, ViolationKind};

fn list_old_processes(state: &[u8]) -> Vec<Vec<u8>> {
    StateHeader::split_state(state).0.old_processes
}

/// The view of a node in a scenario with replacements.
#[derive(BorshSerialize, BorshDeserialize)]
struct ProcessViews {
    current: Option<Vec<u8>>,
    old: Vec<Vec<u8>>,
}

impl ProcessViews {
    fn list_views(&self) -> impl Iterator<Item = &[u8]> {
        self.current.iter().chain(&self.old).map(Vec::as_slice)
    }

    /// Whether the pair invariant `check` holds among the processes of this node.
    fn satisfies_pairs(&self, check: &ViewCheck) -> bool {
        self.list_views().enumerate().all(|(index, left)| {
            let mut others = self.list_views().skip(index + 1);
            others.all(|right| (check.holds)(&[left, right]) && (check.holds)(&[right, left]))
        })
    }
}

/// Evaluates `check` on the [`ProcessViews`] of some nodes. An old process can stop at any time, and a
/// second view of one node could complete a majority, so a global invariant must also hold without them.
pub(super) fn evaluate_process_views(check: &ViewCheck, views: &[&[u8]]) -> bool {
    let decode_views = |bytes: &&[u8]| decode(bytes).expect("the checker encoded these views");
    let nodes: Vec<ProcessViews> = views.iter().map(decode_views).collect();
    let evaluate_views = |mut views: Vec<&[u8]>| {
        views.sort_unstable();
        (check.holds)(&views)
    };
    let holds_without_old = || {
        evaluate_views(
            nodes
                .iter()
                .flat_map(|node| node.current.as_deref())
                .collect(),
        )
    };
    let holds_with_old =
        || evaluate_views(nodes.iter().flat_map(ProcessViews::list_views).collect());
    match check.kind {
        ViewPropertyKind::Pair | ViewPropertyKind::GroupPair => (nodes[0].list_views())
            .all(|left| (nodes[1].list_views()).all(|right| (check.holds)(&[left, right]))),
        ViewPropertyKind::Global => holds_without_old() && holds_with_old(),
        ViewPropertyKind::Goal(_) => holds_without_old() || holds_with_old(),
        ViewPropertyKind::Progress => holds_without_old(),
    }
}

impl SystemMachine {
    /// Decodes and encodes `view`, or the view of each process in it.
    pub(super) fn canonicalize_process_views(&self, property: usize, view: Vec<u8>) -> Vec<u8> {
        let canonicalize = self.scenario.view_checks[property].codec.canonicalize;
        if !self.plan.has_process_views {
            return canonicalize(&view).unwrap_or(view);
        }
        let mut views: ProcessViews = decode(&view).expect("the checker encoded these views");
        for view in views.current.iter_mut().chain(&mut views.old) {
            *view = canonicalize(view).unwrap_or(std::mem::take(view));
        }
        encode(&views)
    }

    /// Describes `state`. The actions of its old processes follow its own.
    pub(super) fn inspect_processes(&self, index: usize, state: &[u8]) -> StateInfo {
        let mut info = self.inspect_leaders(index, state);
        let mut old_views = Vec::new();
        for process in list_old_processes(state) {
            let other = self.inspect_node(index, &process);
            info.actions.extend(other.actions);
            info.frames.extend(other.frames);
            info.goals |= other.goals;
            info.pending_request_count += other.pending_request_count;
            info.violation = info.violation.or(other.violation);
            old_views.push(other.views);
        }
        if !self.plan.has_process_views {
            return info;
        }
        for (property, check) in self.scenario.view_checks.iter().enumerate() {
            let views = ProcessViews {
                current: info.views[property].take(),
                old: (old_views
                    .iter_mut()
                    .filter_map(|views| views[property].take()))
                .collect(),
            };
            if check.kind.is_pairwise() && !views.satisfies_pairs(check) {
                let violation = Violation::new(ViolationKind::Invariant, &check.name);
                info.violation.get_or_insert(violation);
            }
            info.views[property] = views.list_views().next().map(|_| encode(&views));
        }
        info
    }

    /// Returns the index of an old process and of one of its actions, if `action` is not the current one's.
    pub(super) fn find_old_action(
        &self,
        index: usize,
        state: &[u8],
        action: usize,
    ) -> Option<(usize, usize)> {
        let processes = Some(list_old_processes(state)).filter(|list| !list.is_empty())?;
        let mut action = action.checked_sub(self.inspect_leaders(index, state).actions.len())?;
        for (process_index, process) in processes.iter().enumerate() {
            match action.checked_sub(self.inspect_node(index, process).actions.len()) {
                Some(remainder) => action = remainder,
                None => return Some((process_index, action)),
            }
        }
        None
    }

    pub(super) fn describe_old_action(
        &self,
        index: usize,
        state: &[u8],
        action: usize,
    ) -> Option<String> {
        let (process_index, action) = self.find_old_action(index, state, action)?;
        let text = crate::machine::Machine::describe_action(
            self,
            index,
            &list_old_processes(state)[process_index],
            action,
        );
        Some(format!("(replaced) {text}"))
    }

    /// Returns whether any process of the node can receive the message `bytes`.
    pub(super) fn classify_at_processes(
        &self,
        index: usize,
        state: &[u8],
        bytes: &[u8],
    ) -> Readiness {
        let mut readiness = self.classify_at_leaders(index, state, bytes);
        for process in list_old_processes(state) {
            readiness = match (readiness, self.classify_envelope(index, &process, bytes)) {
                (Readiness::Ready, _) | (_, Readiness::Never) => readiness,
                (_, other) => other,
            };
        }
        readiness
    }

    /// Runs `input` on each process that can take it, as alternatives.
    pub(super) fn run_at_processes(
        &self,
        index: usize,
        state: &[u8],
        input: NodeInput<'_>,
    ) -> Vec<Outcome> {
        let bytes = match input {
            NodeInput::Message(bytes) => bytes,
            NodeInput::Action(action) => {
                return match self.find_old_action(index, state, action) {
                    Some((process_index, action)) => self.run_at_old_process(
                        index,
                        state,
                        process_index,
                        NodeInput::Action(action),
                    ),
                    None => self.run_at_leaders(index, state, input),
                };
            }
        };
        let mut outcomes = Vec::new();
        for (process_index, process) in list_old_processes(state).iter().enumerate() {
            if self.classify_envelope(index, process, bytes) == Readiness::Ready {
                outcomes.extend(self.run_at_old_process(index, state, process_index, input));
            }
        }
        if outcomes.is_empty() || self.classify_at_leaders(index, state, bytes) == Readiness::Ready
        {
            outcomes.extend(self.run_at_leaders(index, state, input));
        }
        outcomes
    }

    fn run_at_old_process(
        &self,
        index: usize,
        state: &[u8],
        process_index: usize,
        input: NodeInput<'_>,
    ) -> Vec<Outcome> {
        let (mut header, body) = StateHeader::split_state(state);
        let mut outcomes = self.run_step(index, &header.old_processes[process_index], input);
        for outcome in &mut outcomes {
            outcome
                .notes
                .insert(0, "at the replaced process".to_owned());
            if outcome.violation.is_none() {
                header.old_processes[process_index] = std::mem::take(&mut outcome.state);
                outcome.state = [&encode(&header), body].concat();
            }
        }
        outcomes
    }
}
