//! A node inside the user's own program.

use std::sync::Arc;
use std::thread;

use pavane_core::{DroppedEvents, Event, NodeKind, System};
use tokio::sync::{broadcast, oneshot};

use crate::NodeError;
use crate::build_record::{identify_system, verify_installed_build};
use crate::client::{Client, ClientConfig, ClientError};
use crate::config::ClusterDirectory;
use crate::event_queue::{EventQueue, EventSender};
use crate::server::{Control, Server};

/// A node that runs on a thread of this process. To its peers it is an ordinary node.
///
/// It installs no signal handler and no log subscriber. Dropping it starts a graceful stop.
///
/// ```no_run
/// # use pavane_runtime::{EmbeddedNode, config::ClusterDirectory};
/// # async fn run(system: pavane_core::System, kind: pavane_core::NodeKind) -> Result<(), Box<dyn std::error::Error>> {
/// let mut node = EmbeddedNode::start(system, kind, &ClusterDirectory::new("data"), "storage-0").await?;
/// while let Ok(event) = node.receive_event().await {
///     if let Some(text) = event.decode_as::<String>() {
///         println!("{text}");
///     }
/// }
/// node.stop().await?;
/// # Ok(()) }
/// ```
pub struct EmbeddedNode {
    control: Control,
    address: String,
    client_config: ClientConfig,
    events: Arc<EventQueue>,
    exit: oneshot::Receiver<Result<(), NodeError>>,
}

impl EmbeddedNode {
    /// Recovers and starts the node called `name` of the cluster in `directory`, and returns once
    /// it listens.
    pub async fn start(
        system: System,
        kind: NodeKind,
        directory: &ClusterDirectory,
        name: &str,
    ) -> Result<Self, NodeError> {
        directory.verify_no_legacy_manifest()?;
        let manifest = directory.load_manifest()?;
        let system = verify_installed_build(identify_system(system)?, kind.name, directory)?;
        let events = Arc::new(EventQueue::default());
        let event_sender = EventSender(events.clone());
        let (ready_sender, ready) = oneshot::channel();
        let (exit_sender, exit) = oneshot::channel();
        let control = Control::new()?;
        // Built before the thread, so that cancelling this future stops the node.
        let mut node = Self {
            control: control.clone(),
            address: manifest
                .find_node(name)
                .map(|index| manifest.nodes[index].address.clone())
                .unwrap_or_default(),
            client_config: ClientConfig::for_cluster(directory, &manifest)?,
            events,
            exit,
        };
        let (directory, name) = (directory.clone(), name.to_owned());
        thread::Builder::new()
            .name(name.clone())
            .stack_size(crate::memory::compute_stack_bytes())
            .spawn(move || {
                let result = Server::open(&system, &kind, &directory, &name, control, None)
                    .and_then(|mut server| {
                        server.events = Some(event_sender);
                        _ = ready_sender.send(());
                        server.serve_until_stopped().map(drop)
                    });
                _ = exit_sender.send(result);
            })?;
        if ready.await.is_err() {
            node.wait_for_exit().await?;
        }
        Ok(node)
    }

    /// Returns the node's `host:port`.
    pub fn get_address(&self) -> &str {
        &self.address
    }

    /// Opens a connection for sending requests to this node.
    pub async fn connect_client(&self) -> Result<Client, ClientError> {
        Client::connect(&self.client_config, &self.address).await
    }

    /// Returns the next event that a role of this node emitted, once its durable writes are stored.
    ///
    /// # Errors
    /// `Lagged(count)` if the application fell 16,384 events behind and lost `count` of them: the
    /// node never waits for the application. Host calls do not count. Also if the node stopped, or stopped leading, before it knew
    /// whether the steps of `count` events are committed. `Closed` if the node has stopped; [`Self::stop`] then
    /// returns the cause.
    pub async fn receive_event(&mut self) -> Result<Event, broadcast::error::RecvError> {
        let event = self.events.receive_event().await?;
        match event.decode_as::<DroppedEvents>() {
            Some(dropped) => Err(broadcast::error::RecvError::Lagged(dropped.count)),
            None => Ok(event),
        }
    }

    /// Begins a graceful stop. [`Self::receive_event`] returns the remaining events, and then `Closed`.
    pub fn request_stop(&self) {
        self.control.request_stop();
    }

    /// Stops the node gracefully, and returns once its port and data directory are released. It
    /// discards the events that were not received; to get them, call [`Self::request_stop`] first.
    pub async fn stop(mut self) -> Result<(), NodeError> {
        self.control.request_stop();
        self.wait_for_exit().await
    }

    async fn wait_for_exit(&mut self) -> Result<(), NodeError> {
        (&mut self.exit).await.unwrap_or(Err(NodeError::Panicked))
    }
}

impl Drop for EmbeddedNode {
    fn drop(&mut self) {
        self.control.request_stop();
    }
}
