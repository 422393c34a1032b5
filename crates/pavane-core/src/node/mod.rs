//! The node: the roles of one process, as a pure state machine.

mod checked;
mod compaction;
mod input;
mod inspection;
mod instances;
mod maintenance;
mod parts;
mod production;
mod segments;
mod status;

pub use checked::CheckedNode;
pub use input::{Input, Setup};
pub use instances::{BlockedInstance, BlockingCause};
pub use maintenance::LogMaintenance;
pub use production::Write;
pub use segments::{SegmentLengths, SegmentMask};
pub use status::NodeStatus;

use crate::durable_execution::read_receiving_role;
use crate::environment::Environment;
use crate::executor::{RoleExecutor, StepContext};
use crate::{
    BackupProcedure, Delivery, Member, Message, NodeConfig, NodeKind, Output, PartId, PartInfo,
    Recovery, Refusal, RefusalKind, Rejection, ReplicatedStateMachine, RequestInfo,
};
use std::{io, time::Duration};

/// Why a new leader postpones the start of its role.
const SEALED_START_REFUSAL: &str = "the cluster is being drained";

/// The roles of one process. It performs no I/O and reads no clock: the runtime and the checker
/// pass it inputs (`handle_*`) and collect its outputs ([`Node::poll_output`]).
pub struct Node {
    environment: Environment,
    /// The roles on the write-ahead log. The replicated role has the index after the last of them.
    hosts: Vec<RoleExecutor>,
    port: Option<ReplicatedStateMachine>,
    parts: parts::PartTable,
    requests: Vec<RequestInfo>,
    /// The host and trigger index of each request.
    request_targets: Vec<(usize, usize)>,
    production: production::ProductionState,
    compaction: compaction::CompactionState,
}

impl Node {
    /// Creates a node with an empty disk. It does nothing until [`Node::start`].
    ///
    /// # Panics
    /// If `kind` has several replicated roles, or hosts one role twice.
    pub fn new(kind: &NodeKind, config: NodeConfig) -> Self {
        let environment = Environment::new(config);
        let (replicated, mut local): (Vec<_>, Vec<_>) = kind
            .programs
            .iter()
            .partition(|program| program.role.is_replicated);
        assert!(
            replicated.len() <= 1,
            "node kind `{}` has {} replicated roles, expected at most 1",
            kind.name,
            replicated.len()
        );
        let mut replicated = replicated.first().copied();
        if let Some(program) =
            replicated.take_if(|_| !environment.config.membership.is_replication_enabled())
        {
            local = vec![program];
        }
        let member = Member::from_node(environment.config.node_index);
        let hosts: Vec<_> = local
            .into_iter()
            .map(|program| RoleExecutor::new(program.clone(), member, &environment))
            .collect();
        let group = Member::from_group(environment.group_index);
        let port = replicated.map(|program| {
            let groups = environment.config.membership.list_groups().iter();
            let group_count = groups.filter(|group| group.kind.is_replicated()).count();
            ReplicatedStateMachine::new(
                RoleExecutor::new(program.clone(), group, &environment),
                group_count,
            )
        });
        let (mut parts, mut requests) = (parts::PartTable::default(), Vec::new());
        for (host_index, host) in hosts
            .iter()
            .chain(port.iter().map(|port| &port.host))
            .enumerate()
        {
            for part in host.get_program().list_all_parts() {
                parts.add_part(kind, host_index, part);
            }
            for (trigger_index, info) in host.list_request_triggers() {
                requests.push((info, (host_index, trigger_index)));
            }
        }
        requests.sort_by_key(|(info, _)| BackupProcedure::is_reserved_name(info.name));
        let (requests, request_targets) = requests.into_iter().unzip();
        Self {
            environment,
            hosts,
            port,
            parts,
            requests,
            request_targets,
            production: Default::default(),
            compaction: Default::default(),
        }
    }

    /// Starts the roles, once the disk is recovered. `boot_nonce` differs from that of every earlier
    /// start of this node, even on another disk.
    ///
    /// # Errors
    /// If the stored data is incomplete, or holds a durable instance that this build cannot resume.
    pub fn start(&mut self, boot_nonce: u64) -> io::Result<()> {
        self.start_after_recovery(boot_nonce, Recovery::default())
    }

    /// Like [`Node::start`], with what the caller knows about the disk. Unless `recovery` has an id, one
    /// is derived from `boot_nonce`.
    pub fn start_after_recovery(&mut self, boot_nonce: u64, recovery: Recovery) -> io::Result<()> {
        self.list_hosts().try_for_each(RoleExecutor::verify_types)?;
        let id = match recovery.id == crate::RecoveryId::default() {
            true => crate::RecoveryId::hash_parts(&boot_nonce),
            false => recovery.id,
        };
        (0..self.hosts.len())
            .try_for_each(|index| self.start_host(index, boot_nonce, Recovery { id, ..recovery }))
    }

