//! Defects of conflict resolution and of the form of reads.

use syncsim_core::result::{Oracle, Violation};

use crate::harness::{QUICK, assert_defect_is_reported, assert_seeds_pass};

#[track_caller]
fn assert_model_fails(defect: &str, kind: &str) -> Violation {
    assert_defect_is_reported(defect, QUICK, Oracle::Model, kind)
}

#[track_caller]
fn assert_edit_is_missing(defect: &str, expected_text: &str) {
    let violation = assert_defect_is_reported(defect, QUICK, Oracle::Durability, "missing_edit");
    assert!(violation.message.contains(expected_text), "{violation:?}");
}

#[test]
fn retry_that_is_applied_twice_fails() {
    assert_model_fails("retry_applied_twice", "duplicated_value");
}

#[test]
fn note_that_is_listed_twice_fails() {
    let violation = assert_model_fails("retried_note_listed_twice", "duplicated_item");
    assert!(violation.witness.item.is_some() && violation.witness.notebook.is_some());
}

#[test]
fn tag_that_is_shown_twice_fails() {
    let violation = assert_model_fails("tag_shown_twice", "duplicated_value");
    assert!(violation.message.contains("the tag"), "{violation:?}");
}

#[test]
fn listed_note_that_cannot_be_read_fails() {
    assert_model_fails("deleted_note_listed", "unreadable_item");
}

#[test]
fn readable_note_that_is_not_listed_fails() {
    assert_model_fails("deleted_note_readable", "unlisted_item");
}

#[test]
fn older_title_that_replaces_its_authors_newer_one_fails() {
    assert_edit_is_missing("older_title_wins", "its title");
}

#[test]
fn dropped_write_of_an_earlier_value_fails() {
    assert_edit_is_missing("repeated_title_dropped", "its title");
}

#[test]
fn refused_valid_move_fails() {
    assert_edit_is_missing("former_child_refused_as_parent", "its parent");
}

#[test]
fn removed_tag_that_cannot_be_added_again_fails() {
    assert_edit_is_missing("removed_tag_never_returns", "lacks the tag");
}

#[test]
fn unacknowledged_write_of_the_current_value_fails() {
    assert_defect_is_reported(
        "unchanged_title_not_acknowledged",
        QUICK,
        Oracle::Acknowledgement,
        "unacknowledged_edit",
    );
}

#[test]
fn error_on_the_deletion_of_an_absent_note_fails() {
    assert_defect_is_reported(
        "absent_note_deletion_fails",
        QUICK,
        Oracle::EngineError,
        "no such note",
    );
}

#[test]
fn update_that_revives_a_note_passes_only_under_last_writer_wins() {
    assert_model_fails("update_revives_note", "resurrected_item");
    assert_seeds_pass("declared_last_writer_wins", QUICK.limit_seeds(300));
}
