//! The signals and the timeout that ask a command to stop.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use tokio::runtime::Builder;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::oneshot;

use crate::error::{CliError, CliResult, ExitStatus};
use crate::terminal::{print_error, print_warning};

/// Ends the process after `--timeout` or a signal, unless it is dropped before. It is for phases that have nothing to
/// save. Afterwards a signal is ignored, unless a [`SignalListener`] exists.
pub struct Watchdog {
    _sender: oneshot::Sender<()>,
}

impl Watchdog {
    /// `grace_period` extends `timeout`.
    pub fn start(
        timeout: Option<Duration>,
        grace_period: Duration,
        consequence: &'static str,
    ) -> CliResult<Self> {
        Self::start_with_status(timeout, grace_period, consequence, ExitStatus::Incomplete)
    }

    /// Like [`Self::start`], but the process exits with `status`.
    pub fn start_with_status(
        timeout: Option<Duration>,
        grace_period: Duration,
        consequence: &'static str,
        status: ExitStatus,
    ) -> CliResult<Self> {
        let (_sender, receiver) = oneshot::channel();
        let runtime = (Builder::new_current_thread().enable_all().build())
            .map_err(|error| CliError::Incomplete(format!("cannot start a runtime: {error}")))?;
        let mut signals = {
            let _context = runtime.enter();
            SignalListener::install()?
        };
        let start = Instant::now() + grace_period;
        let timeout = timeout.filter(|&timeout| start.checked_add(timeout).is_some());
        let wait_for_end = async move {
            tokio::select! {
                biased;
                _ = receiver => {}
                reason = signals.wait_for_interruption(start, timeout) => {
                    exit_as_incomplete(format!("{reason}; {consequence}"), status)
                }
            }
        };
        std::thread::spawn(move || runtime.block_on(wait_for_end));
        Ok(Self { _sender })
    }
}

fn describe_timeout(timeout: Duration) -> String {
    format!(
        "--timeout {} has ended",
        humantime::format_duration(timeout)
    )
}

fn exit_as_incomplete(message: String, status: ExitStatus) -> ! {
    print_error(&CliError::Incomplete(message));
    syncsim_executor::delete_own_extractions();
    std::process::exit(status.get_code().into());
}

static RUNNING_PHASE_COUNT: AtomicUsize = AtomicUsize::new(0);
static INTERRUPTION_TIME: OnceLock<Instant> = OnceLock::new();

/// While it exists, the first signal after [`SignalListener::exit_on_signal`] ends only the phase, whose owner then
/// writes the results that exist.
pub struct InterruptiblePhase(());

impl InterruptiblePhase {
    pub fn start() -> Self {
        RUNNING_PHASE_COUNT.fetch_add(1, SeqCst);
        Self(())
    }

    /// Returns when a signal has interrupted any phase of this process.
    pub fn get_interruption_time() -> Option<Instant> {
        INTERRUPTION_TIME.get().copied()
    }
}

impl Drop for InterruptiblePhase {
    fn drop(&mut self) {
        RUNNING_PHASE_COUNT.fetch_sub(1, SeqCst);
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
            if RUNNING_PHASE_COUNT.load(SeqCst) > 0 {
                _ = INTERRUPTION_TIME.set(Instant::now());
                print_warning(format_args!(
                    "interrupted by {name}; writing the results that exist. Another signal ends the command at once."
                ));
                name = self.wait_for_signal().await;
            }
            exit_as_incomplete(
                format!("interrupted by {name} {activity}"),
                ExitStatus::Incomplete,
            );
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
