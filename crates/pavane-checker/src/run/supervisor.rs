//! Runs a job on its own thread and enforces the limits of time and memory.

use std::io::IsTerminal;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use super::process::{MemoryUsage, has_stop_signal, measure_memory};
use super::race::RaceControl;
use crate::machine::Machine;
use crate::search::{Progress, release_free_memory};
use crate::transitions::{Transitions, Watchdog};

pub(super) const CANCELLATION_REASON: &str = "another engine has decided the scenario";
pub(super) const MEMORY_REASON_PREFIX: &str = "the memory limit";

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The rest of a longer time between two polls is a pause of the process, and counts toward no step.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long a job may still call user code after it was asked to stop.
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
/// How long one call of such a job may have run.
const STOPPED_CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A call of a cancelled job that has run this long is suspended.
const SUSPENSION_TIMEOUT: Duration = Duration::from_millis(100);
/// How long a cancelled job may take to unwind and free its memory.
const UNWIND_TIMEOUT: Duration = Duration::from_secs(2);
/// The analyses of stale messages and of decoupled states recurse over graphs of node states.
const STACK_BYTES: usize = 512 << 20;

/// What the supervisor enforces and shows.
#[derive(Clone, Debug)]
pub(super) struct Supervision {
    /// The scenario, if progress is to be shown.
    pub progress_label: Option<String>,
    pub start: Instant,
    pub time_limit: Option<Duration>,
    pub state_limit: u64,
    pub memory_bytes: usize,
    pub step_timeout: Duration,
    /// The number of further runs of each step that must give the same result.
    pub repeat_count: usize,
    /// The nodes of `ordered` families that are not interchangeable, or `None` for all of them.
    pub pinned_nodes: Option<crate::symmetry::NodeMask>,
    pub control: Arc<RaceControl>,
}

impl Supervision {
    /// Creates a supervision whose only limit is the timeout of a step.
    pub(super) fn new(step_timeout: Option<Duration>) -> Self {
        Self {
            progress_label: None,
            start: Instant::now(),
            time_limit: None,
            state_limit: u64::MAX,
            memory_bytes: usize::MAX,
            step_timeout: step_timeout.unwrap_or(super::DEFAULT_STEP_TIMEOUT),
            repeat_count: 0,
            pinned_nodes: None,
            control: Arc::default(),
        }
    }

    /// Returns the result of `job`. If user code does not return, the job starts again, and that
    /// call then fails at once; the thread that ran it is left behind.
    ///
    /// # Errors
    /// The progress of a job that had to be cancelled, because it did not stop at a limit.
    pub(super) fn run_job<R: Send + 'static>(
        &self,
        machine: &Arc<dyn Machine>,
        job: impl Fn(&Transitions, Arc<Progress>) -> R + Send + Sync + 'static,
    ) -> Result<R, Arc<Progress>> {
        let (job, watchdog) = (Arc::new(job), Arc::<Watchdog>::default());
        loop {
            let (progress, (sender, receiver)) = (
                Arc::new(Progress::with_state_limit(self.state_limit)),
                mpsc::channel(),
            );
            let mut transitions =
                Transitions::with_watchdog(machine.clone(), watchdog.clone(), self.repeat_count);
            if let Some(pinned_nodes) = self.pinned_nodes {
                transitions.assume_indexed_symmetry(pinned_nodes);
            }
            let (job, job_progress) = (job.clone(), progress.clone());
            let mut poll_time = Instant::now();
            let builder = std::thread::Builder::new().stack_size(STACK_BYTES);
            let thread = builder.spawn(move || _ = sender.send(job(&transitions, job_progress)));
            let thread = crate::search::unwrap_thread(thread);
            let mut display = ProgressDisplay::new(self.progress_label.as_deref());
            let mut stop_time = None;
            loop {
                match receiver.recv_timeout(POLL_INTERVAL) {
                    _ if watchdog.has_interrupted_call() => {
                        _ = receiver.recv_timeout(UNWIND_TIMEOUT);
                        release_free_memory();
                        return Err(progress);
                    }
                    Ok(result) => {
                        // Its memory must be free before the next scenario is measured against the limit.
                        thread.join().expect("the job has returned");
                        release_free_memory();
                        return Ok(result);
                    }
                    Err(mpsc::RecvTimeoutError::Disconnected) => std::panic::resume_unwind(
                        thread.join().expect_err("the job sent no result"),
                    ),
                    Err(mpsc::RecvTimeoutError::Timeout) => {}
                }
                let previous_time = std::mem::replace(&mut poll_time, Instant::now());
                if let Some(pause) = (poll_time - previous_time).checked_sub(MAX_POLL_INTERVAL) {
                    watchdog.deduct_pause(pause, poll_time);
                }
                if watchdog.mark_overdue_calls(self.step_timeout, poll_time) {
                    progress.request_stop("a step did not return");
                    break;
                }
                let memory = measure_memory();
                let is_late = self.enforce_limits(&progress, memory)
                    && !progress.has_search_ended.load(Ordering::Relaxed)
                    && (stop_time.get_or_insert_with(Instant::now).elapsed() > STOP_TIMEOUT
                        || watchdog.has_call_older_than(STOPPED_CALL_TIMEOUT));
                if is_late || memory.resident_bytes > self.memory_bytes {
                    watchdog.cancel_calls(SUSPENSION_TIMEOUT);
                }
                display.show_progress(&progress);
            }
        }
    }

    /// Asks the job to stop at a limit, and returns whether one is reached.
    fn enforce_limits(&self, progress: &Progress, memory: MemoryUsage) -> bool {
        let state_count = progress.state_count.load(Ordering::Relaxed);
        self.control
            .state_count
            .store(state_count, Ordering::Relaxed);
        let is_cancelled = self.control.is_cancelled.load(Ordering::Relaxed);
        if is_cancelled {
            progress.request_stop(CANCELLATION_REASON);
        }
        if has_stop_signal() {
            progress.request_stop("a signal has stopped the search");
        }
        let time_limit = self
            .time_limit
            .filter(|&limit| self.start.elapsed() > limit);
        if let Some(limit) = time_limit {
            progress.request_stop(format!(
                "the time limit of {} s was reached",
                limit.as_secs_f64()
            ));
        }
        // The margin covers the growth until the workers stop, and the report.
        let remaining_bytes = (self.memory_bytes / 100 * 85)
            .saturating_sub(memory.resident_bytes)
            .min(memory.unmapped_bytes);
        progress
            .unavailable_bytes
            .store(remaining_bytes.max(1), Ordering::Relaxed);
        if memory.unmapped_bytes == 0 {
            progress.request_stop(format!("{MEMORY_REASON_PREFIX} of `ulimit -v` or `ulimit -d` was reached; it also counts 256 MiB of stack for each thread"));
        } else if remaining_bytes == 0 {
            progress.request_stop(format!(
                "{MEMORY_REASON_PREFIX} of {} MiB was reached",
                self.memory_bytes >> 20
            ));
        }
        let is_stopped = has_stop_signal() || time_limit.is_some();
        progress
            .is_minimization_stopped
            .store(is_stopped, Ordering::Relaxed);
        is_cancelled || is_stopped || remaining_bytes == 0
    }
}

