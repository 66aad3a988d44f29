//! The orderly end of a worker: it takes no lease, lets its running jobs end, and returns the rest.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

/// The bounds of the time for the last requests. The upper one keeps the default drain timeout of
/// 25 s within a preemption notice of 30 s.
const MIN_REPORT_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_REPORT_TIMEOUT: Duration = Duration::from_secs(3);

/// Starts the drain of one worker. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct DrainTrigger(watch::Sender<Option<Duration>>);

impl DrainTrigger {
    /// Gives the running jobs `timeout` to end. A later call can only shorten that.
    pub fn request_drain(&self, timeout: Duration) {
        self.0.send_replace(Some(timeout));
    }

    /// The receiver also reports a request that precedes this call.
    pub(super) fn subscribe(&self) -> watch::Receiver<Option<Duration>> {
        let mut receiver = self.0.subscribe();
        receiver.mark_changed();
        receiver
    }
}

/// The deadlines of a drain.
#[derive(Clone, Copy)]
pub(super) struct Drain {
    /// When the jobs that still run are canceled.
    pub job_deadline: Instant,
    report_timeout: Duration,
    /// Since when the worker has had neither a lease nor an unconfirmed record.
    emptied_at: Option<Instant>,
}

impl Drain {
    pub fn new(timeout: Duration, now: Instant) -> Self {
        Self {
            job_deadline: now + timeout,
            report_timeout: (timeout / 8).clamp(MIN_REPORT_TIMEOUT, MAX_REPORT_TIMEOUT),
            emptied_at: None,
        }
    }

    /// Records that the worker has nothing left to tell but its departure.
    pub fn mark_as_empty(&mut self, now: Instant) {
        self.emptied_at.get_or_insert(now);
    }

    /// Returns when the worker exits even if no leader has answered. Only results are worth the
    /// whole drain timeout.
    pub fn get_exit_deadline(&self) -> Instant {
        let start = self
            .emptied_at
            .map_or(self.job_deadline, |time| time.min(self.job_deadline));
        start + self.report_timeout
    }
}
