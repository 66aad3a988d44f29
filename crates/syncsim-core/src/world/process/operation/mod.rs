//! Reads and edits that wait for timers, storage or locks.
//!
//! A client defers such an operation and completes it in a later handler. Meanwhile it gets only its
//! timers and syncs; its messages, edits and reads are held. So no two operations overlap, and to the
//! oracles each is still one point in time. `state` has what it keeps.
//!
//! A timer or sync that a read did not cause may change the state after the read has looked at it.
//! Such a read is *disturbed*, and is repeated, because an edit's offsets must fit the current state.

pub(crate) mod state;

use std::collections::VecDeque;

use serde::Serialize;

use self::state::{Attempt, AttemptOutcome, Operation, Progress};
use crate::index::ProcessIndex;
use crate::observation::Observation;
use crate::time::VirtualDuration;
use crate::world::World;
use crate::world::calls::WorldContext;
use crate::world::scheduler::pending::{Cause, DeviceInput, Input, Internal, OperationEvent};

/// The longest running time of one edit, or of all attempts to read one notebook.
pub(crate) const MAX_OPERATION_TIME: VirtualDuration = VirtualDuration::from_secs(60);
/// The attempt that determines how long timers are delayed may have lasted through a suspension.
const MAX_ISOLATION_TIME: VirtualDuration = VirtualDuration::from_secs(10);

/// After this many attempts, a read is abandoned if another process still writes during each.
const MAX_FOREIGN_WRITE_ATTEMPT_COUNT: u32 = 32;
/// If another process keeps writing, the others are frozen during one in this many attempts.
const FREEZE_ATTEMPT_INTERVAL: u32 = 4;

/// Reads and edits that wait.
impl WorldContext<'_> {
    pub fn defer_operation(&mut self, description: &str) {
        let world = &mut *self.world;
        if !world.handler.is_read && !world.handler.is_edit {
            return self.report_misuse(
                "invalid_deferral",
                format_args!("deferred {description:?} outside a read or an edit"),
            );
        }
        let process = world.handler.process;
        if world.processes[process].operation.is_none() {
            world.begin_operation(process);
        }
        let operation = world.get_operation(process);
        operation.progress = Progress::Waiting;
        description.clone_into(&mut operation.description);
    }

    pub fn complete_operation(&mut self) {
        let world = &mut *self.world;
        let process = world.handler.process;
        match world.processes[process].operation.as_deref_mut() {
            Some(operation) if operation.progress == Progress::Waiting => {
                world.schedule_operation_completion(process, VirtualDuration::ZERO);
            }
            _ => self.report_misuse(
                "invalid_deferral",
                format_args!("completed an operation, but none is deferred"),
            ),
        }
    }
}

impl World {
    /// Returns whether the latest read or edit of `process` was deferred and has not been resumed.
    #[inline]
    pub(crate) fn is_operation_deferred(&self, process: ProcessIndex) -> bool {
        (self.processes[process].operation.as_ref())
            .is_some_and(|operation| operation.progress != Progress::Resumed)
    }

    /// Returns the tag for the cause of the next read of `process`.
    #[inline]
    pub(super) fn get_read_tag(&self, process: ProcessIndex) -> u16 {
        match &self.processes[process].operation {
            Some(operation) => operation.attempt.tag,
            None => self.create_read_tag(),
        }
    }

    /// Continues the operation of `process`, which is waiting, after `delay`.
    pub(crate) fn schedule_operation_completion(
        &mut self,
        process: ProcessIndex,
        delay: VirtualDuration,
    ) {
        let operation = self.get_operation(process);
        operation.progress = Progress::Completed;
        let completed = Input::Operation(operation.id, OperationEvent::Completed);
        self.schedule_input(self.now + delay, process, Cause::default(), completed);
    }

    /// Records that `writer` has changed a disk that other processes may be reading.
    pub(in crate::world) fn disturb_other_reads(&mut self, writer: ProcessIndex) {
        self.visit_device_processes(writer, |world, process| {
            if process != writer
                && let Some(operation) = &mut world.processes[process].operation
            {
                operation.attempt.has_foreign_write = true;
            }
        });
    }

    /// Returns true if `input` waits for the end of the operation of `process`.
    #[cold]
    pub(crate) fn hold_input(&mut self, process: ProcessIndex, input: Input, cause: Cause) -> bool {
        if matches!(input, Input::Timer(timer) if self.timers.get(timer).is_none()) {
            return false;
        }
        let operation = self.get_operation(process);
        let attempt = &mut operation.attempt;
        let is_foreign = cause.get_read_tag() != attempt.tag;
        // Syncs and device events keep their order.
        let is_sync =
            |input: &Input| matches!(input, Input::SyncCompleted { .. } | Input::Device { .. });
        let is_held = match input {
            Input::Operation(..) => false,
            Input::Device {
                input: DeviceInput::StorageEvicted,
                ..
            } => {
                attempt.has_foreign_write = true;
                false
            }
            Input::Timer(_) | Input::SyncCompleted { .. } | Input::Device { .. } => {
                let mut held_inputs = operation.held_inputs.iter();
                let is_held = attempt.is_isolated
                    && (is_foreign
                        || is_sync(&input) && held_inputs.any(|(held, _)| is_sync(held)));
                attempt.is_disturbed |= is_foreign && !is_held;
                is_held
            }
            _ => true,
        };
        if is_held {
            operation.held_inputs.push_back((input, cause));
        }
        is_held
    }

