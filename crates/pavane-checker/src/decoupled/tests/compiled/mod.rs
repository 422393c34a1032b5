//! Differential tests of the reductions that need real nodes: counted replies, inert steps and ids.

mod protocol;

use std::sync::Arc;

use super::super::differential::Reference;
use super::super::settings::{Defect, Settings};
use crate::machine::Machine;
use crate::search::{Reductions, SearchOptions};
use crate::system::{self, IdReductions, SystemMachine};

/// Protocols with more concrete states are skipped.
const STATE_LIMIT: usize = 15_000;

fn create_machine(
    seed: u64,
    reductions: Reductions,
    defect: Option<system::Defect>,
) -> Arc<SystemMachine> {
    let mut scenario = protocol::create_scenario(seed);
    (scenario.id_reductions, scenario.defect) = (IdReductions::new(reductions), defect);
    (scenario.omits_durations, scenario.has_step_memo) = (true, reductions.step_memo);
    let machine = SystemMachine::new(&protocol::describe_system(), &scenario, &[]);
    Arc::new(machine.expect("the scenario is valid"))
}

/// Returns `None` if the protocol is too large.
fn compare_protocol(
    seed: u64,
    machine_defect: Option<system::Defect>,
    defect: Option<Defect>,
) -> Option<Result<(), String>> {
    let original =
        Reference::explore_machine(create_machine(seed, Reductions::NONE, None), STATE_LIMIT)?;
    let create_reduced = || create_machine(seed, Reductions::ALL, machine_defect);
    let machine = create_reduced();
    let reference = Reference::explore_machine(machine.clone(), 2 * STATE_LIMIT)?;
    if let Some(omission) = machine.find_exceeded_limit(0, &mut [].into_iter()) {
        return Some(Err(omission));
    }
    let compare_search = |inert_steps| {
        let mut settings = Settings::new(Reductions {
            inert_steps,
            separate_leaders: inert_steps,
            symmetry: protocol::is_symmetric(seed),
            ..Reductions::ALL
        });
        settings.defect = defect;
        // The machine of the reference has observed every feature, whereas a search must detect them itself.
        reference.compare_machine(create_reduced(), settings, &SearchOptions::default())
    };
    Some(
        original
            .compare_views(&reference)
            .and_then(|()| compare_search(true))
            .and_then(|()| compare_search(false)),
    )
}

/// Returns the number of protocols that were small enough.
fn compare_protocols(seeds: impl Iterator<Item = u64>) -> usize {
    let results = seeds.filter_map(|seed| Some((seed, compare_protocol(seed, None, None)?)));
    results
        .map(|(seed, result)| assert_eq!(result, Ok(()), "seed {seed}"))
        .count()
}

#[test]
fn compiled_protocols_match_the_reference() {
    let compared_count = compare_protocols(0..120);
    assert!(
        compared_count >= 90,
        "only {compared_count} protocols were small enough"
    );
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn ten_thousand_random_compiled_protocols_match_the_reference() {
    super::run_campaign(120..11_500, |seeds| compare_protocols(seeds.into_iter()));
}

#[test]
fn planted_defects_of_real_nodes_are_detected() {
    use system::Defect::*;
    // Each has the first seed that detects it. `compiled_protocols_match_the_reference` passes with those seeds.
    let machine_defects = [
        (IgnoredSenderReads, 11),
        (IgnoredStoredSenders, 30),
        (IgnoredLimits, 58),
        (IgnoredPermits, 37),
        (IgnoredKeys, 28),
        (IgnoredTimers, 14),
        (InertNonces, 14),
        (IgnoredNonceReads, 14),
        (IgnoredLocalMessages, 47),
        (ReusedRequestIds, 59),
    ];
    let search_defects = [
        (Defect::MissingMinimums, 25),
        (Defect::SampledPartitions, 45),
        (Defect::UncheckedLeaders, 1),
    ];
    let cases = (machine_defects
        .map(|(defect, seed)| (seed, Some(defect), None))
        .into_iter())
    .chain(search_defects.map(|(defect, seed)| (seed, None, Some(defect))));
    for (seed, machine_defect, defect) in cases {
        let result =
            crate::transitions::catch_panic(|| compare_protocol(seed, machine_defect, defect));
        assert!(
            matches!(result, Ok(Some(Err(_))) | Err(_)),
            "seed {seed} misses {machine_defect:?} {defect:?}"
        );
    }
}
