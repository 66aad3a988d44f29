//! Processes that exit after a storage error or restart themselves, and reads that fail because of such an error.

use super::crash::Crash;
use crate::engine::{EngineError, EngineResult};
use crate::index::ProcessIndex;
use crate::plan::UnsyncedWrites;
use crate::time::VirtualDuration;
use crate::trace::TraceEvent;
use crate::world::World;
use crate::world::calls::WorldContext;
use crate::world::scheduler::pending::{Cause, Effect};

/// The shortest time until a process that has exited starts, or a read that has failed is repeated.
const MIN_RETRY_DELAY: VirtualDuration = VirtualDuration::from_secs(1);

const MAX_READ_RETRY_DELAY: VirtualDuration = VirtualDuration::from_secs(30);

/// The delay grows by the age of a persistent error divided by this.
const BACKOFF_DIVISOR: u64 = 4;

/// Exits.
impl WorldContext<'_> {
    pub fn may_exit_process(&self) -> bool {
        let world = &*self.world;
        let history = &world.processes[world.handler.process].storage_history;
        world
            .get_contract(world.handler.process)
            .exits_on_storage_error
            && (history.has_met_fault || world.unrecorded_read_failure.get())
    }

    pub fn exit_process(&mut self) {
        if !self.may_exit_process() {
            return self.report_misuse(
                "unexpected_exit",
                format_args!("exited, which needs a storage error or an eviction, and the contract's `exits_on_storage_error`"),
            );
        }
        self.restart_process();
    }

    pub fn restart_process(&mut self) {
        let process = self.world.handler.process;
        self.world.record_read_failure();
        if std::mem::replace(
            &mut self.world.processes[process].storage_history.is_exiting,
            true,
        ) {
            return;
        }
        if self.world.handler.is_read {
            // The read has no result. An edit that needs it goes to the next start.
            self.defer_operation("a read whose process exits");
        }
        self.world
            .emit_effect(Effect::Exit, self.world.handler.cause);
    }
}

impl World {
    #[inline]
    pub(crate) fn is_exiting(&self, process: ProcessIndex) -> bool {
        self.processes[process].storage_history.is_exiting
    }

    /// Turns the `error` of a handler that has met a storage error into an exit, if the contract
    /// allows one.
    #[cold]
    pub(crate) fn exit_after_error(&mut self, error: EngineError) -> EngineResult<()> {
        self.record_read_failure();
        let history = &self.processes[self.handler.process].storage_history;
        let is_explained = history.is_exiting || history.fault_event_count == self.event_count;
        let mut context = WorldContext { world: self };
        if !is_explained || !context.may_exit_process() {
            return Err(error);
        }
        context.log(format_args!("exits with the error: {error}"));
        context.exit_process();
        Ok(())
    }

    /// Returns true if a storage error explains that a read of `process` has failed. The read then
    /// counts as deferred. The process exits as after any handler, or is read again later, as by its user.
    #[cold]
    pub(crate) fn postpone_failed_read(&mut self, process: ProcessIndex) -> bool {
        let may_exit = self.get_contract(process).exits_on_storage_error;
        let history = &mut self.processes[process].storage_history;
        if history.is_exiting {
            return true;
        } else if !std::mem::take(&mut history.has_unreported_error) {
            return false;
        } else if may_exit && history.fault_event_count == self.event_count {
            WorldContext { world: self }.exit_process();
            return true;
        }
        WorldContext { world: self }.defer_operation("a read that meets storage errors");
        // The barrier does not shorten this delay, so it is bounded.
        let delay = self.compute_retry_delay(process).min(MAX_READ_RETRY_DELAY);
        self.schedule_operation_completion(process, delay);
        true
    }

    /// Applies an `Effect::Exit`.
    #[cold]
    pub(in crate::world) fn trigger_exit(&mut self, process: ProcessIndex, cause: Cause) {
        let downtime = self.compute_retry_delay(process);
        self.processes[process].crashes.trigger_crash(Crash {
            unsynced_writes: UnsyncedWrites::Keep,
            downtime,
            cause,
            is_exit: true,
        });
    }

    /// Stops a process whose `Effect::Exit` has been applied.
    #[cold]
    pub(super) fn finish_exit(&mut self, process: ProcessIndex, crash: Crash) {
        let write_loss = self.processes[process].storage_history.exit_loss;
        self.record_trace(process, || TraceEvent::Exited);
        self.stop_process(process, crash.downtime, crash.cause);
        self.crash_device(process, crash);
        if let Some(loss) = write_loss {
            self.drop_unsynced_writes(process, loss);
        }
    }

    fn compute_retry_delay(&self, process: ProcessIndex) -> VirtualDuration {
        let start = self
            .get_device(process)
            .storage_errors
            .find_persistent_start();
        let age = self.now - start.unwrap_or(self.now);
        MIN_RETRY_DELAY + VirtualDuration(age.0 / BACKOFF_DIVISOR)
    }
}
