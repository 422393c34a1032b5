//! A leader that undoes its uncommitted batches must equal a follower that has applied the others.

use super::*;
use std::collections::VecDeque;

/// Returns the undo and the changes of the pending batch.
fn take_batch(store: &mut Store) -> (Vec<u8>, Vec<u8>) {
    let (undo, mut changes) = (store.take_undo(), Vec::new());
    store.take_changes(&mut changes, None);
    (undo, changes)
}

/// Runs `change` on `store`, and undoes it.
pub fn assert_reversible(store: &mut Store, change: impl FnOnce(&mut Store)) {
    take_batch(store);
    let expected = encode(store);
    store.set_undo_recording(true);
    change(store);
    assert!(encode(store) != expected, "`change` has changed nothing");
    let (undo, _) = take_batch(store);
    store.set_undo_recording(false);
    store.apply_undo(&undo).unwrap();
    assert!(encode(store) == expected);
}

/// Also compares what the encoding omits: the index of the outcomes, and the counters.
fn assert_equal_stores(actual: &Store, expected: &Store, requests: &[RequestKey]) {
    assert!(encode(actual) == encode(expected));
    // The counts of a table omit the writes that a replay has queued.
    let [actual, expected] = &[actual, expected].map(|store| {
        let mut store = store.clone();
        while store.has_deferred_work() {
            store.run_deferred_work(Default::default(), true);
        }
        store
    });
    assert!(encode(actual) == encode(expected));
    let [actual, expected] = [actual, expected].map(|store| {
        let queue = &store.contents.outcomes.queue;
        (
            Vec::from_iter(requests.iter().map(|&key| queue.find_outcome(key))),
            queue.find_first_single(),
            store.count_keys(),
            store.get_item_bytes(),
        )
    });
    assert_eq!(actual, expected);
}

#[test]
fn each_step_of_a_long_trim_has_a_short_undo_record() {
    let (mut store, end) = (Store::default(), 16_000);
    for number in 0..end + 1 {
        store.contents.singles.push(number, &[0; 1000]);
        store.contents.transactions.push(number, &[0; 1000]);
    }
    store.set_undo_recording(true);
    while store.get_history_start() < end {
        store.continue_trim(end, end);
        let undo_bytes = take_batch(&mut store).0.len();
        assert!(undo_bytes < 1 << 20, "{undo_bytes}");
    }
    for history in [&store.contents.singles, &store.contents.transactions] {
        assert!(history.iter_from(0).map(|pair| pair.0).eq([end]));
    }
}

proptest! {
    #[test]
    fn undo_of_uncommitted_batches_equals_a_replay_of_the_committed_ones(
        terms in vec((vec((vec(generate_operation(), 0..15), 0..PHASE_COUNT), 1..6), 0..5usize), 1..6),
    ) {
        let (mut leader, mut follower) = (Store::default(), Store::default());
        let (mut committed_number, mut requests) = (0, Vec::new());
        for (batches, uncommitted_count) in terms {
            leader.set_undo_recording(true);
            // The next term uses the indices and versions of the undone batches again.
            let (mut number, mut window) = (committed_number, VecDeque::new());
            for (operations, phase) in batches {
                leader.set_phase(phase);
                for operation in &operations {
                    number += 1;
                    apply_operation(&mut leader, operation, number);
                    let queue = &leader.contents.outcomes.queue;
                    requests.extend(queue.get_range().next_back().map(|index| queue.get_outcome(index).key));
                }
                window.push_back((take_batch(&mut leader), phase, number));
                if window.len() > uncommitted_count {
                    let ((_, changes), phase, number) = window.pop_front().unwrap();
                    follower.set_phase(phase);
                    follower.apply_changes(&changes, None).unwrap();
                    committed_number = number;
                }
            }
            leader.set_undo_recording(false);
            for ((undo, _), ..) in window.iter().rev() {
                leader.apply_undo(undo).unwrap();
            }
            leader.set_phase(follower.contents.phase);
            assert_equal_stores(&leader, &follower, &requests);
        }
    }
}

#[test]
fn undo_restores_the_floors_and_the_filter_of_forgotten_clients() {
    let add_clients = |store: &mut Store, numbers: Range<u64>| {
        for number in numbers {
            let request = Commit {
                client_id: (number % 7000).to_string().into(),
                ..create_commit(0, number, Vec::new())
            };
            record_conflict(store, &request, LIMITS);
        }
    };
    let mut store = Store::default();
    for start in (0..12_000).step_by(3000) {
        assert_reversible(&mut store, |store| add_clients(store, start..start + 5000));
        add_clients(&mut store, start..start + 3000);
    }
    assert!(store.contents.outcomes.forgotten.filter.len() > 2000);
}
