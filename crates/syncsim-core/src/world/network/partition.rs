//! Partitions between the backend's services.

use crate::engine::ConnectionId;
use crate::id::NodeId;
use crate::index::ProcessIndex;
use crate::trace::TraceEvent;
use crate::world::World;
use crate::world::scheduler::pending::Cause;

impl World {
    /// Separates the device of `service` from the backend's other devices.
    pub(crate) fn begin_partition(&mut self, service: ProcessIndex, cause: Cause, is_silent: bool) {
        self.get_device_mut(service).partition_count += 1;
        self.record_partition(service);
        self.visit_device_processes(service, |world, process| {
            world
                .break_process_connections(process, cause, Self::is_partitioned, |_, _| !is_silent);
        });
    }

    pub(crate) fn end_partition(&mut self, service: ProcessIndex) {
        let count = &mut self.get_device_mut(service).partition_count;
        assert!(*count > 0, "a partition ends after it began");
        *count -= 1;
        self.record_partition(service);
    }

    /// Returns whether a partition separates the ends of `connection`.
    pub(super) fn is_partitioned(&self, connection: ConnectionId) -> bool {
        let ends = &self.connections[connection].ends;
        let devices = ends
            .each_ref()
            .map(|end| self.table.get_device(end.process));
        ends.iter().all(|end| end.node == NodeId::Backend)
            && devices[0] != devices[1]
            && (devices.iter()).any(|&device| self.devices[device].partition_count > 0)
    }

    fn record_partition(&mut self, service: ProcessIndex) {
        let is_partitioned = self.get_device(service).partition_count > 0;
        self.record_trace(service, || TraceEvent::PartitionChanged { is_partitioned });
    }
}
