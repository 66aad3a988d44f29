//! Byte streams between the author and the backend.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use syncsim_core::distribution::Distribution;
use syncsim_core::engine::Context;
use syncsim_core::engine::stream::{StreamError, StreamEvent, StreamId};
use syncsim_core::id::{NodeId, Seed};
use syncsim_core::plan::*;
use syncsim_core::random::{Probability, RandomKey};

use crate::plans::*;
use crate::scripted_engine::*;

const PORT: u16 = 80;
const BARRIER: Duration = Duration::from_secs(100);

/// The time in milliseconds and the text of what a script has recorded.
type Log = Vec<(u64, String)>;

/// Connects the author to the backend at each start, and passes the later calls before the barrier
/// to `script`, with the latest stream. Returns what `script` returned, and every failure.
fn run_streams(
    steps: impl IntoIterator<Item = (u64, Action)>,
    script: impl Fn(&mut Context<'_>, StreamId, Call<'_>) -> Option<String> + 'static,
) -> Log {
    run_plan(&create_plan(steps), script)
}

fn run_plan(
    plan: &Plan,
    script: impl Fn(&mut Context<'_>, StreamId, Call<'_>) -> Option<String> + 'static,
) -> Log {
    let log = Rc::new(RefCell::new(Vec::new()));
    let script_log = log.clone();
    let latest_stream = RefCell::new(None);
    execute_unobserved(plan, move |_, context, call| {
        let time = context.get_simulator_time();
        let line = match (context.get_node_id(), call) {
            _ if time >= BARRIER => None,
            (READER_NODE, _) => None,
            (NodeId::Backend, Call::Start) => {
                context.listen(PORT).err().map(|error| error.to_string())
            }
            (_, Call::Start) => {
                latest_stream.replace(Some(context.connect_stream(NodeId::Backend, PORT)));
                None
            }
            (node, Call::Stream(StreamEvent::Failed { error, .. })) => {
                Some(format!("{node}: {error:?}"))
            }
            _ => script(context, latest_stream.borrow().unwrap(), call),
        };
        (script_log.borrow_mut()).extend(line.map(|line| (time.as_millis() as u64, line)));
    });
    log.take()
}

/// Returns the available bytes, and the result of the read that gave none.
fn read_available(
    context: &mut Context<'_>,
    stream: StreamId,
) -> (Vec<u8>, Result<usize, StreamError>) {
    let mut bytes = Vec::new();
    let mut buffer = [0; 1_000];
    loop {
        match context.read_stream(stream, &mut buffer) {
            Ok(length @ 1..) => bytes.extend(&buffer[..length]),
            result => return (bytes, result),
        }
    }
}

#[track_caller]
fn assert_log(log: &Log, expected: &[(u64, &str)]) {
    let log: Vec<_> = log
        .iter()
        .map(|(time, line)| (*time, line.as_str()))
        .collect();
    assert_eq!(log, expected);
}

#[test]
fn reader_gets_a_prefix_of_the_bytes_under_every_fault_and_all_of_them_without_a_reset() {
    let data: Rc<[u8]> = (0..400_000)
        .map(|index| RandomKey(1).derive(index).0 as u8)
        .collect();
    let mut outcomes = BTreeSet::new();
    for seed in 0..100 {
        let probability = Probability::from_percent(10);
        let delay = Distribution::Uniform(to_duration(1), to_duration(300));
        let conditions = [
            NetworkCondition::Latency(delay.clone()),
            NetworkCondition::Loss(probability),
            NetworkCondition::Duplication(probability),
            NetworkCondition::Reordering { probability, delay },
        ];
        let mut plan = create_plan(conditions.map(|condition| (0, create_condition(condition))));
        plan.seed = Seed(seed);
        let received = Rc::new(RefCell::new(Vec::new()));
        let script_received = received.clone();
        let script_data = data.clone();
        let sent_count = RefCell::new(0);
        let log = run_plan(&plan, move |context, stream, call| match call {
            Call::Stream(StreamEvent::Connected { .. } | StreamEvent::Writable { .. }) => {
                let mut sent_count = sent_count.borrow_mut();
                for chunk in script_data[*sent_count..].chunks(20_000) {
                    *sent_count += context.write_stream(stream, chunk).unwrap_or(0);
                }
                if *sent_count == script_data.len() {
                    context.close_stream(stream).unwrap();
                }
                None
            }
            Call::Stream(StreamEvent::Readable { .. }) => {
                let (bytes, result) = read_available(context, stream);
                script_received.borrow_mut().extend(bytes);
                result.is_ok().then(|| "end".into())
            }
            _ => None,
        });
        assert!(data.starts_with(&received.borrow()), "seed {seed}");
        let outcome = log
            .iter()
            .rfind(|(_, line)| !line.starts_with("client"))
            .unwrap()
            .1
            .clone();
        assert_eq!(
            outcome == "end",
            received.borrow().len() == data.len(),
            "seed {seed}"
        );
        outcomes.insert(outcome);
    }
    assert_eq!(Vec::from_iter(outcomes), ["backend: Reset", "end"]);
}

