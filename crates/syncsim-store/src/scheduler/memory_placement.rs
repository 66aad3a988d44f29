//! Gives each task to a worker that has the memory for it (journal/memory-scheduling.md).
//!
//! A prediction only chooses among the workers: the largest gets any task. A task stays pending
//! only after it has run alone on the largest worker and has not fitted.

use std::ops::Range;

use syncsim_farm::id::{CampaignId, SeedRange};
use syncsim_farm::message::{BuildKey, OversizedTasks, Task, WorkerState};
use tokio::time::Instant;

use super::campaign::Campaign;
use super::campaign_fleet::CampaignFleet;
use super::fleet::Fleet;
use super::slot::JobSlot;
use super::state::Scheduler;
use super::task_table::{Exclusion, Requester, TaskRun};
use super::worker::Worker;

/// How many runs of a campaign one job slot may pass on to larger workers.
const MAX_PASSED_RUN_COUNT: usize = 16;
/// While this many tasks wait for larger workers, a small one passes no further seed on to them.
const MAX_PASSED_TASK_COUNT: u64 = 4096;
/// How many waiting workers are asked whether they could start a task at once.
const MAX_ASKED_WORKER_COUNT: usize = 8;

/// Returns whether `worker` should leave a task of `peak_bytes` to another for now.
pub(super) fn lacks_free_memory(
    fleet: &Fleet,
    worker: &Worker,
    slot: JobSlot,
    build: &BuildKey,
    peak_bytes: u64,
) -> bool {
    let has_room = |worker: &Worker| {
        worker
            .state
            .free_memory_bytes
            .is_none_or(|bytes| bytes >= peak_bytes)
    };
    if worker.leases.is_empty() || has_room(worker) {
        return false;
    }
    match slot {
        // The task would wait for the long job that it should run beside.
        JobSlot::Shared => true,
        // On a busy fleet it waits on the worker, which then takes no other task. Otherwise small
        // tasks would keep a large one from ever starting.
        JobSlot::Idle => fleet
            .get_waiting_workers(Some(build))
            .values()
            .take(MAX_ASKED_WORKER_COUNT)
            .filter_map(|id| fleet.workers.get(id))
            .any(|other| {
                other.state.machine != worker.state.machine
                    && other.leases.is_empty()
                    && has_room(other)
            }),
        // The task starts after another has ended.
        JobSlot::Prefetch
        | JobSlot::Preempted(_)
        | JobSlot::Speculative
        | JobSlot::Displaced(_) => false,
    }
}

impl Campaign {
    /// Returns the highest predicted peak of the tasks at `indexes`, or 0 without a prediction.
    pub fn predict_peak_bytes(&self, indexes: Range<u64>) -> u64 {
        let predict = |index| {
            let features = self
                .costs
                .as_ref()
                .and_then(|costs| costs.get_sizes().get_features(index));
            self.memory_model.predict_peak_bytes(features)
        };
        let index_count = if self.memory_model.is_fitted() {
            usize::MAX
        } else {
            1
        };
        let peak_bytes = indexes.take(index_count).map(predict).max().unwrap_or(0);
        peak_bytes.min(self.definition.spec.limits.memory_limit_bytes)
    }

    /// Returns the next run of `take_run` that fits `requester`, and leaves the tasks before it to
    /// larger workers. It returns none if `must_wait` says so of that run's peak.
    pub fn take_fitting_run(
        &mut self,
        requester: &Requester<'_>,
        take_run: impl Fn(&mut Self) -> Option<(Task, TaskRun)>,
        must_wait: impl Fn(u64) -> bool,
    ) -> Option<(Task, TaskRun)> {
        for _ in 0..MAX_PASSED_RUN_COUNT {
            let (task, run) = take_run(self)?;
            let kind = task.get_kind();
            let peak_bytes = self.predict_peak_bytes(run.indexes.clone());
            let is_too_large = peak_bytes > requester.memory_bytes && requester.has_larger_worker();
            if !is_too_large && !must_wait(peak_bytes) {
                return Some((task, run));
            }
            let passed_count = self.get_table(kind).large_tasks.count_queued();
            let passes_tasks = is_too_large && passed_count < MAX_PASSED_TASK_COUNT;
            for index in run.indexes.clone().filter(|_| passes_tasks) {
                let peak_bytes = self.predict_peak_bytes(index..index + 1);
                if peak_bytes > requester.memory_bytes {
                    let large_tasks = &mut self.get_table(kind).large_tasks;
                    large_tasks.require_memory(index, peak_bytes, requester.now);
                }
            }
            self.get_table(kind).update_tasks(
                run.indexes,
                Exclusion::default(),
                requester.now,
                |_| {},
            );
            if !passes_tasks {
                break;
            }
        }
        None
    }
}

