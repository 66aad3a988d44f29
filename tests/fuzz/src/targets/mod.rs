//! The fuzz targets. A target panics on a finding, and ignores an input that is rejected with an error.

mod build_file;
mod failure_file;
mod farm;
mod peer;
mod plan;
mod runner;
mod scenario;
mod stdio;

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

pub const TARGETS: [Target; 11] = define_targets! {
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
};
