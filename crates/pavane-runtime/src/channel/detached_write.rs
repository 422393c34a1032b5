//! Output that another thread encrypts and writes.
//!
//! One thread runs the detached writes of a channel in order, and they return in that order. Until
//! the last has returned, the channel itself writes nothing.

use std::io::{self, ErrorKind, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;

use super::{Channel, Transport};

/// The plaintext of one TLS record. A read waits for the encryption of at most this much.
const RECORD_BYTES: usize = 16 << 10;
/// Exceeds what TLS adds to a record.
const RECORD_OVERHEAD_BYTES: usize = 32;

/// Output that was taken from a channel.
pub(crate) struct DetachedWrite {
    transport: Arc<Transport>,
    plaintext: Vec<u8>,
    /// It follows `plaintext`.
    payload: Bytes,
    /// What the socket did not accept, after encryption.
    unsent: io::Result<Vec<u8>>,
}

impl DetachedWrite {
    /// Writes without blocking, with `ciphertext` as a scratch buffer. Returns whether all was written.
    pub fn run_write(&mut self, ciphertext: &mut Vec<u8>) -> bool {
        self.unsent = self.send_output(ciphertext);
        let is_complete = self.unsent.as_ref().is_ok_and(Vec::is_empty);
        if !is_complete {
            self.transport.is_stalled.store(true, Ordering::Relaxed);
        }
        is_complete
    }

    fn send_output(&self, ciphertext: &mut Vec<u8>) -> io::Result<Vec<u8>> {
        let transport = &*self.transport;
        let mut unsent = Vec::new();
        for plaintext in [&self.plaintext[..], &self.payload] {
            let mut remaining = self.encrypt_bytes(plaintext, ciphertext)?;
            while !remaining.is_empty()
                && unsent.is_empty()
                && !transport.is_stalled.load(Ordering::Relaxed)
            {
                match (&transport.stream).write(remaining) {
                    Ok(length) => remaining = &remaining[length..],
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    Err(error) => return Err(error),
                }
            }
            unsent.extend_from_slice(remaining);
        }
        Ok(unsent)
    }

    /// Returns the bytes for the socket.
    fn encrypt_bytes<'a>(
        &self,
        mut remaining: &'a [u8],
        ciphertext: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]> {
        if self.transport.tls.is_none() {
            return Ok(remaining);
        }
        let record_count = remaining.len().div_ceil(RECORD_BYTES);
        ciphertext.clear();
        ciphertext.reserve(remaining.len() + record_count * RECORD_OVERHEAD_BYTES);
        while !remaining.is_empty()
            && let Some(mut tls) = self.transport.lock_tls()
        {
            let record = &remaining[..remaining.len().min(RECORD_BYTES)];
            remaining = &remaining[tls.writer().write(record)?..];
            if !tls.wants_write() {
                return Err(ErrorKind::WriteZero.into());
            }
            while tls.wants_write() {
                tls.write_tls(ciphertext)?;
            }
        }
        Ok(ciphertext)
    }
}

impl Channel {
    /// Returns whether a [`DetachedWrite`] has yet to return.
    pub(crate) fn has_detached_write(&self) -> bool {
        self.detached_bytes > 0
    }

    /// Takes the output, followed by `payload`, and continues in the result of `get_buffer`. Returns
    /// `None` if there is no output, or it must follow a handshake or the rest of an earlier write.
    pub(crate) fn detach_output(
        &mut self,
        payload: &Bytes,
        get_buffer: impl FnOnce() -> Vec<u8>,
    ) -> Option<DetachedWrite> {
        let transport = &self.transport;
        if self.output.is_empty()
            || self.written_bytes > 0
            || !self.unsent.is_empty()
            || transport.is_stalled.load(Ordering::Relaxed)
            || (!self.has_detached_write()
                && transport.lock_tls().is_some_and(|tls| tls.is_handshaking()))
        {
            return None;
        }
        self.detached_bytes += self.output.len() + payload.len();
        Some(DetachedWrite {
            transport: transport.clone(),
            plaintext: std::mem::replace(&mut self.output, get_buffer()),
            payload: payload.clone(),
            unsent: Ok(Vec::new()),
        })
    }

    /// Takes back `write`, which has run. Returns its buffer, and whether [`Self::flush_output`] must
    /// now write what the socket did not accept.
    pub(crate) fn complete_write(&mut self, write: DetachedWrite) -> io::Result<(Vec<u8>, bool)> {
        self.detached_bytes -= write.plaintext.len() + write.payload.len();
        if self.unsent.is_empty() {
            self.unsent = write.unsent?.into();
        } else {
            self.unsent.extend(&write.unsent?);
        }
        let needs_flush = !self.has_detached_write() && !self.unsent.is_empty();
        if needs_flush {
            self.transport.is_stalled.store(false, Ordering::Relaxed);
        }
        Ok((write.plaintext, needs_flush))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn later_writes_do_not_overtake_the_rest_of_an_incomplete_one() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut receiver = listener.accept().unwrap().0;
        stream.set_nonblocking(true).unwrap();
        (socket2::SockRef::from(&stream).set_send_buffer_size(256 << 10)).unwrap();
        let mut channel = Channel::new(mio::net::TcpStream::from_std(stream), None).unwrap();
        let parts = [vec![1; 16 << 20], vec![2; 10], vec![3; 10]];
        let [mut first, mut second] = [0, 1].map(|index| {
            let (start, payload) = parts[index].split_at(parts[index].len() / 2);
            channel.get_output().extend(start);
            channel
                .detach_output(&payload.to_vec().into(), Vec::new)
                .unwrap()
        });

        assert!(!first.run_write(&mut Vec::new()));
        let mut received = vec![0; parts[0].len() - first.unsent.as_ref().unwrap().len()];
        receiver.read_exact(&mut received).unwrap();
        assert!(!second.run_write(&mut Vec::new()));
        channel.get_output().extend(&parts[2]);
        assert!(channel.detach_output(&Bytes::new(), Vec::new).is_none());
        assert!(!channel.complete_write(first).unwrap().1);
        assert!(channel.complete_write(second).unwrap().1);
        let expected = parts.concat();
        assert_eq!(channel.get_queued_bytes(), expected.len() - received.len());

        let reader =
            std::thread::spawn(move || receiver.read_to_end(&mut received).map(|_| received));
        while !channel.flush_output().unwrap() {
            std::thread::yield_now();
        }
        drop(channel);
        assert!(reader.join().unwrap().unwrap() == expected);
    }
}
