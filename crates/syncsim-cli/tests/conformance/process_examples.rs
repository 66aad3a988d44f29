//! Unmodified programs in Go, Python and Node run in the process host.

use std::ffi::OsString;
use std::process::Command;

use syncsim_core::id::Seed;
use syncsim_core::result::{Oracle, Outcome};
use syncsim_executor::{Executor, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;

use crate::container_filter::Container;
use crate::project::{
    Project, assert_contains, create_minimal_scenario, execute_seed, find_failure, read_scenario,
};

static GO: Project = Project::new("tests/conformance/process/go", BuildTarget::Native);
static PYTHON: Project = Project::new("tests/conformance/process/python", BuildTarget::Native);
static NODE: Project = Project::new("tests/conformance/process/node", BuildTarget::Native);

const SEED_COUNT: u64 = 3;
/// The server loses power, and no client has the edits that it has lost.
const POWER_LOSS_SCENARIO: &str = "version = 1
client_count = 2
edit_count = 12
duration = '10m'
crashes = { backend_crash_count = 4 }
devices = { wipe_count = 2 }";

fn check_example(project: &Project) {
    let scenario = read_scenario("tests/conformance/scenario.toml");
    let execute_seeds = |mut executor: Executor| {
        Vec::from_iter((0..SEED_COUNT).map(|seed| execute_seed(&mut executor, &scenario, seed)))
    };
    let results = execute_seeds(project.start_executor(&[]).unwrap());
    let contained_results =
        Container::Docker.run_function(|| execute_seeds(project.start_executor(&[]).unwrap()));
    for (result, contained_result) in results.iter().zip(contained_results) {
        assert_eq!(result.outcome, Outcome::Pass);
        assert_eq!(result.trace_hash, contained_result.trace_hash);
    }

    let mut executor = project.start_executor(&[("defect", "no_sync")]).unwrap();
    let scenario = Scenario::parse(POWER_LOSS_SCENARIO).unwrap();
    let (_, violation) = find_failure(&mut executor, &scenario, 20);
    let oracles = [Oracle::Durability, Oracle::Convergence, Oracle::EngineError];
    assert!(oracles.contains(&violation.oracle), "{violation:?}");
}

/// Returns the exit code and the stderr of `command`, which `prepare_debugging` has returned.
fn run_debug_command(command: &[OsString], variables: &[(&str, &str)]) -> (Option<i32>, String) {
    let mut process = Command::new(&command[0]);
    process.args(&command[1..]).envs(variables.iter().copied());
    // A fork by another test's thread may briefly hold the descriptor that wrote the runner. If a
    // shell executes the runner, it reports that error itself.
    let output = loop {
        match process.output() {
            Err(error) if error.kind() == std::io::ErrorKind::ExecutableFileBusy => {}
            Ok(output) if output.stderr.ends_with(b"Text file busy\n") => {}
            output => break output.unwrap(),
        }
        std::thread::sleep(std::time::Duration::from_millis(10));
    };
    (
        output.status.code(),
        String::from_utf8(output.stderr).unwrap(),
    )
}

/// The recovery restarts the nodes, so the execution ends in a process that an earlier guest has used.
#[test]
fn debug_mode_prints_the_trace_hash_with_either_format_of_the_vector_state() {
    let scenario = create_minimal_scenario();
    for project in [&GO, &NODE] {
        let directory = tempfile::tempdir().unwrap();
        let mut executor = project.start_executor(&[]).unwrap();
        let trace_hash = execute_seed(&mut executor, &scenario, 0).trace_hash;
        let source = PlanSource::Seed(&scenario, Seed(0));
        let command = executor
            .prepare_debugging(source, u64::MAX, directory.path())
            .unwrap();
        for variables in [&[][..], &[("SYNCSIM_FORCE_XSAVE", "1")]] {
            let (_, stderr) = run_debug_command(&command, variables);
            assert_contains(&stderr, &format!("trace hash {trace_hash}, Pass"));
        }
    }
}

#[test]
fn debug_mode_reports_a_host_that_cannot_run_the_task() {
    let directory = tempfile::tempdir().unwrap();
    let source = PlanSource::Seed(&create_minimal_scenario(), Seed(0));
    let command = PYTHON
        .start_executor(&[])
        .unwrap()
        .prepare_debugging(source, u64::MAX, directory.path())
        .unwrap();
    // An unlimited stack moves the runner's mappings to the addresses of a guest.
    let shell = ["sh", "-c", "ulimit -s unlimited && exec \"$@\"", "sh"].map(OsString::from);
    let (code, stderr) = run_debug_command(&[&shell[..], &command].concat(), &[]);
    assert_contains(&stderr, "cannot prepare the process host");
    assert_eq!(code, Some(3));
}

#[test]
fn go_passes_repeatably_and_fails_without_syncs() {
    check_example(&GO);
}

#[test]
fn python_passes_repeatably_and_fails_without_syncs() {
    check_example(&PYTHON);
}

#[test]
fn node_passes_repeatably_and_fails_without_syncs() {
    check_example(&NODE);
}
