//! Decides which replicas count toward a majority, and stores a move on them before it takes effect
//! (journal/bugs/failed-move-applies-later.md).

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use pavane_runtime::config::{Manifest, NodeEntry};
use pavane_runtime::control::{
    ControlClient, ControlRequest, DiskProof, MoveProposal, NodeDescription, Placement,
};

use super::Cluster;
use super::lag::LagProbe;
use super::status::{NodeReport, StatusClient, is_same_group};

/// The time for a replica's sync and repairs, and for it to notice that its leader has stopped.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A replica whose disk has synced during this command.
struct ProvenReplica {
    node: NodeEntry,
    placement: Placement,
    proof: DiskProof,
}

/// The proven replicas of one group.
struct ProvenGroup {
    replicas: Vec<ProvenReplica>,
    /// The moves that may take effect at any time.
    open_proposals: Vec<MoveProposal>,
}

/// The result of [`probe_replicas`].
pub struct ReplicaProofs {
    groups: Vec<ProvenGroup>,
}

/// A proposal is published only after all of its replicas have stored it. One that lacks it has refused it
/// since the probe, so the move can never take effect.
fn is_open(proposal: &MoveProposal, replicas: &[ProvenReplica], manifest: &Manifest) -> bool {
    let (index, generation) = (proposal.node_index, proposal.generation);
    let has_applied =
        |replica: &ProvenReplica| replica.placement.get_generation(index) >= generation;
    let is_published = replicas.iter().any(has_applied)
        || (manifest.nodes.get(index)).is_some_and(|node| node.generation >= generation);
    let is_cancelled = replicas.iter().any(|ProvenReplica { proof, .. }| {
        proposal.record_ids.contains(&proof.record_id) && !proof.proposals.contains(proposal)
    });
    match is_published {
        true => !replicas.iter().all(has_applied),
        false => !is_cancelled,
    }
}

impl ProvenGroup {
    fn new(replicas: Vec<ProvenReplica>, manifest: &Manifest) -> Self {
        let proposals = replicas.iter().flat_map(|replica| &replica.proof.proposals);
        let open_proposals = (BTreeSet::from_iter(proposals).into_iter())
            .filter(|proposal| is_open(proposal, &replicas, manifest))
            .cloned()
            .collect();
        Self {
            replicas,
            open_proposals,
        }
    }

    /// Returns whether the process at the address that `manifest` has for `name` may be replaced at any time.
    fn has_unfinished_move(&self, name: &str, manifest: &Manifest) -> bool {
        manifest.find_node(name).is_some_and(|index| {
            let generation = manifest.nodes[index].generation;
            let mut placements = self.replicas.iter().map(|replica| &replica.placement);
            (self.open_proposals.iter()).any(|proposal| proposal.node_index == index)
                || placements.any(|placement| placement.get_generation(index) > generation)
        })
    }
}

/// Returns whether the state of a group is about to change without any operator.
fn is_settling(replicas: &[NodeReport]) -> bool {
    let has_visible_leader = replicas.iter().any(|report| report.is_leader == Some(true));
    (replicas.iter())
        .any(|report| report.is_repairing() || report.has_leader() && !has_visible_leader)
}

fn get_proof(response: &std::io::Result<NodeDescription>) -> Result<&DiskProof, String> {
    match response.as_ref().map(|node| &node.disk_proof) {
        Ok(Some(Ok(proof))) => Ok(proof),
        Ok(Some(Err(error))) => Err(format!("cannot write to its disk: {error}")),
        Ok(None) => Err(format!(
            "has not synced its disk within {} s",
            PROBE_TIMEOUT.as_secs()
        )),
        Err(error) => Err(format!("has not answered the probe of its disk: {error}")),
    }
}

