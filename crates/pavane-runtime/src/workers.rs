//! The threads that complete the rebuild of a large role. They start at their first task.

use std::sync::LazyLock;

use pavane_core::{WorkerPool, WorkerTask};
use rayon_core::{ThreadPool, ThreadPoolBuilder};

/// Several replicas of a machine usually rebuild at once.
const MAX_THREAD_COUNT: usize = 8;

static THREAD_POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let builder = ThreadPoolBuilder::new().num_threads(count_threads());
    (builder.thread_name(|_| "rebuild".to_owned()).build()).expect("the rebuild threads start")
});

fn count_threads() -> usize {
    std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_THREAD_COUNT))
}

fn run_tasks(tasks: Vec<WorkerTask>) {
    THREAD_POOL.in_place_scope(|scope| tasks.into_iter().for_each(|task| scope.spawn(|_| task())));
}

pub(crate) fn create_worker_pool() -> WorkerPool {
    WorkerPool::new(count_threads(), run_tasks)
}
