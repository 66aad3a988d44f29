//! The barrier is at 100 s, the settlement timeout ends at 700 s and quiescence at 1,300 s.

use std::time::Duration;

use syncsim_core::contract::TransportMode;
use syncsim_core::engine::{Context, Event};
use syncsim_core::id::NodeId;
use syncsim_core::plan::{Action, MessageFault, MessageFaultPlan, MessageSelector, action};
use syncsim_core::time::VirtualDuration;
use syncsim_core::trace::TraceEvent;

use crate::plans::*;
use crate::scripted_engine::*;

/// Runs the correct engine, and `on_tick` on every client with the given period.
fn execute_with_ticks(period_seconds: u64, on_tick: fn(&mut State, &mut Context<'_>)) -> Execution {
    execute_script(&create_one_edit_plan(), move |state, context, call| {
        run_correct_engine(state, context, call);
        let is_tick = matches!(call, Call::Event(Event::Timer { name: "tick", .. }));
        if is_tick {
            on_tick(state, context);
        }
        if is_tick || matches!(call, Call::Start) && context.get_node_id() != NodeId::Backend {
            context.set_timer("tick", 0, Duration::from_secs(period_seconds));
        }
    })
}

#[test]
fn idle_engine_passes_without_a_quiescence_period() {
    let execution = execute_script(&create_one_edit_plan(), run_correct_engine);
    assert_eq!(execution.describe_outcome(), "pass");
    let mut records = execution.recording.records.iter();
    assert!(
        !records.any(
            |record| matches!(&record.event, TraceEvent::Phase { name } if name == "quiescence")
        )
    );
}

#[test]
fn heartbeats_and_polling_pass() {
    assert_eq!(execute_with_ticks(30, |_, _| {}).describe_outcome(), "pass");
    assert_eq!(
        execute_with_ticks(1, |state, context| broadcast_items(state, context)).describe_outcome(),
        "pass"
    );
    assert_eq!(
        execute_with_ticks(86_400, |_, _| {}).describe_outcome(),
        "pass"
    );
}

#[test]
fn backoff_passes_only_within_the_convergence_time() {
    for (backoff_seconds, convergence_seconds, expected) in [
        (650, 600, "pass"),
        (900, 600, "settlement/state_changed"),
        (3_000, 600, "convergence/different_states"),
        (3_000, 3_600, "pass"),
    ] {
        let mut contract = create_contract(TransportMode::Ordered);
        contract.max_convergence_time = VirtualDuration::from_secs(convergence_seconds);
        let plan = create_plan([
            (
                500,
                Action::ResetConnections(action::ResetConnections { client: READER }),
            ),
            (1_000, create_edit(AUTHOR)),
        ]);
        let execution =
            execute_with_contract(&plan, contract, move |state, context, call| match call {
                Call::Event(Event::ConnectionClosed { .. })
                    if context.get_node_id() == READER_NODE =>
                {
                    context.set_timer("reconnect", 0, Duration::from_secs(backoff_seconds));
                }
                _ => run_correct_engine(state, context, call),
            });
        assert_eq!(
            execution.describe_outcome(),
            expected,
            "backoff of {backoff_seconds} s"
        );
    }
}

#[test]
fn late_timer_that_destroys_data_is_not_hidden_by_an_early_pass() {
    assert_eq!(
        execute_with_ticks(690, |state, _| state.items.clear()).describe_outcome(),
        "durability/missing"
    );
    assert_eq!(
        execute_with_ticks(1_290, |state, _| state.items.clear()).describe_outcome(),
        "settlement/state_changed"
    );
}

#[test]
fn oscillating_state_fails_and_names_the_timer() {
    // The state is the same at both ends of the quiescence period.
    let execution = execute_with_ticks(30, |state, _| {
        _ = state.items.remove(&9) || state.items.insert(9)
    });
    assert_eq!(execution.describe_outcome(), "settlement/state_changed");
    assert!(
        execution.get_violation().message.contains("`tick`"),
        "{}",
        execution.get_violation().message
    );
}

#[test]
fn endless_messages_fail_however_slow_or_wide_the_loop_is() {
    // One reply each is a long chain. Two replies each, once timers have stopped, is a flood.
    for (start_seconds, reply_count) in [(5, 1), (1_299, 1), (1_300, 2)] {
        let execution =
            execute_script(
                &create_one_edit_plan(),
                move |state, context, call| match call {
                    Call::Edit(_) => {
                        context.set_timer("loop", 0, Duration::from_secs(start_seconds - 1));
                        run_correct_engine(state, context, call);
                    }
                    Call::Event(Event::Timer { name: "loop", .. }) => state
                        .connections
                        .iter()
                        .for_each(|&connection| context.send(connection, b"loop")),
                    Call::Event(Event::Message {
                        connection,
                        payload: b"loop",
                        ..
                    }) => (0..reply_count).for_each(|_| context.send(connection, b"loop")),
                    _ => run_correct_engine(state, context, call),
                },
            );
        assert_eq!(execution.describe_outcome(), "settlement/endless_messages");
        assert!(
            execution
                .get_violation()
                .message
                .contains("busiest nodes: ")
        );
    }
}

#[test]
fn flood_before_the_barrier_fails_before_it_reaches_a_limit() {
    for (reply_count, payload_bytes, is_synced) in [
        (2, 4, false),
        (50, 4, false),
        (2, 50_000, false),
        (8, 4, true),
    ] {
        let payload = vec![u8::MAX; payload_bytes];
        let mut plan = create_one_edit_plan();
        plan.barrier = to_duration(3_600_000).into();
        plan.event_limit = 1_000_000;
        let result = execute_unrecorded(&plan, move |state, context, call| {
            let connection = match call {
                Call::Edit(_) => *state.connections.first().unwrap(),
                Call::Event(Event::Message {
                    connection,
                    payload: [u8::MAX, ..],
                    ..
                }) => connection,
                _ => return run_correct_engine(state, context, call),
            };
            if is_synced {
                save_items(state, context);
            }
            (0..reply_count).for_each(|_| context.send(connection, &payload));
        });
        assert_eq!(result.describe_outcome(), "settlement/endless_messages");
        assert!(result.get_violation().message.contains("multiply"));
    }
}

#[test]
fn timer_loop_without_delay_fails() {
    assert_eq!(
        execute_with_ticks(0, |_, _| {}).describe_outcome(),
        "settlement/endless_messages"
    );
}

#[test]
fn timeout_starts_when_the_last_delayed_message_has_arrived() {
    let message = MessageSelector::Next { skip_count: 0 };
    let fault = MessageFault::Delay(to_duration(7_200_000));
    let delay = Action::MessageFault(MessageFaultPlan {
        from: AUTHOR_NODE,
        to: NodeId::Backend,
        message,
        fault,
    });
    let execution = execute_script(
        &create_plan([(1_000, delay), (1_000, create_edit(AUTHOR))]),
        run_correct_engine,
    );
    assert_eq!(execution.describe_outcome(), "pass");
}

/// Runs the correct engine, and `on_start` in each start of the reader before `end_seconds`. The timer `reload` restarts it.
fn execute_with_reloads(end_seconds: u64, on_start: fn(&mut State, &mut Context<'_>)) -> String {
    let execution = execute_script(&create_one_edit_plan(), move |state, context, call| {
        run_correct_engine(state, context, call);
        let is_active = context.get_simulator_time().as_secs() < end_seconds;
        match call {
            Call::Start if is_active && context.get_node_id() == READER_NODE => {
                on_start(state, context)
            }
            Call::Event(Event::Timer { name: "reload", .. }) => context.restart_process(),
            // An empty queue would end any wait of an oracle.
            Call::Start | Call::Event(Event::Timer { .. })
                if context.get_node_id() == NodeId::Backend =>
            {
                context.set_timer("tick", 0, Duration::from_secs(30));
            }
            _ => {}
        }
    });
    let mut events = execution.list_events(READER_NODE);
    assert!(events.any(|(_, event)| *event == TraceEvent::Exited));
    execution.describe_outcome()
}

#[test]
fn client_that_reloads_just_before_the_timeout_passes() {
    let outcome = execute_with_reloads(1, |_, context| {
        context.set_timer("reload", 0, Duration::from_millis(699_500));
    });
    assert_eq!(outcome, "pass");
}

#[test]
fn client_that_reloads_during_a_deferred_read_passes() {
    let outcome = execute_with_reloads(1, |state, context| {
        context.set_timer("reload", 0, Duration::from_secs(705));
        state.on_read = Some(|context| context.defer_operation("a read"));
    });
    assert_eq!(outcome, "pass");
}

#[test]
fn client_that_reloads_in_a_read_or_a_start_fails_only_if_it_always_does() {
    let scripts: [fn(&mut State, &mut Context<'_>); 2] = [
        |state, _| state.on_read = Some(|context| context.restart_process()),
        |_, context| context.restart_process(),
    ];
    for on_start in scripts {
        assert_eq!(execute_with_reloads(1, on_start), "pass");
        assert_eq!(
            execute_with_reloads(u64::MAX, on_start),
            "settlement/endless_restarts"
        );
    }
}

#[test]
fn restarts_alone_reach_the_event_limit() {
    let mut plan = create_plan([]);
    plan.event_limit = 20;
    let execution = execute_script(&plan, |_, context, _| context.restart_process());
    assert_eq!(execution.describe_outcome(), "event_limit");
    assert_eq!(execution.result.event_count, 20);
}

#[test]
fn slow_read_of_one_client_gives_another_no_time_to_converge() {
    fn defer_read(context: &mut Context<'_>) {
        context.defer_operation("a slow read");
        context.set_timer("read", 0, Duration::from_secs(50));
    }
    // The timeout is at 700 s, so a read that begins then sees the state of 750 s.
    for (delay_secs, expected) in [(690, "pass"), (770, "settlement/state_changed")] {
        let execution = execute_script(&create_one_edit_plan(), move |state, context, call| {
            let seconds = context.get_simulator_time().as_secs();
            match call {
                Call::Event(Event::Message { payload: [_], .. })
                    if context.get_node_id() == READER_NODE && seconds < 100 =>
                {
                    context.set_timer("apply", 0, Duration::from_secs(delay_secs));
                }
                Call::Event(Event::Timer { name: "apply", .. }) => {
                    state.items.insert(0);
                    save_items(state, context);
                }
                Call::Start if seconds == 0 => {
                    context.set_timer("slow_down", 0, Duration::from_secs(600));
                    run_correct_engine(state, context, call);
                }
                Call::Event(Event::Timer {
                    name: "slow_down", ..
                }) => state.on_read = Some(defer_read),
                Call::Event(Event::Timer { name: "read", .. }) => {
                    state.on_read = None;
                    context.complete_operation();
                }
                _ => run_correct_engine(state, context, call),
            }
        });
        assert_eq!(execution.describe_outcome(), expected);
    }
}
