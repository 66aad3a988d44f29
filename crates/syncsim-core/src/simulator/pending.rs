//! The items of the event queue.

use super::network::PayloadId;
use crate::engine::{CloseReason, ConnectionId, TimerId};
use crate::random::RandomKey;

/// Where an event comes from.
#[derive(Clone, Copy, Default)]
pub(super) struct Cause {
    /// The hash of the causal path back to a step or a start. All random choices derive from it.
    pub(super) key: RandomKey,
    /// The length of the causal path back to a step or a timer with a delay.
    pub(super) depth: u32,
    /// Whether the causal path starts at an edit.
    pub(super) is_from_edit: bool,
    /// How often the causal path has led from another event to a timer whose delay is too short for
    /// the idle budget, since its last longer delay. It saturates.
    pub(super) fast_cycle_count: u8,
}

impl Cause {
    pub(super) fn from_key(key: RandomKey) -> Self {
        Self {
            key,
            ..Self::default()
        }
    }

    #[inline]
    pub(super) fn derive(self, id: u64) -> Self {
        Self {
            key: self.key.derive(id),
            depth: self.depth + 1,
            ..self
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Pending {
    /// The number of the node that the event concerns.
    pub(super) node: u32,
    pub(super) cause: Cause,
    pub(super) kind: PendingKind,
}

#[derive(Clone, Copy)]
pub(super) enum PendingKind {
    Input(Input),
    Internal(Internal),
    /// Ends a phase of the execution.
    Deadline,
    /// Compares the timers' activity with the idle budget.
    IdleCheck,
}

impl PendingKind {
    /// Whether this is a timer or a transport timeout. Settlement waits for neither.
    pub(super) fn is_timeout(self) -> bool {
        matches!(
            self,
            Self::Input(Input::Timer(_) | Input::Closed(_, CloseReason::TimedOut))
        )
    }
}

/// An event for an engine's handler. It waits in the node's inbox while the node cannot run.
#[derive(Clone, Copy)]
pub(super) enum Input {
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
    Timer(TimerId),
    SyncCompleted {
        start_count: u32,
        sync_number: u32,
    },
    ConnectivityChanged {
        start_count: u32,
        is_online: bool,
    },
}

/// An event that runs no engine code.
#[derive(Clone, Copy)]
pub(super) enum Internal {
    /// The index of a step.
    Step(u32),
    /// The index of a step whose duration ends.
    EndFault(u32),
    EndDowntime,
    ResumeBackend,
    Accept(ConnectionId),
    /// The node's oldest running sync completes.
    CompleteSync {
        start_count: u32,
    },
}
