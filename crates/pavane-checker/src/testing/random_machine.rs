//! Seeded random protocols.
//!
//! Every decision is a hash of the seed and of inputs without node ids, so a protocol is a random
//! table and its families are symmetric. The protocols use unicast, anycast and multicast, stored
//! node ids, gathers, selective and dead receives, choices, timers, timeouts, restarts with intact,
//! empty and old disks, loss, duplication, cycles, assertions, monitors and invariants.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::typed_machine::{Encoded, TypedMachine, TypedOutcome, Value, create_layout};
use crate::machine::*;
use crate::violation::{Violation, ViolationKind};

const STARTS: BudgetMask = 1 << 0;
const TIMEOUTS: BudgetMask = 1 << 1;
const RESTARTS: BudgetMask = 1 << 2;
const DUPLICATES: BudgetMask = 1 << 3;
const LOSSES: BudgetMask = 1 << 4;

/// A random protocol.
pub struct RandomProtocol {
    seed: u64,
    layout: Layout,
    family_size: u8,
}

/// The state of a node of a [`RandomProtocol`].
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct RandomState {
    volatile: u8,
    durable: u8,
    /// Never decreases, even in a restart. It makes messages dead.
    epoch: u8,
    is_woken: bool,
    peer: Option<u8>,
    gather_count: u8,
    /// The replies by sender, for each open gather.
    gathers: BTreeMap<u8, BTreeMap<u8, u8>>,
}

/// A message of a [`RandomProtocol`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RandomMessage {
    /// `None` addresses any node of the family.
    destination: Option<u8>,
    sender: Option<u8>,
    body: Body,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
enum Body {
    Data { tag: u8, hop_count: u8 },
    Query { gather: u8, tag: u8 },
    Reply { gather: u8, value: u8 },
    Restore { durable: u8 },
}

#[derive(Clone, Copy)]
enum Action {
    Wake,
    Start,
    Timeout(u8),
    Restart,
    Backup,
}

impl Value for RandomState {
    fn rename_nodes(&mut self, rename: &mut dyn FnMut(u8) -> u8) {
        self.peer = self.peer.map(&mut *rename);
        for replies in self.gathers.values_mut() {
            *replies = replies
                .iter()
                .map(|(&node, &value)| (rename(node), value))
                .collect();
        }
    }
}

impl Value for RandomMessage {
    fn rename_nodes(&mut self, rename: &mut dyn FnMut(u8) -> u8) {
        self.destination = self.destination.map(&mut *rename);
        self.sender = self.sender.map(rename);
    }
}

type RandomOutcome = TypedOutcome<RandomProtocol>;

/// Creates the random protocol of `seed`.
pub fn create_random_machine(seed: u64) -> Encoded<RandomProtocol> {
    let mut protocol = RandomProtocol {
        seed,
        layout: Layout::default(),
        family_size: 0,
    };
    let draw = |name, bound| protocol.draw_number(name, &[], bound);
    let family_size = 2 + draw("family", 2);
    let mut classes = vec![Some(0); usize::from(family_size)];
    classes.extend(match draw("others", 4) {
        0 => vec![],
        1 if family_size == 2 => vec![Some(1); 2],
        _ => vec![None],
    });
    let limits = [
        ("starts", [1, 1, 2][usize::from(draw("starts", 3))]),
        ("timeouts", [0, 1, 1, 2][usize::from(draw("timeouts", 4))]),
        (
            "restarts",
            [0, 0, 1, 1, 2][usize::from(draw("restarts", 5))],
        ),
        ("duplicates", u16::from(draw("duplicates", 6) == 0)),
        ("losses", u16::from(draw("losses", 6) == 0)),
    ];
    let mut layout = create_layout(&classes, &limits);
    layout.goals = vec!["node".to_owned(), "views".to_owned()];
    let kinds = [
        ViewPropertyKind::Pair,
        ViewPropertyKind::Global,
        ViewPropertyKind::Goal(1),
    ];
    for (index, kind) in kinds.into_iter().enumerate() {
        if protocol.draw_number("has property", &[index as u8], 4) == 0 {
            layout.view_properties.push(ViewProperty {
                name: format!("{kind:?}"),
                kind,
            });
        }
    }
    (protocol.layout, protocol.family_size) = (layout, family_size);
    Encoded(protocol)
}

