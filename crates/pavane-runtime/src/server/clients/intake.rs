//! Takes the requests of a connection's input, and starts, queues or refuses them as admission decides.

use std::time::Duration;

use pavane_core::{Refusal, RefusalKind, TRACED_TOKEN_BIT};

use super::{
    Clients, Destination, ReplyFormat, RunningRequest, find_server_timing, parse_json,
    send_packet_result,
};
use crate::admission::{ClientIdentity, Decision, Request, Ticket, compute_cost};
use crate::network::{Connection, ConnectionId};
use crate::server::Server;
use crate::server::input::READ_BUDGET;
use crate::wire::{
    MAX_REQUEST_BYTES, Packet, TIMEOUT_VERSION, WireError, create_shed_refusal, decode_packet,
    encode_packet, split_request,
};

/// The parameter bytes of the requests in progress, past which requests are refused.
const MAX_PENDING_BYTES: usize = 256 << 20;
/// While queued requests start, the clock is read after this many bytes of parameters, to which each
/// request adds `REQUEST_OVERHEAD_BYTES`.
const BYTES_PER_CLOCK_READ: usize = 32 << 10;
const REQUEST_OVERHEAD_BYTES: usize = 1 << 10;

/// Consecutive requests of one connection with one timeout.
struct RequestBatch {
    connection: ConnectionId,
    client_index: usize,
    timeout: Duration,
    /// The cost that may start at once, and that has.
    credit: u64,
    started_cost: u64,
}

impl Clients {
    /// Assigns `connection` to the client with `name_hash`, or to its host.
    pub fn identify_client(&mut self, connection: &mut Connection, name_hash: Option<u64>) {
        let previous = (connection.client_index).map(|index| self.admission.get_identity(index));
        let identity = match (name_hash, previous) {
            (Some(hash), _) => ClientIdentity::Name(hash),
            (None, Some(host @ ClientIdentity::Host(_))) => host,
            (None, _) => ClientIdentity::Host(connection.channel.get_socket().get_peer_host()),
        };
        if previous != Some(identity) {
            let index = self.admission.add_connection(identity);
            if let Some(index) = connection.client_index.replace(index) {
                self.admission.remove_connection(index);
            }
        }
    }
}

impl Server {
    fn begin_batch(&mut self, id: ConnectionId) -> Option<RequestBatch> {
        (self.clients.lateness).report_lateness(&mut self.connections, id);
        let connection = self.connections.find_connection(id)?;
        let client_index = connection.client_index?;
        connection.is_light = self.clients.admission.is_light(client_index);
        let credit = self.clients.admission.get_credit(client_index);
        Some(RequestBatch {
            connection: id,
            client_index,
            timeout: connection.timeout,
            credit: if self.clients.has_time { credit } else { 0 },
            started_cost: 0,
        })
    }

    /// Reports the requests that have started to admission, which must precede their responses.
    fn record_starts(&mut self, batch: &mut RequestBatch) {
        if batch.started_cost > 0 {
            self.clients.lateness.has_request = true;
            let cost = std::mem::take(&mut batch.started_cost);
            (self.clients.admission).start_requests(batch.client_index, cost, batch.timeout);
            batch.credit = batch.credit.saturating_sub(cost);
        }
    }

    /// Starts, queues or refuses a request.
    #[inline]
    fn receive_request(
        &mut self,
        batch: &mut RequestBatch,
        format: ReplyFormat,
        procedure_index: usize,
        payload: &[u8],
    ) {
        let Some(connection) = self.connections.find_connection(batch.connection) else {
            return;
        };
        connection.pending_count += 1;
        connection.has_new_request = true;
        let destination = Destination {
            connection: batch.connection,
            format,
        };
        let request = Request {
            destination,
            procedure_index,
            arrival_time: self.clients.arrival_time,
            timeout: batch.timeout,
            is_pipelined: !matches!(format, ReplyFormat::Http),
        };
        let admission = &mut self.clients.admission;
        if batch.started_cost < batch.credit {
            let ticket = admission.get_ticket(batch.client_index);
            if self.start_request(&request, ticket, payload) {
                batch.started_cost += compute_cost(payload.len());
            }
            return;
        }
        if let Some(decision) = admission.queue_request(batch.client_index, request, payload) {
            self.apply_decision(request, decision, payload);
        }
    }

