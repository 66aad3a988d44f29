//! Folds a campaign's events into its [`Timeline`] and the costs of its seeds.
//!
//! Chunks may arrive in any order and more than once. Memory grows with the seeds, workers and
//! chunks, but not with the tasks.

use std::collections::BTreeMap;

use syncsim_core::id::Seed;

use crate::chunk::Chunk;
use crate::costs::{SeedCost, SeedCosts};
use crate::event::{Event, TaskEvent, TaskStatus};
use crate::fleet::{Clock, FleetSamples, LeaderKey};
use crate::phases::PhaseRecords;
use crate::purpose::Purpose;
use crate::series::Interval;
use crate::table::{CpuTime, Timeline, round_figure};
use crate::usage::{SlotUsage, TaskSeries};
use crate::workers::WorkerRecords;

/// The limit counts this many executions of a seed, and further ones are repeats.
const REQUIRED_EXECUTION_COUNT: u32 = 2;
/// The store's clock has this resolution.
const MIN_DURATION_SECONDS: f64 = 1e-3;
/// A leader takes its first sample a moment after the submission, which is no gap.
const MAX_UNCOVERED_SECONDS: f64 = 2.0;

/// What the store has saved durably about the campaign. It shows what the events lack.
#[derive(Clone, Copy, Debug)]
pub struct CampaignTotals {
    pub submitted_at_unix_millis: u64,
    /// From the submission to the campaign's end on the farm, or to now.
    pub duration_seconds: f64,
    pub first_seed: Seed,
    pub seed_count: u64,
    pub result_count: u64,
    pub execution_cpu_seconds: f64,
}

pub struct TimelineBuilder {
    totals: CampaignTotals,
    fleet: FleetSamples,
    workers: WorkerRecords,
    series: TaskSeries,
    phases: PhaseRecords,
    costs: SeedCosts,
    cpu: BTreeMap<Purpose, CpuTime>,
    result_count: u64,
    result_cpu_seconds: f64,
    limit_cpu_seconds: f64,
}

impl TimelineBuilder {
    pub fn new(mut totals: CampaignTotals) -> Self {
        totals.duration_seconds = totals.duration_seconds.max(MIN_DURATION_SECONDS);
        Self {
            totals,
            fleet: FleetSamples::default(),
            workers: WorkerRecords::default(),
            series: TaskSeries::new(totals.duration_seconds),
            phases: PhaseRecords::default(),
            costs: SeedCosts::default(),
            cpu: BTreeMap::new(),
            result_count: 0,
            result_cpu_seconds: 0.0,
            limit_cpu_seconds: 0.0,
        }
    }

    pub fn add_chunk(&mut self, Chunk { header, events }: Chunk) {
        let leader = (header.term, header.origin_unix_millis);
        if !self.fleet.add_header(header) {
            return;
        }
        let clock = Clock::from_leader(leader, self.totals.submitted_at_unix_millis);
        for event in events {
            self.add_event(leader, clock, event);
        }
    }

    /// Adds a task that the client has awaited. Its clock has its origin at the campaign's end on the farm.
    pub fn add_client_task(&mut self, task: TaskEvent) {
        let clock = Clock {
            origin_seconds: self.totals.duration_seconds,
        };
        let interval = clock.convert_interval(task.start_micros, task.get_end_micros());
        self.add_task(None, interval, task);
    }

    /// Returns whether the copy of another store node may have more.
    pub fn lacks_events(&self) -> bool {
        self.fleet.count_leaders() == 0
            || self.fleet.count_missing_chunks() > 0
            || self.result_count < self.totals.result_count
    }

    /// Returns `None` if no worker was seen. Call it after the last event, and before [`Self::list_costs`].
    pub fn create_timeline(&mut self) -> Option<Timeline> {
        self.add_unended_tasks();
        let totals = self.totals;
        let usage = SlotUsage {
            tasks: &self.series,
            fleet: self
                .fleet
                .create_series(totals.submitted_at_unix_millis, totals.duration_seconds),
            lacks_tasks: self.result_count < totals.result_count,
        };
        // The comparison is false for the NaN of a campaign without samples.
        let core_count = Some(usage.compute_mean_slot_count()).filter(|&count| count > 0.0)?;
        let limit_cpu_seconds = self.estimate_limit_cpu_seconds();
        let until_seconds = self.phases.find_ninety_percent_seconds(&self.workers);
        Some(Timeline {
            limit_seconds: round_figure(limit_cpu_seconds / core_count),
            limit_cpu_seconds: round_figure(limit_cpu_seconds),
            core_count: round_figure(core_count),
            worker_count: self.workers.count_workers(),
            lost_worker_count: self
                .workers
                .count_departures_before(totals.duration_seconds),
            leader_change_count: self.fleet.count_leaders() - 1,
            phases: self.phases.list_times(&self.workers, &self.costs),
            shares: usage.compute_shares(until_seconds.unwrap_or(totals.duration_seconds)),
            cpu: self.list_cpu_times(),
            gaps: self.list_gaps(usage.get_covered_seconds()),
            chart: usage.create_chart(),
        })
    }

    /// Lists the seeds that have any event, in ascending order.
    pub fn list_costs(&self) -> impl Iterator<Item = SeedCost> {
        self.costs.list_costs()
    }

    fn add_event(&mut self, leader: LeaderKey, clock: Clock, event: Event) {
        match event {
            Event::WorkerJoined { worker, machine } => {
                self.workers.set_machine(worker, leader, machine);
            }
            Event::Task {
                worker,
                index,
                task,
            } => {
                let interval = clock.convert_interval(task.start_micros, task.get_end_micros());
                let Some(index) = index else {
                    return self
                        .workers
                        .add_running_task(worker, leader, interval, task);
                };
                if self
                    .workers
                    .add_ended_task(worker, leader, index, task.slot_index, interval.end)
                {
                    self.add_task(Some(worker), interval, task);
                }
            }
            Event::WorkerLeft {
                worker,
                slot_count,
                last_contact_micros,
                timeout_micros,
            } => {
                let interval = clock.convert_interval(last_contact_micros, timeout_micros);
                self.workers.add_departure(worker, leader, interval.start);
                self.series.add_departure(&interval, slot_count);
            }
        }
    }

