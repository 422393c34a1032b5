//! Each test plants one wrong answer in a history that is otherwise correct.

use super::ViolationKind::*;
use super::*;
use crate::workload::append_value;

const START: u64 = 10;
/// Keys 0 and 1 start with this version and nonce 9; key 2 is absent.
const PRELOAD_VERSION: u64 = 5;
/// When reads and conflicts are answered. A commit is sent at the time that equals its request id.
const RESPONSE_TIME_US: u64 = 50;

struct Commit {
    identity: RequestIdentity,
    floor: u64,
    conditions: Vec<Condition>,
    writes: Vec<Write>,
}

impl Commit {
    /// A commit of `(key, nonce)` writes, where nonce 0 deletes.
    fn new(request_id: u64, writes: &[(u32, u32)]) -> Self {
        let writes = writes
            .iter()
            .map(|&(key, nonce)| Write {
                key,
                nonce: Nonce::new(nonce),
            })
            .collect();
        Self {
            identity: RequestIdentity {
                client_index: 0,
                request_id,
            },
            floor: START,
            conditions: Vec::new(),
            writes,
        }
    }

    fn add_condition(mut self, key: u32, version: Option<u64>) -> Self {
        self.conditions.push(Condition { key, version });
        self
    }

    fn as_sent(&self) -> SentCommit<'_> {
        let sent = SendPoint {
            floor: self.floor,
            time_us: self.identity.request_id,
        };
        SentCommit {
            identity: self.identity,
            sent,
            conditions: &self.conditions,
            writes: &self.writes,
        }
    }
}

/// A history in which a commit's version is ten times its position.
struct History {
    answers: Answers,
    log: LogSegment,
}

impl History {
    /// Writes keys 0 and 1 together at positions 11 (nonce 1) and 12 (nonce 2).
    fn new() -> Self {
        let mut history = Self {
            answers: Answers::default(),
            log: LogSegment::new(START + 1),
        };
        history.add_commit(11, &Commit::new(1, &[(0, 1), (1, 1)]));
        history.add_commit(12, &Commit::new(2, &[(0, 2), (1, 2)]));
        history
    }

    fn add_entry(&mut self, position: u64, commit: &Commit) {
        self.log.add_entry(
            position,
            position * 10,
            Some(commit.identity),
            &commit.writes,
        );
    }

    fn add_acknowledgement(&mut self, position: u64, commit: &Commit) {
        self.answers
            .add_commit(commit.as_sent(), position, position * 10);
    }

    fn add_commit(&mut self, position: u64, commit: &Commit) {
        self.add_acknowledgement(position, commit);
        self.add_entry(position, commit);
    }

    /// Adds a read of `(key, version, nonce)` items, where nonce 0 means absent.
    fn add_read(&mut self, floor: u64, items: &[(u32, u64, u32)]) {
        self.add_read_at(SendPoint { floor, time_us: 0 }, items);
    }

    fn add_read_at(&mut self, sent: SendPoint, items: &[(u32, u64, u32)]) {
        let items: Vec<_> = items
            .iter()
            .map(|&(key, version, nonce)| ReadItem {
                key,
                version,
                nonce: Nonce::new(nonce),
            })
            .collect();
        self.answers
            .add_read(sent, &items, sent.time_us + RESPONSE_TIME_US);
    }

    fn build_verifier(self) -> Verifier {
        let preloaded = KeyState::from_value(PRELOAD_VERSION, Nonce::new(9).unwrap());
        let mut verifier =
            Verifier::new(vec![preloaded, preloaded, KeyState::INITIAL], START, START);
        verifier.add_answers(self.answers);
        verifier.add_log_segment(self.log);
        verifier
    }
}

fn list_kinds(violations: &Violations) -> Vec<ViolationKind> {
    violations.0.keys().copied().collect()
}

#[track_caller]
fn assert_violations(expected: &[ViolationKind], extend_history: impl FnOnce(&mut History)) {
    let mut history = History::new();
    extend_history(&mut history);
    let mut verifier = history.build_verifier();
    for limit in START..20 {
        verifier.replay_log(limit);
    }
    let (violations, unverified_count) = verifier.finish(true);
    assert_eq!(list_kinds(&violations), expected, "{violations:#?}");
    assert_eq!(unverified_count, 0);
}

