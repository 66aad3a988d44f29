//! When each job slot finished each phase, and why the last tasks were last.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::id::Seed;

use crate::costs::SeedCosts;
use crate::event::{ExecutionCost, TaskEvent, TaskStatus};
use crate::purpose::Phase;
use crate::series::Interval;
use crate::table::{LastTask, PhaseTimes, TailCause, round_figure};
use crate::workers::WorkerRecords;

const LAST_TASK_COUNT: usize = 5;
/// A task is long, and a machine slow, from this multiple of the normal time on. Two executions of
/// one seed on equal machines differ by less.
const OUTLIER_FACTOR: f64 = 1.5;

/// A worker's ID, and the index of one of its slots.
type SlotKey = (u64, u32);

struct PlacedTask {
    worker: u64,
    interval: Interval,
    task: TaskEvent,
}

#[derive(Default)]
struct PhaseRecord {
    /// From the first start to the last end, also of the client's tasks.
    interval: Option<Interval>,
    /// The same for each slot.
    slot_intervals: BTreeMap<SlotKey, Interval>,
    task_count: u64,
    total_task_seconds: f64,
    /// The last one first.
    last_tasks: Vec<PlacedTask>,
    faulted_seeds: BTreeSet<Seed>,
}

#[derive(Default)]
pub(crate) struct PhaseRecords {
    phases: BTreeMap<Phase, PhaseRecord>,
}

fn extend_interval(interval: &mut Interval, other: &Interval) {
    *interval = interval.start.min(other.start)..interval.end.max(other.end);
}

impl PhaseRecords {
    /// `worker` is `None` for a task of the client, which has no slot.
    pub fn add_task(&mut self, worker: Option<u64>, interval: Interval, task: TaskEvent) {
        let record = self.phases.entry(task.purpose.get_phase()).or_default();
        extend_interval(record.interval.get_or_insert(interval.clone()), &interval);
        let Some(worker) = worker else {
            return;
        };
        let slot = record.slot_intervals.entry((worker, task.slot_index));
        extend_interval(slot.or_insert(interval.clone()), &interval);
        // The campaign has not waited for these, and their durations say nothing about a task's.
        if matches!(task.status, TaskStatus::Canceled | TaskStatus::Lost) {
            return;
        }
        record.task_count += 1;
        record.total_task_seconds += task.get_duration_seconds();
        let rank = record
            .last_tasks
            .partition_point(|last| last.interval.end >= interval.end);
        if rank < LAST_TASK_COUNT {
            record.last_tasks.insert(
                rank,
                PlacedTask {
                    worker,
                    interval,
                    task,
                },
            );
            record.last_tasks.truncate(LAST_TASK_COUNT);
        }
    }

    pub fn add_fault(&mut self, phase: Phase, seed: Seed) {
        self.phases
            .entry(phase)
            .or_default()
            .faulted_seeds
            .insert(seed);
    }

    /// Returns when 90% of the slots had ended their last task of any phase.
    pub fn find_ninety_percent_seconds(&self, workers: &WorkerRecords) -> Option<f64> {
        find_quantile(&list_ends(&self.merge_slot_intervals(), workers), 90)
    }

    pub fn list_times(&self, workers: &WorkerRecords, costs: &SeedCosts) -> Vec<PhaseTimes> {
        let mut starts =
            Vec::from_iter(self.merge_slot_intervals().values().map(|slot| slot.start));
        starts.sort_by(f64::total_cmp);
        let start_times = starts
            .last()
            .map(|&last| create_times(Phase::Start, &(0.0..last), &starts));
        let mut rows = Vec::from_iter(start_times);
        for (&phase, record) in &self.phases {
            let Some(interval) = &record.interval else {
                continue;
            };
            let mut times =
                create_times(phase, interval, &list_ends(&record.slot_intervals, workers));
            times.mean_task_seconds = round_figure(record.get_mean_task_seconds());
            let describe_task = |last: &PlacedTask| LastTask {
                seed: last.task.seed,
                machine: workers.get_machine(last.worker),
                start_seconds: round_figure(last.interval.start),
                end_seconds: round_figure(last.interval.end),
                cpu_seconds: round_figure(last.task.get_cpu_seconds()),
                cause: record.find_cause(last, times.half_seconds.unwrap_or_default(), costs),
            };
            times.last_tasks = record.last_tasks.iter().map(describe_task).collect();
            rows.push(times);
        }
        rows
    }

