//! The TypeScript adapters, and the real defects that they find in published engines.

use syncsim_core::plan::Plan;
use syncsim_core::result::{Oracle, Outcome};
use syncsim_executor::{Executor, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;
use syncsim_runner::failure::Failure;

use crate::project::{
    Project, execute_seed, execute_source, find_failure, read_scenario, resolve_path,
};

static YJS: Project = Project::new("adapters/yjs", BuildTarget::Native);
static YJS_13_5_10: Project = Project::new("adapters/yjs/13.5.10", BuildTarget::Native);
static YJS_13_5_11: Project = Project::new("adapters/yjs/13.5.11", BuildTarget::Native);
static AUTOMERGE_REPO: Project = Project::new("adapters/automerge-repo", BuildTarget::Native);
static HOCUSPOCUS: Project = Project::new("adapters/hocuspocus", BuildTarget::Native);
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
static POUCHDB: Project = Project::new("adapters/pouchdb", BuildTarget::Native);
static TINYBASE: Project = Project::new("adapters/tinybase", BuildTarget::Native);

pub fn read_shrunk_plan(path: &str) -> Plan {
    let failure = Failure::from_json(&std::fs::read_to_string(resolve_path(path)).unwrap());
    failure.unwrap().shrunk_failure.unwrap().plan
}

pub fn get_failed_oracle(executor: &mut Executor, plan: &Plan) -> Option<Oracle> {
    match execute_source(executor, PlanSource::Plan(plan)).outcome {
        Outcome::Pass => None,
        Outcome::Fail(violation) => Some(violation.oracle),
        Outcome::HarnessError(error) => panic!("{}", error.message),
    }
}

#[test]
fn seed_that_fails_on_yjs_13_5_10_passes_on_later_versions() {
    let scenario = read_scenario("scenarios/small.toml");
    let (seed, _) = find_failure(&mut YJS_13_5_10.start_executor(&[]).unwrap(), &scenario, 60);
    for project in [&YJS_13_5_11, &YJS] {
        let result = execute_seed(&mut project.start_executor(&[]).unwrap(), &scenario, seed.0);
        assert_eq!(result.outcome, Outcome::Pass);
    }
}

#[test]
fn saved_yjs_plan_fails_on_13_5_10_only() {
    let plan = read_shrunk_plan("adapters/yjs/failures/merge_with_gap.json");
    let oracles = [&YJS_13_5_10, &YJS_13_5_11, &YJS]
        .map(|project| get_failed_oracle(&mut project.start_executor(&[]).unwrap(), &plan));
    assert_eq!(oracles, [Some(Oracle::Recovery), None, None]);
}

#[test]
fn automerge_repo_has_repeatable_results_under_faults() {
    let scenario = read_scenario("adapters/automerge-repo/scenario.toml");
    let options = [
        ("interval_millis", "30000"),
        ("excluded_faults", "clock_jump"),
    ];
    let mut executor = AUTOMERGE_REPO.start_executor(&options).unwrap();
    let results = [0, 1, 0, 1].map(|seed| execute_seed(&mut executor, &scenario, seed));
    assert_eq!(results[..2], results[2..]);
    assert!(results.iter().any(|result| result.outcome == Outcome::Pass));
}

#[test]
fn saved_automerge_repo_plans_fail() {
    let mut executor = AUTOMERGE_REPO
        .start_executor(&[("interval_millis", "30000")])
        .unwrap();
    for (name, expected) in [
        ("clock_set_back", Oracle::Convergence),
        ("unhandled_timeout", Oracle::EngineError),
    ] {
        let plan = read_shrunk_plan(&format!("adapters/automerge-repo/failures/{name}.json"));
        assert_eq!(
            get_failed_oracle(&mut executor, &plan),
            Some(expected),
            "{name}"
        );
    }
}

#[test]
fn hocuspocus_passes_with_local_acknowledgements() {
    let scenario = read_scenario("hosts/javascript/template/scenario.toml");
    let mut executor = HOCUSPOCUS.start_executor(&[]).unwrap();
    let results = [0, 1, 0].map(|seed| execute_seed(&mut executor, &scenario, seed));
    assert_eq!(results[0], results[2]);
    for result in results {
        assert_eq!(result.outcome, Outcome::Pass);
        assert!(result.coverage.checked_edit_count > 0);
    }
}

#[test]
fn hocuspocus_reports_an_edit_as_synced_before_it_is_stored() {
    let executor = HOCUSPOCUS.start_executor(&[("acknowledge_backend", "on")]);
    let scenario = Scenario::get_preset("quick").unwrap();
    let (_, violation) = find_failure(&mut executor.unwrap(), &scenario, 3);
    assert_eq!(violation.kind, "impossible_acknowledgement");
}

/// The client is in the JavaScript host, and the server in the process host.
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
#[test]
fn saved_pouchdb_plan_fails_only_with_its_power_loss() {
    let mut executor = POUCHDB.start_executor(&[]).unwrap();
    let mut plan = read_shrunk_plan("adapters/pouchdb/failures/rollback_skips_changes.json");
    let oracle = get_failed_oracle(&mut executor, &plan);
    assert_eq!(oracle, Some(Oracle::Convergence));
    (plan.steps).retain(|step| matches!(step.action, syncsim_core::plan::Action::Edit(_)));
    assert_eq!(get_failed_oracle(&mut executor, &plan), None);
}

#[test]
fn tinybase_passes_with_a_periodic_resync_and_correct_clocks() {
    let scenario = read_scenario("hosts/javascript/template/scenario.toml");
    let options = [
        ("resync_seconds", "240"),
        ("excluded_faults", "clock_offset,clock_drift,clock_jump"),
    ];
    let mut executor = TINYBASE.start_executor(&options).unwrap();
    let results = [0, 1, 2, 0].map(|seed| execute_seed(&mut executor, &scenario, seed));
    assert_eq!(results[0], results[3]);
    for result in results {
        assert_eq!(result.outcome, Outcome::Pass);
        assert!(result.coverage.checked_edit_count > 0);
    }
}

#[test]
fn saved_tinybase_plans_fail() {
    let mut executor = TINYBASE.start_executor(&[]).unwrap();
    for (name, expected) in [
        ("timeout", Oracle::Convergence),
        ("clock_ahead", Oracle::Convergence),
        ("clock_set_back", Oracle::Durability),
    ] {
        let plan = read_shrunk_plan(&format!("adapters/tinybase/failures/{name}.json"));
        assert_eq!(
            get_failed_oracle(&mut executor, &plan),
            Some(expected),
            "{name}"
        );
    }
}
