use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use super::RingOptions;
use super::file::{RECORDS_NAME, RecordHeader, list_records};
use super::member::Member;
use super::state::CHUNK_COUNT;
use crate::segment::get_segment_path;
use crate::{Allocation, Directory, Error, Identity, Options, Result, Writer};

const PAGE: [u8; 4096] = [1; _];
/// Each record of these tests takes one page.
const RING_PAGE_COUNT: usize = 2 * CHUNK_COUNT as usize;
const RECORD_BYTES: usize = 1000;

struct Machine(tempfile::TempDir);

impl Machine {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn get_options(&self) -> RingOptions {
        RingOptions {
            path: self.0.path().join("ring"),
            is_used_for_appends: true,
            capacity_bytes: (RING_PAGE_COUNT * PAGE.len()) as u64,
            segment_sync_interval: Duration::from_secs(86_400),
        }
    }

    /// Verifies the records of the log `name`, and returns their count.
    fn open_with_ring(&self, name: &str, ring: RingOptions) -> Result<(Writer, usize)> {
        let identity = Identity {
            cluster: "test".into(),
            node: name.into(),
        };
        let mut directory = Directory::lock(&self.0.path().join(name), identity)?;
        directory.set_ring(ring)?;
        let mut recovery = directory.recover(Options {
            allocation: Allocation::Reserve,
            ..Options::default()
        })?;
        let mut count = 0;
        while let Some((offset, record)) = recovery.read_record()? {
            assert_eq!(record, create_record(offset));
            count += 1;
        }
        Ok((recovery.finish()?, count))
    }

    fn open_log(&self, name: &str) -> Writer {
        self.open_with_ring(name, self.get_options()).unwrap().0
    }

    fn count_records(&self, name: &str) -> Result<usize> {
        Ok(self.open_with_ring(name, self.get_options())?.1)
    }

    fn join_ring(&self, name: &str) -> Member {
        Member::join_ring(&self.get_options(), self.0.path(), name).unwrap()
    }

    fn get_first_segment_path(&self, name: &str) -> PathBuf {
        get_segment_path(&self.0.path().join(name), 0)
    }

    fn get_records_path(&self) -> PathBuf {
        self.get_options().path.join(RECORDS_NAME)
    }

    fn list_records(&self, name: &str) -> Vec<(RecordHeader, u64)> {
        let path = self.get_records_path();
        list_records(&File::open(&path).unwrap(), &path, |header| {
            header.owner == name
        })
        .unwrap()
    }

    fn overwrite_ring(&self, position: u64, bytes: &[u8]) {
        let file = File::options()
            .write(true)
            .open(self.get_records_path())
            .unwrap();
        file.write_all_at(bytes, position).unwrap();
    }

    /// Appends `count` records, then resets every `stride`th sector that only the ring made durable.
    fn append_and_lose_power(&self, name: &str, count: usize, stride: usize) {
        let (mut writer, path) = (self.open_log(name), self.get_first_segment_path(name));
        append_records(&mut writer, 1);
        let synced = fs::read(&path).unwrap();
        append_records(&mut writer, count - 1);
        drop(writer);
        let mut bytes = fs::read(&path).unwrap();
        for (sector, synced) in bytes
            .chunks_mut(512)
            .zip(synced.chunks(512))
            .step_by(stride)
        {
            sector.copy_from_slice(synced);
        }
        fs::write(path, bytes).unwrap();
    }
}

fn create_record(offset: u64) -> Vec<u8> {
    offset.to_le_bytes().repeat(RECORD_BYTES / 8)
}

fn append_records(writer: &mut Writer, count: usize) {
    for _ in 0..count {
        let offset = writer.get_end_offset();
        writer.append(offset, &[create_record(offset)]).unwrap();
    }
}

/// Writes three times the ring's capacity, and returns the mask of the chunks that were used.
fn overwrite_free_chunks(member: &Member) -> u32 {
    (0..3 * RING_PAGE_COUNT).fold(0, |mask, _| {
        member.get_slot().update_pins(|_| 0);
        mask | member.write_record(0, &PAGE).unwrap()
    })
}

