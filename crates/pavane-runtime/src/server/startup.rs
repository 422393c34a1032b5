//! Builds a server from the manifest and the node's stored data.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pavane_core::{Mode, Node, NodeConfig, NodeKind, Setup, System};

use super::deployment::{Deployment, create_membership};
use super::divergence::DivergenceState;
use super::shortage::ShortageMonitor;
use super::{Clients, Control, Router, Server};
use crate::NodeError;
use crate::config::{
    ClusterDirectory, ConfigError, DiskHistory, Durability, Grant, Manifest, get_listen_address,
    is_loopback_host,
};
use crate::log_store::{
    CorruptFileCleaner, Deferral, Storage, may_share_file_system, recover_node,
};
use crate::memory_limits::MemoryLimits;
use crate::network::{Connections, Peers, Share};
use crate::replica_group::ReplicaGroup;
use crate::suspensions::SuspensionFile;
use crate::tls;

impl Server {
    /// Recovers the node called `name`, and listens.
    pub fn open(
        system: &System,
        kind: &NodeKind,
        directory: &ClusterDirectory,
        name: &str,
        control: Control,
        grant: Option<Grant>,
    ) -> Result<Self, NodeError> {
        let recovery_start = Instant::now();
        let mut deployment = Deployment::load(system, kind, directory, name)?;
        let manifest = deployment.manifest.clone();
        let create_error =
            |message| ConfigError::from_message(&directory.get_manifest_path(), message);
        if cfg!(panic = "abort") && !deployment.build.durable_procedures.is_empty() {
            let message = "this program is compiled with `panic = \"abort\"`, so a durable step that panics would end the node at every start; remove that setting from the profile and from `RUSTFLAGS`";
            return Err(create_error(message.to_owned()).into());
        }
        let node_index = find_node_index(&manifest, kind, name).map_err(create_error)?;
        let config = create_node_config(&manifest, system, node_index).map_err(create_error)?;
        let entry = manifest.nodes[node_index].clone();
        let settings = manifest.get_settings(&entry.kind);
        let (server_tls, client_tls) = (deployment.certificates.as_ref())
            .map(|files| {
                files
                    .prepare_start(&directory.get_tls_directory(), entry.get_host())
                    .and_then(|()| files.create_node_configs())
            })
            .transpose()
            .map_err(|error| ConfigError::from_message(&directory.get_tls_directory(), error))?
            .unzip();

        let membership = config.membership.clone();
        let group_index = membership.get_group_index(node_index);
        let group = &membership.list_groups()[group_index];
        // In a group of one, "rejoining" with an empty disk would silently lose all data.
        let is_replica = group.kind.is_replicated()
            && group.nodes.len() > 1
            && !deployment.build.has_unreplicated_data;
        let path = directory.get_node_directory(name);
        let log_directory = directory
            .lock_for_start(&manifest, &entry, grant, || Node::new(kind, config.clone()))?;
        if group.kind.is_replicated()
            && ReplicaGroup::new(directory, &manifest, &entry).has_running_successor()
        {
            return Err(NodeError::Superseded {
                address: entry.address,
            });
        }
        let durability = Durability {
            has_durable_state: deployment.build.has_durable_state,
            is_replicated: group.kind.is_replicated(),
            has_peers: group.kind.is_replicated() && group.nodes.len() > 1,
            has_unreplicated_data: deployment.build.has_unreplicated_data,
        };
        let mut history = DiskHistory::load(directory, &manifest, &entry, durability)?;
        let suspension_file = SuspensionFile::load(&path)?;
        let local_replicas = (manifest.nodes.iter())
            .filter(|other| other.group.is_some() && other.get_host() == entry.get_host());
        let sharing_count = local_replicas.clone().count();
        let disk_sharing_count = local_replicas
            .filter(|other| may_share_file_system(&path, &path.with_file_name(&other.name)))
            .count();
        let local_nodes = manifest
            .nodes
            .iter()
            .filter(|other| other.get_host() == entry.get_host());
        let local_groups = std::collections::BTreeSet::from_iter(
            local_nodes.filter_map(|other| other.group.as_ref()),
        );
        let rank = manifest.rank_replicas()[node_index] as u32;
        let spans_machines = (manifest.nodes.iter())
            .any(|other| other.group == entry.group && other.get_host() != entry.get_host());
        let create_node = || {
            let mut node = Node::new(kind, config.clone());
            node.configure(Setup::Version(deployment.versions.enabled));
            node.configure(Setup::Rank(rank));
            node.configure(Setup::LocalGroupCount(local_groups.len()));
            node.configure(Setup::SpansMachines(spans_machines));
            node.configure(Setup::WorkerPool(crate::workers::create_worker_pool()));
            if settings.disk_limit_bytes < u64::MAX {
                node.configure(Setup::DiskLimit(settings.disk_limit_bytes));
            }
            node.configure(Setup::Suspensions(&suspension_file.suspensions));
            node
        };
        let replica_group = is_replica.then(|| ReplicaGroup::new(directory, &manifest, &entry));
        let (node, writer) = suspension_file.record_panic(|| {
            recover_node(
                &path,
                log_directory,
                replica_group.clone(),
                settings.allow_lost_disk,
                disk_sharing_count,
                &mut history,
                create_node,
            )
        })?;

        let divergence = DivergenceState::load(&path, replica_group.clone())?;
        let cleaner = replica_group.map(|group| CorruptFileCleaner::spawn(path.clone(), group));
        let corrupt_file_cleaner = cleaner.transpose()?;

        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let share = Share::new(&manifest, &entry, core_count);
        let connections = get_listen_address(&entry.address)
            .and_then(|address| {
                Connections::listen(address, server_tls, control.waker.clone(), &settings, share)
            })
            .map_err(|error| NodeError::Listen {
                address: entry.address.clone(),
                error,
            })?;
        deployment.record_start(&entry)?;
        tracing::info!(
            node = %entry.name,
            address = %entry.address,
            tls = manifest.tls,
            log_end_offset = writer.get_end_offset(),
            recovery_ms = recovery_start.elapsed().as_millis(),
            "listening"
        );
        let deferral = Deferral::new(sharing_count, manifest.count_witnesses(&entry) > 0);
        let metrics = super::Metrics {
            initial_log_offset: writer.get_end_offset(),
            ..Default::default()
        };
        let start_time = Instant::now();
        Ok(Self {
            storage: Storage::spawn(
                writer,
                history,
                !is_replica,
                deferral,
                control.waker.clone(),
            )?,
            shortage_monitor: (group.kind.is_replicated()).then(|| {
                ShortageMonitor::new(MemoryLimits::new(
                    settings.memory_limit_bytes,
                    sharing_count,
                ))
            }),
            _corrupt_file_cleaner: corrupt_file_cleaner,
            grant: None,
            suspension_file,
            peers: Peers::new(
                &manifest,
                crate::placement::PeerCode {
                    build: system.get_build(),
                    build_version: deployment.build.version,
                    versions: deployment.versions,
                },
                node_index,
                group.nodes.clone(),
                client_tls,
                control.waker.clone(),
            ),
            router: Router::new(settings.probe_timeout),
            clients: Clients::new(
                node.get_status().list_client_requests(),
                &settings,
                control.waker.clone(),
                start_time,
            ),
            node_names: settings.allow_fault_injection.then(|| {
                manifest
                    .nodes
                    .iter()
                    .map(|node| node.name.clone())
                    .collect()
            }),
            cluster_id: manifest.cluster_id,
            node,
            entry,
            node_index,
            group_index,
            membership,
            deployment,
            settings,
            control,
            connections,
            metrics,
            backups: Default::default(),
            events: None,
            local_packets: Default::default(),
            has_outputs: false,
            leadership: None,
            subscribers: Default::default(),
            rounds: Default::default(),
            long_messages: Default::default(),
            start_time,
            now: Duration::ZERO,
            stop_time: None,
            durable_work_time: Duration::ZERO,
            transferable_time: None,
            forced_checkpoint_time: Duration::ZERO,
            has_only_copy: !is_replica,
            slow_write_time: Duration::ZERO,
            slow_write_count: 0,
            divergence,
            pressure_sampler: share.spans_machines.then(Default::default),
            warning_count: (0, 0),
            input_buffer: Vec::new(),
        })
    }
}

