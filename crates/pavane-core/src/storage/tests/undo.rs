//! A leader that undoes its uncommitted records must equal a follower that has applied the others.

use super::*;
use std::collections::VecDeque;

struct Replica {
    storage: Storage,
    fields: Fields,
}

impl Replica {
    fn new(is_phased: bool) -> Self {
        let mut fields = Fields::new();
        fields.phased = is_phased.then(PhasedMap::default);
        let storage = Storage::default();
        Self { storage, fields }
    }

    fn write_record(&mut self) -> (Vec<u8>, crate::storage::Markers) {
        let (settings, mut record) = (create_settings(), Vec::new());
        let markers =
            (self.storage).write_record(&mut self.fields, &settings, &mut record, None, 0);
        (record, markers)
    }

    fn apply_record(&mut self, record: &[u8], position: u64) {
        (self.storage)
            .apply_record(&mut self.fields, &create_settings(), record, position, None)
            .unwrap();
    }

    /// Encodes the fields, and all that decides the next record and the compaction of the log.
    fn encode_state(&mut self) -> (Vec<u8>, Vec<u8>) {
        let storage = &self.storage;
        let progress = (storage.coverage, &storage.pass, storage.phase);
        let byte_counts = (storage.logged_bytes, storage.pass_bytes);
        let positions = (storage.checkpoint_position, &storage.phased_positions);
        (
            self.fields.encode_fields(),
            crate::encode(&(progress, byte_counts, positions, &storage.staged_sections)),
        )
    }
}

/// The operations of each batch of a term, and the number of records that are committed after it.
type Batches = Vec<(Vec<(u8, u8)>, usize)>;

fn generate_batches() -> impl Strategy<Value = Batches> {
    let operations = prop::collection::vec((0..19u8, any::<u8>()), 0..8);
    prop::collection::vec((operations, 0..3usize), 1..25)
}

proptest! {
    #[test]
    fn undo_of_uncommitted_records_equals_a_replay_of_the_committed_ones(
        terms in prop::collection::vec((generate_batches(), 0..3usize), 1..12),
        is_phased: bool,
        is_checked: bool,
    ) {
        let (mut leader, mut follower) = (Replica::new(is_phased), Replica::new(is_phased));
        let mut positions = 0..;
        for (mut batches, inherited_count) in terms {
            leader.storage.begin_undo_log(&mut leader.fields, is_checked);
            let (mut window, (pending_operations, _)) = (VecDeque::new(), batches.pop().unwrap());
            for (operations, commit_count) in batches {
                operations.into_iter().for_each(|operation| leader.fields.apply_operation(operation));
                window.push_back(leader.write_record());
                for ((record, markers), position) in window.drain(..commit_count.min(window.len())).zip(&mut positions) {
                    leader.storage.confirm_record(markers, position);
                    leader.storage.drop_undo_record();
                    follower.apply_record(&record, position);
                }
            }
            pending_operations.into_iter().for_each(|operation| leader.fields.apply_operation(operation));
            prop_assert!(leader.storage.undo_uncommitted_changes(&mut leader.fields));
            prop_assert!(!leader.fields.has_changes());
            prop_assert_eq!(leader.encode_state(), follower.encode_state());
            // The next leader commits some of the undone records.
            for ((record, _), position) in window.iter().take(inherited_count).zip(&mut positions) {
                leader.apply_record(record, position);
                follower.apply_record(record, position);
            }
            prop_assert_eq!(leader.encode_state(), follower.encode_state());
        }
    }
}

#[test]
fn undo_reverts_a_small_value_across_several_snapshots() {
    let mut leader = Replica::new(false);
    leader.storage.begin_undo_log(&mut leader.fields, false);
    let mut expected = Vec::new();
    for (position, argument) in (0..4000).zip((0..251).cycle()) {
        leader.fields.apply_operation((0, argument));
        leader.fields.apply_operation((16, argument));
        leader.write_record();
        if position < 1000 {
            leader.storage.drop_undo_record();
            expected = leader.fields.encode_fields();
        }
    }
    assert!(leader.storage.undo_uncommitted_changes(&mut leader.fields));
    assert_eq!(leader.fields.encode_fields(), expected);
}

#[test]
fn a_change_that_cannot_be_undone_requires_a_rebuild() {
    for (is_committed, expected) in [(false, false), (true, true)] {
        let mut leader = Replica::new(true);
        leader.storage.begin_undo_log(&mut leader.fields, false);
        (0..=super::MAX_UNDO_COUNT).for_each(|_| leader.fields.apply_operation((17, 200)));
        leader.write_record();
        if is_committed {
            leader.storage.drop_undo_record();
        }
        assert_eq!(
            leader.storage.undo_uncommitted_changes(&mut leader.fields),
            expected
        );
    }
}
