//! The state that all threads of one run share.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use metastore_api::{LEASE_PREFIX, compute_shard_index};

use super::verifier::{KeyState, RequestIdentity, SendPoint};
use crate::workload::{KeyShape, KeySpace, LengthTable, Workload, parse_digits, write_digits};

const CLIENT_DIGIT_COUNT: usize = 6;

/// The random prefix of a run's client ids and leases, which keeps those of all runs disjoint.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct RunId(pub [u8; 13]);

impl RunId {
    pub fn generate() -> Self {
        let text = format!("{:012x}-", rand::random::<u64>() >> 16);
        Self(text.as_bytes().try_into().expect("48 bits are 12 digits"))
    }

    /// Returns whether `name` starts with the id of any run.
    pub fn is_prefix_of(name: &[u8]) -> bool {
        matches!(name.first_chunk::<13>(), Some([digits @ .., b'-']) if digits.iter().all(u8::is_ascii_hexdigit))
    }

    pub fn append_client_id(&self, output: &mut Vec<u8>, client_index: u32) {
        let mut digits = [0; CLIENT_DIGIT_COUNT];
        write_digits(&mut digits, client_index);
        output.extend_from_slice(&self.0);
        output.extend_from_slice(&digits);
    }

    /// Returns `None` for a client of another run.
    pub fn parse_identity(&self, client_id: &[u8], request_id: u64) -> Option<RequestIdentity> {
        let client_index = parse_digits(client_id.strip_prefix(&self.0)?)?;
        Some(RequestIdentity {
            client_index,
            request_id,
        })
    }
}

/// Names the clients, keys and leases of a run, and holds what it has observed.
///
/// Key indices below `keys.get_total_count()` are the workload's keys; the following ones are leases.
pub struct Run {
    pub workload: Workload,
    pub shard_count: usize,
    pub keys: KeySpace,
    pub lease_keys: KeySpace,
    pub lengths: LengthTable,
    pub id: RunId,
    /// The deletions of leases that the log has shown below `release_position`.
    pub freed_lease_count: AtomicU64,
    /// The end of the log before the run released its leases.
    pub release_position: OnceLock<u64>,
    /// The last position that the log has shown.
    pub logged_position: AtomicU64,
    origin: Instant,
    /// The highest position in any response so far.
    observed_position: CachePadded<AtomicU64>,
    /// For each key, twice its last known write's version, plus 1 unless that write is a delete.
    versions: Vec<AtomicU64>,
}

impl Run {
    #[cfg(test)]
    pub fn new(workload: Workload, shard_count: usize) -> Self {
        Self::with_lease_id(workload, shard_count, RunId::generate())
    }

    /// Processes with the same `lease_id` have the same leases.
    pub fn with_lease_id(workload: Workload, shard_count: usize, lease_id: RunId) -> Self {
        let id = RunId::generate();
        let keys = KeySpace::new(&workload.keys);
        let lease_count = workload
            .leases
            .as_ref()
            .map_or(0, |leases| leases.count.get());
        let prefix = format!("{LEASE_PREFIX}{}", lease_id.0.escape_ascii());
        Self {
            shard_count,
            lease_keys: KeySpace::new(&KeyShape {
                count: lease_count,
                prefix,
                ..KeyShape::default()
            }),
            lengths: LengthTable::new(&workload.values),
            versions: (0..keys.get_total_count() + lease_count)
                .map(|_| AtomicU64::new(0))
                .collect(),
            keys,
            workload,
            id,
            freed_lease_count: AtomicU64::new(0),
            release_position: OnceLock::new(),
            logged_position: AtomicU64::new(0),
            origin: Instant::now(),
            observed_position: CachePadded::default(),
        }
    }

    /// The count of keys and leases.
    pub fn get_index_count(&self) -> usize {
        self.versions.len()
    }

    pub fn get_time_us(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }

    /// The inverse of [`Self::get_time_us`].
    pub fn get_instant(&self, time_us: u64) -> Instant {
        self.origin + Duration::from_micros(time_us)
    }

    pub fn get_send_point(&self) -> SendPoint {
        SendPoint {
            floor: self.observed_position.load(Ordering::Acquire),
            time_us: self.get_time_us(),
        }
    }

    pub fn record_position(&self, position: u64) {
        self.observed_position.fetch_max(position, Ordering::AcqRel);
    }

    /// Returns the last known version of `key`, or `None` if it is believed to be absent.
    pub fn get_version(&self, key: u32) -> Option<u64> {
        let entry = self.versions[key as usize].load(Ordering::Relaxed);
        (entry % 2 == 1).then_some(entry / 2)
    }

    pub fn record_write(&self, key: u32, version: u64, is_present: bool) {
        let (slot, entry) = (
            &self.versions[key as usize],
            version << 1 | u64::from(is_present),
        );
        // Not atomic as a whole: a lost update costs a conflict at worst, and the log reader repairs it.
        if slot.load(Ordering::Relaxed) < entry {
            slot.store(entry, Ordering::Relaxed);
        }
    }

    pub fn record_states(&self, states: &[KeyState]) {
        for (key, state) in (0..).zip(states) {
            if let Some(version) = state.get_version() {
                self.record_write(key, version, true);
            }
        }
    }

    pub fn append_key(&self, output: &mut Vec<u8>, key: u32) {
        match key.checked_sub(self.keys.get_total_count()) {
            None => self.keys.append_key(output, key),
            Some(lease_index) => self.lease_keys.append_key(output, lease_index),
        }
    }

    pub fn parse_lease_key(&self, key: &[u8]) -> Option<u32> {
        Some(self.keys.get_total_count() + self.lease_keys.parse_key(key)?)
    }

    /// `buffer` is scratch space.
    pub fn compute_shard(&self, key: u32, buffer: &mut Vec<u8>) -> usize {
        buffer.clear();
        self.keys.append_key(buffer, key);
        compute_shard_index(buffer, self.shard_count)
    }
}
