//! The work of one campaign: which tasks are left, and which of them the next lease gets.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::id::{MachineId, SeedRange};
use syncsim_farm::identity::TeamName;
use syncsim_farm::limits::MAX_LEASE_SEED_COUNT;
use syncsim_farm::message::{BuildKey, CodeSharing, Task, Timing};
use syncsim_farm::record::{AttemptRecord, RecordBatch, TaskKind};
use syncsim_runner::AttemptFailureCause;
use tokio::time::Instant;

use super::backlog::Summary;
use super::cost_model::CostWeights;
use super::event::{CampaignDefinition, SeedProgress};
use super::loss_evidence::LossHistory;
use super::machine_health::{MachineDirectory, MachineTable};
use super::memory_model::MemoryModel;
use super::pace::CampaignPace;
use super::plan_sizes::PlanSizes;
use super::seed_costs::SeedCosts;
use super::seed_times::SeedTimes;
use super::task_table::{Exclusion, Requester, TaskClass, TaskRun, TaskState, TaskTable};
use super::triage::{TaskSource, Triage};
use super::untouched_seeds::UntouchedSeeds;
use super::work_kind::{WorkClass, is_triage};

/// The measured work in a lease, unless a single execution takes longer.
pub(super) const LEASE_DURATION: Duration = Duration::from_secs(1);
/// How much shorter than that a worker's leases may be.
const MAX_LEASE_JITTER_PERCENT: u32 = 30;
/// How long after a leader change workers may still be re-announcing their leases.
const REANNOUNCEMENT_PERIOD: Duration = Duration::from_secs(2);
/// No seed starts while this many leases for each job slot wait for another machine.
const MAX_DEFERRED_LEASE_COUNT: u64 = 16;

/// The order of seeds does not matter if this many executions have had at most this mean duration.
const MAX_UNORDERED_TIMING: (u64, Duration) = (1_000, Duration::from_millis(20));
/// A seed's executions run one after the other only if this many of them fit into the campaign's
/// remaining time, which leaves a margin for a wrong prediction.
const MIN_SERIAL_ROUND_COUNT: f64 = 8.0;

pub(super) struct Campaign {
    pub definition: CampaignDefinition,
    pub build_key: BuildKey,
    pub timing: Timing,
    /// For each kind, the ended leases that had no executions of seeds: triage, or a queue's tasks.
    /// Unlike `timing`, they do not set the size of leases.
    pub lease_timings: BTreeMap<TaskKind, Timing>,
    pub pace: CampaignPace,
    pub seed_times: SeedTimes,
    pub first_leased_at: Option<Instant>,
    /// Since when it has had unleased tasks, while it has any.
    pub waiting_since: Instant,
    pub memory_model: MemoryModel,
    pub lease_count: u64,
    /// Whether a later campaign of its team got a lease while it had none, and it has had none since.
    pub is_blocked: bool,
    pub machines: MachineTable,
    /// The indexes of the seeds that have had neither a lease nor a record.
    pub untouched: UntouchedSeeds,
    /// `None` until the plan sizes have arrived, and once the seeds prove short.
    pub costs: Option<SeedCosts>,
    pub executions: TaskTable,
    pub triage: Triage,
    /// The end of its duration, until the final seed range is committed.
    pub deadline: Option<Instant>,
    /// Whether a seed that is not audited has failed with shared code.
    pub has_shared_failure: bool,
    added_at: Instant,
    /// Whether an earlier leader has granted leases of this campaign.
    is_resumed: bool,
    /// Whether the leader has loaded it at its start.
    pub is_inherited: bool,
    /// The lowest pending index when this leader first saw a lease of the campaign.
    first_lowest_index: OnceCell<Option<u64>>,
}

impl Campaign {
    pub fn new(definition: CampaignDefinition, now: Instant) -> Self {
        Self {
            deadline: definition
                .spec
                .duration
                .filter(|_| definition.spec.has_open_range())
                .map(|duration| now + Duration::from_millis(duration.remaining_millis)),
            build_key: BuildKey::from(&definition.spec),
            untouched: UntouchedSeeds::new(match definition.spec.is_queue() {
                true => 0,
                false => definition.spec.seeds.count,
            }),
            definition,
            timing: Timing::default(),
            lease_timings: Default::default(),
            pace: CampaignPace::default(),
            seed_times: SeedTimes::default(),
            waiting_since: now,
            first_leased_at: None,
            memory_model: MemoryModel::default(),
            lease_count: 0,
            is_blocked: false,
            machines: MachineTable::default(),
            costs: None,
            executions: TaskTable::default(),
            triage: Triage::default(),
            has_shared_failure: false,
            added_at: now,
            is_resumed: false,
            is_inherited: false,
            first_lowest_index: OnceCell::new(),
        }
    }

