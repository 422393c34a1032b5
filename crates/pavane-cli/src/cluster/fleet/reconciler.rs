//! Proposes the deployments that lead to the target, and away from dead machines.
//!
//! It keeps no state that a round needs. The controller decides a move first, and each round tells the nodes whatever
//! they have missed, so the reconciler beside the next leader continues after any step.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, ensure};
use control_plane::protocol::{complete_moves, deploy};
use control_plane::{Deployment, MachineState, MoveCause, NodeGeneration};
use pavane_runtime::config::{Manifest, NodeEntry, PermitScope};
use pavane_runtime::control::ControlRequest;

use super::client::{CALL_TIMEOUT, ControllerClient, FleetView};
use super::deployment::{Manifests, Plane};
use super::executables::describe_build;
use super::operations::{PendingStep, list_pending_steps};
use super::plan::{list_unavailable_machines, parse_topology};
use crate::cluster::Cluster;
use crate::cluster::bootstrap::{issue_added_permits, offer_permits};
use crate::cluster::majority::{MaintenanceLocks, run_with_maintenance_locks, verify_majorities};
use crate::cluster::status::{NodeReport, StatusClient, is_same_group};
use crate::cluster::survey::ClusterStatus;

/// While nothing moves, one node of each cluster is asked this often for moves that a command has made.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns whether the node of `report` has `placement_hash`. Its process then has the current generation.
fn has_placement(report: &NodeReport, placement_hash: &str) -> bool {
    (report.deployment_hashes.as_ref()).is_some_and(|[_, hash]| hash == placement_hash)
}

/// A node that misses the placement learns it from its peers, or in the next round.
fn publish_placement(cluster: &Cluster, nodes: &[&NodeEntry]) -> Result<()> {
    let request = ControlRequest::UpdatePlacement {
        placement: cluster.manifest.get_placement(),
        base: None,
    };
    StatusClient::new(cluster)?
        .send_requests(nodes, &request)
        .map(drop)
}

/// Exchanges the placement with all nodes of `cluster`, and returns their state before that.
fn synchronize_placement(cluster: &mut Cluster) -> Result<ClusterStatus> {
    let survey = ClusterStatus::run(cluster)?;
    let hash = cluster.manifest.get_placement().compute_hash();
    let nodes = cluster.manifest.nodes.iter().zip(&survey.reports);
    let outdated =
        nodes.filter(|(_, report)| report.has_answered() && !has_placement(report, &hash));
    publish_placement(cluster, &Vec::from_iter(outdated.map(|(node, _)| node)))?;
    Ok(survey)
}

/// Verifies that the group in `replicas` works without the node called `name`. A leader steps down unless a
/// majority answers it, so one that has outlasted the replacement delay has committed without a dead member.
fn verify_spare_replica(replicas: &[NodeReport], name: &str) -> Result<()> {
    let is_moved = |replica: &NodeReport| replica.name == name;
    verify_majorities(replicas, is_moved)?;
    ensure!(
        replicas.len() == 1
            || replicas
                .iter()
                .any(|replica| replica.is_leader != Some(false)),
        "its group has no leader"
    );
    let is_running = replicas
        .iter()
        .any(|replica| is_moved(replica) && replica.has_answered());
    ensure!(
        !is_running
            || (replicas.iter())
                .all(|replica| is_moved(replica) || replica.get_rebuild_index().is_none()),
        "another replica of its group is rebuilding"
    );
    Ok(())
}

fn find_group<'a>(reports: &'a [NodeReport], name: &str) -> &'a [NodeReport] {
    let mut groups = reports.chunk_by(is_same_group);
    let group = groups.find(|group| group.iter().any(|replica| replica.name == name));
    group.expect("the reports include the node's group")
}

pub struct Reconciler {
    root: PathBuf,
    view: FleetView,
    /// Whether the nodes may differ from the deployment.
    is_survey_due: bool,
    /// The time and the number of the last sample.
    last_sample: (Instant, usize),
    problems: Vec<String>,
}

impl Reconciler {
    /// Runs one round of the reconciler in `slot` if `is_due`, and returns what blocks it.
    pub fn run_if_due(
        slot: &mut Option<Self>,
        is_due: bool,
        root: &Path,
        client: &mut ControllerClient,
    ) -> Result<Vec<String>> {
        let previous = slot.take();
        // This machine may have added nodes while the leader was here.
        let directory = Plane::Data.get_directory(root);
        if root
            .join("permits")
            .read_dir()
            .is_ok_and(|mut entries| entries.next().is_some())
            && let Some(cluster) = Cluster::find(&directory)?
        {
            offer_permits(&cluster, PermitScope::ThisBoot)?;
        }
        if !is_due {
            return Ok(Vec::new());
        }
        let mut reconciler = match previous {
            Some(mut reconciler) => {
                reconciler.is_survey_due |= reconciler.view.refresh(client, CALL_TIMEOUT)?;
                reconciler
            }
            None => Self {
                root: root.to_owned(),
                view: FleetView::query(client, CALL_TIMEOUT)?,
                is_survey_due: true,
                last_sample: (Instant::now(), 0),
                problems: Vec::new(),
            },
        };
        reconciler.run_round(client)?;
        Ok(std::mem::take(&mut slot.insert(reconciler).problems))
    }

