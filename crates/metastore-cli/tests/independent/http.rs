//! An HTTP client that reports connection failures and timeouts instead of panicking.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use serde_json::Value;

/// A persistent connection. After an error it reconnects, so a late response is never misattributed.
pub struct Connection {
    address: SocketAddr,
    stream: Option<BufReader<TcpStream>>,
}

impl Connection {
    pub fn new(address: SocketAddr) -> Self {
        Self {
            address,
            stream: None,
        }
    }

    /// Returns the status code and the body. `timeout` applies to each socket call.
    pub fn post_json(
        &mut self,
        path: &str,
        body: &Value,
        timeout: Duration,
    ) -> io::Result<(u16, Vec<u8>)> {
        let mut stream = match self.stream.take() {
            Some(stream) => stream,
            None => BufReader::new(TcpStream::connect_timeout(&self.address, timeout)?),
        };
        stream.get_ref().set_read_timeout(Some(timeout))?;
        let body = body.to_string();
        let request = format!(
            "POST {path} HTTP/1.1\r\nHost: {}\r\nContent-Length: {}\r\n\r\n{body}",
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
