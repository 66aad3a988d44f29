//! Distributions of counts, probabilities and durations, sampled with integer arithmetic only.

mod fixed_point;
mod format;
mod quantity;

use std::fmt;
use std::marker::PhantomData;

use self::fixed_point::{NORMAL_P99, convert_to_normal};
pub use self::fixed_point::{compute_log2, multiply_by_exp2};
pub use self::quantity::{Exponent, Quantity};
use crate::random::RandomKey;

/// The highest number of values of a `Choice`.
pub const MAX_CHOICE_COUNT: usize = 1_000;

/// All bounds are inclusive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Distribution<T> {
    Constant(T),
    Uniform(T, T),
    Choice(Vec<T>),
    /// Truncated at 3.5 standard deviations.
    LogNormal {
        median: T,
        p99: T,
    },
    /// Every order of magnitude between the bounds is equally likely.
    LogUniform(T, T),
}

impl<T: Default> Default for Distribution<T> {
    fn default() -> Self {
        Self::Constant(T::default())
    }
}

impl<T: Quantity> Distribution<T> {
    /// Draws one value. For many values, a [`Sampler`] is faster.
    pub fn sample(&self, key: RandomKey) -> T {
        Sampler::new(self).sample(key)
    }

    /// Returns the lowest and the highest parameter. Only a log-normal value can lie outside them.
    pub fn get_parameter_range(&self) -> (T, T) {
        match self {
            Self::Constant(value) => (*value, *value),
            Self::Uniform(low, high)
            | Self::LogUniform(low, high)
            | Self::LogNormal {
                median: low,
                p99: high,
            } => (*low, *high),
            Self::Choice(values) => {
                let units = values.iter().map(|value| value.to_units());
                let low = units.clone().min();
                let high = units.max();
                (
                    T::from_units(low.unwrap_or(0)),
                    T::from_units(high.unwrap_or(0)),
                )
            }
        }
    }

    /// Returns a lower and an upper bound of every sample, in units. `T` must be unsigned.
    pub fn get_bounds(&self) -> (u64, u64) {
        let (low, high) = self.get_parameter_range();
        match self {
            Self::LogNormal { .. } => (0, u64::MAX),
            _ => (low.to_units() as u64, high.to_units() as u64),
        }
    }

    /// Returns the distribution with each parameter replaced. `map_value` must be monotonic.
    pub fn map_parameters(&self, map_value: impl Fn(T) -> T) -> Self {
        let (low, high) = self.get_parameter_range();
        let low = map_value(low);
        let high = map_value(high);
        match self {
            Self::Constant(_) => Self::Constant(low),
            Self::Uniform(..) => Self::Uniform(low, high),
            Self::LogUniform(..) => Self::LogUniform(low, high),
            Self::LogNormal { .. } => Self::LogNormal {
                median: low,
                p99: high,
            },
            Self::Choice(values) => Self::Choice(values.iter().copied().map(map_value).collect()),
        }
    }

    /// Returns true if every value is 0.
    pub fn is_zero(&self) -> bool {
        let (low, high) = self.get_parameter_range();
        low.to_units() == 0 && high.to_units() == 0
    }

    /// Checks that the parameters define a distribution.
    pub fn validate(&self) -> Result<(), DistributionError> {
        let (low, high) = self.get_parameter_range();
        match self {
            Self::Choice(values) if !(1..=MAX_CHOICE_COUNT).contains(&values.len()) => {
                Err(DistributionError::ChoiceCount(values.len()))
            }
            Self::LogNormal { .. } | Self::LogUniform(..) if low.to_units() <= 0 => {
                Err(DistributionError::NotPositive {
                    distribution: self.to_string(),
                })
            }
            _ if low.to_units() > high.to_units() => Err(DistributionError::ReversedParameters {
                distribution: self.to_string(),
            }),
            _ => Ok(()),
        }
    }

    /// Checks that the distribution is valid and that its parameters are in `min..=max`.
    pub fn validate_range(&self, min: T, max: T) -> Result<(), DistributionError> {
        self.validate()?;
        let (low, high) = self.get_parameter_range();
        let value = match () {
            () if low.to_units() < min.to_units() => low,
            () if high.to_units() > max.to_units() => high,
            () => return Ok(()),
        };
        let [value, min, max] = [value, min, max].map(T::format_value);
        Err(DistributionError::OutOfRange { value, min, max })
    }
}

impl<T: Quantity> fmt::Display for Distribution<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (low, high) = self.get_parameter_range();
        let low = low.format_value();
        let high = high.format_value();
        match self {
            Self::Constant(_) => formatter.write_str(&low),
            Self::Uniform(..) => write!(formatter, "uniform({low}, {high})"),
            Self::LogUniform(..) => write!(formatter, "log_uniform({low}, {high})"),
            Self::LogNormal { .. } => write!(formatter, "log_normal(median {low}, p99 {high})"),
            Self::Choice(values) => {
                let values: Vec<_> = values.iter().map(|value| value.format_value()).collect();
                write!(formatter, "choice({})", values.join(", "))
            }
        }
    }
}

