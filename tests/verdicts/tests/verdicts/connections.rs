//! Defects in the number, the age and the capacity of connections.

use syncsim_core::result::Oracle;

use crate::harness::{QUICK, Seeds, WITHOUT_FAULTS, assert_defect_is_reported, assert_seeds_pass};

/// The engine does not merge concurrent text edits, so there is one client.
const IMPORTS: Seeds = Seeds {
    scenario: "swarm = true\nclient_count = 1\nedit_count = 4800\n\
               [workload]\nlarge_insert_count = 1\n\
               [connectivity]\noutage_count = 1\noutage_duration = '1s'",
    ..QUICK
};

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

#[test]
fn subscription_that_expires_on_an_open_connection_fails() {
    // Outside a long session, the pauses close every connection within hours.
    let scenario = "swarm = true\nclient_count = 2\nedit_count = 30\nduration = '400d'\n\
                    [sessions]\nmax_device_time = '4d'\nsession_count = 100";
    let seeds = Seeds { scenario, ..QUICK };
    assert_defect_is_reported(
        "subscription_expires",
        seeds,
        Oracle::Convergence,
        "different_states",
    );
}

#[test]
fn outbox_that_exceeds_the_request_limit_fails() {
    assert_defect_is_reported(
        "outbox_exceeds_request_limit",
        IMPORTS,
        Oracle::Acknowledgement,
        "unacknowledged_edit",
    );
}

#[test]
fn outbox_of_titles_that_exceeds_the_request_limit_fails() {
    assert_defect_is_reported(
        "titles_exceed_request_limit",
        IMPORTS,
        Oracle::Acknowledgement,
        "unacknowledged_edit",
    );
}
