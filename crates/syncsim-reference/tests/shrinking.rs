//! Failures of every common bug shrink to a few explicit steps that pass on the correct engine.

use std::cell::RefCell;
use std::convert::Infallible;
use std::rc::Rc;

use syncsim::{Contract, Engine, EngineOptions, Seed};
use syncsim_core::contract::EditKind;
use syncsim_core::id::{EditId, ItemId, StepId};
use syncsim_core::index::ProcessIndex;
use syncsim_core::plan::{Action, Plan, Step, Topology};
use syncsim_core::result::{ExecutionResult, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::{FiredFault, Interest, NullObserver, Observer, TraceRecord};
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_reference::{Bug, ReferenceEngine};
use syncsim_runner::failure::{Failure, ShrinkStatus, ShrunkFailure};
use syncsim_shrink::{
    CandidateExecutor, ExecutedEdit, Recording, ShrinkOptions, ShrinkOutcome, shrink_plan,
};

const MAX_SEED_COUNT: u64 = 3_000;
const FAILURES_PER_BUG: usize = 2;

struct Recorder(Rc<RefCell<Recording>>);

impl Observer for Recorder {
    fn get_interest(&self) -> Interest {
        Interest {
            fired_faults: true,
            trace: true,
        }
    }

    fn record_fired_fault(&mut self, fault: &FiredFault) {
        self.0.borrow_mut().add_fired_fault(*fault);
    }

    fn record_trace(&mut self, record: &TraceRecord<'_>) {
        self.0.borrow_mut().add_trace_record(record);
    }
}

struct InProcessExecutor<'a>(&'a ReferenceEngine);

impl CandidateExecutor for InProcessExecutor<'_> {
    type Error = Infallible;

    fn get_contract(&self) -> Contract {
        self.0.get_contract()
    }

    fn execute_candidate(
        &mut self,
        plan: &Plan,
        recording: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, Infallible> {
        let Some(recording) = recording else {
            return Ok(Some(execute_plan(self.0, plan, Box::new(NullObserver))));
        };
        let recorded = Rc::new(RefCell::new(recording.clone()));
        let result = execute_plan(self.0, plan, Box::new(Recorder(recorded.clone())));
        recording.clone_from(&recorded.borrow());
        Ok(Some(result))
    }
}

/// Asserts that each edit step of `plan` names the kind and the target that the engine receives.
fn assert_edits_are_stated(engine: &ReferenceEngine, plan: &Plan, context: &str) {
    let mut recording = Recording::Edits(Vec::new());
    let Ok(result) = InProcessExecutor(engine).execute_candidate(plan, Some(&mut recording));
    let Recording::Edits(edits) = recording else {
        panic!("the recording changed its kind")
    };
    // These counts omit substitutes and rejected edits.
    let coverage = result.unwrap().coverage;
    assert!(
        coverage.edit_counts.values().sum::<u64>() <= edits.len() as u64,
        "{context}"
    );
    for edit in edits {
        let intent = plan
            .find_step(StepId(edit.id.0))
            .unwrap()
            .action
            .get_edit()
            .unwrap();
        assert_eq!(
            (&intent.kind, intent.target),
            (&edit.kind, edit.target),
            "{context}"
        );
    }
}

#[test]
fn impossible_edit_is_recorded_with_the_kind_and_target_of_its_substitute() {
    let engine = ReferenceEngine::default();
    let scenario = Scenario::get_preset("quick").unwrap();
    let mut plan = generate_plan(&scenario, &engine.get_contract(), Seed(0)).unwrap();
    let first = plan
        .steps
        .iter()
        .find(|step| step.action.get_edit().is_some())
        .unwrap();
    let mut intent = first.action.get_edit().unwrap().clone();
    intent.kind = EditKind::DeleteText;
    intent.target = Some(ItemId(99));
    let create_step = |id| Step {
        id: StepId(id),
        at: first.at,
        action: Action::Edit(intent.clone()),
        process: None,
    };
    plan.steps = vec![create_step(1), create_step(2)];
    let mut recording = Recording::Edits(Vec::new());
    let Ok(_) = InProcessExecutor(&engine).execute_candidate(&plan, Some(&mut recording));
    let expected = [
        (1, EditKind::CreateNote, None),
        (2, EditKind::InsertText, Some(ItemId(1))),
    ];
    let expected = expected.map(|(id, kind, target)| ExecutedEdit {
        id: EditId(id),
        kind,
        target,
    });
    assert_eq!(recording, Recording::Edits(expected.into()));
}

