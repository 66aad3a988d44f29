//! Runs the engine under simulation from `cargo test`. `syncsim run` covers far more seeds.

use syncsim::testing::TestRunner;

fn start_runner() -> TestRunner {
    TestRunner::start(env!("CARGO_BIN_EXE_PROJECT_NAME"), &[])
}

#[test]
fn seeds_pass() {
    start_runner().assert_seeds_pass("scenario.toml", 0..50);
}

#[test]
fn regressions_pass() {
    start_runner().assert_saved_failures_pass("regressions");
}
