//! The encodings of a [`Store`]'s contents: in chunks for checkpoints, and whole for the checker.

use super::history::History;
use super::outcomes::ClientRecord;
use super::{Contents, Entry, Store};
use crate::Key;
use borsh::{BorshDeserialize, BorshSerialize};
use pavane::{Durable, decode, encode, encode_into, read_slice};
use std::{fmt, io};

/// What the next chunk writes. Clients follow the outcomes, which change them when they expire. The
/// histories come last, since they shrink while the pass runs.
#[pavane::data]
enum Cursor {
    Entries { start: Key },
    Outcomes { cursor: Vec<u8> },
    Clients { number: u32 },
    Transactions { end: u64 },
    Singles { end: u64 },
}

/// The header of one element of a chunk. New variants go last: the tags are the stored format.
#[pavane::data]
enum Element {
    /// An entry follows.
    Entry,
    /// A chunk of the queue follows.
    Outcomes,
    /// A record follows.
    Client {
        number: u32,
    },
    /// The bytes of a segment follow.
    Transactions,
    /// The bytes of a segment follow.
    Singles,
    HistoryStart {
        index: u64,
        position: u64,
    },
}

impl Contents {
    pub(super) fn write_chunk(
        &self,
        cursor: &mut Vec<u8>,
        byte_limit: usize,
        output: &mut Vec<u8>,
    ) -> bool {
        let end_length = output.len().saturating_add(byte_limit.max(1));
        let mut next = if cursor.is_empty() {
            Cursor::Entries {
                start: Key::default(),
            }
        } else {
            decode(cursor).expect("write_chunk encoded the cursor")
        };
        while output.len() < end_length {
            match self.write_elements(next, end_length, output) {
                Some(following) => next = following,
                None => {
                    let (index, position) = (self.singles.start, self.transactions.start);
                    encode_into(&Element::HistoryStart { index, position }, output);
                    return true;
                }
            }
        }
        *cursor = encode(&next);
        false
    }

    /// Writes some elements at `cursor`, and returns the cursor after them.
    fn write_elements(
        &self,
        cursor: Cursor,
        end_length: usize,
        output: &mut Vec<u8>,
    ) -> Option<Cursor> {
        let mut write_segment = |history: &History, element: Element, end: u64| {
            let (first_number, bytes) = history.find_segment_below(end)?;
            encode_into(&(element, bytes), output);
            Some(first_number)
        };
        match cursor {
            Cursor::Entries { start } => {
                let mut next = Cursor::Outcomes { cursor: Vec::new() };
                self.table.visit_entries(&start, |entry| {
                    let has_room = output.len() < end_length;
                    if has_room {
                        encode_into(&(Element::Entry, entry), output);
                    } else {
                        next = Cursor::Entries {
                            start: entry.key.into(),
                        };
                    }
                    has_room
                });
                Some(next)
            }
            Cursor::Outcomes { mut cursor } => {
                let mut chunk = Vec::new();
                let is_last = self.outcomes.queue.write_chunk(
                    &mut cursor,
                    end_length - output.len(),
                    &mut chunk,
                );
                encode_into(&(Element::Outcomes, chunk), output);
                Some(if is_last {
                    Cursor::Clients { number: 0 }
                } else {
                    Cursor::Outcomes { cursor }
                })
            }
            Cursor::Clients { number } => {
                Some(match self.outcomes.list_clients().get(number as usize) {
                    Some(client) => {
                        encode_into(&(Element::Client { number }, client), output);
                        Cursor::Clients { number: number + 1 }
                    }
                    None => Cursor::Transactions { end: u64::MAX },
                })
            }
            Cursor::Transactions { end } => Some(
                match write_segment(&self.transactions, Element::Transactions, end) {
                    Some(end) => Cursor::Transactions { end },
                    None => Cursor::Singles { end: u64::MAX },
                },
            ),
            Cursor::Singles { end } => write_segment(&self.singles, Element::Singles, end)
                .map(|end| Cursor::Singles { end }),
        }
    }

    pub(super) fn apply_chunk(&mut self, mut chunk: &[u8]) -> io::Result<()> {
        let input = &mut chunk;
        while !input.is_empty() {
            match Element::deserialize(input)? {
                Element::Entry => self.table.set_entry(Entry::read_entry(input)?, |_| ()),
                Element::Outcomes => self.outcomes.queue.apply_chunk(read_slice(input)?)?,
                Element::Client { number } => self
                    .outcomes
                    .set_client(number, ClientRecord::deserialize(input)?),
                Element::Transactions => self.transactions.restore_segment(read_slice(input)?),
                Element::Singles => self.singles.restore_segment(read_slice(input)?),
                Element::HistoryStart { index, position } => {
                    self.singles.drop_prefix(index);
                    self.transactions.drop_prefix(position);
                }
            }
        }
        Ok(())
    }

    fn list_entries(&self) -> Vec<Entry<'_>> {
        let mut entries = Vec::new();
        self.table.visit_entries(&[], |entry| {
            entries.push(entry);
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
            &contents.outcomes.queue,
            contents.outcomes.list_clients(),
        )
            .serialize(writer)?;
        (&contents.singles, &contents.transactions).serialize(writer)
    }
}

impl BorshDeserialize for Store {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut contents = Contents::default();
        for (version, key, value) in Vec::<(u64, Vec<u8>, Vec<u8>)>::deserialize_reader(reader)? {
            contents.table.set_entry(
                Entry {
                    version,
                    key: &key,
                    value: &value,
                },
                |_| (),
            );
        }
        contents.outcomes.queue = BorshDeserialize::deserialize_reader(reader)?;
        for (record, number) in Vec::deserialize_reader(reader)?.into_iter().zip(0..) {
            contents.outcomes.set_client(number, record);
        }
        (contents.singles, contents.transactions) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            contents,
            changes: Vec::new(),
        })
    }
}

impl fmt::Debug for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter
            .debug_struct("Store")
            .field("entries", &self.contents.list_entries())
            .field("singles", &self.contents.singles)
            .field("transactions", &self.contents.transactions)
            .field("outcomes", &self.contents.outcomes.queue)
            .field("clients", &self.contents.outcomes.list_clients())
            .finish()
    }
}
