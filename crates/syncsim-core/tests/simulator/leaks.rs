//! Connections, timers and storage that accumulate, and the bounded designs that resemble them.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use syncsim_core::engine::stream::StreamEvent;
use syncsim_core::engine::{Context, Event, SyncScope};
use syncsim_core::id::{NodeId, Seed};
use syncsim_core::plan::{Action, Plan, action};

use crate::plans::*;
use crate::scripted_engine::*;

const CONNECTION_LEAK: &str = "settlement/connection_leak";
const HOUR_MILLIS: u64 = 3_600_000;
/// Enough for several seeds of each check that runs only in some.
const SEED_COUNT: u64 = 128;

/// Returns the outcomes other than a pass.
fn list_failures<S>(seed_count: u64, create_script: impl Fn() -> S) -> Vec<String>
where
    S: Fn(&mut State, &mut Context<'_>, Call<'_>) + 'static,
{
    let execute_seed = |seed| {
        let mut plan = create_one_edit_plan();
        plan.seed = Seed(seed);
        execute_unrecorded(&plan, create_script()).describe_outcome()
    };
    let outcomes: BTreeSet<_> = (0..seed_count).map(execute_seed).collect();
    (outcomes.into_iter())
        .filter(|outcome| outcome != "pass")
        .collect()
}

