//! Learns the placement and the builds of the running nodes.

use std::collections::BTreeMap;

use anyhow::Result;
use pavane_runtime::control::{BuildDescription, ControlRequest};

use super::builds::list_incompatibilities;
use super::status::{NodeReport, StatusClient, list_problems};
use super::{Cluster, summarize_items};

/// A node that is added during a survey needs one further round.
const MAX_ROUND_COUNT: usize = 3;

/// The state of all nodes.
pub struct Survey {
    /// One for each node of the manifest.
    pub reports: Vec<NodeReport>,
    /// The distinct builds that run.
    pub builds: Vec<BuildDescription>,
    conflicts: Vec<String>,
}

impl Survey {
    /// Queries all nodes, and adds the changes of the placement that they know to `cluster.manifest`.
    pub fn run(cluster: &mut Cluster) -> Result<Self> {
        for _ in 0..MAX_ROUND_COUNT {
            let client = StatusClient::new(cluster)?;
            let nodes: Vec<_> = cluster.manifest.nodes.iter().collect();
            let reports = client.query_nodes(&nodes)?;
            let representatives: BTreeMap<_, _> = (reports.iter().zip(nodes))
                .filter_map(|(report, node)| Some((report.deployment_hashes.as_ref()?, node)))
                .collect();
            let representatives = Vec::from_iter(representatives.into_values());
            // A user without the node certificate still gets the reports.
            let responses = client
                .send_requests(&representatives, &ControlRequest::Describe)
                .unwrap_or_default();
            let mut manifest = cluster.manifest.clone();
            let (mut builds, mut conflicts) = (Vec::new(), Vec::new());
            for (node, response) in representatives.into_iter().zip(responses) {
                let Ok(description) = response else { continue };
                if let Err(cause) = manifest.merge_placement(&description.placement) {
                    conflicts.push(format!(
                        "node {} and this directory disagree: {cause}",
                        node.name
                    ));
                }
                builds.push(description.build);
            }
            if manifest == cluster.manifest {
                return Ok(Self {
                    reports,
                    builds,
                    conflicts,
                });
            }
            cluster.manifest = manifest;
        }
        anyhow::bail!(
            "the placement changed {MAX_ROUND_COUNT} times during this command; run it again"
        )
    }

    /// Fails if a running node has a manifest that contradicts this directory's.
    pub fn verify_agreement(&self) -> Result<()> {
        anyhow::ensure!(self.conflicts.is_empty(), "{}", self.conflicts.join("\n"));
        Ok(())
    }

    /// Fails if the running nodes disagree about the manifest, or run incompatible builds.
    pub fn verify_uniformity(&self) -> Result<()> {
        self.verify_agreement()?;
        let incompatibilities = list_incompatibilities(&self.builds, &self.builds);
        anyhow::ensure!(
            incompatibilities.is_empty(),
            "the nodes run incompatible builds ({}); install one build everywhere and restart them",
            summarize_items(incompatibilities.into_iter(), ", ")
        );
        Ok(())
    }

    /// Lists all reasons for which the cluster is not healthy.
    pub fn list_problems(&self) -> Vec<String> {
        let disagreement = self
            .verify_uniformity()
            .err()
            .map(|error| error.to_string());
        disagreement
            .into_iter()
            .chain(list_problems(&self.reports))
            .collect()
    }
}
