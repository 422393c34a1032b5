//! Seeded random quorum protocols.
//!
//! They have what the general random protocols lack: join gathers over a partial order, replies
//! that name their sender, several rounds, subsets, chosen members, asymmetric initial states,
//! restarts without a shared budget, and replicated groups.

use crate::machine::*;
use crate::testing::typed_machine::{Encoded, TypedMachine, TypedOutcome, Value, create_layout};
use crate::violation::{Violation, ViolationKind};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const STARTS: BudgetMask = 1 << 0;
const TIMEOUTS: BudgetMask = 1 << 1;
/// Addresses from here on mean any node of a group.
const FIRST_GROUP_ADDRESS: u8 = 100;

/// A random quorum protocol.
pub struct QuorumProtocol {
    seed: u64,
    layout: Layout,
}

/// A join semilattice: the union of bits and of members.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    bits: u8,
    members: BTreeSet<u8>,
}

impl Vote {
    fn add_vote(&mut self, other: Self) {
        self.bits |= other.bits;
        self.members.extend(other.members);
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Gather {
    threshold: u8,
    reply_count: u8,
    join: Vote,
    has_next_round: bool,
}

/// The state of a node of a [`QuorumProtocol`].
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct QuorumState {
    value: u8,
    peer: Option<u8>,
    has_restarted: bool,
    gather_count: u8,
    gathers: BTreeMap<u8, Gather>,
}

/// A message of a [`QuorumProtocol`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct QuorumMessage {
    sender: u8,
    receiver: u8,
    body: Body,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
enum Body {
    Query { gather: u8, tag: u8 },
    Reply { gather: u8, vote: Vote },
    Data { tag: u8 },
}

#[derive(Clone, Copy)]
enum Action {
    Start,
    Restart,
    ChoosePeer,
    Timeout(u8),
}

impl Value for Vote {
    fn rename_nodes(&mut self, rename: &mut dyn FnMut(u8) -> u8) {
        self.members = self.members.iter().map(|&member| rename(member)).collect();
    }
}

impl Value for QuorumState {
    fn rename_nodes(&mut self, rename: &mut dyn FnMut(u8) -> u8) {
        self.peer = self.peer.map(&mut *rename);
        self.gathers
            .values_mut()
            .for_each(|gather| gather.join.rename_nodes(rename));
    }
}

impl Value for QuorumMessage {
    fn rename_nodes(&mut self, rename: &mut dyn FnMut(u8) -> u8) {
        for address in [&mut self.sender, &mut self.receiver]
            .into_iter()
            .filter(|address| **address < FIRST_GROUP_ADDRESS)
        {
            *address = rename(*address);
        }
        if let Body::Reply { vote, .. } = &mut self.body {
            vote.rename_nodes(rename);
        }
    }
}

type Outcomes = Vec<TypedOutcome<QuorumProtocol>>;

/// Empties the open gathers of a state. A reduction may deliver their replies later.
pub fn remove_stored_replies(state: &[u8]) -> Vec<u8> {
    let mut state: QuorumState = borsh::from_slice(state).expect("the machine encoded the state");
    for gather in state.gathers.values_mut() {
        (gather.reply_count, gather.join) = Default::default();
    }
    borsh::to_vec(&state).expect("writing to a vector succeeds")
}

/// Creates the random quorum protocol of `seed`.
pub fn create_quorum_machine(seed: u64) -> Encoded<QuorumProtocol> {
    let mut protocol = QuorumProtocol {
        seed,
        layout: Layout::default(),
    };
    let draw = |name, bound| protocol.draw_number(name, &[], bound);
    let groups: &[usize] = [
        &[0; 3][..],
        &[0; 3],
        &[0; 3],
        &[0; 4],
        &[0; 4],
        &[0, 0, 1, 1],
        &[0; 5],
        &[0, 0, 0, 1, 1],
    ][usize::from(draw("groups", 8))];
    let start_limit = if groups.len() == 3 || draw("starts", 4) == 0 {
        2
    } else {
        1
    };
    let classes: Vec<_> = groups.iter().copied().map(Some).collect();
    let mut layout = create_layout(
        &classes,
        &[
            ("starts", start_limit),
            ("timeouts", draw("timeouts", 2).into()),
        ],
    );
    layout
        .nodes
        .iter_mut()
        .zip(groups)
        .for_each(|(node, &group)| node.group = group);
    layout.goals = vec!["node".to_owned(), "views".to_owned()];
    let kinds = [
        ViewPropertyKind::Goal(1),
        ViewPropertyKind::Pair,
        ViewPropertyKind::GroupPair,
        ViewPropertyKind::Global,
    ];
    let kind = kinds[if groups.contains(&1) && draw("is merged", 4) != 0 {
        2
    } else {
        usize::from(draw("property", 4))
    }];
    layout.view_properties.push(ViewProperty {
        name: format!("{kind:?}"),
        kind,
    });
    protocol.layout = layout;
    Encoded(protocol)
}

impl QuorumProtocol {
    fn draw_number(&self, name: &str, key: &[u8], bound: u8) -> u8 {
        (xxh3_64_with_seed(&[name.as_bytes(), key].concat(), self.seed) % u64::from(bound)) as u8
    }

    fn has_feature(&self, name: &str, one_in: u8) -> bool {
        self.draw_number(name, &[], one_in) == 0
    }

    /// Only a gather whose replies have one value gets an optional end.
    fn has_unit_votes(&self) -> bool {
        self.has_feature("unit votes", 2)
    }

    fn list_nodes(&self) -> std::ops::Range<u8> {
        0..self.layout.nodes.len() as u8
    }

    fn get_group(&self, node: u8) -> u8 {
        self.layout.nodes[usize::from(node)].group as u8
    }

    fn list_actions(&self, state: &QuorumState) -> Vec<Action> {
        let actions = [
            (
                Action::Start,
                state.value == 0 || self.draw_number("can start", &[state.value], 2) == 0,
            ),
            (
                Action::Restart,
                self.has_feature("restarts", 4) && !state.has_restarted && state.value == 1,
            ),
            (
                Action::ChoosePeer,
                self.has_feature("chooses", 6) && state.peer.is_none() && state.value == 2,
            ),
        ];
        let actions = actions
            .into_iter()
            .filter_map(|(action, is_enabled)| is_enabled.then_some(action));
        actions
            .chain(state.gathers.keys().map(|&gather| Action::Timeout(gather)))
            .collect()
    }

    fn start_gather(
        &self,
        node: u8,
        state: &mut QuorumState,
        key: &[u8],
        has_next_round: bool,
    ) -> Vec<QuorumMessage> {
        let excluded = [None, Some(node), Some(node), state.peer]
            [usize::from(self.draw_number("excluded", key, 4))];
        let receivers: Vec<_> = self
            .list_nodes()
            .filter(|&receiver| Some(receiver) != excluded)
            .filter(|&receiver| {
                self.get_group(receiver) == self.get_group(node)
                    || self.has_feature("spans groups", 4)
            })
            .collect();
        let size = receivers.len() as u8;
        let threshold = [1, size / 2 + 1, size / 2 + 1, (size - 1).max(1), size]
            [usize::from(self.draw_number("threshold", key, 5))];
        let body = Body::Query {
            gather: state.gather_count,
            tag: self.draw_number("tag", key, 3),
        };
        state.gathers.insert(
            state.gather_count,
            Gather {
                threshold,
                reply_count: 0,
                join: Vote::default(),
                has_next_round,
            },
        );
        state.gather_count += 1;
        receivers
            .into_iter()
            .map(|receiver| QuorumMessage {
                sender: node,
                receiver,
                body: body.clone(),
            })
            .collect()
    }

    fn complete_gather(&self, node: u8, mut state: QuorumState, gather: Gather) -> Outcomes {
        let key = [
            state.value,
            gather.join.bits,
            gather.join.members.len() as u8,
        ];
        state.value = self.draw_number("result", &key, 4);
        let create_data = |receiver| QuorumMessage {
            sender: node,
            receiver,
            body: Body::Data { tag: key[1] },
        };
        let messages = match self.draw_number("continuation", &key, 5) {
            0 if gather.has_next_round => self.start_gather(node, &mut state, &key, false),
            1 => state.peer.into_iter().map(create_data).collect(),
            2 => gather.join.members.into_iter().map(create_data).collect(),
            3 if self.layout.nodes.iter().any(|node| node.group == 1) => {
                let group = FIRST_GROUP_ADDRESS + self.draw_number("group", &key, 2);
                vec![QuorumMessage {
                    sender: group,
                    ..create_data(group)
                }]
            }
            _ => Vec::new(),
        };
        let mut outcome = TypedOutcome::new(state, messages);
        outcome
            .events
            .extend(self.has_feature("events", 2).then_some(key[1]));
        vec![outcome]
    }
}

impl TypedMachine for QuorumProtocol {
    type State = QuorumState;
    type Message = QuorumMessage;

    fn get_layout(&self) -> &Layout {
        &self.layout
    }

    fn create_initial_state(&self) -> (Vec<QuorumState>, Vec<QuorumMessage>) {
        let leader = self.has_feature("leader", 3).then_some(1);
        let create_state = |node| QuorumState {
            value: u8::from(Some(node) == leader),
            peer: leader,
            ..QuorumState::default()
        };
        (self.list_nodes().map(create_state).collect(), Vec::new())
    }

    fn inspect_state(&self, _: u8, state: &QuorumState) -> StateInfo {
        let describe_action = |action| {
            let (kind, budgets, gather) = match action {
                Action::Start => (ActionKind::Start { is_fair: false }, STARTS, None),
                Action::Restart => (ActionKind::Restart, 0, None),
                Action::ChoosePeer => (ActionKind::Internal, 0, None),
                Action::Timeout(gather) => (
                    ActionKind::Timeout,
                    TIMEOUTS * u64::from(!self.has_feature("free timeouts", 3)),
                    Some(gather.into()),
                ),
            };
            ActionInfo {
                kind,
                budgets,
                gather,
            }
        };
        StateInfo {
            actions: self
                .list_actions(state)
                .into_iter()
                .map(describe_action)
                .collect(),
            views: vec![(state.value != 0).then(|| vec![state.value])],
            goals: GoalMask::from(
                state.value == 3 && state.gather_count == 0 && state.peer.is_some(),
            ),
            ..StateInfo::default()
        }
    }

    fn inspect_message(&self, message: &QuorumMessage) -> MessageInfo {
        let gather = match message.body {
            Body::Reply { gather, .. } => Some(gather.into()),
            _ => None,
        };
        MessageInfo {
            destinations: self
                .list_nodes()
                .filter(|&node| {
                    [node, FIRST_GROUP_ADDRESS + self.get_group(node)].contains(&message.receiver)
                })
                .map(usize::from)
                .collect(),
            gather,
            ..MessageInfo::default()
        }
    }

    fn classify_message(&self, _: u8, state: &QuorumState, message: &QuorumMessage) -> Readiness {
        // A blocked query is answered after a later message, and so after an optional end.
        let blocked_one_in = if self.has_unit_votes() { 4 } else { 8 };
        match message.body {
            Body::Reply { gather, .. } if !state.gathers.contains_key(&gather) => Readiness::Never,
            Body::Query { tag, .. }
                if self.draw_number("is blocked", &[tag, state.value], blocked_one_in) == 0 =>
            {
                Readiness::Later
            }
            _ => Readiness::Ready,
        }
    }

    fn run_action(&self, node: u8, mut state: QuorumState, action: usize) -> Outcomes {
        let key = [state.value];
        let mut messages = Vec::new();
        match self.list_actions(&state)[action] {
            Action::Start => {
                messages = self.start_gather(node, &mut state, &key, true);
                state.value = self.draw_number("started", &key, 4);
            }
            Action::Restart => {
                state = QuorumState {
                    has_restarted: true,
                    gather_count: state.gather_count,
                    ..QuorumState::default()
                }
            }
            Action::ChoosePeer => {
                let choose_peer = |peer| {
                    TypedOutcome::new(
                        QuorumState {
                            peer: Some(peer),
                            ..state.clone()
                        },
                        Vec::new(),
                    )
                };
                return self
                    .list_nodes()
                    .filter(|&peer| peer != node)
                    .map(choose_peer)
                    .collect();
            }
            Action::Timeout(gather) => {
                state.gathers.remove(&gather);
                state.value = self.draw_number("timed out", &key, 4);
            }
        }
        vec![TypedOutcome::new(state, messages)]
    }

    fn deliver_message(
        &self,
        node: u8,
        mut state: QuorumState,
        message: QuorumMessage,
    ) -> Outcomes {
        let is_peer = u8::from(state.peer == Some(message.sender));
        match message.body {
            Body::Query { gather, tag } => {
                let key = [tag, state.value, is_peer];
                let draw = |name, bound| self.draw_number(name, &key, bound);
                let named = [Some(node), state.peer, None][usize::from(draw("named", 3))]
                    .filter(|_| self.has_feature("names", 4));
                let vote = Vote {
                    bits: draw("bits", if self.has_unit_votes() { 1 } else { 4 }),
                    members: named.into_iter().collect(),
                };
                let reply = QuorumMessage {
                    sender: node,
                    receiver: message.sender,
                    body: Body::Reply { gather, vote },
                };
                state.value = [state.value, draw("value", 4)][usize::from(draw("changes", 2))];
                state.peer = (draw("follows", 4) == 0)
                    .then_some(message.sender)
                    .or(state.peer);
                vec![TypedOutcome::new(
                    state,
                    (draw("replies", 5) != 0)
                        .then_some(reply)
                        .into_iter()
                        .collect(),
                )]
            }
            Body::Reply { gather: id, vote } => {
                let mut gather = state.gathers.remove(&id).expect("the reply is ready");
                gather.join.add_vote(vote);
                gather.reply_count += 1;
                if gather.reply_count == gather.threshold {
                    return self.complete_gather(node, state, gather);
                }
                state.gathers.insert(id, gather);
                vec![TypedOutcome {
                    is_partial: true,
                    ..TypedOutcome::new(state, Vec::new())
                }]
            }
            Body::Data { tag } => {
                let key = [tag, state.value, is_peer];
                state.value = self.draw_number("data", &key, 4);
                let violation = (self.draw_number("fails", &key, 12) == 0)
                    .then(|| Violation::new(ViolationKind::Panic, format!("{key:?}")));
                vec![TypedOutcome {
                    violation,
                    ..TypedOutcome::new(state, Vec::new())
                }]
            }
        }
    }

    fn observe_event(&self, observer: u8, event: u8) -> Result<u8, Violation> {
        match self.draw_number("observer", &[observer, event], 7) {
            0 if observer != 0 => Err(Violation::new(
                ViolationKind::Monitor,
                format!("{observer} {event}"),
            )),
            next => Ok(next % 4),
        }
    }

    fn evaluate_views(&self, property: usize, views: &[u8]) -> bool {
        let is_goal = matches!(
            self.layout.view_properties[property].kind,
            ViewPropertyKind::Goal(_)
        );
        (views.len() > 1 && self.draw_number("views", views, 16) == 0) == is_goal
    }

    fn remove_sender(&self, reply: QuorumMessage) -> Option<QuorumMessage> {
        Some(QuorumMessage {
            sender: reply.receiver,
            ..reply
        })
    }

    fn join_replies(&self, mut left: QuorumMessage, right: QuorumMessage) -> QuorumMessage {
        if let (Body::Reply { vote, .. }, Body::Reply { vote: other, .. }) =
            (&mut left.body, right.body)
        {
            vote.add_vote(other);
        }
        left
    }

    fn list_replicated_groups(&self) -> Vec<usize> {
        BTreeSet::from_iter(self.layout.nodes.iter().map(|node| node.group))
            .into_iter()
            .collect()
    }
}
