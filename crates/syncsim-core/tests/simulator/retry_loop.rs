//! Clients that retry error responses with and without a backoff.

use std::cell::Cell;
use std::time::Duration;

use syncsim_core::engine::{ErrorStatus, Event};
use syncsim_core::id::NodeId;
use syncsim_core::plan::action::FailRequests;
use syncsim_core::result::Outcome;

use crate::plans::*;
use crate::scripted_engine::*;

/// Requests fail for `fault_seconds`. The author reconnects after `delay`, but makes
/// `immediate_retry_count` retries without a timer before each such wait.
fn execute_retries(
    is_handled: bool,
    fault_seconds: u64,
    delay: Duration,
    immediate_retry_count: u64,
) -> Outcome {
    let fault = FailRequests {
        client: AUTHOR,
        status: ErrorStatus::ServiceUnavailable,
        is_handled,
        duration: to_duration(fault_seconds * 1_000),
    };
    let mut plan = create_plan([(500, fault.into()), (1_000, create_edit(AUTHOR))]);
    plan.barrier = to_duration(700_000).into();
    let retry_count = Cell::new(0);
    let result = execute_unobserved(&plan, move |state, context, call| match call {
        Call::Event(Event::ConnectionClosed { connection, .. })
            if context.get_node_id() == AUTHOR_NODE =>
        {
            state.connections.remove(&connection);
            if retry_count.replace(retry_count.get() + 1) < immediate_retry_count {
                context.connect(NodeId::Backend);
            } else {
                retry_count.set(0);
                context.set_timer("reconnect", 0, delay);
            }
        }
        call => run_correct_engine(state, context, call),
    });
    result.outcome
}

#[test]
fn retries_without_a_backoff_fail() {
    for is_handled in [false, true] {
        for (delay_millis, immediate_retry_count) in [(0, u64::MAX), (0, 0), (20, 0)] {
            let delay = Duration::from_millis(delay_millis);
            let outcome = execute_retries(is_handled, 180, delay, immediate_retry_count);
            let Outcome::Fail(violation) = outcome else {
                panic!("retries after {delay:?} gave {outcome:?}");
            };
            assert_eq!(violation.kind, "reconnect_loop");
            assert!(violation.message.contains("error responses"));
        }
    }
}

#[test]
fn backoff_passes_also_after_several_immediate_retries() {
    for is_handled in [false, true] {
        for (delay_millis, immediate_retry_count) in [(100, 0), (5_000, 1), (5_000, 10)] {
            let delay = Duration::from_millis(delay_millis);
            let outcome = execute_retries(is_handled, 600, delay, immediate_retry_count);
            assert_eq!(outcome, Outcome::Pass, "{delay:?}");
        }
    }
}

#[test]
fn immediate_retries_pass_during_a_short_fault() {
    assert_eq!(
        execute_retries(false, 100, Duration::ZERO, 0),
        Outcome::Pass
    );
}