/// Empties the open gathers of a state. A reduction may deliver their replies later.
pub fn remove_stored_replies(state: &[u8]) -> Vec<u8> {
    let mut state: RandomState = borsh::from_slice(state).expect("the machine encoded the state");
    state.gathers.values_mut().for_each(BTreeMap::clear);
    borsh::to_vec(&state).expect("writing to a vector succeeds")
}

impl RandomProtocol {
    fn draw_number(&self, name: &str, key: &[u8], bound: u8) -> u8 {
        (xxh3_64_with_seed(&[name.as_bytes(), key].concat(), self.seed) % u64::from(bound)) as u8
    }

    fn has_feature(&self, name: &str, one_in: u8) -> bool {
        self.draw_number(name, &[], one_in) == 0
    }

    fn get_class(&self, node: u8) -> u8 {
        u8::from(node >= self.family_size)
    }

    fn list_actions(&self, node: u8, state: &RandomState) -> Vec<Action> {
        let key = [self.get_class(node), state.volatile];
        let mut actions = Vec::from_iter(state.is_woken.then_some(Action::Wake));
        if self.draw_number("can start", &key, 3) != 0 {
            actions.push(Action::Start);
        }
        actions.extend(state.gathers.keys().map(|&gather| Action::Timeout(gather)));
        if self.draw_number("can restart", &key[..1], 4) != 0 {
            actions.push(Action::Restart);
            actions.extend(self.has_feature("old disks", 4).then_some(Action::Backup));
        }
        actions
    }

    /// Runs a random handler that may send messages with fewer than `hop_count` hops.
    fn run_handler(
        &self,
        node: u8,
        state: &RandomState,
        cause: &[u8],
        sender: Option<u8>,
        hop_count: u8,
    ) -> Vec<RandomOutcome> {
        let mut key = vec![self.get_class(node), state.volatile, state.durable];
        key.extend([
            u8::from(sender.is_some() && sender == state.peer),
            hop_count,
        ]);
        key.extend(cause);
        let choice_count = 1 + u8::from(self.draw_number("chooses", &key, 8) == 0);
        let run_choice = |choice| {
            let key = [&key[..], &[choice]].concat();
            self.run_choice(node, state.clone(), &key, sender, hop_count)
        };
        (0..choice_count).map(run_choice).collect()
    }

    fn run_choice(
        &self,
        node: u8,
        mut state: RandomState,
        key: &[u8],
        sender: Option<u8>,
        hop_count: u8,
    ) -> RandomOutcome {
        let draw = |name, bound| self.draw_number(name, key, bound);
        match draw("update", 12) {
            0..=3 => state.volatile = draw("value", 3),
            4 | 5 => state.durable = draw("value", 3),
            6 => state.peer = sender,
            7 => state.epoch = 1,
            8 => drop(state.gathers.pop_first()),
            _ => {}
        }
        state.is_woken |= hop_count > 0 && draw("wakes", 6) == 0;
        let mut messages = Vec::new();
        let sender_id = (draw("is anonymous", 4) != 0).then_some(node);
        let mut send = |destination, body| {
            messages.push(RandomMessage {
                destination,
                sender: sender_id,
                body,
            });
        };
        let data = Body::Data {
            tag: draw("tag", 3),
            hop_count: hop_count.saturating_sub(1),
        };
        let pattern = match hop_count {
            0 => None,
            1 => Some(draw("pattern", 8)).filter(|&pattern| pattern < 4),
            _ => Some(draw("pattern", 10)),
        };
        match pattern {
            Some(0) if sender.is_some() => send(sender, data),
            Some(1) if state.peer.is_some() => send(state.peer, data),
            Some(2) => send(None, data),
            Some(3) => send(Some(node), data),
            Some(4 | 5) => (0..self.family_size).for_each(|member| send(Some(member), data)),
            Some(6..) => {
                let body = Body::Query {
                    gather: state.gather_count,
                    tag: draw("tag", 2),
                };
                state.gathers.insert(state.gather_count, BTreeMap::new());
                state.gather_count += 1;
                let create = |member| RandomMessage {
                    destination: Some(member),
                    sender: Some(node),
                    body,
                };
                messages.extend((0..self.family_size).map(create));
            }
            _ => {}
        }
        let mut outcome = RandomOutcome::new(state, messages);
        if self.has_feature("events", 3) && draw("emits", 4) == 0 {
            outcome.events.push(draw("event", 3));
        }
        if self.has_feature("assertions", 3) && draw("fails", 40) == 0 {
            outcome.violation = Some(Violation::new(ViolationKind::Panic, format!("{key:?}")));
        }
        outcome
    }

