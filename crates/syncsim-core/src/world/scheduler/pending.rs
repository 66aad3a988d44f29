//! The items of the event queue, and the effects that a process may have pending.

use crate::contract::AcknowledgementLevel;
use crate::engine::{CloseReason, ConnectionId, FileId, SyncScope, TimerId};
use crate::id::EditId;
use crate::id::NotebookId;
use crate::index::ProcessIndex;
use crate::plan::LinkDirection;
use crate::random::RandomKey;
use crate::world::network::payloads::PayloadId;
use crate::world::network::proxy_rule::ProxyResponse;
use crate::world::storage::PageRange;

/// Where an event comes from.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cause {
    /// The hash of the causal path back to a step or a start. All random choices derive from it.
    pub(crate) key: RandomKey,
    /// The values of the getters below. As one word, a cause passes in two registers.
    path: u64,
}

const FAST_CYCLE_COUNT_SHIFT: u32 = 32;
const FROM_EDIT_BIT: u64 = 1 << 40;
const READ_TAG_SHIFT: u32 = 48;
/// The bits that describe the start of the causal path.
const ORIGIN_MASK: u64 = FROM_EDIT_BIT | u64::MAX << READ_TAG_SHIFT;

impl Cause {
    pub(crate) fn from_key(key: RandomKey) -> Self {
        Self { key, path: 0 }
    }

    pub(crate) fn from_edit(key: RandomKey) -> Self {
        let path = FROM_EDIT_BIT;
        Self { key, path }
    }

    pub(in crate::world) fn from_read(key: RandomKey, tag: u16) -> Self {
        let path = u64::from(tag) << READ_TAG_SHIFT;
        Self { key, path }
    }

    #[inline]
    pub(crate) fn derive(self, id: u64) -> Self {
        Self {
            key: self.key.derive(id),
            path: self.path + 1,
        }
    }

    /// Returns the length of the causal path back to a step or a timer with a delay.
    #[inline]
    pub(crate) fn get_depth(self) -> u32 {
        self.path as u32
    }

    /// Returns whether the causal path starts at an edit.
    #[inline]
    pub(in crate::world) fn is_from_edit(self) -> bool {
        self.path & FROM_EDIT_BIT != 0
    }

    /// Returns the tag of the read at which the causal path starts, or 0. Consecutive reads of a
    /// process have different tags, unless they belong to one attempt of an operation.
    pub(in crate::world) fn get_read_tag(self) -> u16 {
        (self.path >> READ_TAG_SHIFT) as u16
    }

    /// Returns how often the causal path has led from another event to a timer whose delay is too
    /// short for the idle budget, since its last longer delay. It saturates.
    #[inline]
    pub(in crate::world) fn get_fast_cycle_count(self) -> u8 {
        (self.path >> FAST_CYCLE_COUNT_SHIFT) as u8
    }

