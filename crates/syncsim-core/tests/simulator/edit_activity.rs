//! Activity that an edit starts and that ends much later, and polls under contracts without a wipe.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use syncsim_core::contract::{Contract, FaultKind, TransportMode};
use syncsim_core::engine::{Context, Event};
use syncsim_core::id::NodeId;
use syncsim_core::plan::{Action, action};
use syncsim_core::trace::TraceEvent;

use crate::idle::{ENDLESS_ACTIVITY, create_busy_plan, send_pings};
use crate::plans::*;
use crate::scripted_engine::*;

const TICK: Duration = Duration::from_millis(500);

fn is_ignored(call: Call<'_>) -> bool {
    matches!(
        call,
        Call::Event(Event::Message {
            payload: [b'p', ..],
            ..
        })
    )
}

/// Returns an engine whose author sends `payload` twice a second for `minute_count` after an edit.
/// With `gossips`, every client that has an item also sends it once a minute.
fn create_script(
    payload: &'static [u8],
    minute_count: u64,
    gossips: bool,
) -> impl Fn(&mut State, &mut Context<'_>, Call<'_>) {
    move |state, context, call| {
        if is_ignored(call) {
            return;
        }
        run_correct_engine(state, context, call);
        let now = context.get_simulator_time().as_secs();
        let (name, end, delay) = match call {
            Call::Edit(_) => ("tick", now + 60 * minute_count, TICK),
            Call::Event(Event::Timer {
                name: "tick",
                token,
                ..
            }) if now < token => ("tick", token, TICK),
            Call::Start | Call::Event(Event::Timer { name: "gossip", .. }) if gossips => {
                ("gossip", 0, Duration::from_secs(60))
            }
            _ => return,
        };
        context.set_timer(name, end, delay);
        for &connection in state.connections.iter().filter(|_| !state.items.is_empty()) {
            context.send(connection, payload);
        }
    }
}

#[test]
fn poll_may_be_faster_for_a_day_after_an_edit() {
    for (minute_count, expected) in [(41, "pass"), (24 * 60, "pass"), (100_000, ENDLESS_ACTIVITY)] {
        let execution = execute_unrecorded(
            &create_one_edit_plan(),
            create_script(b"poll", minute_count, false),
        );
        assert_eq!(execution.describe_outcome(), expected, "{minute_count}");
        if expected != "pass" {
            assert!(
                execution
                    .get_violation()
                    .message
                    .contains("raise the contract's `idle_budget`")
            );
        }
    }
}

#[test]
fn resend_of_an_edit_fails_although_it_gives_up_unless_the_engine_gossips() {
    for (minute_count, gossips, expected) in [
        (10, false, "pass"),
        (20, false, ENDLESS_ACTIVITY),
        (120, false, ENDLESS_ACTIVITY),
        (20, true, "pass"),
        (100_000, true, ENDLESS_ACTIVITY),
    ] {
        let script = create_script(b"push value-0", minute_count, gossips);
        let execution = execute_unrecorded(&create_one_edit_plan(), script);
        assert_eq!(
            execution.describe_outcome(),
            expected,
            "{minute_count}, {gossips}"
        );
    }
}

#[derive(Clone, Copy, Debug)]
enum Answer {
    ToSender,
    ToAll,
    ToOthers,
    AfterWrite,
}

fn create_contract_without(faults: &[FaultKind]) -> Contract {
    let mut contract = create_contract(TransportMode::Ordered);
    (contract.survived_faults).retain(|fault| !faults.contains(fault));
    contract
}

const EXCLUDED_FAULTS: [&[FaultKind]; 3] = [
    &[],
    &[FaultKind::Wipe],
    &[FaultKind::Wipe, FaultKind::ClientCrash],
];

#[test]
fn loop_that_starts_with_data_passes_only_as_requests_and_responses() {
    for excluded_faults in EXCLUDED_FAULTS {
        for (answer, expected) in [
            (Answer::ToSender, "pass"),
            (Answer::ToAll, ENDLESS_ACTIVITY),
            (Answer::ToOthers, ENDLESS_ACTIVITY),
            (Answer::AfterWrite, ENDLESS_ACTIVITY),
        ] {
            let timers = RefCell::new(BTreeMap::new());
            let script = move |state: &mut State, context: &mut Context<'_>, call: Call<'_>| {
                let node = context.get_node_id();
                match call {
                    Call::Event(Event::Message {
                        connection,
                        payload: b"ping",
                        ..
                    }) if node == NodeId::Backend => {
                        let is_receiver = |other| match answer {
                            Answer::ToSender | Answer::AfterWrite => other == connection,
                            Answer::ToAll => true,
                            Answer::ToOthers => other != connection,
                        };
                        if matches!(answer, Answer::AfterWrite) {
                            save_items(state, context);
                        }
                        for &other in state
                            .connections
                            .iter()
                            .filter(|&&other| is_receiver(other))
                        {
                            context.send(other, b"ping");
                        }
                    }
                    Call::Event(Event::Timer { name: "tick", .. }) => {
                        timers.borrow_mut().remove(&node);
                        send_pings(state, context);
                    }
                    Call::Start => _ = timers.borrow_mut().remove(&node),
                    Call::Event(Event::Message {
                        payload: [_, ..], ..
                    }) if node != NodeId::Backend => {
                        (timers.borrow_mut().entry(node))
                            .or_insert_with(|| context.set_timer("tick", 0, TICK / 2));
                    }
                    _ => {}
                }
                if !is_ignored(call) {
                    run_correct_engine(state, context, call);
                }
            };
            let contract = create_contract_without(excluded_faults);
            let execution = execute_with_contract(&create_one_edit_plan(), contract, script);
            assert_eq!(
                execution.describe_outcome(),
                expected,
                "{answer:?}, {excluded_faults:?}"
            );
        }
    }
}

