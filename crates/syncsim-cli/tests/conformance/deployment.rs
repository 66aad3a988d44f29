//! Services and previous versions, through the stdio protocol and the TypeScript SDK.

use std::collections::BTreeSet;

use syncsim_core::result::HarnessErrorReason::VacuousExecution;
use syncsim_core::result::{Outcome, SETTLED_INVARIANTS_CHECK};
use syncsim_executor::{Executor, combine_versions};
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;

use crate::project::{Project, assert_contains, execute_seed, find_failure, start_executor};
use crate::typescript::read_scenario_log;

static PYTHON: Project = Project::new("tests/conformance/deployment", BuildTarget::Native);
static TYPESCRIPT: Project = Project::new("hosts/javascript/test/deployment", BuildTarget::Native);

/// Every client starts with the previous version.
fn create_scenario(old_backend_probability: f64, upgrade_probability: f64) -> Scenario {
    let text = format!(
        "client_count = 2\nedit_count = 3\nduration = '1m'\n\
         [upgrades]\nold_client_probability = 1.0\n\
         old_backend_probability = {old_backend_probability:?}\n\
         upgrade_probability = {upgrade_probability:?}"
    );
    Scenario::parse(&text).unwrap()
}

fn start_two_builds(options: &[(&str, &str)]) -> Executor {
    let build = combine_versions(PYTHON.get_build(), PYTHON.get_build()).unwrap();
    start_executor(&build, options).unwrap()
}

#[test]
fn processes_get_their_version_age_and_clients_reach_the_named_service() {
    for project in [&PYTHON, &TYPESCRIPT] {
        let mut executor = project.start_executor(&[]).unwrap();
        let log = read_scenario_log(&mut executor, &create_scenario(1.0, 1.0));
        for name in ["client", "api", "database"] {
            let prefix = format!("{name} has age ");
            let ages = Vec::from_iter(log.iter().filter_map(|line| line.strip_prefix(&prefix)));
            assert_eq!(
                [ages.first(), ages.last()],
                [Some(&"1"), Some(&"0")],
                "{log:#?}"
            );
        }
        let acceptors =
            BTreeSet::from_iter(log.iter().filter_map(|line| line.strip_suffix(" accepted")));
        assert_eq!(acceptors, ["database"].into());
    }
}

#[test]
fn invariant_judges_the_new_backend_while_clients_run_a_previous_build() {
    let mut executor = start_two_builds(&[("state", "corrupt")]);
    let (_, violation) = find_failure(&mut executor, &create_scenario(0.0, 0.0), 1);
    assert_eq!(violation.kind, "states_are_valid");
    assert_contains(&violation.message, "a state is corrupt");
}

#[test]
fn invariant_gets_no_state_of_a_previous_build_and_is_settled_only_without_one() {
    let mut executor = start_two_builds(&[("previous:state", "in another format")]);
    for (upgrade_probability, expected_count) in [(0.0, 0), (1.0, 1)] {
        let result = execute_seed(&mut executor, &create_scenario(0.0, upgrade_probability), 0);
        // The child rejects every edit, which is reported only if every oracle has passed.
        assert!(
            matches!(&result.outcome, Outcome::HarnessError(error) if error.reason == VacuousExecution),
            "{result:?}"
        );
        assert_eq!(
            result.coverage.check_counts[SETTLED_INVARIANTS_CHECK],
            expected_count
        );
    }
}
