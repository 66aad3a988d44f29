//! Runs the tasks of several builds on this machine's cores, oldest first.

use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, mpsc};
use std::task::Poll;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use syncsim_core::plan::Plan;
use syncsim_core::result::ExecutionResult;
use syncsim_executor::{AbortHandle, Build, Executor, ExecutorError, unpin_thread};
use syncsim_runner::{Attempt, BuildDigest, ContainmentLevel, ExecutionLimits};
use syncsim_shrink::Subsearch;

use super::interface::{
    JobCounts, OutputReceiver, QueueBackend, ResultPreview, RoundOutput, SpeculativeRound,
    StartedSubsearch, create_deadline_error,
};
use crate::execution::run_task;
use crate::spread::batch::CandidateBatch;
use crate::task::{PlanTask, TaskOutput, TaskResult, create_subsearch_tasks};

/// A canceled task that is younger runs to its end, which is cheaper than starting a new runner.
const MIN_ABORT_AGE: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

type ExecutorKey = (BuildDigest, Option<ContainmentLevel>);

/// Dropping it aborts the tasks of its queues, and ends their runners.
pub struct LocalPool {
    shared: Arc<SharedState>,
}

struct SharedState {
    state: Mutex<State>,
    has_work: Condvar,
}

#[derive(Default)]
struct State {
    waiting_tasks: BTreeMap<u64, WaitingTask>,
    /// A task has its start time and its handle once its runner has started.
    running_tasks: BTreeMap<u64, Option<(Instant, AbortHandle)>>,
    /// The most recently used last.
    idle_executors: Vec<(ExecutorKey, Executor)>,
    threads: Vec<JoinHandle<()>>,
    next_task_id: u64,
    job_count: usize,
    /// Of all executions, including canceled ones.
    cpu_micros: u64,
    is_closed: bool,
}

struct WaitingTask {
    build: Build,
    level: Option<ContainmentLevel>,
    task: Arc<PlanTask>,
    sender: mpsc::Sender<RoundOutput>,
    /// Only a speculative task has one.
    preview: Option<Arc<OnceLock<ExecutionResult>>>,
}

struct LocalBackend {
    shared: Arc<SharedState>,
    build: Build,
    level: Option<ContainmentLevel>,
}

/// A submitted task. Dropping it cancels the task.
pub(crate) struct Ticket {
    shared: Arc<SharedState>,
    id: u64,
    /// The mutex only makes the ticket `Sync`.
    receiver: Mutex<mpsc::Receiver<RoundOutput>>,
    /// Such a task may take minutes, so its cancellation aborts it at any age.
    is_speculative: bool,
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.withdraw_task();
        if self.is_speculative {
            self.abort_task(Duration::ZERO);
        } else {
            self.abort_task(MIN_ABORT_AGE);
        }
    }
}

impl Ticket {
    /// Returns `None` if the task has not ended.
    pub fn try_receive_output(&self) -> Option<RoundOutput> {
        let receiver = self.receiver.lock().expect("no holder panics");
        match receiver.try_recv() {
            Ok(output) => Some(output),
            Err(mpsc::TryRecvError::Empty) => None,
            Err(mpsc::TryRecvError::Disconnected) => Some(Err(self.create_loss_error()).into()),
        }
    }

    fn create_loss_error(&self) -> ExecutorError {
        if self.shared.lock_state().is_closed {
            create_closed_error()
        } else {
            ExecutorError::Host("the task's thread panicked".to_owned())
        }
    }

    /// Returns true if the task had not started. It then never does.
    pub fn withdraw_task(&self) -> bool {
        let mut state = self.shared.lock_state();
        state.waiting_tasks.remove(&self.id).is_some()
    }

    /// Returns false if the pool starts no task now.
    pub fn has_jobs(&self) -> bool {
        self.shared.lock_state().job_count > 0
    }

    fn abort_task(&self, min_age: Duration) {
        let mut state = self.shared.lock_state();
        match state.running_tasks.get(&self.id) {
            Some(Some((start_time, handle))) if start_time.elapsed() >= min_age => handle.abort(),
            // Its runner is starting, and will not execute a task without an entry.
            Some(None) if min_age.is_zero() => _ = state.running_tasks.remove(&self.id),
            _ => {}
        }
    }

    /// Waits until `deadline`, at which it aborts the task.
    fn wait_for_output(self, deadline: Option<Instant>) -> RoundOutput {
        loop {
            if let Some(output) = self.poll_output(deadline, None) {
                return output;
            }
        }
    }

    /// Returns `None` if the task has not ended within [`POLL_INTERVAL`]. It aborts the task at
    /// `deadline`, or if `abort_handle` is aborted.
    pub fn poll_output(
        &self,
        deadline: Option<Instant>,
        abort_handle: Option<&AbortHandle>,
    ) -> Option<RoundOutput> {
        let receiver = self.receiver.lock().expect("no holder panics");
        let remaining_time = deadline.map(|time| time.saturating_duration_since(Instant::now()));
        let timeout = remaining_time.map_or(POLL_INTERVAL, |time| time.min(POLL_INTERVAL));
        let error = match receiver.recv_timeout(timeout) {
            Ok(output) => return Some(output),
            Err(mpsc::RecvTimeoutError::Disconnected) => self.create_loss_error(),
            Err(_) if Some(timeout) == remaining_time => create_deadline_error(),
            Err(_) => abort_handle?.check_not_aborted().err()?,
        };
        self.abort_task(Duration::ZERO);
        Some(Err(error).into())
    }
}

