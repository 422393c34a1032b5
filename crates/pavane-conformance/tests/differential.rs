//! Some programs of the differential test, and each planted difference. `build.rs` generates them.

include!(concat!(env!("OUT_DIR"), "/Extended.rs"));

use pavane_conformance::differential::{OutcomeKind, PlantedDifference, RUN_COUNT, Verdict};
use pavane_conformance::production::Counts;

/// The runs of each program within which a planted difference must show.
const PLANTED_RUN_LIMIT: u64 = 1_000;

#[test]
fn checker_reaches_every_outcome_of_production_nodes() {
    let (mut counts, mut failures, mut verdicts) = (Counts::default(), Vec::new(), Vec::new());
    for subject in list_subjects() {
        let report = subject.compare_runs(0..RUN_COUNT, None);
        counts.add_all(&report.counts);
        failures.extend(report.list_failures());
        verdicts.extend(report.verdicts);
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert_eq!(counts.list_missing(), [], "these mechanisms never acted");
    let undecided_count = verdicts
        .iter()
        .filter(|pair| pair.1 == Verdict::Undecided)
        .count();
    assert!(
        undecided_count * 10 <= verdicts.len(),
        "{undecided_count} of {} searches are undecided",
        verdicts.len()
    );
}

mod endings {
    include!(concat!(env!("OUT_DIR"), "/ExtendedEndings.rs"));

    #[test]
    fn concurrent_requests_have_outcomes_of_the_checker() {
        for subject in list_subjects() {
            let report = subject.compare_runs(0..2, None);
            assert_eq!(Vec::from_iter(report.list_failures()), [""; 0]);
        }
    }

    #[test]
    fn concurrent_requests_follow_the_global_program() {
        for subject in list_subjects() {
            assert_eq!(subject.check_projection(), Ok(()));
        }
    }
}

/// Requires a run whose outcome of `kind` fails with `planted`, and that has no failure without it.
#[track_caller]
fn assert_detected(planted: PlantedDifference, kind: OutcomeKind) {
    let mut subjects = list_subjects();
    subjects.retain(Subject::is_small);
    let is_detected = |run_index: u64, subject: &Subject| {
        let compare_run = |planted| subject.compare_runs(run_index..run_index + 1, planted);
        let mut verdicts = compare_run(Some(planted)).verdicts.into_iter();
        verdicts.any(|pair| pair.0 == kind && matches!(pair.1, Verdict::Failed(_)))
            && compare_run(None).list_failures().next().is_none()
    };
    assert!(
        (0..PLANTED_RUN_LIMIT).any(|run_index| subjects
            .iter()
            .any(|subject| is_detected(run_index, subject))),
        "{planted:?} is not detected"
    );
}

#[test]
fn lost_record_is_detected() {
    assert_detected(PlantedDifference::LostRecord, OutcomeKind::FinalState);
}

#[test]
fn duplicated_message_is_detected() {
    assert_detected(
        PlantedDifference::DuplicatedMessage,
        OutcomeKind::FinalState,
    );
}

#[test]
fn checker_without_abandonment_is_detected() {
    assert_detected(PlantedDifference::NoAbandonment, OutcomeKind::FinalState);
}

#[test]
fn checker_without_flow_control_is_detected() {
    assert_detected(
        PlantedDifference::NoFlowControl,
        OutcomeKind::PendingRequest,
    );
}

#[test]
fn checker_without_deposed_leaders_is_detected() {
    assert_detected(
        PlantedDifference::NoDeposedLeader,
        OutcomeKind::DeposedState,
    );
}
