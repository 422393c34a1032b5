//! Shares one log reader among the processes of a run.
//!
//! The process that follows the log verifies its values, and sends each subscriber a digest of about
//! 15 bytes per entry. A subscriber sends its run id and the fingerprint of its keys. The relay answers
//! with the first position, or 0 if the keys differ, and then with length-prefixed frames of entries.

use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use metastore_client::LogEntryView;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::{Sender, channel};
use tokio::time::timeout;

use super::STORE_TIMEOUT;
use super::group::connect_to_process;
use super::run::{Run, RunId};
use super::verifier::{LogSegment, RequestIdentity, Write};
use crate::workload::{KeySpace, Nonce, Workload, mix_bits};

const FORMAT_VERSION: u64 = 2;
/// A subscriber with more unsent frames is disconnected. A frame is one page or one poll of the log.
const MAX_QUEUED_FRAME_COUNT: usize = 4096;
/// Exceeds the digest of the largest page.
const MAX_FRAME_BYTES: u32 = 64 << 20;

/// Processes with equal fingerprints give each key the same index.
pub fn compute_key_fingerprint(workload: &Workload) -> u64 {
    let keys = KeySpace::new(&workload.keys);
    let last_key = keys.format_key(keys.get_total_count() - 1);
    let numbers = [workload.keys.group_size.into(), FORMAT_VERSION];
    (last_key.into_iter().map(u64::from).chain(numbers))
        .fold(0, |hash, number| mix_bits(!hash ^ number))
}

pub fn append_varint(output: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        output.push(number as u8 | 0x80);
        number >>= 7;
    }
    output.push(number as u8);
}

pub fn read_varint(input: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *input.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

pub fn read_u32(input: &mut &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(input.split_off(..4)?.try_into().ok()?))
}

/// One page of the log, for all subscribers. A frame is its length, the length of the subscriber's own
/// `identities`, those, and `entries`.
#[derive(Default)]
pub struct Digest {
    /// Each entry's position and version as differences, and its writes to the workload's keys.
    entries: Vec<u8>,
    /// For each run, the index, the client and the request id of each of its entries.
    identities: HashMap<RunId, Vec<u8>>,
    entry_count: u64,
    last_position: u64,
    last_version: u64,
}

impl Digest {
    pub fn add_entry(&mut self, entry: &LogEntryView, writes: &[Write]) {
        if let Some(run_id) = entry.client_id.first_chunk().copied().map(RunId)
            && let Some(identity) = run_id.parse_identity(entry.client_id, entry.request_id)
        {
            let output = self.identities.entry(run_id).or_default();
            for number in [
                self.entry_count,
                identity.client_index.into(),
                identity.request_id,
            ] {
                append_varint(output, number);
            }
        }
        let output = &mut self.entries;
        append_varint(output, entry.position.wrapping_sub(self.last_position));
        let difference = entry.version.wrapping_sub(self.last_version) as i64;
        append_varint(output, (difference << 1 ^ difference >> 63) as u64);
        append_varint(output, writes.len() as u64);
        for write in writes {
            output.extend_from_slice(&write.key.to_le_bytes());
            output.extend_from_slice(&write.nonce.map_or(0, Nonce::get).to_le_bytes());
        }
        self.entry_count += 1;
        (self.last_position, self.last_version) = (entry.position, entry.version);
    }

    /// Replaces the contents of `frame` with the frame for the run `run_id`.
    fn encode_frame(&self, run_id: &RunId, frame: &mut Vec<u8>) {
        let identities = self.identities.get(run_id).map_or(&[][..], Vec::as_slice);
        frame.clear();
        for length in [
            size_of::<u32>() + identities.len() + self.entries.len(),
            identities.len(),
        ] {
            frame.extend_from_slice(&(length as u32).to_le_bytes());
        }
        frame.extend_from_slice(identities);
        frame.extend_from_slice(&self.entries);
    }
}

