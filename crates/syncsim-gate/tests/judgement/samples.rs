//! What a seed that differs from the baseline gets with and without being a sample.

use syncsim_gate::ConclusionClass;

use super::*;

const NOT_SAMPLED: Finding = Finding::Undecided(UndecidedReason::NotSampled);

fn fail_after_any_fault(plan: &Plan) -> Option<&'static str> {
    let mut steps = plan.steps.iter();
    steps.any(|step| step.action != EDIT).then_some(KNOWN_KIND)
}

#[test]
fn difference_needs_review_without_variants_and_has_the_key_of_its_faults() {
    let judge = |actions: &[Action], is_thorough| {
        let mut executor = ScriptedExecutor::new(fail_after_any_fault, fail_after_reset);
        executor.generate_plan = Some(|_| create_plan(&[EDIT]));
        let plan = create_plan(actions);
        let judgement = executor.run_judgement(&plan, plan.clone(), is_thorough);
        (judgement, executor.executions.len())
    };
    let (drift, execution_count) = judge(&[EDIT, CLOCK_DRIFT], false);
    assert_eq!(
        (drift.conclusion.finding, execution_count),
        (NOT_SAMPLED, 3)
    );
    assert_eq!(drift.sample_keys, [drift.conclusion.difference.unwrap()]);
    let list_keys = |actions| judge(actions, false).0.sample_keys;
    assert_eq!(list_keys(&[EDIT, EDIT, CLOCK_DRIFT]), drift.sample_keys);
    for actions in [&[EDIT, CLOCK_SHIFT], &[EDIT, RESET]] {
        let keys = list_keys(actions);
        assert_eq!(keys.len(), 1);
        assert_ne!(keys, drift.sample_keys);
    }
    let sample = judge(&[EDIT, CLOCK_DRIFT], true).0.conclusion;
    assert_eq!(sample.finding, Finding::Regression);
    assert_eq!(sample.difference, drift.conclusion.difference);
}

#[test]
fn whole_plan_that_the_baseline_passes_is_never_known_without_variants() {
    let baseline: Engine = |plan| fail_after_reset(plan).filter(|_| !has_action(plan, &SUSPEND));
    let shrunk_plan = create_plan(&[EDIT, RESET]);
    let whole_plan = create_plan(&[EDIT, RESET, SUSPEND]);
    let mut executor = ScriptedExecutor::new(fail_after_reset, baseline);
    executor.generate_plan = Some(|_| create_plan(&[EDIT]));
    let known = executor.run_judgement(&shrunk_plan, shrunk_plan.clone(), false);
    let judgement = executor.run_judgement(&whole_plan, shrunk_plan, false);
    assert_eq!(judgement.conclusion.finding, NOT_SAMPLED);
    // The baseline fails its shrunk plan, so no sample makes that one a regression.
    assert_eq!(judgement.conclusion.difference, None);
    assert_eq!(judgement.sample_keys.len(), 1);
    assert_ne!(judgement.sample_keys, known.sample_keys);
}

#[test]
fn difference_of_an_extra_plan_gets_variants_in_the_thorough_judgement() {
    // The first has a shrunk plan that differs too. The second shrinks to the known bug.
    let baselines: [Engine; 2] = [fail_after_reset, |plan| {
        let is_drift_alone = has_action(plan, &CLOCK_DRIFT) != has_action(plan, &CLOCK_SHIFT);
        fail_after_reset(plan).or(is_drift_alone.then_some(KNOWN_KIND))
    }];
    for baseline in baselines {
        let mut executor = ScriptedExecutor::new(fail_after_any_fault, baseline);
        executor.generate_plan = Some(|_| create_plan(&[EDIT, CLOCK_DRIFT, CLOCK_SHIFT]));
        let plan = create_plan(&[EDIT, RESET]);
        let judgement = executor.run_judgement(&plan, plan.clone(), false);
        assert_eq!(judgement.conclusion.masked_failures[0].finding, NOT_SAMPLED);
        assert_eq!(judgement.sample_keys.len(), 2);
        let failure = get_masked_regression(executor.judge_plan(plan));
        assert_eq!(baseline(&failure.plan), None);
    }
}

