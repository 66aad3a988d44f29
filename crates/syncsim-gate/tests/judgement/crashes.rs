//! Crashes that share a function, and differ in their message or caller.

use syncsim_gate::{ConclusionClass, SavedFailure, SavedPlanStatus, check_saved_failure};

use super::*;

macro_rules! crash_after_reset {
    ($text:literal) => {
        (|plan| has_action(plan, &RESET).then_some($text)) as Engine
    };
}

#[test]
fn crash_is_known_only_if_its_message_differs_in_tokens_that_vary() {
    let judge = |(current, baseline), has_protocol_changed| {
        ScriptedExecutor::with_known_crash(current, baseline, has_protocol_changed)
            .judge_plan(create_plan(&[EDIT, RESET]))
    };
    for engines in [
        (
            crash_after_reset!("7|HTTP 500"),
            crash_after_reset!("7|HTTP 404"),
        ),
        (
            crash_after_reset!("7|HTTP NUMBER"),
            crash_after_reset!("7|HTTP 404"),
        ),
        (
            crash_after_reset!("7|[log] row NUMBER"),
            crash_after_reset!("7|[queue] row NUMBER"),
        ),
        (
            crash_after_reset!(r#"7|{"a":NUMBER}"#),
            crash_after_reset!(r#"7|{"b":NUMBER}"#),
        ),
        (
            crash_after_reset!("7|reading 'title'"),
            crash_after_reset!("7|reading 'LETTERS'"),
        ),
    ] {
        assert_eq!(get_only_finding(judge(engines, false)), Finding::Regression);
        let undecided = Finding::Undecided(UndecidedReason::OtherMessage);
        assert_eq!(judge(engines, true).finding, undecided);
    }
    for engines in [
        (
            crash_after_reset!("8|[log] row NUMBER"),
            crash_after_reset!("7|[log] row NUMBER"),
        ),
        (
            crash_after_reset!("8|no lock 'LETTERS'"),
            crash_after_reset!("7|no lock 'LETTERS'"),
        ),
    ] {
        assert_cleared(judge(engines, true));
    }
}

#[test]
fn new_assertion_is_a_regression_although_the_seed_shrinks_to_a_known_one() {
    let baseline = crash_after_reset!("7|the log is full");
    // It has another message, or fails before the step that the known one needs.
    let engines: [Engine; 2] = [
        |plan| match (has_action(plan, &RESET), has_action(plan, &SUSPEND)) {
            (true, true) => Some("9|the row is locked"),
            (has_reset, _) => has_reset.then_some("7|the log is full"),
        },
        |plan| match has_action(plan, &SUSPEND) {
            true => Some("9|the log is full"),
            false => has_action(plan, &RESET).then_some("7|the log is full"),
        },
    ];
    for current in engines {
        let conclusion = ScriptedExecutor::with_known_crash(current, baseline, false)
            .judge_shrunk_plan(
                &create_plan(&[EDIT, SUSPEND, RESET]),
                create_plan(&[EDIT, RESET]),
            );
        let failure = get_masked_regression(conclusion);
        assert_eq!(failure.violation.details[1], "at apply (a.ts:9)");
        assert!(is_shrunk_against_baseline(&failure));
    }
}

#[test]
fn file_without_a_baseline_covers_only_its_own_message() {
    for (current, saved, expected) in [
        (
            crash_after_reset!("7|HTTP 500"),
            "7|HTTP 404",
            SavedPlanStatus::Changed,
        ),
        (
            crash_after_reset!("7|row NUMBER"),
            "7|row 404",
            SavedPlanStatus::Failing,
        ),
        (
            crash_after_reset!("7|lock 'LETTERS'"),
            "7|lock 'xyz'",
            SavedPlanStatus::Failing,
        ),
        (
            crash_after_reset!("7|lock 'abc'"),
            "7|lock 'xyz'",
            SavedPlanStatus::Changed,
        ),
    ] {
        let mut executor = ScriptedExecutor::new(current, current);
        executor.baseline = None;
        let file = SavedFailure {
            name: String::new(),
            failure: create_failure(create_plan(&[EDIT, RESET]), saved),
            problem_members: Default::default(),
            seed_key: JUDGED_SEED,
            is_from_current_build: false,
        };
        assert_eq!(
            check_saved_failure(&mut executor, &file).unwrap().status,
            expected,
            "{saved}"
        );
    }
}

#[test]
fn further_code_of_a_line_that_throws_several_is_a_regression() {
    fn throw_known_code(plan: &Plan) -> Option<&'static str> {
        let messages = ["7|HTTP 400", "7|HTTP 404"];
        has_action(plan, &RESET).then_some(messages[plan.seed.0 as usize % 2])
    }
    let current: Engine = |plan| match has_action(plan, &SUSPEND) {
        true => throw_known_code(plan).and(Some("7|HTTP 500")),
        false => throw_known_code(plan),
    };
    let conclusion = ScriptedExecutor::with_known_crash(current, throw_known_code, false)
        .judge_shrunk_plan(
            &create_plan(&[EDIT, SUSPEND, RESET]),
            create_plan(&[EDIT, RESET]),
        );
    let failure = get_masked_regression(conclusion);
    assert!(failure.violation.message.ends_with("HTTP 500"));
}

#[test]
fn further_code_is_a_regression_although_the_next_line_has_a_value() {
    fn throw_known_code(plan: &Plan) -> Option<&'static str> {
        let messages = ["7|HTTP 400\nrequest NUMBER", "7|HTTP 404\nrequest NUMBER"];
        has_action(plan, &RESET).then_some(messages[plan.seed.0 as usize % 2])
    }
    let current: Engine = |plan| match has_action(plan, &SUSPEND) {
        true => throw_known_code(plan).and(Some("7|HTTP 500\nrequest NUMBER")),
        false => throw_known_code(plan),
    };
    let conclusion = ScriptedExecutor::with_known_crash(current, throw_known_code, false)
        .judge_shrunk_plan(
            &create_plan(&[EDIT, SUSPEND, RESET]),
            create_plan(&[EDIT, RESET]),
        );
    assert_eq!(conclusion.get_class(), ConclusionClass::Regression);
}
