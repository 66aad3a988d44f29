//! Signals, limits and cleanup concern every process of an engine, also behind a script.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, getsid, kill_process};
use syncsim_core::id::Seed;
use syncsim_core::result::{Oracle, Outcome};
use syncsim_executor::{Executor, ExecutorError, PlanSource};
use syncsim_project::{BuildTarget, build_project};
use syncsim_runner::{Attempt, AttemptFailureCause, ExecutionLimits};

use crate::project::{assert_contains, create_minimal_scenario, resolve_path, start_executor};
use crate::workspace::wait_until;

const DIRECT_COMMAND: &str = "exec python3 child.py";
const WAITING_COMMAND: &str = "python3 child.py; exit $?";

/// Starts the misbehaving child with the command `shell -c script`. Its build has the empty directory `data/empty`.
fn start_script(shell: &str, script: &str, misbehavior: &str) -> Executor {
    let directory = tempfile::tempdir().unwrap();
    let child = resolve_path("tests/conformance/misbehaving/child.py");
    fs::copy(child, directory.path().join("child.py")).unwrap();
    fs::create_dir_all(directory.path().join("data/empty")).unwrap();
    let manifest = format!(
        "version = 1\ncommand = [{shell:?}, '-c', {script:?}]\nfiles = ['child.py', 'data']"
    );
    fs::write(directory.path().join("syncsim.toml"), manifest).unwrap();
    let build = build_project(directory.path(), BuildTarget::Native, &Default::default());
    start_executor(&build.unwrap(), &[("misbehavior", misbehavior)]).unwrap()
}

fn execute_once(
    executor: &mut Executor,
    limits: ExecutionLimits,
) -> Result<Attempt, ExecutorError> {
    executor.execute(
        PlanSource::Seed(&create_minimal_scenario(), Seed(0)),
        limits,
    )
}

fn find_failure_cause(attempt: Result<Attempt, ExecutorError>) -> Option<AttemptFailureCause> {
    match attempt.unwrap() {
        Attempt::Failed(attempt) => Some(attempt.cause),
        Attempt::Completed(_) => None,
    }
}

/// Returns a word for a command line that no other test has.
fn create_marker(name: &str) -> String {
    format!("marker-{}-{name}", std::process::id())
}

/// Returns the running Python processes whose last argument is `marker`.
fn list_marked_processes(marker: &str) -> Vec<i32> {
    let expected = format!("\0child.py\0{marker}\0");
    let is_marked = |id: &i32| {
        let arguments = fs::read_to_string(format!("/proc/{id}/cmdline")).unwrap_or_default();
        arguments.ends_with(&expected) && !arguments.starts_with("timeout")
    };
    let entries = fs::read_dir("/proc").unwrap().flatten();
    let process_ids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    process_ids.filter(is_marked).collect()
}

#[test]
fn kill_behind_a_launcher_is_a_failed_attempt_and_a_crash_is_an_engine_error() {
    let python_launcher = "exec python3 -c 'import subprocess, sys; sys.exit(subprocess.call([sys.executable, \"child.py\"]))'";
    let relaying_launcher = r#"exec node -e '
        const child = require("child_process").spawn("sh", ["-c", "python3 child.py; exit $?"], { stdio: ["pipe", "pipe", "inherit"] });
        process.stdin.pipe(child.stdin).on("error", () => {});
        child.stdout.pipe(process.stdout);
        child.on("close", () => process.exit(1));'"#;
    for (shell, script) in [
        ("sh", WAITING_COMMAND),
        ("sh", "python3 child.py; true"),
        ("bash", "python3 child.py || exit 1"),
        ("sh", python_launcher),
        ("sh", relaying_launcher),
    ] {
        let execute_script = |misbehavior| {
            execute_once(
                &mut start_script(shell, script, misbehavior),
                Default::default(),
            )
        };
        for misbehavior in ["killed", "terminated"] {
            let cause = find_failure_cause(execute_script(misbehavior));
            assert_eq!(
                cause,
                Some(AttemptFailureCause::Killed),
                "{script}: {misbehavior}"
            );
        }
        for misbehavior in ["segfault", "exception", "exit_success"] {
            let attempt = execute_script(misbehavior).unwrap();
            assert!(
                is_engine_error(&attempt),
                "{script}: {misbehavior}: {attempt:?}"
            );
        }
    }
}

