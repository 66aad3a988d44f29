//! Nodes that share their functions and classes behave as in separate contexts, or fall back to those.

use syncsim_core::result::{ExecutionResult, HarnessErrorReason, Outcome};
use syncsim_executor::{CodeSharing, Executor};
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;

use crate::project::{Project, assert_contains, create_minimal_scenario, execute_seed};
use crate::typescript::{read_log, read_scenario_log};
use crate::typescript_isolation::{SIGNALS, assert_private_signals, create_signal_scenario};

/// Crashes give a context members that start while others have state.
const CRASH_SCENARIO: &str = "client_count = 4\nedit_count = 40\nduration = '5m'\nswarm = false
    crashes = { client_crash_count = 4, backend_crash_count = 1 }";

fn start_signal(signal: &str, code_sharing: CodeSharing) -> Executor {
    let mut executor = SIGNALS.start_executor(&[("signal", signal)]).unwrap();
    executor.set_code_sharing(code_sharing);
    executor
}

fn execute_signal(signal: &str, code_sharing: CodeSharing) -> ExecutionResult {
    execute_seed(
        &mut start_signal(signal, code_sharing),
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
    let [expected, result] = [CodeSharing::Never, CodeSharing::Unchecked].map(|code_sharing| {
        executor.set_code_sharing(code_sharing);
        execute_seed(&mut executor, scenario, 0)
    });
    assert_eq!(expected.outcome, Outcome::Pass, "{directory}");
    assert_eq!(result, expected, "{directory}");
}

#[test]
fn write_of_a_node_reaches_no_node_that_shares_its_code() {
    for time in ["start", "later"] {
        assert_private_signals(CodeSharing::Unchecked, "reversible", time, 60);
    }
    assert_private_signals(CodeSharing::Unchecked, "reachable_objects", "later", 3000);
    assert_private_signals(CodeSharing::Unchecked, "random_writes", "later", 400);
}

#[test]
fn execution_that_cannot_stay_isolated_falls_back() {
    for (signal, cause) in [
        ("prevent_extensions", "`Sealed` has an irreversible change"),
        ("global_constant", "`globalThis` has an irreversible change"),
        ("legacy_match", "a match of an earlier handler"),
        ("stack_overflow", "the stack has been deep"),
    ] {
        let outcome = execute_signal(signal, CodeSharing::Unchecked).outcome;
        assert_harness_error(&outcome, HarnessErrorReason::Unsupported, cause);
        let expected = execute_signal(signal, CodeSharing::Never);
        assert_eq!(execute_signal(signal, CodeSharing::Always), expected);
    }
}

#[test]
fn stacks_function_texts_and_globals_are_those_of_separate_contexts() {
    let [expected, log] = [CodeSharing::Never, CodeSharing::Unchecked].map(|code_sharing| {
        read_scenario_log(
            &mut start_signal("reflection", code_sharing),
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
        executor.set_code_sharing(CodeSharing::Unchecked);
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

#[test]
fn only_large_plans_share_code_and_a_sample_of_their_passes_is_repeated() {
    let project = Project::new("adapters/yjs", BuildTarget::Native);
    let mut executor = project.start_executor(&[]).unwrap();
    executor.set_code_sharing(CodeSharing::ByPlan);
    let large = Scenario::parse("client_count = 4\nedit_count = 1000\nduration = '1m'").unwrap();
    let small = create_minimal_scenario();
    for (scenario, seed, expected) in [
        (&small, 1, (0, 0)),
        (&large, 1, (1, 0)),
        (&large, 32, (2, 1)),
    ] {
        assert_eq!(
            execute_seed(&mut executor, scenario, seed).outcome,
            Outcome::Pass
        );
        let counts = executor.get_sharing_counts();
        assert_eq!((counts.execution_count, counts.repetition_count), expected);
    }
}

#[test]
fn difference_between_both_executions_is_nondeterminism() {
    let outcome = execute_signal("visible_sharing", CodeSharing::Always).outcome;
    assert_harness_error(
        &outcome,
        HarnessErrorReason::Nondeterminism,
        "with shared code",
    );
}
