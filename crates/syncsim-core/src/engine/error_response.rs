//! The errors with which a proxy in front of the backend answers.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::event::ConnectionId;

/// The value of `Retry-After`. No oracle requires a client to wait that long.
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// What [`Node::handle_error_response`](super::Node::handle_error_response) receives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorResponse {
    /// The connection on which a request failed.
    pub connection: ConnectionId,
    /// It is temporary, unless the engine declares the fault `permanent_error`.
    pub status: ErrorStatus,
}

/// An HTTP status that a proxy generates. A temporary one does not tell whether the backend got the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum ErrorStatus {
    /// 429.
    TooManyRequests,
    /// 502.
    BadGateway,
    /// 503.
    ServiceUnavailable,
    /// 504.
    GatewayTimeout,
    /// 400.
    BadRequest,
    /// 401.
    Unauthorized,
    /// 403.
    Forbidden,
    /// 413.
    ContentTooLarge,
}

impl ErrorStatus {
    /// The statuses of the fault `error_response`, ascending by code.
    pub const ALL: &[Self] = &[
        Self::TooManyRequests,
        Self::BadGateway,
        Self::ServiceUnavailable,
        Self::GatewayTimeout,
    ];

    /// The statuses of the fault `permanent_error`, ascending by code.
    pub const PERMANENT: &[Self] = &[
        Self::BadRequest,
        Self::Unauthorized,
        Self::Forbidden,
        Self::ContentTooLarge,
    ];

    /// Returns true for a status of the fault `permanent_error`. The backend has not got that request,
    /// but may have got an earlier one with the same edits.
    pub fn is_permanent(self) -> bool {
        Self::PERMANENT.contains(&self)
    }

    /// Returns the three-digit status code.
    pub fn get_code(self) -> u16 {
        self.get_status_line().0
    }

    /// Returns the value of the response's `Retry-After` header, if it has one.
    pub fn get_retry_delay(self) -> Option<Duration> {
        matches!(self, Self::TooManyRequests | Self::ServiceUnavailable).then_some(RETRY_DELAY)
    }

    fn get_status_line(self) -> (u16, &'static str) {
        match self {
            Self::TooManyRequests => (429, "Too Many Requests"),
            Self::BadGateway => (502, "Bad Gateway"),
            Self::ServiceUnavailable => (503, "Service Unavailable"),
            Self::GatewayTimeout => (504, "Gateway Timeout"),
            Self::BadRequest => (400, "Bad Request"),
            Self::Unauthorized => (401, "Unauthorized"),
            Self::Forbidden => (403, "Forbidden"),
            Self::ContentTooLarge => (413, "Content Too Large"),
        }
    }
}

impl fmt::Display for ErrorStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (code, reason) = self.get_status_line();
        write!(formatter, "{code} {reason}")
    }
}