/// Makes the answering replicas in the groups of `nodes` sync their disks. It renews their `reports`, and
/// sets [`NodeReport::exclusion`] and [`NodeReport::is_linked`]. The caller holds the maintenance locks.
pub fn probe_replicas(
    cluster: &Cluster,
    reports: &mut [NodeReport],
    nodes: &[&NodeEntry],
) -> Result<ReplicaProofs> {
    let is_selected = |replicas: &&mut [NodeReport]| {
        replicas.len() > 1 && nodes.iter().any(|node| node.group == replicas[0].group)
    };
    let mut groups = Vec::from_iter(reports.chunk_by_mut(is_same_group).filter(is_selected));
    let answering_reports =
        (groups.iter().flat_map(|replicas| &**replicas)).filter(|report| report.has_answered());
    let names = Vec::from_iter(answering_reports.map(|report| report.name.clone()));
    let probed_nodes = cluster.find_nodes(&names)?;
    let client = StatusClient::new(cluster)?;
    let request = ControlRequest::ProbeDisk {
        probe_id: RandomState::new().hash_one(std::process::id()),
    };
    let deadline = Instant::now() + PROBE_TIMEOUT;
    // The stop of a dead replica makes its group no slower, so only the peers of one that runs must be current.
    let is_stopping = |report: &NodeReport| nodes.iter().any(|node| node.name == report.name);
    let is_awaited = |lag_probe: &LagProbe, replica: &NodeReport, replicas: &[NodeReport]| {
        !is_stopping(replica)
            && lag_probe.is_lagging(replica, replicas)
            && (replicas.iter())
                .any(|other| is_stopping(other) && (other.has_answered() || other.is_linked))
    };
    // A witness drops only entries that all full replicas have stored. In this order, only a rollback can leave one behind it.
    let (witnesses, full_replicas): (Vec<_>, Vec<_>) =
        probed_nodes.iter().partition(|node| node.is_witness);
    let mut lag_probe = LagProbe::default();
    let responses = loop {
        let is_last_attempt = Instant::now() >= deadline;
        let responses = client.send_requests(&probed_nodes, &request)?;
        let is_pending = (responses.iter().flatten()).any(|node| node.disk_proof.is_none());
        if !is_pending || is_last_attempt {
            let mut new_reports = client.query_nodes(&witnesses)?;
            let query_time = Instant::now();
            new_reports.extend(client.query_nodes(&full_replicas)?);
            let mut new_reports =
                BTreeMap::from_iter(new_reports.into_iter().map(|new| (new.name.clone(), new)));
            let linked_names = BTreeSet::from_iter(
                (responses.iter().flatten()).flat_map(|node| &node.linked_replicas),
            );
            for replicas in &mut groups {
                for report in replicas.iter_mut() {
                    if let Some(new_report) = new_reports.remove(&report.name) {
                        *report = new_report;
                    }
                    report.is_linked = linked_names.contains(&report.name);
                }
                lag_probe.record_reports(replicas, query_time);
            }
            let is_unsettled = |replicas: &[NodeReport]| {
                is_settling(replicas)
                    || (replicas.iter()).any(|replica| is_awaited(&lag_probe, replica, replicas))
            };
            if is_last_attempt || !groups.iter().any(|replicas| is_unsettled(replicas)) {
                break responses;
            }
        }
        std::thread::sleep(POLL_INTERVAL);
    };

    let mut responses = probed_nodes.into_iter().zip(&responses).peekable();
    let mut proven_groups = Vec::new();
    for reports in groups {
        let mut replicas = Vec::new();
        for report in reports.iter_mut() {
            if let Some((node, response)) = responses.next_if(|(node, _)| node.name == report.name)
            {
                let proof = get_proof(response);
                if let (Ok(proof), Ok(description)) = (&proof, response) {
                    replicas.push(ProvenReplica {
                        node: node.clone(),
                        placement: description.placement.clone(),
                        proof: (*proof).clone(),
                    });
                }
                report.exclusion = proof.err();
            }
        }
        let group = ProvenGroup::new(replicas, &cluster.manifest);
        let lags = Vec::from_iter(
            (reports.iter()).map(|replica| is_awaited(&lag_probe, replica, reports)),
        );
        for (report, is_lagging) in reports.iter_mut().zip(lags) {
            if is_lagging {
                (report.exclusion).get_or_insert_with(|| {
                    "lacks entries that its leader has committed".to_owned()
                });
            }
            if group.has_unfinished_move(&report.name, &cluster.manifest) {
                let cause =
                    "has an unfinished move, which may still take effect; repeat that command";
                report.exclusion = Some(cause.to_owned());
            }
        }
        proven_groups.push(group);
    }
    Ok(ReplicaProofs {
        groups: proven_groups,
    })
}

