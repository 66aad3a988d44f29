//! Ends the tasks of a backend at a time that is not known when its queue is created.

use std::sync::Arc;
use std::time::Instant;

use syncsim_core::plan::Plan;
use syncsim_runner::ExecutionLimits;
use syncsim_shrink::Subsearch;

use super::interface::{
    JobCounts, OutputReceiver, QueueBackend, SpeculativeRound, StartedSubsearch,
    create_deadline_error,
};
use crate::task::PlanTask;

pub(crate) struct InterruptibleBackend {
    pub backend: Arc<dyn QueueBackend>,
    pub find_end_time: fn() -> Option<Instant>,
}

impl InterruptibleBackend {
    fn is_past_end_time(&self) -> bool {
        (self.find_end_time)().is_some_and(|time| time <= Instant::now())
    }

    fn add_end_time(&self, receiver: OutputReceiver) -> OutputReceiver {
        let find_end_time = self.find_end_time;
        Box::new(move |deadline| receiver(deadline.into_iter().chain(find_end_time()).min()))
    }
}

impl QueueBackend for InterruptibleBackend {
    fn start_round(&self, task: Arc<PlanTask>) -> OutputReceiver {
        if self.is_past_end_time() {
            return Box::new(|_| Err(create_deadline_error()).into());
        }
        self.add_end_time(self.backend.start_round(task))
    }

    fn start_speculative_round(
        &self,
        task: Arc<PlanTask>,
        seed_plan: Option<&Plan>,
    ) -> Option<SpeculativeRound> {
        if self.is_past_end_time() {
            return None;
        }
        let (receiver, preview) = self.backend.start_speculative_round(task, seed_plan)?;
        Some((self.add_end_time(receiver), preview))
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
