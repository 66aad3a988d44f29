//! Records a node's events and wakes the tasks that wait for them.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::poll_fn;
use std::task::{Poll, Waker};

use crate::ambient::get_node_local;
use crate::file_system::StorageError;
use crate::{
    AccessChange, AppState, CloseReason, ConnectionId, DeviceEvent, EngineError, ErrorResponse,
    ErrorStatus, Event, NodeId, NotebookId, SyncId, TimerId,
};

/// The tasks that wait for one condition.
#[derive(Default)]
pub(super) struct Waiters(RefCell<Vec<Waker>>);

impl Waiters {
    /// Converts `value` into a poll result, and registers `waker` if it is `None`.
    pub(super) fn register_unless_ready<T>(&self, value: Option<T>, waker: &Waker) -> Poll<T> {
        let mut wakers = self.0.borrow_mut();
        if value.is_none() && !wakers.iter().any(|other| other.will_wake(waker)) {
            wakers.push(waker.clone());
        }
        value.map_or(Poll::Pending, Poll::Ready)
    }

    fn wake_all(&self) {
        self.0.take().into_iter().for_each(Waker::wake);
    }
}

#[derive(Default)]
pub(super) struct ConnectionState {
    pub(super) was_opened: bool,
    pub(super) close_reason: Option<CloseReason>,
    pub(super) error_status: Option<ErrorStatus>,
    pub(super) messages: VecDeque<Vec<u8>>,
    pub(super) waiters: Waiters,
}

#[derive(Default)]
pub(super) struct Reactor {
    /// The timers that have not fired.
    pub(super) timers: RefCell<BTreeMap<TimerId, Waiters>>,
    /// The connections that have a `Connection` or are in `incoming_connections`.
    pub(super) connections: RefCell<BTreeMap<ConnectionId, ConnectionState>>,
    pub(super) incoming_connections: RefCell<VecDeque<(ConnectionId, NodeId)>>,
    pub(super) accept_waiters: Waiters,
    /// The syncs that a task has started and that have not completed.
    pub(super) running_syncs: RefCell<BTreeSet<SyncId>>,
    /// The errors of the syncs that have failed, until their tasks take them.
    pub(super) failed_syncs: RefCell<BTreeMap<SyncId, StorageError>>,
    /// The failure of a sync that returns no `Result`. It becomes the error of its handler.
    pub(super) unhandled_error: RefCell<Option<EngineError>>,
    pub(super) sync_waiters: Waiters,
    pub(super) notifications: RefCell<VecDeque<Vec<u8>>>,
    pub(super) app_states: RefCell<VecDeque<AppState>>,
    pub(super) changed_queries: RefCell<VecDeque<NotebookId>>,
    pub(super) has_unreported_eviction: Cell<bool>,
    pub(super) device_waiters: Waiters,
    pub(super) connectivity_waiters: Waiters,
    pub(super) access_changes: RefCell<VecDeque<AccessChange>>,
    pub(super) access_waiters: Waiters,
}

impl Reactor {
    pub(super) fn record_event(&self, event: Event<'_>) {
        match event {
            Event::ConnectionOpened { connection, peer } => {
                let mut connections = self.connections.borrow_mut();
                let state = connections.entry(connection).or_insert_with(|| {
                    (self.incoming_connections.borrow_mut()).push_back((connection, peer));
                    self.accept_waiters.wake_all();
                    ConnectionState::default()
                });
                state.was_opened = true;
                state.waiters.wake_all();
            }
            Event::ConnectionClosed { connection, reason } => {
                self.update_connection(connection, |state| state.close_reason = Some(reason));
            }
            Event::Message {
                connection,
                payload,
                ..
            } => {
                self.update_connection(connection, |state| state.messages.push_back(payload.into()))
            }
            Event::Timer { timer, .. } => {
                if let Some(waiters) = self.timers.borrow_mut().remove(&timer) {
                    waiters.wake_all();
                }
            }
            Event::SyncCompleted { sync } => {
                self.running_syncs.borrow_mut().remove(&sync);
                self.sync_waiters.wake_all();
            }
            Event::ConnectivityChanged { .. } => self.connectivity_waiters.wake_all(),
        }
    }

    pub(super) fn record_access_change(&self, change: AccessChange) {
        self.access_changes.borrow_mut().push_back(change);
        self.access_waiters.wake_all();
    }

    pub(super) fn record_error_response(&self, response: ErrorResponse) {
        self.update_connection(response.connection, |state| {
            state.error_status = Some(response.status)
        });
    }

    pub(super) fn record_device_event(&self, event: DeviceEvent<'_>) {
        match event {
            DeviceEvent::SyncFailed { sync, error } => {
                if self.running_syncs.borrow_mut().remove(&sync) {
                    self.failed_syncs.borrow_mut().insert(sync, error);
                }
                self.sync_waiters.wake_all();
            }
            DeviceEvent::StorageEvicted => self.has_unreported_eviction.set(true),
            DeviceEvent::AppStateChanged(state) => self.app_states.borrow_mut().push_back(state),
            DeviceEvent::QueryChanged { notebook } => {
                self.changed_queries.borrow_mut().push_back(notebook)
            }
            DeviceEvent::Notification { payload } => {
                self.notifications.borrow_mut().push_back(payload.into())
            }
            _ => {}
        }
        self.device_waiters.wake_all();
    }

    fn update_connection(&self, id: ConnectionId, update: impl FnOnce(&mut ConnectionState)) {
        if let Some(state) = self.connections.borrow_mut().get_mut(&id) {
            update(state);
            state.waiters.wake_all();
        }
    }
}

/// Waits until `poll` is ready. It looks the reactor up each time, so that futures are `Send`.
pub(super) async fn poll_reactor<T>(mut poll: impl FnMut(&Reactor, &Waker) -> Poll<T>) -> T {
    poll_fn(|context| poll(&get_node_local(), context.waker())).await
}
