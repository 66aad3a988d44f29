//! Executions in which the implementations of the conformance engine work together.

use syncsim_core::id::Seed;
use syncsim_core::result::{Coverage, Oracle, Outcome};
use syncsim_executor::{Build, Executor, PlanSource, combine_versions};
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;
use syncsim_runner::ExecutionLimits;
use syncsim_shrink::{ShrinkDepth, ShrinkOutcome};

use crate::engines::{NATIVE, PYTHON, TYPESCRIPT};
use crate::project::{
    Project, execute_seed, execute_source, find_failure, read_scenario, start_executor,
};

static MIXED: Project = Project::new("tests/conformance/mixed", BuildTarget::Native);

fn read_fault_scenario() -> Scenario {
    let mut scenario = read_scenario("tests/conformance/scenario.toml");
    scenario.services = Scenario::get_preset("quick").unwrap().services;
    scenario
}

fn assert_passes_with_fault(executor: &mut Executor, fault: &str) {
    let mut coverage = Coverage::default();
    for seed in 0..4 {
        let result = execute_seed(executor, &read_fault_scenario(), seed);
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
        coverage.merge(&result.coverage);
    }
    assert!(coverage.fault_counts.get(fault) > Some(&0), "{coverage:?}");
}

/// The Python engine is the oldest version, and the Rust engine the newest.
fn combine_three_versions() -> Build {
    let builds = [&NATIVE, &TYPESCRIPT, &PYTHON].map(|project| project.get_build().clone());
    let builds = builds.into_iter();
    (builds.reduce(|newer, older| combine_versions(&newer, &older).unwrap())).unwrap()
}

#[test]
fn services_on_three_hosts_have_the_trace_hash_of_the_linked_engine() {
    let mut mixed = MIXED.start_executor(&[]).unwrap();
    assert_passes_with_fault(&mut mixed, "service_crash");
    let plan = (mixed.generate_plan(&read_fault_scenario(), Seed(0))).unwrap();
    let hashes = [&mut mixed, &mut NATIVE.start_executor(&[]).unwrap()]
        .map(|executor| execute_source(executor, PlanSource::Plan(&plan)).trace_hash);
    assert_eq!(hashes[0], hashes[1]);
}

#[test]
fn devices_are_upgraded_across_three_hosts() {
    let mut executor = start_executor(&combine_three_versions(), &[]).unwrap();
    assert_passes_with_fault(&mut executor, "upgrade");
}

#[test]
fn rust_engine_beside_another_host_has_a_constant_program_name() {
    let options = [("defect", "program_name")];
    let mut executor = start_executor(&combine_three_versions(), &options).unwrap();
    let (_, violation) = find_failure(&mut executor, &read_fault_scenario(), 8);
    assert_eq!(violation.kind, "syncsim-runner");
}

#[test]
fn defect_of_a_previous_version_shrinks_to_a_plan_with_that_version() {
    let options = [("previous:defect", "error")];
    let mut executor = start_executor(&combine_three_versions(), &options).unwrap();
    let scenario = read_fault_scenario();
    let (seed, violation) = find_failure(&mut executor, &scenario, 8);
    assert_eq!(violation.oracle, Oracle::EngineError);
    let source = PlanSource::Seed(&scenario, seed);
    let outcome = syncsim_task::shrink_plan(
        &executor.into(),
        source,
        ExecutionLimits::default(),
        ShrinkDepth::Fine,
    );
    let Ok(Ok(ShrinkOutcome::Shrunk(shrunk))) = outcome else {
        panic!("{outcome:?}");
    };
    let kinds = shrunk
        .plan
        .steps
        .iter()
        .map(|step| step.action.get_kind_name());
    let mut kinds = Vec::from_iter(kinds);
    kinds.sort_unstable();
    assert_eq!(kinds, ["edit", "previous_version"]);
}

#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
#[test]
fn real_processes_are_upgraded_beside_other_hosts_and_repeat_their_trace() {
    let project = Project::new("tests/conformance/mixed-process", BuildTarget::Native);
    let build = combine_versions(project.get_build(), project.get_build()).unwrap();
    let mut executor = start_executor(&build, &[]).unwrap();
    let scenario = "client_count = 2\nedit_count = 6\nduration = '1m'\n\
                    services.crash_count = 3\n\
                    [upgrades]\nold_backend_probability = 1.0\nupgrade_probability = 1.0";
    let scenario = Scenario::parse(scenario).unwrap();
    let results = [0, 1].map(|_| execute_seed(&mut executor, &scenario, 0));
    assert_eq!(results[0].outcome, Outcome::Pass);
    assert_eq!(results[0], results[1]);
    assert_eq!(results[0].coverage.fault_counts["upgrade"], 5);
}
