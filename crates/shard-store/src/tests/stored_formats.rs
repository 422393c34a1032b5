//! The values and boundaries on which stored data depends.

use super::*;
use crate::forgotten::LegacyFloors;
use crate::legacy_outcomes::LegacyOutcome;
use crate::outcomes::hash_client_id;
use crate::record::{read_integer, write_integer};

/// The tag of a client in a checkpoint of version 0.2.0.
const CLASSIFIED_CLIENT_TAG: u8 = 6;

fn is_expired(store: &Store, client: u8, request_id: u64) -> bool {
    get_status(store, &create_commit(client, request_id, Vec::new())) == RequestStatus::Expired
}

#[test]
fn integers_around_each_power_of_two_survive_their_encoding() {
    for value in (0..u64::BITS).flat_map(|shift| [(1 << shift) - 1, 1 << shift]) {
        let mut bytes = Vec::new();
        write_integer(value, &mut bytes);
        let mut input = &bytes[..];
        assert_eq!((read_integer(&mut input).unwrap(), input.len()), (value, 0));
    }
}

#[test]
fn a_content_hash_keeps_its_stored_value_and_ignores_overwritten_writes() {
    let hash_values = |values: &[&str]| {
        let writes = values.iter().map(|&value| Write {
            key: "key".into(),
            value: Some(value.into()),
        });
        create_commit(0, 1, writes.collect()).hash_content()
    };
    assert_eq!(hash_values(&["new"]), 108_287_764_347_569);
    assert_eq!(hash_values(&["old", "new"]), hash_values(&["new"]));
}

#[test]
fn a_floor_of_version_0_2_0_covers_the_lower_ids_that_its_client_can_have_used() {
    for has_counter_id in [false, true] {
        let floor = LegacyOutcome {
            request_id: MICROSECONDS,
            location: None,
            version: 0,
        };
        let record = (
            ClientId::from(vec![7]),
            [0u64; 2],
            Some(floor),
            has_counter_id,
        );
        let mut store = Store::default();
        store
            .apply_chunk(&encode(&(CLASSIFIED_CLIENT_TAG, 0u32, record)))
            .unwrap();
        store.migrate_outcomes();
        let request_ids = [5, 1 << 45, MICROSECONDS - 1, MICROSECONDS + 1, 1 << 55];
        assert_eq!(
            request_ids.map(|request_id| is_expired(&store, 7, request_id)),
            [has_counter_id, has_counter_id, true, false, false]
        );
    }
}

#[test]
fn a_client_that_version_0_2_0_evicted_stays_refused() {
    let floors = LegacyFloors {
        timestamp: 0,
        counter: 5,
    };
    let eviction = decode(&encode(&(vec![0u32], vec![hash_client_id(&[7])], floors))).unwrap();
    let mut store = Store::default();
    let Contents {
        legacy_outcomes,
        outcomes,
        ..
    } = &mut store.contents;
    legacy_outcomes.apply_eviction(eviction, outcomes);
    assert!(is_expired(&store, 7, 5));
    assert!(!is_expired(&store, 7, 6) && !is_expired(&store, 8, 5));
}

#[test]
fn a_rebuild_keeps_the_index_of_an_empty_queue_of_outcomes() {
    let (mut store, mut rebuilt) = (Store::default(), Store::default());
    record_conflict(&mut store, &create_commit(0, 1, Vec::new()), LIMITS);
    store.contents.outcomes.drop_prefix(1, |_| ());
    rebuilt.begin_rebuild();
    for phase in 0..PHASE_COUNT {
        store.set_phase(phase);
        rebuilt.set_phase(phase);
        let (mut cursor, mut is_last) = (Vec::new(), false);
        while !is_last {
            let mut chunk = Vec::new();
            is_last = store.write_chunk(&mut cursor, 1 << 10, &mut chunk);
            rebuilt.apply_chunk(&chunk).unwrap();
        }
    }
    assert_eq!(rebuilt.get_outcome_range(), 1..1);
}

#[test]
fn packed_parts_keep_their_stored_form() {
    let mut changes = Vec::new();
    // More boot nonces than a batch can refer to, each used twice, and keys of both alphabets.
    for number in 0..200u64 {
        let key = match number % 3 {
            0 => format!("blocks/{:020x}", number.pow(8)),
            _ => format!("Directory {number}/file"),
        };
        let write = Write {
            key: key.as_str().into(),
            value: Some(vec![1; number as usize].into()),
        };
        let mut commit = create_commit(number as u8, u64::MAX >> (number % 64), vec![write]);
        commit.conditions = Vec::from([&key[..], "other"].map(|key| Condition {
            key: key.into(),
            version: Some(number << 40),
        }));
        let id = TransactionId {
            boot_nonce: (number % 100).wrapping_mul(0x9E37_79B9_7F4A_7C15),
            number,
            request_hash: !number,
        };
        let header = Header {
            id,
            coordinator: pavane::Member::from_node(1),
            base_cut: number,
            start_cut: number / 2,
        };
        let action = Action::Prepare(Part {
            write_indices: vec![1],
            is_home: number % 2 == 0,
            header,
            content_hash: number + 1,
        });
        pavane::encode_into(&record::Record::Prepare, &mut changes);
        parts::write_part(
            &Attempt {
                commit,
                action,
                is_retry: false,
            },
            &mut changes,
        );
    }
    let mut packed = Vec::new();
    compression::pack_changes(&changes, &mut packed);
    assert!(compression::unpack_changes(&packed[1..]).unwrap() == changes);
    assert_eq!(
        xxhash_rust::xxh3::xxh3_64(&packed),
        3_926_734_169_154_599_999
    );
}