#[test]
fn writes_arrive_whole_in_parts_and_together() {
    let edits = (1..90).map(|index| (index * 1_000, create_edit(AUTHOR)));
    let log = run_streams(edits, |context, stream, call| match call {
        Call::Edit(_) => {
            assert_eq!(
                [b"ab", b"cd"].map(|data| context.write_stream(stream, data)),
                [Ok(2); 2]
            );
            None
        }
        Call::Stream(StreamEvent::Readable { .. }) => {
            String::from_utf8(read_available(context, stream).0).ok()
        }
        _ => None,
    });
    for expected in ["a", "ab", "abcd"] {
        assert!(log.iter().any(|(_, bytes)| bytes == expected), "{expected}");
    }
}

#[test]
fn writer_blocks_until_the_peer_reads() {
    let log = run_streams([], |context, stream, call| match call {
        Call::Stream(StreamEvent::Connected { .. }) => {
            let results = [0; 2].map(|_| context.write_stream(stream, &[0; 200_000]));
            Some(format!("{results:?}"))
        }
        Call::Stream(StreamEvent::Accepted { peer, port, .. }) => {
            assert_eq!((peer, port), (AUTHOR_NODE, PORT));
            context.set_timer("read", 0, Duration::from_secs(5));
            None
        }
        Call::Event(_) => Some(read_available(context, stream).0.len().to_string()),
        Call::Stream(StreamEvent::Writable { .. }) => Some("writable".into()),
        _ => None,
    });
    assert_log(
        &log,
        &[
            (20, "[Ok(131072), Err(WouldBlock)]"),
            (5_010, "131072"),
            (5_020, "writable"),
        ],
    );
}

#[test]
fn half_closed_stream_still_carries_the_response() {
    let log = run_streams([], |context, stream, call| match call {
        Call::Stream(StreamEvent::Connected { .. }) => {
            context.shut_down_stream(stream).unwrap();
            Some(format!("{:?}", context.write_stream(stream, b"x")))
        }
        Call::Stream(StreamEvent::Readable { .. }) => {
            let available = read_available(context, stream);
            if context.get_node_id() == NodeId::Backend {
                context.write_stream(stream, &[7]).unwrap();
            }
            Some(format!("{available:?}"))
        }
        _ => None,
    });
    assert_log(
        &log,
        &[
            (20, "Err(BrokenPipe)"),
            (30, "([], Ok(0))"),
            (40, "([7], Err(WouldBlock))"),
        ],
    );
}

#[test]
fn write_after_the_peers_close_causes_a_reset() {
    let log = run_streams(
        [(1_000, create_edit(AUTHOR))],
        |context, stream, call| match call {
            Call::Stream(StreamEvent::Accepted { .. }) => {
                context.close_stream(stream).unwrap();
                Some(format!("{:?}", context.close_stream(stream)))
            }
            Call::Stream(StreamEvent::Readable { .. }) => {
                Some(format!("{:?}", read_available(context, stream)))
            }
            Call::Edit(_) => Some(format!("{:?}", context.write_stream(stream, b"x"))),
            _ => None,
        },
    );
    let expected = [
        (10, "Err(BadStream)"),
        (20, "([], Ok(0))"),
        (1_000, "Ok(1)"),
        (1_010, "client 0: BrokenPipe"),
    ];
    assert_log(&log, &expected);
}

