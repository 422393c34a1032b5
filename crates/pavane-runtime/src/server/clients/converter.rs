//! Converts large HTTP bodies from and to JSON on a thread of its own. A page of the log takes tens
//! of milliseconds, for which the event loop would serve nobody (journal/admission.md).

use std::sync::mpsc;

use pavane_core::{Refusal, RefusalKind, Watermark};

use crate::network::http::HttpError;
use crate::network::{ConnectionId, Waker};

/// Shorter input is converted on the event loop.
pub(super) const MIN_INPUT_BYTES: usize = 64 << 10;
pub(super) const MAX_RESULTS_PER_TURN: usize = 4;
/// No conversion is queued while those that wait have this much input.
const MAX_QUEUED_BYTES: usize = 128 << 20;

pub(super) type ConversionResult = Result<Vec<u8>, HttpError>;
type Completion = (Conversion, ConversionResult);
type Job = (Conversion, Box<dyn FnOnce() -> ConversionResult + Send>);

#[derive(Clone, Copy)]
pub(super) struct Conversion {
    pub connection: ConnectionId,
    pub procedure_index: usize,
    /// Whether it converts parameters from JSON, and not a result to JSON.
    pub is_request: bool,
    pub input_bytes: usize,
    /// The watermark of a result.
    pub watermark: Watermark,
}

pub(super) struct Converter {
    waker: Waker,
    /// The thread starts with the first conversion, and ends when these are dropped.
    channels: Option<(mpsc::Sender<Job>, mpsc::Receiver<Completion>)>,
    pub queued_count: usize,
    queued_bytes: usize,
}

impl Converter {
    pub fn new(waker: Waker) -> Self {
        Self {
            waker,
            channels: None,
            queued_count: 0,
            queued_bytes: 0,
        }
    }

    fn spawn_thread(&mut self) {
        let (job_sender, jobs) = mpsc::channel::<Job>();
        // JSON is several times as long as its input, so the thread must not run ahead of the loop.
        let (result_sender, results) = mpsc::sync_channel(1);
        let waker = self.waker.clone();
        let run_jobs = move || {
            for (conversion, convert) in jobs {
                let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(convert));
                let create_error = |_| {
                    Err(Refusal::new(RefusalKind::Unknown, "the JSON conversion panicked").into())
                };
                if result_sender
                    .send((conversion, result.unwrap_or_else(create_error)))
                    .is_err()
                {
                    return;
                }
                waker.wake_loop();
            }
        };
        let thread = std::thread::Builder::new()
            .name("json".to_owned())
            // A result is nested as deeply as the event loop has made it.
            .stack_size(crate::memory::compute_stack_bytes())
            .spawn(run_jobs);
        self.channels = thread.ok().map(|_| (job_sender, results));
    }

    pub fn queue_conversion(
        &mut self,
        conversion: Conversion,
        convert: impl FnOnce() -> ConversionResult + Send + 'static,
    ) -> Result<(), Refusal> {
        if self.channels.is_none() {
            self.spawn_thread();
        }
        let cause = match &self.channels {
            _ if self.queued_bytes >= MAX_QUEUED_BYTES => {
                format!("{} bytes wait for their JSON conversion", self.queued_bytes)
            }
            Some((jobs, _)) if jobs.send((conversion, Box::new(convert))).is_ok() => {
                self.queued_count += 1;
                self.queued_bytes += conversion.input_bytes;
                return Ok(());
            }
            _ => "the thread for JSON conversions cannot start".to_owned(),
        };
        let kind = if conversion.is_request {
            RefusalKind::Overloaded
        } else {
            RefusalKind::Unknown
        };
        Err(Refusal::new(kind, cause))
    }

    pub fn take_result(&mut self) -> Option<Completion> {
        let (conversion, result) = self.channels.as_ref()?.1.try_recv().ok()?;
        self.queued_count -= 1;
        self.queued_bytes -= conversion.input_bytes;
        Some((conversion, result))
    }
}
