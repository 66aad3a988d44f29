//! Finding clients that retry error responses without a backoff.
//!
//! The network's latency separates the responses, so this meter measures the time from each of them
//! to the next connection attempt. The proxy closes the connection, so every retry needs one.

use super::reconnect_loop::MAX_LOOP_DURATION;
use crate::time::{VirtualDuration, VirtualTime};

/// A sequence ends when it has had no immediate retry for this long.
const MAX_RETRY_INTERVAL: VirtualDuration = VirtualDuration::from_secs(30);
/// Fewer immediate retries are no loop, however long their requests take.
const MIN_RETRY_COUNT: u64 = 64;
/// The immediate retries that one backoff or edit excuses, for each notebook. An HTTP library may
/// repeat a request several times before it returns the error.
const RETRIES_PER_TRIGGER: u64 = 16;

/// The latest sequence of one process's error responses.
#[derive(Default)]
pub(crate) struct RetryMeter {
    pub(in crate::execution) start: VirtualTime,
    last_retry: VirtualTime,
    /// The latest response, until a connection attempt follows it.
    last_response: Option<VirtualTime>,
    response_count: u64,
    pub(in crate::execution::checkers) retry_count: u64,
    /// The backoffs and edits, each of which may cause a request.
    trigger_count: u64,
}

impl RetryMeter {
    /// Records a backoff or an edit.
    #[inline(always)]
    pub(super) fn record_trigger(&mut self) {
        self.trigger_count += 1;
    }

    /// Records a connection attempt. It is an immediate retry within `min_pause` of a response.
    pub(super) fn record_attempt(&mut self, now: VirtualTime, min_pause: VirtualDuration) {
        if (self.last_response.take()).is_some_and(|time| now - time < min_pause) {
            self.retry_count += 1;
            self.last_retry = now;
        }
    }

    pub(super) fn record_response(&mut self, now: VirtualTime) {
        if self.retry_count == 0 || now - self.last_retry >= MAX_RETRY_INTERVAL {
            *self = Self {
                start: now,
                ..Self::default()
            };
        }
        self.response_count += 1;
        self.last_response = Some(now);
    }

    pub(in crate::execution) fn is_loop(&self, now: VirtualTime, notebook_count: u64) -> bool {
        now - self.start >= MAX_LOOP_DURATION
            && self.retry_count >= MIN_RETRY_COUNT
            // The attempt of one request may follow the response to another by chance.
            && self.retry_count * 4 >= self.response_count * 3
            && self.retry_count > self.trigger_count * RETRIES_PER_TRIGGER * notebook_count
    }
}
