//! The workers that hold one build, and the tree along which they pass it on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use syncsim_farm::id::{MachineId, WorkerId};
use syncsim_farm::message::{BuildState, SchedulingStatus, WorkerState};
use tokio::time::Instant;

/// How many machines download from the store nodes when the tree is on.
const ROOT_COUNT: usize = 3;
/// How long a worker that has started a build may take to finish its earlier leases.
pub(super) const SETTLING_TIME: Duration = Duration::from_secs(2);

struct Holder {
    state: BuildState,
    machine: MachineId,
    job_count: u64,
}

#[derive(Default)]
pub(super) struct BuildHolders {
    holders: BTreeMap<WorkerId, Holder>,
    /// The holders that have started the build and whose request is held, by its number.
    pub waiting_workers: BTreeMap<u64, WorkerId>,
    /// The number of holders on each machine that have not rejected the build.
    machines: BTreeMap<MachineId, u64>,
    /// The machines that have rejected the build, and not started it since. A worker forgets its
    /// rejection, and prepares the build again.
    rejecting_machines: BTreeSet<MachineId>,
    ready_job_count: u64,
    preparing_job_count: u64,
    /// The chunk tree in breadth-first order, which is the order of the offers. A parent is thus
    /// never behind its child by more than a network delay, and there is no cycle.
    tree: Vec<(WorkerId, String)>,
    /// The index in `tree` of each machine. Its workers share a cache, so one of them downloads.
    tree_indexes: BTreeMap<MachineId, usize>,
    first_offered_at: Option<Instant>,
    last_ready_at: Option<Instant>,
    /// The job slots of the workers that became ready since the holders were last settled.
    unsettled_job_count: u64,
}

impl BuildHolders {
    pub fn is_empty(&self) -> bool {
        self.holders.is_empty()
    }

    pub fn get_state(&self, worker: WorkerId) -> Option<&BuildState> {
        self.holders.get(&worker).map(|holder| &holder.state)
    }

    pub fn count_preparing_jobs(&self) -> u64 {
        self.preparing_job_count
    }

    /// Counts the job slots of the workers that have the build or will have it soon.
    pub fn count_jobs(&self) -> u64 {
        self.ready_job_count + self.preparing_job_count
    }

    /// Returns whether a campaign with `lease_count` leases needs the build on more workers to use
    /// `target_job_count` job slots.
    pub fn is_short_of(&self, target_job_count: u64, lease_count: u64, now: Instant) -> bool {
        // Holders may spend their slots on other builds. That shows once they have had time to ask.
        let unsettled_job_count = if self.is_settled(now) {
            0
        } else {
            self.unsettled_job_count
        };
        self.count_jobs() < target_job_count
            || lease_count + self.preparing_job_count + unsettled_job_count < target_job_count
    }

    /// Returns whether `machine` would be the first or second one with the build.
    pub fn lacks_machine(&self, machine: MachineId) -> bool {
        self.machines.len() < 2 && !self.machines.contains_key(&machine)
    }

    pub fn has_machine(&self, machine: MachineId) -> bool {
        self.machines.contains_key(&machine)
    }

    pub fn has_rejected(&self, machine: MachineId) -> bool {
        self.rejecting_machines.contains(&machine)
    }

    pub fn list_workers(&self) -> impl Iterator<Item = WorkerId> {
        self.holders.keys().copied()
    }

    pub fn list_machines(&self) -> impl Iterator<Item = MachineId> {
        self.machines.keys().copied()
    }

    pub fn set_state(&mut self, worker: &WorkerState, state: BuildState, now: Instant) {
        if self.get_state(worker.id) == Some(&BuildState::Preparing) && state == BuildState::Ready {
            if self.is_settled(now) {
                self.unsettled_job_count = 0;
            }
            self.unsettled_job_count += u64::from(worker.job_count);
            self.last_ready_at = Some(now);
        }
        match state {
            BuildState::Preparing => {}
            BuildState::Ready => drop(self.rejecting_machines.remove(&worker.machine)),
            BuildState::Rejected(_) => drop(self.rejecting_machines.insert(worker.machine)),
        }
        self.remove_holder(worker.id);
        let holder = Holder {
            state,
            machine: worker.machine,
            job_count: worker.job_count.into(),
        };
        if let Some(job_count) = self.get_job_counter(&holder.state) {
            *job_count += holder.job_count;
            *self.machines.entry(holder.machine).or_default() += 1;
        }
        self.holders.insert(worker.id, holder);
    }

    pub fn remove_holder(&mut self, worker: WorkerId) {
        let Some(holder) = self.holders.remove(&worker) else {
            return;
        };
        let Some(job_count) = self.get_job_counter(&holder.state) else {
            return;
        };
        *job_count -= holder.job_count;
        match self.machines.get_mut(&holder.machine) {
            Some(holder_count @ 2..) => *holder_count -= 1,
            _ => drop(self.machines.remove(&holder.machine)),
        }
    }

    /// Records an offer to `worker`. Returns the addresses of its ancestors, nearest first.
    pub fn add_offer(&mut self, worker: &WorkerState, fanout: usize, now: Instant) -> Vec<String> {
        self.first_offered_at.get_or_insert(now);
        self.set_state(worker, BuildState::Preparing, now);
        let get_parent = |index: &usize| index.checked_sub(ROOT_COUNT)?.checked_div(fanout);
        let known_index = self.tree_indexes.get(&worker.machine).copied();
        let index = known_index.unwrap_or(self.tree.len());
        match (known_index, &worker.peer_address) {
            (None, Some(address)) => {
                self.tree_indexes.insert(worker.machine, index);
                self.tree.push((worker.id, address.clone()));
            }
            (Some(_), Some(address)) if !self.is_serving(self.tree[index].0) => {
                self.tree[index] = (worker.id, address.clone());
            }
            _ => {}
        }
        std::iter::successors(get_parent(&index), get_parent)
            .map(|index| &self.tree[index])
            .filter(|(id, _)| self.is_serving(*id))
            .map(|(_, address)| address.clone())
            .collect()
    }

    /// Returns the status of the workers that `is_eligible` accepts, without its lease count.
    pub fn get_status(&self, is_eligible: impl Fn(&WorkerId) -> bool) -> SchedulingStatus {
        let mut status = SchedulingStatus::default();
        for (_, holder) in self.holders.iter().filter(|(id, _)| is_eligible(id)) {
            match &holder.state {
                BuildState::Preparing => status.preparing_worker_count += 1,
                BuildState::Ready => status.ready_worker_count += 1,
                BuildState::Rejected(reason) => {
                    status.rejecting_worker_count += 1;
                    status
                        .rejection_reason
                        .get_or_insert_with(|| reason.clone());
                }
            }
        }
        let interval = self.first_offered_at.zip(self.last_ready_at);
        status.build_distribution_seconds =
            interval.map(|(start, end)| (end - start).as_secs_f64());
        status
    }

    fn is_serving(&self, worker: WorkerId) -> bool {
        matches!(
            self.get_state(worker),
            Some(BuildState::Preparing | BuildState::Ready)
        )
    }

    fn is_settled(&self, now: Instant) -> bool {
        self.last_ready_at
            .is_none_or(|ready_at| now >= ready_at + SETTLING_TIME)
    }

    fn get_job_counter(&mut self, state: &BuildState) -> Option<&mut u64> {
        match state {
            BuildState::Preparing => Some(&mut self.preparing_job_count),
            BuildState::Ready => Some(&mut self.ready_job_count),
            BuildState::Rejected(_) => None,
        }
    }
}
