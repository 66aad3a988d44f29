//! The evidence for `syncsim compare`.

use syncsim_gate::find_moved_failure;

use super::*;

#[test]
fn saved_plan_that_a_change_of_timing_makes_pass_has_a_failing_variant() {
    let saved = create_failure(create_plan(&[EDIT, RESET]), KNOWN_KIND);
    let with_other_timing: Engine = |plan| fail_after_reset(plan).filter(|_| plan.seed != Seed(0));
    for (current, has_protocol_changed, expected) in [
        (with_other_timing, true, true),
        (with_other_timing, false, false),
        (|_| None, true, false),
    ] {
        let mut executor = ScriptedExecutor::new(current, fail_after_reset);
        executor.has_protocol_changed = has_protocol_changed;
        let moved = find_moved_failure(&mut executor, &saved).unwrap();
        assert_eq!(moved.is_some(), expected);
    }
}
