//! Answers the requests that concern the node itself.

use std::collections::BTreeMap;

use foldhash::HashSet;
use pavane_core::{FrameStatus, Member, Refusal, RefusalKind, Wait};

use super::Server;
use crate::admin::{
    AdminRequest, BrokenLink, NodeAddress, NodeList, NodeStatus, PartitionRequest, StuckInstance,
};
use crate::wire::WireVersions;

/// A frame counts as stuck after this long without a step.
const STUCK_SECONDS: u64 = 2;

/// A write to the log counts as stalled after this long.
const STALLED_WRITE_SECONDS: u64 = 10;

const LOST_DATA_PROBLEM: &str = "its stored data is lost: the data directory is empty or an outdated copy, and no replica has a copy. \
    Put the current directory back, or run `pavane cluster restore` or `pavane cluster accept-loss`";

impl Server {
    /// Returns the JSON result of `request`.
    pub(super) fn handle_admin_request(
        &mut self,
        request: AdminRequest,
    ) -> Result<Vec<u8>, Refusal> {
        let json = match request {
            AdminRequest::GetStatus => serde_json::to_vec(&self.get_status()),
            AdminRequest::ListNodes(kind) => serde_json::to_vec(&self.list_nodes(&kind)),
            AdminRequest::ListInstances(query) => serde_json::to_vec(&self.list_instances(&query)),
            AdminRequest::SetPartition(partition) => {
                serde_json::to_vec(&self.set_partition(&partition)?)
            }
        };
        Ok(json.expect("an admin result has only string keys"))
    }

    pub(super) fn get_problem(&self) -> Option<&str> {
        self.stop_time
            .map(|_| "the node is stopping")
            .or_else(|| self.get_permit_problem())
            .or((self.deployment.request_pause_deadline).map(|_| "the cluster is being drained"))
            .or((!self.node.get_status().is_started()).then_some(LOST_DATA_PROBLEM))
            .or(self.node.get_status().get_problem())
    }

    /// The roles of a replica report no stalled write, since it keeps appending in memory.
    fn describe_problem(&self) -> Option<String> {
        let problem = self.get_problem().map(str::to_owned).or_else(|| {
            let seconds = self.storage.get_job_start()?.elapsed().as_secs();
            (seconds >= STALLED_WRITE_SECONDS)
                .then(|| format!("a write to its disk has not completed for {seconds} s"))
        });
        self.divergence.extend_problem(problem)
    }

    pub(super) fn is_serving(&self) -> bool {
        self.describe_problem().is_none() && self.node.get_status().get_voting() != Some(false)
    }

    fn list_nodes(&self, kind: &str) -> NodeList {
        let nodes = self.deployment.manifest.list_nodes(kind);
        let nodes = nodes.map(|node| NodeAddress {
            name: node.name.clone(),
            address: node.address.clone(),
            generation: node.generation,
        });
        NodeList {
            cluster_id: self.cluster_id,
            nodes: nodes.collect(),
        }
    }

    fn get_status(&self) -> NodeStatus {
        let get_name = |index: usize| self.deployment.manifest.nodes[index].name.clone();
        let [drop_to, drop_from] = [&self.peers.drop_to, &self.peers.drop_from].map(|indices| {
            let sorted_indices = std::collections::BTreeSet::from_iter(indices.iter().copied());
            sorted_indices.into_iter().map(get_name).collect()
        });
        let partition = crate::admin::Partition { drop_to, drop_from };
        NodeStatus {
            partition: (partition != Default::default()).then_some(partition),
            name: self.entry.name.clone(),
            kind: self.entry.kind.clone(),
            group: self.entry.group.clone(),
            cluster_id: self.cluster_id,
            build_id: self.deployment.build.identity.id.clone(),
            build_version: self.deployment.build.version,
            versions: self.deployment.versions,
            build_hash: self.deployment.build.compute_hash(),
            placement_hash: self.deployment.placement.compute_hash(),
            wire_versions: WireVersions::SUPPORTED,
            pid: std::process::id(),
            uptime_seconds: self.now.as_secs_f64(),
            is_serving: self.is_serving(),
            is_leader: self
                .node
                .get_port()
                .map(|_| self.node.get_leadership().is_some()),
            term: self.node.get_leadership(),
            is_voting: match self.node.get_status().is_started() {
                true => self.node.get_status().get_voting(),
                false => self.node.get_port().map(|_| false),
            },
            problem: self.describe_problem(),
            procedures: self
                .node
                .get_status()
                .list_client_requests()
                .iter()
                .map(|info| info.name.to_owned())
                .collect(),
            gauges: self
                .list_gauges()
                .into_iter()
                .map(|(name, value)| (name.to_owned(), value))
                .collect(),
            rewrite_progress: self.get_rewrite_progress(),
            frame_count: self.node.get_status().count_frames(),
            has_durable_work: self.node.get_status().has_durable_work(),
            stuck_instances: self.list_stuck_instances(),
            suspended_instances: self.suspension_file.suspensions.list_instances(),
            broken_links: (self.peers.list_broken_links())
                .map(|(peer_index, relay_index)| BrokenLink {
                    peer: get_name(peer_index),
                    relay: relay_index.map(get_name),
                })
                .collect(),
        }
    }