#[test]
fn old_failure_without_a_file_does_not_hide_a_regression_of_its_seed() {
    let current: Engine = |plan| has_action(plan, &RESET).then_some(OTHER_KIND);
    let baseline: Engine =
        |plan| (has_action(plan, &RESET) && !has_action(plan, &SUSPEND)).then_some(OTHER_KIND);
    let conclusion = ScriptedExecutor::new(current, baseline).judge_shrunk_plan(
        &create_plan(&[EDIT, RESET, SUSPEND]),
        create_plan(&[EDIT, RESET]),
    );
    assert_eq!(conclusion.finding, Finding::Old);
    assert_eq!(conclusion.get_class(), ConclusionClass::Regression);
}

/// The baseline passes only plans with nearly all edits, so no shrink among those ends with a short plan.
#[test]
fn sample_with_a_long_plan_that_differs_executes_few_long_plans() {
    let baseline: Engine = |plan| fail_after_reset(plan).filter(|_| plan.steps.len() < 1_990);
    let mut actions = vec![EDIT; 2_000];
    actions[1] = RESET;
    let plan = Plan {
        barrier: VirtualDuration::from_secs(100_000).into(),
        ..create_plan(&actions)
    };
    let mut executor = ScriptedExecutor::new(fail_after_reset, baseline);
    executor.generate_plan = Some(|_| create_plan(&[EDIT]));
    let conclusion = executor.judge_shrunk_plan(&plan, create_plan(&[EDIT, RESET]));
    let expected = Finding::Undecided(UndecidedReason::ExactTiming);
    assert_eq!(get_only_finding(conclusion), expected);
    let executions = executor.executions.iter();
    let long_plan_count = executions.filter(|it| it.1.steps.len() > 1_000).count();
    assert!(long_plan_count <= 15, "{long_plan_count}");
}

#[test]
fn known_bug_that_needs_a_longer_fault_after_a_change_of_a_timer_is_no_regression() {
    fn fail_in_range(plan: &Plan, seconds: std::ops::Range<u64>) -> Option<&'static str> {
        let mut durations = plan
            .steps
            .iter()
            .flat_map(|step| step.action.list_durations());
        let is_in_range = |duration: VirtualDuration| seconds.contains(&(duration.0 / 1_000_000));
        durations.any(is_in_range).then_some(KNOWN_KIND)
    }
    let suspension = Action::Suspend(Suspend {
        client: CLIENT,
        duration: VirtualDuration::from_secs(23),
    });
    let plan = Plan {
        barrier: VirtualDuration::from_secs(60).into(),
        ..create_plan(&[EDIT, suspension])
    };
    let baselines: [(Engine, _); 2] = [
        (
            |plan| fail_in_range(plan, 16..20),
            Finding::Undecided(UndecidedReason::MovedTrigger),
        ),
        (|_| None, Finding::Regression),
    ];
    for (baseline, expected) in baselines {
        let mut executor = ScriptedExecutor::new(|plan| fail_in_range(plan, 20..25), baseline);
        executor.has_protocol_changed = true;
        assert_eq!(executor.judge_plan(plan.clone()).finding, expected);
    }
}

#[test]
fn differences_with_more_than_two_kinds_of_fault_share_a_key() {
    let list_keys = |actions: &[Action]| {
        let mut executor = ScriptedExecutor::new(fail_after_any_fault, |_| None);
        executor.generate_plan = Some(|_| create_plan(&[EDIT]));
        let plan = create_plan(actions);
        executor
            .run_judgement(&plan, plan.clone(), false)
            .sample_keys
    };
    let keys = list_keys(&[EDIT, RESET, CLOCK_DRIFT, CLOCK_SHIFT]);
    assert_eq!(keys, list_keys(&[EDIT, RESET, CLOCK_DRIFT, SUSPEND]));
    assert_ne!(keys, list_keys(&[EDIT, RESET, CLOCK_DRIFT]));
}
