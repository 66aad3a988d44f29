//! The idle budget, dead connections at the barrier, and the backend's pause.

use std::cell::Cell;
use std::time::Duration;

use syncsim_core::contract::{Check, Contract, TransportMode};
use syncsim_core::engine::file_system::Access;
use syncsim_core::engine::{Context, Event, SyncScope};
use syncsim_core::id::{NodeId, NotebookId};
use syncsim_core::plan::{Action, NetworkCondition, Plan, action};
use syncsim_core::random::Probability;
use syncsim_core::time::VirtualDuration;
use syncsim_core::trace::TraceEvent;

use crate::plans::*;
use crate::scripted_engine::*;

const DAY_MILLIS: u64 = 86_400_000;
pub const ENDLESS_ACTIVITY: &str = "settlement/endless_activity";

type Tick = fn(&mut State, &mut Context<'_>);

#[derive(Clone, Copy, Debug)]
enum Trigger {
    Start(NodeId),
    Edit,
}

/// Returns the correct engine with a timer that `trigger` starts and that repeats `on_tick`.
fn add_ticks(
    trigger: Trigger,
    period_millis: u64,
    on_tick: impl Fn(&mut State, &mut Context<'_>),
) -> impl Fn(&mut State, &mut Context<'_>, Call<'_>) {
    move |state, context, call| {
        if let Call::Event(Event::Message {
            payload: b"ping", ..
        }) = call
        {
            return;
        }
        run_correct_engine(state, context, call);
        match (call, trigger) {
            (Call::Event(Event::Timer { name: "tick", .. }), _) => on_tick(state, context),
            (Call::Edit(_), Trigger::Edit) => {}
            (Call::Start, Trigger::Start(node)) if node == context.get_node_id() => {}
            _ => return,
        }
        context.set_timer("tick", 0, Duration::from_millis(period_millis));
    }
}

pub fn send_pings(state: &mut State, context: &mut Context<'_>) {
    for &connection in &state.connections {
        context.send(connection, b"ping");
    }
}

pub fn write_value(_: &mut State, context: &mut Context<'_>) {
    context.put_value(b"tick", b"value");
}

pub fn has_phase(execution: &Execution, expected: &str) -> bool {
    let mut records = execution.recording.records.iter();
    records.any(|record| matches!(&record.event, TraceEvent::Phase { name } if name == expected))
}

#[test]
fn default_budget_admits_polling_and_no_livelock() {
    let client = Trigger::Start(AUTHOR_NODE);
    let backend = Trigger::Start(NodeId::Backend);
    let send_many_pings: Tick = |state, context| (0..20).for_each(|_| send_pings(state, context));
    let sync_disk: Tick = |_, context| _ = context.start_sync(SyncScope::All);
    let cases: [(Trigger, u64, Tick, &str); 15] = [
        (client, 100, send_pings, "pass"),
        (client, 1_000, send_many_pings, "pass"),
        (client, 1_000, write_value, "pass"),
        (backend, 100, send_pings, "pass"),
        (backend, 20, sync_disk, "pass"),
        (Trigger::Edit, 1_000, send_pings, "pass"),
        (Trigger::Edit, 20, |_, _| {}, "pass"),
        (Trigger::Edit, 500, send_pings, ENDLESS_ACTIVITY),
        (Trigger::Edit, 1, write_value, ENDLESS_ACTIVITY),
        (client, 20, send_pings, ENDLESS_ACTIVITY),
        (client, 500, write_value, "pass"),
        (client, 20, write_value, ENDLESS_ACTIVITY),
        (Trigger::Edit, 500, write_value, ENDLESS_ACTIVITY),
        (Trigger::Edit, 2_000, write_value, ENDLESS_ACTIVITY),
        (backend, 20, send_pings, ENDLESS_ACTIVITY),
    ];
    for (trigger, period_millis, on_tick, expected) in cases {
        let script = add_ticks(trigger, period_millis, on_tick);
        let execution = execute_script(&create_one_edit_plan(), script);
        let outcome = execution.describe_outcome();
        assert_eq!(outcome, expected, "{trigger:?}, {period_millis} ms");
    }
}

#[test]
fn store_into_a_mapping_is_a_write_only_if_it_causes_disk_traffic() {
    let client = Trigger::Start(AUTHOR_NODE);
    for (trigger, syncs, expected) in [
        (client, false, "pass"),
        (Trigger::Edit, false, "pass"),
        (client, true, ENDLESS_ACTIVITY),
        (Trigger::Edit, true, ENDLESS_ACTIVITY),
    ] {
        // A JVM stores its clock into its `hsperfdata` file at this rate.
        let script = add_ticks(trigger, 50, move |_, context| {
            let ticks = context.get_simulator_time().as_micros().to_le_bytes();
            let file = context.open_file("counters");
            if context.read_file(file).is_empty() {
                context.write_file(file, 0, &ticks);
            }
            let handle = context.open_handle(file, Access::ReadWrite).unwrap();
            context.store_mapped_pages(handle, 0, &ticks).unwrap();
            if syncs {
                context.start_handle_sync(handle).unwrap();
            }
            context.close_handle(handle).unwrap();
        });
        let execution = execute_script(&create_one_edit_plan(), script);
        assert_eq!(
            execution.describe_outcome(),
            expected,
            "{trigger:?}, {syncs}"
        );
    }
}

#[test]
fn many_notebooks_excuse_many_slow_polls_but_no_fast_echo() {
    let mut plan = create_one_edit_plan();
    plan.clients[0].notebooks = (0..50).map(NotebookId).collect();
    for (loop_count, delay_millis, expected) in [(50, 2_000, "pass"), (1, 500, ENDLESS_ACTIVITY)] {
        let delay = Duration::from_millis(delay_millis);
        let execution = execute_script(&plan, move |state, context, call| match call {
            Call::Event(Event::Timer { name: "tick", .. }) => send_pings(state, context),
            Call::Event(Event::Message {
                connection,
                payload: b"ping",
                ..
            }) => match context.get_node_id() {
                NodeId::Backend => context.send(connection, b"ping"),
                NodeId::Client(_) => _ = context.set_timer("tick", 0, delay),
            },
            Call::Edit(_) => {
                run_correct_engine(state, context, call);
                (0..loop_count).for_each(|_| send_pings(state, context));
            }
            _ => run_correct_engine(state, context, call),
        });
        assert_eq!(execution.describe_outcome(), expected);
    }
}

#[test]
fn contract_can_raise_the_idle_budget_or_disable_the_check() {
    let default_contract = create_contract(TransportMode::Ordered);
    let raised = Contract {
        idle_budget: 120,
        ..default_contract.clone()
    };
    let disabled = Contract {
        disabled_checks: [Check::EndlessActivity].into(),
        ..default_contract
    };
    for (contract, expected_count) in [(raised, Some(&1)), (disabled, None)] {
        let script = add_ticks(Trigger::Edit, 500, send_pings);
        let execution = execute_with_contract(&create_one_edit_plan(), contract, script);
        assert_eq!(execution.describe_outcome(), "pass");
        let check_counts = &execution.result.coverage.check_counts;
        assert_eq!(check_counts.get("endless_activity"), expected_count);
    }
}

#[test]
fn contract_can_admit_endless_writes_by_its_idle_budget_or_by_disabling_the_check() {
    // The shortest delay is 17 s by default, and 6 doublings of the budget bring it below 500 ms.
    for (idle_budget, disabled_check, expected) in [
        (90 << 5, None, ENDLESS_ACTIVITY),
        (90 << 6, None, "pass"),
        (90, Some(Check::EndlessActivity), "pass"),
    ] {
        let contract = Contract {
            idle_budget,
            disabled_checks: disabled_check.into_iter().collect(),
            ..create_contract(TransportMode::Ordered)
        };
        let script = add_ticks(Trigger::Edit, 500, write_value);
        let execution = execute_with_contract(&create_one_edit_plan(), contract, script);
        assert_eq!(execution.describe_outcome(), expected, "{idle_budget}");
    }
}

#[test]
fn compaction_in_many_steps_after_the_timeout_passes() {
    let script = add_ticks(Trigger::Start(AUTHOR_NODE), 20, |state, context| {
        if (1_220..1_310).contains(&context.get_simulator_time().as_secs()) {
            write_value(state, context);
        }
    });
    let execution = execute_script(&create_one_edit_plan(), script);
    assert_eq!(execution.describe_outcome(), "pass");
}

/// Returns a plan of a week with an edit every 5 minutes of its first hours.
pub fn create_busy_plan(first_step: Action) -> Plan {
    let edits = (0..40).map(|index| (1_000 + index * 300_000, create_edit(AUTHOR)));
    let mut plan = create_plan([(0, first_step)].into_iter().chain(edits));
    plan.barrier = to_duration(7 * DAY_MILLIS).into();
    plan
}

#[test]
fn livelock_fails_long_before_the_barrier_and_names_its_timer() {
    let plan = create_busy_plan(create_edit(READER));
    let execution = execute_script(&plan, add_ticks(Trigger::Edit, 20, send_pings));
    assert_eq!(execution.describe_outcome(), ENDLESS_ACTIVITY);
    assert!(execution.get_violation().message.contains("`tick`"));
    assert!(!has_phase(&execution, "barrier"));
    assert!(execution.result.event_count < 400_000);
}

#[test]
fn plan_runs_again_as_written_after_a_probe_that_finds_no_livelock() {
    let loss = create_condition(NetworkCondition::Loss(Probability::from_percent(10)));
    let last_edit_time = std::rc::Rc::new(Cell::new(Duration::ZERO));
    let edit_time = last_edit_time.clone();
    // Each edit keeps the author busy for 8 minutes, which the contract allows.
    let script = add_ticks(Trigger::Start(AUTHOR_NODE), 40, move |state, context| {
        if context
            .get_simulator_time()
            .saturating_sub(edit_time.get())
            .as_secs()
            < 480
        {
            write_value(state, context);
        }
    });
    let mut plan = create_busy_plan(loss);
    plan.barrier = plan.steps.last().unwrap().at;
    let execution = execute_script(&plan, move |state, context, call| {
        if matches!(call, Call::Edit(_)) {
            last_edit_time.set(context.get_simulator_time());
        }
        script(state, context, call);
    });
    assert_eq!(execution.describe_outcome(), "pass");
    assert_ne!(execution.recording.restart_count, 0);
    assert!(!has_phase(&execution, "idle_probe"));
    let is_edit = |event: &TraceEvent<'_>| matches!(event, TraceEvent::Edit { .. });
    let edit_times = execution.list_times(AUTHOR_NODE, is_edit);
    let planned_times = plan.steps[1..].iter().map(|step| step.at.0 / 1_000);
    assert_eq!(edit_times, Vec::from_iter(planned_times));
}

#[test]
fn dead_connection_must_be_noticed_within_the_convergence_time() {
    let half_open = Action::HalfOpenConnections(action::HalfOpenConnections {
        client: READER,
        notified: None,
    });
    let plan = create_plan([(500, half_open), (1_000, create_edit(AUTHOR))]);
    let cases: [(u64, Tick, &str); 3] = [
        (60_000, |_, _| {}, "pass"),
        (300 * DAY_MILLIS, |_, _| {}, "convergence/different_states"),
        (300 * DAY_MILLIS, send_pings, "pass"),
    ];
    for (timeout_millis, on_tick, expected) in cases {
        let mut contract = create_contract(TransportMode::Ordered);
        contract.transport_timeout = to_duration(timeout_millis);
        let script = add_ticks(Trigger::Start(READER_NODE), 30_000, on_tick);
        let execution = execute_with_contract(&plan, contract, script);
        assert_eq!(execution.describe_outcome(), expected);
    }
}

#[test]
fn keepalive_is_that_of_the_part_that_a_process_runs() {
    let half_open = Action::HalfOpenConnections(action::HalfOpenConnections {
        client: READER,
        notified: None,
    });
    let plan = create_plan([(500, half_open), (1_000, create_edit(AUTHOR))]);
    let [short, long] = [60_000, 300 * DAY_MILLIS].map(to_duration);
    for (current, previous, expected) in [
        (short, long, "pass"),
        (long, short, "convergence/different_states"),
    ] {
        let mut contract = create_contract(TransportMode::Ordered);
        contract.transport_timeout = previous;
        contract.part_transport_timeouts = [((0, None), current), ((1, None), previous)].into();
        let script = add_ticks(Trigger::Start(READER_NODE), 30_000, |_, _| {});
        let execution = execute_with_contract(&plan, contract, script);
        assert_eq!(execution.describe_outcome(), expected);
    }
}

/// Returns a plan with 3 edits, in which both clients are suspended from 10 s until day 7.
fn create_paused_plan() -> Plan {
    let week_millis = 7 * DAY_MILLIS;
    let suspend = |client| {
        Action::Suspend(action::Suspend {
            client,
            duration: to_duration(week_millis - 10_000),
        })
    };
    let mut plan = create_plan([
        (1_000, create_edit(AUTHOR)),
        (2_000, create_edit(READER)),
        (10_000, suspend(AUTHOR)),
        (10_000, suspend(READER)),
        (week_millis + 1_000, create_edit(AUTHOR)),
    ]);
    plan.barrier = plan.steps[4].at + VirtualDuration::from_secs(1);
    plan
}

fn list_job_times(tick_millis: u64) -> (Vec<u64>, u64) {
    let script = add_ticks(Trigger::Start(NodeId::Backend), tick_millis, |_, _| {});
    let execution = execute_script(&create_paused_plan(), move |state, context, call| {
        script(state, context, call);
        if matches!(call, Call::Start) {
            context.set_timer("job", 0, Duration::from_millis(DAY_MILLIS));
        }
    });
    assert_eq!(execution.describe_outcome(), "pass");
    let is_job =
        |event: &TraceEvent<'_>| matches!(event, TraceEvent::TimerFired { name } if name == "job");
    let job_times = execution.list_times(NodeId::Backend, is_job);
    (job_times, execution.result.event_count)
}

#[test]
fn backend_pauses_with_the_clients_and_then_fires_its_due_timers() {
    let (job_times, event_count) = list_job_times(100);
    assert_eq!(job_times, [7 * DAY_MILLIS]);
    // Without a pause the ticks alone would be 6 million events.
    assert!(event_count < 30_000, "{event_count} events");
}

#[test]
fn backend_with_few_timers_does_not_pause() {
    assert_eq!(list_job_times(3_600_000).0, [DAY_MILLIS]);
}

#[test]
fn fixed_rate_interval_may_make_up_for_the_pause() {
    let period = Duration::from_secs(60);
    let execution = execute_script(&create_paused_plan(), move |state, context, call| {
        run_correct_engine(state, context, call);
        let now = context.get_simulator_time();
        let due_time = match call {
            Call::Start if context.get_node_id() == NodeId::Backend => now + period,
            Call::Event(Event::Timer {
                name: "tick",
                token,
                ..
            }) => Duration::from_micros(token) + period,
            _ => return,
        };
        write_value(state, context);
        let token = due_time.as_micros() as u64;
        context.set_timer("tick", token, due_time.saturating_sub(now));
    });
    assert_eq!(execution.describe_outcome(), "pass");
}
