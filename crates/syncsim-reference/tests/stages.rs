//! An execution that ends after a stage is a prefix of the complete one.

use strum::VariantArray;
use syncsim::{Engine, EngineOptions, Seed};
use syncsim_core::plan::Plan;
use syncsim_core::result::Outcome;
use syncsim_core::simulator::{Execution, execute_plan};
use syncsim_core::stage::Stage;
use syncsim_core::trace::NullObserver;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_reference::{Bug, ReferenceEngine};

fn generate_plans(engine: &ReferenceEngine, seed_count: u64) -> impl Iterator<Item = Plan> {
    let scenario = Scenario::get_preset("quick").unwrap();
    let contract = engine.get_contract();
    (0..seed_count).map(move |seed| generate_plan(&scenario, &contract, Seed(seed)).unwrap())
}

#[test]
fn stepping_through_the_stages_gives_the_complete_result() {
    let engine = ReferenceEngine::default();
    for plan in generate_plans(&engine, 20) {
        let mut execution = Execution::new(&engine, &plan, Box::new(NullObserver));
        let results = Stage::ALL.map(|stage| {
            assert_eq!(execution.get_next_stage(), Some(stage));
            execution.run_through(stage)
        });
        assert_eq!(execution.get_next_stage(), None);
        let [plan_result, settlement, final_state, recovery, _, complete] = results;
        assert!(plan_result.event_count < settlement.event_count);
        assert!(final_state.event_count < recovery.event_count);
        assert_eq!(
            complete,
            execute_plan(&engine, &plan, Box::new(NullObserver))
        );
    }
}

#[test]
fn the_stage_of_a_violation_reproduces_it() {
    let mut stages = Vec::new();
    for bug in Bug::VARIANTS {
        let options = EngineOptions::from([("bug".into(), bug.to_string())]);
        let engine = ReferenceEngine::configure(&options).unwrap();
        for plan in generate_plans(&engine, 12) {
            let complete = execute_plan(&engine, &plan, Box::new(NullObserver));
            let Outcome::Fail(violation) = &complete.outcome else {
                continue;
            };
            let stage = Stage::from_violation(violation);
            let mut execution = Execution::new(&engine, &plan, Box::new(NullObserver));
            assert_eq!(
                execution.run_through(stage),
                complete,
                "{bug}, seed {}",
                plan.seed
            );
            assert_eq!(execution.get_next_stage(), None);
            stages.push(stage);
            break;
        }
    }
    assert!(
        stages.contains(&Stage::FinalState) && stages.contains(&Stage::Recovery),
        "{stages:?}"
    );
}
