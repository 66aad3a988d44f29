//! The version of the engine that each device runs, and upgrades.
//!
//! A version is named by its age: 0 is the engine under test, and 1 the contract's first previous
//! version. The plan's `Upgrade` steps alone make a device older.

use crate::contract::{FaultKind, PreviousVersion, UpgradeOrder};
use crate::id::NodeId;
use crate::index::ProcessIndex;
use crate::plan::{Plan, UnsyncedWrites};
use crate::time::VirtualDuration;
use crate::trace::TraceEvent;
use crate::world::World;
use crate::world::calls::WorldContext;
use crate::world::process::crash::Crash;
use crate::world::scheduler::pending::Cause;

/// Versions.
impl WorldContext<'_> {
    pub fn get_version_age(&self) -> u32 {
        let process = self.world.handler.process;
        match self.world.find_previous_version(process) {
            Some(version) if !version.is_separate_build => self.get_device().version.age,
            Some(_) | None => 0,
        }
    }

    pub fn get_build_age(&self) -> u32 {
        self.get_device().version.age - self.get_version_age()
    }

    pub fn get_client_kind_index(&self) -> u32 {
        let index = self.world.contracts.find_kind_index(self.get_node_id());
        index.unwrap_or(0) as u32
    }
}

impl World {
    /// Returns `None` if `process` runs the engine under test.
    #[inline]
    pub(crate) fn find_previous_version(&self, process: ProcessIndex) -> Option<&PreviousVersion> {
        let index = self.get_device(process).version.age.checked_sub(1)?;
        Some(&self.get_contract(process).previous_versions[index as usize])
    }

    /// Returns whether `process` runs a previous version that is a build of its own.
    pub(crate) fn runs_separate_build(&self, process: ProcessIndex) -> bool {
        (self.find_previous_version(process)).is_some_and(|version| version.is_separate_build)
    }

    /// Returns the keepalive of the part that `process` runs.
    pub(crate) fn get_transport_timeout(&self, process: ProcessIndex) -> VirtualDuration {
        let age = self.get_device(process).version.age;
        let contract = self.get_contract(process);
        let find_timeout = |name| contract.part_transport_timeouts.get(&(age, name)).copied();
        let is_service = self.get_node_id(process) == NodeId::Backend;
        (find_timeout(is_service.then(|| self.table.rows[process].plan.name.clone())))
            .or_else(|| find_timeout(None))
            .unwrap_or(contract.transport_timeout)
    }

    /// Call it once all steps are prepared.
    pub(crate) fn assign_initial_versions(&mut self, plan: &Plan) {
        if self.contracts.shared.previous_versions.is_empty() {
            return;
        }
        let table = self.table.clone();
        for processes in table.device_processes.iter() {
            let max_age = self.get_contract(processes[0]).previous_versions.len() as u32;
            let version = &mut self.get_device_mut(processes[0]).version;
            version.age = version.pending_upgrade_count.min(max_age);
        }
        if self.contracts.shared.upgrade_order == UpgradeOrder::Any {
            return;
        }
        let client_ages = (plan.clients.iter()).map(|client| {
            let process = table.get_main_process(client.id.into());
            self.get_device(process).version.age
        });
        let newest_age = client_ages.min().unwrap_or(0);
        for &service in table.list_node_processes(NodeId::Backend) {
            let version = &mut self.get_device_mut(service).version;
            version.age = version.age.min(newest_age);
        }
    }

    /// Applies one of the pending upgrades of the device of `process`.
    pub(crate) fn apply_pending_upgrade(
        &mut self,
        process: ProcessIndex,
        downtime: VirtualDuration,
        cause: Cause,
    ) {
        let version = &mut self.get_device_mut(process).version;
        version.pending_upgrade_count -= 1;
        let age = version.pending_upgrade_count;
        self.upgrade_device(process, age, downtime, cause);
    }

    /// Upgrades each device whose version cannot show every state, to the oldest one that can.
    pub(crate) fn upgrade_incomplete_versions(&mut self) {
        // The shared contract lacks whatever that of a kind does.
        let versions = &self.contracts.shared.previous_versions;
        if versions.iter().all(PreviousVersion::is_complete) {
            return;
        }
        let key = self.seed_key.derive_named("barrier upgrade");
        for processes in self.table.clone().device_processes.iter() {
            let cause = Cause::from_key(key.derive(self.processes[processes[0]].get_number()));
            let versions = self.get_contract(processes[0]).previous_versions.iter();
            let max_age = versions.take_while(|version| version.is_complete()).count();
            self.upgrade_device(processes[0], max_age as u32, VirtualDuration::ZERO, cause);
        }
    }

    /// Restarts the device of `process` with the version `age`, unless it has that or a newer one.
    fn upgrade_device(
        &mut self,
        process: ProcessIndex,
        age: u32,
        downtime: VirtualDuration,
        cause: Cause,
    ) {
        if self.get_device(process).version.age <= age {
            return;
        }
        if self.contracts.shared.upgrade_order == UpgradeOrder::BackendFirst
            && self.get_node_id(process) != NodeId::Backend
        {
            for &service in self.table.clone().list_node_processes(NodeId::Backend) {
                let cause = cause.derive(self.processes[service].get_number());
                self.upgrade_device(service, age, downtime, cause);
            }
        }
        self.visit_device_processes(process, |world, process| {
            if world.processes[process].is_running() {
                let crash = Crash {
                    is_exit: false,
                    unsynced_writes: UnsyncedWrites::Keep,
                    downtime,
                    cause: world.derive_process_cause(process, cause),
                };
                world.restart_process(process, crash);
            }
        });
        self.get_device_mut(process).version.age = age;
        self.record_trace(process, || TraceEvent::Upgraded { version_age: age });
        self.count_fault(process, FaultKind::Upgrade, 1);
    }
}
