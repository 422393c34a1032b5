//! The encodings of a [`Store`]'s contents: in chunks for checkpoints, and whole for the checker.
//!
//! Passes are phased. Each writes the parts and the entries of one phase, and that of phase 0 also everything else.

use crate::Key;
use crate::clients::{ClientRecord, PARTITION_COUNT};
use crate::forgotten::{Block, LegacyFloors};
use crate::history::{History, iter_pairs};
use crate::key_table::PREFETCH_KEY_COUNT;
use crate::outcomes::{ClientKey, RecordedOutcome, RequestKey};
use crate::parts::read_part;
use crate::record::convert_legacy_payload;
use crate::{Contents, Entry, Payload, Store};
use borsh::{BorshDeserialize, BorshSerialize};
use global_order::TransactionId;
use pavane::{PHASE_COUNT, decode, encode, encode_into, read_slice, write_slice};
use smallvec::SmallVec;
use std::{fmt, io};

/// Histories are written at this fraction of the speed of the rest of a pass. A rebuild gets their newer
/// elements from the changes, and under load most older ones are trimmed before their turn comes.
/// See journal/checkpoint-passes.md.
const HISTORY_SLOWDOWN: usize = 4;

/// An entry that a pass skips counts for this much of a chunk, which bounds the time of one step.
const SKIPPED_ENTRY_BYTES: usize = 16;

/// A chunk counts for at least this much of a delay, so that a tiny limit does not stall the pass.
const MIN_DELAY_STEP_BYTES: usize = 1 << 10;

/// The outcomes, forgotten clients or blocks of the filter, in one element.
const GROUP_LENGTH: usize = 512;

/// What the next chunk writes. Clients follow the outcomes, which change them when they expire.
#[pavane::data]
enum Stage {
    Parts { start: TransactionId },
    Entries { start: Key },
    Transactions,
    Singles,
    Outcomes,
    Clients { partition: usize },
    Forgotten { start: ClientKey },
    Filter { index: u32 },
}

/// The progress of a pass.
#[pavane::data]
pub struct Cursor {
    stage: Stage,
    /// The rest of the pass writes the queues below these ends, from the newest element.
    transaction_end: u64,
    single_end: u64,
    outcome_end: u64,
    /// The sum of byte limits that must go unused before the next element of a queue.
    delay_bytes: usize,
}

/// The header of one element of a chunk. New variants go last: the tags are the stored format.
#[pavane::data]
pub enum Element {
    /// Written by version 0.1.0, whose passes had no phases. An entry follows.
    LegacyEntry,
    /// Written by versions before 0.3.0. A chunk of their queue follows.
    LegacyOutcomes,
    /// Written by version 0.1.0. A record without `has_counter_id` follows.
    LegacyClient {
        number: u32,
    },
    /// Written by version 0.1.0. A segment with its payloads follows.
    LegacyTransactions,
    LegacySingles,
    HistoryStart {
        index: u64,
        position: u64,
    },
    /// Written by version 0.2.0. A record with `has_counter_id` follows.
    LegacyClassifiedClient {
        number: u32,
    },
    /// Written by version 0.2.0. Blocks follow, from this index on.
    LegacyFilter {
        index: u32,
    },
    LegacyFloors(LegacyFloors),
    /// The bytes of a segment follow.
    Transactions,
    /// The bytes of a segment follow.
    Singles,
    /// An entry follows, whose phase follows that of the pass.
    Entry,
    /// The rest of the pass restores all but the entries from their defaults.
    Reset,
    /// A part follows.
    Part,
    PartsEnd,
    /// The outcomes below this index follow, from the newest.
    Outcomes {
        end: u64,
    },
    Clients(Vec<ClientRecord>),
    ExactFloors(Vec<RequestKey>),
    SharedFloors(Vec<RequestKey>),
    Filter(Vec<(u32, Block)>),
}

fn convert_legacy_segment(bytes: &[u8]) -> io::Result<Vec<u8>> {
    let mut output = Vec::new();
    for (number, payload) in iter_pairs(bytes) {
        encode_into(&(number, convert_legacy_payload(payload)?), &mut output);
    }
    Ok(output)
}

/// Splits a segment of a history off `input`. Readers of the history trust its payloads.
fn read_segment<'a>(input: &mut &'a [u8]) -> io::Result<&'a [u8]> {
    let bytes = read_slice(input)?;
    for (_, payload) in iter_pairs(bytes) {
        Payload::read_checked_payload(payload)?;
    }
    Ok(bytes)
}

