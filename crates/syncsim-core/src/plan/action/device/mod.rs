//! Faults of a device: its processes, its disk and its clock.

pub(super) mod background;
pub(super) mod clock_drift;
pub(super) mod clock_shift;
pub(super) mod clone;
pub(super) mod crash;
pub(super) mod eviction;
pub(super) mod late_join;
pub(super) mod restore;
pub(super) mod storage_error;
pub(super) mod suspension;
pub(super) mod sync_latency;
pub(super) mod tab;
pub(super) mod thread_pause;
pub(super) mod upgrade;
pub(super) mod wipe;
