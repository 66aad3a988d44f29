//! Notices that a disk of the worker has stalled, so that a preparation ends with that cause.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::build_error::BuildError;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// At most one probe is pending, so a stalled disk blocks one thread.
pub(super) struct DiskProbe {
    run_probe: Arc<dyn Fn() + Send + Sync>,
    pending_since: Arc<Mutex<Option<Instant>>>,
}

impl DiskProbe {
    /// A probe creates a file in each of `directories`. An error is an answer too.
    pub fn from_directories(directories: Vec<PathBuf>) -> Self {
        Self::new(move || (directories.iter()).for_each(|path| _ = tempfile::tempfile_in(path)))
    }

    fn new(run_probe: impl Fn() + Send + Sync + 'static) -> Self {
        Self {
            run_probe: Arc::new(run_probe),
            pending_since: Arc::default(),
        }
    }

    /// Returns the result of `work`, unless a probe stalls first. After a stall, `work` starts only once the disk answers.
    pub async fn run_unless_stalled<T>(
        &self,
        work: impl Future<Output = Result<T, BuildError>>,
    ) -> Result<T, BuildError> {
        tokio::select! {
            biased;
            () = self.wait_for_stall() => Err(BuildError::DiskStall(STALL_TIMEOUT)),
            result = work => result,
        }
    }

    async fn wait_for_stall(&self) {
        while self.ensure_probe().elapsed() < STALL_TIMEOUT {
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Returns when the pending probe started.
    fn ensure_probe(&self) -> Instant {
        let mut pending_since = self.pending_since.lock().expect("no holder panics");
        if let Some(start) = *pending_since {
            return start;
        }
        let (run_probe, shared) = (self.run_probe.clone(), self.pending_since.clone());
        // A runtime would wait at its end for a blocking task.
        let thread = std::thread::Builder::new().spawn(move || {
            run_probe();
            *shared.lock().expect("no holder panics") = None;
        });
        let start = Instant::now();
        *pending_since = thread.is_ok().then_some(start);
        start
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn work_is_refused_from_a_stall_until_the_disk_answers() {
        let disk = Arc::new(tokio::sync::Mutex::new(()));
        let stall = disk.clone().lock_owned().await;
        let probe = DiskProbe::new(move || drop(disk.blocking_lock()));
        let is_stalled = |result| matches!(result, Err::<(), _>(BuildError::DiskStall(_)));

        let slow_work = async {
            sleep(STALL_TIMEOUT / 2).await;
            Ok(())
        };
        assert!(!is_stalled(probe.run_unless_stalled(slow_work).await));
        assert!(is_stalled(probe.run_unless_stalled(pending()).await));
        assert!(is_stalled(probe.run_unless_stalled(ready(Ok(()))).await));

        drop(stall);
        while probe.pending_since.lock().unwrap().is_some() {
            std::thread::yield_now();
        }
        assert!(!is_stalled(probe.run_unless_stalled(ready(Ok(()))).await));
    }
}
