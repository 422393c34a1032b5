//! Decides whether a node may start empty on another machine. `move`, `replace` and the reconciler all ask here.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use pavane_runtime::config::NodeEntry;
use pavane_runtime::control::{BuildDescription, ControlRequest};

use super::Cluster;
use super::builds::Build;
use super::majority::{
    MaintenanceLocks, describe_exclusion, get_majority, verify_dropped_entries, verify_majorities,
};
use super::proofs::{ReplicaProofs, probe_replicas};
use super::start::Goal;
use super::status::{NodeReport, StatusClient, find_group};
use super::survey::ClusterStatus;

/// Who asks for a move.
#[derive(Clone, Copy)]
pub enum MovePolicy {
    /// The reconciler, which moves a replica only while the rest of its group commits.
    Unattended,
    /// An operator, who may also replace a dead replica of a group without a leader.
    Manual { accepts_loss: bool },
}

/// The conditions of a permitted move.
pub struct Approval {
    /// The state that the successor will reach.
    pub goal: Goal,
    /// The time of the accepted loss that the successor needs.
    pub acceptance_time_ms: Option<u64>,
}

/// Probes the groups of `nodes`, which renews their reports in `survey`, and returns a verdict for each node by name.
/// The caller has held `locks` since before `survey`, and passes the approved moves to [`ReplicaProofs::propose_moves`].
pub fn guard_moves(
    cluster: &Cluster,
    survey: &mut ClusterStatus,
    nodes: &[&NodeEntry],
    locks: &MaintenanceLocks,
    policy: MovePolicy,
) -> Result<(ReplicaProofs, BTreeMap<String, Result<Approval>>)> {
    survey.verify_agreement()?;
    let proofs = probe_replicas(cluster, &mut survey.reports, nodes)?;
    let build = cluster.inspect_build();
    build.verify_compatibility(cluster, survey)?;
    let verify_node = |node: &NodeEntry| {
        let name = &node.name;
        ensure!(
            (nodes.iter()).all(|other| other.name == *name || !other.is_same_group(node)),
            "`{name}` and another replica of its group are named; move one at a time"
        );
        let approval = verify_move(cluster, survey, &build, node, policy)?;
        let is_stopping = |report: &NodeReport| {
            let may_vote = report.counts_in_quorums() || report.is_linked && !report.has_answered();
            report.name == *name && may_vote
        };
        (locks.verify_links(find_group(&survey.reports, name), is_stopping)).map(|()| approval)
    };
    let verdicts = nodes
        .iter()
        .map(|node| (node.name.clone(), verify_node(node)));
    Ok((proofs, verdicts.collect()))
}

fn verify_move(
    cluster: &Cluster,
    survey: &ClusterStatus,
    build: &Build,
    NodeEntry { name, kind, .. }: &NodeEntry,
    policy: MovePolicy,
) -> Result<Approval> {
    let replicas = find_group(&survey.reports, name);
    ensure!(
        !has_stored_data(build, survey, kind) || can_copy_data(build, survey, replicas),
        "node `{name}` has the only copy of its data; stop it, \
         change its machine's `host`, and run `pavane cluster export`"
    );
    verify_intact_history(replicas, name)?;
    let (mut goal, mut acceptance_time_ms) = (Goal::Voting, None);
    match (
        policy,
        verify_majorities(replicas, |replica| replica.name == *name),
    ) {
        (MovePolicy::Unattended, _) => verify_unattended_move(replicas, name)?,
        (MovePolicy::Manual { .. }, Ok(())) => {}
        (MovePolicy::Manual { accepts_loss }, Err(error)) => {
            acceptance_time_ms =
                verify_surviving_disks(cluster, replicas, name, accepts_loss).context(error)?;
            // The group votes again only once all of its replicas run.
            if (replicas.iter().filter(|replica| !replica.has_answered())).count() > 1 {
                goal = Goal::Answering;
            }
        }
    }
    if acceptance_time_ms.is_none() {
        verify_dropped_entries(replicas, name)?;
    }
    Ok(Approval {
        goal,
        acceptance_time_ms,
    })
}

/// Verifies that the group in `replicas` commits without the node called `name`. It is a part of [`guard_moves`].
pub fn verify_unattended_move(replicas: &[NodeReport], name: &str) -> Result<()> {
    let is_moved = |replica: &NodeReport| replica.name == name;
    verify_majorities(replicas, is_moved)?;
    ensure!(
        replicas.len() == 1 || (replicas.iter()).any(|replica| replica.is_leader != Some(false)),
        "its group has no leader"
    );
    let is_running = (replicas.iter()).any(|replica| is_moved(replica) && replica.has_answered());
    ensure!(
        !is_running
            || (replicas.iter())
                .all(|replica| is_moved(replica) || replica.get_rebuild_index().is_none()),
        "another replica of its group is rebuilding"
    );
    Ok(())
}

