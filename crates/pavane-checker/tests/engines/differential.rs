//! The quick share of the differential campaign, and the exactness of the symmetry reduction.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use pavane_checker::semantics::{Semantics, StepList};
use pavane_checker::symmetry::Canonicalizer;
use pavane_checker::testing::campaign::run_campaign;
use pavane_checker::testing::differential::{encode_orbit, list_permutations};
use pavane_checker::testing::random_machine::create_random_machine;
use pavane_checker::transitions::Transitions;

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
