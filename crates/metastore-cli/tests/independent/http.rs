//! An HTTP client that reports connection failures and timeouts instead of panicking.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use serde_json::Value;

trait Stream: Read + Write + Send {
    fn get_socket(&self) -> &TcpStream;
}

impl Stream for TcpStream {
    fn get_socket(&self) -> &TcpStream {
        self
    }
}

impl Stream for StreamOwned<ClientConnection, TcpStream> {
    fn get_socket(&self) -> &TcpStream {
        &self.sock
    }
}

/// Loads the authority and the client's certificate from a cluster's `tls_directory`.
pub fn load_tls_config(tls_directory: &Path) -> Arc<ClientConfig> {
    let load_certificate = |name| CertificateDer::from_pem_file(tls_directory.join(name)).unwrap();
    let mut roots = RootCertStore::empty();
    for authority in CertificateDer::pem_file_iter(tls_directory.join("ca.pem")).unwrap() {
        roots.add(authority.unwrap()).unwrap();
    }
    let key = PrivateKeyDer::from_pem_file(tls_directory.join("client.key")).unwrap();
    #[allow(deprecated, reason = "the nodes use the same provider")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![load_certificate("client.pem")], key);
    Arc::new(config.unwrap())
}

/// A persistent connection. After an error it reconnects, so a late response is never misattributed.
pub struct Connection {
    address: SocketAddr,
    tls_config: Option<Arc<ClientConfig>>,
    stream: Option<BufReader<Box<dyn Stream>>>,
}

impl Connection {
    pub fn new(address: SocketAddr, tls_config: Option<Arc<ClientConfig>>) -> Self {
        Self {
            address,
            tls_config,
            stream: None,
        }
    }

    fn open_stream(&self, timeout: Duration) -> io::Result<Box<dyn Stream>> {
        let socket = TcpStream::connect_timeout(&self.address, timeout)?;
        socket.set_nodelay(true)?;
        let Some(config) = self.tls_config.clone() else {
            return Ok(Box::new(socket));
        };
        let connection = ClientConnection::new(config, self.address.ip().into()).unwrap();
        Ok(Box::new(StreamOwned::new(connection, socket)))
    }

    /// Returns the status code and the body. `timeout` applies to each socket call.
    pub fn post_json(
        &mut self,
        path: &str,
        body: &Value,
        timeout: Duration,
    ) -> io::Result<(u16, Vec<u8>)> {
        self.send_request("POST", path, &body.to_string(), timeout)
    }

    /// Returns the body of `GET /status`, or `None` if the node does not answer in time.
    pub fn get_status(&mut self, timeout: Duration) -> Option<Value> {
        let (_, response) = self.send_request("GET", "/status", "", timeout).ok()?;
        serde_json::from_slice(&response).ok()
    }

    fn send_request(
        &mut self,
        method: &str,
        path: &str,
        body: &str,
        timeout: Duration,
    ) -> io::Result<(u16, Vec<u8>)> {
        let mut stream = match self.stream.take() {
            Some(stream) => stream,
            None => BufReader::new(self.open_stream(timeout)?),
        };
        stream
            .get_ref()
            .get_socket()
            .set_read_timeout(Some(timeout))?;
        let request = format!(
            "{method} {path} HTTP/1.1\r\nHost: {}\r\nContent-Length: {}\r\n\r\n{body}",
            self.address,
            body.len()
        );
        stream.get_mut().write_all(request.as_bytes())?;

        let status_line = read_line(&mut stream)?;
        let status_code = status_line.split(' ').nth(1).unwrap().parse().unwrap();
        let mut response = Vec::new();
        loop {
            let header = read_line(&mut stream)?.to_ascii_lowercase();
            if header.is_empty() {
                break;
            }
            if let Some(length) = header.strip_prefix("content-length:") {
                response.resize(length.trim().parse().unwrap(), 0);
            }
        }
        stream.read_exact(&mut response)?;
        self.stream = Some(stream);
        Ok((status_code, response))
    }
}

fn read_line(stream: &mut impl BufRead) -> io::Result<String> {
    let mut line = String::new();
    stream.read_line(&mut line)?;
    let line = line
        .strip_suffix("\r\n")
        .ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok(line.to_owned())
}