    fn merge_slot_intervals(&self) -> BTreeMap<SlotKey, Interval> {
        let mut intervals = BTreeMap::new();
        for (&slot, interval) in self
            .phases
            .values()
            .flat_map(|record| &record.slot_intervals)
        {
            extend_interval(intervals.entry(slot).or_insert(interval.clone()), interval);
        }
        intervals
    }
}

impl PhaseRecord {
    fn get_mean_task_seconds(&self) -> f64 {
        self.total_task_seconds / self.task_count.max(1) as f64
    }

    fn find_cause(&self, last: &PlacedTask, half_seconds: f64, costs: &SeedCosts) -> TailCause {
        let task = &last.task;
        let duration_seconds = task.get_duration_seconds();
        if task
            .list_seeds()
            .any(|seed| self.faulted_seeds.contains(&seed))
        {
            TailCause::Fault
        } else if last.interval.start - half_seconds > duration_seconds {
            TailCause::LateStart
        } else if duration_seconds < OUTLIER_FACTOR * self.get_mean_task_seconds() {
            TailCause::Ordinary
        } else if duration_seconds >= OUTLIER_FACTOR * find_normal_seconds(task, costs) {
            TailCause::SlowMachine
        } else {
            TailCause::MoreWork
        }
    }
}

/// Returns how long `task` takes with a core of its own, on the faster of the machines that ran its seeds.
fn find_normal_seconds(task: &TaskEvent, costs: &SeedCosts) -> f64 {
    let find_excess = |(seed, cost): (Seed, &ExecutionCost)| {
        let cpu_seconds = cost.cpu_micros as f64 / 1e6;
        let other_seconds = costs.find_other_cpu_seconds(seed, cpu_seconds)?;
        cost.has_result
            .then(|| (cpu_seconds - other_seconds).max(0.0))
    };
    let excess_seconds: f64 = task
        .list_seeds()
        .zip(&task.executions)
        .filter_map(find_excess)
        .sum();
    task.get_cpu_seconds() - excess_seconds
}

/// Returns the ends in ascending order. An interrupted worker would pass for one that finished early.
fn list_ends(intervals: &BTreeMap<SlotKey, Interval>, workers: &WorkerRecords) -> Vec<f64> {
    let last_seconds = intervals
        .values()
        .map(|interval| interval.end)
        .fold(0.0, f64::max);
    let mut ends: Vec<f64> = intervals
        .iter()
        .filter(|&(&(worker, _), interval)| {
            interval.end >= last_seconds || !workers.was_interrupted_before(worker, last_seconds)
        })
        .map(|(_, interval)| interval.end)
        .collect();
    ends.sort_by(f64::total_cmp);
    ends
}

/// Returns the time at which at least `percent` of `sorted_times` had passed.
fn find_quantile(sorted_times: &[f64], percent: usize) -> Option<f64> {
    debug_assert!(sorted_times.is_sorted());
    let index = (sorted_times.len() * percent)
        .div_ceil(100)
        .checked_sub(1)?;
    Some(round_time(sorted_times[index]))
}

/// A clock that is behind the submitting leader's may place a task before the submission.
fn round_time(seconds: f64) -> f64 {
    round_figure(seconds.max(0.0))
}

fn create_times(phase: Phase, interval: &Interval, sorted_ends: &[f64]) -> PhaseTimes {
    PhaseTimes {
        name: phase,
        core_count: sorted_ends.len() as u64,
        start_seconds: round_time(interval.start),
        half_seconds: find_quantile(sorted_ends, 50),
        ninety_percent_seconds: find_quantile(sorted_ends, 90),
        last_seconds: round_time(interval.end),
        mean_task_seconds: 0.0,
        last_tasks: Vec::new(),
    }
}
