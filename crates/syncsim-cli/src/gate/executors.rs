//! Executes the gate's plans on this machine, on several threads and until a deadline.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use syncsim_core::contract::Contract;
use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_core::result::ExecutionResult;
use syncsim_executor::{AbortHandle, Executor, ExecutorError};
use syncsim_gate::{BuildRole, GateError, PlanExecutor, retry_failed_attempts};
use syncsim_shrink::Recording;

use super::baseline::Baseline;
use crate::campaign::CampaignInput;
use crate::engine::retry_host_errors;
use crate::error::CliResult;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct ExecutorThreads<'a> {
    input: &'a CampaignInput,
    baseline: Option<&'a Baseline>,
    thread_count: usize,
    deadline: Option<Instant>,
    /// Those of all started runners, or `None` once they are aborted.
    abort_handles: Mutex<Option<Vec<AbortHandle>>>,
}

impl<'a> ExecutorThreads<'a> {
    pub fn new(
        input: &'a CampaignInput,
        baseline: Option<&'a Baseline>,
        thread_count: usize,
        deadline: Option<Instant>,
    ) -> Self {
        Self {
            input,
            baseline,
            thread_count,
            deadline,
            abort_handles: Mutex::new(Some(Vec::new())),
        }
    }

    /// Calls `run_task` for each of `tasks`, and passes the results to `receive_result` on this thread. While no result
    /// arrives, that gets `None` at intervals. At the deadline, the running executions are aborted and have no result.
    pub fn run_tasks<T: Sync, R: Send>(
        &self,
        tasks: &[T],
        run_task: impl Fn(&mut LocalExecutor<'_>, &T) -> R + Sync,
        mut receive_result: impl FnMut(Option<(&T, R)>) -> CliResult<()>,
    ) -> CliResult<()> {
        let next_index = AtomicUsize::new(0);
        let (sender, receiver) = mpsc::channel();
        std::thread::scope(|scope| {
            for sender in vec![sender; self.thread_count.min(tasks.len())] {
                let (next_index, run_task) = (&next_index, &run_task);
                scope.spawn(move || {
                    let mut executor = LocalExecutor {
                        threads: self,
                        current: None,
                        baseline: None,
                    };
                    while let Some(task) = tasks.get(next_index.fetch_add(1, Relaxed))
                        && sender.send((task, run_task(&mut executor, task))).is_ok()
                    {
                    }
                });
            }
            let mut result = Ok(());
            while result.is_ok()
                && self
                    .deadline
                    .is_none_or(|deadline| Instant::now() < deadline)
            {
                result = match receiver.recv_timeout(POLL_INTERVAL) {
                    Err(RecvTimeoutError::Disconnected) => return Ok(()),
                    message => receive_result(message.ok()),
                };
            }
            drop(receiver);
            for handle in self.lock_abort_handles().take().unwrap_or_default() {
                handle.abort();
            }
            result
        })
    }

    fn lock_abort_handles(&self) -> MutexGuard<'_, Option<Vec<AbortHandle>>> {
        self.abort_handles
            .lock()
            .expect("no holder of the lock panics")
    }

    fn start_executor(&self, role: BuildRole) -> Result<Executor, ExecutorError> {
        let create_abort_error = || ExecutorError::Host("the executions were aborted".into());
        if self.lock_abort_handles().is_none() {
            return Err(create_abort_error());
        }
        let executor = match role {
            BuildRole::Current => Executor::start(
                &self.input.build,
                Some(self.input.spec.environment.containment_level),
            )?,
            BuildRole::Baseline => {
                let baseline = self.baseline.expect("the gate has checked `has_baseline`");
                Executor::start(&baseline.build, baseline.containment_level)?
            }
        };
        (self.lock_abort_handles().as_mut())
            .ok_or_else(create_abort_error)?
            .push(executor.get_abort_handle());
        Ok(executor)
    }
}

/// The runners of one thread. Each starts at its first use.
pub struct LocalExecutor<'a> {
    threads: &'a ExecutorThreads<'a>,
    current: Option<Executor>,
    baseline: Option<Executor>,
}

impl LocalExecutor<'_> {
    pub fn generate_plan(&mut self, seed: Seed) -> Result<Plan, ExecutorError> {
        let scenario = &self.threads.input.scenario;
        retry_host_errors(|| {
            self.use_executor(BuildRole::Current, |executor| {
                executor.generate_plan(scenario, seed)
            })
        })
    }

    /// After an error, the next call starts another runner.
    fn use_executor<T>(
        &mut self,
        role: BuildRole,
        operation: impl FnOnce(&mut Executor) -> Result<T, ExecutorError>,
    ) -> Result<T, ExecutorError> {
        let slot = match role {
            BuildRole::Current => &mut self.current,
            BuildRole::Baseline => &mut self.baseline,
        };
        let mut executor = slot
            .take()
            .map_or_else(|| self.threads.start_executor(role), Ok)?;
        let value = operation(&mut executor)?;
        *slot = Some(executor);
        Ok(value)
    }
}

impl PlanExecutor for LocalExecutor<'_> {
    fn get_contract(&self) -> Contract {
        self.threads.input.description.contract.clone()
    }

    fn has_baseline(&self) -> bool {
        self.threads.baseline.is_some()
    }

    fn execute_plan(
        &mut self,
        role: BuildRole,
        plan: &Plan,
        mut recording: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, GateError> {
        if !retry_host_errors(|| {
            self.use_executor(role, |executor| Ok(executor.is_plan_supported(plan)))
        })? {
            return Ok(None);
        }
        retry_failed_attempts(self.threads.input.spec.limits, |limits| {
            self.use_executor(role, |executor| {
                executor.execute_candidate(plan, limits, recording.as_deref_mut())
            })
        })
    }
}
