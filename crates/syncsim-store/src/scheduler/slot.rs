//! The kinds of job slots.

use std::time::Duration;

use syncsim_farm::id::{CampaignId, LeaseId};

/// Work is short compared with this many times as much.
pub(super) const SHORT_WORK_FACTOR: u32 = 4;
/// A campaign replaces a speculative lease once its tasks have waited for this long. An idle slot
/// mostly appears sooner, because most speculative batches are short.
pub(super) const REPLACEMENT_DELAY: Duration = Duration::from_millis(250);

/// The job slot that a new lease is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum JobSlot {
    Idle,
    /// The lease waits on the worker until a slot is idle.
    Prefetch,
    /// The lease replaces a preemptible task of this campaign.
    Preempted(CampaignId),
    /// The lease replaces a precomputation or a task of a speculative queue.
    Speculative,
    /// The lease runs beside a long task of another campaign.
    Shared,
    /// The lease replaces this long execution, because the worker lacks the memory for both.
    Displaced(LeaseId),
}
