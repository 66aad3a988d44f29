//! An amount that is spread over a campaign's duration, in constant memory.

use std::ops::Range;

const BIN_COUNT: usize = 2048;

/// Seconds since the campaign's submission.
pub(crate) type Interval = Range<f64>;

#[derive(Clone)]
pub(crate) struct TimeSeries {
    bin_seconds: f64,
    bins: Vec<f64>,
}

impl TimeSeries {
    pub fn new(duration_seconds: f64) -> Self {
        debug_assert!(duration_seconds > 0.0);
        Self {
            bin_seconds: duration_seconds / BIN_COUNT as f64,
            bins: vec![0.0; BIN_COUNT],
        }
    }

    /// Spreads `amount` evenly over `interval`. The part outside the campaign is dropped.
    pub fn add_amount(&mut self, interval: &Interval, amount: f64) {
        let length_seconds = interval.end - interval.start;
        if amount == 0.0 || length_seconds <= 0.0 {
            return;
        }
        for (index, overlap_seconds) in list_overlaps(self.bin_seconds, interval) {
            self.bins[index] += amount * overlap_seconds / length_seconds;
        }
    }

    pub fn sum_interval(&self, interval: &Interval) -> f64 {
        list_overlaps(self.bin_seconds, interval)
            .map(|(index, overlap_seconds)| self.bins[index] * overlap_seconds / self.bin_seconds)
            .sum()
    }
}

/// Returns each bin that `interval` touches, with the length of their intersection.
fn list_overlaps(bin_seconds: f64, interval: &Interval) -> impl Iterator<Item = (usize, f64)> {
    // The casts saturate, so a time before the submission selects the first bin.
    let first_index = (interval.start / bin_seconds) as usize;
    let end_index = ((interval.end / bin_seconds).ceil() as usize).min(BIN_COUNT);
    (first_index..end_index).map(move |index| {
        let start = interval.start.max(index as f64 * bin_seconds);
        let end = interval.end.min((index + 1) as f64 * bin_seconds);
        (index, (end - start).max(0.0))
    })
}
