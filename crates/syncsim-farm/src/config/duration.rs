//! Durations in configuration files.

use std::time::Duration;

use serde::{Deserialize, Deserializer};
use syncsim_core::time::VirtualDuration;

/// Unlike `humantime_serde::deserialize`, this returns an error for every overflow.
pub(super) fn deserialize_duration<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Duration, D::Error> {
    VirtualDuration::deserialize(deserializer).map(Duration::from)
}

pub(super) fn deserialize_optional_duration<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Duration>, D::Error> {
    deserialize_duration(deserializer).map(Some)
}
