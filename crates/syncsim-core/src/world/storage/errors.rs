//! The `StorageError` steps that are in effect on one device.

use std::cell::Cell;

use crate::engine::SyncScope;
use crate::engine::file_system::StorageError;
use crate::id::StepId;
use crate::plan::{StorageCondition, StorageFailure};
use crate::time::VirtualTime;

/// The kinds of call that can fail.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StorageCall {
    Read,
    /// A change that needs more space.
    Allocation,
    /// Any other change.
    Change,
    Sync,
}

/// The unsynced writes that a failed sync loses.
#[derive(Clone, Copy)]
pub(in crate::world) struct WriteLoss {
    pub scope: SyncScope,
    /// Whether those of files stay readable until a power loss.
    pub is_delayed: bool,
}

/// One failed call.
#[derive(Clone, Copy)]
pub(crate) struct FailedCall(pub(crate) StorageFailure);

impl FailedCall {
    pub(super) fn get_error(self) -> StorageError {
        match self.0 {
            StorageFailure::DiskFull => StorageError::NoSpace,
            StorageFailure::Read
            | StorageFailure::Write
            | StorageFailure::Sync
            | StorageFailure::SyncWithDataLoss
            | StorageFailure::SyncWithDelayedLoss => StorageError::Io,
        }
    }

    pub(super) fn get_operation_name(self) -> &'static str {
        match self.0 {
            StorageFailure::Read => "read",
            StorageFailure::DiskFull | StorageFailure::Write => "write",
            StorageFailure::Sync
            | StorageFailure::SyncWithDataLoss
            | StorageFailure::SyncWithDelayedLoss => "sync",
        }
    }

    /// Returns what this call loses, if it is a sync of `scope`.
    pub(in crate::world) fn find_write_loss(self, scope: SyncScope) -> Option<WriteLoss> {
        let is_delayed = self.0 == StorageFailure::SyncWithDelayedLoss;
        (is_delayed || self.0 == StorageFailure::SyncWithDataLoss)
            .then_some(WriteLoss { scope, is_delayed })
    }
}

struct ActiveCondition {
    step: StepId,
    condition: StorageCondition,
    began_at: VirtualTime,
    /// The matching calls so far. A read has only shared access to the world.
    call_count: Cell<u64>,
}

impl ActiveCondition {
    /// Counts `call` if it matches, and returns whether it fails.
    fn count_call(&self, call: StorageCall) -> bool {
        let is_match = match self.condition.failure {
            StorageFailure::DiskFull => call == StorageCall::Allocation,
            StorageFailure::Read => call == StorageCall::Read,
            StorageFailure::Write => matches!(call, StorageCall::Allocation | StorageCall::Change),
            StorageFailure::Sync
            | StorageFailure::SyncWithDataLoss
            | StorageFailure::SyncWithDelayedLoss => call == StorageCall::Sync,
        };
        let index = self
            .call_count
            .replace(self.call_count.get() + u64::from(is_match));
        let first_index = u64::from(self.condition.skip_count);
        is_match && (index == first_index || index > first_index && !self.condition.is_transient)
    }
}

/// Ascending by the time at which they began.
#[derive(Default)]
pub(crate) struct StorageErrors(Vec<ActiveCondition>);

impl StorageErrors {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn add_condition(
        &mut self,
        step: StepId,
        condition: StorageCondition,
        now: VirtualTime,
    ) {
        self.0.push(ActiveCondition {
            step,
            condition,
            began_at: now,
            call_count: Cell::new(0),
        });
    }

    pub(crate) fn remove_condition(&mut self, step: StepId) {
        self.0.retain(|active| active.step != step);
    }

    /// Counts `call` for every condition, and returns the failure of the oldest that rejects it.
    #[inline]
    pub(super) fn count_call(&self, call: StorageCall) -> Option<FailedCall> {
        let mut failed_call = None;
        for active in &self.0 {
            if active.count_call(call) {
                failed_call.get_or_insert(FailedCall(active.condition.failure));
            }
        }
        failed_call
    }

    /// Returns when the oldest condition began that can make any number of calls fail.
    pub(in crate::world) fn find_persistent_start(&self) -> Option<VirtualTime> {
        let active = self
            .0
            .iter()
            .find(|active| !active.condition.is_transient)?;
        Some(active.began_at)
    }
}
