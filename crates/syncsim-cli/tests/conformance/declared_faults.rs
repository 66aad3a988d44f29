//! Access changes, restores of the backend, a proxy's responses, sync statuses and bandwidth limits, through
//! the stdio protocol, the TypeScript SDK and the process host.

use syncsim_core::result::{Coverage, Oracle, Outcome};
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;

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

const PROXY_SCENARIO: &str = r#"
    client_count = 2
    edit_count = 6
    duration = "10m"
    workload.edit_weights = { insert_row = 1 }
    access.read_only_count = 1
    [network]
    permanent_error_count = 10
    stale_response_count = 3
    altered_response_count = 2
    altered_response_duration = "30s"
"#;

/// Expects that the engine passes, and that its client sees each of the proxy's responses.
fn assert_proxy_faults_arrive(project: &Project, options: &[(&str, &str)], is_cacheable: bool) {
    let scenario = Scenario::parse(PROXY_SCENARIO).unwrap();
    let mut executor = project.start_executor(options).unwrap();
    let mut coverage = Coverage::default();
    for seed in 0..4 {
        let result = execute_seed(&mut executor, &scenario, seed);
        assert_eq!(result.outcome, Outcome::Pass, "{options:?}, seed {seed}");
        coverage.merge(&result.coverage);
    }
    let has_cached_response = coverage.sometimes_counts.remove("cached").is_some();
    assert_eq!(has_cached_response, is_cacheable, "{options:?}");
    coverage.sometimes_counts.retain(|_, count| *count > 0);
    let names: Vec<_> = coverage.sometimes_counts.keys().collect();
    let expected = [
        "read-only",
        "status 200",
        "status 400",
        "status 401",
        "status 403",
        "status 413",
    ];
    assert_eq!(names, expected, "{options:?}");
    assert!(coverage.check_counts["sync_status"] > 0, "{options:?}");
}

fn assert_wrong_status_fails(project: &Project) {
    let mut executor = project
        .start_executor(&[("defect", "stays_syncing")])
        .unwrap();
    let (_, violation) = find_failure(&mut executor, &Scenario::parse(PROXY_SCENARIO).unwrap(), 1);
    assert_eq!(violation.kind, "syncing_after_settlement");
}

#[test]
fn typescript_engine_gets_proxy_faults_and_reports_its_status() {
    for transport in ["http", "websocket", "messages"] {
        assert_proxy_faults_arrive(&ENGINE, &[("transport", transport)], false);
    }
    assert_proxy_faults_arrive(&ENGINE, &[("method", "GET")], true);
    assert_wrong_status_fails(&ENGINE);
}

#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
#[test]
fn guest_gets_proxy_faults_and_reports_its_status() {
    let project = Project::new("tests/conformance/process/proxy", BuildTarget::Native);
    assert_proxy_faults_arrive(&project, &[], true);
    assert_wrong_status_fails(&project);
}

const BANDWIDTH_SCENARIO: &str = r#"
    client_count = 2
    edit_count = 10
    duration = "2m"
    workload.edit_weights = { insert_row = 1 }
    network.bandwidth_bits_per_second = 8000
"#;

fn assert_engine_passes_on_slow_links(project: &Project, options: &[(&str, &str)]) {
    let scenario = Scenario::parse(BANDWIDTH_SCENARIO).unwrap();
    let mut executor = project.start_executor(options).unwrap();
    for seed in 0..2 {
        let result = execute_seed(&mut executor, &scenario, seed);
        assert_eq!(result.outcome, Outcome::Pass, "{options:?}, seed {seed}");
        let delayed_count = result.coverage.fault_counts["bandwidth_limit"];
        assert!(delayed_count >= 10, "{options:?}, seed {seed}");
    }
}

#[test]
fn typescript_engine_passes_on_slow_links() {
    for transport in ["http", "websocket", "messages"] {
        assert_engine_passes_on_slow_links(&ENGINE, &[("transport", transport)]);
    }
}

#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
#[test]
fn guest_passes_on_slow_links() {
    let project = Project::new("tests/conformance/process/proxy", BuildTarget::Native);
    assert_engine_passes_on_slow_links(&project, &[]);
}
