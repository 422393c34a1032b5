//! Delivers the permits of a data directory to the running nodes that await them (docs/operations/deploy.md).

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::config::{ClusterDirectory, ClusterId, ConfigError, Manifest, NodeEntry, PermitScope};
use crate::control::{ControlClient, ControlRequest};
use crate::network::{find_listening_user, is_identified_user};

const MIN_DELIVERY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_DELIVERY_INTERVAL: Duration = Duration::from_millis(500);

/// A node whose permit is not used yet.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PendingNode {
    /// Its name.
    pub name: String,
    /// The cause.
    pub reason: String,
}

struct Delivery {
    directory: ClusterDirectory,
    cluster_id: ClusterId,
    scope: PermitScope,
    client: ControlClient,
    /// The owner of `directory`, if only that user and root may run its nodes.
    owner_id: Option<u32>,
}

impl Delivery {
    /// Returns the reason for which the permit of `node` remains, if it does.
    async fn deliver_permit(&self, node: &NodeEntry) -> Result<Option<String>, ConfigError> {
        if let Some(owner_id) = self.owner_id
            && let Some(user_id) = find_listening_user(&node.address)
            && !(is_identified_user(user_id)
                && [owner_id, 0, rustix::process::geteuid().as_raw()].contains(&user_id))
        {
            return Ok(Some(format!(
                "user {user_id} listens on {}, and does not own the data directory",
                node.address
            )));
        }
        let send_request = async |grant| {
            let request = ControlRequest::Bootstrap {
                name: node.name.clone(),
                grant,
            };
            self.client.send_request(&node.address, &request).await
        };
        let description = match send_request(None).await {
            Ok(description) => description,
            Err(error) => return Ok(Some(format!("{}: {error}", node.address))),
        };
        if description.permit_request.is_some() {
            let path = self.directory.get_node_directory(&node.name);
            if let Err(error) = crate::backup::send_image(&self.client, &path, &node.address).await
            {
                return Ok(Some(format!(
                    "cannot send its data to {}: {error}",
                    node.address
                )));
            }
        }
        let Some(mut permit) =
            (self.directory).lock_permit(self.cluster_id, &node.name, self.scope)?
        else {
            return Ok(None);
        };
        if !permit.applies_to(node) {
            return permit.remove_file().map(|()| None);
        }
        let grant = match description.permit_request {
            Some(request) => permit.grant_request(request)?,
            None if description.has_current_disk || !permit.is_for_export() => {
                if description.has_current_disk {
                    let path = self.directory.get_node_directory(&node.name);
                    _ = std::fs::remove_file(path.join(crate::backup::IMAGE_NAME));
                    _ = std::fs::remove_dir(path);
                }
                return permit.remove_file().map(|()| None);
            }
            None => None,
        };
        let reason = match (grant, permit.is_for_export()) {
            (Some(_), _) => "it is opening its directory",
            (None, true) => {
                "its directory is not a complete copy of the export, or another copy has received the permit"
            }
            (None, false) => "another directory has received its permit",
        };
        drop(permit);
        if grant.is_some()
            && let Err(error) = send_request(grant).await
        {
            return Ok(Some(format!("{}: {error}", node.address)));
        }
        Ok(Some(reason.to_owned()))
    }
}

/// Offers each permit in `directory` to its node once, and lists the nodes that have not confirmed theirs.
/// Repeat it until the list is empty.
pub async fn deliver_permits(
    directory: &ClusterDirectory,
    manifest: &Manifest,
    scope: PermitScope,
) -> Result<Vec<PendingNode>, ConfigError> {
    let names = directory.list_permits(manifest.cluster_id, scope)?;
    if names.is_empty() {
        return Ok(Vec::new());
    }
    let is_shared =
        (manifest.nodes.iter()).any(|node| manifest.get_settings(&node.kind).allow_other_users);
    let delivery = Arc::new(Delivery {
        directory: directory.clone(),
        cluster_id: manifest.cluster_id,
        scope,
        client: ControlClient::new(directory, manifest)?,
        owner_id: (directory.get_root().metadata().ok())
            .filter(|_| !manifest.tls && !is_shared)
            .map(|metadata| metadata.uid()),
    });
    let nodes = (manifest.nodes.iter()).filter(|node| names.binary_search(&node.name).is_ok());
    let tasks = JoinSet::from_iter(nodes.cloned().map(|node| {
        let delivery = delivery.clone();
        async move {
            let reason = delivery.deliver_permit(&node).await?;
            Ok(reason.map(|reason| PendingNode {
                name: node.name,
                reason,
            }))
        }
    }));
    let results = tasks.join_all().await.into_iter();
    let mut pending = results
        .filter_map(Result::transpose)
        .collect::<Result<Vec<_>, ConfigError>>()?;
    pending.sort();
    Ok(pending)
}

/// Delivers the permits of a node's data directory to the nodes of other machines, until it is dropped.
pub(crate) struct DeliveryThread {
    _stop_sender: oneshot::Sender<()>,
}

impl DeliveryThread {
    /// Returns `None` if `directory` has no permit.
    pub fn spawn(directory: &ClusterDirectory) -> std::io::Result<Option<Self>> {
        let Some(lock) = directory.open_delivery_lock() else {
            return Ok(None);
        };
        let directory = directory.clone();
        let deliver_all = async move {
            let mut interval = MIN_DELIVERY_INTERVAL;
            loop {
                tokio::time::sleep(interval).await;
                interval = (interval * 3 / 2).min(MAX_DELIVERY_INTERVAL);
                if directory.open_delivery_lock().is_none() {
                    return Ok::<_, ConfigError>(());
                }
                if lock.try_lock().is_ok() {
                    let manifest = directory.load_manifest()?;
                    if deliver_permits(&directory, &manifest, PermitScope::ThisBoot)
                        .await?
                        .is_empty()
                    {
                        return Ok(());
                    }
                }
            }
        };
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().build()?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let run_until_dropped = async move {
            tokio::select! {
                result = deliver_all => if let Err(error) = result {
                    tracing::warn!(%error, "cannot deliver the permits");
                },
                _ = stop_receiver => {}
            }
        };
        (std::thread::Builder::new().name("bootstrap".to_owned()))
            .spawn(move || runtime.block_on(run_until_dropped))?;
        Ok(Some(Self {
            _stop_sender: stop_sender,
        }))
    }
}
