//! Waits for and stops the processes of a farm on this machine.

use std::path::Path;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::error::{CliError, CliResult};
use crate::local_farm::NodeProcess;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// How long nodes get to start, or to end after each signal.
const PROCESS_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns when `processes`, which are nodes of `directory`, have ended.
pub(super) async fn stop_processes(directory: &Path, processes: &[NodeProcess]) -> CliResult<()> {
    for signal in [Signal::TERM, Signal::KILL] {
        processes
            .iter()
            .for_each(|process| process.send_signal(signal));
        if wait_until(|| !processes.iter().any(NodeProcess::is_running)).await {
            return Ok(());
        }
    }
    Err(CliError::Incomplete(format!(
        "some nodes of {} are still running; see syncsim farm status",
        directory.display()
    )))
}

/// Returns whether `condition` became true within `PROCESS_TIMEOUT`.
pub(super) async fn wait_until(condition: impl Fn() -> bool) -> bool {
    let start = Instant::now();
    while !condition() {
        if start.elapsed() > PROCESS_TIMEOUT {
            return false;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    true
}
