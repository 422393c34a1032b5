//! A client that survives the loss of gateways by repeating a request at the next one.

use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::ensure;
use metastore::{ClientId, CommitResponse, Condition, Item, Key, Write, commit, read, read_log};
use pavane::runtime::client::{Client, ClientConfig, ClientError};
use pavane::runtime::config::ClusterDirectory;
use pavane::{Call, RefusalKind};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// The wait for one gateway's answer. It doubles with each expiry, so that slow requests finish.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_millis(250);

/// The gateways of one cluster, and how to connect to them.
#[derive(Clone, Debug)]
pub struct Gateways {
    /// Each is `host:port`. There is at least one.
    pub addresses: Vec<String>,
    /// The cluster id and the certificates.
    pub config: ClientConfig,
}

impl Gateways {
    /// Reads the gateways and certificates of the cluster in `data_directory`.
    pub fn load(data_directory: &Path) -> anyhow::Result<Self> {
        let directory = ClusterDirectory::new(data_directory);
        let manifest = directory.load_manifest()?;
        let addresses: Vec<_> = manifest
            .list_nodes("gateway")
            .map(|node| node.address.clone())
            .collect();
        ensure!(
            !addresses.is_empty(),
            "the cluster in {} has no gateway",
            data_directory.display()
        );
        Ok(Self {
            addresses,
            config: ClientConfig::for_cluster(&directory, &manifest)?,
        })
    }

    /// Returns the address at `index`, which wraps around.
    pub fn get_address(&self, index: usize) -> &str {
        &self.addresses[index % self.addresses.len()]
    }
}

/// The reason for which a request has no result.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// A retry would fail in the same way: the request is invalid, or its data has expired.
    #[error(transparent)]
    Permanent(ClientError),
    /// No gateway answered in time. A commit may or may not take effect.
    #[error("no result within {timeout:?}; the last attempt ended with: {last_error}")]
    Timeout {
        /// The time for which the request was retried.
        timeout: Duration,
        /// The cause of the last attempt's failure.
        last_error: String,
    },
}

/// A client with one id, which uses one gateway at a time. Concurrent calls are pipelined.
///
/// Every request of the store is idempotent under its ids, so all are retried.
pub struct StoreClient {
    gateways: Gateways,
    client_id: ClientId,
    next_request_id: AtomicU64,
    uses_timestamps: bool,
    timeout: Duration,
    connection: Mutex<Connection>,
}

struct Connection {
    /// Only increases, so that concurrent failures at one gateway advance it once.
    gateway_index: usize,
    client: Option<Client>,
}

impl StoreClient {
    /// Creates a client with a random id and a random first gateway. It connects on demand.
    pub fn new(gateways: Gateways) -> Self {
        Self {
            gateways,
            client_id: format!("{:016x}", rand::random::<u64>()).into(),
            next_request_id: AtomicU64::new(1),
            uses_timestamps: true,
            timeout: DEFAULT_TIMEOUT,
            connection: Mutex::new(Connection {
                gateway_index: rand::random::<u16>().into(),
                client: None,
            }),
        }
    }

    /// Sets the time after which a call stops retrying. The default is 30 s.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Sets the client id and the id of the next request, for example to repeat an earlier request.
    pub fn with_identity(self, client_id: ClientId, next_request_id: u64) -> Self {
        Self {
            client_id,
            next_request_id: next_request_id.into(),
            uses_timestamps: false,
            ..self
        }
    }

    /// Returns the client id and an unused request id. Unless [`Self::with_identity`] has set the
    /// request ids, it is at least the Unix time in microseconds, so that shards can forget the client.
    pub fn allocate_identity(&self) -> (ClientId, u64) {
        if self.uses_timestamps {
            let time = std::time::SystemTime::UNIX_EPOCH
                .elapsed()
                .unwrap_or_default();
            self.next_request_id
                .fetch_max(time.as_micros() as u64, Ordering::Relaxed);
        }
        (
            self.client_id.clone(),
            self.next_request_id.fetch_add(1, Ordering::Relaxed),
        )
    }

    /// Applies `writes` once if all `conditions` hold.
    pub async fn commit_writes(
        &self,
        conditions: Vec<Condition>,
        writes: Vec<Write>,
    ) -> Result<CommitResponse, StoreError> {
        let (client_id, request_id) = self.allocate_identity();
        self.call(&commit::Request {
            client_id,
            request_id,
            conditions,
            writes,
        })
        .await
    }

    /// Reads `keys` at one point of the log.
    pub async fn read_keys(&self, keys: Vec<Key>) -> Result<Vec<Item>, StoreError> {
        Ok(self.call(&read::Request { keys }).await?.items)
    }

    /// Returns the retained positions of the log. The next commit gets the end of the range.
    pub async fn get_log_bounds(&self) -> Result<Range<u64>, StoreError> {
        // No entry is asked for, and this `from` is never compacted.
        let response = self
            .call(&read_log::Request {
                from: u64::MAX,
                limit: 0,
            })
            .await?;
        Ok(response.first_position..response.next_position)
    }

    /// Sends `request` until it has a result, fails permanently, or the timeout expires.
    pub async fn call<C: Call>(&self, request: &C) -> Result<C::Response, StoreError> {
        let deadline = Instant::now() + self.timeout;
        let (mut attempt_timeout, mut backoff) = (FIRST_ATTEMPT_TIMEOUT, MIN_BACKOFF);
        loop {
            let mut gateway_index = None;
            let attempt = async {
                let client = self.get_client(&mut gateway_index).await?;
                client.call(request).await
            };
            let remaining = deadline.saturating_duration_since(Instant::now());
            let last_error = match timeout(attempt_timeout.min(remaining), attempt).await {
                Ok(Ok(response)) => return Ok(response),
                Ok(Err(error)) if is_permanent(&error) => return Err(StoreError::Permanent(error)),
                Ok(Err(error)) => error.to_string(),
                Err(_) => {
                    attempt_timeout *= 2;
                    "the gateway did not answer".to_owned()
                }
            };
            if Instant::now() + backoff >= deadline {
                return Err(StoreError::Timeout {
                    timeout: self.timeout,
                    last_error,
                });
            }
            let mut connection = self.connection.lock().await;
            if Some(connection.gateway_index) == gateway_index {
                *connection = Connection {
                    gateway_index: connection.gateway_index + 1,
                    client: None,
                };
            }
            drop(connection);
            sleep(backoff).await;
            backoff = MAX_BACKOFF.min(backoff * 2);
        }
    }

    /// Sets `gateway_index` before connecting, so that the caller has it after a timeout as well.
    async fn get_client(&self, gateway_index: &mut Option<usize>) -> Result<Client, ClientError> {
        let connection = &mut *self.connection.lock().await;
        let address = self
            .gateways
            .get_address(*gateway_index.insert(connection.gateway_index));
        Ok(match &connection.client {
            Some(client) => client.clone(),
            None => connection
                .client
                .insert(Client::connect(&self.gateways.config, address).await?)
                .clone(),
        })
    }
}

fn is_permanent(error: &ClientError) -> bool {
    match error {
        ClientError::Refused(refusal) => {
            matches!(refusal.kind, RefusalKind::Invalid | RefusalKind::Expired)
        }
        ClientError::MalformedResponse(_) => true,
        ClientError::Connect { .. } | ClientError::Disconnected(_) => false,
    }
}
