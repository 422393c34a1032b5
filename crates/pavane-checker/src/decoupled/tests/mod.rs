//! Differential tests: decoupled search must denote exactly the reachable states.

mod comparison;
mod quorum_machine;

use self::comparison::Reference;
use self::quorum_machine::create_quorum_machine;
use super::settings::{Defect, Settings};
use crate::machine::Machine;
use crate::search::Reductions;
use crate::testing::random_machine::create_random_machine;
use std::ops::Range;
use std::sync::Arc;

/// Even seeds give general protocols and odd seeds give quorum protocols.
fn explore_reference(seed: u64) -> Option<Reference> {
    let machine: Arc<dyn Machine> = match seed % 2 {
        0 => Arc::new(create_random_machine(seed / 2)),
        _ => Arc::new(create_quorum_machine(seed / 2)),
    };
    Reference::explore_machine(machine)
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
        ..
    } = &mut *settings;
    for (index, switch) in [
        symmetry,
        dead_messages,
        subsumption,
        held_replies,
        counted_quorums,
        merged_groups,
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
        for (mask, thread_count) in [(0, 1), (seed / 2 % 64, 2)] {
            let settings = create_settings(mask);
            if let Err(difference) = reference.compare_search(settings, thread_count) {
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

#[test]
#[ignore = "takes minutes; run with --release"]
fn ten_thousand_random_protocols_match_the_reference() {
    const SEEDS: Range<u64> = 200..16_200;
    const THREAD_COUNT: usize = 8;
    let compared_count: usize = std::thread::scope(|scope| {
        let spawn = |index| {
            scope.spawn(move || {
                compare_protocols(SEEDS.filter(|seed| (seed / 2) as usize % THREAD_COUNT == index))
            })
        };
        let threads: Vec<_> = (0..THREAD_COUNT).map(spawn).collect();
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
fn planted_defects_are_detected() {
    let mut defects = vec![
        Defect::IgnoredItems,
        Defect::MissingWitnesses,
        Defect::MissingPartialTimeouts,
        Defect::EarlyMessageDrop,
        Defect::MissingRename,
        Defect::IgnoredConstraints,
    ];
    for reference in (0..1_000).filter_map(explore_reference) {
        defects.retain(|&defect| {
            let mut settings = create_settings(0);
            settings.defect = Some(defect);
            let compare = || reference.compare_search(settings, 1);
            matches!(crate::transitions::catch_panic(compare), Ok(Ok(())))
        });
        if defects.is_empty() {
            return;
        }
    }
    panic!("no protocol detects {defects:?}");
}
