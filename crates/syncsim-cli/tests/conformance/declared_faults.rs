//! Access changes, restores of the backend and error responses, through the stdio protocol and the
//! TypeScript SDK.

use syncsim_core::result::{Coverage, Oracle, Outcome};
use syncsim_executor::BuildTarget;
use syncsim_generator::scenario::Scenario;

use crate::project::{Project, execute_seed, find_failure};

static ENGINE: Project = Project::new("hosts/javascript/test/declared-faults", BuildTarget::Native);

const SCENARIO: &str = r#"
    edit_count = 20
    duration = "5m"
    workload.edit_weights = { insert_row = 1 }
    access = { grant_count = 1, revoke_count = 2 }
    devices.backend_restore_count = 1
    network = { error_response_count = 8, error_response_duration = "30s" }
"#;

#[test]
fn typescript_engine_passes_under_the_faults_that_it_declares() {
    let scenario = Scenario::parse(SCENARIO).unwrap();
    for transport in ["http", "websocket", "messages"] {
        let mut executor = ENGINE.start_executor(&[("transport", transport)]).unwrap();
        let mut coverage = Coverage::default();
        for seed in 0..8 {
            let result = execute_seed(&mut executor, &scenario, seed);
            assert_eq!(result.outcome, Outcome::Pass, "{transport}, seed {seed}");
            coverage.merge(&result.coverage);
        }
        let names: Vec<_> = coverage.sometimes_counts.keys().collect();
        let expected = [
            "backend told",
            "restored",
            "status 429",
            "status 502",
            "status 503",
            "status 504",
        ];
        assert_eq!(names, expected, "{transport}");
        assert!(coverage.check_counts["isolation"] > 0, "{transport}");
    }
}

#[test]
fn typescript_client_that_ignores_a_grant_fails() {
    let mut executor = (ENGINE.start_executor(&[("defect", "ignores_grants")])).unwrap();
    let (_, violation) = find_failure(&mut executor, &Scenario::parse(SCENARIO).unwrap(), 8);
    assert_eq!(violation.oracle, Oracle::Convergence);
}
