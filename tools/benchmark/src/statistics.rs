//! Percentiles of samples.

/// Returns the nearest-rank percentile, or NaN if there is no sample.
pub fn compute_percentile(samples: impl IntoIterator<Item = f64>, percent: usize) -> f64 {
    let mut samples = Vec::from_iter(samples);
    samples.sort_by(f64::total_cmp);
    let rank = (samples.len() * percent).div_ceil(100);
    samples
        .get(rank.saturating_sub(1))
        .copied()
        .unwrap_or(f64::NAN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let samples = || (1..=20).rev().map(f64::from);
        assert_eq!(
            [50, 95, 100].map(|percent| compute_percentile(samples(), percent)),
            [10.0, 19.0, 20.0]
        );
        assert!(compute_percentile([], 50).is_nan());
    }
}
