//! The first programs of the full run, and each planted bug. `build.rs` generates them.

use pavane_conformance::{Report, Subject};

fn list_reports(subjects: Vec<Subject>) -> Vec<Report> {
    assert!(
        !subjects.is_empty(),
        "the seeds in build.rs have no site for the bug"
    );
    subjects.iter().map(Subject::check_conformance).collect()
}

#[track_caller]
fn assert_failures(subjects: Vec<Subject>) {
    for report in list_reports(subjects) {
        assert!(report.failure.is_some(), "seed {} passed", report.seed);
    }
}

mod random {
    include!(concat!(env!("OUT_DIR"), "/Random.rs"));

    #[test]
    fn programs_conform() {
        let mut reports = super::list_reports(list_subjects());
        let has_collected = reports.iter().any(|report| report.collected_count > 0);
        reports.retain(|report| report.get_failure().is_some() || report.execution_count == 0);
        assert!(reports.is_empty(), "{reports:#?}");
        assert!(has_collected, "no program left an entry for the collector");
    }
}

mod marked {
    include!(concat!(env!("OUT_DIR"), "/Marked.rs"));

    #[test]
    fn each_version_conforms_to_its_own_program() {
        let mut reports = super::list_reports(list_subjects());
        assert_eq!(reports.len(), 12);
        // A build has the outline of its latest version only, so the traces of version 1 have no reference.
        for report in reports.iter_mut().step_by(2) {
            report.trace_failure = None;
        }
        reports.retain(|report| report.get_failure().is_some() || report.execution_count == 0);
        assert!(reports.is_empty(), "{reports:#?}");
    }

    #[test]
    fn a_callee_has_two_variants() {
        let protocol = pair_0::describe_system().protocol;
        let names = Vec::from_iter(
            protocol
                .earlier_procedures
                .iter()
                .map(|procedure| procedure.name),
        );
        assert!(names.contains(&"p1"), "{names:?}");
    }
}

mod endings {
    include!(concat!(env!("OUT_DIR"), "/Endings.rs"));

    #[test]
    fn shared_results_and_early_timeouts_conform() {
        let mut reports = super::list_reports(list_subjects());
        reports.retain(|report| report.get_failure().is_some() || report.execution_count == 0);
        assert!(reports.is_empty(), "{reports:#?}");
    }
}

mod repaired {
    include!(concat!(env!("OUT_DIR"), "/Repaired.rs"));

    #[test]
    fn steps_around_inserted_receives_stay_atomic() {
        let mut reports = super::list_reports(list_subjects());
        reports.retain(|report| report.get_failure().is_some() || report.execution_count == 0);
        assert!(reports.is_empty(), "{reports:#?}");
    }
}

mod dropped_label {
    include!(concat!(env!("OUT_DIR"), "/DroppedLabel.rs"));

    #[test]
    fn bug_is_detected() {
        super::assert_failures(list_subjects());
    }
}

mod wrong_merge {
    include!(concat!(env!("OUT_DIR"), "/WrongMerge.rs"));

    #[test]
    fn bug_is_detected() {
        super::assert_failures(list_subjects());
    }
}

mod wrong_resume_point {
    include!(concat!(env!("OUT_DIR"), "/WrongResumePoint.rs"));

    #[test]
    fn bug_is_detected() {
        super::assert_failures(list_subjects());
    }

    #[test]
    fn bug_is_detected_without_values() {
        let reports = super::list_reports(list_subjects());
        assert!(reports.iter().any(|report| report.trace_failure.is_some()));
    }
}

mod split_step {
    include!(concat!(env!("OUT_DIR"), "/SplitStep.rs"));

    #[test]
    fn bug_is_detected_by_concurrent_requests() {
        for report in super::list_reports(list_subjects()) {
            let failure = report.failure.unwrap_or_default();
            assert!(
                failure.contains("splits the step"),
                "{}: {failure}",
                report.seed
            );
        }
    }
}
