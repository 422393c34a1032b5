//! The task that moves a client's requests and responses over its stream.

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use pavane_core::{Refusal, RefusalKind, Watermark};
use slab::Slab;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, oneshot};

use super::{ClientError, Stream, codec};
use crate::wire::{MAX_FIELD_BYTES, MAX_REQUEST_BYTES};

/// Requests are refused while this many bytes wait for a node that does not read.
const MAX_QUEUED_BYTES: usize = 256 << 20;
const READ_BYTES: usize = 16 << 10;
pub(super) const WRITE_BYTES: usize = 32 << 10;

pub(super) type ResponseResult = Result<(Vec<u8>, Watermark), ClientError>;
pub(super) type ResponseReceiver = oneshot::Receiver<ResponseResult>;

#[derive(Default)]
pub(super) struct Shared {
    state: Mutex<State>,
    output_ready: Notify,
}

#[derive(Default)]
struct State {
    output: Vec<u8>,
    /// Indexed by request id. The node answers each request once, so ids can be reused.
    pending: Slab<oneshot::Sender<ResponseResult>>,
    close_reason: Option<String>,
    session: codec::Session,
    upload: Option<Transfer>,
    download: Option<Transfer>,
}

/// The progress of a response that has partly arrived, or of requests that were partly sent.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    /// The time of its first bytes.
    pub start_time: Instant,
    /// The time of its latest bytes.
    pub progress_time: Instant,
    /// The bytes so far.
    pub byte_count: usize,
}

impl Transfer {
    fn from_progress(previous: Option<Self>, byte_count: usize) -> Self {
        let progress_time = Instant::now();
        Self {
            start_time: previous.map_or(progress_time, |previous| previous.start_time),
            progress_time,
            byte_count,
        }
    }
}

struct CloseGuard(Arc<Shared>);

impl CloseGuard {
    /// Fails the pending requests and all later ones, with the first `reason` of any call.
    fn close_connection(&self, reason: &str) {
        let state = &mut *self.0.state.lock().unwrap_or_else(PoisonError::into_inner);
        let reason = state.close_reason.get_or_insert_with(|| reason.to_owned());
        for sender in state.pending.drain() {
            _ = sender.send(Err(ClientError::Disconnected(reason.clone())));
        }
    }
}

impl Drop for CloseGuard {
    fn drop(&mut self) {
        self.close_connection("the tokio runtime stopped");
    }
}

impl Shared {
    pub fn new(wire_version: u8) -> Self {
        let shared = Self::default();
        shared.lock_state().session.wire_version = wire_version;
        shared
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state
            .lock()
            .expect("the encoding of a request does not panic")
    }

    pub fn is_closed(&self) -> bool {
        self.lock_state().close_reason.is_some()
    }

    pub fn get_watermark(&self) -> Watermark {
        self.lock_state().session.watermark
    }

    pub fn get_lateness_ms(&self) -> u32 {
        self.lock_state().session.lateness_ms
    }

    pub fn get_transfer(&self) -> Option<Transfer> {
        let state = self.lock_state();
        state.download.or(state.upload)
    }

