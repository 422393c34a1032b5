//! Helpers for work that all threads share.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::search::{WORKER_STACK_BYTES, unwrap_thread};

/// A counter with cache lines of its own, so that updates do not evict the fields around it.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct SharedCounter(AtomicUsize);

impl SharedCounter {
    #[inline]
    pub fn add_count(&self, count: usize) {
        self.0.fetch_add(count, Ordering::Relaxed);
    }

    #[inline]
    pub fn get_count(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }
}

/// Runs `search` in a pool of `thread_count` threads, which the functions below then use. A search
/// has hundreds of short rounds, so new threads for each would cost time and allocator pages.
pub(super) fn run_in_pool<R: Send>(thread_count: usize, search: impl FnOnce() -> R + Send) -> R {
    if thread_count == 1 {
        return search();
    }
    let builder = rayon_core::ThreadPoolBuilder::new().num_threads(thread_count);
    let pool = builder.stack_size(WORKER_STACK_BYTES).build();
    unwrap_thread(pool).install(search)
}

/// Runs `run` on each of `inputs`, in parallel if the caller is in a pool.
pub(super) fn map_on_threads<I: Send, R: Send>(
    inputs: impl ExactSizeIterator<Item = I>,
    run: impl Fn(I) -> R + Sync,
) -> Vec<R> {
    if rayon_core::current_thread_index().is_none() {
        return inputs.map(run).collect();
    }
    let (mut results, run) = (Vec::from_iter((0..inputs.len()).map(|_| None)), &run);
    rayon_core::in_place_scope(|scope| {
        for (input, result) in inputs.zip(&mut results) {
            scope.spawn(move |_| *result = Some(run(input)));
        }
    });
    results.into_iter().flatten().collect()
}

/// Runs `run` on each of `tasks`, on at most `thread_count` threads.
pub(super) fn run_tasks<T>(
    tasks: impl ExactSizeIterator<Item = T> + Send,
    thread_count: usize,
    run: impl Fn(T) + Sync,
) {
    let thread_count = thread_count.min(tasks.len());
    let tasks = Mutex::new(tasks);
    let take_task = || {
        tasks
            .lock()
            .expect("no thread panics under this lock")
            .next()
    };
    map_on_threads(0..thread_count, |_| {
        std::iter::from_fn(take_task).for_each(&run)
    });
}
