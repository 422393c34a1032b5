//! Lower bounds on the deadlines of frames, one for each block of slots.
//!
//! Most timeouts are cancelled, which costs nothing here. One that expires causes a scan of its
//! block only (journal/gateway-turns.md).

use std::{ops::Range, time::Duration};

const BLOCK_LENGTH: usize = 32;

#[derive(Default)]
pub(crate) struct Deadlines {
    /// By block, in nanoseconds.
    bounds: Vec<u64>,
    earliest: Option<Duration>,
    /// Frames are not scanned for expired timeouts before this time.
    pub next_scan: Duration,
    /// The deadlines that the last scan found expired and that have not fired, the earliest last. A slot may be stale.
    pub expired_slots: Vec<(Duration, usize)>,
}

fn convert_to_nanoseconds(time: Duration) -> u64 {
    time.as_nanos().try_into().unwrap_or(u64::MAX)
}

impl Deadlines {
    /// No deadline is before the result.
    pub fn get_earliest(&self) -> Duration {
        self.earliest.unwrap_or(Duration::MAX)
    }

    #[inline]
    pub fn add_deadline(&mut self, slot: usize, deadline: Duration) {
        let index = slot / BLOCK_LENGTH;
        if index >= self.bounds.len() {
            self.bounds.resize(index + 1, u64::MAX);
        }
        self.bounds[index] = self.bounds[index].min(convert_to_nanoseconds(deadline));
        self.earliest = Some(self.get_earliest().min(deadline));
    }

    /// Returns the ranges of slots that may have a deadline up to `now`, and removes all of their
    /// deadlines. The caller adds the later ones again.
    pub fn take_due_slots(&mut self, now: Duration) -> Vec<Range<usize>> {
        let (now_ns, mut earliest_ns) = (convert_to_nanoseconds(now), u64::MAX);
        let mut ranges = Vec::new();
        for (index, bound) in self.bounds.iter_mut().enumerate() {
            if *bound <= now_ns {
                *bound = u64::MAX;
                ranges.push(index * BLOCK_LENGTH..(index + 1) * BLOCK_LENGTH);
            }
            earliest_ns = earliest_ns.min(*bound);
        }
        self.earliest = (earliest_ns < u64::MAX).then(|| Duration::from_nanos(earliest_ns));
        ranges
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_timeout_among_long_ones_selects_only_its_block() {
        let (short, long) = (Duration::from_millis(1), Duration::from_secs(2));
        let mut deadlines = Deadlines::default();
        (0..3_200).for_each(|slot| deadlines.add_deadline(slot, long));
        deadlines.add_deadline(5_000, Duration::MAX);
        deadlines.add_deadline(70, short);
        deadlines.add_deadline(4_000, short);
        assert_eq!(deadlines.get_earliest(), short);
        assert_eq!(deadlines.take_due_slots(short), [64..96, 4_000..4_032]);
        assert_eq!(deadlines.get_earliest(), long);
        assert_eq!(deadlines.take_due_slots(long).len(), 99);
        assert_eq!(deadlines.get_earliest(), Duration::MAX);
    }
}
