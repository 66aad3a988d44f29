//! What keeps a search cheap: windows, early ends and the budget.

use syncsim_core::contract::Contract;
use syncsim_core::id::{EditId, StepId};
use syncsim_core::plan::{Action, Plan};
use syncsim_core::result::{Oracle, Outcome};
use syncsim_shrink::{EngineHost, ShrinkOptions, shrink_plan};

use crate::costly_passes::create_edit_sequence;
use crate::{
    Judgment, PredicateExecutor, create_result, expect_shrunk, fail_if, has_steps, run_shrinker,
};

const WITNESS_ID: u32 = 1_000;

/// Fails with the witness edit and two edits shortly before it.
fn judge_near_witness(plan: &Plan) -> Judgment {
    let is_failure = has_steps(plan, &[WITNESS_ID - 9, WITNESS_ID - 4, WITNESS_ID]);
    let mut result = create_result(is_failure.then_some((Oracle::Model, "kind")));
    if let Outcome::Fail(violation) = &mut result.outcome {
        violation.witness.edit = Some(EditId(WITNESS_ID));
    }
    Ok(Some(result))
}

#[test]
fn cause_near_the_witness_or_the_last_executed_edit_needs_no_large_candidate() {
    let judge_crash = |plan: &Plan| {
        let mut result = judge_near_witness(plan)?.unwrap();
        if let Outcome::Fail(violation) = &mut result.outcome {
            violation.witness.edit = None;
        }
        let executed_steps = plan.steps.iter().filter(|it| it.id <= StepId(WITNESS_ID));
        result.edit_count = executed_steps.count() as u32;
        Ok(Some(result))
    };
    for judge_plan in [judge_near_witness, judge_crash] {
        let mut step_counts = Vec::new();
        let shrunk = expect_shrunk(run_shrinker(&create_edit_sequence(2_000, 1), |plan| {
            step_counts.push(plan.steps.len());
            judge_plan(plan)
        }));
        assert_eq!(shrunk.plan.steps.len(), 3);
        assert_eq!(step_counts[1..].iter().max(), Some(&36));
    }
}

#[test]
fn window_that_fails_another_probe_is_tried_with_other_seeds() {
    let original = create_edit_sequence(2_000, 1);
    let shrunk = expect_shrunk(run_shrinker(&original, |plan| {
        let mut result = judge_near_witness(plan)?.unwrap();
        if let Outcome::Fail(violation) = &mut result.outcome
            && plan.steps.len() < 1_000
            && plan.seed == original.seed
        {
            violation.kind = "other kind".to_owned();
        }
        Ok(Some(result))
    }));
    assert_eq!(shrunk.plan.steps.len(), 3);
    assert_eq!(shrunk.violation.kind, "kind");
}

#[test]
fn whole_plan_is_reduced_if_a_window_needs_many_steps() {
    let nearby_ids = Vec::from_iter(WITNESS_ID - 25..=WITNESS_ID + 25);
    let shrunk = expect_shrunk(run_shrinker(&create_edit_sequence(2_000, 1), |plan| {
        // Only a window of 120 steps, or what remains of one, has the failure of many steps.
        let is_failure = has_steps(plan, &[1, WITNESS_ID])
            || plan.steps.len() <= 120 && has_steps(plan, &nearby_ids);
        let mut result = create_result(is_failure.then_some((Oracle::Model, "kind")));
        if let Outcome::Fail(violation) = &mut result.outcome {
            violation.witness.edit = Some(EditId(WITNESS_ID));
        }
        Ok(Some(result))
    }));
    assert_eq!(shrunk.plan.steps.len(), 2);
}

#[test]
fn budget_allows_fewer_candidates_where_each_starts_processes() {
    let plan = create_edit_sequence(100, 1);
    let [linked_count, process_count] = [EngineHost::Linked, EngineHost::Processes].map(|host| {
        let ids = Vec::from_iter(1..=100);
        let judge_plan = |plan: &Plan| fail_if(has_steps(plan, &ids));
        let options = ShrinkOptions {
            host,
            ..ShrinkOptions::default()
        };
        let executor = &mut PredicateExecutor(Contract::default(), judge_plan);
        expect_shrunk(shrink_plan(executor, &plan, options)).execution_count
    });
    assert!(
        process_count * 2 < linked_count,
        "{process_count} and {linked_count}"
    );
}

#[test]
fn cause_near_the_observation_needs_no_large_candidate() {
    const READ_ID: u32 = 1_800;
    let original = create_edit_sequence(2_000, 1);
    let mut step_counts = Vec::new();
    let shrunk = expect_shrunk(run_shrinker(&original, |plan| {
        step_counts.push(plan.steps.len());
        let is_failure = has_steps(plan, &[WITNESS_ID, READ_ID - 4, READ_ID]);
        let mut result = create_result(is_failure.then_some((Oracle::View, "kind")));
        if let Outcome::Fail(violation) = &mut result.outcome {
            let time = plan.find_step(StepId(READ_ID)).unwrap().at;
            violation.message = format!("At {time}, client 0 read note 1, which is absent.");
            violation.witness.edit = Some(EditId(WITNESS_ID));
        }
        Ok(Some(result))
    }));
    assert_eq!(shrunk.plan.steps.len(), 3);
    assert!(step_counts[1..].iter().all(|&count| count <= 300));
}

#[test]
fn race_that_every_removal_loses_recurs_in_a_window_with_long_syncs() {
    let original = create_edit_sequence(2_000, 1);
    let shrunk = expect_shrunk(run_shrinker(&original, |plan| {
        let mut actions = plan.steps.iter().map(|step| &step.action);
        let has_long_syncs = actions.any(|action| matches!(action, Action::SyncLatency(_)));
        // The smallest sample has 93 steps.
        let is_failure = plan.steps == original.steps
            || has_long_syncs && plan.steps.len() <= 80 && has_steps(plan, &[WITNESS_ID]);
        let mut result = create_result(is_failure.then_some((Oracle::Model, "kind")));
        if let Outcome::Fail(violation) = &mut result.outcome {
            violation.witness.edit = Some(EditId(WITNESS_ID));
        }
        Ok(Some(result))
    }));
    assert_eq!(shrunk.plan.steps.len(), 2);
}
