//! The search for masked failures of a seed that is no sample.

use std::collections::BTreeSet;

use super::*;

const OWN_ACTIONS: [Action; 2] = [EDIT, RESET];

/// Returns the executor after it has judged `seed`, whose plan is an edit and a reset.
fn judge_with_generator(
    (current, baseline): (Engine, Engine),
    generate_plan: fn(Seed) -> Plan,
    seed: u64,
) -> (Judgement, ScriptedExecutor) {
    let mut executor = ScriptedExecutor::new(current, baseline);
    executor.generate_plan = Some(generate_plan);
    executor.seed_key = SeedKey(Seed(seed), [0; 32]);
    let shift_failure = create_failure(create_plan(&[EDIT, CLOCK_SHIFT]), KNOWN_KIND);
    let signatures = &mut executor.known_failures[0].signatures;
    signatures.insert(shift_failure.get_signature());
    let plan = create_plan(&OWN_ACTIONS);
    (executor.run_judgement(&plan, plan.clone(), false), executor)
}

fn create_seed_plan(seed: Seed, actions: &[Action]) -> Plan {
    Plan {
        seed,
        ..create_plan(actions)
    }
}

fn generate_plan_with_all_faults(seed: Seed) -> Plan {
    create_seed_plan(seed, &[EDIT, RESET, CLOCK_SHIFT, CLOCK_DRIFT])
}

fn fail_after_reset_or_shift(plan: &Plan) -> Option<&'static str> {
    fail_after_reset(plan).or(has_action(plan, &CLOCK_SHIFT).then_some(KNOWN_KIND))
}

fn count_executions(executor: &ScriptedExecutor, build: BuildRole) -> usize {
    let executions = executor.executions.iter();
    executions.filter(|(role, _)| *role == build).count()
}

/// Returns how many of 12 seeds report `OTHER_KIND`.
fn count_findings(engines: (Engine, Engine), generate_plan: fn(Seed) -> Plan) -> usize {
    let has_finding = |seed: &u64| {
        let conclusion = judge_with_generator(engines, generate_plan, *seed)
            .0
            .conclusion;
        let mut failures = conclusion.masked_failures.iter();
        failures.any(|masked| masked.failure.violation.kind == OTHER_KIND)
    };
    (0..12).filter(has_finding).count()
}

#[test]
fn known_seed_runs_its_plan_once_on_the_baseline_and_two_other_seeds() {
    let generate_plan = |seed| create_seed_plan(seed, &[EDIT, CLOCK_DRIFT]);
    let engines = (fail_after_reset as Engine, fail_after_reset as Engine);
    let (judgement, executor) = judge_with_generator(engines, generate_plan, 0);
    assert_cleared(judgement.conclusion);
    let [
        (BuildRole::Baseline, own),
        (BuildRole::Current, first),
        (BuildRole::Current, second),
    ] = &executor.executions[..]
    else {
        panic!("unexpected executions: {:?}", executor.executions);
    };
    assert_eq!(*own, create_plan(&OWN_ACTIONS));
    assert_ne!(first.seed, second.seed);
    let other_executions = judge_with_generator(engines, generate_plan, 1).1.executions;
    assert!(
        other_executions[1..]
            .iter()
            .all(|(_, plan)| plan.seed != first.seed)
    );
}

#[test]
fn only_a_large_seed_gets_large_extra_plans_and_none_beyond_its_own_size() {
    let mut actions = vec![EDIT; 1_000];
    actions.push(RESET);
    let seed_plan = create_plan(&actions);
    let mut small_sizes = BTreeSet::new();
    for seed in (0..256).step_by(5).map(Seed) {
        let mut executor = ScriptedExecutor::new(fail_after_reset, fail_after_reset);
        executor.generate_plan = Some(|seed| create_seed_plan(seed, &[EDIT, CLOCK_DRIFT]));
        executor.seed_key = SeedKey(seed, [0; 32]);
        executor.run_judgement(&seed_plan, create_plan(&OWN_ACTIONS), false);
        let plans = executor.executions.iter().map(|(_, plan)| plan);
        let extra_plans = plans.filter(|plan| has_action(plan, &CLOCK_DRIFT));
        let sizes = Vec::from_iter(extra_plans.map(|plan| estimate_size(plan.seed)));
        assert_eq!(sizes.len(), 2);
        // The largest eighth of the sizes begins at 224.
        if seed.0 < 224 {
            small_sizes.extend(sizes);
        } else {
            let is_expected = |size: &u64| (224..=seed.0).contains(size);
            assert!(sizes.iter().all(is_expected), "seed {seed}: {sizes:?}");
        }
    }
    assert!(small_sizes.len() > 50, "{small_sizes:?}");
    assert!((200..224).contains(small_sizes.last().unwrap()));
}

