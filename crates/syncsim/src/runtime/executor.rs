//! The executor of one node. It polls woken tasks in the order of waking.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{self, Poll, Wake, Waker};

use super::reactor::Reactor;
use crate::ambient::NodeScope;
use crate::invariant::JsonValue;
use crate::{
    AccessChange, Context, DeviceEvent, EngineError, EngineResult, ErrorResponse, Event, Node,
};

/// A handler that needs more polls than this has a task that never waits for an event.
const MAX_POLL_COUNT: u32 = 1_000_000;

type TaskId = u64;

/// The IDs of woken tasks. It is thread-safe only because a `Waker` must be.
#[derive(Clone, Default)]
struct ReadyQueue(Arc<Mutex<VecDeque<TaskId>>>);

impl ReadyQueue {
    fn lock(&self) -> MutexGuard<'_, VecDeque<TaskId>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn pop_task(&self) -> Option<TaskId> {
        self.lock().pop_front()
    }
}

struct TaskWaker {
    id: TaskId,
    is_queued: AtomicBool,
    queue: ReadyQueue,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, Ordering::Relaxed) {
            self.queue.lock().push_back(self.id);
        }
    }
}

struct Task {
    future: Pin<Box<dyn Future<Output = EngineResult<()>>>>,
    waker: Arc<TaskWaker>,
}

#[derive(Default)]
pub(super) struct Executor {
    tasks: RefCell<BTreeMap<TaskId, Task>>,
    next_id: Cell<TaskId>,
    queue: ReadyQueue,
}

impl Executor {
    /// An error of `future` becomes the error of the handler that polls it.
    pub(super) fn spawn_task(&self, future: impl Future<Output = EngineResult<()>> + 'static) {
        let id = self.next_id.replace(self.next_id.get() + 1);
        let waker = Arc::new(TaskWaker {
            id,
            is_queued: AtomicBool::new(false),
            queue: self.queue.clone(),
        });
        waker.wake_by_ref();
        let future = Box::pin(future);
        self.tasks.borrow_mut().insert(id, Task { future, waker });
    }

    fn run_until_stalled(&self) -> EngineResult<()> {
        for _ in 0..MAX_POLL_COUNT {
            let Some(id) = self.queue.pop_task() else {
                return Ok(());
            };
            // The task leaves the map while it runs, because it may spawn others.
            let Some(mut task) = self.tasks.borrow_mut().remove(&id) else {
                continue;
            };
            task.waker.is_queued.store(false, Ordering::Relaxed);
            let waker = Waker::from(Arc::clone(&task.waker));
            match (task.future.as_mut()).poll(&mut task::Context::from_waker(&waker)) {
                Poll::Ready(result) => result?,
                Poll::Pending => _ = self.tasks.borrow_mut().insert(id, task),
            }
        }
        Err(EngineError::with_kind(
            "executor_never_stalls",
            format!(
                "tasks were polled {MAX_POLL_COUNT} times without waiting for a timer, message or \
                 sync; virtual time cannot advance during a busy loop, so add a `sleep`"
            ),
        ))
    }
}

/// One start of an async client or backend.
pub struct AsyncNode {
    scope: NodeScope,
    executor: Rc<Executor>,
    reactor: Rc<Reactor>,
    /// The engine's state outside its tasks, which a crash drops after them.
    state: Option<Rc<dyn Any>>,
}

impl Drop for AsyncNode {
    fn drop(&mut self) {
        let tasks = self.executor.tasks.take().into_values();
        let values = tasks.map(|task| Rc::new(task) as Rc<dyn Any>);
        self.scope.drop_in_crash(values.chain(self.state.take()));
    }
}

impl AsyncNode {
    pub(super) fn new(state: Option<Rc<dyn Any>>) -> Self {
        let scope = NodeScope::default();
        Self {
            executor: scope.get_local(),
            reactor: scope.get_local(),
            scope,
            state,
        }
    }

    /// Spawns `future` and polls all tasks until they stall.
    pub(super) fn run_task(
        &self,
        context: &mut Context<'_>,
        future: impl Future<Output = EngineResult<()>> + 'static,
    ) -> EngineResult<()> {
        self.executor.spawn_task(future);
        (self.scope).enter(context, || self.executor.run_until_stalled())
    }
}

impl Node for AsyncNode {
    fn report_state(&mut self, context: &mut Context<'_>) -> EngineResult<JsonValue> {
        self.scope.enter(context, super::state::read_exposed_state)
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        self.reactor.record_access_change(change);
        (self.scope).enter(context, || self.executor.run_until_stalled())
    }

    /// The close that follows wakes the tasks.
    fn handle_error_response(
        &mut self,
        _context: &mut Context<'_>,
        response: ErrorResponse,
    ) -> EngineResult<()> {
        self.reactor.record_error_response(response);
        Ok(())
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        self.reactor.record_event(event);
        (self.scope).enter(context, || self.executor.run_until_stalled())
    }

    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        self.reactor.record_device_event(event);
        (self.scope).enter(context, || self.executor.run_until_stalled())?;
        self.reactor.unhandled_error.take().map_or(Ok(()), Err)
    }
}