/// Gives each of `subsearches` of `plan` to `submit_task`.
pub(crate) fn start_on_pool(
    plan: &Plan,
    limits: ExecutionLimits,
    subsearches: impl Iterator<Item = Subsearch>,
    submit_task: impl Fn(Arc<PlanTask>) -> Ticket,
) -> Vec<StartedSubsearch> {
    let start_task = |(subsearch, task)| -> StartedSubsearch {
        let ticket = submit_task(Arc::new(task));
        let poll_result = move || match ticket.try_receive_output() {
            None => Poll::Pending,
            Some(RoundOutput { result, .. }) => {
                Poll::Ready(result.ok().and_then(TaskOutput::into_subsearch_result))
            }
        };
        (subsearch, Box::new(poll_result))
    };
    let tasks = create_subsearch_tasks(plan, limits, subsearches, |it| {
        CandidateBatch::new(None, it)
    });
    tasks.map(start_task).collect()
}

fn create_closed_error() -> ExecutorError {
    ExecutorError::Host("the command has ended".to_owned())
}

impl LocalPool {
    /// Threads and runners start when tasks need them.
    pub fn new(job_count: usize) -> Self {
        let state = State {
            job_count,
            ..State::default()
        };
        let shared = SharedState {
            state: Mutex::new(state),
            has_work: Condvar::new(),
        };
        Self {
            shared: Arc::new(shared),
        }
    }

    pub fn create_backend(
        &self,
        build: Build,
        level: Option<ContainmentLevel>,
    ) -> Arc<dyn QueueBackend> {
        Arc::new(LocalBackend {
            shared: self.shared.clone(),
            build,
            level,
        })
    }

    /// Running tasks continue even if they are more than `job_count`.
    pub(crate) fn set_job_count(&self, job_count: usize) {
        let mut state = self.shared.lock_state();
        if std::mem::replace(&mut state.job_count, job_count) < job_count {
            self.shared.start_threads(&mut state);
            self.shared.has_work.notify_all();
        }
    }

    pub(crate) fn submit_task(
        &self,
        build: &Build,
        level: Option<ContainmentLevel>,
        task: Arc<PlanTask>,
    ) -> Ticket {
        self.shared.submit_task(build, level, task)
    }

    pub(crate) fn submit_speculative_task(
        &self,
        build: &Build,
        level: Option<ContainmentLevel>,
        task: Arc<PlanTask>,
    ) -> (Ticket, ResultPreview) {
        self.shared.submit_speculative_task(build, level, task)
    }

    pub(crate) fn count_jobs(&self) -> JobCounts {
        self.shared.lock_state().count_jobs()
    }

    /// Ends every running, waiting and later task. Returns the CPU time of all executions.
    pub(crate) fn end_tasks(&self) -> u64 {
        let mut state = self.shared.lock_state();
        state.is_closed = true;
        state.waiting_tasks.clear();
        for (_, handle) in state.running_tasks.values().flatten() {
            handle.abort();
        }
        let executors = std::mem::take(&mut state.idle_executors);
        let threads = std::mem::take(&mut state.threads);
        drop(state);
        self.shared.has_work.notify_all();
        drop(executors);
        for thread in threads {
            // A panic has been printed, and its task has reported it.
            _ = thread.join();
        }
        self.shared.lock_state().cpu_micros
    }
}

impl Drop for LocalPool {
    fn drop(&mut self) {
        self.end_tasks();
    }
}

impl QueueBackend for LocalBackend {
    fn start_round(&self, task: Arc<PlanTask>) -> OutputReceiver {
        let ticket = self.shared.submit_task(&self.build, self.level, task);
        Box::new(move |deadline| ticket.wait_for_output(deadline))
    }

    fn start_speculative_round(
        &self,
        task: Arc<PlanTask>,
        _: Option<&Plan>,
    ) -> Option<SpeculativeRound> {
        if self.count_jobs().idle_count <= 1 {
            return None;
        }
        let (ticket, preview) = self
            .shared
            .submit_speculative_task(&self.build, self.level, task);
        Some((
            Box::new(move |deadline| ticket.wait_for_output(deadline)),
            preview,
        ))
    }

    fn start_subsearches(
        &self,
        plan: &Plan,
        limits: ExecutionLimits,
        subsearches: &mut dyn Iterator<Item = Subsearch>,
    ) -> Vec<StartedSubsearch> {
        // The search's own samples need a job slot too.
        let idle_count = self.count_jobs().idle_count.saturating_sub(1);
        start_on_pool(plan, limits, subsearches.take(idle_count), |task| {
            self.shared.submit_task(&self.build, self.level, task)
        })
    }

