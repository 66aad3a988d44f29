//! What a failed storage call does to its process, to the disk and to the oracles.

use std::borrow::Cow;

use super::KEY_VALUE_FILE;
use super::errors::{FailedCall, StorageCall, WriteLoss};
use crate::contract::FaultKind;
use crate::engine::SyncScope;
use crate::engine::file_system::{StorageError, StorageResult};
use crate::index::ProcessIndex;
use crate::observation::Observation;
use crate::plan::StorageFailure;
use crate::trace::TraceEvent;
use crate::trace::hasher::Tag;
use crate::world::World;
use crate::world::calls::WorldContext;
use crate::world::process::syncs::RunningSync;
use crate::world::scheduler::pending::{Cause, DeviceInput, Effect, SyncCompletion};

impl WorldContext<'_> {
    #[inline]
    pub fn check_storage_read(&self) -> StorageResult<()> {
        let Some(call) = self
            .get_device()
            .storage_errors
            .count_call(StorageCall::Read)
        else {
            return Ok(());
        };
        self.world.unrecorded_read_failure.set(true);
        Err(call.get_error())
    }

    #[inline]
    pub(in crate::world) fn check_storage_call(&mut self, call: StorageCall) -> StorageResult<()> {
        self.count_storage_call(call)
            .map_or(Ok(()), |call| Err(call.get_error()))
    }

    /// Drops the writes in `scope` if the failure says so.
    pub(in crate::world) fn check_blocking_sync(&mut self, scope: SyncScope) -> StorageResult<()> {
        let Some(call) = self.count_storage_call(StorageCall::Sync) else {
            return Ok(());
        };
        if let Some(loss) = call.find_write_loss(scope) {
            self.world
                .drop_unsynced_writes(self.world.handler.process, loss);
        }
        Err(call.get_error())
    }

    /// Precedes a call that returns no `Result`. If that fails, the process exits before its effect.
    /// Returns the failure.
    #[inline]
    pub(in crate::world) fn require_storage_call(
        &mut self,
        call: StorageCall,
    ) -> Option<FailedCall> {
        let failed_call = self.count_storage_call(call)?;
        self.handle_unreportable_failure(failed_call);
        Some(failed_call)
    }

    #[cold]
    fn handle_unreportable_failure(&mut self, call: FailedCall) {
        if self.may_exit_process() {
            return self.exit_process();
        }
        self.report_misuse(
            "unhandled_storage_error",
            format_args!(
                "a {} failed ({}) in a call that returns no `Result`; use the calls that do, or set the contract's `exits_on_storage_error`",
                call.get_operation_name(),
                call.get_error()
            ),
        );
    }

    /// The calls that follow an exit never happen, so they do not count.
    #[inline]
    fn count_storage_call(&mut self, call: StorageCall) -> Option<FailedCall> {
        let process = self.world.handler.process;
        let errors = &self.get_device().storage_errors;
        if errors.is_empty() || self.world.is_exiting(process) {
            return None;
        }
        let failed_call = errors.count_call(call)?;
        self.world.record_read_failure();
        self.world.record_failed_call(process, failed_call);
        Some(failed_call)
    }
}

impl World {
    /// Records the reads of the running handler that have failed, as one failure.
    #[inline(always)]
    pub(in crate::world) fn record_read_failure(&mut self) {
        if self.unrecorded_read_failure.get() {
            self.unrecorded_read_failure.set(false);
            self.record_failed_call(self.handler.process, FailedCall(StorageFailure::Read));
        }
    }

    /// Returns true if the asynchronous `sync`, which is due, fails. Its event is then queued.
    #[inline]
    pub(in crate::world) fn fail_sync(
        &mut self,
        process: ProcessIndex,
        sync: &RunningSync,
        cause: Cause,
    ) -> bool {
        let (SyncCompletion::Ordered(sync_number) | SyncCompletion::Unordered(sync_number)) =
            sync.completion
        else {
            return false;
        };
        let failed_call = self
            .get_device(process)
            .storage_errors
            .count_call(StorageCall::Sync);
        let Some(call) = failed_call.or(sync
            .has_lost_writes
            .then_some(FailedCall(StorageFailure::Sync)))
        else {
            return false;
        };
        self.record_failed_call(process, call);
        let state = &mut self.processes[process];
        if let Some(loss) = call.find_write_loss(sync.scope) {
            state.storage_history.write_losses.insert(sync_number, loss);
        }
        let input = state.create_device_input(DeviceInput::SyncFailed { sync_number });
        state.inbox.push_back((input, cause));
        true
    }

