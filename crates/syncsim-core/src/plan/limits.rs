//! The limits of a plan. A plan within them cannot overflow virtual time or exhaust memory.

use crate::distribution::{Distribution, DistributionError, Quantity};
use crate::time::{ClockOffset, VirtualDuration};

/// The exclusive upper bound of client IDs.
pub const MAX_CLIENT_COUNT: u32 = 10_000;
/// The exclusive upper bound of step, item and notebook IDs.
pub const MAX_STEP_COUNT: u32 = 1 << 24;
/// The limit of a generated plan. The remaining step IDs are for the shrinker.
pub const MAX_GENERATED_STEP_COUNT: u32 = 4_000_000;
/// The limit of the edits of one bulk step.
pub const MAX_BULK_EDIT_COUNT: u32 = 1_000_000;
/// The limit of the edits of all bulk steps of a plan, which bounds the memory of its expansion.
pub const MAX_PLAN_BULK_EDIT_COUNT: u64 = 2 * MAX_BULK_EDIT_COUNT as u64;
/// The limit of the sum of all clients' notebook counts.
pub const MAX_MEMBERSHIP_COUNT: u64 = 1_000_000;
/// The limit of the barrier and of every duration: 3,650 days.
pub const MAX_DURATION: VirtualDuration = VirtualDuration::from_secs(3_650 * 86_400);
/// The limit of the latency of a message or a sync: one day.
pub const MAX_MESSAGE_DELAY: VirtualDuration = VirtualDuration::from_secs(86_400);
/// The limit of one shift of a wall clock, in either direction.
pub const MAX_CLOCK_OFFSET: ClockOffset = ClockOffset(MAX_DURATION.0 as i64);
/// The limit of the drift of a wall clock, in either direction.
pub const MAX_DRIFT_PARTS_PER_MILLION: i32 = 500_000;
/// The limit of the size of one edit.
pub const MAX_EDIT_BYTES: u32 = 1 << 20;
/// The limit of the prefixes of one query.
pub const MAX_PREFIX_COUNT: usize = 16;
/// The limit of the size of one prefix of a query.
pub const MAX_PREFIX_BYTES: usize = 32;
/// The limit of the bandwidth of a link.
pub const MAX_BITS_PER_SECOND: u32 = 1_000_000_000;
/// The limit of the pause of a thread.
pub const MAX_THREAD_PAUSE: VirtualDuration = VirtualDuration::from_secs(60);
/// The limit of a plan's `event_limit`.
pub const MAX_EVENT_LIMIT: u64 = 1_000_000_000_000;

/// A value of a plan that is beyond its limit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message documents its variant")]
pub enum LimitError {
    #[error("{0} {1} is above {MAX_DURATION}")]
    Duration(&'static str, VirtualDuration),
    #[error("the ID of {0} {1} is not below {2}")]
    Id(&'static str, u32, u32),
    #[error("size_bytes {0} is above {MAX_EDIT_BYTES}")]
    EditSize(u32),
    #[error("count {0} is not between 1 and {MAX_BULK_EDIT_COUNT}")]
    BulkEditCount(u32),
    #[error("the trigger's count is 0; it must be at least 1")]
    TriggerCount,
    #[error(transparent)]
    Range(DistributionError),
    #[error("the query has {0} prefixes; the limit is {MAX_PREFIX_COUNT}")]
    PrefixCount(usize),
    #[error("a prefix of the query has {0} bytes; the limit is {MAX_PREFIX_BYTES}")]
    PrefixSize(usize),
    #[error("bits_per_second {0} is not between 1 and {MAX_BITS_PER_SECOND}")]
    Bandwidth(u32),
    #[error("the duration {0} of a thread's pause is above {MAX_THREAD_PAUSE}")]
    ThreadPause(VirtualDuration),
}

pub(super) fn check_duration(
    name: &'static str,
    duration: VirtualDuration,
) -> Result<(), LimitError> {
    if duration > MAX_DURATION {
        return Err(LimitError::Duration(name, duration));
    }
    Ok(())
}

/// Checks the ID of a step, an item or a notebook, which `noun` names.
pub(super) fn check_id(noun: &'static str, id: u32) -> Result<(), LimitError> {
    if id >= MAX_STEP_COUNT {
        return Err(LimitError::Id(noun, id, MAX_STEP_COUNT));
    }
    Ok(())
}

pub(super) fn check_range<T: Quantity>(
    values: &Distribution<T>,
    min: T,
    max: T,
) -> Result<(), LimitError> {
    (values.validate_range(min, max)).map_err(LimitError::Range)
}

pub(super) fn check_delay(delay: &Distribution<VirtualDuration>) -> Result<(), LimitError> {
    check_range(delay, VirtualDuration::ZERO, MAX_MESSAGE_DELAY)
}
