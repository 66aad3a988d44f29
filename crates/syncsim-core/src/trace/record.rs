//! One line of a trace.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::contract::{AcknowledgementLevel, EditKind};
use crate::engine::sync_status::SyncStatus;
use crate::engine::{CloseReason, ConnectionId, ErrorStatus};
use crate::id::{ClientId, EditId, ItemId, MessageKey, NodeId, NotebookId, StepId, TraceHash};
use crate::time::{VirtualDuration, VirtualTime};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceRecord<'a> {
    /// The index of the running or latest handler.
    pub event_index: u64,
    pub time: VirtualTime,
    /// `None` for what concerns the whole simulation.
    pub node: Option<NodeId>,
    pub event: TraceEvent<'a>,
    /// The name of the process, if its node has several.
    #[serde(default)]
    pub process: Option<Cow<'a, str>>,
}

/// Borrowed when the simulator emits it, and owned after deserialization.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TraceEvent<'a> {
    /// A step of the plan became due.
    Step {
        step: StepId,
    },
    Started,
    Crashed,
    Wiped,
    Restored,
    Suspended,
    Resumed,
    ConnectivityChanged {
        is_online: bool,
    },
    /// `edit` is the JSON of the model's edit.
    Edit {
        id: EditId,
        notebook: NotebookId,
        kind: Cow<'a, EditKind>,
        target: Option<ItemId>,
        edit: Cow<'a, str>,
    },
    Acknowledged {
        edit: EditId,
        level: AcknowledgementLevel,
    },
    Rejected {
        edit: EditId,
    },
    Connecting {
        connection: ConnectionId,
        peer: NodeId,
        /// The name of the peer's process, if its node has several.
        #[serde(default)]
        peer_process: Option<Cow<'a, str>>,
    },
    ConnectionOpened {
        connection: ConnectionId,
        peer: NodeId,
    },
    /// `reason` is `None` for the node's own `close`.
    ConnectionClosed {
        connection: ConnectionId,
        peer: NodeId,
        reason: Option<CloseReason>,
    },
    MessageSent {
        message: MessageKey,
        connection: ConnectionId,
        to: NodeId,
        payload: Cow<'a, [u8]>,
    },
    /// A duplicated message is delivered twice with one key.
    MessageDelivered {
        message: MessageKey,
        connection: ConnectionId,
        from: NodeId,
        payload: Cow<'a, [u8]>,
    },
    /// The record's node is the sender.
    MessageDropped {
        message: MessageKey,
        to: NodeId,
        cause: DropCause,
    },
    MessageDuplicated {
        message: MessageKey,
        to: NodeId,
    },
    TimerSet {
        name: Cow<'a, str>,
        delay: VirtualDuration,
    },
    TimerFired {
        name: Cow<'a, str>,
    },
    /// `operation` is `create`, `write`, `truncate`, `delete` or `rename`. For a batch of the
    /// key-value store, `file` names its keys.
    Storage {
        operation: Cow<'a, str>,
        file: Cow<'a, str>,
        offset: u64,
        length: u64,
        content_hash: u64,
    },
    SyncStarted {
        is_blocking: bool,
        /// `None` unless the sync is that of one file or directory.
        #[serde(default)]
        file: Option<Cow<'a, str>>,
        /// The time until it completes.
        #[serde(default)]
        duration: VirtualDuration,
    },
    SyncCompleted,
    FaultPoint {
        name: Cow<'a, str>,
    },
    /// A phase of settlement began: `barrier`, `quiescence`, `drain`, `recovery`, `fresh_start`,
    /// `leak_check` or `control_edits`. An `idle_probe` ends the plan early. In a saved build, `plan` may continue it.
    Phase {
        name: Cow<'a, str>,
    },
    Digest {
        notebook: NotebookId,
        digest: TraceHash,
    },
    /// Built by observers from `Observer::record_log`.
    Log {
        message: Cow<'a, str>,
    },
    /// A `Read` step found `item_count` items in one notebook.
    Read {
        notebook: NotebookId,
        item_count: u32,
    },
    /// The record's node learned of a grant or a revocation.
    AccessChanged {
        client: ClientId,
        notebook: NotebookId,
        is_member: bool,
    },
    /// The proxy's response arrived.
    ErrorResponse {
        connection: ConnectionId,
        status: ErrorStatus,
    },
    /// The device's next start has this version: 0 is the engine under test.
    Upgraded {
        version_age: u32,
    },
    /// Whether the service is now partitioned from the other services.
    PartitionChanged {
        is_partitioned: bool,
    },
    /// `operation` is `read`, `write` or `sync`.
    StorageFailed {
        operation: Cow<'a, str>,
        error: Cow<'a, str>,
    },
    /// A failed sync has undone the unsynced writes in its scope.
    UnsyncedWritesDropped,
    /// The process has exited after a storage error.
    Exited,
    Evicted,
    /// The process has stopped, and does not start until it is opened.
    Closed,
    Frozen,
    Unfrozen,
    NotificationSent {
        payload: Cow<'a, [u8]>,
    },
    NotificationDelivered {
        payload: Cow<'a, [u8]>,
    },
    /// A cache's copy of an earlier response arrived.
    StaleResponse {
        connection: ConnectionId,
    },
    /// A captive portal's page arrived.
    AlteredResponse {
        connection: ConnectionId,
    },
    SyncStatusReported {
        status: SyncStatus,
    },
    /// The process was told where its app is.
    AppStateChanged {
        is_background: bool,
        remaining_time: VirtualDuration,
    },
    /// The process was told its query. Without `prefixes`, it subscribes to the whole notebook.
    QueryChanged {
        notebook: NotebookId,
        prefixes: Option<Cow<'a, [String]>>,
    },
    /// A thread does not run for `duration`, from the beginning or the end of a system call on.
    ThreadPaused {
        thread_id: u32,
        call_name: Cow<'a, str>,
        is_before: bool,
        duration: VirtualDuration,
    },
    /// The device has got a copy of the disk of `source`.
    Cloned {
        source: ClientId,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DropCause {
    /// A `Network` or `MessageFault` step, or the proxy.
    Fault,
    /// The connection was closed or broken.
    Disconnected,
}
