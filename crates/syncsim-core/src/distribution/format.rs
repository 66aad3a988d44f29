//! The serialized forms of a distribution. In JSON and TOML a constant is a bare value.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, IntoDeserializer, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Distribution, Quantity};

/// The externally tagged form, which binary formats use for every variant.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Distribution", rename_all = "snake_case")]
enum TaggedDistribution<T> {
    Constant(T),
    Uniform(T, T),
    Choice(Vec<T>),
    LogNormal { median: T, p99: T },
    LogUniform(T, T),
}

#[derive(Deserialize)]
#[serde(field_identifier, rename_all = "snake_case")]
enum DistributionName {
    Uniform,
    Choice,
    LogNormal,
    LogUniform,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LogNormalParameters<T> {
    median: T,
    p99: T,
}

impl<T: Serialize> Serialize for Distribution<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Constant(value) if serializer.is_human_readable() => value.serialize(serializer),
            _ => TaggedDistribution::serialize(self, serializer),
        }
    }
}

impl<'de, T: Deserialize<'de> + Quantity> Deserialize<'de> for Distribution<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            deserializer.deserialize_any(DistributionVisitor(PhantomData))
        } else {
            TaggedDistribution::deserialize(deserializer)
        }
    }
}

struct DistributionVisitor<T>(PhantomData<T>);

macro_rules! visit_constant {
    ($($method:ident: $primitive:ty),*) => {$(
        fn $method<E: Error>(self, value: $primitive) -> Result<Self::Value, E> {
            T::deserialize(value.into_deserializer()).map(Distribution::Constant)
        }
    )*};
}

impl<'de, T: Deserialize<'de> + Quantity> Visitor<'de> for DistributionVisitor<T> {
    type Value = Distribution<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a value or a distribution such as { uniform = [low, high] }")
    }

    visit_constant!(visit_i64: i64, visit_u64: u64, visit_f64: f64, visit_str: &str);

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        const KEY_COUNT_MESSAGE: &str = "a distribution needs exactly one of the keys `uniform`, \
            `choice`, `log_normal` and `log_uniform`";
        let distribution = match map.next_key()? {
            None => return Err(Error::custom(KEY_COUNT_MESSAGE)),
            Some(DistributionName::Choice) => Distribution::Choice(map.next_value()?),
            Some(DistributionName::Uniform) => {
                let [low, high] = read_bounds(&mut map)?;
                Distribution::Uniform(low, high)
            }
            Some(DistributionName::LogUniform) => {
                let [low, high] = read_bounds(&mut map)?;
                Distribution::LogUniform(low, high)
            }
            Some(DistributionName::LogNormal) => {
                let LogNormalParameters { median, p99 } = map.next_value()?;
                Distribution::LogNormal { median, p99 }
            }
        };
        if map.next_key::<DistributionName>()?.is_some() {
            return Err(Error::custom(KEY_COUNT_MESSAGE));
        }
        distribution.validate().map_err(Error::custom)?;
        Ok(distribution)
    }
}

fn read_bounds<'de, A: MapAccess<'de>, T: Deserialize<'de>>(
    map: &mut A,
) -> Result<[T; 2], A::Error> {
    <[T; 2]>::try_from(map.next_value::<Vec<T>>()?)
        .map_err(|values| Error::invalid_length(values.len(), &"the two values [low, high]"))
}
