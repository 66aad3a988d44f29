//! Passes that few failures need. Each plan here stays larger without the pass that it is for.

use syncsim_core::contract::Contract;
use syncsim_core::id::{EditId, ItemId, StepId};
use syncsim_core::plan::{Action, Plan};
use syncsim_core::result::{Oracle, Outcome};
use syncsim_core::time::VirtualDuration;
use syncsim_shrink::{ShrinkOptions, shrink_plan};

use crate::{
    PredicateExecutor, count_edits, create_plan_with_faults, create_result, expect_shrunk, fail_if,
    has_step_kind, has_steps, run_shrinker,
};

/// Returns one client's edits of `size_bytes` each, a second apart, with IDs from 1.
pub fn create_edit_sequence(edit_count: u32, size_bytes: u32) -> Plan {
    let mut plan = create_plan_with_faults(1, []);
    let mut template = plan.steps.remove(0);
    let Action::Edit(edit) = &mut template.action else {
        panic!("the only step is an edit");
    };
    edit.size_bytes = size_bytes;
    edit.target = None;
    for id in 1..=edit_count {
        let mut step = template.clone();
        step.id = StepId(id);
        step.at = VirtualDuration::from_secs(id.into()).into();
        plan.steps.push(step);
    }
    plan
}

#[test]
fn steps_that_cancel_each_other_are_removed_together() {
    let pair = [3, 9];
    let required_ids: Vec<u32> = (1..=14).filter(|id| !pair.contains(id)).collect();
    let shrunk = expect_shrunk(run_shrinker(&create_edit_sequence(14, 1), |plan| {
        let is_balanced = has_steps(plan, &pair[..1]) == has_steps(plan, &pair[1..]);
        fail_if(is_balanced && has_steps(plan, &required_ids))
    }));
    assert_eq!(shrunk.plan.steps.len(), required_ids.len());
}

#[test]
fn fault_point_replaces_the_edits_that_reach_a_threshold() {
    let contract = Contract {
        fault_points: ["compact_early".to_owned()].into(),
        ..Contract::default()
    };
    let judge_plan =
        |plan: &Plan| fail_if(count_edits(plan) >= 30 || has_step_kind(plan, "fault_point"));
    let shrunk = expect_shrunk(shrink_plan(
        &mut PredicateExecutor(contract, judge_plan),
        &create_edit_sequence(30, 1),
        ShrinkOptions::default(),
    ));
    assert_eq!(shrunk.plan.steps.len(), 2);
}

#[test]
fn one_insertion_replaces_the_edits_that_add_volume() {
    let shrunk = expect_shrunk(run_shrinker(&create_edit_sequence(20, 40_000), |plan| {
        let edits = plan.steps.iter().filter_map(|step| step.action.get_edit());
        fail_if(edits.map(|edit| edit.size_bytes).sum::<u32>() >= 20 * 40_000)
    }));
    assert!(shrunk.plan.steps.len() <= 2, "{:?}", shrunk.plan.steps);
}

#[test]
fn simultaneous_edits_of_one_item_replace_a_long_path_to_their_conflict() {
    let mut original = create_edit_sequence(40, 1);
    for index in [19, 39] {
        if let Action::Edit(edit) = &mut original.steps[index].action {
            edit.target = Some(ItemId(1));
        }
    }
    let shrunk = expect_shrunk(run_shrinker(&original, |plan| {
        let get_time = |id| plan.find_step(StepId(id)).map(|step| step.at);
        let is_conflict = has_steps(plan, &[1, 20, 40]) && get_time(20) == get_time(40);
        let fails = *plan == original || plan.steps.len() == 3 && is_conflict;
        let mut result = create_result(fails.then_some((Oracle::Model, "kind")));
        if let Outcome::Fail(violation) = &mut result.outcome {
            violation.witness.edit = Some(EditId(40));
            violation.witness.item = Some(ItemId(1));
        }
        Ok(Some(result))
    }));
    assert_eq!(shrunk.plan.steps.len(), 3);
}

#[test]
fn edit_ids_of_a_client_ascend_in_every_candidate() {
    let original = create_edit_sequence(60, 1);
    let mut sample_count = 0;
    expect_shrunk(run_shrinker(&original, |plan| {
        let edit_steps = plan
            .steps
            .iter()
            .filter(|step| step.action.get_edit().is_some());
        let ids = Vec::from_iter(edit_steps.map(|step| step.id.0));
        assert!(ids.is_sorted(), "{ids:?}");
        sample_count += u32::from(ids.last() > Some(&60));
        let mut result = create_result((*plan == original).then_some((Oracle::Model, "kind")));
        result.event_count = 20_000;
        if let Outcome::Fail(violation) = &mut result.outcome {
            violation.witness.edit = Some(EditId(60));
        }
        Ok(Some(result))
    }));
    assert!(sample_count > 0);
}

#[test]
fn leak_is_shrunk_under_the_event_limit_of_its_plan() {
    for kind in ["connection_leak", "storage_leak"] {
        let original = create_edit_sequence(10, 1);
        let shrunk = expect_shrunk(run_shrinker(&original, |plan| {
            let is_leak = plan.event_limit == original.event_limit;
            Ok(Some(create_result(
                is_leak.then_some((Oracle::Settlement, kind)),
            )))
        }));
        assert_eq!(shrunk.plan.steps.len(), 1);
    }
}

#[test]
fn witness_edit_replaces_the_one_that_a_race_hits_in_a_sample() {
    const WITNESS_BYTES: u32 = 7;
    let mut original = create_edit_sequence(100, 1);
    if let Action::Edit(edit) = &mut original.steps[99].action {
        edit.size_bytes = WITNESS_BYTES;
    }
    let shrunk = expect_shrunk(run_shrinker(&original, |plan| {
        // Only samples have long syncs. The race hits an edit at the very start, which is never a copy of the witness.
        let mut edit_steps =
            (plan.steps.iter()).filter_map(|step| Some((step, step.action.get_edit()?)));
        let hit_edit = match *plan == original {
            true => edit_steps.next_back(),
            false => edit_steps.take(1).find(|(step, _)| {
                has_step_kind(plan, "sync_latency")
                    && step.at == original.steps[0].at
                    && count_edits(plan) > 20
            }),
        };
        let kind = hit_edit.map(|(_, edit)| match edit.size_bytes {
            WITNESS_BYTES => "resurrected_value",
            _ => "missing_edit",
        });
        let mut result = create_result(kind.map(|kind| (Oracle::Model, kind)));
        if let (Outcome::Fail(violation), Some((step, _))) = (&mut result.outcome, hit_edit) {
            violation.witness.edit = Some(EditId(step.id.0));
        }
        Ok(Some(result))
    }));
    assert!(shrunk.plan.steps.len() < 30, "{}", shrunk.plan.steps.len());
}