    pub(super) fn receive_http_request(
        &mut self,
        id: ConnectionId,
        procedure_index: usize,
        payload: &[u8],
    ) {
        if let Some(mut batch) = self.begin_batch(id) {
            self.receive_request(&mut batch, ReplyFormat::Http, procedure_index, payload);
            self.record_starts(&mut batch);
        }
    }

    fn apply_decision(
        &mut self,
        request: Request<Destination>,
        decision: Decision,
        payload: &[u8],
    ) {
        let (destination, procedure_index) = (request.destination, request.procedure_index);
        let connection = self.connections.find_connection(destination.connection);
        let wire_version = connection.map(|connection| connection.wire_version);
        if let Decision::Start(ticket) = decision {
            let is_open = wire_version.is_some();
            if is_open && self.start_request(&request, ticket, payload) {
                return;
            }
            (self.clients.admission).complete_requests(ticket, compute_cost(payload.len()), None);
            if is_open {
                return;
            }
        }
        let (procedure, connections) = (
            &mut self.clients.procedures[procedure_index],
            &mut self.connections,
        );
        match destination.format {
            ReplyFormat::Packet { id } if wire_version.flatten() >= Some(TIMEOUT_VERSION) => {
                let kind = Some(RefusalKind::Overloaded);
                if procedure.end_request(connections, destination.connection, kind)
                    && let Some(channel) = connections.prepare_output(destination.connection)
                {
                    encode_packet(channel.get_output(), &Packet::Shed { id }, &[]);
                }
            }
            _ => procedure.send_result(connections, destination, Err(create_shed_refusal())),
        }
    }

    /// Starts or refuses queued requests until `deadline`.
    pub(in crate::server) fn start_queued_requests(
        &mut self,
        deadline: Duration,
        payload: &mut Vec<u8>,
    ) {
        (self.clients.is_saturated, self.clients.lateness.has_request) = (false, true);
        let mut unclocked_bytes = 0;
        while let Some((request, decision)) = self.clients.admission.take_request(payload) {
            unclocked_bytes += REQUEST_OVERHEAD_BYTES;
            if decision != Decision::Refuse {
                unclocked_bytes += payload.len();
                (self.metrics.queue_durations).record_duration(self.now - request.arrival_time);
            }
            self.apply_decision(request, decision, payload);
            // A response would resume a connection whose queue was full, but all of its requests may wait.
            let id = request.destination.connection;
            if (self.connections.find_connection(id)).is_some_and(|connection| {
                connection.is_paused && !self.clients.should_pause(connection)
            }) {
                self.connections.queue_read(id);
            }
            if unclocked_bytes >= BYTES_PER_CLOCK_READ {
                unclocked_bytes = 0;
                self.dispatch_outputs();
                if self.start_time.elapsed() > deadline {
                    self.clients.is_saturated = self.clients.admission.get_queued_count() > 0;
                    break;
                }
            }
        }
    }

