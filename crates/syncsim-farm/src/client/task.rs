//! The client's end of a task queue. It submits tasks again when a new leader has lost them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use syncsim_blob::Blob;
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep;

use super::{ClientError, FarmClient, create_mismatch_error};
use crate::id::MachineId;
use crate::limits::{MAX_PAYLOAD_BYTES, MAX_SPECULATIVE_JOB_COUNT};
use crate::message::{
    BuildKey, FarmError, Payload, QueueOwner, QueueStatus, Request, Response, TaskIndex,
    TaskRequest, TaskResponse,
};

const POLL_WAIT: Duration = Duration::from_millis(500);
/// How long the client waits after the leader has refused tasks for lack of memory.
const REFUSAL_DELAY: Duration = Duration::from_millis(200);
const MAX_REQUEST_TASK_COUNT: usize = 1024;

#[derive(Clone, Debug, thiserror::Error)]
pub enum QueueError {
    /// Workers were killed or lost during several attempts. A new task may succeed.
    #[error("{0}")]
    AttemptsExhausted(String),
    #[error(transparent)]
    Farm(#[from] ClientError),
    #[error("{0}")]
    Aborted(String),
}

/// An output with the machine that has computed it. A leader of protocol version 4 names none.
pub type AttributedOutput = Result<(Payload, Option<MachineId>), QueueError>;

struct Task {
    input: Payload,
    /// The generation of the queue that has confirmed the task.
    generation: Option<u64>,
    sender: oneshot::Sender<AttributedOutput>,
}

#[derive(Default)]
struct State {
    tasks: BTreeMap<TaskIndex, Task>,
    unsent_tasks: BTreeSet<TaskIndex>,
    canceled_tasks: Vec<TaskIndex>,
    next_index: TaskIndex,
    /// That of the latest reply.
    generation: Option<u64>,
    status: Option<QueueStatus>,
    /// The message of the latest `Busy`.
    refusal: Option<String>,
    error: Option<QueueError>,
}

/// Tasks progress while [`Self::run_exchanges`] is polled. The other methods work on any thread.
pub struct QueueClient {
    client: FarmClient,
    queue_key: u64,
    build: BuildKey,
    owner: Option<QueueOwner>,
    state: Mutex<State>,
    has_changes: Notify,
}

/// Dropping it cancels the task.
pub struct PendingOutput {
    queue: Arc<QueueClient>,
    index: TaskIndex,
    receiver: oneshot::Receiver<AttributedOutput>,
}

impl PendingOutput {
    pub async fn wait_for_output(mut self) -> Result<Payload, QueueError> {
        Ok(self.receive_output().await?.0)
    }

    /// It may be canceled and called again, until it or [`Self::try_receive_output`] has returned the output.
    pub async fn receive_output(&mut self) -> AttributedOutput {
        let result = (&mut self.receiver).await;
        result.expect("the queue answers each task that is not canceled")
    }

    pub fn try_receive_output(&mut self) -> Option<AttributedOutput> {
        self.receiver.try_recv().ok()
    }
}

impl Drop for PendingOutput {
    fn drop(&mut self) {
        let mut state = self.queue.lock_state();
        if state.tasks.remove(&self.index).is_some() && !state.unsent_tasks.remove(&self.index) {
            state.canceled_tasks.push(self.index);
            self.queue.has_changes.notify_one();
        }
    }
}

impl QueueClient {
    /// The build must be uploaded first. `queue_key` must be random.
    pub fn new(client: FarmClient, build: BuildKey, queue_key: u64) -> Arc<Self> {
        Self::with_owner(client, build, queue_key, None)
    }

    /// With `owner`, the queue is speculative, and `client` must be that of the worker.
    pub fn with_owner(
        client: FarmClient,
        build: BuildKey,
        queue_key: u64,
        owner: Option<QueueOwner>,
    ) -> Arc<Self> {
        Arc::new(Self {
            client,
            queue_key,
            build,
            owner,
            state: Mutex::default(),
            has_changes: Notify::new(),
        })
    }

    pub fn add_task(self: &Arc<Self>, input: Payload) -> PendingOutput {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.lock_state();
        let index = state.next_index;
        state.next_index = index.strict_add(1);
        if let Some(error) = &state.error {
            _ = sender.send(Err(error.clone()));
        } else {
            let task = Task {
                input,
                generation: None,
                sender,
            };
            state.tasks.insert(index, task);
            state.unsent_tasks.insert(index);
            if let Some(status) = &mut state.status {
                status.idle_job_count = status.idle_job_count.saturating_sub(1);
            }
            self.has_changes.notify_one();
        }
        PendingOutput {
            queue: self.clone(),
            index,
            receiver,
        }
    }

    /// Returns `None` until the leader has answered. The idle count is less the tasks added since.
    pub fn get_status(&self) -> Option<QueueStatus> {
        self.lock_state().status.clone()
    }

    /// Counts the tasks that have no output and are not canceled.
    pub fn count_pending_tasks(&self) -> usize {
        self.lock_state().tasks.len()
    }

    /// Returns why the farm has not created the queue: the team has too many, or the store is of a release without them.
    pub fn find_refusal(&self) -> Option<String> {
        let state = self.lock_state();
        let refusal = match &state.error {
            Some(QueueError::Farm(ClientError::Farm(FarmError::InvalidRequest(message)))) => {
                Some(message)
            }
            _ => state.refusal.as_ref(),
        };
        refusal.filter(|_| state.generation.is_none()).cloned()
    }

