//! The fuzz targets. A target panics on a finding, and ignores an input that is rejected with an error.

mod build_file;
mod executable;
mod failure_file;
mod farm;
mod gate_inputs;
mod http;
mod layout;
mod peer;
mod plan;
mod progress;
mod remote;
mod runner;
mod scenario;
mod schema;
mod stdio;
mod store;

pub use self::farm::list_requests as list_farm_requests;

#[derive(Clone, Copy)]
pub struct Target {
    pub name: &'static str,
    pub check_input: fn(&[u8]),
    pub list_seed_inputs: fn() -> Vec<Vec<u8>>,
}

macro_rules! define_targets {
    ($($name:ident: $check_input:path, $list_seed_inputs:path;)*) => {
        [$(Target {
            name: stringify!($name),
            check_input: $check_input,
            list_seed_inputs: $list_seed_inputs,
        }),*]
    };
}

pub const TARGETS: [Target; 22] = define_targets! {
    scenario_toml: scenario::check_toml, scenario::list_toml_inputs;
    scenario_postcard: scenario::check_postcard, scenario::list_postcard_inputs;
    plan_json: plan::check_json, plan::list_json_inputs;
    plan_postcard: plan::check_postcard, plan::list_postcard_inputs;
    failure_file: failure_file::check_input, failure_file::list_inputs;
    runner_messages: runner::check_input, runner::list_inputs;
    build_file: build_file::check_input, build_file::list_inputs;
    stdio_messages: stdio::check_input, stdio::list_inputs;
    farm_json: farm::check_json, farm::list_json_inputs;
    farm_postcard: farm::check_postcard, farm::list_postcard_inputs;
    peer_messages: peer::check_input, crate::peer_recording::list_inputs;
    store_requests: store::check_input, store::list_inputs;
    task_payload: farm::check_payload, farm::list_payloads;
    stdio_binary: stdio::check_binary, stdio::list_binary_inputs;
    remote_calls: remote::check_input, remote::list_inputs;
    runner_layout: layout::check_input, layout::list_inputs;
    stream_bytes: http::check_input, http::list_inputs;
    shrink_state: progress::check_shrink_state, progress::list_shrink_states;
    gate_conclusion: progress::check_conclusion, progress::list_conclusions;
    gate_inputs: gate_inputs::check_input, gate_inputs::list_inputs;
    schema_toml: schema::check_input, schema::list_inputs;
    executable: executable::check_input, executable::list_inputs;
};
