use syncsim_core::contract::TransportMode;
use syncsim_core::distribution::Distribution;
use syncsim_core::engine::{CloseReason, Context, Event};
use syncsim_core::id::{NodeId, StepId};
use syncsim_core::plan::*;
use syncsim_core::random::Probability;
use syncsim_core::trace::TraceEvent;

use crate::plans::*;
use crate::scripted_engine::*;

/// Each edit sends the numbers 0 to 199 to the backend.
fn send_numbers(state: &mut State, context: &mut Context<'_>, call: Call<'_>) {
    match call {
        Call::Start if context.get_node_id() != NodeId::Backend => {
            _ = context.connect(NodeId::Backend)
        }
        Call::Event(Event::ConnectionOpened { connection, .. }) => {
            _ = state.connections.insert(connection)
        }
        Call::Edit(_) => state.connections.iter().for_each(|&connection| {
            (0..200).for_each(|number| context.send(connection, &[number]))
        }),
        _ => {}
    }
}

/// Returns the arrival time and the number of each message from the author.
fn list_deliveries(execution: &Execution) -> Vec<(u64, u8)> {
    let read_delivery =
        |(time, event): (syncsim_core::time::VirtualTime, &TraceEvent<'_>)| match event {
            TraceEvent::MessageDelivered {
                from: AUTHOR_NODE,
                payload,
                ..
            } => Some((time.0, payload[0])),
            _ => None,
        };
    execution
        .list_events(NodeId::Backend)
        .filter_map(read_delivery)
        .collect()
}

fn execute_numbers(plan: &Plan, mode: TransportMode) -> Execution {
    execute_with_contract(plan, create_contract(mode), send_numbers)
}

fn list_numbers(plan: &Plan, mode: TransportMode) -> Vec<u8> {
    list_deliveries(&execute_numbers(plan, mode))
        .into_iter()
        .map(|(_, number)| number)
        .collect()
}

fn create_faulty_plan() -> Plan {
    let probability = Probability::from_percent(10);
    let delay = Distribution::Uniform(to_duration(1), to_duration(900));
    create_plan([
        (
            0,
            create_condition(NetworkCondition::Latency(delay.clone())),
        ),
        (0, create_condition(NetworkCondition::Loss(probability))),
        (
            0,
            create_condition(NetworkCondition::Duplication(probability)),
        ),
        (
            0,
            create_condition(NetworkCondition::Reordering { probability, delay }),
        ),
        (1_000, create_edit(READER)),
        (1_000, create_edit(AUTHOR)),
    ])
}

#[test]
fn delivery_without_steps_is_prompt_reliable_and_in_order() {
    for mode in [TransportMode::Ordered, TransportMode::Unordered] {
        let deliveries = list_deliveries(&execute_numbers(&create_one_edit_plan(), mode));
        assert_eq!(
            deliveries,
            Vec::from_iter((0..200).map(|number| (1_010_000, number)))
        );
    }
}

#[test]
fn unordered_mode_drops_duplicates_and_reorders() {
    let mut numbers = list_numbers(&create_faulty_plan(), TransportMode::Unordered);
    assert!(!numbers.is_sorted());
    let delivery_count = numbers.len();
    numbers.sort();
    numbers.dedup();
    assert!(
        (160..195).contains(&numbers.len()) && numbers.len() < delivery_count,
        "{} of {delivery_count}",
        numbers.len()
    );
}

#[test]
fn ordered_mode_delivers_a_prefix_and_then_closes() {
    let mut reset_count = 0;
    for seed in 0..20 {
        let mut plan = create_faulty_plan();
        plan.seed.0 = seed;
        let execution = execute_numbers(&plan, TransportMode::Ordered);
        let numbers = Vec::from_iter(
            list_deliveries(&execution)
                .into_iter()
                .map(|(_, number)| number),
        );
        assert_eq!(numbers, Vec::from_iter(0..numbers.len() as u8));
        let close_times = execution.list_times(NodeId::Backend, |event| {
            matches!(
                event,
                TraceEvent::ConnectionClosed {
                    peer: AUTHOR_NODE,
                    ..
                }
            )
        });
        assert_eq!(close_times.len(), usize::from(numbers.len() < 200));
        reset_count += close_times.len();
    }
    assert!(reset_count > 0);
}

