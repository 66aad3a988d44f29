//! Decides when the content of an extraction is read again. A failing disk changes no metadata.
//!
//! Reading a build takes longer than most executions. Damage mostly shows as a new kind of failure, so
//! the first of each kind waits for a reading, and other results only for a periodic one.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use syncsim_core::result::Outcome;
use syncsim_runner::Attempt;

const MIN_INTERVAL: Duration = Duration::from_secs(10);
/// The interval is at least this multiple of the latest reading's duration.
const INTERVAL_FACTOR: u32 = 100;
/// It bounds the readings for an engine whose kinds contain values.
const MAX_KIND_COUNT: usize = 64;

pub struct ContentCheck {
    verified_kinds: BTreeSet<String>,
    due_time: Instant,
    is_intact: bool,
}

impl Default for ContentCheck {
    fn default() -> Self {
        Self {
            verified_kinds: BTreeSet::new(),
            due_time: Instant::now() + MIN_INTERVAL,
            is_intact: true,
        }
    }
}

impl ContentCheck {
    /// Returns false if `verify_content` has ever done so.
    pub fn verify_if_due(
        &mut self,
        attempt: &Attempt,
        verify_content: impl FnOnce() -> bool,
    ) -> bool {
        let is_new_kind = self.verified_kinds.len() < MAX_KIND_COUNT
            && find_failure_kind(attempt).is_some_and(|kind| self.verified_kinds.insert(kind));
        let started_at = Instant::now();
        if self.is_intact && (is_new_kind || started_at >= self.due_time) {
            self.is_intact = verify_content();
            self.due_time =
                Instant::now() + MIN_INTERVAL.max(started_at.elapsed() * INTERVAL_FACTOR);
        }
        self.is_intact
    }
}

fn find_failure_kind(attempt: &Attempt) -> Option<String> {
    match attempt {
        Attempt::Failed(attempt) => Some(format!("{:?}", attempt.cause)),
        Attempt::Completed(report) => match &report.result.outcome {
            Outcome::Pass => None,
            Outcome::Fail(violation) => Some(violation.kind.clone()),
            Outcome::HarnessError(error) => Some(format!("{:?}", error.reason)),
        },
    }
}
