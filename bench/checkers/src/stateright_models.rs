//! The two specifications for Stateright, with small inline states and exact symmetry.

use stateright::{Checker, Model, Property, Representative};

use crate::{Job, Specification};

const MANAGER_LIMIT: usize = 32;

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

/// Sets of ballots are masks. A vote has the value of its ballot's proposal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct PaxosState {
    started: u8,
    /// The value of each ballot, 1 or 2, or 0 before phase 2a.
    proposals: [u8; 3],
    /// The promises and the votes of each acceptor.
    acceptors: [(u8, u8); 3],
}

impl Representative for PaxosState {
    fn representative(&self) -> Self {
        let mut sorted = *self;
        sorted.acceptors.sort_unstable();
        sorted
    }
}

const QUORUMS: [(usize, usize); 3] = [(0, 1), (0, 2), (1, 2)];

struct Paxos(usize);

impl Model for Paxos {
    type State = PaxosState;
    type Action = PaxosState;

    fn init_states(&self) -> Vec<PaxosState> {
        vec![PaxosState::default()]
    }

    fn actions(&self, state: &PaxosState, actions: &mut Vec<PaxosState>) {
        let mut add_change = |change: &dyn Fn(&mut PaxosState)| {
            actions.push(*state);
            change(actions.last_mut().expect("an action was just added"));
        };
        for ballot in 0..self.0 {
            let bit = 1 << ballot;
            if state.started & bit == 0 {
                add_change(&|next| next.started |= bit);
                continue;
            }
            for (index, &(promises, votes)) in state.acceptors.iter().enumerate() {
                if promises | votes < bit {
                    add_change(&|next| next.acceptors[index].0 |= bit);
                }
                if state.proposals[ballot] != 0 && promises < 2 * bit && votes < bit {
                    add_change(&|next| next.acceptors[index].1 |= bit);
                }
            }
            for value in (1..=2).filter(|_| state.proposals[ballot] == 0) {
                let is_safe = |&(left, right): &(usize, usize)| {
                    let (left, right) = (state.acceptors[left], state.acceptors[right]);
                    let last_vote = ((left.1 | right.1) & (bit - 1)).checked_ilog2();
                    left.0 & right.0 & bit != 0
                        && last_vote.is_none_or(|last| state.proposals[last as usize] == value)
                };
                if QUORUMS.iter().any(is_safe) {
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
                let ballots = QUORUMS.iter().fold(0, |mask, &(a, b)| {
                    mask | state.acceptors[a].1 & state.acceptors[b].1
                });
                let chosen = (0..3).filter(|ballot| ballots >> ballot & 1 == 1);
                chosen.fold(0, |values, ballot| values | state.proposals[ballot]) != 3
            },
        )]
    }
}

fn check_model<M>(model: M, job: &Job) -> u64
where
    M: Model + Send + Sync + 'static,
    M::State: Representative + Clone + std::fmt::Debug + std::hash::Hash + PartialEq + Send + Sync,
    M::Action: Clone + std::fmt::Debug + PartialEq,
{
    let builder = model.checker().threads(job.thread_count);
    let checker = if job.uses_reductions {
        builder.symmetry()
    } else {
        builder
    }
    .spawn_dfs()
    .join();
    checker.assert_properties();
    checker.unique_state_count() as u64
}

/// Returns the number of unique states.
pub fn run_job(job: &Job) -> u64 {
    match job.specification {
        Specification::TwoPhase => check_model(TwoPhase(job.size as u8), job),
        Specification::Paxos => check_model(Paxos(job.size), job),
    }
}
