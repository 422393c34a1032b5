//! Replaces the certificates of a cluster while it runs.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};

use anyhow::{Context, Error, Result, bail, ensure};
use pavane_runtime::control::{ControlClient, ControlRequest};
use pavane_runtime::tls::{
    CertificateHistory, Certificates, Issuer, PublicKeys, Subject, generate_certificates,
};

use super::{Action, spares};
use crate::cluster::fleet::{AgentRelay, CertificateReply};
use crate::cluster::status::{NodeState, StatusClient};
use crate::cluster::survey::ClusterStatus;
use crate::cluster::{Cluster, summarize_items};
use crate::output::{format_count, print_line};

/// A process that stores the certificates of its directory.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Recipient<'a> {
    /// The index of a node, or `None` for the agent of a machine on which none runs.
    node_index: Option<usize>,
    name: &'a str,
    machine: Option<&'a str>,
    host: &'a str,
}

impl Recipient<'_> {
    fn describe_identity(&self) -> String {
        let noun = self.node_index.map_or("machine", |_| "node");
        format!("{noun} `{}`", self.name)
    }
}

/// The files of one version that are not common to all recipients.
type NodeFiles<'a> = BTreeMap<Recipient<'a>, Certificates>;

/// One command's changes of the certificates, in its directory, on the running nodes, and at the agents.
pub(super) struct Rotation<'a> {
    cluster: &'a Cluster,
    client: ControlClient,
    relay: Option<&'a RefCell<AgentRelay>>,
    /// The nodes come first.
    recipients: Vec<Recipient<'a>>,
    /// The files of the command's directory.
    local: Certificates,
    /// The versions that the next one follows.
    predecessors: Vec<CertificateHistory>,
}

fn list_recipients<'a>(
    cluster: &'a Cluster,
    survey: &ClusterStatus,
    relay: Option<&AgentRelay>,
) -> Vec<Recipient<'a>> {
    let nodes = cluster.manifest.nodes.iter().enumerate();
    let answering_nodes = nodes.filter(|(index, _)| survey.reports[*index].has_answered());
    let mut recipients = Vec::from_iter(answering_nodes.map(|(index, node)| Recipient {
        node_index: Some(index),
        name: &node.name,
        machine: node.machine.as_deref(),
        host: node.get_host(),
    }));
    let reached_machines = BTreeSet::from_iter(recipients.iter().filter_map(|node| node.machine));
    let machines = cluster.manifest.machines.iter().filter(|machine| {
        relay.is_some_and(|relay| relay.machines.contains(&machine.name))
            && !reached_machines.contains(machine.name.as_str())
    });
    recipients.extend(machines.map(|machine| Recipient {
        node_index: None,
        name: &machine.name,
        machine: Some(&machine.name),
        host: machine.get_host(),
    }));
    recipients
}

/// Nodes take no certificates from a machine, so in its directory the operator presents a temporary certificate.
fn create_operator_client(cluster: &Cluster, local: &Certificates) -> Result<ControlClient> {
    let client = ControlClient::new(&cluster.directory, &cluster.manifest)?;
    if !local.is_for_one_machine() {
        return Ok(client);
    }
    Issuer::load(local, &cluster.directory.get_tls_directory(), 1)
        .and_then(|issuer| issuer.create_credentials(Subject::Operator(&[])))
        .and_then(|credentials| client.with_certificates(&local.with_files(&credentials)))
        .map_err(Error::msg)
}

/// Creates `tls/` with a new authority, unless a node still runs with the previous one.
fn replace_lost_certificates(cluster: &Cluster) -> Result<()> {
    let directory = cluster.directory.get_tls_directory();
    generate_certificates(&directory, &cluster.manifest.list_hosts())?;
    let nodes = Vec::from_iter(&cluster.manifest.nodes);
    let reports = StatusClient::new(cluster)?.query_nodes(&nodes)?;
    if let Some(report) = reports.iter().find(|report| report.is_active()) {
        std::fs::remove_dir_all(&directory)?;
        bail!(
            "{} is missing, and the running node `{}` would refuse a new authority; put that directory back, or first run `pavane cluster down` on every machine",
            directory.display(),
            report.name
        );
    }
    Ok(())
}

impl<'a> Rotation<'a> {
    pub fn begin(
        cluster: &'a mut Cluster,
        action: &Action,
        skip_unreachable: bool,
        relay: Option<&'a RefCell<AgentRelay>>,
    ) -> Result<Self> {
        let directory = cluster.directory.get_tls_directory();
        if matches!(action, Action::Renew(_)) && skip_unreachable && !directory.exists() {
            replace_lost_certificates(cluster)?;
        }
        let survey = ClusterStatus::run(cluster)?;
        let silent_names: Vec<_> = (survey.reports.iter())
            .filter(|report| matches!(report.state, NodeState::Paused | NodeState::Unreachable))
            .map(|report| report.name.clone())
            .collect();
        ensure!(
            silent_names.is_empty() || skip_unreachable,
            "these nodes do not answer, and would keep their certificates: {}; bring them back, or pass --skip-unreachable",
            summarize_items(silent_names.into_iter(), ", ")
        );
        let local = Certificates::load(&directory)?;
        let mut rotation = Self {
            cluster,
            client: create_operator_client(cluster, &local)?,
            relay,
            recipients: list_recipients(cluster, &survey, relay.map(RefCell::borrow).as_deref()),
            predecessors: vec![local.get_history()],
            local,
        };
        rotation.verify_currency(matches!(action, Action::Install { .. }))?;
        // The nodes delete their copies at the first version.
        (rotation.local.remove_legacy_key(&directory, true)).map_err(Error::msg)?;
        Ok(rotation)
    }