    fn has_sampled_change(&mut self, manifests: &Manifests) -> Result<bool> {
        self.last_sample = (Instant::now(), self.last_sample.1 + 1);
        for plane in Plane::ALL {
            let cluster = manifests.open_cluster(plane, &self.root);
            let nodes = &cluster.manifest.nodes;
            let reports = StatusClient::new(&cluster)?
                .query_nodes(&[&nodes[self.last_sample.1 % nodes.len()]])?;
            let hash = cluster.manifest.get_placement().compute_hash();
            if reports[0].has_answered() && !has_placement(&reports[0], &hash) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn run_round(&mut self, client: &mut ControllerClient) -> Result<()> {
        let FleetView {
            state,
            target,
            deployment,
        } = &self.view;
        let is_target_new = deployment.target_id != target.id;
        let has_work = self.is_survey_due || is_target_new || !state.moving_nodes.is_empty();
        let is_sample_due = self.last_sample.0.elapsed() >= SAMPLE_INTERVAL;
        if !has_work && !is_sample_due && state.move_candidates.is_empty() {
            return Ok(());
        }
        let stored = Manifests::parse(deployment)?;
        let candidates = Plane::ALL.map(|plane| self.list_candidates(plane, stored.get(plane)));
        if !has_work
            && candidates.iter().all(Vec::is_empty)
            && !(is_sample_due && self.has_sampled_change(&stored)?)
        {
            return Ok(());
        }

        let (mut manifests, mut surveys) = (stored.clone(), Vec::new());
        for plane in Plane::ALL {
            let mut cluster = stored.open_cluster(plane, &self.root);
            surveys.push(synchronize_placement(&mut cluster)?);
            *manifests.get_mut(plane) = cluster.manifest;
        }
        if manifests != stored {
            return self.propose_manifests(client, manifests, MoveCause::Observed);
        }
        self.is_survey_due = false;
        self.report_voters(client, &manifests, &surveys)?;
        if is_target_new {
            match self.resolve_target(&manifests, &surveys[Plane::Data as usize]) {
                Ok(deployment) => {
                    return self.propose_deployment(client, deployment, MoveCause::Proposed);
                }
                // Dead machines are still replaced.
                Err(error) => self
                    .problems
                    .push(format!("cannot apply the topology: {error:#}")),
            }
        }
        for ((plane, survey), names) in Plane::ALL.into_iter().zip(&surveys).zip(candidates) {
            match self.move_nodes(client, plane, &manifests, survey, names) {
                Ok(true) => break,
                Ok(false) => {}
                Err(error) => self.problems.push(format!("cannot move nodes: {error:#}")),
            }
        }
        Ok(())
    }

    fn propose_deployment(
        &self,
        client: &mut ControllerClient,
        deployment: Deployment,
        cause: MoveCause,
    ) -> Result<()> {
        client.call(|credential| deploy::Request {
            credential,
            base_revision: self.view.state.revision,
            deployment,
            cause,
        })
    }

    fn propose_manifests(
        &self,
        client: &mut ControllerClient,
        manifests: Manifests,
        cause: MoveCause,
    ) -> Result<()> {
        let deployment = manifests.create_deployment(&self.view.deployment, &self.view.target)?;
        self.propose_deployment(client, deployment, cause)
    }

    fn report_voters(
        &self,
        client: &mut ControllerClient,
        manifests: &Manifests,
        surveys: &[ClusterStatus],
    ) -> Result<()> {
        let mut voters = Vec::new();
        for (plane, survey) in Plane::ALL.into_iter().zip(surveys) {
            let manifest = manifests.get(plane);
            let hash = manifest.get_placement().compute_hash();
            for (node, report) in manifest.nodes.iter().zip(&survey.reports) {
                let (name, generation) = (plane.qualify_name(&node.name), node.generation);
                if self.view.state.moving_nodes.contains(&name)
                    && report.counts_in_quorums()
                    && has_placement(report, &hash)
                {
                    voters.push(NodeGeneration { name, generation });
                }
            }
        }
        if voters.is_empty() {
            return Ok(());
        }
        client.call(|credential| complete_moves::Request { credential, voters })
    }

    fn resolve_target(&self, manifests: &Manifests, survey: &ClusterStatus) -> Result<Deployment> {
        let FleetView { state, target, .. } = &self.view;
        let (topology, build) = (parse_topology(target)?, describe_build(&target.build)?);
        let mut resolved =
            manifests.resolve_topology(&topology, &build, &list_unavailable_machines(state))?;
        let previous = manifests.open_cluster(Plane::Data, &self.root);
        issue_added_permits(&previous, survey, &mut resolved.data, &build)?;
        resolved.deploy_target(target, &topology)
    }

    fn place_node(&self, manifest: &mut Manifest, name: &str) -> Result<()> {
        let index = manifest.find_node(name).context("the node is unknown")?;
        let is_available = |machine: &str| {
            let status = self.view.state.machines.get(machine);
            self.view.target.machines.contains(machine)
                && status.is_some_and(|status| status.state == MachineState::Alive)
        };
        (manifest.move_node_among(index, None, is_available)).map_err(Error::msg)
    }

    fn record_obstacle(&mut self, plane: Plane, name: &str, error: &Error) {
        let cause = error.to_string();
        let cause = cause.lines().next().unwrap_or_default();
        (self.problems).push(format!("cannot move {}: {cause}", plane.qualify_name(name)));
    }

    /// Lists the nodes of `manifest` that the controller would let move, and for which a machine is available.
    fn list_candidates(&mut self, plane: Plane, manifest: &Manifest) -> Vec<String> {
        let awaits_join = list_pending_steps(&self.view)
            .iter()
            .any(|step| matches!(step, PendingStep::Join(_)));
        // Otherwise the machines that report first to a new leader would get all nodes.
        let is_unconfirmed = |name: &String| {
            (self.view.state.machines.get(name))
                .is_some_and(|status| status.state == MachineState::Unconfirmed)
        };
        if self.view.deployment.domains.keys().any(is_unconfirmed) {
            return Vec::new();
        }
        let mut names = Vec::new();
        for node in &manifest.nodes {
            if !(self.view.state.move_candidates).contains(&plane.qualify_name(&node.name)) {
                continue;
            }
            // A drain waits for the machines that were added for it.
            if awaits_join && !self.is_machine_dead(node) {
                continue;
            }
            match self.place_node(&mut manifest.clone(), &node.name) {
                Ok(()) => names.push(node.name.clone()),
                Err(error) => self.record_obstacle(plane, &node.name, &error),
            }
        }
        names
    }

    fn is_machine_dead(&self, node: &NodeEntry) -> bool {
        let status = node
            .machine
            .as_ref()
            .and_then(|name| self.view.state.machines.get(name));
        status.is_some_and(|status| status.state == MachineState::Dead)
    }

    /// Keeps one of `names` in each group, which the group can spare according to `reports`.
    fn select_moves(&mut self, plane: Plane, reports: &[NodeReport], names: &mut Vec<String>) {
        let mut groups = BTreeSet::new();
        names.retain(|name| {
            let node = self.view.deployment.nodes[&plane.qualify_name(name)].clone();
            let replicas = find_group(reports, name);
            // Only the machine's agent is dead, or cut off from the controller.
            let is_alive = !node.is_misplaced
                && (replicas.iter()).any(|replica| replica.name == *name && replica.has_answered());
            if is_alive || groups.contains(&node.group) {
                return false;
            }
            let result = verify_spare_replica(replicas, name);
            result
                .inspect_err(|error| self.record_obstacle(plane, name, error))
                .is_ok()
                && groups.insert(node.group)
        });
    }

    /// Moves those of `names` that can move, and returns whether there were any.
    fn move_nodes(
        &mut self,
        client: &mut ControllerClient,
        plane: Plane,
        manifests: &Manifests,
        survey: &ClusterStatus,
        mut names: Vec<String>,
    ) -> Result<bool> {
        self.select_moves(plane, &survey.reports, &mut names);
        if names.is_empty() {
            return Ok(false);
        }
        let cluster = manifests.open_cluster(plane, &self.root);
        let nodes = cluster.find_nodes(&names)?;
        let move_with_locks = |locks: &MaintenanceLocks| {
            let reports =
                StatusClient::new(&cluster)?.query_nodes(&cluster.list_group_nodes(&nodes))?;
            self.select_moves(plane, &reports, &mut names);
            let mut moved = manifests.clone();
            for name in &names {
                let is_stopping =
                    |report: &NodeReport| report.name == *name && report.counts_in_quorums();
                let result = (locks.verify_links(find_group(&reports, name), is_stopping))
                    .and_then(|()| self.place_node(moved.get_mut(plane), name));
                if let Err(error) = result {
                    self.record_obstacle(plane, name, &error);
                }
            }
            if moved == *manifests {
                return Ok(false);
            }
            locks.renew_locks()?;
            let successor = moved.open_cluster(plane, &self.root);
            self.propose_manifests(client, moved, MoveCause::Proposed)?;
            for (old, new) in cluster.manifest.nodes.iter().zip(&successor.manifest.nodes) {
                if let (true, Some(machine)) = (old != new, &new.machine) {
                    eprintln!("Moving {} to {machine}", plane.qualify_name(&new.name));
                }
            }
            // Before the locks end, the old processes must not count as voters any more.
            publish_placement(&successor, &cluster.list_answering_nodes(survey)).map(|()| true)
        };
        run_with_maintenance_locks(
            &cluster,
            &survey.reports,
            &nodes,
            LOCK_TIMEOUT,
            move_with_locks,
        )
    }
}
