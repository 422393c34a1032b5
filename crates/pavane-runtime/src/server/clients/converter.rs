//! Converts large HTTP bodies from and to JSON on other threads. A page of the log takes tens
//! of milliseconds, for which the event loop would serve nobody (journal/admission.md).
//!
//! The parameters of each procedure have a thread, and so do its results. The readers of one thus delay no other.

use std::collections::BTreeMap;
use std::sync::mpsc;

use pavane_core::{Refusal, RefusalKind, Watermark};

use crate::network::http::HttpError;
use crate::network::{ConnectionId, Waker};

/// Shorter input is converted on the event loop.
pub(super) const MIN_INPUT_BYTES: usize = 64 << 10;
pub(super) const MAX_RESULTS_PER_TURN: usize = 4;
/// No conversion is queued while those that wait have this much input, unless those of its own thread have little.
const MAX_QUEUED_BYTES: usize = 128 << 20;
const RESERVED_BYTES: usize = 8 << 20;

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

/// A thread, which ends when this is dropped.
struct Worker {
    jobs: mpsc::Sender<Job>,
    results: mpsc::Receiver<Completion>,
    queued_bytes: usize,
}

pub(super) struct Converter {
    waker: Waker,
    /// By `procedure_index` and `is_request`. Each starts with its first conversion.
    workers: BTreeMap<(usize, bool), Worker>,
    /// The key of the worker whose result was taken last.
    last_key: (usize, bool),
    pub queued_count: usize,
    queued_bytes: usize,
}

impl Converter {
    pub fn new(waker: Waker) -> Self {
        Self {
            waker,
            workers: BTreeMap::new(),
            last_key: (0, false),
            queued_count: 0,
            queued_bytes: 0,
        }
    }

    fn spawn_worker(&self) -> Option<Worker> {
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
        thread.ok().map(|_| Worker {
            jobs: job_sender,
            results,
            queued_bytes: 0,
        })
    }

    pub fn queue_conversion(
        &mut self,
        conversion: Conversion,
        convert: impl FnOnce() -> ConversionResult + Send + 'static,
    ) -> Result<(), Refusal> {
        let key = (conversion.procedure_index, conversion.is_request);
        if !self.workers.contains_key(&key) {
            self.workers
                .extend(self.spawn_worker().map(|worker| (key, worker)));
        }
        let cause = match self.workers.get_mut(&key) {
            Some(worker)
                if self.queued_bytes >= MAX_QUEUED_BYTES
                    && worker.queued_bytes >= RESERVED_BYTES =>
            {
                format!("{} bytes wait for their JSON conversion", self.queued_bytes)
            }
            Some(worker) if worker.jobs.send((conversion, Box::new(convert))).is_ok() => {
                worker.queued_bytes += conversion.input_bytes;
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

    /// Takes from the workers in rotation.
    pub fn take_result(&mut self) -> Option<Completion> {
        let mut workers = (self.workers.range(..self.last_key).rev())
            .chain(self.workers.range(self.last_key..).rev());
        let (conversion, result) =
            workers.find_map(|(_, worker)| worker.results.try_recv().ok())?;
        self.last_key = (conversion.procedure_index, conversion.is_request);
        self.workers.get_mut(&self.last_key)?.queued_bytes -= conversion.input_bytes;
        self.queued_count -= 1;
        self.queued_bytes -= conversion.input_bytes;
        Some((conversion, result))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_of_one_procedure_neither_delays_nor_refuses_another() {
        let mut converter = Converter::new(Waker::new().unwrap());
        let create_conversion = |procedure_index| Conversion {
            connection: ConnectionId::default(),
            procedure_index,
            is_request: false,
            input_bytes: MAX_QUEUED_BYTES,
            watermark: Watermark::default(),
        };
        let (_sender, receiver) = mpsc::channel();
        let wait_for_ever = move || Ok(receiver.recv().unwrap_or_default());
        converter
            .queue_conversion(create_conversion(0), wait_for_ever)
            .unwrap();
        let mut queue =
            |index| converter.queue_conversion(create_conversion(index), || Ok(vec![1]));
        assert_eq!([queue(0).is_ok(), queue(1).is_ok()], [false, true]);
        let mut results = std::iter::repeat_with(|| {
            std::thread::yield_now();
            converter.take_result()
        });
        let (conversion, result) = results.find_map(|result| result).unwrap();
        assert_eq!((conversion.procedure_index, result.unwrap()), (1, vec![1]));
    }
}