    fn add_unended_tasks(&mut self) {
        let submitted_at = self.totals.submitted_at_unix_millis;
        let find_leader_end = |leader| self.fleet.find_replaced_leader_end(leader, submitted_at);
        for (worker, interval, task) in self.workers.resolve_unended_tasks(find_leader_end) {
            self.add_task(Some(worker), interval, task);
        }
    }

    fn add_task(&mut self, worker: Option<u64>, interval: Interval, mut task: TaskEvent) {
        let CampaignTotals {
            first_seed,
            seed_count,
            ..
        } = self.totals;
        // This bounds the memory of the costs, whatever a worker has sent.
        if task
            .list_seeds()
            .any(|seed| seed.0.wrapping_sub(first_seed.0) >= seed_count)
        {
            task.seed = None;
        }
        let mut remaining_seconds = task.get_cpu_seconds();
        let mut wasted_seconds = 0.0;
        for (seed, cost) in task.list_seeds().zip(&task.executions) {
            let seconds = cost.cpu_micros as f64 / 1e6;
            remaining_seconds = (remaining_seconds - seconds).max(0.0);
            let mut status = TaskStatus::Failed;
            if cost.has_result {
                self.result_count += 1;
                self.result_cpu_seconds += seconds;
                status = TaskStatus::Canceled;
                if self.costs.add_execution(seed, *cost) <= REQUIRED_EXECUTION_COUNT {
                    self.limit_cpu_seconds += seconds;
                    status = TaskStatus::Completed;
                }
            }
            wasted_seconds += self.add_cpu_time(task.purpose, status, Some(seed), seconds);
        }
        if task.executions.is_empty() {
            if let (TaskStatus::Completed, Some(seed)) = (task.status, task.seed) {
                self.costs.add_triage(seed, remaining_seconds);
            }
            for &(purpose, cpu_micros) in &task.cpu_parts {
                let seconds = remaining_seconds.min(cpu_micros as f64 / 1e6);
                remaining_seconds -= seconds;
                wasted_seconds += self.add_cpu_time(purpose, task.status, task.seed, seconds);
            }
            wasted_seconds +=
                self.add_cpu_time(task.purpose, task.status, task.seed, remaining_seconds);
        } else {
            wasted_seconds +=
                self.add_cpu_time(Purpose::Overhead, task.status, None, remaining_seconds);
        }
        // The client's cores are not the fleet's.
        if worker.is_some() {
            self.series.add_task(&interval, &task, wasted_seconds);
        }
        self.phases.add_task(worker, interval, task);
    }

    /// Returns `seconds` if they were repeated or lost, and otherwise 0.
    fn add_cpu_time(
        &mut self,
        purpose: Purpose,
        status: TaskStatus,
        seed: Option<Seed>,
        seconds: f64,
    ) -> f64 {
        let time = self.cpu.entry(purpose).or_default();
        match status {
            TaskStatus::Completed | TaskStatus::Running => {
                time.useful_seconds += seconds;
                return 0.0;
            }
            TaskStatus::Canceled => time.repeated_seconds += seconds,
            TaskStatus::Failed | TaskStatus::Lost => {
                time.lost_seconds += seconds;
                if let Some(seed) = seed {
                    self.costs.add_loss(seed, seconds);
                    self.phases.add_fault(purpose.get_phase(), seed);
                }
            }
        }
        seconds
    }

    /// The store's durable total stands in for missing executions, with the known share of repeats.
    fn estimate_limit_cpu_seconds(&self) -> f64 {
        let durable_seconds = self.totals.execution_cpu_seconds;
        if self.result_count >= self.totals.result_count {
            self.limit_cpu_seconds
        } else if self.result_cpu_seconds > 0.0 {
            durable_seconds * self.limit_cpu_seconds / self.result_cpu_seconds
        } else {
            durable_seconds
        }
    }

    fn list_cpu_times(&self) -> Vec<CpuTime> {
        let round_time = |(purpose, time): (&Purpose, &CpuTime)| CpuTime {
            purpose: purpose.get_name().to_owned(),
            useful_seconds: round_figure(time.useful_seconds),
            repeated_seconds: round_figure(time.repeated_seconds),
            lost_seconds: round_figure(time.lost_seconds),
        };
        let times = self
            .cpu
            .iter()
            .filter(|(_, time)| **time != CpuTime::default());
        times.map(round_time).collect()
    }

    fn list_gaps(&self, covered_seconds: f64) -> Vec<String> {
        let mut gaps = Vec::new();
        let result_count = self.totals.result_count;
        if let missing_count @ 1.. = result_count.saturating_sub(self.result_count) {
            gaps.push(format!(
                "{missing_count} of {result_count} executions have no event. The limit counts them, \
                 but the other figures and costs.jsonl do not."
            ));
        }
        if let chunk_count @ 1.. = self.fleet.count_missing_chunks() {
            gaps.push(format!(
                "No reachable store node has {chunk_count} of the leaders' batches of events."
            ));
        }
        let uncovered_seconds = self.totals.duration_seconds - covered_seconds;
        if uncovered_seconds > MAX_UNCOVERED_SECONDS {
            gaps.push(format!(
                "The fleet is unknown for {uncovered_seconds:.0} s. The limit assumes its mean size."
            ));
        }
        gaps
    }
}
