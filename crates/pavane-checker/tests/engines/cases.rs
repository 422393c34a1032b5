//! Situations in which other model checkers gave a wrong answer.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use pavane_checker::machine::*;
use pavane_checker::run::check_machine;
use pavane_checker::search::{
    CheckpointOptions, Engine, Exploration, Progress, Reductions, SearchOptions,
};
use pavane_checker::semantics::Semantics;
use pavane_checker::symmetry::Canonicalizer;
use pavane_checker::testing::campaign::list_configurations;
use pavane_checker::testing::differential::record_behaviour;
use pavane_checker::testing::specifications::create_two_phase;
use pavane_checker::testing::typed_machine::{Encoded, create_layout};
use pavane_checker::trace::{ReplayEnd, minimize_counterexample, record_steps, replay_steps};
use pavane_checker::transitions::{ObserverId, Transitions};
use pavane_checker::violation::ViolationKind;
use pavane_checker::{oracle, stateful};

use crate::small_machine::{INTERNAL, Packet, SmallMachine, create_senders, offer_actions};

const ENGINES: [Engine; 3] = [Engine::Stateful, Engine::Dpor, Engine::Oracle];
const HASHING: Reductions = Reductions {
    hashing: true,
    ..Reductions::NONE
};

fn get_kind(result: &Exploration) -> Option<ViolationKind> {
    Some(result.counterexample.as_ref()?.violation.kind)
}

/// Returns the number of node states, which every configuration must agree on with the oracle.
fn assert_all_agree(machine: &SmallMachine) -> usize {
    let record = |explore: &dyn Fn(&_, &_) -> _, options: &SearchOptions| {
        record_behaviour(Arc::new(Encoded(machine.clone())), explore, options)
            .expect("the search ends")
    };
    let (expected, _) = record(&oracle::explore, &SearchOptions::default());
    for configuration in list_configurations() {
        let (actual, exploration) = record(&configuration.explore, &configuration.options);
        assert!(
            actual.agrees_with(&expected, &exploration),
            "{}: {actual:?}, expected {expected:?}",
            configuration.name
        );
    }
    expected.node_states.len()
}

fn insert_sorted(memory: &mut Vec<u8>, value: u8) -> Vec<Packet> {
    memory.push(value);
    memory.sort_unstable();
    Vec::new()
}

#[test]
fn c1_a_race_below_a_cached_state_is_reversed() {
    let receive = |_, memory: &mut Vec<u8>, value| {
        assert!(
            !(value == 3 && *memory == [2]),
            "c arrived when the set was {{b}}"
        );
        insert_sorted(memory, value)
    };
    let machine = SmallMachine {
        receive,
        ..create_senders(3)
    };
    assert_eq!(
        get_kind(&machine.check_with(Engine::Dpor, Reductions::ALL)),
        Some(ViolationKind::Panic)
    );
    assert_all_agree(&machine);
}

#[test]
fn c2_a_state_reached_under_two_sleep_sets_loses_no_successor() {
    let receive = |node, memory: &mut Vec<u8>, value| {
        insert_sorted(memory, value);
        Vec::from_iter((node == 0 && memory.len() < 3).then(|| Packet(3, memory.len() as u8 + 10)))
    };
    assert_eq!(
        assert_all_agree(&SmallMachine {
            receive,
            ..create_senders(3)
        }),
        16
    );
}

#[test]
fn c3_each_budget_of_faults_gives_the_outcomes_of_brute_force() {
    const FAULT: ActionInfo = ActionInfo {
        kind: ActionKind::Restart,
        budgets: 1,
        gather: None,
    };
    let count_node_states = |limit| {
        assert_all_agree(&SmallMachine {
            layout: create_layout(&[None; 2], &[("faults", limit)]),
            initial_messages: vec![Packet(0, 1), Packet(1, 1)],
            inspect: |_, _| offer_actions([FAULT]),
            act: |node, memory, _| {
                memory.push(0);
                vec![Packet(1 - node, 2)]
            },
            ..SmallMachine::new(2)
        })
    };
    // For each node, the non-empty words with at most one 1 and at most `limit` letters 0 or 2.
    assert_eq!(
        [0, 1, 2].map(count_node_states),
        [2, 2 * (2 + 5), 2 * (6 + 17)]
    );
}

#[test]
fn c4_a_state_cached_near_the_depth_limit_hides_no_bug() {
    // Action 0 counts up to 9 one step at a time, and action 1 jumps to 6.
    let machine = SmallMachine {
        inspect: |_, memory| offer_actions(vec![INTERNAL; 1 + usize::from(memory.is_empty())]),
        act: |_, memory, action| {
            *memory = vec![if action == 1 {
                6
            } else {
                memory.first().unwrap_or(&0) + 1
            }];
            assert_ne!(memory[0], 9);
            Vec::new()
        },
        ..SmallMachine::new(1)
    };
    for engine in ENGINES {
        for depth_limit in 1..10 {
            let options = SearchOptions {
                reductions: HASHING,
                depth_limit,
                ..SearchOptions::default()
            };
            let result = check_machine(&machine.create_transitions(), engine, &options);
            assert!(
                result.counterexample.is_some() || result.incomplete_reason.is_some(),
                "{engine:?} {depth_limit}"
            );
        }
    }
}

