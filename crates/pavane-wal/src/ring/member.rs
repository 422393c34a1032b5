//! One log's use of a ring: joining, writing records and sharing syncs.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use super::RingOptions;
use super::file::{PAGE_BYTES, RECORDS_NAME, list_records, prepare_file, remove_synced_records};
use super::state::{CHUNK_COUNT, NEEDS_REPLAY, SharedState, Slot, State};
use crate::directory::{FILE_MODE, create_directory};
use crate::segment::get_segment_path;

const STATE_NAME: &str = "state";
/// The shortest time between the starts of two syncs.
const SYNC_INTERVAL_MICROS: u64 = 2_000;
/// After this time a waiter takes over from the process that claimed the sync.
const CLAIM_TIMEOUT_MICROS: u64 = 20_000;

fn get_monotonic_micros() -> u64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

fn open_file(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).mode(FILE_MODE);
    options.create(true).truncate(false).open(path)
}

/// Creates the state of a ring that no process uses. The machine may have lost power, so each
/// record stays pinned until its owner has recovered.
fn rebuild_state(file: &File, options: &RingOptions) -> io::Result<SharedState> {
    let path = options.path.join(RECORDS_NAME);
    let mut records = list_records(file, &path, |_| true).map_err(io::Error::other)?;
    remove_synced_records(&mut records);
    let min_bytes = u64::from(CHUNK_COUNT) * PAGE_BYTES;
    prepare_file(file, options.capacity_bytes.max(min_bytes))?;

    // Members of a deleted ring file may still map the old state.
    let path = options.path.join(STATE_NAME);
    if path.exists() {
        fs::remove_file(&path)?;
    }
    let mut state_file = open_file(&path)?;
    state_file.write_all(&vec![0; size_of::<State>()])?;
    let state = SharedState::map_file(&state_file)?;
    let page_count = (file.metadata()?.len() - PAGE_BYTES) / min_bytes;
    state
        .chunk_page_count
        .store(page_count.min(1 << 20) as u32, SeqCst);
    for (header, position) in records {
        let index = state
            .assign_slot(&header.owner)
            .ok_or(io::ErrorKind::QuotaExceeded)?;
        let mask = state.get_chunk_mask((position / PAGE_BYTES).saturating_sub(1));
        state.list_slots()[index].update_pins(|pins| pins | NEEDS_REPLAY | u64::from(mask));
    }
    Ok(state)
}

pub(super) struct Member {
    /// Holds a shared lock, which shows that `state` is in use.
    pub file: File,
    pub state: SharedState,
    slot_index: usize,
}

impl Member {
    /// Joins as `name` and releases that name's records, so its log must be recovered and synced.
    /// Fails with `WouldBlock` while another process joins.
    pub fn join_ring(options: &RingOptions, directory: &Path, name: &str) -> io::Result<Self> {
        create_directory(&options.path).map_err(io::Error::other)?;
        let join_lock = File::open(&options.path)?;
        if join_lock.metadata()?.dev() != fs::metadata(directory)?.dev() {
            return Err(io::ErrorKind::CrossesDevices.into());
        }
        join_lock.try_lock()?;
        let file = open_file(&options.path.join(RECORDS_NAME))?;
        let state = match file.try_lock() {
            Ok(()) => {
                // If this process dies, the next one must not take its lock for that of a member.
                file.unlock()?;
                let state = rebuild_state(&file, options)?;
                join_lock.sync_all()?;
                state
            }
            Err(TryLockError::WouldBlock) => {
                SharedState::map_file(&open_file(&options.path.join(STATE_NAME))?)?
            }
            Err(error) => return Err(error.into()),
        };
        file.try_lock_shared()?;
        let slot_index = state
            .assign_slot(name)
            .ok_or(io::ErrorKind::QuotaExceeded)?;
        state.error_epoch.fetch_add(1, SeqCst);
        let member = Self {
            file,
            state,
            slot_index,
        };
        member.get_slot().update_pins(|_| 0);
        member.get_slot().writing_mask.store(0, SeqCst);
        Ok(member)
    }

    pub fn get_slot(&self) -> &Slot {
        &self.state.list_slots()[self.slot_index]
    }

