//! Several processes on one device, and a backend of several services.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use syncsim_core::engine::file_system::{Access, LockMode, OpenMode};
use syncsim_core::engine::*;
use syncsim_core::id::{ClientId, NodeId, Seed};
use syncsim_core::index::{DeviceIndex, ProcessIndex};
use syncsim_core::plan::*;
use syncsim_core::random::RandomKey;
use syncsim_core::time::ClockOffset;
use syncsim_core::trace::TraceEvent;

use crate::plans::*;
use crate::scripted_engine::*;

const DATABASE: ProcessIndex = ProcessIndex(1);
const FIRST_TAB: ProcessIndex = ProcessIndex(2);
const SECOND_TAB: ProcessIndex = ProcessIndex(3);
/// The end of the plans' steps and of their downtimes, in milliseconds.
const BARRIER_MILLIS: u64 = 100_000;

/// Two services on a device each, two tabs on the author's device, and the reader.
fn create_topology() -> Topology {
    let nodes = [NodeId::Backend, NodeId::Backend, AUTHOR_NODE, READER_NODE];
    let processes = [
        (0, "api"),
        (1, "database"),
        (2, "first"),
        (2, "second"),
        (3, "reader"),
    ];
    let create_process = |(device, name): (u32, &str)| ProcessPlan {
        starts_closed: false,
        device: DeviceIndex(device),
        name: name.to_owned(),
    };
    Topology {
        devices: nodes.map(DevicePlan::new).into(),
        processes: processes.map(create_process).into(),
    }
}

fn create_topology_plan(steps: impl IntoIterator<Item = (u64, ProcessIndex, Action)>) -> Plan {
    let steps = Vec::from_iter(steps);
    let mut plan = create_plan(steps.iter().map(|(at, _, action)| (*at, action.clone())));
    for (step, (_, process, _)) in plan.steps.iter_mut().zip(steps) {
        step.process = Some(process);
    }
    plan.topology = Some(create_topology());
    plan
}

fn get_name(context: &Context<'_>) -> String {
    context.get_process_plan().name.clone()
}

/// For each process name, the values that a script has logged with their times in milliseconds.
type Log<T> = BTreeMap<String, Vec<(u64, T)>>;

/// Returns what `script` yields before the barrier.
fn collect_values<T: PartialEq + 'static>(
    plan: &Plan,
    script: impl Fn(&mut Context<'_>, Call<'_>) -> Option<T> + 'static,
) -> Log<T> {
    let log = Rc::new(RefCell::new(Log::new()));
    let script_log = log.clone();
    execute_script(plan, move |_, context, call| {
        let time = context.get_simulator_time().as_millis() as u64;
        // Each plan is executed twice.
        if time == 0 && matches!(call, Call::Start) && get_name(context) == "api" {
            script_log.borrow_mut().clear();
        }
        if let Some(value) = script(context, call).filter(|_| time < BARRIER_MILLIS) {
            let mut log = script_log.borrow_mut();
            log.entry(get_name(context))
                .or_default()
                .push((time, value));
        }
    });
    log.take()
}

/// An edit writes without a sync. Yields at each start whether that write is on the disk.
fn probe_unsynced_write(context: &mut Context<'_>, call: Call<'_>) -> Option<bool> {
    if let Call::Edit(_) = call {
        context.put_value(b"key", b"value");
    }
    matches!(call, Call::Start).then(|| context.get_value(b"key").is_some())
}

