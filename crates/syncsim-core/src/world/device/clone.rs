//! Giving a new device a copy of another's disk.

use crate::index::ProcessIndex;
use crate::observation::Observation;
use crate::time::VirtualDuration;
use crate::trace::TraceEvent;
use crate::world::World;
use crate::world::scheduler::pending::Cause;

impl World {
    /// Gives the device of `process` the synced data of that of `source`. Returns false and does nothing
    /// if there is none, or if its app could not read that data.
    pub(crate) fn clone_device(
        &mut self,
        process: ProcessIndex,
        source: ProcessIndex,
        cause: Cause,
    ) -> bool {
        let device = self.get_device(process);
        let source_device = self.get_device(source);
        debug_assert!(
            !device.has_started(),
            "a clone's downtime lasts until its copy"
        );
        let find_kind = |process| self.contracts.find_kind_index(self.get_node_id(process));
        // An app upgrades the data of an older version, but no device is ever downgraded.
        if find_kind(process) != find_kind(source)
            || device.version.age > source_device.version.age
            || process == source
            || source_device.disk.change_count == 0
        {
            return false;
        }
        let disk = source_device.copy_synced_data(cause.key, self.now);
        self.replace_disk(process, disk, VirtualDuration::ZERO, cause);
        self.observe(process, Observation::DiskCopied { source });
        let source = self.get_client_id(source);
        self.record_trace(process, || TraceEvent::Cloned { source });
        true
    }
}
