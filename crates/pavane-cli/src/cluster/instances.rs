//! `pavane cluster instances`: what each running instance waits for.

use std::time::Duration;

use anyhow::{Result, ensure};
use pavane_runtime::client::{ClientError, query_instances};
use pavane_runtime::config::NodeEntry;
use pavane_runtime::{Instance, InstanceList, InstanceQuery};
use serde::Serialize;

use super::status::StatusClient;
use super::survey::ClusterStatus;
use super::{DirectoryArgument, summarize_items};
use crate::output::{format_count, print_json, print_line, print_table};

#[derive(clap::Args, Debug)]
pub struct InstancesArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// Also lists volatile instances, such as running requests and the loops of a log
    #[arg(long)]
    all: bool,
    /// Lists only the instances that started before the last finalization
    #[arg(long)]
    earlier: bool,
    /// Lists only the instances of this procedure
    #[arg(long, value_name = "NAME")]
    procedure: Option<String>,
    /// Prints JSON
    #[arg(long)]
    json: bool,
}

/// One blocked part of an instance.
#[derive(Serialize)]
struct Row {
    node: String,
    #[serde(flatten)]
    instance: Instance,
}

#[derive(Serialize)]
struct Report {
    instances: Vec<Row>,
    /// The number of further rows, which the nodes have not listed.
    omitted_count: usize,
    /// The nodes whose instances are unknown.
    unreachable_nodes: Vec<String>,
}

fn format_row(Row { node, instance }: &Row) -> [String; 7] {
    let waits_for = match instance.peers.is_empty() {
        true => instance.waits_for.clone(),
        false => format!(
            "{} ({})",
            instance.waits_for,
            summarize_items(instance.peers.iter().cloned(), ", ")
        ),
    };
    let format_age = |seconds| humantime::format_duration(Duration::from_secs(seconds)).to_string();
    [
        instance.id.clone(),
        instance.procedure.clone(),
        instance.version.to_string(),
        instance.age_seconds.map_or("-".to_owned(), format_age),
        node.clone(),
        instance.location.clone().unwrap_or("-".to_owned()),
        waits_for,
    ]
}

impl InstancesArguments {
    pub fn print_instances(self) -> Result<()> {
        let mut cluster = self.directory.open_cluster()?;
        let survey = ClusterStatus::run(&mut cluster)?;
        if let Some(name) = &self.procedure {
            ensure!(
                survey.builds.is_empty()
                    || survey
                        .builds
                        .iter()
                        .any(|(build, _)| build.has_procedure(name)),
                "no running build has a procedure `{name}`"
            );
        }
        let nodes = cluster.list_answering_nodes(&survey);
        ensure!(!nodes.is_empty(), "no node answers");
        let query = InstanceQuery {
            includes_volatile: self.all,
            is_earlier_only: self.earlier,
            procedure: self.procedure.clone(),
        };
        let silent = survey
            .reports
            .iter()
            .filter(|report| !report.has_answered() && !report.is_removed());
        let mut report = Report {
            instances: Vec::new(),
            omitted_count: 0,
            unreachable_nodes: silent.map(|report| report.name.clone()).collect(),
        };
        for (node, list) in nodes
            .iter()
            .zip(StatusClient::new(&cluster)?.list_instances(&nodes, &query)?)
        {
            let Ok(list) = list else {
                report.unreachable_nodes.push(node.name.clone());
                continue;
            };
            report.omitted_count += list.count - list.instances.len();
            let rows = list.instances.into_iter().map(|instance| Row {
                node: node.name.clone(),
                instance,
            });
            report.instances.extend(rows);
        }
        (report.instances).sort_by_key(|row| {
            (
                row.instance.version,
                row.instance.age_seconds.map(std::cmp::Reverse),
                row.instance.id.clone(),
            )
        });
        if self.json {
            return print_json(&report);
        }
        if report.instances.is_empty() {
            print_line(if self.all {
                "No instances"
            } else {
                "No durable instances"
            })?;
        } else {
            let header = [
                "ID",
                "PROCEDURE",
                "VERSION",
                "AGE",
                "NODE",
                "LINE",
                "WAITS FOR",
            ]
            .map(str::to_owned);
            print_table(&Vec::from_iter(
                [header]
                    .into_iter()
                    .chain(report.instances.iter().map(format_row)),
            ))?;
        }
        if report.omitted_count > 0 {
            print_line(format_args!(
                "{} omitted; each node lists its oldest",
                format_count(report.omitted_count, "further row")
            ))?;
        }
        if !report.unreachable_nodes.is_empty() {
            let names = summarize_items(report.unreachable_nodes.into_iter(), ", ");
            print_line(format_args!(
                "These nodes do not answer, and may store further instances: {names}"
            ))?;
        }
        Ok(())
    }
}

impl StatusClient<'_> {
    /// Returns the instances of each of `nodes` that `query` selects.
    pub fn list_instances(
        &self,
        nodes: &[&NodeEntry],
        query: &InstanceQuery,
    ) -> Result<Vec<Result<InstanceList, ClientError>>> {
        let spawn_query = |node: &&NodeEntry| {
            let (config, address, query) =
                (self.config.clone(), node.address.clone(), query.clone());
            self.runtime
                .spawn(async move { query_instances(&config, &address, &query).await })
        };
        let tasks = Vec::from_iter(nodes.iter().map(spawn_query));
        (tasks.into_iter())
            .map(|task| Ok(self.runtime.block_on(task)?))
            .collect()
    }
}
