//! The plan that a child process executes before it becomes a fork server.

use std::borrow::Cow;

use syncsim_core::contract::Contract;
use syncsim_core::id::Seed;
use syncsim_generator::scenario::Scenario;

use crate::protocol::{PlanRequest, RunnerError};

/// A build has this key in its metadata if its child process can become a fork server. The value
/// is the file name of the library that does that, which the child preloads.
pub const FORK_SERVER_KEY: &str = "fork_server";

/// Returns the encoded plan. It depends only on `contract`, so every fork starts from the same state.
pub fn generate_warm_up_plan(contract: &Contract) -> Result<Vec<u8>, RunnerError> {
    let scenario = Scenario::parse(include_str!("warm_up.toml")).expect("the scenario is valid");
    let request = PlanRequest {
        scenario: Cow::Owned(scenario),
        contract: Cow::Borrowed(contract),
        seed: Seed(0),
    };
    request.generate_plan_bytes()
}
