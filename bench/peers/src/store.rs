//! The requests of Pavane's systems: `commit` of the metadata store, and `write` of the logs' registers.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use anyhow::{Result, ensure};
use bytes::{Buf, BytesMut};
use metastore::{CommitResponse, Write, commit};
use pavane::runtime::client::codec;
use pavane::{Refusal, RefusalKind};
use replicated_log::register::write;

use crate::driver::{Codec, CodecFactory};

/// The puts of new clients that the store has refused as possible retries of forgotten ones.
pub static REFUSED_CLIENT_COUNT: AtomicU64 = AtomicU64::new(0);

/// The ids of the store's puts.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Identity {
    /// One client for each connection.
    Connection,
    /// A new client for each put, with the time as its request id.
    Timestamp,
    /// A new client for each put, with the request id 1.
    Counter,
}

impl Identity {
    pub fn get_codec_factory(self) -> CodecFactory {
        match self {
            Self::Connection => |output| create_commit_codec(Self::Connection, output),
            Self::Timestamp => |output| create_commit_codec(Self::Timestamp, output),
            Self::Counter => |output| create_commit_codec(Self::Counter, output),
        }
    }
}

/// Consumes `input` up to the next response, and returns its id and result.
fn decode_response<T: pavane::Data>(
    input: &mut BytesMut,
) -> Result<Option<(u64, Result<T, Refusal>)>> {
    let mut remainder = &input[..];
    let response = match codec::decode_response(&mut remainder)? {
        Some(codec::Response {
            id,
            result: Ok(bytes),
        }) => Some((id, Ok(pavane::decode(bytes)?))),
        Some(codec::Response {
            id,
            result: Err(refusal),
        }) => Some((id, Err(refusal))),
        None => None,
    };
    input.advance(input.len() - remainder.len());
    Ok(response)
}

struct CommitCodec {
    identity: Identity,
    /// Reused for each put.
    request: commit::Request,
    request_count: u64,
}

fn draw_client_id() -> metastore::ClientId {
    format!("{:016x}", rand::random::<u64>()).into()
}

fn create_commit_codec(identity: Identity, output: &mut Vec<u8>) -> Box<dyn Codec> {
    codec::encode_hello(output, None);
    let request = commit::Request {
        client_id: draw_client_id(),
        request_id: 0,
        conditions: Vec::new(),
        writes: Vec::new(),
    };
    Box::new(CommitCodec {
        identity,
        request,
        request_count: 0,
    })
}

impl Codec for CommitCodec {
    fn encode_put(&mut self, key: &[u8], value: &[u8], _is_new: bool, output: &mut Vec<u8>) -> u64 {
        self.request_count += 1;
        let request = &mut self.request;
        request.request_id = match self.identity {
            Identity::Connection => self.request_count,
            Identity::Timestamp => SystemTime::UNIX_EPOCH
                .elapsed()
                .unwrap_or_default()
                .as_micros() as u64,
            Identity::Counter => 1,
        };
        if self.identity != Identity::Connection {
            request.client_id = draw_client_id();
        }
        request.writes.clear();
        request.writes.push(Write {
            key: key.into(),
            value: Some(value.into()),
        });
        codec::encode_request(output, self.request_count, request);
        self.request_count
    }

    fn decode_acknowledgement(
        &mut self,
        input: &mut BytesMut,
        _output: &mut Vec<u8>,
    ) -> Result<Option<u64>> {
        let Some((id, result)) = decode_response::<CommitResponse>(input)? else {
            return Ok(None);
        };
        match result {
            Err(refusal)
                if refusal.kind == RefusalKind::Expired && self.identity == Identity::Counter =>
            {
                REFUSED_CLIENT_COUNT.fetch_add(1, Ordering::Relaxed);
            }
            result => ensure!(
                result? != CommitResponse::Conflict,
                "request {id} has no condition, but conflicted"
            ),
        }
        Ok(Some(id))
    }
}

struct WriteCodec {
    request_count: u64,
}

pub fn create_write_codec(output: &mut Vec<u8>) -> Box<dyn Codec> {
    codec::encode_hello(output, None);
    Box::new(WriteCodec { request_count: 0 })
}

impl Codec for WriteCodec {
    fn encode_put(&mut self, key: &[u8], value: &[u8], _is_new: bool, output: &mut Vec<u8>) -> u64 {
        self.request_count += 1;
        // A register's key is a number, and its value is text.
        let key = BuildHasherDefault::<DefaultHasher>::new().hash_one(key) as u32;
        codec::encode_request_with::<write::Request>(output, self.request_count, |output| {
            pavane::encode_into(&(key, value.len() as u32), output);
            output.extend(value.iter().map(|byte| byte & 0x7F));
        });
        self.request_count
    }

    fn decode_acknowledgement(
        &mut self,
        input: &mut BytesMut,
        _output: &mut Vec<u8>,
    ) -> Result<Option<u64>> {
        let response = decode_response::<()>(input)?;
        Ok(response
            .map(|(id, result)| result.map(|()| id))
            .transpose()?)
    }
}
