//! Predicts the duration of one kind of triage from the cost of its seed.
//!
//! Such a task executes whole plans, whose time follows the seed's, and shrunk ones, whose time does
//! not. So the prediction is a line, fitted by least squares (journal/time-left.md).

use std::time::Duration;

use super::pace::convert_seconds;

/// Older tasks count less, because idle workers shorten the last ones.
const SAMPLE_WEIGHT: f64 = 0.995;
/// The slope of fewer tasks would be mostly noise, so their durations count as proportional.
const MIN_SLOPE_SAMPLE_COUNT: f64 = 4.0;

/// Weighted sums over the ended tasks.
#[derive(Default)]
pub(super) struct DurationFit {
    sample_count: f64,
    cost: f64,
    seconds: f64,
    squared_cost: f64,
    cost_seconds: f64,
    /// The absolute errors of the predictions, each from before its task was added.
    error_seconds: f64,
}

impl DurationFit {
    pub fn add_sample(&mut self, cost: f64, duration: Duration) {
        let seconds = duration.as_secs_f64();
        let predicted = self.predict_duration(cost).unwrap_or_default();
        for (sum, value) in [
            (&mut self.sample_count, 1.0),
            (&mut self.cost, cost),
            (&mut self.seconds, seconds),
            (&mut self.squared_cost, cost * cost),
            (&mut self.cost_seconds, cost * seconds),
            (
                &mut self.error_seconds,
                duration.abs_diff(predicted).as_secs_f64(),
            ),
        ] {
            *sum = *sum * SAMPLE_WEIGHT + value;
        }
    }

    /// Returns `None` until a task of a seed with a positive cost has ended.
    pub fn predict_duration(&self, cost: f64) -> Option<Duration> {
        if self.cost <= 0.0 {
            return None;
        }
        let mean_cost = self.cost / self.sample_count;
        let variance = self.squared_cost - mean_cost * self.cost;
        let covariance = self.cost_seconds - mean_cost * self.seconds;
        // A steeper line would have a negative intercept.
        let mut slope = self.seconds / self.cost;
        if self.sample_count >= MIN_SLOPE_SAMPLE_COUNT && variance > 0.0 {
            slope = slope.min(covariance / variance).max(0.0);
        }
        let seconds = self.seconds / self.sample_count + slope * (cost - mean_cost);
        Some(convert_seconds(seconds))
    }

    /// Returns the mean error of the predictions over the mean duration, if a task has taken any time.
    pub fn find_relative_error(&self) -> Option<f64> {
        (self.seconds > 0.0).then(|| self.error_seconds / self.seconds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_tasks_predict_a_long_one_without_multiplying_their_constant_part() {
        let mut fit = DurationFit::default();
        assert_eq!(fit.predict_duration(1.0), None);
        for cost in 1..=8 {
            fit.add_sample(cost as f64, Duration::from_secs(100 + 3 * cost));
        }
        let seconds = fit.predict_duration(200.0).unwrap().as_secs_f64();
        assert!((seconds - 700.0).abs() < 1.0, "{seconds}");
    }
}
