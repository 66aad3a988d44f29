//! Processes that open, close and freeze on one device, and how they signal each other.

use syncsim_core::engine::file_system::{Access, LockMode, OpenMode};
use syncsim_core::engine::*;
use syncsim_core::index::{DeviceIndex, ProcessIndex};
use syncsim_core::plan::action::TabChange;
use syncsim_core::plan::*;
use syncsim_core::trace::TraceEvent;

use crate::plans::*;
use crate::scripted_engine::*;

const FIRST_TAB: ProcessIndex = ProcessIndex(1);
const SECOND_TAB: ProcessIndex = ProcessIndex(3);

fn create_change(change: TabChange) -> Action {
    action::Tab {
        client: AUTHOR,
        change,
    }
    .into()
}

fn create_tab_plan<const COUNT: usize>(steps: [(u64, ProcessIndex, Action); COUNT]) -> Plan {
    let mut plan = create_plan(steps.iter().map(|(at, _, action)| (*at, action.clone())));
    for (step, (_, process, _)) in plan.steps.iter_mut().zip(steps) {
        step.process = Some(process);
    }
    let mut topology = Topology::create_default([AUTHOR, READER]);
    topology.processes[1].name = "tab-1".into();
    topology.processes.push(ProcessPlan {
        device: DeviceIndex(1),
        name: "tab-2".into(),
        starts_closed: true,
    });
    plan.topology = Some(topology);
    plan
}

