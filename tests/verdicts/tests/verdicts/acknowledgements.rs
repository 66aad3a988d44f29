//! Acknowledgements that are missing or cannot be true, and executions that check nothing.

use syncsim_core::contract::FaultKind;
use syncsim_core::result::{Coverage, HarnessErrorReason, Oracle, Outcome};

use crate::harness::{
    QUICK, Seeds, WITHOUT_FAULTS, assert_defect_is_reported, assert_seeds_pass, execute_seeds,
};

const TEMPLATE_SCENARIOS: [&str; 2] = [
    include_str!("../../../../crates/syncsim-cli/templates/rust/scenario.toml"),
    include_str!("../../../../hosts/javascript/template/scenario.toml"),
];

#[test]
fn declared_local_level_must_be_reached() {
    for defect in ["local_never_acknowledged", "local_needs_connection"] {
        assert_defect_is_reported(
            defect,
            QUICK,
            Oracle::Acknowledgement,
            "late_acknowledgement",
        );
    }
}

#[test]
fn time_in_syncs_of_a_slow_disk_does_not_make_an_acknowledgement_late() {
    let scenario = r#"
        version = 1
        client_count = 2
        edit_count = 100
        duration = "1h"
        notebooks = [{ notebook_count = 1 }]
        workload = { burst_length = 50, burst_gap = "10ms" }
        storage = { sync_latency = "10s" }
    "#;
    let seeds = Seeds {
        scenario,
        seed_count: 10,
    };
    assert_seeds_pass("acknowledged_after_burst", seeds);
    assert_defect_is_reported(
        "local_never_acknowledged",
        seeds,
        Oracle::Acknowledgement,
        "late_acknowledgement",
    );
}

#[test]
fn impossible_acknowledgements_fail_without_any_fault() {
    for (defect, reason) in [
        ("backend_acknowledged_early", "no message of client"),
        ("client_state_in_static", "had written nothing"),
        ("backend_state_in_static", "neither the backend nor a peer"),
    ] {
        let violation = assert_defect_is_reported(
            defect,
            WITHOUT_FAULTS,
            Oracle::Acknowledgement,
            "impossible_acknowledgement",
        );
        assert!(violation.message.contains(reason), "{}", violation.message);
    }
}

#[test]
fn backend_that_writes_its_storage_but_uses_a_static_fails() {
    assert_defect_is_reported(
        "backend_prefers_static",
        WITHOUT_FAULTS,
        Oracle::Acknowledgement,
        "unread_storage",
    );
}

#[test]
fn rejecting_every_edit_after_showing_it_is_no_pass() {
    for (seed, result) in execute_seeds("every_edit_rejected", WITHOUT_FAULTS) {
        let Outcome::HarnessError(error) = &result.outcome else {
            panic!("seed {seed}: {:?}", result.outcome)
        };
        assert_eq!(error.reason, HarnessErrorReason::VacuousExecution);
    }
}

/// Both templates have an ordered transport, which duplicates nothing, and claim every other fault.
#[test]
fn template_scenarios_exercise_every_claimed_fault_and_check() {
    for scenario in TEMPLATE_SCENARIOS {
        let mut coverage = Coverage::default();
        for (seed, result) in execute_seeds(
            "none",
            Seeds {
                scenario,
                seed_count: 100,
            },
        ) {
            assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
            coverage.merge(&result.coverage);
        }
        for fault in FaultKind::ALL {
            let count = coverage
                .fault_counts
                .get(&fault.to_string())
                .copied()
                .unwrap_or(0);
            assert_eq!(count > 0, fault != FaultKind::MessageDuplication, "{fault}");
        }
        assert!(
            coverage.check_counts.len() >= 6,
            "{:?}",
            coverage.check_counts
        );
        assert!(
            coverage.check_counts.values().all(|&count| count > 0),
            "{:?}",
            coverage.check_counts
        );
    }
}

#[test]
fn edit_from_before_a_restart_must_reach_the_backend_level_if_that_is_declared() {
    assert_defect_is_reported(
        "recovered_edits_not_acknowledged",
        QUICK,
        Oracle::Acknowledgement,
        "resumed_acknowledgement",
    );
}
