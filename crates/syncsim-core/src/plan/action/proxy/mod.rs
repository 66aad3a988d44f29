//! Responses that do not come from the engine.

pub(super) mod altered_response;
pub(super) mod error_response;
pub(super) mod permanent_error;
pub(super) mod stale_response;
