//! How far the predictions of a judgement reach.

use std::collections::BTreeSet;

use syncsim_gate::{ExecutionKey, JudgementProgress, Prediction};

use super::*;

const SAMPLE_COUNT: u64 = 16;

fn generate_plan(seed: Seed) -> Plan {
    let actions = [EDIT, RESET, EDIT, CLOCK_SHIFT, EDIT, RESET, CLOCK_DRIFT];
    Plan {
        seed,
        ..create_plan(&actions)
    }
}

/// Calls `use_seed` with `seed`, whose failure shrinks to an edit and a reset.
fn with_failing_seed<T>(
    seed: Seed,
    is_thorough: bool,
    use_seed: impl FnOnce(FailingSeed<'_>) -> T,
) -> T {
    use_seed(FailingSeed {
        key: SeedKey(seed, [0; 32]),
        plan: &generate_plan(seed),
        violation: &create_violation(KNOWN_KIND, 0),
        event_count: None,
        shrunk_failure: Some(&create_failure(create_plan(&[EDIT, RESET]), KNOWN_KIND)),
        generate_plan: &|seed| Ok(generate_plan(seed)),
        estimate_size: &estimate_size,
        is_thorough,
    })
}

/// Returns how many whole plans the judgement of `seed` executes, and in how many rounds. A round starts the plan that
/// the judgement needs, and all predicted ones.
fn count_rounds(mut executor: ScriptedExecutor, seed: &FailingSeed<'_>) -> (usize, usize) {
    let known_failures = &executor.known_failures.clone();
    judge_seed(&mut executor, seed, known_failures).unwrap();
    let mut progress = JudgementProgress::default();
    let mut started_keys = BTreeSet::new();
    let (mut whole_plan_count, mut round_count) = (0, 0);
    for (build, plan) in std::mem::take(&mut executor.executions) {
        let key = ExecutionKey::new(build, &plan);
        if plan.steps.len() > 2 && !progress.results.contains_key(&key) {
            whole_plan_count += 1;
            if !started_keys.contains(&key) {
                round_count += 1;
                let prediction = Prediction {
                    executor: &executor,
                    seed,
                    known_failures,
                    progress: &progress,
                    is_canceled: &|| false,
                };
                let samples = (0..SAMPLE_COUNT).flat_map(|it| prediction.list_executions(it));
                started_keys.extend(samples.map(|(key, _)| key));
                assert!(started_keys.contains(&key), "{build:?}: {plan:?}");
            }
        }
        let result = executor.execute_plan(build, &plan, None).unwrap();
        progress.results.insert(key, result);
    }
    (whole_plan_count, round_count)
}

#[test]
fn whole_plans_of_a_first_judgement_run_in_one_round() {
    for seed in (0..12).map(Seed) {
        let mut executor = ScriptedExecutor::new(fail_after_reset, fail_after_reset);
        executor.fixed = Some(|_| None);
        let (plan_count, round_count) =
            with_failing_seed(seed, false, |seed| count_rounds(executor, &seed));
        assert!(plan_count >= 4, "seed {seed}: {plan_count} plans");
        assert_eq!(round_count, 1, "seed {seed}");
    }
}

#[test]
fn remainders_of_a_sample_run_in_few_rounds() {
    for seed in (0..12).map(Seed) {
        let executor = ScriptedExecutor::new(fail_after_reset, fail_after_reset);
        let (plan_count, round_count) =
            with_failing_seed(seed, true, |seed| count_rounds(executor, &seed));
        assert!(plan_count >= 20, "seed {seed}: {plan_count} plans");
        assert!(
            round_count * 4 <= plan_count,
            "seed {seed}: {round_count} of {plan_count}"
        );
    }
}

#[test]
fn prediction_uses_the_results_of_finished_shrinks_and_guesses_the_others() {
    // The first remainder lacks the resets, and must be shrunk to find that the shift is a trigger too.
    let engine: Engine = |plan| {
        let has_shift = has_action(plan, &CLOCK_SHIFT);
        fail_after_reset(plan).or(has_shift.then_some(KNOWN_KIND))
    };
    let mut executor = ScriptedExecutor::new(engine, engine);
    let known_failures = &executor.known_failures.clone();
    let mut remainder = generate_plan(Seed(0));
    remainder.steps.retain(|step| step.action != RESET);
    let mut progress = JudgementProgress::default();
    let result = executor.execute_plan(BuildRole::Current, &remainder, None);
    let key = ExecutionKey::new(BuildRole::Current, &remainder);
    progress.results.insert(key, result.unwrap());
    remainder.steps.retain(|step| step.action != CLOCK_SHIFT);
    let is_predicted = |progress: &JudgementProgress| {
        with_failing_seed(Seed(0), true, |seed| {
            let prediction = Prediction {
                executor: &executor,
                seed: &seed,
                known_failures,
                progress,
                is_canceled: &|| false,
            };
            let mut samples = (0..SAMPLE_COUNT).flat_map(|it| prediction.list_executions(it));
            samples.any(|(_, plan)| plan == remainder)
        })
    };
    assert!(!is_predicted(&progress));
    let trigger = create_failure(create_plan(&[EDIT, CLOCK_SHIFT]), KNOWN_KIND);
    progress.shrunk_failures.push(trigger);
    assert!(is_predicted(&progress));
    assert_eq!(executor.executions.len(), 1);
}

#[test]
fn event_count_of_the_verdict_replaces_an_execution_of_the_whole_plan() {
    let judge_with_event_count = |event_count| {
        let mut executor = ScriptedExecutor::new(fail_after_reset, fail_after_reset);
        let known_failures = &executor.known_failures.clone();
        let mut violation = create_violation(KNOWN_KIND, 0);
        violation.message = "another message than the baseline's".to_owned();
        let judgement = with_failing_seed(Seed(0), false, |seed| {
            let seed = FailingSeed {
                violation: &violation,
                event_count,
                ..seed
            };
            judge_seed(&mut executor, &seed, known_failures).unwrap()
        });
        (judgement, executor.executions)
    };
    let (expected_judgement, mut expected_executions) = judge_with_event_count(None);
    let own_execution = (BuildRole::Current, generate_plan(Seed(0)));
    let index = expected_executions
        .iter()
        .position(|it| *it == own_execution);
    expected_executions.remove(index.unwrap());
    let expected = (expected_judgement, expected_executions);
    assert_eq!(judge_with_event_count(Some(10)), expected);
    // The builds then fail at different events, so the gate looks for a failing prefix.
    assert!(judge_with_event_count(Some(9)).1.len() > expected.1.len());
}

#[test]
fn early_results_replace_the_guesses_and_stay_in_the_prediction() {
    let mut executor = ScriptedExecutor::new(fail_after_reset, fail_after_reset);
    let known_failures = &executor.known_failures.clone();
    with_failing_seed(Seed(0), false, |seed| {
        judge_seed(&mut executor, &seed, known_failures).unwrap();
        let mut progress = JudgementProgress::default();
        let mut expected = Vec::new();
        for (build, plan) in std::mem::take(&mut executor.executions) {
            let key = ExecutionKey::new(build, &plan);
            let result = executor.execute_plan(build, &plan, None).unwrap();
            progress.early_results.insert(key, result.unwrap());
            expected.extend((plan.steps.len() > 2).then_some((key, plan)));
        }
        let prediction = Prediction {
            executor: &executor,
            seed: &seed,
            known_failures,
            progress: &progress,
            is_canceled: &|| false,
        };
        for sample_index in 0..SAMPLE_COUNT {
            assert_eq!(prediction.list_executions(sample_index), expected);
        }
    });
}
