//! The thread that verifies the write-ahead log, so that damage is found while other copies are intact.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{io, thread};

use pavane_wal::{MetadataRepair, Reader};

/// The rate of a pass, for all logs of a host together.
const HOST_BYTES_PER_SECOND: u64 = 16 << 20;
/// A pass pauses after this many bytes.
const STEP_BYTES: u64 = 256 << 10;
/// The passes of a host have a read in progress for at most one part in this many, so they yield to a busy disk.
const DUTY_CYCLE_DIVISOR: u32 = 4;
/// The most by which slow reads lower the rate.
const MAX_SLOWDOWN: u32 = 16;
/// The pause after a pass, as a multiple of its duration.
const PAUSE_FACTOR: u32 = 10;
/// The pause before each metadata file.
const METADATA_PAUSE: Duration = Duration::from_millis(500);
/// The least pause before a pass. Recovery has just verified the end of the log.
const MIN_PAUSE: Duration = Duration::from_secs(10);

/// The damage that the node has not taken yet. It is a set, since a node without a repair never takes it.
#[derive(Default)]
struct PendingDamage {
    ranges: Mutex<BTreeSet<(u64, u64)>>,
    /// The event loop reads this in each turn.
    has_ranges: AtomicBool,
    /// The end of the last damaged block of a log without metadata files.
    end_offset: AtomicU64,
}

impl PendingDamage {
    fn lock_ranges(&self) -> MutexGuard<'_, BTreeSet<(u64, u64)>> {
        (self.ranges.lock()).expect("no thread panics while it holds the ranges")
    }

    fn add_range(&self, range: Range<u64>) {
        let mut ranges = self.lock_ranges();
        ranges.insert((range.start, range.end));
        self.has_ranges.store(true, Ordering::Relaxed);
    }
}

/// Collects the unreadable offsets of a log. Dropping it ends the thread.
pub(crate) struct Scrubber {
    damage: Arc<PendingDamage>,
    _stop_sender: Sender<()>,
}

impl Scrubber {
    /// `sharing_count` is the number of logs on this host. `damaged_ranges` are already known.
    pub fn spawn(
        reader: Reader,
        sharing_count: u64,
        has_metadata: bool,
        damaged_ranges: Vec<Range<u64>>,
    ) -> io::Result<Self> {
        let damage = Arc::new(PendingDamage::default());
        let (stop_sender, stop_receiver) = mpsc::channel();
        let mut worker = Worker {
            reader,
            sharing_count,
            has_metadata,
            damage: damage.clone(),
            stop_receiver,
            logged_offsets: BTreeSet::new(),
        };
        worker.report_ranges(damaged_ranges);
        (thread::Builder::new().name("wal-scrubber".to_owned()))
            .spawn(move || worker.run_passes())?;
        Ok(Self {
            damage,
            _stop_sender: stop_sender,
        })
    }

    pub fn report_damage(&self, range: Range<u64>) {
        self.damage.add_range(range);
    }

    pub fn has_damage(&self) -> bool {
        self.damage.has_ranges.load(Ordering::Relaxed)
    }

    pub fn get_damage_end_offset(&self) -> u64 {
        self.damage.end_offset.load(Ordering::Relaxed)
    }

    pub fn take_damaged_ranges(&self) -> Vec<Range<u64>> {
        let mut ranges = self.damage.lock_ranges();
        self.damage.has_ranges.store(false, Ordering::Relaxed);
        (std::mem::take(&mut *ranges).into_iter())
            .map(|(start, end)| start..end)
            .collect()
    }
}

/// Verifies the log of `reader` without a pause, for at most `timeout`. Returns the end of its last damaged block, or 0.
pub(super) fn find_damage_end(reader: Reader, timeout: Duration) -> u64 {
    let (start, mut offset, mut damage_end) = (Instant::now(), 0, 0);
    loop {
        match reader.verify_batch(offset) {
            Ok(Some(verification)) if start.elapsed() < timeout => {
                offset = verification.end_offset;
                damage_end =
                    (verification.damaged_ranges.last()).map_or(damage_end, |range| range.end);
            }
            Ok(None) => break,
            result => {
                let error = result
                    .err()
                    .map_or("`drain_timeout` has expired".to_owned(), |error| {
                        error.to_string()
                    });
                tracing::warn!(offset, %error, "cannot verify the rest of the write-ahead log");
                break;
            }
        }
    }
    if damage_end > 0 {
        tracing::error!(
            end_offset = damage_end,
            "the write-ahead log has damaged blocks"
        );
    }
    damage_end
}

