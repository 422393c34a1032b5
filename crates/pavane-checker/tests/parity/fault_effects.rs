//! A fault has its effects on a cluster without a second budget.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_engines_agree, assert_fails, assert_passes};

const SECOND: Duration = Duration::from_secs(1);
const TRANSFERS: CreditPool = CreditPool::new("transfers");

choreography! {
    protocol Effects;

    role Desk { is_open: bool }
    role Ledger { durable unpriced_count: Cell<u8>, has_price: bool }
    role Front[] {}
    role Replica[] { durable value: Cell<u32>, durable is_locked: Cell<bool>, has_dirty_read: bool }

    node shop { Desk, Ledger }
    node front { Front }
    node replica { Replica }

    on start load_price at ledger: Ledger {
        sleep ledger.(SECOND);
        ledger.{ self.has_price = true; }
        let desk: Desk = ledger.(context.get_single_member::<Desk>());
        desk.{ self.is_open = true; }
    }

    /// Only a restart lets its message precede the price.
    durable on request order() at desk: Desk when (self.is_open) {
        let ledger: Ledger = desk.(context.get_single_member::<Ledger>());
        desk.(()) -> ledger._: ();
        ledger.{ *self.unpriced_count += u8::from(!self.has_price); }
    }

    durable on request publish(value: u32) at front: Front {
        let replicas: [Replica] = front.(context.list_members::<Replica>());
        front.(value) -> replicas.value: u32;
        replicas.{ *self.value = value; }
    }

    on request lock(is_idempotent: bool) at replica: Replica {
        wait replica.(is_idempotent || !*self.is_locked);
        replica.{ *self.is_locked = true; }
    }

    /// The expiry of its `within` leaves the frame with the permit to the collector.
    durable on request transfer() at front: Front {
        within front.(SECOND) {
            let replica: Replica = front.(context.get_single_member::<Replica>());
            front.(()) -> replica._: ();
            replica.{
                context.acquire_permit(TRANSFERS, &[context.get_member()], 0);
                *self.is_locked = true;
            }
            replica.(()) -> front._: ();
            front.(()) -> replica._: ();
            replica.{ *self.is_locked = false; }
        }
    }

    on request read() at replica: Replica {
        replica.{ self.has_dirty_read |= *self.is_locked && context.get_load(TRANSFERS).count == 0; }
    }
}

#[test]
fn a_restart_repeats_the_durable_messages_of_a_node_to_itself() {
    let scenario = Scenario::new("shop")
        .add_nodes(nodes::shop(), 1)
        .add_request("shop", order::Request {})
        .allow_restarts("shop", 1, &[Disk::Intact]);
    let require_at_most = |scenario: Scenario, limit| {
        scenario.add_node_invariant("few orders lack a price", move |node| {
            (node.get_role::<Ledger>()).is_none_or(|ledger| *ledger.unpriced_count <= limit)
        })
    };
    for scenario in [
        scenario.clone().set_parameter("Node.mailbox_limit", 2),
        scenario.limit_collections(1),
    ] {
        assert_passes(describe_system(), require_at_most(scenario.clone(), 1));
        let scenario = require_at_most(scenario, 0);
        assert_fails(describe_system(), scenario, ViolationKind::Invariant);
    }
}

#[test]
fn a_durable_message_can_be_lost_with_its_sender_or_the_disk() {
    let get_value = |node: &NodeView| Some(*node.get_role::<Replica>()?.value);
    let scenario = Scenario::new("broadcast")
        .add_nodes(nodes::front(), 2)
        .add_nodes(nodes::replica(), 2)
        .add_request("front", publish::Request { value: 7 })
        .add_progress_goal("the replicas agree", get_value, |values| {
            values[0] == values[1]
        });
    let restart = |disk| scenario.clone().allow_restarts("front", 1, &[disk]);
    let fail = |kind_name| scenario.clone().allow_permanent_failures(kind_name, 1);
    assert_passes(describe_system(), restart(Disk::Intact));
    for scenario in [restart(Disk::Empty), restart(Disk::Old), fail("front")] {
        assert_fails(describe_system(), scenario, ViolationKind::Progress);
    }
}

#[test]
fn a_client_retries_its_last_request_after_a_lost_response() {
    let create_scenario = |is_idempotent| {
        Scenario::new("locks")
            .add_nodes(nodes::replica(), 1)
            .add_request("replica", lock::Request { is_idempotent })
            .allow_restarts("replica", 1, &[Disk::Intact])
            .require_progress(&[])
    };
    assert_passes(describe_system(), create_scenario(true));
    assert_engines_agree(describe_system(), &create_scenario(true));
    assert_fails(
        describe_system(),
        create_scenario(false),
        ViolationKind::Progress,
    );
}

#[test]
fn the_collector_runs_if_it_can_release_a_permit() {
    let scenario = Scenario::new("permits")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::replica(), 1)
        .add_request("front", transfer::Request {})
        .add_request("replica", read::Request {})
        .limit_timeouts(1)
        .add_node_invariant("no read sees half a transfer", |node| {
            (node.get_role::<Replica>()).is_none_or(|replica| !replica.has_dirty_read)
        });
    assert_fails(describe_system(), scenario, ViolationKind::Invariant);
}
