mod format_sample;
mod stored_formats;
mod undo;

use super::*;
use crate::{Action, Condition, Header, Part, Write};
use pavane::{PHASE_COUNT, decode, encode};
use proptest::{collection::vec, prelude::*};

const MICROSECONDS: u64 = 1_800_000_000_000_000;

const LIMITS: RetryLimits = RetryLimits {
    outcome_window: 9,
    min_outcome_count: 0,
    expired_end: 0,
    idle_client_limit: 2,
};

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
    Prepare {
        client: u8,
        key: u8,
        is_deletion: bool,
    },
    /// Commits or aborts one of the parts.
    Decide {
        rank: usize,
        is_committed: bool,
    },
    Trim {
        kept_count: u64,
    },
    /// Gives a recent single-shard commit a new version.
    Renumber {
        age: u64,
    },
    /// Takes a key and all outcomes from another store.
    Import {
        client: u8,
        key: u8,
        is_deletion: bool,
    },
}

/// Clients from this number on use timestamps.
const FIRST_TIMESTAMP_CLIENT: u8 = 10;

fn generate_client() -> impl Strategy<Value = u8> {
    prop_oneof![0..2u8, FIRST_TIMESTAMP_CLIENT..40]
}

fn create_request_id(client: u8, number: u64) -> u64 {
    number + MICROSECONDS * u64::from(client >= FIRST_TIMESTAMP_CLIENT)
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let value_length = proptest::option::of(prop_oneof![0..20usize, 5_000..40_000usize]);
    prop_oneof![
        12 => (generate_client(), 0..24u8, value_length, any::<bool>()).prop_map(
            |(client, key, value_length, is_transaction)| Operation::Commit { client, key, value_length, is_transaction }
        ),
        2 => generate_client().prop_map(|client| Operation::Conflict { client }),
        5 => (generate_client(), 0..24u8, any::<bool>())
            .prop_map(|(client, key, is_deletion)| Operation::Prepare { client, key, is_deletion }),
        4 => (0..9usize, any::<bool>()).prop_map(|(rank, is_committed)| Operation::Decide { rank, is_committed }),
        1 => (0..40u64).prop_map(|kept_count| Operation::Trim { kept_count }),
        2 => (0..40u64).prop_map(|age| Operation::Renumber { age }),
        1 => (generate_client(), 0..40u8, any::<bool>())
            .prop_map(|(client, key, is_deletion)| Operation::Import { client, key, is_deletion }),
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

fn record_conflict(store: &mut Store, commit: &Commit, limits: RetryLimits) {
    store.record_conflict(commit, commit.hash_content(), limits);
}

fn get_status(store: &Store, commit: &Commit) -> RequestStatus {
    store.get_request_status(commit, commit.hash_content())
}

fn prepare_part(store: &mut Store, commit: Commit, number: u64) -> TransactionId {
    let id = TransactionId {
        boot_nonce: number % 3,
        number,
        request_hash: !number,
    };
    let header = Header {
        id,
        coordinator: pavane::Member::from_node(1),
        base_cut: number,
        start_cut: 1,
    };
    let part = Part {
        write_indices: Vec::new(),
        is_home: commit.conditions.is_empty() || number.is_multiple_of(2),
        header,
        content_hash: commit.hash_content(),
    };
    store.prepare_part(&Attempt::new(commit, Action::Prepare(part)));
    id
}

fn create_decision(id: TransactionId, number: u64) -> Decision {
    Decision {
        id,
        position: number,
        version: number,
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
            let commit = create_commit(client, create_request_id(client, number), vec![write]);
            let append = if is_transaction {
                Append::Part(create_decision(
                    prepare_part(store, commit.clone(), number),
                    number,
                ))
            } else {
                Append::Single {
                    commit: &commit,
                    index: number,
                    version: number,
                    content_hash: Some(commit.hash_content()),
                }
            };
            store.append_commit(append, LIMITS, |_| ());
        }
        Operation::Prepare {
            client,
            key,
            is_deletion,
        } => {
            let write = Write {
                key: vec![key].into(),
                value: (!is_deletion).then(|| vec![key; 9].into()),
            };
            let mut commit = create_commit(client, create_request_id(client, number), vec![write]);
            commit.conditions = vec![
                Condition {
                    key: vec![key % 12].into(),
                    version: Some(u64::MAX - number),
                },
                Condition {
                    key: vec![key, key].into(),
                    version: None,
                },
            ];
            prepare_part(store, commit, number);
        }
        Operation::Decide { rank, is_committed } => match store.get_parts().keys().nth(rank) {
            Some(&id) if is_committed => {
                store.append_commit(Append::Part(create_decision(id, number)), LIMITS, |_| ())
            }
            Some(&id) => store.abort_part(id),
            None => {}
        },
        Operation::Conflict { client } => record_conflict(
            store,
            &create_commit(client, create_request_id(client, number), Vec::new()),
            LIMITS,
        ),
        Operation::Import {
            client,
            key,
            is_deletion,
        } => {
            let (mut source, mut delta) = (Store::default(), crate::Delta::default());
            let limits = RetryLimits {
                outcome_window: 2,
                idle_client_limit: 2,
                ..LIMITS
            };
            for client in client..client + 6 {
                source.record_conflict(
                    &create_commit(client, create_request_id(client, number), Vec::new()),
                    1,
                    limits,
                );
            }
            let (cursor, mut ages) = (&mut Default::default(), Vec::new());
            source.export_outcomes(cursor, (usize::MAX, 0), Some, &mut delta, |_| ages.push(0));
            store.remove_known_outcomes(&mut delta, &mut ages, 0);
            delta
                .shared
                .floors
                .push(crate::outcomes::RequestKey::new(&[client], number));
            delta.shared.blocks.push((key.into(), [number + 1; 8]));
            delta.items.push(crate::Item {
                key: vec![key].into(),
                value: (!is_deletion).then(|| vec![client].into()),
                version: (!is_deletion).then_some(number + 1),
            });
            store.import_delta(delta);
        }
        Operation::Renumber { age } => {
            let single = store
                .contents
                .singles
                .iter_from(number.saturating_sub(age))
                .next();
            if let Some((index, _)) = single {
                store.renumber_commit(index, number, |key| age % 4 > 0 || key.len() % 2 == 0);
            }
        }
        Operation::Trim { kept_count } => {
            let start = number.saturating_sub(kept_count);
            store.trim_history(start, start);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn replay_of_a_cycle_of_passes_rebuilds_the_store(
        before in vec(generate_operation(), 0..80),
        during in vec(generate_operation(), 0..80),
        first_phase in 0..PHASE_COUNT,
        byte_limit in prop_oneof![Just(1), 1..100_000usize],
    ) {
        let (mut leader, mut follower, mut rebuilt) = (Store::default(), Store::default(), Store::default());
        let mut numbers = 1..;
        let mut run_operation = |leader: &mut Store, operation| {
            follower.set_phase(leader.contents.phase);
            apply_operation(leader, operation, numbers.next().unwrap());
            let mut changes = Vec::new();
            leader.take_changes(&mut changes, None);
            follower.apply_changes(&changes, None).unwrap();
            changes
        };
        for (operation, phase) in before.iter().zip((0..PHASE_COUNT).cycle()) {
            leader.set_phase(phase);
            run_operation(&mut leader, operation);
        }

        rebuilt.begin_rebuild();
        let (mut operations, mut cursor, mut pass_count) = (during.iter(), Vec::new(), 0);
        while pass_count < PHASE_COUNT || operations.len() > 0 {
            leader.set_phase((first_phase + pass_count) % PHASE_COUNT);
            rebuilt.set_phase(leader.contents.phase);
            if let Some(operation) = operations.next() {
                rebuilt.apply_changes(&run_operation(&mut leader, operation), None).unwrap();
            }
            if pass_count < PHASE_COUNT {
                let mut chunk = Vec::new();
                if leader.write_chunk(&mut cursor, byte_limit, &mut chunk) {
                    cursor.clear();
                    pass_count += 1;
                }
                rebuilt.apply_chunk(&chunk).unwrap();
            }
        }

        follower.set_phase(leader.contents.phase);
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
            match get_status(&store, &commit) {
                RequestStatus::New => {
                    prop_assert!(!recorded.contains(&(client, request_id)));
                    record_conflict(&mut store, &commit, RetryLimits { outcome_window: window as u32, idle_client_limit: 3, ..LIMITS });
                    recorded.push((client, request_id));
                }
                RequestStatus::Expired => prop_assert!(is_overtaken && !latest.contains(&(client, request_id))),
                _ => prop_assert!(recorded.contains(&(client, request_id))),
            }
        }
    }
}

/// Returns the store that a pass over `store` rebuilds, and the size of its chunks. `change` runs
/// before each chunk.
fn rebuild_store(
    store: &mut Store,
    byte_limit: usize,
    mut change: impl FnMut(&mut Store),
) -> (Store, usize) {
    store.take_changes(&mut Vec::new(), None);
    let (mut rebuilt, mut cursor, mut byte_count) = (Store::default(), Vec::new(), 0);
    loop {
        let (mut changes, mut chunk) = (Vec::new(), Vec::new());
        change(store);
        store.take_changes(&mut changes, None);
        rebuilt.apply_changes(&changes, None).unwrap();
        let is_last = store.write_chunk(&mut cursor, byte_limit, &mut chunk);
        rebuilt.apply_chunk(&chunk).unwrap();
        byte_count += chunk.len();
        if is_last {
            return (rebuilt, byte_count);
        }
    }
}

#[test]
fn short_lived_clients_keep_a_bounded_number_of_records_and_never_apply_twice() {
    let limits = RetryLimits {
        outcome_window: 16,
        idle_client_limit: 32,
        ..LIMITS
    };
    // Counters, timestamps, both in one client, and clocks that are ahead or have another unit.
    let list_commits = |number: u64| {
        let request_ids = match number % 3 {
            _ if number % 7 == 1 => vec![u64::MAX],
            _ if number % 7 == 2 => vec![MICROSECONDS * 1000 + number],
            _ if number % 7 == 3 => vec![MICROSECONDS + 3_600_000_000 + number],
            0 => vec![1, 2],
            1 => vec![MICROSECONDS + number],
            _ if number < 1000 => vec![1, MICROSECONDS + number],
            _ => vec![0],
        };
        request_ids.into_iter().map(move |request_id| Commit {
            client_id: number.to_string().into(),
            ..create_commit(0, request_id, Vec::new())
        })
    };
    let mut store = Store::default();
    for commit in (0..3000).flat_map(list_commits) {
        assert_eq!(
            get_status(&store, &commit),
            RequestStatus::New,
            "{commit:?}"
        );
        record_conflict(&mut store, &commit, limits);
        assert!(store.contents.outcomes.clients.count_records() <= 32);
    }
    let (rebuilt, _) = rebuild_store(&mut store, 1 << 20, |_| ());
    for mut store in [store, rebuilt] {
        // A forgotten client returns, and its earlier requests stay refused.
        let returning = Commit {
            request_id: 3,
            ..list_commits(0).next().unwrap()
        };
        assert_eq!(get_status(&store, &returning), RequestStatus::New);
        record_conflict(&mut store, &returning, limits);
        for commit in (0..3000).flat_map(list_commits) {
            assert_ne!(
                get_status(&store, &commit),
                RequestStatus::New,
                "{commit:?}"
            );
        }
    }
}

#[test]
fn a_rebuild_during_evictions_gets_the_same_filter_of_clients() {
    let create_request = |number: u32| Commit {
        client_id: number.to_string().into(),
        ..create_commit(0, u64::from(number % 5), Vec::new())
    };
    for byte_limit in [1, 10_000, 100_000] {
        let (mut store, mut numbers) = (Store::default(), 0..);
        let mut add_clients = |store: &mut Store, count| {
            for number in numbers.by_ref().take(count) {
                record_conflict(store, &create_request(number), LIMITS);
            }
        };
        add_clients(&mut store, 8000);
        assert!(store.contents.outcomes.forgotten.filter.len() > 3000);
        let (rebuilt, _) = rebuild_store(&mut store, byte_limit, |store| add_clients(store, 200));
        assert!(encode(&rebuilt.contents.outcomes) == encode(&store.contents.outcomes));
        for request in (0..numbers.start).map(create_request) {
            assert_ne!(get_status(&rebuilt, &request), RequestStatus::New);
        }
    }
}

#[test]
fn outcomes_are_dropped_only_when_both_expired_and_beyond_the_minimum() {
    for (expired_end, min_outcome_count, expected) in
        [(0, 100, 0), (1000, 100, 1000), (4096, 3000, 1096)]
    {
        let limits = RetryLimits {
            outcome_window: 1 << 25,
            min_outcome_count,
            expired_end,
            ..LIMITS
        };
        let mut store = Store::default();
        for request_id in 0..4096 {
            record_conflict(
                &mut store,
                &create_commit(0, request_id, Vec::new()),
                limits,
            );
        }
        assert_eq!(store.get_outcome_range(), expected..4096);
    }
}

#[test]
fn a_pass_under_load_writes_little_of_the_history() {
    const KEPT_COUNT: u64 = 4000;
    const VALUE_BYTES: usize = 1000;
    let mut numbers = 1..;
    let mut commit = |store: &mut Store| {
        let number = numbers.next().unwrap();
        let operation = Operation::Commit {
            client: 0,
            key: 0,
            value_length: Some(VALUE_BYTES),
            is_transaction: false,
        };
        apply_operation(store, &operation, number);
        apply_operation(
            store,
            &Operation::Trim {
                kept_count: KEPT_COUNT,
            },
            number,
        );
    };
    let mut store = Store::default();
    (0..KEPT_COUNT).for_each(|_| commit(&mut store));
    let (rebuilt, byte_count) = rebuild_store(&mut store, VALUE_BYTES, commit);
    assert!(encode(&rebuilt) == encode(&store));
    assert!(
        byte_count < KEPT_COUNT as usize * VALUE_BYTES / 3,
        "{byte_count} bytes"
    );
}

/// The file holds what version 0.1.0 logged for the last 15 of these operations: their changes,
/// interleaved with the chunks of one pass.
#[test]
fn changes_and_chunks_of_version_0_1_0_rebuild_the_store() {
    let sections: Vec<(bool, Vec<u8>)> =
        decode(include_bytes!("fixtures/version-0.1.0.bin")).unwrap();
    let mut rebuilt = Store::default();
    for (is_chunk, bytes) in sections {
        match is_chunk {
            true => rebuilt.apply_chunk(&bytes).unwrap(),
            false => rebuilt.apply_changes(&bytes, None).unwrap(),
        }
    }

    let mut expected = Store::default();
    for number in 1..=60u64 {
        let (client, key) = (number as u8 % 5 + u8::from(number > 20), number as u8 % 11);
        let operation = match number {
            _ if number % 17 == 0 => Operation::Trim { kept_count: 25 },
            _ if number % 7 == 0 => Operation::Conflict { client },
            _ => Operation::Commit {
                client,
                key,
                value_length: (number % 13 > 0).then_some(number as usize % 6),
                is_transaction: number % 3 == 0,
            },
        };
        apply_operation(&mut expected, &operation, number);
    }
    // That version stored neither content hashes nor the order in which clients became idle.
    let take_outcomes = |store: &mut Store| {
        let Outcomes { queue, clients, .. } = std::mem::take(&mut store.contents.outcomes);
        let mut floors = Vec::from_iter(
            clients
                .list_records()
                .into_iter()
                .map(|record| record.floor),
        );
        floors.sort_by_key(|floor| floor.key.client_key);
        let outcomes = (queue.get_range().map(|index| queue.get_outcome(index))).chain(floors);
        Vec::from_iter(
            outcomes.map(|outcome| (outcome.key, outcome.get_location(), outcome.version)),
        )
    };
    undo::assert_reversible(&mut rebuilt, Store::migrate_outcomes);
    rebuilt.migrate_outcomes();
    let mut commit = create_commit(
        5,
        59,
        vec![Write {
            key: vec![4].into(),
            value: Some(vec![4; 5].into()),
        }],
    );
    assert_eq!(
        get_status(&rebuilt, &commit),
        get_status(&expected, &commit)
    );
    commit.writes[0].value = None;
    assert_eq!(get_status(&rebuilt, &commit), RequestStatus::Reused);
    assert_eq!(
        get_status(&rebuilt, &create_commit(1, 1, Vec::new())),
        RequestStatus::Expired
    );
    let migrated = take_outcomes(&mut rebuilt);
    for outcome in take_outcomes(&mut expected) {
        assert!(migrated.contains(&outcome), "{outcome:?}");
    }
    assert!(
        encode(&rebuilt) == encode(&expected),
        "{rebuilt:?} != {expected:?}"
    );
}

#[test]
fn malformed_changes_and_chunks_are_refused() {
    let create_commit = |payload: &[u8]| {
        let mut changes = Vec::new();
        record::write_commit(Location::Index(0), None, &mut changes, |output| {
            output.extend(payload)
        });
        changes
    };
    // An empty client id, a request id and a version, then a count of writes and their bytes.
    let endless_writes = [&[0, 1, 1][..], &[0xFF; 9], &[1]].concat();
    let long_key = [&[0, 1, 1, 1, 0x80, 0x80, 4][..], &[0; 1 << 16], &[1]].concat();
    for payload in [&endless_writes, &long_key] {
        let result = Store::default().apply_changes(&create_commit(payload), None);
        assert!(result.is_err());
    }
    const FILTER_TAG: u8 = 7;
    let chunk = pavane::encode(&(FILTER_TAG, u32::MAX, vec![[0_u64; 8]]));
    let error = Store::default().apply_chunk(&chunk).unwrap_err();
    assert!(error.to_string().contains("exceed the filter"), "{error}");
}

proptest! {
    #[test]
    fn compressed_changes_expand_to_the_original(operations in vec(generate_operation(), 0..40)) {
        let mut store = Store::default();
        for (operation, number) in operations.iter().zip(1..) {
            apply_operation(&mut store, operation, number * number * 1000);
        }
        let (expected, mut compressed) = (store.changes.clone(), Vec::new());
        store.take_changes(&mut compressed, None);
        prop_assert!(compression::unpack_changes(&compressed[1..]).unwrap() == expected);
    }

    #[test]
    fn arbitrary_compressed_changes_never_panic(bytes in vec(prop_oneof![0..9u8, any::<u8>()], 0..80)) {
        let result = compression::expand_legacy_changes(&bytes);
        prop_assert!(result.is_ok() || !bytes.is_empty());
        for stream_bytes in 0..=bytes.len() as u32 {
            let result = compression::unpack_changes(&[&bytes[..], &stream_bytes.to_le_bytes()].concat());
            prop_assert!(result.is_err() || stream_bytes > 0);
        }
    }
}

#[test]
fn a_batched_put_logs_little_beyond_its_value() {
    let mut store = Store::default();
    for number in 1_000_000..1_000_030 {
        let write = Write {
            key: format!("directory/{:08}", number * 7_654_321 % 10_000_000).into(),
            value: Some(vec![1; 256].into()),
        };
        let commit = Commit {
            client_id: format!("application-{:05}", number * 4321 % 10_000).into(),
            ..create_commit(0, number % 50, vec![write])
        };
        let append = Append::Single {
            commit: &commit,
            index: number,
            version: number,
            content_hash: Some(commit.hash_content()),
        };
        store.append_commit(
            append,
            RetryLimits {
                outcome_window: 1 << 20,
                ..LIMITS
            },
            |_| (),
        );
    }
    let mut changes = Vec::new();
    store.take_changes(&mut changes, None);
    assert!(changes.len() <= 30 * (256 + 18), "{} bytes", changes.len());
}
