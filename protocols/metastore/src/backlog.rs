//! Keeps the requests that wait for one slow shard from filling a gateway.

use pavane::prelude::*;

/// A shard takes requests while it has fewer than this multiple of the gateway's free capacity
/// (dynamic thresholds; Choudhury and Hahne, 1998). With `n` shards down, `1 / (1 + 8n)` of the
/// capacity stays free for the others.
const SHARE_FACTOR: usize = 8;

/// The requests of one kind that are in progress.
#[pavane::data]
#[derive(Default)]
pub struct Backlog {
    total_count: usize,
    /// By shard index. A request counts at each of its shards.
    counts: Vec<u32>,
}

impl Backlog {
    pub(crate) fn is_empty(&self) -> bool {
        self.total_count == 0
    }

    /// Counts a request to the distinct shards at `shard_indices`, or refuses it.
    #[inline(always)]
    pub(crate) fn add_request(
        &mut self,
        shard_indices: &[usize],
        request_limit: usize,
    ) -> Result<(), Refusal> {
        let free_count = request_limit.saturating_sub(self.total_count);
        for &index in shard_indices {
            if index >= self.counts.len() {
                self.counts.resize(index + 1, 0);
            }
            let count = self.counts[index];
            if count as usize >= free_count.saturating_mul(SHARE_FACTOR) {
                let message = format!("{count} requests wait for the shard at index {index}");
                return Err(Refusal::new(RefusalKind::Overloaded, message));
            }
        }
        self.total_count += 1;
        for &index in shard_indices {
            self.counts[index] += 1;
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn remove_request(&mut self, shard_indices: &[usize]) {
        self.total_count -= 1;
        for &index in shard_indices {
            self.counts[index] -= 1;
        }
    }
}