#[test]
fn correct_history_passes() {
    assert_violations(&[], |history| {
        history.add_read(START, &[(0, PRELOAD_VERSION, 9), (2, 0, 0)]);
        history.add_read(START, &[(0, 120, 2), (1, 120, 2)]);
        history.add_read(11, &[(0, 110, 1)]);
        history.add_commit(
            13,
            &Commit::new(3, &[(2, 3)])
                .add_condition(0, Some(120))
                .add_condition(2, None),
        );
        let conflicting = Commit {
            floor: 12,
            ..Commit::new(4, &[(0, 4)]).add_condition(0, Some(120))
        };
        history
            .answers
            .add_conflict(conflicting.as_sent(), RESPONSE_TIME_US);
        history.add_read(START, &[(0, 0, 0), (2, 130, 3)]);
        history.add_commit(14, &Commit::new(5, &[(0, 0)]));
        history.log.add_entry(15, 150, None, &[]);
        let applied = Commit::new(6, &[(1, 6)]).add_condition(1, Some(120));
        history.answers.add_unknown_outcome(applied.as_sent());
        history.add_entry(16, &applied);
        history
            .answers
            .add_unknown_outcome(Commit::new(7, &[(1, 7)]).as_sent());
    });
}

#[test]
fn entries_that_the_preload_already_saw_are_skipped() {
    let mut verifier = Verifier::new(vec![KeyState::from_value(120, Nonce::MIN)], START, 12);
    let mut log = LogSegment::new(START + 1);
    log.add_entry(
        11,
        110,
        None,
        &[Write {
            key: 0,
            nonce: None,
        }],
    );
    log.add_entry(
        12,
        120,
        None,
        &[Write {
            key: 0,
            nonce: Some(Nonce::MIN),
        }],
    );
    verifier.add_log_segment(log);
    assert_eq!(verifier.finish(true).0.get_count(), 0);
}

#[test]
fn stale_read_is_reported() {
    assert_violations(&[WrongRead], |history| history.add_read(12, &[(0, 110, 1)]));
    assert_violations(&[WrongRead], |history| {
        history.add_read(11, &[(0, PRELOAD_VERSION, 9)])
    });
}

#[test]
fn read_older_than_an_earlier_read_is_reported() {
    assert_violations(&[RealTimeOrder], |history| {
        history.add_read(START, &[(0, 120, 2)]);
        history.add_read_at(
            SendPoint {
                floor: START,
                time_us: RESPONSE_TIME_US + 1,
            },
            &[(1, 110, 1)],
        );
    });
}

#[test]
fn torn_read_is_reported() {
    assert_violations(&[WrongRead], |history| {
        history.add_read(START, &[(0, 110, 1), (1, 120, 2)])
    });
}

#[test]
fn read_of_an_unwritten_value_is_reported() {
    for item in [
        (0, 120, 7),
        (2, 120, 2),
        (0, 130, 3),
        (0, PRELOAD_VERSION, 8),
    ] {
        assert_violations(&[WrongRead], |history| history.add_read(START, &[item]));
    }
}

#[test]
fn corrupt_value_is_reported() {
    let mut value_of_key_1 = Vec::new();
    append_value(&mut value_of_key_1, 1, Nonce::MIN, 32);
    assert_violations(&[CorruptValue], |history| {
        assert!(
            history
                .answers
                .verify_item(0, Some((110, &value_of_key_1)))
                .is_none()
        );
    });
    assert_violations(&[CorruptValue], |history| {
        history.log.verify_value(0, &value_of_key_1, 110);
    });
}

#[test]
fn missing_key_is_reported() {
    assert_violations(&[WrongRead], |history| {
        history.add_read(START, &[(0, 0, 0)])
    });
    assert_violations(&[RealTimeOrder], |history| {
        history.add_read(12, &[(0, 0, 0)]);
        history.add_commit(13, &Commit::new(RESPONSE_TIME_US + 1, &[(0, 0)]));
    });
}

#[test]
fn position_before_an_observed_one_is_reported() {
    assert_violations(&[RealTimeOrder], |history| {
        history.add_acknowledgement(
            12,
            &Commit {
                floor: 12,
                ..Commit::new(3, &[(0, 3)])
            },
        );
    });
}

