//! The quick share of the differential campaign, and the exactness of the symmetry reduction.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use pavane_checker::search::{CheckpointOptions, Exploration, Progress, SearchOptions};
use pavane_checker::semantics::{Semantics, StepList};
use pavane_checker::symmetry::Canonicalizer;
use pavane_checker::testing::campaign::{Subject, run_campaign};
use pavane_checker::testing::differential::{Explore, encode_orbit, list_permutations};
use pavane_checker::testing::random_machine::create_random_machine;
use pavane_checker::transitions::Transitions;
use pavane_checker::{dpor, stateful};

/// The number of seeds for the test of checkpoints.
const SEED_COUNT: u64 = 100;

#[test]
fn every_combination_of_reductions_agrees_with_the_oracle() {
    let result = run_campaign(0.., 60);
    assert_eq!(result.failures, Vec::<String>::new());
    assert!(result.violating_count >= 5, "{result:?}");
    assert!(
        result.agreement_count > 10 * result.unfinished_count,
        "{result:?}"
    );
}

/// Stops `explore` after a few states on another transition layer, and resumes it on `transitions`.
fn explore_with_resumption(
    explore: Explore<'_>,
    transitions: &Transitions,
    options: &SearchOptions,
) -> Exploration {
    let first_options = SearchOptions {
        progress: Arc::new(Progress::with_state_limit(20)),
        ..options.clone()
    };
    let first = explore(&transitions.create_empty_copy(), &first_options);
    let mut second = explore(transitions, options);
    if second
        .notes
        .iter()
        .any(|note| note.starts_with("resumed from"))
    {
        // A checkpoint keeps the ids, so the states that the first run collected are still valid.
        second.merge_counts(&first);
    }
    second
}

#[test]
fn a_resumed_search_agrees_with_the_oracle() {
    let directory = tempfile::tempdir().expect("a temporary directory can be created");
    let resumed_count = std::cell::Cell::new(0);
    for (seed, subject) in (0..SEED_COUNT).filter_map(|seed| Some((seed, Subject::new(seed)?))) {
        for (name, explore) in [
            ("stateful", &stateful::explore as Explore<'_>),
            ("dpor", &dpor::explore),
        ] {
            let options = SearchOptions {
                depth_limit: 200,
                checkpoint: Some(CheckpointOptions {
                    path: directory.path().join(format!("{name}-{seed}.checkpoint")),
                    interval: Duration::from_secs(3_600),
                    key: 0,
                }),
                ..SearchOptions::default()
            };
            let resume = |transitions: &Transitions, options: &SearchOptions| {
                let result = explore_with_resumption(explore, transitions, options);
                let is_resumed = result
                    .notes
                    .iter()
                    .any(|note| note.starts_with("resumed from"));
                resumed_count.set(resumed_count.get() + usize::from(is_resumed));
                result
            };
            if let Err(cause) = subject.compare_engine(&resume, &options) {
                panic!("seed {seed}, {name}: {cause}");
            }
        }
    }
    assert!(
        resumed_count.get() >= 20,
        "only {resumed_count:?} searches resumed"
    );
}

#[test]
fn fingerprints_are_equal_exactly_for_the_states_of_one_orbit() {
    let mut merged_count = 0;
    for seed in 0..150 {
        let transitions =
            Transitions::with_watchdog(Arc::new(create_random_machine(seed)), Arc::default(), 0);
        let (semantics, permutations) = (
            Semantics::new(&transitions),
            list_permutations(transitions.get_layout()),
        );
        let mut canonicalizer =
            Canonicalizer::new(&transitions).expect("a random protocol has a family");
        let Ok(initial) = semantics.create_initial_state() else {
            continue;
        };
        let (mut states, mut seen) = (vec![initial.clone()], HashSet::from([initial]));
        let (mut orbits, mut fingerprints, mut list) =
            (BTreeMap::new(), BTreeMap::new(), StepList::default());
        for index in 0..600 {
            let Some(state) = states.get(index).cloned() else {
                break;
            };
            let orbit = (
                encode_orbit(&transitions, &state, &permutations),
                state.spent,
            );
            let fingerprint = canonicalizer.compute_fingerprint(&state);
            merged_count += usize::from(orbits.contains_key(&fingerprint));
            assert_eq!(
                *orbits.entry(fingerprint).or_insert(orbit.clone()),
                orbit,
                "seed {seed}"
            );
            assert_eq!(
                *fingerprints.entry(orbit).or_insert(fingerprint),
                fingerprint,
                "seed {seed}"
            );
            semantics.list_steps(&state, &mut list);
            for enabled in &list.steps {
                let mut next = state.clone();
                if semantics.apply_step(&mut next, enabled).is_ok() && seen.insert(next.clone()) {
                    states.push(next);
                }
            }
        }
    }
    assert!(
        merged_count > 10_000,
        "only {merged_count} states were symmetric to another"
    );
}