impl Scheduler {
    /// Takes the peaks and the shortages out of a worker's request. `worker` still has the leases
    /// of the previous one, whose release queues the tasks that did not fit.
    pub(super) fn record_memory_use(
        &mut self,
        worker: &Worker,
        state: &mut WorkerState,
        now: Instant,
    ) {
        let ended_tasks = state
            .activity
            .iter()
            .flat_map(|activity| &activity.ended_tasks);
        for (id, event) in ended_tasks.filter(|(_, event)| !event.executions.is_empty()) {
            let (Some(campaign), Some(seed)) = (self.campaigns.get_mut(id), event.seed) else {
                continue;
            };
            let first_index = campaign.get_indexes(SeedRange::from_seed(seed)).start;
            for (index, cost) in (first_index..).zip(&event.executions) {
                let sizes = campaign.costs.as_ref().map(|costs| costs.get_sizes());
                let features = sizes
                    .and_then(|sizes| Some((sizes.get_features(index)?, sizes.get_tail_total())));
                campaign
                    .memory_model
                    .add_observation(cost.peak_memory_bytes, features);
            }
        }
        for shortage in std::mem::take(&mut state.memory_shortages) {
            let Some(campaign) = self.campaigns.get_mut(&shortage.campaign) else {
                continue;
            };
            let index = campaign
                .get_indexes(SeedRange::from_seed(shortage.seed))
                .start;
            // A repeated request finds the lease released, and so counts once.
            let is_leased = worker.leases.values().any(|active| {
                let (id, indexes) = active.get_tasks();
                id == shortage.campaign
                    && active.lease.task.get_kind() == shortage.task
                    && indexes.contains(&index)
            });
            let table = campaign.get_table(shortage.task);
            if let Some(worker_bytes) = state.memory_bytes
                && is_leased
                && table.get_task(index).is_some()
            {
                table.large_tasks.record_shortage(index, worker_bytes, now);
            }
        }
    }

    /// Returns the tasks of the campaign `id` that have not fitted into its largest worker.
    pub(super) fn find_oversized_tasks(&self, id: CampaignId) -> Option<OversizedTasks> {
        let campaign = self.campaigns.get(&id)?;
        let large_tasks = std::iter::once(&campaign.executions)
            .chain(campaign.triage.tables.values())
            .flat_map(|table| table.large_tasks.list_queued());
        let mut tasks = Vec::from_iter(large_tasks.filter(|(_, task)| task.shortage_count > 0));
        if tasks.is_empty() {
            return None;
        }
        let requirements = self.get_requirements(id, campaign);
        let fleet = CampaignFleet::new(&self.fleet, requirements, &campaign.build_key, None);
        let max_worker_bytes = fleet.find_max_memory_bytes()?;
        tasks.retain(|(_, task)| task.required_bytes > max_worker_bytes);
        let first_index = tasks.iter().map(|&(index, _)| index).min()?;
        Some(OversizedTasks {
            task_count: tasks.len() as u64,
            first_seed: (!id.is_queue())
                .then(|| campaign.get_seeds(&(first_index..first_index + 1)).first),
            max_worker_bytes,
            is_confirmed: tasks.iter().any(|(_, task)| task.is_confirmed()),
        })
    }
}
