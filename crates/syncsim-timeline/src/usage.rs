//! Divides the time of the fleet's job slots into computing, sending, disk and waiting.
//!
//! Tasks have exact times, and the leader samples the rest about twice a second. So the tasks are
//! subtracted from the slots that were present, and the samples only apportion the remainder.

use std::collections::BTreeMap;

use crate::event::{SlotState, TaskEvent};
use crate::fleet::FleetSeries;
use crate::purpose::Phase;
use crate::series::{Interval, TimeSeries};
use crate::table::{Chart, ChartSeries, Shares, SlotUse, round_figure};

const CHART_INTERVAL_COUNT: usize = 80;
const SHARE_INTERVAL_COUNT: usize = 256;

/// A use, and for `Computing` the phase, which is `None` for repeated and lost work.
type UseKey = (SlotUse, Option<Phase>);

/// What the workers' events say about their slots, in slot-seconds.
pub(crate) struct TaskSeries {
    duration_seconds: f64,
    computing: BTreeMap<Option<Phase>, TimeSeries>,
    running: TimeSeries,
    disk: TimeSeries,
    without_processor: TimeSeries,
    /// The slots of workers that had left before the leader noticed it.
    departed: TimeSeries,
}

impl TaskSeries {
    pub fn new(duration_seconds: f64) -> Self {
        let series = TimeSeries::new(duration_seconds);
        Self {
            duration_seconds,
            computing: BTreeMap::new(),
            running: series.clone(),
            disk: series.clone(),
            without_processor: series.clone(),
            departed: series,
        }
    }

    /// `wasted_seconds` is the part of the task's CPU time that was repeated or lost.
    pub fn add_task(&mut self, interval: &Interval, task: &TaskEvent, wasted_seconds: f64) {
        let useful_seconds = (task.get_cpu_seconds() - wasted_seconds).max(0.0);
        let phase = task.purpose.get_phase();
        for (phase, seconds) in [(Some(phase), useful_seconds), (None, wasted_seconds)] {
            self.computing
                .entry(phase)
                .or_insert_with(|| TimeSeries::new(self.duration_seconds))
                .add_amount(interval, seconds);
        }
        // The machine's wait for a disk is this task's only while the task is not computing.
        let blocked_seconds = (task.get_duration_seconds() - task.get_cpu_seconds()).max(0.0);
        let disk_seconds = blocked_seconds.min(task.disk_micros as f64 / 1e6);
        self.running
            .add_amount(interval, task.get_duration_seconds());
        self.disk.add_amount(interval, disk_seconds);
        self.without_processor
            .add_amount(interval, blocked_seconds - disk_seconds);
    }

    pub fn add_departure(&mut self, interval: &Interval, slot_count: u32) {
        let slot_seconds = f64::from(slot_count) * (interval.end - interval.start);
        self.departed.add_amount(interval, slot_seconds);
    }
}

pub(crate) struct SlotUsage<'a> {
    pub tasks: &'a TaskSeries,
    pub fleet: FleetSeries,
    /// Whether tasks are missing, so that a lease without a task need not have been in transit.
    pub lacks_tasks: bool,
}

