//! A device's loss of its network, and the notifications of its processes.

use crate::index::ProcessIndex;
use crate::trace::TraceEvent;
use crate::world::World;
use crate::world::scheduler::pending::{Cause, Input};

impl World {
    /// Returns true if the device of `process` was online. The caller breaks its connections.
    pub(crate) fn begin_outage(&mut self, process: ProcessIndex, cause: Cause) -> bool {
        let was_online = self.get_device_mut(process).begin_outage();
        if was_online {
            self.notify_connectivity(process, false, cause);
        }
        was_online
    }

    pub(crate) fn notify_connectivity(
        &mut self,
        process: ProcessIndex,
        is_online: bool,
        cause: Cause,
    ) {
        self.record_trace(process, || TraceEvent::ConnectivityChanged { is_online });
        self.visit_device_processes(process, |world, process| {
            let input = Input::ConnectivityChanged {
                start_count: world.processes[process].get_start_count(),
                is_online,
            };
            let cause = world.derive_process_cause(process, cause);
            world.schedule_input(world.now, process, cause, input);
        });
    }
}
