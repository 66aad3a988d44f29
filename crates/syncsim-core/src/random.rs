//! Keyed randomness: every choice is an integer function of the seed, a purpose and stable IDs.
//!
//! There is no generator state to advance, so deleting a step does not change unrelated choices.
//! Stored plans and trace hashes depend on these outputs, which must never change.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::id::Seed;

/// A position in the tree of random choices. Its bits are the random value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RandomKey(pub u64);

impl RandomKey {
    pub const fn from_seed(seed: Seed) -> Self {
        Self(0x7379_6e63_7369_6d31).derive(seed.0)
    }

    /// Returns the independent key of the child `id`. For one parent this is a bijection.
    #[inline]
    pub const fn derive(self, id: u64) -> Self {
        let mut value = self
            .0
            .wrapping_add(id.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        Self(value ^ (value >> 31))
    }

    /// Returns the independent key of the child named `purpose`.
    #[inline]
    pub const fn derive_named(self, purpose: &str) -> Self {
        let bytes = purpose.as_bytes();
        let mut hash = 0xcbf2_9ce4_8422_2325_u64;
        let mut index = 0;
        while index < bytes.len() {
            hash = (hash ^ bytes[index] as u64).wrapping_mul(0x0000_0100_0000_01b3);
            index += 1;
        }
        self.derive(hash)
    }

    /// Returns a uniform value in `0..bound`, or 0 if `bound` is 0.
    #[inline]
    pub const fn draw_below(self, bound: u64) -> u64 {
        ((self.0 as u128 * bound as u128) >> 64) as u64
    }

    /// Returns true with the given probability.
    #[inline]
    pub const fn draw_bool(self, probability: Probability) -> bool {
        self.draw_below(Probability::ONE.0 as u64) < probability.0 as u64
    }
}

/// A probability in parts per billion. In JSON and TOML it is a number from 0 to 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Probability(pub u32);

impl Probability {
    pub const ZERO: Self = Self(0);
    pub const ONE: Self = Self(1_000_000_000);

    pub const fn from_percent(percent: u32) -> Self {
        Self(percent * 10_000_000)
    }

    pub fn to_fraction(self) -> f64 {
        f64::from(self.0) / f64::from(Self::ONE.0)
    }
}

impl Serialize for Probability {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            self.to_fraction().serialize(serializer)
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Probability {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let fraction = if deserializer.is_human_readable() {
            f64::deserialize(deserializer)?
        } else {
            Self(u32::deserialize(deserializer)?).to_fraction()
        };
        if !(0.0..=1.0).contains(&fraction) {
            let message = format!("probability {fraction} is not between 0 and 1");
            return Err(serde::de::Error::custom(message));
        }
        Ok(Self((fraction * f64::from(Self::ONE.0)).round() as u32))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outputs_never_change() {
        // The first SplitMix64 output for the state 0.
        assert_eq!(RandomKey(0).derive(0).0, 0xe220_a839_7b1d_cdaf);
        // The FNV-1a hash of "a".
        assert_eq!(
            RandomKey(7).derive_named("a"),
            RandomKey(7).derive(0xaf63_dc4c_8601_ec8c)
        );
    }

    #[test]
    fn draw_bool_matches_its_probability() {
        let key = RandomKey::from_seed(Seed(1));
        let count_true = |probability| {
            (0..100_000)
                .filter(|&id| key.derive(id).draw_bool(probability))
                .count()
        };
        assert_eq!(count_true(Probability::ZERO), 0);
        assert_eq!(count_true(Probability::ONE), 100_000);
        assert!((9_600..10_400).contains(&count_true(Probability::from_percent(10))));
    }
}
