//! The fault `background`.

use syncsim_core::result::{Coverage, Oracle, Outcome};

use crate::harness::{QUICK, assert_defect_is_reported, assert_seeds_pass, execute_seeds};

/// The client fails if it is edited in the background, or is told one state twice.
#[test]
fn client_that_disconnects_in_the_background_passes() {
    let mut coverage = Coverage::default();
    for (seed, result) in execute_seeds("pauses_in_background", QUICK) {
        assert_eq!(result.outcome, Outcome::Pass, "seed {}", seed.0);
        coverage.merge(&result.coverage);
    }
    for name in [
        "start_in_background",
        "resumption_in_background",
        "return_to_foreground",
    ] {
        assert!(coverage.sometimes_counts[name] > 0, "{name}");
    }
}

#[test]
fn sync_that_resumes_only_a_former_connection_is_reported() {
    assert_defect_is_reported(
        "resumes_only_if_connected",
        QUICK,
        Oracle::Convergence,
        "different_states",
    );
}

#[test]
fn start_in_the_background_that_never_begins_to_sync_is_reported() {
    assert_defect_is_reported(
        "background_start_never_syncs",
        QUICK,
        Oracle::Convergence,
        "different_states",
    );
}

#[test]
fn kind_that_does_not_declare_the_fault_is_never_in_the_background() {
    assert_seeds_pass(
        "background_start_never_syncs@strict",
        QUICK.limit_seeds(200),
    );
}