#[test]
fn power_loss_keeps_acknowledged_records() {
    for stride in [1, 2, 7] {
        let machine = Machine::new();
        machine.append_and_lose_power("a", 20, stride);
        machine.append_and_lose_power("b", 10, stride);
        assert_eq!(machine.list_records("a").len(), 19);
        append_records(&mut machine.open_log("a"), 5);
        assert_eq!(machine.count_records("a").unwrap(), 25);
        let ring = RingOptions {
            is_used_for_appends: false,
            ..machine.get_options()
        };
        assert_eq!(machine.open_with_ring("b", ring).unwrap().1, 10);
    }
}

#[test]
fn records_of_an_owner_that_stays_down_after_a_power_loss_are_kept() {
    let machine = Machine::new();
    machine.append_and_lose_power("a", 20, 1);
    let (member, mut pins) = (machine.join_ring("b"), Vec::new());
    for _ in 0..3 {
        member.release_inactive_owner(machine.0.path(), &mut pins);
        assert_ne!(overwrite_free_chunks(&member), u32::MAX);
    }
    assert_eq!(machine.count_records("a").unwrap(), 20);
    assert_eq!(overwrite_free_chunks(&member), u32::MAX);
}

#[test]
fn chunks_of_an_inactive_owner_are_reused_only_after_its_segment_is_synced() {
    let machine = Machine::new();
    let mut writer = machine.open_log("a");
    append_records(&mut writer, 5);
    let (member, mut pins) = (machine.join_ring("b"), Vec::new());
    for expected_mask in [!0b110, u32::MAX] {
        member.release_inactive_owner(machine.0.path(), &mut pins);
        assert_eq!(overwrite_free_chunks(&member), expected_mask);
    }
}

#[test]
fn chunk_of_a_process_paused_before_its_write_is_not_reused() {
    let machine = Machine::new();
    let (paused, member) = (machine.join_ring("a"), machine.join_ring("b"));
    paused.write_record(0, &PAGE).unwrap();
    assert_eq!(paused.state.reserve_pages(paused.get_slot(), 1), Some(3));
    let mut pins = Vec::new();
    for _ in 0..3 {
        member.release_inactive_owner(machine.0.path(), &mut pins);
        assert_eq!(overwrite_free_chunks(&member), !0b10);
    }
}

#[test]
fn waiter_takes_over_from_a_process_paused_in_its_sync() {
    let machine = Machine::new();
    let member = machine.join_ring("a");
    let state = &*member.state;
    assert!(member.wait_for_sync(state.error_epoch.load(SeqCst)));
    state
        .claim_time
        .store(state.sync_start_time.load(SeqCst), SeqCst);
    state.started_sync_count.fetch_add(1, SeqCst);
    assert!(member.wait_for_sync(state.error_epoch.load(SeqCst)));
    assert_eq!(state.ended_sync_number.load(SeqCst), 3);
}

#[test]
fn process_paused_while_it_joins_blocks_no_append() {
    let machine = Machine::new();
    drop(machine.join_ring("a"));
    let join_lock = File::open(machine.get_options().path).unwrap();
    join_lock.lock().unwrap();
    append_records(&mut machine.open_log("b"), 5);
    assert!(machine.list_records("b").is_empty());
    assert_eq!(machine.count_records("b").unwrap(), 5);
}

#[cfg(target_os = "linux")]
#[test]
fn failed_sync_acknowledges_nothing_for_any_waiter() {
    let machine = Machine::new();
    let (waiter, mut failing) = (machine.join_ring("a"), machine.join_ring("b"));
    failing.file = File::open("/dev/null").unwrap();
    let error_epoch = waiter.state.error_epoch.load(SeqCst);
    assert!(!failing.wait_for_sync(error_epoch));
    assert!(!waiter.wait_for_sync(error_epoch));
    assert!(waiter.wait_for_sync(waiter.state.error_epoch.load(SeqCst)));
}

#[test]
fn full_ring_and_large_batch_sync_the_segment() {
    let machine = Machine::new();
    let mut writer = machine.open_log("a");
    let count_synced_indices = || {
        let indices = machine
            .list_records("a")
            .into_iter()
            .map(|(header, _)| header.synced_sector_index);
        std::collections::HashSet::<u32>::from_iter(indices).len()
    };
    append_records(&mut writer, 1 + RING_PAGE_COUNT);
    assert_eq!(count_synced_indices(), 1);
    append_records(&mut writer, 2);
    assert_eq!(count_synced_indices(), 2);
    writer
        .append(writer.get_end_offset(), &[[1; 10_000]])
        .unwrap();
    append_records(&mut writer, 1);
    assert_eq!(count_synced_indices(), 3);
}