/// A distribution prepared for the simulator, which samples it once a message.
#[derive(Clone, Debug)]
pub struct Sampler<T>(Shape, PhantomData<T>);

#[derive(Clone, Debug)]
enum Shape {
    Uniform {
        low: i64,
        value_count: u64,
    },
    Choice(Vec<i64>),
    /// `log_ratio` is the logarithm of p99 / median.
    LogNormal {
        median: i64,
        log_ratio: i64,
    },
    /// `log_ratio` is the logarithm of high / low.
    LogUniform {
        low: i64,
        high: i64,
        log_ratio: u64,
    },
}

impl<T: Quantity> Sampler<T> {
    /// An invalid distribution yields unspecified values, but never a panic.
    pub fn new(distribution: &Distribution<T>) -> Self {
        let (low, high) = distribution.get_parameter_range();
        let low = low.to_units();
        let high = high.to_units().max(low);
        let compute_log_ratio =
            || compute_log2(high.max(1) as u64) - compute_log2(low.max(1) as u64);
        let shape = match distribution {
            Distribution::Choice(values) if !values.is_empty() => {
                Shape::Choice(values.iter().map(|value| value.to_units()).collect())
            }
            Distribution::LogNormal { .. } => Shape::LogNormal {
                median: low,
                log_ratio: compute_log_ratio(),
            },
            Distribution::LogUniform(..) => Shape::LogUniform {
                low,
                high,
                log_ratio: compute_log_ratio() as u64,
            },
            _ => Shape::Uniform {
                low,
                value_count: high.abs_diff(low).saturating_add(1),
            },
        };
        Self(shape, PhantomData)
    }

    #[inline(always)]
    pub fn sample(&self, key: RandomKey) -> T {
        T::from_units(match self.0 {
            Shape::Uniform { low, value_count } => {
                low.wrapping_add_unsigned(key.draw_below(value_count))
            }
            Shape::Choice(ref values) => values[key.draw_below(values.len() as u64) as usize],
            Shape::LogNormal { median, log_ratio } => {
                multiply_by_exp2(median, convert_to_normal(key.0) * log_ratio / NORMAL_P99)
            }
            Shape::LogUniform {
                low,
                high,
                log_ratio,
            } => multiply_by_exp2(low, key.draw_below(log_ratio + 1) as i64).min(high),
        })
    }
}

/// Why parameters define no distribution within its limits. Values are as a scenario writes them.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DistributionError {
    #[error("a choice has {0} values; it needs 1 to {MAX_CHOICE_COUNT}")]
    ChoiceCount(usize),
    #[error("the parameters of {distribution} must be above 0")]
    NotPositive { distribution: String },
    #[error("the first parameter of {distribution} is above the second")]
    ReversedParameters { distribution: String },
    #[error("{value} is not between {min} and {max}")]
    OutOfRange {
        value: String,
        min: String,
        max: String,
    },
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::time::ClockOffset;

    fn draw_sorted_samples(distribution: Distribution<u32>) -> Vec<u32> {
        let sampler = Sampler::new(&distribution);
        let mut samples: Vec<_> = (0..100_000)
            .map(|id| sampler.sample(RandomKey(1).derive(id)))
            .collect();
        samples.sort_unstable();
        samples
    }

    #[test]
    fn log_normal_has_its_median_and_p99() {
        let samples = draw_sorted_samples(Distribution::LogNormal {
            median: 1_000,
            p99: 20_000,
        });
        assert!(
            (980..1_020).contains(&samples[50_000]),
            "{}",
            samples[50_000]
        );
        assert!(
            (19_000..21_500).contains(&samples[99_000]),
            "{}",
            samples[99_000]
        );
    }

    #[test]
    fn log_uniform_reaches_both_bounds_and_has_the_geometric_median() {
        let samples = draw_sorted_samples(Distribution::LogUniform(2, 200));
        assert_eq!([samples[0], samples[50_000], samples[99_999]], [2, 20, 200]);
    }

    #[test]
    fn uniform_and_choice_reach_every_value() {
        for distribution in [
            Distribution::Uniform(3, 5),
            Distribution::Choice(vec![5, 3, 4]),
        ] {
            let mut samples = draw_sorted_samples(distribution);
            samples.dedup();
            assert_eq!(samples, [3, 4, 5]);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn extreme_parameters_stay_in_range(first: i64, second: i64, key: u64) {
            let low = first.min(second).max(-i64::MAX);
            let high = first.max(second);
            let first = ClockOffset(first);
            let second = ClockOffset(second);
            let key = RandomKey(key);
            let value = Distribution::Uniform(ClockOffset(low), ClockOffset(high)).sample(key);
            prop_assert!((low..=high).contains(&value.0));
            let value = Distribution::LogNormal { median: first, p99: second }.sample(key);
            prop_assert!(value.0 >= 0);
            let value = Distribution::LogUniform(first, second).sample(key);
            prop_assert!(value.0 <= high);
        }
    }
}
