//! The schedule in which one link at a time is broken, so that a third node relays its messages.

use std::time::Instant;

use rand::prelude::*;
use serde_json::json;

use super::Nemesis;
use crate::cluster::Node;

/// The two nodes that a link connects.
#[derive(Clone, Copy, Debug)]
enum LinkKind {
    LeaderAndFollower,
    ShardAndSequencer,
    GatewayAndShard,
    GatewayAndSequencer,
}

/// The actions of `pavane cluster` that make a relay fail and recover.
const RELAY_FAULTS: [[&str; 2]; 2] = [["kill", "start"], ["pause", "resume"]];

impl Nemesis<'_> {
    /// Breaks each kind of link once, and continues until `deadline`.
    pub fn run_broken_links(&mut self, deadline: Instant) {
        for cycle_index in 0.. {
            let mut kinds = [
                LinkKind::LeaderAndFollower,
                LinkKind::ShardAndSequencer,
                LinkKind::GatewayAndShard,
                LinkKind::GatewayAndSequencer,
            ];
            kinds.shuffle(&mut self.random);
            for (kind, relay_fault) in kinds.into_iter().zip(RELAY_FAULTS.into_iter().cycle()) {
                if cycle_index > 0 && Instant::now() >= deadline {
                    return;
                }
                let run = self.run;
                run.retry_until_success("the relaying of a broken link", |_| {
                    self.run_broken_link(kind, relay_fault)
                });
            }
        }
    }

    /// Breaks a link, makes its relay fail, and repairs both. Returns `None` if the link got no relay,
    /// because a change of leader ended its traffic.
    fn run_broken_link(&mut self, kind: LinkKind, relay_fault: [&str; 2]) -> Option<()> {
        let run = self.run;
        run.propagate_failure();
        let nodes = run.cluster.query_status(&["--wait"]);
        let link @ [source, destination] = self.choose_link(kind, &nodes);
        let mut partition = json!({"drop_to": [destination.name]});
        if self.random.random_bool(0.5) {
            partition["drop_from"] = json!([destination.name]);
        }
        let seconds = run.recorder.get_time() as f64 / 1e9;
        println!("{seconds:.3} s: {kind:?}, {} {partition}", source.name);
        self.set_partition(source, &partition);

        let relay = self.wait_for_relay(link, None);
        self.require_failover();
        if let Some(relay) = &relay {
            (run.recorder).add_count(&format!("fault: relayed {kind:?}"), 1);
            let [fault_action, recovery_action] = relay_fault;
            run.cluster.apply_action(fault_action, [relay]);
            self.require_failover();
            if self.wait_for_relay(link, Some(relay)).is_some() {
                (run.recorder).add_count(&format!("relay: replaced after a {fault_action}"), 1);
            }
            // A resumed relay still has messages of its tunnel.
            run.cluster.apply_action(recovery_action, [relay]);
            self.verify_service();
        }

        self.set_partition(source, &json!({}));
        run.retry_until_success("the return to the direct link", |_| {
            let nodes = run.cluster.query_status(&["--wait"]);
            list_relays(link, &nodes).is_empty().then_some(())
        });
        self.verify_service();
        relay.map(drop)
    }

    /// Returns the two nodes in random order.
    fn choose_link<'n>(&mut self, kind: LinkKind, nodes: &'n [Node]) -> [&'n Node; 2] {
        let random = &mut self.random;
        let [shard, sequencer] = ["shard", "sequencer"].map(|kind| {
            let is_leader = |node: &&Node| node.kind == kind && node.is_leader == Some(true);
            nodes.iter().filter(is_leader).choose(random).unwrap()
        });
        let gateways = nodes.iter().filter(|node| node.kind == "gateway");
        let commit_gateways = gateways.take(self.run.count_commit_gateways());
        let gateway = commit_gateways.choose(random).unwrap();
        let mut link = match kind {
            LinkKind::LeaderAndFollower => {
                let leader = *[shard, sequencer].choose(random).unwrap();
                let is_follower =
                    |node: &&Node| node.group == leader.group && node.name != leader.name;
                let follower = nodes.iter().filter(is_follower).choose(random);
                [leader, follower.unwrap()]
            }
            LinkKind::ShardAndSequencer => [shard, sequencer],
            LinkKind::GatewayAndShard => [gateway, shard],
            LinkKind::GatewayAndSequencer => [gateway, sequencer],
        };
        link.shuffle(random);
        link
    }

    /// Returns a relay of `link` other than `failed_relay`, or `None` once the leadership of one of
    /// the link's nodes has changed.
    fn wait_for_relay(&self, link: [&Node; 2], failed_relay: Option<&Node>) -> Option<Node> {
        self.run.retry_until_success("the search for a relay", |_| {
            let nodes = self.run.cluster.query_status(&[]);
            let relay = (list_relays(link, &nodes).into_iter())
                .find(|relay| failed_relay.is_none_or(|failed| failed.name != relay.name));
            let has_new_leader = nodes.iter().any(|node| {
                (link.iter()).any(|old| old.name == node.name && old.is_leader != node.is_leader)
            });
            (relay.is_some() || has_new_leader).then(|| relay.cloned())
        })
    }
}

/// Returns the relays that the two nodes of `link` report for it in the status `nodes`.
fn list_relays<'n>(link: [&Node; 2], nodes: &'n [Node]) -> Vec<&'n Node> {
    let is_in_link = |name: &str| link.iter().any(|node| node.name == name);
    (nodes.iter().filter(|node| is_in_link(&node.name)))
        .flat_map(|node| &node.broken_links)
        .filter(|broken_link| is_in_link(&broken_link.peer))
        .filter_map(|broken_link| broken_link.relay.as_ref())
        .filter_map(|name| nodes.iter().find(|node| node.name == *name))
        .collect()
}