    /// A sleeping frame is not stuck, and the parent of a stuck frame would repeat its child. A volatile
    /// entry without a frame only buffers messages, such as a vote that arrives after the majority.
    fn list_stuck_instances(&self) -> Vec<StuckInstance> {
        let mut instances = BTreeMap::new();
        for status in self
            .node
            .get_status()
            .list_blocked_frames(STUCK_SECONDS)
            .filter(|status| {
                status.is_paused || matches!(status.wait, Wait::Message | Wait::Condition)
            })
            .filter(|status| status.frame.is_some() || status.id.is_durable())
        {
            let own_members = [
                Member::from_node(self.node_index),
                Member::from_group(self.group_index),
            ];
            let may_be_orphaned = status.wait == Wait::Message
                && !status.id.is_durable()
                && !own_members.contains(&status.id.origin);
            let site = status.frame.map(|frame| frame.get_site());
            let key = (status.part.id, site, may_be_orphaned);
            instances
                .entry(key)
                .or_insert_with(|| describe_frame(&status, may_be_orphaned))
                .count += 1;
        }
        instances.into_values().collect()
    }

    fn set_partition(&mut self, partition: &PartitionRequest) -> Result<(), Refusal> {
        let create_refusal = |message| Refusal::new(RefusalKind::Invalid, message);
        let Some(node_names) = &self.node_names else {
            return Err(create_refusal(
                "fault injection is off; set `allow_fault_injection = true` under `[runtime]`"
                    .to_owned(),
            ));
        };
        let find_index = |name: &String| {
            node_names
                .iter()
                .position(|known| known == name)
                .ok_or_else(|| create_refusal(format!("the cluster has no node `{name}`")))
        };
        let find_indices = |names: &[String]| {
            names
                .iter()
                .map(find_index)
                .collect::<Result<HashSet<_>, _>>()
        };
        (self.peers.drop_to, self.peers.drop_from) = (
            find_indices(&partition.drop_to)?,
            find_indices(&partition.drop_from)?,
        );
        self.peers.drop_relayed = partition.drop_relayed;
        tracing::warn!(node = %self.entry.name, drop_to = partition.drop_to.len(), drop_from = partition.drop_from.len(), "partition set");
        Ok(())
    }
}

fn describe_frame(status: &FrameStatus, may_be_orphaned: bool) -> StuckInstance {
    let procedure = status.part.procedure;
    let cause = if status.is_paused {
        "the acknowledgement of its earlier messages"
    } else if status.wait == Wait::Message {
        "a message"
    } else {
        "a condition"
    };
    let (location, waits_for) = match status.get_site() {
        Some(site) => (
            format!("{}:{}", procedure.file, site.line),
            format!("{cause} at `{}`", site.text),
        ),
        None => (
            procedure.file.to_owned(),
            format!("the message that starts `{}`", status.part.name),
        ),
    };
    StuckInstance {
        procedure: format!("{}::{}", procedure.protocol, procedure.name),
        location,
        waits_for,
        may_be_orphaned,
        count: 0,
    }
}
