//! etcd: installation, a three-member cluster, and its `Put` call as minimal gRPC over HTTP/2.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, bail, ensure};
use bytes::{Buf, BufMut, BytesMut};

use crate::driver::Codec;
use crate::process::{Cluster, Server, allocate_addresses, run_command, wait_for_leader};

/// Installs conda-forge's etcd under `prefix`, and returns the directory of its executables.
pub fn install_etcd(prefix: &Path) -> Result<PathBuf> {
    let directory = prefix.join("bin");
    if !directory.join("etcd").exists() {
        run_command(
            Command::new("micromamba")
                .args(["create", "-y", "-q", "-c", "conda-forge", "etcd", "-p"])
                .arg(prefix),
        )?;
    }
    Ok(directory)
}

/// etcd syncs its log by default.
pub fn start_cluster(executable_directory: &Path, data_directory: &Path) -> Result<Cluster> {
    let addresses = allocate_addresses::<2>()?;
    let members: Vec<_> = addresses
        .iter()
        .enumerate()
        .map(|(index, [_, peer])| format!("etcd-{index}=http://{peer}"))
        .collect();
    let mut servers = Vec::new();
    for (index, [client, peer]) in addresses.iter().enumerate() {
        let name = format!("etcd-{index}");
        let mut command = Command::new(executable_directory.join("etcd"));
        command
            .arg("--data-dir")
            .arg(data_directory.join(&name))
            .args([
                format!("--name={name}"),
                format!("--listen-client-urls=http://{client}"),
                format!("--advertise-client-urls=http://{client}"),
                format!("--listen-peer-urls=http://{peer}"),
                format!("--initial-advertise-peer-urls=http://{peer}"),
                format!("--initial-cluster={}", members.join(",")),
                format!("--quota-backend-bytes={}", 8u64 << 30),
            ]);
        servers.push(Server::spawn(
            &mut command,
            &data_directory.join(format!("{name}.log")),
        )?);
    }
    let client_addresses: Vec<_> = addresses.iter().map(|[client, _]| *client).collect();
    let leader_address = wait_for_leader(&client_addresses, |address| {
        is_leader(executable_directory, address)
    })?;
    Ok(Cluster::from_servers(servers, leader_address, create_codec))
}

fn is_leader(executable_directory: &Path, address: SocketAddr) -> Result<bool> {
    let mut command = Command::new(executable_directory.join("etcdctl"));
    command.arg(format!("--endpoints=http://{address}")).args([
        "endpoint",
        "status",
        "--write-out=json",
    ]);
    let output: serde_json::Value = serde_json::from_str(&run_command(&mut command)?)?;
    let status = &output[0]["Status"];
    Ok(status["leader"].is_u64() && status["leader"] == status["header"]["member_id"])
}

// Frame types, flags and settings of RFC 9113.
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GO_AWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const END_STREAM: u8 = 1;
const ACKNOWLEDGE: u8 = 1;
const END_HEADERS: u8 = 4;
const FRAME_HEADER_BYTES: usize = 9;
const MAX_FRAME_BYTES: usize = 16_384;
const INITIAL_WINDOW_BYTES: usize = 65_535;
const RECEIVE_WINDOW_BYTES: usize = 1 << 30;

const REQUEST_HEADERS: [(&str, &str); 6] = [
    (":method", "POST"),
    (":scheme", "http"),
    (":path", "/etcdserverpb.KV/Put"),
    (":authority", "localhost"),
    ("content-type", "application/grpc"),
    ("te", "trailers"),
];

struct GrpcCodec {
    next_stream_id: u32,
    send_window_bytes: usize,
    unreported_received_bytes: usize,
    /// Streams with a response message. A failed call has only trailers.
    answered_stream_ids: HashSet<u32>,
    payload: Vec<u8>,
}

