//! Virtual time in microseconds. In JSON and TOML it is written like `"1h 30m"`.

use std::fmt;
use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A length of virtual time in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct VirtualDuration(pub u64);

/// Microseconds since the start of an execution.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "VirtualDuration", into = "VirtualDuration")]
pub struct VirtualTime(pub u64);

/// A signed difference between two clocks in microseconds, written like `"-5m"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClockOffset(pub i64);

impl VirtualDuration {
    /// No time.
    pub const ZERO: Self = Self(0);

    /// Converts from milliseconds.
    pub const fn from_millis(milliseconds: u64) -> Self {
        Self(milliseconds.saturating_mul(1_000))
    }

    /// Converts from seconds.
    pub const fn from_secs(seconds: u64) -> Self {
        Self(seconds.saturating_mul(1_000_000))
    }
}

impl VirtualDuration {
    /// Converts the delay of a timer. It rounds up, so that no timer fires early.
    #[inline]
    pub(crate) fn from_delay(delay: Duration) -> Self {
        delay.saturating_add(Duration::from_nanos(999)).into()
    }
}

impl From<Duration> for VirtualDuration {
    #[inline]
    fn from(duration: Duration) -> Self {
        let whole = Self::from_secs(duration.as_secs());
        Self(whole.0.saturating_add(duration.subsec_micros().into()))
    }
}

impl From<VirtualDuration> for Duration {
    #[inline]
    fn from(duration: VirtualDuration) -> Self {
        Self::from_micros(duration.0)
    }
}

impl From<VirtualDuration> for VirtualTime {
    fn from(duration: VirtualDuration) -> Self {
        Self(duration.0)
    }
}

impl From<VirtualTime> for VirtualDuration {
    fn from(time: VirtualTime) -> Self {
        Self(time.0)
    }
}

impl Add<VirtualDuration> for VirtualTime {
    type Output = Self;

    #[inline]
    fn add(self, duration: VirtualDuration) -> Self {
        Self(self.0.saturating_add(duration.0))
    }
}

impl Add for VirtualDuration {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl Sub for VirtualTime {
    type Output = VirtualDuration;

    /// Saturates at zero.
    #[inline]
    fn sub(self, earlier: Self) -> VirtualDuration {
        VirtualDuration(self.0.saturating_sub(earlier.0))
    }
}

impl fmt::Display for VirtualDuration {
    /// Uses days as the largest unit, because months and years have no exact length.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const UNITS: [(u64, &str); 6] = [
            (86_400_000_000, "d"),
            (3_600_000_000, "h"),
            (60_000_000, "m"),
            (1_000_000, "s"),
            (1_000, "ms"),
            (1, "us"),
        ];
        if self.0 == 0 {
            return formatter.write_str("0s");
        }
        let mut remainder = self.0;
        let mut separator = "";
        for (length, unit) in UNITS {
            if remainder >= length {
                write!(formatter, "{separator}{}{unit}", remainder / length)?;
                (remainder, separator) = (remainder % length, " ");
            }
        }
        Ok(())
    }
}

impl fmt::Display for VirtualTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        VirtualDuration(self.0).fmt(formatter)
    }
}

impl fmt::Display for ClockOffset {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sign = if self.0 < 0 { "-" } else { "" };
        write!(
            formatter,
            "{sign}{}",
            VirtualDuration(self.0.unsigned_abs())
        )
    }
}

/// Parses a duration such as `1h 30m`. Use it instead of `humantime::parse_duration`, which panics
/// if the terms add up to exactly 2^64 seconds.
pub fn parse_duration(text: &str) -> Result<Duration, humantime::DurationError> {
    let mut rest = text;
    let mut total = Duration::ZERO;
    while let Some(unit_start) = rest.find(char::is_alphabetic) {
        let unit_length = rest[unit_start..].find(|character: char| !character.is_alphabetic());
        let (term, tail) =
            rest.split_at(unit_length.map_or(rest.len(), |length| unit_start + length));
        // The call on the whole text reports an invalid term, with its offset in `text`.
        let term = humantime::parse_duration(term).unwrap_or_default();
        total = (total.checked_add(term)).ok_or(humantime::DurationError::NumberOverflow)?;
        rest = tail;
    }
    humantime::parse_duration(text)
}

/// Returns a message if the duration `text` has the unit `M`, which is easily typed for `m`.
pub fn describe_month_unit(text: &str) -> Option<String> {
    let mut units = text.split(|character: char| !character.is_alphabetic());
    units.any(|unit| unit == "M").then(|| {
        format!("the unit `M` in {text:?} means months; write `m` for minutes, or `months`")
    })
}

/// Why a text is no duration or clock offset.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ParseTimeError {
    /// The text is no duration.
    #[error("invalid duration {text:?}: {error}")]
    InvalidDuration {
        /// The text that was parsed.
        text: String,
        /// The parser's error.
        error: humantime::DurationError,
    },
    /// The offset does not fit in 64 bits of microseconds.
    #[error("clock offset {text:?} is too large")]
    LargeOffset {
        /// The text that was parsed.
        text: String,
    },
}

impl std::str::FromStr for VirtualDuration {
    type Err = ParseTimeError;

    fn from_str(text: &str) -> Result<Self, ParseTimeError> {
        parse_duration(text.trim())
            .map(Self::from)
            .map_err(|error| ParseTimeError::InvalidDuration {
                text: text.to_owned(),
                error,
            })
    }
}

impl std::str::FromStr for ClockOffset {
    type Err = ParseTimeError;

    fn from_str(text: &str) -> Result<Self, ParseTimeError> {
        let text = text.trim();
        let sign = if text.starts_with('-') { -1 } else { 1 };
        let magnitude: VirtualDuration = text.strip_prefix(['-', '+']).unwrap_or(text).parse()?;
        i64::try_from(magnitude.0)
            .map(|microseconds| Self(sign * microseconds))
            .map_err(|_| ParseTimeError::LargeOffset {
                text: text.to_owned(),
            })
    }
}

crate::implement_text_serde!(VirtualDuration, describes_errors);
crate::implement_text_serde!(ClockOffset, describes_errors);

/// Returns the round durations below `duration`, ascending from `min`.
pub fn list_round_durations(
    min: VirtualDuration,
    duration: VirtualDuration,
) -> impl Iterator<Item = VirtualDuration> {
    const ROUND_MILLISECONDS: [u64; 16] = [
        0,
        1,
        10,
        20,
        100,
        1_000,
        5_000,
        10_000,
        30_000,
        60_000,
        120_000,
        600_000,
        3_600_000,
        86_400_000,
        604_800_000,
        2_678_400_000,
    ];
    ROUND_MILLISECONDS
        .map(VirtualDuration::from_millis)
        .into_iter()
        .filter(move |round| (min..duration).contains(round))
}
