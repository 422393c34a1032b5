//! The two specifications for Stateright, with small inline states and exact symmetry.

use std::fmt::Debug;

use stateright::{Checker, Model, Property, Representative};

use crate::{Job, Specification, Tool};

const MANAGER_LIMIT: usize = 32;
pub const ACCEPTOR_LIMIT: usize = 15;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
#[repr(u8)]
enum Phase {
    #[default]
    Working,
    Prepared,
    Committed,
    Aborted,
}

/// A resource manager's phase in the low bits, with `SENT` and `RECEIVED` for its `Prepared`.
type Manager = u8;
const SENT: Manager = 4;
const RECEIVED: Manager = 8;

fn has_phase(manager: Manager, phase: Phase) -> bool {
    manager & 3 == phase as u8
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct TwoPhaseState {
    count: u8,
    coordinator: Phase,
    managers: [Manager; MANAGER_LIMIT],
}

impl Representative for TwoPhaseState {
    fn representative(&self) -> Self {
        let mut sorted = *self;
        sorted.managers[..self.count.into()].sort_unstable();
        sorted
    }
}

struct TwoPhase(u8);

/// An action is the next state, which saves the model a second dispatch.
impl Model for TwoPhase {
    type State = TwoPhaseState;
    type Action = TwoPhaseState;

    fn init_states(&self) -> Vec<TwoPhaseState> {
        vec![TwoPhaseState {
            count: self.0,
            ..TwoPhaseState::default()
        }]
    }

    fn actions(&self, state: &TwoPhaseState, actions: &mut Vec<TwoPhaseState>) {
        let managers = &state.managers[..self.0.into()];
        let is_undecided = state.coordinator == Phase::Working;
        if is_undecided {
            actions.push(TwoPhaseState {
                coordinator: Phase::Aborted,
                ..*state
            });
            if managers.iter().all(|manager| manager & RECEIVED != 0) {
                actions.push(TwoPhaseState {
                    coordinator: Phase::Committed,
                    ..*state
                });
            }
        }
        for (index, &manager) in managers.iter().enumerate() {
            let mut add_change = |changed: Manager| {
                actions.push(*state);
                actions
                    .last_mut()
                    .expect("an action was just added")
                    .managers[index] = changed;
            };
            if has_phase(manager, Phase::Working) {
                add_change(Phase::Prepared as u8 | SENT);
                add_change(Phase::Aborted as u8);
            }
            if is_undecided && manager & (SENT | RECEIVED) == SENT {
                add_change(manager | RECEIVED);
            }
            if !is_undecided && !has_phase(manager, state.coordinator) {
                add_change(manager & !3 | state.coordinator as u8);
            }
        }
    }

    fn next_state(&self, _: &TwoPhaseState, action: TwoPhaseState) -> Option<TwoPhaseState> {
        Some(action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::<Self>::always("consistent", |_, state| {
            let occurs = |phase| {
                state
                    .managers
                    .iter()
                    .any(|&manager| has_phase(manager, phase))
            };
            !(occurs(Phase::Committed) && occurs(Phase::Aborted))
        })]
    }
}

/// The mask of the ballots that an acceptor promised, and above it, from `VOTE_SHIFT` on, of those
/// that it voted in. A vote has the value of its ballot's proposal.
type Acceptor = u8;
const VOTE_SHIFT: u8 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct PaxosState {
    count: u8,
    started: u8,
    /// The value of each ballot, 1 or 2, or 0 before phase 2a.
    proposals: [u8; 3],
    acceptors: [Acceptor; ACCEPTOR_LIMIT],
}

impl Representative for PaxosState {
    fn representative(&self) -> Self {
        let mut sorted = *self;
        sorted.acceptors[..self.count.into()].sort_unstable();
        sorted
    }
}

struct Paxos {
    acceptor_count: u8,
    ballot_count: usize,
}

impl Model for Paxos {
    type State = PaxosState;
    type Action = PaxosState;

    fn init_states(&self) -> Vec<PaxosState> {
        vec![PaxosState {
            count: self.acceptor_count,
            ..PaxosState::default()
        }]
    }

    fn actions(&self, state: &PaxosState, actions: &mut Vec<PaxosState>) {
        let mut add_change = |change: &dyn Fn(&mut PaxosState)| {
            actions.push(*state);
            change(actions.last_mut().expect("an action was just added"));
        };
        let acceptors = &state.acceptors[..self.acceptor_count.into()];
        for ballot in 0..self.ballot_count {
            let bit = 1 << ballot;
            if state.started & bit == 0 {
                add_change(&|next| next.started |= bit);
                continue;
            }
            // The number of promises by the ballot of their last vote, plus one.
            let mut promise_counts = [0; 3];
            for (index, &acceptor) in acceptors.iter().enumerate() {
                let (promises, votes) = (acceptor % (1 << VOTE_SHIFT), acceptor >> VOTE_SHIFT);
                if promises | votes < bit {
                    add_change(&|next| next.acceptors[index] |= bit);
                }
                if state.proposals[ballot] != 0 && promises < 2 * bit && votes < bit {
                    add_change(&|next| next.acceptors[index] |= bit << VOTE_SHIFT);
                }
                if promises & bit != 0 {
                    promise_counts[8 - (votes & (bit - 1)).leading_zeros() as usize] += 1;
                }
            }
            let (mut total_count, mut safe_values) = (0, 0);
            for (last, count) in promise_counts.into_iter().enumerate() {
                total_count += count;
                if count > 0 && total_count > self.acceptor_count / 2 {
                    safe_values |= if last == 0 {
                        3
                    } else {
                        state.proposals[last - 1]
                    };
                }
            }
            for value in 1..=2 {
                if state.proposals[ballot] == 0 && safe_values & value != 0 {
                    add_change(&|next| next.proposals[ballot] = value);
                }
            }
        }
    }

    fn next_state(&self, _: &PaxosState, action: PaxosState) -> Option<PaxosState> {
        Some(action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::<Self>::always(
            "one value is chosen",
            |_, state| {
                let is_chosen = |&ballot: &usize| {
                    let votes = state
                        .acceptors
                        .iter()
                        .map(|acceptor| acceptor >> VOTE_SHIFT >> ballot & 1);
                    votes.sum::<u8>() > state.count / 2
                };
                let chosen = (0..3).filter(is_chosen);
                chosen.fold(0, |values, ballot| values | state.proposals[ballot]) != 3
            },
        )]
    }
}

fn count_states<M>(checker: impl Checker<M>) -> u64
where
    M: Model<State: Clone + Debug + PartialEq, Action: Clone + Debug + PartialEq>,
{
    let checker = checker.join();
    checker.assert_properties();
    checker.unique_state_count() as u64
}

fn check_model<M>(model: M, job: &Job, tool: Tool, thread_count: usize) -> u64
where
    M: Model + Send + Sync + 'static,
    M::State: Representative + Clone + Debug + std::hash::Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let builder = model.checker().threads(thread_count);
    match tool {
        Tool::StaterightBfs => count_states(builder.spawn_bfs()),
        _ if job.uses_reductions => count_states(builder.symmetry().spawn_dfs()),
        _ => count_states(builder.spawn_dfs()),
    }
}

/// Returns the number of unique states.
pub fn run_job(job: &Job, tool: Tool, thread_count: usize) -> u64 {
    let member_count = job.member_count as u8;
    match job.specification {
        Specification::TwoPhase => check_model(TwoPhase(member_count), job, tool, thread_count),
        Specification::Paxos => {
            let model = Paxos {
                acceptor_count: member_count,
                ballot_count: job.ballot_count,
            };
            check_model(model, job, tool, thread_count)
        }
    }
}
