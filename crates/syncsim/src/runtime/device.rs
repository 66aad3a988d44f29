//! The other processes of the device, evictions of its storage, and the life cycle and the queries of its app.

use std::ops::Range;

use super::reactor::poll_reactor;
use crate::ambient::{apply_effect, with_context};
use crate::file_system::{FileHandle, LockMode, StorageError, StorageResult};
use crate::{AppState, NotebookId};

/// See [`Context::notify_device_processes`](crate::Context::notify_device_processes).
#[track_caller]
pub fn notify_processes(payload: &[u8]) {
    apply_effect(|context| context.notify_device_processes(payload));
}

/// Returns the oldest notification of another process that no task has received.
pub async fn receive_notification() -> Vec<u8> {
    poll_reactor(|reactor, waker| {
        let payload = reactor.notifications.borrow_mut().pop_front();
        reactor.device_waiters.register_unless_ready(payload, waker)
    })
    .await
}

/// Returns the oldest change of the app's state that no task has received.
pub async fn receive_app_state() -> AppState {
    poll_reactor(|reactor, waker| {
        let state = reactor.app_states.borrow_mut().pop_front();
        reactor.device_waiters.register_unless_ready(state, waker)
    })
    .await
}

/// Returns the notebook of the oldest change of a query that no task has received.
/// [`Context::find_query`](crate::Context::find_query) returns the query.
pub async fn receive_query_change() -> NotebookId {
    poll_reactor(|reactor, waker| {
        let notebook = reactor.changed_queries.borrow_mut().pop_front();
        reactor
            .device_waiters
            .register_unless_ready(notebook, waker)
    })
    .await
}

/// Completes once the storage has been cleared since the start, or since its previous completion.
pub async fn wait_for_eviction() {
    poll_reactor(|reactor, waker| {
        let eviction = reactor.has_unreported_eviction.take().then_some(());
        reactor
            .device_waiters
            .register_unless_ready(eviction, waker)
    })
    .await
}

/// Like [`Context::try_lock_range`](crate::Context::try_lock_range), but waits while another handle
/// holds a conflicting lock.
pub async fn lock_range(
    handle: FileHandle,
    range: Range<u64>,
    mode: LockMode,
) -> StorageResult<()> {
    poll_reactor(|reactor, waker| {
        let result =
            with_context(
                |context| match context.try_lock_range(handle, range.clone(), mode) {
                    Err(StorageError::Locked) => {
                        context.watch_locks();
                        None
                    }
                    result => Some(result),
                },
            );
        reactor.device_waiters.register_unless_ready(result, waker)
    })
    .await
}
