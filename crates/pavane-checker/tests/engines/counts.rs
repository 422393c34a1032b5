//! Exact counts of states and executions that other tools have published.

use std::sync::Arc;

use pavane_checker::machine::{Machine, Readiness};
use pavane_checker::run::check_machine;
use pavane_checker::search::{Engine, Reductions, SearchOptions};
use pavane_checker::testing::specifications::{create_paxos, create_two_phase};
use pavane_checker::transitions::Transitions;

use crate::small_machine::{SmallMachine, create_senders};

const HASHING: Reductions = Reductions {
    hashing: true,
    ..Reductions::NONE
};

fn count_states(machine: impl Machine + 'static, engine: Engine, reductions: Reductions) -> u64 {
    let options = SearchOptions {
        reductions,
        // Two threads of the DPOR engine can both enter a state before either has stored it.
        thread_count: if engine == Engine::Dpor { 1 } else { 2 },
        ..SearchOptions::default()
    };
    let result = check_machine(&Transitions::new(Arc::new(machine)), engine, &options);
    assert!(
        result.counterexample.is_none() && result.incomplete_reason.is_none(),
        "{result:?}"
    );
    result.state_count
}

fn count_subsets(size: u64, subset_size: u64) -> u64 {
    (0..subset_size).fold(1, |count, index| count * (size - index) / (index + 1))
}

#[test]
fn two_phase_commit_has_the_published_number_of_states() {
    for (count, expected) in [(3, 288), (5, 8_832), (7, 296_448)] {
        assert_eq!(
            expected,
            6u64.pow(count) + 4u64.pow(count) + 2u64.pow(count)
        );
        assert_eq!(
            count_states(create_two_phase(count as usize), Engine::Stateful, HASHING),
            expected
        );
    }
    assert_eq!(
        count_states(create_two_phase(5), Engine::Oracle, HASHING),
        8_832
    );
    assert_eq!(
        count_states(create_two_phase(5), Engine::Dpor, HASHING),
        8_832
    );
}

#[test]
fn symmetry_leaves_exactly_one_state_of_each_orbit_of_two_phase_commit() {
    let reductions = Reductions {
        symmetry: true,
        ..HASHING
    };
    for count in [2, 3, 5, 8, 13] {
        let expected = count_subsets(count + 5, 5) + count_subsets(count + 3, 3) + count + 1;
        assert_eq!(
            count_states(
                create_two_phase(count as usize),
                Engine::Stateful,
                reductions
            ),
            expected
        );
    }
    assert_eq!(
        count_states(create_two_phase(5), Engine::Dpor, reductions),
        314
    );
}

#[test]
fn paxos_has_the_number_of_states_that_tlc_finds() {
    let reductions = Reductions {
        dead_messages: true,
        deferral: true,
        ..HASHING
    };
    assert_eq!(
        count_states(create_paxos(3, 2), Engine::Stateful, reductions),
        3_921
    );
    assert_eq!(
        count_states(create_paxos(3, 3), Engine::Stateful, reductions),
        185_369
    );
}

#[test]
fn dpor_on_several_threads_runs_each_execution_once() {
    let options = SearchOptions {
        reductions: Reductions {
            source_sets: true,
            sleep_sets: true,
            ..Reductions::NONE
        },
        thread_count: 4,
        ..SearchOptions::default()
    };
    let result = check_machine(
        &create_senders(7).create_transitions(),
        Engine::Dpor,
        &options,
    );
    assert_eq!(result.execution_count, Some((1..=7).product()));
}

#[test]
fn dpor_runs_one_execution_of_each_class() {
    let reductions = Reductions {
        source_sets: true,
        sleep_sets: true,
        ..Reductions::NONE
    };
    for count in 1..=5 {
        let count_executions = |classify| {
            let machine = SmallMachine {
                classify,
                ..create_senders(count as usize)
            };
            machine.check_with(Engine::Dpor, reductions).execution_count
        };
        let take_one = |memory: &[u8], _| {
            if memory.is_empty() {
                Readiness::Ready
            } else {
                Readiness::Never
            }
        };
        let take_in_order =
            |memory: &[u8], sender: u8| match usize::from(sender) == memory.len() + 1 {
                true => Readiness::Ready,
                false => Readiness::Later,
            };
        assert_eq!(count_executions(take_one), Some(count));
        assert_eq!(
            count_executions(|_, _| Readiness::Ready),
            Some((1..=count).product())
        );
        assert_eq!(count_executions(take_in_order), Some(1));
    }
}
