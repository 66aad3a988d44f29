//! The names of the "sometimes" assertions and of the fault points.

/// Situations that a campaign should reach. Its report lists those that no seed reached.
pub(crate) mod sometimes {
    pub const CATCH_UP_PAGED: &str = "catch-up takes several pages";
    pub const HEARTBEAT_FINDS_GAP: &str = "a heartbeat reveals a lost broadcast";
    pub const HEARTBEAT_TIMED_OUT: &str = "a connection is dropped for missed heartbeats";
    pub const LOG_TAIL_TORN: &str = "a log file has a torn tail";
    pub const OUTBOX_RECOVERED: &str = "a client starts with a non-empty outbox";
    pub const OUTBOX_REAPPLIED: &str = "an outbox is reapplied on top of a snapshot";
    pub const PAGE_REORDERED: &str = "a page arrives before its predecessor";
    pub const PUSH_DEDUPLICATED: &str = "the backend discards a duplicate operation";

    pub const ALL: [&str; 8] = [
        CATCH_UP_PAGED,
        HEARTBEAT_FINDS_GAP,
        HEARTBEAT_TIMED_OUT,
        LOG_TAIL_TORN,
        OUTBOX_RECOVERED,
        OUTBOX_REAPPLIED,
        PAGE_REORDERED,
        PUSH_DEDUPLICATED,
    ];
}

/// Legal but rare behavior that a plan can make frequent.
pub(crate) mod fault_point {
    /// A log file is compacted long before it reaches its size limit.
    pub const COMPACT_EARLY: &str = "compact_early";
    /// The backend ignores a request, as it would under overload.
    pub const SHED_REQUEST: &str = "shed_request";
    /// The backend answers with a single operation where a full page would fit.
    pub const SHORT_PAGE: &str = "short_page";
    /// From this edit on, a client polls the head over HTTP after each note that it creates.
    pub const POLL_HEAD: &str = "poll_head";

    pub const ALL: [&str; 4] = [COMPACT_EARLY, SHED_REQUEST, SHORT_PAGE, POLL_HEAD];
}
