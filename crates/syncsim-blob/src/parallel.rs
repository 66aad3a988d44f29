//! Hashes, reads and writes many files on several cores.

use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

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
    let builder = (thread_count > 1).then(|| ThreadPoolBuilder::new().num_threads(thread_count));
    match builder.and_then(|builder| builder.build().ok()) {
        Some(pool) => pool.install(|| {
            let items = items.into_par_iter().with_max_len(1);
            items.map(function).collect()
        }),
        None => items.into_iter().map(function).collect(),
    }
}
