//! What the checkers learn about an execution. It is all that they share with the world.

use std::rc::Rc;

use crate::contract::AcknowledgementLevel;
use crate::engine::{ConnectionId, InvalidRead, Query, SyncStatus};
use crate::id::{EditId, NotebookId};
use crate::index::ProcessIndex;
use crate::plan::UnsyncedWrites;
use crate::time::VirtualTime;

/// Something that has happened to a process, or to its device.
pub(crate) enum Observation {
    Started,
    /// Stored data is gone under the running process, which is judged as if it had restarted.
    LogicallyStarted,
    Stopped,
    LoadingChanged {
        is_loading: bool,
    },
    /// A suspension of the device has begun or ended.
    SuspensionChanged,
    /// The device may make no progress until `end`.
    Stalled {
        end: VirtualTime,
    },
    /// The process runs again at `resume_time`. Others of its device may wait for it until `stall_end`.
    Frozen {
        stall_end: VirtualTime,
        resume_time: VirtualTime,
    },

    /// It is observed once for each start.
    StorageRead,
    StorageWritten,
    SyncStarted {
        end: VirtualTime,
    },
    StorageFailed,
    UnsyncedWritesDropped,
    /// A crash has reached the disk.
    DiskCrashed {
        mode: UnsyncedWrites,
        had_unsynced_writes: bool,
        /// The time of the latest write that the kernel can have written back without a sync.
        written_back_until: Option<VirtualTime>,
    },
    DiskReplaced {
        is_empty: bool,
    },
    /// The disk that has just been replaced is a copy of that of `source`.
    DiskCopied {
        source: ProcessIndex,
    },
    /// `backup_time` is `None` if the backend starts without any data.
    BackendRestored {
        backup_time: Option<VirtualTime>,
    },

    /// It is observed only if the plan has a step of the proxy.
    ConnectionAttempted,
    /// The process has got a permanent error.
    RequestRefused,
    /// The process has sent on a connection whose end it knows to be closed.
    SentAfterClose {
        connection: ConnectionId,
        peer: ProcessIndex,
        start_count: u32,
    },
    MessageDelivered {
        sender: ProcessIndex,
    },
    NotificationDelivered,

    /// The client is no member of `notebook` when the execution starts.
    AccessWithheld {
        notebook: NotebookId,
    },
    /// The backend has granted or revoked the client's access.
    AccessChanged {
        notebook: NotebookId,
        is_member: bool,
    },
    /// The client's device has learned of a revocation.
    RevocationDelivered {
        notebook: NotebookId,
    },
    /// The process has been told of a grant or a revocation.
    AccessChangeHandled {
        notebook: NotebookId,
        is_member: bool,
    },
    /// The process starts with what its device knows about the access to `notebook`.
    AccessLoaded {
        notebook: NotebookId,
    },
    /// From now on the client subscribes to the items that match `query`, or for `None` to all.
    QueryChanged {
        notebook: NotebookId,
        query: Option<Rc<Query>>,
    },
    /// The process has been told that the query of `notebook` has changed.
    QueryChangeHandled {
        notebook: NotebookId,
    },

    /// The edit waits until the client has finished starting.
    EditQueued(EditId),
    /// An acknowledgement, or without a `level` a rejection.
    EditAnswered {
        edit: EditId,
        level: Option<AcknowledgementLevel>,
        logical_start_count: u32,
    },
    SyncStatusReported(SyncStatus),
    ReadInvalid(Box<InvalidRead>),
    EngineFailed(Box<EngineFailure>),
}

/// A returned error, a failed assertion or a misuse of the context.
pub(crate) struct EngineFailure {
    pub(crate) kind: String,
    pub(crate) message: String,
}

/// An observation with its time and its process.
pub(crate) struct ObservationRecord {
    pub(crate) time: VirtualTime,
    pub(crate) process: ProcessIndex,
    pub(crate) observation: Observation,
}

/// A timer whose handler has returned.
#[derive(Clone, Copy)]
pub(crate) struct TimerFiring {
    pub(crate) process: ProcessIndex,
    pub(crate) name: &'static str,
    /// The number of bits of the delay in microseconds.
    pub(crate) delay_magnitude: u8,
    /// The peers that the handler has sent to, or connected to, over a working link.
    pub(crate) peer_count: u32,
    /// Whether the handler has reached a peer or used the disk.
    pub(crate) is_active: bool,
    /// Whether the causal path starts at an edit.
    pub(crate) is_from_edit: bool,
    /// Whether the causal path is a loop that is faster than the idle budget.
    pub(crate) is_in_loop: bool,
}

/// One notebook of one running client, at the time of a read or an edit.
#[derive(Clone, Copy)]
pub(crate) struct ReplicaState {
    pub(crate) time: VirtualTime,
    pub(crate) process: ProcessIndex,
    pub(crate) notebook: NotebookId,
    pub(crate) logical_start_count: u32,
    pub(crate) disk_replacement_count: u32,
}
