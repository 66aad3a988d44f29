//! A child process that breaks the stdio protocol gets a clear result, and never a pass.

use syncsim_core::id::Seed;
use syncsim_core::result::{HarnessErrorReason, Oracle, Outcome};
use syncsim_executor::{ExecutorError, PlanSource};
use syncsim_project::{BuildTarget, build_project};
use syncsim_runner::{Attempt, AttemptFailureCause, ExecutionLimits, FailedAttempt};

use crate::project::{
    Project, assert_contains, create_minimal_scenario, execute_seed, find_failure, start_executor,
};

static CHILD: Project = Project::new("tests/conformance/misbehaving", BuildTarget::Native);

fn expect_failed_attempt(misbehavior: &str, limits: ExecutionLimits) -> FailedAttempt {
    let mut executor = CHILD
        .start_executor(&[("misbehavior", misbehavior)])
        .unwrap();
    let source = PlanSource::Seed(&create_minimal_scenario(), Seed(0));
    let Ok(Attempt::Failed(attempt)) = executor.execute(source, limits) else {
        panic!("{misbehavior} was not a failed attempt");
    };
    assert_contains(&attempt.message, "client");
    attempt
}

#[test]
fn exit_or_garbage_is_a_repeatable_engine_error() {
    let scenario = create_minimal_scenario();
    for (misbehavior, expected_kind, expected_text) in [
        ("exit_success", "exited with status 0", ""),
        ("exception", "exited with status 1", "the reason on stderr"),
        ("segfault", "died of signal 11", ""),
        ("endless_line", "wrote a line of more than", ""),
        ("log_text", "protocol violation", "`applying an edit`"),
        ("log_json", "protocol violation", "unknown field `level`"),
        ("binary", "protocol violation", "write logs to stderr"),
        ("respond_twice", "protocol violation", "expected id"),
        (
            "unknown_effect",
            "protocol violation",
            "unknown variant `teleport`",
        ),
        (
            "even_connection",
            "protocol violation",
            "odd connection number",
        ),
        ("partial_result", "protocol violation", "`is_partial`"),
        ("invalid_result", "protocol violation", "): `\"no list\"`"),
    ] {
        let mut executor = CHILD
            .start_executor(&[("misbehavior", misbehavior)])
            .unwrap();
        let (_, violation) = find_failure(&mut executor, &scenario, 1);
        assert_eq!(violation.oracle, Oracle::EngineError, "{misbehavior}");
        assert_contains(&violation.kind, expected_kind);
        assert_contains(
            &(violation.message + &violation.details.concat()),
            expected_text,
        );
        let [first, second] = [(); 2].map(|()| execute_seed(&mut executor, &scenario, 0));
        assert_eq!(first.trace_hash, second.trace_hash, "{misbehavior}");
    }
}

#[test]
fn check_that_crashes_is_a_harness_error() {
    let mut executor = CHILD
        .start_executor(&[("misbehavior", "broken_check")])
        .unwrap();
    let outcome = execute_seed(&mut executor, &create_minimal_scenario(), 0).outcome;
    let Outcome::HarnessError(error) = outcome else {
        panic!("expected a harness error: {outcome:?}");
    };
    assert_eq!(error.reason, HarnessErrorReason::InternalError);
    assert_contains(&error.message, "a defect of the check");
}

#[test]
fn unsupported_call_is_a_harness_error_with_its_name() {
    let mut executor = CHILD
        .start_executor(&[("misbehavior", "unsupported")])
        .unwrap();
    let outcome = execute_seed(&mut executor, &create_minimal_scenario(), 0).outcome;
    let Outcome::HarnessError(error) = outcome else {
        panic!("expected a harness error: {outcome:?}");
    };
    assert_eq!(error.reason, HarnessErrorReason::Unsupported);
    assert_contains(&error.message, "`os.mkdir` at child.py:1");
}

#[test]
fn external_kill_is_a_failed_attempt() {
    let attempt = expect_failed_attempt("killed", ExecutionLimits::default());
    assert_contains(&attempt.message, "died of signal 9");
}

#[test]
fn endless_loop_is_a_cpu_timeout() {
    let limits = ExecutionLimits {
        cpu_timeout_millis: 2_000,
        ..ExecutionLimits::default()
    };
    assert_eq!(
        expect_failed_attempt("spin", limits).cause,
        AttemptFailureCause::CpuTimeout
    );
}

#[test]
fn hung_child_is_located_at_its_source_line() {
    let limits = ExecutionLimits {
        handler_timeout_millis: 300,
        ..ExecutionLimits::default()
    };
    for (misbehavior, is_sleeping) in [
        ("spin", false),
        ("sleep", true),
        ("sleep_in_loop", true),
        ("close_stdout", true),
    ] {
        let attempt = expect_failed_attempt(misbehavior, limits);
        let hang = attempt.hang.expect(&attempt.message);
        assert_eq!(hang.get_location(), "misbehave in child.py");
        assert!(hang.limit.is_wall_time() || !is_sleeping);
        let source = include_str!("../../../../tests/conformance/misbehaving/child.py");
        let case = format!("case \"{misbehavior}\"");
        let index = source
            .lines()
            .position(|line| line.contains(&case))
            .unwrap();
        let has_line = |line| {
            attempt
                .message
                .contains(&format!("at child.py:{line} in the edit"))
        };
        assert!((index + 2..index + 4).any(has_line), "{}", attempt.message);
    }
}

#[test]
fn memory_limit_applies_to_the_child() {
    let limits = ExecutionLimits {
        memory_limit_bytes: 256 << 20,
        ..ExecutionLimits::default()
    };
    let attempt = expect_failed_attempt("allocate", limits);
    assert_eq!(attempt.cause, AttemptFailureCause::MemoryLimit);
    assert_contains(&attempt.message, "bytes of memory");
}

#[test]
fn response_that_does_not_fit_in_the_memory_limit_is_no_engine_error() {
    let limits = ExecutionLimits {
        memory_limit_bytes: 1_100 << 20,
        ..ExecutionLimits::default()
    };
    let attempt = expect_failed_attempt("endless_response", limits);
    assert_eq!(attempt.cause, AttemptFailureCause::MemoryLimit);
    assert_contains(&attempt.message, "more than 288358400 bytes");
}

#[test]
fn other_protocol_version_is_refused() {
    let Err(ExecutorError::InvalidInput(message)) =
        CHILD.start_executor(&[("misbehavior", "future_version")])
    else {
        panic!("version 2 was not refused as invalid input");
    };
    assert_contains(&message, "version 2");
}

#[test]
fn host_that_cannot_run_the_command_is_incompatible() {
    let directory = tempfile::tempdir().unwrap();
    for (command, expected) in [
        ("['no-such-interpreter']", "no-such-interpreter"),
        (
            "['sh', '-c', 'echo needs version 9 >&2; exit 78']",
            "needs version 9",
        ),
    ] {
        let manifest = format!("version = 1\ncommand = {command}");
        std::fs::write(directory.path().join("syncsim.toml"), manifest).unwrap();
        let build =
            build_project(directory.path(), BuildTarget::Native, &Default::default()).unwrap();
        let Err(ExecutorError::IncompatibleHost(message)) = start_executor(&build, &[]) else {
            panic!("{command} was not refused as incompatible");
        };
        assert_contains(&message, expected);
    }
}
