//! Unmodified programs in Go, Python and Node run in the process host.

use syncsim_core::result::{Oracle, Outcome};
use syncsim_executor::Executor;
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;

use crate::container_filter::Container;
use crate::project::{Project, execute_seed, find_failure, read_scenario};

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
