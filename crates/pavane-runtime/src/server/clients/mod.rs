//! Client requests, typed and HTTP: their admission, and the delivery of their responses.

mod routes;

use std::time::Duration;

use bytes::Bytes;
use pavane_core::{Refusal, RefusalKind, RequestInfo, Slots, prefetch_value};

use self::routes::send_http_result;
use super::Server;
use super::http::{HttpError, JSON_CONTENT_TYPE};
use super::metrics::ProcedureMetrics;
use crate::config::Settings;
use crate::network::{Connection, ConnectionId, Connections, Protocol};
use crate::wire::{
    MAX_PAYLOAD_BYTES, MAX_REQUEST_BYTES, Packet, ProcedureId, WireError, decode_packet,
    encode_packet,
};

/// The parameter bytes of the requests in progress, past which requests are refused.
const MAX_PENDING_BYTES: usize = 256 << 20;
/// The share of `max_queue_bytes` at which a client's requests are no longer read. The rest is for
/// the responses to the requests in progress.
const PAUSE_DIVISOR: usize = 16;

/// Where and how a request is answered.
#[derive(Clone, Copy)]
enum ReplyFormat {
    Packet { id: u64 },
    Http { keep_alive: bool },
}

struct PendingRequest {
    connection: ConnectionId,
    format: ReplyFormat,
    procedure_index: usize,
    byte_count: usize,
    start_time: Duration,
}

pub(super) struct Procedure {
    pub info: RequestInfo,
    pub metrics: ProcedureMetrics,
    id: ProcedureId,
}

pub(super) struct Clients {
    /// In the order of `Node::list_requests`.
    pub procedures: Vec<Procedure>,
    /// Indexed by the token that the node returns with the response.
    pending: Slots<PendingRequest>,
    pending_bytes: usize,
    responses: Vec<(u64, Result<Bytes, Refusal>)>,
    /// Whether the connection that is being read has waited longer than `max_queue_delay`.
    pub is_shedding: bool,
    max_queue_bytes: usize,
}

impl Clients {
    pub fn new(requests: &[RequestInfo], settings: &Settings) -> Self {
        let create_procedure = |&info: &RequestInfo| Procedure {
            info,
            metrics: Default::default(),
            id: ProcedureId::new(info.name, (info.get_fingerprint)()),
        };
        Self {
            procedures: requests.iter().map(create_procedure).collect(),
            pending: Slots::default(),
            pending_bytes: 0,
            responses: Vec::new(),
            is_shedding: false,
            max_queue_bytes: settings.max_queue_bytes,
        }
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending.len()
    }

    /// Returns whether the next request of `connection` must wait: the client does not read its
    /// responses, or HTTP requires the earlier response to come first.
    pub fn should_pause(&self, connection: &Connection) -> bool {
        let is_backlogged =
            connection.channel.get_queued_bytes() > self.max_queue_bytes / PAUSE_DIVISOR;
        match connection.protocol {
            Protocol::Client => is_backlogged,
            Protocol::Http { .. } => is_backlogged || connection.pending_count > 0,
            _ => false,
        }
    }

    fn describe_procedures(&self) -> String {
        let names: Vec<_> = self
            .procedures
            .iter()
            .map(|procedure| procedure.info.name)
            .collect();
        format!("this node serves [{}]", names.join(", "))
    }

    fn find_procedure(&self, id: ProcedureId) -> Result<usize, Refusal> {
        self.procedures
            .iter()
            .position(|procedure| procedure.id == id)
            .ok_or_else(|| {
                let message = match self
                    .procedures
                    .iter()
                    .find(|procedure| procedure.id.name_hash == id.name_hash)
                {
                    Some(procedure) => format!(
                        "the client has another version of the types of `{}`",
                        procedure.info.name
                    ),
                    None => format!("unknown procedure; {}", self.describe_procedures()),
                };
                Refusal::new(RefusalKind::Invalid, message)
            })
    }

    /// Queues a response until [`Self::send_responses`], and starts to load its request meanwhile.
    pub fn queue_response(&mut self, token: u64, result: Result<Bytes, Refusal>) {
        self.pending.prefetch_slot(token as usize);
        self.responses.push((token, result));
    }

    pub fn send_responses(&mut self, connections: &mut Connections, now: Duration) {
        let mut responses = std::mem::take(&mut self.responses);
        for (token, result) in responses.drain(..) {
            self.complete_request(connections, token, result, now);
        }
        self.responses = responses;
    }

    fn complete_request(
        &mut self,
        connections: &mut Connections,
        token: u64,
        result: Result<Bytes, Refusal>,
        now: Duration,
    ) {
        let request = self.pending.remove(token as usize);
        self.pending_bytes -= request.byte_count;
        let procedure = &mut self.procedures[request.procedure_index];
        procedure
            .metrics
            .durations
            .record_duration(now - request.start_time);
        let Some(connection) = connections.find_connection(request.connection) else {
            return;
        };
        connection.pending_count -= 1;
        if connection.protocol == Protocol::Closing {
            return;
        }
        let create_refusal = |cause: &str| {
            Refusal::new(
                RefusalKind::Unknown,
                format!("the response was dropped: {cause}"),
            )
        };
        let result = match result {
            Ok(_) if connection.channel.get_queued_bytes() > self.max_queue_bytes => {
                Err(create_refusal("earlier responses exceed `max_queue_bytes`"))
            }
            Ok(payload) if payload.len() > MAX_PAYLOAD_BYTES => {
                Err(create_refusal("it exceeds 256 MiB"))
            }
            result => result,
        };
        procedure.send_result(connections, request.connection, request.format, result);
    }

