//! Differential tests: decoupled search must denote exactly the reachable states.

mod compiled;
mod late_reply_machine;
mod log_machine;

use self::late_reply_machine::create_late_reply_machine;
use self::log_machine::create_log_machine;
use super::differential::Reference;
use super::search::Search;
use super::settings::{Defect, Settings};
use super::state::State;
use super::witness::Ending;
use crate::machine::Machine;
use crate::search::{Exploration, Reductions, SearchOptions};
use crate::testing::quorum_machine::create_quorum_machine;
use crate::testing::random_machine::create_random_machine;
use crate::transitions::Transitions;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// Protocols with more concrete states are skipped.
const STATE_LIMIT: usize = 40_000;

/// Even seeds give general protocols and odd seeds give quorum protocols.
fn explore_reference(seed: u64) -> Option<Reference> {
    let machine: Arc<dyn Machine> = match seed % 2 {
        0 => Arc::new(create_random_machine(seed / 2)),
        _ => Arc::new(create_quorum_machine(seed / 2)),
    };
    Reference::explore_machine(machine, STATE_LIMIT)
}

/// Returns the settings in which the set bits of `mask` turn reductions off.
fn create_settings(mask: u64) -> Settings {
    let mut settings = Settings::new(Reductions::ALL);
    let Reductions {
        symmetry,
        dead_messages,
        subsumption,
        held_replies,
        counted_quorums,
        merged_groups,
        answered_messages,
        optional_ends,
        collected_backups,
        held_messages,
        pooled_replies,
        spent_budgets,
        inert_steps,
        separate_leaders,
        ..
    } = &mut *settings;
    // These machines have no inert steps or deposed leaders, and without those switches the comparison is of whole states.
    (*inert_steps, *separate_leaders) = (false, false);
    for (index, switch) in [
        symmetry,
        dead_messages,
        subsumption,
        held_replies,
        counted_quorums,
        merged_groups,
        answered_messages,
        optional_ends,
        collected_backups,
        held_messages,
        pooled_replies,
        spent_budgets,
    ]
    .into_iter()
    .enumerate()
    {
        *switch = mask >> index & 1 == 0;
    }
    settings
}

/// Compares each protocol with all reductions, and with a subset that cycles through all subsets.
/// Returns the number of protocols that were small enough.
fn compare_protocols(seeds: impl Iterator<Item = u64>) -> usize {
    let references = seeds.filter_map(|seed| Some((seed, explore_reference(seed)?)));
    let compared = references.map(|(seed, reference)| {
        let small_cache = SearchOptions {
            thread_count: 2,
            cache_bytes: 50_000,
            ..SearchOptions::default()
        };
        for (mask, options) in [
            (0, SearchOptions::default()),
            (seed / 2 * 37 % 4096, small_cache),
        ] {
            let settings = create_settings(mask);
            if let Err(difference) = reference.compare_search(settings.clone(), &options) {
                panic!("seed {seed} with {settings:?}: {difference}");
            }
        }
    });
    compared.count()
}

#[test]
fn random_protocols_match_the_reference() {
    let compared_count = compare_protocols(0..200);
    assert!(
        compared_count >= 100,
        "only {compared_count} protocols were small enough"
    );
}

fn explore_late_reply() -> Reference {
    Reference::explore_machine(Arc::new(create_late_reply_machine()), STATE_LIMIT).unwrap()
}

#[test]
fn reply_that_follows_an_optional_end_does_not_count_toward_it() {
    let result = explore_late_reply().compare_search(create_settings(0), &SearchOptions::default());
    assert_eq!(result, Ok(()));
}

#[test]
fn shared_message_without_an_effect_is_no_step() {
    assert_eq!(compare_protocols([11_460, 15_500].into_iter()), 2);
}

