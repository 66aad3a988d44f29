//! The error that an engine returns. It fails the `engine_error` oracle.

use std::fmt;
use std::panic::Location;

use serde::{Deserialize, Serialize};

use super::InvalidRead;

const MAX_CAUSE_COUNT: usize = 16;

/// The result of engine code.
pub type EngineResult<T> = Result<T, EngineError>;

/// Any `std::error::Error` converts into this type with `?`, which records the source location and its causes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EngineError(Box<(String, String, Option<InvalidRead>)>);

impl EngineError {
    /// Creates an error whose failure kind is the caller's source location.
    #[track_caller]
    pub fn new(message: impl fmt::Display) -> Self {
        let location = Location::caller();
        Self::with_kind(
            format!("error at {}:{}", location.file(), location.line()),
            message,
        )
    }

    /// Creates an error with an explicit failure kind, which must hold no ID, time or count.
    pub fn with_kind(kind: impl Into<String>, message: impl fmt::Display) -> Self {
        Self(Box::new((kind.into(), message.to_string(), None)))
    }

    /// Returns the failure kind, by which failures are grouped.
    pub fn get_kind(&self) -> &str {
        &self.0.0
    }

    /// Returns the defect of a read, if this error is one. It then fails the `model` oracle.
    pub(crate) fn get_invalid_read(&self) -> Option<&InvalidRead> {
        self.0.2.as_ref()
    }
}

impl From<InvalidRead> for EngineError {
    fn from(read: InvalidRead) -> Self {
        Self(Box::new((
            read.get_kind().into(),
            read.to_string(),
            Some(read),
        )))
    }
}

impl<E: std::error::Error> From<E> for EngineError {
    #[track_caller]
    fn from(error: E) -> Self {
        let causes = std::iter::successors(error.source(), |cause| cause.source());
        let lines = (causes.take(MAX_CAUSE_COUNT)).map(|cause| format!("\ncaused by: {cause}"));
        Self::new(format_args!("{error}{}", String::from_iter(lines)))
    }
}

impl fmt::Display for EngineError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, thiserror::Error)]
    #[error("sync failed")]
    struct SyncError(#[source] std::io::Error);

    #[test]
    fn converted_error_has_its_cause_on_a_further_line() {
        let error = EngineError::from(SyncError(std::io::Error::other("HTTP 404")));
        assert_eq!(error.to_string(), "sync failed\ncaused by: HTTP 404");
    }
}
