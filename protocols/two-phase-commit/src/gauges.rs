//! What the roles publish in the node's status and metrics.

use crate::Participant;
use pavane::{Gauge, Gauges};

impl Gauges for Participant {
    fn list_gauges(&self) -> Vec<Gauge> {
        vec![
            ("keys", self.store.count_keys() as u64),
            ("item_bytes", self.store.get_item_bytes() as u64),
            ("prepared_transactions", self.store.get_parts().len() as u64),
        ]
    }
}