    pub fn refuse_pending_requests(&mut self, connections: &mut Connections, now: Duration) {
        for token in self
            .pending
            .iter()
            .map(|(token, _)| token as u64)
            .collect::<Vec<_>>()
        {
            let refusal = Refusal::new(
                RefusalKind::Unknown,
                "the node stopped before the request ended",
            );
            self.complete_request(connections, token, Err(refusal), now);
        }
    }
}

impl Procedure {
    fn send_result(
        &mut self,
        connections: &mut Connections,
        connection: ConnectionId,
        format: ReplyFormat,
        result: Result<Bytes, Refusal>,
    ) {
        self.metrics
            .record_outcome(result.as_ref().err().map(|refusal| refusal.kind));
        match format {
            ReplyFormat::Packet { id } => send_packet_result(connections, connection, id, result),
            ReplyFormat::Http { keep_alive } => {
                let json = result.map_err(HttpError::from).and_then(|payload| {
                    (self.info.format_json_response)(&payload).map_err(|error| {
                        let message = format!(
                            "the result of `{}` has no JSON form: {error}",
                            self.info.name
                        );
                        HttpError(500, Refusal::new(RefusalKind::Unknown, message))
                    })
                });
                send_http_result(
                    connections,
                    connection,
                    json.map(|json| (JSON_CONTENT_TYPE, json)),
                    keep_alive,
                );
            }
        }
    }
}

fn send_packet_result(
    connections: &mut Connections,
    connection: ConnectionId,
    id: u64,
    result: Result<Bytes, Refusal>,
) {
    let Some(channel) = connections.prepare_output(connection) else {
        return;
    };
    match result {
        Ok(payload) => encode_packet(channel.get_output(), &Packet::Response { id }, &payload),
        Err(refusal) => encode_packet(channel.get_output(), &Packet::Refusal { id, refusal }, &[]),
    }
    // The responses to many connections interleave, so the processor detects no sequential access.
    prefetch_value(channel.get_output().spare_capacity_mut());
}

impl Server {
    fn start_request(
        &mut self,
        connection: ConnectionId,
        format: ReplyFormat,
        procedure_index: usize,
        payload: &[u8],
    ) {
        let clients = &mut self.clients;
        let (pending_count, byte_count) = (clients.pending.len(), payload.len());
        let refusal = if byte_count > MAX_REQUEST_BYTES {
            Refusal::new(
                RefusalKind::Invalid,
                format!(
                    "request length {byte_count} exceeds the limit of {MAX_REQUEST_BYTES} bytes"
                ),
            )
        } else if self.stop_time.is_some() {
            Refusal::new(RefusalKind::Unavailable, "the node is stopping")
        } else if clients.is_shedding {
            Refusal::new(
                RefusalKind::Overloaded,
                "requests arrive faster than this node can start them",
            )
        } else if pending_count >= self.settings.max_pending_requests
            || clients.pending_bytes >= MAX_PENDING_BYTES
        {
            Refusal::new(
                RefusalKind::Overloaded,
                format!(
                    "{pending_count} requests of {} bytes are in progress",
                    clients.pending_bytes
                ),
            )
        } else {
            let token = clients.pending.insert(PendingRequest {
                connection,
                format,
                procedure_index,
                byte_count,
                start_time: self.now,
            });
            clients.pending_bytes += byte_count;
            if let Some(connection) = self.connections.find_connection(connection) {
                connection.pending_count += 1;
            }
            return self
                .node
                .handle_request(token as u64, procedure_index, payload);
        };
        clients.procedures[procedure_index].send_result(
            &mut self.connections,
            connection,
            format,
            Err(refusal),
        );
    }

    /// Handles the complete packets in `input`, and returns their length.
    pub(super) fn handle_client_input(
        &mut self,
        connection: ConnectionId,
        input: &[u8],
    ) -> Result<usize, WireError> {
        let mut rest = input;
        while let Some((packet, payload)) = decode_packet(&mut rest, MAX_REQUEST_BYTES)? {
            match packet {
                Packet::Request { id, procedure } => match self.clients.find_procedure(procedure) {
                    Ok(index) => {
                        self.start_request(connection, ReplyFormat::Packet { id }, index, payload)
                    }
                    Err(refusal) => {
                        send_packet_result(&mut self.connections, connection, id, Err(refusal))
                    }
                },
                Packet::Admin { id } => {
                    let result =
                        parse_json(payload).and_then(|request| self.handle_admin_request(request));
                    send_packet_result(
                        &mut self.connections,
                        connection,
                        id,
                        result.map(Bytes::from),
                    );
                }
                _ => return Err(WireError::Unexpected),
            }
        }
        Ok(input.len() - rest.len())
    }
}

fn parse_json<T: serde::de::DeserializeOwned>(json: &[u8]) -> Result<T, Refusal> {
    serde_json::from_slice(json)
        .map_err(|error| Refusal::new(RefusalKind::Invalid, format!("invalid JSON: {error}")))
}
