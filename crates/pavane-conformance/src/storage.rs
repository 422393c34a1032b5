//! A durable field of each type, and every way to change one.

use pavane::prelude::*;
use std::mem::{replace, swap, take};

/// The sum of its changes.
#[pavane::data]
#[derive(Default)]
pub struct Sum(u32);

impl Changeable for Sum {
    type Change = u32;

    fn apply_change(&mut self, change: u32) {
        self.0 = self.0.wrapping_add(change);
    }
}

choreography! {
    protocol Storages;

    /// A durable field of each type, and a second one to swap it with.
    role Storage[] {
        /// The cell that operations change.
        durable cell: Cell<u32>,
        /// The other operand of a swap.
        durable other_cell: Cell<u32>,
        /// The table that operations change.
        durable table: Table<u32, u32>,
        /// The other operand of a swap.
        durable other_table: Table<u32, u32>,
        /// The sequence that operations change.
        durable sequence: Sequence<u32>,
        /// The other operand of a swap.
        durable other_sequence: Sequence<u32>,
        /// A sequence whose payloads are read from the disk.
        durable payloads: SpillSequence<()>,
        /// A value with logical changes.
        durable sum: Logged<Sum>,
    }
}

impl Storage {
    /// Applies the operation at `index`, which is below `extension::OPERATION_COUNT`.
    pub fn apply_operation(&mut self, index: u32, value: u32) {
        let (key, range) = (value % 3, self.sequence.get_range());
        match index {
            0 => {
                self.cell.set(value);
                self.table.insert(key, value);
                self.sequence.push(value);
                self.sum.apply_change(value);
                self.payloads.push((), pavane::encode(&value).into());
            }
            1 => *self.cell ^= value,
            2 => _ = take(&mut self.cell),
            3 => swap(&mut self.cell, &mut self.other_cell),
            4 => _ = self.table.remove(&key),
            5 => _ = self.table.update(&key, |stored| *stored ^= value),
            6 => self.table.retain(|&other, _| other == key),
            7 => _ = take(&mut self.table),
            8 => swap(&mut self.table, &mut self.other_table),
            9 => self.other_table = replace(&mut self.table, self.other_table.clone()),
            10 => self.sequence.truncate(range.start.midpoint(range.end)),
            11 => self.sequence.drop_prefix(range.end.min(range.start + 1)),
            12 => {
                self.sequence.reset(range.end + 1);
                self.payloads.drop_prefix(self.payloads.get_range().end);
            }
            13 => _ = take(&mut self.sequence),
            14 => swap(&mut self.sequence, &mut self.other_sequence),
            15 => _ = (take(&mut self.sum), take(&mut self.payloads)),
            _ => panic!("there is no operation at index {index}"),
        }
    }

    /// Returns the first payload, or 0.
    pub fn read_first_payload(&self, context: &Context) -> u32 {
        let payload = self
            .payloads
            .read_payload(self.payloads.get_range().start, context);
        payload.map_or(0, |bytes| {
            pavane::decode(&bytes).expect("a payload is a u32")
        })
    }

    /// Returns the contents of every field as text, without the payloads.
    pub fn describe_contents(&self) -> String {
        let cells = [*self.cell, *self.other_cell, self.sum.0];
        let tables = [&self.table, &self.other_table].map(|table| Vec::from_iter(table.iter()));
        let sequences = [&self.sequence, &self.other_sequence].map(|sequence| {
            let start = sequence.get_range().start;
            (start, Vec::from_iter(sequence.iter_from(start)))
        });
        format!(
            "{cells:?} {tables:?} {sequences:?} {:?}",
            self.payloads.get_range()
        )
    }
}
