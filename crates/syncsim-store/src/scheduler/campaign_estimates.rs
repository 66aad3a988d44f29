//! How long a campaign's tasks are expected to take.

use std::ops::Range;
use std::time::Duration;

use syncsim_farm::id::GateIndex;
use syncsim_farm::message::Timing;
use syncsim_farm::record::TaskKind;
use tokio::time::Instant;

use super::campaign::Campaign;
use super::pace::convert_seconds;
use super::seed_costs::SeedCosts;
use super::work_kind::get_work_policy;

/// What a task is presumed to take before one has ended.
const UNMEASURED_TASK_DURATION: Duration = Duration::from_millis(20);

fn multiply_duration(duration: Duration, count: u64) -> Duration {
    convert_seconds(duration.as_secs_f64() * count as f64)
}

impl Campaign {
    /// Returns the mean duration of an execution or of a queue's task.
    fn get_mean_duration(&self) -> Option<Duration> {
        let queue_mean = || self.find_lease_mean(TaskKind::Execute);
        // A gate on a complete campaign has no executions.
        let judgement_mean = || {
            let mut kinds = self.triage.gates.keys().map(|&gate| TaskKind::Judge(gate));
            kinds.find_map(|kind| {
                Some(self.find_lease_mean(kind)? / get_work_policy(kind).execution_count as u32)
            })
        };
        self.timing
            .get_mean()
            .or_else(queue_mean)
            .or_else(judgement_mean)
    }

    fn find_lease_mean(&self, kind: TaskKind) -> Option<Duration> {
        self.lease_timings.get(&kind)?.get_mean()
    }

    pub fn is_measured(&self) -> bool {
        self.get_mean_duration().is_some()
    }

    /// Returns the mean duration of an execution or of a queue's task. Before one has ended, it is
    /// at least the time for which the first has run.
    pub fn estimate_task_duration(&self, now: Instant) -> Duration {
        let first_leased_at = self.first_leased_at.filter(|_| self.lease_count > 0);
        let elapsed = first_leased_at.map_or(Duration::ZERO, |time| now - time);
        self.get_mean_duration()
            .unwrap_or(elapsed.max(UNMEASURED_TASK_DURATION))
    }

    pub fn estimate_mean_duration(&self, kind: TaskKind) -> Duration {
        let policy = get_work_policy(kind);
        let execution_time = self.get_mean_duration().unwrap_or(UNMEASURED_TASK_DURATION);
        let measured = self.find_lease_mean(kind);
        measured.unwrap_or(multiply_duration(execution_time, policy.execution_count))
    }

    /// Returns the slot time of all tasks that have not ended, from their number alone. Ranks use it,
    /// because it changes smoothly and needs no model.
    pub fn estimate_remaining_work(&self, now: Instant) -> Duration {
        let tables = self.triage.tables.iter();
        let later_count: u64 = tables
            .map(|(&kind, table)| table.count_tasks() * get_work_policy(kind).execution_count)
            .sum();
        let task_count = self.count_unleased_executions() + self.lease_count + later_count;
        multiply_duration(self.estimate_task_duration(now), task_count)
            .max(self.estimate_duration_work(now))
    }

    /// Returns the slot time until the end of the campaign's duration, if it keeps its slots.
    pub fn estimate_duration_work(&self, now: Instant) -> Duration {
        multiply_duration(self.get_remaining_duration(now), self.lease_count.max(1))
    }

    /// Returns the slot time of the executions without a lease, from their plans' sizes if possible.
    pub fn estimate_unleased_work(&self) -> Duration {
        let mean = self.estimate_mean_duration(TaskKind::Execute);
        let unleased_count = self.count_unleased_executions();
        let predict = |costs: &SeedCosts| costs.predict_untouched_duration(&self.untouched);
        // Appended seeds have no plan sizes.
        let costs = self.costs.as_ref().filter(|costs| {
            costs.get_sizes().get_tail_indexes().end == self.definition.spec.seeds.count
        });
        let Some(untouched_time) = costs.and_then(predict) else {
            return multiply_duration(mean, unleased_count);
        };
        let execution_count = u64::from(self.definition.spec.execution_count);
        let queued_count = unleased_count - self.untouched.count_indexes() * execution_count;
        multiply_duration(self.pace.scale_duration(untouched_time), execution_count)
            + multiply_duration(mean, queued_count)
    }

    /// Returns the wall time of the executions without a lease, on the slots that the campaign has.
    pub fn estimate_unleased_time(&self) -> Duration {
        self.estimate_unleased_work() / self.lease_count.max(1) as u32
    }

    pub fn count_decided_seeds(&self) -> u64 {
        let pending_count = self.untouched.count_indexes() + self.executions.count_tasks();
        self.definition
            .spec
            .seeds
            .count
            .saturating_sub(pending_count)
    }

