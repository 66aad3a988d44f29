//! Runners and tasks end with their owner, and an executor survives the loss of either.

use std::io::{BufRead, BufReader};
use std::ops::ControlFlow;
use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Pid, Signal, getpid, kill_process};
use syncsim_core::result::Outcome;
use syncsim_core::runner::ContainmentLevel::Full;
use syncsim_core::runner::{Attempt, AttemptFailureCause, ExecutionLimits};
use syncsim_executor::{Executor, ExecutorError};

use crate::fixture::*;

fn wait_until<T>(mut poll: impl FnMut() -> Option<T>) -> T {
    for _ in 0..12_000 {
        if let Some(value) = poll() {
            return value;
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    panic!("the condition did not hold within a minute");
}

/// Returns the state and the parent of a process, from `/proc`.
fn read_process(process: Pid) -> Option<(char, Pid)> {
    let status = std::fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    let mut fields = status.rsplit_once(") ")?.1.split(' ');
    Some((
        fields.next()?.parse().ok()?,
        Pid::from_raw(fields.next()?.parse().ok()?)?,
    ))
}

fn list_children(parent: Pid) -> Vec<Pid> {
    let names = std::fs::read_dir("/proc")
        .unwrap()
        .flatten()
        .map(|entry| entry.file_name());
    let processes = names.filter_map(|name| Pid::from_raw(name.to_str()?.parse().ok()?));
    let is_child = |&process: &Pid| read_process(process).is_some_and(|(_, id)| id == parent);
    processes.filter(is_child).collect()
}

fn wait_for_exit(process: Pid) {
    wait_until(|| {
        read_process(process)
            .is_none_or(|(state, _)| state == 'Z')
            .then_some(())
    });
}

fn wait_for_child(parent: Pid) -> Pid {
    wait_until(|| list_children(parent).pop())
}

/// Starts an executor whose executions hang, and returns it with its runner's ID.
fn start_hanging_executor() -> (Executor, Pid) {
    // The file distinguishes this runner from those of other tests in this process.
    let marker = format!("marker-{:?}", std::thread::current().id());
    let build = create_build("action=spin");
    let content = syncsim_executor::BuildContent {
        runner: std::fs::read(RUNNER_PATH).unwrap(),
        options: build.get_options().clone(),
        files: [(marker.clone(), Vec::new())].into(),
        ..Default::default()
    };
    let executor =
        Executor::start(&syncsim_executor::Build::new(content).unwrap(), Some(Full)).unwrap();
    let has_marker = |process: &Pid| {
        let executable = std::fs::read_link(format!("/proc/{process}/exe"));
        executable.is_ok_and(|path| path.with_file_name("files").join(&marker).exists())
    };
    (
        executor,
        list_children(getpid())
            .into_iter()
            .find(has_marker)
            .unwrap(),
    )
}

/// Calls `interrupt` with the ID of a running task, and returns how the execution ended.
fn interrupt_execution(
    executor: &mut Executor,
    runner: Pid,
    interrupt: impl FnOnce(Pid),
) -> Result<Attempt, ExecutorError> {
    std::thread::scope(|scope| {
        let execution = scope.spawn(|| executor.execute(get_source(1), ExecutionLimits::default()));
        let task = wait_for_child(runner);
        interrupt(task);
        wait_for_exit(task);
        execution.join().unwrap()
    })
}

#[test]
fn signals_from_outside_are_failed_attempts() {
    let (mut executor, runner) = start_hanging_executor();
    for signal in [Signal::KILL, Signal::TERM, Signal::SEGV, Signal::ABORT] {
        let attempt = interrupt_execution(&mut executor, runner, |task| {
            kill_process(task, signal).unwrap()
        });
        let Ok(Attempt::Failed(attempt)) = attempt else {
            panic!("expected a failed attempt for {signal:?}: {attempt:?}");
        };
        assert_eq!(attempt.cause, AttemptFailureCause::Killed);
    }
}

#[test]
fn killed_runner_takes_its_task_along_and_is_replaced() {
    let (mut executor, runner) = start_hanging_executor();
    let result = interrupt_execution(&mut executor, runner, |_| {
        kill_process(runner, Signal::KILL).unwrap()
    });
    assert!(matches!(result, Err(ExecutorError::Host(_))), "{result:?}");
    assert!(executor.generate_plan(&SCENARIO, syncsim::Seed(1)).is_ok());
}

#[test]
fn abort_handle_ends_the_running_execution() {
    let (mut executor, runner) = start_hanging_executor();
    let handle = executor.get_abort_handle();
    let result = interrupt_execution(&mut executor, runner, |_| handle.abort());
    assert!(matches!(result, Err(ExecutorError::Host(_))), "{result:?}");
    wait_for_exit(runner);
}

#[test]
fn killed_owner_leaves_no_process() {
    if is_subprocess() {
        let (mut executor, runner) = start_hanging_executor();
        eprintln!("{runner}");
        panic!(
            "{:?}",
            executor.execute(get_source(1), ExecutionLimits::default())
        );
    }
    let directory = tempfile::tempdir().unwrap();
    let mut owner = create_subprocess()
        .env("TMPDIR", directory.path())
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let line = BufReader::new(owner.stderr.take().unwrap())
        .lines()
        .next()
        .unwrap()
        .unwrap();
    let runner = Pid::from_raw(line.parse().unwrap()).unwrap();
    let task = wait_for_child(runner);
    owner.kill().unwrap();
    owner.wait().unwrap();
    wait_for_exit(task);
    wait_for_exit(runner);
}

#[test]
fn executor_outlives_the_thread_that_started_it() {
    let mut executor = std::thread::spawn(|| start_executor("", Full))
        .join()
        .unwrap();
    assert_eq!(
        execute_source(&mut executor, get_source(1)).outcome,
        Outcome::Pass
    );
}

#[test]
fn trace_can_end_early() {
    let mut executor = start_executor("", Full);
    let expected = execute_source(&mut executor, get_source(1));
    for _ in 0..20 {
        let mut record_count = 0;
        let attempt = executor.trace(get_source(1), ExecutionLimits::default(), &mut |_| {
            record_count += 1;
            ControlFlow::Break(())
        });
        assert_eq!((attempt, record_count), (Ok(None), 1));
        assert_eq!(execute_source(&mut executor, get_source(1)), expected);
    }
}
