//! Varies what the runtime would observe.

use super::{Cluster, MEMBER_COUNT};
use crate::peer::DELAY;
use pavane_core::{Input, MachinePressure};
use pavane_simulation::TICK;
use rand::Rng;
use std::time::Duration;

/// After this time no message to a group is held.
pub(super) const HOLD_PERIOD: Duration = DELAY;

impl Cluster {
    pub(super) fn vary_hints(&mut self, node_index: usize) {
        let can_hold = self.simulation.now < HOLD_PERIOD;
        let (node, random) = (self.simulation.get_node(node_index), &mut self.random);
        if random.random_bool(0.05) {
            node.handle_input(Input::StopRequest);
        }
        if self.plan.is_replicated {
            for group_index in 0..MEMBER_COUNT {
                node.handle_input(Input::GroupHold {
                    group_index,
                    is_held: can_hold && random.random(),
                });
            }
        } else if random.random_bool(0.1) {
            node.handle_input(Input::Disconnection(
                (node_index + random.random_range(1..MEMBER_COUNT)) % MEMBER_COUNT,
            ));
        }
        node.handle_input(Input::SyncDelay(TICK * random.random_range(0..2)));
        node.handle_input(Input::BatchInterval(TICK * random.random_range(0..2)));
        node.handle_input(Input::MachinePressure(MachinePressure {
            steal_permille: random.random_range(0..=1000),
            ..MachinePressure::default()
        }));
    }
}
