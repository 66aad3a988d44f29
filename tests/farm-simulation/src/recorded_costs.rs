//! The CPU times of a real stack's `release` seeds, from the example `seed_costs` of `syncsim-executor`.

use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_generator::estimate_plan_size;
use syncsim_generator::scenario::Scenario;

pub struct RecordedCosts {
    pub name: String,
    pub scenario: Scenario,
    /// The client count, delivery count and device seconds of a seed, with its CPU time.
    rows: Vec<([u64; 3], Duration)>,
}

impl RecordedCosts {
    /// Returns `None` if `text` is not a header and at least one row.
    pub fn parse(name: &str, text: &str) -> Option<Self> {
        let parse_row = |line: &str| {
            let values: Option<Vec<u64>> =
                line.split(',').map(|field| field.parse().ok()).collect();
            let [
                _,
                client_count,
                _,
                delivery_count,
                device_seconds,
                cpu_millis,
            ] = *values?
            else {
                return None;
            };
            let size = [client_count, delivery_count, device_seconds];
            Some((size, Duration::from_millis(cpu_millis)))
        };
        let rows: Vec<_> = text.lines().skip(1).map(parse_row).collect::<Option<_>>()?;
        (!rows.is_empty()).then(|| Self {
            name: name.to_owned(),
            scenario: Scenario::get_preset("release").expect("the preset exists"),
            rows,
        })
    }

    /// Returns the time of a recorded plan of the nearest size, so that a recording also serves other
    /// seeds and later generators.
    pub fn get_duration(&self, seed: Seed) -> Duration {
        let size = estimate_plan_size(&self.scenario, seed);
        let device_seconds = size.device_time.0 / 1_000_000;
        let size = [
            size.client_count.into(),
            size.delivery_count,
            device_seconds,
        ];
        let compute_distance = |(other, _): &&([u64; 3], Duration)| {
            let pairs = std::iter::zip(size, other);
            (pairs.map(|(left, &right)| 1_000 * left.max(right) / left.min(right).max(1)))
                .sum::<u64>()
        };
        let (earlier, later) = self.rows.split_at(seed.0 as usize % self.rows.len());
        let nearest = later.iter().chain(earlier).min_by_key(compute_distance);
        nearest.expect("there is a row").1
    }
}
