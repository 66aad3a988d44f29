//! Timers above the idle budget that are polls or gossip, and those that only resemble them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use syncsim_core::engine::{Context, Event};
use syncsim_core::id::{NodeId, Seed};

use syncsim_core::trace::TraceEvent;

use crate::idle::{ENDLESS_ACTIVITY, create_busy_plan, has_phase, send_pings, write_value};
use crate::plans::*;
use crate::scripted_engine::*;

/// When a client's tick sends a ping.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Condition {
    Always,
    HasItems,
    /// Its process has made an edit.
    HasEdited,
}

#[derive(Clone, Copy, Debug)]
struct Poll {
    period_millis: u64,
    condition: Condition,
    is_restarted_by_edit: bool,
    is_writing: bool,
    /// The response sets the next timer, instead of the tick.
    waits_for_response: bool,
}

const PLAIN_POLL: Poll = Poll {
    period_millis: 250,
    condition: Condition::Always,
    is_restarted_by_edit: false,
    is_writing: false,
    waits_for_response: false,
};

fn create_script(poll: Poll) -> impl Fn(&mut State, &mut Context<'_>, Call<'_>) {
    let timers = RefCell::new(BTreeMap::new());
    let authors = RefCell::new(BTreeSet::new());
    move |state, context, call| {
        let node = context.get_node_id();
        let restarts_timer = match call {
            Call::Event(Event::Message {
                connection,
                payload: b"ping",
                ..
            }) => {
                if node == NodeId::Backend {
                    return context.send(connection, b"ping");
                }
                if poll.is_writing {
                    write_value(state, context);
                }
                poll.waits_for_response
            }
            Call::Event(Event::Timer { name: "tick", .. }) => {
                let is_due = match poll.condition {
                    Condition::Always => true,
                    Condition::HasItems => !state.items.is_empty(),
                    Condition::HasEdited => authors.borrow().contains(&node),
                };
                if is_due {
                    send_pings(state, context);
                }
                !(is_due && poll.waits_for_response)
            }
            _ => {
                run_correct_engine(state, context, call);
                match call {
                    Call::Start => _ = authors.borrow_mut().remove(&node),
                    Call::Edit(_) => _ = authors.borrow_mut().insert(node),
                    _ => {}
                }
                matches!(call, Call::Event(Event::ConnectionOpened { .. }))
                    || (matches!(call, Call::Edit(_)) && poll.is_restarted_by_edit)
            }
        };
        if restarts_timer && node != NodeId::Backend {
            let mut timers = timers.borrow_mut();
            if let Some(timer) = timers.remove(&node) {
                context.cancel_timer(timer);
            }
            let delay = Duration::from_millis(poll.period_millis);
            timers.insert(node, context.set_timer("tick", 0, delay));
        }
    }
}

fn list_polls(condition: Condition) -> impl Iterator<Item = Poll> {
    (0..16).map(move |bits: u8| Poll {
        period_millis: if bits & 1 == 0 { 100 } else { 500 },
        condition,
        is_restarted_by_edit: bits & 2 != 0,
        is_writing: bits & 4 != 0,
        waits_for_response: bits & 8 != 0,
    })
}

#[test]
fn fast_poll_passes_although_an_edit_restarts_it_or_it_writes() {
    for poll in list_polls(Condition::Always) {
        let execution = execute_unrecorded(&create_one_edit_plan(), create_script(poll));
        assert_eq!(execution.describe_outcome(), "pass", "{poll:?}");
    }
}

#[test]
fn fast_gossip_of_a_state_that_is_not_empty_passes() {
    for poll in list_polls(Condition::HasItems) {
        let execution = execute_unrecorded(&create_one_edit_plan(), create_script(poll));
        assert_eq!(execution.describe_outcome(), "pass", "{poll:?}");
    }
}

#[test]
fn resend_that_begins_with_an_edit_fails_on_any_timer() {
    for poll in list_polls(Condition::HasEdited) {
        let execution = execute_unrecorded(&create_one_edit_plan(), create_script(poll));
        assert_eq!(execution.describe_outcome(), ENDLESS_ACTIVITY, "{poll:?}");
    }
}

#[test]
fn no_probe_interrupts_the_plan_of_a_poll_or_a_resend() {
    let mut plan = create_busy_plan(create_edit(READER));
    plan.barrier = plan.steps.last().unwrap().at;
    for (condition, expected) in [
        (Condition::Always, "pass"),
        (Condition::HasEdited, ENDLESS_ACTIVITY),
    ] {
        let poll = Poll {
            period_millis: 500,
            condition,
            is_restarted_by_edit: true,
            is_writing: true,
            ..PLAIN_POLL
        };
        let execution = execute_script(&plan, create_script(poll));
        assert_eq!(execution.describe_outcome(), expected);
        assert!(!has_phase(&execution, "idle_probe"));
        let is_fault =
            |event: &TraceEvent<'_>| matches!(event, TraceEvent::Crashed | TraceEvent::Suspended);
        let edit_times = execution.list_times(AUTHOR_NODE, |event| {
            matches!(event, TraceEvent::Edit { .. })
        });
        assert_eq!(edit_times.len(), 40);
        assert!(execution.list_times(AUTHOR_NODE, is_fault).first() > edit_times.last());
    }
}

#[test]
fn long_plan_runs_without_faults_after_a_control_run_finds_that_a_loop_is_a_poll() {
    let mut plan = create_busy_plan(create_edit(READER));
    plan.barrier = plan.steps.last().unwrap().at;
    for (condition, expected) in [
        (Condition::Always, "pass"),
        (Condition::HasEdited, ENDLESS_ACTIVITY),
    ] {
        let poll = Poll {
            period_millis: 500,
            condition,
            is_restarted_by_edit: true,
            is_writing: true,
            waits_for_response: true,
        };
        let execution = execute_script(&plan, create_script(poll));
        assert_eq!(execution.describe_outcome(), expected);
        let is_poll = expected == "pass";
        assert_eq!(execution.recording.restart_count, u32::from(is_poll));
        assert_eq!(has_phase(&execution, "idle_probe"), !is_poll);
        assert_eq!(has_phase(&execution, "barrier"), is_poll);
        let fault_times = execution.list_times(AUTHOR_NODE, |event| {
            matches!(event, TraceEvent::Crashed | TraceEvent::Suspended)
        });
        let has_early_fault = fault_times
            .iter()
            .any(|&time| time < plan.barrier.0 / 1_000);
        assert_eq!(has_early_fault, !is_poll);
    }
}

#[test]
fn backend_that_only_clients_refill_fails_even_if_it_reads_its_storage() {
    let list_outcomes = |is_forgetful: bool| -> BTreeSet<String> {
        let execute_seed = |seed| {
            let mut plan = create_one_edit_plan();
            plan.seed = Seed(seed);
            // Like a stdio engine, it is handed its storage at each start.
            let execution = execute_unrecorded(&plan, move |state, context, call| {
                run_correct_engine(state, context, call);
                let is_backend = context.get_node_id() == NodeId::Backend;
                if is_forgetful && is_backend && matches!(call, Call::Start) {
                    state.items.clear();
                }
            });
            execution.describe_outcome()
        };
        (0..40).map(execute_seed).collect()
    };
    assert_eq!(list_outcomes(false), ["pass".to_owned()].into());
    assert!(list_outcomes(true).contains("recovery/new_client_differs"));
}
