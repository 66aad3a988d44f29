//! Faults of the backend and its services.

pub(super) mod backend_restore;
pub(super) mod service_crash;
