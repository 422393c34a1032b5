//! Contains user code that panics, never returns or is not deterministic.

use std::cell::{Cell, RefCell};
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Condvar, Mutex, Once};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use dashmap::DashMap;
use pavane_core::MissingEncoding;

use crate::instrumentation::{get_suspension_flag, has_shared_statics, run_instrumented};
use crate::violation::{Violation, ViolationKind};

thread_local! {
    static IS_CATCHING: Cell<bool> = const { Cell::new(false) };
    static PANIC_TEXT: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Runs `function` and turns a panic into a violation, without printing it.
pub fn catch_panic<R>(function: impl FnOnce() -> R) -> Result<R, Violation> {
    static INSTALL_HOOK: Once = Once::new();
    INSTALL_HOOK.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if !IS_CATCHING.get() {
                return previous_hook(info);
            }
            let text = info.payload_as_str().unwrap_or("panic without a message");
            PANIC_TEXT.set(Some(match info.location() {
                Some(location) => format!(
                    "{text} at {}",
                    format_location(location.file(), location.line())
                ),
                None => text.to_owned(),
            }));
        }));
    });
    let was_catching = IS_CATCHING.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(function));
    IS_CATCHING.set(was_catching);
    result.map_err(|payload| {
        let text = PANIC_TEXT.take().unwrap_or_default();
        match payload.downcast::<MissingEncoding>() {
            Ok(missing) => Violation::new(ViolationKind::Undecided, missing.0),
            Err(_) => Violation::new(ViolationKind::Panic, text),
        }
    })
}

/// Prints a source location from its package directory on, which is equal on every machine.
pub(crate) fn format_location(file: &str, line: u32) -> String {
    let components: Vec<&str> = file.split(['/', '\\']).collect();
    let is_source_root = |name: &&str| matches!(*name, "src" | "tests" | "examples");
    let start = match components.iter().rposition(is_source_root) {
        Some(index) => index.saturating_sub(1),
        None => components.len() - 1,
    };
    format!("{}:{line}", components[start..].join("/"))
}

