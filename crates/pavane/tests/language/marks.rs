//! Builds with and without `#[since]` and `#[until]` run one cluster, and each instance keeps its version.

use crate::cluster::{Cluster, Log};
use pavane::__private::{
    Input, Membership, Message, Mode, Node, NodeConfig, Parameters, Rejection, Setup,
};
use pavane::{Call, ClusterVersion, NodeKind, RefusalKind, System, decode};
use std::{io, time::Duration};

pub const FIRST: ClusterVersion = ClusterVersion::INITIAL;
pub const SECOND: ClusterVersion = ClusterVersion::new(2, 1);

/// Defines a build with the attributes of its protocol, the added field of `Order`, the added and removed
/// statements of `place`, and further procedures.
macro_rules! define_build {
    ($name:ident, [$($version:tt)*], [$($field:tt)*], [$($value:tt)*], [$($first:tt)*], [$($second:tt)*], $($items:tt)*) => {
        #[allow(dead_code)]
        mod $name {
            use pavane::prelude::*;

            #[pavane::data]
            pub struct Order {
                pub amount: u32,
                $($field)*
                pub is_urgent: bool,
            }

            fn create_order(amount: u32, is_urgent: bool) -> Order {
                Order { amount, $($value)* is_urgent }
            }

            choreography! {
                $($version)*
                protocol Shop;

                role Clerk[ordered] {
                    durable steps: Sequence<String>,
                    is_open: bool,
                }
                node clerk { Clerk }

                durable on request place(amount: u32, is_urgent: bool) at front: Clerk {
                    let back: Clerk = front.(context.get_member_at::<Clerk>(1));
                    front.(create_order(amount, is_urgent)) -> back.order: Order;
                    if back.(order.is_urgent) {
                        wait back.(self.is_open);
                        back.{ self.steps.push(format!("urgent {order:?}")); }
                    } else {
                        back.{ self.steps.push(format!("plain {order:?}")); }
                    }
                    call confirm() at back with front;
                }

                procedure confirm() at back: Clerk with front: Clerk {
                    $($first)*
                    back.(()) -> front._: ();
                }

                on request join(number: u8) -> u8 at front: Clerk {
                    let result: u8 = call settle(number) at front key (0_u8);
                    return front.(result);
                }

                procedure settle(number: u8) -> u8 at front: Clerk {
                    wait front.(self.is_open);
                    $($second)*
                    return front.(number);
                }

                on request open() at clerk: Clerk {
                    clerk.{ self.is_open = true; }
                }

                on request list_steps() -> Vec<String> at clerk: Clerk {
                    return clerk.(self.steps.iter_from(0).cloned().collect());
                }

                $($items)*
            }
        }
    };
}

define_build!(old, [], [], [], [back.{ self.steps.push("former".into()); }], [],
    on request retired() at clerk: Clerk {}
);

