//! Storage errors, evictions and tabs, through the stdio protocol.

use syncsim_core::result::{Coverage, Outcome};
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;

use crate::project::{Project, execute_seed, find_failure};

static ENGINE: Project = Project::new("tests/conformance/storage-faults", BuildTarget::Native);

const SEED_COUNT: u64 = 12;
const SCENARIO: &str = r#"
    client_count = 2
    edit_count = 12
    duration = "1m"
    aimed_fault_probability = 1.0
    crashes.client_crash_count = 2
    devices = { tab_count = 2, tab_change_count = 3 }
    storage = { client_error_count = 6, backend_error_count = 1, eviction_count = 1, error_duration = "3s" }
"#;

#[test]
fn stdio_engine_learns_of_each_fault_and_passes() {
    let scenario = Scenario::parse(SCENARIO).unwrap();
    let mut executor = ENGINE.start_executor(&[]).unwrap();
    let mut coverage = Coverage::default();
    for seed in 0..SEED_COUNT {
        let result = execute_seed(&mut executor, &scenario, seed);
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
        coverage.merge(&result.coverage);
    }
    let names: Vec<_> = coverage.sometimes_counts.keys().collect();
    let expected = [
        "edited",
        "evicted",
        "scan_values 5",
        "sync 5",
        "write_batch 28",
        "write_batch 5",
    ];
    assert_eq!(names, expected);
}

#[test]
fn stdio_client_that_ignores_a_failed_write_fails() {
    let mut executor = (ENGINE.start_executor(&[("defect", "ignores_errors")])).unwrap();
    let scenario = Scenario::parse(SCENARIO).unwrap();
    let (_, violation) = find_failure(&mut executor, &scenario, SEED_COUNT);
    assert!(
        ["durability", "acknowledgement"].contains(&&*violation.oracle.to_string()),
        "{violation:?}"
    );
}
