//! Compares the time that executions have taken with the time that was expected of them.

use std::time::Duration;

/// A worker is slow if its latest one, two or three executions each took this many times as long
/// as expected. A single seed often takes twice its prediction, and a mean would follow such seeds.
const MIN_SLOWDOWNS: [f64; 3] = [5.0, 2.5, MIN_SLOWDOWN];
const MIN_SLOWDOWN: f64 = 1.8;
/// A hedge waits at least until each busy worker has asked once, and at most a minute.
const HEDGE_DELAYS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));
/// A campaign's older samples count less, because its predictions change.
const CAMPAIGN_SAMPLE_WEIGHT: f64 = 0.999;

/// The wall time of a campaign's executions over their predicted CPU time.
#[derive(Default)]
pub(super) struct CampaignPace {
    actual_seconds: f64,
    predicted_seconds: f64,
}

impl CampaignPace {
    pub fn add_sample(&mut self, actual: Duration, predicted: Duration) {
        self.actual_seconds = self.actual_seconds * CAMPAIGN_SAMPLE_WEIGHT + actual.as_secs_f64();
        self.predicted_seconds =
            self.predicted_seconds * CAMPAIGN_SAMPLE_WEIGHT + predicted.as_secs_f64();
    }

    /// Returns the wall time for a predicted CPU time.
    pub fn scale_duration(&self, predicted: Duration) -> Duration {
        if self.predicted_seconds <= 0.0 {
            return predicted;
        }
        convert_seconds(predicted.as_secs_f64() * self.actual_seconds / self.predicted_seconds)
    }
}

/// The wall time of a worker's executions over that of the average worker.
#[derive(Default)]
pub(super) struct WorkerPace {
    /// Oldest first.
    ratios: Vec<f64>,
}

impl WorkerPace {
    pub fn add_sample(&mut self, actual: Duration, expected: Duration) {
        if expected.is_zero() {
            return;
        }
        if self.ratios.len() == MIN_SLOWDOWNS.len() {
            self.ratios.remove(0);
        }
        self.ratios.push(actual.div_duration_f64(expected));
    }

    /// Adds an execution that was canceled after `age`, if that shows more than is known.
    pub fn add_lower_bound(&mut self, age: Duration, expected: Duration) {
        let known_ratio = self.find_latest_slowdown().unwrap_or(MIN_SLOWDOWN);
        if age.as_secs_f64() > expected.as_secs_f64() * known_ratio {
            self.add_sample(age, expected);
        }
    }

    /// Returns how many times as long as the others the worker takes, if it is slow.
    pub fn find_slowdown(&self) -> Option<f64> {
        let ratio = self.ratios.iter().copied().reduce(f64::min)?;
        (ratio >= MIN_SLOWDOWNS[self.ratios.len() - 1]).then_some(ratio)
    }

    /// Like [`Self::find_slowdown`], by the latest execution alone. It is for choices that cost little.
    pub fn find_latest_slowdown(&self) -> Option<f64> {
        let ratio = self.ratios.last().copied();
        ratio.filter(|&ratio| ratio >= MIN_SLOWDOWN)
    }

    /// Returns for how long the worker leaves a hedge of `duration` to those that have proved fast:
    /// for as long as it may need itself.
    pub fn get_hedge_delay(&self, duration: Duration) -> Duration {
        let unknown_ratio = self.ratios.is_empty().then_some(1.0);
        let Some(ratio) = self.find_latest_slowdown().or(unknown_ratio) else {
            return Duration::ZERO;
        };
        convert_seconds(duration.as_secs_f64() * ratio).clamp(HEDGE_DELAYS.0, HEDGE_DELAYS.1)
    }

    /// Returns the worker's time for what takes the average worker `duration`.
    pub fn scale_duration(&self, duration: Duration) -> Duration {
        convert_seconds(duration.as_secs_f64() * self.find_slowdown().unwrap_or(1.0))
    }
}

/// Workers report the times, so they may be absurd. The result leaves room for any factor.
pub(super) fn convert_seconds(seconds: f64) -> Duration {
    const MAX_SECONDS: f64 = 1e12;
    Duration::try_from_secs_f64(seconds.min(MAX_SECONDS)).unwrap_or_default()
}
