//! What the roles publish in the node's status and metrics.

use crate::Replica;
use pavane::{Gauge, Gauges};

impl Gauges for Replica {
    fn list_gauges(&self) -> Vec<Gauge> {
        let mut gauges = vec![
            ("log_first_index", self.get_base().index + 1),
            ("log_last_index", self.get_last().index),
            ("log_commit_index", self.commit_index),
            ("log_lag_entries", self.count_missing_entries()),
            ("log_damaged_entries", self.damage.entries.len() as u64),
            (
                "log_repaired_entries",
                self.repaired_payloads.get_range().end,
            ),
        ];
        if self.is_witness {
            gauges.push((
                "log_witness_entries",
                self.get_last().index - self.get_base().index,
            ));
        }
        // A witness that has only compacted its log can still supply all of it.
        if *self.lacks_checkpoint {
            gauges.push(("log_dropped_index", self.get_base().index));
        }
        if let Some(rebuild) = &self.rebuild {
            gauges.push(("log_rebuild_index", rebuild.applied_index));
        }
        let announced_commits = self.stored_commits.list_sorted_values();
        if let Some(oldest_commit) = announced_commits.first() {
            gauges.extend([
                ("log_announced_replicas", announced_commits.len() as u64),
                ("log_announced_index", oldest_commit.index),
            ]);
        }
        // The runtime then keeps the files of this log, and rejoins without them.
        if self.has_only_unproven_divergence() {
            gauges.push(("log_unproven_divergence", 1));
        }
        // The runtime reads these from a damaged log. Until a record sets the field, it has its default.
        if self.log_end.index > 0 && !*self.has_lost_log {
            gauges.extend([
                ("log_end_term", self.log_end.term),
                ("log_end_index", self.log_end.index),
            ]);
        }
        gauges
    }
}
