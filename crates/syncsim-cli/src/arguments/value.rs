//! Parsers of single argument values.

use std::ops::RangeInclusive;
use std::time::Duration;

use syncsim_core::id::{ClientId, NodeId, Seed};
use syncsim_farm::authority::MAX_VALIDITY;

/// The longest accepted duration. It keeps deadlines far from overflow.
const MAX_DURATION: Duration = Duration::from_secs(365 * 86_400);

/// Why an argument has no valid value.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ValueError {
    #[error("expected {0}")]
    Expected(&'static str),
    #[error("expected a decimal number from 0 to {}", u64::MAX)]
    Seed,
    #[error("{message}")]
    MonthUnit { message: String },
    #[error("expected a duration from {0}")]
    DurationRange(&'static str),
    #[error("{0}; expected a duration such as 90s or 8h")]
    Duration(humantime::DurationError),
    #[error("the first event index is greater than the last")]
    ReversedEventRange,
}

pub fn parse_engine_option(text: &str) -> Result<(String, String), ValueError> {
    match text.split_once('=') {
        Some((key, value)) if !key.is_empty() => Ok((key.to_owned(), value.to_owned())),
        _ => Err(ValueError::Expected("KEY=VALUE")),
    }
}

pub fn parse_seed(text: &str) -> Result<Seed, ValueError> {
    text.parse().map_err(|_| ValueError::Seed)
}

pub fn parse_duration(text: &str) -> Result<Duration, ValueError> {
    parse_bounded_duration(text, Duration::from_millis(1)..=MAX_DURATION, "1ms to 365d")
}

pub fn parse_duration_or_zero(text: &str) -> Result<Duration, ValueError> {
    parse_bounded_duration(text, Duration::ZERO..=MAX_DURATION, "0s to 365d")
}

/// Parses how long a certificate is valid.
pub fn parse_validity(text: &str) -> Result<Duration, ValueError> {
    parse_bounded_duration(text, Duration::from_secs(1)..=MAX_VALIDITY, "1s to 36500d")
}

fn parse_bounded_duration(
    text: &str,
    range: RangeInclusive<Duration>,
    range_text: &'static str,
) -> Result<Duration, ValueError> {
    if let Some(message) = syncsim_core::time::describe_month_unit(text) {
        return Err(ValueError::MonthUnit { message });
    }
    match syncsim_core::time::parse_duration(text) {
        Ok(duration) if range.contains(&duration) => Ok(duration),
        Ok(_) => Err(ValueError::DurationRange(range_text)),
        Err(error) => Err(ValueError::Duration(error)),
    }
}

pub fn parse_store_count(text: &str) -> Result<u64, ValueError> {
    let store_count = text.parse().ok().filter(|count| [1, 3, 5].contains(count));
    store_count.ok_or(ValueError::Expected("1, 3 or 5"))
}

/// Accepts `backend`, `3`, and `client 3` as the output prints it.
pub fn parse_node(text: &str) -> Result<NodeId, ValueError> {
    if text == "backend" {
        return Ok(NodeId::Backend);
    }
    let number = text
        .trim_start_matches("client")
        .trim_start_matches([' ', '-', '_']);
    let client = number
        .parse()
        .map_err(|_| ValueError::Expected("backend or a client's number"))?;
    Ok(ClientId(client).into())
}

/// Accepts `FIRST..LAST`, both inclusive and optional, or a single index.
pub fn parse_event_range(text: &str) -> Result<RangeInclusive<u64>, ValueError> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    let parse_bound = |bound: &str, default| match bound {
        "" => Ok(default),
        _ => bound
            .parse()
            .map_err(|_| ValueError::Expected("FIRST..LAST, such as 100..200")),
    };
    let range = parse_bound(first, 0)?..=parse_bound(last, u64::MAX)?;
    if range.is_empty() {
        return Err(ValueError::ReversedEventRange);
    }
    Ok(range)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_event_ranges_and_nodes() {
        assert_eq!(parse_event_range("3..7"), Ok(3..=7));
        assert_eq!(parse_event_range("..7"), Ok(0..=7));
        assert_eq!(parse_event_range("5"), Ok(5..=5));
        assert!(parse_event_range("7..3").is_err());
        assert_eq!(parse_node("client 3"), Ok(ClientId(3).into()));
        assert_eq!(parse_node("3"), Ok(ClientId(3).into()));
        assert!(parse_node("server").is_err());
    }

    #[test]
    fn duration_that_overflows_is_rejected() {
        assert!(parse_duration("18446744073709551615s 1000ms").is_err());
        assert!(
            parse_duration("5M")
                .unwrap_err()
                .to_string()
                .contains("means months")
        );
        assert!(parse_duration("5months").is_ok());
    }
}
