//! Sending the app of a device to the background, and bringing it back.

use super::app_state::BackgroundState;
use crate::contract::FaultKind;
use crate::index::ProcessIndex;
use crate::plan::UnsyncedWrites;
use crate::time::VirtualDuration;
use crate::world::World;
use crate::world::process::crash::Crash;
use crate::world::scheduler::pending::{Cause, DeviceInput, Input, Internal};

impl World {
    /// Returns false if the app of `process` already was in the background.
    pub(crate) fn enter_background(
        &mut self,
        process: ProcessIndex,
        time_limit: VirtualDuration,
        is_killed: bool,
        cause: Cause,
    ) -> bool {
        let now = self.now;
        let background = &mut self.get_device_mut(process).background;
        if let Some(state) = background {
            state.step_count += 1;
            return false;
        }
        *background = Some(Box::new(BackgroundState {
            step_count: 1,
            deadline: now,
            is_killed_at_deadline: false,
            has_expired: false,
            postponed_inputs: Vec::new(),
        }));
        self.begin_background_time(process, time_limit, is_killed, cause);
        true
    }

    /// Returns false unless the background time of the app of `process` had expired.
    pub(crate) fn launch_in_background(
        &mut self,
        process: ProcessIndex,
        time_limit: VirtualDuration,
        is_killed: bool,
        cause: Cause,
    ) -> bool {
        let background = &self.get_device(process).background;
        let has_expired = background.as_ref().is_some_and(|state| state.has_expired);
        if has_expired {
            self.resume_device(process);
            self.begin_background_time(process, time_limit, is_killed, cause);
        }
        has_expired
    }

    fn begin_background_time(
        &mut self,
        process: ProcessIndex,
        time_limit: VirtualDuration,
        is_killed: bool,
        cause: Cause,
    ) {
        let deadline = self.now + time_limit;
        let background = self.get_device_mut(process).background.as_mut();
        let state = background.expect("only an app in the background gets such time");
        state.deadline = deadline;
        state.is_killed_at_deadline = is_killed;
        state.has_expired = false;
        self.schedule_internal(
            time_limit,
            process,
            cause.derive(0),
            Internal::EndBackgroundTime,
        );
        self.announce_app_state(process, cause);
    }

    /// Suspends the device of `process`, unless its app has returned to the foreground meanwhile.
    pub(crate) fn end_background_time(&mut self, process: ProcessIndex, cause: Cause) {
        let now = self.now;
        let background = self.get_device_mut(process).background.as_mut();
        let Some(state) = background.filter(|state| !state.has_expired && state.deadline == now)
        else {
            return;
        };
        state.has_expired = true;
        let is_killed = state.is_killed_at_deadline;
        // A killed app stays stopped for as long as its device is suspended.
        self.suspend_device(process);
        if !is_killed {
            let node = self.get_node_id(process);
            let is_silent = self
                .contracts
                .survives_fault(node, FaultKind::HalfOpenConnection);
            self.break_connections(process, cause, |_, is_local| is_local || !is_silent);
            return;
        }
        self.visit_device_processes(process, |world, process| {
            let crash = Crash {
                unsynced_writes: UnsyncedWrites::Keep,
                downtime: VirtualDuration::ZERO,
                cause: world.derive_process_cause(process, cause),
                is_exit: false,
            };
            if world.processes[process].is_running() {
                world.processes[process].crashes.trigger_crash(crash);
            }
        });
    }

    /// Ends one `Background` step. The app returns to the foreground after the last one.
    pub(crate) fn leave_background(&mut self, process: ProcessIndex, cause: Cause) {
        let ended_state = self.get_device_mut(process).background.take_if(|state| {
            debug_assert!(state.step_count > 0, "a step ends after it began");
            state.step_count -= 1;
            state.step_count == 0
        });
        let Some(state) = ended_state else {
            return;
        };
        if state.has_expired {
            self.resume_device(process);
        }
        // They precede the edits that have arrived during the suspension, which are still queued.
        for (process, input, cause) in state.postponed_inputs.into_iter().rev() {
            self.queue_early_input(self.find_open_process(process), input, cause);
        }
        self.announce_app_state(process, cause);
    }

    /// Returns true if the edit or read `input` waits, because nobody uses an app in the background.
    #[inline]
    pub(crate) fn postpone_user_input(
        &mut self,
        process: ProcessIndex,
        input: Input,
        cause: Cause,
    ) -> bool {
        let Some(state) = &mut self.get_device_mut(process).background else {
            return false;
        };
        state.postponed_inputs.push((process, input, cause));
        true
    }

    fn announce_app_state(&mut self, process: ProcessIndex, cause: Cause) {
        self.visit_device_processes(process, |world, process| {
            let cause = world.derive_process_cause(process, cause);
            world.queue_app_state(process, cause);
        });
    }

    /// Has `process` told the state of its app before its next edit, read or message, if it runs.
    pub(crate) fn queue_app_state(&mut self, process: ProcessIndex, cause: Cause) {
        let state = &self.processes[process];
        if state.is_running() {
            let input = state.create_device_input(DeviceInput::AppStateChanged);
            self.queue_early_input(process, input, cause);
        }
    }

    /// Queues `input` before all but the leading device events, because an eviction must stay first.
    pub(super) fn queue_early_input(&mut self, process: ProcessIndex, input: Input, cause: Cause) {
        let inbox = &mut self.processes[process].inbox;
        let is_device_input = |entry: &&(Input, Cause)| matches!(entry.0, Input::Device { .. });
        let index = inbox.iter().take_while(is_device_input).count();
        inbox.insert(index, (input, cause));
    }
}
