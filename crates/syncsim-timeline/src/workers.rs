//! Which of the workers' tasks are copies, which never ended, and which workers have left.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crate::event::{RESEND_PERIOD, TaskEvent, TaskStatus};
use crate::fleet::LeaderKey;
use crate::series::Interval;

/// A worker that leaves after a longer time without a task has finished, as with `--exit-when-idle`.
const MAX_INTERRUPTED_IDLE_SECONDS: f64 = 1.0;

#[derive(Default)]
struct SlotRecord {
    /// The end of the last task that the worker has reported.
    last_end_seconds: Option<f64>,
    /// The latest task that a leader has seen running.
    running_task: Option<(Interval, TaskEvent)>,
}

impl SlotRecord {
    /// Returns the running task unless the worker has reported its end.
    fn take_unended_task(&mut self) -> Option<(Interval, TaskEvent)> {
        // Each request's latency shifts its times, so neither end of the interval is a safe bound.
        let get_middle = |interval: &Interval| interval.start.midpoint(interval.end);
        self.running_task.take().filter(|(interval, _)| {
            self.last_end_seconds
                .is_none_or(|seconds| seconds <= get_middle(interval))
        })
    }
}

#[derive(Default)]
struct WorkerRecord {
    machine: Option<String>,
    last_leader: LeaderKey,
    /// The indexes of the tasks that each leader has received.
    task_indexes: Vec<(LeaderKey, RangeInclusive<u64>)>,
    slots: BTreeMap<u32, SlotRecord>,
    busy_until_seconds: f64,
    departure_seconds: Option<f64>,
}

#[derive(Default)]
pub(crate) struct WorkerRecords {
    workers: BTreeMap<u64, WorkerRecord>,
}

impl WorkerRecords {
    pub fn set_machine(&mut self, worker: u64, leader: LeaderKey, machine: String) {
        self.get_record(worker, leader).machine = Some(machine);
    }

    /// Returns false if the worker has sent this task to another leader too.
    pub fn add_ended_task(
        &mut self,
        worker: u64,
        leader: LeaderKey,
        index: u64,
        slot_index: u32,
        end_seconds: f64,
    ) -> bool {
        let record = self.get_record(worker, leader);
        let ranges = &mut record.task_indexes;
        if ranges
            .iter()
            .any(|(other, indexes)| *other != leader && indexes.contains(&index))
        {
            return false;
        }
        match ranges.iter_mut().find(|(other, _)| *other == leader) {
            Some((_, indexes)) => {
                *indexes = index.min(*indexes.start())..=index.max(*indexes.end())
            }
            None => ranges.push((leader, index..=index)),
        }
        record.busy_until_seconds = record.busy_until_seconds.max(end_seconds);
        let slot = record.slots.entry(slot_index).or_default();
        raise_time(&mut slot.last_end_seconds, end_seconds);
        true
    }

    pub fn add_running_task(
        &mut self,
        worker: u64,
        leader: LeaderKey,
        interval: Interval,
        task: TaskEvent,
    ) {
        let slot = self
            .get_record(worker, leader)
            .slots
            .entry(task.slot_index)
            .or_default();
        if slot
            .running_task
            .as_ref()
            .is_none_or(|(latest, _)| latest.end <= interval.end)
        {
            slot.running_task = Some((interval, task));
        }
    }

    pub fn add_departure(&mut self, worker: u64, leader: LeaderKey, seconds: f64) {
        raise_time(
            &mut self.get_record(worker, leader).departure_seconds,
            seconds,
        );
    }

    /// Decides which workers have left, and returns the tasks whose end none has reported.
    /// `find_leader_end` returns when a leader wrote its last chunk, if another one has followed it.
    pub fn resolve_unended_tasks(
        &mut self,
        find_leader_end: impl Fn(LeaderKey) -> Option<f64>,
    ) -> Vec<(u64, Interval, TaskEvent)> {
        let mut unended_tasks = Vec::new();
        for (&worker, record) in &mut self.workers {
            let mut tasks = Vec::from_iter(
                record
                    .slots
                    .values_mut()
                    .filter_map(SlotRecord::take_unended_task),
            );
            // A worker that was only paused or cut off has reported tasks since the leader gave it up.
            record
                .departure_seconds
                .take_if(|seconds| *seconds < record.busy_until_seconds);
            // A worker tells a new leader its running and its latest tasks. If it had any and has not
            // done so, it was lost before the old leader could notice.
            let leader_end =
                find_leader_end(record.last_leader).filter(|_| record.departure_seconds.is_none());
            if let Some(end_seconds) = leader_end {
                for (interval, task) in tasks
                    .iter_mut()
                    .filter(|(_, task)| task.status == TaskStatus::Running)
                {
                    interval.end = interval.end.max(end_seconds);
                    task.duration_micros = ((interval.end - interval.start) * 1e6) as u64;
                    task.status = TaskStatus::Lost;
                }
            }
            let ends = tasks.iter().map(|(interval, _)| interval.end);
            record.busy_until_seconds = ends.fold(record.busy_until_seconds, f64::max);
            if leader_end.is_some_and(|seconds| {
                seconds < record.busy_until_seconds + RESEND_PERIOD.as_secs_f64()
            }) {
                record.departure_seconds = Some(record.busy_until_seconds);
            }
            unended_tasks.extend(
                tasks
                    .into_iter()
                    .map(|(interval, task)| (worker, interval, task)),
            );
        }
        unended_tasks
    }

    pub fn count_workers(&self) -> u64 {
        self.workers.len() as u64
    }

    pub fn count_departures_before(&self, seconds: f64) -> u64 {
        let departures = self
            .workers
            .values()
            .filter_map(|record| record.departure_seconds);
        departures.filter(|&departure| departure < seconds).count() as u64
    }

    pub fn get_machine(&self, worker: u64) -> String {
        let machine = self
            .workers
            .get(&worker)
            .and_then(|record| record.machine.clone());
        machine.unwrap_or_else(|| format!("worker {worker:016x}"))
    }

    /// Returns whether the worker has left before `seconds`, and before it had run out of tasks.
    pub fn was_interrupted_before(&self, worker: u64, seconds: f64) -> bool {
        self.workers.get(&worker).is_some_and(|record| {
            let max_seconds = seconds.min(record.busy_until_seconds + MAX_INTERRUPTED_IDLE_SECONDS);
            record
                .departure_seconds
                .is_some_and(|departure| departure < max_seconds)
        })
    }

    fn get_record(&mut self, worker: u64, leader: LeaderKey) -> &mut WorkerRecord {
        let record = self.workers.entry(worker).or_default();
        record.last_leader = record.last_leader.max(leader);
        record
    }
}

fn raise_time(time: &mut Option<f64>, seconds: f64) {
    *time = Some(time.map_or(seconds, |latest| latest.max(seconds)));
}
