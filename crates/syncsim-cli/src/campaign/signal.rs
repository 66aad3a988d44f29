//! The signals that ask a command to stop.

use std::time::{Duration, Instant};

use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::error::{CliError, CliResult, ExitStatus};
use crate::terminal::print_error;

/// Once it is installed, SIGINT and SIGTERM no longer end the process by themselves.
pub struct SignalListener {
    interrupt: Signal,
    terminate: Signal,
}

impl SignalListener {
    pub fn install() -> CliResult<Self> {
        let listen = |kind| {
            signal(kind).map_err(|error| {
                CliError::Incomplete(format!("cannot install a signal handler: {error}"))
            })
        };
        Ok(Self {
            interrupt: listen(SignalKind::interrupt())?,
            terminate: listen(SignalKind::terminate())?,
        })
    }

    /// Returns the name of the next signal.
    pub async fn wait_for_signal(&mut self) -> &'static str {
        tokio::select! {
            _ = self.interrupt.recv() => "SIGINT",
            _ = self.terminate.recv() => "SIGTERM",
        }
    }

    /// From now on a signal ends the process at once, also while its main thread is blocked.
    pub fn exit_on_signal(mut self, activity: &'static str) {
        tokio::spawn(async move {
            let name = self.wait_for_signal().await;
            print_error(&CliError::Incomplete(format!(
                "interrupted by {name} {activity}"
            )));
            syncsim_executor::delete_own_extractions();
            std::process::exit(ExitStatus::Incomplete as i32);
        });
    }

    /// Completes with the reason when a signal arrives or `timeout`, which began at `start`, ends.
    pub async fn wait_for_interruption(
        &mut self,
        start: Instant,
        timeout: Option<Duration>,
    ) -> String {
        let deadline = start + timeout.unwrap_or_default();
        tokio::select! {
            name = self.wait_for_signal() => format!("interrupted by {name}"),
            () = tokio::time::sleep_until(deadline.into()), if timeout.is_some() => {
                format!("--timeout {} has ended", humantime::format_duration(deadline - start))
            }
        }
    }
}
