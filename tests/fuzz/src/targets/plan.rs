//! A valid plan must round-trip, and the reference engine must execute it without a panic.

use syncsim_core::plan::Plan;
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_reference::ReferenceEngine;
use syncsim_runner::protocol::{decode_value, encode_value};

use crate::samples;

const MAX_EVENT_COUNT: u64 = 3_000;

pub fn check_json(input: &[u8]) {
    if let Ok(plan) = serde_json::from_slice(input) {
        check_plan(plan);
    }
}

pub fn check_postcard(input: &[u8]) {
    if let Ok(plan) = decode_value(input) {
        check_plan(plan);
    }
}

fn check_plan(mut plan: Plan) {
    if plan.validate().is_err() {
        return;
    }
    let decoded_plan: Plan = serde_json::from_slice(&samples::encode_json(&plan))
        .expect("the JSON encoding of a valid plan is accepted");
    assert_eq!(decoded_plan, plan);
    for step in &plan.steps {
        step.describe_action(None);
    }
    plan.event_limit = plan.event_limit.min(MAX_EVENT_COUNT);
    execute_plan(&ReferenceEngine::default(), &plan, Box::new(NullObserver));
}

pub fn list_json_inputs() -> Vec<Vec<u8>> {
    samples::list_plans()
        .iter()
        .map(samples::encode_json)
        .collect()
}

pub fn list_postcard_inputs() -> Vec<Vec<u8>> {
    samples::list_plans().iter().map(encode_value).collect()
}
