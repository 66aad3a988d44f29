//! A schema engine which shows an edit only once the backend has confirmed it.

use syncsim::{Engine, Seed};
use syncsim_core::result::Outcome;
use syncsim_correct_engines::ListEngine;
use syncsim_generator::generate_plan;

use crate::access::execute;
use crate::harness::{QUICK, Seeds, WITHOUT_FAULTS};

fn execute_seeds(engine: ListEngine, seeds: Seeds) -> impl Iterator<Item = (Seed, Outcome)> {
    let scenario = seeds.load_scenario();
    (0..seeds.seed_count).map(Seed).map(move |seed| {
        let plan = generate_plan(&scenario, &engine.get_contract(), seed).unwrap();
        (seed, execute(&engine, &plan).outcome)
    })
}

#[track_caller]
fn assert_seeds_pass(engine: ListEngine, seeds: Seeds) {
    let failures = execute_seeds(engine, seeds).filter(|(_, outcome)| *outcome != Outcome::Pass);
    assert_eq!(Vec::from_iter(failures), []);
}

/// `CORRECT_SEED_COUNT` sets the number of `quick` seeds.
#[test]
fn list_may_be_edited_before_a_read_shows_an_own_move() {
    let seed_count = std::env::var("CORRECT_SEED_COUNT").map_or(300, |text| text.parse().unwrap());
    assert_seeds_pass(ListEngine::Correct, QUICK.limit_seeds(seed_count));
}

#[test]
fn lost_move_fails_although_reads_are_delayed() {
    let mut outcomes = execute_seeds(ListEngine::IgnoresMoves, QUICK.limit_seeds(100));
    assert!(outcomes.any(|(_, outcome)| {
        matches!(outcome, Outcome::Fail(violation) if violation.kind == "missing_edit")
    }));
}

#[test]
fn counter_of_zero_equals_one_that_is_left_out() {
    assert_seeds_pass(ListEngine::ReturnsZeroCounters, WITHOUT_FAULTS);
}
