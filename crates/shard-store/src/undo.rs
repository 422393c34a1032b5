//! What a leader records of the contents that its changes replace, so that it can revert a batch.
//!
//! An append to a history or to the queue of outcomes records nothing: a batch notes where they ended.

use crate::clients::ClientRecord;
use crate::forgotten::{InsertionUndo, SharedFloorsUndo};
use crate::outcomes::{ClientKey, RecordedOutcome, RequestKey};
use crate::parts::read_part;
use crate::record::Record;
use crate::renumbering::Renumbering;
use crate::{Contents, Entry, History};
use borsh::{BorshDeserialize, BorshSerialize};
use global_order::TransactionId;
use pavane::{decode, encode_into, read_slice};
use std::io;

/// The most that one batch copies. A short commit can replace gigabytes, and only a rebuild then reverts it.
pub const MAX_UNDO_BYTES: usize = 32 << 20;

/// The first byte of an item. Its last four are its length, so items can be read from the newest.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Item {
    /// Followed by the ends of the singles, the transactions and the outcomes before the batch.
    Ends,
    /// Followed by the phase of a replaced entry, and that entry, which may be an absent one.
    Entry,
    /// Followed by a removed part.
    RemovedPart,
    /// Followed by the id of an added part.
    AddedPart,
    /// Followed by the earlier start of the singles, and their dropped segments from the newest.
    Singles,
    /// The same for the transactions.
    Transactions,
    /// Followed by the index of a dropped outcome, that outcome, and the earlier record of its client.
    Outcome,
    /// Followed by the key of a forgotten client, its earlier record, and an [`InsertionUndo`].
    Client,
    /// Followed by all outcomes and legacy outcomes before their migration.
    Migration,
    /// Followed by the [`Renumbering`] that gives a log entry and its outcome their earlier version.
    Version,
    /// Followed by the key of an imported client, and its earlier record.
    ImportedClient,
    /// Followed by a [`SharedFloorsUndo`].
    SharedFloors,
}

/// Reverts the pending changes of a store.
#[derive(Clone)]
pub struct UndoBuffer {
    bytes: Vec<u8>,
    /// Whether the batch has exceeded [`MAX_UNDO_BYTES`], so that `bytes` reverts nothing.
    pub has_overflowed: bool,
}

impl UndoBuffer {
    pub fn new(contents: &Contents, capacity: usize) -> Self {
        let mut buffer = Self {
            bytes: Vec::with_capacity(capacity),
            has_overflowed: false,
        };
        let ends = [
            contents.singles.get_end(),
            contents.transactions.get_end(),
            contents.outcomes.queue.get_range().end,
        ];
        buffer.add_item(Item::Ends, |output| encode_into(&ends, output));
        buffer
    }

    /// Returns the argument of [`Contents::apply_undo`], and begins the next batch.
    pub fn take_bytes(&mut self, contents: &Contents) -> Vec<u8> {
        let capacity = self.bytes.len() + self.bytes.len() / 2;
        std::mem::replace(self, Self::new(contents, capacity)).bytes
    }

    /// Returns how many more bytes the batch may copy.
    #[inline]
    pub fn get_spare_bytes(&self) -> usize {
        match self.has_overflowed {
            true => 0,
            false => MAX_UNDO_BYTES.saturating_sub(self.bytes.len()),
        }
    }

    /// Returns whether `byte_count` more bytes may be saved. Otherwise the batch becomes irreversible.
    #[inline]
    fn reserve_bytes(&mut self, byte_count: usize) -> bool {
        if byte_count > self.get_spare_bytes() {
            (self.bytes, self.has_overflowed) = (Vec::new(), true);
        }
        !self.has_overflowed
    }

    #[inline]
    fn add_item(&mut self, item: Item, write_contents: impl FnOnce(&mut Vec<u8>)) {
        let start_length = self.bytes.len();
        self.bytes.push(item as u8);
        write_contents(&mut self.bytes);
        let length = u32::try_from(self.bytes.len() - start_length);
        let length = length.expect("an item is shorter than 4 GiB");
        self.bytes.extend_from_slice(&length.to_le_bytes());
    }

    /// Saves an entry that a commit replaces.
    #[inline]
    pub fn save_entry(&mut self, entry: Entry, phase: u8) {
        if self.reserve_bytes(entry.count_bytes()) {
            self.add_item(Item::Entry, |output| {
                output.push(phase);
                entry.write_entry(output);
            });
        }
    }

    pub fn save_version(&mut self, inverse: &Renumbering) {
        self.add_item(Item::Version, |output| encode_into(inverse, output));
    }

    /// Must precede the addition or removal of the part `id`.
    pub fn save_part(&mut self, contents: &Contents, id: TransactionId) {
        match contents.parts.get(&id) {
            Some(part) => self.add_item(Item::RemovedPart, |output| {
                output.extend_from_slice(part.get_bytes())
            }),
            None => self.add_item(Item::AddedPart, |output| encode_into(&id, output)),
        }
    }

    fn save_history_prefix(&mut self, item: Item, history: &History, start: u64) {
        let byte_count: usize = history.iter_segments_below(start).map(<[u8]>::len).sum();
        if !self.reserve_bytes(byte_count) {
            return;
        }
        // Doubling would copy the segments again.
        self.bytes.reserve(byte_count + byte_count / 8);
        self.add_item(item, |output| {
            encode_into(&history.start, output);
            (history.iter_segments_below(start).rev()).for_each(|bytes| encode_into(bytes, output));
        });
    }

    fn forget_client(&mut self, contents: &mut Contents, key: RequestKey) {
        let outcomes = &mut contents.outcomes;
        let record = outcomes.clients.find_record(key.client_key).copied();
        let saved = (key.client_key, record, outcomes.forget_client(key));
        self.add_item(Item::Client, |output| encode_into(&saved, output));
    }

