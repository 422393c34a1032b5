//! The checkers accept a valid history, and reject each kind of invalid one.

use crate::history::{Commit, LogEntry, LogPage, Operation, Outcome, Record};
use crate::linearizability::check_linearizability;
use crate::log_order::check_log_order;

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

fn create_log(numbers: &[u64]) -> Vec<LogEntry> {
    let entries = numbers.iter().zip(1..).map(|(&number, position)| LogEntry {
        position,
        client_id: "a".into(),
        request_id: number,
        version: number,
        writes: create_commit(number).list_log_writes(),
    });
    entries.collect()
}

/// Reads the values of commit `numbers[key]`.
fn create_read(numbers: [u64; 2]) -> Operation {
    let items = numbers.map(|number| Some((number.to_string(), number)));
    Operation::Read {
        key_set: 0,
        items: items.into_iter().enumerate().collect(),
    }
}

/// Returns commit 1 during 0..10, commit 2 during 20..30, and `operation` from `call_time` on.
fn create_history(call_time: i64, operation: Operation) -> [Record; 3] {
    let create_operation =
        |number| Operation::Commit(create_commit(number), create_outcome(number));
    [
        (0, create_operation(1)),
        (20, create_operation(2)),
        (call_time, operation),
    ]
    .map(|(call_time, operation)| Record {
        call_time,
        return_time: call_time + 10,
        operation,
    })
}

#[test]
fn both_checkers_reject_stale_reads_torn_reads_and_false_conflicts() {
    let mut conditional_commit = create_commit(3);
    conditional_commit.conditions.push((0, Some(2)));
    let conflict = Operation::Commit(conditional_commit, Outcome::Conflict);
    for (call_time, operation, is_valid) in [
        (25, create_read([1, 1]), true),
        (25, create_read([2, 2]), true),
        (25, conflict.clone(), true),
        (25, create_read([1, 2]), false),
        (5, create_read([2, 2]), false),
        (40, create_read([1, 1]), false),
        (40, conflict, false),
    ] {
        let history = create_history(call_time, operation);
        assert_eq!(
            check_linearizability(&history).is_ok(),
            is_valid,
            "{history:?}"
        );
        assert_eq!(
            check_log_order(&history, &create_log(&[1, 2])).is_ok(),
            is_valid,
            "{history:?}"
        );
    }
}

#[test]
fn log_checker_rejects_lost_repeated_and_reordered_commits() {
    let history = create_history(40, create_read([2, 2]));
    for numbers in [&[1][..], &[1, 2, 2], &[2, 1]] {
        assert!(
            check_log_order(&history, &create_log(numbers)).is_err(),
            "{numbers:?}"
        );
    }
}

#[test]
fn log_checker_rejects_changed_outcomes_and_invalid_log_reads() {
    let log = create_log(&[1, 2]);
    let create_log_read = |entries: &[LogEntry], next_position| Operation::ReadLog {
        from: 1,
        page: LogPage {
            entries: entries.to_vec(),
            next_position,
        },
    };
    for (operation, is_valid) in [
        (Operation::Retry(create_commit(1), create_outcome(1)), true),
        (Operation::Retry(create_commit(1), Outcome::Conflict), false),
        (create_log_read(&log, 3), true),
        (create_log_read(&log[..1], 2), false),
        (create_log_read(&log[1..], 3), false),
    ] {
        let history = create_history(40, operation);
        assert_eq!(
            check_log_order(&history, &log).is_ok(),
            is_valid,
            "{history:?}"
        );
    }
}
