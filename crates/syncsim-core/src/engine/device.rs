//! The events that a process gets from its own device.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::SyncId;
use super::file_system::StorageError;
use crate::id::NotebookId;

/// What [`Node::handle_device_event`](super::Node::handle_device_event) receives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub enum DeviceEvent<'a> {
    /// It replaces the sync's `SyncCompleted`. All unsynced writes in the scope of the sync may have
    /// been undone, so repeating the sync does not make them durable.
    SyncFailed {
        /// The ID that was returned when the sync started.
        sync: SyncId,
        /// The cause.
        error: StorageError,
    },
    /// Every file, directory and key has been removed. This event precedes any other. Each `FileId`
    /// is invalid, and each open handle refers to a file without a name.
    StorageEvicted,
    /// Another process of the device has called `Context::notify_device_processes`.
    Notification {
        /// The bytes that it passed.
        payload: &'a [u8],
    },
    /// A lock may have become free since the process called `Context::watch_locks`.
    LockReleased,
    /// The wall clock has jumped since the process called `Context::watch_wall_clock`.
    WallClockChanged,
    /// The app has left or returned to the foreground, or has been launched in the background. A process
    /// that starts in the background gets this event right after its start.
    AppStateChanged(AppState),
    /// The app has changed which items it subscribes to. `Context::find_query` returns the new query.
    QueryChanged {
        /// The notebook whose query has changed. The client may be no member of it at present.
        notebook: NotebookId,
    },
}

/// Where a client's app is in the life cycle of the fault `background`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AppState {
    /// Its user sees it, and may edit.
    Foreground,
    /// It gets no edit and no read.
    Background {
        /// The time until it is suspended or killed without a further event, unless it returns earlier.
        remaining_time: Duration,
    },
}

/// An [`AppState`] as the fields of a JSON message.
#[doc(hidden)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppStateFields {
    pub is_background: bool,
    pub remaining_micros: u64,
}

impl From<AppState> for AppStateFields {
    fn from(state: AppState) -> Self {
        let remaining_time = match state {
            AppState::Foreground => Duration::ZERO,
            AppState::Background { remaining_time } => remaining_time,
        };
        Self {
            is_background: state != AppState::Foreground,
            remaining_micros: remaining_time.as_micros() as u64,
        }
    }
}

impl From<AppStateFields> for AppState {
    fn from(fields: AppStateFields) -> Self {
        let remaining_time = Duration::from_micros(fields.remaining_micros);
        if fields.is_background {
            Self::Background { remaining_time }
        } else {
            Self::Foreground
        }
    }
}

/// What [`Context::get_device_session`](super::Context::get_device_session) returns. A host uses it to
/// simulate memory that the processes of a device share, such as that of a browser with several tabs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceSession {
    /// It changes when a crash leaves no process running, and when the disk is replaced. It does not
    /// change when a tab closes, reloads or exits.
    pub number: u32,
    /// The evictions of the device so far.
    pub eviction_count: u32,
    /// Identifies this start of the calling process among all starts on the device. It is not 0.
    pub own_start: u32,
    /// The `own_start` of each running process of the device.
    pub running_starts: Vec<u32>,
}
