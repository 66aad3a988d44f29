//! A bulk step executes as its ordinary edits, and the preset `bulk` has large outboxes, downloads and histories.

use std::collections::BTreeMap;

use syncsim::{Engine, EngineOptions, Seed};
use syncsim_core::contract::EditKind;
use syncsim_core::id::{ClientId, ItemId, NotebookId, StepId};
use syncsim_core::plan::action::{BulkEdit, Offline};
use syncsim_core::plan::{Action, EditIntent, MAX_BULK_EDIT_COUNT, Plan, Step};
use syncsim_core::result::{ExecutionResult, HarnessErrorReason, Outcome};
use syncsim_core::simulator::{Execution, execute_plan};
use syncsim_core::stage::Stage;
use syncsim_core::time::{VirtualDuration, VirtualTime};
use syncsim_core::trace::NullObserver;
use syncsim_generator::scenario::Scenario;
use syncsim_generator::{estimate_plan_size, generate_plan};
use syncsim_reference::ReferenceEngine;

fn create_step(id: u32, seconds: u64, action: impl Into<Action>) -> Step {
    Step {
        id: StepId(id),
        at: VirtualDuration::from_secs(seconds).into(),
        action: action.into(),
        process: None,
    }
}

fn create_intent(client: u32, target: Option<u32>) -> EditIntent {
    EditIntent {
        client: ClientId(client),
        notebook: NotebookId(0),
        kind: target.map_or(EditKind::CreateNote, |_| EditKind::SetTitle),
        target: target.map(ItemId),
        selector: 0,
        size_bytes: 1,
        non_ascii: false,
    }
}

fn create_bulk_edit(count: u32, seconds: u64) -> BulkEdit {
    BulkEdit {
        edit: create_intent(0, None),
        count,
        duration: VirtualDuration::from_secs(seconds),
    }
}

/// Returns a plan of three clients whose barrier is at one hour.
fn create_plan(steps: Vec<Step>) -> Plan {
    let contract = ReferenceEngine::default().get_contract();
    let plan = generate_plan(&Scenario::default(), &contract, Seed(0)).unwrap();
    Plan { steps, ..plan }
}

fn execute(engine: &ReferenceEngine, plan: &Plan) -> ExecutionResult {
    execute_plan(engine, plan, Box::new(NullObserver))
}

fn generate_bulk_plans(engine: &ReferenceEngine, seed_count: u64) -> Vec<Plan> {
    let scenario = Scenario::get_preset("bulk").unwrap();
    let contract = engine.get_contract();
    let generate = |seed| generate_plan(&scenario, &contract, Seed(seed)).unwrap();
    (0..seed_count).map(generate).collect()
}

#[test]
fn bulk_step_has_the_result_of_its_ordinary_edits() {
    let offline = Offline {
        client: ClientId(0),
        duration: VirtualDuration::from_secs(60),
        silent: false,
    };
    let update = create_step(20, 15, create_intent(1, Some(2)));
    let bulk_plan = create_plan(vec![
        create_step(1, 10, create_bulk_edit(4, 8)),
        create_step(10, 13, offline),
        update.clone(),
    ]);
    let ordinary_plan = create_plan(vec![
        create_step(1, 10, create_intent(0, None)),
        create_step(2, 12, create_intent(0, None)),
        create_step(10, 13, offline),
        create_step(3, 14, create_intent(0, None)),
        update,
        create_step(4, 16, create_intent(0, None)),
    ]);
    assert_eq!(*bulk_plan.expand_bulk_steps(), ordinary_plan);
    assert_eq!(bulk_plan.find_expanded_step_count(), Some(6));
    assert_eq!(ordinary_plan.find_expanded_step_count(), None);
    let engine = ReferenceEngine::default();
    let result = execute(&engine, &bulk_plan);
    assert_eq!((&result.outcome, result.edit_count), (&Outcome::Pass, 5));
    assert_eq!(result, execute(&engine, &ordinary_plan));
}

#[test]
fn bulk_step_ends_at_the_next_edit_of_its_author_and_at_the_barrier() {
    let plan = create_plan(vec![
        create_step(1, 10, create_bulk_edit(2, 100)),
        create_step(3, 20, create_intent(0, None)),
        create_step(4, 3_500, create_bulk_edit(2, 1_000)),
    ]);
    let expanded_plan = plan.expand_bulk_steps();
    let steps = expanded_plan.steps.iter();
    let times: Vec<_> = steps
        .map(|step| (step.id.0, step.at.0 / 1_000_000))
        .collect();
    assert_eq!(times, [(1, 10), (2, 15), (3, 20), (4, 3_500), (5, 3_550)]);
}

