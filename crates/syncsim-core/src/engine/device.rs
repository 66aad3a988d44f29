//! The events that a process gets from its own device.

use serde::{Deserialize, Serialize};

use super::SyncId;
use super::file_system::StorageError;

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
}
