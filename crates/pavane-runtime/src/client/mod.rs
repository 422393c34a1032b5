//! The typed, pipelining client.
//!
//! ```no_run
//! # use pavane_runtime::{client::{Client, ClientConfig}, config::ClusterDirectory};
//! # async fn run<C: pavane_core::Call>(request: C) -> Result<(), Box<dyn std::error::Error>> {
//! let directory = ClusterDirectory::new("data");
//! let manifest = directory.load_manifest()?;
//! let config = ClientConfig::for_cluster(&directory, &manifest)?;
//! let gateway = manifest.list_nodes("gateway").next().expect("the topology has a gateway");
//! let client = Client::connect(&config, &gateway.address).await?;
//! let (first, second) = (client.call(&request), client.call(&request));
//! println!("{:?} {:?}", first.await?, second.await?);
//! # Ok(()) }
//! ```

pub mod codec;
mod connect;
mod dial;
mod driver;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pavane_core::{Call, Refusal, Watermark};
use serde::de::DeserializeOwned;

use crate::admin::AdminRequest;
pub use crate::admin::{BrokenLink, NodeAddress, NodeList, NodeStatus, Partition, StuckInstance};
pub use crate::channel::{Channel, ReadState};
pub use crate::wire::ProcedureId;
pub use crate::wire::{MAX_PAYLOAD_BYTES, MAX_REQUEST_BYTES, WireError, WireVersions};
use crate::wire::{Packet, UNKNOWN_PROCEDURE_TEXT, encode_packet};
pub use connect::{ClientConfig, Stream};
use driver::Shared;
pub use driver::Transfer;

/// The reason for which a request has no result.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// No connection was made, so no request was sent.
    #[error("cannot connect to {address}: {error}")]
    Connect {
        /// The node's address.
        address: String,
        /// The cause.
        error: io::Error,
    },
    /// The node, or this client, refused the request. The kind tells whether it had an effect.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// The connection ended before the response. The request may or may not take effect.
    #[error("connection lost, so the outcome is unknown: {0}")]
    Disconnected(String),
    /// The response does not decode as the result type.
    #[error("malformed response: {0}")]
    MalformedResponse(io::Error),
}

/// Whether `refusal` says that its node lacks the procedure. Another node may serve the same request.
pub fn is_unknown_procedure(refusal: &Refusal) -> bool {
    refusal.message.starts_with(UNKNOWN_PROCEDURE_TEXT)
}

/// One connection to one node. Clones share it, and it closes when the last clone and the last
/// call are dropped. It never reconnects or retries, since only the caller knows whether a request
/// may be repeated.
#[derive(Clone)]
pub struct Client {
    connection: Arc<Connection>,
    deadline: Option<Instant>,
}

struct Connection {
    shared: Arc<Shared>,
    driver: tokio::task::AbortHandle,
    wire_version: u8,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

impl Client {
    /// Connects to the node at `address`, which is `host:port`.
    pub async fn connect(config: &ClientConfig, address: &str) -> Result<Self, ClientError> {
        let (stream, wire_version) = config.negotiate_stream(address).await?;
        let shared = Arc::new(Shared::new(wire_version));
        let driver = tokio::spawn(shared.clone().drive_stream(stream)).abort_handle();
        Ok(Self {
            connection: Arc::new(Connection {
                shared,
                driver,
                wire_version,
            }),
            deadline: None,
        })
    }

    /// Returns a client on this connection whose calls tell the node their `deadline`. The node refuses a request
    /// as `overloaded` instead of starting it too late. One that has started is answered whenever it ends.
    pub fn with_deadline(self, deadline: Instant) -> Self {
        let deadline = Some(deadline);
        Self { deadline, ..self }
    }

    /// Queues `request` at once, and returns a future for its result. Any number of calls may be
    /// in progress, and those queued together leave in one write.
    ///
    /// The future has no timeout, so it waits for a paused node; use `tokio::time::timeout`.
    pub fn call<C: Call>(
        &self,
        request: &C,
    ) -> impl Future<Output = Result<C::Response, ClientError>> + Send + use<C> {
        let response = self.send_packet(|output, id| {
            let mut result = Ok(());
            codec::encode_request_with::<C>(output, id, |output| {
                result = borsh::to_writer(output, request)
            });
            result
        });
        async { pavane_core::decode(&response.await?.0).map_err(ClientError::MalformedResponse) }
    }

    /// Like [`Self::call`], for the Borsh encoding of a `C`.
    pub async fn call_encoded<C: Call>(&self, request: &[u8]) -> Result<C::Response, ClientError> {
        let response = self.exchange_bytes::<C>(request).await?;
        pavane_core::decode(&response).map_err(ClientError::MalformedResponse)
    }

    /// Like [`Self::call_encoded`], but returns the Borsh encoding of the response.
    pub async fn exchange_bytes<C: Call>(&self, request: &[u8]) -> Result<Vec<u8>, ClientError> {
        Ok(self.exchange_with_watermark::<C>(request).await?.0)
    }

    /// Like [`Self::exchange_bytes`], and also returns the watermark of that response.
    pub async fn exchange_with_watermark<C: Call>(
        &self,
        request: &[u8],
    ) -> Result<(Vec<u8>, Watermark), ClientError> {
        self.exchange_erased(ProcedureId::of::<C>(), request).await
    }

    /// Like [`Self::exchange_with_watermark`], for a caller that is not compiled for each type of request.
    pub async fn exchange_erased(
        &self,
        procedure: ProcedureId,
        request: &[u8],
    ) -> Result<(Vec<u8>, Watermark), ClientError> {
        let response = self.send_packet(|output, id| {
            crate::wire::encode_request_with(output, id, procedure, |output| {
                output.extend_from_slice(request)
            });
            Ok(())
        });
        response.await
    }