fn check_shrinking(bug: Bug) {
    let engine =
        ReferenceEngine::configure(&EngineOptions::from([("bug".into(), bug.to_string())]))
            .unwrap();
    let scenario = Scenario::get_preset("quick").unwrap();
    let plans = (0..MAX_SEED_COUNT)
        .map(|seed| generate_plan(&scenario, &engine.get_contract(), Seed(seed)).unwrap());
    let failures = plans.filter_map(|plan| {
        match execute_plan(&engine, &plan, Box::new(NullObserver)).outcome {
            Outcome::Fail(violation) => Some((plan, violation)),
            _ => None,
        }
    });
    let failures: Vec<_> = failures.take(FAILURES_PER_BUG).collect();
    assert_eq!(failures.len(), FAILURES_PER_BUG, "{bug}");
    for (plan, violation) in failures {
        let Ok(ShrinkOutcome::Shrunk(shrunk)) = shrink_plan(
            &mut InProcessExecutor(&engine),
            &plan,
            ShrinkOptions::default(),
        ) else {
            panic!("seed {} of {bug} was not shrunk", plan.seed)
        };
        let steps: Vec<_> = shrunk.plan.steps.iter().map(ToString::to_string).collect();
        let context = format!("seed {} of {bug}: {steps:#?}", plan.seed);
        assert!(
            shrunk.status == ShrinkStatus::Complete && steps.len() <= 36,
            "{context}"
        );
        assert_eq!(
            (shrunk.violation.oracle, shrunk.violation.kind),
            (violation.oracle, violation.kind),
            "{context}"
        );
        assert_edits_are_stated(&engine, &shrunk.plan, &context);
        let is_random = |kind: &str| kind == "latency" || kind.starts_with("random_");
        assert!(
            !shrunk
                .plan
                .steps
                .iter()
                .any(|step| is_random(step.action.get_kind_name())),
            "{context}"
        );
        let needs_option = bug
            .create_fixed_options()
            .values()
            .any(|value| value == "true");
        assert!(!needs_option || steps.len() <= 12, "{context}");
        let result = execute_plan(
            &ReferenceEngine::configure(&bug.create_fixed_options()).unwrap(),
            &shrunk.plan,
            Box::new(NullObserver),
        );
        assert_eq!(result.outcome, Outcome::Pass, "{context}");
    }
}

#[test]
fn each_common_bug_shrinks() {
    Bug::ALL
        .iter()
        .copied()
        .filter(|bug| !bug.is_rare())
        .for_each(check_shrinking);
}

/// Returns the engine with `bug`, and its first failing plan of `bulk` that has at most `max_step_count` expanded steps.
fn find_bulk_failure(bug: Bug, max_step_count: usize) -> (ReferenceEngine, Plan) {
    let engine = ReferenceEngine::configure(&[("bug".into(), bug.to_string())].into()).unwrap();
    let scenario = Scenario::get_preset("bulk").unwrap();
    let plan = (0..100)
        .map(|seed| generate_plan(&scenario, &engine.get_contract(), Seed(seed)).unwrap())
        .filter(|plan| plan.count_expanded_steps() <= max_step_count)
        .find(|plan| {
            let result = execute_plan(&engine, plan, Box::new(NullObserver));
            matches!(result.outcome, Outcome::Fail(_))
        });
    (engine, plan.expect("a seed fails"))
}

