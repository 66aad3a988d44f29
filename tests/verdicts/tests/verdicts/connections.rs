//! Defects that waste connections and leave the state right.

use syncsim_core::result::Oracle;

use crate::harness::{QUICK, WITHOUT_FAULTS, assert_defect_is_reported, assert_seeds_pass};

#[test]
fn reconnecting_without_a_backoff_fails() {
    assert_defect_is_reported(
        "reconnect_without_backoff",
        QUICK,
        Oracle::Settlement,
        "reconnect_loop",
    );
}

#[test]
fn reconnecting_within_the_polling_budget_passes() {
    assert_seeds_pass("short_reconnect_delay", QUICK.limit_seeds(20));
}

#[test]
fn leaking_connections_fails() {
    for seeds in [QUICK, WITHOUT_FAULTS] {
        assert_defect_is_reported(
            "connection_leak",
            seeds,
            Oracle::Settlement,
            "connection_leak",
        );
    }
}

#[test]
fn many_connections_that_expire_pass() {
    assert_seeds_pass("expiring_connections", WITHOUT_FAULTS);
    assert_seeds_pass("expiring_connections", QUICK.limit_seeds(100));
}
