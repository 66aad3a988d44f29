//! When each job slot finished each phase, and why the last tasks were last.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::id::Seed;

use crate::costs::SeedCosts;
use crate::event::{ExecutionCost, TaskEvent, TaskStatus};
use crate::purpose::Phase;
use crate::series::Interval;
use crate::table::{LastTask, PhaseTimes, TailCause, round_figure};

const LAST_TASK_COUNT: usize = 5;
/// A task is long, and a machine slow, from this multiple of the normal time on. Two executions of
/// one seed on equal machines differ by less.
const OUTLIER_FACTOR: f64 = 1.5;

/// A worker's ID, or `None` for the client.
pub(crate) type Runner = Option<u64>;
type SlotKey = (Runner, u32);

/// What the phases need to know about workers.
pub(crate) trait WorkerDirectory {
    fn find_machine(&self, worker: u64) -> Option<String>;

    fn has_left_before(&self, worker: u64, seconds: f64) -> bool;
}

struct PlacedTask {
    runner: Runner,
    interval: Interval,
    task: TaskEvent,
}

#[derive(Default)]
struct PhaseRecord {
    /// From each slot's first start to its last end.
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

fn extend_interval(intervals: &mut BTreeMap<SlotKey, Interval>, slot: SlotKey, other: &Interval) {
    let interval = intervals.entry(slot).or_insert_with(|| other.clone());
    *interval = interval.start.min(other.start)..interval.end.max(other.end);
}

impl PhaseRecords {
    pub fn add_task(&mut self, runner: Runner, interval: Interval, task: TaskEvent) {
        let record = self.phases.entry(task.purpose.get_phase()).or_default();
        extend_interval(
            &mut record.slot_intervals,
            (runner, task.slot_index),
            &interval,
        );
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
                    runner,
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

    /// Returns when 90% of the workers' slots had ended their last task of any phase.
    pub fn find_ninety_percent_seconds(&self, workers: &impl WorkerDirectory) -> Option<f64> {
        let ends = list_ends(&self.merge_worker_slots(), workers);
        (!ends.is_empty()).then(|| get_quantile(&ends, 90))
    }

    pub fn list_times(&self, workers: &impl WorkerDirectory, costs: &SeedCosts) -> Vec<PhaseTimes> {
        let mut starts = Vec::from_iter(self.merge_worker_slots().values().map(|slot| slot.start));
        starts.sort_by(f64::total_cmp);
        let mut rows = Vec::from_iter(create_times(Phase::Start, 0.0, &starts));
        for (&phase, record) in &self.phases {
            let starts = record
                .slot_intervals
                .values()
                .map(|interval| interval.start);
            let start_seconds = starts.fold(f64::INFINITY, f64::min);
            let ends = list_ends(&record.slot_intervals, workers);
            let Some(mut times) = create_times(phase, start_seconds, &ends) else {
                continue;
            };
            times.mean_task_seconds = round_figure(record.get_mean_task_seconds());
            let describe_task = |last: &PlacedTask| LastTask {
                seed: last.task.seed,
                machine: last.runner.and_then(|worker| workers.find_machine(worker)),
                start_seconds: round_figure(last.interval.start),
                end_seconds: round_figure(last.interval.end),
                cpu_seconds: round_figure(last.task.get_cpu_seconds()),
                cause: record.find_cause(last, times.half_seconds, costs),
            };
            times.last_tasks = record.last_tasks.iter().map(describe_task).collect();
            rows.push(times);
        }
        rows
    }

    fn merge_worker_slots(&self) -> BTreeMap<SlotKey, Interval> {
        let mut intervals = BTreeMap::new();
        for (&slot, interval) in self
            .phases
            .values()
            .flat_map(|record| &record.slot_intervals)
        {
            if slot.0.is_some() {
                extend_interval(&mut intervals, slot, interval);
            }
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

/// Returns the ends in ascending order. A worker that left early would pass for one that finished early.
fn list_ends(intervals: &BTreeMap<SlotKey, Interval>, workers: &impl WorkerDirectory) -> Vec<f64> {
    let last_seconds = intervals
        .values()
        .map(|interval| interval.end)
        .fold(0.0, f64::max);
    let is_counted = |runner: Runner, interval: &Interval| {
        interval.end >= last_seconds
            || runner.is_none_or(|worker| !workers.has_left_before(worker, last_seconds))
    };
    let mut ends: Vec<f64> = intervals
        .iter()
        .filter(|((runner, _), interval)| is_counted(*runner, interval))
        .map(|(_, interval)| interval.end)
        .collect();
    ends.sort_by(f64::total_cmp);
    ends
}

/// Returns the time at which at least `percent` of `sorted_times` had passed.
fn get_quantile(sorted_times: &[f64], percent: usize) -> f64 {
    debug_assert!(!sorted_times.is_empty() && sorted_times.is_sorted());
    // A clock that is behind the submitting leader's may place a task before the submission.
    sorted_times[(sorted_times.len() * percent).div_ceil(100) - 1].max(0.0)
}

fn create_times(phase: Phase, start_seconds: f64, sorted_ends: &[f64]) -> Option<PhaseTimes> {
    (!sorted_ends.is_empty()).then(|| PhaseTimes {
        name: phase,
        core_count: sorted_ends.len() as u64,
        start_seconds: round_figure(start_seconds.max(0.0)),
        half_seconds: round_figure(get_quantile(sorted_ends, 50)),
        ninety_percent_seconds: round_figure(get_quantile(sorted_ends, 90)),
        last_seconds: round_figure(get_quantile(sorted_ends, 100)),
        mean_task_seconds: 0.0,
        last_tasks: Vec::new(),
    })
}
