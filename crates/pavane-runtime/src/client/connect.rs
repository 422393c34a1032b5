//! Opening client connections.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};

use super::dial::{connect_socket, connect_socket_blocking};
use super::{Channel, ClientError, codec};
use crate::config::{ClusterDirectory, ClusterId, ConfigError, Manifest};
use crate::network::stream::Stream as Socket;
use crate::tls::{self, Identity};
use crate::wire::decode_packet;

/// rustls by itself makes a system call for each 4 KiB.
const TLS_READ_BYTES: usize = 64 << 10;

/// A connected byte stream, with or without TLS.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// How to connect to the nodes of a cluster. The default has no TLS and accepts any cluster.
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// The cluster that the nodes must belong to.
    pub cluster_id: Option<ClusterId>,
    /// The certificates, if the cluster uses TLS.
    pub tls: Option<Arc<rustls::ClientConfig>>,
    /// The directory from which each connection loads the current certificates. While it is unusable, `tls` applies.
    pub tls_directory: Option<PathBuf>,
    /// The longest time for connecting, including the handshake. 5 s by default.
    pub connect_timeout: Duration,
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            cluster_id: None,
            tls: None,
            tls_directory: None,
            connect_timeout: Duration::from_secs(5),
        }
    }
}

impl ClientConfig {
    /// Returns the configuration for the cluster in `directory`, whose manifest is `manifest`.
    pub fn for_cluster(
        directory: &ClusterDirectory,
        manifest: &Manifest,
    ) -> Result<Self, ConfigError> {
        let config = Self {
            cluster_id: Some(manifest.cluster_id),
            ..Self::default()
        };
        if manifest.tls {
            config.with_tls_directory(&directory.get_tls_directory())
        } else {
            Ok(config)
        }
    }

    /// Uses `ca.pem`, `client.pem` and `client.key` in `directory`.
    pub fn with_tls_directory(self, directory: &Path) -> Result<Self, ConfigError> {
        Ok(Self {
            tls: Some(tls::load_client_config(directory, Identity::Client)?),
            tls_directory: std::path::absolute(directory).ok(),
            ..self
        })
    }

    /// Returns the current certificates. It blocks while another process replaces them.
    fn load_tls(&self) -> Option<Arc<rustls::ClientConfig>> {
        let initial = self.tls.as_ref()?;
        let current = (self.tls_directory.as_ref())
            .and_then(|directory| tls::load_client_config(directory, Identity::Client).ok());
        Some(current.unwrap_or_else(|| initial.clone()))
    }

    /// Connects to the node at `address` and completes the handshake. Use [`codec`] on the result.
    pub async fn connect_stream(&self, address: &str) -> Result<Box<dyn Stream>, ClientError> {
        Ok(self.negotiate_stream(address).await?.0)
    }

    /// Like [`Self::connect_stream`], and also returns the wire version.
    pub(super) async fn negotiate_stream(
        &self,
        address: &str,
    ) -> Result<(Box<dyn Stream>, u8), ClientError> {
        let result = tokio::time::timeout(self.connect_timeout, self.open_stream(address)).await;
        result
            .unwrap_or_else(|_| {
                Err(io::Error::other(format!(
                    "no answer within {:?}",
                    self.connect_timeout
                )))
            })
            .map_err(|error| ClientError::Connect {
                address: address.to_owned(),
                error,
            })
    }

    /// Connects, and completes the TLS handshake.
    pub(crate) async fn open_transport(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let socket: Box<dyn Stream> = match connect_socket(address).await? {
            Socket::Unix(socket) => Box::new(tokio::net::UnixStream::from_std(socket.into())?),
            Socket::Tcp(socket) => {
                socket.set_nodelay(true)?;
                // The socket's buffer would otherwise hide the progress of a large request.
                socket2::SockRef::from(&socket)
                    .set_tcp_notsent_lowat(super::driver::WRITE_BYTES as u32)?;
                Box::new(tokio::net::TcpStream::from_std(socket.into())?)
            }
        };
        let config = self.clone();
        let tls = match self.tls_directory {
            Some(_) => tokio::task::spawn_blocking(move || config.load_tls()).await?,
            None => config.tls,
        };
        Ok(match tls {
            Some(config) => Box::new(
                tokio_rustls::TlsConnector::from(config)
                    .connect(
                        tls::get_server_name(),
                        BufReader::with_capacity(TLS_READ_BYTES, socket),
                    )
                    .await?,
            ),
            None => socket,
        })
    }

    async fn open_stream(&self, address: &str) -> io::Result<(Box<dyn Stream>, u8)> {
        let mut stream = self.open_transport(address).await?;
        let mut buffer = Vec::new();
        codec::encode_hello(&mut buffer, self.cluster_id);
        stream.write_all(&buffer).await?;
        stream.flush().await?;
        buffer.clear();
        loop {
            if stream.read_buf(&mut buffer).await? == 0 {
                return Err(io::Error::other(
                    "the node closed the connection during the handshake",
                ));
            }
            if self.tls.is_none() && buffer.starts_with(&tls::ALERT_PREFIX) {
                return Err(io::Error::other(
                    "the node requires mutual TLS, but the client has no certificate",
                ));
            }
            if let Some((packet, _)) =
                decode_packet(&mut &buffer[..], 0).map_err(io::Error::other)?
            {
                return Ok((
                    stream,
                    packet.into_wire_version().map_err(io::Error::other)?,
                ));
            }
        }
    }

    /// Connects to the node at `address`, blocking until TCP is established, and queues the
    /// handshake. The result is non-blocking, for a `mio` event loop that uses [`codec`].
    pub fn connect_channel(&self, address: &str) -> Result<Channel, ClientError> {
        let open_channel = || {
            let socket = connect_socket_blocking(address, self.connect_timeout)?;
            let session = self
                .load_tls()
                .as_ref()
                .map(tls::create_client_session)
                .transpose()?;
            let mut channel = Channel::from_stream(socket, session)?;
            codec::encode_hello(channel.get_output(), self.cluster_id);
            Ok(channel)
        };
        open_channel().map_err(|error| ClientError::Connect {
            address: address.to_owned(),
            error,
        })
    }
}
