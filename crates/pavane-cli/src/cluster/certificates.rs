//! Replaces the certificates of a cluster while it runs.

use anyhow::{Context, Error, Result, ensure};
use pavane_runtime::config::{Manifest, NodeEntry};
use pavane_runtime::control::ControlRequest;
use pavane_runtime::tls::{CertificateHistory, Certificates, Identity, generate_certificates};

use super::builds::Build;
use super::status::{NodeState, StatusClient};
use super::survey::Survey;
use super::{Cluster, DirectoryArgument, summarize_items};
use crate::files::lock_directory;
use crate::output::{format_count, print_line};

type Edit<'a> = &'a dyn Fn(&mut Certificates) -> Result<(), String>;

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// Issues new node and client certificates. Without ca.key, it first adds an authority
    Renew,
    /// Adds a new authority to ca.pem, which issues all later certificates
    AddAuthority,
    /// Stops accepting the certificates of all earlier authorities
    RemoveOldAuthorities,
    /// Sends the files in tls/ as they are, for certificates from your own authority
    Install,
}

#[derive(clap::Args, Debug)]
pub struct CertificateArguments {
    action: Action,
    /// Proceeds without the nodes that do not answer. They need a copy of tls/ and a restart
    #[arg(long)]
    skip_unreachable: bool,
    #[command(flatten)]
    directory: DirectoryArgument,
}

impl CertificateArguments {
    pub fn update_certificates(&self) -> Result<()> {
        let mut cluster = self.directory.open_cluster()?;
        ensure!(cluster.manifest.tls, "the cluster does not use TLS");
        let _lock = lock_directory(cluster.directory.get_root())?;
        if self.action == Action::Renew
            && self.skip_unreachable
            && !cluster.directory.get_tls_directory().exists()
        {
            generate_certificates(
                &cluster.directory.get_tls_directory(),
                &cluster.manifest.list_hosts(),
            )?;
        }
        let survey = Survey::run(&mut cluster)?;
        let silent_names: Vec<_> = (survey.reports.iter())
            .filter(|report| matches!(report.state, NodeState::Paused | NodeState::Unreachable))
            .map(|report| report.name.clone())
            .collect();
        ensure!(
            silent_names.is_empty() || self.skip_unreachable,
            "these nodes do not answer, and would keep their certificates: {}; bring them back, or pass --skip-unreachable",
            summarize_items(silent_names.into_iter(), ", ")
        );

        let (nodes, directory) = (
            cluster.list_answering_nodes(&survey),
            cluster.directory.get_tls_directory(),
        );
        let mut current = Certificates::load(&directory)?;
        let mut predecessors = self.verify_currency(&cluster, &nodes, &current)?;
        let hosts = cluster.manifest.list_hosts();
        // `init` extends node.pem to a new machine only in its own directory.
        let cover_hosts =
            |certificates: &mut Certificates| certificates.cover_hosts(&hosts).map(drop);
        let issue_certificates = |certificates: &mut Certificates| {
            certificates.issue_certificate(Identity::Node, &hosts)?;
            certificates.issue_certificate(Identity::Client, &[])
        };
        let needs_authority = self.action == Action::Renew && !current.has_authority_key();
        // The first edit also completes an earlier command that was interrupted.
        let mut edits: Vec<Edit> = vec![&cover_hosts];
        if needs_authority {
            edits.push(&Certificates::add_authority);
        }
        match self.action {
            Action::Install => {}
            Action::AddAuthority => edits.push(&Certificates::add_authority),
            Action::RemoveOldAuthorities => edits.push(&Certificates::remove_old_authorities),
            Action::Renew => edits.push(&issue_certificates),
        }
        // Without a node, only the result must be valid: the current certificates may have expired.
        let mut versions = Vec::new();
        for step in edits.chunks(if nodes.is_empty() { edits.len() } else { 1 }) {
            let mut successor = current.clone();
            (step.iter().try_for_each(|edit| edit(&mut successor))).map_err(Error::msg)?;
            let verifier = if nodes.is_empty() {
                &successor
            } else {
                &current
            };
            verifier.verify_successor(&successor).map_err(Error::msg)?;
            successor.record_version(&predecessors);
            predecessors = vec![successor.get_history()];
            versions.push(successor.clone());
            current = successor;
        }
        // Each version reaches all nodes before the next, so they always accept each other. The first
        // node decides between concurrent commands. Once it has a version, a repetition must start from that.
        let (first_nodes, other_nodes) = nodes.split_at(nodes.len().min(1));
        for version in versions {
            install_certificates(&cluster, first_nodes, &version)?;
            ensure!(
                version
                    .get_history()
                    .can_replace(&Certificates::load(&directory)?.get_history()),
                "another command has changed the certificates in the meantime"
            );
            version.save(&directory)?;
            install_certificates(&cluster, other_nodes, &version)?;
        }
        if needs_authority {
            print_line("Added an authority; clients need the new ca.pem")?;
        }
        print_line(format_args!(
            "{} use the files in {}",
            format_count(nodes.len(), "running node"),
            directory.display()
        ))
    }

