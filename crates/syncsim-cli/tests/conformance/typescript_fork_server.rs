//! An execution in a fork of a warm Node has the result that it has in a new process.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};
use syncsim_core::id::Seed;
use syncsim_core::result::ExecutionResult;
use syncsim_executor::{BuildTarget, Executor, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_runner::{Attempt, ExecutionLimits};

use crate::project::{
    Project, assert_contains, create_minimal_scenario, execute_seed, read_scenario,
};
use crate::typescript::SDK_TEST;

static ENGINES: [Project; 4] = [
    Project::new("hosts/javascript/probes", BuildTarget::Native),
    Project::new("hosts/javascript/probes/browser", BuildTarget::Native),
    Project::new("hosts/javascript/test/server", BuildTarget::Native),
    Project::new("hosts/javascript/test/tabs", BuildTarget::Native),
];

/// Returns the IDs in a `children` file of `/proc`.
fn list_children(thread_directory: &str) -> Vec<i32> {
    let text = fs::read_to_string(format!("{thread_directory}/children")).unwrap_or_default();
    text.split_whitespace().flat_map(str::parse).collect()
}

/// Returns the process that remains between the executions of this thread's runner.
fn find_fork_server() -> Option<Pid> {
    let has_addon = |id: &i32| {
        fs::read_to_string(format!("/proc/{id}/maps"))
            .is_ok_and(|maps| maps.contains("fork-server"))
    };
    (list_children("/proc/thread-self").into_iter())
        .flat_map(|id| list_children(&format!("/proc/{id}/task/{id}")))
        .find(has_addon)
        .and_then(Pid::from_raw)
}

/// Returns the results of two seeds in new processes, after which the runner warms up.
fn execute_first_seeds(executor: &mut Executor, scenario: &Scenario) -> [ExecutionResult; 2] {
    let results = [0, 1].map(|seed| execute_seed(executor, scenario, seed));
    assert_eq!(find_fork_server(), None);
    results
}

fn assert_repeated(executor: &mut Executor, scenario: &Scenario, expected: &[ExecutionResult; 2]) {
    for seed in [1, 0, 1] {
        assert_eq!(
            execute_seed(executor, scenario, seed),
            expected[seed as usize]
        );
    }
}

#[test]
fn fork_has_the_result_of_a_new_process() {
    let faulty_scenario = read_scenario("hosts/javascript/test/tabs/scenario.toml");
    for (index, project) in ENGINES.iter().enumerate() {
        let scenario = match index {
            3 => faulty_scenario.clone(),
            _ => create_minimal_scenario(),
        };
        let mut executor = project.start_executor(&[]).unwrap();
        executor.locate_hangs(false);
        let expected = execute_first_seeds(&mut executor, &scenario);
        assert_repeated(&mut executor, &scenario, &expected);
        assert!(find_fork_server().is_some(), "engine {index} has no server");
    }
}

#[test]
fn killed_fork_server_changes_no_result() {
    let scenario = create_minimal_scenario();
    let mut executor = SDK_TEST.start_executor(&[]).unwrap();
    let expected = execute_first_seeds(&mut executor, &scenario);
    assert_repeated(&mut executor, &scenario, &expected);
    kill_process(find_fork_server().unwrap(), Signal::KILL).unwrap();
    assert_repeated(&mut executor, &scenario, &expected);
    assert_eq!(find_fork_server(), None);
}

#[test]
fn engine_with_state_outside_its_nodes_gets_new_processes() {
    let scenario = create_minimal_scenario();
    let mut executor = SDK_TEST
        .start_executor(&[("misuse", "shared_state")])
        .unwrap();
    let expected = execute_first_seeds(&mut executor, &scenario);
    assert_repeated(&mut executor, &scenario, &expected);
    assert_eq!(find_fork_server(), None);
}

#[test]
fn hang_in_a_fork_is_located_and_leaves_the_server_intact() {
    let scenario = create_minimal_scenario();
    let mut executor = SDK_TEST
        .start_executor(&[("misuse", "late_busy_loop")])
        .unwrap();
    let expected = execute_first_seeds(&mut executor, &scenario);
    assert_repeated(&mut executor, &scenario, &expected);
    let server = find_fork_server().unwrap();

    let long_scenario =
        Scenario::parse("version = 1\nclient_count = 2\nedit_count = 3\nduration = '3d'");
    let limits = ExecutionLimits {
        handler_timeout_millis: 1000,
        ..ExecutionLimits::default()
    };
    let attempt = executor.execute(PlanSource::Seed(&long_scenario.unwrap(), Seed(0)), limits);
    let Attempt::Failed(attempt) = attempt.unwrap() else {
        panic!("the busy loop has returned");
    };
    assert_contains(&attempt.message, "src/misuses.ts:");

    assert_repeated(&mut executor, &scenario, &expected);
    assert_eq!(find_fork_server(), Some(server));
}
