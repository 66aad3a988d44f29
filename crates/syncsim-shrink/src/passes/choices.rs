//! The sequence of random choices that defines one sample.

use syncsim_core::distribution::{Distribution, Quantity};
use syncsim_core::random::{Probability, RandomKey};

pub(super) struct Choices(RandomKey);

impl Choices {
    pub fn new(key: RandomKey) -> Self {
        Self(key)
    }

    pub fn draw_key(&mut self) -> RandomKey {
        self.0 = self.0.derive(0);
        self.0.derive(1)
    }

    pub fn draw_bool(&mut self, percent: u32) -> bool {
        self.draw_key()
            .draw_bool(Probability::from_percent(percent))
    }

    /// # Panics
    /// If `values` is empty.
    pub fn draw_element<T: Clone>(&mut self, values: &[T]) -> T {
        values[self.draw_key().draw_below(values.len() as u64) as usize].clone()
    }

    pub fn draw_value<T: Quantity>(&mut self, distribution: &Distribution<T>) -> T {
        distribution.sample(self.draw_key())
    }
}