/// Adds the entries of `frame` to `segment`. Indices from `key_count` on are the relay's leases, and
/// are left out. Returns `None` if the frame is malformed.
fn decode_frame(mut frame: &[u8], key_count: u32, segment: &mut LogSegment) -> Option<()> {
    let input = &mut frame;
    let identity_bytes = read_u32(input)? as usize;
    let identities = &mut input.split_off(..identity_bytes)?;
    let mut own_index = read_varint(identities);
    let (mut index, mut position, mut version, mut writes) = (0, 0_u64, 0_u64, Vec::new());
    while !input.is_empty() {
        position = position.wrapping_add(read_varint(input)?);
        let zigzag = read_varint(input)?;
        version = version.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
        let mut identity = None;
        if own_index == Some(index) {
            identity = Some(RequestIdentity {
                client_index: read_varint(identities)?.try_into().ok()?,
                request_id: read_varint(identities)?,
            });
            own_index = read_varint(identities);
        }
        writes.clear();
        for _ in 0..read_varint(input)? {
            let (key, nonce) = (read_u32(input)?, Nonce::new(read_u32(input)?));
            if key < key_count {
                writes.push(Write { key, nonce });
            }
        }
        segment.add_entry(position, version, identity, &writes);
        index += 1;
    }
    own_index.is_none().then_some(())
}

/// The sending side.
pub struct LogRelay(Mutex<RelayState>);

struct RelayState {
    next_position: u64,
    subscribers: Vec<Sender<Arc<Digest>>>,
}

impl LogRelay {
    /// Accepts subscribers on `listener`. The first published entry has `first_position`.
    pub fn start(listener: TcpListener, run: &Run, first_position: u64) -> Arc<Self> {
        let relay = Arc::new(Self(Mutex::new(RelayState {
            next_position: first_position,
            subscribers: Vec::new(),
        })));
        let (weak_relay, fingerprint) = (
            Arc::downgrade(&relay),
            compute_key_fingerprint(&run.workload),
        );
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await
                && let Some(relay) = weak_relay.upgrade()
            {
                tokio::spawn(relay.serve_subscriber(stream, fingerprint));
            }
        });
        relay
    }

    async fn serve_subscriber(
        self: Arc<Self>,
        mut stream: TcpStream,
        fingerprint: u64,
    ) -> Result<()> {
        stream.set_nodelay(true)?;
        let mut run_id = RunId::default();
        timeout(STORE_TIMEOUT, stream.read_exact(&mut run_id.0)).await??;
        if timeout(STORE_TIMEOUT, stream.read_u64_le()).await?? != fingerprint {
            return Ok(stream.write_u64_le(0).await?);
        }
        let (sender, mut digests) = channel(MAX_QUEUED_FRAME_COUNT);
        let first_position = {
            let mut state = self.lock_state();
            state.subscribers.push(sender);
            state.next_position
        };
        // Dropping the relay then closes `digests`.
        drop(self);
        stream.write_u64_le(first_position).await?;
        let mut frame = Vec::new();
        while let Some(digest) = digests.recv().await {
            digest.encode_frame(&run_id, &mut frame);
            stream.write_all(&frame).await?;
        }
        Ok(())
    }

    fn lock_state(&self) -> std::sync::MutexGuard<'_, RelayState> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// Sends the `digest` of the entries before `next_position`.
    pub fn publish_digest(&self, digest: Digest, next_position: u64) {
        let (mut state, digest) = (self.lock_state(), Arc::new(digest));
        state.next_position = next_position;
        (state.subscribers).retain(|digests| digests.try_send(digest.clone()).is_ok());
    }

    pub fn has_subscribers(&self) -> bool {
        !self.lock_state().subscribers.is_empty()
    }
}

/// The receiving side.
pub struct LogSubscription {
    stream: BufReader<TcpStream>,
    key_count: u32,
    frame: Vec<u8>,
}

impl LogSubscription {
    /// Waits for the relay at `address` to start and to preload. Also returns the first position.
    pub async fn connect(address: &str, run: &Run, shares_leases: bool) -> Result<(Self, u64)> {
        let mut stream = connect_to_process(address).await?;
        stream.write_all(&run.id.0).await?;
        stream
            .write_u64_le(compute_key_fingerprint(&run.workload))
            .await?;
        let first_position = stream.read_u64_le().await?;
        ensure!(
            first_position > 0,
            "its `[keys]`, its --key-count or its version differs from this process's"
        );
        let subscription = Self {
            stream: BufReader::new(stream),
            key_count: if shares_leases {
                run.get_index_count() as u32
            } else {
                run.keys.get_total_count()
            },
            frame: Vec::new(),
        };
        Ok((subscription, first_position))
    }

