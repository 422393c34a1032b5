//! The faults in which nodes are cut off.

use std::time::Duration;

use rand::prelude::*;
use serde_json::{Value, json};

use super::{Fault, Nemesis};
use crate::client::Client;
use crate::cluster::Node;
use crate::keys::DATA_KEY_COUNT;
use crate::settings::TIMEOUT;

const QUEUED_READ_TIMEOUT: Duration = Duration::from_millis(400);

impl Nemesis<'_> {
    /// Cuts `targets` off, and returns the nodes that drop messages.
    pub(super) fn create_partition(&self, fault: Fault, targets: &[&Node]) -> Vec<Node> {
        let cluster = self.run.cluster;
        let gateways = cluster.list_gateways();
        let read_gateway = gateways
            .get(self.run.count_commit_gateways())
            .filter(|_| fault == Fault::Partition);
        self.isolate_nodes(fault, targets, read_gateway.copied())
    }

    /// Like [`Self::create_partition`]. `read_gateway` is on the side of `targets`.
    pub(super) fn isolate_nodes(
        &self,
        fault: Fault,
        targets: &[&Node],
        read_gateway: Option<&Node>,
    ) -> Vec<Node> {
        let cluster = self.run.cluster;
        let minority = Vec::from_iter(targets.iter().copied().chain(read_gateway).cloned());
        let is_in_majority = |node: &&Node| minority.iter().all(|other| other.name != node.name);
        let majority = cluster.nodes.iter().filter(is_in_majority);
        if let Some(read_gateway) = read_gateway {
            let is_in_target_group =
                |node: &&Node| targets.iter().any(|target| target.group == node.group);
            let names = list_names(majority.clone().filter(is_in_target_group));
            let partition = json!({"drop_to": names, "drop_from": names, "drop_relayed": true});
            self.set_partition(read_gateway, &partition);
        }
        let names = list_names(majority);
        let partition = match fault {
            Fault::PartitionInbound => json!({"drop_from": names, "drop_relayed": true}),
            Fault::PartitionOutbound => json!({"drop_to": names, "drop_relayed": true}),
            _ => json!({"drop_to": names, "drop_from": names, "drop_relayed": true}),
        };
        for node in targets {
            self.set_partition(node, &partition);
        }
        minority
    }

    pub(super) fn heal_partition(&self, nodes: &[Node]) {
        for node in nodes {
            self.set_partition(node, &json!({}));
        }
    }

    /// Gives deposed leaders their best chance to answer a read: they have no uncommitted write that
    /// would block them, they do not notice the time in which their successors overwrite every key,
    /// and the read gateway knows no other leader.
    pub(super) fn run_deposed_leader(&mut self, nodes: &[Node]) {
        let run = self.run;
        let key_set = self.random.random_range(0..self.probes.len());
        let groups = (0..DATA_KEY_COUNT).map(|key| self.get_group_name(key_set, key));
        let groups = Vec::from_iter(groups);
        let is_target = |node: &&Node| node.is_leader == Some(true) && groups.contains(&node.group);
        let leaders = Vec::from_iter(nodes.iter().filter(is_target));

        let commit_guard = run.commit_lock.write();
        // The reads wait for the last decisions, and tell the read gateway the leaders.
        self.run_probes(Client::read_at_all_gateways);
        self.sleep_randomly(100..150);
        let partition = self.create_partition(Fault::Partition, &leaders);
        drop(commit_guard);
        run.cluster.apply_action("pause", leaders.clone());
        self.commit_on_all_shards();

        let gateway_index = run.cluster.list_gateways().len() - 1;
        std::thread::scope(|scope| {
            for key in 0..DATA_KEY_COUNT {
                scope.spawn(move || {
                    let mut client = Client::new(run);
                    for _ in 0..2 {
                        client.read_keys(gateway_index, key_set, &[key], QUEUED_READ_TIMEOUT);
                    }
                });
            }
            self.sleep_randomly(20..40);
            run.cluster.apply_action("resume", leaders);
        });
        self.heal_partition(&partition);
    }

    /// Requires that the other shards serve while the shard of `replicas` has no majority.
    pub(super) fn run_majority_partition(&mut self, replicas: &[&Node]) {
        let names = list_names(replicas.iter().copied());
        for node in replicas {
            let peers = Vec::from_iter(names.iter().filter(|name| **name != node.name));
            self.set_partition(node, &json!({"drop_to": peers, "drop_relayed": true}));
        }
        let key_set = self.random.random_range(0..self.probes.len());
        let key =
            (0..DATA_KEY_COUNT).find(|&key| self.get_group_name(key_set, key) != replicas[0].group);
        // Once the waiting requests fill `request_limit`, a gateway refuses all others.
        let may_overload =
            self.run.settings.background_load.is_some() || self.run.cluster.has_low_request_limit;
        // A move can give that group any key, up to the start of the partition.
        if let Some(key) = key.filter(|_| !may_overload && !self.run.settings.has_shard_moves) {
            self.probes[key_set].require_commit(key_set, &[key]);
            let name = "progress: commits while another shard has no majority";
            self.run.recorder.add_count(name, 1);
        }
        self.sleep_randomly(300..2000);
        for node in replicas {
            self.set_partition(node, &json!({}));
        }
    }

    fn get_group_name(&self, key_set: usize, key: usize) -> Option<String> {
        Some(format!(
            "shard-{}",
            self.run.keys.get_shard_index(key_set, key)
        ))
    }

    pub(super) fn set_partition(&self, node: &Node, partition: &Value) {
        let mut connection = self.run.cluster.create_connection(node);
        let result = connection.post_json("/partition", partition, TIMEOUT);
        assert_eq!(result.unwrap().0, 200, "{} refused a partition", node.name);
    }
}

fn list_names<'a>(nodes: impl Iterator<Item = &'a Node>) -> Vec<&'a str> {
    nodes.map(|node| node.name.as_str()).collect()
}
