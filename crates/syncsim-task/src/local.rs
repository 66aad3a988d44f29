//! Runs the tasks of several builds on this machine's cores, oldest first.

use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use syncsim_executor::{AbortHandle, Build, Executor, ExecutorError};
use syncsim_runner::{BuildDigest, ContainmentLevel};

use crate::execution::run_task;
use crate::queue::{JobCounts, OutputReceiver, QueueBackend, create_deadline_error};
use crate::task::{PlanTask, TaskResult};

type ExecutorKey = (BuildDigest, Option<ContainmentLevel>);

/// Dropping it aborts the tasks of its queues, and ends their runners.
pub struct LocalPool {
    shared: Arc<SharedState>,
}

struct SharedState {
    state: Mutex<State>,
    has_work: Condvar,
    job_count: usize,
}

#[derive(Default)]
struct State {
    waiting_tasks: BTreeMap<u64, WaitingTask>,
    /// A task has its handle once its runner has started.
    running_tasks: BTreeMap<u64, Option<AbortHandle>>,
    /// The most recently used last.
    idle_executors: Vec<(ExecutorKey, Executor)>,
    threads: Vec<JoinHandle<()>>,
    next_task_id: u64,
    reserved_job_count: usize,
    abort_reason: Option<String>,
}

struct WaitingTask {
    build: Build,
    level: Option<ContainmentLevel>,
    task: Arc<PlanTask>,
    sender: mpsc::Sender<TaskResult>,
}

struct LocalBackend {
    shared: Arc<SharedState>,
    build: Build,
    level: Option<ContainmentLevel>,
}

/// A task that has started runs to its end, which is cheaper than a new runner.
struct CancelOnDrop(Arc<SharedState>, u64);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.lock_state().waiting_tasks.remove(&self.1);
    }
}

impl LocalPool {
    /// Threads and runners start when tasks need them.
    pub fn new(job_count: usize) -> Self {
        let shared = SharedState {
            state: Mutex::default(),
            has_work: Condvar::new(),
            job_count: job_count.max(1),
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

    /// Leaves `job_count` cores to other processes, but keeps one.
    pub fn reserve_jobs(&self, job_count: usize) {
        self.shared.lock_state().reserved_job_count = job_count;
        self.shared.has_work.notify_all();
    }

    /// Ends every running, waiting and later task with the error `reason`.
    fn abort_tasks(&self, reason: &str) {
        let mut state = self.shared.lock_state();
        state.abort_reason.get_or_insert_with(|| reason.to_owned());
        state.waiting_tasks.clear();
        (state.running_tasks.values().flatten()).for_each(AbortHandle::abort);
        self.shared.has_work.notify_all();
    }
}

impl Drop for LocalPool {
    fn drop(&mut self) {
        self.abort_tasks("the command has ended");
        let mut state = self.shared.lock_state();
        let executors = std::mem::take(&mut state.idle_executors);
        let threads = std::mem::take(&mut state.threads);
        drop(state);
        drop(executors);
        threads.into_iter().for_each(|thread| drop(thread.join()));
    }
}

impl QueueBackend for LocalBackend {
    fn start_task(&self, task: Arc<PlanTask>) -> OutputReceiver {
        let (sender, receiver) = mpsc::channel();
        let mut state = self.shared.lock_state();
        state.next_task_id += 1;
        let id = state.next_task_id;
        if state.abort_reason.is_none() {
            let task = WaitingTask {
                build: self.build.clone(),
                level: self.level,
                task,
                sender,
            };
            state.waiting_tasks.insert(id, task);
            if state.threads.len() < state.count_tasks().min(self.shared.job_count) {
                let shared = self.shared.clone();
                (state.threads).push(std::thread::spawn(move || shared.serve_tasks()));
            }
        }
        drop(state);
        self.shared.has_work.notify_one();
        let guard = CancelOnDrop(self.shared.clone(), id);
        // The mutex only makes the closure `Sync`.
        let receiver = Mutex::new(receiver);
        Box::new(move |deadline| {
            let guard = guard;
            let receiver = receiver.into_inner().expect("it was never locked");
            let get_timeout =
                |deadline: Instant| deadline.saturating_duration_since(Instant::now());
            match receiver.recv_timeout(deadline.map_or(Duration::MAX, get_timeout)) {
                Ok(result) => result,
                Err(mpsc::RecvTimeoutError::Timeout) => {
                    if let Some(Some(handle)) = guard.0.lock_state().running_tasks.get(&id) {
                        handle.abort();
                    }
                    Err(create_deadline_error())
                }
                Err(_) => Err(guard.0.lock_state().create_abort_error()),
            }
        })
    }

    fn count_jobs(&self) -> JobCounts {
        let state = self.shared.lock_state();
        let total_count = self.shared.count_usable_jobs(&state);
        JobCounts {
            total_count,
            idle_count: total_count.saturating_sub(state.count_tasks()),
        }
    }
}

impl State {
    fn count_tasks(&self) -> usize {
        self.waiting_tasks.len() + self.running_tasks.len()
    }

    fn create_abort_error(&self) -> ExecutorError {
        let reason = self.abort_reason.as_deref();
        ExecutorError::Host(reason.unwrap_or("the task's thread panicked").to_owned())
    }
}

impl SharedState {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    fn count_usable_jobs(&self, state: &State) -> usize {
        (self.job_count.saturating_sub(state.reserved_job_count)).max(1)
    }

    fn serve_tasks(&self) {
        let mut state = self.lock_state();
        while state.abort_reason.is_none() {
            let has_job = state.running_tasks.len() < self.count_usable_jobs(&state);
            let Some((id, task)) = has_job.then(|| state.waiting_tasks.pop_first()).flatten()
            else {
                state = (self.has_work.wait(state)).expect("no holder of the lock panics");
                continue;
            };
            let key = (task.build.get_digest(), task.level);
            let index = (state.idle_executors.iter()).rposition(|(other, _)| *other == key);
            let executor = index.map(|index| state.idle_executors.remove(index).1);
            state.running_tasks.insert(id, None);
            drop(state);
            let result = self.run_on_executor(id, &task, executor);
            state = self.lock_state();
            state.running_tasks.remove(&id);
            if state.abort_reason.is_none() {
                _ = task.sender.send(result.map(|(output, executor)| {
                    state.idle_executors.push((key, executor));
                    output
                }));
            }
        }
    }

    /// After an error, the next task starts another runner.
    fn run_on_executor(
        &self,
        id: u64,
        task: &WaitingTask,
        executor: Option<Executor>,
    ) -> Result<(crate::TaskOutput, Executor), ExecutorError> {
        let mut executor = executor.map_or_else(|| Executor::start(&task.build, task.level), Ok)?;
        let mut state = self.lock_state();
        if state.abort_reason.is_some() {
            return Err(state.create_abort_error());
        }
        (state.running_tasks).insert(id, Some(executor.get_abort_handle()));
        drop(state);
        Ok((run_task(&mut executor, &task.task)?, executor))
    }
}
