//! A browser's storage, tabs and workers under crashes, storage errors and evictions.

use syncsim_core::result::{Coverage, HarnessErrorReason, Oracle, Outcome};
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;

use crate::project::{Project, assert_contains, execute_seed, find_failure, read_scenario};

static ENGINE: Project = Project::new("hosts/javascript/test/tabs", BuildTarget::Native);

/// It has no eviction, which would remove the audited rows.
const AUDIT_SCENARIO: &str = r#"
    client_count = 2
    edit_count = 5
    duration = "2m"
    workload.edit_weights = { insert_row = 1 }
    storage.client_error_count = 8
    devices.tab_count = 4
"#;

fn read_tab_scenario() -> Scenario {
    read_scenario("hosts/javascript/test/tabs/scenario.toml")
}

/// Returns the events of the platform that occurred in seeds which all pass.
fn list_events_of_passing_seeds(store: &str) -> Vec<String> {
    let scenario = read_tab_scenario();
    let mut executor = ENGINE.start_executor(&[("store", store)]).unwrap();
    let results: Vec<_> = (0..12)
        .map(|seed| execute_seed(&mut executor, &scenario, seed))
        .collect();
    assert_eq!(execute_seed(&mut executor, &scenario, 0), results[0]);
    let mut coverage = Coverage::default();
    for (seed, result) in results.iter().enumerate() {
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
        coverage.merge(&result.coverage);
    }
    (coverage.sometimes_counts.into_iter())
        .filter(|&(_, count)| count > 0)
        .map(|(name, _)| name.to_string())
        .collect()
}

fn find_failed_oracle(store: &str, defect: &str) -> Oracle {
    let options = [("store", store), ("defect", defect)];
    let mut executor = ENGINE.start_executor(&options).unwrap();
    find_failure(&mut executor, &read_tab_scenario(), 200)
        .1
        .oracle
}

fn assert_data_loss(store: &str, defect: &str) {
    let oracle = find_failed_oracle(store, defect);
    assert!(
        matches!(oracle, Oracle::Durability | Oracle::View | Oracle::Recovery),
        "{defect}: {oracle:?}"
    );
}

#[test]
fn engine_on_indexed_db_passes_and_sees_every_event() {
    let expected = [
        "QuotaExceededError",
        "UnknownError",
        "blocked",
        "forced close",
        "reload",
        "shown",
        "storage event",
        "throttled",
    ];
    assert_eq!(list_events_of_passing_seeds("indexed_db"), expected);
}

#[test]
fn engine_on_access_handles_in_a_worker_passes() {
    assert!(list_events_of_passing_seeds("opfs").contains(&"QuotaExceededError".into()));
}

#[test]
fn relaxed_commit_is_lost_in_a_power_loss() {
    assert_data_loss("indexed_db", "relaxed");
}

#[test]
fn committed_row_is_lost_only_after_an_abort_or_between_two_transactions() {
    let scenario = Scenario::parse(AUDIT_SCENARIO).unwrap();
    let mut executor = ENGINE.start_executor(&[("audit", "on")]).unwrap();
    for seed in 0..3 {
        let outcome = execute_seed(&mut executor, &scenario, seed).outcome;
        assert_eq!(outcome, Outcome::Pass, "seed {seed}");
    }
    for defect in ["ignores_abort", "splits_transaction"] {
        let options = [("audit", "on"), ("defect", defect)];
        let mut executor = ENGINE.start_executor(&options).unwrap();
        let (_, violation) = find_failure(&mut executor, &scenario, 20);
        assert_contains(&violation.message, "the store keeps a committed row");
    }
}

#[test]
fn write_to_an_access_handle_is_lost_without_a_flush() {
    assert_data_loss("opfs", "omits_flush");
}

#[test]
fn connection_stays_closed_after_an_eviction() {
    let oracle = find_failed_oracle("indexed_db", "ignores_close");
    assert!(
        matches!(oracle, Oracle::Acknowledgement | Oracle::Convergence),
        "{oracle:?}"
    );
}

#[test]
fn tabs_diverge_without_a_broadcast() {
    let oracle = find_failed_oracle("indexed_db", "omits_broadcast");
    assert_eq!(oracle, Oracle::Convergence);
}

#[test]
fn shared_worker_that_outlives_its_tab_is_unsupported() {
    let scenario = read_tab_scenario();
    let mut executor = (ENGINE.start_executor(&[("defect", "shared_worker")])).unwrap();
    let outcome = (0..20)
        .map(|seed| execute_seed(&mut executor, &scenario, seed).outcome)
        .find(|outcome| *outcome != Outcome::Pass);
    let Some(Outcome::HarnessError(error)) = outcome else {
        panic!("expected a harness error, but got {outcome:?}");
    };
    assert_eq!(error.reason, HarnessErrorReason::Unsupported);
    assert_contains(&error.message, "`SharedWorker` that outlives the tab");
}

#[test]
fn tabs_share_the_six_connections_of_their_browser() {
    static CONNECTIONS: Project =
        Project::new("hosts/javascript/test/connections", BuildTarget::Native);
    let create_scenario = |tab_count: u32| {
        let text = "client_count = 1\nedit_count = 20\nduration = '5m'\nswarm = false";
        Scenario::parse(&format!("{text}\ndevices.tab_count = {tab_count}")).unwrap()
    };
    let mut endless = CONNECTIONS.start_executor(&[("polls", "endless")]).unwrap();
    let result = execute_seed(&mut endless, &create_scenario(0), 0);
    assert_eq!(result.outcome, Outcome::Pass);
    let (seed, _) = find_failure(&mut endless, &create_scenario(4), 8);
    let mut finite = CONNECTIONS.start_executor(&[]).unwrap();
    for seed in seed.0..seed.0 + 4 {
        let result = execute_seed(&mut finite, &create_scenario(4), seed);
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
    }
}

#[test]
fn new_tab_may_show_what_another_has_put_into_local_storage() {
    static LOCAL_STORAGE: Project =
        Project::new("hosts/javascript/test/local-storage", BuildTarget::Native);
    let text = "client_count = 2\nedit_count = 20\nduration = '10m'\ndevices.tab_count = 2";
    let scenario = Scenario::parse(text).unwrap();
    let mut executor = LOCAL_STORAGE.start_executor(&[]).unwrap();
    for seed in 0..12 {
        let result = execute_seed(&mut executor, &scenario, seed);
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
    }
}
