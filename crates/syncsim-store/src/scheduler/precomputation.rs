//! Executes a long seed's whole plan on a gate's other builds, while its own executions still run.
//!
//! A precomputation gets only a job slot that no task takes, on a worker that has the gate's builds,
//! and any task replaces it. Its result goes to the seed's judgement (journal/long-seed-chains.md).

use syncsim_farm::id::{GateIndex, WorkerId};
use syncsim_farm::message::{ExchangeResponse, Task, WorkerState};
use tokio::time::Instant;

use super::fleet::find_gate_restriction;
use super::long_seeds::LongSeed;
use super::state::Scheduler;
use super::task_table::{TaskClass, TaskRun};
use super::worker::Worker;

/// How many waiting workers are asked whether they can run a precomputation.
const MAX_ASKED_WORKER_COUNT: usize = 64;
/// Each tick tries so many precomputations, which bounds its duration.
const MAX_TRIED_TASK_COUNT: usize = 32;

impl Scheduler {
    /// Starts the precomputations of `seeds` in their order, on up to half of the slots that have no
    /// other task. The other half is for new tasks and for the candidates of searches.
    pub(super) fn start_precomputations(&mut self, seeds: &[LongSeed], now: Instant) {
        let mut running_count = 0;
        let mut idle_count = 0;
        for worker in self.fleet.workers.values() {
            running_count += worker.list_precomputations().count();
            if worker.held_request.is_some() {
                idle_count += worker.state.idle_job_count as usize;
            }
        }
        let tasks = seeds.iter().flat_map(|seed| {
            let tasks = self.list_unstarted_precomputations(seed);
            tasks.map(move |task| (seed, task))
        });
        for (seed, (gate, build_index)) in Vec::from_iter(tasks.take(MAX_TRIED_TASK_COUNT)) {
            if running_count >= idle_count {
                return;
            }
            if let Some(id) = self.find_precomputing_worker(seed, gate) {
                self.grant_precomputation(id, seed, Task::Precompute { gate, build_index }, now);
                running_count += 1;
                idle_count -= 1;
            }
        }
    }

    /// Returns the gate and the `build_index` of each.
    fn list_unstarted_precomputations(
        &self,
        seed: &LongSeed,
    ) -> impl Iterator<Item = (GateIndex, u8)> {
        let triage = &self.campaigns[&seed.campaign].triage;
        let gates = triage.gates.iter();
        gates
            .flat_map(|(&index, gate)| (0..gate.build_keys.len() as u8).map(move |it| (index, it)))
            .filter(|&(gate, build_index)| {
                let kind = Task::Precompute { gate, build_index }.get_kind();
                triage.precomputations.may_start(kind, seed.index)
            })
    }

    fn find_precomputing_worker(&self, seed: &LongSeed, gate: GateIndex) -> Option<WorkerId> {
        let campaign = &self.campaigns[&seed.campaign];
        let gate = &campaign.triage.gates[&gate];
        let requirements = self.get_requirements(seed.campaign, campaign);
        let peak_bytes = campaign.predict_peak_bytes(seed.index..seed.index + 1);
        let can_run = |worker: &Worker| {
            let state = &worker.state;
            state.idle_job_count > 0
                && state.drain_millis.is_none()
                && state.free_memory_bytes.is_none_or(|bytes| bytes > peak_bytes)
                && !worker.has_isolated_lease()
                // The judgement may wait for it, and is never hedged.
                && worker.pace.find_slowdown().is_none()
                && !campaign.machines.is_failing(state.machine)
                && worker.has_started_build(&campaign.build_key)
                && worker.has_started_builds_of(gate)
                && self.fleet.find_restriction(worker, requirements).is_none()
                && find_gate_restriction(worker, gate, requirements).is_none()
        };
        let workers = self.fleet.get_waiting_workers(gate.build_keys.first());
        let mut ids = workers.values().copied().take(MAX_ASKED_WORKER_COUNT);
        ids.find(|id| can_run(&self.fleet.workers[id]))
    }

    fn grant_precomputation(&mut self, id: WorkerId, seed: &LongSeed, task: Task, now: Instant) {
        self.fleet.release_request(id);
        let mut worker = self.fleet.workers.remove(&id).expect("the worker waits");
        let run = TaskRun {
            indexes: seed.index..seed.index + 1,
            class: TaskClass::default(),
            is_first: false,
        };
        let mut response = ExchangeResponse::default();
        self.grant_lease(&mut worker, seed.campaign, (task, run), &mut response, now);
        self.fleet.workers.insert(id, worker);
        self.update_campaign(seed.campaign, |campaign| {
            let table = &mut campaign.triage.precomputations;
            table.remove_ended(|index| campaign.executions.get_task(index).is_some());
            let lease = response.leases[0].id;
            table.add_lease((task.get_kind(), seed.index), lease, seed.started_at, now);
        });
        self.record_contact(id, now);
        self.replies.push((id, response));
    }

    /// Takes the results out of a worker's request. `worker` still has the leases of the previous one.
    pub(super) fn record_precomputed_results(&mut self, worker: &Worker, state: &mut WorkerState) {
        for result in std::mem::take(&mut state.precomputed_results) {
            let leases = worker.list_precomputations().filter(|lease| {
                (lease.campaign, lease.seeds.first) == (result.campaign, result.seed)
            });
            for lease in leases {
                self.update_campaign(lease.campaign, |campaign| {
                    let index = campaign.get_indexes(lease.seeds).start;
                    let table = &mut campaign.triage.precomputations;
                    table.mark_as_complete(lease.task.get_kind(), index);
                });
            }
        }
    }
}
