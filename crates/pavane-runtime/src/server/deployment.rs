//! Keeps a running node's placement and certificates current.
//!
//! A node sends its placement ahead of all messages on each connection, and again when it changes. So a
//! receiver knows every member that a message names.

mod maintenance;

use std::sync::Arc;
use std::time::Duration;

use pavane_core::{
    GroupChange, Input, Membership, NodeKind, Presence, ReplicatedStateMachine, System,
};

use super::Server;
use crate::config::{ClusterDirectory, ConfigError, Manifest, NodeEntry, NodePresence};
use crate::control::{BuildDescription, ControlRequest, NodeDescription, SourceDescription};
use crate::drain_record::DrainRecord;
use crate::former_processes::verify_no_former_process;
use crate::placement::{PeerDeployment, Placement, PlacementRecord};
use crate::tls::Certificates;
use crate::version_record::{VersionState, describe_outdated_build};
use maintenance::DiskProber;

pub(super) struct Deployment {
    pub system: System,
    pub kind: NodeKind,
    pub directory: ClusterDirectory,
    /// The manifest of the start, with all later changes of the placement.
    pub manifest: Manifest,
    pub placement: Placement,
    /// The number of nodes in the placement record, if the node is a replica that defers added ones.
    confirmed_node_count: Option<usize>,
    pub build: BuildDescription,
    pub versions: VersionState,
    pub certificates: Option<Certificates>,
    /// The reason for which the node must exit.
    pub failure: Option<ConfigError>,
    /// The last holder of the maintenance lock, and the uptime at which its lock expires.
    maintenance_lock: (u64, Duration),
    disk_prober: DiskProber,
    /// The uptime until which [`ControlRequest::PauseRequests`] applies.
    pub request_pause_deadline: Option<Duration>,
    pub drain_record: DrainRecord,
}

/// An edit and an export keep the directory in use, and after a move it may have the last intact copy of an entry.
fn describe_replacement(successor: &NodeEntry) -> String {
    format!(
        "node `{}` was moved to {}, so it no longer runs here. Keep its directory, which may hold the only copy of some data",
        successor.name, successor.address
    )
}

fn describe_removal(name: &str) -> String {
    format!("node `{name}` was removed from the cluster, and never runs again")
}

pub(super) fn create_membership(
    system: &System,
    manifest: &Manifest,
) -> Result<Arc<Membership>, String> {
    let groups = Vec::from_iter(manifest.list_groups());
    let sizes: Vec<_> = groups
        .iter()
        .map(|nodes| (nodes[0].kind.as_str(), nodes.len()))
        .collect();
    let membership = Membership::new(system, &sizes)?.with_changes(|index| GroupChange {
        is_added: groups[index][0].is_added,
        presence: match groups[index][0].presence {
            NodePresence::Staying => Presence::Staying,
            NodePresence::Leaving | NodePresence::Stopping => Presence::Leaving,
            NodePresence::Retired => Presence::Retired,
        },
    });
    membership.verify_required_roles(system)?;
    Ok(Arc::new(membership))
}