    /// Like [`Contents::apply_import`], and saves what `delta` replaces.
    fn apply_import(&mut self, contents: &mut Contents, first_index: u64, delta: &crate::Delta) {
        contents.import_entries(first_index, delta, |entry, phase| {
            self.save_entry(entry, phase)
        });
        let (clients, forgotten) = (
            &mut contents.outcomes.clients,
            &mut contents.outcomes.forgotten,
        );
        for &record in &delta.clients {
            let client_key = record.floor.key.client_key;
            let saved = (client_key, clients.find_record(client_key).copied());
            self.add_item(Item::ImportedClient, |output| encode_into(&saved, output));
            clients.restore_record(record);
        }
        for &key in &delta.forgotten_clients {
            let saved = (
                key.client_key,
                clients.find_record(key.client_key).copied(),
                forgotten.insert_client(key),
            );
            self.add_item(Item::Client, |output| encode_into(&saved, output));
        }
        let saved = forgotten.merge_shared_floors(&delta.shared);
        self.add_item(Item::SharedFloors, |output| encode_into(&saved, output));
    }

    /// Like [`Contents::apply_record`], and saves what `record` replaces.
    pub fn apply_record(&mut self, contents: &mut Contents, record: Record) {
        match record {
            Record::TrimOutcomes { start } => {
                return contents.outcomes.drop_prefix(start, |saved| {
                    self.add_item(Item::Outcome, |output| encode_into(&saved, output))
                });
            }
            Record::ForgetClients(floors) => {
                return (floors.into_iter()).for_each(|key| self.forget_client(contents, key));
            }
            Record::Import { first_index, delta } => {
                return self.apply_import(contents, first_index, &delta);
            }
            Record::TrimHistory { index, position } => {
                self.save_history_prefix(Item::Singles, &contents.singles, index);
                self.save_history_prefix(Item::Transactions, &contents.transactions, position);
            }
            Record::Abort(id) => self.save_part(contents, id),
            Record::MigrateOutcomes => self.add_item(Item::Migration, |output| {
                encode_into(&(&contents.outcomes, &contents.legacy_outcomes), output)
            }),
            Record::AddConflict { .. } | Record::EndSpan { .. } => {}
            Record::Commit
            | Record::Compressed
            | Record::Packed
            | Record::Decision
            | Record::LegacyClient { .. }
            | Record::LegacyCommit { .. }
            | Record::LegacyConflict { .. }
            | Record::LegacyEviction(_)
            | Record::LegacyTrim { .. }
            | Record::Renumber(_)
            | Record::Prepare => unreachable!("a leader does not pass {record:?} to log_record"),
        }
        contents.apply_record(record);
    }
}

fn restore_history_prefix(history: &mut History, mut input: &[u8]) -> io::Result<()> {
    history.start = u64::deserialize(&mut input)?;
    while !input.is_empty() {
        history.restore_segment(read_slice(&mut input)?);
    }
    Ok(())
}

impl Contents {
    /// Reverts the newest batch that is not reverted yet.
    pub(crate) fn apply_undo(&mut self, mut undo: &[u8]) -> io::Result<()> {
        while let Some((earlier, &length)) = undo.split_last_chunk() {
            let start = (earlier
                .len()
                .checked_sub(u32::from_le_bytes(length) as usize))
            .ok_or_else(|| io::Error::other("an item is longer than its undo buffer"))?;
            self.revert_item(&earlier[start..])?;
            undo = &earlier[..start];
        }
        Ok(())
    }

    fn revert_item(&mut self, mut input: &[u8]) -> io::Result<()> {
        match Item::deserialize(&mut input)? {
            Item::Ends => {
                let [single_end, transaction_end, outcome_end] = decode(input)?;
                self.singles.truncate(single_end);
                self.transactions.truncate(transaction_end);
                self.outcomes.queue.truncate(outcome_end);
            }
            Item::Entry => {
                let phase = u8::deserialize(&mut input)?;
                (self.table).set_entry(Entry::read_entry(&mut input)?, phase, |_, _| ());
            }
            Item::RemovedPart => self.parts.extend([read_part(&mut input)?]),
            Item::AddedPart => _ = self.parts.remove(&decode(input)?),
            Item::Singles => restore_history_prefix(&mut self.singles, input)?,
            Item::Transactions => restore_history_prefix(&mut self.transactions, input)?,
            Item::Outcome => {
                let (index, outcome, record): (_, RecordedOutcome, _) = decode(input)?;
                self.outcomes.queue.restore_outcome(index, outcome);
                self.restore_client(outcome.key.client_key, record);
            }
            Item::Client => {
                let (client_key, record, insertion): (_, _, InsertionUndo) = decode(input)?;
                self.outcomes.forgotten.revert_insertion(insertion);
                self.restore_client(client_key, record);
            }
            Item::ImportedClient => {
                let (client_key, record) = decode(input)?;
                self.restore_client(client_key, record);
            }
            Item::SharedFloors => self
                .outcomes
                .forgotten
                .revert_merge(decode::<SharedFloorsUndo>(input)?),
            Item::Version => self.apply_renumbering(&decode(input)?, |_, _| ())?,
            Item::Migration => (self.outcomes, self.legacy_outcomes) = decode(input)?,
        }
        Ok(())
    }

    fn restore_client(&mut self, client_key: ClientKey, record: Option<ClientRecord>) {
        match record {
            Some(record) => self.outcomes.clients.restore_record(record),
            None => self.outcomes.clients.remove_client(client_key),
        }
    }
}
