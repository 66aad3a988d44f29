//! The connected workers, indexed by machine, by build and by whether they wait for work.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{CampaignId, MachineId, WorkerId, find_host_name};
use syncsim_farm::message::{BuildKey, BuildState, HeldBuild};
use tokio::time::Instant;

use super::build_holders::BuildHolders;
use super::gate::Gate;
use super::worker::{HeldRequest, Worker};

#[derive(Default)]
pub(super) struct Fleet {
    /// A worker is absent while it gets leases, but stays in the indexes.
    pub workers: BTreeMap<WorkerId, Worker>,
    pub builds: BTreeMap<BuildKey, BuildHolders>,
    /// For the builds that have a campaign or a gate.
    pub rejections: BTreeMap<BuildKey, BuildRejections>,
    pub job_count: u64,
    machines: BTreeMap<MachineId, BTreeSet<WorkerId>>,
    /// The workers that may have a [`Restriction`] other than a discard.
    restricted_workers: BTreeSet<WorkerId>,
    /// By [`HeldRequest::number`].
    waiting_workers: BTreeMap<u64, WorkerId>,
    held_request_count: u64,
    /// For each machine whose results were discarded, the newest campaign that it may not run.
    discarded_machines: BTreeMap<MachineId, CampaignId>,
    /// The same for all boots of a host.
    discarded_hosts: BTreeMap<String, CampaignId>,
    /// The greatest value of `discarded_machines`.
    last_discarded_campaign: Option<CampaignId>,
}

/// The workers that have rejected one build and not started it since, also if they have forgotten that.
#[derive(Default)]
pub(super) struct BuildRejections {
    /// Each worker's latest rejection.
    pub times: BTreeMap<WorkerId, Instant>,
    pub reason: String,
}

/// What a campaign needs of a worker, besides its build.
#[derive(Clone, Copy)]
pub(super) struct Requirements {
    pub campaign: CampaignId,
    /// The campaign whose discards apply. A task queue has those of its team's newest campaign.
    pub discard_campaign: CampaignId,
    pub protocol_version: ProtocolVersion,
    pub needs_confinement: bool,
    /// Whether a native build of one of its gates does.
    pub confines_native_builds: bool,
}

/// Why a worker must not run a campaign.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Restriction<'a> {
    /// With the worker's reason.
    Rejected(&'a str),
    /// The worker may not know the campaign's scenario keys and verdicts.
    OldVersion,
    /// The store would ignore the worker's records.
    Discarded,
    /// With the reason for which the worker cannot confine the build.
    Unconfined(&'a str),
    /// With the gate's version. The worker would judge by other rules.
    OtherTriageVersion(u32),
}

/// Returns why a worker that may run a campaign must not run, or start the builds of, its `gate`.
pub(super) fn find_gate_restriction<'a>(
    worker: &'a Worker,
    gate: &Gate,
    requirements: Requirements,
) -> Option<Restriction<'a>> {
    let version = gate.definition.triage_version;
    if worker.state.triage_version != version {
        return Some(Restriction::OtherTriageVersion(version));
    }
    let problem = worker.state.confinement_problem.as_deref();
    problem
        .filter(|_| requirements.confines_native_builds && gate.has_native_build())
        .map(Restriction::Unconfined)
}