impl Deployment {
    /// Reads the manifest, and adds the changes that the node called `name` has recorded.
    pub fn load(
        system: &System,
        kind: &NodeKind,
        directory: &ClusterDirectory,
        name: &str,
    ) -> Result<Self, ConfigError> {
        let mut manifest = directory.load_manifest()?;
        let create_error =
            |message| ConfigError::from_message(&directory.get_manifest_path(), message);
        let record = PlacementRecord::load(directory, name, manifest.cluster_id)?;
        let build = BuildDescription::new(system, kind);
        let versions = directory.load_version_state(&manifest, name)?;
        if !build.version.includes(versions.finalized) {
            let message = describe_outdated_build(build.version, versions.finalized);
            return Err(ConfigError::from_message(
                &directory.get_version_path(name),
                message,
            ));
        }
        // Stored data refers to nodes by index.
        if let Some(record) = &record
            && let Err(cause) = manifest.merge_placement(&record.placement)
            && build.has_durable_state
        {
            return Err(create_error(format!(
                "it does not fit the stored data of node `{name}`: {cause}"
            )));
        }
        if let Some(node) = manifest.nodes.iter().find(|node| node.name == name)
            && (record.as_ref()).is_some_and(|record| record.is_witness == Some(!node.is_witness))
            && !directory.has_empty_directory(&manifest, node)?
        {
            return Err(create_error(format!(
                "`is_witness` of node `{name}` was edited, and does not fit its stored data; replace the file with a copy from a machine that serves"
            )));
        }
        if (manifest.find_node(name)).is_some_and(|index| manifest.nodes[index].is_removed()) {
            return Err(create_error(describe_removal(name)));
        }
        let certificates = manifest
            .tls
            .then(|| Certificates::load(&directory.get_tls_directory()))
            .transpose()?;
        // A node whose host is a name listens on all interfaces, which would also succeed on its old machine.
        if let Some(node) = manifest.nodes.iter().find(|node| node.name == name)
            && node.generation != record.as_ref().map_or(0, |record| record.generation)
            && !node.is_local()
            && !(certificates.as_ref()).is_some_and(|files| files.is_issued_to(node.get_host()))
        {
            return Err(create_error(format!(
                "{}. If this is its machine, make `{}` resolve to one of its interfaces",
                describe_replacement(node),
                node.get_host()
            )));
        }
        let recorded = record.as_ref().map(|record| &record.placement);
        verify_no_former_process(directory, &manifest, name, recorded)?;
        Ok(Self {
            system: *system,
            kind: kind.clone(),
            directory: directory.clone(),
            placement: manifest.get_placement(),
            drain_record: DrainRecord::verify_start(
                directory.get_node_directory(name),
                &build.identity.id,
            )?,
            build,
            versions,
            confirmed_node_count: None,
            certificates,
            disk_prober: DiskProber::new(&directory.get_node_directory(name), manifest.cluster_id),
            manifest,
            failure: None,
            maintenance_lock: Default::default(),
            request_pause_deadline: None,
        })
    }

    /// Records the placement in the directory of `node`, which this process has locked.
    pub fn record_start(&mut self, node: &NodeEntry) -> Result<(), ConfigError> {
        // One copy for each machine restores a lost `cluster.json`.
        let first_node = (self.manifest.nodes.iter()).find(|other| other.machine == node.machine);
        if self.build.has_durable_state || first_node == Some(node) {
            self.directory
                .save_manifest_copy(&node.name, &self.manifest)?;
        }
        // Another machine may have added other nodes. A replica stores nothing about them before its group
        // has a leader, so until then its `cluster.json` can still be replaced.
        let mut others = self
            .manifest
            .nodes
            .iter()
            .filter(|other| other.name != node.name);
        if others.any(|other| other.is_same_group(node))
            && self.build.is_replicated
            && !self.build.has_unreplicated_data
        {
            let record =
                PlacementRecord::load(&self.directory, &node.name, self.manifest.cluster_id)?;
            self.confirmed_node_count = record.map(|record| record.placement.get_node_count());
        }
        self.save_record(node, &self.manifest)
    }

    fn save_record(&self, node: &NodeEntry, manifest: &Manifest) -> Result<(), ConfigError> {
        let mut manifest = manifest.clone();
        manifest
            .nodes
            .truncate(self.confirmed_node_count.unwrap_or(usize::MAX));
        PlacementRecord::save(&self.directory, node, &manifest)
    }

    /// Returns the number of nodes in the placement record.
    pub fn get_recorded_node_count(&self) -> usize {
        (self.confirmed_node_count).unwrap_or(self.manifest.nodes.len())
    }

    /// Records the first `count` nodes, which a leader of the group has had. Returns false if `node` must
    /// exit instead.
    pub fn confirm_nodes(&mut self, node: &NodeEntry, count: usize) -> bool {
        let count = count.min(self.manifest.nodes.len());
        if count > self.get_recorded_node_count() && self.failure.is_none() {
            self.confirmed_node_count = Some(count);
            self.failure = self.save_record(node, &self.manifest).err();
        }
        self.failure.is_none()
    }
}

impl Server {
    /// Records a graceful stop, for a process that exits without dropping the server.
    pub fn record_stop(&mut self) {
        self.storage.record_stop();
    }

    /// Makes an added or moved node known to its group, to the first one, and to the first with a node that
    /// has never moved. They tell their peers.
    pub(super) fn announce_placement(&mut self) {
        if self.entry.generation == 0 {
            return;
        }
        let mut nodes = self.deployment.manifest.nodes.iter();
        let unmoved_index = nodes.position(|node| node.generation == 0);
        let groups = self.membership.list_groups();
        let indices = ([0, self.node_index].into_iter().chain(unmoved_index))
            .flat_map(|index| groups[self.membership.get_group_index(index)].nodes.clone())
            .filter(|&index| index != self.node_index);
        self.peers.announce_placement(indices.collect());
    }

