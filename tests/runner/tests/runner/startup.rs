//! What code before `main` reads from the host is neutralized, or detected by the second execution.

use syncsim::testing::TestRunner;
use syncsim_runner::ContainmentLevel::Full;

use crate::fixture::*;

#[test]
fn clocks_and_entropy_before_main_are_the_same_in_every_runner() {
    let [first, second] = [(); 2].map(|()| {
        let mut executor = start_executor("action=use_startup_clocks", Full);
        trace_source(&mut executor, get_source(1))
    });
    assert_eq!(first, second);
    assert!(
        first.1.iter().any(|line| line.contains("Ok(16)")),
        "{first:?}"
    );
}

#[test]
fn two_executions_of_a_seed_never_share_a_fork_server() {
    let mut executor = start_executor("action=use_startup_process_id", Full);
    let mut previous_hashes = [None; 4];
    for seed in [0, 0, 1, 2, 2, 1, 3, 0, 0, 3, 0, 2] {
        let hash = Some(execute_source(&mut executor, get_source(seed)).trace_hash);
        assert_ne!(hash, previous_hashes[seed as usize], "seed {seed}");
        previous_hashes[seed as usize] = hash;
    }
}

#[test]
#[should_panic(expected = "nondeterminism")]
fn test_helper_detects_a_leak_before_main() {
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/small.toml");
    TestRunner::start(RUNNER_PATH, &[("action", "use_startup_process_id")])
        .assert_seeds_pass(scenario, [1]);
}
