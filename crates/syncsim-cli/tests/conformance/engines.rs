//! The tests that every implementation of the conformance engine must pass.

use std::ops::ControlFlow;

use syncsim_core::contract::FaultKind;
use syncsim_core::id::Seed;
use syncsim_core::result::{Coverage, Oracle, Outcome};
use syncsim_core::trace::TraceEvent;
use syncsim_executor::{ExecutorError, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;
use syncsim_runner::ExecutionLimits;
use syncsim_shrink::{ShrinkDepth, ShrinkOutcome};

use crate::project::{
    Project, assert_contains, create_minimal_scenario, execute_seed, execute_source, find_failure,
    read_scenario,
};

pub static NATIVE: Project = Project::new("tests/conformance/rust", BuildTarget::Native);
static WASM: Project = Project::new("tests/conformance/rust", BuildTarget::Wasm);
pub static PYTHON: Project = Project::new("tests/conformance/python", BuildTarget::Native);
pub static TYPESCRIPT: Project = Project::new("tests/conformance/typescript", BuildTarget::Native);

fn read_fault_scenario() -> Scenario {
    read_scenario("tests/conformance/scenario.toml")
}

fn passes_every_fault_with_the_native_trace_hash(project: &Project) {
    let mut native = NATIVE.start_executor(&[]).unwrap();
    let mut executor = project.start_executor(&[]).unwrap();
    assert_eq!(
        executor.get_description().contract,
        native.get_description().contract
    );
    assert!(!executor.get_description().checks_convergence_only);
    let scenario = read_fault_scenario();
    let mut coverage = Coverage::default();
    for seed in 0..8 {
        let result = execute_seed(&mut executor, &scenario, seed);
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
        let expected_hash = execute_seed(&mut native, &scenario, seed).trace_hash;
        assert_eq!(result.trace_hash, expected_hash, "seed {seed}");
        coverage.merge(&result.coverage);
    }
    let faults = FaultKind::ALL.map(|fault| fault.to_string());
    for name in faults
        .iter()
        .map(String::as_str)
        .chain(["fault_point:drop_request"])
    {
        assert!(
            coverage.fault_counts.get(name) > Some(&0),
            "{name} never fired"
        );
    }
    assert!(coverage.sometimes_counts["new_records"] > 0);
}

#[test]
fn typescript_reads_and_edits_may_wait() {
    let scenario = read_fault_scenario();
    let mut executor = TYPESCRIPT.start_executor(&[("waits", "true")]).unwrap();
    for seed in 0..8 {
        let result = execute_seed(&mut executor, &scenario, seed);
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
    }
    let options = [("waits", "true"), ("defect", "extra_note")];
    let mut executor = TYPESCRIPT.start_executor(&options).unwrap();
    let outcome = execute_seed(&mut executor, &create_minimal_scenario(), 0).outcome;
    assert!(
        matches!(&outcome, Outcome::Fail(violation) if violation.oracle == Oracle::Model),
        "{outcome:?}"
    );
}

fn each_defect_fails_its_oracle(project: &Project) {
    let scenario = create_minimal_scenario();
    for (defect, oracle, expected) in [
        ("error", Oracle::EngineError, "injected error"),
        ("assertion", Oracle::EngineError, "no_defect"),
        ("unsettled", Oracle::Settlement, ""),
        ("ignore_replies", Oracle::Convergence, ""),
        ("extra_note", Oracle::Model, "4000000"),
        ("no_ack", Oracle::Acknowledgement, "backend"),
    ] {
        let mut executor = project.start_executor(&[("defect", defect)]).unwrap();
        let (_, violation) = find_failure(&mut executor, &scenario, 1);
        assert_eq!(violation.oracle, oracle, "{defect}: {}", violation.message);
        assert_contains(&violation.message, expected);
    }
}

fn lost_edit_shrinks_and_replays(project: &Project) {
    let mut executor = project
        .start_executor(&[("defect", "ack_before_sync")])
        .unwrap();
    let scenario = read_fault_scenario();
    let (seed, violation) = find_failure(&mut executor, &scenario, 20);
    assert_eq!(violation.oracle, Oracle::Durability);
    let source = PlanSource::Seed(&scenario, seed);
    let queue = project
        .start_executor(&[("defect", "ack_before_sync")])
        .unwrap()
        .into();
    let outcome = syncsim_task::shrink_plan(
        &queue,
        source,
        ExecutionLimits::default(),
        ShrinkDepth::Fine,
    );
    let Ok(Ok(ShrinkOutcome::Shrunk(shrunk))) = outcome else {
        panic!("{outcome:?}");
    };
    assert!(shrunk.plan.steps.len() <= 6, "{:?}", shrunk.plan.steps);
    let source = PlanSource::Plan(&shrunk.plan);
    assert_eq!(
        execute_source(&mut executor, source).trace_hash,
        shrunk.trace_hash
    );
    let mut fixed = project.start_executor(&[]).unwrap();
    assert!(!matches!(
        execute_source(&mut fixed, source).outcome,
        Outcome::Fail(_)
    ));
}

fn trace_has_the_log_and_the_same_hash(project: &Project) {
    let mut executor = project.start_executor(&[]).unwrap();
    let scenario = create_minimal_scenario();
    let mut log_count = 0;
    let source = PlanSource::Seed(&scenario, Seed(0));
    let attempt = executor.trace(source, ExecutionLimits::default(), &mut |record| {
        if let TraceEvent::Log { message } = record.event {
            assert_contains(&message, "creating 0/");
            log_count += 1;
        }
        ControlFlow::Continue(())
    });
    let Ok(Some(syncsim_runner::Attempt::Completed(report))) = attempt else {
        panic!("{attempt:?}");
    };
    assert_eq!(log_count, 3);
    assert_eq!(report.result, execute_source(&mut executor, source));
}

fn unknown_option_is_invalid_input(project: &Project) {
    let Err(ExecutorError::InvalidInput(message)) = project.start_executor(&[("defekt", "")])
    else {
        panic!("the option was not refused as invalid input");
    };
    assert_contains(&message, "unknown engine option \"defekt\"");
}

macro_rules! define_tests {
    ($($module:ident: $project:ident),*) => {$(
        mod $module {
            define_tests!(
                @each $project,
                passes_every_fault_with_the_native_trace_hash,
                each_defect_fails_its_oracle,
                lost_edit_shrinks_and_replays,
                trace_has_the_log_and_the_same_hash,
                unknown_option_is_invalid_input
            );
        }
    )*};
    (@each $project:ident, $($test:ident),*) => {$(
        #[test]
        fn $test() {
            super::$test(&super::$project);
        }
    )*};
}

define_tests!(native: NATIVE, wasm: WASM, python: PYTHON, typescript: TYPESCRIPT);
