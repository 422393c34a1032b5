//! The tables that hold the durable frames and their buffered messages.
//!
//! Each buffered message has a row of its own, so that it is logged once however often its frame is.

use crate::frames::Frames;
use crate::frames::entry::{Entry, Handle};
use crate::{Durable, FrameId, Message, Table, decode, encode};
use bytes::Bytes;
use std::{collections::BTreeMap, io};

/// The payloads of one frame's messages, by encoded header. Only a sender on an old disk repeats one.
type Mailbox = BTreeMap<Vec<u8>, Vec<Bytes>>;

#[derive(Default)]
pub(crate) struct StoredFrames {
    frames: Table<FrameId, Vec<u8>>,
    messages: Table<(FrameId, Vec<u8>), Vec<Bytes>>,
    /// The frames whose rows in `messages` may be outdated. Each has a pending change in `frames`.
    changed_mailboxes: BTreeMap<FrameId, Handle>,
    is_canonical: bool,
}

impl StoredFrames {
    #[inline(always)]
    pub fn visit_durable(&mut self, visit: &mut impl FnMut(&'static str, &mut dyn Durable)) {
        visit("Node.frames", &mut self.frames);
        visit("Node.frames.messages", &mut self.messages);
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn has_changes(&self) -> bool {
        self.frames.has_changes()
    }

    pub fn contains_key(&self, id: &FrameId) -> bool {
        self.frames.contains_key(id)
    }

    /// Returns the encoding of the frame `id`, without its mailbox.
    pub fn get(&self, id: &FrameId) -> Option<&Vec<u8>> {
        self.frames.get(id)
    }

    pub fn list_frames(&self) -> Vec<Vec<u8>> {
        self.frames.values().cloned().collect()
    }

    fn list_rows(&self, id: FrameId) -> impl Iterator<Item = (&Vec<u8>, &Vec<Bytes>)> {
        let rows = self.messages.range((id, Vec::new())..);
        rows.map_while(move |(key, payloads)| (key.0 == id).then_some((&key.1, payloads)))
    }

    pub fn list_messages(&self, id: FrameId) -> io::Result<Vec<Message>> {
        let messages = self.list_rows(id).flat_map(|(header, payloads)| {
            payloads.iter().cloned().map(|payload| {
                let header = decode(header)?;
                Ok(Message { header, payload })
            })
        });
        messages.collect()
    }

    /// Stores `bytes` for the frame at `slot`. [`Self::update_messages`] stores its mailbox, with
    /// `is_canonical` in a form that does not depend on the order of arrival.
    pub fn insert(&mut self, entries: &Frames, slot: usize, bytes: Vec<u8>, is_canonical: bool) {
        let entry = &entries.slots[slot];
        self.frames.insert(entry.id, bytes);
        self.is_canonical = is_canonical;
        if !entry.list_mailbox().is_empty() || self.list_rows(entry.id).next().is_some() {
            (self.changed_mailboxes).insert(entry.id, entries.get_handle(slot));
        }
    }

    pub fn remove(&mut self, id: &FrameId) {
        self.frames.remove(id);
        self.changed_mailboxes.remove(id);
        self.replace_mailbox(*id, Mailbox::new());
    }

    /// Brings the rows of the changed mailboxes up to date. It must precede each record.
    pub fn update_messages(&mut self, entries: &Frames) {
        for (id, handle) in std::mem::take(&mut self.changed_mailboxes) {
            let slot = (entries.resolve_handle(handle)).expect("an ended frame is not stored");
            self.replace_mailbox(id, self.group_messages(&entries.slots[slot]));
        }
    }

    /// Forgets the mailboxes of frames that no longer run.
    pub fn discard_mailbox_changes(&mut self) {
        self.changed_mailboxes.clear();
    }

    fn group_messages(&self, entry: &Entry) -> Mailbox {
        let mut mailbox = Mailbox::new();
        for message in entry.copy_mailbox(self.is_canonical) {
            let payloads = mailbox.entry(encode(&message.header)).or_default();
            payloads.push(message.payload);
        }
        mailbox
    }

    fn replace_mailbox(&mut self, id: FrameId, mut mailbox: Mailbox) {
        // A row shares the bytes of its message, so an unchanged payload is not read.
        let is_same =
            |(left, right): (&Bytes, &Bytes)| std::ptr::eq(&**left, &**right) || left == right;
        let mut removed_keys = Vec::new();
        for (header, stored) in self.list_rows(id) {
            match mailbox.get(header) {
                None => removed_keys.push((id, header.clone())),
                Some(payloads)
                    if payloads.len() == stored.len()
                        && payloads.iter().zip(stored).all(is_same) =>
                {
                    mailbox.remove(header);
                }
                Some(_) => {}
            }
        }
        for key in removed_keys {
            self.messages.remove(&key);
        }
        for (header, payloads) in mailbox {
            self.messages.insert((id, header), payloads);
        }
    }
}
