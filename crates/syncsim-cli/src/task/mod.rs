//! Decides where a command's plans run: on a farm's workers, or on this machine's cores.

mod farm_queue;
mod interruption;
mod progress;

use std::ops::Deref;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use syncsim_executor::{Build, ExecutorError};
use syncsim_farm::client::FarmClient;
use syncsim_runner::ContainmentLevel;
use syncsim_task::{LocalPool, TaskQueue};

pub use self::farm_queue::Fallback;
use self::farm_queue::{FarmBackend, FarmQueue};
pub use self::interruption::ANALYSIS_GRACE_PERIOD;
use self::interruption::create_interruptible_queue;
pub use self::progress::{map_concurrently, run_with_progress};
use crate::confinement::warn_if_unconfined;
use crate::error::CliResult;
use crate::local_farm::count_cores;

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct DispatchOptions {
    /// Its requests run on the runtime that is current when a dispatcher is created.
    pub farm: Option<FarmClient>,
    pub fallback: Fallback,
    /// The local job count. The default is the number of cores.
    pub job_count: Option<u32>,
}

impl DispatchOptions {
    /// Selects `farm` unless it has no worker now, as after the end of a nightly fleet.
    pub async fn select_farm(farm: Option<&FarmClient>, job_count: Option<u32>) -> Self {
        let mut options = Self::from_farm(farm, job_count);
        if let Some(client) = farm {
            let status = tokio::time::timeout(STATUS_TIMEOUT, client.get_farm_status()).await;
            options
                .farm
                .take_if(|_| matches!(status, Ok(Ok(it)) if it.fleet.worker_count == 0));
        }
        options
    }

    pub fn from_farm(farm: Option<&FarmClient>, job_count: Option<u32>) -> Self {
        Self {
            farm: farm.cloned(),
            fallback: Fallback::WithoutWorkers,
            job_count,
        }
    }
}

/// A queue with a dispatcher of its own. Dropping it ends the tasks of its clones too.
pub struct OwnedQueue {
    queue: TaskQueue,
    dispatcher: Dispatcher,
}

impl OwnedQueue {
    pub fn new(
        options: DispatchOptions,
        build: &Build,
        level: ContainmentLevel,
        deadline: Option<Instant>,
    ) -> Self {
        let dispatcher = Dispatcher::new(options);
        Self {
            queue: dispatcher
                .create_queue(build, level)
                .with_deadline(deadline),
            dispatcher,
        }
    }

    /// Returns the error of the farm instead of `result` if one has ended a task. That task says nothing about its plan.
    pub fn check_farm_error<T>(&self, result: Result<T, ExecutorError>) -> CliResult<T> {
        let queues = self
            .dispatcher
            .farm_queues
            .lock()
            .expect("no holder panics");
        match queues.iter().find_map(|queue| queue.farm_error.get()) {
            Some(error) => Err(error.clone().into()),
            None => Ok(result?),
        }
    }
}

impl Deref for OwnedQueue {
    type Target = TaskQueue;

    fn deref(&self) -> &TaskQueue {
        &self.queue
    }
}

/// Dropping it ends the tasks of its queues.
pub struct Dispatcher {
    options: DispatchOptions,
    runtime: Option<tokio::runtime::Handle>,
    local_pool: LocalPool,
    farm_queues: Mutex<Vec<Arc<FarmQueue>>>,
}

impl Dispatcher {
    pub fn new(options: DispatchOptions) -> Self {
        Self {
            runtime: (options.farm.as_ref()).map(|_| tokio::runtime::Handle::current()),
            local_pool: LocalPool::new(options.job_count.unwrap_or_else(count_cores) as usize),
            farm_queues: Mutex::default(),
            options,
        }
    }

    /// Nothing is uploaded or started before the queue's first task.
    pub fn create_queue(&self, build: &Build, level: ContainmentLevel) -> TaskQueue {
        if self.options.farm.is_none() && !build.is_wasm() {
            warn_if_unconfined();
        }
        let local_backend = self.local_pool.create_backend(build.clone(), Some(level));
        let Some((client, runtime)) = self.options.farm.clone().zip(self.runtime.clone()) else {
            return create_interruptible_queue(build, local_backend);
        };
        let fallback = self.options.fallback;
        let queue = FarmQueue::new(
            client,
            runtime,
            build.clone(),
            level,
            fallback,
            local_backend,
        );
        (self.farm_queues.lock().expect("no holder panics")).push(queue.clone());
        create_interruptible_queue(build, Arc::new(FarmBackend(queue)))
    }

    /// Leaves `job_count` of this machine's cores to a local farm.
    pub fn reserve_local_jobs(&self, job_count: u64) {
        self.local_pool.reserve_jobs(job_count as usize);
    }
}

impl Drop for Dispatcher {
    fn drop(&mut self) {
        let queues = self.farm_queues.get_mut().expect("no holder panics");
        map_concurrently(queues, |queue| queue.close_queue());
    }
}
