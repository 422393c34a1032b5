use super::*;
use crate::Write;
use pavane::encode;
use proptest::{collection::vec, prelude::*};

#[derive(Clone, Debug)]
enum Operation {
    Commit {
        client: u8,
        key: u8,
        value_length: Option<usize>,
        is_transaction: bool,
    },
    Conflict {
        client: u8,
    },
    Trim {
        kept_count: u64,
    },
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let value_length = proptest::option::of(prop_oneof![0..20usize, 5_000..40_000usize]);
    prop_oneof![
        12 => (0..4u8, 0..24u8, value_length, any::<bool>()).prop_map(
            |(client, key, value_length, is_transaction)| Operation::Commit { client, key, value_length, is_transaction }
        ),
        2 => (0..4u8).prop_map(|client| Operation::Conflict { client }),
        1 => (0..40u64).prop_map(|kept_count| Operation::Trim { kept_count }),
    ]
}

fn create_commit(client: u8, request_id: u64, writes: Vec<Write>) -> Commit {
    Commit {
        client_id: vec![client].into(),
        request_id,
        conditions: Vec::new(),
        writes,
    }
}

fn apply_operation(store: &mut Store, operation: &Operation, number: u64) {
    match *operation {
        Operation::Commit {
            client,
            key,
            value_length,
            is_transaction,
        } => {
            let write = Write {
                key: vec![key].into(),
                value: value_length.map(|length| vec![key; length].into()),
            };
            let location = if is_transaction {
                Location::Position(number)
            } else {
                Location::Index(number)
            };
            let commit = &create_commit(client, number, vec![write]);
            let append = Append {
                commit,
                write_indices: &[],
                version: number,
                location,
                is_recorded: true,
            };
            store.append_commit(append, |_| ());
        }
        Operation::Conflict { client } => {
            store.record_conflict(&create_commit(client, number, Vec::new()))
        }
        Operation::Trim { kept_count } => {
            let start = number.saturating_sub(kept_count);
            store.trim_history(start, start);
        }
    }
    store.expire_outcomes(9);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn replay_from_a_checkpoint_pass_rebuilds_the_store(
        before in vec(generate_operation(), 0..80),
        during in vec(generate_operation(), 0..80),
        byte_limit in prop_oneof![Just(1), 1..100_000usize],
    ) {
        let (mut leader, mut follower, mut rebuilt) = (Store::default(), Store::default(), Store::default());
        let mut numbers = 1..;
        let mut run_operation = |leader: &mut Store, operation| {
            apply_operation(leader, operation, numbers.next().unwrap());
            let mut changes = Vec::new();
            leader.take_changes(&mut changes, None);
            follower.apply_changes(&changes, None).unwrap();
            changes
        };
        for operation in &before {
            run_operation(&mut leader, operation);
        }

        rebuilt.begin_rebuild();
        let (mut operations, mut cursor, mut is_complete) = (during.iter(), Vec::new(), false);
        while !is_complete || operations.len() > 0 {
            if let Some(operation) = operations.next() {
                rebuilt.apply_changes(&run_operation(&mut leader, operation), None).unwrap();
            }
            if !is_complete {
                let mut chunk = Vec::new();
                is_complete = leader.write_chunk(&mut cursor, byte_limit, &mut chunk);
                rebuilt.apply_chunk(&chunk).unwrap();
            }
        }

        let expected = encode(&leader);
        prop_assert!(encode(&follower) == expected);
        prop_assert!(encode(&rebuilt) == expected);
        prop_assert!(encode(&decode::<Store>(&expected).unwrap()) == expected);
    }
}

proptest! {
    #[test]
    fn requests_in_any_order_are_recorded_or_expired_but_never_new(
        requests in vec((0..3u8, 0..40u64), 0..120),
        window in 1..30usize,
    ) {
        let (mut store, mut recorded) = (Store::default(), Vec::new());
        for (client, request_id) in requests {
            let commit = create_commit(client, request_id, Vec::new());
            let (forgotten, latest) = recorded.split_at(recorded.len().saturating_sub(window));
            let is_overtaken = forgotten.iter().any(|&(other, other_id)| other == client && other_id > request_id);
            match store.get_request_status(&commit) {
                RequestStatus::New => {
                    prop_assert!(!recorded.contains(&(client, request_id)));
                    store.record_conflict(&commit);
                    store.expire_outcomes(window as u64);
                    recorded.push((client, request_id));
                }
                RequestStatus::Expired => prop_assert!(is_overtaken && !latest.contains(&(client, request_id))),
                _ => prop_assert!(recorded.contains(&(client, request_id))),
            }
        }
    }
}
