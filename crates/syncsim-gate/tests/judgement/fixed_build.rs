//! What a build with the known bugs fixed explains.

use syncsim_gate::{ConclusionClass, SavedFailure, check_saved_failure};

use super::*;

const CORRECT: Engine = |_| None;
const FIXED_BUILD_FAILS: Finding = Finding::Undecided(UndecidedReason::FixedBuildFails);

/// Judges an edit, a reset and a drift that shrink to the first two. Other seeds have only an edit.
fn judge_with_fix(
    current: Engine,
    baseline: Option<Engine>,
    fixed: Engine,
    is_thorough: bool,
) -> Conclusion {
    let mut executor = ScriptedExecutor {
        baseline,
        fixed: Some(fixed),
        generate_plan: Some(|_| create_plan(&[EDIT])),
        ..ScriptedExecutor::new(current, current)
    };
    let plan = create_plan(&[EDIT, RESET, CLOCK_DRIFT]);
    let judgement = executor.run_judgement(&plan, create_plan(&[EDIT, RESET]), is_thorough);
    judgement.conclusion
}

#[test]
fn failure_that_the_fix_removes_is_explained_unless_it_is_a_regression() {
    let uncovered: Engine = |plan| has_action(plan, &RESET).then_some(OTHER_KIND);
    let needs_exact_plan: Engine = |plan| {
        let is_exact = plan.seed == Seed(0) && plan.steps.get(1)?.at.0 == 2_000_000;
        fail_after_reset(plan).filter(|_| is_exact && plan.barrier.0 == 10_000_000)
    };
    for (current, baseline, expected) in [
        (fail_after_reset as Engine, None, Finding::Explained),
        (
            fail_after_reset,
            Some(fail_after_reset as Engine),
            Finding::Explained,
        ),
        (uncovered, Some(uncovered), Finding::Explained),
        (needs_exact_plan, Some(CORRECT), Finding::Explained),
        (fail_after_reset, Some(CORRECT), Finding::Regression),
    ] {
        let conclusion = judge_with_fix(current, baseline, CORRECT, true);
        assert!(conclusion.cleared_edits.is_some());
        assert_eq!(get_only_finding(conclusion), expected);
    }
}

#[test]
fn fixed_build_that_checks_no_edit_explains_nothing() {
    let uncovered: Engine = |plan| has_action(plan, &RESET).then_some(OTHER_KIND);
    let conclusion = judge_with_fix(uncovered, None, |_| Some(UNCHECKED), false);
    assert_eq!(conclusion.finding, Finding::New);
}

#[test]
fn failure_that_remains_with_the_fix_is_not_known_although_a_file_covers_it() {
    let fails_shrunk_plan: Engine = |plan| fail_after_reset(plan).filter(|_| plan.steps.len() == 2);
    for (fixed, baseline, expected) in [
        (
            fails_shrunk_plan,
            Some(fail_after_reset as Engine),
            Finding::Old,
        ),
        (fails_shrunk_plan, None, FIXED_BUILD_FAILS),
        (|_| Some(HANG), Some(fail_after_reset), FIXED_BUILD_FAILS),
        // Only the fixed build has this bug.
        (
            |plan| has_action(plan, &CLOCK_DRIFT).then_some(OTHER_KIND),
            Some(fail_after_reset),
            FIXED_BUILD_FAILS,
        ),
    ] {
        let conclusion = judge_with_fix(fail_after_reset, baseline, fixed, false);
        assert_eq!(get_only_finding(conclusion), expected);
    }
}

#[test]
fn bug_that_the_fix_exposes_is_shrunk_and_compared_with_the_baseline() {
    fn fail_after_drift(plan: &Plan) -> Option<&'static str> {
        has_action(plan, &CLOCK_DRIFT).then_some(KNOWN_KIND)
    }
    let current: Engine = |plan| fail_after_reset(plan).or(fail_after_drift(plan));
    for (baseline, expected) in [
        (Some(fail_after_reset as Engine), Finding::Regression),
        (Some(current), Finding::Old),
        (None, FIXED_BUILD_FAILS),
    ] {
        let conclusion = judge_with_fix(current, baseline, fail_after_drift, true);
        let masked = &conclusion.masked_failures[0];
        assert_eq!(masked.finding, expected);
        assert!(!has_action(&masked.failure.plan, &RESET));
    }
}

#[test]
fn explained_difference_of_one_extra_plan_does_not_excuse_the_next() {
    let current: Engine = |plan| (plan.steps.len() > 1).then_some(KNOWN_KIND);
    let fixed: Engine = |plan| has_action(plan, &CLOCK_DRIFT).then_some(KNOWN_KIND);
    // Most of them have only the moved known bug, so one of those comes first.
    let generate_plan = |seed: Seed| match seed.0 % 4 {
        0 => create_plan(&[EDIT, CLOCK_DRIFT]),
        _ => create_plan(&[EDIT, CLOCK_SHIFT]),
    };
    for seed in 0..8 {
        let mut executor = ScriptedExecutor {
            fixed: Some(fixed),
            generate_plan: Some(generate_plan),
            seed_key: SeedKey(Seed(seed), [0; 32]),
            ..ScriptedExecutor::new(current, fail_after_reset)
        };
        let plan = create_plan(&[EDIT, RESET]);
        let conclusion = executor
            .run_judgement(&plan, plan.clone(), false)
            .conclusion;
        let mut executions = executor.executions.iter();
        let has_new_bug = executions.any(|(_, plan)| has_action(plan, &CLOCK_DRIFT));
        assert_eq!(
            conclusion.get_class() == ConclusionClass::Review,
            has_new_bug
        );
    }
}

#[test]
fn file_must_pass_on_the_fixed_build() {
    let file = SavedFailure {
        name: String::new(),
        failure: create_failure(create_plan(&[EDIT, RESET]), KNOWN_KIND),
        problem_members: Default::default(),
        seed_key: JUDGED_SEED,
        is_from_current_build: false,
    };
    for (fixed, expected) in [
        (None, false),
        (Some(CORRECT), false),
        (Some(fail_after_reset), true),
        (Some(|_| Some(OTHER_KIND)), true),
        (Some(|_| Some(UNSUPPORTED)), true),
    ] {
        let mut executor = ScriptedExecutor {
            fixed,
            ..ScriptedExecutor::new(fail_after_reset, fail_after_reset)
        };
        let check = check_saved_failure(&mut executor, &file).unwrap();
        assert_eq!(check.fails_with_fix, expected);
    }
}