/// `api` forwards each message to `database` and back, and stores nothing. Each tab merges what
/// the other has stored before it writes.
fn run_distributed_engine(state: &mut State, context: &mut Context<'_>, call: Call<'_>) {
    if get_name(context) != "api" {
        state
            .items
            .extend(context.get_value(b"items").unwrap_or_default());
        return run_correct_engine(state, context, call);
    }
    match call {
        Call::Start | Call::Event(Event::Timer { .. }) => {
            _ = context.connect_to_service("database")
        }
        Call::Event(Event::ConnectionOpened { connection, peer }) => {
            state.connections.insert(connection);
            if peer == NodeId::Backend {
                state.upstream = Some(connection);
                context.send(connection, &Vec::from_iter(state.items.iter().copied()));
            }
        }
        Call::Event(Event::ConnectionClosed { connection, .. }) => {
            let was_open = state.connections.remove(&connection);
            if !was_open || state.upstream.take_if(|id| *id == connection).is_some() {
                context.set_timer("reconnect", 0, Duration::from_secs(5));
            }
        }
        Call::Event(Event::Message {
            peer: NodeId::Backend,
            payload,
            connection,
        }) => {
            for &client in state.connections.iter().filter(|&&id| id != connection) {
                context.send(client, payload);
            }
        }
        Call::Event(Event::Message { payload, .. }) => {
            state.items.extend(payload);
            if let Some(upstream) = state.upstream {
                context.send(upstream, payload);
            }
        }
        Call::Edit(_) | Call::Event(_) | Call::Stream(_) | Call::Device(_) => {}
    }
}

#[test]
fn explicit_default_topology_has_the_trace_of_an_absent_one() {
    let crash = create_crash(AUTHOR_NODE, None, UnsyncedWrites::Lose);
    let mut plan = create_plan([
        (1_000, create_edit(AUTHOR)),
        (1_002, crash),
        (5_000, create_edit(READER)),
    ]);
    let expected = execute_script(&plan, run_correct_engine).result;
    plan.topology = Some(Topology::create_default([AUTHOR, READER]));
    assert_eq!(execute_script(&plan, run_correct_engine).result, expected);
}

#[test]
fn processes_of_a_device_share_its_clock_and_link_but_not_their_version() {
    let shift = Action::ShiftClock(action::ShiftClock {
        node: AUTHOR_NODE,
        offset: ClockOffset(7_000_000),
    });
    let offline = Action::Offline(action::Offline {
        client: AUTHOR,
        duration: to_duration(500),
        silent: false,
    });
    let plan = create_topology_plan([(0, SECOND_TAB, shift), (1_000, FIRST_TAB, offline)]);
    let log = collect_values(&plan, |context, _| {
        let clock_error = (context.get_wall_clock() - context.get_simulator_time()).as_secs() % 60;
        Some((clock_error, context.is_online()))
    });
    for name in ["first", "second"] {
        let expected = [(0, true), (1_000, false), (1_500, true)];
        assert_eq!(
            log[name],
            expected.map(|(time, is_online)| (time, (7, is_online)))
        );
    }
    assert_eq!(log["reader"], [(0, (0, true))]);
}

#[test]
fn process_crash_stops_one_process_and_keeps_the_shared_page_cache() {
    let crash = create_crash(AUTHOR_NODE, None, UnsyncedWrites::Keep);
    let plan = create_topology_plan([
        (1_000, FIRST_TAB, create_edit(AUTHOR)),
        (2_000, SECOND_TAB, crash),
    ]);
    let log = collect_values(&plan, probe_unsynced_write);
    assert_eq!(log["first"], [(0, false)]);
    assert_eq!(log["second"], [(0, false), (4_000, true)]);
}

#[test]
fn power_loss_and_wipe_stop_every_process_of_one_device() {
    let power_loss = create_crash(AUTHOR_NODE, None, UnsyncedWrites::Lose);
    let wipe = Action::Wipe(action::Wipe {
        client: AUTHOR,
        downtime: to_duration(2_000),
    });
    for fault in [power_loss, wipe] {
        let plan = create_topology_plan([
            (1_000, FIRST_TAB, create_edit(AUTHOR)),
            (2_000, SECOND_TAB, fault),
        ]);
        let log = collect_values(&plan, probe_unsynced_write);
        assert_eq!(log["first"], [(0, false), (4_000, false)]);
        assert_eq!(log["second"], log["first"]);
        assert_eq!(log["reader"], [(0, false)]);
    }
}

