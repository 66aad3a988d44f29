//! Starts the misbehaving runner and executes small plans on it.

use std::ops::ControlFlow;
use std::process::Command;
use std::sync::LazyLock;

use syncsim_core::id::Seed;
use syncsim_core::result::{ExecutionResult, HarnessError, HarnessErrorReason, Outcome, Violation};
use syncsim_core::trace::TraceEvent;
use syncsim_executor::{Build, Executor, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_runner::hang::Hang;
use syncsim_runner::{
    Attempt, AttemptFailureCause, ContainmentLevel, ExecutionLimits, FailedAttempt,
};
use syncsim_shrink::ShrinkOutcome;

const SUBPROCESS_VARIABLE: &str = "RUNNER_TEST_SUBPROCESS";
pub const RUNNER_PATH: &str = env!("CARGO_BIN_EXE_misbehaving-runner");

pub static SCENARIO: LazyLock<Scenario> =
    LazyLock::new(|| Scenario::parse(include_str!("../../../../scenarios/small.toml")).unwrap());

pub fn get_source(seed: u64) -> PlanSource<'static> {
    PlanSource::Seed(&SCENARIO, Seed(seed))
}

/// `options` is a list of `KEY=VALUE`, separated by spaces.
pub fn apply_options(build: &Build, options: &str) -> Build {
    let pairs = options
        .split_whitespace()
        .map(|option| option.split_once('=').unwrap());
    let options = pairs
        .map(|(key, value)| (key.into(), value.into()))
        .collect();
    build.replace_options(&options).unwrap()
}

pub fn create_build(options: &str) -> Build {
    static BUILD: LazyLock<Build> = LazyLock::new(|| Build::open(RUNNER_PATH.as_ref()).unwrap());
    apply_options(&BUILD, options)
}

pub fn start_executor(options: &str, level: ContainmentLevel) -> Executor {
    Executor::start(&create_build(options), Some(level)).unwrap()
}

#[track_caller]
pub fn get_result(attempt: Attempt) -> ExecutionResult {
    match attempt {
        Attempt::Completed(report) => report.result,
        Attempt::Failed(attempt) => panic!("expected a result: {attempt:?}"),
    }
}

#[track_caller]
pub fn execute_source(executor: &mut Executor, source: PlanSource<'_>) -> ExecutionResult {
    get_result(
        executor
            .execute(source, ExecutionLimits::default())
            .unwrap(),
    )
}

/// Returns the result of a traced execution, and the engine's log.
pub fn trace_source(
    executor: &mut Executor,
    source: PlanSource<'_>,
) -> (ExecutionResult, Vec<String>) {
    let mut log = Vec::new();
    let attempt = executor.trace(source, ExecutionLimits::default(), &mut |record| {
        if let TraceEvent::Log { message } = record.event {
            log.push(message.into_owned());
        }
        ControlFlow::Continue(())
    });
    (get_result(attempt.unwrap().unwrap()), log)
}

/// Checks that a seed, its plan and its trace give one result, and returns it.
#[track_caller]
pub fn execute_every_way(executor: &mut Executor, seed: u64) -> ExecutionResult {
    let result = execute_source(executor, get_source(seed));
    let plan = executor.generate_plan(&SCENARIO, Seed(seed)).unwrap();
    assert_eq!(execute_source(executor, PlanSource::Plan(&plan)), result);
    assert_eq!(trace_source(executor, get_source(seed)).0, result);
    result
}

/// Checks that the panics of one or two destructors in each crash of a client change no result.
pub fn assert_destructor_panics_pass(start_executor: impl Fn(&str) -> Executor) {
    let expected = execute_every_way(&mut start_executor(""), 1);
    assert_eq!(expected.outcome, Outcome::Pass);
    for count in [1, 2] {
        let mut executor = start_executor(&format!("panicking_destructor_count={count}"));
        assert_eq!(execute_every_way(&mut executor, 1), expected, "{count}");
    }
}

#[track_caller]
pub fn get_violation(result: ExecutionResult) -> Violation {
    match result.outcome {
        Outcome::Fail(violation) => *violation,
        outcome => panic!("expected a failure: {outcome:?}"),
    }
}

#[track_caller]
pub fn get_harness_error(result: ExecutionResult) -> HarnessError {
    match result.outcome {
        Outcome::HarnessError(error) => error,
        outcome => panic!("expected a harness error: {outcome:?}"),
    }
}

/// Returns `actions.rs:LINE` for the first line of that file that contains `code`.
pub fn find_action_line(code: &str) -> String {
    format!(
        "actions.rs:{}",
        find_line(include_str!("../../src/actions.rs"), code)
    )
}

pub fn find_line(source: &str, code: &str) -> usize {
    source.lines().position(|line| line.contains(code)).unwrap() + 1
}

/// Returns a command that runs the current test in a new process, where `is_subprocess` is true.
pub fn create_subprocess() -> Command {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args([
        std::thread::current().name().unwrap(),
        "--exact",
        "--nocapture",
    ]);
    command.env(SUBPROCESS_VARIABLE, "1");
    command
}

pub fn is_subprocess() -> bool {
    std::env::var_os(SUBPROCESS_VARIABLE).is_some()
}

pub fn create_hang_limits() -> ExecutionLimits {
    ExecutionLimits {
        handler_timeout_millis: 400,
        ..ExecutionLimits::default()
    }
}

/// Executes a seed that must exceed the handler timeout.
#[track_caller]
pub fn execute_hang(executor: &mut Executor, seed: u64) -> (String, Hang) {
    match executor.execute(get_source(seed), create_hang_limits()) {
        Ok(Attempt::Failed(FailedAttempt {
            cause: AttemptFailureCause::HandlerTimeout,
            message,
            hang: Some(hang),
            ..
        })) => (message, *hang),
        attempt => panic!("expected a handler timeout: {attempt:?}"),
    }
}

/// Checks that the action `spin` is located at its loop, and shrunk to a plan that still hangs.
#[track_caller]
pub fn assert_spin_is_located_and_shrunk(executor: &mut Executor) {
    let (message, hang) = execute_hang(executor, 1);
    let line = find_line(include_str!("../../src/actions.rs"), "\"spin\" => loop");
    let describe_line = |line| format!("actions.rs:{line} in the start handler of client 1");
    assert!(
        (line..line + 3).any(|line| message.contains(&describe_line(line))),
        "{message}"
    );
    let outcome = syncsim_task::shrink_hang(executor, get_source(1), create_hang_limits());
    let Ok(Ok(ShrinkOutcome::Shrunk(shrunk))) = outcome else {
        panic!("expected a shrunk hang: {outcome:?}");
    };
    assert_eq!(shrunk.violation.kind, "hang");
    assert!(shrunk.plan.steps.len() <= 1, "{:?}", shrunk.plan);
    let attempt = executor.execute(PlanSource::Plan(&shrunk.plan), create_hang_limits());
    let location = attempt.unwrap().get_hang().map(Hang::get_location);
    assert_eq!(location, Some(hang.get_location()));
}

/// Checks the result of the action `crash_in_simulator`.
#[track_caller]
pub fn assert_simulator_is_blamed(executor: &mut Executor) {
    let error = get_harness_error(execute_every_way(executor, 1));
    assert_eq!(error.reason, HarnessErrorReason::InternalError, "{error:?}");
    assert!(error.message.contains("crash_in_simulator"), "{error:?}");
}