fn shrink_to_plan(engine: &ReferenceEngine, plan: &Plan, options: ShrinkOptions) -> Plan {
    let Ok(ShrinkOutcome::Shrunk(shrunk)) =
        shrink_plan(&mut InProcessExecutor(engine), plan, options)
    else {
        panic!("seed {} was not shrunk", plan.seed)
    };
    shrunk.plan
}

#[test]
fn large_outbox_shrinks_to_its_limit_from_a_bulk_step_and_from_ordinary_edits() {
    let (engine, plan) = find_bulk_failure(Bug::LargeOutboxNeverUploads, 2_000);
    for plan in [&plan, &*plan.expand_bulk_steps()] {
        let shrunk_plan = shrink_to_plan(&engine, plan, ShrinkOptions::default());
        assert!(shrunk_plan.steps.len() <= 12, "{:#?}", shrunk_plan.steps);
        assert!(
            (1_000..1_012).contains(&shrunk_plan.count_expanded_steps()),
            "{:#?}",
            shrunk_plan.steps
        );
        let result = execute_plan(
            &ReferenceEngine::default(),
            &shrunk_plan,
            Box::new(NullObserver),
        );
        assert_eq!(result.outcome, Outcome::Pass);
    }
}

#[test]
fn build_without_bulk_steps_gets_none_from_the_shrinker() {
    let (engine, plan) = find_bulk_failure(Bug::LargeOutboxNeverUploads, 2_000);
    let options = ShrinkOptions {
        lacks_bulk_steps: true,
        ..ShrinkOptions::default()
    };
    assert!(!shrink_to_plan(&engine, &plan.expand_bulk_steps(), options).has_bulk_step());
}

#[test]
fn preset_finds_the_limit_of_a_snapshot() {
    let (engine, plan) = find_bulk_failure(Bug::LargeSnapshotFailsInsert, usize::MAX);
    let Outcome::Fail(violation) = execute_plan(&engine, &plan, Box::new(NullObserver)).outcome
    else {
        panic!("seed {} has passed", plan.seed)
    };
    assert!(
        violation.message.contains("too many parameters"),
        "{violation:?}"
    );
}

#[test]
fn shrinking_and_failure_files_keep_a_topology() {
    let options = [("bug".into(), Bug::LongInsertionDropped.to_string())];
    let engine = ReferenceEngine::configure(&options.into()).unwrap();
    let scenario = Scenario::get_preset("quick").unwrap();
    let is_large_failure = |plan: &Plan| {
        plan.clients.len() >= 4
            && plan.topology.is_none()
            && matches!(
                execute_plan(&engine, plan, Box::new(NullObserver)).outcome,
                Outcome::Fail(_)
            )
    };
    let mut plan = (0..MAX_SEED_COUNT)
        .map(|seed| generate_plan(&scenario, &engine.get_contract(), Seed(seed)).unwrap())
        .find(is_large_failure)
        .unwrap();
    plan.topology = Some(Topology::create_default(
        plan.clients.iter().map(|client| client.id),
    ));
    for step in &mut plan.steps {
        step.process = (step.action.find_node()).map(|node| ProcessIndex(node.to_number()));
    }

    let outcome = shrink_plan(
        &mut InProcessExecutor(&engine),
        &plan,
        ShrinkOptions::default(),
    );
    let Ok(ShrinkOutcome::Shrunk(shrunk)) = outcome else {
        panic!("seed {} was not shrunk", plan.seed)
    };
    let clients = shrunk.plan.clients.iter().map(|client| client.id);
    assert!(clients.len() <= 2, "{:?}", shrunk.plan);
    assert_eq!(
        shrunk.plan.topology,
        Some(Topology::create_default(clients))
    );

    let mut failure = Failure::from_json(include_str!(
        "../../syncsim-runner/tests/fixtures/failure_v1.json"
    ))
    .unwrap();
    failure.shrunk_failure = Some(ShrunkFailure { plan, ..*shrunk });
    assert_eq!(Failure::from_json(&failure.to_json()).unwrap(), failure);
}