    /// Ends every pending and later task with `error`, unless an earlier error has.
    pub fn abort_tasks(&self, error: QueueError) {
        let mut state = self.lock_state();
        let error = state.error.get_or_insert(error).clone();
        state.unsent_tasks.clear();
        for task in std::mem::take(&mut state.tasks).into_values() {
            _ = task.sender.send(Err(error.clone()));
        }
    }

    /// Returns only after an error that no retry cures, with which it aborts the tasks.
    pub async fn run_exchanges(&self) {
        self.run_exchanges_with_build(&[]).await;
    }

    /// Like [`Self::run_exchanges`]. If the farm has removed the build, it uploads `blobs` again.
    pub async fn run_exchanges_with_build(&self, blobs: &[Blob]) {
        let error = tokio::select! {
            biased;
            error = self.receive_outputs(blobs) => error,
            error = self.send_changes(blobs) => error,
        };
        self.abort_tasks(error.into());
    }

    /// Frees the workers at once. Without it, the leader removes a silent client's queue.
    pub async fn close_queue(&self) -> Result<(), ClientError> {
        let request = TaskRequest {
            is_closing: true,
            ..self.create_request()
        };
        self.exchange_tasks(request, &[]).await.map(drop)
    }

    async fn receive_outputs(&self, blobs: &[Blob]) -> ClientError {
        let mut released_tasks = Vec::new();
        loop {
            let request = TaskRequest {
                released_tasks: std::mem::take(&mut released_tasks),
                wait_millis: POLL_WAIT.as_millis() as u32,
                ..self.create_request()
            };
            let response = match self.exchange_tasks(request, blobs).await {
                Ok(response) => response,
                Err(error) => return error,
            };
            let mut state = self.lock_state();
            state.status = response.status.or(state.status.take());
            let machines = BTreeMap::from_iter(response.output_machines);
            for (index, output) in response.outputs {
                released_tasks.push(index);
                state.unsent_tasks.remove(&index);
                if let Some(task) = state.tasks.remove(&index) {
                    let output = output
                        .map(|payload| (payload, machines.get(&index).copied()))
                        .map_err(QueueError::AttemptsExhausted);
                    _ = task.sender.send(output);
                }
            }
            self.observe_generation(&mut state, response.generation);
        }
    }

    async fn send_changes(&self, blobs: &[Blob]) -> ClientError {
        loop {
            let request = self.take_changes();
            if request.new_tasks.is_empty() && request.released_tasks.is_empty() {
                self.has_changes.notified().await;
                continue;
            }
            let indexes = Vec::from_iter(request.new_tasks.iter().map(|(index, _)| *index));
            let generation = match self.exchange_tasks(request, blobs).await {
                Ok(response) => response.generation,
                Err(error) => return error,
            };
            let mut state = self.lock_state();
            for index in indexes {
                if let Some(task) = state.tasks.get_mut(&index) {
                    task.generation = Some(generation);
                }
            }
            self.observe_generation(&mut state, generation);
        }
    }

    fn take_changes(&self) -> TaskRequest {
        let mut state = self.lock_state();
        let mut request = self.create_request();
        request.released_tasks = std::mem::take(&mut state.canceled_tasks);
        let max_task_count = match self.owner {
            Some(_) => MAX_SPECULATIVE_JOB_COUNT,
            None => MAX_REQUEST_TASK_COUNT,
        };
        let mut request_bytes = 0;
        while request_bytes < MAX_PAYLOAD_BYTES
            && request.new_tasks.len() < max_task_count
            && let Some(index) = state.unsent_tasks.pop_first()
        {
            let input = state.tasks[&index].input.clone();
            request_bytes += input.count_bytes();
            request.new_tasks.push((index, input));
        }
        request
    }

    /// A late reply of an earlier generation only causes repeated submissions, which the leader ignores.
    fn observe_generation(&self, state: &mut State, generation: u64) {
        if state.generation.replace(generation) == Some(generation) {
            return;
        }
        for (&index, task) in &mut state.tasks {
            if (task.generation.take_if(|other| *other != generation)).is_some() {
                state.unsent_tasks.insert(index);
            }
        }
        self.has_changes.notify_one();
    }

    /// A refusal ends when other tasks do. Speculative tasks would be outdated by then.
    async fn exchange_tasks(
        &self,
        request: TaskRequest,
        blobs: &[Blob],
    ) -> Result<TaskResponse, ClientError> {
        let request = Request::ExchangeTasks(Box::new(request));
        loop {
            match self.client.call_leader(&request).await {
                Ok(Response::Tasks(response)) => return Ok(response),
                Ok(_) => return Err(create_mismatch_error()),
                Err(ClientError::Farm(FarmError::Busy(message))) if self.owner.is_none() => {
                    self.lock_state().refusal = Some(message);
                    sleep(REFUSAL_DELAY).await;
                }
                Err(ClientError::Farm(FarmError::NotFound(_))) if !blobs.is_empty() => {
                    self.client.upload_blobs(blobs).await?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn create_request(&self) -> TaskRequest {
        TaskRequest {
            queue_key: self.queue_key,
            build: self.build.clone(),
            new_tasks: Vec::new(),
            released_tasks: Vec::new(),
            wait_millis: 0,
            is_closing: false,
            owner: self.owner,
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}