#[test]
fn timer_for_each_item_passes_without_a_wipe_and_one_for_each_own_edit_fails() {
    let plan = create_plan((1..=30).map(|second| (second * 1_000, create_edit(AUTHOR))));
    for excluded_faults in EXCLUDED_FAULTS {
        for (is_for_each_item, expected) in [(true, "pass"), (false, ENDLESS_ACTIVITY)] {
            let script = move |state: &mut State, context: &mut Context<'_>, call: Call<'_>| {
                if is_ignored(call) {
                    return;
                }
                let item_count = state.items.len();
                run_correct_engine(state, context, call);
                let timer_count = match call {
                    Call::Event(Event::Timer { name: "tick", .. }) => {
                        send_pings(state, context);
                        1
                    }
                    Call::Edit(_) => 1,
                    _ if is_for_each_item && context.get_node_id() != NodeId::Backend => {
                        state.items.len() - item_count
                    }
                    _ => 0,
                };
                for _ in 0..timer_count {
                    context.set_timer("tick", 0, Duration::from_secs(4));
                }
            };
            let execution =
                execute_with_contract(&plan, create_contract_without(excluded_faults), script);
            assert_eq!(
                execution.describe_outcome(),
                expected,
                "{excluded_faults:?}"
            );
        }
    }
}

#[test]
fn probe_that_passes_ends_no_suspension_or_outage() {
    let duration = to_duration(30_000_000);
    let absences = [
        Action::Suspend(action::Suspend {
            client: READER,
            duration,
        }),
        Action::Offline(action::Offline {
            client: READER,
            duration,
            silent: false,
        }),
    ];
    for absence in absences {
        let mut plan = create_busy_plan(absence);
        plan.barrier = to_duration(40_000_000).into();
        let last_edit_time = Cell::new(Duration::ZERO);
        // Each edit keeps the author busy for 8 minutes, which the contract allows.
        let execution = execute_script(&plan, move |state, context, call| {
            run_correct_engine(state, context, call);
            let now = context.get_simulator_time();
            match call {
                Call::Edit(_)
                    if now.saturating_sub(last_edit_time.replace(now)).as_secs() < 480
                        && now.as_secs() > 1 =>
                {
                    return;
                }
                Call::Edit(_) => {}
                Call::Event(Event::Timer { name: "tick", .. })
                    if (now - last_edit_time.get()).as_secs() < 480 =>
                {
                    context.put_value(b"tick", b"value");
                }
                _ => return,
            }
            context.set_timer("tick", 0, Duration::from_millis(40));
        });
        assert_eq!(execution.describe_outcome(), "pass");
        assert_ne!(execution.recording.restart_count, 0);
        let is_return = |event: &TraceEvent<'_>| {
            matches!(
                event,
                TraceEvent::Resumed | TraceEvent::ConnectivityChanged { is_online: true }
            )
        };
        let return_times = execution.list_times(READER_NODE, is_return);
        assert_eq!(return_times, [30_000_000]);
    }
}

#[test]
fn message_that_doubles_fails_before_it_fills_the_memory() {
    for (delay, is_growing, expected) in [
        (None, true, "settlement/endless_messages"),
        (
            Some(Duration::from_secs(5)),
            true,
            "settlement/endless_messages",
        ),
        (None, false, "pass"),
    ] {
        let execution = execute_unrecorded(&create_one_edit_plan(), move |state, context, call| {
            let length = match call {
                Call::Event(Event::Message {
                    payload: payload @ [b'p', ..],
                    ..
                }) => {
                    assert!(payload.len() <= 32 << 20);
                    match delay {
                        _ if !is_growing => return,
                        Some(delay) => {
                            context.set_timer("echo", payload.len() as u64, delay);
                            return;
                        }
                        None => 2 * payload.len(),
                    }
                }
                Call::Event(Event::Timer {
                    name: "echo",
                    token,
                    ..
                }) => 2 * token as usize,
                _ => {
                    run_correct_engine(state, context, call);
                    match call {
                        Call::Edit(_) if is_growing => 8,
                        Call::Edit(_) => 32 << 20,
                        _ => return,
                    }
                }
            };
            context.send(*state.connections.first().unwrap(), &vec![b'p'; length]);
        });
        assert_eq!(execution.describe_outcome(), expected);
    }
}
