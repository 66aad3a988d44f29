//! The example passes, and its invariant finds its bug before settlement.

use syncsim::model::schema::{Collection, Field, FieldType, Schema};
use syncsim::{Engine, EngineOptions, Seed};
use syncsim_core::result::{Oracle, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_schema_example::TaskEngine;

fn execute_seed(options: &EngineOptions, seed: u64) -> Outcome {
    let engine = TaskEngine::configure(options).unwrap();
    let scenario = Scenario::parse(include_str!("../../../../scenarios/small.toml")).unwrap();
    let plan = generate_plan(&scenario, &engine.get_contract(), Seed(seed)).unwrap();
    execute_plan(&engine, &plan, Box::new(NullObserver)).outcome
}

#[test]
fn the_example_passes() {
    for seed in 0..100 {
        assert_eq!(
            execute_seed(&EngineOptions::new(), seed),
            Outcome::Pass,
            "seed {seed}"
        );
    }
}

#[test]
fn an_invariant_over_the_backend_fails_before_settlement() {
    let options = [("bug".into(), "early_acknowledgement".into())].into();
    let Outcome::Fail(violation) = execute_seed(&options, 0) else {
        panic!("the bug was not found");
    };
    assert_eq!(violation.oracle, Oracle::Model);
    assert_eq!(violation.kind, "acknowledged_edits_are_stored");
}

#[test]
fn a_dangling_reference_is_reported_with_its_line() {
    let field = Field::new("project", FieldType::Reference("projects".into()));
    let location = format!("{}:{}", file!(), line!() - 1);
    let error = Schema::new([Collection::new("task", [field])]).unwrap_err();
    assert_eq!(error.location, location);
}