#[test]
fn power_loss_of_one_service_spares_a_service_on_another_device_only() {
    let power_loss = create_crash(NodeId::Backend, None, UnsyncedWrites::Lose);
    let mut plan = create_topology_plan([(2_000, DATABASE, power_loss)]);
    let log = collect_values(&plan, probe_unsynced_write);
    assert_eq!(log["api"], [(0, false)]);
    assert_eq!(log["database"], [(0, false), (4_000, false)]);

    let topology = plan.topology.as_mut().unwrap();
    topology.devices.remove(0);
    for process in &mut topology.processes[1..] {
        process.device.0 -= 1;
    }
    let log = collect_values(&plan, probe_unsynced_write);
    assert_eq!(log["api"], [(0, false), (4_000, false)]);
}

/// An edit writes its ID after a blocking sync. Yields the IDs that were on the disk before that.
fn probe_deferred_write(context: &mut Context<'_>, call: Call<'_>) -> Option<Vec<u8>> {
    let stored_ids = context.scan_prefix(b"").map(|(key, _)| key[0]).collect();
    if let Call::Edit(edit) = call {
        context.sync_blocking(SyncScope::All);
        context.put_value(&[edit.0 as u8], b"");
    }
    Some(stored_ids)
}

#[test]
fn no_process_sees_a_write_that_a_crash_has_prevented() {
    let crash = create_crash(AUTHOR_NODE, None, UnsyncedWrites::Keep);
    let plan = create_topology_plan([
        (1_000, FIRST_TAB, create_edit(AUTHOR)),
        (1_001, SECOND_TAB, create_edit(AUTHOR)),
        (1_002, FIRST_TAB, crash),
    ]);
    let log = collect_values(&plan, probe_deferred_write);
    assert_eq!(log["second"], [(0, vec![]), (1_002, vec![])]);
    assert_eq!(log["first"].last(), Some(&(3_002, vec![1])));
}

#[test]
fn process_crash_keeps_the_deferred_writes_of_another_process() {
    let crash = create_crash(AUTHOR_NODE, None, UnsyncedWrites::Keep);
    let plan = create_topology_plan([
        (1_000, FIRST_TAB, create_edit(AUTHOR)),
        (1_002, SECOND_TAB, crash),
    ]);
    let log = collect_values(&plan, probe_deferred_write);
    assert_eq!(log["second"], [(0, vec![]), (3_002, vec![0])]);
}

#[test]
fn blocking_syncs_of_one_process_do_not_starve_another() {
    let tabs = [FIRST_TAB, FIRST_TAB, FIRST_TAB, SECOND_TAB];
    let plan = create_topology_plan(tabs.map(|tab| (1_000, tab, create_edit(AUTHOR))));
    let log = collect_values(&plan, probe_deferred_write);
    assert_eq!(log["second"], [(0, vec![]), (1_005, vec![0])]);
}

#[test]
fn every_process_of_a_client_must_converge() {
    let plan = create_topology_plan([(1_000, FIRST_TAB, create_edit(AUTHOR))]);
    let execution = execute_script(&plan, |state, context, call| {
        if get_name(context) != "second" {
            run_distributed_engine(state, context, call);
        }
    });
    assert_eq!(execution.describe_outcome(), "convergence/different_states");
}

#[test]
fn recovery_restarts_every_service() {
    let plan = create_topology_plan([(1_000, SECOND_TAB, create_edit(AUTHOR))]);
    let execution = execute_script(&plan, run_distributed_engine);
    assert_eq!(execution.describe_outcome(), "pass");
    let records = execution.recording.records.iter();
    let crashes = records.filter(|record| {
        record.node == Some(NodeId::Backend) && record.event == TraceEvent::Crashed
    });
    assert_eq!(crashes.count(), 2);
}

