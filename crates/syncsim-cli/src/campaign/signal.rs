//! The signals and the timeout that ask a command to stop.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::error::{CliError, CliResult, ExitStatus};
use crate::terminal::{print_error, print_warning};

/// Ends the process after `--timeout`, unless it is dropped before. It is for phases that have nothing to save.
pub struct Watchdog {
    _sender: mpsc::Sender<()>,
}

impl Watchdog {
    pub fn start(
        timeout: Option<Duration>,
        grace_period: Duration,
        consequence: &'static str,
    ) -> Option<Self> {
        let timeout = timeout?;
        let (_sender, receiver) = mpsc::channel();
        std::thread::spawn(move || {
            let result = receiver.recv_timeout(timeout.saturating_add(grace_period));
            if result == Err(RecvTimeoutError::Timeout) {
                exit_as_incomplete(format!("{}; {consequence}", describe_timeout(timeout)));
            }
        });
        Some(Self { _sender })
    }
}

fn describe_timeout(timeout: Duration) -> String {
    format!(
        "--timeout {} has ended",
        humantime::format_duration(timeout)
    )
}

fn exit_as_incomplete(message: String) -> ! {
    print_error(&CliError::Incomplete(message));
    syncsim_executor::delete_own_extractions();
    std::process::exit(ExitStatus::Incomplete as i32);
}

static IS_PHASE_RUNNING: AtomicBool = AtomicBool::new(false);
static IS_PHASE_INTERRUPTED: AtomicBool = AtomicBool::new(false);

/// While it exists, the first signal after [`SignalListener::exit_on_signal`] ends only the phase, whose owner then
/// writes the results that exist.
pub struct InterruptiblePhase(());

impl InterruptiblePhase {
    pub fn start() -> Self {
        IS_PHASE_RUNNING.store(true, SeqCst);
        Self(())
    }

    pub fn is_interrupted(&self) -> bool {
        IS_PHASE_INTERRUPTED.load(SeqCst)
    }
}

impl Drop for InterruptiblePhase {
    fn drop(&mut self) {
        IS_PHASE_RUNNING.store(false, SeqCst);
    }
}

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

    /// From now on a signal ends the process at once, also while its main thread is blocked. An
    /// [`InterruptiblePhase`] takes the first one.
    pub fn exit_on_signal(mut self, activity: &'static str) {
        tokio::spawn(async move {
            let mut name = self.wait_for_signal().await;
            if IS_PHASE_RUNNING.load(SeqCst) {
                IS_PHASE_INTERRUPTED.store(true, SeqCst);
                print_warning(format_args!(
                    "interrupted by {name}; writing the results that exist. Another signal ends the command at once."
                ));
                name = self.wait_for_signal().await;
            }
            exit_as_incomplete(format!("interrupted by {name} {activity}"));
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
                describe_timeout(deadline - start)
            }
        }
    }
}
