//! Two published specifications whose state counts are known, as machines.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use super::typed_machine::{Encoded, TypedMachine, TypedOutcome, Value, create_layout};
use crate::machine::*;

const OPTIONAL_ACTION: ActionInfo = ActionInfo {
    kind: ActionKind::Start { is_fair: false },
    budgets: 0,
    gather: None,
};

fn create_invariant(name: &str, kind: ViewPropertyKind) -> Vec<ViewProperty> {
    vec![ViewProperty {
        name: name.to_owned(),
        kind,
    }]
}

/// Two-phase commit as in Gray and Lamport, "Consensus on Transaction Commit" (`TwoPhase.tla`).
/// The last node is the transaction manager. A receiver sends each message again, because the
/// specification's network is a set that only grows.
pub struct TwoPhase(Layout);

/// The state of a resource manager or of the transaction manager.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    /// Undecided.
    Working,
    /// Ready to commit.
    Prepared,
    /// Committed.
    Committed,
    /// Aborted.
    Aborted,
}

/// A phase and, at the transaction manager, the prepared resource managers.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ManagerState(Phase, BTreeSet<u8>);

/// `Prepared` from a resource manager, or a decision for one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PhaseMessage(Phase, u8);

impl Value for ManagerState {
    fn rename_nodes(&mut self, rename: &mut dyn FnMut(u8) -> u8) {
        self.1 = self.1.iter().map(|&node| rename(node)).collect();
    }
}

impl Value for PhaseMessage {
    fn rename_nodes(&mut self, rename: &mut dyn FnMut(u8) -> u8) {
        self.1 = rename(self.1);
    }
}

/// Creates the specification with `count` resource managers.
pub fn create_two_phase(count: usize) -> Encoded<TwoPhase> {
    let mut layout = create_layout(&[vec![Some(0); count], vec![None]].concat(), &[]);
    layout.view_properties = create_invariant("consistent", ViewPropertyKind::Pair);
    Encoded(TwoPhase(layout))
}

impl TwoPhase {
    fn get_coordinator(&self) -> u8 {
        self.0.nodes.len() as u8 - 1
    }

    fn list_next_phases(&self, node: u8, state: &ManagerState) -> &'static [Phase] {
        match state.0 {
            Phase::Working if node != self.get_coordinator() => &[Phase::Aborted, Phase::Prepared],
            Phase::Working if state.1.len() == usize::from(node) => {
                &[Phase::Aborted, Phase::Committed]
            }
            Phase::Working => &[Phase::Aborted],
            _ => &[],
        }
    }
}

impl TypedMachine for TwoPhase {
    type State = ManagerState;
    type Message = PhaseMessage;

    fn get_layout(&self) -> &Layout {
        &self.0
    }

    fn create_initial_state(&self) -> (Vec<ManagerState>, Vec<PhaseMessage>) {
        (
            vec![ManagerState(Phase::Working, BTreeSet::new()); self.0.nodes.len()],
            Vec::new(),
        )
    }

    fn inspect_state(&self, node: u8, state: &ManagerState) -> StateInfo {
        let is_decided =
            matches!(state.0, Phase::Committed | Phase::Aborted) && node != self.get_coordinator();
        StateInfo {
            actions: vec![OPTIONAL_ACTION; self.list_next_phases(node, state).len()],
            views: vec![is_decided.then(|| vec![state.0 as u8])],
            ..StateInfo::default()
        }
    }

    fn inspect_message(&self, &PhaseMessage(phase, node): &PhaseMessage) -> MessageInfo {
        let destination = if phase == Phase::Prepared {
            self.get_coordinator()
        } else {
            node
        };
        MessageInfo {
            destinations: vec![destination.into()],
            ..MessageInfo::default()
        }
    }

    fn classify_message(
        &self,
        _: u8,
        state: &ManagerState,
        &PhaseMessage(phase, node): &PhaseMessage,
    ) -> Readiness {
        let has_effect = match phase {
            Phase::Prepared => state.0 == Phase::Working && !state.1.contains(&node),
            _ => state.0 != phase,
        };
        if has_effect {
            Readiness::Ready
        } else {
            Readiness::Later
        }
    }

