//! Ends the tasks of a phase that a signal has interrupted, as `--timeout` would.

use std::sync::Arc;
use std::time::Duration;

use syncsim_executor::Build;
use syncsim_task::{
    JobCounts, OutputReceiver, PlanTask, QueueBackend, TaskQueue, create_deadline_error,
};

use crate::campaign::InterruptiblePhase;

/// For this long after `--timeout` or a signal, shrunk plans are still executed for the problems and their diagrams.
pub const ANALYSIS_GRACE_PERIOD: Duration = Duration::from_secs(2);

struct InterruptibleBackend(Arc<dyn QueueBackend>);

pub(super) fn create_interruptible_queue(
    build: &Build,
    backend: Arc<dyn QueueBackend>,
) -> TaskQueue {
    TaskQueue::new(build.clone(), Arc::new(InterruptibleBackend(backend)))
}

impl QueueBackend for InterruptibleBackend {
    fn start_task(&self, task: Arc<PlanTask>) -> OutputReceiver {
        let get_end = || Some(InterruptiblePhase::get_interruption_time()? + ANALYSIS_GRACE_PERIOD);
        if get_end().is_some_and(|end| end <= std::time::Instant::now()) {
            return Box::new(|_| Err(create_deadline_error()));
        }
        let receiver = self.0.start_task(task);
        Box::new(move |deadline| receiver(deadline.into_iter().chain(get_end()).min()))
    }

    fn count_jobs(&self) -> JobCounts {
        self.0.count_jobs()
    }
}