/// The suspension flag of the thread that has the [`StaticsLock`].
static STATICS_OWNER: Mutex<Option<&'static AtomicBool>> = Mutex::new(None);
static STATICS_RELEASED: Condvar = Condvar::new();
/// It changes only under `STATICS_OWNER`, and saves the system call of a needless notification.
static STATICS_WAITER_COUNT: AtomicUsize = AtomicUsize::new(0);
const SUSPENSION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Serializes the calls of user code with mutable statics, across all searches. A thread that is
/// suspended, because its call does not return, loses the lock.
struct StaticsLock(&'static AtomicBool);

impl StaticsLock {
    fn acquire_lock() -> Self {
        let mut owner = STATICS_OWNER
            .lock()
            .expect("no thread panics under this lock");
        while owner.is_some_and(|is_suspended| !is_suspended.load(Ordering::Relaxed)) {
            STATICS_WAITER_COUNT.fetch_add(1, Ordering::Relaxed);
            let result = STATICS_RELEASED.wait_timeout(owner, SUSPENSION_POLL_INTERVAL);
            owner = result.expect("no thread panics under this lock").0;
            STATICS_WAITER_COUNT.fetch_sub(1, Ordering::Relaxed);
        }
        Self(owner.insert(get_suspension_flag()))
    }
}

impl Drop for StaticsLock {
    fn drop(&mut self) {
        let mut owner = STATICS_OWNER
            .lock()
            .expect("no thread panics under this lock");
        owner.take_if(|owner| std::ptr::eq(*owner, self.0));
        if STATICS_WAITER_COUNT.load(Ordering::Relaxed) > 0 {
            STATICS_RELEASED.notify_one();
        }
    }
}

struct RunningCall {
    start: Instant,
    key: u128,
    is_suspended: &'static AtomicBool,
}

/// Tracks the calls into user code that are running.
///
/// A thread cannot be interrupted. The supervisor therefore marks an overdue call, abandons the
/// search and starts a new one, in which that call fails without running.
#[derive(Default)]
pub struct Watchdog {
    running_calls: DashMap<ThreadId, RunningCall, foldhash::fast::FixedState>,
    /// The calls that were overdue or nondeterministic, which a second run might not show.
    failed_calls: DashMap<u128, Violation>,
    has_failed_calls: AtomicBool,
    is_cancelled: AtomicBool,
    has_interrupted_call: AtomicBool,
}

impl Watchdog {
    /// Runs `function`, whose arguments `key` identifies across processes.
    pub(crate) fn run_call<R>(
        &self,
        key: u128,
        function: impl FnOnce() -> R,
    ) -> Result<R, Violation> {
        let _lock = has_shared_statics().then(StaticsLock::acquire_lock);
        if self.is_cancelled.load(Ordering::Relaxed) {
            self.has_interrupted_call.store(true, Ordering::Release);
            panic::resume_unwind(Box::new("the search is cancelled"));
        }
        if self.has_failed_calls.load(Ordering::Acquire)
            && let Some(violation) = self.failed_calls.get(&key)
        {
            return Err(violation.clone());
        }
        let thread = thread::current().id();
        let call = RunningCall {
            start: Instant::now(),
            key,
            is_suspended: get_suspension_flag(),
        };
        self.running_calls.insert(thread, call);
        let result = run_instrumented(|| catch_panic(function));
        self.running_calls.remove(&thread);
        result.unwrap_or_else(|cause| {
            let violation = Violation::new(ViolationKind::Nondeterminism, cause);
            self.record_failure(key, violation.clone());
            Err(violation)
        })
    }

    fn record_failure(&self, key: u128, violation: Violation) {
        self.failed_calls.insert(key, violation);
        self.has_failed_calls.store(true, Ordering::Release);
    }

    /// Deducts `pause`, for which the process was stopped until `now`, from the running calls.
    pub(crate) fn deduct_pause(&self, pause: Duration, now: Instant) {
        for mut call in self.running_calls.iter_mut() {
            call.start = now.min(call.start + pause);
        }
    }

    /// Marks the calls that at `now` have run for longer than `timeout`, and suspends their threads.
    /// Returns whether there is a new one.
    pub fn mark_overdue_calls(&self, timeout: Duration, now: Instant) -> bool {
        let keys = self.suspend_calls(timeout, now);
        for &key in &keys {
            let message = "user code did not return within the step timeout";
            self.record_failure(key, Violation::new(ViolationKind::NonTermination, message));
        }
        !keys.is_empty()
    }

    fn suspend_calls(&self, timeout: Duration, now: Instant) -> Vec<u128> {
        let is_new = |call: &RunningCall| {
            now.duration_since(call.start) > timeout
                && !call.is_suspended.swap(true, Ordering::Relaxed)
        };
        let calls = self.running_calls.iter();
        calls
            .filter(|call| is_new(call))
            .map(|call| call.key)
            .collect()
    }

    pub(crate) fn has_call_older_than(&self, duration: Duration) -> bool {
        let is_old = |call: &RunningCall| {
            call.start.elapsed() > duration && !call.is_suspended.load(Ordering::Relaxed)
        };
        self.running_calls.iter().any(|call| is_old(&call))
    }

    /// Makes every further call unwind, and suspends those that have run for longer than `timeout`.
    pub fn cancel_calls(&self, timeout: Duration) {
        self.is_cancelled.store(true, Ordering::Relaxed);
        if !self.suspend_calls(timeout, Instant::now()).is_empty() {
            self.has_interrupted_call.store(true, Ordering::Release);
        }
    }

    /// Returns whether [`Self::cancel_calls`] affected a call, which invalidates the search.
    pub fn has_interrupted_call(&self) -> bool {
        self.has_interrupted_call.load(Ordering::Acquire)
    }
}