    /// Returns the indexes of `seeds`, or an empty range if the first is not in the campaign.
    pub fn get_indexes(&self, seeds: SeedRange) -> Range<u64> {
        let all_seeds = self.definition.spec.seeds;
        let start = all_seeds.get_index(seeds.first).unwrap_or(all_seeds.count);
        start..start.saturating_add(seeds.count).min(all_seeds.count)
    }

    pub fn get_seeds(&self, indexes: &Range<u64>) -> SeedRange {
        let first = Seed(self.definition.spec.seeds.first.0 + indexes.start);
        SeedRange {
            first,
            count: indexes.end - indexes.start,
        }
    }

    pub fn get_table(&mut self, kind: TaskKind) -> &mut TaskTable {
        self.get_table_and_machines(kind).0
    }

    fn get_table_and_machines(&mut self, kind: TaskKind) -> (&mut TaskTable, &MachineTable) {
        let table = match kind {
            TaskKind::Execute => &mut self.executions,
            _ => self.triage.tables.entry(kind).or_default(),
        };
        (table, &self.machines)
    }

    pub fn get_execution_task(&self, index: u64) -> Option<&TaskState> {
        self.executions.get_task(index)
    }

    pub fn get_group(&self) -> (&TeamName, &BuildKey) {
        (&self.definition.team, &self.build_key)
    }

    pub fn shares_code(&self) -> bool {
        self.definition.spec.code_sharing != CodeSharing::Never
    }

    pub fn end_code_sharing(&mut self) {
        self.definition.spec.code_sharing = CodeSharing::Never;
    }

    pub fn get_priority(&self) -> i32 {
        self.definition.spec.priority
    }

    pub fn create_summary(&self, now: Instant) -> Summary {
        Summary {
            priority: self.get_priority(),
            remaining_work: self.estimate_remaining_work(now),
            lease_count: self.lease_count,
            unleased_counts: [
                self.count_unleased_executions(),
                self.triage.count_all_queued(),
            ],
            is_blocked: self.is_blocked,
        }
    }

    pub fn set_plan_sizes(&mut self, sizes: Arc<PlanSizes>, learned: Option<CostWeights>) {
        self.costs
            .get_or_insert_with(|| SeedCosts::new(sizes, learned, &self.untouched));
    }

    pub fn add_lease(&mut self, machine: MachineId, task: Task, now: Instant) {
        self.first_leased_at.get_or_insert(now);
        self.is_blocked = false;
        self.lease_count += 1;
        self.triage.lease_count += u64::from(is_triage(task.get_kind()));
        self.machines.add_lease(machine);
    }

    pub fn remove_lease(&mut self, machine: MachineId, task: Task) {
        self.lease_count -= 1;
        self.triage.lease_count -= u64::from(is_triage(task.get_kind()));
        self.machines.remove_lease(machine);
    }

    /// Records that `attempt` failed on `machine`, and returns whether it counts against its seed.
    pub fn observe_attempt(
        &mut self,
        attempt: &AttemptRecord,
        machine: MachineId,
        fleet: &dyn MachineDirectory,
        now: Instant,
    ) -> bool {
        let index = self.get_indexes(SeedRange::from_seed(attempt.seed)).start;
        (self.get_table(attempt.task)).add_failed_machine(index, machine, now);
        let cause = attempt.cause;
        if is_triage(attempt.task) && cause != AttemptFailureCause::Killed {
            return true;
        }
        self.machines.record_failure(machine);
        // A healthy machine may not have contacted a new leader yet.
        let is_reannouncing = self.is_inherited && self.is_reannouncing(now);
        let (table, machines) = self.get_table_and_machines(attempt.task);
        table.count_attempt(index, cause, |failed_machines| {
            is_reannouncing || machines.has_untried_healthy_machine(cause, failed_machines, fleet)
        })
    }

    fn is_reannouncing(&self, now: Instant) -> bool {
        self.is_resumed && now < self.added_at + REANNOUNCEMENT_PERIOD
    }

    /// Returns the lowest seed that the earlier leader has left pending.
    pub fn find_lowest_inherited_index(&self) -> Option<u64> {
        let find_index = || {
            self.find_lowest_pending_index()
                .filter(|_| self.is_inherited)
        };
        *self.first_lowest_index.get_or_init(find_index)
    }

    fn find_lowest_pending_index(&self) -> Option<u64> {
        let untouched_index = self.untouched.get_lowest(1).map(|indexes| indexes.start);
        (untouched_index
            .into_iter()
            .chain(self.executions.get_first_index()))
        .min()
    }

    pub fn count_unleased_executions(&self) -> u64 {
        let execution_count = u64::from(self.definition.spec.execution_count);
        self.untouched.count_indexes() * execution_count + self.executions.count_queued()
    }