    fn run_action(&self, node: u8, state: ManagerState, action: usize) -> Vec<TypedOutcome<Self>> {
        let phase = self.list_next_phases(node, &state)[action];
        let messages = match phase {
            Phase::Prepared => vec![PhaseMessage(phase, node)],
            _ if node == self.get_coordinator() => {
                (0..node).map(|other| PhaseMessage(phase, other)).collect()
            }
            _ => Vec::new(),
        };
        vec![TypedOutcome::new(ManagerState(phase, state.1), messages)]
    }

    fn deliver_message(
        &self,
        _: u8,
        mut state: ManagerState,
        message: PhaseMessage,
    ) -> Vec<TypedOutcome<Self>> {
        match message.0 {
            Phase::Prepared => _ = state.1.insert(message.1),
            decision => state.0 = decision,
        }
        vec![TypedOutcome::new(state, vec![message])]
    }

    fn evaluate_views(&self, _: usize, views: &[u8]) -> bool {
        views[0] == views[1]
    }
}

const VALUE_COUNT: u8 = 2;

/// Lamport's `Paxos.tla` with two values and majority quorums. Each ballot has a leader node after
/// the acceptors. Its phase 2a is atomic in the specification, so the counts match when a gather is
/// one step. An acceptor's state holds what it has sent, like the specification's message set.
pub struct Paxos {
    layout: Layout,
    acceptor_count: u8,
}

/// A ballot and a value.
type Vote = (u8, u8);

/// The state of a node of [`Paxos`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PaxosState {
    /// The ballots that the acceptor promised, and its votes.
    Acceptor(BTreeSet<u8>, BTreeSet<Vote>),
    /// A leader before phase 1a.
    Idle,
    /// A leader with its number of promises, and the last vote in them.
    Preparing(u8, Option<Vote>),
    /// A leader that proposed a value.
    Proposed(u8),
}

/// A message of [`Paxos`], with its acceptor first and its ballot second.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PaxosMessage {
    /// Phase 1a.
    Prepare(u8, u8),
    /// Phase 1b.
    Promise(u8, u8, Option<Vote>),
    /// Phase 2a.
    Accept(u8, u8, u8),
}

impl Value for PaxosState {}

impl Value for PaxosMessage {
    fn rename_nodes(&mut self, rename: &mut dyn FnMut(u8) -> u8) {
        let (Self::Prepare(node, _) | Self::Promise(node, ..) | Self::Accept(node, ..)) = self;
        *node = rename(*node);
    }
}

/// Creates the specification with at most three ballots.
pub fn create_paxos(acceptor_count: u8, ballot_count: usize) -> Encoded<Paxos> {
    assert!(
        ballot_count <= 3,
        "a view holds 3 ballots, not {ballot_count}"
    );
    let mut layout = create_layout(
        &[
            vec![Some(0); acceptor_count.into()],
            vec![None; ballot_count],
        ]
        .concat(),
        &[],
    );
    layout.view_properties = create_invariant("one value is chosen", ViewPropertyKind::Global);
    Encoded(Paxos {
        layout,
        acceptor_count,
    })
}

impl TypedMachine for Paxos {
    type State = PaxosState;
    type Message = PaxosMessage;

    fn get_layout(&self) -> &Layout {
        &self.layout
    }

    fn create_initial_state(&self) -> (Vec<PaxosState>, Vec<PaxosMessage>) {
        let mut nodes = vec![
            PaxosState::Acceptor(BTreeSet::new(), BTreeSet::new());
            self.acceptor_count.into()
        ];
        nodes.resize(self.layout.nodes.len(), PaxosState::Idle);
        (nodes, Vec::new())
    }

