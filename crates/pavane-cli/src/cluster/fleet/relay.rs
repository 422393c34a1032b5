//! Changes the certificates of machines on which no node runs. The controller carries each request to the agent.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, bail, ensure};
use control_plane::protocol::call_agents;
use control_plane::{AgentMessage, MachineState};
use pavane_runtime::control::ControlRequest;
use pavane_runtime::tls::{CertificateHistory, Certificates, PublicKeys};
use serde::{Deserialize, Serialize};

use super::deployment::{Manifests, Plane};
use super::operations::Fleet;
use super::plan::list_unavailable_machines;
use super::signing::{VerifyingKey, draw_bytes};
use crate::cluster::{Cluster, summarize_items};
use crate::output::ProgressLine;

/// The time in which some agent must answer.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Keeps a call below its size limit.
const MAX_REQUEST_COUNT: usize = 50;

/// The part of a node's or an agent's response that a change of the certificates reads.
#[derive(Serialize, Deserialize)]
pub struct CertificateReply {
    pub history: Option<CertificateHistory>,
    pub prepared_keys: Option<PublicKeys>,
}

#[derive(Serialize, Deserialize)]
struct AgentRequest {
    machine: String,
    plane: Plane,
    request: ControlRequest,
}

/// The operator's connection to the agents.
pub struct AgentRelay {
    fleet: Fleet,
    /// The machines that have joined, and could answer when the command began.
    pub machines: BTreeSet<String>,
}

impl AgentRelay {
    /// Fails if an agent is silent, unless `skip_unreachable` is true.
    pub fn open(root: &Path, skip_unreachable: bool) -> Result<Self> {
        let mut fleet = Fleet::open_as_operator(root)?;
        fleet.wait_for_machine_states()?;
        let state = &fleet.view.state;
        let unavailable_machines = list_unavailable_machines(state);
        ensure!(
            unavailable_machines.is_empty() || skip_unreachable,
            "these machines are silent or impaired, and would keep their certificates: {}; bring them back, or pass --skip-unreachable",
            summarize_items(unavailable_machines.into_iter(), ", ")
        );
        let machines = (state.machines.iter()).filter(|(name, status)| {
            matches!(
                status.state,
                MachineState::Alive | MachineState::Unconfirmed
            ) && !unavailable_machines.contains(*name)
        });
        Ok(Self {
            machines: machines.map(|(name, _)| name.clone()).collect(),
            fleet,
        })
    }

    /// Returns the operated cluster, and the controller.
    pub fn open_clusters(&self) -> Result<(Cluster, Cluster)> {
        let manifests = Manifests::parse(&self.fleet.view.deployment)?;
        Ok([Plane::Data, Plane::Control]
            .map(|plane| manifests.open_cluster(plane, &self.fleet.root))
            .into())
    }

    /// Runs each of `requests` on the directory of `cluster` of its machine, and returns the replies by machine.
    pub fn send_requests(
        &mut self,
        cluster: &Cluster,
        purpose: &str,
        requests: Vec<(String, ControlRequest)>,
    ) -> Result<BTreeMap<String, CertificateReply>> {
        let plane = match cluster.directory.get_root() == self.fleet.root {
            true => Plane::Data,
            false => Plane::Control,
        };
        let (id, key) = (
            u64::from_le_bytes(draw_bytes()?),
            self.fleet.record.get_signing_key()?,
        );
        let mut pending = Vec::new();
        for (name, request) in requests {
            let machine = name.clone();
            let json = serde_json::to_vec(&AgentRequest {
                machine,
                plane,
                request,
            })?;
            let bytes = pavane_core::encode(&(key.sign_message(&json), json));
            pending.push((name, AgentMessage { id, bytes }));
        }
        let (mut replies, mut deadline) = (BTreeMap::new(), Instant::now() + RESPONSE_TIMEOUT);
        let (progress, machine_count) = (ProgressLine, pending.len());
        while !pending.is_empty() {
            ensure!(
                Instant::now() < deadline,
                "the agents of these machines did not {purpose} within {} s: {}",
                RESPONSE_TIMEOUT.as_secs(),
                summarize_items(pending.into_iter().map(|(name, _)| name), ", ")
            );
            progress.set_text(&format!(
                "{} of {machine_count} agents did {purpose}",
                replies.len()
            ));
            for requests in pending.chunks(MAX_REQUEST_COUNT) {
                let requests = requests.to_vec();
                for (name, response) in
                    (self.fleet.client).call(|credential| call_agents::Request {
                        credential,
                        requests,
                    })?
                {
                    let reply: Result<CertificateReply, String> =
                        serde_json::from_slice(&response.bytes)?;
                    let reply = (reply.map_err(Error::msg))
                        .with_context(|| format!("machine `{name}` did not {purpose}"))?;
                    replies.insert(name, reply);
                    deadline = Instant::now() + RESPONSE_TIMEOUT;
                }
            }
            pending.retain(|(name, _)| !replies.contains_key(name));
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(replies)
    }
}

fn run_request(
    root: &Path,
    machine: &str,
    key: &VerifyingKey,
    bytes: &[u8],
) -> Result<CertificateReply> {
    let (signature, json): (Vec<u8>, Vec<u8>) = borsh::from_slice(bytes)?;
    key.verify_signature(&json, &signature)?;
    let request: AgentRequest = serde_json::from_slice(&json)?;
    ensure!(
        request.machine == machine,
        "the request is for machine {:?}",
        request.machine
    );
    let directory = request.plane.get_directory(root).get_tls_directory();
    let current = Certificates::load(&directory)?;
    let verify_update = |update: &Certificates| {
        let update = update.with_prepared_keys(&directory)?;
        (current.verify_installation(&current.with_files(&update), None)).map(|()| update)
    };
    let prepared_keys = match &request.request {
        ControlRequest::Describe => Ok(None),
        ControlRequest::PrepareKeys(id) => PublicKeys::prepare(&directory, *id).map(Some),
        ControlRequest::CheckCertificates(update) => verify_update(update).map(|_| None),
        ControlRequest::InstallCertificates(update) => {
            verify_update(update).and_then(|update| update.save_update(&directory).map(|()| None))
        }
        _ => bail!("only a node runs this request"),
    };
    Ok(CertificateReply {
        prepared_keys: prepared_keys.map_err(Error::msg)?,
        history: Some(current.get_history()),
    })
}

/// Runs the operator's `request` in the agent's directory `root`, and returns the response.
pub fn handle_request(
    root: &Path,
    machine: &str,
    key: &VerifyingKey,
    request: &AgentMessage,
) -> AgentMessage {
    let result =
        run_request(root, machine, key, &request.bytes).map_err(|error| format!("{error:#}"));
    AgentMessage {
        id: request.id,
        bytes: serde_json::to_vec(&result).expect("a reply has no map"),
    }
}