    /// Returns whether a lease may wait behind another on a worker. A long lease, or one of the
    /// last, would then delay the campaign while other workers are idle.
    pub fn allows_prefetch(&self, job_count: u64) -> bool {
        self.timing
            .get_mean()
            .is_some_and(|mean| mean <= LEASE_DURATION)
            && (self.deadline.is_some() || self.count_unleased_executions() > job_count)
    }

    /// Returns whether every seed has had a lease or a record, and none can be appended.
    pub fn has_started_all_seeds(&self) -> bool {
        self.untouched.count_indexes() == 0 && self.deadline.is_none()
    }

    /// Returns the time for which seeds will still be appended.
    pub fn get_remaining_duration(&self, now: Instant) -> Duration {
        self.deadline.unwrap_or(now).saturating_duration_since(now)
    }

    pub fn decide_seeds(&mut self, seeds: SeedRange) {
        let indexes = self.get_indexes(seeds);
        self.is_resumed |= !self.remove_untouched(indexes.clone()).is_empty();
        self.seed_times.remove_passes(indexes.clone());
        self.executions.remove_tasks(indexes);
    }

    pub fn set_progress(&mut self, seed: Seed, progress: SeedProgress, now: Instant) {
        let indexes = self.get_indexes(SeedRange::from_seed(seed));
        self.resume_seeds(indexes.clone());
        self.has_shared_failure |=
            progress.needs_separate_contexts && !CodeSharing::is_audited(seed);
        if !self.executions.has_task_in(indexes.clone()) {
            // A discard has taken the seed's verdict.
            let mut state = TaskState::new(progress.missing_result_count);
            state.may_have_unknown_lease = self.is_inherited;
            self.executions.insert_tasks(indexes.clone(), state);
        }
        let exclusion = Exclusion {
            machine: progress.result_machine,
            hedged_worker: None,
        };
        self.executions
            .update_tasks(indexes, exclusion, now, |task| {
                if progress.missing_result_count < task.missing_count {
                    // A result ends a succession of lost workers.
                    task.class.loss_count = 0;
                    task.losses = LossHistory::default();
                }
                task.missing_count = progress.missing_result_count.max(1);
                task.class.attempts = progress.attempts;
                task.class.needs_separate_contexts = progress.needs_separate_contexts;
                task.has_coverage = progress.has_coverage;
                task.result_machine = progress.result_machine;
            });
    }

    /// Creates the tasks of seeds that an earlier leader has leased.
    pub fn resume_seeds(&mut self, indexes: Range<u64>) {
        self.is_resumed |= self.create_tasks(indexes, false);
    }

    /// Returns the tables from which a lease for a position of `class` may come, in their order.
    /// With `allows_triage`, triage precedes executions while it is below its share of `job_count` slots.
    pub fn list_task_sources(
        &self,
        class: WorkClass,
        allows_triage: bool,
        job_count: u64,
    ) -> Vec<TaskSource> {
        let mut sources = Vec::new();
        if class == WorkClass::Triage || (allows_triage && self.is_triage_due(job_count)) {
            sources = self
                .triage
                .list_task_sources(self.count_thorough_slots(job_count));
        }
        sources
            .extend((class == WorkClass::Execution).then_some(TaskSource::from(TaskKind::Execute)));
        sources
    }

    /// Returns the next tasks of `source` for `requester`. Executions go in this order: reruns, second
    /// executions, new seeds. The caller must claim the tasks.
    pub fn take_run(
        &mut self,
        requester: &Requester<'_>,
        TaskSource {
            kind,
            is_urgent_only,
        }: TaskSource,
    ) -> Option<(Task, TaskRun)> {
        let run = if kind == TaskKind::Execute {
            self.take_executions(requester)?
        } else {
            // Another worker may be about to announce the task's lease. A gate that was added to a
            // complete campaign has had none.
            if self.is_reannouncing(requester.now)
                && (self.is_inherited || kind == TaskKind::Shrink)
            {
                return None;
            }
            self.order_triage_queue(kind);
            let table = self.triage.tables.get_mut(&kind)?;
            table.take_run(requester, &self.machines, 1, is_urgent_only)?
        };
        Some((self.create_task(kind, &run), run))
    }

    fn create_task(&self, kind: TaskKind, run: &TaskRun) -> Task {
        match kind {
            TaskKind::Execute if self.definition.spec.is_queue() => Task::Batch,
            TaskKind::Execute => Task::Execute {
                is_first: run.is_first,
            },
            TaskKind::Shrink if run.class.is_hang => Task::ShrinkHang,
            TaskKind::Shrink => Task::Shrink {
                is_early: run.class.is_urgent,
            },
            TaskKind::CheckFiles(gate) => Task::CheckFiles { gate },
            TaskKind::Judge(gate) | TaskKind::JudgeThoroughly(gate) => Task::Judge {
                gate,
                is_thorough: kind == TaskKind::JudgeThoroughly(gate),
            },
            TaskKind::Precompute(gate, build_index) => Task::Precompute { gate, build_index },
        }
    }