fn is_engine_error(attempt: &Attempt) -> bool {
    matches!(attempt, Attempt::Completed(report)
        if matches!(&report.result.outcome, Outcome::Fail(violation) if violation.oracle == Oracle::EngineError))
}

#[test]
fn exit_is_noticed_while_a_background_process_keeps_stdout_open() {
    for command in [DIRECT_COMMAND, WAITING_COMMAND] {
        let script = format!("sleep 600 & {command}");
        for misbehavior in ["segfault", "exception", "exit_success"] {
            let mut executor = start_script("sh", &script, misbehavior);
            let attempt = execute_once(&mut executor, Default::default()).unwrap();
            assert!(
                is_engine_error(&attempt),
                "{script}: {misbehavior}: {attempt:?}"
            );
        }
    }
    // This launcher exits before the engine has started.
    let script = "exec 3<&0; (sleep 1; exec python3 child.py) <&3 &";
    let attempt = execute_once(&mut start_script("sh", script, "none"), Default::default());
    assert!(
        matches!(attempt.unwrap(), attempt @ Attempt::Completed(_) if !is_engine_error(&attempt))
    );
}

/// Linux reports the exit status of another's child from version 6.15 on.
fn has_pidfd_exit_status() -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let numbers = release.split('.').take(2).map(|text| text.parse().unwrap());
    Vec::<u32>::from_iter(numbers) >= vec![6, 15]
}

#[test]
fn end_of_the_process_that_answers_decides_whatever_its_launcher_reports() {
    let hiding_launcher = "exec python3 -c 'import subprocess, sys; subprocess.run([sys.executable, \"child.py\"], check=True)'";
    // Each script with the misbehavior that its status and stderr do not show.
    for (script, misreported) in [
        (hiding_launcher, "killed"),
        (
            "sleep 600 >/dev/null & python3 child.py; kill $!; wait $!",
            "exception",
        ),
        // This second process has the engine's stdin.
        (
            "exec 3<&0; sleep 600 <&3 & python3 child.py; kill $!; wait $!",
            "exception",
        ),
    ] {
        for misbehavior in ["killed", "exception"] {
            let mut executor = start_script("sh", script, misbehavior);
            let attempt = execute_once(&mut executor, Default::default()).unwrap();
            let is_misjudged = misbehavior == misreported && !has_pidfd_exit_status();
            let is_killed = matches!(&attempt, Attempt::Failed(failed) if failed.cause == AttemptFailureCause::Killed);
            let expects_kill = (misbehavior == "killed") != is_misjudged;
            assert_eq!(
                (is_killed, is_engine_error(&attempt)),
                (expects_kill, !expects_kill),
                "{script}: {misbehavior}: {attempt:?}"
            );
        }
    }
}

#[test]
fn memory_limit_applies_to_the_peak_of_every_process_and_to_shared_pages_once() {
    let limits = ExecutionLimits {
        memory_limit_bytes: 64 << 20,
        ..ExecutionLimits::default()
    };
    let exceeded = Some(AttemptFailureCause::MemoryLimit);
    for script in [DIRECT_COMMAND, WAITING_COMMAND] {
        for (misbehavior, expected) in [
            ("brief_peak", exceeded),
            ("brief_peak_then_exception", exceeded),
            ("brief_peak_in_subprocess", exceeded),
            ("double", exceeded),
            ("refused_allocation", exceeded),
            ("orphan", exceeded),
            ("memory_file", exceeded),
            ("small_memory_file", None),
            ("private_forks", exceeded),
            ("shared_forks", None),
            ("none", None),
        ] {
            let attempt = execute_once(&mut start_script("sh", script, misbehavior), limits);
            assert_eq!(
                find_failure_cause(attempt),
                expected,
                "{script}: {misbehavior}"
            );
        }
    }
}

