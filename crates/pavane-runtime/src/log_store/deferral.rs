//! Decides when a follower delays its writes, so that a congested disk serves the replicas for which
//! commits wait. It performs no I/O (journal/deferred-writes.md).
//!
//! A follower delays only while its group keeps committing entries that it has not synced. To the
//! protocol that is a slow disk: no acknowledgement leaves before its sync.

use std::time::Duration;

use pavane_core::LogProgress;

/// With fewer logs on a disk, a slow sync is rarely caused by the others.
const MIN_SHARING_COUNT: usize = 32;
/// A sync that exceeds this duration, plus the transfer of its bytes, indicates congestion.
const MAX_USUAL_SYNC_DURATION: Duration = Duration::from_millis(10);
const TRANSFER_TIME_PER_MIB: Duration = Duration::from_millis(10);
/// The pause after such a sync, as a multiple of the excess.
const PAUSE_FACTOR: u32 = 200;
const MAX_PAUSE: Duration = Duration::from_secs(5);
/// The time of changes in one queued record. Two are written in this time, so the queue drains without a burst.
const RECORD_INTERVAL: Duration = Duration::from_millis(500);
/// A group whose commit index has not risen for this long may be waiting for this replica.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(300);
/// The limits on the queue. They bound its memory and the syncs before a vote, and lie below `backlog_bytes`.
const MAX_QUEUED_BYTES: usize = 12 << 20;
const MAX_QUEUED_RECORD_COUNT: usize = 32;

#[derive(Default)]
pub(crate) struct Deferral {
    is_enabled: bool,
    commit_index: u64,
    /// The last entry of the last synced record.
    synced_index: u64,
    /// No write is delayed beyond this time.
    progress_deadline: Duration,
    pause_end: Duration,
    next_record_time: Duration,
    queued_bytes: usize,
    queued_record_count: usize,
}

impl Deferral {
    /// `sharing_count` is the number of logs on the host. Beside witnesses, a late full replica would
    /// add writes, because they then store the entries.
    pub fn new(sharing_count: usize, has_witnesses: bool) -> Self {
        Self {
            is_enabled: sharing_count >= MIN_SHARING_COUNT && !has_witnesses,
            ..Self::default()
        }
    }

    /// `progress` is `None` unless the node may delay its writes.
    pub fn record_progress(&mut self, progress: Option<LogProgress>, now: Duration) {
        match progress.filter(|_| self.is_enabled) {
            Some(progress) if progress.commit_index <= self.commit_index => {}
            Some(progress) => {
                self.commit_index = progress.commit_index;
                self.progress_deadline = now + PROGRESS_TIMEOUT;
            }
            None => self.progress_deadline = Duration::ZERO,
        }
    }

    /// Notes that a record of `byte_count` bytes, which ends with the entry at `last_index`, was synced at `now`.
    pub fn record_sync(
        &mut self,
        last_index: u64,
        byte_count: usize,
        duration: Duration,
        now: Duration,
    ) {
        self.synced_index = last_index;
        let transfer_time = TRANSFER_TIME_PER_MIB.mul_f64(byte_count as f64 / f64::from(1 << 20));
        let excess = duration.saturating_sub(MAX_USUAL_SYNC_DURATION + transfer_time);
        let min_pause = match self.queued_record_count {
            0 => Duration::ZERO,
            _ => (RECORD_INTERVAL / 2).saturating_sub(duration),
        };
        self.pause_end = now + (excess * PAUSE_FACTOR).clamp(min_pause, MAX_PAUSE);
    }

    /// Returns the time before which no write starts, if that is after `now`.
    pub fn get_pause_end(&self, now: Duration) -> Option<Duration> {
        let may_pause = self.commit_index > self.synced_index
            && self.queued_bytes < MAX_QUEUED_BYTES
            && self.queued_record_count < MAX_QUEUED_RECORD_COUNT;
        Some(self.pause_end.min(self.progress_deadline)).filter(|&end| may_pause && now < end)
    }