    /// Returns the next entries, from `first_position`. Each poll of an idle log gives an empty segment.
    pub async fn receive_segment(&mut self, first_position: u64) -> Result<LogSegment> {
        let read_frame = async {
            let length = self.stream.read_u32_le().await?;
            ensure!(length <= MAX_FRAME_BYTES, "a frame has {length} bytes");
            self.frame.resize(length as usize, 0);
            Ok(self.stream.read_exact(&mut self.frame).await?)
        };
        timeout(STORE_TIMEOUT, read_frame).await??;
        let mut segment = LogSegment::new(first_position);
        decode_frame(&self.frame, self.key_count, &mut segment).context("a frame is malformed")?;
        Ok(segment)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::verifier::{KeyState, Verifier, ViolationKind};
    use metastore_api::LogEntry;

    const KEY_COUNT: u32 = 4;

    /// Relays entries at `positions`, of which only the one at 2 is a commit of the subscriber.
    fn relay_entries(positions: &[u64]) -> (LogSegment, Vec<u8>) {
        let (run_id, other_run_id) = (RunId::generate(), RunId::generate());
        let build_entry = |&position: &u64| {
            let mut client_id = Vec::new();
            (if position == 2 { run_id } else { other_run_id }).append_client_id(&mut client_id, 7);
            LogEntry {
                position,
                client_id: client_id.into(),
                request_id: 300,
                version: position << 40,
                writes: Vec::new(),
            }
        };
        let entries: Vec<_> = positions.iter().map(build_entry).collect();
        let writes = [(1, Some(Nonce::MAX)), (KEY_COUNT, None), (3, None)]
            .map(|(key, nonce)| Write { key, nonce });
        let (mut digest, mut frame) = (Digest::default(), Vec::new());
        for entry in &entries {
            digest.add_entry(
                &LogEntryView::split_view(&mut &pavane::encode(entry)[..]).unwrap(),
                &writes,
            );
        }
        digest.encode_frame(&run_id, &mut frame);
        frame.drain(..size_of::<u32>());
        let mut segment = LogSegment::new(1);
        decode_frame(&frame, KEY_COUNT, &mut segment).unwrap();
        (segment, frame)
    }

    fn list_violations(segment: LogSegment) -> Vec<ViolationKind> {
        let mut verifier = Verifier::new(vec![KeyState::INITIAL; KEY_COUNT as usize], 0, 0);
        verifier.add_log_segment(segment);
        verifier.finish(true).0.0.into_keys().collect()
    }

    #[test]
    fn digest_keeps_versions_and_writes_except_leases() {
        let (segment, frame) = relay_entries(&[1]);
        let writes = segment
            .iter_writes()
            .map(|(write, version)| (write.key, write.nonce, version));
        assert_eq!(
            Vec::from_iter(writes),
            [(1, Some(Nonce::MAX), 1 << 40), (3, None, 1 << 40)]
        );
        assert_eq!(list_violations(segment), []);
        // Its first four bytes are the frame of an empty page.
        for length in (1..frame.len()).filter(|&length| length != size_of::<u32>()) {
            let result = decode_frame(&frame[..length], KEY_COUNT, &mut LogSegment::new(1));
            assert_eq!(result, None, "length {length}");
        }
    }

    #[test]
    fn digest_keeps_versions_that_decrease() {
        let (segment, _) = relay_entries(&[1, 5, 3, 7]);
        let versions = segment.iter_writes().map(|(_, version)| version >> 40);
        assert_eq!(Vec::from_iter(versions), [1, 1, 5, 5, 7, 7]);
    }

    #[test]
    fn subscriber_detects_gaps_and_its_own_unacknowledged_commits() {
        for (positions, expected) in [
            (&[1, 3][..], ViolationKind::LogGap),
            (&[1, 1], ViolationKind::LogGap),
            (&[1, 2], ViolationKind::UnexpectedEntry),
        ] {
            assert_eq!(list_violations(relay_entries(positions).0), [expected]);
        }
    }
}
