//! Reads the kernel's counters around a job.

use crate::backend::JobUsage;

/// The counters at the start of a job. Only the job's thread may use it.
pub(super) struct UsageMeter(JobUsage);

impl UsageMeter {
    pub fn start() -> Self {
        Self(read_counters())
    }

    /// `runner_cpu_micros` is the CPU time of the processes that have worked for the job.
    pub fn finish(self, runner_cpu_micros: u64) -> JobUsage {
        let end = read_counters();
        JobUsage {
            cpu_micros: runner_cpu_micros + end.cpu_micros.saturating_sub(self.0.cpu_micros),
            // The kernel documents that `iowait` may decrease.
            disk_micros: end.disk_micros.saturating_sub(self.0.disk_micros),
            cpu_parts: Vec::new(),
        }
    }
}

#[cfg(target_os = "linux")]
fn read_counters() -> JobUsage {
    use rustix::time::{ClockId, clock_gettime};

    let time = clock_gettime(ClockId::ThreadCPUTime);
    JobUsage {
        cpu_micros: time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000,
        disk_micros: get_recent_disk_micros(),
        cpu_parts: Vec::new(),
    }
}

/// Returns for how long the machine's average core has waited for a disk since the boot.
#[cfg(target_os = "linux")]
fn get_recent_disk_micros() -> u64 {
    use std::sync::Mutex;
    use std::time::{Duration, Instant};

    use procfs::CurrentSI;

    /// The file's cost grows with the cores, so all slots share one reading.
    const MAX_AGE: Duration = Duration::from_millis(100);
    static LATEST_READING: Mutex<Option<(Instant, u64)>> = Mutex::new(None);
    let mut latest = LATEST_READING.lock().expect("no holder panics");
    latest.take_if(|(time, _)| time.elapsed() >= MAX_AGE);
    let read_micros = || {
        let statistics = procfs::KernelStats::current().ok()?;
        (statistics.total.iowait_ms()? * 1_000).checked_div(statistics.cpu_time.len() as u64)
    };
    latest
        .get_or_insert_with(|| (Instant::now(), read_micros().unwrap_or(0)))
        .1
}

#[cfg(not(target_os = "linux"))]
fn read_counters() -> JobUsage {
    JobUsage::default()
}