    /// Verifies that none of `nodes` has newer files than `local`, and returns the histories of all.
    fn verify_currency(
        &self,
        cluster: &Cluster,
        nodes: &[&NodeEntry],
        local: &Certificates,
    ) -> Result<Vec<CertificateHistory>> {
        let responses =
            StatusClient::new(cluster)?.send_requests(nodes, &ControlRequest::Describe)?;
        let local_history = local.get_history();
        let mut histories = vec![local_history.clone()];
        for (node, response) in nodes.iter().zip(responses) {
            let create_message =
                || format!("node `{}` did not describe its certificates", node.name);
            let description = response.with_context(create_message)?;
            let history = description
                .certificate_history
                .with_context(create_message)?;
            // The operator's own files need not derive from the nodes'.
            let is_own_version =
                self.action == Action::Install && !local.has_removed_authority(&history);
            ensure!(
                local_history.extends(&history) || is_own_version,
                "the files in {} are outdated: node `{}` has certificates that they were not derived from, so nothing was changed. \
                 Run this command on {}, or first copy all of tls/ from there",
                cluster.directory.get_tls_directory().display(),
                node.name,
                node.get_host()
            );
            histories.push(history);
        }
        Ok(histories)
    }
}

fn install_certificates(
    cluster: &Cluster,
    nodes: &[&NodeEntry],
    certificates: &Certificates,
) -> Result<()> {
    let request = ControlRequest::InstallCertificates(certificates.clone());
    let responses = StatusClient::new(cluster)?.send_requests(nodes, &request)?;
    for (node, response) in nodes.iter().zip(responses) {
        response
            .with_context(|| format!("node `{}` did not install the certificates", node.name))?;
    }
    Ok(())
}

/// Extends the node certificate to the hosts of `manifest`. Only HTTPS clients verify a host, so the
/// running nodes need no copy.
pub fn cover_new_hosts(previous: &Cluster, manifest: &Manifest, build: &Build) -> Result<()> {
    let directory = previous.directory.get_tls_directory();
    if !manifest.tls || !directory.exists() {
        return Ok(());
    }
    let (mut certificates, hosts) = (Certificates::load(&directory)?, manifest.list_hosts());
    let keeps_issuer = certificates.is_issued_by_authority_key();
    let previous_hosts = previous.manifest.list_hosts();
    // The machine of a known host has its certificate from the directory that added it.
    let has_new_host = hosts.iter().any(|host| !previous_hosts.contains(host));
    let is_extended =
        (keeps_issuer || has_new_host) && certificates.cover_hosts(&hosts).map_err(Error::msg)?;
    ensure!(
        keeps_issuer || !is_extended,
        "a new host needs a new tls/node.pem, which the added authority would issue; give the clients tls/ca.pem, \
         and run `pavane cluster certificates renew` first"
    );
    for (index, node) in manifest.nodes.iter().enumerate() {
        let host = node.get_host();
        let is_new = previous
            .manifest
            .nodes
            .get(index)
            .is_none_or(|old| old.get_host() != host);
        let has_clients = build
            .descriptions
            .get(&node.kind)
            .is_some_and(|kind| kind.has_requests);
        ensure!(
            !is_new || !has_clients || certificates.covers_host(host),
            "HTTPS clients would refuse node `{}`: tls/node.pem does not name {host}, and tls/ca.key is missing or that of your own authority; \
             first run `pavane cluster certificates renew`, or install your own certificate for that host",
            node.name
        );
    }
    if is_extended {
        certificates.save(&directory)?;
    }
    Ok(())
}
