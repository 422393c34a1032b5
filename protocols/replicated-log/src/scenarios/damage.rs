//! Damaged payloads. Each start of `detect_damage` damages any one entry of its replica.

use super::bounds::{Bounds, KIND, NONE, create_scenario, create_write, enable_timers};
use super::lost_disks::create_lost_majority;
use crate::Replica;
use crate::register::write;
use crate::replica::EntryDiscarded;
use pavane::Recovery;
use pavane::checker::prelude::*;

pub fn allow_damage(scenario: Scenario, damage_count: usize) -> Scenario {
    scenario
        .limit_starts("detect_damage", damage_count)
        .limit_starts("repair_entries", damage_count)
}

/// Two replicas may have the only write damaged, while any replica stands for election.
fn create_damaged_majority() -> Scenario {
    let bounds = Bounds {
        writes: 1,
        elections: 1,
        use_pre_vote: false,
        ..NONE
    };
    allow_damage(create_lost_majority("damaged-majority", 3, bounds), 2).expect_views(
        "two replicas repair an entry",
        |node| {
            let replica = node.get_role::<Replica>()?;
            (!replica.repaired_payloads.get_range().is_empty()).then_some(())
        },
        |replicas: &[()]| replicas.len() == 2,
    )
}

/// The repair of the only write may time out, and its replica then asks whether to discard it.
fn create_damaged_tail(name: &str, bounds: Bounds) -> Scenario {
    allow_damage(
        create_scenario(
            name,
            3,
            Bounds {
                writes: 1,
                ..bounds
            },
        ),
        1,
    )
    .limit_timeouts(1)
    .add_monitor(
        "no acknowledged write is discarded",
        |(is_acknowledged, is_discarded): &mut (bool, bool), observation: &Observation| {
            *is_acknowledged |= observation.get_response::<write::Request>().is_some();
            *is_discarded |= observation.get_event::<EntryDiscarded>().is_some();
            match *is_acknowledged && *is_discarded {
                true => Err("the write is both acknowledged and discarded".to_owned()),
                false => Ok(()),
            }
        },
    )
    .expect_event("a replica discards the write", |event: &EntryDiscarded| {
        event.entry.index == 2
    })
}

/// Every copy of a committed write may be damaged.
fn create_damaged_applied_entry() -> Scenario {
    allow_damage(create_scenario("damaged-applied-entry", 2, NONE), 2)
        .add_setup(Setup::request(KIND, create_write(0, 0)))
        .add_setup(Setup::start("send_heartbeat", KIND))
        .limit_starts("send_heartbeat", 1)
        .set_engine(Engine::Stateful)
        .limit_timeouts(1)
        .require_progress(&["repair_entries", "send_heartbeat"])
        .add_progress_goal(
            "no damaged entry remains",
            |node| Some(node.get_role::<Replica>()?.damage.entries.is_empty()),
            |views: &[bool]| !views.contains(&false),
        )
        .expect_node("a checkpoint replaces the write", |node| {
            (node.get_role::<Replica>()).is_some_and(|replica| replica.get_base().index >= 2)
        })
}

/// The only replica reads the second of two damaged writes after a timeout, while the read of the first is pending.
fn create_transient_damage() -> Scenario {
    allow_damage(create_scenario("transient-damage", 1, NONE), 2)
        .add_setup(Setup::request(KIND, create_write(0, 0)))
        .add_setup(Setup::request(KIND, create_write(0, 1)))
        .set_engine(Engine::Stateful)
        .limit_timeouts(1)
        .expect_node("it reads the first without another timeout", |node| {
            let get_index = |index| {
                Some(
                    node.get_role::<Replica>()?
                        .repaired_payloads
                        .get_metadata(index)?
                        .index,
                )
            };
            let has_no_damage = (node.get_role::<Replica>())
                .is_some_and(|replica| replica.damage.entries.is_empty());
            (get_index(0), get_index(1)) == (Some(3), Some(2)) && has_no_damage
        })
}

/// One holder of the write is damaged, and the other returns to an old disk. Only a recovery, which the
/// replicated role can observe, may then elect a leader without it.
#[rustfmt::skip]
fn create_damaged_and_rolled_back() -> Scenario {
    let bounds = Bounds { writes: 1, elections: 1, use_pre_vote: false, restarts: 1, disks: &[Disk::Old], ..NONE };
    allow_damage(create_lost_majority("damaged-and-rolled-back", 3, bounds), 1)
        .limit_timeouts(1)
        .expect_event("a replica discards the write", |event: &EntryDiscarded| event.entry.index == 2)
}

/// A damaged replica suspects the leader, and raises its own term by a query that the others ignore.
#[rustfmt::skip]
fn create_damaged_suspect() -> Scenario {
    enable_timers(allow_damage(create_scenario("damaged-suspect", 3, NONE), 1))
        .add_setup(Setup::request(KIND, create_write(0, 0)))
        .limit_starts("suspect_leader", 1)
        .limit_starts("step_down", 0)
        .limit_starts("elect", 1)
        .expect_views(
            "the others learn of its term",
            |node| (*node.get_role::<Replica>()?.term == 2).then_some(()),
            |replicas: &[()]| replicas.len() == 3,
        )
}

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    vec![
        create_damaged_majority(),
        create_damaged_suspect(),
        create_transient_damage(),
        create_damaged_and_rolled_back(),
        create_damaged_tail("damaged-tail", NONE),
        create_damaged_applied_entry(),
        create_damaged_tail("damaged-and-emptied", Bounds { restarts: 1, disks: &[Disk::Empty], ..NONE })
            .map_recoveries(KIND, |_, recovery| vec![Recovery { has_lost_disk: false, ..recovery }]),
    ]
}