/// Each node takes a lease and releases it, without any message.
fn create_lease_holders(node_count: usize) -> SmallMachine {
    let mut layout = create_layout(&vec![Some(0); node_count], &[]);
    layout.view_properties.push(ViewProperty {
        name: "never both".to_owned(),
        kind: ViewPropertyKind::Pair,
    });
    SmallMachine {
        layout,
        inspect: |_, memory| StateInfo {
            views: vec![(memory.len() == 2).then(|| vec![0])],
            ..offer_actions((memory.len() < 3).then_some(INTERNAL))
        },
        act: |_, memory, _| insert_sorted(memory, 0),
        evaluate: |_| false,
        ..SmallMachine::new(node_count)
    }
}

#[test]
fn c5_an_invariant_over_commuting_steps_is_violated() {
    for engine in ENGINES {
        assert_eq!(
            get_kind(&create_lease_holders(2).check_with(engine, Reductions::ALL)),
            Some(ViolationKind::Invariant)
        );
    }
    assert_all_agree(&create_lease_holders(2));
}

#[test]
fn a_stopped_minimization_leaves_a_trace_that_replays() {
    let transitions = create_lease_holders(12).create_transitions();
    let result = check_machine(&transitions, Engine::Random, &SearchOptions::default());
    let found = result.counterexample.expect("two nodes hold the lease");
    let lengths = [0, 1, 2, usize::MAX].map(|poll_limit| {
        let poll_count = std::cell::Cell::new(0);
        let is_stopped = || poll_count.replace(poll_count.get() + 1) >= poll_limit;
        let shorter = minimize_counterexample(&transitions, &found, is_stopped);
        let replay = replay_steps(&transitions, &record_steps(&transitions, &shorter.steps));
        assert_eq!(replay.end, ReplayEnd::Violation(shorter.violation));
        shorter.steps.len()
    });
    assert!(
        lengths[1] == found.steps.len() && lengths[1] > lengths[3],
        "{lengths:?}"
    );
}

#[test]
fn c6_a_violation_found_under_symmetry_replays_on_concrete_ids() {
    let machine = create_lease_holders(6);
    for engine in [Engine::Stateful, Engine::Dpor] {
        let transitions = machine.create_transitions();
        let result = check_machine(&transitions, engine, &SearchOptions::default());
        assert!(result.reductions.contains(&"symmetry"));
        let found = result.counterexample.expect("two nodes hold the lease");
        let minimal = minimize_counterexample(&transitions, &found, || false);
        assert_eq!(minimal.steps.len(), 4);
        let replay = replay_steps(
            &machine.create_transitions(),
            &record_steps(&transitions, &minimal.steps),
        );
        assert_eq!(replay.end, ReplayEnd::Violation(minimal.violation));
    }
}

#[test]
fn c7_a_token_that_circulates_for_ever_is_a_livelock() {
    let mut machine = SmallMachine {
        initial_messages: vec![Packet(0, 0)],
        inspect: |node, _| StateInfo {
            pending_request_count: usize::from(node == 0),
            ..StateInfo::default()
        },
        receive: |node, _, value| vec![Packet(1 - node, value)],
        ..SmallMachine::new(2)
    };
    machine.layout.checks_quiescence = true;
    for engine in ENGINES {
        assert_eq!(
            get_kind(&machine.check_with(engine, Reductions::ALL)),
            Some(ViolationKind::Livelock)
        );
    }
    machine.inspect = |_, _| StateInfo::default();
    assert_eq!(
        get_kind(&machine.check_with(Engine::Stateful, Reductions::ALL)),
        None
    );
}

#[test]
fn c8_every_part_of_a_state_changes_its_fingerprint() {
    let machine = SmallMachine {
        layout: create_layout(&[Some(0), Some(0), None], &[("first", 2), ("second", 2)]),
        ..SmallMachine::new(3)
    };
    let transitions = machine.create_transitions();
    let semantics = Semantics::new(&transitions);
    let mut base = semantics
        .create_initial_state()
        .expect("the machine has no property");
    base.nodes[0] = transitions.intern_state(0, &[1, 0, 0, 0, 7]);
    base.network.push(transitions.intern_message(&[0, 0]));
    let mut states = vec![base; 11];
    (0..3).for_each(|node| {
        states[1 + node].nodes[node] = transitions.intern_state(node, &[1, 0, 0, 0, 8])
    });
    states[4].network[0] = transitions.intern_message(&[1, 0]);
    states[5].network[0] = transitions.intern_message(&[0, 1]);
    states[6].network.push(transitions.intern_message(&[0, 0]));
    states[7].network.clear();
    states[8].spent[0] = 1;
    states[9].spent[1] = 1;
    states[10].observer = ObserverId(transitions.intern_value(&[1]));
    let mut canonicalizer = Canonicalizer::new(&transitions).expect("two nodes are symmetric");
    let plain: HashSet<_> = states
        .iter()
        .map(|state| semantics.compute_fingerprint(state))
        .collect();
    let canonical: HashSet<_> = states
        .iter()
        .map(|state| canonicalizer.compute_fingerprint(state))
        .collect();
    assert_eq!((plain.len(), canonical.len()), (states.len(), states.len()));
}