/// Requires that `compare_seeds`, on several threads, compares at least 10,000 protocols of `seeds`.
fn run_campaign(seeds: Range<u64>, compare_seeds: fn(Vec<u64>) -> usize) {
    const THREAD_COUNT: u64 = 8;
    let compared_count: usize = std::thread::scope(|scope| {
        let spawn = |index| {
            let seeds = (seeds.clone()).filter(|seed| seed / 2 % THREAD_COUNT == index);
            let seeds = seeds.collect();
            scope.spawn(move || compare_seeds(seeds))
        };
        let threads = Vec::from_iter((0..THREAD_COUNT).map(spawn));
        threads
            .into_iter()
            .map(|thread| thread.join().expect("the protocols match"))
            .sum()
    });
    println!("compared {compared_count} protocols");
    assert!(
        compared_count >= 10_000,
        "only {compared_count} protocols were small enough"
    );
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn ten_thousand_random_protocols_match_the_reference() {
    run_campaign(200..16_200, |seeds| compare_protocols(seeds.into_iter()));
}

#[test]
fn planted_defects_are_detected() {
    let mut defects = vec![
        Defect::IgnoredItems,
        Defect::MissingWitnesses,
        Defect::MissingPartialTimeouts,
        Defect::EarlyMessageDrop,
        Defect::MissingRename,
        Defect::IgnoredConstraints,
        Defect::UncheckedAnswers,
        Defect::UnconditionalEnds,
        Defect::LateMarks,
        Defect::StaleMarks,
        Defect::UncountedPools,
        Defect::ReversedBudgets,
    ];
    let references = (0..1_000).filter_map(explore_reference);
    for reference in [explore_late_reply()].into_iter().chain(references) {
        defects.retain(|&defect| {
            let mut settings = create_settings(0);
            settings.defect = Some(defect);
            let compare = || reference.compare_search(settings, &SearchOptions::default());
            matches!(crate::transitions::catch_panic(compare), Ok(Ok(())))
        });
        if defects.is_empty() {
            return;
        }
    }
    panic!("no protocol detects {defects:?}");
}

fn explore_log(replica_count: u8, quorum_size: u8) -> Exploration {
    let transitions = Transitions::new(Arc::new(create_log_machine(
        replica_count,
        quorum_size,
        2,
        1,
    )));
    super::explore(&transitions, &SearchOptions::default())
}

#[test]
fn state_count_of_a_log_does_not_grow_with_its_replicas() {
    let [small, large] =
        [13, 31].map(|replica_count| explore_log(replica_count, replica_count / 2 + 1));
    for result in [&small, &large] {
        assert!(
            result.counterexample.is_none() && result.incomplete_reason.is_none(),
            "{result:?}"
        );
    }
    assert_eq!(small.state_count, large.state_count);
    assert!(
        small.peak_in_flight >= 48,
        "peak_in_flight is {}",
        small.peak_in_flight
    );
}

#[test]
fn half_of_fourteen_replicas_is_no_quorum() {
    let counterexample = explore_log(14, 7)
        .counterexample
        .expect("two halves commit different entries");
    assert_eq!(counterexample.violation.message, "committed entries agree");
}

#[test]
fn required_progress_makes_the_result_incomplete() {
    let mut machine = create_log_machine(3, 2, 1, 0);
    machine.0.layout.requires_progress = true;
    let result = super::explore(
        &Transitions::new(Arc::new(machine)),
        &SearchOptions::default(),
    );
    assert!(
        result
            .incomplete_reason
            .is_some_and(|reason| reason.contains("progress"))
    );
}

#[test]
fn path_with_more_gathers_than_mask_bits_has_a_schedule() {
    let transitions = Transitions::new(Arc::new(create_log_machine(3, 3, 0, 70)));
    let has_long_schedule = AtomicBool::new(false);
    let inspect = |search: &Search, _: &State, path| {
        if search.paths.list_edges(path).len() == 140 {
            has_long_schedule.store(
                search.replay_path(path, &Ending::Traffic).is_some(),
                Ordering::Relaxed,
            );
        }
    };
    super::run_passes(
        &transitions,
        &SearchOptions::default(),
        create_settings(0),
        &inspect,
    );
    assert!(has_long_schedule.into_inner());
}

#[test]
fn a_resumed_search_denotes_the_reachable_states() {
    let directory = tempfile::tempdir().unwrap();
    for seed in 0..40_u64 {
        let options = SearchOptions {
            thread_count: 1 + seed as usize % 3,
            cache_bytes: if seed % 5 < 2 { 1 << 14 } else { 1 << 30 },
            checkpoint: Some(crate::search::CheckpointOptions {
                path: directory.path().join(seed.to_string()),
                interval: std::time::Duration::MAX,
                key: 0,
            }),
            ..SearchOptions::default()
        };
        if let Some(reference) = explore_reference(seed) {
            assert_eq!(
                reference.compare_search(create_settings(0), &options),
                Ok(()),
                "seed = {seed}"
            );
        }
    }
}
