//! One node and its disk.

use bytes::Bytes;
use pavane_core::{Disk, Message, Node, Output, Recovery, Setup, Watermark, Write};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::{io, ops::Range, time::Duration};

/// The synced records of one node, by offset.
pub type Records = BTreeMap<u64, Bytes>;

#[derive(Clone, Default)]
struct SharedDisk {
    records: Arc<Mutex<Records>>,
    free_bytes: Arc<Mutex<Option<u64>>>,
    damage: Arc<Mutex<Damage>>,
}

#[derive(Default)]
struct Damage {
    offsets: BTreeSet<u64>,
    /// What the node has found and not taken.
    found_ranges: Vec<Range<u64>>,
}

impl Disk for SharedDisk {
    fn read(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let (mut damage, range) = (self.damage.lock().unwrap(), offset..offset + length as u64);
        if damage.offsets.range(range.clone()).next().is_some() {
            damage.found_ranges.push(range);
            return Err(io::ErrorKind::InvalidData.into());
        }
        let records = self.records.lock().unwrap();
        let (start, record) = records
            .range(..=offset)
            .next_back()
            .ok_or(io::ErrorKind::NotFound)?;
        Ok(record.slice((offset - start) as usize..).slice(..length))
    }

    fn has_damage(&self) -> bool {
        !self.damage.lock().unwrap().found_ranges.is_empty()
    }

    fn take_damaged_ranges(&self) -> Vec<Range<u64>> {
        std::mem::take(&mut self.damage.lock().unwrap().found_ranges)
    }

    fn get_free_bytes(&self) -> Option<u64> {
        *self.free_bytes.lock().unwrap()
    }
}

/// One node and its disk.
#[derive(Default)]
pub struct Machine {
    /// `None` while the process is down.
    pub node: Option<Node>,
    /// The messages that the node handles in its next tick.
    pub inbox: VecDeque<Message>,
    /// The time of a sync, which takes at least one tick.
    pub sync_latency: Duration,
    /// The records that may wait behind the one in progress, as on a follower that defers its writes.
    pub max_queued_write_count: usize,
    /// The rank in its group with which the node starts.
    pub rank: Option<u32>,
    /// What the node knows about its disk when it starts.
    pub recovery: Recovery,
    /// Whether the node skips its ticks.
    pub is_paused: bool,
    /// The number of records that the node has written.
    pub write_count: usize,
    pub(crate) watermark: Watermark,
    disk: SharedDisk,
    checkpoint_offset: u64,
    sync_start: Duration,
    last_sync_duration: Duration,
    /// The time at which the current sync ends, and the offset and bytes of its record.
    write: Option<(Duration, u64, Bytes)>,
    queued_writes: VecDeque<Write>,
}

impl Machine {
    /// Returns the synced records.
    pub fn copy_disk(&self) -> Records {
        self.disk.records.lock().unwrap().clone()
    }

    /// Replaces the synced records, while the process is down.
    pub fn replace_disk(&mut self, records: Records) {
        *self.disk.records.lock().unwrap() = records;
        self.checkpoint_offset = 0;
    }

    /// Returns the duration of the last sync, or of the one in progress at `now` if that is longer.
    pub fn get_sync_delay(&self, now: Duration) -> Duration {
        let pending_duration = (now - self.sync_start) * u32::from(self.write.is_some());
        self.last_sync_duration.max(pending_duration)
    }

    /// Makes each read fail that includes a synced occurrence of `pattern`. Returns whether there is one.
    pub fn damage_bytes(&mut self, pattern: &[u8]) -> bool {
        let mut offsets = Vec::new();
        for (start, record) in self.copy_disk() {
            let windows = (start..).zip(record.windows(pattern.len()));
            offsets
                .extend(windows.filter_map(|(offset, bytes)| (bytes == pattern).then_some(offset)));
        }
        self.disk.damage.lock().unwrap().offsets.extend(&offsets);
        !offsets.is_empty()
    }

    /// Makes all reads succeed again.
    pub fn end_read_errors(&mut self) {
        self.disk.damage.lock().unwrap().offsets.clear();
    }

    /// Sets the free space that the disk reports.
    pub fn set_free_bytes(&mut self, byte_count: u64) {
        *self.disk.free_bytes.lock().unwrap() = Some(byte_count);
    }

    /// Whether a record is being synced.
    pub fn has_unsynced_writes(&self) -> bool {
        self.write.is_some()
    }

    pub(crate) fn start_node(&mut self, mut node: Node, now: Duration, boot_nonce: u64) {
        // The runtime replays either the whole log or the records from the checkpoint on.
        let start_offset = self.checkpoint_offset * (self.write_count as u64 % 2);
        for (&offset, record) in self.copy_disk().range(start_offset..) {
            node.recover(offset, record).unwrap();
        }
        let mut damage = self.disk.damage.lock().unwrap();
        damage.found_ranges = (damage.offsets.range(start_offset..))
            .map(|&offset| offset..offset + 1)
            .collect();
        drop(damage);
        node.configure(Setup::Disk(Box::new(self.disk.clone())));
        node.set_time(now);
        if let Some(rank) = self.rank {
            node.configure(Setup::Rank(rank));
        }
        node.start_after_recovery(boot_nonce, self.recovery)
            .unwrap();
        (self.node, self.watermark) = (Some(node), Watermark::default());
    }

    pub(crate) fn kill_node(&mut self) {
        (self.node, self.write, self.is_paused) = (None, None, false);
        self.queued_writes.clear();
    }

    pub(crate) fn get_next_deadline(&self) -> Option<Duration> {
        let node = self.node.as_ref().filter(|_| !self.is_paused)?;
        let sync_time = self.write.as_ref().map(|write| write.0);
        sync_time.into_iter().chain(node.get_next_deadline()).min()
    }

    pub(crate) fn run_tick(&mut self, now: Duration) -> Vec<Output> {
        let Some(node) = self.node.as_mut().filter(|_| !self.is_paused) else {
            return Vec::new();
        };
        if let Some((_, offset, record)) = self.write.take_if(|write| write.0 <= now) {
            self.last_sync_duration = now - self.sync_start;
            node.handle_synced(offset + record.len() as u64);
            let mut records = self.disk.records.lock().unwrap();
            records.insert(offset, record);
            self.checkpoint_offset = node.get_status().get_checkpoint_offset();
            while records
                .keys()
                .nth(1)
                .is_some_and(|&next_offset| next_offset <= node.get_status().get_retained_offset())
            {
                records.pop_first();
            }
        }
        for message in self.inbox.drain(..) {
            // An overloaded node sheds messages, which a protocol treats as lost.
            let _ = node.handle_message(message);
        }
        node.run_ready();
        if self.queued_writes.len() < self.max_queued_write_count {
            self.queued_writes.extend(node.take_write());
        }
        if self.write.is_none()
            && let Some(write) = (self.queued_writes.pop_front()).or_else(|| node.take_write())
        {
            self.write = Some((now + self.sync_latency, write.offset, write.bytes.into()));
            self.sync_start = now;
            self.write_count += 1;
        }
        std::iter::from_fn(|| node.poll_output())
            .flat_map(Output::split_responses)
            .collect()
    }
}
