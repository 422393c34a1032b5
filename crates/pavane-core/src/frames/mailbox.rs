//! The messages that a frame has not yet taken, in the order of their arrival.

use crate::{Frame, Message, Readiness};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};

/// A longer mailbox is indexed until it is empty.
const MAX_SCANNED_LENGTH: usize = 64;

/// The point, the iteration and the id of a message.
type MessageKey = (u16, SmallVec<[u64; 2]>, usize);

fn create_key(id: usize, Message { header, .. }: &Message) -> MessageKey {
    (header.point, header.iteration.0.clone(), id)
}

fn measure_message(message: &Message) -> usize {
    size_of::<Message>() + message.payload.len()
}

fn classify_message(frame: &dyn Frame, Message { header, .. }: &Message) -> Readiness {
    frame.classify(header.point, &header.iteration)
}

#[derive(Default)]
struct IndexedMessages {
    by_id: BTreeMap<usize, Message>,
    keys: BTreeSet<MessageKey>,
    byte_count: usize,
}

impl IndexedMessages {
    fn push(&mut self, message: Message) {
        let id = self.by_id.last_key_value().map_or(0, |(id, _)| id + 1);
        self.byte_count += measure_message(&message);
        self.keys.insert(create_key(id, &message));
        self.by_id.insert(id, message);
    }

    fn remove(&mut self, id: usize) -> Message {
        let message = self.by_id.remove(&id).expect("a message has the id");
        self.byte_count -= measure_message(&message);
        self.keys.remove(&create_key(id, &message));
        message
    }

    /// The stale messages of a point have its least iterations.
    fn remove_stale(&mut self, frame: &dyn Frame) {
        let mut next_point = Some(0);
        while let Some(least_point) = next_point
            && let Some(&(point, ref iteration, id)) =
                self.keys.range((least_point, SmallVec::new(), 0)..).next()
        {
            match frame.classify(point, iteration) {
                Readiness::Never => _ = self.remove(id),
                _ => next_point = point.checked_add(1),
            }
        }
    }

    fn find_oldest(&self, point: u16, iteration: &[u64]) -> Option<usize> {
        let key = self.keys.range((point, iteration.into(), 0)..).next()?;
        (key.0 == point && *key.1 == *iteration).then_some(key.2)
    }
}

/// The id of a message is valid until any message is removed. At most one of the fields has messages.
#[derive(Default)]
pub(crate) struct Mailbox {
    scanned: Vec<Message>,
    indexed: Option<Box<IndexedMessages>>,
}

impl Mailbox {
    pub const EMPTY: Self = Self {
        scanned: Vec::new(),
        indexed: None,
    };

    pub fn new(messages: Vec<Message>) -> Self {
        let mut mailbox = Self {
            scanned: messages,
            indexed: None,
        };
        mailbox.index_if_long();
        mailbox
    }

    fn index_if_long(&mut self) {
        if self.scanned.len() > MAX_SCANNED_LENGTH {
            let indexed = self.indexed.insert(Box::default());
            for message in std::mem::take(&mut self.scanned) {
                indexed.push(message);
            }
        }
    }

    pub fn len(&self) -> usize {
        (self.indexed.as_ref()).map_or(self.scanned.len(), |indexed| indexed.by_id.len())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn count_bytes(&self) -> usize {
        match &self.indexed {
            Some(indexed) => indexed.byte_count,
            None => self.scanned.iter().map(measure_message).sum(),
        }
    }

    /// Lists the messages, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Message> {
        let indexed = self
            .indexed
            .iter()
            .flat_map(|indexed| indexed.by_id.values());
        self.scanned.iter().chain(indexed)
    }

    /// Returns the id of the message at `index` of [`Self::iter`].
    pub fn get_id(&self, index: usize) -> usize {
        self.indexed.as_ref().map_or(index, |indexed| {
            *indexed
                .by_id
                .keys()
                .nth(index)
                .expect("`index` is below the length")
        })
    }

    pub fn to_vec(&self) -> Vec<Message> {
        match &self.indexed {
            Some(indexed) => indexed.by_id.values().cloned().collect(),
            None => self.scanned.clone(),
        }
    }

    pub fn push(&mut self, message: Message) {
        match &mut self.indexed {
            Some(indexed) => indexed.push(message),
            None => self.scanned.push(message),
        }
        self.index_if_long();
    }

    pub fn remove(&mut self, id: usize) -> Message {
        let Some(indexed) = &mut self.indexed else {
            return self.scanned.remove(id);
        };
        let message = indexed.remove(id);
        self.indexed.take_if(|indexed| indexed.by_id.is_empty());
        message
    }

