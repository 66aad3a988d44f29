//! Nodes that share their functions and classes behave as in separate contexts, or fall back to those.

use syncsim_core::id::Seed;
use syncsim_core::result::{ExecutionResult, HarnessErrorReason, Outcome};
use syncsim_executor::{Executor, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;
use syncsim_runner::{Attempt, ExecutionLimits};

use crate::project::{Project, assert_contains, execute_seed};
use crate::typescript::{read_log, read_scenario_log};
use crate::typescript_isolation::{SIGNALS, assert_private_signals, create_signal_scenario};

/// Crashes give a context members that start while others have state.
const CRASH_SCENARIO: &str = "client_count = 4\nedit_count = 40\nduration = '5m'\nswarm = false
    crashes = { client_crash_count = 4, backend_crash_count = 1 }";

fn start_signal(signal: &str, shares_code: bool) -> Executor {
    let mut executor = SIGNALS.start_executor(&[("signal", signal)]).unwrap();
    executor.force_shared_code(shares_code);
    executor
}

fn execute_signal(signal: &str, shares_code: bool) -> ExecutionResult {
    execute_seed(
        &mut start_signal(signal, shares_code),
        &create_signal_scenario(),
        1,
    )
}

#[track_caller]
fn assert_harness_error(outcome: &Outcome, reason: HarnessErrorReason, expected_text: &str) {
    let Outcome::HarnessError(error) = outcome else {
        panic!("expected a harness error, but got {outcome:?}");
    };
    assert_eq!(error.reason, reason, "{}", error.message);
    assert_contains(&error.message, expected_text);
}

fn assert_equal_passes(directory: &'static str, scenario: &Scenario) {
    let project = Project::new(directory, BuildTarget::Native);
    let mut executor = project.start_executor(&[]).unwrap();
    let [expected, result] = [false, true].map(|shares_code| {
        executor.force_shared_code(shares_code);
        execute_seed(&mut executor, scenario, 0)
    });
    assert_eq!(expected.outcome, Outcome::Pass, "{directory}");
    assert_eq!(result, expected, "{directory}");
}

#[test]
fn write_of_a_node_reaches_no_node_that_shares_its_code() {
    for time in ["start", "later"] {
        assert_private_signals(true, "reversible", time, 60);
    }
    assert_private_signals(true, "reachable_objects", "later", 3000);
    assert_private_signals(true, "random_writes", "later", 400);
}

#[test]
fn execution_that_cannot_stay_isolated_falls_back() {
    for (signal, cause) in [
        ("prevent_extensions", "`Sealed` has an irreversible change"),
        ("global_constant", "`globalThis` has an irreversible change"),
        ("legacy_match", "a match of an earlier handler"),
        ("stack_overflow", "the stack has been deep"),
    ] {
        let outcome = execute_signal(signal, true).outcome;
        assert_harness_error(&outcome, HarnessErrorReason::Unsupported, cause);
        let expected = execute_signal(signal, false);
        let source = PlanSource::Seed(&create_signal_scenario(), Seed(1));
        let output = start_signal(signal, false)
            .execute_with_shared_code(source, ExecutionLimits::default());
        let output = output.unwrap();
        assert!(!output.has_shared_code, "{signal}");
        assert!(matches!(output.attempt, Attempt::Completed(report) if report.result == expected));
    }
}

#[test]
fn stacks_function_texts_and_globals_are_those_of_separate_contexts() {
    let [expected, log] = [false, true].map(|shares_code| {
        read_scenario_log(
            &mut start_signal("reflection", shares_code),
            &create_signal_scenario(),
        )
    });
    assert_contains(&expected.concat(), "at Thrower.method (engine.js:");
    assert_eq!(log, expected);
}

#[test]
fn platform_behaves_as_in_separate_contexts() {
    for directory in ["hosts/javascript/probes", "hosts/javascript/probes/browser"] {
        let project = Project::new(directory, BuildTarget::Native);
        let mut executor = project.start_executor(&[]).unwrap();
        let expected = read_log(&mut executor);
        assert!(expected.len() > 60, "{expected:#?}");
        executor.force_shared_code(true);
        assert_eq!(read_log(&mut executor), expected);
    }
}

#[test]
fn real_libraries_behave_as_in_separate_contexts() {
    let scenario = Scenario::parse(CRASH_SCENARIO).unwrap();
    for directory in ["adapters/yjs", "adapters/hocuspocus"] {
        assert_equal_passes(directory, &scenario);
    }
}
