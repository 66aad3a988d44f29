//! The cores of a simulated worker, which its jobs share equally.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use tokio::time::sleep;

/// A job notices within this much of its CPU time that another has started or ended.
const TIME_SLICE: Duration = Duration::from_millis(250);

pub struct Cores {
    core_count: u32,
    running_count: AtomicU32,
}

struct RunningJob<'a>(&'a AtomicU32);

impl Drop for RunningJob<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Cores {
    pub fn new(core_count: u32) -> Self {
        Self {
            core_count,
            running_count: AtomicU32::new(0),
        }
    }

    pub fn is_fully_used(&self) -> bool {
        self.running_count.load(Ordering::Relaxed) >= self.core_count
    }

    pub async fn use_cpu_time(&self, mut remaining: Duration) {
        self.running_count.fetch_add(1, Ordering::Relaxed);
        let _guard = RunningJob(&self.running_count);
        while !remaining.is_zero() {
            let slice = remaining.min(TIME_SLICE);
            let running_count = self.running_count.load(Ordering::Relaxed);
            sleep(slice * running_count.max(self.core_count) / self.core_count).await;
            remaining -= slice;
        }
    }
}