    /// Call it inside the handler that learns of the failure of a sync. Returns the error.
    pub(crate) fn deliver_sync_failure(
        &mut self,
        process: ProcessIndex,
        sync_number: u32,
    ) -> StorageError {
        self.record_storage_fault(process);
        let history = &mut self.processes[process].storage_history;
        if let Some(loss) = history.write_losses.remove(&sync_number) {
            self.drop_unsynced_writes(process, loss);
        }
        StorageError::Io
    }

    /// Applies `loss` to the disk, unless its writes are in use by another running process, which
    /// would not learn of it, or by effects that wait for a blocking sync, or unless a blocking sync
    /// has already returned success for them.
    pub(in crate::world) fn drop_unsynced_writes(
        &mut self,
        process: ProcessIndex,
        loss: WriteLoss,
    ) {
        let now = self.now;
        let mut processes = self.table.list_device_processes(process).iter();
        if processes.any(|&other| other != process && self.processes[other].is_running())
            || self.has_pending_blocking_sync(process, loss.scope)
            || !self
                .get_device_mut(process)
                .disk
                .drop_unsynced_writes(loss, now)
        {
            return;
        }
        self.count_fault(process, FaultKind::DelayedWriteLoss, loss.is_delayed.into());
        self.processes[process].running_syncs.record_lost_writes();
        self.record_trace(process, || TraceEvent::UnsyncedWritesDropped);
        self.observe(process, Observation::UnsyncedWritesDropped);
        self.begin_logical_start(process);
    }

    /// Returns true if a blocking sync of `process` that has returned, but is not yet complete in
    /// virtual time, covers content in `scope`.
    fn has_pending_blocking_sync(&self, process: ProcessIndex, scope: SyncScope) -> bool {
        let state = &self.processes[process];
        let deferred_scopes = state
            .deferred_effects
            .iter()
            .filter_map(|entry| match entry.0 {
                Effect::StartSync {
                    scope,
                    completion: SyncCompletion::Blocking,
                    ..
                } => Some(scope),
                _ => None,
            });
        let normalize_scope = |scope| match scope {
            SyncScope::KeyValueStore => SyncScope::File(KEY_VALUE_FILE),
            _ => scope,
        };
        (state.running_syncs.find_blocking_scope().into_iter())
            .chain(deferred_scopes)
            .filter(|&other| other != SyncScope::Directory)
            .any(|other| {
                [scope, other].contains(&SyncScope::All)
                    || normalize_scope(scope) == normalize_scope(other)
            })
    }

    /// Records that the running handler has met a storage error or an eviction.
    pub(crate) fn record_storage_fault(&mut self, process: ProcessIndex) {
        let history = &mut self.processes[process].storage_history;
        history.has_met_fault = true;
        history.fault_event_count = self.event_count;
    }

    #[cold]
    fn record_failed_call(&mut self, process: ProcessIndex, call: FailedCall) {
        self.count_fault(process, FaultKind::StorageError, 1);
        self.tracer
            .hasher
            .update(Tag::Device, call.0 as u64, self.now.0);
        let error = match call.get_error() {
            StorageError::NoSpace => "the disk is full",
            _ => "input/output error",
        };
        self.record_trace(process, || TraceEvent::StorageFailed {
            operation: Cow::Borrowed(call.get_operation_name()),
            error: Cow::Borrowed(error),
        });
        self.record_storage_fault(process);
        self.processes[process].storage_history.has_unreported_error = true;
        self.observe(process, Observation::StorageFailed);
    }
}