    /// Returns whether the pending changes become a queued record at `now`.
    pub fn is_record_due(&self, now: Duration) -> bool {
        now >= self.next_record_time && self.get_pause_end(now).is_some()
    }

    pub fn add_record(&mut self, byte_count: usize, now: Duration) {
        self.next_record_time = now + RECORD_INTERVAL;
        self.queued_bytes += byte_count;
        self.queued_record_count += 1;
    }

    pub fn remove_record(&mut self, byte_count: usize) {
        self.queued_bytes -= byte_count;
        self.queued_record_count -= 1;
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::from_secs(10);

    fn create_progress(commit_index: u64) -> Option<LogProgress> {
        Some(LogProgress {
            last_index: commit_index + 1,
            commit_index,
        })
    }

    /// Returns `deferral` after a sync of `sync_ms` up to entry 5, while the group has committed `commit_index`.
    fn sync_record(mut deferral: Deferral, sync_ms: u64, commit_index: u64) -> Deferral {
        deferral.record_progress(create_progress(commit_index), START);
        deferral.record_sync(5, 0, Duration::from_millis(sync_ms), START);
        deferral
    }

    fn create_paused() -> Deferral {
        sync_record(Deferral::new(MIN_SHARING_COUNT, false), 1000, 6)
    }

    #[test]
    fn only_an_overtaken_follower_on_a_shared_congested_disk_pauses() {
        for (sharing_count, has_witnesses, sync_ms, commit_index, is_expected) in [
            (MIN_SHARING_COUNT, false, 30, 6, true),
            (MIN_SHARING_COUNT - 1, false, 30, 6, false),
            (MIN_SHARING_COUNT, true, 30, 6, false),
            (MIN_SHARING_COUNT, false, 10, 6, false),
            (MIN_SHARING_COUNT, false, 30, 5, false),
        ] {
            let deferral = Deferral::new(sharing_count, has_witnesses);
            let deferral = sync_record(deferral, sync_ms, commit_index);
            assert_eq!(deferral.get_pause_end(START).is_some(), is_expected);
        }
    }

    #[test]
    fn transfer_of_a_large_record_is_no_congestion() {
        let mut deferral = create_paused();
        deferral.record_sync(5, 8 << 20, Duration::from_millis(80), START);
        assert_eq!(deferral.get_pause_end(START), None);
    }

    #[test]
    fn pause_ends_when_the_commit_index_stops_rising() {
        let (mut deferral, deadline) = (create_paused(), START + PROGRESS_TIMEOUT);
        deferral.record_progress(create_progress(6), deadline);
        assert_eq!(deferral.get_pause_end(START), Some(deadline));
        assert_eq!(deferral.get_pause_end(deadline), None);
        deferral.record_progress(create_progress(7), deadline);
        assert!(deferral.get_pause_end(deadline).is_some());
        deferral.record_progress(None, deadline);
        assert_eq!(deferral.get_pause_end(deadline), None);
        deferral.record_progress(create_progress(8), START + MAX_PAUSE);
        assert_eq!(deferral.get_pause_end(START + MAX_PAUSE), None);
    }

    #[test]
    fn full_queue_ends_the_pause() {
        for (record_count, byte_count) in [(1, MAX_QUEUED_BYTES), (MAX_QUEUED_RECORD_COUNT, 1)] {
            let mut deferral = create_paused();
            (0..record_count).for_each(|_| deferral.add_record(byte_count, START));
            assert_eq!(deferral.get_pause_end(START), None);
            deferral.remove_record(byte_count);
            assert!(deferral.get_pause_end(START).is_some());
        }
    }

    #[test]
    fn queue_drains_at_twice_the_rate_of_its_records() {
        let mut deferral = create_paused();
        assert!(deferral.is_record_due(START));
        deferral.add_record(1, START);
        assert!(!deferral.is_record_due(START));
        deferral.record_sync(5, 1, Duration::ZERO, START);
        let expected = START + RECORD_INTERVAL / 2;
        assert_eq!(deferral.get_pause_end(START), Some(expected));
    }
}
