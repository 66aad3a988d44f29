//! What a step makes the proxy do, and what the proxy then answers.

use crate::engine::error_response::ErrorStatus;
use crate::id::{ClientId, StepId};

/// A step of the proxy that is in effect.
#[derive(Clone, Copy)]
pub(crate) struct ProxyRule {
    pub(crate) step: StepId,
    pub(crate) client: ClientId,
    pub(crate) fault: ProxyFault,
}

#[derive(Clone, Copy)]
pub(crate) enum ProxyFault {
    Error {
        status: ErrorStatus,
        is_handled: bool,
    },
    /// It ends with its only response.
    Refusal {
        status: ErrorStatus,
        skip_count: u32,
    },
    Cache,
    CaptivePortal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ProxyResponse {
    Error(ErrorStatus),
    Stale,
    Altered,
}

impl ProxyResponse {
    /// The body of [`ProxyResponse::Altered`].
    pub(crate) const PORTAL_PAGE: &str =
        "<html><body><h1>Sign in to this network</h1></body></html>\n";
}
