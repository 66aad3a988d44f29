//! Bounds the traffic of all speculative queues, with a token bucket.

use tokio::time::Instant;

/// The leader sends each input and output once. It may send 50 MB a second, of which the verdicts and
/// the triage of 1,000 workers take about 33 (journal/spreading-searches.md).
const BYTES_PER_SECOND: f64 = 12e6;
const CAPACITY_BYTES: f64 = BYTES_PER_SECOND / 4.0;
/// What a task counts as besides its payloads. That limits the leader to 4,000 of them a second.
const TASK_BYTES: usize = 3_000;

pub(super) struct SpeculationBudget {
    /// It is negative after outputs that exceeded it.
    remaining_bytes: f64,
    refilled_at: Instant,
}

impl SpeculationBudget {
    pub fn new(now: Instant) -> Self {
        Self {
            remaining_bytes: CAPACITY_BYTES,
            refilled_at: now,
        }
    }

    pub fn record_input(&mut self, size_bytes: usize) {
        self.remaining_bytes -= (TASK_BYTES + size_bytes) as f64;
    }

    pub fn record_output(&mut self, size_bytes: usize) {
        self.remaining_bytes -= size_bytes as f64;
    }

    /// Returns how full the bucket is, from 0 to 1.
    pub fn get_remaining_fraction(&mut self, now: Instant) -> f64 {
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        let refilled_bytes = self.remaining_bytes + elapsed.as_secs_f64() * BYTES_PER_SECOND;
        self.remaining_bytes = refilled_bytes.min(CAPACITY_BYTES);
        self.remaining_bytes.max(0.0) / CAPACITY_BYTES
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn admitted_tasks_stay_within_the_rates_of_bytes_and_of_tasks() {
        for (size_bytes, expected_counts) in [(0, 39_000..42_000), (60_000, 950..1_050)] {
            let start = Instant::now();
            let mut budget = SpeculationBudget::new(start);
            let mut task_count = 0;
            for millis in 0..10_000 {
                while budget.get_remaining_fraction(start + Duration::from_millis(millis)) > 0.0 {
                    budget.record_input(size_bytes);
                    budget.record_output(size_bytes);
                    task_count += 1;
                }
            }
            assert!(expected_counts.contains(&task_count), "{task_count}");
        }
    }
}