    /// Sets the depth to 0, for a timer with a delay.
    #[inline]
    pub(crate) fn record_delay(&mut self, fast_cycle_count: u8) {
        self.path = self.path & ORIGIN_MASK | u64::from(fast_cycle_count) << FAST_CYCLE_COUNT_SHIFT;
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Pending {
    /// The process that the event concerns. It has no meaning for an event of the whole world.
    pub(crate) process: ProcessIndex,
    pub(crate) cause: Cause,
    pub(crate) kind: PendingKind,
}

impl Pending {
    /// Returns an event that concerns no process and has no cause.
    pub(crate) fn from_kind(kind: PendingKind) -> Self {
        Self {
            process: ProcessIndex::default(),
            cause: Cause::default(),
            kind,
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum PendingKind {
    Input(Input),
    Internal(Internal),
    /// Ends a phase of the execution.
    Deadline,
    /// Compares the timers' activity with the idle budget.
    IdleCheck,
}

impl PendingKind {
    /// Whether this is a timer or a timeout. Settlement waits for neither.
    pub(crate) fn is_timeout(self) -> bool {
        matches!(
            self,
            Self::Input(
                Input::Timer(_)
                    | Input::Closed(_, CloseReason::TimedOut)
                    | Input::Operation(_, OperationEvent::Timeout)
            )
        )
    }
}

/// An event for an engine's handler. It waits in the process's inbox while the process cannot run.
#[derive(Clone, Copy)]
pub(crate) enum Input {
    /// The index of a step.
    Edit(u32),
    /// See `Action::Read`.
    Read {
        message_count: u32,
    },
    Opened(ConnectionId),
    Closed(ConnectionId, CloseReason),
    Message {
        connection: ConnectionId,
        payload: PayloadId,
        is_copy: bool,
    },
    /// A stream has received bytes that it has not reported.
    Readable(ConnectionId),
    /// The peer of a stream has read `byte_count` more bytes.
    WindowUpdate {
        connection: ConnectionId,
        byte_count: u32,
    },
    Timer(TimerId),
    SyncCompleted {
        start_count: u32,
        sync_number: u32,
    },
    ConnectivityChanged {
        start_count: u32,
        is_online: bool,
    },
    AccessChanged {
        start_count: u32,
        change_index: u32,
    },
    ProxyResponse(ConnectionId, ProxyResponse),
    /// An event of the operation with this ID.
    Operation(u32, OperationEvent),
    Device {
        start_count: u32,
        input: DeviceInput,
    },
}

/// The queued form of a `DeviceEvent`.
#[derive(Clone, Copy)]
pub(crate) enum DeviceInput {
    SyncFailed {
        sync_number: u32,
    },
    StorageEvicted,
    Notification(PayloadId),
    LockReleased,
    WallClockChanged,
    /// The state is read at the delivery, which is skipped if the process knows it.
    AppStateChanged,
    QueryChanged(NotebookId),
}

/// What happens to a read or an edit that waits.
#[derive(Clone, Copy)]
pub(crate) enum OperationEvent {
    Completed,
    /// The attempt with this read tag stops delaying other timers and syncs.
    IsolationEnd(u16),
    Timeout,
}

/// An event that runs no engine code.
#[derive(Clone, Copy)]
pub(crate) enum Internal {
    /// The index of a step.
    Step(u32),
    /// The index of a step whose duration ends.
    EndFault(u32),
    EndBackgroundTime,
    EndDowntime,
    /// Ends a freeze that a read of another process has caused.
    EndFreeze,
    ResumeBackend,
    Accept(ConnectionId),
    /// The link of the process's device has transmitted a packet.
    FinishPacket(LinkDirection),
    /// One of the process's running syncs completes.
    CompleteSync {
        start_count: u32,
    },
}

/// What a handler does to the world.
#[derive(Clone, Copy)]
pub(crate) enum Effect {
    Storage(StorageEffect),
    StartSync {
        scope: SyncScope,
        pages: PageRange,
        completion: SyncCompletion,
    },
    Connect(ConnectionId),
    Send(ConnectionId, PayloadId),
    /// The reason is the one that the peer gets.
    Close(ConnectionId, CloseReason),
    Acknowledge(EditId, AcknowledgementLevel),
    Reject(EditId),
    /// Sends to the other processes of the device.
    Notify(PayloadId),
    Exit,
}

/// How a process learns that a sync has completed. Each number is that of a `SyncId`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SyncCompletion {
    /// The process is blocked until then, and until its earlier ordered syncs have completed.
    Blocking,
    /// By an event, after its earlier ordered syncs.
    Ordered(u32),
    /// By an event, after its latest sync of the same scope.
    Unordered(u32),
}

/// One change of the disk, which reads already see.
#[derive(Clone, Copy)]
pub(crate) struct StorageEffect {
    pub(crate) operation: StorageOperation,
    pub(crate) file: FileId,
    pub(crate) offset: u32,
    pub(crate) length: u32,
    pub(in crate::world) content_hash: u64,
}

#[derive(Clone, Copy)]
pub(crate) enum StorageOperation {
    Create,
    Write,
    /// A batch that deletes a key.
    WriteWithDeletion,
    Truncate,
    Delete,
    Rename,
    /// A change of a page through a shared mapping.
    Store,
}
