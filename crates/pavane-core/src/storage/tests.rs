//! A replay from any retained position must rebuild every durable type, while it keeps changing.

use super::{DurableFields, Storage};
use crate::settings::Settings;
use crate::{Cell, Changeable, Durable, Logged, Mode, Parameters, Sequence, SpillSequence, Table};
use borsh::{BorshDeserialize, BorshSerialize};
use proptest::prelude::*;

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
struct Sum(u64);

impl Changeable for Sum {
    type Change = u8;

    fn apply_change(&mut self, change: u8) {
        self.0 = self.0.wrapping_mul(31).wrapping_add(change.into());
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
}

impl Fields {
    fn new() -> Self {
        Self {
            sum: Some(Logged::default()),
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
    }

    fn reset_fields(&mut self) {
        *self = Self {
            sum: self.sum.as_ref().map(|_| Logged::default()),
            ..Self::default()
        };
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

    #[test]
    fn arbitrary_records_never_panic(sections in prop::collection::vec(0..6u8, 0..64)) {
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
        .apply_record(&mut Fields::new(), &create_settings(), &[2], 0, None)
        .unwrap_err();
    assert_eq!(
        error.to_string(),
        "stored record has format version 2, expected 1"
    );
}