    pub fn is_ring_deleted(&self) -> bool {
        self.file
            .metadata()
            .is_ok_and(|metadata| metadata.nlink() == 0)
    }

    /// Writes `record`, which is whole pages, for the segment `sequence`. Returns the mask of the
    /// chunk that it pinned, or `None` if the ring is full or the write failed.
    pub fn write_record(&self, sequence: u64, record: &[u8]) -> Option<u32> {
        let slot = self.get_slot();
        let mask = (self
            .state
            .reserve_pages(slot, record.len() as u64 / PAGE_BYTES))
        .filter(|index| {
            self.file
                .write_all_at(record, (1 + index) * PAGE_BYTES)
                .is_ok()
        })
        .map(|index| self.state.get_chunk_mask(index));
        if let Some(mask) = mask {
            slot.sequence.store(sequence, SeqCst);
            slot.update_pins(|pins| pins | u64::from(mask));
        }
        slot.writing_mask.store(0, SeqCst);
        mask
    }

    /// Waits for a sync that starts after this call does. Returns whether the records that were
    /// written since `error_epoch` was read are durable.
    pub fn wait_for_sync(&self, error_epoch: u64) -> bool {
        let state = &*self.state;
        let earlier_sync_count = state.started_sync_count.load(SeqCst);
        loop {
            let wake_count = state.wake_count.load(SeqCst);
            if state.ended_sync_number.load(SeqCst) > earlier_sync_count {
                return state.error_epoch.load(SeqCst) == error_epoch;
            }
            let (claim_time, now) = (state.claim_time.load(SeqCst), get_monotonic_micros());
            let remaining_micros = CLAIM_TIMEOUT_MICROS.saturating_sub(now.abs_diff(claim_time));
            if remaining_micros > 0 {
                state.wait_for_wake(wake_count, Duration::from_micros(remaining_micros));
            } else if state
                .claim_time
                .compare_exchange(claim_time, now, SeqCst, SeqCst)
                .is_ok()
            {
                self.sync_ring(now);
            }
        }
    }

    fn sync_ring(&self, claim_time: u64) {
        let state = &*self.state;
        let elapsed_micros = claim_time.abs_diff(state.sync_start_time.load(SeqCst));
        std::thread::sleep(Duration::from_micros(
            SYNC_INTERVAL_MICROS.saturating_sub(elapsed_micros),
        ));
        state.sync_start_time.store(get_monotonic_micros(), SeqCst);
        let number = state.started_sync_count.fetch_add(1, SeqCst) + 1;
        if self.file.sync_data().is_err() {
            state.error_epoch.fetch_add(1, SeqCst);
        }
        state.ended_sync_number.fetch_max(number, SeqCst);
        _ = state
            .claim_time
            .compare_exchange(claim_time, 0, SeqCst, SeqCst);
        state.wake_waiters();
    }

    /// Syncs the segment of one log in `parent` whose pins still equal `previous_pins`, and releases
    /// its chunks. Then stores the current pins in `previous_pins`.
    pub fn release_inactive_owner(&self, parent: &Path, previous_pins: &mut Vec<u64>) {
        let slots = self.state.list_slots();
        let inactive = slots.iter().zip(&*previous_pins).find(|&(slot, &pins)| {
            pins as u32 != 0 && pins & NEEDS_REPLAY == 0 && slot.pins.load(SeqCst) == pins
        });
        if let Some((slot, _)) = inactive {
            // The new version keeps other members from syncing the same file.
            slot.update_pins(|pins| pins);
            let pins = slot.pins.load(SeqCst);
            let path = get_segment_path(&parent.join(slot.get_name()), slot.sequence.load(SeqCst));
            let is_released = match File::open(path).map(|file| file.sync_data()) {
                Ok(Ok(())) => true,
                Ok(Err(_)) => {
                    slot.update_pins(|pins| pins | NEEDS_REPLAY);
                    false
                }
                Err(error) => error.kind() == io::ErrorKind::NotFound,
            };
            if is_released && pins & NEEDS_REPLAY == 0 {
                _ = slot
                    .pins
                    .compare_exchange(pins, pins & !u64::from(u32::MAX), SeqCst, SeqCst);
            }
        }
        *previous_pins = slots.iter().map(|slot| slot.pins.load(SeqCst)).collect();
    }
}
