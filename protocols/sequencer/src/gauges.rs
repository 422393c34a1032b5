//! What the roles publish in the node's status and metrics.

use crate::Sequencer;
use pavane::{Gauge, Gauges};

impl Gauges for Sequencer {
    fn list_gauges(&self) -> Vec<Gauge> {
        let snapshot = self.get_snapshot();
        vec![
            ("global_log_first_position", snapshot.first_position),
            ("global_log_next_position", snapshot.next_position),
        ]
    }
}
