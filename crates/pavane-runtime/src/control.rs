//! The requests with which `pavane cluster` reconfigures running nodes. Each takes one connection, and
//! needs the node certificate.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

pub use pavane_core::{StorageConflict, StorageDescription};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

pub use crate::build_description::BuildDescription;
use crate::client::ClientConfig;
use crate::config::{ClusterDirectory, ClusterId, ConfigError, Grant, Manifest, PermitRequest};
pub use crate::former_processes::{describe_former_process, find_former_process};
pub use crate::placement::Placement;
pub use crate::source_description::SourceDescription;
use crate::tls::{self, CertificateHistory, Certificates};
use crate::wire::{MAX_HANDSHAKE_BYTES, PREAMBLE, Packet, WireError, decode_packet, encode_packet};

/// A move that a command publishes once all replicas in `record_ids` have stored this.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MoveProposal {
    /// The index of the moved node.
    pub node_index: usize,
    /// Its new generation.
    pub generation: u64,
    /// The [`DiskProof::record_id`] of each of those replicas.
    pub record_ids: BTreeSet<u64>,
}

/// Shows that a replica has synced a file, and the earlier writes of its log, since [`ControlRequest::ProbeDisk`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskProof {
    /// Allows [`ControlRequest::StoreProposals`], until the next probe or start of the node.
    pub token: u64,
    /// The random id of the file of the proposals. It changes if that file is lost.
    pub record_id: u64,
    /// The stored proposals.
    pub proposals: Vec<MoveProposal>,
}

/// A request to one node.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ControlRequest {
    /// Changes nothing.
    Describe,
    /// Changes nothing, and lists the fields of another build that the node could not read.
    CheckStorage(StorageDescription),
    /// Changes nothing, and returns the statements and fields that the node's build has in this version.
    DescribeSource(pavane_core::ClusterVersion),
    /// Merges `placement` into the node's.
    UpdatePlacement {
        /// The new placement.
        placement: Placement,
        /// The placement that it was derived from. If given, a node that knows a further change refuses.
        base: Option<Placement>,
    },
    /// Merges these tables into the node's placement.
    UpdateSpareMachines(crate::config::SpareMachines),
    /// Creates private keys in the node's `tls/` for the renewal with this id.
    PrepareKeys(u64),
    /// Changes nothing, and fails if [`Self::InstallCertificates`] would.
    CheckCertificates(Certificates),
    /// Writes these files to the node's `tls/`, and uses them for new connections. A certificate
    /// without a key is for the prepared one.
    InstallCertificates(Certificates),
    /// Refuses new client requests, other than the completions of host calls.
    PauseRequests {
        /// The time until the node accepts requests again.
        ttl: Duration,
        /// Whether it also pauses the triggers and volatile frames that can start durable instances.
        is_sealed: bool,
    },
    /// Durably makes the node refuse the builds that lack `version`, as peers and as its own. Fails if its build is one.
    FinalizeVersion {
        /// The cluster version.
        version: pavane_core::ClusterVersion,
        /// Whether the node also begins to use it. A majority of each group must have finalized it.
        is_enabled: bool,
    },
    /// Resolves the suspended instance with this id.
    ResolveInstance(String, crate::Resolution),
    /// Fails at any other node than the one called `name`. With `grant`, the node starts again with it.
    Bootstrap {
        /// The node's name.
        name: String,
        /// The answer to its [`NodeDescription::permit_request`].
        grant: Option<Grant>,
    },
    /// Takes or renews the node's volatile maintenance lock, unless another command holds it.
    LockMaintenance {
        /// The random id of the command.
        holder_id: u64,
        /// The time until the lock expires. Zero releases it.
        ttl: Duration,
    },
    /// Starts a sync in the node's directory. Repeat it until the response has a [`NodeDescription::disk_proof`].
    ProbeDisk {
        /// A random id, which the repetitions share.
        probe_id: u64,
    },
    /// Durably replaces the node's proposals, which have no effect on it.
    StoreProposals {
        /// The [`DiskProof::token`] of the node's latest probe.
        token: u64,
        /// The new proposals.
        proposals: Vec<MoveProposal>,
    },
}

