//! Waits for many tasks at once, and shows how far they are.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use syncsim_report::text::{format_count, format_quantity};
use syncsim_task::TaskQueue;

use crate::campaign::ProgressLine;

const UPDATE_INTERVAL: Duration = Duration::from_millis(200);

/// Calls `function` on a thread of its own for each of `items`. It suits functions that only wait for tasks.
pub fn map_concurrently<T: Sync, R: Send>(
    items: &[T],
    function: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.iter().map(|item| scope.spawn(|| function(item))));
        (threads.into_iter())
            .map(|thread| (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

/// Shows `activity` with the counts of the tasks that `run_phase` starts on `queue`.
pub fn run_with_progress<R>(activity: &str, queue: &TaskQueue, run_phase: impl FnOnce() -> R) -> R {
    let (sender, receiver) = mpsc::channel::<()>();
    let initial_count = queue.count_tasks().ended_count;
    std::thread::scope(|scope| {
        scope.spawn(move || {
            let mut progress = ProgressLine::new();
            while receiver.recv_timeout(UPDATE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let counts = queue.count_tasks();
                let ended_count = counts.ended_count - initial_count;
                let started_count = counts.started_count - initial_count;
                let line = format!(
                    "{activity}: {} of {}, {}",
                    format_count(ended_count),
                    format_quantity(started_count, "task"),
                    format_quantity(queue.count_jobs().total_count as u64, "job slot"),
                );
                progress.update_line(ended_count, started_count, line);
            }
        });
        let result = run_phase();
        drop(sender);
        result
    })
}
