//! Applies the handler timeout to a wasm instance, and samples its stack once that has expired.

use syncsim_core::trace::progress::Progress;
use syncsim_runner::hang::{Hang, SAMPLE_END};
use syncsim_runner::watchdog::{Activity, HandlerWatchdog};

const SAMPLE_COUNT: usize = 12;
/// Other instances interrupt this one too, and samples that are close together would be alike.
const MIN_SAMPLE_INTERVAL_MICROS: u64 = 1_000;

pub struct HangDetector {
    watchdog: HandlerWatchdog,
    /// The backtraces of the current handler, each followed by `SAMPLE_END`.
    pub samples: Vec<u64>,
    next_sample_micros: u64,
}

impl HangDetector {
    pub fn new(timeout_millis: u64) -> Self {
        Self {
            watchdog: HandlerWatchdog::new(timeout_millis),
            samples: Vec::new(),
            next_sample_micros: 0,
        }
    }

    /// Called at each interruption. Returns the hang once it has all its samples.
    pub fn check_progress(
        &mut self,
        progress: &Progress,
        cpu_micros: u64,
        capture_backtrace: impl FnOnce() -> Vec<u64>,
    ) -> Option<Hang> {
        // An instance cannot sleep, so only its CPU time counts.
        let Some(limit) = (self.watchdog).check_limits(Activity::from(progress), cpu_micros, 0)
        else {
            self.samples.clear();
            return None;
        };
        if cpu_micros >= self.next_sample_micros {
            self.next_sample_micros = cpu_micros + MIN_SAMPLE_INTERVAL_MICROS;
            self.samples.extend(capture_backtrace());
            self.samples.push(SAMPLE_END);
        }
        let sample_count = self
            .samples
            .iter()
            .filter(|&&address| address == SAMPLE_END)
            .count();
        (sample_count >= SAMPLE_COUNT).then(|| Hang {
            limit,
            frame: progress.take_snapshot().frame,
            is_in_model: progress.is_in_model(),
            stack: Vec::new(),
        })
    }
}
