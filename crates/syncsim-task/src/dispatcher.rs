//! Decides where a client's tasks run: on a farm's workers, or on this machine's cores.

use std::ops::Deref;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use syncsim_executor::Build;
use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_runner::ContainmentLevel;

use crate::backend::farm::{DispatchWarning, Fallback, FarmBackend, FarmQueue};
use crate::backend::interruptible::InterruptibleBackend;
use crate::backend::local::LocalPool;
use crate::event::EventSink;
use crate::queue::TaskQueue;

#[derive(Clone)]
pub struct DispatchOptions {
    /// Its requests run on the runtime that is current when a dispatcher is created.
    pub farm: Option<FarmClient>,
    pub fallback: Fallback,
    /// How many tasks may run on this machine at once.
    pub job_count: usize,
    pub report_warning: fn(DispatchWarning<'_>),
    /// Returns when all tasks end, once something such as a signal has decided that.
    pub find_end_time: fn() -> Option<Instant>,
    /// It gets the events of all queues of a dispatcher.
    pub event_sink: Option<EventSink>,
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

    /// Returns the error of the farm if one has ended a task. That task says nothing about its plan.
    pub fn find_farm_error(&self) -> Option<ClientError> {
        let queues = self
            .dispatcher
            .farm_queues
            .lock()
            .expect("no holder panics");
        queues
            .iter()
            .find_map(|queue| queue.farm_error.get().cloned())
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
            runtime: options
                .farm
                .as_ref()
                .map(|_| tokio::runtime::Handle::current()),
            local_pool: LocalPool::new(options.job_count.max(1)),
            farm_queues: Mutex::default(),
            options,
        }
    }

    /// Nothing is uploaded or started before the queue's first task.
    pub fn create_queue(&self, build: &Build, level: ContainmentLevel) -> TaskQueue {
        let options = &self.options;
        let mut backend = self.local_pool.create_backend(build.clone(), Some(level));
        if let Some((client, runtime)) = options.farm.clone().zip(self.runtime.clone()) {
            let queue = FarmQueue::new(
                client,
                runtime,
                build.clone(),
                level,
                options.fallback,
                backend,
                options.report_warning,
            );
            self.farm_queues
                .lock()
                .expect("no holder panics")
                .push(queue.clone());
            backend = Arc::new(FarmBackend(queue));
        } else if !build.is_wasm() {
            (options.report_warning)(DispatchWarning::LocalNativeBuild);
        }
        let backend = InterruptibleBackend {
            backend,
            find_end_time: options.find_end_time,
        };
        TaskQueue::new(build.clone(), Arc::new(backend)).with_event_sink(options.event_sink.clone())
    }
}

impl Drop for Dispatcher {
    fn drop(&mut self) {
        let queues = self.farm_queues.get_mut().expect("no holder panics");
        map_concurrently(queues, |queue| queue.close_queue());
    }
}

/// Calls `function` on a thread of its own for each of `items`. It suits functions that only wait
/// for tasks.
pub fn map_concurrently<T: Sync, R: Send>(
    items: &[T],
    function: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.iter().map(|item| scope.spawn(|| function(item))));
        threads
            .into_iter()
            .map(|thread| {
                thread
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            })
            .collect()
    })
}
