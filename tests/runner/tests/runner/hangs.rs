//! A handler that does not return is a failed attempt with its source line, and can be shrunk.

use syncsim_core::result::Outcome;
use syncsim_runner::ContainmentLevel::{Full, Off, Reduced};
use syncsim_runner::ExecutionLimits;
use syncsim_runner::retry::repeat_attempts;
use syncsim_runner::watchdog::HandlerLimit;
use syncsim_shrink::{ShrinkDepth, ShrinkOutcome};
use syncsim_task::{shrink_hang, shrink_plan};

use crate::fixture::*;

#[test]
fn busy_loop_is_located_and_shrunk() {
    for level in [Full, Reduced, Off] {
        assert_spin_is_located_and_shrunk(&mut start_executor("action=spin", level));
    }
}

#[test]
fn loop_is_located_rather_than_the_functions_that_it_calls() {
    let mut executor = start_executor("action=spin_with_calls", Full);
    let (message, hang) = execute_hang(&mut executor, 1);
    let functions = Vec::from_iter(hang.stack.iter().map(|frame| &frame.function));
    let loop_index = functions
        .iter()
        .position(|function| function.ends_with("spin_with_calls"));
    assert!(loop_index.is_some(), "{message}");
    assert!(hang.is_same_loop(&execute_hang(&mut executor, 2).1));
}

#[test]
fn blocked_handler_exceeds_the_wall_time_even_if_sampling_wakes_it() {
    let (message, hang) = execute_hang(&mut start_executor("action=block", Reduced), 1);
    assert_eq!(hang.limit, HandlerLimit::WallTime(2_400));
    let expected = format!("{} in the start handler", find_action_line("libc::pause"));
    assert!(message.contains(&expected), "{message}");
}

#[test]
fn hang_in_the_model_is_not_blamed_on_a_handler() {
    let (message, _) = execute_hang(&mut start_executor("model_action=spin", Full), 1);
    assert!(
        message.starts_with("the simulator or the model"),
        "{message}"
    );
    assert!(message.contains("actions.rs:"), "{message}");
}

#[test]
fn slow_handler_passes_in_an_attempt_with_a_longer_timeout() {
    let mut executor = start_executor("action=compute", Full);
    let mut timeouts = Vec::new();
    let attempt = repeat_attempts(ExecutionLimits::default(), |mut limits| {
        timeouts.push(limits.handler_timeout_millis);
        if timeouts.len() == 1 {
            // The first attempt is on a machine that is this much slower.
            limits.handler_timeout_millis /= 10_000;
        }
        executor.execute(get_source(1), limits)
    });
    assert_eq!(get_result(attempt.unwrap()).outcome, Outcome::Pass);
    assert_eq!(timeouts, [10_000, 20_000]);
}

#[test]
fn hang_is_never_shrunk_as_a_failure_nor_a_pass_as_a_hang() {
    let limits = create_hang_limits();
    let queue = start_executor("action=spin", Full).into();
    let outcome = shrink_plan(&queue, get_source(1), limits, ShrinkDepth::Fine);
    assert!(matches!(outcome, Ok(Err(_))), "{outcome:?}");
    let outcome = shrink_hang(&mut start_executor("", Full), get_source(1), limits);
    assert!(matches!(outcome, Ok(Err(_))), "{outcome:?}");
}

#[test]
fn hang_on_stored_data_is_shrunk_to_the_edit_that_stores_it() {
    let limits = create_hang_limits();
    let mut executor = start_executor("action=spin_with_calls needs_stored_data=1", Full);
    let is_hang = |&source: &_| {
        executor
            .execute(source, limits)
            .unwrap()
            .get_hang()
            .is_some()
    };
    let source = (0..100).map(get_source).find(is_hang).unwrap();
    let Ok(Ok(ShrinkOutcome::Shrunk(shrunk))) = shrink_hang(&mut executor, source, limits) else {
        panic!("the hang was not shrunk");
    };
    // The `recovery` oracle restarts the client, so the plan needs no crash.
    assert!(
        matches!(&shrunk.plan.steps[..], [step] if step.action.get_edit().is_some()),
        "{:?}",
        shrunk.plan
    );
}