    /// Returns the watermark of the last response, if the node's protocol sets one. With several calls
    /// in progress that may be another call's; use [`Self::exchange_with_watermark`].
    pub fn get_watermark(&self) -> Watermark {
        self.connection.shared.get_watermark()
    }

    /// Returns [`codec::Session::lateness_ms`], as of the last response.
    pub fn get_lateness_ms(&self) -> u32 {
        self.connection.shared.get_lateness_ms()
    }

    /// Returns the progress of the packet that the connection is transferring, if any.
    pub fn get_transfer(&self) -> Option<Transfer> {
        self.connection.shared.get_transfer()
    }

    /// Returns whether the connection has ended. Later calls are refused as unavailable.
    pub fn is_closed(&self) -> bool {
        self.connection.shared.is_closed()
    }

    /// Returns the wire version that the connection negotiated.
    pub fn get_wire_version(&self) -> u8 {
        self.connection.wire_version
    }

    /// Returns the addresses of all nodes of `kind`, as far as this node knows them.
    pub async fn list_nodes(&self, kind: &str) -> Result<NodeList, ClientError> {
        self.call_admin(&AdminRequest::ListNodes(kind.to_owned()))
            .await
    }

    /// Returns the instances that wait on the node.
    pub async fn list_instances(
        &self,
        query: &crate::InstanceQuery,
    ) -> Result<crate::InstanceList, ClientError> {
        self.call_admin(&AdminRequest::ListInstances(query.clone()))
            .await
    }

    /// Returns the state of the node.
    pub async fn get_status(&self) -> Result<NodeStatus, ClientError> {
        self.call_admin(&AdminRequest::GetStatus).await
    }

    /// Replaces the set of peers that the node is cut off from. For fault tests.
    pub async fn set_partition(&self, partition: Partition) -> Result<(), ClientError> {
        self.call_admin(&AdminRequest::SetPartition(partition.into()))
            .await
    }

    async fn call_admin<R: DeserializeOwned>(
        &self,
        request: &AdminRequest,
    ) -> Result<R, ClientError> {
        let json = serde_json::to_vec(request).expect("an admin request has only string keys");
        let (response, _) = self
            .send_packet(|output, id| {
                encode_packet(output, &Packet::Admin { id }, &json);
                Ok(())
            })
            .await?;
        serde_json::from_slice(&response)
            .map_err(|error| ClientError::MalformedResponse(error.into()))
    }

    fn send_packet<F: FnOnce(&mut Vec<u8>, u64) -> io::Result<()>>(
        &self,
        encode: F,
    ) -> ResponseFuture {
        let get_timeout = |deadline: Instant| deadline.saturating_duration_since(Instant::now());
        let timeout = self.deadline.map_or(Duration::MAX, get_timeout);
        ResponseFuture {
            receiver: self.connection.shared.queue_request(timeout, encode),
            _connection: self.connection.clone(),
        }
    }
}

/// Keeps the connection open until the response arrives.
struct ResponseFuture {
    receiver: driver::ResponseReceiver,
    _connection: Arc<Connection>,
}

impl Future for ResponseFuture {
    type Output = driver::ResponseResult;

    fn poll(
        mut self: std::pin::Pin<&mut Self>,
        context: &mut std::task::Context<'_>,
    ) -> std::task::Poll<Self::Output> {
        let result = std::pin::Pin::new(&mut self.receiver).poll(context);
        result.map(|result| {
            result.unwrap_or_else(|_| {
                Err(ClientError::Disconnected(
                    "the tokio runtime stopped".to_owned(),
                ))
            })
        })
    }
}

/// Connects to the node at `address` and returns its state, within `config.connect_timeout`.
pub async fn query_status(config: &ClientConfig, address: &str) -> Result<NodeStatus, ClientError> {
    let query = async { Client::connect(config, address).await?.get_status().await };
    run_query(config, address, query).await
}

/// Like [`query_status`], for [`Client::list_instances`].
pub async fn query_instances(
    config: &ClientConfig,
    address: &str,
    selection: &crate::InstanceQuery,
) -> Result<crate::InstanceList, ClientError> {
    let query = async {
        Client::connect(config, address)
            .await?
            .list_instances(selection)
            .await
    };
    run_query(config, address, query).await
}

async fn run_query<T>(
    config: &ClientConfig,
    address: &str,
    query: impl Future<Output = Result<T, ClientError>>,
) -> Result<T, ClientError> {
    tokio::time::timeout(config.connect_timeout, query)
        .await
        .unwrap_or_else(|_| {
            let error = io::Error::other(format!("no answer within {:?}", config.connect_timeout));
            Err(ClientError::Connect {
                address: address.to_owned(),
                error,
            })
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(
        Debug, borsh::BorshSerialize, borsh::BorshDeserialize, serde::Serialize, serde::Deserialize,
    )]
    struct SetMean(f64);

    impl Call for SetMean {
        type Response = ();
        const NAME: &'static str = "set_mean";

        fn get_fingerprint() -> u64 {
            0
        }
    }

    #[tokio::test]
    async fn request_without_an_encoding_is_refused_and_keeps_the_connection() {
        let (shared, driver) = (Arc::default(), tokio::spawn(async {}).abort_handle());
        let connection = Arc::new(Connection {
            shared,
            driver,
            wire_version: WireVersions::SUPPORTED.max,
        });
        let client = Client {
            connection,
            deadline: None,
        };
        let result = client.call(&SetMean(f64::NAN)).await;
        assert!(
            matches!(result, Err(ClientError::Refused(refusal)) if refusal.message.contains("NaN"))
        );
        assert!(!client.is_closed());
    }
}
