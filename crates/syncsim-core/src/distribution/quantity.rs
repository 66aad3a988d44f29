//! The types of value that a distribution can yield.

use std::fmt::Debug;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::random::Probability;
use crate::time::{ClockOffset, VirtualDuration};

/// A value that is an integer number of some unit. Both conversions saturate.
pub trait Quantity: Copy + Debug {
    fn to_units(self) -> i64;
    fn from_units(units: i64) -> Self;
    /// Returns the value as a scenario file states it.
    fn format_value(self) -> String;
}

macro_rules! implement_quantity {
    ($name:ty, $range:expr, |$value:ident| $to_units:expr, $format:expr, |$units:ident| $from_units:expr) => {
        impl Quantity for $name {
            #[inline]
            fn to_units(self) -> i64 {
                let $value = self;
                i64::try_from(i128::from($to_units)).unwrap_or(i64::MAX)
            }

            #[inline]
            fn from_units(units: i64) -> Self {
                let $units = units.clamp(*$range.start(), *$range.end());
                $from_units
            }

            fn format_value(self) -> String {
                let $value = self;
                $format.to_string()
            }
        }
    };
}

implement_quantity!(
    u32,
    0..=i64::from(u32::MAX),
    |value| value,
    value,
    |units| units as u32
);
implement_quantity!(
    i32,
    i64::from(i32::MIN)..=i64::from(i32::MAX),
    |value| value,
    value,
    |units| units as i32
);
implement_quantity!(
    VirtualDuration,
    0..=i64::MAX,
    |value| value.0,
    value,
    |units| Self(units as u64)
);
implement_quantity!(
    ClockOffset,
    -i64::MAX..=i64::MAX,
    |value| value.0,
    value,
    |units| Self(units)
);
implement_quantity!(
    Probability,
    0..=i64::from(Probability::ONE.0),
    |value| value.0,
    value.to_fraction(),
    |units| Self(units as u32)
);
implement_quantity!(
    Exponent,
    0..=i64::from(Exponent::MAX.0),
    |value| value.0,
    value.to_number(),
    |units| Self(units as u32)
);

/// The exponent of a Zipf distribution in thousandths. In JSON and TOML it is a number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Exponent(pub u32);

impl Exponent {
    pub const MAX: Self = Self(10_000);

    fn to_number(self) -> f64 {
        f64::from(self.0) / 1000.0
    }
}

impl Serialize for Exponent {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            self.to_number().serialize(serializer)
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Exponent {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let number = if deserializer.is_human_readable() {
            f64::deserialize(deserializer)?
        } else {
            Self(u32::deserialize(deserializer)?).to_number()
        };
        if !(0.0..=Self::MAX.to_number()).contains(&number) {
            let message = format!("exponent {number} is not between 0 and 10");
            return Err(serde::de::Error::custom(message));
        }
        Ok(Self((number * 1000.0).round() as u32))
    }
}
