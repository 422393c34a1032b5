//! A leader sends nothing while it migrates its role, so followers with the same migration wait longer.

use crate::SECOND;
use crate::cluster::Cluster;
use crate::recovery::wait_for_service;
use pavane_core::Membership;
use pavane_simulation::Simulation;
use std::time::Duration;

macro_rules! define_build {
    ($name:ident, $($items:tt)*) => {
        mod $name {
            use pavane::prelude::*;

            choreography! {
                protocol Texts;
                use protocol replicated_log::ReplicatedLog;
                use role replicated_log::Leader;
                use role replicated_log::Replica;

                $($items)*

                node store { Leader, Replica, replicated Store }
            }
        }
    };
}

define_build!(old,
    role Store { durable text: Cell<String> }
    on request write(length: usize) at store: Store { store.{ self.text.set("a".repeat(length)); } }
);
define_build!(new,
    #[pavane(migrate(text: Cell<String> => |store, text| store.length.set(text.len())))]
    role Store { durable length: Cell<usize> }
);

/// Returns the time until followers of the old or new build replace a silent leader, which has stored 10 MB.
fn measure_failover(has_migration: bool) -> Duration {
    let membership = Membership::new(&old::describe_system(), &[("store", 3)]).unwrap();
    let get_kind = |index| match index > 0 && has_migration {
        true => new::nodes::store(),
        false => old::nodes::store(),
    };
    let mut cluster = Cluster::new(Simulation::start(membership, get_kind, [], 0));
    for index in 0..3 {
        cluster.machines[index].rank = Some(index as u32);
        cluster.restart_node(index);
    }
    wait_for_service(&mut cluster);
    cluster.call_leader(&old::write::Request { length: 10_000_000 });
    cluster.run_for(SECOND);
    cluster.machines[0].is_paused = true;
    cluster.run_until(2 * SECOND, |cluster| cluster.find_leader().is_some())
}

#[test]
fn followers_wait_one_second_longer_for_the_migration_of_ten_megabytes() {
    let delay = measure_failover(true).saturating_sub(measure_failover(false));
    assert!(delay > SECOND * 9 / 10, "delay is {delay:?}");
}
