//! Distributions of counts, probabilities and durations, sampled with integer arithmetic only.

use serde::{Deserialize, Serialize};

use crate::random::RandomKey;
use crate::time::VirtualDuration;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Distribution<T> {
    Constant(T),
    Uniform(T, T),
    Choice(Vec<T>),
    LogNormal { median: T, p99: T },
}

/// A distribution prepared for the simulator, which samples it once a message.
#[derive(Clone, Debug)]
pub struct Sampler<T>(Distribution<T>);

impl Sampler<VirtualDuration> {
    pub fn new(distribution: &Distribution<VirtualDuration>) -> Self {
        Self(distribution.clone())
    }

    #[inline]
    pub fn sample(&self, key: RandomKey) -> VirtualDuration {
        match &self.0 {
            Distribution::Constant(value) => *value,
            Distribution::Uniform(low, high) => {
                VirtualDuration(low.0 + key.draw_below(high.0 - low.0 + 1))
            }
            _ => todo!(),
        }
    }
}