    fn inspect_state(&self, _: u8, state: &PaxosState) -> StateInfo {
        // The view has one base-3 digit for the vote in each ballot, below the number of promises.
        let view = match state {
            PaxosState::Acceptor(promises, votes) => {
                let digits = votes
                    .iter()
                    .map(|&(ballot, value)| (value + 1) * 3u8.pow(ballot.into()));
                Some(vec![promises.len() as u8 * 27 + digits.sum::<u8>()])
            }
            _ => None,
        };
        let actions = Vec::from_iter(matches!(state, PaxosState::Idle).then_some(OPTIONAL_ACTION));
        StateInfo {
            actions,
            views: vec![view],
            ..StateInfo::default()
        }
    }

    fn inspect_message(&self, message: &PaxosMessage) -> MessageInfo {
        let (destination, gather) = match *message {
            PaxosMessage::Prepare(node, _) | PaxosMessage::Accept(node, ..) => (node, None),
            PaxosMessage::Promise(_, ballot, _) => (self.acceptor_count + ballot, Some(0)),
        };
        MessageInfo {
            destinations: vec![destination.into()],
            gather,
            ..MessageInfo::default()
        }
    }

    fn classify_message(&self, _: u8, state: &PaxosState, message: &PaxosMessage) -> Readiness {
        let is_ready = match (state, message) {
            (PaxosState::Acceptor(promises, votes), _) => {
                let highest = promises
                    .last()
                    .copied()
                    .max(votes.last().map(|vote| vote.0));
                matches!(*message, PaxosMessage::Prepare(_, ballot) if Some(ballot) > highest)
                    || matches!(*message, PaxosMessage::Accept(_, ballot, _) if Some(ballot) >= highest)
            }
            _ => matches!(state, PaxosState::Preparing(..)),
        };
        if is_ready {
            Readiness::Ready
        } else {
            Readiness::Never
        }
    }

    fn run_action(&self, node: u8, _: PaxosState, _: usize) -> Vec<TypedOutcome<Self>> {
        let prepares = (0..self.acceptor_count)
            .map(|acceptor| PaxosMessage::Prepare(acceptor, node - self.acceptor_count));
        vec![TypedOutcome::new(
            PaxosState::Preparing(0, None),
            prepares.collect(),
        )]
    }

    fn deliver_message(
        &self,
        _: u8,
        mut state: PaxosState,
        message: PaxosMessage,
    ) -> Vec<TypedOutcome<Self>> {
        let mut messages = Vec::new();
        match (&mut state, message) {
            (PaxosState::Acceptor(promises, votes), PaxosMessage::Prepare(node, ballot)) => {
                promises.insert(ballot);
                messages.push(PaxosMessage::Promise(node, ballot, votes.last().copied()));
            }
            (PaxosState::Acceptor(_, votes), PaxosMessage::Accept(_, ballot, value)) => {
                votes.insert((ballot, value));
            }
            (
                &mut PaxosState::Preparing(count, last_vote),
                PaxosMessage::Promise(_, ballot, vote),
            ) => {
                let (count, last_vote) = (count + 1, last_vote.max(vote));
                if count <= self.acceptor_count / 2 {
                    let outcome =
                        TypedOutcome::new(PaxosState::Preparing(count, last_vote), messages);
                    return vec![TypedOutcome {
                        is_partial: true,
                        ..outcome
                    }];
                }
                let values =
                    (0..VALUE_COUNT).filter(|&value| last_vote.is_none_or(|vote| vote.1 == value));
                let propose = |value| {
                    let accepts = (0..self.acceptor_count)
                        .map(|acceptor| PaxosMessage::Accept(acceptor, ballot, value));
                    TypedOutcome::new(PaxosState::Proposed(value), accepts.collect())
                };
                return values.map(propose).collect();
            }
            _ => unreachable!("the message is not ready"),
        }
        vec![TypedOutcome::new(state, messages)]
    }

    fn evaluate_views(&self, _: usize, views: &[u8]) -> bool {
        let count_votes = |ballot, value| {
            views
                .iter()
                .filter(|&&view| view / 3u8.pow(ballot) % 3 == value + 1)
                .count()
        };
        let is_chosen = |&value: &u8| {
            (0..3).any(|ballot| count_votes(ballot, value) > usize::from(self.acceptor_count / 2))
        };
        (0..VALUE_COUNT).filter(is_chosen).count() <= 1
    }
}
