//! Data parallelism whose result does not depend on the threads, which the runtime supplies.

/// One part of a parallel computation.
pub type WorkerTask<'a> = Box<dyn FnOnce() + Send + 'a>;

/// Threads that work for the calling one while it waits. The default is the calling thread alone.
#[derive(Clone, Copy, Debug)]
pub struct WorkerPool {
    thread_count: usize,
    run_tasks: fn(Vec<WorkerTask>),
}

impl WorkerPool {
    /// `run_tasks` returns once it has run all of its tasks, up to `thread_count` at a time.
    pub fn new(thread_count: usize, run_tasks: fn(Vec<WorkerTask>)) -> Self {
        Self {
            thread_count: thread_count.max(1),
            run_tasks,
        }
    }

    /// Returns the number of items that [`Self::visit_items`] processes at a time.
    pub fn get_thread_count(self) -> usize {
        self.thread_count
    }

    /// Calls `visit` on each of `items`, in any order.
    pub fn visit_items<T: Send>(self, items: &mut [T], visit: impl Fn(&mut T) + Sync) {
        let tasks = items
            .iter_mut()
            .map(|item| Box::new(|| visit(item)) as WorkerTask);
        (self.run_tasks)(tasks.collect());
    }
}

impl Default for WorkerPool {
    fn default() -> Self {
        Self::new(1, |tasks| tasks.into_iter().for_each(|task| task()))
    }
}
