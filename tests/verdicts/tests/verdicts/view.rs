//! Defects that a user sees before settlement, and that the final state does not show.

use syncsim_core::result::Oracle;

use crate::harness::{QUICK, WITHOUT_FAULTS, assert_defect_is_reported, assert_seeds_pass};

#[test]
fn losing_synced_notes_in_an_offline_restart_fails() {
    assert_defect_is_reported(
        "synced_notes_not_stored",
        QUICK,
        Oracle::View,
        "read_regressed",
    );
}

#[test]
fn dropping_fields_of_an_unconfirmed_note_fails() {
    assert_defect_is_reported(
        "unconfirmed_note_lacks_fields",
        QUICK,
        Oracle::View,
        "own_edit_missing",
    );
}

#[test]
fn hiding_the_outbox_after_a_restart_fails() {
    let violation = assert_defect_is_reported(
        "recovered_outbox_hidden",
        QUICK,
        Oracle::View,
        "own_edit_missing",
    );
    assert!(
        violation.message.contains("before its restart"),
        "{}",
        violation.message
    );
}

#[test]
fn showing_an_unconfirmed_increment_twice_fails() {
    assert_defect_is_reported(
        "unconfirmed_increment_doubled",
        QUICK,
        Oracle::View,
        "duplicated_value",
    );
}

#[test]
fn showing_a_title_that_no_edit_wrote_fails() {
    assert_defect_is_reported(
        "unconfirmed_title_marked",
        QUICK,
        Oracle::View,
        "unknown_value",
    );
}

#[test]
fn client_that_writes_its_storage_but_uses_a_static_fails() {
    for seeds in [QUICK, WITHOUT_FAULTS] {
        assert_defect_is_reported("client_prefers_static", seeds, Oracle::View, "leaked_state");
    }
}

#[test]
fn showing_a_cycle_of_parents_until_a_move_is_confirmed_fails() {
    let defect = "unconfirmed_move_unchecked";
    assert_defect_is_reported(defect, QUICK, Oracle::View, "parent_cycle");
}

#[test]
fn backend_that_reads_its_storage_but_serves_a_static_fails() {
    for seeds in [QUICK, WITHOUT_FAULTS] {
        assert_defect_is_reported("backend_serves_static", seeds, Oracle::View, "leaked_state");
    }
}

#[test]
fn rejected_edit_that_returns_after_a_restart_fails() {
    assert_defect_is_reported("rejection_not_stored", QUICK, Oracle::View, "rejected_edit");
}

#[test]
fn rejection_that_is_written_without_a_sync_passes() {
    assert_seeds_pass("stored_rejections", QUICK.limit_seeds(300));
}