define_build!(marked, [#[version(2)]], [#[since(2)] pub note: Option<u8>,], [note: Some(7),],
    [
        #[until(2)]
        back.{ self.steps.push("former".into()); }
        #[since(2)] {
            back.(1) -> front.x: u8;
            front.(x + 1) -> back.y: u8;
            back.{ self.steps.push(format!("checked {y}")); }
        }
    ],
    [#[since(2)] yield front;],
    #[until(2)]
    on request retired() at clerk: Clerk {}

    #[since(2)]
    on request added() at clerk: Clerk {}

    #[since(2)]
    on upgrade note_upgrade at clerk: Clerk {
        clerk.{ self.steps.push("upgraded".into()); }
    }
);

define_build!(cleaned, [#[version(2)]], [pub note: Option<u8>,], [note: Some(7),],
    [
        back.(1) -> front.x: u8;
        front.(x + 1) -> back.y: u8;
        back.{ self.steps.push(format!("checked {y}")); }
    ],
    [yield front;],
);

define_build!(undeclared, [], [#[since(2)] pub note: Option<u8>,], [note: None,], [], [],);

type Build = (System, NodeKind);

macro_rules! get_build {
    ($name:ident) => {
        ($name::describe_system(), $name::nodes::clerk())
    };
}

/// Returns a started node of a group of `node_count`, which knows `version` to be enabled.
pub fn start_node(
    (system, kind): &Build,
    (node_index, node_count): (usize, usize),
    log: &Log,
    version: ClusterVersion,
) -> io::Result<Node> {
    let membership = Membership::new(system, &[(kind.name, node_count)]).unwrap();
    let config = NodeConfig {
        membership: membership.into(),
        node_index,
        parameters: Parameters::default().into(),
        seed: 0,
        mode: Mode::Production,
        volatile_fields: Vec::new(),
    };
    let mut node = Node::new(kind, config);
    node.configure(Setup::Version(version));
    for (offset, record) in log {
        node.recover(*offset, record)?;
    }
    node.start(log.len() as u64 + 1)?;
    Ok(node)
}

/// Restarts a node with `build`. It learns of a later version only from its log and from messages.
pub fn restart_node(cluster: &mut Cluster, node_index: usize, build: Build) -> io::Result<()> {
    let position = (node_index, cluster.nodes.len());
    cluster.nodes[node_index] = start_node(&build, position, &cluster.logs[node_index], FIRST)?;
    cluster.advance_time(Duration::ZERO);
    Ok(())
}

pub fn enable_second_version(cluster: &mut Cluster, node_index: usize) {
    cluster.nodes[node_index].handle_input(Input::Version(SECOND));
    cluster.advance_time(Duration::ZERO);
}

pub fn call_node<C: Call>(cluster: &mut Cluster, node_index: usize, request: C) -> C::Response {
    cluster.responses.clear();
    cluster.send_request(node_index, request);
    cluster.deliver_messages(|_| true);
    decode(cluster.responses.iter().flatten().last().unwrap()).unwrap()
}

/// Starts two nodes of the old build, and restarts them with `builds`.
fn start_cluster(builds: [Build; 2]) -> Cluster {
    let mut cluster = Cluster::start(old::describe_system(), old::nodes::clerk(), 2);
    for (node_index, build) in builds.into_iter().enumerate() {
        restart_node(&mut cluster, node_index, build).unwrap();
    }
    cluster
}

fn place_order(cluster: &mut Cluster, amount: u32, is_urgent: bool) {
    cluster.send_request(0, old::place::Request { amount, is_urgent });
    cluster.run_for(Duration::from_secs(2));
}

fn has_durable_work(cluster: &Cluster) -> bool {
    (cluster.nodes.iter()).any(|node| node.get_status().has_durable_work())
}

fn list_steps(cluster: &mut Cluster) -> Vec<String> {
    call_node(cluster, 1, old::list_steps::Request {})
}

#[test]
fn marked_build_behaves_like_the_old_one_until_its_version_is_enabled() {
    let mut cluster = start_cluster([get_build!(marked), get_build!(old)]);
    place_order(&mut cluster, 1, false);
    restart_node(&mut cluster, 0, get_build!(old)).unwrap();
    restart_node(&mut cluster, 1, get_build!(marked)).unwrap();
    place_order(&mut cluster, 2, false);
    restart_node(&mut cluster, 0, get_build!(marked)).unwrap();
    place_order(&mut cluster, 3, false);
    let expected = [
        "plain Order { amount: 1, is_urgent: false }",
        "former",
        "plain Order { amount: 2, note: None, is_urgent: false }",
        "former",
        "plain Order { amount: 3, note: None, is_urgent: false }",
        "former",
    ];
    assert_eq!(list_steps(&mut cluster), expected);
    assert!(!has_durable_work(&cluster));
}

#[test]
fn frame_that_the_marked_build_has_stored_resumes_after_a_rollback() {
    let mut cluster = start_cluster([get_build!(marked), get_build!(marked)]);
    place_order(&mut cluster, 1, true);
    for node_index in 0..2 {
        restart_node(&mut cluster, node_index, get_build!(old)).unwrap();
    }
    call_node(&mut cluster, 1, old::open::Request {});
    let expected = ["urgent Order { amount: 1, is_urgent: true }", "former"];
    assert_eq!(list_steps(&mut cluster), expected);
    assert!(!has_durable_work(&cluster));
}

#[test]
fn instance_keeps_its_version_and_its_arm_across_the_finalization() {
    let mut cluster = start_cluster([get_build!(old), get_build!(old)]);
    place_order(&mut cluster, 1, true);
    for node_index in 0..2 {
        restart_node(&mut cluster, node_index, get_build!(marked)).unwrap();
    }
    // The other node learns of the version from the message of the next instance.
    enable_second_version(&mut cluster, 0);
    assert_eq!(cluster.nodes[1].get_status().get_version(), FIRST);
    place_order(&mut cluster, 2, true);
    assert_eq!(cluster.nodes[1].get_status().get_version(), SECOND);
    for node_index in 0..2 {
        restart_node(&mut cluster, node_index, get_build!(marked)).unwrap();
    }
    call_node(&mut cluster, 1, old::open::Request {});
    let expected = [
        "upgraded",
        "urgent Order { amount: 1, note: None, is_urgent: true }",
        "former",
        "urgent Order { amount: 2, note: Some(7), is_urgent: true }",
        "checked 2",
    ];
    assert_eq!(list_steps(&mut cluster), expected);
    assert!(!has_durable_work(&cluster));
}

#[test]
fn marks_can_be_deleted_once_the_instances_of_the_earlier_version_have_ended() {
    let mut cluster = start_cluster([get_build!(marked), get_build!(marked)]);
    place_order(&mut cluster, 1, true);
    enable_second_version(&mut cluster, 0);
    enable_second_version(&mut cluster, 1);
    let error = restart_node(&mut cluster, 1, get_build!(cleaned)).unwrap_err();
    assert!(error.to_string().contains("procedure `place`"), "{error}");

    call_node(&mut cluster, 1, old::open::Request {});
    restart_node(&mut cluster, 1, get_build!(marked)).unwrap();
    place_order(&mut cluster, 2, true);
    restart_node(&mut cluster, 1, get_build!(cleaned)).unwrap();
    call_node(&mut cluster, 1, old::open::Request {});
    let expected = [
        "urgent Order { amount: 2, note: Some(7), is_urgent: true }",
        "checked 2",
    ];
    assert_eq!(list_steps(&mut cluster)[3..], expected);
}

#[test]
fn old_build_refuses_the_data_and_the_messages_of_a_later_version() {
    let mut cluster = start_cluster([get_build!(marked), get_build!(old)]);
    enable_second_version(&mut cluster, 0);
    let error = restart_node(&mut cluster, 0, get_build!(old)).unwrap_err();
    assert!(
        error.to_string().contains("has cluster version 2"),
        "{error}"
    );

    // This procedure is equal in both builds and versions.
    let mut cluster = start_cluster([get_build!(old), get_build!(old)]);
    cluster.send_request(
        0,
        old::place::Request {
            amount: 1,
            is_urgent: false,
        },
    );
    let mut message: Message = cluster.in_flight.pop_front().unwrap();
    message.header.frame.version = SECOND;
    let rejection = cluster.nodes[1].handle_message(message).unwrap_err();
    assert!(matches!(rejection, Rejection::UnsupportedVersion(SECOND)));
    assert_eq!(cluster.nodes[1].get_status().get_version(), FIRST);
}

#[test]
fn keyed_call_joins_the_instance_of_an_earlier_version() {
    let mut cluster = start_cluster([get_build!(marked), get_build!(marked)]);
    cluster.send_request(0, old::join::Request { number: 1 });
    enable_second_version(&mut cluster, 0);
    cluster.send_request(0, old::join::Request { number: 2 });
    cluster.send_request(0, old::open::Request {});
    let payloads = cluster.responses.iter().flatten();
    assert_eq!(Vec::from_iter(payloads.flatten().copied()), [1, 1]);
}

#[test]
fn request_is_served_only_in_its_versions() {
    let mut cluster = start_cluster([get_build!(marked), get_build!(marked)]);
    let list_refusals = |cluster: &mut Cluster| {
        cluster.send_request(0, marked::retired::Request {});
        cluster.send_request(0, marked::added::Request {});
        Vec::from_iter(
            cluster
                .responses
                .drain(..)
                .map(|result| Some(result.err()?.kind)),
        )
    };
    assert_eq!(
        list_refusals(&mut cluster),
        [None, Some(RefusalKind::Unavailable)]
    );
    enable_second_version(&mut cluster, 0);
    assert_eq!(
        list_refusals(&mut cluster),
        [Some(RefusalKind::Unavailable), None]
    );
}

#[test]
fn upgrade_procedure_runs_once_also_on_a_node_that_was_down() {
    let mut cluster = start_cluster([get_build!(old), get_build!(old)]);
    place_order(&mut cluster, 1, false);
    for _ in 0..2 {
        cluster.nodes[1] =
            start_node(&get_build!(marked), (1, 2), &cluster.logs[1], SECOND).unwrap();
        assert_eq!(list_steps(&mut cluster)[2..], ["upgraded"]);
    }
}

#[test]
fn mark_of_an_undeclared_version_is_refused() {
    let error = start_node(&get_build!(undeclared), (0, 2), &Log::new(), FIRST).err();
    let message = error.unwrap().to_string();
    assert!(message.contains("put `#[version(2)]`"), "{message}");
}
