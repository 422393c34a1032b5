//! Ends running requests, and queues their responses for their connections.

use std::time::Duration;

use bytes::Bytes;
use pavane_core::{PrefetchBatch, Refusal, RefusalKind, ResponseBatch, TRACED_TOKEN_BIT};

use super::converter::{self, Conversion};
use super::routes::format_result;
use super::{
    Clients, ReplyFormat, Response, RunningRequest, create_output_refusal, find_server_timing,
};
use crate::admission::{Ticket, compute_cost};
use crate::network::Connections;
use crate::wire::{MAX_PAYLOAD_BYTES, RESPONSE_HEADER_BYTES, encode_response};

/// Ended requests that count alike: of one procedure and client, and started in one turn.
struct Completions {
    kind: (Ticket, Duration, usize),
    count: u64,
    cost: u64,
}

impl Completions {
    #[inline]
    fn new(request: &RunningRequest) -> Self {
        Self {
            kind: (request.ticket, request.start_time, request.procedure_index),
            count: 1,
            cost: compute_cost(request.byte_count),
        }
    }
}

/// Returns the slot of `token` in [`Clients::pending`].
#[inline]
fn get_slot(token: u64) -> usize {
    (token & !TRACED_TOKEN_BIT) as usize
}

impl Clients {
    /// Starts to load the ends of the outputs to which `responses` are appended. The responses to many
    /// connections interleave, so the processor detects no sequential access.
    #[inline]
    fn prefetch_outputs<'a>(
        &self,
        connections: &mut Connections,
        responses: impl Iterator<Item = (u64, &'a [u8])>,
    ) {
        let mut batch = PrefetchBatch::default();
        for (token, payload) in responses {
            let id = self.pending[get_slot(token)].destination.connection;
            if let Some(connection) = connections.find_connection(id) {
                let end = connection.channel.get_output().as_ptr_range().end;
                batch.add_range(end, RESPONSE_HEADER_BYTES + payload.len());
            }
        }
        batch.start_loads();
    }

    /// Queues a response until [`Self::send_responses`], and starts to load its request meanwhile.
    pub fn queue_response(&mut self, token: u64, result: Result<Bytes, Refusal>) {
        self.pending.prefetch_slot(get_slot(token));
        let result = result.map(|payload| (payload, self.watermark));
        self.responses.push((token, result));
    }

    pub fn send_responses(&mut self, connections: &mut Connections, now: Duration) {
        if self.responses.is_empty() {
            return;
        }
        let mut responses = std::mem::take(&mut self.responses);
        let payloads = (responses.iter())
            .filter_map(|(token, result)| Some((*token, &result.as_ref().ok()?.0[..])));
        self.prefetch_outputs(connections, payloads);
        for (token, result) in &responses {
            self.complete_request(
                connections,
                *token,
                result.as_ref().map_err(Refusal::clone),
                now,
            );
        }
        // Dropping a payload is an atomic operation, which would wait for each copy to reach the cache.
        responses.clear();
        self.responses = responses;
    }

    /// Sends the queued responses, and then those of `batch`.
    pub fn send_batch(
        &mut self,
        connections: &mut Connections,
        batch: &ResponseBatch,
        now: Duration,
    ) {
        (self.pending).prefetch_slots(batch.iter_responses().map(|(token, _)| get_slot(token)));
        self.send_responses(connections, now);
        self.prefetch_outputs(connections, batch.iter_responses());
        let mut completions = None::<Completions>;
        for (token, payload) in batch.iter_responses() {
            let request = &self.pending[get_slot(token)];
            if let ReplyFormat::Packet { id } = request.destination.format
                && token & TRACED_TOKEN_BIT == 0
                && let Some(output) = connections.begin_response(
                    request.destination.connection,
                    (payload.len(), self.max_queue_bytes),
                    self.watermark,
                )
            {
                encode_response(output, id, payload);
                self.procedures[request.procedure_index]
                    .metrics
                    .record_outcome(None);
                self.pending_bytes -= request.byte_count;
                let completion = Completions::new(request);
                self.pending.drop_value(get_slot(token));
                match &mut completions {
                    Some(same) if same.kind == completion.kind => {
                        (same.count, same.cost) = (same.count + 1, same.cost + completion.cost);
                    }
                    _ => (completions.replace(completion).into_iter()).for_each(|earlier| {
                        self.record_completions(connections, earlier, true, now)
                    }),
                }
            } else {
                let response = (Bytes::copy_from_slice(payload), self.watermark);
                self.complete_request(connections, token, Ok(&response), now);
            }
        }
        (completions.into_iter())
            .for_each(|last| self.record_completions(connections, last, true, now));
    }

    fn record_completions(
        &mut self,
        connections: &mut Connections,
        completions: Completions,
        is_ok: bool,
        now: Duration,
    ) {
        let (ticket, start_time, procedure_index) = completions.kind;
        let latency = now - start_time;
        connections
            .response_timing
            .record_responses(latency, completions.count);
        (self.admission).complete_requests(ticket, completions.cost, is_ok.then_some(latency));
        let durations = &mut self.procedures[procedure_index].metrics.durations;
        durations.record_durations(latency, completions.count);
    }

    pub(super) fn complete_request(
        &mut self,
        connections: &mut Connections,
        token: u64,
        result: Result<&Response, Refusal>,
        now: Duration,
    ) {
        let request = self.pending.remove(get_slot(token));
        if token & TRACED_TOKEN_BIT != 0 {
            self.end_trace(connections, token, &request);
        }
        self.pending_bytes -= request.byte_count;
        self.record_completions(connections, Completions::new(&request), result.is_ok(), now);
        let procedure = &mut self.procedures[request.procedure_index];
        let connection = connections.find_connection(request.destination.connection);
        let queued_bytes = connection.map_or(0, |connection| connection.channel.get_queued_bytes());
        let create_refusal = |cause: &str| {
            Refusal::new(
                RefusalKind::Unknown,
                format!("the response was dropped: {cause}"),
            )
        };
        let result = match result {
            Ok(_) if queued_bytes > self.max_queue_bytes => {
                Err(create_refusal("earlier responses exceed `max_queue_bytes`"))
            }
            Ok((payload, _)) if payload.len() > MAX_PAYLOAD_BYTES => {
                Err(create_refusal("it exceeds 256 MiB"))
            }
            Ok((payload, watermark))
                if payload.len() >= converter::MIN_INPUT_BYTES
                    && matches!(request.destination.format, ReplyFormat::Http) =>
            {
                let conversion = Conversion {
                    connection: request.destination.connection,
                    procedure_index: request.procedure_index,
                    is_request: false,
                    input_bytes: payload.len(),
                    watermark: *watermark,
                };
                let (info, payload) = (procedure.info, payload.clone());
                match self
                    .converter
                    .queue_conversion(conversion, move || format_result(&info, &payload))
                {
                    Ok(()) => return,
                    Err(refusal) => Err(refusal),
                }
            }
            Ok((payload, _))
                if !connections.reserve_output(request.destination.connection, payload.len()) =>
            {
                Err(create_output_refusal())
            }
            result => result,
        };
        procedure.send_result(connections, request.destination, result);
    }

    #[cold]
    fn end_trace(&mut self, connections: &mut Connections, token: u64, request: &RunningRequest) {
        let now = self.start_time.elapsed();
        if let Some(trace) = self.stages.end_trace(token, request.procedure_index, now)
            && let Some(text) = find_server_timing(connections, request.destination)
        {
            *text = trace.format_header(now);
        }
    }
}
