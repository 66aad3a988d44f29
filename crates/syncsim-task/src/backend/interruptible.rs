//! Ends the tasks of a backend at a time that is not known when its queue is created.

use std::sync::Arc;
use std::time::Instant;

use syncsim_core::plan::Plan;
use syncsim_runner::ExecutionLimits;
use syncsim_shrink::Subsearch;

use super::interface::{
    JobCounts, OutputReceiver, QueueBackend, StartedSubsearch, create_deadline_error,
};
use crate::task::PlanTask;

pub(crate) struct InterruptibleBackend {
    pub backend: Arc<dyn QueueBackend>,
    pub find_end_time: fn() -> Option<Instant>,
}

impl QueueBackend for InterruptibleBackend {
    fn start_round(&self, task: Arc<PlanTask>) -> OutputReceiver {
        let find_end_time = self.find_end_time;
        if find_end_time().is_some_and(|time| time <= Instant::now()) {
            return Box::new(|_| Err(create_deadline_error()).into());
        }
        let receiver = self.backend.start_round(task);
        Box::new(move |deadline| receiver(deadline.into_iter().chain(find_end_time()).min()))
    }

    fn start_subsearches(
        &self,
        plan: &Plan,
        limits: ExecutionLimits,
        subsearches: &mut dyn Iterator<Item = Subsearch>,
    ) -> Vec<StartedSubsearch> {
        self.backend.start_subsearches(plan, limits, subsearches)
    }

    fn count_jobs(&self) -> JobCounts {
        self.backend.count_jobs()
    }
}