    /// Verifies that no node has newer files than this directory, and records their histories.
    fn verify_currency(&mut self, is_external: bool) -> Result<()> {
        let descriptions =
            self.send_requests(&self.recipients, "describe its certificates", |_| {
                ControlRequest::Describe
            })?;
        if !is_external {
            self.adopt_published_proposal(&descriptions)?;
        }
        let local_history = self.local.get_history();
        for (node, description) in self.recipients.iter().zip(descriptions) {
            let history = (description.history)
                .with_context(|| format!("{} has no certificates", node.describe_identity()))?;
            // The operator's own files need not derive from the nodes'.
            ensure!(
                local_history.extends(&history)
                    || is_external && !self.local.has_removed_authority(&history),
                "the files in {} are outdated: {} has certificates that they were not derived from, so nothing was changed. \
                 First copy tls/ca.pem and tls/history.json from {}",
                self.cluster.directory.get_tls_directory().display(),
                node.describe_identity(),
                node.host
            );
            self.predecessors.push(history);
        }
        Ok(())
    }

    /// Gives this directory the version that an interrupted command has installed on a node.
    fn adopt_published_proposal(&mut self, descriptions: &[CertificateReply]) -> Result<()> {
        let directory = self.cluster.directory.get_tls_directory();
        let Some(proposal) = Certificates::load_proposal(&directory) else {
            return Ok(());
        };
        let proposed_history = proposal.get_history();
        let is_published = (descriptions.iter())
            .filter_map(|description| description.history.as_ref())
            .any(|history| history.extends(&proposed_history));
        if is_published && proposed_history.extends(&self.local.get_history()) {
            proposal.save(&directory)?;
            self.local = self.local.with_files(&proposal);
        }
        Ok(())
    }

    pub fn edit_authorities(
        mut self,
        edit: fn(&mut Certificates) -> Result<(), String>,
    ) -> Result<()> {
        edit(&mut self.local).map_err(Error::msg)?;
        self.publish_version(&Certificates::default(), &NodeFiles::new())?;
        self.print_result("accept the authorities of tls/ca.pem")
    }

    pub fn install_external_files(mut self, machine: Option<&str>) -> Result<()> {
        (self.local.verify_successor(&self.local)).map_err(Error::msg)?;
        if machine.is_some() {
            self.cluster.select_local_nodes(machine)?;
        }
        let recipients = (self.recipients.iter())
            .filter(|recipient| machine.is_none() || recipient.machine == machine);
        let files = self.local.select_external_files();
        let node_files = NodeFiles::from_iter(recipients.map(|node| (*node, files.clone())));
        self.publish_version(&Certificates::default(), &node_files)?;
        self.print_result(&match machine {
            _ if files == Certificates::default() => {
                "installed tls/ca.pem; no certificate in tls/ is from your own authority".to_owned()
            }
            Some(name) => format!("installed tls/ca.pem, and those of `{name}` your certificates"),
            None => "installed tls/ca.pem and your certificates".to_owned(),
        })
    }

    pub fn renew_certificates(mut self, lifetime_days: u32) -> Result<()> {
        let directory = self.cluster.directory.get_tls_directory();
        let issuer = Issuer::load(&self.local, &directory, lifetime_days).map_err(Error::msg)?;
        // It completes an interrupted `add-authority`.
        self.publish_version(&Certificates::default(), &NodeFiles::new())?;

        let renewal_id = RandomState::new().hash_one(());
        let local_keys = PublicKeys::prepare(&directory, renewal_id).map_err(Error::msg)?;
        let operator = Subject::Operator(&self.cluster.manifest.list_hosts());
        let local_files = (issuer.certify_keys(operator, &local_keys)).map_err(Error::msg)?;
        let mut node_files = NodeFiles::new();
        for (keys, nodes) in self.prepare_keys(renewal_id)? {
            let hosts = Vec::from_iter(BTreeSet::from_iter(nodes.iter().map(|node| node.host)));
            let machine = Subject::Machine(nodes[0].machine.unwrap_or(hosts[0]), &hosts);
            let files = match keys == local_keys {
                true => local_files.clone(),
                false => issuer.certify_keys(machine, &keys).map_err(Error::msg)?,
            };
            node_files.extend(nodes.iter().map(|node| (*node, files.clone())));
        }
        let local_files = (local_files.with_prepared_keys(&directory)).map_err(Error::msg)?;
        // The current certificates may have expired.
        let successor = self.local.with_files(&local_files);
        successor.verify_successor(&successor).map_err(Error::msg)?;
        self.publish_version(&local_files, &node_files)?;
        self.print_result(&format!(
            "and this directory have new certificates, which expire in {}",
            format_count(lifetime_days as usize, "day")
        ))
    }

