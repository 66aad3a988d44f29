//! Failures of every common bug shrink to a few explicit steps that pass on the correct engine.

use std::cell::RefCell;
use std::convert::Infallible;
use std::rc::Rc;

use syncsim::{Contract, Engine, EngineOptions, Seed};
use syncsim_core::index::ProcessIndex;
use syncsim_core::plan::{Plan, Topology};
use syncsim_core::result::{ExecutionResult, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::{FiredFault, Interest, NullObserver, Observer};
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_reference::{Bug, ReferenceEngine};
use syncsim_runner::failure::{Failure, ShrinkStatus, ShrunkFailure};
use syncsim_shrink::{CandidateExecutor, ShrinkOptions, ShrinkOutcome, shrink_plan};

const MAX_SEED_COUNT: u64 = 3_000;
const FAILURES_PER_BUG: usize = 2;

struct FaultRecorder(Rc<RefCell<Vec<FiredFault>>>);

impl Observer for FaultRecorder {
    fn get_interest(&self) -> Interest {
        Interest {
            fired_faults: true,
            ..Interest::default()
        }
    }

    fn record_fired_fault(&mut self, fault: &FiredFault) {
        self.0.borrow_mut().push(*fault);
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
        fired_faults: Option<&mut Vec<FiredFault>>,
    ) -> Result<Option<ExecutionResult>, Infallible> {
        let recorded = Rc::new(RefCell::default());
        let result = execute_plan(self.0, plan, Box::new(FaultRecorder(recorded.clone())));
        if let Some(fired_faults) = fired_faults {
            *fired_faults = recorded.take();
        }
        Ok(Some(result))
    }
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
        let is_random = |kind: &str| kind == "latency" || kind.starts_with("random_");
        assert!(
            !shrunk
                .plan
                .steps
                .iter()
                .any(|step| is_random(step.action.get_kind_name())),
            "{context}"
        );
        let result = execute_plan(
            &ReferenceEngine::default(),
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
        .filter(|&bug| bug != Bug::LateSnapshotDropsEdit)
        .for_each(check_shrinking);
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