    /// Drops the messages that `frame` will never take.
    pub fn remove_stale(&mut self, frame: &dyn Frame) {
        let Some(indexed) = &mut self.indexed else {
            return (self.scanned)
                .retain(|message| classify_message(frame, message) != Readiness::Never);
        };
        indexed.remove_stale(frame);
        self.indexed.take_if(|indexed| indexed.by_id.is_empty());
    }

    /// Returns the id of the oldest message that `frame` can take now.
    pub fn find_ready(&self, frame: &dyn Frame) -> Option<usize> {
        let is_ready = |message| classify_message(frame, message) == Readiness::Ready;
        let Some(indexed) = &self.indexed else {
            debug_assert!(
                frame.list_ready_points().is_none_or(|points| {
                    self.scanned.iter().all(|message| {
                        let point = (message.header.point, message.header.iteration.to_vec());
                        points.contains(&point) == is_ready(message)
                    })
                }),
                "`list_ready_points` and `classify` differ for {frame:?}"
            );
            return self.scanned.iter().position(is_ready);
        };
        match frame.list_ready_points() {
            Some(points) => (points.iter())
                .filter_map(|(point, iteration)| indexed.find_oldest(*point, iteration))
                .min(),
            None => {
                (indexed.by_id.iter()).find_map(|(&id, message)| is_ready(message).then_some(id))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Context, Delivery, FrameId, Header, Iteration, Member, PartId, Wait, Wake};
    use proptest::prelude::*;
    use std::{any::Any, io};

    /// Takes the points 0 and 2 of one iteration.
    #[derive(Debug)]
    struct LoopFrame(u64);

    impl Frame for LoopFrame {
        fn resume(&mut self, _: &mut dyn Any, _: &mut Context, _: Wake) -> io::Result<Wait> {
            unreachable!("a mailbox runs no step")
        }

        fn classify(&self, point: u16, iteration: &[u64]) -> Readiness {
            match point {
                0 | 2 if iteration == [self.0] => Readiness::Ready,
                _ if iteration[0] + u64::from(point) < self.0 => Readiness::Never,
                _ => Readiness::Later,
            }
        }

        fn list_ready_points(&self) -> Option<Vec<(u16, Vec<u64>)>> {
            (self.0 != 7).then(|| vec![(2, vec![self.0]), (0, vec![self.0])])
        }

        fn get_site(&self) -> u32 {
            0
        }

        fn encode(&self, _: &mut Vec<u8>) {}
    }

    fn create_message(point: u16, iteration: u64, byte: u8) -> Message {
        let member = Member::from_node(0);
        let header = Header {
            sender: member,
            receiver: member,
            part: PartId::NONE,
            frame: FrameId {
                version: Default::default(),
                origin: member,
                nonce: 0,
                counter: 0,
                path: 0,
            },
            point,
            iteration: Iteration([iteration][..].into()),
            delivery: Delivery::Once,
        };
        let payload = vec![byte; byte.into()].into();
        Message { header, payload }
    }

    proptest! {
        #[test]
        fn a_mailbox_equals_a_scanned_list(
            batches in prop::collection::vec(prop::collection::vec((0..4_u16, 0..20_u64, any::<u8>()), 0..90), 10),
        ) {
            let (mut mailbox, mut expected) = (Mailbox::default(), Vec::new());
            for index in 0..25 {
                for &(point, iteration, byte) in batches.get(index).into_iter().flatten() {
                    let message = create_message(point, iteration, byte);
                    mailbox.push(message.clone());
                    expected.push(message);
                }
                let frame = LoopFrame(index as u64);
                mailbox.remove_stale(&frame);
                expected.retain(|message| classify_message(&frame, message) != Readiness::Never);
                let is_ready = |message: &Message| classify_message(&frame, message) == Readiness::Ready;
                while let Some(position) = expected.iter().position(is_ready) {
                    let id = mailbox.get_id(position);
                    prop_assert_eq!(mailbox.find_ready(&frame), Some(id));
                    prop_assert_eq!(mailbox.remove(id), expected.remove(position));
                }
                prop_assert_eq!(mailbox.find_ready(&frame), None);
                prop_assert!(mailbox.iter().eq(&expected) && mailbox.to_vec() == expected);
                prop_assert_eq!(mailbox.count_bytes(), expected.iter().map(measure_message).sum::<usize>());
            }
            prop_assert!(mailbox.is_empty() && mailbox.indexed.is_none());
        }
    }
}
