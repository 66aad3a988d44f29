//! Whether the app of a device is in the foreground.

use crate::engine::AppState;
use crate::index::ProcessIndex;
use crate::time::VirtualTime;
use crate::world::scheduler::pending::{Cause, Input};

/// The state of an app from the step that sends it to the background until the last such step ends.
pub(crate) struct BackgroundState {
    /// The `Background` steps that have begun and not ended.
    pub(super) step_count: u32,
    /// When the app's latest period of running ends.
    pub(super) deadline: VirtualTime,
    pub(super) is_killed_at_deadline: bool,
    /// Whether that period has ended, so that the device is suspended.
    pub(super) has_expired: bool,
    /// The edits and reads that wait for the user's return, in their order.
    pub(super) postponed_inputs: Vec<(ProcessIndex, Input, Cause)>,
}

impl BackgroundState {
    pub(crate) fn get_deadline(&self) -> VirtualTime {
        self.deadline
    }

    pub(crate) fn describe_state(&self, now: VirtualTime) -> AppState {
        AppState::Background {
            remaining_time: (self.deadline.max(now) - now).into(),
        }
    }
}
