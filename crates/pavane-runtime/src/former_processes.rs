//! Finds a process that still runs at an address which an edit of the manifest has replaced. A node that
//! started with that manifest would spread the edit, and end the process without any check of the majorities.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::task::JoinSet;

use crate::admin::NodeAddress;
use crate::client::{Client, ClientConfig, query_status};
use crate::config::{ClusterDirectory, ConfigError, Manifest, NodeEntry};
use crate::control::{ControlClient, Placement};

/// The number of hosts that a starting node asks for their addresses.
const MAX_SOURCE_COUNT: usize = 16;
/// The time for which a host that does not respond delays the first start after a change.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

/// Lists the addresses that the running node at `source_address` has for those of `nodes` whose last edit it has
/// missed. Returns `None` if it does not answer.
async fn list_former_addresses(
    config: &ClientConfig,
    source_address: &str,
    nodes: &[NodeEntry],
) -> Option<Vec<NodeAddress>> {
    let list_addresses = async {
        let client = Client::connect(config, source_address).await.ok()?;
        let mut addresses = Vec::new();
        for kind in BTreeSet::from_iter(nodes.iter().map(|node| &node.kind)) {
            addresses.extend(client.list_nodes(kind).await.ok()?.nodes);
        }
        Some(addresses)
    };
    let result = tokio::time::timeout(config.connect_timeout, list_addresses).await;
    let mut addresses = result.ok()??;
    addresses.retain(|former| {
        nodes.iter().any(|node| {
            node.name == former.name
                && node.generation > former.generation
                && !node.has_moved_since(former.generation)
        })
    });
    Some(addresses)
}

/// Returns the name of one of `nodes` whose last edit is unknown to all that answer at `source_addresses`, and that
/// still answers at its former address.
pub async fn find_former_process(
    config: &ClientConfig,
    source_addresses: Vec<String>,
    mut nodes: Vec<NodeEntry>,
) -> Option<String> {
    let mut listings = JoinSet::from_iter(source_addresses.into_iter().map(|address| {
        let (config, nodes) = (config.clone(), nodes.clone());
        async move { list_former_addresses(&config, &address, &nodes).await }
    }));
    let mut addresses = BTreeSet::new();
    while !nodes.is_empty()
        && let Some(result) = listings.join_next().await
    {
        if let Some(listing) = result.expect("a query does not panic") {
            nodes.retain(|node| listing.iter().any(|former| former.name == node.name));
            addresses.extend((listing.into_iter()).map(|former| (former.name, former.address)));
        }
    }
    addresses.retain(|(name, _)| nodes.iter().any(|node| node.name == *name));
    let queries = JoinSet::from_iter(addresses.into_iter().map(|(name, address)| {
        let config = config.clone();
        async move { (query_status(&config, &address).await.ok()?.name == name).then_some(name) }
    }));
    queries.join_all().await.into_iter().flatten().min()
}

/// Describes the result of [`find_former_process`], and the remedy.
pub fn describe_former_process(name: &str) -> String {
    format!(
        "node {name} has had a new address in this directory, of which its process does not know; run `pavane cluster down` on its \
         machine, copy this cluster.json there, and run `pavane cluster up`"
    )
}

/// Fails if an edit in `manifest` would end a running process. The node called `name` has last run with `recorded`.
pub(crate) fn verify_no_former_process(
    directory: &ClusterDirectory,
    manifest: &Manifest,
    name: &str,
    recorded: Option<&Placement>,
) -> Result<(), ConfigError> {
    let (mut changed_nodes, mut sources) = (Vec::new(), Vec::new());
    for (index, node) in (manifest.nodes.iter().enumerate()).filter(|(_, node)| !node.is_removed())
    {
        let is_added = recorded.is_some_and(|placement| index >= placement.get_node_count());
        let generation = recorded.map_or(0, |placement| placement.get_generation(index));
        match node.generation > generation {
            true => changed_nodes.extend((!is_added).then(|| node.clone())),
            false => sources.extend((node.name != name).then_some(node)),
        }
    }
    if changed_nodes.is_empty() {
        return Ok(());
    }
    // A node without a record may find that every node has had a change.
    let sources =
        (sources.into_iter()).chain(changed_nodes.iter().filter(|node| node.name != name));
    let mut machines = BTreeSet::new();
    let source_addresses = sources
        .filter(|node| machines.insert(node.machine.as_ref().unwrap_or(&node.name)))
        .take(MAX_SOURCE_COUNT)
        .map(|node| node.address.clone())
        .collect();
    let mut config = ControlClient::new(directory, manifest)?.config;
    config.cluster_id = Some(manifest.cluster_id);
    config.connect_timeout = QUERY_TIMEOUT;
    let run_queries = || {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().build()?;
        let name = runtime.block_on(find_former_process(
            &config,
            source_addresses,
            changed_nodes,
        ));
        // A name may take longer to resolve than the timeout.
        runtime.shutdown_background();
        Ok(name)
    };
    // The thread of an embedded node's caller may have a runtime already.
    let result = std::thread::scope(|scope| scope.spawn(run_queries).join());
    let path = directory.get_manifest_path();
    (result.expect("a query does not panic"))
        .map_err(|error| ConfigError::from_io(&path, error))?
        .map_or(Ok(()), |name| {
            Err(ConfigError::from_message(
                &path,
                describe_former_process(&name),
            ))
        })
}
