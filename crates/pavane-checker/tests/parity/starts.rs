//! What a replicated role observes before and at its start, if it runs without its log.

use pavane::RecoveryId;
use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::assert_passes;

choreography! {
    protocol Starts;

    role Log {}
    role Pool {
        durable recovery_ids: Cell<Vec<RecoveryId>>,
        durable used_count: Cell<u64>,
        capacity: u64,
    }

    node pool { Log, replicated Pool }

    on start open_pool at pool: Pool {
        pool.{ self.recovery_ids.push(context.get_recovery().id); self.capacity = 10; }
    }

    on request reserve() at pool: Pool {
        pool.{ *self.used_count += 1; }
    }
}

impl pavane::Gauges for Pool {
    fn list_gauges(&self) -> Vec<pavane::Gauge> {
        vec![("free_count", self.capacity - *self.used_count)]
    }
}

fn create_nodes() -> Scenario {
    Scenario::new("starts")
        .add_nodes(nodes::pool(), 1)
        .run_unreplicated("pool")
}

#[test]
fn a_restart_keeps_or_changes_the_recovery_id() {
    for is_equal in [false, true] {
        let scenario = create_nodes().add_node_invariant("recovery ids", move |node| {
            let ids = &node.get_role::<Pool>().unwrap().recovery_ids;
            ids.len() < 2 || (ids[0] == ids[1]) == is_equal
        });
        assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Invariant);
    }
}

#[test]
fn gauges_run_on_a_follower_without_volatile_state() {
    assert_passes(describe_system(), create_nodes());
    let scenario = create_nodes().add_request("pool", reserve::Request {});
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Panic);
}

#[test]
fn consecutive_failovers_may_all_keep_the_recovery_id() {
    let create_scenario = |holds: fn(&[RecoveryId]) -> bool| {
        create_nodes()
            .allow_restarts("pool", 2, &[Disk::Intact])
            .add_node_invariant("recovery ids", move |node| {
                let ids = &node.get_role::<Pool>().unwrap().recovery_ids;
                ids.len() < 3 || holds(ids)
            })
    };
    let scenario = create_scenario(|ids| ids[0] != ids[2]);
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Invariant);
    assert_passes(
        describe_system(),
        create_scenario(|ids| ids[0] != ids[2] || ids[0] == ids[1]),
    );
}
