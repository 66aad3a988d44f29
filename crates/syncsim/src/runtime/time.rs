//! Waiting for virtual time.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use super::reactor::{Reactor, Waiters};
use crate::TimerId;
use crate::ambient::{get_node_local, try_get_node_local, try_with_context, with_context};

/// The future of [`sleep`]. Dropping it cancels its timer.
#[must_use = "dropping it cancels the timer"]
pub struct Sleep(TimerId);

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        match get_node_local::<Reactor>().timers.borrow().get(&self.0) {
            Some(waiters) => waiters.register_unless_ready(None, context.waker()),
            None => Poll::Ready(()),
        }
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if let Some(reactor) = try_get_node_local::<Reactor>()
            && reactor.timers.borrow_mut().remove(&self.0).is_some()
        {
            try_with_context(|context| context.cancel_timer(self.0));
        }
    }
}

/// Completes `duration` after this call, on the monotonic clock.
#[track_caller]
pub fn sleep(duration: Duration) -> Sleep {
    sleep_named("sleep", duration)
}

/// Like [`sleep`], with a timer name for traces and for reports of the busiest timers.
#[track_caller]
pub fn sleep_named(name: &'static str, duration: Duration) -> Sleep {
    let timer = with_context(|context| context.set_timer(name, 0, duration));
    (get_node_local::<Reactor>().timers.borrow_mut()).insert(timer, Waiters::default());
    Sleep(timer)
}

/// The error of [`timeout`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("timed out after {0:?}")]
pub struct TimedOut(pub Duration);

/// Awaits `future`, or drops it once `duration` has passed since the first poll.
pub async fn timeout<F: Future>(duration: Duration, future: F) -> Result<F::Output, TimedOut> {
    let mut future = pin!(future);
    let mut deadline = sleep_named("timeout", duration);
    poll_fn(|context| match future.as_mut().poll(context) {
        Poll::Ready(output) => Poll::Ready(Ok(output)),
        Poll::Pending => (Pin::new(&mut deadline).poll(context)).map(|()| Err(TimedOut(duration))),
    })
    .await
}
