//! Backing up and restoring all devices of the backend at once.

use super::backend_backups::Backup;
use crate::contract::FaultKind;
use crate::id::{NodeId, StepId};
use crate::index::ProcessIndex;
use crate::observation::Observation;
use crate::plan::UnsyncedWrites;
use crate::time::VirtualDuration;
use crate::trace::TraceEvent;
use crate::world::World;
use crate::world::calls::WorldContext;
use crate::world::scheduler::pending::Cause;
use crate::world::storage::Disk;

impl World {
    /// Returns the first process of each device of the backend.
    fn list_backend_devices(&self) -> Vec<ProcessIndex> {
        let services = self.table.list_node_processes(NodeId::Backend).iter();
        let is_first = |&service: &_| self.table.list_device_processes(service)[0] == service;
        services.copied().filter(is_first).collect()
    }

    pub(crate) fn back_up_backend(&mut self, step: StepId, cause: Cause) {
        // A backend that need not survive a crash need not sync what it acknowledges.
        let unsynced_writes = match self
            .contracts
            .survives_fault(NodeId::Backend, FaultKind::BackendCrash)
        {
            true => UnsyncedWrites::Lose,
            false => UnsyncedWrites::Keep,
        };
        let copy_disk = |service| {
            let mut disk = self.get_device(service).disk.clone();
            disk.crash(unsynced_writes, cause.key, self.now);
            disk
        };
        let backup = Backup {
            time: self.now,
            disks: Vec::from_iter(self.list_backend_devices().into_iter().map(copy_disk)),
        };
        self.backend_backups.backups.insert(step, backup);
    }

    /// Stops every service. They start after `downtime` from the backup of `step`, or without one from
    /// empty disks.
    pub(crate) fn restore_backend(
        &mut self,
        step: StepId,
        downtime: VirtualDuration,
        cause: Cause,
    ) {
        let backup = self.backend_backups.backups.remove(&step);
        let backup_time = backup.as_ref().map(|backup| backup.time);
        let mut disks = backup.into_iter().flat_map(|backup| backup.disks);
        for (index, service) in (0..).zip(self.list_backend_devices()) {
            let disk = disks.next().unwrap_or_else(Disk::new);
            self.replace_disk(service, disk, downtime, cause.derive(index));
            self.record_trace(service, || match backup_time {
                Some(_) => TraceEvent::Restored,
                None => TraceEvent::Wiped,
            });
        }
        self.backend_backups.restore_count += 1;
        let backend = self.table.get_main_process(NodeId::Backend);
        self.observe(backend, Observation::BackendRestored { backup_time });
    }

    pub fn get_backend_restore_count(&self) -> u32 {
        self.backend_backups.restore_count
    }
}

/// Restores of the backend.
impl WorldContext<'_> {
    pub fn get_restore_count(&self) -> u32 {
        match self.get_node_id() {
            NodeId::Backend => self.world.get_backend_restore_count(),
            NodeId::Client(_) => 0,
        }
    }
}