#[test]
fn no_probe_crashes_a_service_alone_without_service_crash() {
    let mut plan = create_topology_plan([(1_000, FIRST_TAB, create_edit(AUTHOR))]);
    for seed in 0..16 {
        plan.seed = Seed(seed);
        let names = Rc::new(RefCell::new(Vec::new()));
        let started_names = names.clone();
        let execution = execute_script(&plan, move |state, context, call| {
            if matches!(call, Call::Start) {
                started_names.borrow_mut().push(get_name(context));
            }
            run_distributed_engine(state, context, call);
        });
        assert_eq!(execution.describe_outcome(), "pass");
        let count_starts = |name| names.borrow().iter().filter(|other| *other == name).count();
        assert!(
            count_starts("database") <= count_starts("api"),
            "seed {seed}"
        );
    }
}

#[test]
fn connecting_to_an_unknown_service_is_an_engine_error() {
    let execution = execute_script(&create_topology_plan([]), |_, context, _| {
        context.connect_to_service("cache");
    });
    assert_eq!(execution.describe_outcome(), "engine_error/invalid_peer");
}

fn draw_step(key: RandomKey) -> (ProcessIndex, Action) {
    let process = ProcessIndex(key.derive(0).draw_below(5) as u32);
    let node = create_topology().find_node(process).unwrap();
    let writes = [
        UnsyncedWrites::Keep,
        UnsyncedWrites::Lose,
        UnsyncedWrites::Tear,
    ];
    let effect_count = key.derive(1).draw_below(6) as u32;
    let trigger = (effect_count > 0).then_some((EffectKind::Any, effect_count));
    let crash = create_crash(node, trigger, writes[key.derive(2).draw_below(3) as usize]);
    let NodeId::Client(client) = node else {
        return (process, crash);
    };
    let duration = to_duration(key.derive(3).draw_below(3_000));
    let action = match key.derive(4).draw_below(12) {
        0 | 1 => crash,
        2 => Action::Offline(action::Offline {
            client,
            duration,
            silent: effect_count.is_multiple_of(2),
        }),
        3 => Action::Suspend(action::Suspend { client, duration }),
        4 => Action::Wipe(action::Wipe {
            client,
            downtime: duration,
        }),
        5 => Action::Restore(action::Restore {
            client,
            backup_age: duration,
            downtime: duration,
        }),
        6 => Action::ResetConnections(action::ResetConnections { client }),
        _ => create_edit(client),
    };
    (process, action)
}

#[test]
fn correct_engine_with_tabs_and_services_passes_under_random_faults() {
    for seed in 0..300 {
        let mut time = 1_000;
        let steps = (0..30).map(|index| {
            let key = RandomKey(seed).derive(index);
            time += [1, 4, 20, 3_000][key.draw_below(4) as usize];
            let (process, action) = draw_step(key);
            (time, process, action)
        });
        let last_edit = (BARRIER_MILLIS, SECOND_TAB, create_edit(AUTHOR));
        let mut plan = create_topology_plan(steps.chain([last_edit]));
        plan.seed = Seed(seed);
        let execution = execute_script(&plan, run_distributed_engine);
        assert_eq!(
            execution.describe_outcome(),
            "pass",
            "seed {seed}: {:?}",
            execution.result.outcome
        );
    }
}