    fn start_host(
        &mut self,
        host_index: usize,
        boot_nonce: u64,
        recovery: Recovery,
    ) -> io::Result<()> {
        let host = &mut self.hosts[host_index];
        if !host.log.storage.is_whole() {
            let name = host.get_program().role.info.name;
            return Err(crate::codec::create_error(format!(
                "the write-ahead log holds no whole checkpoint of role `{name}`"
            )));
        }
        host.finish_recovery();
        host.services.nonce = boot_nonce;
        host.services.recovery = Some(recovery);
        self.run_input(host_index, |host, step_context| {
            let result = host.start(step_context);
            host.services.recovery = None;
            result
        })
    }

    fn count_hosts(&self) -> usize {
        self.hosts.len() + usize::from(self.port.is_some())
    }

    /// Like [`Self::count_hosts`], without a paused replicated role.
    fn count_active_hosts(&self) -> usize {
        self.hosts.len()
            + usize::from(
                self.port
                    .as_ref()
                    .is_some_and(|port| !port.is_paused && port.start_refusal.is_none()),
            )
    }

    fn list_hosts(&self) -> impl Iterator<Item = &RoleExecutor> {
        self.hosts
            .iter()
            .chain(self.port.iter().map(|port| &port.host))
    }

    #[inline]
    fn get_host(&mut self, host_index: usize) -> (&mut RoleExecutor, StepContext<'_>) {
        let environment = &mut self.environment;
        match (self.hosts.get_mut(host_index), self.port.as_mut()) {
            (Some(host), mut port) => {
                if let Some(port) = &mut port {
                    port.host.note_changes();
                }
                (host, StepContext { environment, port })
            }
            (None, port) => {
                let port = port.expect("the last host is replicated");
                let has_entries = !environment.is_checked() || environment.fidelity.has_entries;
                environment.entry_reads.range =
                    has_entries.then_some(port.first_index..port.applied_index + 1);
                let (host, port) = (&mut port.host, None);
                (host, StepContext { environment, port })
            }
        }
    }

    /// Runs `input` on one host, and then everything that must follow it at once.
    fn run_input<R>(
        &mut self,
        host_index: usize,
        input: impl FnOnce(&mut RoleExecutor, &mut StepContext) -> R,
    ) -> R {
        let (host, mut step_context) = self.get_host(host_index);
        host.invalidate_decoded_state();
        if host.version != step_context.environment.version {
            host.enable_version(&mut step_context);
        }
        let result = input(host, &mut step_context);
        if !step_context.environment.is_checked() {
            host.run_woken_frames(&mut step_context);
        }
        if self
            .port
            .as_mut()
            .is_some_and(|port| std::mem::take(&mut port.is_start_pending))
        {
            self.start_replicated_role();
        }
        if self.environment.is_checked() {
            self.settle_state();
        }
        self.production.next_deadline = Duration::ZERO;
        result
    }

    fn start_replicated_role(&mut self) {
        let port = self.port.as_mut().expect("a port has started the role");
        if !self.environment.is_checked() {
            port.start_refusal = port.host.describe_unknown_procedure();
            self.environment.hints.is_outdated = port.start_refusal.is_some();
        }
        if port.start_refusal.is_none() && port.host.has_sealed_start() {
            port.start_refusal = Some(SEALED_START_REFUSAL.to_owned());
        }
        if port.start_refusal.is_none() {
            let (host, mut step_context) = self.get_host(self.hosts.len());
            host.start(&mut step_context)
                .unwrap_or_else(|error| panic!("cannot start the replicated role: {error}"));
            host.services.recovery = None;
        }
    }

    /// Returns the host and the part to which `message` is addressed. Acknowledgements and the
    /// messages of the collector have no part.
    fn find_target(
        &self,
        message: &Message,
    ) -> Result<(usize, Option<&'static PartInfo>), Rejection> {
        let header = &message.header;
        let role = match &header.delivery {
            Delivery::Acknowledgement(number) | Delivery::Deferral(number) => Some(number.role),
            _ if header.part == PartId::COLLECTOR => read_receiving_role(message).ok(),
            _ => None,
        };
        let (host_index, part) = if let Some(role) = role {
            let host_index = self
                .list_hosts()
                .position(|host| host.get_program().role.info.id == role);
            (
                host_index.ok_or(Rejection::UnknownPart(header.part.0))?,
                None,
            )
        } else {
            let (host_index, part) = (self.parts.find_part(header))
                .ok_or_else(|| self.parts.describe_unknown_part(header))?;
            if usize::from(header.point) >= part.points.len()
                && header.delivery != Delivery::Keepalive
            {
                let cause = io::Error::other(format!("point {} is out of range", header.point));
                return Err(Rejection::Malformed {
                    procedure: part.procedure.name,
                    cause,
                });
            }
            (host_index, Some(part))
        };
        let is_running = match self.hosts.get(host_index) {
            Some(host) => host.is_running,
            None => self.get_leadership().is_some(),
        };
        if !is_running {
            return Err(Rejection::NotLeader);
        }
        Ok((host_index, part))
    }