    fn complete_gather(
        &self,
        node: u8,
        mut state: RandomState,
        gather: u8,
        cause: u8,
    ) -> Vec<RandomOutcome> {
        let replies = state.gathers.remove(&gather).expect("the gather is open");
        let mut key: Vec<u8> = replies.values().copied().collect();
        key.sort_unstable();
        key.push(cause);
        let mut objectors = replies
            .iter()
            .filter(|reply| *reply.1 == 1)
            .map(|reply| *reply.0);
        let only_objector = objectors.next().filter(|_| objectors.next().is_none());
        let mut outcomes = self.run_handler(node, &state, &key, only_objector, 1);
        if self.draw_number("decides", &key, 3) == 0 {
            let body = Body::Data {
                tag: cause % 3,
                hop_count: 0,
            };
            let create = |&member| RandomMessage {
                destination: Some(member),
                sender: None,
                body,
            };
            outcomes[0].messages.extend(replies.keys().map(create));
        }
        outcomes
    }

    fn restart_node(state: RandomState, durable: u8) -> RandomOutcome {
        let (epoch, gather_count) = (state.epoch, state.gather_count);
        let state = RandomState {
            durable,
            epoch,
            gather_count,
            ..RandomState::default()
        };
        RandomOutcome::new(state, Vec::new())
    }
}

impl TypedMachine for RandomProtocol {
    type State = RandomState;
    type Message = RandomMessage;

    fn get_layout(&self) -> &Layout {
        &self.layout
    }

    fn create_initial_state(&self) -> (Vec<RandomState>, Vec<RandomMessage>) {
        let last_node = self.layout.nodes.len() as u8 - 1;
        let create = |index| RandomMessage {
            destination: Some(last_node).filter(|_| self.draw_number("initial", &[index], 3) != 0),
            sender: None,
            body: Body::Data {
                tag: index,
                hop_count: 2 - index.min(1),
            },
        };
        let messages = (0..self.draw_number("initial count", &[], 3))
            .map(create)
            .collect();
        (
            vec![RandomState::default(); self.layout.nodes.len()],
            messages,
        )
    }

    fn inspect_state(&self, node: u8, state: &RandomState) -> StateInfo {
        let describe = |action| {
            let (kind, budgets, gather) = match action {
                Action::Wake => (ActionKind::Internal, 0, None),
                Action::Start => (ActionKind::Start { is_fair: false }, STARTS, None),
                Action::Timeout(gather) => (ActionKind::Timeout, TIMEOUTS, Some(u64::from(gather))),
                Action::Restart => (ActionKind::Restart, RESTARTS, None),
                Action::Backup => (ActionKind::Backup, RESTARTS, None),
            };
            ActionInfo {
                kind,
                budgets,
                gather,
            }
        };
        let get_view = |index: usize| {
            let value = [state.durable, state.volatile][index % 2];
            (value != 0).then(|| vec![value])
        };
        StateInfo {
            actions: self
                .list_actions(node, state)
                .into_iter()
                .map(describe)
                .collect(),
            views: (0..self.layout.view_properties.len())
                .map(get_view)
                .collect(),
            goals: GoalMask::from(state.durable == 2 && state.volatile == 1),
            ..StateInfo::default()
        }
    }

    fn inspect_message(&self, message: &RandomMessage) -> MessageInfo {
        let is_data = matches!(message.body, Body::Data { .. });
        let is_restore = matches!(message.body, Body::Restore { .. });
        MessageInfo {
            kind: if is_restore {
                MessageKind::Restore
            } else {
                MessageKind::Network
            },
            destinations: match message.destination {
                Some(node) => vec![usize::from(node)],
                None => (0..usize::from(self.family_size)).collect(),
            },
            gather: match message.body {
                Body::Reply { gather, .. } => Some(u64::from(gather)),
                _ => None,
            },
            loss_budgets: (!is_restore).then_some(LOSSES),
            duplicate_budgets: is_data.then_some(DUPLICATES),
        }
    }