#[test]
fn deleting_a_step_does_not_change_unrelated_messages() {
    let mut plan = create_faulty_plan();
    let expected = list_deliveries(&execute_numbers(&plan, TransportMode::Unordered));
    plan.steps.remove(4);
    assert_eq!(
        list_deliveries(&execute_numbers(&plan, TransportMode::Unordered)),
        expected
    );
}

#[test]
fn fired_faults_as_explicit_steps_reproduce_the_deliveries() {
    for (mode, is_keyed) in [
        (TransportMode::Unordered, true),
        (TransportMode::Unordered, false),
        (TransportMode::Ordered, false),
    ] {
        let mut plan = create_faulty_plan();
        let original = execute_numbers(&plan, mode);
        plan.steps.drain(..4);
        for (fired, id) in original.recording.fired_faults.iter().zip(100..) {
            let message = if is_keyed {
                MessageSelector::Key(fired.key)
            } else {
                MessageSelector::Next {
                    skip_count: fired.skip_count,
                }
            };
            let action = Action::MessageFault(MessageFaultPlan {
                from: fired.from,
                to: fired.to,
                message,
                fault: fired.fault,
            });
            plan.steps.push(Step {
                id: StepId(id),
                at: fired.time,
                action,
                process: None,
            });
        }
        assert_eq!(
            list_deliveries(&execute_numbers(&plan, mode)),
            list_deliveries(&original)
        );
    }
}

#[test]
fn one_way_loss_applies_to_its_link_while_it_lasts() {
    let create_loss = |from, milliseconds| {
        Action::Network(action::Network {
            from: Some(from),
            to: None,
            duration: Some(to_duration(milliseconds)),
            condition: NetworkCondition::Loss(Probability::ONE),
        })
    };
    for (loss, expected_count) in [
        (create_loss(AUTHOR_NODE, 900), 0),
        (create_loss(AUTHOR_NODE, 100), 200),
        (create_loss(NodeId::Backend, 900), 200),
    ] {
        let plan = create_plan([(500, loss), (1_000, create_edit(AUTHOR))]);
        assert_eq!(
            list_numbers(&plan, TransportMode::Unordered).len(),
            expected_count
        );
    }
}

#[test]
fn half_open_connection_delivers_only_what_was_in_flight() {
    let half_open = Action::HalfOpenConnections(action::HalfOpenConnections {
        client: AUTHOR,
        notified: None,
    });
    let plan = create_plan([
        (1_000, create_edit(AUTHOR)),
        (1_005, half_open),
        (2_000, create_edit(AUTHOR)),
    ]);
    let execution = execute_numbers(&plan, TransportMode::Ordered);
    assert_eq!(list_deliveries(&execution).len(), 200);
    for node in [AUTHOR_NODE, NodeId::Backend] {
        let is_timeout = |event: &TraceEvent<'_>| {
            matches!(
                event,
                TraceEvent::ConnectionClosed {
                    reason: Some(CloseReason::TimedOut),
                    ..
                }
            )
        };
        assert_eq!(execution.list_times(node, is_timeout), [61_005]);
    }
}

#[test]
fn trace_hash_covers_payloads_and_storage_but_not_the_log() {
    let compute_hash = |payload: u8, value: u8, log: u8| {
        let execution = execute_script(&create_one_edit_plan(), move |_, context, call| {
            if let Call::Event(Event::ConnectionOpened { connection, .. }) = call {
                context.send(connection, &[payload]);
                context.put_value(b"key", &[value]);
                context.log(format_args!("{log}"));
            } else if matches!(call, Call::Start) && context.get_node_id() == AUTHOR_NODE {
                context.connect(READER_NODE);
            }
        });
        execution.result.trace_hash
    };
    assert_ne!(compute_hash(0, 0, 0), compute_hash(1, 0, 0));
    assert_ne!(compute_hash(0, 0, 0), compute_hash(0, 1, 0));
    assert_eq!(compute_hash(0, 0, 0), compute_hash(0, 0, 1));
}
