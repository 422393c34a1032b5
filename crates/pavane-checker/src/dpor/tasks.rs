//! The subtrees that the threads of one search hand to each other.
//!
//! A thread that sees another one idle gives away every unexplored child on its stack. To their
//! ancestors these subtrees look like cache hits without a summary, so those explore every node.
//! In a pause every thread does that, which leaves the whole rest of the search in the queue.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard};

use super::cache::OpenEntries;
use crate::semantics::{EnabledStep, GlobalState, Step};

/// The root of a subtree.
pub(super) struct Task<'a> {
    pub state: GlobalState,
    pub sleeping: Vec<EnabledStep<'a>>,
    pub path: Vec<Step>,
    /// The states on `path`, at which a cycle ends.
    pub ancestors: OpenEntries,
}

struct Backlog<'a> {
    tasks: Vec<Task<'a>>,
    idle_count: usize,
}

pub(super) struct TaskQueue<'a> {
    backlog: Mutex<Backlog<'a>>,
    change: Condvar,
    thread_count: usize,
    has_starved_thread: AtomicBool,
    is_paused: AtomicBool,
    is_closed: AtomicBool,
}

impl<'a> TaskQueue<'a> {
    pub fn new(tasks: Vec<Task<'a>>, thread_count: usize) -> Self {
        Self {
            backlog: Mutex::new(Backlog {
                tasks,
                idle_count: 0,
            }),
            change: Condvar::new(),
            thread_count,
            has_starved_thread: AtomicBool::new(false),
            is_paused: AtomicBool::new(false),
            is_closed: AtomicBool::new(false),
        }
    }

    fn lock_backlog(&self) -> MutexGuard<'_, Backlog<'a>> {
        self.backlog
            .lock()
            .expect("no thread panics under this lock")
    }

    /// Returns whether the caller should give its work away. Outside a pause, one caller does.
    pub fn take_request(&self) -> bool {
        self.is_paused()
            || self.has_starved_thread.load(Ordering::Relaxed)
                && self.has_starved_thread.swap(false, Ordering::Relaxed)
    }

    pub fn push_task(&self, task: Task<'a>) {
        self.lock_backlog().tasks.push(task);
        self.change.notify_one();
    }

    /// Waits for a task, the newest and so the shallowest first. Returns `None` once every thread
    /// waits or the queue is paused or closed.
    pub fn take_task(&self) -> Option<Task<'a>> {
        let mut backlog = self.lock_backlog();
        backlog.idle_count += 1;
        while !self.is_closed() && !self.is_paused() {
            if let Some(task) = backlog.tasks.pop() {
                backlog.idle_count -= 1;
                let is_starved = backlog.idle_count > backlog.tasks.len();
                self.has_starved_thread.store(is_starved, Ordering::Relaxed);
                return Some(task);
            }
            if backlog.idle_count == self.thread_count {
                break;
            }
            self.has_starved_thread.store(true, Ordering::Relaxed);
            backlog = self
                .change
                .wait(backlog)
                .expect("no thread panics under this lock");
        }
        self.change.notify_all();
        None
    }

    /// Returns the tasks that no thread has taken.
    pub fn take_remaining_tasks(&self) -> Vec<Task<'a>> {
        std::mem::take(&mut self.lock_backlog().tasks)
    }

    pub fn is_paused(&self) -> bool {
        self.is_paused.load(Ordering::Relaxed)
    }

    /// Asks every thread to return its work to the queue and to end.
    pub fn pause_queue(&self) {
        self.is_paused.store(true, Ordering::Relaxed);
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Relaxed)
    }

    /// Ends the search on all threads, which abandon their work.
    pub fn close_queue(&self) {
        let _backlog = self.lock_backlog();
        self.is_closed.store(true, Ordering::Relaxed);
        self.change.notify_all();
    }
}

/// Closes the queue when its thread panics, so that no other waits for ever.
pub(super) struct CloseOnPanic<'q, 'a>(pub &'q TaskQueue<'a>);

impl Drop for CloseOnPanic<'_, '_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.close_queue();
        }
    }
}
