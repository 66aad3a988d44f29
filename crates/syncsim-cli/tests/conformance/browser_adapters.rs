//! The adapters of stacks on a browser's own storage, and the real defects that they find.

use syncsim_core::result::{Oracle, Outcome};
use syncsim_executor::Executor;
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;

use crate::adapters::{get_failed_oracle, read_shrunk_plan};
use crate::project::{Project, execute_seed, find_failure};

static RXDB: Project = Project::new("adapters/rxdb", BuildTarget::Native);
static EVOLU: Project = Project::new("adapters/evolu", BuildTarget::Native);

fn create_scenario(faults: &str) -> Scenario {
    let text = format!("client_count = 2\nedit_count = 15\nduration = '5m'\n{faults}");
    Scenario::parse(&text).unwrap()
}

fn assert_repeatable_pass(executor: &mut Executor, scenario: &Scenario) {
    let results = [0, 1, 0].map(|seed| execute_seed(executor, scenario, seed));
    assert_eq!(results[0], results[2]);
    for result in results {
        assert_eq!(result.outcome, Outcome::Pass);
        assert!(result.coverage.checked_edit_count > 0);
    }
}

#[test]
fn rxdb_passes_without_faults() {
    let mut executor = RXDB.start_executor(&[]).unwrap();
    assert_repeatable_pass(&mut executor, &create_scenario(""));
}

#[test]
fn saved_rxdb_plans_fail() {
    for (name, error_events, expected) in [
        ("error_event", "plain", Oracle::EngineError),
        ("stalled_push", "described", Oracle::Convergence),
        ("own_write", "described", Oracle::Durability),
        ("two_tabs", "described", Oracle::Durability),
    ] {
        let mut executor = (RXDB.start_executor(&[("error_events", error_events)])).unwrap();
        let plan = read_shrunk_plan(&format!("adapters/rxdb/failures/{name}.json"));
        let oracle = get_failed_oracle(&mut executor, &plan);
        assert_eq!(oracle, Some(expected), "{name}");
    }
}

#[test]
fn evolu_passes_with_tabs_until_its_first_tab_stops() {
    let mut executor = EVOLU.start_executor(&[]).unwrap();
    assert_repeatable_pass(&mut executor, &create_scenario("devices.tab_count = 2"));
    let scenario = create_scenario("devices = { tab_count = 4, tab_change_count = 12 }");
    let (_, violation) = find_failure(&mut executor, &scenario, 20);
    assert_ne!(violation.oracle, Oracle::EngineError, "{violation:?}");
}
