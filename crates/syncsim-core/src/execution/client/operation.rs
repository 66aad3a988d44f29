//! Continuing an operation when the engine has completed it.

use super::continuation::Continuation;
use crate::engine::Engine;
use crate::execution::checkers::oracle::settlement::report_endless_restarts;
use crate::execution::simulation::{Abort, Simulation};
use crate::index::ProcessIndex;
use crate::result::HarnessErrorReason;
use crate::time::{VirtualDuration, VirtualTime};
use crate::world::process::Process;
use crate::world::process::operation::MAX_OPERATION_TIME;
use crate::world::process::operation::state::Progress;
use crate::world::scheduler::pending::{Input, OperationEvent, Pending, PendingKind};

/// How often an oracle looks whether an operation of the plan has ended.
const POLL_INTERVAL: VirtualDuration = VirtualDuration::from_millis(10);
/// A process fails if one read of an oracle finds it stopped this often.
const MAX_RESTART_COUNT: u64 = 8;

impl<E: Engine> Simulation<'_, E> {
    /// Handles an `Input::Operation`, unless the operation `id` has ended. The input comes from the
    /// inbox, so the caller goes on to handle what this returns to the inbox.
    #[cold]
    pub(in crate::execution) fn handle_operation_event(
        &mut self,
        process: ProcessIndex,
        id: u32,
        event: OperationEvent,
    ) -> Result<(), Abort> {
        let operation = self.world.processes[process].operation.as_deref_mut();
        let Some(operation) = operation.filter(|operation| operation.id == id) else {
            return Ok(());
        };
        match event {
            OperationEvent::Completed => self.resume_operation(process),
            OperationEvent::Timeout => self.check_operation_time(process),
            OperationEvent::IsolationEnd(tag) if tag == operation.attempt.tag => {
                operation.attempt.is_isolated = false;
                let held_inputs = std::mem::take(&mut operation.held_inputs);
                self.world.return_inputs(process, held_inputs);
                Ok(())
            }
            OperationEvent::IsolationEnd(_) => Ok(()),
        }
    }

    /// Runs until an operation is deferred or no edit is queued, but not beyond `deadline`. A process
    /// that faults have kept stopped or blocked may defer the first one after the barrier.
    pub(in crate::execution) fn wait_for_first_operation(
        &mut self,
        deadline: VirtualTime,
    ) -> Result<(), Abort> {
        while !self.world.has_had_operation
            && self.world.now < deadline
            && self.world.processes.iter().any(has_queued_edit)
        {
            self.run_until(deadline.min(self.world.now + POLL_INTERVAL))?;
        }
        Ok(())
    }

    /// Runs until the plan's edits and reads have completed. A burst of them may queue for any time,
    /// which is not the engine's time to converge.
    pub(in crate::execution) fn wait_for_operations(&mut self) -> Result<(), Abort> {
        let is_busy = |process: &Process| {
            process.operation.is_some() || process.is_running() && has_queued_edit(process)
        };
        loop {
            // The first round also starts the processes whose downtime has just ended.
            self.run_until(self.world.now + POLL_INTERVAL)?;
            if !self.world.processes.iter().any(is_busy) {
                return Ok(());
            }
        }
    }

    /// Repeats `read` until the engine does not defer it, and runs the world in between. Only the
    /// oracles call it, from outside the event loop.
    pub(super) fn wait_for_read<T>(
        &mut self,
        process: ProcessIndex,
        read: impl Fn(&mut Self) -> Result<Option<T>, Abort>,
    ) -> Result<T, Abort> {
        while self.world.processes[process].operation.is_some() {
            self.resume_timers();
            self.run_until(self.world.now + POLL_INTERVAL)?;
        }
        let mut restart_count = 0;
        loop {
            if !self.world.processes[process].is_running() {
                restart_count += 1;
                self.wait_for_restart(process, restart_count)?;
                continue;
            }
            if let Some(value) = read(self)? {
                self.end_read_operation(process)?;
                return Ok(value);
            }
            self.await_deferred_read(process)?;
            self.run_events()?;
        }
    }

    /// Makes the event loop return once `process` has completed the read of an oracle, or has stopped.
    pub(super) fn await_deferred_read(&mut self, process: ProcessIndex) -> Result<(), Abort> {
        self.set_continuation(process, Continuation::Observe);
        self.resume_timers();
        if self.world.processes[process].crashes.is_triggered() {
            self.advance_device(process)?;
        }
        Ok(())
    }

    /// Gives `process` the inputs that were held during the reads of an oracle.
    pub(super) fn end_read_operation(&mut self, process: ProcessIndex) -> Result<(), Abort> {
        if self.world.processes[process].operation.is_some() {
            self.world.end_operation(process);
            self.advance_device(process)?;
        }
        Ok(())
    }

    /// Gives a process that has ended itself as much time as one that the `recovery` oracle restarts. The delay grows
    /// with `restart_count`, so that no period of restarts matches it.
    #[cold]
    fn wait_for_restart(&mut self, process: ProcessIndex, restart_count: u64) -> Result<(), Abort> {
        if restart_count == MAX_RESTART_COUNT {
            let client = self.world.get_client_id(process);
            return Err(report_endless_restarts(client, restart_count).into());
        }
        self.resume_timers();
        let delay = VirtualDuration::from_secs(restart_count * restart_count);
        self.run_until(self.world.now + delay + self.get_settlement_timeout())?;
        self.wait_for_operations()
    }

    /// Returns from the event loop if an oracle waits for a read of `process`, which has stopped.
    pub(in crate::execution) fn interrupt_read(&mut self, process: ProcessIndex) {
        if let Some(Continuation::Observe) = self.continuations[process].take() {
            self.return_to_oracle();
        }
    }

    fn return_to_oracle(&mut self) {
        let deadline = Pending::from_kind(PendingKind::Deadline);
        self.world.scheduler.push(self.world.now, deadline);
    }

    /// Call it after a deferred call.
    pub(in crate::execution) fn set_continuation(
        &mut self,
        process: ProcessIndex,
        continuation: Continuation,
    ) {
        self.world.get_operation(process).unfinished_input = match continuation {
            Continuation::PrepareEdit { step_index, cause } => {
                Some((Input::Edit(step_index), cause))
            }
            _ => None,
        };
        self.continuations[process] = Some(continuation);
    }

    fn resume_operation(&mut self, process: ProcessIndex) -> Result<(), Abort> {
        let operation = self.world.get_operation(process);
        operation.progress = Progress::Resumed;
        operation.unfinished_input = None;
        match (self.continuations[process].take()).expect("a deferred call has a continuation") {
            Continuation::PrepareEdit { step_index, cause } => {
                self.resume_edit(process, step_index, cause)?;
            }
            Continuation::FinishEdit { notebook, .. } => self.finish_edit(process, notebook)?,
            Continuation::RecordReads { notebooks, is_step } => {
                self.record_reads(process, notebooks, is_step)?;
            }
            Continuation::Observe => {
                self.return_to_oracle();
                return Ok(());
            }
        }
        if !self.world.is_operation_deferred(process) {
            self.world.end_operation(process);
        }
        Ok(())
    }

    fn check_operation_time(&mut self, process: ProcessIndex) -> Result<(), Abort> {
        let world = &mut self.world;
        let now = world.now;
        let operation = world.get_operation(process);
        let id = operation.id;
        let started_at = operation.started_at;
        if !(self.checkers.get_activity()).has_run_for(process, started_at, now, MAX_OPERATION_TIME)
        {
            world.schedule_operation_timeout(process, id);
            return Ok(());
        }
        let node = world.get_node_id(process);
        let description = &world.get_operation(process).description;
        let message = format!(
            "{description} of {node} began at {started_at} and did not complete within \
             {MAX_OPERATION_TIME}; it may wait for timers, storage and locks, but not for the network"
        );
        Err(Abort::from_reason(HarnessErrorReason::Unsupported, message))
    }
}

fn has_queued_edit(process: &Process) -> bool {
    (process.inbox.iter()).any(|(input, _)| matches!(input, Input::Edit(_)))
}