#[test]
fn c10_a_search_resumes_with_another_thread_count() {
    let directory = tempfile::tempdir().expect("a temporary directory can be created");
    let path = directory.path().join("search.checkpoint");
    let run = |thread_count, state_limit, key| {
        let options = SearchOptions {
            thread_count,
            reductions: HASHING,
            checkpoint: Some(CheckpointOptions {
                path: path.clone(),
                interval: Duration::from_secs(3_600),
                key,
            }),
            progress: Arc::new(Progress::with_state_limit(state_limit)),
            ..SearchOptions::default()
        };
        stateful::explore(&Transitions::new(Arc::new(create_two_phase(6))), &options)
    };
    let expected = run(1, u64::MAX, 1);
    assert!(run(3, 10_000, 1).incomplete_reason.is_some());
    assert!(run(1, 30_000, 1).notes[0].starts_with("resumed from"));
    let saved = std::fs::read(&path).expect("an unfinished search leaves its checkpoint");
    let summarize = |result: &Exploration| {
        (
            result.state_count,
            result.transition_count,
            result.peak_in_flight,
            result.incomplete_reason.clone(),
        )
    };
    assert_eq!(summarize(&run(2, u64::MAX, 1)), summarize(&expected));
    assert!(!path.exists());

    let mut damaged = saved.clone();
    damaged[saved.len() / 2] ^= 1;
    for (bytes, key, cause) in [(damaged, 1, "checksum"), (saved, 2, "another build")] {
        std::fs::write(&path, bytes).expect("the directory is writable");
        let result = run(2, u64::MAX, key);
        assert!(result.notes[0].contains(cause), "{:?}", result.notes);
        assert_eq!(summarize(&result), summarize(&expected));
    }
}

#[test]
fn c10_dpor_resumes_with_another_thread_count_and_runs_each_execution_once() {
    let directory = tempfile::tempdir().expect("a temporary directory can be created");
    let path = directory.path().join("search.checkpoint");
    let machine = create_senders(7);
    for hashing in [false, true] {
        let run = |thread_count, state_limit, interval_seconds| {
            let options = SearchOptions {
                thread_count,
                reductions: Reductions {
                    hashing,
                    symmetry: false,
                    ..Reductions::ALL
                },
                checkpoint: Some(CheckpointOptions {
                    path: path.clone(),
                    interval: Duration::from_secs(interval_seconds),
                    key: 1,
                }),
                progress: Arc::new(Progress::with_state_limit(state_limit)),
                ..SearchOptions::default()
            };
            check_machine(&machine.create_transitions(), Engine::Dpor, &options)
        };
        assert!(run(3, 1_000, 0).incomplete_reason.is_some());
        assert!(run(1, 5_000, 3_600).incomplete_reason.is_some());
        let result = run(2, u64::MAX, 3_600);
        assert!(result.notes[0].starts_with("resumed from"), "{result:?}");
        assert_eq!(
            (result.execution_count, result.incomplete_reason),
            (Some((1..=7).product()), None)
        );
        assert!(!path.exists());
    }
}

#[test]
fn c13_a_cache_that_is_far_too_small_costs_only_time() {
    let machine = || Arc::new(create_two_phase(3));
    let options = SearchOptions {
        reductions: HASHING,
        ..SearchOptions::default()
    };
    let (expected, full) =
        record_behaviour(machine(), &oracle::explore, &options).expect("the search ends");
    let small = SearchOptions {
        cache_bytes: 1,
        ..options
    };
    for explore in [stateful::explore, pavane_checker::dpor::explore] {
        let (actual, result) =
            record_behaviour(machine(), &explore, &small).expect("the search ends");
        assert_eq!(actual, expected);
        assert!(result.state_count > full.state_count);
    }
}

#[test]
fn random_schedules_find_a_rare_ordering_and_are_never_complete() {
    let options = |thread_count| SearchOptions {
        thread_count,
        depth_limit: 100,
        ..SearchOptions::default()
    };
    let healthy = check_machine(
        &create_senders(5).create_transitions(),
        Engine::Random,
        &options(2),
    );
    assert!(healthy.counterexample.is_none() && healthy.incomplete_reason.is_some());
    assert_eq!(
        (healthy.execution_count, healthy.peak_in_flight),
        (Some(1_000), 5)
    );
    let receive = |_, memory: &mut Vec<u8>, value| {
        memory.push(value);
        assert_ne!(*memory, [5, 4, 3, 2, 1]);
        Vec::new()
    };
    let machine = SmallMachine {
        receive,
        ..create_senders(5)
    };
    let record = |thread_count| {
        let transitions = machine.create_transitions();
        let found =
            check_machine(&transitions, Engine::Random, &options(thread_count)).counterexample;
        record_steps(
            &transitions,
            &found.expect("one ordering in 120 fails").steps,
        )
    };
    assert_eq!(record(1), record(4));
}