/// Returns the time in milliseconds and the process of each matching event before the barrier.
fn list_events(
    execution: &Execution,
    is_match: impl Fn(&TraceEvent<'_>) -> bool,
) -> Vec<(u64, &str)> {
    let records = execution.recording.records.iter();
    records
        .filter(|record| record.time.0 < 100_000_000 && is_match(&record.event))
        .filter_map(|record| Some((record.time.0 / 1_000, record.process.as_deref()?)))
        .collect()
}

#[test]
fn open_process_gets_the_edits_of_a_closed_one_and_the_last_one_stays_open() {
    let plan = create_tab_plan([
        (1_000, SECOND_TAB, create_edit(AUTHOR)),
        (2_000, SECOND_TAB, create_change(TabChange::Open)),
        (3_000, SECOND_TAB, create_edit(AUTHOR)),
        (
            4_000,
            FIRST_TAB,
            create_change(TabChange::Freeze(to_duration(9_000))),
        ),
        (5_000, FIRST_TAB, create_edit(AUTHOR)),
        (6_000, FIRST_TAB, create_change(TabChange::Close)),
        (7_000, SECOND_TAB, create_change(TabChange::Close)),
        (
            8_000,
            SECOND_TAB,
            create_change(TabChange::Reload(to_duration(500))),
        ),
    ]);
    let execution = execute_script(&plan, run_correct_engine);
    assert_eq!(execution.describe_outcome(), "pass");
    assert_eq!(
        list_events(&execution, |event| matches!(event, TraceEvent::Edit { .. })),
        [(1_000, "tab-1"), (3_000, "tab-2"), (6_000, "tab-2")]
    );
    assert_eq!(
        list_events(&execution, |event| *event == TraceEvent::Started),
        [(0, "tab-1"), (2_000, "tab-2"), (8_500, "tab-2")]
    );
    assert_eq!(execution.result.coverage.fault_counts["tab"], 4);
}

#[test]
fn acknowledged_edit_of_a_closed_process_must_be_uploaded_by_another() {
    let offline = action::Offline {
        client: AUTHOR,
        duration: to_duration(60_000),
        silent: false,
    };
    let plan = create_tab_plan([
        (500, FIRST_TAB, offline.into()),
        (1_000, SECOND_TAB, create_change(TabChange::Open)),
        (2_000, SECOND_TAB, create_edit(AUTHOR)),
        (3_000, SECOND_TAB, create_change(TabChange::Close)),
    ]);
    assert_eq!(
        execute_script(&plan, run_correct_engine).describe_outcome(),
        "durability/missing"
    );
    let execution = execute_script(&plan, |state, context, call| {
        match call {
            Call::Edit(edit) => context.notify_device_processes(&[edit.0 as u8]),
            Call::Device(DeviceEvent::Notification { payload }) => state.items.extend(payload),
            _ => {}
        }
        run_correct_engine(state, context, call);
    });
    assert_eq!(execution.describe_outcome(), "pass");
}

#[test]
fn finding_names_the_process_that_differs() {
    let plan = create_tab_plan([
        (1_000, SECOND_TAB, create_change(TabChange::Open)),
        (2_000, FIRST_TAB, create_edit(AUTHOR)),
    ]);
    let execution = execute_script(&plan, |state, context, call| {
        if context.get_process_plan().name != "tab-2" {
            run_correct_engine(state, context, call);
        }
    });
    let message = &execution.get_violation().message;
    assert!(
        message.contains("that of client 0 (tab-2) differs"),
        "{message}"
    );
}

#[test]
fn notification_reaches_the_other_running_processes_and_waits_for_a_freeze() {
    let plan = create_tab_plan([
        (1_000, FIRST_TAB, create_edit(AUTHOR)),
        (2_000, SECOND_TAB, create_change(TabChange::Open)),
        (3_000, FIRST_TAB, create_edit(AUTHOR)),
        (
            4_000,
            FIRST_TAB,
            create_change(TabChange::Freeze(to_duration(2_000))),
        ),
        (5_000, SECOND_TAB, create_edit(AUTHOR)),
        (
            7_000,
            FIRST_TAB,
            create_change(TabChange::Freeze(to_duration(2_000))),
        ),
        (7_500, SECOND_TAB, create_edit(AUTHOR)),
        (
            8_000,
            FIRST_TAB,
            create_change(TabChange::Reload(to_duration(0))),
        ),
    ]);
    let execution = execute_script(&plan, |_, context, call| {
        if let Call::Edit(_) = call {
            context.notify_device_processes(b"a payload that does not fit in one word");
        }
    });
    let is_delivery = |event: &TraceEvent<'_>| matches!(event, TraceEvent::NotificationDelivered { payload } if payload.ends_with(b"word"));
    assert_eq!(
        list_events(&execution, is_delivery),
        [(3_001, "tab-2"), (6_000, "tab-1")]
    );
}

#[test]
fn watcher_gets_a_lock_when_its_holder_closes_but_not_while_it_is_frozen() {
    let plan = create_tab_plan([
        (1_000, SECOND_TAB, create_change(TabChange::Open)),
        (
            2_000,
            FIRST_TAB,
            create_change(TabChange::Freeze(to_duration(9_000))),
        ),
        (5_000, FIRST_TAB, create_change(TabChange::Close)),
    ]);
    let execution = execute_script(&plan, |_, context, call| {
        if matches!(call, Call::Start | Call::Device(DeviceEvent::LockReleased)) {
            let handle = context
                .open_path("leader", Access::Write, OpenMode::Create)
                .unwrap();
            match context.try_lock_range(handle, 0..1, LockMode::Exclusive) {
                Ok(()) => _ = context.set_timer("lead", 0, std::time::Duration::ZERO),
                Err(_) => context.watch_locks(),
            }
        }
    });
    assert_eq!(
        list_events(&execution, |event| matches!(
            event,
            TraceEvent::TimerSet { .. }
        )),
        [(0, "tab-1"), (5_001, "tab-2")]
    );
}

#[test]
fn power_loss_drops_every_process_before_another_starts() {
    const THIRD_TAB: ProcessIndex = ProcessIndex(4);
    let power_loss = create_crash(AUTHOR_NODE, None, UnsyncedWrites::Lose);
    let reload = create_change(TabChange::Reload(to_duration(60_000)));
    let mut plan = create_tab_plan([
        (100, SECOND_TAB, create_change(TabChange::Open)),
        (200, SECOND_TAB, reload),
        (1_000, FIRST_TAB, create_edit(AUTHOR)),
        // This tab waits for the blocking sync of the edit.
        (1_001, THIRD_TAB, create_change(TabChange::Open)),
        (1_002, SECOND_TAB, power_loss),
    ]);
    plan.topology.as_mut().unwrap().processes.push(ProcessPlan {
        device: DeviceIndex(1),
        name: "tab-3".into(),
        starts_closed: true,
    });
    let resource = std::rc::Rc::new(());
    let execution = execute_script(&plan, move |state, context, call| {
        let is_before_barrier = context.get_simulator_time().as_secs() < 10;
        match (call, context.get_process_plan().name.as_str()) {
            (Call::Edit(_), _) => {
                state.resource = Some(resource.clone());
                context.sync_blocking(SyncScope::All);
            }
            (Call::Start, "tab-3") if is_before_barrier => {
                assert_eq!(std::rc::Rc::strong_count(&resource), 1);
            }
            _ => run_correct_engine(state, context, call),
        }
    });
    let starts = list_events(&execution, |event| *event == TraceEvent::Started);
    assert!(starts.contains(&(1_002, "tab-3")), "{starts:?}");
}