#[test]
fn position_acknowledged_twice_is_reported() {
    assert_violations(&[LogMismatch], |history| {
        history.add_acknowledgement(12, &Commit::new(3, &[(0, 3)]))
    });
}

#[test]
fn partial_transaction_in_the_log_is_reported() {
    assert_violations(&[LogMismatch, UnexpectedEntry], |history| {
        history.add_acknowledgement(13, &Commit::new(3, &[(0, 3), (1, 3)]));
        history.add_entry(13, &Commit::new(3, &[(0, 3)]));
    });
}

#[test]
fn lost_commit_is_reported() {
    assert_violations(&[LostCommit], |history| {
        history.add_acknowledgement(13, &Commit::new(3, &[(0, 3)]))
    });
}

#[test]
fn skipped_or_repeated_position_is_reported() {
    for position in [12, 14] {
        assert_violations(&[LogGap], |history| {
            history.log.add_entry(position, 1, None, &[])
        });
    }
}

#[test]
fn repeated_version_is_reported() {
    assert_violations(&[VersionOrder], |history| {
        history.log.add_entry(
            13,
            120,
            None,
            &[Write {
                key: 0,
                nonce: None,
            }],
        )
    });
}

#[test]
fn commit_applied_twice_is_reported() {
    assert_violations(&[UnexpectedEntry], |history| {
        history.add_entry(13, &Commit::new(2, &[(0, 2), (1, 2)]))
    });
    assert_violations(&[UnexpectedEntry], |history| {
        let commit = Commit::new(3, &[(0, 3)]);
        history.answers.add_unknown_outcome(commit.as_sent());
        history.add_entry(13, &commit);
        history.add_entry(14, &commit);
    });
}

#[test]
fn conflicted_commit_in_the_log_is_reported() {
    assert_violations(&[UnexpectedEntry], |history| {
        let commit = Commit::new(3, &[(0, 3)]).add_condition(0, Some(110));
        history
            .answers
            .add_conflict(commit.as_sent(), RESPONSE_TIME_US);
        history.add_entry(13, &commit);
    });
}

#[test]
fn ignored_condition_is_reported() {
    for (key, version) in [(0, Some(110)), (0, None), (2, Some(120))] {
        let commit = Commit::new(3, &[(1, 3)]).add_condition(key, version);
        assert_violations(&[IgnoredCondition], |history| {
            history.add_commit(13, &commit)
        });
        assert_violations(&[IgnoredCondition], |history| {
            history.answers.add_unknown_outcome(commit.as_sent());
            history.add_entry(13, &commit);
        });
    }
}

#[test]
fn conflict_without_a_false_condition_is_reported() {
    let commit = Commit {
        floor: 12,
        ..Commit::new(3, &[(0, 3)]).add_condition(0, Some(120))
    };
    assert_violations(&[FalseConflict], |history| {
        history
            .answers
            .add_conflict(commit.as_sent(), RESPONSE_TIME_US)
    });
    assert_violations(&[FalseConflict], |history| {
        history
            .answers
            .add_conflict(commit.as_sent(), RESPONSE_TIME_US);
        history.add_commit(13, &Commit::new(RESPONSE_TIME_US + 1, &[(1, 4)]));
        history.add_commit(14, &Commit::new(RESPONSE_TIME_US + 2, &[(0, 5)]));
    });
    for (send_time_us, expected) in [
        (RESPONSE_TIME_US, &[][..]),
        (RESPONSE_TIME_US + 1, &[FalseConflict]),
    ] {
        assert_violations(expected, |history| {
            history
                .answers
                .add_conflict(commit.as_sent(), RESPONSE_TIME_US);
            history.add_commit(13, &Commit::new(send_time_us, &[(0, 4)]));
            history.add_commit(14, &Commit::new(RESPONSE_TIME_US + 2, &[(0, 5)]));
        });
    }
}

#[test]
fn claims_beyond_an_incomplete_log_count_as_unverified() {
    let mut history = History::new();
    history.add_acknowledgement(13, &Commit::new(3, &[(0, 3)]));
    let mut verifier = history.build_verifier();
    verifier.replay_log(13);
    let (violations, unverified_count) = verifier.finish(false);
    assert_eq!((violations.get_count(), unverified_count), (0, 1));
}