    fn classify_message(
        &self,
        node: u8,
        state: &RandomState,
        message: &RandomMessage,
    ) -> Readiness {
        match message.body {
            Body::Reply { gather, .. } if !state.gathers.contains_key(&gather) => Readiness::Never,
            Body::Data { tag: 0, .. } if state.epoch > 0 => Readiness::Never,
            Body::Data { tag, .. } => {
                let key = [self.get_class(node), state.volatile, tag];
                let is_blocked = self.draw_number("is blocked", &key, 5) == 0;
                if is_blocked {
                    Readiness::Later
                } else {
                    Readiness::Ready
                }
            }
            _ => Readiness::Ready,
        }
    }

    fn run_action(&self, node: u8, mut state: RandomState, action: usize) -> Vec<RandomOutcome> {
        match self.list_actions(node, &state)[action] {
            Action::Wake => {
                state.is_woken = false;
                self.run_handler(node, &state, &[10], None, 0)
            }
            Action::Start => self.run_handler(node, &state, &[11], None, 2),
            Action::Timeout(gather) => self.complete_gather(node, state, gather, 12),
            Action::Restart => {
                let disks = [state.durable, 0];
                let disk_count = 1 + usize::from(self.has_feature("empty disks", 3));
                disks[..disk_count]
                    .iter()
                    .map(|&disk| Self::restart_node(state.clone(), disk))
                    .collect()
            }
            Action::Backup => {
                let body = Body::Restore {
                    durable: state.durable,
                };
                let message = RandomMessage {
                    destination: Some(node),
                    sender: None,
                    body,
                };
                vec![RandomOutcome::new(state, vec![message])]
            }
        }
    }

    fn deliver_message(
        &self,
        node: u8,
        mut state: RandomState,
        message: RandomMessage,
    ) -> Vec<RandomOutcome> {
        let sender = message.sender;
        match message.body {
            Body::Data { tag, hop_count } => {
                let mut outcomes = self.run_handler(node, &state, &[tag], sender, hop_count);
                // Returning a message unchanged makes cycles without growing the network.
                let key = [tag, state.volatile];
                if hop_count == 0
                    && self.has_feature("cycles", 5)
                    && self.draw_number("returns", &key, 2) == 0
                {
                    let destination = Some(sender.unwrap_or(node));
                    outcomes[0].messages.push(RandomMessage {
                        destination,
                        sender: Some(node),
                        ..message
                    });
                }
                outcomes
            }
            Body::Query { gather, tag } => {
                let mut outcomes = self.run_handler(node, &state, &[20, tag], sender, 0);
                let value = self.draw_number("reply", &[tag, state.volatile, state.durable], 5);
                let body = Body::Reply {
                    gather,
                    value: value % 2,
                };
                let reply = RandomMessage {
                    destination: sender,
                    sender: Some(node),
                    body,
                };
                outcomes[0].messages.extend((value < 4).then_some(reply));
                outcomes
            }
            Body::Reply { gather, value } => {
                let replies = state.gathers.get_mut(&gather).expect("the reply is ready");
                replies.insert(sender.expect("a reply names its sender"), value);
                let threshold = self.family_size - self.draw_number("threshold", &[gather], 2);
                if replies.len() >= usize::from(threshold)
                    || value == 1 && self.has_feature("veto", 3)
                {
                    return self.complete_gather(node, state, gather, 13);
                }
                vec![RandomOutcome {
                    is_partial: true,
                    ..RandomOutcome::new(state, Vec::new())
                }]
            }
            Body::Restore { durable } => vec![Self::restart_node(state, durable)],
        }
    }

    fn observe_event(&self, observer: u8, event: u8) -> Result<u8, Violation> {
        match self.draw_number("observer", &[observer, event], 9) {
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
        let is_rare = views.len() > 1
            && self.draw_number("views", &[&[property as u8], views].concat(), 4) == 0;
        is_rare == is_goal
    }
}
