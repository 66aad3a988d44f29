//! Nothing of an earlier execution, of another node, of the host or of the parser reaches the result of an execution.

use syncsim_core::result::{HarnessErrorReason, Oracle, Outcome};
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;

use crate::project::{Project, assert_contains, execute_seed};
use crate::typescript::{SDK_TEST, execute_misuse, read_scenario_log};

/// A runner that reused a process after its first executions would do so in the later ones of these.
const EXECUTION_COUNT: usize = 8;

/// Each `misuse` takes effect after a day, which a short plan for a warm-up would not reach.
fn assert_repeatable_pass(misuse: &str) {
    let scenario = &Scenario::parse("client_count = 2\nedit_count = 3\nduration = '3d'").unwrap();
    let mut executor = SDK_TEST.start_executor(&[("misuse", misuse)]).unwrap();
    let expected = execute_seed(&mut executor, scenario, 0);
    assert_eq!(expected.outcome, Outcome::Pass);
    for _ in 1..EXECUTION_COUNT {
        assert_eq!(execute_seed(&mut executor, scenario, 0), expected);
    }
}

#[test]
fn change_of_a_class_of_node_reaches_no_later_execution() {
    assert_repeatable_pass("shared_state");
}

#[test]
fn stack_overflows_at_the_same_depth_in_every_execution() {
    assert_repeatable_pass("stack_overflow");
}

#[test]
fn adjacent_floats_do_not_converge() {
    let Outcome::Fail(violation) = execute_misuse("adjacent_floats") else {
        panic!("expected a violation");
    };
    assert_eq!(violation.oracle, Oracle::Convergence);
}

#[test]
fn deep_state_passes_up_to_the_limit() {
    assert_eq!(execute_misuse("deep_state"), Outcome::Pass);
    let Outcome::HarnessError(error) = execute_misuse("too_deep_state") else {
        panic!("expected a harness error");
    };
    assert_eq!(error.reason, HarnessErrorReason::Unsupported);
    assert_contains(&error.message, "more than 1000 nested");
}

pub static SIGNALS: Project = Project::new("hosts/javascript/test/isolation", BuildTarget::Native);

const SIGNAL_CLIENT_COUNT: usize = 3;

pub fn create_signal_scenario() -> Scenario {
    let text = format!("client_count = {SIGNAL_CLIENT_COUNT}\nedit_count = 1\nduration = '1m'");
    Scenario::parse(&text).unwrap()
}

/// Asserts that each client has checked at least `min_count` signals, and has neither seen another's nor
/// lost its own. It writes them at its start, or `later`, when all clients are running.
pub fn assert_private_signals(shares_code: bool, signal: &str, time: &str, min_count: usize) {
    let options = [("signal", signal), ("time", time)];
    let mut executor = SIGNALS.start_executor(&options).unwrap();
    executor.force_shared_code(shares_code);
    let log = read_scenario_log(&mut executor, &create_signal_scenario());
    let is_complete = |line: &String| {
        let count = line.strip_prefix("checked ");
        count.is_some_and(|count| count.parse::<usize>().unwrap() >= min_count)
    };
    assert!(
        log.len() >= SIGNAL_CLIENT_COUNT && log.iter().all(is_complete),
        "{signal} at {time}: {log:#?}"
    );
}

#[test]
fn write_of_a_node_reaches_no_other_node() {
    for time in ["start", "later"] {
        assert_private_signals(false, "reversible", time, 60);
    }
    for signal in ["prevent_extensions", "global_constant", "legacy_match"] {
        assert_private_signals(false, signal, "later", 1);
    }
    assert_private_signals(false, "first_use", "later", 4);
    assert_private_signals(false, "reachable_objects", "later", 3000);
    assert_private_signals(false, "random_writes", "later", 400);
}

#[test]
fn async_stores_and_ids_reach_no_other_node() {
    for time in ["start", "later"] {
        assert_private_signals(false, "async_hooks", time, 4);
    }
}

#[test]
fn freezing_a_class_of_node_is_unsupported() {
    let options = [("signal", "host_freeze")];
    let mut executor = SIGNALS.start_executor(&options).unwrap();
    let outcome = execute_seed(&mut executor, &create_signal_scenario(), 0).outcome;
    let Outcome::HarnessError(error) = outcome else {
        panic!("expected a harness error, but got {outcome:?}");
    };
    assert_eq!(error.reason, HarnessErrorReason::Unsupported);
    assert_contains(&error.message, "irreversible change of `URL.prototype`");
}
