//! A replay from any retained position must rebuild every durable type, while it keeps changing.

mod undo;

use super::{DurableFields, Storage};
use crate::settings::Settings;
use crate::{
    Cell, Changeable, Durable, Logged, Mode, PHASE_COUNT, Parameters, Sequence, SpillSequence,
    Table, UndoMethod, decode, encode_into,
};
use borsh::{BorshDeserialize, BorshSerialize};
use proptest::prelude::*;
use std::{collections::BTreeMap, io};

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
struct Sum(u64);

impl Changeable for Sum {
    type Change = u8;

    fn apply_change(&mut self, change: u8) {
        self.0 = self.0.wrapping_mul(31).wrapping_add(change.into());
    }
}

/// A phased map. Each chunk visits four keys.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
struct PhasedMap {
    /// The value of each key, and the phase of its last change.
    entries: BTreeMap<u8, (u8, u8)>,
    phase: u8,
    changes: Vec<u8>,
    /// The entry that each pending change has replaced.
    #[borsh(skip)]
    undo: Vec<(u8, Option<(u8, u8)>)>,
    identity: crate::ValueIdentity,
}

const MAX_UNDO_COUNT: usize = 1000;

impl PhasedMap {
    /// The value 0 removes the key.
    fn set_value(&mut self, key: u8, value: u8) {
        self.undo.push((key, self.entries.get(&key).copied()));
        self.apply_changes(&[key, value], None).unwrap();
        self.changes.extend([key, value]);
    }

    fn get_due_phase(&self) -> u8 {
        (self.phase + 1) % PHASE_COUNT
    }
}

impl Durable for PhasedMap {
    fn get_identity(&mut self) -> &mut crate::ValueIdentity {
        &mut self.identity
    }

    fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    fn take_changes(&mut self, output: &mut Vec<u8>, _: Option<u64>) {
        output.append(&mut self.changes);
    }

    fn apply_changes(&mut self, changes: &[u8], _: Option<u64>) -> io::Result<()> {
        for &[key, value] in changes.as_chunks().0 {
            match value {
                0 => self.entries.remove(&key),
                _ => self.entries.insert(key, (value, self.phase)),
            };
        }
        Ok(())
    }

    fn write_chunk(&self, cursor: &mut Vec<u8>, _: usize, output: &mut Vec<u8>) -> bool {
        let mut entries = self.entries.range(cursor.pop().unwrap_or(0)..);
        let visited = entries.by_ref().take(4);
        let due = Vec::from_iter(visited.filter(|(_, entry)| entry.1 == self.get_due_phase()));
        encode_into(&due, output);
        cursor.extend(entries.next().map(|(key, _)| key));
        cursor.is_empty()
    }

    fn apply_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.entries.extend(decode::<Vec<(u8, (u8, u8))>>(chunk)?);
        Ok(())
    }

    fn get_undo_method(&self) -> UndoMethod {
        UndoMethod::Inverse
    }

    fn can_undo_changes(&self) -> bool {
        self.undo.len() <= MAX_UNDO_COUNT
    }

    fn take_undo(&mut self) -> Vec<u8> {
        crate::encode(&std::mem::take(&mut self.undo))
    }

    fn apply_undo(&mut self, undo: &[u8]) -> io::Result<()> {
        for (key, entry) in decode::<Vec<(u8, Option<_>)>>(undo)?.into_iter().rev() {
            self.entries.remove(&key);
            self.entries.extend(entry.map(|entry| (key, entry)));
        }
        Ok(())
    }

    fn get_phased_bytes(&self) -> Option<u64> {
        Some(2 * self.entries.len() as u64)
    }

    fn set_phase(&mut self, phase: u8) {
        self.phase = phase;
    }
}

#[derive(Default)]
struct Fields {
    cell: Cell<u8>,
    table: Table<u8, u8>,
    sequence: Sequence<u8>,
    spilled: SpillSequence<u8>,
    /// `None` in a build that lacks the field.
    sum: Option<Logged<Sum>>,
    phased: Option<PhasedMap>,
}

impl Fields {
    fn new() -> Self {
        Self {
            sum: Some(Logged::default()),
            ..Self::default()
        }
    }

    /// Returns the fields of the same build on an empty disk.
    fn create_empty(&self) -> Self {
        Self {
            sum: self.sum.as_ref().map(|_| Logged::default()),
            phased: self.phased.as_ref().map(|_| PhasedMap::default()),
            ..Self::default()
        }
    }

    fn encode_fields(&mut self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.visit_durable(&mut |_, field| field.encode_value(&mut bytes));
        bytes
    }

