//! Appending through a ring, and the thread that syncs the log's own segment.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};

use super::RingOptions;
use super::file::{MAX_BATCH_SECTOR_COUNT, RecordHeader};
use super::member::Member;
use super::state::{MAX_NAME_BYTES, NEEDS_REPLAY};
use crate::block::{BLOCK_SECTOR_COUNT, Sector};
use crate::error::IoContext;
use crate::segment::{FIRST_DATA_SECTOR, Segment, get_position};
use crate::{Error, Result};

/// A descriptor of the active segment that writes through the page cache.
struct BufferedSegment {
    file: File,
    path: PathBuf,
}

#[derive(Default)]
struct Progress {
    member: Option<Arc<Member>>,
    segment: Option<Arc<BufferedSegment>>,
    written_sector_index: u32,
    synced_sector_index: u32,
    /// The chunks written since the latest sync of the segment began.
    recent_mask: u32,
    failure: Option<String>,
}

impl Progress {
    fn verify_healthy(&self) -> Result<()> {
        self.failure
            .clone()
            .map_or(Ok(()), |cause| Err(Error::Poisoned { cause }))
    }
}

struct Shared {
    options: RingOptions,
    directory: PathBuf,
    name: String,
    progress: Mutex<Progress>,
    /// Of two concurrent syncs of one descriptor, only one would report a write error.
    sync_lock: Mutex<()>,
}

impl Shared {
    fn lock_progress(&self) -> MutexGuard<'_, Progress> {
        self.progress
            .lock()
            .expect("no thread panics with the lock")
    }

    /// Syncs what was written to the segment, and releases its copies in the ring.
    fn sync_segment(&self) -> Result<()> {
        let _guard = self.sync_lock.lock().expect("no thread panics in a sync");
        let mut progress = self.lock_progress();
        progress.verify_healthy()?;
        let end_index = progress.written_sector_index;
        let Some(segment) =
            (progress.segment.clone()).filter(|_| end_index > progress.synced_sector_index)
        else {
            return Ok(());
        };
        progress.recent_mask = 0;
        drop(progress);

        let result = segment.file.sync_data().add_context("sync", &segment.path);
        // The last page stays cached, because the next batch would have to read it.
        #[cfg(target_os = "linux")]
        {
            let length = get_position(end_index - end_index % BLOCK_SECTOR_COUNT);
            _ = rustix::fs::fadvise(
                &segment.file,
                0,
                length.try_into().ok(),
                rustix::fs::Advice::DontNeed,
            );
        }

        let mut progress = self.lock_progress();
        match &result {
            Ok(()) => progress.synced_sector_index = end_index,
            Err(error) => progress.failure = Some(error.to_string()),
        }
        if let Some(member) = &progress.member {
            member.get_slot().update_pins(|pins| match result {
                Ok(()) => progress.recent_mask.into(),
                Err(_) => pins | NEEDS_REPLAY,
            });
        }
        result
    }

    /// Joins the ring if necessary. While that fails, each append syncs the segment.
    fn update_membership(&self) -> Option<Arc<Member>> {
        let member = self.lock_progress().member.clone();
        member
            .filter(|member| !member.is_ring_deleted())
            .or_else(|| {
                self.lock_progress().member = None;
                self.sync_segment().ok()?;
                let member = Member::join_ring(&self.options, &self.directory, &self.name).ok()?;
                Some(self.lock_progress().member.insert(Arc::new(member)).clone())
            })
    }

    fn run_syncs(&self, stop_receiver: &mpsc::Receiver<()>) {
        let mut previous_pins = Vec::new();
        for round in 0u64.. {
            // Logs that start together must not sync together.
            let factors = if round == 0 { 0.1..1.1 } else { 0.9..1.1 };
            let timeout = self
                .options
                .segment_sync_interval
                .mul_f64(rand::random_range(factors));
            let should_stop = stop_receiver.recv_timeout(timeout) != Err(RecvTimeoutError::Timeout);
            // The next append reports a failure.
            if self.sync_segment().is_err() || should_stop {
                return;
            }
            // A running owner changes its pins within two rounds.
            if let Some(member) = self.update_membership()
                && let Some(parent) = self.directory.parent()
                && round % 2 == 0
            {
                member.release_inactive_owner(parent, &mut previous_pins);
            }
        }
    }
}

