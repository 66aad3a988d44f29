//! How long the tasks of one seed are expected to take, from its own executions where it has had any.

use std::ops::Range;
use std::time::Duration;

use syncsim_core::result::Outcome;
use syncsim_farm::record::{RecordBatch, TaskKind};

use super::campaign::Campaign;
use super::duration_fit::DurationFit;
use super::seed_times::MeasuredExecution;

/// A shorter execution neither sets the end of a campaign, nor has a batch of its own.
const MIN_MEASURED_CPU_TIME: Duration = Duration::from_secs(1);
/// The relative error of a prediction that nothing has confirmed, and of the best one.
const MAX_RELATIVE_ERROR: f64 = 0.5;
const MIN_RELATIVE_ERROR: f64 = 0.0625;

#[derive(Clone, Copy)]
pub(super) struct Prediction {
    pub duration: Duration,
    relative_error: f64,
}

impl Prediction {
    /// Returns the time that a task needs after it has run for `age`. Near its predicted end that
    /// is the prediction's error, and it grows for as long as the task then runs.
    pub fn estimate_remainder(self, age: Duration) -> Duration {
        let error = self.duration.mul_f64(self.relative_error) + age.saturating_sub(self.duration);
        let min_remainder = error.min(age.mul_f64(MAX_RELATIVE_ERROR));
        self.duration.saturating_sub(age).max(min_remainder)
    }
}

impl Campaign {
    pub fn record_execution_time(&mut self, batch: &RecordBatch) {
        let cpu_time = Duration::from_micros(batch.cpu_micros);
        // A late result of a decided seed would never be removed.
        if let [result] = &batch.results[..]
            && cpu_time >= MIN_MEASURED_CPU_TIME
            && let Some(index) = self.definition.spec.seeds.get_index(result.seed)
            && self.get_execution_task(index).is_some()
        {
            let execution = MeasuredExecution {
                cpu_time,
                has_failed: matches!(result.outcome, Outcome::Fail(_)),
            };
            self.seed_times.executions.insert(index, execution);
        }
    }

    pub fn record_triage_time(&mut self, kind: TaskKind, index: u64, duration: Duration) {
        if let Some(cost) = self.find_seed_cost(kind, index) {
            let fit = self.seed_times.triage_fits.entry(kind).or_default();
            fit.add_sample(cost, duration);
        }
    }

    /// Returns the CPU seconds of the seed's execution, if the duration of `kind` depends on it.
    /// Without any result it is a multiple of the mean, which serves a fit as well.
    fn find_seed_cost(&self, kind: TaskKind, index: u64) -> Option<f64> {
        if !matches!(
            kind,
            TaskKind::Shrink | TaskKind::Judge(_) | TaskKind::JudgeThoroughly(_)
        ) {
            return None;
        }
        let measured = self.seed_times.executions.get(&index);
        measured
            .map(|execution| execution.cpu_time.as_secs_f64())
            .or_else(|| self.costs.as_ref()?.predict_cost(index))
    }

    /// Predicts the wall time of the tasks of `kind` at `indexes`. Triage has one task at a time.
    pub fn predict_task(&self, kind: TaskKind, indexes: Range<u64>) -> Prediction {
        let (duration, relative_error) = if kind == TaskKind::Execute || kind.is_precomputation() {
            let measured = self.seed_times.executions.get(&indexes.start);
            match measured.filter(|_| indexes.end == indexes.start + 1) {
                Some(other) => (Some(self.pace.scale_duration(other.cpu_time)), Some(0.0)),
                None => (self.predict_duration(indexes), None),
            }
        } else {
            let fit = self.seed_times.triage_fits.get(&kind);
            let cost = self.find_seed_cost(kind, indexes.start);
            let duration = fit
                .zip(cost)
                .and_then(|(fit, cost)| fit.predict_duration(cost));
            (duration, fit.and_then(DurationFit::find_relative_error))
        };
        Prediction {
            duration: duration.unwrap_or_else(|| self.estimate_mean_duration(kind)),
            relative_error: relative_error
                .unwrap_or(MAX_RELATIVE_ERROR)
                .clamp(MIN_RELATIVE_ERROR, MAX_RELATIVE_ERROR),
        }
    }
}