impl Contents {
    pub(crate) fn write_chunk(
        &self,
        cursor: &mut Vec<u8>,
        byte_limit: usize,
        output: &mut Vec<u8>,
    ) -> bool {
        let byte_limit = byte_limit.max(1);
        let mut next = if cursor.is_empty() {
            self.create_cursor(Stage::Parts {
                start: TransactionId::default(),
            })
        } else {
            decode(cursor).expect("write_chunk encoded the cursor")
        };
        let mut end_length = output.len().saturating_add(byte_limit);
        while output.len() < end_length {
            if self.has_queue_element(&next) {
                let unused_bytes = (end_length - output.len()).max(MIN_DELAY_STEP_BYTES);
                if next.delay_bytes >= unused_bytes {
                    next.delay_bytes -= unused_bytes;
                    break;
                }
                end_length = end_length.saturating_sub(next.delay_bytes);
                let start_length = output.len();
                self.write_queue_element(&mut next, output);
                next.delay_bytes = match next.stage {
                    Stage::Outcomes => 0,
                    _ => (output.len() - start_length) * (HISTORY_SLOWDOWN - 1),
                };
            } else if let Stage::Parts { start } = next.stage {
                next = self.create_cursor(self.write_next_part(start, output));
            } else if let Stage::Entries { start } = &next.stage {
                match self.write_entries(start, end_length - output.len(), output) {
                    Some(start) => {
                        next.stage = Stage::Entries { start };
                        break;
                    }
                    None if self.phase == 0 => next.stage = Stage::Transactions,
                    None => return true,
                }
            } else if let Some(stage) = self.write_elements(next.stage, output) {
                next.stage = stage;
            } else {
                let (index, position) = (self.singles.start, self.transactions.start);
                encode_into(&Element::HistoryStart { index, position }, output);
                let forgotten = &self.outcomes.forgotten;
                let floors = forgotten.shared_floors.iter().map(RequestKey::from_pair);
                encode_into(&Element::SharedFloors(floors.collect()), output);
                encode_into(&Element::LegacyFloors(forgotten.legacy_floors), output);
                return true;
            }
        }
        *cursor = encode(&next);
        false
    }

    fn create_cursor(&self, stage: Stage) -> Cursor {
        Cursor {
            stage,
            transaction_end: self.transactions.get_end(),
            single_end: self.singles.get_end(),
            outcome_end: self.outcomes.queue.get_range().end,
            delay_bytes: 0,
        }
    }

    /// Writes the first part from the id `start` on, and returns the stage after it.
    fn write_next_part(&self, start: TransactionId, output: &mut Vec<u8>) -> Stage {
        let mut parts = self.parts.range(start..);
        if let Some((_, part)) = parts.next() {
            encode_into(&Element::Part, output);
            output.extend_from_slice(part.get_bytes());
        }
        if let Some((&start, _)) = parts.next() {
            return Stage::Parts { start };
        }
        encode_into(&Element::PartsEnd, output);
        if self.phase == 0 {
            encode_into(&Element::Reset, output);
        }
        Stage::Entries {
            start: Key::default(),
        }
    }

    fn get_due_phase(&self) -> u8 {
        (self.phase + 1) % PHASE_COUNT
    }

    /// Writes the entries that are due from the key `start` on, and returns the key to continue at.
    fn write_entries(&self, start: &[u8], byte_limit: usize, output: &mut Vec<u8>) -> Option<Key> {
        let (mut end_length, mut next_key) = (output.len().saturating_add(byte_limit), None);
        self.table.visit_entries(start, |entry, phase| {
            if output.len() >= end_length {
                next_key = Some(entry.key.into());
            } else if phase == self.get_due_phase() {
                encode_into(&(Element::Entry, entry), output);
            } else {
                end_length = end_length.saturating_sub(SKIPPED_ENTRY_BYTES);
            }
            next_key.is_none()
        });
        next_key
    }

    /// Whether `cursor` is at a queue of which something remains to be written.
    fn has_queue_element(&self, cursor: &Cursor) -> bool {
        match cursor.stage {
            Stage::Transactions => self.transactions.has_number_below(cursor.transaction_end),
            Stage::Singles => self.singles.has_number_below(cursor.single_end),
            Stage::Outcomes => self.outcomes.queue.get_range().start < cursor.outcome_end,
            _ => false,
        }
    }

