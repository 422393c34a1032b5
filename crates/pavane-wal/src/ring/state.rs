//! The memory that the processes of a ring share. It is rebuilt whenever no process has it mapped.

use std::fs::File;
use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};
use std::time::Duration;

use memmap2::MmapRaw;

/// The unit of reuse. A set of chunks is a `u32` mask.
pub(super) const CHUNK_COUNT: u32 = u32::BITS;
pub(super) const MAX_NAME_BYTES: usize = 168;
const SLOT_COUNT: usize = 1024;
/// In [`Slot::pins`]: a sync of the segment does not release the chunks; only the owner's recovery does.
pub(super) const NEEDS_REPLAY: u64 = 1 << 32;
const PIN_VERSION_UNIT: u64 = 1 << 33;

/// The state of one log.
#[repr(C)]
pub(super) struct Slot {
    /// The mask of chunks with records that are not synced in the segment, [`NEEDS_REPLAY`], and a
    /// version that each update increments.
    pub pins: AtomicU64,
    /// The segment that those records belong to.
    pub sequence: AtomicU64,
    /// The chunk that the owner is about to write. No other process clears it.
    pub writing_mask: AtomicU32,
    name: [AtomicU8; MAX_NAME_BYTES],
}

impl Slot {
    pub fn get_name(&self) -> String {
        let bytes = self.name.iter().map(|byte| byte.load(SeqCst));
        String::from_utf8_lossy(&Vec::from_iter(bytes.take_while(|&byte| byte != 0))).into()
    }

    /// Replaces the mask and [`NEEDS_REPLAY`] with the result of `update`.
    pub fn update_pins(&self, update: impl Fn(u64) -> u64) {
        self.pins.update(SeqCst, SeqCst, |pins| {
            let flags = pins % PIN_VERSION_UNIT;
            (pins - flags).wrapping_add(PIN_VERSION_UNIT) | update(flags)
        });
    }
}

#[repr(C)]
pub(super) struct State {
    /// A chunk number that only grows in the high 40 bits, and the free pages of that chunk.
    cursor: AtomicU64,
    pub started_sync_count: AtomicU64,
    /// The highest value of `started_sync_count` whose sync has ended.
    pub ended_sync_number: AtomicU64,
    /// When a process took on the next sync, in monotonic microseconds, or 0.
    pub claim_time: AtomicU64,
    pub sync_start_time: AtomicU64,
    /// Incremented when a sync fails or a process joins. The kernel reports a write error once to
    /// each descriptor that was open, so after either event a successful sync may hide one.
    pub error_epoch: AtomicU64,
    /// The futex, incremented after each sync.
    pub wake_count: AtomicU32,
    pub chunk_page_count: AtomicU32,
    slot_count: AtomicU32,
    slots: [Slot; SLOT_COUNT],
}

impl State {
    pub fn list_slots(&self) -> &[Slot] {
        &self.slots[..SLOT_COUNT.min(self.slot_count.load(SeqCst) as usize)]
    }

    /// Returns the index of the slot of `name`, unless all are taken. Requires the join lock.
    pub fn assign_slot(&self, name: &str) -> Option<usize> {
        let slots = self.list_slots();
        slots
            .iter()
            .position(|slot| slot.get_name() == name)
            .or_else(|| {
                let bytes = name.bytes().chain(std::iter::repeat(0));
                for (target, byte) in self.slots.get(slots.len())?.name.iter().zip(bytes) {
                    target.store(byte, SeqCst);
                }
                Some(self.slot_count.fetch_add(1, SeqCst) as usize)
            })
    }

    /// Reserves `page_count` pages and sets `slot.writing_mask`, which the caller clears. Returns the
    /// index of the first page, or `None` if the ring is full.
    pub fn reserve_pages(&self, slot: &Slot, page_count: u64) -> Option<u64> {
        let chunk_page_count = u64::from(self.chunk_page_count.load(SeqCst));
        let get_index = |number: u64| number % u64::from(CHUNK_COUNT);
        let mut page_index = 0;
        let advance_cursor = |cursor: u64| {
            let (mut number, mut free_count) = (cursor >> 24, cursor % (1 << 24));
            if page_count > free_count {
                // An owner sets `pins` before it clears `writing_mask`, so this order misses neither.
                let pinned_mask = self.list_slots().iter().fold(0, |mask, slot| {
                    mask | slot.writing_mask.load(SeqCst) | slot.pins.load(SeqCst) as u32
                });
                number = (number + 1..number + u64::from(CHUNK_COUNT))
                    .find(|&number| pinned_mask >> get_index(number) & 1 == 0)
                    .filter(|_| page_count <= chunk_page_count)?;
                free_count = chunk_page_count;
            }
            slot.writing_mask.store(1 << get_index(number), SeqCst);
            page_index = (get_index(number) + 1) * chunk_page_count - free_count;
            Some(number << 24 | (free_count - page_count))
        };
        self.cursor
            .try_update(SeqCst, SeqCst, advance_cursor)
            .ok()?;
        Some(page_index)
    }

    /// Returns the mask of the chunk that holds the page at `page_index`.
    pub fn get_chunk_mask(&self, page_index: u64) -> u32 {
        1u32.unbounded_shl((page_index / u64::from(self.chunk_page_count.load(SeqCst))) as u32)
    }

    /// Blocks for at most `timeout` while `self.wake_count` equals `wake_count`.
    pub fn wait_for_wake(&self, wake_count: u32, timeout: Duration) {
        #[cfg(target_os = "linux")]
        {
            use rustix::thread::futex;
            let timeout = timeout.try_into().expect("the timeout is short");
            _ = futex::wait(
                &self.wake_count,
                futex::Flags::empty(),
                wake_count,
                Some(&timeout),
            );
        }
        #[cfg(not(target_os = "linux"))]
        if self.wake_count.load(SeqCst) == wake_count {
            std::thread::sleep(timeout.min(Duration::from_millis(1)));
        }
    }

    pub fn wake_waiters(&self) {
        self.wake_count.fetch_add(1, SeqCst);
        #[cfg(target_os = "linux")]
        {
            use rustix::thread::futex;
            _ = futex::wake(&self.wake_count, futex::Flags::empty(), i32::MAX as u32);
        }
    }
}

/// A mapping of the state file.
pub(super) struct SharedState(MmapRaw);

impl SharedState {
    pub fn map_file(file: &File) -> io::Result<Self> {
        let mapping = MmapRaw::map_raw(file)?;
        if mapping.len() != size_of::<State>() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(Self(mapping))
    }
}

impl std::ops::Deref for SharedState {
    type Target = State;

    #[allow(unsafe_code)]
    fn deref(&self) -> &State {
        // SAFETY: the mapping is page-aligned, has the size of `State` and lives as long as `self`.
        // `State` holds only atomic integers, so any bytes and any concurrent update are valid.
        unsafe { &*self.0.as_ptr().cast() }
    }
}
