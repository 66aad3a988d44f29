//! A sync engine over byte streams on the `quick` preset: it passes, and each of its defects fails.

mod engine;

use syncsim_core::engine::Engine;
use syncsim_core::id::Seed;
use syncsim_core::result::Outcome;
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

use crate::engine::{Defect, StreamEngine};

const SEED_COUNT: u64 = 100;

fn execute_seeds(defect: Option<Defect>) -> impl Iterator<Item = Outcome> {
    let engine = StreamEngine(defect);
    let scenario = Scenario::get_preset("quick").unwrap();
    (0..SEED_COUNT).map(move |seed| {
        let plan = generate_plan(&scenario, &engine.get_contract(), Seed(seed)).unwrap();
        execute_plan(&engine, &plan, Box::new(NullObserver)).outcome
    })
}

#[test]
fn correct_engine_passes() {
    for (seed, outcome) in execute_seeds(None).enumerate() {
        assert_eq!(outcome, Outcome::Pass, "seed {seed}");
    }
}

#[test]
fn each_defect_fails() {
    for defect in [
        Defect::DropsPartialFrame,
        Defect::DropsSecondFrame,
        Defect::IgnoresShortWrite,
        Defect::NoKeepalive,
    ] {
        let mut outcomes = execute_seeds(Some(defect));
        assert!(
            outcomes.any(|outcome| matches!(outcome, Outcome::Fail(_))),
            "{defect:?}"
        );
    }
}