    /// Queues the packet that `encode` appends for the given id.
    pub fn queue_request(
        &self,
        timeout: Duration,
        encode: impl FnOnce(&mut Vec<u8>, u64) -> io::Result<()>,
    ) -> ResponseReceiver {
        let (sender, receiver) = oneshot::channel();
        let state = &mut *self.lock_state();
        let (queued_bytes, session) = (state.output.len(), state.session);
        state.session.set_timeout(&mut state.output, timeout);
        let start = state.output.len();
        let result = encode(&mut state.output, state.pending.vacant_key() as u64);
        let length = state.output.len() - start;
        let refusal = if let Some(reason) = &state.close_reason {
            Refusal::new(
                RefusalKind::Unavailable,
                format!("the connection is closed: {reason}"),
            )
        } else if let Err(error) = result {
            Refusal::new(
                RefusalKind::Invalid,
                format!("the request has no encoding: {error}"),
            )
        } else if length > MAX_REQUEST_BYTES + MAX_FIELD_BYTES {
            Refusal::new(
                RefusalKind::Invalid,
                format!("request length {length} exceeds the limit of {MAX_REQUEST_BYTES} bytes"),
            )
        } else if start > MAX_QUEUED_BYTES {
            Refusal::new(
                RefusalKind::Overloaded,
                format!("{start} bytes of requests wait to be sent"),
            )
        } else {
            state.pending.insert(sender);
            if queued_bytes == 0 {
                self.output_ready.notify_one();
            }
            return receiver;
        };
        state.output.truncate(queued_bytes);
        state.session = session;
        _ = sender.send(Err(ClientError::Refused(refusal)));
        receiver
    }

    /// The connection is closed once the result ends or is dropped, even before its first poll.
    pub fn drive_stream(self: Arc<Self>, stream: Box<dyn Stream>) -> impl Future<Output = ()> {
        let guard = CloseGuard(self);
        async move {
            let (shared, (reader, writer)) = (&guard.0, tokio::io::split(stream));
            let Err(error) = tokio::select! {
                biased;
                result = shared.read_responses(reader) => result,
                result = shared.write_requests(writer) => result,
            };
            guard.close_connection(&error.to_string());
        }
    }

    async fn write_requests(&self, mut writer: impl AsyncWrite + Unpin) -> io::Result<Infallible> {
        let mut buffer = Vec::new();
        loop {
            self.output_ready.notified().await;
            // Lets the other runnable tasks add their requests to this write.
            tokio::task::yield_now().await;
            std::mem::swap(&mut buffer, &mut self.lock_state().output);
            for (index, chunk) in buffer.chunks(WRITE_BYTES).enumerate() {
                if index > 0 {
                    let upload = &mut self.lock_state().upload;
                    *upload = Some(Transfer::from_progress(*upload, index * WRITE_BYTES));
                }
                writer.write_all(chunk).await?;
            }
            writer.flush().await?;
            self.lock_state().upload = None;
            buffer.clear();
        }
    }

    async fn read_responses(&self, mut reader: impl AsyncRead + Unpin) -> io::Result<Infallible> {
        let mut buffer = Vec::new();
        loop {
            buffer.reserve(READ_BYTES);
            if reader.read_buf(&mut buffer).await? == 0 {
                return Err(io::Error::other("the node closed the connection"));
            }
            let mut input = &buffer[..];
            let mut state = self.lock_state();
            while let Some(codec::Response { id, result }) =
                (state.session.decode_response(&mut input)).map_err(io::Error::other)?
            {
                let sender = state.pending.try_remove(id as usize);
                let sender = sender
                    .ok_or_else(|| io::Error::other(format!("response id {id} has no request")))?;
                let result = result.map(|payload| (payload.to_vec(), state.session.watermark));
                _ = sender.send(result.map_err(ClientError::Refused));
            }
            let previous = state.download.filter(|_| input.len() == buffer.len());
            state.download =
                (!input.is_empty()).then(|| Transfer::from_progress(previous, input.len()));
            buffer.drain(..buffer.len() - input.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connection_closes_with_the_runtime_of_its_driver() {
        let (shared, (stream, _peer)) = (Arc::new(Shared::default()), tokio::io::duplex(1));
        let runtime = tokio::runtime::Builder::new_current_thread()
            .build()
            .unwrap();
        runtime.spawn(shared.clone().drive_stream(Box::new(stream)));
        let mut response = shared.queue_request(Duration::MAX, |_, _| Ok(()));
        drop(runtime);
        assert!(shared.is_closed());
        assert!(matches!(
            response.try_recv(),
            Ok(Err(ClientError::Disconnected(_)))
        ));
    }
}
