//! A browser client against Node services that start their own servers and keep a file.

use syncsim_core::result::{Coverage, Oracle, Outcome};
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;

use crate::project::{Project, assert_contains, execute_seed, find_failure};

static ENGINE: Project = Project::new("hosts/javascript/test/server", BuildTarget::Native);

const FAULT_SCENARIO: &str = r#"
    client_count = 2
    edit_count = 10
    duration = "3m"
    crashes = { backend_crash_count = 2 }
    network = { loss_probability = 0.05, error_response_count = 2 }
"#;
const QUIET_SCENARIO: &str = "client_count = 1\nedit_count = 1\nduration = '10s'";
const OFFLINE_SCENARIO: &str = r#"
    client_count = 1
    edit_count = 3
    duration = "10m"
    connectivity = { online_duration = "10s", offline_duration = "5m" }
"#;

#[test]
fn correct_services_pass_under_network_faults_and_crashes() {
    let mut executor = ENGINE.start_executor(&[]).unwrap();
    let scenario = Scenario::parse(FAULT_SCENARIO).unwrap();
    let mut coverage = Coverage::default();
    for seed in 0..4 {
        let result = execute_seed(&mut executor, &scenario, seed);
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
        coverage.merge(&result.coverage);
    }
    for fault in ["backend_crash", "message_loss"] {
        assert!(coverage.fault_counts[fault] > 0, "{fault}");
    }
    let source = include_str!("../../../../hosts/javascript/test/server/src/engine.ts");
    let index = (source.lines()).position(|line| line.contains("setInterval(startSync"));
    let name = format!("setInterval(60000) at src/engine.ts:{}", index.unwrap() + 1);
    assert_contains(&format!("{coverage:?}"), &name);
}

#[test]
fn file_that_is_never_synced_loses_data() {
    let mut executor = ENGINE.start_executor(&[("defect", "no_fsync")]).unwrap();
    let scenario = Scenario::parse(QUIET_SCENARIO).unwrap();
    let (_, violation) = find_failure(&mut executor, &scenario, 5);
    assert_eq!(violation.oracle, Oracle::Recovery);
}

#[test]
fn endless_activity_on_streams_fails_settlement() {
    for (defect, scenario, expected_kind) in [
        ("socket_echo", QUIET_SCENARIO, "endless_messages"),
        ("request_loop", QUIET_SCENARIO, "endless_messages"),
        ("timed_echo", QUIET_SCENARIO, "endless_activity"),
        ("socket_leak", QUIET_SCENARIO, "connection_leak"),
        ("reconnect_loop", OFFLINE_SCENARIO, "reconnect_loop"),
    ] {
        let mut executor = ENGINE.start_executor(&[("defect", defect)]).unwrap();
        let (_, violation) = find_failure(&mut executor, &Scenario::parse(scenario).unwrap(), 3);
        assert_eq!(
            (violation.oracle, &*violation.kind),
            (Oracle::Settlement, expected_kind),
            "{defect}"
        );
    }
}
