//! Input that another thread reads and decrypts before the channel's owner asks for it.

use std::io;
use std::sync::Arc;

use super::{Channel, ReadState, Transport};

/// One read of a channel's socket. The channel itself does not read until it has consumed the result.
pub(crate) struct DetachedRead {
    transport: Arc<Transport>,
    plaintext: Vec<u8>,
    state: io::Result<ReadState>,
    /// Its clones count the reads whose input is not consumed.
    _permit: Arc<()>,
}

impl DetachedRead {
    /// Reads without blocking, with `buffer` as scratch space.
    pub fn run_read(&mut self, buffer: &mut Vec<u8>) {
        buffer.clear();
        self.state = self.transport.receive_plaintext(buffer);
        self.plaintext = buffer.clone();
    }
}

/// The detached read of a channel.
#[derive(Default)]
pub(super) struct ReadAhead {
    /// `None` until the read has returned.
    result: Option<DetachedRead>,
    /// Whether input may have arrived after the read.
    is_stale: bool,
}

impl ReadAhead {
    /// Appends the input to `buffer`.
    pub(super) fn consume_input(self, buffer: &mut Vec<u8>) -> io::Result<ReadState> {
        let read = self.result.expect("the detached read has returned");
        buffer.extend_from_slice(&read.plaintext);
        Ok(match read.state? {
            ReadState::Drained if self.is_stale => ReadState::Pending,
            state => state,
        })
    }
}

impl Channel {
    /// Returns the read whose input the next [`Self::read_input`] takes, unless there already is one.
    pub(crate) fn detach_read(&mut self, permit: &Arc<()>) -> Option<DetachedRead> {
        self.read_ahead.is_none().then(|| {
            self.read_ahead = Some(ReadAhead::default());
            DetachedRead {
                transport: self.transport.clone(),
                plaintext: Vec::new(),
                state: Ok(ReadState::Pending),
                _permit: permit.clone(),
            }
        })
    }

    /// Returns whether a [`DetachedRead`] has yet to return.
    pub(crate) fn has_detached_read(&self) -> bool {
        (self.read_ahead.as_ref()).is_some_and(|read_ahead| read_ahead.result.is_none())
    }

    /// Takes back `read`, which has run.
    pub(crate) fn complete_read(&mut self, read: DetachedRead) {
        self.read_ahead
            .as_mut()
            .expect("the read was detached")
            .result = Some(read);
    }

    /// Records an event of the poller, which a detached read may have missed.
    pub(crate) fn record_readiness(&mut self) {
        if let Some(read_ahead) = &mut self.read_ahead {
            read_ahead.is_stale = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::network::stream::Stream;

    #[test]
    fn input_that_follows_a_detached_read_is_pending_and_stays_in_order() {
        let (stream, mut sender) = mio::net::UnixStream::pair().unwrap();
        let mut channel = Channel::from_stream(Stream::Unix(stream), None).unwrap();
        let (permit, mut buffer) = (Arc::new(()), b"a".to_vec());
        channel.keep_input(&mut buffer, 0);
        sender.write_all(b"b").unwrap();
        let mut read = channel.detach_read(&permit).unwrap();
        read.run_read(&mut Vec::new());
        sender.write_all(b"c").unwrap();
        channel.record_readiness();
        channel.complete_read(read);
        assert!(channel.detach_read(&permit).is_none());

        for expected in [(ReadState::Pending, &b"ab"[..]), (ReadState::Drained, b"c")] {
            let state = channel.read_input(&mut buffer).unwrap();
            assert_eq!((state, &buffer[..]), expected);
        }
        assert_eq!(Arc::strong_count(&permit), 1);
    }
}
