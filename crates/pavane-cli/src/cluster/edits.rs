//! Names the edits of a build that keep it from running beside another one, each with its source line and its mark.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use pavane_runtime::config::NodeEntry;
use pavane_runtime::control::{BuildDescription, ControlRequest, SourceDescription};
use pavane_runtime::{ClusterVersion, InstanceQuery};

use super::builds::Build;
use super::status::StatusClient;
use super::survey::ClusterStatus;
use super::{Cluster, summarize_items};

fn describe_source(executable: &Path, version: ClusterVersion) -> Option<SourceDescription> {
    let mut command = Command::new(executable);
    command
        .arg("--describe-source")
        .arg(serde_json::to_string(&version).ok()?);
    serde_json::from_slice(&command.stdin(Stdio::null()).output().ok()?.stdout).ok()
}

impl Build {
    /// Lists the unmarked edits since the running builds, as far as both sides describe their source.
    pub fn list_unmarked_edits(
        &self,
        cluster: &Cluster,
        survey: &ClusterStatus,
    ) -> BTreeSet<String> {
        let version = survey.versions.enabled;
        let list_edits = |(running, node): &(BuildDescription, NodeEntry)| {
            let (kind, old) = (&running.kind, running.select_version(version));
            let new = self.descriptions.get(kind)?.select_version(version);
            let mut names = new.list_incompatible_procedures(&old);
            names.extend(old.list_removed_procedures(&new));
            let has_storage_edits = new.is_replicated && new.storage != old.storage;
            if names.is_empty() && !has_storage_edits {
                return None;
            }
            let client = StatusClient::new(cluster).ok()?;
            let responses = client.send_requests(&[node], &ControlRequest::DescribeSource(version));
            let old_source = responses.ok()?.pop()?.ok()?.source?;
            let new_source = describe_source(&self.get_executable_path(kind), version)?;
            let edits = names
                .into_iter()
                .flat_map(|name| new_source.list_procedure_edits(&old_source, name));
            let storage_edits =
                has_storage_edits.then(|| new_source.list_storage_edits(&old_source));
            Some(Vec::from_iter(
                edits.chain(storage_edits.into_iter().flatten()),
            ))
        };
        (survey.builds.iter())
            .filter_map(list_edits)
            .flatten()
            .collect()
    }

    /// Describes what this build has deleted too early: variants that instances of earlier versions still
    /// need, and `on upgrade` procedures that a node may not have run.
    pub fn list_early_deletions(
        &self,
        cluster: &Cluster,
        survey: &ClusterStatus,
    ) -> Result<BTreeSet<String>> {
        let (enabled, mut reasons) = (survey.versions.enabled, BTreeSet::new());
        let pairs = Vec::from_iter((survey.builds.iter()).filter_map(|(running, _)| {
            let own = self.descriptions.get(&running.kind)?;
            (own.identity.id != running.identity.id && !enabled.is_initial())
                .then_some((running, own))
        }));
        for &(running, own) in pairs
            .iter()
            .filter(|(running, _)| running.has_unreplicated_data)
        {
            let reports = survey
                .reports
                .iter()
                .filter(|report| report.kind == running.kind);
            let absent = reports
                .filter(|report| report.versions.is_none_or(|state| state.enabled != enabled));
            let names = Vec::from_iter(absent.map(|report| report.name.clone()));
            for procedure in (&running.upgrade_procedures - &own.upgrade_procedures)
                .iter()
                .filter(|_| !names.is_empty())
            {
                let names = summarize_items(names.iter().cloned(), ", ");
                reasons.insert(format!("`on upgrade` procedure `{procedure}` is removed, and may not have run on {names}"));
            }
        }
        if pairs.is_empty() {
            return Ok(reasons);
        }
        let nodes = cluster.list_answering_nodes(survey);
        let query = InstanceQuery {
            is_earlier_only: true,
            ..InstanceQuery::default()
        };
        let mut used_procedures = BTreeSet::new();
        for (node, list) in nodes
            .iter()
            .zip(StatusClient::new(cluster)?.list_instances(&nodes, &query)?)
        {
            let list =
                list.with_context(|| format!("cannot list the instances of node `{}`", node.name))?;
            used_procedures.extend(list.earlier_procedures);
        }
        for (version, names) in &used_procedures {
            for (running, own) in &pairs {
                let (running, own) = (
                    running.select_version(*version),
                    own.select_version(*version),
                );
                for name in names
                    .iter()
                    .filter(|name| !running.has_same_variant(&own, name))
                {
                    reasons.insert(format!(
                        "instances of version {version} still need `{name}` as it was then; keep its marks until `pavane cluster instances --earlier --all` lists none that runs or calls it"
                    ));
                }
            }
        }
        Ok(reasons)
    }
}