#[test]
fn directory_of_a_running_log_is_complete_without_the_ring() {
    let (machine, other) = (Machine::new(), Machine::new());
    let mut writer = machine.open_log("a");
    append_records(&mut writer, 20);
    fs::create_dir(other.0.path().join("a")).unwrap();
    for entry in fs::read_dir(machine.0.path().join("a")).unwrap().flatten() {
        fs::copy(
            entry.path(),
            other.0.path().join("a").join(entry.file_name()),
        )
        .unwrap();
    }
    assert_eq!(other.count_records("a").unwrap(), 20);
}

#[test]
fn emptied_directory_stays_empty() {
    let machine = Machine::new();
    machine.append_and_lose_power("a", 20, 1);
    fs::remove_dir_all(machine.0.path().join("a")).unwrap();
    append_records(&mut machine.open_log("a"), 1);
    assert_eq!(machine.count_records("a").unwrap(), 1);
}

#[test]
fn old_copy_ignores_records_that_do_not_continue_it() {
    let machine = Machine::new();
    // The ring fills, so its live records start long after the first record.
    machine.append_and_lose_power("a", RING_PAGE_COUNT + 10, 1);
    append_records(&mut machine.open_log("a"), 2);
    assert_eq!(machine.count_records("a").unwrap(), 3);
}

#[test]
fn ring_that_returns_does_not_extend_a_segment_with_a_successor() {
    let machine = Machine::new();
    machine.append_and_lose_power("a", 20, 1);
    let ring = fs::read(machine.get_records_path()).unwrap();
    fs::remove_dir_all(machine.get_options().path).unwrap();
    append_records(&mut machine.open_log("a"), 2);
    machine.overwrite_ring(0, &ring);
    assert_eq!(machine.count_records("a").unwrap(), 3);
}

#[test]
fn corrupt_ring_leaves_an_older_log_or_reports_corruption() {
    for (stride, expected) in [(1, Ok(6)), (7, Err(true))] {
        let machine = Machine::new();
        machine.append_and_lose_power("a", 20, stride);
        machine.overwrite_ring(0, b"damaged");
        for (_, position) in &machine.list_records("a")[5..10] {
            machine.overwrite_ring(position + 100, b"damaged");
        }
        assert_eq!(
            machine
                .count_records("a")
                .map_err(|error| error.is_corruption()),
            expected
        );
    }
}

#[test]
fn ring_is_private_and_another_version_is_refused() {
    let machine = Machine::new();
    append_records(&mut machine.open_log("a"), 2);
    for entry in fs::read_dir(machine.get_options().path).unwrap().flatten() {
        assert_eq!(
            entry.metadata().unwrap().permissions().mode() & 0o777,
            0o600
        );
    }
    machine.overwrite_ring(8, &[99]);
    let checksum = crc32c::crc32c(&fs::read(machine.get_records_path()).unwrap()[..508]);
    machine.overwrite_ring(508, &checksum.to_le_bytes());
    assert!(matches!(
        machine.count_records("a"),
        Err(Error::UnsupportedVersion { version: 99, .. })
    ));
}

#[test]
fn concurrent_logs_read_and_recover_their_records_across_segments() {
    let machine = &Machine::new();
    std::thread::scope(|scope| {
        for name in ["a", "b", "c", "d"] {
            scope.spawn(move || {
                let ring = RingOptions {
                    segment_sync_interval: Duration::from_millis(20),
                    ..machine.get_options()
                };
                let mut writer = machine.open_with_ring(name, ring).unwrap().0;
                let reader = writer.create_reader();
                for _ in 0..30 {
                    append_records(&mut writer, 10);
                    let offset = writer.get_end_offset() - RECORD_BYTES as u64;
                    assert_eq!(
                        reader.read_range(offset, RECORD_BYTES).unwrap(),
                        create_record(offset)
                    );
                }
                drop(writer);
                assert_eq!(machine.count_records(name).unwrap(), 300);
            });
        }
    });
}