#[test]
fn connection_for_messages_is_no_stream() {
    let log = run_streams([(1_000, create_edit(AUTHOR))], |context, _, call| {
        matches!(call, Call::Edit(_)).then(|| {
            let connection = context.connect(NodeId::Backend);
            // Only a remote engine can confuse the two.
            let stream = postcard::from_bytes(&postcard::to_stdvec(&connection).unwrap()).unwrap();
            format!("{:?}", context.close_stream(stream))
        })
    });
    assert_log(&log, &[(1_000, "Err(BadStream)")]);
}

#[test]
fn close_with_unread_bytes_resets_and_earlier_bytes_stay_readable() {
    let log = run_streams(
        [(1_000, create_edit(AUTHOR))],
        |context, stream, call| match call {
            Call::Stream(StreamEvent::Connected { .. } | StreamEvent::Accepted { .. }) => {
                context.write_stream(stream, &[7]).unwrap();
                None
            }
            Call::Stream(StreamEvent::Readable { .. })
                if context.get_node_id() == NodeId::Backend =>
            {
                context.close_stream(stream).unwrap();
                None
            }
            Call::Edit(_) => Some(format!("{:?}", read_available(context, stream))),
            _ => None,
        },
    );
    assert_log(
        &log,
        &[(40, "client 0: Reset"), (1_000, "([7], Err(Reset))")],
    );
}

#[test]
fn port_without_a_listener_refuses_and_a_crash_frees_the_port() {
    let steps = [
        (1_000, create_edit(AUTHOR)),
        (
            2_000,
            create_crash(NodeId::Backend, None, UnsyncedWrites::Keep),
        ),
        (3_000, create_edit(AUTHOR)),
    ];
    let log = run_streams(steps, |context, _, call| match call {
        Call::Stream(StreamEvent::Accepted { .. }) => Some(format!("{:?}", context.listen(PORT))),
        Call::Edit(_) => {
            context.connect_stream(NodeId::Backend, PORT + 1);
            None
        }
        _ => None,
    });
    let expected = [
        (10, "Err(AddressInUse)"),
        (1_020, "client 0: Refused"),
        (2_010, "client 0: Reset"),
        (3_020, "client 0: Unreachable"),
    ];
    assert_log(&log, &expected);
}

#[test]
fn silent_break_is_reported_only_to_an_end_that_sends_or_has_a_keepalive() {
    type Preparation = fn(&mut Context<'_>, StreamId);
    let write_byte: Preparation = |context, stream| _ = context.write_stream(stream, b"x");
    let fill_buffer: Preparation =
        |context, stream| _ = context.write_stream(stream, &[0; 200_000]);
    let set_keepalive: Preparation =
        |context, stream| _ = context.set_stream_keepalive(stream, Duration::from_secs(7));
    for (prepare, edit_time, failure_time) in [
        (write_byte, 1_000, None),
        (write_byte, 3_000, Some(63_000)),
        (fill_buffer, 1_000, Some(62_000)),
        (set_keepalive, 1_000, Some(9_000)),
        (set_keepalive, 3_000, Some(10_000)),
    ] {
        let silent_break = Action::HalfOpenConnections(action::HalfOpenConnections {
            client: AUTHOR,
            notified: None,
        });
        let mut steps = [(edit_time, create_edit(AUTHOR)), (2_000, silent_break)];
        steps.sort_by_key(|(time, _)| *time);
        let log = run_streams(steps, move |context, stream, call| {
            if let Call::Edit(_) = call {
                prepare(context, stream);
            }
            None
        });
        assert_log(
            &log,
            failure_time
                .map(|time| (time, "client 0: TimedOut"))
                .as_slice(),
        );
    }
}

#[test]
fn power_loss_resets_an_idle_stream_only_when_it_sends() {
    for (unsynced_writes, expected_millis) in [
        (UnsyncedWrites::Keep, 1_000..2_000),
        (UnsyncedWrites::Lose, 50_000..51_000),
    ] {
        let steps = [
            (1_000, create_crash(NodeId::Backend, None, unsynced_writes)),
            (50_000, create_edit(AUTHOR)),
        ];
        let log = run_streams(steps, |context, stream, call| {
            if let Call::Edit(_) = call {
                _ = context.write_stream(stream, b"request");
            }
            None
        });
        assert_eq!(log.len(), 1, "{log:?}");
        assert_eq!(log[0].1, "client 0: Reset");
        assert!(expected_millis.contains(&log[0].0), "{log:?}");
    }
}
