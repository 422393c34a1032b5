//! Contains user code that panics or never returns.

use std::cell::{Cell, RefCell};
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use dashmap::{DashMap, DashSet};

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
    result.map_err(|_| Violation::new(ViolationKind::Panic, PANIC_TEXT.take().unwrap_or_default()))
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

/// Tracks the calls into user code that are running.
///
/// A thread cannot be interrupted. The supervisor therefore marks an overdue call, abandons the
/// search and starts a new one, in which that call fails without running.
#[derive(Default)]
pub struct Watchdog {
    running_calls: DashMap<ThreadId, (Instant, u128)>,
    overdue_calls: DashSet<u128>,
}

impl Watchdog {
    /// Runs `function`, whose arguments `key` identifies across processes.
    pub(crate) fn run_call<R>(
        &self,
        key: u128,
        function: impl FnOnce() -> R,
    ) -> Result<R, Violation> {
        if self.overdue_calls.contains(&key) {
            let message = "user code did not return within the step timeout";
            return Err(Violation::new(ViolationKind::NonTermination, message));
        }
        let thread = thread::current().id();
        self.running_calls.insert(thread, (Instant::now(), key));
        let result = catch_panic(function);
        self.running_calls.remove(&thread);
        result
    }

    /// Marks the calls that have run for longer than `timeout`. Returns whether one is new.
    pub fn mark_overdue_calls(&self, timeout: Duration) -> bool {
        let mut has_marked = false;
        for call in &self.running_calls {
            let (start, key) = *call.value();
            has_marked |= start.elapsed() > timeout && self.overdue_calls.insert(key);
        }
        has_marked
    }
}
