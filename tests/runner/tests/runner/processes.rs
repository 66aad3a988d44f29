//! Runners and tasks end with their owner, and an executor survives the loss of either.

use std::io::{BufRead, BufReader};
use std::ops::ControlFlow;
use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use syncsim_core::result::Outcome;
use syncsim_executor::{Executor, ExecutorError};
use syncsim_runner::ContainmentLevel::{Full, Reduced};
use syncsim_runner::{Attempt, AttemptFailureCause, ExecutionLimits};

use crate::fixture::*;
use crate::process_tree::*;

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
    let (mut executor, runner) = start_identified_executor("action=spin");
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
    let (mut executor, runner) = start_identified_executor("action=spin");
    let result = interrupt_execution(&mut executor, runner, |_| {
        kill_process(runner, Signal::KILL).unwrap()
    });
    assert!(matches!(result, Err(ExecutorError::Host(_))), "{result:?}");
    assert!(executor.generate_plan(&SCENARIO, syncsim::Seed(1)).is_ok());
}

#[test]
fn abort_handle_ends_the_running_execution() {
    let (mut executor, runner) = start_identified_executor("action=spin");
    let handle = executor.get_abort_handle();
    let result = interrupt_execution(&mut executor, runner, |_| handle.abort());
    assert!(matches!(result, Err(ExecutorError::Host(_))), "{result:?}");
    wait_for_exit(runner);
}

#[test]
fn killed_owner_leaves_no_process() {
    if is_subprocess() {
        let (mut executor, runner) = start_identified_executor("action=spin");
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

/// Checks that the execution that `execute` starts with a short handler timeout stalls.
#[track_caller]
fn assert_stall(execute: impl FnOnce(ExecutionLimits) -> Result<Attempt, ExecutorError>) {
    let attempt = execute(ExecutionLimits {
        handler_timeout_millis: 1_500,
        ..ExecutionLimits::default()
    });
    let Ok(Attempt::Failed(attempt)) = attempt else {
        panic!("expected a failed attempt: {attempt:?}");
    };
    assert_eq!(attempt.cause, AttemptFailureCause::Killed, "{attempt:?}");
    assert!(attempt.message.contains("stalled"), "{attempt:?}");
}

#[test]
fn stopped_task_is_not_a_hang() {
    let mut executor = start_executor("action=stop_self", Reduced);
    assert_stall(|limits| executor.execute(get_source(1), limits));
}

/// At the level `Full`, any signal that a task raises ends it, so the test sends the signal.
#[test]
fn task_that_is_stopped_in_a_handler_is_not_a_hang() {
    let (mut executor, runner) = start_identified_executor("action=spin");
    assert_stall(|limits| {
        std::thread::scope(|scope| {
            let execution = scope.spawn(|| executor.execute(get_source(1), limits));
            let task = wait_for_child(runner);
            // Only the loop of the handler takes this long.
            wait_for_cpu_time(task, Duration::from_millis(200));
            kill_process(task, Signal::STOP).unwrap();
            execution.join().unwrap()
        })
    });
}