    /// Decides whether `state`, which `process` has just returned, is its current state.
    pub(crate) fn finish_attempt(
        &mut self,
        process: ProcessIndex,
        state: &impl Serialize,
    ) -> AttemptOutcome {
        let now = self.now;
        let next_attempt = Attempt::new(self.create_read_tag(), now);
        let Some(operation) = self.processes[process].operation.as_deref_mut() else {
            return AttemptOutcome::Accepted;
        };
        let attempt = std::mem::replace(&mut operation.attempt, next_attempt);
        if attempt.has_foreign_write {
            operation.started_at = now;
            if attempt.index >= MAX_FOREIGN_WRITE_ATTEMPT_COUNT {
                return AttemptOutcome::Abandoned;
            }
        }
        if attempt.is_disturbed || attempt.has_foreign_write {
            let result = postcard::to_stdvec(state).expect("a model's items serialize");
            // A read that waits for a periodic timer is always disturbed.
            if attempt.has_foreign_write || attempt.index < 2 || result != attempt.previous_result {
                operation.attempt.index = attempt.index + 1;
                operation.attempt.previous_result = result;
                let duration = VirtualDuration(2 * (now - attempt.started_at).0 + 1);
                let duration = duration.min(MAX_ISOLATION_TIME);
                let freezes_others = attempt.has_foreign_write
                    && (attempt.index + 1).is_multiple_of(FREEZE_ATTEMPT_INTERVAL);
                if attempt.index == 0 || freezes_others {
                    self.isolate_attempt(process, duration);
                }
                if freezes_others {
                    self.freeze_other_processes(process, duration);
                }
                return AttemptOutcome::Repeated;
            }
        }
        operation.started_at = now;
        match attempt.is_disturbed {
            true => AttemptOutcome::Unverified,
            false => AttemptOutcome::Accepted,
        }
    }

    /// Ends the operation of `process`, if it has one, and returns what it has held to the inbox.
    /// An edit that the engine has not received comes first.
    pub(crate) fn end_operation(&mut self, process: ProcessIndex) {
        let Some(mut operation) = self.processes[process].operation.take() else {
            return;
        };
        if let Some(input) = operation.unfinished_input {
            operation.held_inputs.push_front(input);
        }
        self.return_inputs(process, operation.held_inputs);
    }

    pub(crate) fn return_inputs(
        &mut self,
        process: ProcessIndex,
        mut inputs: VecDeque<(Input, Cause)>,
    ) {
        let inbox = &mut self.processes[process].inbox;
        inputs.append(inbox);
        *inbox = inputs;
    }

    fn begin_operation(&mut self, process: ProcessIndex) {
        self.has_had_operation = true;
        let id = self.event_count as u32;
        self.processes[process].operation = Some(Box::new(Operation {
            id,
            progress: Progress::Waiting,
            unfinished_input: None,
            description: String::new(),
            held_since: self.now,
            started_at: self.now,
            attempt: Attempt::new(self.handler.cause.get_read_tag(), self.now),
            held_inputs: VecDeque::new(),
            loaded_items: None,
        }));
        self.schedule_operation_timeout(process, id);
    }

    pub(crate) fn schedule_operation_timeout(&mut self, process: ProcessIndex, id: u32) {
        let timeout = Input::Operation(id, OperationEvent::Timeout);
        self.schedule_timeout(MAX_OPERATION_TIME, process, Cause::default(), timeout);
    }

    /// Delays other timers and syncs, but only for a limited time: the read may be waiting for them.
    fn isolate_attempt(&mut self, process: ProcessIndex, duration: VirtualDuration) {
        let end_time = self.now + duration;
        self.observe(process, Observation::Stalled { end: end_time });
        let operation = self.get_operation(process);
        operation.attempt.is_isolated = true;
        let event = OperationEvent::IsolationEnd(operation.attempt.tag);
        let input = Input::Operation(operation.id, event);
        self.schedule_input(end_time, process, Cause::default(), input);
    }

    /// Keeps the other processes of the device from writing, but only for `duration`: the read may be
    /// waiting for one of their locks.
    fn freeze_other_processes(&mut self, reader: ProcessIndex, duration: VirtualDuration) {
        self.visit_device_processes(reader, |world, process| {
            if process != reader && world.freeze_process(process, duration) {
                world.schedule_internal(duration, process, Cause::default(), Internal::EndFreeze);
            }
        });
    }

    fn create_read_tag(&self) -> u16 {
        (self.event_count as u16).max(1)
    }

    pub(crate) fn get_operation(&mut self, process: ProcessIndex) -> &mut Operation {
        (self.processes[process].operation.as_deref_mut()).expect("the process has an operation")
    }
}
