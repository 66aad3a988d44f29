//! `replay --debug-event`: Node's inspector for an event that JavaScript handles, and gdb for any other.

use std::ffi::OsString;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use syncsim_report::text::quote_argument;
use syncsim_runner::{INSPECTOR_FILE_NAME, INSPECTOR_VARIABLE};

use super::subject::ReplaySubject;
use crate::campaign::{SignalListener, Watchdog};
use crate::error::{CliError, CliResult, ExitStatus};
use crate::terminal::{print_diagnostic, print_line, quote_path};

/// `watchdog` limits only the preparation, and not the time in the debugger.
pub fn debug_event(
    subject: &ReplaySubject,
    event_index: u64,
    watchdog: Watchdog,
) -> CliResult<ExitStatus> {
    let directory = tempfile::Builder::new().prefix("syncsim-debug-").tempdir();
    let directory = directory.map_err(CliError::from_io(
        "create a directory in",
        &std::env::temp_dir(),
    ))?;
    let mut executor = subject.engine.get_local_engine()?.executor.lock_executor();
    let command =
        executor.prepare_debugging(subject.get_plan_source(), event_index, directory.path())?;
    let has_inspector = executor.has_inspector();
    drop((executor, watchdog));
    if has_inspector {
        if let Some(status) = run_with_inspector(&command)? {
            if let Some((_, trace_hash)) = subject.get_saved_result() {
                print_diagnostic(format_args!("The saved trace hash is {trace_hash}."));
            }
            return Ok(status);
        }
        print_diagnostic(format_args!(
            "No JavaScript handler ran at event {event_index}, so Node's inspector cannot stop there."
        ));
    }
    let words = command.iter().map(|word| word.to_string_lossy());
    let words = Vec::from_iter(words.map(|word| quote_argument(&word).into_owned()));
    print_diagnostic(format_args!(
        "This command stops at event {event_index}; for lldb, write `lldb --` instead of `gdb --args`. Delete {} afterwards.",
        quote_path(&directory.keep())
    ));
    print_line(format_args!("gdb --args {}", words.join(" ")))?;
    Ok(ExitStatus::Success)
}

/// Runs the runner's `command`, whose last word is its input. Returns `None` if it opened no inspector: only
/// the execution tells which part handles an event, since a device may have been upgraded before it.
fn run_with_inspector(command: &[OsString]) -> CliResult<Option<ExitStatus>> {
    let [program, .., input_path] = command else {
        unreachable!("the command has a program and an input")
    };
    let source_root =
        std::env::current_dir().map_err(CliError::from_io("resolve", Path::new(".")))?;
    let runner = Command::new(program)
        .args(&command[1..])
        .env(INSPECTOR_VARIABLE, source_root)
        .stdin(Stdio::null())
        .spawn()
        .map_err(CliError::from_io("run", Path::new(program)))?;
    let is_success = wait_for_runner(runner)?;
    let inspector_path = Path::new(input_path).with_file_name(INSPECTOR_FILE_NAME);
    Ok(inspector_path.exists().then_some(if is_success {
        ExitStatus::Success
    } else {
        ExitStatus::HarnessError
    }))
}

/// Returns whether `runner` exited with 0. A signal is an error, so that the caller deletes the runner's
/// directory. The runner then ends with this process.
#[tokio::main(flavor = "current_thread")]
async fn wait_for_runner(mut runner: Child) -> CliResult<bool> {
    let mut signals = SignalListener::install()?;
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || sender.send(runner.wait().is_ok_and(|status| status.success())));
    tokio::select! {
        biased;
        reason = signals.wait_for_interruption(std::time::Instant::now(), None) => {
            Err(CliError::Incomplete(format!("{reason}; the execution is incomplete")))
        }
        is_success = receiver => Ok(is_success.unwrap_or(false)),
    }
}
