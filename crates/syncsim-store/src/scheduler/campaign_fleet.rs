//! Answers one campaign's questions about machines. Each search ends at the first match.

use std::sync::Arc;

use syncsim_farm::id::MachineId;
use syncsim_farm::message::BuildKey;

use super::build_holders::BuildHolders;
use super::fleet::{Fleet, Requirements, find_gate_restriction};
use super::gate::Gate;
use super::machine_health::MachineDirectory;
use super::worker::Worker;

pub(super) struct CampaignFleet<'a> {
    fleet: &'a Fleet,
    requirements: Requirements,
    holders: Option<&'a BuildHolders>,
    /// The worker that is getting a lease. It is absent from the fleet's `workers` meanwhile.
    requester: Option<&'a Worker>,
    /// The gate of the tasks in question, if they have one.
    gate: Option<Arc<Gate>>,
}

impl<'a> CampaignFleet<'a> {
    pub fn new(
        fleet: &'a Fleet,
        requirements: Requirements,
        build: &BuildKey,
        requester: Option<&'a Worker>,
    ) -> Self {
        Self {
            fleet,
            requirements,
            holders: fleet.builds.get(build),
            requester,
            gate: None,
        }
    }

    /// Leaves out the workers that cannot run the tasks of `gate`.
    pub fn with_gate(self, gate: Option<Arc<Gate>>) -> Self {
        Self { gate, ..self }
    }

    /// Returns `None` if no worker may run the campaign.
    pub fn find_max_memory_bytes(&self) -> Option<u64> {
        let workers = self.fleet.workers.values();
        workers
            .filter(|worker| self.may_run_campaign(worker))
            .map(Worker::get_memory_bytes)
            .max()
    }

    fn may_run_campaign(&self, worker: &Worker) -> bool {
        let has_rejected = |holders: &BuildHolders| holders.has_rejected(worker.state.machine);
        let may_run_gate = |gate: &Arc<Gate>| {
            let mut holders = gate
                .build_keys
                .iter()
                .filter_map(|key| self.fleet.builds.get(key));
            find_gate_restriction(worker, gate, self.requirements).is_none()
                && !holders.any(has_rejected)
        };
        self.fleet
            .find_restriction(worker, self.requirements)
            .is_none()
            && !self.holders.is_some_and(has_rejected)
            && self.gate.as_ref().is_none_or(may_run_gate)
    }
}

impl MachineDirectory for CampaignFleet<'_> {
    fn is_usable_holder(&self, machine: MachineId) -> bool {
        let may_run = |id| {
            let worker = self.fleet.workers.get(&id).or(self.requester);
            worker.is_some_and(|worker| self.may_run_campaign(worker))
        };
        self.holders
            .is_some_and(|holders| holders.has_machine(machine))
            && self.fleet.list_workers(machine).any(may_run)
    }

    fn has_other_usable_holder(&self, machine: MachineId) -> bool {
        let machines = self.holders.into_iter();
        machines
            .flat_map(BuildHolders::list_machines)
            .any(|other| other != machine && self.is_usable_holder(other))
    }

    fn has_eligible_memory(&self, min_bytes: u64, predicate: &dyn Fn(MachineId) -> bool) -> bool {
        let mut workers = self.fleet.workers.values().chain(self.requester);
        workers.any(|worker| {
            worker.get_memory_bytes() >= min_bytes
                && predicate(worker.state.machine)
                && self.may_run_campaign(worker)
        })
    }

    fn has_eligible_machine(&self, predicate: &dyn Fn(MachineId) -> bool) -> bool {
        let mut workers = self.fleet.workers.values().chain(self.requester);
        workers.any(|worker| predicate(worker.state.machine) && self.may_run_campaign(worker))
    }
}
