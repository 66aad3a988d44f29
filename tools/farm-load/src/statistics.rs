//! Percentiles of measured durations.

use std::time::Duration;

pub fn describe_durations(mut durations: Vec<Duration>) -> String {
    durations.sort_unstable();
    let Some(maximum) = durations.last() else {
        return "not measured".into();
    };
    let [p50, p95, p99] =
        [50, 95, 99].map(|percent| durations[(durations.len() * percent).div_ceil(100) - 1]);
    format!("p50 {p50:.1?}, p95 {p95:.1?}, p99 {p99:.1?}, max {maximum:.1?}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let durations = (1..=200).rev().map(Duration::from_millis).collect();
        let expected = "p50 100.0ms, p95 190.0ms, p99 198.0ms, max 200.0ms";
        assert_eq!(describe_durations(durations), expected);
    }
}
