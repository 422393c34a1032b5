//! The checks accept a valid history, and reject each kind of invalid one.

use super::check_history;
use crate::history::{
    Commit, Counts, LogEntry, LogPage, Operation, Outcome, Record, format_lease_terms,
};
use crate::keys::LEASE_KEY;

const ALL_CHECKS: &[&str] = &["durability", "log order", "porcupine"];
const BOTH_SEARCHES: &[&str] = &["log order", "porcupine"];
const LOG_ORDER: &[&str] = &["log order"];

/// Writes keys 0 and 1 of key set 0.
fn create_commit(number: u64) -> Commit {
    Commit {
        key_set: 0,
        client_id: "a".into(),
        request_id: number,
        conditions: Vec::new(),
        writes: Vec::from_iter((0..2).map(|key| (key, Some(number.to_string())))),
    }
}

fn create_outcome(number: u64) -> Outcome {
    Outcome::Committed {
        position: number,
        version: number,
    }
}

fn create_entry(number: u64, position: u64) -> LogEntry {
    create_commit(number).create_log_entry(position, number)
}

fn create_log_read(entries: Vec<LogEntry>) -> Operation {
    let next_position = entries.last().unwrap().position + 1;
    Operation::ReadLog(LogPage {
        positions: entries[0].position..next_position,
        first_position: entries[0].position,
        next_position,
        entries,
    })
}

/// Reads the values of commit `numbers[key]`.
fn create_read(numbers: [u64; 2]) -> Operation {
    let items = numbers.map(|number| Some((number.to_string(), number)));
    Operation::Read {
        key_set: 0,
        items: items.into_iter().enumerate().collect(),
    }
}

/// Each operation takes 10 ms from its call time in milliseconds. `log` is read last.
fn list_failed_checks(mut operations: Vec<(i64, Operation)>, log: Vec<LogEntry>) -> Vec<String> {
    operations.push((1000, create_log_read(log)));
    let records = Vec::from_iter(operations.into_iter().map(|(call_ms, operation)| Record {
        call_time: call_ms * 1_000_000,
        return_time: (call_ms + 10) * 1_000_000,
        operation,
    }));
    let violations = check_history(&records, 1, &mut Counts::new());
    let names = violations.iter().map(|text| text.split(':').next());
    names.flatten().map(String::from).collect()
}

/// Returns commit 1 during 0..10 and commit 2 during 20..30.
fn create_commits() -> Vec<(i64, Operation)> {
    let create_operation =
        |number| Operation::Commit(create_commit(number), create_outcome(number));
    vec![(0, create_operation(1)), (20, create_operation(2))]
}

#[test]
fn wrong_answers_are_rejected() {
    let mut conditional_commit = create_commit(3);
    conditional_commit.conditions.push((0, Some(2)));
    let conflict = Operation::Commit(conditional_commit, Outcome::Conflict);
    let create_retry = |outcome| Operation::Retry(create_commit(1), outcome);
    for (call_ms, operation, expected_checks) in [
        (25, create_read([1, 1]), &[][..]),
        (25, create_read([2, 2]), &[]),
        (25, conflict.clone(), &[]),
        (40, create_retry(create_outcome(1)), &[]),
        (25, create_log_read(vec![create_entry(1, 1)]), &[]),
        (25, create_read([1, 2]), BOTH_SEARCHES),
        (5, create_read([2, 2]), BOTH_SEARCHES),
        (40, create_read([1, 1]), ALL_CHECKS),
        (40, conflict, BOTH_SEARCHES),
        (40, create_retry(Outcome::Conflict), LOG_ORDER),
        (25, create_log_read(vec![create_entry(2, 1)]), LOG_ORDER),
        (
            40,
            create_log_read(vec![create_entry(1, 1)]),
            &ALL_CHECKS[..2],
        ),
    ] {
        let mut history = create_commits();
        history.push((call_ms, operation.clone()));
        let log = vec![create_entry(1, 1), create_entry(2, 2)];
        let failed_checks = list_failed_checks(history, log);
        assert_eq!(failed_checks, expected_checks, "{operation:?} at {call_ms}");
    }
}

