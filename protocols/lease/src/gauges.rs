//! What the roles publish in the node's status and metrics.

use crate::{Grantor, Holder};
use pavane::{Gauge, Gauges};

impl Gauges for Grantor {
    fn list_gauges(&self) -> Vec<Gauge> {
        vec![("granted_leases", self.expiry_timers.count_keys() as u64)]
    }
}

impl Gauges for Holder {
    fn list_gauges(&self) -> Vec<Gauge> {
        vec![
            ("held_leases", self.grants.len() as u64),
            ("lost_leases", self.counters.loss_count),
        ]
    }
}