/// The response to every [`ControlRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeDescription {
    /// The placement that the node uses.
    pub placement: Placement,
    /// Its build.
    pub build: BuildDescription,
    /// Whether the replica has not voted since a start with an empty directory.
    pub has_incomplete_log: bool,
    /// Whether the replica is voting, and knows of no damaged entry.
    #[serde(default)]
    pub is_intact_voter: bool,
    /// The time of the `accept-loss` with which the replica has started, until it votes.
    #[serde(default)]
    pub acceptance_time_ms: Option<u64>,
    /// Whether its directory has all that it has acknowledged.
    pub has_current_disk: bool,
    /// It is given if a permit would make its directory current.
    pub permit_request: Option<PermitRequest>,
    /// The result of [`ControlRequest::CheckStorage`].
    pub storage_conflicts: Vec<StorageConflict>,
    /// The result of [`ControlRequest::DescribeSource`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<SourceDescription>,
    /// The versions of its certificates, if the cluster uses TLS.
    pub certificate_history: Option<CertificateHistory>,
    /// The result of [`ControlRequest::PrepareKeys`].
    pub prepared_keys: Option<tls::PublicKeys>,
    /// The holder of the lock of [`ControlRequest::LockMaintenance`].
    pub maintenance_holder_id: Option<u64>,
    /// The replicas of its group that have answered it directly since that holder took the lock.
    #[serde(default)]
    pub linked_replicas: Vec<String>,
    /// The result of [`ControlRequest::ProbeDisk`], or the cause of its failure.
    pub disk_proof: Option<Result<DiskProof, String>>,
}

/// Sends [`ControlRequest`]s.
#[derive(Clone)]
pub struct ControlClient {
    pub(crate) cluster_id: ClusterId,
    pub(crate) config: ClientConfig,
}

impl ControlClient {
    /// Creates a client of the cluster in `directory`, whose manifest is `manifest`.
    pub fn new(directory: &ClusterDirectory, manifest: &Manifest) -> Result<Self, ConfigError> {
        let load_tls =
            || tls::load_client_config(&directory.get_tls_directory(), tls::Identity::Node);
        Ok(Self {
            cluster_id: manifest.cluster_id,
            config: ClientConfig {
                tls: manifest.tls.then(load_tls).transpose()?,
                ..ClientConfig::default()
            },
        })
    }

    /// Returns a client of the same cluster that presents the node certificate of `certificates`.
    pub fn with_certificates(&self, certificates: &Certificates) -> Result<Self, String> {
        let mut client = self.clone();
        client.config.tls = Some(certificates.create_client_config(tls::Identity::Node)?);
        Ok(client)
    }

    /// Sends `request` to the node at `address`, and waits up to 5 s for the response.
    pub async fn send_request(
        &self,
        address: &str,
        request: &ControlRequest,
    ) -> io::Result<NodeDescription> {
        let exchange = async {
            let mut stream = self.config.open_transport(address).await?;
            let (mut buffer, cluster_id) = (PREAMBLE.to_vec(), self.cluster_id.0);
            encode_packet(
                &mut buffer,
                &Packet::Control { cluster_id },
                &serde_json::to_vec(request)?,
            );
            stream.write_all(&buffer).await?;
            stream.flush().await?;
            buffer.clear();
            while stream.read_buf(&mut buffer).await? > 0 {
                let mut input = &buffer[..];
                let mut take_packet =
                    || decode_packet(&mut input, MAX_HANDSHAKE_BYTES).map_err(io::Error::other);
                if let Some((welcome, _)) = take_packet()? {
                    welcome.into_wire_version().map_err(|error| match error {
                        WireError::Rejected(reason) => io::Error::other(reason),
                        error => io::Error::other(error),
                    })?;
                }
                match take_packet()? {
                    Some((Packet::Response { .. }, json)) => {
                        return Ok(serde_json::from_slice(json)?);
                    }
                    Some((Packet::Rejection(reason), _)) => return Err(io::Error::other(reason)),
                    Some(_) => return Err(io::Error::other(WireError::Unexpected)),
                    None => {}
                }
            }
            Err(io::ErrorKind::UnexpectedEof.into())
        };
        tokio::time::timeout(self.config.connect_timeout, exchange).await?
    }
}
