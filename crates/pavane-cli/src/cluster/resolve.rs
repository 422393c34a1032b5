//! `pavane cluster resolve`: decides about a durable instance whose step has panicked.

use anyhow::{Context, Result, ensure};
use pavane_runtime::Resolution;
use pavane_runtime::control::ControlRequest;

use super::status::StatusClient;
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

impl ResolveArguments {
    pub fn resolve_instance(self) -> Result<()> {
        let (mut cluster, id) = (self.directory.open_cluster()?, self.instance);
        let survey = ClusterStatus::run(&mut cluster)?;
        let nodes = cluster.manifest.nodes.iter().zip(&survey.reports);
        let nodes = Vec::from_iter(nodes.filter_map(|(node, report)| {
            report
                .suspended_instances
                .iter()
                .any(|instance| instance.id == id)
                .then_some(node)
        }));
        ensure!(
            !nodes.is_empty(),
            "no running node has a suspended instance `{id}`; `pavane cluster status` lists them"
        );
        let resolution = match self.action {
            Action::Retry => Resolution::Retry,
            Action::Abandon => Resolution::Abandon,
            Action::Discard => Resolution::Discard,
        };
        let request = ControlRequest::ResolveInstance(id.clone(), resolution);
        for (node, response) in nodes
            .iter()
            .zip(StatusClient::new(&cluster)?.send_requests(&nodes, &request)?)
        {
            response.with_context(|| {
                format!(
                    "node {} did not confirm; its log says whether the instance panicked again",
                    node.name
                )
            })?;
            print_line(format_args!("Resolved instance {id} on {}", node.name))?;
        }
        Ok(())
    }
}
