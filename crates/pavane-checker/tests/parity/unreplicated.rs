//! A group under `run_unreplicated` looks to a property as it does with its log.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes, create_arguments};

choreography! {
    protocol Ownership;

    role Directory { owner: Option<Member> }
    role Store[] { durable has_data: Cell<bool> }
    role Log[] {}

    node directory { Directory }
    node store { Log, replicated Store }

    on request assign() at directory: Directory {
        let store: Store = directory.(context.get_single_member::<Store>());
        directory.{ self.owner = Some(store); }
        store.{ *self.has_data = true; }
    }
}

fn create_scenario(replica_count: usize) -> Scenario {
    Scenario::new("ownership")
        .add_nodes(nodes::directory(), 1)
        .add_groups(nodes::store(), 1, replica_count)
        .add_request("directory", assign::Request {})
        .run_unreplicated("store")
}

#[test]
fn an_invariant_about_the_leader_applies() {
    let scenario = create_scenario(1).add_node_invariant("the leader has no data", |node| {
        node.get_leadership().is_none()
            || (node.get_role::<Store>()).is_none_or(|store| !*store.has_data)
    });
    assert_fails(describe_system(), scenario, ViolationKind::Invariant);
}

#[test]
fn only_a_store_leads_and_each_failover_raises_its_term() {
    let scenario = create_scenario(1)
        .allow_restarts("store", 2, &[Disk::Intact])
        .add_node_invariant("only a store leads", |node| {
            node.get_leadership().is_some() == (node.get_kind_name() == "store")
        })
        .expect_node("term 3", |node| node.get_leadership() == Some(3));
    assert_passes(describe_system(), scenario);
}

#[test]
fn the_group_of_a_node_is_the_member_of_its_replicated_role() {
    let get_view = |node: &NodeView| match node.get_role::<Directory>() {
        Some(directory) => directory.owner,
        None => (!*node.get_role::<Store>()?.has_data).then(|| node.get_group()),
    };
    let scenario = create_scenario(1).add_pair_invariant(
        "the owner is not empty",
        get_view,
        |left: &Member, right: &Member| left != right,
    );
    assert_fails(describe_system(), scenario, ViolationKind::Invariant);
}

#[test]
fn a_group_of_several_nodes_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let result = Checker::new("test", describe_system(), &[create_scenario(3)])
        .check_scenarios(&create_arguments(&directory), |_| {});
    let error = result.expect_err("the scenario is invalid");
    assert!(
        error.contains("add_groups(nodes::store(), 3, 1)"),
        "{error}"
    );
}
