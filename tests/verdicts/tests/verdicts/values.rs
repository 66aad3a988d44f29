//! Defects that only particular values reveal.

use syncsim_core::result::Oracle;

use crate::harness::{QUICK, assert_defect_is_reported};

#[test]
fn skipping_an_empty_title_fails() {
    assert_defect_is_reported(
        "empty_title_skipped",
        QUICK,
        Oracle::Durability,
        "missing_edit",
    );
}

#[test]
fn truncating_a_long_title_fails() {
    assert_defect_is_reported("title_truncated", QUICK, Oracle::Model, "unknown_value");
}

#[test]
fn trimming_a_title_fails() {
    assert_defect_is_reported("title_trimmed", QUICK, Oracle::Model, "unknown_value");
}

#[test]
fn splitting_a_tag_at_a_comma_fails() {
    assert_defect_is_reported(
        "tags_split_at_commas",
        QUICK,
        Oracle::Durability,
        "missing_edit",
    );
}

#[test]
fn dropping_an_equal_increment_fails() {
    assert_defect_is_reported(
        "equal_increment_dropped",
        QUICK,
        Oracle::Durability,
        "missing_edit",
    );
}

#[test]
fn skipping_a_stored_record_with_a_line_end_fails() {
    // The record may be one of the outbox, or one that the backend has confirmed.
    for (oracle, kind) in [
        (Oracle::Durability, "missing_edit"),
        (Oracle::Recovery, "restarted_client_differs"),
    ] {
        assert_defect_is_reported("multiline_record_skipped", QUICK, oracle, kind);
    }
}

#[test]
fn truncating_a_title_at_64_kibibytes_fails() {
    assert_defect_is_reported(
        "large_title_truncated",
        QUICK,
        Oracle::Model,
        "unknown_value",
    );
}

#[test]
fn skipping_a_title_that_resembles_the_current_one_fails() {
    for defect in [
        "title_comparison_ignores_case",
        "title_comparison_ignores_padding",
    ] {
        assert_defect_is_reported(defect, QUICK, Oracle::Durability, "missing_edit");
    }
}

#[test]
fn truncating_a_title_at_a_nul_fails() {
    assert_defect_is_reported("title_ends_at_nul", QUICK, Oracle::Model, "unknown_value");
}
