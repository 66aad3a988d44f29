//! How long a synthetic execution takes. A campaign's name tells the workers.

use std::fmt;
use std::sync::LazyLock;
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_generator::estimate_plan_size;
use syncsim_generator::scenario::Scenario;

pub static RELEASE_SCENARIO: LazyLock<Scenario> =
    LazyLock::new(|| Scenario::get_preset("release").expect("the preset exists"));

/// Fitted to 80 `release` seeds of the Yjs adapter, which took 34 s on average, 12.6 s at the
/// median and 617 s at most (journal/scheduler-tail.md).
const YJS_BASE_SECONDS: f64 = 5.5;
const YJS_DELIVERY_SECONDS: f64 = 0.0004;
/// A seed's faults change its time by up to this factor in each direction.
const YJS_NOISE_FACTOR: f64 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cost {
    Fixed(Duration),
    /// The durations of Yjs, divided by `time_scale`.
    Yjs {
        time_scale: u32,
    },
}

impl Cost {
    /// Reads the output of `Display`.
    pub fn parse(text: &str) -> Option<Self> {
        match text.split_once('=')? {
            ("micros", micros) => Some(Self::Fixed(Duration::from_micros(micros.parse().ok()?))),
            ("yjs", scale) => Some(Self::Yjs {
                time_scale: scale.parse().ok()?,
            }),
            _ => None,
        }
    }

    pub fn compute_duration(self, seed: Seed) -> Duration {
        match self {
            Self::Fixed(duration) => duration,
            Self::Yjs { time_scale } => {
                let delivery_count = estimate_plan_size(&RELEASE_SCENARIO, seed).delivery_count;
                let seconds = YJS_BASE_SECONDS + YJS_DELIVERY_SECONDS * delivery_count as f64;
                let exponent = 2.0 * fastrand::Rng::with_seed(seed.0).f64() - 1.0;
                Duration::from_secs_f64(seconds * YJS_NOISE_FACTOR.powf(exponent)) / time_scale
            }
        }
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Fixed(duration) => write!(formatter, "micros={}", duration.as_micros()),
            Self::Yjs { time_scale } => write!(formatter, "yjs={time_scale}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn durations_have_the_mean_and_the_median_of_yjs() {
        let cost = Cost::parse(&Cost::Yjs { time_scale: 1 }.to_string()).unwrap();
        let mut durations =
            Vec::from_iter((0..5_000).map(|seed| cost.compute_duration(Seed(seed))));
        durations.sort_unstable();
        let mean = durations.iter().sum::<Duration>() / 5_000;
        let median = durations[2_500];
        assert!((28..40).contains(&mean.as_secs()), "{mean:?}");
        assert!((10..16).contains(&median.as_secs()), "{median:?}");
    }
}