    fn apply_operation(&mut self, (kind, argument): (u8, u8)) {
        let index = self.sequence.get_range().start + u64::from(argument % 8);
        match kind {
            0 => self.cell.set(argument),
            1..=3 => _ = self.table.insert(argument % 16, argument),
            4 => _ = self.table.remove(&(argument % 16)),
            5 => self.table.retain(|key, _| key % 5 != argument % 5),
            6..=11 => {
                self.sequence.push(argument);
                self.spilled.push(argument, vec![argument; 3].into());
            }
            12 => {
                self.sequence.truncate(index);
                self.spilled.truncate(index);
            }
            13 => {
                self.sequence.drop_prefix(index);
                self.spilled.drop_prefix(index);
            }
            14 if argument < 64 => {
                self.sequence.reset(argument.into());
                self.spilled.reset(argument.into());
            }
            17.. => {
                (self.phased.iter_mut()).for_each(|map| map.set_value(argument % 12, argument / 64))
            }
            _ => self
                .sum
                .iter_mut()
                .for_each(|sum| sum.apply_change(argument)),
        }
    }
}

impl DurableFields for Fields {
    fn visit_durable(&mut self, visit: &mut dyn FnMut(&'static str, &mut dyn Durable)) {
        visit("R.cell", &mut self.cell);
        visit("R.table", &mut self.table);
        visit("R.sequence", &mut self.sequence);
        visit("R.spilled", &mut self.spilled);
        self.sum.iter_mut().for_each(|sum| visit("R.sum", sum));
        self.phased
            .iter_mut()
            .for_each(|map| visit("R.phased", map));
    }

    fn reset_fields(&mut self) {
        *self = self.create_empty();
    }
}

fn create_settings() -> Settings {
    let settings = Settings::new(&Parameters::default(), Mode::Production);
    Settings {
        checkpoint_bytes: 60,
        checkpoint_chunk_bytes: 5,
        checkpoint_ratio: 0,
        ..settings
    }
}

#[derive(Default)]
struct Writer {
    storage: Storage,
    records: Vec<Vec<u8>>,
}

impl Writer {
    fn write_record(&mut self, fields: &mut Fields) {
        let mut record = Vec::new();
        let markers = self
            .storage
            .write_record(fields, &create_settings(), &mut record, None, 0);
        self.storage
            .confirm_record(markers, self.records.len() as u64);
        self.records.push(record);
    }

    fn get_checkpoint_position(&self) -> usize {
        self.storage
            .get_checkpoint_position()
            .expect("the first record is a checkpoint") as usize
    }