    /// Makes each running role adopt `version` before its next input.
    #[cold]
    fn raise_version(&mut self, version: crate::ClusterVersion) -> Result<(), Rejection> {
        let environment = &mut self.environment;
        if !environment
            .config
            .membership
            .build_version
            .includes(version)
        {
            return Err(Rejection::UnsupportedVersion(version));
        }
        environment.version = environment.version.join(version);
        self.production.next_deadline = Duration::ZERO;
        Ok(())
    }

    /// Delivers `message`. One for a frame that has ended is discarded without an error.
    ///
    /// # Errors
    /// If the message was dropped and left the node unchanged.
    pub fn handle_message(&mut self, message: Message) -> Result<(), Rejection> {
        if message.header.part == PartId::NONE {
            return Ok(());
        }
        let disconnected_peers = &mut self.environment.hints.disconnected_peers;
        disconnected_peers.retain(|&peer| peer != message.header.sender);
        let (host_index, part) = self.find_target(&message)?;
        self.environment.reclaim_arena();
        if !self
            .environment
            .version
            .includes(message.header.frame.version)
        {
            // Only a finalized version has instances, so the message proves that this one is.
            self.raise_version(message.header.frame.version)?;
        }
        self.run_input(host_index, |host, step_context| {
            match (part, &message.header.delivery) {
                (Some(part), _) => host.handle_message(step_context, part, message),
                (None, Delivery::Acknowledgement(number)) => {
                    host.handle_acknowledgement(&message, number);
                    Ok(())
                }
                (None, Delivery::Deferral(number)) => {
                    host.handle_deferral(&message, number);
                    Ok(())
                }
                (None, _) => host
                    .handle_collector_message(step_context, &message)
                    .map_err(|cause| Rejection::Malformed {
                        procedure: "(collector)",
                        cause,
                    }),
            }
        })
    }

    /// Returns the `on request` procedures of this node.
    pub fn list_requests(&self) -> &[RequestInfo] {
        &self.requests
    }

    /// Starts the procedure at `request_index` in [`Node::list_requests`] with encoded parameters.
    /// The answer is an [`Output::Response`] with `token`.
    pub fn handle_request(&mut self, token: u64, request_index: usize, payload: &[u8]) {
        let (host_index, trigger_index) = self.request_targets[request_index];
        if host_index >= self.count_active_hosts() {
            let reason = "this node is transferring its leadership";
            let result = Err(Refusal::new(RefusalKind::Unavailable, reason));
            let released = &mut self.get_host(host_index).0.log.released;
            return released.push_back(Output::Response { token, result });
        }
        self.run_input(host_index, |host, step_context| {
            host.handle_request(step_context, trigger_index, token, payload)
        });
    }

    /// Returns the next output whose durable writes are stored.
    #[inline]
    pub fn poll_output(&mut self) -> Option<Output> {
        let mut output = self.take_released_output();
        if let Some(Output::Watermark(raised)) = &mut output {
            *raised = (self.environment.watermark.select_later(*raised)).unwrap_or(*raised);
            self.environment.watermark = *raised;
        }
        output
    }

    #[inline]
    fn take_released_output(&mut self) -> Option<Output> {
        for host in &mut self.hosts {
            if host.log.released.is_empty() {
                host.forward_outputs();
            }
            if let Some(output) = host.log.released.pop_front() {
                return Some(output);
            }
        }
        self.port.as_mut()?.host.log.released.pop_front()
    }

    /// Returns the term in which this node runs its group's replicated role.
    pub fn get_leadership(&self) -> Option<u64> {
        let port = self.port.as_ref()?;
        port.get_term().filter(|_| port.start_refusal.is_none())
    }

    /// Returns the node's offsets, counters and problems.
    pub fn get_status(&self) -> NodeStatus<'_> {
        NodeStatus { node: self }
    }

    /// Returns the operations on the node's write-ahead log that no step causes.
    pub fn maintain_log(&mut self) -> LogMaintenance<'_> {
        LogMaintenance { node: self }
    }

    /// Returns the replicated role of this node.
    pub fn get_port(&self) -> Option<&ReplicatedStateMachine> {
        self.port.as_ref()
    }
}