impl SlotUsage<'_> {
    /// Returns the seconds of the campaign for which the state of the fleet is known.
    pub fn get_covered_seconds(&self) -> f64 {
        self.fleet.coverage.sum_interval(&self.get_whole_interval())
    }

    pub fn compute_mean_slot_count(&self) -> f64 {
        let slot_seconds: f64 = self.sum_states(&self.get_whole_interval()).iter().sum();
        slot_seconds / self.get_covered_seconds()
    }

    pub fn compute_shares(&self, until_seconds: f64) -> Shares {
        // A cause explains only the free slots of its own time. Tasks may run on without a leader.
        let step_seconds = until_seconds / SHARE_INTERVAL_COUNT as f64;
        let uses: Vec<(UseKey, f64)> = (0..SHARE_INTERVAL_COUNT)
            .map(|index| index as f64 * step_seconds)
            .flat_map(|start| self.divide_interval(&(start..start + step_seconds)))
            .collect();
        let total_seconds = uses
            .iter()
            .map(|(_, seconds)| seconds)
            .sum::<f64>()
            .max(f64::MIN_POSITIVE);
        let mut shares = BTreeMap::<SlotUse, f64>::new();
        for ((slot_use, _), seconds) in uses {
            *shares.entry(slot_use).or_default() += seconds / total_seconds;
        }
        let mut take_share = |slot_use| round_figure(shares.remove(&slot_use).unwrap_or_default());
        Shares {
            until_seconds: round_figure(until_seconds),
            computing: take_share(SlotUse::Computing),
            sending: take_share(SlotUse::Sending),
            disk: take_share(SlotUse::Disk),
            waiting: round_figure(shares.values().sum()),
            waiting_causes: shares
                .into_iter()
                .map(|(cause, share)| (cause, round_figure(share)))
                .filter(|&(_, share)| share > 0.0)
                .collect(),
        }
    }

    pub fn create_chart(&self) -> Chart {
        let interval_seconds = self.tasks.duration_seconds / CHART_INTERVAL_COUNT as f64;
        let mut rows = BTreeMap::<UseKey, Vec<f64>>::new();
        for index in 0..CHART_INTERVAL_COUNT {
            let start = index as f64 * interval_seconds;
            for (key, seconds) in self.divide_interval(&(start..start + interval_seconds)) {
                let row = rows
                    .entry(key)
                    .or_insert_with(|| vec![0.0; CHART_INTERVAL_COUNT]);
                row[index] = (seconds / interval_seconds * 100.0).round() / 100.0;
            }
        }
        rows.retain(|_, core_counts| core_counts.iter().any(|&count| count > 0.0));
        let mut series = Vec::from_iter(rows.into_iter().map(
            |((slot_use, phase), core_counts)| ChartSeries {
                slot_use,
                phase,
                core_counts,
            },
        ));
        // Repeated and lost work follows the phases.
        series.sort_by_key(|series| (series.slot_use, series.phase.is_none()));
        Chart {
            interval_seconds,
            series,
        }
    }

    fn get_whole_interval(&self) -> Interval {
        0.0..self.tasks.duration_seconds
    }

    /// Returns the slot-seconds in each state, without those of workers that had left.
    fn sum_states(&self, interval: &Interval) -> [f64; SlotState::COUNT] {
        let mut departed_seconds = self.tasks.departed.sum_interval(interval);
        let running_seconds = self.tasks.running.sum_interval(interval);
        let mut states = self
            .fleet
            .states
            .each_ref()
            .map(|series| series.sum_interval(interval));
        // Such a worker seemed to hold leases without running a task, or to be idle.
        for (state, min_seconds) in [
            (SlotState::OwnLease, running_seconds),
            (SlotState::Idle, 0.0),
            (SlotState::OtherLease, 0.0),
        ] {
            let seconds = departed_seconds.min((states[state as usize] - min_seconds).max(0.0));
            states[state as usize] -= seconds;
            departed_seconds -= seconds;
        }
        states
    }

    /// Returns slot-seconds. Their sum is the slots' time, or the tasks' CPU time if that is more.
    fn divide_interval(&self, interval: &Interval) -> BTreeMap<UseKey, f64> {
        let tasks = self.tasks;
        let states = self.sum_states(interval);
        let get_state = |state: SlotState| states[state as usize];
        let mut uses = BTreeMap::new();
        for (&phase, series) in &tasks.computing {
            uses.insert((SlotUse::Computing, phase), series.sum_interval(interval));
        }
        let computing_seconds: f64 = uses.values().sum();
        let mut free_seconds = (states.iter().sum::<f64>() - computing_seconds).max(0.0);
        // A worker may run more tasks than it has slots, and their waits then overlap.
        for (slot_use, series) in [
            (SlotUse::Disk, &tasks.disk),
            (SlotUse::Processor, &tasks.without_processor),
        ] {
            let seconds = series.sum_interval(interval).min(free_seconds);
            uses.insert((slot_use, None), seconds);
            free_seconds -= seconds;
        }
        let unused_lease_seconds =
            get_state(SlotState::OwnLease) - tasks.running.sum_interval(interval);
        let unused_lease_use = if self.lacks_tasks {
            SlotUse::Unrecorded
        } else {
            SlotUse::Sending
        };
        let weights = [
            (unused_lease_use, unused_lease_seconds.max(0.0)),
            (SlotUse::Unrecorded, get_state(SlotState::UnreportedLease)),
            (SlotUse::OtherWork, get_state(SlotState::OtherLease)),
            (SlotUse::Build, get_state(SlotState::Build)),
            (SlotUse::Commit, get_state(SlotState::Commit)),
            (SlotUse::Leader, get_state(SlotState::Reconnection)),
            (SlotUse::NoTask, get_state(SlotState::Idle)),
        ];
        let total_weight: f64 = weights.iter().map(|(_, weight)| weight).sum();
        for (slot_use, weight) in weights.into_iter().filter(|&(_, weight)| weight > 0.0) {
            *uses.entry((slot_use, None)).or_default() += free_seconds * weight / total_weight;
        }
        uses
    }
}
