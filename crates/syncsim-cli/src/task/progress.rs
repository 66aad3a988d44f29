//! Shows how far the tasks of a queue are.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use syncsim_report::text::{format_count, format_quantity};
use syncsim_task::TaskQueue;

use crate::campaign::ProgressLine;

const UPDATE_INTERVAL: Duration = Duration::from_millis(200);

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
