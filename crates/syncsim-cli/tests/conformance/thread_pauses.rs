//! The fault `thread_pause` exposes a race between two threads of a guest of the process host.

use syncsim_core::contract::EditKind;
use syncsim_core::id::{ClientId, Seed, StepId};
use syncsim_core::plan::{Action, PausePoint, PausePointKind, Plan, Step, action};
use syncsim_core::result::{ExecutionResult, Oracle, Outcome};
use syncsim_core::time::{VirtualDuration, VirtualTime};
use syncsim_executor::{Executor, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;

use crate::project::{Project, execute_seed, execute_source, find_failure};

static THREAD_RACE: Project =
    Project::new("tests/conformance/process/thread-race", BuildTarget::Native);

fn start_engine(is_fixed: bool) -> Executor {
    let options = [("window", "log"), ("fixed", &is_fixed.to_string())];
    THREAD_RACE.start_executor(&options).unwrap()
}

fn count_pauses(result: &ExecutionResult) -> u64 {
    let count = result.coverage.fault_counts.get("thread_pause");
    count.copied().unwrap_or(0)
}

/// Client 0 inserts rows at 1 s and at 2 s. The pause is armed with the first.
fn create_plan(executor: &mut Executor, point: PausePoint, duration: VirtualDuration) -> Plan {
    let scenario = "client_count = 2\nedit_count = 2";
    let mut plan = executor
        .generate_plan(&Scenario::parse(scenario).unwrap(), Seed(0))
        .unwrap();
    plan.steps.retain(|step| step.action.get_edit().is_some());
    for (seconds, step) in (1..).zip(&mut plan.steps) {
        step.at = VirtualDuration::from_secs(seconds).into();
        let Action::Edit(edit) = &mut step.action else {
            unreachable!("only edits are left");
        };
        edit.client = ClientId(0);
        edit.kind = EditKind::InsertRow;
        edit.target = None;
    }
    let pause = action::PauseThread {
        node: ClientId(0).into(),
        point,
        skip_count: 0,
        duration,
    };
    let step = Step {
        id: StepId(1_000),
        at: plan.steps[0].at,
        action: Action::PauseThread(pause),
        process: None,
    };
    plan.steps.insert(0, step);
    plan.barrier = VirtualTime::from(VirtualDuration::from_secs(3));
    plan
}

#[test]
fn edit_is_lost_only_if_it_arrives_while_the_thread_is_paused_between_its_critical_sections() {
    let mut executor = start_engine(false);
    for (kind, is_before, millis, is_lost) in [
        (PausePointKind::Output, true, 1_500, true),
        (PausePointKind::Output, false, 1_500, true),
        (PausePointKind::Output, false, 500, false),
        (PausePointKind::Socket, true, 1_500, false),
    ] {
        let point = PausePoint { kind, is_before };
        let plan = create_plan(&mut executor, point, VirtualDuration::from_millis(millis));
        let result = execute_source(&mut executor, PlanSource::Plan(&plan));
        assert_eq!(count_pauses(&result), 1, "{point:?}");
        assert_eq!(
            result.outcome != Outcome::Pass,
            is_lost,
            "{point:?} for {millis} ms"
        );
    }
}

#[test]
fn update_during_a_pause_becomes_a_creation_only_beside_another_author() {
    let mut executor = start_engine(true);
    let point = PausePoint {
        kind: PausePointKind::Output,
        is_before: false,
    };
    for (other_client, millis, expected_count) in [(1, 1_500, 0), (1, 500, 1), (0, 1_500, 1)] {
        let mut plan = create_plan(&mut executor, point, VirtualDuration::from_millis(millis));
        let mut earlier_step = plan.steps[1].clone();
        earlier_step.id = StepId(1_001);
        earlier_step.at = VirtualDuration::from_millis(100).into();
        let (Action::Edit(earlier_edit), Action::Edit(last_edit)) =
            (&mut earlier_step.action, &mut plan.steps[2].action)
        else {
            unreachable!("both steps are edits");
        };
        earlier_edit.client = ClientId(other_client);
        last_edit.kind = EditKind::UpdateRow;
        plan.steps.insert(0, earlier_step);
        let result = execute_source(&mut executor, PlanSource::Plan(&plan));
        assert_eq!(
            (count_pauses(&result), &result.outcome),
            (1, &Outcome::Pass)
        );
        let update_count = result.coverage.edit_counts.get("update_row").copied();
        assert_eq!(
            update_count.unwrap_or(0),
            expected_count,
            "client {other_client}, {millis} ms"
        );
    }
}

/// With the fix, the paused thread holds the mutex that the second edit needs, for twice the `persistence_delay`.
#[test]
fn deadlines_allow_for_a_pause_that_outlasts_the_barrier() {
    let mut executor = start_engine(true);
    let point = PausePoint {
        kind: PausePointKind::Output,
        is_before: true,
    };
    let plan = create_plan(&mut executor, point, VirtualDuration::from_secs(60));
    let result = execute_source(&mut executor, PlanSource::Plan(&plan));
    assert_eq!((count_pauses(&result), result.outcome), (1, Outcome::Pass));
}

#[test]
fn quick_finds_the_race_repeatably_and_passes_its_fix() {
    let scenario = Scenario::get_preset("quick").unwrap();
    let mut executor = start_engine(false);
    let (seed, violation) = find_failure(&mut executor, &scenario, 300);
    assert_eq!(violation.oracle, Oracle::Convergence);
    let result = execute_seed(&mut executor, &scenario, seed.0);
    let repeated_result = execute_seed(&mut start_engine(false), &scenario, seed.0);
    assert_eq!(result.trace_hash, repeated_result.trace_hash);
    let fixed_result = execute_seed(&mut start_engine(true), &scenario, seed.0);
    assert!(count_pauses(&fixed_result) > 0);
    assert_eq!(fixed_result.outcome, Outcome::Pass);
}

#[test]
fn pause_at_a_relock_finds_the_race_without_a_system_call_repeatably() {
    let point = PausePoint {
        kind: PausePointKind::Relock,
        is_before: true,
    };
    let execute_skip_counts = |is_fixed| {
        let mut executor = THREAD_RACE
            .start_executor(&[("window", "none"), ("fixed", is_fixed)])
            .unwrap();
        let mut plan = create_plan(&mut executor, point, VirtualDuration::from_millis(1_500));
        Vec::from_iter((0..8).map(|skip_count| {
            plan.steps[0]
                .action
                .as_kind_mut()
                .set_skip_count(skip_count);
            execute_source(&mut executor, PlanSource::Plan(&plan))
        }))
    };
    let results = execute_skip_counts("false");
    assert!(
        results
            .iter()
            .any(|result| matches!(result.outcome, Outcome::Fail(_)))
    );
    assert_eq!(results, execute_skip_counts("false"));
    for result in execute_skip_counts("true") {
        assert_eq!(result.outcome, Outcome::Pass);
    }
}