    fn write_queue_element(&self, cursor: &mut Cursor, output: &mut Vec<u8>) {
        let mut write_segment = |history: &History, element: Element, end: &mut u64| {
            let (first_number, bytes) = history
                .find_segment_below(*end)
                .expect("has_queue_element found a number");
            encode_into(&(element, bytes), output);
            *end = first_number;
        };
        match cursor.stage {
            Stage::Transactions => write_segment(
                &self.transactions,
                Element::Transactions,
                &mut cursor.transaction_end,
            ),
            Stage::Singles => {
                write_segment(&self.singles, Element::Singles, &mut cursor.single_end)
            }
            _ => cursor.outcome_end = self.write_outcomes(cursor.outcome_end, output),
        }
    }

    /// Writes the newest outcomes below the index `end`, and returns the index of the oldest of them.
    fn write_outcomes(&self, end: u64, output: &mut Vec<u8>) -> u64 {
        let range = self.outcomes.queue.get_range();
        let end = end.min(range.end);
        let start = end.saturating_sub(GROUP_LENGTH as u64).max(range.start);
        encode_into(&Element::Outcomes { end }, output);
        write_slice(output, |output| {
            for index in (start..end).rev() {
                self.outcomes.queue.get_outcome(index).write_outcome(output);
            }
        });
        start
    }

    /// Writes some elements that belong to no queue, and returns the stage after them.
    fn write_elements(&self, stage: Stage, output: &mut Vec<u8>) -> Option<Stage> {
        let (clients, forgotten) = (&self.outcomes.clients, &self.outcomes.forgotten);
        Some(match stage {
            Stage::Parts { .. } | Stage::Entries { .. } => {
                unreachable!("write_chunk handles these stages")
            }
            Stage::Transactions => Stage::Singles,
            Stage::Singles => Stage::Outcomes,
            Stage::Outcomes => {
                // An empty queue has no element that gives a rebuild its index.
                if self.outcomes.queue.get_range().is_empty() {
                    self.write_outcomes(u64::MAX, output);
                }
                Stage::Clients { partition: 0 }
            }
            Stage::Clients { partition } => {
                let mut partitions = (partition..PARTITION_COUNT)
                    .map(|index| (index, clients.list_partition(index)));
                let Some((index, records)) = partitions.find(|pair| !pair.1.is_empty()) else {
                    return Some(Stage::Forgotten { start: 0 });
                };
                encode_into(&Element::Clients(records), output);
                Stage::Clients {
                    partition: index + 1,
                }
            }
            Stage::Forgotten { start } => {
                let mut floors = forgotten.exact_floors.range(start..);
                let group = floors
                    .by_ref()
                    .take(GROUP_LENGTH)
                    .map(RequestKey::from_pair);
                encode_into(&Element::ExactFloors(group.collect()), output);
                match floors.next() {
                    Some((&start, _)) => Stage::Forgotten { start },
                    None => Stage::Filter { index: 0 },
                }
            }
            Stage::Filter { index } => {
                let mut blocks =
                    (forgotten.filter.range(index..)).map(|(&index, &block)| (index, block));
                let group = blocks.by_ref().take(GROUP_LENGTH);
                encode_into(&Element::Filter(group.collect()), output);
                Stage::Filter {
                    index: blocks.next()?.0,
                }
            }
        })
    }

