//! A retry timer with exponential backoff.

use std::time::Duration;

use syncsim::{Context, TimerId};

const INITIAL_DELAY: Duration = Duration::from_secs(2);
const MAX_DELAY: Duration = Duration::from_secs(30);

/// A timer whose delay doubles from 2 s to 30 s until [`Backoff::reset`].
pub struct Backoff {
    name: &'static str,
    token: u64,
    delay: Duration,
    timer: Option<TimerId>,
}

impl Backoff {
    /// The timer's events have `name` and `token`.
    pub fn new(name: &'static str, token: u64) -> Self {
        Self {
            name,
            token,
            delay: INITIAL_DELAY,
            timer: None,
        }
    }

    /// Sets the timer, unless it is pending.
    pub fn schedule(&mut self, context: &mut Context<'_>) {
        if self.timer.is_none() {
            self.timer = Some(context.set_timer(self.name, self.token, self.delay));
        }
    }

    /// Call this when the timer fires.
    pub fn record_expiry(&mut self) {
        self.timer = None;
        self.delay = MAX_DELAY.min(self.delay * 2);
    }

    /// Cancels the timer and restores the initial delay.
    pub fn reset(&mut self, context: &mut Context<'_>) {
        if let Some(timer) = self.timer.take() {
            context.cancel_timer(timer);
        }
        self.delay = INITIAL_DELAY;
    }
}