#[test]
fn large_sum_during_a_request_and_too_many_threads_exceed_the_memory_limit() {
    for (misbehavior, memory_limit_bytes, expected) in [
        ("private_forks_then_sleep", 54 << 20, "bytes of memory"),
        ("many_threads", 1 << 30, "more than 4096 threads"),
    ] {
        let limits = ExecutionLimits {
            memory_limit_bytes,
            ..ExecutionLimits::default()
        };
        let attempt = execute_once(&mut start_script("sh", DIRECT_COMMAND, misbehavior), limits);
        let Ok(Attempt::Failed(attempt)) = attempt else {
            panic!("{misbehavior}: {attempt:?}");
        };
        assert_eq!(attempt.cause, AttemptFailureCause::MemoryLimit);
        assert_contains(&attempt.message, expected);
    }
}

#[test]
fn loop_behind_a_script_is_a_cpu_timeout_and_leaves_no_process() {
    let limits = ExecutionLimits {
        cpu_timeout_millis: 2_000,
        ..ExecutionLimits::default()
    };
    let marker = create_marker("timeout");
    // `timeout` starts a process group of its own.
    let script = format!("timeout 600 python3 child.py {marker}; exit $?");
    let mut executor = start_script("sh", &script, "spin");
    let cause = find_failure_cause(execute_once(&mut executor, limits));
    assert_eq!(cause, Some(AttemptFailureCause::CpuTimeout));
    wait_until(|| list_marked_processes(&marker).is_empty().then_some(()));
}

/// Calls `interrupt` with the engine's fork server during an execution that sleeps. Returns its error.
fn interrupt_execution(name: &str, interrupt: impl FnOnce(Pid)) -> ExecutorError {
    let marker = create_marker(name);
    let script = format!("python3 child.py {marker}; exit $?");
    let mut executor = start_script("sh", &script, "sleep");
    wait_until(|| list_marked_processes(&marker).is_empty().then_some(()));
    let limits = ExecutionLimits {
        handler_timeout_millis: 3_000,
        ..ExecutionLimits::default()
    };
    let error = std::thread::scope(|scope| {
        let execution = scope.spawn(|| execute_once(&mut executor, limits));
        // The fork server leads the session.
        let server_id =
            wait_until(|| getsid(Pid::from_raw(list_marked_processes(&marker).pop()?)).ok());
        std::thread::sleep(Duration::from_secs(2));
        interrupt(server_id);
        execution.join().unwrap().unwrap_err()
    });
    wait_until(|| list_marked_processes(&marker).is_empty().then_some(()));
    error
}

/// An aborted executor also kills its fork server.
#[test]
fn killed_or_stopped_fork_server_is_a_fault_of_the_host_and_leaves_no_process() {
    for (name, signal) in [("kill", Signal::KILL), ("stop", Signal::STOP)] {
        let error = interrupt_execution(name, |server| kill_process(server, signal).unwrap());
        assert_contains(&error.to_string(), "the runner stopped answering");
    }
}

/// A tracer that keeps the server in its exit stop stands in for a sleep that `SIGKILL` does not end.
#[test]
fn fork_server_that_cannot_be_killed_is_a_fault_of_the_host() {
    const TRACER_SOURCE: &str = "import ctypes, sys
PTRACE_SEIZE, PTRACE_O_TRACEEXIT = 0x4206, 0x40
print(ctypes.CDLL(None).ptrace(PTRACE_SEIZE, int(sys.argv[1]), 0, PTRACE_O_TRACEEXIT), flush=True)
sys.stdin.read()";
    let mut tracer = None;
    let error = interrupt_execution("trace", |server| {
        let mut command = Command::new("python3");
        command.args(["-c", TRACER_SOURCE, &server.as_raw_nonzero().to_string()]);
        let child = tracer.insert(
            command
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()
                .unwrap(),
        );
        let mut status = String::new();
        BufReader::new(child.stdout.as_mut().unwrap())
            .read_line(&mut status)
            .unwrap();
        assert_eq!(
            status, "0\n",
            "the test needs the permission to trace the server"
        );
        kill_process(server, Signal::STOP).unwrap();
    });
    assert_contains(&error.to_string(), "the runner stopped answering");
    tracer.unwrap().wait().unwrap();
}

#[test]
fn empty_directory_of_a_project_is_empty_in_its_build() {
    let script = "cd data/empty && test -z \"$(ls -A)\" && exec python3 ../../child.py";
    let attempt = execute_once(&mut start_script("sh", script, "none"), Default::default());
    assert_eq!(find_failure_cause(attempt), None);
}
