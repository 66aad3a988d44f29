//! A scenario that is accepted must round-trip, and every plan that it generates must be valid.

use serde_json::Value;
use syncsim_core::contract::Contract;
use syncsim_core::distribution::Distribution;
use syncsim_core::id::Seed;
use syncsim_core::time::VirtualDuration;
use syncsim_generator::scenario::Scenario;
use syncsim_generator::{generate_plan, list_disabled_features};
use syncsim_runner::protocol::{decode_value, encode_value};

use crate::samples;

/// No plan is generated for a scenario with a higher `*_count` parameter.
const MAX_COUNT: u64 = 400;
/// No plan is generated for a scenario with more offline periods.
const MAX_CYCLE_COUNT: u64 = 20_000;

pub fn check_toml(input: &[u8]) {
    if let Ok(Ok(scenario)) = str::from_utf8(input).map(Scenario::parse) {
        assert_eq!(Scenario::parse(&scenario.to_toml()).as_ref(), Ok(&scenario));
        check_generation(
            &scenario,
            &samples::get_contract(),
            Seed(input.len() as u64),
        );
    }
}

/// Decodes the fields of a `PlanRequest`, so the contract and the seed vary too.
pub fn check_postcard(input: &[u8]) {
    if let Ok((scenario, contract, seed)) = decode_value::<(Scenario, Contract, Seed)>(input)
        && scenario.validate().is_ok()
        && contract.check_deployment().is_ok()
    {
        check_generation(&scenario, &contract, seed);
    }
}

fn check_generation(scenario: &Scenario, contract: &Contract, seed: Seed) {
    list_disabled_features(scenario, contract);
    let fields = serde_json::to_value(scenario).expect("a valid scenario has a JSON encoding");
    if has_large_count(&fields, false) || count_cycles(scenario) > MAX_CYCLE_COUNT {
        return;
    }
    if let Ok(plan) = generate_plan(scenario, contract, seed) {
        assert_eq!(plan.validate(), Ok(()));
    }
}

fn has_large_count(value: &Value, is_count: bool) -> bool {
    match value {
        Value::Object(fields) => (fields.iter())
            .any(|(key, field)| has_large_count(field, is_count || key.ends_with("_count"))),
        Value::Array(elements) => elements
            .iter()
            .any(|element| has_large_count(element, is_count)),
        _ => is_count && value.as_u64() > Some(MAX_COUNT),
    }
}

fn count_cycles(scenario: &Scenario) -> u64 {
    let Some(online_duration) = &scenario.connectivity.online_duration else {
        return 0;
    };
    let get_range = Distribution::<VirtualDuration>::get_parameter_range;
    let client_count = u64::from(scenario.client_count.get_parameter_range().1);
    client_count * (get_range(&scenario.duration).1.0 / get_range(online_duration).0.0)
}

pub fn list_toml_inputs() -> Vec<Vec<u8>> {
    let full_texts = samples::list_scenarios()
        .into_iter()
        .map(|scenario| scenario.to_toml());
    let texts = samples::list_scenario_texts().into_iter().map(String::from);
    texts.chain(full_texts).map(String::into_bytes).collect()
}

pub fn list_postcard_inputs() -> Vec<Vec<u8>> {
    let encode_request = |scenario| encode_value(&(scenario, samples::get_contract(), Seed(1)));
    samples::list_scenarios()
        .into_iter()
        .map(encode_request)
        .collect()
}