/// Lists the descriptions of `kind` by `build` and by the running nodes. `build` has none if its executable is
/// missing or for another platform.
pub(super) fn list_descriptions<'a>(
    build: &'a Build,
    survey: &'a ClusterStatus,
    kind: &str,
) -> Vec<&'a BuildDescription> {
    let running = survey.builds.iter().map(|(running, _)| running);
    (running.filter(|running| running.kind == kind))
        .chain(build.descriptions.get(kind))
        .collect()
}

pub(super) fn has_stored_data(build: &Build, survey: &ClusterStatus, kind: &str) -> bool {
    let descriptions = list_descriptions(build, survey, kind);
    descriptions.is_empty()
        || descriptions
            .iter()
            .any(|description| description.has_durable_state)
}

/// Returns whether a node of `replicas` that starts empty is known to get its data from the others.
pub(super) fn can_copy_data(
    build: &Build,
    survey: &ClusterStatus,
    replicas: &[NodeReport],
) -> bool {
    let descriptions = list_descriptions(build, survey, &replicas[0].kind);
    replicas.len() > 1
        && !descriptions.is_empty()
        && descriptions
            .iter()
            .all(|description| description.is_replicated && !description.has_unreplicated_data)
}

/// Fails if the other `replicas` report a loss, since the directory of `name` may have the lost data.
pub(super) fn verify_intact_history(replicas: &[NodeReport], name: &str) -> Result<()> {
    let mut others = replicas.iter().filter(|replica| replica.name != name);
    if let Some(other) = others.find(|replica| replica.reports_lost_history()) {
        bail!(
            "the directory of `{name}` would be outdated, but may have data that its group has lost; first resolve what node `{}` reports: {}",
            other.name,
            other.problem.as_deref().unwrap_or_default()
        );
    }
    Ok(())
}

/// Verifies that a majority of `replicas` answer and have all data that they ever synced, and that `name` is dead.
/// If the operator `accepts_loss`, an unused acceptance of one replica suffices, and it returns the time of that.
fn verify_surviving_disks(
    cluster: &Cluster,
    replicas: &[NodeReport],
    name: &str,
    accepts_loss: bool,
) -> Result<Option<u64>> {
    let is_alive = |replica: &NodeReport| replica.is_active() || replica.is_linked;
    ensure!(
        !(replicas.iter()).any(|replica| replica.name == name && is_alive(replica)),
        "node `{name}` answers this command or another replica, and without a voting majority the command only replaces a dead replica"
    );
    // A replica that this command cannot reach may be part of the majority that serves.
    ensure!(
        !replicas.iter().any(NodeReport::has_leader),
        "the group of `{name}` has a leader, and could lose it"
    );
    let names: Vec<_> = replicas
        .iter()
        .map(|replica| replica.name.clone())
        .collect();
    let responses = StatusClient::new(cluster)?
        .send_requests(&cluster.find_nodes(&names)?, &ControlRequest::Describe)?;
    let times_ms = (responses.iter().flatten()).filter_map(|node| node.acceptance_time_ms);
    let acceptance_time_ms = times_ms.max();
    if accepts_loss && acceptance_time_ms.is_some() {
        return Ok(acceptance_time_ms);
    }
    let hint = match acceptance_time_ms {
        Some(_) => {
            ". If the others are dead, and have not served since `accept-loss`, pass --accept-loss"
        }
        None => "",
    };
    let disk_count = (replicas.iter().zip(responses))
        .filter(|(replica, _)| replica.has_answered() && describe_exclusion(replica).is_none())
        .filter(|(replica, _)| !replica.reports_lost_log())
        .filter(|(replica, response)| {
            // Before the first election of its group, a replica has a current directory and an empty log.
            let is_empty = replica.gauges.get("log_last_index") == Some(&0);
            replica.counts_in_quorums()
                || (response.as_ref())
                    .is_ok_and(|node| !node.has_incomplete_log || node.has_current_disk && is_empty)
        })
        .count();
    ensure!(
        disk_count >= get_majority(replicas),
        "only {disk_count} of the {} replicas in the group of `{name}` run with stored data that is current and intact, and its majority is {}{hint}",
        replicas.len(),
        get_majority(replicas)
    );
    Ok(None)
}
