//! `syncsim::testing`, as an engine's own tests use it.

use std::panic::{AssertUnwindSafe, catch_unwind};

use syncsim::Seed;
use syncsim::testing::TestRunner;
use syncsim_core::id::StepId;
use syncsim_core::plan::action::FaultPoint;
use syncsim_core::plan::{Action, Step};
use syncsim_core::random::Probability;
use syncsim_core::result::Oracle;
use syncsim_runner::ContainmentLevel::Full;
use syncsim_runner::ExecutionLimits;
use syncsim_runner::failure::Failure;
use syncsim_shrink::{ShrinkDepth, ShrinkOutcome};
use syncsim_task::shrink_plan;

use crate::fixture::*;

const SCENARIO_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/small.toml");

#[track_caller]
fn assert_panics(text: &str, function: impl FnOnce()) {
    let payload = catch_unwind(AssertUnwindSafe(function)).expect_err("expected a panic");
    let message = (payload.downcast_ref::<String>().map(String::as_str))
        .or(payload.downcast_ref::<&str>().copied());
    assert!(message.unwrap().contains(text), "{message:?}");
}

#[test]
fn seeds_pass_only_on_the_correct_engine() {
    let mut runner = TestRunner::start(RUNNER_PATH, &[]);
    runner.assert_seeds_pass(SCENARIO_PATH, 0..5);
    runner.assert_seeds_pass("quick", [7]);
    assert_panics("`seeds` is empty", || runner.assert_seeds_pass("quick", []));
    assert_panics("missing.toml", || {
        runner.assert_seeds_pass("missing.toml", [1])
    });
    for (option, text) in [
        (("action", "panic"), "syncsim replay --seed 3 --scenario"),
        (("leak", "thread"), "harness error unsupported"),
        (("action", "kill_self"), "no verdict"),
        #[cfg(target_arch = "x86_64")]
        (("action", "read_hardware_entropy"), "two executions differ"),
        (("color", "red"), "rejected its configuration"),
    ] {
        assert_panics(text, || {
            TestRunner::start(RUNNER_PATH, &[option]).assert_seeds_pass(SCENARIO_PATH, 3..5)
        });
    }
}

#[test]
fn saved_failure_passes_only_after_the_fix() {
    let mut executor = start_executor("action=panic", Full);
    let result = execute_source(&mut executor, get_source(1));
    let Ok(Ok(ShrinkOutcome::Shrunk(shrunk))) = shrink_plan(
        &start_executor("action=panic", Full).into(),
        get_source(1),
        ExecutionLimits::default(),
        ShrinkDepth::Fine,
    ) else {
        panic!("expected a shrunk failure");
    };
    let mut failure = Failure {
        seed: Seed(1),
        build: create_build("action=panic").get_digest(),
        engine_options: Some([("action".into(), "panic".into())].into()),
        scenario: SCENARIO.clone(),
        trace_hash: result.trace_hash,
        violation: get_violation(result),
        shrunk_failure: Some(*shrunk),
        problem_members: Default::default(),
    };
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("README.md"), "not a failure file").unwrap();
    std::fs::write(directory.path().join("shrunk.json"), failure.to_json()).unwrap();
    let mut masked = failure.clone();
    masked.violation.oracle = Oracle::Durability;
    std::fs::write(directory.path().join("the masked.json"), masked.to_json()).unwrap();
    failure.shrunk_failure = None;
    std::fs::write(directory.path().join("unshrunk.json"), failure.to_json()).unwrap();

    let mut broken = TestRunner::start(RUNNER_PATH, &[("action", "panic")]);
    let mut with_saved_options = TestRunner::start(RUNNER_PATH, &[]);
    with_saved_options.assert_saved_failures_fail(&directory);
    let mut fixed = with_saved_options.ignore_saved_options();
    broken.assert_saved_failures_fail(&directory);
    fixed.assert_saved_failures_pass(&directory);
    assert_panics("/shrunk.json", || {
        broken.assert_saved_failures_pass(&directory)
    });
    assert_panics("/the masked.json' --", || {
        broken.assert_saved_failures_pass(directory.path().join("the masked.json"))
    });
    let step = Step {
        id: StepId(1_000_000),
        at: Default::default(),
        action: Action::FaultPoint(FaultPoint {
            name: "renamed".to_owned(),
            probability: Probability::ONE,
        }),
        process: None,
    };
    (masked.shrunk_failure.as_mut().unwrap().plan.steps).insert(0, step);
    let renamed_path = directory.path().join("renamed.txt");
    std::fs::write(&renamed_path, masked.to_json()).unwrap();
    assert_panics("invalid_plan", || {
        fixed.assert_saved_failures_pass(&renamed_path)
    });
    assert_panics("but got a pass", || {
        fixed.assert_saved_failures_fail(&directory)
    });
    assert_panics("missing", || {
        fixed.assert_saved_failures_pass(directory.path().join("missing"))
    });
}
