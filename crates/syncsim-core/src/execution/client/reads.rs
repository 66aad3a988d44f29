//! The read steps of a plan, which the `view` oracle judges.

use crate::observation::{Observation, ReplicaState};
use std::collections::VecDeque;

use super::continuation::Continuation;
use super::reader::CurrentState;
use crate::engine::Engine;
use crate::execution::simulation::{Abort, Simulation};
use crate::id::NotebookId;
use crate::index::ProcessIndex;
use crate::trace::TraceEvent;
use crate::world::World;
use crate::world::scheduler::pending::{Cause, Input};

impl<E: Engine> Simulation<'_, E> {
    /// Reads every notebook of the running client `process`, now and after each of its next
    /// `message_count` messages.
    pub(in crate::execution) fn apply_read(
        &mut self,
        process: ProcessIndex,
        message_count: u32,
    ) -> Result<(), Abort> {
        let pending_count = &mut self.world.processes[process].pending_read_count;
        *pending_count = message_count.max(*pending_count);
        let mut notebooks = self.list_notebooks(self.world.get_client_id(process));
        notebooks.retain(|&notebook| {
            self.access.is_accessible(process, notebook)
                || self.must_hide_notebook(process, notebook)
        });
        self.record_reads(process, notebooks.into(), true)
    }

    /// Reads `notebooks` for the `view` oracle. The reads of a step appear in the trace.
    pub(super) fn record_reads(
        &mut self,
        process: ProcessIndex,
        mut notebooks: VecDeque<NotebookId>,
        is_step: bool,
    ) -> Result<(), Abort> {
        while let Some(&notebook) = notebooks.front() {
            let state = match self.try_read_current_state(process, notebook)? {
                CurrentState::Read(state) | CurrentState::Unverified(state) => state,
                CurrentState::Deferred => {
                    self.set_continuation(
                        process,
                        Continuation::RecordReads { notebooks, is_step },
                    );
                    break;
                }
                CurrentState::Abandoned => {
                    notebooks.pop_front();
                    self.checkers.abandoned_read_count += 1;
                    continue;
                }
            };
            notebooks.pop_front();
            if self.access.is_accessible(process, notebook) {
                let reader =
                    self.checkers
                        .create_reader(describe_replica(&self.world, process, notebook));
                self.checkers
                    .view_log
                    .record_notebook::<E::Model>(reader, &state);
            } else if let Some(&item) = state.keys().next() {
                (self.checkers).record_revoked_item(self.world.now, process, notebook, item);
            }
            if is_step {
                self.world.record_trace(process, || TraceEvent::Read {
                    notebook,
                    item_count: state.len() as u32,
                });
            }
        }
        Ok(())
    }

    /// Records the delivery of a message, and queues the read that a step has asked to follow it.
    #[inline(always)]
    pub(in crate::execution) fn record_delivery(
        &mut self,
        sender: ProcessIndex,
        receiver: ProcessIndex,
        cause: Cause,
    ) {
        let world = &mut self.world;
        debug_assert!(
            world.observations.is_empty(),
            "the checkers get observations in their order"
        );
        (self.checkers).observe(
            world.now,
            receiver,
            &Observation::MessageDelivered { sender },
        );
        let pending_count = &mut world.processes[receiver].pending_read_count;
        if *pending_count > 0 {
            *pending_count -= 1;
            world.schedule_input(world.now, receiver, cause, Input::Read { message_count: 0 });
        }
    }
}

/// Describes `notebook` on the running `process`.
pub(super) fn describe_replica(
    world: &World,
    process: ProcessIndex,
    notebook: NotebookId,
) -> ReplicaState {
    ReplicaState {
        time: world.now,
        process,
        notebook,
        logical_start_count: world.processes[process].logical_start_count,
        disk_replacement_count: world.get_device(process).get_disk_replacement_count(),
    }
}