/// One line on standard error: redrawn on a terminal, and appended now and then otherwise.
struct ProgressDisplay<'a> {
    label: Option<&'a str>,
    start: Instant,
    last_shown: Instant,
    is_terminal: bool,
    has_shown: bool,
    /// The last depth that was seen with the size of its level, and the growth from one to the next.
    level: (u64, u64),
    growth: f64,
}

impl<'a> ProgressDisplay<'a> {
    fn new(label: Option<&'a str>) -> Self {
        let is_terminal = std::io::stderr().is_terminal();
        Self {
            label,
            start: Instant::now(),
            last_shown: Instant::now(),
            is_terminal,
            has_shown: false,
            level: (0, 0),
            growth: 1.0,
        }
    }

    fn show_progress(&mut self, progress: &Progress) {
        let level = (
            progress.depth.load(Ordering::Relaxed),
            progress.frontier_count.load(Ordering::Relaxed),
        );
        if level.0 > self.level.0 {
            let ratio = level.1 as f64 / self.level.1.max(1) as f64;
            self.growth = ratio.powf(1.0 / (level.0 - self.level.0) as f64);
            self.level = level;
        }
        let interval = Duration::from_millis(if self.is_terminal { 250 } else { 15_000 });
        let Some(label) = self.label.filter(|_| self.last_shown.elapsed() >= interval) else {
            return;
        };
        let (state_count, seconds) = (
            progress.state_count.load(Ordering::Relaxed),
            self.start.elapsed().as_secs_f64(),
        );
        let rate = state_count as f64 / seconds;
        let mut line = format!("{label}: {seconds:.0} s, {state_count} states, {rate:.0}/s");
        if level.1 > 0 {
            line += &format!(", depth {}, frontier {}", level.0, level.1);
            line += &match self.growth < 1.0 {
                true => format!(
                    ", about {:.0} s left",
                    level.1 as f64 / (1.0 - self.growth) / rate
                ),
                false => format!(" and growing {:.2}x a level", self.growth),
            };
        }
        if self.is_terminal {
            eprint!("\r{line}\x1b[K")
        } else {
            eprintln!("{line}")
        }
        (self.last_shown, self.has_shown) = (Instant::now(), true);
    }
}

impl Drop for ProgressDisplay<'_> {
    fn drop(&mut self) {
        if self.has_shown && self.is_terminal {
            eprint!("\r\x1b[K");
        }
    }
}
