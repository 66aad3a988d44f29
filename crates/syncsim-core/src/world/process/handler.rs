//! The state of the handler that is running.

use crate::index::ProcessIndex;
use crate::trace::Handler;
use crate::world::scheduler::pending::Cause;

/// What the running handler has done that counts as activity.
#[derive(Clone, Copy, Default)]
pub(crate) struct HandlerOutput {
    /// The peers that it has sent to, or connected to, over a working link.
    pub(crate) peer_count: u32,
    /// Whether it has written, or synced unsynced writes.
    pub(crate) has_used_disk: bool,
}

impl HandlerOutput {
    #[inline]
    pub(crate) fn is_active(self) -> bool {
        self.peer_count > 0 || self.has_used_disk
    }
}

/// The kinds of random choice that a handler makes. Each kind is numbered separately, so that one
/// more timer does not change the key of the next sync.
#[derive(Clone, Copy)]
pub(crate) enum Choice {
    Random,
    Timer,
    Connect,
    Sync,
    FaultPoint,
    Segment,
    Notification,
}

#[derive(Default)]
pub(crate) struct RunningHandler {
    pub(crate) process: ProcessIndex,
    pub(crate) cause: Cause,
    /// No crash is triggered during a read, because its edit has already been recorded.
    pub(crate) is_read: bool,
    pub(crate) is_edit: bool,
    pub(crate) output: HandlerOutput,
    choice_counts: [u32; 7],
}

impl RunningHandler {
    #[inline(always)]
    pub(crate) fn new(process: ProcessIndex, handler: Handler, cause: Cause) -> Self {
        Self {
            process,
            cause,
            is_read: handler == Handler::Read,
            is_edit: handler == Handler::Edit,
            ..Self::default()
        }
    }

    /// Returns the cause of the handler's next choice of this kind.
    #[inline]
    pub(crate) fn derive_choice(&mut self, choice: Choice) -> Cause {
        let count = &mut self.choice_counts[choice as usize];
        *count = count.wrapping_add(1);
        self.cause
            .derive(1 << 63 | (choice as u64) << 32 | u64::from(*count))
    }
}