    pub(crate) fn apply_chunk(&mut self, mut chunk: &[u8]) -> io::Result<()> {
        let input = &mut chunk;
        while !input.is_empty() {
            let element = Element::deserialize(input)?;
            // The passes of version 0.1.0 have neither parts nor their end.
            self.is_restoring_parts &= element == Element::Part;
            match element {
                Element::Part => self.parts.extend([read_part(input)?]),
                Element::PartsEnd => {}
                // It gets the phase that it has on a replica that applied its change.
                Element::LegacyEntry => {
                    self.table
                        .set_entry(Entry::read_entry(input)?, self.phase, |_, _| ())
                }
                Element::Entry => self.restore_entries(input)?,
                Element::Reset => {
                    (self.singles, self.transactions) = Default::default();
                    (self.outcomes, self.legacy_outcomes) = Default::default();
                }
                Element::Outcomes { end } => {
                    let (queue, mut bytes) = (&mut self.outcomes.queue, read_slice(input)?);
                    queue.move_end(end.max(queue.get_range().end));
                    for index in (0..end).rev() {
                        if bytes.is_empty() {
                            break;
                        }
                        queue.restore_outcome(index, RecordedOutcome::read_outcome(&mut bytes)?);
                    }
                }
                Element::Clients(records) => {
                    for record in records {
                        self.outcomes.clients.restore_record(record);
                    }
                }
                Element::ExactFloors(keys) => {
                    for key in keys {
                        self.outcomes.forgotten.insert_client(key);
                    }
                }
                Element::SharedFloors(keys) => {
                    for key in keys {
                        self.outcomes.forgotten.raise_shared_floor(key);
                    }
                }
                Element::Filter(blocks) => {
                    for (index, block) in blocks {
                        self.outcomes.forgotten.merge_block(index, block)?;
                    }
                }
                Element::LegacyOutcomes => {
                    self.legacy_outcomes.restore_outcomes(read_slice(input)?)?
                }
                Element::LegacyClient { number } | Element::LegacyClassifiedClient { number } => {
                    self.legacy_outcomes.restore_client(number, input)?;
                    if matches!(element, Element::LegacyClient { .. }) || bool::deserialize(input)?
                    {
                        self.legacy_outcomes.counter_clients.insert(number);
                    }
                }
                Element::LegacyFilter { index } => {
                    for (index, block) in (index..=u32::MAX).zip(Vec::deserialize(input)?) {
                        self.outcomes.forgotten.merge_block(index, block)?;
                    }
                }
                Element::LegacyFloors(floors) => self.outcomes.forgotten.legacy_floors = floors,
                Element::LegacyTransactions => self
                    .transactions
                    .restore_segment(&convert_legacy_segment(read_slice(input)?)?),
                Element::LegacySingles => self
                    .singles
                    .restore_segment(&convert_legacy_segment(read_slice(input)?)?),
                Element::Transactions => self.transactions.restore_segment(read_segment(input)?),
                Element::Singles => self.singles.restore_segment(read_segment(input)?),
                Element::HistoryStart { index, position } => {
                    self.singles.drop_prefix(index);
                    self.transactions.drop_prefix(position);
                }
            }
        }
        Ok(())
    }

    /// Stores the entry at the start of `input` and some that directly follow, and overlaps their cache misses.
    fn restore_entries(&mut self, input: &mut &[u8]) -> io::Result<()> {
        let mut entries = SmallVec::<[Entry; PREFETCH_KEY_COUNT]>::new();
        entries.push(Entry::read_entry(input)?);
        let tag = encode(&Element::Entry);
        while entries.len() < PREFETCH_KEY_COUNT
            && let Some(rest) = input.strip_prefix(&tag[..])
        {
            *input = rest;
            entries.push(Entry::read_entry(input)?);
        }
        let mut prefetch = self.table.begin_prefetch();
        entries.iter().for_each(|entry| prefetch.add_key(entry.key));
        prefetch.start_loads();
        for entry in entries {
            self.table.set_entry(entry, self.get_due_phase(), |_, _| ());
        }
        Ok(())
    }

    fn list_entries(&self) -> Vec<(Entry<'_>, u8)> {
        let mut entries = Vec::new();
        self.table.visit_entries(&[], |entry, phase| {
            entries.push((entry, phase));
            true
        });
        entries
    }
}

/// The encoding is canonical: it does not depend on where entries lie in memory.
impl BorshSerialize for Store {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let contents = &self.contents;
        (
            contents.list_entries(),
            &contents.outcomes,
            &contents.legacy_outcomes,
        )
            .serialize(writer)?;
        (&contents.singles, &contents.transactions, contents.phase).serialize(writer)?;
        (&contents.parts, contents.is_restoring_parts).serialize(writer)
    }
}

impl BorshDeserialize for Store {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut contents = Contents::default();
        for (version, key, value, phase) in
            Vec::<(u64, Vec<u8>, Vec<u8>, u8)>::deserialize_reader(reader)?
        {
            contents.table.set_entry(
                Entry {
                    version,
                    key: &key,
                    value: &value,
                },
                phase,
                |_, _| (),
            );
        }
        (contents.outcomes, contents.legacy_outcomes) =
            BorshDeserialize::deserialize_reader(reader)?;
        (contents.singles, contents.transactions, contents.phase) =
            BorshDeserialize::deserialize_reader(reader)?;
        (contents.parts, contents.is_restoring_parts) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            contents,
            ..Self::default()
        })
    }
}

impl fmt::Debug for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let entries = self.contents.list_entries().into_iter().map(|pair| pair.0);
        formatter
            .debug_struct("Store")
            .field("entries", &Vec::from_iter(entries))
            .field("parts", &self.contents.parts)
            .field("singles", &self.contents.singles)
            .field("transactions", &self.contents.transactions)
            .field("outcomes", &self.contents.outcomes.queue)
            .field("clients", &self.contents.outcomes.clients.list_records())
            .finish()
    }
}