    /// Outdates the source of this node's export, once the node has a current directory at its new host.
    pub(super) fn outdate_export_source(&mut self) {
        let entry = &mut self.entry;
        if entry.is_exported
            && entry.min_data_generation < entry.data_move_generation
            && self.storage.get_status().is_active
        {
            entry.min_data_generation = entry.data_move_generation;
            let mut manifest = self.deployment.manifest.clone();
            manifest.nodes[self.node_index] = entry.clone();
            (self.merge_placement(&manifest.get_placement()))
                .expect("the placement has the same nodes");
        }
    }

    /// Merges the placement and the versions of `peer`. Fails for a peer of an incompatible build.
    pub(super) fn receive_placement(&mut self, peer: &PeerDeployment) -> Result<(), String> {
        self.receive_versions(&peer.code)?;
        let (own_build, build) = (&self.deployment.build.identity, &peer.code.build);
        if !own_build.is_compatible(build) {
            return Err(format!(
                "node `{}` runs build {}, and its peer build {}, which are not declared compatible",
                self.entry.name, own_build.id, build.id
            ));
        }
        self.merge_placement(&peer.placement)?;
        match &self.deployment.failure {
            Some(error) => Err(error.to_string()),
            None => Ok(()),
        }
    }

    /// Stores the changes in `placement`, and then applies them. If one replaces this process, it exits.
    fn merge_placement(&mut self, placement: &Placement) -> Result<(), String> {
        let deployment = &mut self.deployment;
        if *placement == deployment.placement || deployment.failure.is_some() {
            return Ok(());
        }
        let mut manifest = deployment.manifest.clone();
        let changed_indices = (manifest.merge_placement(placement)).map_err(|cause| {
            format!("node `{}` and its peer disagree: {cause}", self.entry.name)
        })?;
        if manifest == deployment.manifest {
            return Ok(());
        }
        let membership = create_membership(&deployment.system, &manifest)?;
        deployment.failure = deployment.save_record(&self.entry, &manifest).err();
        if changed_indices.contains(&self.node_index) {
            let message = format!(
                "{}. If that address is on this machine, start the node again",
                describe_replacement(&manifest.nodes[self.node_index])
            );
            deployment.failure = Some(ConfigError::from_message(
                deployment.directory.get_root(),
                message,
            ));
        }
        if membership.is_retired(self.node_index) {
            let message = describe_removal(&self.entry.name);
            deployment.failure = Some(ConfigError::from_message(
                deployment.directory.get_root(),
                message,
            ));
        }
        if deployment.failure.is_some() {
            return Ok(());
        }
        tracing::info!(node = %self.entry.name, changed_node_count = changed_indices.len(), "the placement changed");
        self.node
            .handle_input(Input::Membership(membership.clone()));
        self.membership = membership;
        if let Some(names) = &mut self.node_names {
            *names = manifest
                .nodes
                .iter()
                .map(|node| node.name.clone())
                .collect();
        }
        self.peers
            .update_placement(&mut self.connections, &manifest, &changed_indices);
        deployment.placement = manifest.get_placement();
        deployment.manifest = manifest;
        if self
            .node
            .get_port()
            .is_some_and(ReplicatedStateMachine::is_running)
        {
            deployment.confirm_nodes(&self.entry, usize::MAX);
        }
        Ok(())
    }

    /// Ends a [`ControlRequest::PauseRequests`] whose `ttl` has passed.
    pub(super) fn expire_request_pause(&mut self) {
        let deadline = &mut self.deployment.request_pause_deadline;
        if deadline.take_if(|deadline| *deadline <= self.now).is_some() {
            self.node.handle_input(Input::SealedProcedures(&[]));
            self.deployment.drain_record.erase_seal();
        }
    }

    fn get_maintenance_holder_id(&self) -> Option<u64> {
        let (holder_id, expiry_time) = self.deployment.maintenance_lock;
        (self.now < expiry_time).then_some(holder_id)
    }