/// Makes batches durable. Dropping it syncs the segment.
pub(crate) struct RingWriter {
    shared: Arc<Shared>,
    log_id: u64,
    stop_sender: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl RingWriter {
    /// The sectors that [`Self::write_batch`] needs besides the batch: one before it, the others after.
    pub const EXTRA_SECTOR_COUNT: u32 = BLOCK_SECTOR_COUNT;

    /// Returns `None` if the log in `directory` does not append through the ring.
    pub fn spawn(options: RingOptions, directory: &Path, log_id: u64) -> Result<Option<Self>> {
        let name = directory.file_name().and_then(|name| name.to_str());
        let Some(name) =
            name.filter(|name| options.is_used_for_appends && name.len() <= MAX_NAME_BYTES)
        else {
            return Ok(None);
        };
        let shared = Arc::new(Shared {
            options,
            directory: directory.to_owned(),
            name: name.to_owned(),
            progress: Mutex::default(),
            sync_lock: Mutex::default(),
        });
        shared.update_membership();
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread_shared = shared.clone();
        let thread = thread::Builder::new()
            .name("wal-sync".into())
            .spawn(move || thread_shared.run_syncs(&stop_receiver))
            .add_context("start the sync thread of", directory)?;
        Ok(Some(Self {
            shared,
            log_id,
            stop_sender,
            thread: Some(thread),
        }))
    }

    /// Writes the batch that starts at `buffer[1]` to `segment`, and returns once it is durable.
    pub fn write_batch(
        &self,
        segment: &Segment,
        first_sector_index: u32,
        buffer: &mut [Sector],
    ) -> Result<()> {
        let sector_count = buffer.len() as u32 - Self::EXTRA_SECTOR_COUNT;
        let (end_index, batch_range) = (
            first_sector_index + sector_count,
            1..1 + sector_count as usize,
        );
        let is_first_batch = first_sector_index == FIRST_DATA_SECTOR;
        if is_first_batch {
            self.switch_segment(segment)?;
        }
        let mut progress = self.shared.lock_progress();
        progress.verify_healthy()?;
        let buffered = progress.segment.clone().expect("set by the first batch");
        // A write to a part of a page that is not cached would first read it from the disk.
        buffer[batch_range.end..].as_flattened_mut().fill(0);
        let write_buffered = |start_index: u32| {
            let count = end_index.next_multiple_of(BLOCK_SECTOR_COUNT) - start_index;
            let sectors =
                &buffer[(1 + start_index - first_sector_index) as usize..][..count as usize];
            (buffered
                .file
                .write_all_at(sectors.as_flattened(), get_position(start_index)))
            .add_context("write", &segment.path)
        };
        // Replay finds the active segment by its first batch.
        let is_eligible = !is_first_batch && sector_count <= MAX_BATCH_SECTOR_COUNT;
        let Some(member) = progress.member.clone().filter(|_| is_eligible) else {
            segment.write_sectors(first_sector_index, &buffer[batch_range])?;
            progress.written_sector_index = end_index;
            let expects_ring = is_first_batch || progress.recent_mask != 0;
            drop(progress);
            self.shared.sync_segment()?;
            if expects_ring && !is_eligible {
                // Caches the page in which the next batch starts.
                write_buffered(end_index - end_index % BLOCK_SECTOR_COUNT)?;
            }
            return Ok(());
        };
        write_buffered(first_sector_index)?;
        progress.written_sector_index = end_index;

        let header = RecordHeader {
            owner: self.shared.name.clone(),
            log_id: self.log_id,
            salt: segment.salt,
            first_sector_index,
            sector_count,
            synced_sector_index: progress.synced_sector_index,
            batch_checksum: crc32c::crc32c(buffer[batch_range].as_flattened()),
        };
        buffer[0] = header.encode_sector();
        let record = &buffer[..(1 + sector_count).next_multiple_of(BLOCK_SECTOR_COUNT) as usize];
        let error_epoch = member.state.error_epoch.load(SeqCst);
        let mask = member.write_record(segment.sequence, record.as_flattened());
        progress.recent_mask |= mask.unwrap_or(0);
        drop(progress);
        if mask.is_some() && member.wait_for_sync(error_epoch) {
            return Ok(());
        }
        self.shared.sync_segment()
    }

    /// Syncs the previous segment, so that only one segment ever depends on the ring.
    fn switch_segment(&self, segment: &Segment) -> Result<()> {
        self.shared.sync_segment()?;
        let path = segment.path.clone();
        let file = File::options()
            .write(true)
            .open(&path)
            .add_context("open", &path)?;
        let mut progress = self.shared.lock_progress();
        progress.segment = Some(Arc::new(BufferedSegment { file, path }));
        (progress.written_sector_index, progress.synced_sector_index) = (0, 0);
        Ok(())
    }
}

impl Drop for RingWriter {
    fn drop(&mut self) {
        _ = self.stop_sender.send(());
        _ = self.thread.take().map(JoinHandle::join);
    }
}
