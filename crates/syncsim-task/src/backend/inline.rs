//! Runs a task on the calling thread, because a candidate of a fast engine takes a millisecond.
//! Only tasks that start before they are needed go to other threads.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use syncsim_core::plan::Plan;
use syncsim_executor::{AbortHandle, Build, Executor};
use syncsim_runner::{ContainmentLevel, ExecutionLimits};
use syncsim_shrink::Subsearch;

use super::interface::{
    JobCounts, OutputReceiver, QueueBackend, RoundOutput, SpeculativeRound, StartedSubsearch,
    create_deadline_error,
};
use super::local::{LocalPool, Ticket, start_on_pool};
use crate::execution::run_task;
use crate::task::PlanTask;

/// An executor that its owner lends to queues.
#[derive(Clone)]
pub struct SharedExecutor(Arc<Mutex<Executor>>);

impl From<Executor> for SharedExecutor {
    fn from(executor: Executor) -> Self {
        Self(Arc::new(Mutex::new(executor)))
    }
}

impl SharedExecutor {
    /// Waits until no task runs on it.
    pub fn lock_executor(&self) -> MutexGuard<'_, Executor> {
        // A panic has ended its task. The owner may still read the executor's counters.
        self.0.lock().unwrap_or_else(|error| error.into_inner())
    }
}

/// Aborting its executor ends all its tasks. Dropping it ends the further runners, and adds their
/// CPU time to that of the executor.
pub struct InlineBackend {
    executor: SharedExecutor,
    pub(crate) build: Build,
    pub(crate) level: ContainmentLevel,
    abort_handle: AbortHandle,
    pool: LocalPool,
}

impl InlineBackend {
    /// At most `spare_job_count` further runners execute tasks beside `executor`.
    pub fn new(executor: SharedExecutor, spare_job_count: usize) -> Arc<Self> {
        let guard = executor.lock_executor();
        let build = guard.get_build().clone();
        let level = guard.get_description().containment_level;
        let abort_handle = guard.get_abort_handle();
        drop(guard);
        Arc::new(Self {
            executor,
            build,
            level,
            abort_handle,
            pool: LocalPool::new(spare_job_count),
        })
    }

    pub fn set_spare_job_count(&self, job_count: usize) {
        self.pool.set_job_count(job_count);
    }

    /// Gives `task` to the spare cores.
    pub(crate) fn submit_task(&self, task: Arc<PlanTask>) -> Ticket {
        self.pool.submit_task(&self.build, Some(self.level), task)
    }

    /// Runs `task` on the calling thread's core until it ends, or until `wait_for_copy` returns the output of another
    /// execution of it. That function must block for a few milliseconds.
    pub(crate) fn race_task(
        &self,
        task: Arc<PlanTask>,
        deadline: Option<Instant>,
        mut wait_for_copy: impl FnMut() -> Option<RoundOutput>,
    ) -> RoundOutput {
        // An abort ends an executor for good, so the task gets one of its own.
        let pool = LocalPool::new(1);
        let ticket = pool.submit_task(&self.build, Some(self.level), task);
        let output = loop {
            if let Some(output) = ticket.try_receive_output().or_else(&mut wait_for_copy) {
                break output;
            }
            if let Err(error) = self.abort_handle.check_not_aborted() {
                break Err(error).into();
            }
            if deadline.is_some_and(|time| time <= Instant::now()) {
                break Err(create_deadline_error()).into();
            }
        };
        self.end_pool_tasks(&pool);
        output
    }

    fn end_pool_tasks(&self, pool: &LocalPool) {
        let cpu_micros = pool.end_tasks();
        self.executor.lock_executor().add_cpu_micros(cpu_micros);
    }

    /// The receiver runs `task` on the calling thread if its `ticket` has not started by then.
    pub(crate) fn create_receiver(&self, ticket: Ticket, task: Arc<PlanTask>) -> OutputReceiver {
        let executor = self.executor.clone();
        let abort_handle = self.abort_handle.clone();
        // The pool may lose its last core while the task waits there, so the choice is repeated.
        Box::new(move |deadline| {
            loop {
                // The spare cores may be busy with predictions that were wrong, or be gone.
                let guard = if ticket.has_jobs() {
                    executor.0.try_lock().ok()
                } else {
                    Some(executor.lock_executor())
                };
                // A deadline can end a task only by aborting its executor, which is not ours to abort.
                let guard = guard.filter(|_| deadline.is_none() || !ticket.has_jobs());
                if let Some(mut executor) = guard
                    && ticket.withdraw_task()
                {
                    return run_task(&mut executor, &task).into();
                }
                if let Some(output) = ticket.poll_output(deadline, Some(&abort_handle)) {
                    return output;
                }
            }
        })
    }
}

impl Drop for InlineBackend {
    fn drop(&mut self) {
        self.end_pool_tasks(&self.pool);
    }
}

impl QueueBackend for InlineBackend {
    fn start_round(&self, task: Arc<PlanTask>) -> OutputReceiver {
        self.create_receiver(self.submit_task(task.clone()), task)
    }

    fn start_speculative_round(
        &self,
        task: Arc<PlanTask>,
        _: Option<&Plan>,
    ) -> Option<SpeculativeRound> {
        if self.pool.count_jobs().idle_count == 0 {
            return None;
        }
        let level = Some(self.level);
        let (ticket, preview) = self
            .pool
            .submit_speculative_task(&self.build, level, task.clone());
        Some((self.create_receiver(ticket, task), preview))
    }

    fn start_subsearches(
        &self,
        plan: &Plan,
        limits: ExecutionLimits,
        subsearches: &mut dyn Iterator<Item = Subsearch>,
    ) -> Vec<StartedSubsearch> {
        let idle_count = self.pool.count_jobs().idle_count;
        start_on_pool(plan, limits, subsearches.take(idle_count), |task| {
            self.submit_task(task)
        })
    }

    fn count_jobs(&self) -> JobCounts {
        let counts = self.pool.count_jobs();
        JobCounts {
            total_count: counts.total_count.saturating_add(1),
            idle_count: counts.idle_count.saturating_add(1),
        }
    }

    fn lend_executor(&self) -> Option<MutexGuard<'_, Executor>> {
        self.executor.0.try_lock().ok()
    }
}