#[test]
fn bug_that_needs_the_known_trigger_is_found_in_an_unchanged_plan() {
    let current: Engine = |plan| {
        let has_both_faults = has_action(plan, &RESET) && has_action(plan, &CLOCK_DRIFT);
        has_both_faults
            .then_some(OTHER_KIND)
            .or(fail_after_reset(plan))
    };
    let count = count_findings((current, fail_after_reset), generate_plan_with_all_faults);
    // A seed has two of the three generators.
    assert!((4..12).contains(&count), "{count}");
}

#[test]
fn bug_that_needs_a_fault_of_another_known_failure_is_found_without_the_own_trigger() {
    let current: Engine =
        |plan| fail_after_reset(plan).or(has_action(plan, &CLOCK_SHIFT).then_some(OTHER_KIND));
    let count = count_findings((current, fail_after_reset), generate_plan_with_all_faults);
    assert!((4..12).contains(&count), "{count}");
}

#[test]
fn bug_behind_every_trigger_of_a_known_problem_is_found_by_each_seed() {
    let current: Engine = |plan| {
        fail_after_reset_or_shift(plan).or(has_action(plan, &CLOCK_DRIFT).then_some(OTHER_KIND))
    };
    let engines = (current, fail_after_reset_or_shift as Engine);
    assert_eq!(count_findings(engines, generate_plan_with_all_faults), 12);
}

#[test]
fn search_goes_on_until_a_plan_passes_and_then_tries_remainders() {
    // Only the judged seed's latencies let a plan pass.
    let engine: Engine =
        |plan| fail_after_reset(plan).or((plan.seed != Seed(0)).then_some(KNOWN_KIND));
    let (judgement, executor) =
        judge_with_generator((engine, engine), generate_plan_with_all_faults, 0);
    assert_cleared(judgement.conclusion);
    let is_extra_plan = |(build, plan): &&(BuildRole, Plan)| {
        *build == BuildRole::Current && has_action(plan, &CLOCK_DRIFT)
    };
    assert_eq!(executor.executions.iter().filter(is_extra_plan).count(), 9);

    let engine: Engine = |_| Some(KNOWN_KIND);
    let (judgement, executor) =
        judge_with_generator((engine, engine), generate_plan_with_all_faults, 0);
    assert_eq!(judgement.conclusion, Finding::Known.into());
    assert!(count_executions(&executor, BuildRole::Baseline) > 9);
}

#[test]
fn hang_of_an_extra_plan_is_a_masked_harness_error() {
    let current: Engine =
        |plan| fail_after_reset(plan).or(has_action(plan, &CLOCK_DRIFT).then_some(HANG));
    let engines = (current, fail_after_reset as Engine);
    let (judgement, _) = judge_with_generator(engines, generate_plan_with_all_faults, 0);
    let (reason, failure) = judgement.conclusion.find_masked_error().unwrap();
    assert_eq!(reason, HarnessErrorReason::HandlerTimeout);
    assert!(has_action(&failure.plan, &CLOCK_DRIFT));
}

#[test]
fn extra_plan_without_suspensions_has_no_months_of_heartbeats() {
    let engine: Engine = |plan| has_action(plan, &SUSPEND).then_some(KNOWN_KIND);
    let mut executor = ScriptedExecutor::new(engine, engine);
    let plan = Plan {
        barrier: VirtualDuration::from_secs(15_000_000).into(),
        ..create_plan(&[EDIT, LONG_SUSPEND])
    };
    assert_cleared(
        executor
            .run_judgement(&plan, plan.clone(), false)
            .conclusion,
    );
    assert!(executor.max_event_count < 1_000);
}