    /// Returns the shrink tasks that the pending seeds will add if they fail as often as the others.
    fn count_future_failures(&self) -> u64 {
        let spec = &self.definition.spec;
        let decided_count = self.count_decided_seeds();
        let pending_count = spec.seeds.count - decided_count;
        let failure_count = self.triage.failure_count;
        let expected_count = (failure_count * pending_count).checked_div(decided_count);
        expected_count
            .unwrap_or(0)
            .min(self.count_allowed_failures())
    }

    /// Returns how many further failures get triage.
    pub fn count_allowed_failures(&self) -> u64 {
        let max_count = self.definition.spec.max_shrink_count.unwrap_or(u64::MAX);
        max_count.saturating_sub(self.triage.failure_count)
    }

    /// Returns the judgements of `gate` that wait for a verdict, a shrink or the file check.
    pub fn count_future_judgements(&self, gate: GateIndex) -> u64 {
        let waiting_count = match self.triage.count_tasks(TaskKind::CheckFiles(gate)) {
            0 => self.triage.count_tasks(TaskKind::Shrink),
            _ => self.triage.failure_count,
        };
        waiting_count + self.count_future_failures()
    }

    /// Returns the probability that a pending seed fails and gets triage.
    pub fn estimate_failure_probability(&self) -> f64 {
        let probability = self.triage.failure_count as f64 / self.count_decided_seeds() as f64;
        if self.count_allowed_failures() == 0 || probability.is_nan() {
            return 0.0;
        }
        probability.min(1.0)
    }

    /// Returns the slot time of the triage that is not pending and follows no pending shrink: that of
    /// the failures to come, and the judgements that wait for a file check.
    pub fn estimate_future_triage(&self) -> Duration {
        let shrink_count = self.triage.count_tasks(TaskKind::Shrink);
        let count_judgements = |&gate: &GateIndex| {
            let count = self.count_future_judgements(gate);
            (TaskKind::Judge(gate), count.saturating_sub(shrink_count))
        };
        let judgements = self.triage.gates.keys().map(count_judgements);
        self.sum_mean_durations(
            judgements.chain([(TaskKind::Shrink, self.count_future_failures())]),
        )
    }

    /// Returns the slot time of all triage without a lease, without a visit of any task.
    pub fn estimate_unleased_triage(&self) -> Duration {
        let shrink_count = self.triage.count_tasks(TaskKind::Shrink);
        let tables = self.triage.tables.iter();
        let gates = self.triage.gates.keys();
        let counts = tables
            .map(|(&kind, table)| (kind, table.count_queued()))
            .chain(gates.map(|&gate| (TaskKind::Judge(gate), shrink_count)));
        self.sum_mean_durations(counts)
            .saturating_add(self.estimate_future_triage())
    }

    fn sum_mean_durations(&self, task_counts: impl Iterator<Item = (TaskKind, u64)>) -> Duration {
        task_counts
            .map(|(kind, count)| multiply_duration(self.estimate_mean_duration(kind), count))
            .fold(Duration::ZERO, Duration::saturating_add)
    }

    /// Returns the expected wall time of one execution of each seed at `indexes`.
    pub fn predict_duration(&self, indexes: Range<u64>) -> Option<Duration> {
        let mean = self.timing.get_mean()?;
        let seed_count = indexes.end - indexes.start;
        Some(match self.predict_cpu_time(indexes) {
            Some(cpu_time) => self.pace.scale_duration(cpu_time),
            None => multiply_duration(mean, seed_count),
        })
    }

    /// Adds the executions that a worker has ended, which are those of the seeds at `ranges`. Returns
    /// the time that was expected of them.
    pub fn add_timing(&mut self, timing: Timing, ranges: &[Range<u64>]) -> Option<Duration> {
        // The ranges also have the seeds that the worker has returned or never received.
        let seed_count: u64 = ranges.iter().map(|range| range.end - range.start).sum();
        let ranges = (seed_count == timing.execution_count).then_some(ranges);
        let sum_durations = |predict: fn(&Self, Range<u64>) -> Option<Duration>| {
            let durations = ranges?.iter().map(|range| predict(self, range.clone()));
            durations.sum::<Option<Duration>>()
        };
        let expected = sum_durations(Self::predict_duration);
        if let Some(cpu_time) = sum_durations(Self::predict_cpu_time) {
            self.pace
                .add_sample(Duration::from_micros(timing.wall_micros), cpu_time);
        }
        self.timing.add(timing);
        // The first worker to report sets the pace.
        expected.or(ranges.and(Some(Duration::from_micros(timing.wall_micros))))
    }

    fn predict_cpu_time(&self, indexes: Range<u64>) -> Option<Duration> {
        self.costs.as_ref()?.predict_duration(indexes)
    }
}