    fn take_executions(&mut self, requester: &Requester<'_>) -> Option<TaskRun> {
        let job_count = requester.build_job_count;
        // With equal leases, a fleet that starts together would keep reporting in bursts.
        let duration_percent = 100 - (requester.worker.0 >> 32) as u32 % MAX_LEASE_JITTER_PERCENT;
        let duration =
            (LEASE_DURATION * duration_percent / 100).div_f64(requester.slowdown.unwrap_or(1.0));
        // Leases get smaller towards the end, so that all workers finish together.
        // An open range has new seeds only for the slots that the campaign holds.
        let divisor = match self.deadline {
            Some(_) => job_count.min(self.lease_count),
            None => 2 * job_count,
        };
        let max_count = (self.timing.count_executions_in(duration))
            .min(self.count_unleased_executions().div_ceil(divisor.max(1)))
            .clamp(1, MAX_LEASE_SEED_COUNT);
        if self.is_reannouncing(requester.now) {
            // The earlier leader granted the lowest seeds, which may still be running.
            let indexes = self.untouched.get_highest(max_count)?;
            return Some(self.create_run(indexes, false));
        }
        let table = &mut self.executions;
        if let Some(run) = table.take_run(requester, &self.machines, max_count, false) {
            return Some(run);
        }
        if self.executions.count_deferred() > MAX_DEFERRED_LEASE_COUNT * max_count * job_count {
            return None;
        }
        let lowest = self.untouched.get_lowest(max_count)?;
        // The longest seeds are for the machines that end them soonest.
        let urgent = self
            .find_urgent_seed(job_count)
            .filter(|_| requester.slowdown.is_none());
        let indexes = urgent.map_or(lowest, |index| index..index + 1);
        let awaits_first_result = self.should_await_first_result(indexes.start, job_count);
        Some(self.create_run(indexes, awaits_first_result))
    }

    /// A seed that fails in two concurrent executions with shared code needs a third. Waiting for the
    /// first result saves that, but must not make the seed the campaign's last.
    fn should_await_first_result(&self, index: u64, job_count: u64) -> bool {
        if !self.shares_code() || !self.has_shared_failure {
            return false;
        }
        let costs = self.costs.as_ref();
        let remaining_seed_count = costs
            .and_then(|costs| costs.count_equivalent_seeds(index, &self.untouched))
            .unwrap_or(self.untouched.count_indexes() as f64);
        let execution_count = f64::from(self.definition.spec.execution_count);
        remaining_seed_count * execution_count >= MIN_SERIAL_ROUND_COUNT * job_count as f64
    }

    pub fn observe_results(&mut self, batch: &RecordBatch) {
        self.record_execution_time(batch);
        if let Some(costs) = &mut self.costs {
            costs.observe_results(batch, self.definition.spec.seeds.first, &self.untouched);
        }
    }

    fn find_urgent_seed(&mut self, job_count: u64) -> Option<u64> {
        let (min_count, max_mean) = MAX_UNORDERED_TIMING;
        if self.timing.execution_count >= min_count && self.timing.get_mean() <= Some(max_mean) {
            self.costs = None;
        }
        let spec = &self.definition.spec;
        let concurrent_count = job_count as f64 / f64::from(spec.execution_count);
        self.costs
            .as_mut()?
            .find_urgent_seed(&self.untouched, concurrent_count)
    }

    /// Returns the parts of `indexes` that were untouched.
    fn remove_untouched(&mut self, indexes: Range<u64>) -> Vec<Range<u64>> {
        let ranges = self.untouched.remove(indexes);
        if let Some(costs) = &mut self.costs {
            ranges.iter().for_each(|range| costs.remove_seeds(range));
        }
        ranges
    }

    fn create_run(&mut self, indexes: Range<u64>, awaits_first_result: bool) -> TaskRun {
        self.create_tasks(indexes.clone(), awaits_first_result);
        TaskRun {
            indexes,
            class: TaskClass::default(),
            is_first: true,
        }
    }

    /// Returns whether any of `indexes` was untouched.
    fn create_tasks(&mut self, indexes: Range<u64>, awaits_first_result: bool) -> bool {
        let ranges = self.remove_untouched(indexes);
        for range in &ranges {
            let mut state = TaskState::new(self.definition.spec.execution_count);
            state.may_have_unknown_lease = self.is_inherited;
            state.awaits_first_result = awaits_first_result;
            self.executions.insert_tasks(range.clone(), state);
        }
        !ranges.is_empty()
    }
}
