//! The one random generator of a run.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Clones share the generator. A run has one thread, so the order of draws repeats.
#[derive(Clone, Debug)]
pub struct Random(Arc<Mutex<fastrand::Rng>>);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(fastrand::Rng::with_seed(seed))))
    }

    pub fn draw_u64(&self) -> u64 {
        self.draw_in(0..=u64::MAX)
    }

    pub fn draw_in(&self, range: RangeInclusive<u64>) -> u64 {
        self.0.lock().unwrap().u64(range)
    }

    pub fn draw_millis(&self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_millis(self.draw_in(range))
    }

    pub fn draw_bool(&self, percent: u64) -> bool {
        self.draw_in(0..=99) < percent
    }

    pub fn choose<T: Clone>(&self, values: &[T]) -> T {
        values[self.draw_in(0..=values.len() as u64 - 1) as usize].clone()
    }
}
