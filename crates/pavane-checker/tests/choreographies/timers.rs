//! The order of timers.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};

choreography! {
    protocol Deadlines;

    role Holder {
        renewal_timer: Timer,
        expiry_timer: Timer,
        is_renewed: bool,
        is_expired: bool,
    }

    node holder { Holder }

    on start arm_timers at holder: Holder {
        holder.{
            self.renewal_timer.set(Duration::from_secs(1), context);
            self.expiry_timer.set(Duration::from_secs(2), context);
        }
    }

    on timer renew at holder: Holder from self.renewal_timer {
        holder.{ self.is_renewed = true; }
    }

    on timer expire at holder: Holder from self.expiry_timer {
        assert holder.(self.is_renewed);
        holder.{ self.is_expired = true; }
    }
}

#[test]
fn timers_fire_in_any_order_unless_the_scenario_orders_them() {
    let scenario = Scenario::new("timers")
        .add_nodes(nodes::holder(), 1)
        .limit_starts("renew", 1)
        .limit_starts("expire", 1)
        .expect_node("both fire", |node| {
            node.get_role::<Holder>()
                .is_some_and(|holder| holder.is_expired)
        });
    assert_fails(describe_system(), scenario.clone(), ViolationKind::Panic);
    let report = assert_passes(describe_system(), scenario.order_timers("renew", "expire"));
    assert!(report.contracts[0].contains("`renew` precedes that of `expire`"));
}

#[test]
fn a_cycle_of_ordered_timers_is_refused() {
    let scenario = Scenario::new("cycle")
        .add_nodes(nodes::holder(), 1)
        .order_timers("renew", "expire")
        .order_timers("expire", "renew");
    let error =
        pavane::checker::system::SystemMachine::new(&describe_system(), &scenario, &[]).err();
    assert!(
        error.as_ref().is_some_and(|error| error.contains("cycle")),
        "{error:?}"
    );
}
