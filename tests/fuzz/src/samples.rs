//! Valid values from which the targets encode their seed inputs.

use serde::Serialize;
use syncsim_core::contract::Contract;
use syncsim_core::distribution::Distribution::Constant;
use syncsim_core::engine::Engine;
use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_reference::ReferenceEngine;
use syncsim_runner::failure::Failure;
use syncsim_runner::{ContainmentLevel, EngineDescription};

pub const FAILURE_FILE: &str =
    include_str!("../../../crates/syncsim-runner/tests/fixtures/failure_v1.json");

pub fn list_scenario_texts() -> Vec<&'static str> {
    let mut texts = vec![
        include_str!("../../../scenarios/small.toml"),
        include_str!("../../../scenarios/full_scale.toml"),
        include_str!("../../conformance/scenario.toml"),
    ];
    texts.extend(
        Scenario::PRESET_NAMES
            .map(Scenario::get_preset_text)
            .iter()
            .flatten(),
    );
    texts
}

pub fn list_scenarios() -> Vec<Scenario> {
    let parse_text = |text| Scenario::parse(text).expect("the sample scenario is valid");
    list_scenario_texts().into_iter().map(parse_text).collect()
}

pub fn get_contract() -> Contract {
    ReferenceEngine::default().get_contract()
}

pub fn get_description() -> EngineDescription {
    EngineDescription {
        engine_name: "reference".into(),
        model_name: "notebook".into(),
        checks_convergence_only: false,
        contract: get_contract(),
        platform: "wasm32".into(),
        containment_level: ContainmentLevel::Wasm,
        unknown_members: Default::default(),
    }
}

pub fn get_failure() -> Failure {
    Failure::from_json(FAILURE_FILE).expect("the sample failure file is valid")
}

/// Returns short plans that together have the step kinds of the `quick` preset.
pub fn list_plans() -> Vec<Plan> {
    let scenario = Scenario {
        client_count: Constant(3),
        edit_count: Constant(12),
        ..Scenario::get_preset("quick").expect("the preset exists")
    };
    let generate_short_plan = |seed| {
        let mut plan = generate_plan(&scenario, &get_contract(), Seed(seed))
            .expect("the preset has a plan for each seed");
        let mut kind_names = std::collections::BTreeSet::new();
        plan.steps.retain(|step| {
            step.action.get_edit().is_some() || kind_names.insert(step.action.get_kind_name())
        });
        plan
    };
    let shrunk_plan = get_failure().shrunk_failure.map(|shrunk| shrunk.plan);
    (0..32)
        .map(generate_short_plan)
        .chain(shrunk_plan)
        .collect()
}

pub fn encode_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("the value has a JSON encoding")
}