    fn replay_records(&self, start: usize, fields: &mut Fields) -> std::io::Result<Storage> {
        let mut storage = Storage::default();
        for (position, record) in self.records.iter().enumerate().skip(start) {
            storage.apply_record(fields, &create_settings(), record, position as u64, None)?;
        }
        Ok(storage)
    }
}

proptest! {
    #[test]
    fn replay_from_any_retained_position_rebuilds_the_fields(
        batches in prop::collection::vec((prop::collection::vec((0..17u8, any::<u8>()), 0..6), 0..12u8), 1..60),
    ) {
        let (mut writer, mut fields) = (Writer::default(), Fields::new());
        for (operations, failover_draw) in batches {
            operations.into_iter().for_each(|operation| fields.apply_operation(operation));
            writer.write_record(&mut fields);
            for start in 0..=writer.get_checkpoint_position() {
                let mut rebuilt = Fields::new();
                let storage = writer.replay_records(start, &mut rebuilt)?;
                prop_assert!(storage.is_whole());
                prop_assert_eq!(storage.get_checkpoint_position(), writer.storage.get_checkpoint_position());
                prop_assert_eq!(rebuilt.encode_fields(), fields.encode_fields());
            }
            if failover_draw == 0 {
                fields = Fields::new();
                writer.storage = writer.replay_records(writer.get_checkpoint_position(), &mut fields)?;
            }
        }
    }

    /// The map is added by an upgrade, after whole passes.
    #[test]
    fn replay_of_phased_passes_rebuilds_the_fields_and_their_phases(
        batches in prop::collection::vec((prop::collection::vec((0..19u8, any::<u8>()), 0..3), 0..40u8), 300),
        start_draw in any::<prop::sample::Index>(),
    ) {
        let mut fields = Fields::new();
        let mut writer = write_whole_pass(&mut fields);
        let upgrade_position = writer.records.len();
        fields.phased = Some(PhasedMap::default());
        for (operations, failover_draw) in batches {
            operations.into_iter().for_each(|operation| fields.apply_operation(operation));
            writer.write_record(&mut fields);
            let position = writer.get_checkpoint_position();
            if failover_draw < 4 {
                let mut rebuilt = fields.create_empty();
                let start = if failover_draw % 2 == 0 { position } else { start_draw.index(position + 1) };
                let storage = writer.replay_records(start, &mut rebuilt)?;
                prop_assert!(storage.is_whole());
                prop_assert_eq!(storage.get_checkpoint_position(), Some(position as u64));
                prop_assert_eq!(rebuilt.encode_fields(), fields.encode_fields());
                if failover_draw == 0 {
                    (fields, writer.storage) = (rebuilt, storage);
                }
            }
        }
        let position = writer.get_checkpoint_position();
        prop_assert!(position > upgrade_position, "the log was never compacted");
        prop_assert!(!writer.replay_records(position + 1, &mut fields.create_empty())?.is_whole());
    }

    #[test]
    fn arbitrary_records_never_panic(sections in prop::collection::vec(0..7u8, 0..64)) {
        let record = [&[super::FORMAT_VERSION][..], &sections].concat();
        let result = Storage::default().apply_record(&mut Fields::new(), &create_settings(), &record, 0, None);
        prop_assert!(result.is_ok() || !sections.is_empty());
    }
}

/// Writes until a pass that spans several records is complete.
fn write_whole_pass(fields: &mut Fields) -> Writer {
    let mut writer = Writer::default();
    for argument in 0.. {
        [1, 6, 16]
            .into_iter()
            .for_each(|kind| fields.apply_operation((kind, argument)));
        writer.write_record(fields);
        if writer.get_checkpoint_position() > 2 {
            break;
        }
    }
    writer
}

#[test]
fn replay_that_starts_after_the_checkpoint_is_not_whole() {
    let writer = write_whole_pass(&mut Fields::new());
    let storage = writer.replay_records(writer.get_checkpoint_position() + 1, &mut Fields::new());
    assert!(!storage.unwrap().is_whole());
}

#[test]
fn field_added_after_a_pass_keeps_its_changes() {
    let mut writer = write_whole_pass(&mut Fields::default());
    let mut fields = Fields::new();
    writer.storage = writer
        .replay_records(writer.get_checkpoint_position(), &mut fields)
        .unwrap();
    fields.apply_operation((16, 7));
    writer.write_record(&mut fields);
    let mut rebuilt = Fields::new();
    writer
        .replay_records(writer.get_checkpoint_position(), &mut rebuilt)
        .unwrap();
    assert_eq!(rebuilt.sum.unwrap().0, 7);
}

#[test]
fn stored_field_that_the_build_lacks_is_refused_by_name() {
    let writer = write_whole_pass(&mut Fields::new());
    let error = writer
        .replay_records(0, &mut Fields::default())
        .unwrap_err();
    assert!(error.to_string().contains("`R.sum`"), "{error}");
}

#[test]
fn record_of_a_later_format_is_refused() {
    let error = Storage::default()
        .apply_record(&mut Fields::new(), &create_settings(), &[8], 0, None)
        .unwrap_err();
    assert_eq!(
        error.to_string(),
        "stored record has format version 8, expected 1 to 7"
    );
}

#[test]
fn log_is_compacted_although_each_record_has_a_new_writer() {
    for is_phased in [false, true] {
        let mut fields = Fields::new();
        fields.phased = is_phased.then(PhasedMap::default);
        let mut writer = Writer::default();
        writer.write_record(&mut fields);
        for argument in (0..=u8::MAX).cycle().take(500) {
            let expected = fields.encode_fields();
            fields = fields.create_empty();
            let position = writer.get_checkpoint_position();
            writer.storage = writer.replay_records(position, &mut fields).unwrap();
            assert_eq!(fields.encode_fields(), expected);
            fields.apply_operation((1, argument));
            fields.apply_operation((17, argument));
            writer.write_record(&mut fields);
        }
        assert!(writer.get_checkpoint_position() > 100);
    }
}

#[test]
fn former_writer_agrees_on_the_checkpoint_when_its_successor_ends_its_pass() {
    for period in 1..20 {
        let mut nodes = [(); 2].map(|()| (Storage::default(), Fields::new()));
        (nodes.iter_mut()).for_each(|node| node.1.phased = Some(PhasedMap::default()));
        let settings = &create_settings();
        for position in 0..300 {
            let [(leader, leader_fields), (follower, follower_fields)] = &mut nodes;
            leader_fields.apply_operation((1, position as u8));
            leader_fields.apply_operation((17, position as u8));
            let mut record = Vec::new();
            let markers = leader.write_record(leader_fields, settings, &mut record, None, 0);
            leader.confirm_record(markers, position);
            (follower.apply_record(follower_fields, settings, &record, position, None)).unwrap();
            assert_eq!(follower.checkpoint_position, leader.checkpoint_position);
            assert_eq!(
                follower_fields.encode_fields(),
                leader_fields.encode_fields()
            );
            nodes.rotate_left(usize::from(position % period == 0));
        }
    }
}