#[test]
fn pool_of_any_realistic_size_passes_and_endless_growth_fails() {
    for (pool_size, expected) in [
        (300, "pass"),
        (4_000, "pass"),
        (usize::MAX, CONNECTION_LEAK),
    ] {
        let pool = RefCell::new(BTreeSet::new());
        let execution = execute_unrecorded(&create_one_edit_plan(), move |state, context, call| {
            let mut pool = pool.borrow_mut();
            match call {
                Call::Event(
                    Event::ConnectionOpened { connection, .. }
                    | Event::ConnectionClosed { connection, .. },
                ) if pool.contains(&connection) => return,
                Call::Event(Event::Timer { name: "fill", .. }) if pool.len() < pool_size => {
                    pool.insert(context.connect(NodeId::Backend));
                }
                Call::Start if context.get_node_id() == AUTHOR_NODE => {
                    run_correct_engine(state, context, call)
                }
                _ => return run_correct_engine(state, context, call),
            }
            context.set_timer("fill", 0, Duration::from_secs(60));
        });
        assert_eq!(execution.describe_outcome(), expected, "{pool_size}");
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cleanup {
    Complete,
    KeepsTimer,
    KeepsConnection,
    /// Closes a connection that has missed its heartbeats only 12 hours later.
    Late,
}

/// Returns an engine whose author has a heartbeat, and replaces a connection after a minute of silence.
fn create_heartbeat_script(cleanup: Cleanup) -> impl Fn(&mut State, &mut Context<'_>, Call<'_>) {
    let timer = Cell::new(None);
    let last_message_time = Cell::new(Duration::ZERO);
    let abandoned = RefCell::new(Vec::new());
    move |state, context, call| {
        if let Call::Event(Event::Message {
            connection,
            payload: b"ping",
            ..
        }) = call
        {
            return match context.get_node_id() {
                NodeId::Backend => context.send(connection, b"ping"),
                NodeId::Client(_) => last_message_time.set(context.get_simulator_time()),
            };
        }
        if context.get_node_id() != AUTHOR_NODE {
            return run_correct_engine(state, context, call);
        }
        let now = context.get_simulator_time();
        let set_timer = |context: &mut Context<'_>| {
            timer.set(Some(context.set_timer(
                "heartbeat",
                0,
                Duration::from_secs(30),
            )));
        };
        match call {
            Call::Event(Event::ConnectionClosed { connection, .. })
                if abandoned.borrow().contains(&connection) =>
            {
                return;
            }
            Call::Event(Event::ConnectionClosed { .. }) => {
                if let Some(timer) = timer.get().filter(|_| cleanup != Cleanup::KeepsTimer) {
                    context.cancel_timer(timer);
                }
            }
            Call::Event(Event::ConnectionOpened { .. }) => {
                last_message_time.set(now);
                set_timer(context);
            }
            Call::Event(Event::Timer {
                name: "close",
                token,
                ..
            }) => context.close(abandoned.borrow()[token as usize]),
            Call::Event(Event::Timer {
                name: "heartbeat", ..
            }) => {
                let is_silent = now - last_message_time.get() > Duration::from_secs(65);
                let Some(connection) = is_silent.then(|| state.connections.pop_first()).flatten()
                else {
                    crate::idle::send_pings(state, context);
                    return set_timer(context);
                };
                let token = abandoned.borrow().len() as u64;
                abandoned.borrow_mut().push(connection);
                match cleanup {
                    Cleanup::KeepsConnection => {}
                    Cleanup::Late => {
                        _ = context.set_timer(
                            "close",
                            token,
                            Duration::from_millis(12 * HOUR_MILLIS),
                        )
                    }
                    Cleanup::Complete | Cleanup::KeepsTimer => context.close(connection),
                }
                context.connect(NodeId::Backend);
            }
            _ => {}
        }
        run_correct_engine(state, context, call);
    }
}

#[test]
fn connection_or_timer_that_each_reconnection_leaves_behind_fails() {
    for (cleanup, expected) in [
        (Cleanup::Complete, None),
        (Cleanup::Late, None),
        (Cleanup::KeepsTimer, Some("settlement/timer_leak")),
        (Cleanup::KeepsConnection, Some(CONNECTION_LEAK)),
    ] {
        let failures = list_failures(SEED_COUNT, || create_heartbeat_script(cleanup));
        assert_eq!(failures, expected.as_slice(), "{cleanup:?}");
    }
}

#[test]
fn failed_stream_that_is_never_closed_fails() {
    for (is_closed_by_backend, expected) in [(true, None), (false, Some(CONNECTION_LEAK))] {
        let script = move |state: &mut State, context: &mut Context<'_>, call: Call<'_>| {
            let is_backend = context.get_node_id() == NodeId::Backend;
            match call {
                Call::Start if is_backend => context.listen(80).unwrap(),
                Call::Start | Call::Event(Event::Timer { name: "stream", .. }) => {
                    context.connect_stream(NodeId::Backend, 80);
                }
                Call::Stream(StreamEvent::Failed { stream, .. }) if !is_backend => {
                    context.close_stream(stream).unwrap();
                    context.set_timer("stream", 0, Duration::from_secs(5));
                }
                Call::Stream(StreamEvent::Failed { stream, .. }) if is_closed_by_backend => {
                    context.close_stream(stream).unwrap();
                }
                _ => {}
            }
            run_correct_engine(state, context, call);
        };
        assert_eq!(list_failures(SEED_COUNT, || script), expected.as_slice());
    }
}

/// Returns a plan with 10 resets of the reader, and then an edit in each of 30 hours.
fn create_plan_with_resets() -> Plan {
    let reset = || Action::ResetConnections(action::ResetConnections { client: READER });
    let resets = (1..=10).map(|index| (index * 10_000, reset()));
    let edits = (1..=30).map(|index| (index * HOUR_MILLIS, create_edit(AUTHOR)));
    let mut plan = create_plan(resets.chain(edits));
    plan.barrier = plan.steps.last().unwrap().at;
    plan
}

#[test]
fn backend_that_never_drops_a_closed_subscriber_fails() {
    for (retention_hours, expected) in [(24, "pass"), (1_000, CONNECTION_LEAK)] {
        let expiry_times = RefCell::new(BTreeMap::new());
        let execution =
            execute_unrecorded(&create_plan_with_resets(), move |state, context, call| {
                let now = context.get_simulator_time();
                let mut expiry_times = expiry_times.borrow_mut();
                if let (Call::Event(Event::ConnectionClosed { connection, .. }), NodeId::Backend) =
                    (call, context.get_node_id())
                {
                    expiry_times.insert(
                        connection,
                        now + Duration::from_millis(retention_hours * HOUR_MILLIS),
                    );
                    return;
                }
                run_correct_engine(state, context, call);
                (state.connections)
                    .retain(|id| expiry_times.get(id).is_none_or(|&time| now < time));
            });
        assert_eq!(execution.describe_outcome(), expected);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Compaction {
    Never,
    AtBytes(usize),
    Daily,
    AtStart,
}

#[test]
fn storage_that_grows_while_idle_fails_unless_it_is_compacted() {
    let leak = Some("settlement/storage_leak");
    for (record_bytes, compaction, expected) in [
        (100, Compaction::Never, leak),
        (100_000, Compaction::Never, leak),
        (1_000, Compaction::AtBytes(10 << 20), None),
        (10_000, Compaction::Daily, None),
        (1_000, Compaction::AtStart, None),
    ] {
        let script = move |state: &mut State, context: &mut Context<'_>, call: Call<'_>| {
            run_correct_engine(state, context, call);
            let is_tick = matches!(call, Call::Event(Event::Timer { name: "tick", .. }));
            if context.get_node_id() != AUTHOR_NODE || !(is_tick || matches!(call, Call::Start)) {
                return;
            }
            let file = context.open_file("heartbeats");
            let length = context.read_file(file).len();
            let is_due = match compaction {
                Compaction::Never => false,
                Compaction::AtBytes(max_length) => length > max_length,
                Compaction::Daily => context.get_simulator_time().as_secs() % 86_400 < 30,
                Compaction::AtStart => !is_tick,
            };
            if is_due {
                context.set_file_length(file, 0);
            } else {
                context.write_file(file, length as u64, &vec![1; record_bytes]);
            }
            context.start_sync(SyncScope::All);
            context.set_timer("tick", 0, Duration::from_secs(30));
        };
        assert_eq!(
            list_failures(16, || script),
            expected.as_slice(),
            "{record_bytes}, {compaction:?}"
        );
    }
}

#[test]
fn connection_for_each_edit_fails_unless_a_pool_bounds_them() {
    use syncsim_core::contract::EditKind::{Custom, SetTitle};
    for (kind, pool_size, expected) in [
        (SetTitle, 200, &["pass"][..]),
        (SetTitle, usize::MAX, &["pass", CONNECTION_LEAK]),
        // Each document may have its own connection.
        (Custom("create_document".into()), usize::MAX, &["pass"]),
    ] {
        let mut update = create_edit(AUTHOR);
        if let Action::Edit(intent) = &mut update {
            intent.kind = kind;
        }
        let execute_seed = |seed| {
            let mut plan = create_plan((1..=20).map(|index| (index * 1_000, update.clone())));
            plan.seed = Seed(seed);
            let pool = RefCell::new(BTreeSet::new());
            let execution = execute_unrecorded(&plan, move |state, context, call| {
                let mut pool = pool.borrow_mut();
                match call {
                    Call::Start if context.get_node_id() == AUTHOR_NODE => pool.clear(),
                    Call::Edit(_) if pool.len() < pool_size => {
                        pool.insert(context.connect(NodeId::Backend));
                    }
                    Call::Event(
                        Event::ConnectionOpened { connection, .. }
                        | Event::ConnectionClosed { connection, .. },
                    ) if pool.contains(&connection) => return,
                    _ => {}
                }
                run_correct_engine(state, context, call)
            });
            execution.describe_outcome()
        };
        let outcomes = BTreeSet::from_iter((0..32).map(execute_seed));
        assert_eq!(Vec::from_iter(outcomes), expected, "{pool_size}");
    }
}

#[test]
fn timer_for_each_edit_fails_unless_it_ends() {
    const LEAK: &[&str] = &["pass", "settlement/timer_leak"];
    let mut update = create_edit(AUTHOR);
    if let Action::Edit(intent) = &mut update {
        intent.kind = syncsim_core::contract::EditKind::SetTitle;
    }
    for (period_seconds, firing_count, event_limit, expected) in [
        (3_600, 20, 10_000_000, &["pass"][..]),
        (3_600, u64::MAX, 10_000_000, LEAK),
        (2, 2_000, 10_000_000, &["pass"]),
        (8, 2_000, 2_000_000, &["pass"]),
        (2, u64::MAX, 20_000_000, LEAK),
    ] {
        let period = Duration::from_secs(period_seconds);
        let execute_seed = |seed| {
            let mut plan = create_plan((1..=10).map(|index| (index * 1_000, update.clone())));
            plan.event_limit = event_limit;
            plan.seed = Seed(seed);
            let execution = execute_unrecorded(&plan, move |state, context, call| {
                match call {
                    Call::Edit(_) => _ = context.set_timer("watch", firing_count, period),
                    Call::Event(Event::Timer {
                        name: "watch",
                        token: token @ 1..,
                        ..
                    }) => {
                        context.set_timer("watch", token - 1, period);
                    }
                    _ => {}
                }
                run_correct_engine(state, context, call)
            });
            execution.describe_outcome()
        };
        let outcomes = BTreeSet::from_iter((0..32).map(execute_seed));
        assert_eq!(Vec::from_iter(outcomes), expected, "{firing_count}");
    }
}
