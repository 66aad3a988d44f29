//! Finds the signal that ended an engine, also where a launcher or a runtime turned it into an exit status.

use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use rustix::process::Signal;

const CRASH_SIGNALS: [Signal; 6] = [
    Signal::ABORT,
    Signal::BUS,
    Signal::FPE,
    Signal::ILL,
    Signal::SEGV,
    Signal::TRAP,
];
/// What the kernel, an operator or a service manager ends a process with, and how a shell describes it.
const EXTERNAL_SIGNALS: [(Signal, &str); 6] = [
    (Signal::HUP, "Hangup"),
    (Signal::INT, "Interrupt"),
    (Signal::QUIT, "Quit"),
    (Signal::KILL, "Killed"),
    (Signal::TERM, "Terminated"),
    (Signal::XCPU, "CPU time limit exceeded"),
];
/// A shell, and a runtime such as the JVM, exits with this plus the number of the signal.
const SIGNAL_STATUS_OFFSET: i32 = 128;

pub fn is_crash_signal(signal: i32) -> bool {
    CRASH_SIGNALS.iter().any(|crash| crash.as_raw() == signal)
}

pub fn is_crash_status(status: i32) -> bool {
    is_crash_signal(status - SIGNAL_STATUS_OFFSET)
}

/// Returns whether a process died of a signal from outside, or reports one with its status.
pub fn is_kill_status(status: ExitStatus, has_descendants: bool) -> bool {
    match (status.code(), status.signal()) {
        (Some(code), _) => is_external_kill(code, "", has_descendants),
        // A stage of a pipeline gets `SIGPIPE` once the next one has ended.
        (None, signal) => {
            signal.is_some_and(|signal| !is_crash_signal(signal) && signal != Signal::PIPE.as_raw())
        }
    }
}

/// Returns whether a child that exited with `status` reports a signal from outside.
pub fn is_external_kill(status: i32, stderr_tail: &str, has_descendants: bool) -> bool {
    EXTERNAL_SIGNALS.iter().any(|(signal, description)| {
        // A launcher in Python exits with the negative number, and a script with its last command's status.
        let is_reported_by_launcher = (status == 256 - signal.as_raw() && status < 254)
            || (stderr_tail.lines()).any(|line| is_shell_notice(line, description));
        status == SIGNAL_STATUS_OFFSET + signal.as_raw()
            || (has_descendants && is_reported_by_launcher)
    })
}

/// dash writes `Killed`, and bash `start.sh: line 2: 123 Killed   python3 engine.py`.
fn is_shell_notice(line: &str, description: &str) -> bool {
    let find_bash_notice = || {
        let (_, rest) = line.split_once(": line ")?.1.split_once(": ")?;
        let (process_id, notice) = rest.trim_start().split_once(' ')?;
        process_id.parse::<u32>().ok().map(|_| notice)
    };
    line == description || find_bash_notice().is_some_and(|notice| notice.starts_with(description))
}
