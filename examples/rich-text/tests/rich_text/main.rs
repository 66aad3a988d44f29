//! Both designs pass, each bug is found and shrunk, and no corrupted formatting passes that the rules forbid.

mod bugs;
mod corruption;
mod specification;
mod wrapper;

use syncsim::{Engine, EngineOptions, Seed};
use syncsim_core::plan::Plan;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

use crate::wrapper::CorruptingEngine;

/// Every test uses the wrapper, so that the simulator is compiled once. It changes nothing by default.
fn create_engine(key: &str, value: impl ToString) -> CorruptingEngine {
    CorruptingEngine::configure(&EngineOptions::from([(key.into(), value.to_string())])).unwrap()
}

fn generate_quick_plan(engine: &CorruptingEngine, seed: u64) -> Plan {
    let scenario = Scenario::get_preset("quick").unwrap();
    generate_plan(&scenario, &engine.get_contract(), Seed(seed)).unwrap()
}
