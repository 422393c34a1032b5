//! `pavane cluster resolve`: decides about a durable instance whose step has panicked.

use anyhow::{Context, Result, ensure};
use pavane_runtime::control::ControlRequest;
use pavane_runtime::{Resolution, SuspendedInstance};

use super::status::{NodeReport, StatusClient, is_same_group};
use super::{ClusterStatus, DirectoryArgument};
use crate::output::print_line;

#[derive(clap::ValueEnum, Clone, Copy, Debug)]
enum Action {
    /// Runs the step again, such as after deploying a fix
    Retry,
    /// Ends the instance, with its `cleanup` blocks
    Abandon,
    /// Ends the instance without running any of its code
    Discard,
}

#[derive(clap::Args, Debug)]
pub struct ResolveArguments {
    /// The id of a suspended instance, as `pavane cluster status` lists it
    instance: String,
    /// What happens to it
    action: Action,
    #[command(flatten)]
    directory: DirectoryArgument,
}

fn find_instance<'a>(report: &'a NodeReport, id: &str) -> Option<&'a SuspendedInstance> {
    (report.suspended_instances.iter()).find(|instance| instance.id == id)
}

/// Returns the leader of the group of `replica`.
fn find_leader<'a>(reports: &'a [NodeReport], replica: &NodeReport) -> Option<&'a NodeReport> {
    (reports.iter()).find(|report| is_same_group(report, replica) && report.is_leader == Some(true))
}

/// Describes `instance`, which the node of `report` has suspended, and its remedy.
pub(super) fn describe_suspension(
    reports: &[NodeReport],
    report: &NodeReport,
    instance: &SuspendedInstance,
) -> String {
    let SuspendedInstance {
        id,
        procedure,
        location,
        message,
        is_replicated,
    } = instance;
    let name = &report.name;
    match find_leader(reports, report)
        .filter(|leader| *is_replicated && find_instance(leader, id).is_none())
    {
        Some(leader) => format!(
            "{name}: instance {id} of {procedure} panicked here in its step from {location}: {message}\n  the leader {} has not suspended it, so it runs there or has ended; to let it run here too: pavane cluster resolve {id} retry",
            leader.name
        ),
        None => format!(
            "{name}: instance {id} of {procedure} is suspended, because its step from {location} panicked: {message}\n  to resolve it: pavane cluster resolve {id} retry|abandon|discard"
        ),
    }
}

/// Lists the leaders on which a decision ends the instance `id` of a replicated role, with their terms.
///
/// # Errors
/// If a group that knows the suspension has no such leader. A follower runs no instance.
fn list_deciding_leaders(reports: &[NodeReport], id: &str) -> Result<Vec<(String, Option<u64>)>> {
    let mut leaders = Vec::new();
    for report in reports {
        if let Some(instance) = find_instance(report, id).filter(|instance| instance.is_replicated)
        {
            let leader = find_leader(reports, report).with_context(|| {
                format!(
                    "the group of {} has no leader to end instance {id}, so nothing was changed",
                    report.name
                )
            })?;
            ensure!(
                find_instance(leader, id).is_some(),
                "only the leader can end an instance, so nothing was changed\n{}",
                describe_suspension(reports, report, instance)
            );
            leaders.push((leader.name.clone(), leader.term));
        }
    }
    Ok(leaders)
}

impl ResolveArguments {
    pub fn resolve_instance(self) -> Result<()> {
        let (mut cluster, id) = (self.directory.open_cluster()?, self.instance);
        let survey = ClusterStatus::run(&mut cluster)?;
        let nodes = cluster.manifest.nodes.iter().zip(&survey.reports);
        let nodes = Vec::from_iter(
            nodes.filter_map(|(node, report)| find_instance(report, &id).map(|_| node)),
        );
        ensure!(
            !nodes.is_empty(),
            "no running node has a suspended instance `{id}`; `pavane cluster status` lists them"
        );
        let resolution = match self.action {
            Action::Retry => Resolution::Retry,
            Action::Abandon => Resolution::Abandon,
            Action::Discard => Resolution::Discard,
        };
        let leaders = match resolution {
            Resolution::Retry => Vec::new(),
            _ => list_deciding_leaders(&survey.reports, &id)?,
        };
        let client = StatusClient::new(&cluster)?;
        let request = ControlRequest::ResolveInstance(id.clone(), resolution);
        for (node, response) in nodes.iter().zip(client.send_requests(&nodes, &request)?) {
            response.with_context(|| {
                format!(
                    "node {} did not confirm; its log says whether the instance panicked again",
                    node.name
                )
            })?;
            print_line(format_args!("Resolved instance {id} on {}", node.name))?;
        }
        let reports = client.query_nodes(&nodes)?;
        for (name, term) in leaders {
            ensure!(
                (reports.iter()).any(|report| report.name == name && report.term == term),
                "node {name} has stopped leading meanwhile, so its successor may still run instance {id}; see `pavane cluster status`"
            );
        }
        Ok(())
    }
}
