//! Spawning tasks.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};

use super::executor::Executor;
use crate::EngineResult;
use crate::ambient::{get_node_local, is_crashing};

struct JoinState<T> {
    output: Option<T>,
    is_finished: bool,
    is_aborted: bool,
    task_waker: Option<Waker>,
    joiner_waker: Option<Waker>,
}

/// Awaiting it gives the task's output, or `None` after [`JoinHandle::abort`]. Dropping it lets the
/// task run on.
pub struct JoinHandle<T>(Arc<Mutex<JoinState<T>>>);

impl<T> JoinHandle<T> {
    /// Drops the task's future instead of polling it again.
    pub fn abort(&self) {
        let mut state = self.lock();
        state.is_aborted = true;
        state.task_waker.take().into_iter().for_each(Waker::wake);
    }

    fn lock(&self) -> MutexGuard<'_, JoinState<T>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Polls `future` until it completes or is aborted.
    async fn drive_future(&self, future: impl Future<Output = T>) -> Option<T> {
        let mut future = pin!(future);
        poll_fn(|context| {
            if self.lock().is_aborted {
                return Poll::Ready(None);
            }
            self.lock().task_waker = Some(context.waker().clone());
            future.as_mut().poll(context).map(Some)
        })
        .await
    }
}

impl<T> Future for JoinHandle<T> {
    type Output = Option<T>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<T>> {
        let mut state = self.lock();
        if state.is_finished {
            return Poll::Ready(state.output.take());
        }
        state.joiner_waker = Some(context.waker().clone());
        Poll::Pending
    }
}

/// Starts a task on the running node. Its first poll is in the current handler.
#[track_caller]
pub fn spawn<T: 'static>(future: impl Future<Output = T> + 'static) -> JoinHandle<T> {
    let handle = JoinHandle(Arc::new(Mutex::new(JoinState {
        output: None,
        is_finished: false,
        is_aborted: false,
        task_waker: None,
        joiner_waker: None,
    })));
    let task_handle = JoinHandle(Arc::clone(&handle.0));
    spawn_checked(async move {
        let output = task_handle.drive_future(future).await;
        let mut state = task_handle.lock();
        (state.output, state.is_finished) = (output, true);
        state.joiner_waker.take().into_iter().for_each(Waker::wake);
        Ok(())
    });
    handle
}

/// Starts a background task whose error fails the `engine_error` oracle.
#[track_caller]
pub fn spawn_checked(future: impl Future<Output = EngineResult<()>> + 'static) {
    if is_crashing() {
        // Its destructor may spawn another task, and so on without end.
        return std::mem::forget(future);
    }
    get_node_local::<Executor>().spawn_task(future);
}

/// Lets the other ready tasks run first. Virtual time does not advance.
pub async fn yield_now() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
