//! The engine passes without a defect, so a failure in another test comes from its defect.

use crate::harness::{QUICK, RELEASE, assert_seeds_pass};

#[test]
fn correct_engine_passes_quick_seeds() {
    assert_seeds_pass("none", QUICK.limit_seeds(300));
}

#[test]
fn correct_engine_passes_release_seeds() {
    assert_seeds_pass("none", RELEASE.limit_seeds(3));
}
