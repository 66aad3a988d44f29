//! The measurements from which livelocks and leaks are found.

pub(crate) mod payload;
pub(crate) mod reconnect_loop;
pub(crate) mod retry_loop;
pub(crate) mod stale_sends;
pub(crate) mod timer;
