//! A Raft-like log with a pre-vote, whose messages carry node ids and instance counters.

use crate::machine::*;
use crate::testing::typed_machine::{Encoded, TypedMachine, TypedOutcome, Value, create_layout};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

pub struct LogProtocol {
    pub layout: Layout,
    quorum_size: u8,
}

/// An entry is identified by its term and index.
type Log = Vec<u8>;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Replica {
    term: u8,
    log: Log,
    commit_length: u8,
    /// The log that this node leads with, and whether its last entry is uncommitted.
    tenure: Option<(Log, bool)>,
    /// The number of rounds of each kind so far.
    round_counts: [u8; 3],
    /// The request and the number of replies of each open round.
    rounds: BTreeMap<u8, (Request, u8)>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
enum Request {
    PreVote {
        term: u8,
        rank: (u8, u8),
    },
    Vote {
        term: u8,
        rank: (u8, u8),
    },
    /// The receiver must already have all entries but the last.
    Append {
        log: Log,
        commit_length: u8,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LogMessage {
    sender: u8,
    receiver: u8,
    round: u8,
    /// `None` in a reply.
    request: Option<Request>,
}

impl Value for Replica {}

impl Value for LogMessage {
    fn rename_nodes(&mut self, rename: &mut dyn FnMut(u8) -> u8) {
        (self.sender, self.receiver) = (rename(self.sender), rename(self.receiver));
    }
}

type Outcomes = Vec<TypedOutcome<LogProtocol>>;

/// Creates a group whose node 0 leads term 1. Each election also appends an entry.
pub fn create_log_machine(
    replica_count: u8,
    quorum_size: u8,
    elections: u16,
    appends: u16,
) -> Encoded<LogProtocol> {
    let mut layout = create_layout(
        &vec![Some(0); replica_count.into()],
        &[("elections", elections), ("appends", appends)],
    );
    layout.view_properties.push(ViewProperty {
        name: "committed entries agree".into(),
        kind: ViewPropertyKind::Pair,
    });
    Encoded(LogProtocol {
        layout,
        quorum_size,
    })
}

fn get_rank(log: &Log) -> (u8, u8) {
    (log[log.len() - 1], log.len() as u8)
}

impl LogProtocol {
    fn start_round(&self, node: u8, mut state: Replica, request: Request) -> Outcomes {
        let kind = match request {
            Request::PreVote { .. } => 0,
            Request::Vote { .. } => 1,
            Request::Append { .. } => 2,
        };
        let round = state.round_counts[kind] * 3 + kind as u8;
        state.round_counts[kind] += 1;
        state.rounds.insert(round, (request.clone(), 0));
        let create_message = |receiver| LogMessage {
            sender: node,
            receiver,
            round,
            request: Some(request.clone()),
        };
        vec![TypedOutcome::new(
            state,
            (0..self.layout.nodes.len() as u8)
                .map(create_message)
                .collect(),
        )]
    }

    fn append_entry(
        &self,
        node: u8,
        mut state: Replica,
        mut log: Log,
        term: u8,
        commit_length: u8,
    ) -> Outcomes {
        log.push(term);
        state.tenure = Some((log.clone(), true));
        self.start_round(node, state, Request::Append { log, commit_length })
    }

    fn complete_round(&self, node: u8, mut state: Replica, request: Request) -> Outcomes {
        match request {
            Request::PreVote { term, .. } if term > state.term => {
                let rank = get_rank(&state.log);
                return self.start_round(
                    node,
                    Replica { term, ..state },
                    Request::Vote { term, rank },
                );
            }
            Request::Vote { term, .. } if term == state.term => {
                let log = state.log.clone();
                return self.append_entry(node, state, log, term, 0);
            }
            Request::Append { log, .. }
                if state.tenure.as_ref().is_some_and(|tenure| tenure.0 == log) =>
            {
                state.tenure = Some((log, false))
            }
            _ => {}
        }
        vec![TypedOutcome::new(state, Vec::new())]
    }
}

/// Returns whether the replica replies.
fn handle_request(state: &mut Replica, request: Request, is_own: bool) -> bool {
    match request {
        Request::PreVote { term, rank } => {
            state.term = state.term.max(term - 1);
            term > state.term && rank >= get_rank(&state.log)
        }
        Request::Vote { term, rank } if !is_own => {
            let is_granted = term > state.term && rank >= get_rank(&state.log);
            state.term = if is_granted { term } else { state.term };
            is_granted
        }
        Request::Vote { .. } => true,
        Request::Append { log, commit_length } => {
            let term = get_rank(&log).0;
            state.term = state.term.max(term);
            let is_accepted = term == state.term && state.log.starts_with(&log[..log.len() - 1]);
            if is_accepted {
                state.commit_length = state.commit_length.max(commit_length);
                if !state.log.starts_with(&log) {
                    state.log = log;
                }
            }
            is_accepted
        }
    }
}

impl TypedMachine for LogProtocol {
    type State = Replica;
    type Message = LogMessage;

    fn get_layout(&self) -> &Layout {
        &self.layout
    }

    fn create_initial_state(&self) -> (Vec<Replica>, Vec<LogMessage>) {
        let mut replicas = vec![
            Replica {
                term: 1,
                log: vec![1],
                ..Replica::default()
            };
            self.layout.nodes.len()
        ];
        replicas[0].tenure = Some((vec![1], false));
        (replicas, Vec::new())
    }

    fn inspect_state(&self, _: u8, state: &Replica) -> StateInfo {
        let committed_log = state
            .tenure
            .as_ref()
            .filter(|tenure| !tenure.1)
            .map(|tenure| &tenure.0[..]);
        let create_action = |budget: u32| ActionInfo {
            kind: ActionKind::Start { is_fair: false },
            budgets: 1 << budget,
            gather: None,
        };
        // The view is the last committed entry, as one byte.
        let committed = committed_log
            .or(state.log.get(..state.commit_length.into()))
            .unwrap_or(&[]);
        StateInfo {
            actions: (0..1 + u32::from(committed_log.is_some()))
                .map(create_action)
                .collect(),
            views: vec![
                committed
                    .last()
                    .map(|term| vec![(committed.len() as u8) << 4 | term]),
            ],
            ..StateInfo::default()
        }
    }

    fn inspect_message(&self, message: &LogMessage) -> MessageInfo {
        MessageInfo {
            kind: if message.sender == message.receiver {
                MessageKind::Uncounted
            } else {
                MessageKind::Network
            },
            destinations: vec![message.receiver.into()],
            gather: message.request.is_none().then_some(message.round.into()),
            ..MessageInfo::default()
        }
    }

    fn classify_message(&self, _: u8, state: &Replica, message: &LogMessage) -> Readiness {
        if message.request.is_some() || state.rounds.contains_key(&message.round) {
            Readiness::Ready
        } else {
            Readiness::Never
        }
    }

    fn run_action(&self, node: u8, state: Replica, action: usize) -> Outcomes {
        match state.tenure.clone().filter(|_| action == 1) {
            Some((log, _)) => {
                let (term, length) = get_rank(&log);
                self.append_entry(node, state, log, term, length)
            }
            None => {
                let request = Request::PreVote {
                    term: state.term + 1,
                    rank: get_rank(&state.log),
                };
                self.start_round(node, state, request)
            }
        }
    }

    fn deliver_message(&self, node: u8, mut state: Replica, message: LogMessage) -> Outcomes {
        let LogMessage { sender, round, .. } = message;
        if let Some(request) = message.request {
            let reply = LogMessage {
                sender: node,
                receiver: sender,
                round,
                request: None,
            };
            let replies = handle_request(&mut state, request, sender == node).then_some(reply);
            return vec![TypedOutcome::new(state, replies.into_iter().collect())];
        }
        let (request, reply_count) = state.rounds.remove(&round).expect("the reply is ready");
        if reply_count + 1 == self.quorum_size {
            return self.complete_round(node, state, request);
        }
        state.rounds.insert(round, (request, reply_count + 1));
        vec![TypedOutcome {
            is_partial: true,
            ..TypedOutcome::new(state, Vec::new())
        }]
    }

    /// In one log, the entry at a later index has no earlier term.
    fn evaluate_views(&self, _: usize, views: &[u8]) -> bool {
        views[0] >> 4 > views[1] >> 4 || views[0] & 15 <= views[1] & 15
    }

    fn remove_sender(&self, reply: LogMessage) -> Option<LogMessage> {
        Some(LogMessage {
            sender: reply.receiver,
            ..reply
        })
    }

    fn join_replies(&self, left: LogMessage, _: LogMessage) -> LogMessage {
        left
    }
}