#[test]
fn lost_repeated_reordered_and_refused_entries_are_rejected() {
    for (numbers, is_valid) in [
        (&[1, 2][..], true),
        (&[1], false),
        (&[1, 2, 2], false),
        (&[2, 1], false),
        (&[1, 2, 3], false),
    ] {
        let mut history = create_commits();
        history.push((40, Operation::Commit(create_commit(3), Outcome::Refused)));
        let log =
            (numbers.iter().zip(1..)).map(|(&number, position)| create_entry(number, position));
        let failed_checks = list_failed_checks(history, log.collect());
        assert_eq!(failed_checks.is_empty(), is_valid, "{numbers:?}");
    }
}

#[test]
fn stale_read_is_rejected_although_its_position_was_never_read() {
    for (numbers, expected_checks) in [([2, 2], &[][..]), ([1, 1], ALL_CHECKS)] {
        let mut history = create_commits();
        history.push((40, create_read(numbers)));
        let failed_checks = list_failed_checks(history, vec![create_entry(2, 2)]);
        assert_eq!(failed_checks, expected_checks);
    }
}

fn create_acquisition() -> Commit {
    Commit {
        conditions: vec![(LEASE_KEY, None)],
        writes: vec![(LEASE_KEY, Some(format_lease_terms("holder", 100)))],
        ..create_commit(1)
    }
}

/// No position after the last log read excuses it, so the final read must reach the end of the log.
#[test]
fn free_lease_without_an_expiry_in_the_log_is_rejected() {
    let grant = Operation::Commit(create_acquisition(), Outcome::Granted { token: 1 });
    let free_lease = Operation::Read {
        key_set: 0,
        items: vec![(LEASE_KEY, None)],
    };
    let log = vec![create_acquisition().create_log_entry(1, 1)];
    let failed_checks = list_failed_checks(vec![(0, grant), (100, free_lease)], log);
    assert_eq!(failed_checks, LOG_ORDER);
}

#[test]
fn early_expiries_and_uses_of_an_expired_token_are_rejected() {
    let acquisition = create_acquisition();
    let expiry = Commit {
        client_id: "!expiry".into(),
        writes: vec![(LEASE_KEY, None)],
        ..create_commit(1)
    };
    let renewal = Operation::Renew {
        key_set: 0,
        token: 1,
        is_granted: true,
    };
    let free_lease = Operation::Read {
        key_set: 0,
        items: vec![(LEASE_KEY, None)],
    };
    let fenced_commit = Commit {
        conditions: vec![(LEASE_KEY, Some(1))],
        ..create_commit(3)
    };
    let fenced_write = Operation::Commit(fenced_commit, create_outcome(3));
    for (operations, expected_checks) in [
        (vec![(100, &free_lease)], &[][..]),
        (vec![(50, &renewal), (150, &free_lease)], &[]),
        (vec![(50, &free_lease)], LOG_ORDER),
        (vec![(50, &renewal), (100, &free_lease)], LOG_ORDER),
        (vec![(100, &free_lease), (200, &renewal)], BOTH_SEARCHES),
        (
            vec![(100, &free_lease), (200, &fenced_write)],
            BOTH_SEARCHES,
        ),
    ] {
        let grant = Operation::Commit(acquisition.clone(), Outcome::Granted { token: 1 });
        let mut history = vec![(0, grant)];
        let mut log = vec![
            acquisition.create_log_entry(1, 1),
            expiry.create_log_entry(2, 2),
        ];
        for &(call_ms, operation) in &operations {
            history.push((call_ms, operation.clone()));
            log.extend(matches!(operation, Operation::Commit(..)).then(|| create_entry(3, 3)));
        }
        assert_eq!(
            list_failed_checks(history, log),
            expected_checks,
            "{operations:?}"
        );
    }
}
