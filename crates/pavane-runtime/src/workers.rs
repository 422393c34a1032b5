//! The threads that rebuild a large role. They exist from their first task to the end of the rebuild.

use std::cell::RefCell;

use pavane_core::{WorkerPool, WorkerTask};
use rayon_core::{ThreadPool, ThreadPoolBuilder};

/// Several replicas of a machine usually rebuild at once.
const MAX_THREAD_COUNT: usize = 8;

thread_local! {
    /// The pool of this event loop.
    static THREAD_POOL: RefCell<Option<ThreadPool>> = const { RefCell::new(None) };
}

fn count_threads() -> usize {
    std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_THREAD_COUNT))
}

fn start_threads() -> ThreadPool {
    tracing::info!(thread_count = count_threads(), "rebuilding in parallel");
    ThreadPoolBuilder::new()
        .num_threads(count_threads())
        .thread_name(|_| "rebuild".to_owned())
        .exit_handler(|_| crate::allocator::release_free_memory())
        .build()
        .expect("the rebuild threads start")
}

fn run_tasks(tasks: Vec<WorkerTask>) {
    THREAD_POOL.with_borrow_mut(|pool| {
        (pool.get_or_insert_with(start_threads))
            .in_place_scope(|scope| tasks.into_iter().for_each(|task| scope.spawn(|_| task())))
    });
}

pub(crate) fn create_worker_pool() -> WorkerPool {
    WorkerPool::new(count_threads(), run_tasks)
}

/// Lets the threads end, if there are any. An idle one would keep the free blocks of its heap.
pub(crate) fn stop_threads() {
    THREAD_POOL.take();
}