impl Fleet {
    /// A new kind of restriction must also put its workers into `restricted_workers`, or the status
    /// omits it.
    pub fn find_restriction<'a>(
        &self,
        worker: &'a Worker,
        requirements: Requirements,
    ) -> Option<Restriction<'a>> {
        if let Some(reason) = worker.find_campaign_rejection(requirements.campaign) {
            return Some(Restriction::Rejected(reason));
        }
        if worker.state.protocol_version < requirements.protocol_version {
            return Some(Restriction::OldVersion);
        }
        if self.is_discarded(worker.state.machine, requirements) {
            return Some(Restriction::Discarded);
        }
        worker
            .state
            .confinement_problem
            .as_deref()
            .filter(|_| requirements.needs_confinement)
            .map(Restriction::Unconfined)
    }

    /// Returns the workers that cannot run a campaign, without a visit of the others.
    pub fn list_restrictions(
        &self,
        requirements: Requirements,
    ) -> BTreeMap<WorkerId, Restriction<'_>> {
        let discarded_machines = self.discarded_machines.keys();
        let discarded_workers = discarded_machines.flat_map(|&machine| self.list_workers(machine));
        let find_restriction = |id| {
            let restriction = self.find_restriction(self.workers.get(&id)?, requirements)?;
            Some((id, restriction))
        };
        discarded_workers
            .chain(self.restricted_workers.iter().copied())
            .filter_map(find_restriction)
            .collect()
    }

    pub fn count_machines(&self) -> u64 {
        self.machines.len() as u64
    }

    pub fn list_workers(&self, machine: MachineId) -> impl Iterator<Item = WorkerId> {
        self.machines.get(&machine).into_iter().flatten().copied()
    }

    pub fn insert_worker(&mut self, worker: Worker) {
        debug_assert!(worker.held_request.is_none());
        let state = &worker.state;
        self.job_count += u64::from(state.job_count);
        self.machines
            .entry(state.machine)
            .or_default()
            .insert(state.id);
        if !state.rejected_campaigns.is_empty()
            || state.protocol_version < ProtocolVersion::CURRENT
            || state.confinement_problem.is_some()
        {
            self.restricted_workers.insert(state.id);
        }
        self.workers.insert(state.id, worker);
    }

    /// The worker stays a holder of its builds.
    pub fn take_worker(&mut self, id: WorkerId) -> Option<Worker> {
        self.release_request(id);
        let worker = self.workers.remove(&id)?;
        self.job_count -= u64::from(worker.state.job_count);
        self.restricted_workers.remove(&id);
        if let Some(ids) = self.machines.get_mut(&worker.state.machine) {
            ids.remove(&id);
            if ids.is_empty() {
                self.machines.remove(&worker.state.machine);
            }
        }
        Some(worker)
    }

    pub fn remove_holder<'a>(
        &mut self,
        worker: WorkerId,
        builds: impl IntoIterator<Item = &'a HeldBuild>,
    ) {
        for build in builds {
            if let Some(holders) = self.builds.get_mut(&build.key) {
                holders.remove_holder(worker);
                if holders.is_empty() {
                    self.builds.remove(&build.key);
                }
            }
        }
    }

    /// Makes the worker `id` the last of those that wait.
    pub fn hold_request(&mut self, id: WorkerId, deadline: Instant) {
        let Some(worker) = self.workers.get_mut(&id) else {
            return;
        };
        debug_assert!(worker.held_request.is_none());
        self.held_request_count += 1;
        let number = self.held_request_count;
        worker.held_request = Some(HeldRequest { deadline, number });
        self.waiting_workers.insert(number, id);
        for key in worker.list_builds(BuildState::Ready) {
            if let Some(holders) = self.builds.get_mut(key) {
                holders.waiting_workers.insert(number, id);
            }
        }
    }

    /// Returns the request of the worker `id`, if one was held.
    pub fn release_request(&mut self, id: WorkerId) -> Option<HeldRequest> {
        let worker = self.workers.get_mut(&id)?;
        let request = worker.held_request.take()?;
        self.waiting_workers.remove(&request.number);
        for key in worker.list_builds(BuildState::Ready) {
            if let Some(holders) = self.builds.get_mut(key) {
                holders.waiting_workers.remove(&request.number);
            }
        }
        Some(request)
    }

    /// Returns the waiting workers that have started `build`, or all of them, in the order of service.
    pub fn get_waiting_workers(&self, build: Option<&BuildKey>) -> &BTreeMap<u64, WorkerId> {
        static NO_WORKERS: BTreeMap<u64, WorkerId> = BTreeMap::new();
        let Some(key) = build else {
            return &self.waiting_workers;
        };
        let holders = self.builds.get(key);
        holders.map_or(&NO_WORKERS, |holders| &holders.waiting_workers)
    }

    pub fn is_discarded(&self, machine: MachineId, requirements: Requirements) -> bool {
        self.discarded_machines.get(&machine) >= Some(&requirements.discard_campaign)
    }

    pub fn has_discard(&self, requirements: Requirements) -> bool {
        self.last_discarded_campaign >= Some(requirements.discard_campaign)
    }

    /// Keeps the campaigns up to `last_campaign` from `machine`.
    pub fn discard_machine(&mut self, machine: MachineId, last_campaign: CampaignId) {
        let entry = self.discarded_machines.entry(machine);
        let campaign = entry.or_insert(last_campaign);
        *campaign = last_campaign.max(*campaign);
        self.last_discarded_campaign = self.last_discarded_campaign.max(Some(last_campaign));
    }

    pub fn discard_host(&mut self, host: String, last_campaign: CampaignId) {
        self.discarded_hosts.insert(host, last_campaign);
    }

    /// Applies the discard of a host to its boot `machine`, which has `name`.
    pub fn apply_host_discard(&mut self, machine: MachineId, name: Option<&str>) {
        let host = name.and_then(find_host_name);
        if let Some(&last_campaign) = host.and_then(|host| self.discarded_hosts.get(host)) {
            self.discard_machine(machine, last_campaign);
        }
    }
}
