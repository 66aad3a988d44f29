//! Defects of conflict resolution and of the form of reads.

use syncsim_core::result::Oracle;

use crate::harness::{QUICK, assert_defect_is_reported};

#[test]
fn retry_that_is_applied_twice_fails() {
    assert_defect_is_reported(
        "retry_applied_twice",
        QUICK,
        Oracle::Model,
        "duplicated_value",
    );
}