fn create_codec(output: &mut Vec<u8>) -> Box<dyn Codec> {
    output.extend_from_slice(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
    append_frame(output, SETTINGS, 0, 0, &[]);
    append_frame(
        output,
        WINDOW_UPDATE,
        0,
        0,
        &(RECEIVE_WINDOW_BYTES as u32).to_be_bytes(),
    );
    Box::new(GrpcCodec {
        next_stream_id: 1,
        send_window_bytes: INITIAL_WINDOW_BYTES,
        unreported_received_bytes: 0,
        answered_stream_ids: HashSet::new(),
        payload: Vec::new(),
    })
}

fn append_frame(output: &mut Vec<u8>, frame_type: u8, flags: u8, stream_id: u32, payload: &[u8]) {
    assert!(
        payload.len() <= MAX_FRAME_BYTES,
        "a put must fit one frame of {MAX_FRAME_BYTES} bytes"
    );
    output.put_uint(payload.len() as u64, 3);
    output.extend_from_slice(&[frame_type, flags]);
    output.put_u32(stream_id);
    output.extend_from_slice(payload);
}

/// The first request adds its headers to the HPACK dynamic table; later ones send only the indices.
fn append_headers(output: &mut Vec<u8>, is_first: bool) {
    const LITERAL_WITH_INDEXING: u8 = 0x40;
    const INDEXED: u8 = 0x80;
    const STATIC_TABLE_LENGTH: usize = 61;
    for (index, (name, value)) in REQUEST_HEADERS.iter().enumerate() {
        if is_first {
            output.push(LITERAL_WITH_INDEXING);
            for text in [name, value] {
                output.push(text.len() as u8);
                output.extend_from_slice(text.as_bytes());
            }
        } else {
            output.push(INDEXED | (STATIC_TABLE_LENGTH + REQUEST_HEADERS.len() - index) as u8);
        }
    }
}

fn append_protobuf_bytes(output: &mut Vec<u8>, field_number: u8, bytes: &[u8]) {
    output.push(field_number << 3 | 2);
    let mut length = bytes.len();
    while length >= 0x80 {
        output.push(length as u8 | 0x80);
        length >>= 7;
    }
    output.push(length as u8);
    output.extend_from_slice(bytes);
}

impl Codec for GrpcCodec {
    fn can_send(&self) -> bool {
        self.send_window_bytes >= MAX_FRAME_BYTES
    }

    fn encode_put(&mut self, key: &[u8], value: &[u8], _is_new: bool, output: &mut Vec<u8>) -> u64 {
        let stream_id = self.next_stream_id;
        self.next_stream_id += 2;
        self.payload.clear();
        append_headers(&mut self.payload, stream_id == 1);
        append_frame(output, HEADERS, END_HEADERS, stream_id, &self.payload);
        // A gRPC message starts with a compression flag and its length.
        self.payload.clear();
        self.payload.resize(5, 0);
        append_protobuf_bytes(&mut self.payload, 1, key);
        append_protobuf_bytes(&mut self.payload, 2, value);
        let length = self.payload.len() as u32 - 5;
        self.payload[1..5].copy_from_slice(&length.to_be_bytes());
        append_frame(output, DATA, END_STREAM, stream_id, &self.payload);
        self.send_window_bytes -= self.payload.len();
        stream_id.into()
    }

    fn decode_acknowledgement(
        &mut self,
        input: &mut BytesMut,
        output: &mut Vec<u8>,
    ) -> Result<Option<u64>> {
        while input.len() >= FRAME_HEADER_BYTES {
            let mut header = &input[..];
            let length = header.get_uint(3) as usize;
            let (frame_type, flags, stream_id) =
                (header.get_u8(), header.get_u8(), header.get_u32());
            let Some(mut payload) = header.get(..length) else {
                break;
            };
            let mut acknowledged_id = None;
            match frame_type {
                DATA => {
                    self.answered_stream_ids.insert(stream_id);
                    self.unreported_received_bytes += length;
                    if self.unreported_received_bytes > RECEIVE_WINDOW_BYTES / 2 {
                        let increment = std::mem::take(&mut self.unreported_received_bytes) as u32;
                        append_frame(output, WINDOW_UPDATE, 0, 0, &increment.to_be_bytes());
                    }
                }
                HEADERS if flags & END_STREAM != 0 => {
                    ensure!(
                        self.answered_stream_ids.remove(&stream_id),
                        "etcd failed the put on stream {stream_id}"
                    );
                    acknowledged_id = Some(stream_id.into());
                }
                SETTINGS if flags & ACKNOWLEDGE == 0 => {
                    append_frame(output, SETTINGS, ACKNOWLEDGE, 0, &[])
                }
                PING if flags & ACKNOWLEDGE == 0 => {
                    append_frame(output, PING, ACKNOWLEDGE, 0, payload)
                }
                WINDOW_UPDATE if stream_id == 0 => {
                    self.send_window_bytes += payload.get_u32() as usize
                }
                RESET_STREAM | GO_AWAY => {
                    bail!("etcd sent frame type {frame_type} on stream {stream_id}: {payload:?}")
                }
                _ => {}
            }
            input.advance(FRAME_HEADER_BYTES + length);
            if acknowledged_id.is_some() {
                return Ok(acknowledged_id);
            }
        }
        Ok(None)
    }
}
