//! Links with a limited bandwidth: their queues, and the deadlines that allow for them.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use syncsim_core::contract::{Contract, TransportMode};
use syncsim_core::engine::stream::StreamEvent;
use syncsim_core::engine::{CloseReason, ConnectionId, Context, Event};
use syncsim_core::id::{ClientId, NodeId};
use syncsim_core::plan::LinkDirection::{Download, Upload};
use syncsim_core::plan::*;
use syncsim_core::trace::TraceEvent;

use crate::plans::*;
use crate::scripted_engine::*;

/// Returns a step at time 0. At 8,000 bit/s a byte takes a millisecond.
fn create_limit(client: ClientId, direction: LinkDirection, bits_per_second: u32) -> (u64, Action) {
    let limit = action::LimitBandwidth {
        client,
        direction,
        bits_per_second,
    };
    (0, limit.into())
}

/// Opens two connections from the author to `peer`, and passes them to `send` at each edit. Returns the
/// time in milliseconds and the length of each message that `peer` gets, and each close at `peer`.
fn run_transfers(
    peer: NodeId,
    steps: impl IntoIterator<Item = (u64, Action)>,
    send: fn(&mut Context<'_>, &[ConnectionId]),
) -> Vec<(u64, Result<usize, CloseReason>)> {
    let execution = execute_script(
        &create_plan(steps),
        move |state, context, call| match call {
            Call::Start if context.get_node_id() == AUTHOR_NODE => {
                state.connections = [(); 2].map(|()| context.connect(peer)).into();
            }
            Call::Edit(_) => send(context, &Vec::from_iter(state.connections.iter().copied())),
            _ => {}
        },
    );
    let arrivals = execution.list_events(peer).filter_map(|(time, event)| {
        let arrival = match event {
            TraceEvent::MessageDelivered { payload, .. } => Ok(payload.len()),
            TraceEvent::ConnectionClosed { reason, .. } => Err((*reason)?),
            _ => return None,
        };
        Some((time.0 / 1_000, arrival))
    });
    arrivals.collect()
}

fn send_two_messages(context: &mut Context<'_>, connections: &[ConnectionId]) {
    context.send(connections[0], &[0; 5_000]);
    context.send(connections[0], &[0; 100]);
}

#[test]
fn messages_wait_in_the_queue_of_their_direction() {
    let run = |limit| {
        let steps = [limit, (1_000, create_edit(AUTHOR))];
        run_transfers(NodeId::Backend, steps, send_two_messages)
    };
    let slow_arrivals = [(6_010, Ok(5_000)), (6_110, Ok(100))];
    let prompt_arrivals = [(1_010, Ok(5_000)), (1_010, Ok(100))];
    assert_eq!(run(create_limit(AUTHOR, Upload, 8_000)), slow_arrivals);
    assert_eq!(run(create_limit(AUTHOR, Download, 8_000)), prompt_arrivals);
    assert_eq!(run(create_limit(READER, Upload, 8_000)), prompt_arrivals);
}

#[test]
fn message_between_clients_passes_both_links() {
    let steps = [
        create_limit(AUTHOR, Upload, 8_000),
        create_limit(READER, Download, 4_000),
        (1_000, create_edit(AUTHOR)),
    ];
    let arrivals = run_transfers(READER_NODE, steps, send_two_messages);
    assert_eq!(arrivals, [(16_010, Ok(5_000)), (16_210, Ok(100))]);
}

#[test]
fn connections_take_turns_and_the_limit_outlasts_the_barrier() {
    let steps = [
        create_limit(AUTHOR, Upload, 8_000),
        (99_000, create_edit(AUTHOR)),
    ];
    let arrivals = run_transfers(NodeId::Backend, steps, |context, connections| {
        context.send(connections[0], &[0; 50_000]);
        context.send(connections[1], &[0; 40]);
    });
    assert_eq!(arrivals, [(100_510, Ok(40)), (149_050, Ok(50_000))]);
}

#[test]
fn orderly_close_follows_the_queued_messages_unless_an_outage_loses_them() {
    let run = |outage_time| {
        let outage = action::Offline {
            client: AUTHOR,
            duration: to_duration(10_000),
            silent: true,
        };
        let steps = [
            create_limit(AUTHOR, Upload, 8_000),
            (1_000, create_edit(AUTHOR)),
            (outage_time, outage.into()),
        ];
        let arrivals = run_transfers(NodeId::Backend, steps, |context, connections| {
            context.send(connections[0], &[0; 5_000]);
            context.close(connections[0]);
        });
        Vec::from_iter(
            arrivals
                .into_iter()
                .take_while(|arrival| arrival.0 < 10_000),
        )
    };
    let close = Err(CloseReason::ClosedByPeer);
    assert_eq!(run(50_000), [(6_010, Ok(5_000)), (6_010, close)]);
    assert_eq!(run(2_000), [(2_470, Err(CloseReason::Reset))]);
}

#[test]
fn reset_discards_the_queued_messages() {
    let steps = [
        create_limit(AUTHOR, Upload, 8_000),
        (1_000, create_edit(AUTHOR)),
        (2_000, action::ResetConnections { client: AUTHOR }.into()),
    ];
    let arrivals = run_transfers(NodeId::Backend, steps, send_two_messages);
    assert_eq!(arrivals, [(2_000, Err(CloseReason::Reset)); 2]);
}

#[test]
fn half_open_connection_loses_the_queued_messages() {
    let fault = action::HalfOpenConnections {
        client: AUTHOR,
        notified: None,
    };
    let steps = [
        create_limit(AUTHOR, Upload, 8_000),
        (1_000, create_edit(AUTHOR)),
        (2_000, fault.into()),
    ];
    let arrivals = run_transfers(NodeId::Backend, steps, send_two_messages);
    let results = Vec::from_iter(arrivals.into_iter().map(|arrival| arrival.1));
    assert_eq!(results, [Err(CloseReason::TimedOut); 2]);
}

#[test]
fn stream_arrives_packet_by_packet() {
    let arrivals = Rc::new(RefCell::new(Vec::new()));
    let script_arrivals = arrivals.clone();
    let plan = create_plan([create_limit(AUTHOR, Download, 8_000)]);
    execute_unobserved(&plan, move |_, context, call| {
        let time = context.get_simulator_time().as_millis();
        match (context.get_node_id(), call) {
            _ if time > 100_000 => {}
            (NodeId::Backend, Call::Start) => context.listen(80).unwrap(),
            (AUTHOR_NODE, Call::Start) => _ = context.connect_stream(NodeId::Backend, 80),
            (_, Call::Stream(StreamEvent::Accepted { stream, .. })) => {
                assert_eq!(context.write_stream(stream, &[0; 20_000]), Ok(20_000));
                context.close_stream(stream).unwrap();
            }
            (_, Call::Stream(StreamEvent::Readable { stream })) => {
                let length = context.read_stream(stream, &mut [0; 20_000]).unwrap();
                script_arrivals.borrow_mut().push((time, length));
            }
            _ => {}
        }
    });
    let arrivals = arrivals.take();
    assert!(arrivals.iter().all(|arrival| arrival.1 <= 1_460));
    assert_eq!(
        arrivals.iter().map(|arrival| arrival.1).sum::<usize>(),
        20_000
    );
    assert_eq!(arrivals.last().unwrap().0, 20_020);
}

/// The backend sends `padding_length` bytes before the items on each new connection. A client reconnects
/// if it has no message after `timeout`.
fn execute_padded_download(plan: &Plan, padding_length: usize, timeout: Duration) -> String {
    let execution = execute_script(plan, move |state, context, call| {
        let is_backend = context.get_node_id() == NodeId::Backend;
        match call {
            Call::Event(Event::ConnectionOpened { connection, .. }) if is_backend => {
                context.send(connection, &vec![0; padding_length]);
            }
            Call::Event(Event::ConnectionOpened { connection, .. }) => {
                state.upstream = Some(connection);
                context.set_timer("download", 0, timeout);
            }
            Call::Event(Event::Message { payload, .. }) if payload.len() == padding_length => {
                state.upstream = None;
                return;
            }
            Call::Event(Event::Timer {
                name: "download", ..
            }) => {
                if let Some(connection) = state.upstream.take() {
                    context.close(connection);
                    state.connections.remove(&connection);
                    context.connect(NodeId::Backend);
                }
            }
            _ => {}
        }
        run_correct_engine(state, context, call);
    });
    execution.describe_outcome()
}

const NO_TIMEOUT: Duration = Duration::from_secs(1_000_000);

/// Returns a plan whose reader downloads one byte a second, and whose settlement timeout is 600 s.
fn create_slow_plan(edit_count: u64) -> Plan {
    let edits = (1..=edit_count).map(|index| (index * 1_000, create_edit(AUTHOR)));
    create_plan([create_limit(READER, Download, 8)].into_iter().chain(edits))
}

#[test]
fn deadline_grows_with_the_edits_and_not_with_what_the_engine_sends() {
    // Each edit allows for about 1,100 bytes.
    assert_eq!(
        execute_padded_download(&create_slow_plan(5), 5_000, NO_TIMEOUT),
        "pass"
    );
    assert_eq!(
        execute_padded_download(&create_slow_plan(1), 5_000, NO_TIMEOUT),
        "settlement/state_changed"
    );
}

#[test]
fn download_that_restarts_forever_fails() {
    let timeout = Duration::from_secs(100);
    let mut plan = create_plan([
        create_limit(READER, Download, 8_000),
        (1_000, create_edit(AUTHOR)),
    ]);
    assert_eq!(execute_padded_download(&plan, 90_000, timeout), "pass");
    assert_ne!(execute_padded_download(&plan, 110_000, timeout), "pass");
    plan.steps.remove(0);
    assert_eq!(execute_padded_download(&plan, 110_000, timeout), "pass");
}

#[test]
fn download_that_restarts_forever_only_on_a_new_client_fails_recovery() {
    let plan = create_plan([
        create_limit(AUTHOR, Download, 8_000),
        create_limit(READER, Download, 8_000),
        (1_000, create_edit(AUTHOR)),
    ]);
    let execution = execute_script(&plan, |state, context, call| {
        let is_backend = context.get_node_id() == NodeId::Backend;
        match call {
            // Only a client with an empty disk asks for the snapshot, which is large once it has an item.
            Call::Event(Event::Message {
                connection,
                payload: [],
                ..
            }) if is_backend && !state.items.is_empty() => {
                context.send(connection, &[1; 30_000]);
                return;
            }
            Call::Event(Event::ConnectionOpened { connection, .. }) if !is_backend => {
                context.set_timer("download", connection.0.into(), Duration::from_secs(20));
            }
            Call::Event(Event::Timer {
                name: "download",
                token,
                ..
            }) if state.items.is_empty() => {
                let connection = ConnectionId(token as u32);
                context.close(connection);
                state.connections.remove(&connection);
                context.connect(NodeId::Backend);
            }
            // A broadcast would deliver the items in place of the snapshot.
            Call::Event(Event::Message { payload, .. })
                if is_backend && payload.iter().all(|item| state.items.contains(item)) =>
            {
                return;
            }
            _ => {}
        }
        run_correct_engine(state, context, call);
    });
    assert!(
        execution.describe_outcome().starts_with("recovery/"),
        "{:?}",
        execution.result.outcome
    );
}

/// The author is the only client, and uploads `padding_length` bytes at 1 byte a millisecond before its edit.
/// If `has_restart`, it does so after a crash. The quiescence period ends at about 1,300 s.
fn execute_padded_upload(padding_length: usize, has_restart: bool) -> Execution {
    let crash = create_crash(AUTHOR_NODE, None, UnsyncedWrites::Keep);
    let steps = [
        create_limit(AUTHOR, Upload, 8_000),
        (1_000, create_edit(AUTHOR)),
    ];
    let mut plan = create_plan(
        steps
            .into_iter()
            .chain(has_restart.then_some((2_000, crash))),
    );
    plan.clients.truncate(1);
    let contract = Contract {
        resumes_acknowledgements: true,
        ..create_contract(TransportMode::Ordered)
    };
    execute_with_contract(&plan, contract, move |state, context, call| {
        let is_before_barrier = context.get_simulator_time().as_millis() < 100_000;
        match call {
            Call::Event(Event::ConnectionOpened { connection, .. })
                if context.get_node_id() == AUTHOR_NODE && is_before_barrier =>
            {
                context.send(connection, &vec![0; padding_length]);
            }
            Call::Event(Event::Message { payload, .. }) if payload.len() == padding_length => {
                return;
            }
            _ => {}
        }
        run_correct_engine(state, context, call);
    })
}

#[test]
fn acknowledgement_that_a_queue_delays_until_the_drain_fails() {
    assert_eq!(
        execute_padded_upload(500_000, false).describe_outcome(),
        "pass"
    );
    let execution = execute_padded_upload(5_000_000, false);
    assert_eq!(
        execution.describe_outcome(),
        "acknowledgement/unacknowledged_edit"
    );
    let message = &execution.get_violation().message;
    assert!(message.contains("only in the drain"), "{message}");
}

#[test]
fn resumed_acknowledgement_that_a_queue_delays_until_the_drain_fails() {
    assert_eq!(
        execute_padded_upload(500_000, true).describe_outcome(),
        "pass"
    );
    assert_eq!(
        execute_padded_upload(5_000_000, true).describe_outcome(),
        "acknowledgement/resumed_acknowledgement"
    );
}

#[test]
fn queue_that_keeps_growing_fails_before_it_fills_the_memory() {
    let plan = create_plan([
        create_limit(AUTHOR, Upload, 8_000_000),
        (1_000, create_edit(AUTHOR)),
    ]);
    let execution = execute_unrecorded(&plan, |state, context, call| match call {
        Call::Start if context.get_node_id() == AUTHOR_NODE => {
            state.upstream = Some(context.connect(NodeId::Backend));
        }
        Call::Edit(_) | Call::Event(Event::Timer { .. }) => {
            context.send(state.upstream.unwrap(), &vec![0; 2_000_000]);
            context.set_timer("resend", 0, Duration::from_secs(1));
        }
        _ => {}
    });
    let message = &execution.get_violation().message;
    assert!(
        message.contains("faster than the link of client 0"),
        "{message}"
    );
}

#[test]
fn rate_of_0_is_refused() {
    let error = create_plan([create_limit(AUTHOR, Upload, 0)])
        .validate()
        .unwrap_err();
    assert!(error.to_string().contains("bits_per_second 0"), "{error}");
}