    /// Lets each directory create keys, and returns its nodes.
    fn prepare_keys(&self, renewal_id: u64) -> Result<BTreeMap<PublicKeys, Vec<Recipient<'a>>>> {
        let descriptions = self.send_requests(&self.recipients, "create keys", |_| {
            ControlRequest::PrepareKeys(renewal_id)
        })?;
        let mut nodes_by_keys = BTreeMap::<_, Vec<_>>::new();
        for (node, description) in self.recipients.iter().zip(descriptions) {
            let keys = (description.prepared_keys)
                .with_context(|| format!("{} sent no keys", node.describe_identity()))?;
            nodes_by_keys.entry(keys).or_default().push(*node);
        }
        Ok(nodes_by_keys)
    }

    /// Gives all directories the authorities of `self.local`, this one `local_files`, and each node its
    /// entry of `node_files`. Each version reaches all nodes before the next, so they always accept each other.
    fn publish_version(
        &mut self,
        local_files: &Certificates,
        node_files: &NodeFiles,
    ) -> Result<()> {
        self.local.record_version(&self.predecessors);
        let (common_files, history) = (self.local.select_common_files(), self.local.get_history());
        let get_update = |node: &Recipient| match node_files.get(node) {
            Some(files) => common_files.with_files(files),
            None => common_files.clone(),
        };
        // A node knows only its own certificate, so it could otherwise stop accepting another's.
        self.send_requests(&self.recipients, "accept the certificates", |node| {
            ControlRequest::CheckCertificates(get_update(node))
        })?;
        let install_updates = |nodes| {
            self.send_requests(nodes, "install the certificates", |node| {
                ControlRequest::InstallCertificates(get_update(node))
            })
        };
        // `issue-machine` cannot replace the files of the operator's own authority.
        if self.relay.is_none() && !self.local.has_external_node_certificate() {
            spares::mark_spare_machines(self.cluster)?;
        }
        // The first node decides between concurrent commands. Once it has a version, a repetition must start from that.
        let (first_nodes, other_nodes) = self.recipients.split_at(self.recipients.len().min(1));
        let directory = self.cluster.directory.get_tls_directory();
        (common_files.save_proposal(&directory)).map_err(Error::msg)?;
        install_updates(first_nodes)?;
        ensure!(
            history.can_replace(&Certificates::load(&directory)?.get_history()),
            "another command has changed the certificates in the meantime"
        );
        (common_files.with_files(local_files).save_update(&directory)).map_err(Error::msg)?;
        Certificates::remove_proposal(&directory).map_err(Error::msg)?;
        install_updates(other_nodes)?;
        self.predecessors = vec![history];
        Ok(())
    }

    /// Returns the replies in the order of `recipients`, in which the nodes come first.
    fn send_requests(
        &self,
        recipients: &[Recipient<'a>],
        purpose: &str,
        create_request: impl Fn(&Recipient<'a>) -> ControlRequest,
    ) -> Result<Vec<CertificateReply>> {
        let (nodes, agents) = recipients
            .split_at(recipients.partition_point(|recipient| recipient.node_index.is_some()));
        let entries = nodes
            .iter()
            .filter_map(|node| self.cluster.manifest.nodes.get(node.node_index?));
        let nodes_by_name = BTreeMap::from_iter(nodes.iter().map(|node| (node.name, node)));
        let responses = StatusClient::new(self.cluster)?.send_individual_requests(
            &self.client,
            &Vec::from_iter(entries),
            |node| create_request(nodes_by_name[node.name.as_str()]),
        )?;
        let mut replies = Vec::new();
        for (node, response) in nodes.iter().zip(responses) {
            let description =
                response.with_context(|| format!("node `{}` did not {purpose}", node.name))?;
            replies.push(CertificateReply {
                history: description.certificate_history,
                prepared_keys: description.prepared_keys,
            });
        }
        if let Some(relay) = self.relay.filter(|_| !agents.is_empty()) {
            let requests = agents
                .iter()
                .map(|agent| (agent.name.to_owned(), create_request(agent)));
            let mut agent_replies =
                (relay.borrow_mut()).send_requests(self.cluster, purpose, requests.collect())?;
            replies.extend(
                agents
                    .iter()
                    .filter_map(|agent| agent_replies.remove(agent.name)),
            );
        }
        Ok(replies)
    }

    fn print_result(&self, predicate: &str) -> Result<()> {
        let agent_count = (self.recipients.iter())
            .filter(|recipient| recipient.node_index.is_none())
            .count();
        let nodes = format_count(self.recipients.len() - agent_count, "running node");
        if self.relay.is_none() {
            print_line(format_args!("{nodes} {predicate}"))?;
            return spares::print_spare_machines(self.cluster);
        }
        print_line(format_args!(
            "{}: {nodes}, with {} without one, {predicate}",
            self.cluster.directory.get_tls_directory().display(),
            format_count(agent_count, "machine")
        ))
    }
}
