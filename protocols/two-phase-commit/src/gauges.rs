//! What the roles publish in the node's status and metrics.

use crate::{LoadWindow, Participant};
use pavane::{Gauge, Gauges};

impl Gauges for Participant {
    fn list_gauges(&self) -> Vec<Gauge> {
        let window = self.get_load_window();
        vec![
            ("keys", self.store.count_keys() as u64),
            ("item_bytes", self.store.get_item_bytes() as u64),
            ("prepared_transactions", self.store.get_parts().len() as u64),
            (
                "operations_per_second",
                window.map_or(0, LoadWindow::compute_total_rate),
            ),
            (
                "hottest_tag_operations_per_second",
                window.map_or(0, LoadWindow::compute_hottest_rate),
            ),
            ("can_retire", self.moves.is_closed.into()),
        ]
    }
}
