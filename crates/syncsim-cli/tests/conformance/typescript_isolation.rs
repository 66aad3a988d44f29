//! Nothing of an earlier execution, of the host or of the parser reaches the result of an execution.

use syncsim_core::result::{HarnessErrorReason, Oracle, Outcome};
use syncsim_generator::scenario::Scenario;

use crate::project::{assert_contains, execute_seed};
use crate::typescript::{SDK_TEST, execute_misuse};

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
