//! Helpers for work that all threads share.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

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

/// Runs `run` on each of `inputs` on a thread of its own, the first on the calling thread.
pub(crate) fn map_on_threads<I: Send, R: Send>(
    mut inputs: impl Iterator<Item = I>,
    run: impl Fn(I) -> R + Sync,
) -> Vec<R> {
    let (first, run) = (inputs.next(), &run);
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(inputs.map(|input| scope.spawn(move || run(input))));
        let own_result = first.map(run);
        let results = threads.into_iter().map(|thread| {
            thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        });
        own_result.into_iter().chain(results).collect()
    })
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