    /// Runs the encoded [`ControlRequest`] in `json`, and returns the encoded response.
    pub(super) fn handle_control_request(&mut self, json: &[u8]) -> Result<Vec<u8>, String> {
        let mut storage_conflicts = Vec::new();
        let mut prepared_keys = None;
        let (mut disk_proof, mut source) = (None, None);
        match serde_json::from_slice(json)
            .map_err(|error| format!("malformed control request: {error}"))?
        {
            ControlRequest::Describe => {}
            ControlRequest::DescribeSource(version) => {
                let Deployment { system, kind, .. } = &self.deployment;
                source = Some(SourceDescription::new(system, kind, version));
            }
            ControlRequest::Bootstrap { name, grant } => self.handle_bootstrap(&name, grant)?,
            ControlRequest::CheckStorage(other) => {
                storage_conflicts = self.deployment.kind.list_storage_conflicts(&other)
            }
            ControlRequest::FinalizeVersion {
                version,
                is_enabled,
            } => self.finalize_version(version, is_enabled)?,
            ControlRequest::ResolveInstance(id, resolution) => {
                self.suspension_file.resolve_instance(&id, resolution)?
            }
            ControlRequest::UpdatePlacement {
                base: Some(base), ..
            } if base.is_behind(&self.deployment.placement) => {
                return Err("another command has changed the placement in the meantime".to_owned());
            }
            ControlRequest::UpdatePlacement { placement, .. } => {
                self.merge_placement(&placement)?
            }
            ControlRequest::UpdateSpareMachines(machines) => {
                let mut manifest = self.deployment.manifest.clone();
                manifest.spare_machines.merge_revisions(&machines);
                self.merge_placement(&manifest.get_placement())?
            }
            ControlRequest::LockMaintenance { holder_id, ttl } => {
                match self.get_maintenance_holder_id() {
                    None => self.peers.probe_replicas(&mut self.connections),
                    Some(_) => self.peers.repeat_replica_probes(&mut self.connections),
                }
                if self.get_maintenance_holder_id().unwrap_or(holder_id) == holder_id {
                    self.deployment.maintenance_lock = (holder_id, self.now.saturating_add(ttl));
                }
            }
            ControlRequest::ProbeDisk { probe_id } => {
                let write_start = self.storage.get_job_start();
                disk_proof = self
                    .deployment
                    .disk_prober
                    .poll_probe(probe_id, write_start);
            }
            ControlRequest::StoreProposals { token, proposals } => self
                .deployment
                .disk_prober
                .store_proposals(token, proposals)?,
            ControlRequest::PrepareKeys(id) => prepared_keys = Some(self.prepare_keys(id)?),
            ControlRequest::CheckCertificates(update) => drop(self.verify_certificates(&update)?),
            ControlRequest::PauseRequests { ttl, is_sealed } => {
                let origins = is_sealed.then(|| self.deployment.system.list_durable_origins());
                let origins = origins.unwrap_or_default();
                match origins.is_empty() {
                    true => self.deployment.drain_record.erase_seal(),
                    false => self.deployment.drain_record.store_seal(ttl)?,
                }
                self.deployment.request_pause_deadline = Some(self.now.saturating_add(ttl));
                self.node.handle_input(Input::SealedProcedures(&origins));
                self.expire_request_pause();
            }
            ControlRequest::InstallCertificates(certificates) => {
                self.install_certificates(&certificates)?
            }
        }
        let description = NodeDescription {
            placement: self.deployment.placement.clone(),
            build: self.deployment.build.clone(),
            has_incomplete_log: self.storage.get_status().is_incomplete,
            is_intact_voter: self.node.get_status().get_voting() == Some(true)
                && self
                    .node
                    .get_status()
                    .list_gauges()
                    .get("log_damaged_entries")
                    <= Some(&0),
            acceptance_time_ms: self.storage.get_status().acceptance_time_ms,
            has_current_disk: self.storage.get_status().is_active,
            permit_request: self.storage.get_status().permit_request,
            storage_conflicts,
            source,
            certificate_history: (self.deployment.certificates.as_ref())
                .map(Certificates::get_history),
            prepared_keys,
            disk_proof,
            maintenance_holder_id: self.get_maintenance_holder_id(),
            linked_replicas: (self.peers.list_linked_replicas())
                .map(|index| self.deployment.manifest.nodes[index].name.clone())
                .collect(),
        };
        Ok(serde_json::to_vec(&description)
            .expect("a description has only string and integer keys"))
    }
}
