//! Tests of the executor on the wasm build of the misbehaving runner.

#[allow(dead_code, reason = "the native tests use the rest")]
#[path = "runner/fixture.rs"]
mod fixture;

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::LazyLock;

use syncsim_core::result::{HarnessErrorReason, Outcome};
use syncsim_executor::{Build, Executor, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_project::{BuildTarget, build_project};
use syncsim_runner::{Attempt, AttemptFailureCause, ContainmentLevel, ExecutionLimits};
use syncsim_shrink::{ShrinkDepth, ShrinkOutcome};

use crate::fixture::*;

fn start_wasm_executor(options: &str) -> Executor {
    static BUILD: LazyLock<Build> = LazyLock::new(|| {
        build_project(
            env!("CARGO_MANIFEST_DIR").as_ref(),
            BuildTarget::Wasm,
            &Default::default(),
        )
        .unwrap()
    });
    Executor::start(&apply_options(&BUILD, options), None).unwrap()
}

#[test]
fn wasm_and_native_builds_give_equal_results() {
    let mut native = start_executor("", ContainmentLevel::Full);
    let mut wasm = start_wasm_executor("");
    assert_eq!(wasm.get_description().platform, "wasm32");
    assert_eq!(
        wasm.get_description().containment_level,
        ContainmentLevel::Wasm
    );
    let swarm = Scenario::get_preset("quick").unwrap();
    for seed in 0..30 {
        assert_eq!(
            execute_every_way(&mut wasm, seed),
            execute_source(&mut native, get_source(seed))
        );
        let source = PlanSource::Seed(&swarm, syncsim::Seed(seed));
        assert_eq!(
            execute_source(&mut wasm, source),
            execute_source(&mut native, source)
        );
    }
}

#[test]
fn hash_order_and_addresses_are_equal_for_run_replay_and_trace() {
    for action in ["read_addresses", "read_hash_order"] {
        let mut executor = start_wasm_executor(&format!(
            "leak=hash_order,address,global_state action={action}"
        ));
        for seed in 0..10 {
            assert_eq!(
                execute_every_way(&mut executor, seed).outcome,
                Outcome::Pass
            );
        }
    }
}

#[test]
fn hash_order_depends_only_on_the_seed() {
    let mut executor = start_wasm_executor("action=read_hash_order");
    let orders = [1, 2].map(|seed| {
        let mut plan = executor
            .generate_plan(&SCENARIO, syncsim::Seed(seed))
            .unwrap();
        let mut orders = BTreeSet::new();
        for _ in 0..4 {
            let (_, log) = trace_source(&mut executor, PlanSource::Plan(&plan));
            orders.extend(log.into_iter().find(|line| line.starts_with("observed")));
            plan.steps.pop();
        }
        assert_eq!(orders.len(), 1, "{orders:?}");
        orders
    });
    assert_ne!(orders[0], orders[1]);
}

#[test]
fn destructors_that_panic_in_a_crash_are_no_errors() {
    assert_destructor_panics_pass(start_wasm_executor);
}

#[test]
fn crashes_are_engine_errors() {
    for (action, kind) in [
        ("panic", find_action_line("panic!(\"requested")),
        ("abort", find_action_line("process::abort()")),
        ("segfault", find_action_line("read_volatile")),
        ("overflow_stack", "stack overflow".into()),
        ("deadlock", find_action_line("mutex.lock()")),
    ] {
        let violation = get_violation(execute_every_way(
            &mut start_wasm_executor(&format!("action={action}")),
            1,
        ));
        assert!(violation.kind.ends_with(&kind), "{violation:#?}");
        assert!(
            violation
                .message
                .contains("in the start handler of client 1")
        );
    }
}

fn assert_kinds_are_native(actions: &[&str], kind_prefix: &str) {
    for action in actions {
        let options = format!("action={action}");
        let executors = [
            start_wasm_executor(&options),
            start_executor(&options, ContainmentLevel::Full),
        ];
        let [wasm_kind, native_kind] =
            executors.map(|mut executor| get_violation(execute_every_way(&mut executor, 1)).kind);
        assert!(wasm_kind.starts_with(kind_prefix), "{action}: {wasm_kind}");
        assert_eq!(wasm_kind, native_kind, "{action}");
    }
}

#[test]
fn exit_has_its_status() {
    assert_kinds_are_native(&["exit_0", "exit_3"], "exit with status ");
}

#[test]
fn wait_for_another_thread_is_a_deadlock() {
    let actions = [
        "wait_for_message",
        "wait_for_receiver",
        "wait_for_condition",
        "wait_for_initialization",
        "wait_for_read_lock",
        "wait_for_write_lock",
    ];
    assert_kinds_are_native(&actions, "deadlock at ");
}

#[test]
fn stack_overflow_with_large_frames_is_recognized() {
    assert_kinds_are_native(&["overflow_stack_with_large_frames"], "stack overflow");
}

#[test]
fn channel_that_never_blocks_passes() {
    let result = execute_every_way(&mut start_wasm_executor("action=wait_without_blocking"), 1);
    assert_eq!(result.outcome, Outcome::Pass);
}

#[test]
fn record_larger_than_the_observer_heap_is_traced() {
    let result = execute_every_way(&mut start_wasm_executor("action=write_large_record"), 1);
    assert_eq!(result.outcome, Outcome::Pass);
}

#[test]
fn crashes_of_the_model_are_harness_errors() {
    for action in ["panic", "overflow_stack"] {
        let mut executor = start_wasm_executor(&format!("model_action={action}"));
        let error = get_harness_error(execute_source(&mut executor, get_source(1)));
        assert_eq!(error.reason, HarnessErrorReason::InternalError, "{action}");
    }
}

#[test]
fn crash_in_a_call_of_the_context_is_a_harness_error() {
    assert_simulator_is_blamed(&mut start_wasm_executor("action=crash_in_simulator"));
}

#[test]
fn busy_loop_is_located_and_shrunk() {
    assert_spin_is_located_and_shrunk(&mut start_wasm_executor("action=spin"));
}

#[test]
fn hang_in_the_model_is_not_blamed_on_a_handler() {
    let (message, _) = execute_hang(&mut start_wasm_executor("model_action=spin"), 1);
    assert!(
        message.starts_with("the simulator or the model"),
        "{message}"
    );
}

#[test]
fn host_access_is_trapped_at_its_source_line() {
    for (action, code) in [
        ("read_clocks", "SystemTime::now"),
        ("sleep", "thread::sleep"),
        ("spawn_thread", "thread::spawn(|| 7)"),
        ("stat_file", "fs::metadata"),
        ("create_directory", "fs::create_dir"),
        ("call_import", "date_now().to_string"),
    ] {
        let mut executor = start_wasm_executor(&format!("action={action}"));
        let error = get_harness_error(execute_every_way(&mut executor, 1));
        assert_eq!(error.reason, HarnessErrorReason::Unsupported);
        assert!(error.message.contains(&find_action_line(code)), "{error:?}");
    }
}

#[test]
fn limits_apply() {
    let limits = ExecutionLimits {
        memory_limit_bytes: 32 << 20,
        ..ExecutionLimits::default()
    };
    let attempt = start_wasm_executor("action=allocate").execute(get_source(1), limits);
    assert_eq!(
        get_harness_error(get_result(attempt.unwrap())).reason,
        HarnessErrorReason::MemoryLimit
    );
    let limits = ExecutionLimits {
        cpu_timeout_millis: 1,
        ..limits
    };
    let scenario = Scenario::parse(include_str!("../../../scenarios/full_scale.toml")).unwrap();
    let attempt =
        start_wasm_executor("").execute(PlanSource::Seed(&scenario, syncsim::Seed(1)), limits);
    assert!(
        matches!(&attempt, Ok(Attempt::Failed(attempt)) if attempt.cause == AttemptFailureCause::CpuTimeout),
        "{attempt:?}"
    );
}

#[test]
fn trace_can_end_early() {
    let attempt =
        start_wasm_executor("").trace(get_source(1), ExecutionLimits::default(), &mut |_| {
            ControlFlow::Break(())
        });
    assert_eq!(attempt, Ok(None));
}

#[test]
fn order_dependent_failure_is_shrunk_and_recognized() {
    let mut executor = start_wasm_executor("action=fail_by_hash_order");
    let limits = ExecutionLimits::default();
    let source = (0..100)
        .map(get_source)
        .find(|&source| execute_source(&mut executor, source).outcome != Outcome::Pass)
        .unwrap();
    let queue = start_wasm_executor("action=fail_by_hash_order").into();
    let outcome = syncsim_task::shrink_plan(&queue, source, limits, ShrinkDepth::Fine);
    let Ok(Ok(ShrinkOutcome::Shrunk(failure))) = outcome else {
        panic!("expected a shrunk failure: {outcome:?}");
    };
    let sensitivity = executor
        .check_hash_seeds(PlanSource::Plan(&failure.plan), limits, &failure.violation)
        .unwrap();
    assert!(sensitivity.failure_count < sensitivity.hash_seed_count);
}