fn find_node_index(manifest: &Manifest, kind: &NodeKind, name: &str) -> Result<usize, String> {
    let index = manifest
        .find_node(name)
        .ok_or_else(|| format!("the cluster has no node `{name}`"))?;
    let expected_kind = &manifest.nodes[index].kind;
    if expected_kind != kind.name {
        return Err(format!(
            "node `{name}` has kind `{expected_kind}`, but this program runs kind `{}`",
            kind.name
        ));
    }
    match manifest
        .nodes
        .iter()
        .find(|node| !is_loopback_host(tls::get_host(&node.address)))
    {
        Some(node) if !manifest.tls => Err(format!(
            "address {} is not on loopback, so `tls` must be true",
            node.address
        )),
        _ => Ok(index),
    }
}

fn create_node_config(
    manifest: &Manifest,
    system: &System,
    node_index: usize,
) -> Result<NodeConfig, String> {
    let parameters = manifest.get_parameters(&manifest.nodes[node_index].kind);
    system.validate_cluster_parameters(&parameters)?;
    Ok(NodeConfig {
        membership: create_membership(system, manifest)?,
        node_index,
        parameters: Arc::new(parameters),
        seed: rand::random(),
        mode: Mode::Production,
        volatile_fields: Vec::new(),
    })
}
