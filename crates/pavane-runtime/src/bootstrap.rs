//! Delivers the permits of a data directory to the running nodes that await them (docs/operations/deploy.md).

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::config::{
    ClusterDirectory, ClusterId, ConfigError, Grant, Manifest, NodeEntry, PermitScope,
};
use crate::control::{ControlClient, ControlRequest, NodeDescription};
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
    fn new(
        directory: &ClusterDirectory,
        manifest: &Manifest,
        scope: PermitScope,
    ) -> Result<Self, ConfigError> {
        let is_shared =
            (manifest.nodes.iter()).any(|node| manifest.get_settings(&node.kind).allow_other_users);
        Ok(Self {
            directory: directory.clone(),
            cluster_id: manifest.cluster_id,
            scope,
            client: ControlClient::new(directory, manifest)?,
            owner_id: (directory.get_root().metadata().ok())
                .filter(|_| !manifest.tls && !is_shared)
                .map(|metadata| metadata.uid()),
        })
    }

    /// Fails with the reason if `node` does not answer, or another user's process does.
    async fn send_grant(
        &self,
        node: &NodeEntry,
        grant: Option<Grant>,
    ) -> Result<NodeDescription, String> {
        if let Some(owner_id) = self.owner_id
            && let Some(user_id) = find_listening_user(&node.address)
            && !(is_identified_user(user_id)
                && [owner_id, 0, rustix::process::geteuid().as_raw()].contains(&user_id))
        {
            return Err(format!(
                "user {user_id} listens on {}, and does not own the data directory",
                node.address
            ));
        }
        let request = ControlRequest::Bootstrap {
            name: node.name.clone(),
            grant,
        };
        let response = self.client.send_request(&node.address, &request).await;
        response.map_err(|error| format!("{}: {error}", node.address))
    }

    /// Revokes the permit of `node`, whose directory is current, and deletes its image.
    fn revoke_permit(&self, node: &NodeEntry) -> Result<(), ConfigError> {
        let permit = (self.directory).lock_permit(self.cluster_id, &node.name, self.scope)?;
        permit.map_or(Ok(()), |permit| {
            if permit.applies_to(node) {
                let path = self.directory.get_node_directory(&node.name);
                _ = std::fs::remove_file(path.join(crate::backup::IMAGE_NAME));
                _ = std::fs::remove_dir(path);
            }
            permit.remove_file()
        })
    }

    /// Returns the reason for which the permit of `node` remains, if it does.
    async fn deliver_permit(&self, node: &NodeEntry) -> Result<Option<String>, ConfigError> {
        let description = match self.send_grant(node, None).await {
            Ok(description) => description,
            Err(reason) => return Ok(Some(reason)),
        };
        if description.has_current_disk {
            return self.revoke_permit(node).map(|()| None);
        }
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
            None if !permit.is_for_export() => return permit.remove_file().map(|()| None),
            None => None,
        };
        let reason = match (grant, permit.is_for_export()) {
            (Some(_), _) => "it is opening its directory",
            _ if permit.is_pending() => {
                "no majority has stored its addition; repeat `pavane cluster init`"
            }
            (None, true) => {
                "its directory is not a complete copy of the export, or another copy has received the permit"
            }
            (None, false) => "another directory has received its permit",
        };
        drop(permit);
        if grant.is_some()
            && let Err(reason) = self.send_grant(node, grant).await
        {
            return Ok(Some(reason));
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
    let delivery = Arc::new(Delivery::new(directory, manifest, scope)?);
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

/// Revokes the permit in `directory` of each of `nodes` that has a current directory. It creates no node.
pub async fn revoke_permits(
    directory: &ClusterDirectory,
    manifest: &Manifest,
    nodes: Vec<NodeEntry>,
) -> Result<(), ConfigError> {
    let delivery = Arc::new(Delivery::new(directory, manifest, PermitScope::AnyBoot)?);
    let tasks = JoinSet::from_iter(nodes.into_iter().map(|node| {
        let delivery = delivery.clone();
        async move {
            match delivery.send_grant(&node, None).await {
                Ok(description) if description.has_current_disk => delivery.revoke_permit(&node),
                _ => Ok(()),
            }
        }
    }));
    tasks.join_all().await.into_iter().collect()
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
