//! Restarting every process on empty disks, to see what the engine does without any edit.

use crate::contract::{Check, FaultKind};
use crate::engine::Engine;
use crate::execution::checkers::oracle::view;
use crate::execution::simulation::{Abort, Simulation};
use crate::id::{ClientId, NodeId, NotebookId};
use crate::index::ProcessIndex;
use crate::model::Model;
use crate::plan::UnsyncedWrites;
use crate::time::VirtualDuration;
use crate::world::process::crash::Crash;
use crate::world::scheduler::pending::Cause;
use crate::world::storage::Disk;

const DOWNTIME: VirtualDuration = VirtualDuration::from_secs(1);
/// One in this many seeds looks for leaked state. Such a defect does not depend on the plan.
const LEAK_CHECK_INTERVAL: u64 = 8;
const LEAK_CHECK_DURATION: VirtualDuration = VirtualDuration::from_secs(120);

/// The devices that start with an empty disk. The others get a copy of theirs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EmptyDisks {
    All,
    Clients,
    None,
}

/// The disks before a fresh start, each with the first process of its device.
pub(crate) struct SavedDisks(Vec<(ProcessIndex, Disk)>);

impl<E: Engine> Simulation<'_, E> {
    pub(super) fn survives_all_crashes(&self) -> bool {
        [FaultKind::ClientCrash, FaultKind::BackendCrash]
            .iter()
            .all(|fault| self.contract.survived_faults.contains(fault))
    }

    /// Checks that no edit outlives the loss of every process and disk. One that does is kept where
    /// no crash reaches it, so the execution has not tested the engine's storage.
    pub(in crate::execution) fn check_leaked_state(&mut self) -> Result<(), Abort> {
        let key = self.world.seed_key.derive_named("leak check");
        // A custom model may have items that no edit created.
        if E::Model::VIEW_SCHEMA.is_none()
            || key.draw_below(LEAK_CHECK_INTERVAL) != 0
            || !self.survives_all_crashes()
            || !self.contract.is_check_enabled(Check::LeakedState)
        {
            return Ok(());
        }
        self.restart_with_empty_disks(EmptyDisks::All)?;
        self.run_until(self.world.now + LEAK_CHECK_DURATION)?;
        match self.read_running_clients()? {
            Some((client, notebook)) => Err(view::report_surviving_state(client, notebook).into()),
            None => Ok(()),
        }
    }

    /// Crashes every process that has started. No fault may be in effect.
    pub(super) fn restart_with_empty_disks(
        &mut self,
        empty_disks: EmptyDisks,
    ) -> Result<SavedDisks, Abort> {
        self.begin_phase("fresh_start");
        self.begin_idle_period(self.world.now);
        self.resume_timers();
        let table = self.world.table.clone();
        let mut saved_disks = Vec::new();
        let mut new_disks = Vec::new();
        for processes in table.device_processes.iter() {
            let first = processes[0];
            if !self.world.get_device(first).has_started() {
                continue;
            }
            for &process in processes {
                let crash = Crash {
                    unsynced_writes: UnsyncedWrites::Keep,
                    downtime: DOWNTIME,
                    cause: self.derive_fresh_start_cause(process, "crash"),
                    is_exit: false,
                };
                self.world.restart_process(process, crash);
            }
            let disk = std::mem::replace(&mut self.world.get_device_mut(first).disk, Disk::new());
            let is_kept = match empty_disks {
                EmptyDisks::All => false,
                EmptyDisks::Clients => self.world.get_node_id(first) == NodeId::Backend,
                EmptyDisks::None => true,
            };
            new_disks.push((first, if is_kept { disk.clone() } else { Disk::new() }));
            saved_disks.push((first, disk));
        }
        self.restore_disks(SavedDisks(new_disks))?;
        Ok(SavedDisks(saved_disks))
    }

    /// Stops every process of the devices of `disks`, which then start from those.
    pub(super) fn restore_disks(&mut self, disks: SavedDisks) -> Result<(), Abort> {
        let processes: Vec<_> = disks.0.iter().map(|entry| entry.0).collect();
        for (process, disk) in disks.0 {
            let cause = self.derive_fresh_start_cause(process, "disk");
            self.world.replace_disk(process, disk, DOWNTIME, cause);
        }
        (processes.into_iter()).try_for_each(|process| self.advance_device(process))
    }

    /// Reads every notebook of every running client. Returns the first that shows an edit.
    pub(super) fn read_running_clients(&mut self) -> Result<Option<(ClientId, NotebookId)>, Abort> {
        let mut first = None;
        for process in self.world.processes.list_indexes() {
            let state = &self.world.processes[process];
            let (NodeId::Client(client), true) = (state.get_node_id(), state.is_running()) else {
                continue;
            };
            for notebook in self.list_accessible_notebooks(process) {
                let state = self.read_notebook(process, notebook)?;
                if self.model.shows_any_edit(notebook, &state) {
                    first.get_or_insert((client, notebook));
                }
            }
        }
        Ok(first)
    }

    fn derive_fresh_start_cause(&self, process: ProcessIndex, purpose: &str) -> Cause {
        let key = self.world.seed_key.derive_named("fresh start");
        let key = key.derive_named(purpose).derive(self.world.event_count);
        let key = key.derive(self.world.now.0);
        Cause::from_key(key.derive(self.world.processes[process].get_number()))
    }
}