struct Worker {
    reader: Reader,
    sharing_count: u64,
    /// [`pavane_wal::Options::copies_metadata`].
    has_metadata: bool,
    damage: Arc<PendingDamage>,
    stop_receiver: Receiver<()>,
    /// A repair appends a copy, so each pass finds a damaged block again until compaction frees it.
    logged_offsets: BTreeSet<u64>,
}

impl Worker {
    /// Returns `false` if the scrubber is dropped within `duration`.
    fn pause_thread(&self, duration: Duration) -> bool {
        self.stop_receiver.recv_timeout(duration) == Err(RecvTimeoutError::Timeout)
    }

    fn run_passes(&mut self) {
        let mut pass_duration = Duration::ZERO;
        while self.pause_thread(MIN_PAUSE.max(pass_duration * PAUSE_FACTOR)) {
            let start = Instant::now();
            if let Err(error) = self.verify_log() {
                tracing::warn!(%error, "cannot verify the write-ahead log");
            }
            pass_duration = start.elapsed();
        }
    }

    /// Verifies the records that were synced before the call.
    fn verify_log(&mut self) -> pavane_wal::Result<()> {
        let reader = self.reader.clone();
        let (mut offset, end_offset, mut step_bytes) = (0, reader.get_offsets().end, 0);
        let mut step_start = Instant::now();
        while offset < end_offset
            && let Some(verification) = reader.verify_batch(offset)?
        {
            offset = verification.end_offset;
            self.report_ranges(verification.damaged_ranges);
            step_bytes += verification.disk_bytes;
            if step_bytes >= STEP_BYTES {
                let min_pause = Duration::from_millis(step_bytes * 1000 / HOST_BYTES_PER_SECOND);
                let pause = (step_start.elapsed() * DUTY_CYCLE_DIVISOR)
                    .clamp(min_pause, min_pause * MAX_SLOWDOWN);
                if !self.pause_thread(pause * self.sharing_count as u32) {
                    return Ok(());
                }
                (step_bytes, step_start) = (0, Instant::now());
            }
        }
        self.repair_metadata(&reader, end_offset)
    }

    fn repair_metadata(&self, reader: &Reader, end_offset: u64) -> pavane_wal::Result<()> {
        let mut offset = 0;
        while self.has_metadata && self.pause_thread(METADATA_PAUSE) {
            let repair = match reader.repair_metadata(offset..end_offset) {
                // The segment was deleted meanwhile.
                Err(_) if reader.get_offsets().start > offset => {
                    offset = reader.get_offsets().start;
                    continue;
                }
                result => result?,
            };
            let Some(MetadataRepair {
                end_offset,
                repaired_count,
                unreadable_count,
            }) = repair
            else {
                break;
            };
            if repaired_count + unreadable_count > 0 {
                tracing::warn!(
                    repaired_count,
                    unreadable_count,
                    "a metadata file of the write-ahead log was damaged"
                );
            }
            offset = end_offset;
        }
        Ok(())
    }

    fn report_ranges(&mut self, ranges: Vec<Range<u64>>) {
        if let Some(last) = ranges.last().filter(|_| !self.has_metadata) {
            (self.damage.end_offset).fetch_max(last.end, Ordering::Relaxed);
        }
        if let Some(first) = ranges.first()
            && self.logged_offsets.insert(first.start)
        {
            tracing::error!(
                offset = first.start,
                block_count = ranges.len(),
                "the write-ahead log has damaged blocks"
            );
        }
        (ranges.into_iter()).for_each(|range| self.damage.add_range(range));
    }
}