impl ReplicaProofs {
    /// Stores the changes from `cluster.manifest` to `manifest` on all proven replicas of their groups. They have
    /// no effect there. If it fails, it cancels them.
    pub fn propose_moves(&self, cluster: &Cluster, manifest: &Manifest) -> Result<()> {
        let pairs = cluster.manifest.nodes.iter().zip(&manifest.nodes);
        let moved_nodes = Vec::from_iter(
            (pairs.enumerate()).filter(|(_, (old, new))| old.generation != new.generation),
        );
        let list_proposals = |group: &ProvenGroup, node: &NodeEntry| {
            let moves = (moved_nodes.iter()).filter(|(_, (old, _))| old.is_same_group(node));
            let proposals = moves.map(|&(node_index, (_, new))| MoveProposal {
                node_index,
                generation: new.generation,
                record_ids: (group.replicas.iter().map(|replica| replica.proof.record_id))
                    .collect(),
            });
            proposals.collect()
        };
        let is_moved = |node: &NodeEntry| moved_nodes.iter().any(|(_, (old, _))| *old == node);
        // The moved replicas come last. Until then, each of them shows that the move has not been published.
        (self.store_proposals(cluster, |node| !is_moved(node), list_proposals))
            .and_then(|()| self.store_proposals(cluster, is_moved, list_proposals))
            .inspect_err(|_| self.cancel_moves(cluster))
    }

    /// Removes the proposal of `generation` for the node at `node_index`, which the controller has revoked. The
    /// proven replicas are those of its group.
    pub fn withdraw_move(
        mut self,
        cluster: &Cluster,
        node_index: usize,
        generation: u64,
    ) -> Result<()> {
        let replica_count = cluster
            .list_group_nodes(&[&cluster.manifest.nodes[node_index]])
            .len();
        for group in &mut self.groups {
            ensure!(
                2 * group.replicas.len() > replica_count,
                "no majority of its group answers"
            );
            (group.open_proposals).retain(|proposal| {
                (proposal.node_index, proposal.generation) != (node_index, generation)
            });
        }
        self.store_proposals(cluster, |_| true, |_, _| Vec::new())
    }

    /// Removes the proposals of this command, which has not published them. One replica of a group suffices.
    pub fn cancel_moves(&self, cluster: &Cluster) {
        _ = self.store_proposals(cluster, |_| true, |_, _| Vec::new());
    }

    /// Gives each replica that `is_selected` the open proposals of its group, and those of `list_proposals`.
    fn store_proposals(
        &self,
        cluster: &Cluster,
        is_selected: impl Fn(&NodeEntry) -> bool,
        list_proposals: impl Fn(&ProvenGroup, &NodeEntry) -> Vec<MoveProposal>,
    ) -> Result<()> {
        let (mut nodes, mut requests) = (Vec::new(), BTreeMap::new());
        for group in &self.groups {
            for ProvenReplica { node, proof, .. } in &group.replicas {
                let request = ControlRequest::StoreProposals {
                    token: proof.token,
                    proposals: [group.open_proposals.clone(), list_proposals(group, node)].concat(),
                };
                requests.insert(&node.name, request);
                nodes.extend(is_selected(node).then_some(node));
            }
        }
        let control_client = ControlClient::new(&cluster.directory, &cluster.manifest)?;
        let responses = StatusClient::new(cluster)?.send_individual_requests(
            &control_client,
            &nodes,
            |node| requests[&node.name].clone(),
        )?;
        for (node, response) in nodes.iter().zip(responses) {
            response.with_context(|| {
                format!(
                    "node `{}` did not store the proposed move, so no node was moved",
                    node.name
                )
            })?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use pavane_runtime::config::Topology;

    use super::*;

    #[test]
    fn only_a_listed_record_cancels_a_proposal_and_only_all_replicas_complete_it() {
        let text = "[[group]]\nkind = 'shard'\nreplicas = 3";
        let topology = Topology::parse(text, "test.toml".as_ref()).unwrap();
        let old = Manifest::resolve_topology(&topology, None).unwrap();
        let mut new = old.clone();
        new.move_node(2, None).unwrap();
        let proposal = MoveProposal {
            node_index: 2,
            generation: new.nodes[2].generation,
            record_ids: [1, 2].into(),
        };
        let create_replica = |record_id, has_proposal: bool, manifest: &Manifest| ProvenReplica {
            node: old.nodes[0].clone(),
            placement: manifest.get_placement(),
            proof: DiskProof {
                token: 0,
                record_id,
                proposals: Vec::from_iter(has_proposal.then(|| proposal.clone())),
            },
        };
        for (other, expected) in [
            (create_replica(2, true, &old), true),
            (create_replica(2, false, &old), false),
            // The disk of this replica was lost.
            (create_replica(3, false, &old), true),
            (create_replica(2, false, &new), true),
        ] {
            let replicas = [create_replica(1, true, &old), other];
            assert_eq!(is_open(&proposal, &replicas, &old), expected);
        }
        assert!(!is_open(&proposal, &[create_replica(1, true, &new)], &new));
    }
}
