//! Hashes, reads and writes many files on several cores.

use std::sync::Mutex;

/// More threads only contend for the file system's locks.
const MAX_THREAD_COUNT: usize = 8;
/// Starting a thread costs as much as a small item.
const MIN_ITEMS_PER_THREAD: usize = 2;

/// Returns the result of `function` for each of `items`, in order.
///
/// The threads end with the call, and the caller's thread does the work if a resource limit
/// prevents them from starting.
pub fn map_in_parallel<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    function: impl Fn(T) -> R + Send + Sync,
) -> Vec<R> {
    let items = Vec::from_iter(items);
    let mut thread_count = (items.len() / MIN_ITEMS_PER_THREAD).min(MAX_THREAD_COUNT);
    if thread_count > 1 {
        thread_count =
            thread_count.min(std::thread::available_parallelism().map_or(1, usize::from));
    }
    let queue = Mutex::new(items.into_iter().enumerate());
    let take_item = || queue.lock().expect("no holder panicked").next();
    let map_items = || {
        Vec::from_iter(std::iter::from_fn(take_item).map(|(index, item)| (index, function(item))))
    };
    // With a rayon pool, a caller in another pool would run that pool's jobs while it waits, and one
    // of those may need a lock that the caller holds.
    let mut results = std::thread::scope(|scope| {
        let start_thread = |_| {
            std::thread::Builder::new()
                .spawn_scoped(scope, map_items)
                .ok()
        };
        let threads = Vec::from_iter((1..thread_count).map_while(start_thread));
        let mut results = map_items();
        for thread in threads {
            results.extend(
                thread
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            );
        }
        results
    });
    results.sort_unstable_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use super::*;

    #[test]
    fn caller_runs_no_job_of_its_own_pool_while_it_waits() {
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(1)
            .build()
            .unwrap();
        let has_job_run = AtomicBool::new(false);
        pool.scope(|scope| {
            scope.spawn(|_| has_job_run.store(true, Ordering::SeqCst));
            let results = map_in_parallel(0..10_000, |number| number + 1);
            assert_eq!(results, Vec::from_iter(1..=10_000));
            assert!(!has_job_run.load(Ordering::SeqCst));
        });
    }
}