    fn count_jobs(&self) -> JobCounts {
        self.shared.lock_state().count_jobs()
    }
}

impl State {
    fn count_tasks(&self) -> usize {
        self.waiting_tasks.len() + self.running_tasks.len()
    }

    fn count_jobs(&self) -> JobCounts {
        JobCounts {
            total_count: self.job_count,
            idle_count: self.job_count.saturating_sub(self.count_tasks()),
        }
    }

    fn take_next_task(&mut self) -> Option<(u64, WaitingTask)> {
        if self.running_tasks.len() >= self.job_count {
            return None;
        }
        let (id, task) = self.waiting_tasks.pop_first()?;
        self.running_tasks.insert(id, None);
        Some((id, task))
    }
}

impl SharedState {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    fn submit_task(
        self: &Arc<Self>,
        build: &Build,
        level: Option<ContainmentLevel>,
        task: Arc<PlanTask>,
    ) -> Ticket {
        self.add_task(build, level, task, None)
    }

    fn submit_speculative_task(
        self: &Arc<Self>,
        build: &Build,
        level: Option<ContainmentLevel>,
        task: Arc<PlanTask>,
    ) -> (Ticket, ResultPreview) {
        let preview = Arc::new(OnceLock::new());
        let ticket = self.add_task(build, level, task, Some(preview.clone()));
        (ticket, Box::new(move || preview.get().cloned()))
    }

    fn add_task(
        self: &Arc<Self>,
        build: &Build,
        level: Option<ContainmentLevel>,
        task: Arc<PlanTask>,
        preview: Option<Arc<OnceLock<ExecutionResult>>>,
    ) -> Ticket {
        let is_speculative = preview.is_some();
        let (sender, receiver) = mpsc::channel();
        let mut state = self.lock_state();
        state.next_task_id += 1;
        let id = state.next_task_id;
        if !state.is_closed {
            let task = WaitingTask {
                build: build.clone(),
                level,
                task,
                sender,
                preview,
            };
            state.waiting_tasks.insert(id, task);
            self.start_threads(&mut state);
        }
        drop(state);
        self.has_work.notify_one();
        Ticket {
            shared: self.clone(),
            id,
            receiver: Mutex::new(receiver),
            is_speculative,
        }
    }

    fn start_threads(self: &Arc<Self>, state: &mut State) {
        while state.threads.len() < state.count_tasks().min(state.job_count) {
            let shared = self.clone();
            match std::thread::Builder::new().spawn(move || shared.serve_tasks()) {
                Ok(thread) => state.threads.push(thread),
                // The threads that exist run the waiting tasks in turn.
                Err(_) if !state.threads.is_empty() => return,
                Err(error) => {
                    let error = ExecutorError::Host(format!("cannot start a thread: {error}"));
                    for task in std::mem::take(&mut state.waiting_tasks).into_values() {
                        _ = task.sender.send(Err(error.clone()).into());
                    }
                    return;
                }
            }
        }
    }

    fn serve_tasks(&self) {
        // The thread that has started this one may be pinned to one core.
        unpin_thread();
        let mut state = self.lock_state();
        while !state.is_closed {
            let Some((id, task)) = state.take_next_task() else {
                state = self.has_work.wait(state).expect("no holder panics");
                continue;
            };
            let key = (task.build.get_digest(), task.level);
            let idle_executors = &mut state.idle_executors;
            let index = idle_executors.iter().rposition(|(other, _)| *other == key);
            let mut executor = index.map(|index| idle_executors.remove(index).1);
            drop(state);
            let result = self.run_on_executor(id, &task, &mut executor);
            state = self.lock_state();
            state.running_tasks.remove(&id);
            if state.is_closed {
                break;
            }
            // No ticket can abort the executor from here on, so this check is final.
            let is_aborted = |it: &Executor| it.get_abort_handle().check_not_aborted().is_err();
            if let Some(executor) = executor.take_if(|it| result.is_ok() && !is_aborted(it)) {
                state.idle_executors.push((key, executor));
            }
            if let Some(preview) = &task.preview
                && let Ok(TaskOutput::Candidate(Attempt::Completed(report), _)) = &result
            {
                _ = preview.set(report.result.clone());
            }
            _ = task.sender.send(result.into());
        }
    }

    /// Starts an executor if `executor` has none.
    fn run_on_executor(
        &self,
        id: u64,
        task: &WaitingTask,
        executor: &mut Option<Executor>,
    ) -> TaskResult {
        let executor = match executor {
            Some(executor) => executor,
            None => executor.insert(Executor::start(&task.build, task.level)?),
        };
        let mut state = self.lock_state();
        if state.is_closed || !state.running_tasks.contains_key(&id) {
            return Err(create_closed_error());
        }
        let running_task = (Instant::now(), executor.get_abort_handle());
        state.running_tasks.insert(id, Some(running_task));
        drop(state);
        let previous_cpu_micros = executor.get_total_cpu_micros();
        let result = run_task(executor, &task.task);
        self.lock_state().cpu_micros += executor.get_total_cpu_micros() - previous_cpu_micros;
        result
    }
}
