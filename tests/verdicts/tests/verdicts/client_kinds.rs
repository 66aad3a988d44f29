//! Each client is judged by the contract of its own kind, and gets only the faults of that.

use syncsim_core::contract::FaultKind;
use syncsim_core::result::{Coverage, Oracle, Outcome};

use crate::harness::{QUICK, Seeds, assert_defect_is_reported, assert_seeds_pass, execute_seeds};

/// Without swarm variation, and with equal faults, every plan has both kinds.
const MIXED: Seeds = Seeds {
    scenario: include_str!("../../../conformance/scenario.toml"),
    seed_count: 100,
};

#[test]
fn contract_of_one_kind_excuses_that_kind_and_no_other() {
    for (defect, oracle, kind) in [
        (
            "local_never_acknowledged",
            Oracle::Acknowledgement,
            "late_acknowledgement",
        ),
        (
            "recovered_edits_not_acknowledged",
            Oracle::Acknowledgement,
            "resumed_acknowledgement",
        ),
        (
            "stored_rejections",
            Oracle::EngineError,
            "undeclared_rejection",
        ),
        ("recovered_outbox_hidden", Oracle::View, "own_edit_missing"),
        ("unconfirmed_title_marked", Oracle::View, "unknown_value"),
        (
            "reconnect_without_backoff",
            Oracle::Settlement,
            "reconnect_loop",
        ),
    ] {
        assert_defect_is_reported(&format!("{defect}@strict"), MIXED, oracle, kind);
        assert_seeds_pass(&format!("{defect}@lenient"), MIXED);
    }
}

#[test]
fn each_kind_meets_exactly_the_faults_that_it_declares() {
    let mut coverage = Coverage::default();
    for (seed, result) in execute_seeds("none@lenient", QUICK.limit_seeds(400)) {
        assert_eq!(result.outcome, Outcome::Pass, "seed {}", seed.0);
        coverage.merge(&result.coverage);
    }
    let list_fired_faults = |kind| {
        let mut faults = FaultKind::KNOWN.to_vec();
        faults.retain(|&fault| {
            let key = Coverage::format_kind_key(fault, kind);
            coverage.fault_counts.contains_key(&key)
        });
        faults
    };
    assert_eq!(list_fired_faults("lenient"), [FaultKind::Offline]);
    // The transport is ordered.
    let mut expected = FaultKind::ALL.to_vec();
    expected.retain(|&fault| fault != FaultKind::MessageDuplication);
    assert_eq!(list_fired_faults("strict"), expected);
}