    /// Passes an admitted request to the node, or refuses it and returns false.
    #[inline]
    fn start_request(
        &mut self,
        request: &Request<Destination>,
        ticket: Ticket,
        payload: &[u8],
    ) -> bool {
        let (destination, procedure_index) = (request.destination, request.procedure_index);
        let clients = &mut self.clients;
        let (pending_count, byte_count) = (clients.pending.len(), payload.len());
        let refusal = if byte_count > MAX_REQUEST_BYTES {
            Refusal::new(
                RefusalKind::Invalid,
                format!(
                    "request length {byte_count} exceeds the limit of {MAX_REQUEST_BYTES} bytes"
                ),
            )
        } else if (self.stop_time.is_some() || self.deployment.request_pause_deadline.is_some())
            // A completion only ends existing work.
            && self.node.list_requests()[procedure_index].name != pavane_core::host_call::COMPLETION_REQUEST_NAME
        {
            Refusal::new(RefusalKind::Unavailable, "the node is stopping")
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
            let mut token = clients.pending.insert(RunningRequest {
                destination,
                procedure_index,
                byte_count,
                start_time: self.now,
                ticket,
            }) as u64;
            let is_sample = clients.stages.draw_sample();
            if is_sample || find_server_timing(&mut self.connections, destination).is_some() {
                let now = self.start_time.elapsed();
                token |= TRACED_TOKEN_BIT;
                (clients.stages).begin_trace(token, is_sample, now - request.arrival_time, now);
            }
            clients.pending_bytes += byte_count;
            self.node.handle_request(token, procedure_index, payload);
            return true;
        };
        let procedure = &mut clients.procedures[procedure_index];
        procedure.send_result(&mut self.connections, destination, Err(refusal));
        false
    }

    /// Handles the complete packets in `input`, and returns their length.
    pub(in crate::server) fn handle_client_input(
        &mut self,
        connection: ConnectionId,
        input: &[u8],
    ) -> Result<usize, WireError> {
        let Some(mut batch) = self.begin_batch(connection) else {
            return Ok(0);
        };
        let mut rest = input;
        let result = self.handle_client_packets(&mut batch, &mut rest);
        self.record_starts(&mut batch);
        result.map(|()| input.len() - rest.len())
    }

    fn handle_client_packets(
        &mut self,
        batch: &mut RequestBatch,
        input: &mut &[u8],
    ) -> Result<(), WireError> {
        let connection = batch.connection;
        let (admission_result, mut has_request) =
            (self.connections.admit_client(connection), false);
        loop {
            if let Some((id, procedure, payload)) = split_request(input) {
                has_request = true;
                let result = match &admission_result {
                    Ok(()) => self.clients.find_procedure(procedure),
                    Err(refusal) => Err(refusal.clone()),
                };
                match result {
                    Ok(index) => {
                        self.receive_request(batch, ReplyFormat::Packet { id }, index, payload)
                    }
                    Err(refusal) => {
                        send_packet_result(&mut self.connections, connection, id, Err(refusal))
                    }
                }
                continue;
            }
            let Some((packet, payload)) = decode_packet(input, MAX_REQUEST_BYTES)? else {
                break;
            };
            self.record_starts(batch);
            match packet {
                Packet::Timeout { timeout_ms } => {
                    batch.timeout = Duration::from_millis(timeout_ms.into());
                    if let Some(connection) = self.connections.find_connection(connection) {
                        connection.timeout = batch.timeout;
                    }
                }
                Packet::Backup { id } => self.handle_backup_request(connection, id, payload),
                Packet::Admin { id } => {
                    let result =
                        parse_json(payload).and_then(|request| self.handle_admin_request(request));
                    send_packet_result(
                        &mut self.connections,
                        connection,
                        id,
                        (result
                            .map(|json| (json.into(), self.clients.watermark))
                            .as_ref())
                        .map_err(Refusal::clone),
                    );
                    // A status examines every frame, and one read can hold thousands of these requests.
                    if !input.is_empty()
                        && self.start_time.elapsed() > self.now + READ_BUDGET
                        && let Some(connection) = self.connections.find_connection(connection)
                    {
                        (connection.has_deferred_input, connection.has_new_request) = (true, true);
                        break;
                    }
                }
                _ => return Err(WireError::Unexpected),
            }
        }
        if has_request && admission_result.is_err() {
            self.connections.finish_connection(connection, false);
        }
        Ok(())
    }
}
