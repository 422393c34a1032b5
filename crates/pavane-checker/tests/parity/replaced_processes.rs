//! Properties over views see a replaced process, which keeps running.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::{assert_engines_agree, assert_fails, assert_passes};

choreography! {
    protocol Locks;

    role Master { owner: Option<Member> }
    role Holder[] { has_lock: bool, is_replacement: bool }

    node master { Master }
    node holder { Holder }

    on request acquire(by_replacement: bool) at holder: Holder {
        if holder.(self.is_replacement != by_replacement) { return; }
        let master: Master = holder.(context.get_single_member::<Master>());
        holder.(holder) -> master.sender: Member;
        master.(*self.owner.get_or_insert(sender) == sender) -> holder.is_granted: bool;
        holder.{ self.has_lock = is_granted; }
    }

    /// The replaced process may still have the lock.
    on start release_lock at holder: Holder {
        holder.{ self.is_replacement = context.get_recovery().generation > 0; }
        if holder.(self.is_replacement) {
            let master: Master = holder.(context.get_single_member::<Master>());
            holder.(holder) -> master.sender: Member;
            master.{ self.owner.take_if(|owner| *owner == sender); }
        }
    }
}

fn create_scenario(holder_count: usize, by_replacement: bool) -> Scenario {
    Scenario::new("locks")
        .add_nodes(nodes::master(), 1)
        .add_nodes(nodes::holder(), holder_count)
        .add_request(
            "holder",
            acquire::Request {
                by_replacement: false,
            },
        )
        .add_request("holder", acquire::Request { by_replacement })
        .allow_restarts("holder", 1, &[Disk::Replaced])
        .allow_deadlock()
}

fn get_lock_flag(node: &NodeView) -> Option<bool> {
    node.get_role::<Holder>().map(|holder| holder.has_lock)
}

fn count_locks(flags: &[bool]) -> usize {
    flags.iter().filter(|&&flag| flag).count()
}

#[test]
fn an_invariant_sees_a_replaced_process_beside_another_node_or_its_successor() {
    let is_exclusive = |left: &bool, right: &bool| !(*left && *right);
    for scenario in [create_scenario(2, false), create_scenario(1, true)] {
        let name = "one holder";
        for scenario in [
            (scenario.clone()).add_pair_invariant(name, get_lock_flag, is_exclusive),
            (scenario.clone()).add_group_invariant(name, get_lock_flag, is_exclusive),
            scenario.add_global_invariant(name, get_lock_flag, |flags| count_locks(flags) <= 1),
        ] {
            assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Invariant);
        }
    }
}

#[test]
fn a_global_invariant_must_also_hold_without_replaced_processes() {
    let get_view = |node: &NodeView| Some(node.get_role::<Holder>()?.is_replacement);
    let holds = |flags: &[bool]| flags.contains(&false);
    let scenario = create_scenario(1, false).add_global_invariant("an original", get_view, holds);
    assert_fails(describe_system(), scenario, ViolationKind::Invariant);
}

#[test]
fn a_sometimes_property_sees_a_replaced_process() {
    let holds = |flags: &[bool]| count_locks(flags) == 2;
    let scenario = create_scenario(2, false).expect_views("two holders", get_lock_flag, holds);
    assert_passes(describe_system(), scenario.clone());
    assert_engines_agree(describe_system(), &scenario);
}

#[test]
fn a_view_can_omit_replaced_processes() {
    let get_view = |node: &NodeView| get_lock_flag(node).filter(|_| !node.is_replaced());
    let holds = |flags: &[bool]| flags.len() == 2 && count_locks(flags) <= 1;
    let scenario = create_scenario(2, false).add_global_invariant("one holder", get_view, holds);
    assert_passes(describe_system(), scenario);
}
