use std::time::Duration;

use syncsim_core::engine::Event;
use syncsim_core::plan::{Action, action};
use syncsim_core::random::Probability;
use syncsim_core::time::ClockOffset;
use syncsim_core::trace::TraceEvent;

use crate::plans::*;
use crate::scripted_engine::*;

#[test]
fn monotonic_clock_restarts_after_a_power_loss_but_not_after_a_process_crash() {
    use syncsim_core::plan::UnsyncedWrites;
    let suspension = action::Suspend {
        client: AUTHOR,
        duration: to_duration(5_000),
    };
    let plan = create_plan([
        (1_000, suspension.into()),
        (
            10_000,
            create_crash(AUTHOR_NODE, None, UnsyncedWrites::Keep),
        ),
        (
            20_000,
            create_crash(AUTHOR_NODE, None, UnsyncedWrites::Lose),
        ),
        (
            30_000,
            create_crash(AUTHOR_NODE, None, UnsyncedWrites::Keep),
        ),
        (40_000, create_edit(AUTHOR)),
    ]);
    let readings = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let recorded_readings = readings.clone();
    let execution = execute_unrecorded(&plan, move |state, context, call| {
        if matches!(call, Call::Start) && context.get_node_id() == AUTHOR_NODE {
            let times = [context.get_monotonic_time(), context.get_suspended_time()];
            (recorded_readings.borrow_mut()).push(times.map(|time| time.as_secs()));
        }
        run_correct_engine(state, context, call);
    });
    assert_eq!(execution.describe_outcome(), "pass");
    assert_eq!(readings.borrow()[..4], [[0, 0], [12, 5], [0, 0], [10, 0]]);
}

#[test]
fn suspended_device_runs_no_timer_and_canceled_timer_never_fires() {
    let plan = create_plan([(
        1_000,
        Action::Suspend(action::Suspend {
            client: AUTHOR,
            duration: to_duration(9_000),
        }),
    )]);
    let execution = execute_script(&plan, |_, context, call| {
        if matches!(call, Call::Start) {
            context.set_timer("kept", 0, Duration::from_secs(2));
            let timer = context.set_timer("canceled", 0, Duration::from_secs(3));
            context.cancel_timer(timer);
        }
    });
    let list_fired_times =
        |node| execution.list_times(node, |event| matches!(event, TraceEvent::TimerFired { .. }));
    assert_eq!(
        (list_fired_times(AUTHOR_NODE), list_fired_times(READER_NODE)),
        (vec![10_000], vec![2_000])
    );
}

#[test]
fn barrier_ends_every_fault() {
    let week = to_duration(604_800_000);
    let plan = create_plan([
        (
            1_000,
            Action::Offline(action::Offline {
                client: AUTHOR,
                duration: week,
                silent: true,
            }),
        ),
        (
            1_000,
            Action::Suspend(action::Suspend {
                client: READER,
                duration: week,
            }),
        ),
        (
            2_000,
            Action::Restore(action::Restore {
                client: READER,
                backup_age: week,
                downtime: week,
            }),
        ),
        (3_000, create_edit(AUTHOR)),
        (3_000, create_edit(READER)),
    ]);
    let execution = execute_script(&plan, run_correct_engine);
    assert_eq!(execution.describe_outcome(), "pass");
    assert_eq!(
        execution.list_times(READER_NODE, |event| *event == TraceEvent::Started),
        [0, 100_000]
    );
    assert_eq!(execution.result.coverage.required_edit_count, 2);
}

#[test]
fn wipe_and_restore_make_only_unreplicated_edits_optional() {
    let wipe = (
        5_000,
        Action::Wipe(action::Wipe {
            client: AUTHOR,
            downtime: to_duration(1),
        }),
    );
    let restore = (
        1_500,
        Action::Restore(action::Restore {
            client: AUTHOR,
            backup_age: to_duration(3_500),
            downtime: to_duration(1),
        }),
    );
    for fault in [wipe, restore] {
        let offline = Action::Offline(action::Offline {
            client: AUTHOR,
            duration: to_duration(10_000),
            silent: false,
        });
        let mut steps = vec![
            (1_000, create_edit(AUTHOR)),
            (2_000, offline),
            (3_000, create_edit(AUTHOR)),
            fault,
        ];
        steps.sort_by_key(|step| step.0);
        let execution = execute_script(&create_plan(steps), run_correct_engine);
        assert_eq!(execution.describe_outcome(), "pass");
        assert_eq!(execution.result.coverage.required_edit_count, 1);
    }
}

#[test]
fn late_client_starts_at_its_step() {
    let plan = create_plan([
        (1_000, create_edit(READER)),
        (7_000, Action::JoinLate(action::JoinLate { client: READER })),
    ]);
    let execution = execute_script(&plan, run_correct_engine);
    assert_eq!(
        execution.list_times(READER_NODE, |event| *event == TraceEvent::Started),
        [7_000]
    );
    assert_eq!(execution.describe_outcome(), "pass");
}

#[test]
fn clock_shift_moves_one_wall_clock_and_no_monotonic_clock() {
    let shift = Action::ShiftClock(action::ShiftClock {
        node: AUTHOR_NODE,
        offset: ClockOffset(-3_600_000_000),
    });
    let plan = create_plan([(0, shift), (1_000, create_edit(AUTHOR))]);
    let execution = execute_script(&plan, |state, context, call| {
        let start = context.get_wall_clock() - context.get_simulator_time();
        let expected = if context.get_node_id() == AUTHOR_NODE {
            1_798_758_000
        } else {
            1_798_761_600
        };
        context.assert_always("wall clock", start.as_secs() == expected);
        run_correct_engine(state, context, call);
    });
    assert_eq!(execution.describe_outcome(), "pass");
}

#[test]
fn fault_point_fires_only_between_its_step_and_the_barrier() {
    let plan = create_plan([(
        500,
        Action::FaultPoint(action::FaultPoint {
            name: "full disk".into(),
            probability: Probability::ONE,
        }),
    )]);
    let execution = execute_script(&plan, |_, context, call| match call {
        Call::Start => [0, 1, 200]
            .into_iter()
            .for_each(|seconds| _ = context.set_timer("probe", 0, Duration::from_secs(seconds))),
        Call::Event(Event::Timer { .. }) => _ = context.should_inject_fault("full disk"),
        _ => {}
    });
    assert_eq!(
        execution.list_times(AUTHOR_NODE, |event| matches!(
            event,
            TraceEvent::FaultPoint { .. }
        )),
        [1_000]
    );
}