#[test]
fn invalid_topology_is_refused_with_its_row() {
    type Change = fn(&mut Topology);
    let cases: [(Change, &str); 8] = [
        (
            |table| table.devices[3].node = ClientId(9).into(),
            "device 3 belongs to client 9",
        ),
        (
            |table| table.devices[0].node = AUTHOR_NODE,
            "client 0 has more than one device",
        ),
        (|table| table.devices.truncate(3), "client 1 has no device"),
        (
            |table| table.processes[4].device = DeviceIndex(4),
            "process 4 runs on device 4",
        ),
        (
            |table| table.processes.truncate(4),
            "device 3 runs no process",
        ),
        (
            |table| table.processes[3].name = "first".into(),
            "two processes with the name \"first\"",
        ),
        (
            |table| table.processes[0].name = "x".repeat(256),
            "the name of process 0 is longer",
        ),
        (
            |table| table.processes.swap(3, 4),
            "step 0: `topology` has no process 3",
        ),
    ];
    for (change_topology, expected) in cases {
        let mut plan = create_topology_plan([(1_000, SECOND_TAB, create_edit(AUTHOR))]);
        change_topology(plan.topology.as_mut().unwrap());
        let message = plan.validate().unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn removing_a_client_renumbers_the_processes_of_later_steps() {
    let mut plan = create_topology_plan([
        (1_000, SECOND_TAB, create_edit(AUTHOR)),
        (2_000, ProcessIndex(4), create_edit(READER)),
    ]);
    plan.clients.remove(0);
    plan.remove_unused_devices();
    assert_eq!(plan.validate(), Ok(()));
    let processes = Vec::from_iter(plan.steps.iter().map(|step| step.process));
    assert_eq!(processes, [Some(ProcessIndex(2))]);
}

#[test]
fn lock_excludes_another_process_until_its_holder_crashes() {
    let crash = create_crash(AUTHOR_NODE, None, UnsyncedWrites::Keep);
    let plan = create_topology_plan([
        (1_000, FIRST_TAB, create_edit(AUTHOR)),
        (2_000, SECOND_TAB, create_edit(AUTHOR)),
        (3_000, FIRST_TAB, crash),
        (4_000, SECOND_TAB, create_edit(AUTHOR)),
        (6_000, FIRST_TAB, create_edit(AUTHOR)),
    ]);
    let log = collect_values(&plan, |context, call| {
        matches!(call, Call::Edit(_)).then(|| {
            let handle = context
                .open_path("lock", Access::Write, OpenMode::Create)
                .unwrap();
            context
                .try_lock_range(handle, 0..1, LockMode::Exclusive)
                .is_ok()
        })
    });
    assert_eq!(log["first"], [(1_000, true), (6_000, false)]);
    assert_eq!(log["second"], [(2_000, false), (4_000, true)]);
}

#[test]
fn stream_reaches_the_named_service() {
    let plan = create_topology_plan([(1_000, SECOND_TAB, create_edit(AUTHOR))]);
    let log = collect_values(&plan, |context, call| {
        match call {
            Call::Start => context.listen(80).unwrap(),
            Call::Edit(_) => _ = context.connect_stream_to_service("database", 80),
            _ => {}
        }
        matches!(call, Call::Stream(_)).then_some(())
    });
    assert_eq!(Vec::from_iter(log.keys()), ["database", "second"]);
}

#[test]
fn latency_between_services_overrides_a_later_one_for_all_links() {
    let create_latency = |node, millis| {
        let latency = syncsim_core::distribution::Distribution::Constant(to_duration(millis));
        Action::Network(action::Network {
            from: node,
            to: node,
            duration: None,
            condition: NetworkCondition::Latency(latency),
        })
    };
    let mut plan = create_plan([
        (0, create_latency(Some(NodeId::Backend), 1)),
        (0, create_latency(None, 100)),
    ]);
    plan.topology = Some(create_topology());
    let log = collect_values(&plan, |context, call| {
        let is_sender = ["api", "reader"].contains(&get_name(context).as_str());
        match call {
            Call::Start if is_sender => _ = context.set_timer("connect", 0, Duration::from_secs(1)),
            Call::Event(Event::Timer { .. }) => _ = context.connect_to_service("database"),
            Call::Event(Event::ConnectionOpened { connection, .. }) if is_sender => {
                context.send(connection, b"query")
            }
            Call::Event(Event::Message { peer, .. }) => return Some(peer),
            _ => {}
        }
        None
    });
    // Each has a handshake of two packets, and one message.
    assert_eq!(
        log["database"],
        [(1_003, NodeId::Backend), (1_120, READER_NODE)]
    );
}
