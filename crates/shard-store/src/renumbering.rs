//! Gives a single-shard commit another version, before any client has seen it.

use crate::record::{Payload, Record, write_payload};
use crate::{Commit, Contents, Entry, Location, Store};
use std::io;

/// The effects of a new version. They are physical, since a rebuild applies them to a partial store.
#[pavane::data]
pub struct Renumbering {
    pub(crate) index: u64,
    pub(crate) payload: Vec<u8>,
    /// For each write, whether it is the current entry of its key.
    current_flags: Vec<bool>,
    outcome_index: Option<u64>,
}

impl Store {
    /// Replaces the version of the single-shard commit at `index`, in its keys, its log entry and its outcome.
    /// The entry loses its writes of the keys that do not satisfy `is_owned`.
    pub fn renumber_commit(&mut self, index: u64, version: u64, is_owned: impl Fn(&[u8]) -> bool) {
        let (_, bytes) = (self.contents.singles.iter_from(index).next())
            .expect("a commit without a position is retained");
        let previous = Payload::from_history(bytes);
        let is_current = |write: Entry| {
            let entry = self.get_entry(write.key);
            write.version > 0 && (entry.version, entry.value) == (write.version, write.value)
        };
        let (mut entry, queue) = (previous.to_fragment(0).entry, &self.contents.outcomes.queue);
        entry.writes.retain(|write| is_owned(&write.key));
        let owned_writes = (previous.iter_writes().flatten()).filter(|write| is_owned(write.key));
        let commit = Commit {
            client_id: entry.client_id,
            request_id: entry.request_id,
            conditions: Vec::new(),
            writes: entry.writes,
        };
        let mut renumbering = Renumbering {
            index,
            payload: Vec::new(),
            current_flags: owned_writes.map(is_current).collect(),
            outcome_index: (queue.find_index(previous.get_request_key())).filter(|&outcome| {
                queue.get_outcome(outcome).get_location() == Some(Location::Index(index))
            }),
        };
        if let Some(undo) = &mut self.undo {
            undo.save_version(&Renumbering {
                payload: bytes.to_vec(),
                current_flags: Vec::new(),
                ..renumbering
            });
        }
        write_payload(&commit, version, &[], &mut renumbering.payload);
        let observe = |entry: Entry, phase| {
            (self.undo.iter_mut()).for_each(|undo| undo.save_entry(entry, phase))
        };
        (self.contents.apply_renumbering(&renumbering, observe))
            .expect("the store encoded the payload");
        pavane::encode_into(&Record::Renumber(renumbering.into()), &mut self.changes);
    }
}

impl Contents {
    pub(crate) fn apply_renumbering(
        &mut self,
        renumbering: &Renumbering,
        mut observe: impl FnMut(Entry, u8),
    ) -> io::Result<()> {
        let payload = Payload::read_checked_payload(&renumbering.payload)?;
        for (entry, _) in
            (payload.iter_writes().zip(&renumbering.current_flags)).filter(|pair| *pair.1)
        {
            self.table.set_entry(entry?, self.phase, &mut observe);
        }
        self.singles
            .replace_payload(renumbering.index, payload.bytes);
        if let Some(index) = renumbering.outcome_index {
            self.outcomes.queue.set_version(index, payload.version);
        }
        Ok(())
    }
}