#[test]
fn invalid_bulk_steps_are_refused_before_their_expansion() {
    let cases = [
        (1, 0, "count 0 is not between 1 and 1000000"),
        (1, u32::MAX, "count 4294967295 is not between"),
        (u32::MAX, MAX_BULK_EDIT_COUNT, "the ID of step"),
        (1, 7, "step 7 occurs twice"),
    ];
    for (id, count, expected_message) in cases {
        let plan = create_plan(vec![
            create_step(id, 1, create_bulk_edit(count, 0)),
            create_step(7, 2, create_intent(1, None)),
        ]);
        let Outcome::HarnessError(error) = execute(&ReferenceEngine::default(), &plan).outcome
        else {
            panic!("the count {count} was accepted");
        };
        assert_eq!(error.reason, HarnessErrorReason::InvalidPlan);
        assert!(error.message.contains(expected_message), "{error:?}");
    }
}

#[test]
fn sum_of_the_bulk_counts_is_limited() {
    let steps = (0..3).map(|index| {
        create_step(
            index * MAX_BULK_EDIT_COUNT,
            1,
            create_bulk_edit(MAX_BULK_EDIT_COUNT, 0),
        )
    });
    let mut plan = create_plan(steps.collect());
    let message = plan.validate().unwrap_err().to_string();
    assert!(
        message.contains("3000000 edits; the limit is 2000000"),
        "{message}"
    );
    plan.steps.pop();
    assert_eq!(plan.validate(), Ok(()));
}

#[test]
fn execution_refuses_a_bulk_step_that_is_not_expanded() {
    let plan = create_plan(vec![create_step(1, 1, create_bulk_edit(2, 0))]);
    let engine = ReferenceEngine::default();
    let result = Execution::new(&engine, &plan, Box::new(NullObserver)).run_through(Stage::LAST);
    assert!(matches!(result.outcome, Outcome::HarnessError(_)));
}

#[test]
fn new_step_ids_keep_the_targets_that_a_bulk_step_creates() {
    let mut plan = create_plan(vec![
        create_step(1, 1, create_bulk_edit(5, 0)),
        create_step(2, 2, create_bulk_edit(10, 0)),
        create_step(30, 3, create_intent(1, Some(9))),
    ]);
    plan.separate_step_ids();
    let expected_steps = [
        create_step(1, 1, create_bulk_edit(5, 0)),
        create_step(6, 2, create_bulk_edit(10, 0)),
        create_step(30, 3, create_intent(1, Some(13))),
    ];
    assert_eq!(plan.steps, expected_steps);
}

#[test]
fn preset_has_150_000_records_in_an_outbox_a_download_and_a_history() {
    let engine = ReferenceEngine::default();
    let scenario = Scenario::get_preset("bulk").unwrap();
    let mut shape_counts = BTreeMap::<&str, u32>::new();
    for plan in generate_bulk_plans(&engine, 100) {
        assert_eq!(plan.validate(), Ok(()), "seed {}", plan.seed);
        let edits = plan
            .steps
            .iter()
            .filter(|step| step.action.get_edit().is_some());
        let edit_count: u32 = edits.map(Step::count_ids).sum();
        let estimate = estimate_plan_size(&scenario, plan.seed).edit_count;
        assert!(estimate >= edit_count.into(), "seed {}", plan.seed);
        let Some(step) = plan.steps.iter().find(|step| step.count_ids() == 150_000) else {
            continue;
        };
        assert!(plan.settlement.timeout >= VirtualDuration::from_secs(15_000));
        let author = step.action.get_edit().unwrap().client;
        let end: VirtualTime = step.at + step.action.list_durations().next().unwrap();
        for other in &plan.steps {
            let shape = match other.action {
                Action::Offline(offline)
                    if other.at == step.at && other.at + offline.duration >= end =>
                {
                    if offline.client == author {
                        "outbox"
                    } else {
                        "download"
                    }
                }
                Action::JoinLate(join) if join.client != author && other.at == plan.barrier => {
                    "history"
                }
                _ => continue,
            };
            *shape_counts.entry(shape).or_default() += 1;
        }
    }
    assert_eq!(shape_counts.len(), 3, "{shape_counts:?}");
}

#[test]
fn edit_ids_of_each_client_ascend_and_the_correct_engine_passes() {
    for has_options in [false, true] {
        let options =
            ["subscriptions", "bandwidth"].map(|key| (key.into(), has_options.to_string()));
        let engine = ReferenceEngine::configure(&EngineOptions::from(options)).unwrap();
        let mut plans = generate_bulk_plans(&engine, 24);
        plans.retain(|plan| plan.count_expanded_steps() < 40_000);
        assert!(plans.len() >= 8);
        for plan in plans {
            let mut last_ids = BTreeMap::new();
            for step in &plan.expand_bulk_steps().steps {
                let author = step.action.get_edit().map(|edit| edit.client);
                let last_id = author.and_then(|client| last_ids.insert(client, step.id));
                assert!(last_id < Some(step.id), "seed {}: {step}", plan.seed);
            }
            assert_eq!(
                execute(&engine, &plan).outcome,
                Outcome::Pass,
                "seed {}",
                plan.seed
            );
        }
    }
}
