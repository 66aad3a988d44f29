//! The reference engine's leaks are neutralized or trapped, and diverge without containment.

use std::collections::BTreeSet;

use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use syncsim::Engine;
use syncsim_core::id::Seed;
use syncsim_core::result::{HarnessErrorReason, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_reference::ReferenceEngine;
use syncsim_runner::ContainmentLevel::{Full, Off, Reduced};

use crate::fixture::*;

const NEUTRALIZED_LEAKS: [&str; 5] = [
    "wall_clock",
    "hash_order",
    "entropy",
    "address",
    "global_state",
];
const LEAK_SOURCE: &str = include_str!("../../../../crates/syncsim-reference/src/defects/leak.rs");
/// Tells a copy of the test process the number of its host variant.
const VARIANT_VARIABLE: &str = "LEAK_TEST_VARIANT";
const HASHES_PREFIX: &str = "trace hashes:";

#[test]
fn neutralized_leaks_give_one_hash_for_run_replay_and_trace() {
    let without_leak = execute_source(&mut start_executor("", Full), get_source(3));
    for leak in NEUTRALIZED_LEAKS {
        let [full, reduced] = [Full, Reduced].map(|level| {
            let mut executor = start_executor(&format!("leak={leak}"), level);
            // Earlier work of the runner must not matter.
            if level == Reduced {
                execute_every_way(&mut executor, 4);
            }
            execute_every_way(&mut executor, 3)
        });
        assert_eq!(full.outcome, Outcome::Pass, "{leak}");
        assert_eq!(full, reduced, "{leak}");
        assert_ne!(full.trace_hash, without_leak.trace_hash, "{leak}");
    }
}

/// Runs itself in 20 processes with other directories, environments, time zones, core counts and
/// loads. Each of those prints its hashes.
#[test]
fn neutralized_leaks_give_one_hash_on_every_host_variant() {
    if let Ok(variant) = std::env::var(VARIANT_VARIABLE) {
        return print_hashes(variant.parse().unwrap());
    }
    let hashes: BTreeSet<String> = (0..20).map(run_variant).collect();
    assert_eq!(hashes.len(), 1, "{hashes:#?}");
}

fn run_variant(variant: usize) -> String {
    let directory = tempfile::TempDir::with_prefix("d".repeat(1 + 7 * variant)).unwrap();
    let output = create_subprocess()
        .current_dir(&directory)
        .env(VARIANT_VARIABLE, variant.to_string())
        .env("TMPDIR", directory.path())
        .env("TZ", ["UTC", "Asia/Tokyo", "America/St_Johns"][variant % 3])
        .env("PADDING", "x".repeat(1_000 * variant))
        .env("RUST_BACKTRACE", (variant % 2).to_string())
        .output()
        .unwrap();
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{stdout}");
    let (_, hashes) = stdout.split_once(HASHES_PREFIX).unwrap();
    hashes.lines().next().unwrap().into()
}

fn print_hashes(variant: usize) {
    if variant.is_multiple_of(2) {
        let mut cores = CpuSet::new();
        cores.set(sched_getcpu());
        sched_setaffinity(None, &cores).unwrap();
    }
    if variant.is_multiple_of(4) {
        std::thread::spawn(|| {
            loop {
                std::hint::spin_loop();
            }
        });
    }
    let hashes = NEUTRALIZED_LEAKS.map(|leak| {
        let result = execute_source(
            &mut start_executor(&format!("leak={leak}"), Full),
            get_source(3),
        );
        assert_eq!(result.outcome, Outcome::Pass);
        result.trace_hash
    });
    println!("{HASHES_PREFIX} {hashes:?}");
}

#[test]
fn other_leaks_are_trapped_at_their_source_line() {
    for (leak, level, operation, code) in [
        ("thread", Full, "spawned a thread", "thread::spawn"),
        ("thread", Reduced, "spawned a thread", "thread::spawn"),
        ("file_read", Full, "opened the file \"/proc/", "fs::read("),
        (
            "file_read",
            Reduced,
            "opened the file \"/proc/",
            "fs::read(",
        ),
        #[cfg(target_arch = "x86_64")]
        (
            "cycle_counter",
            Full,
            "read the cycle counter",
            "x86_64_tick_counter",
        ),
    ] {
        let mut executor = start_executor(&format!("leak={leak}"), level);
        let error = get_harness_error(execute_every_way(&mut executor, 3));
        assert_eq!(error.reason, HarnessErrorReason::Unsupported);
        let first_line = error.message.lines().next().unwrap();
        let location = format!("leak.rs:{} ", find_line(LEAK_SOURCE, code));
        assert!(first_line.contains(operation), "{}", error.message);
        assert!(first_line.contains(&location), "{}", error.message);
        let last_line = error.message.lines().last().unwrap();
        assert!(last_line.contains("start_client"), "{}", error.message);
    }
}

#[test]
fn leaks_diverge_with_containment_off() {
    let count_hashes = |options: &str| {
        let execute = |_| execute_source(&mut start_executor(options, Off), get_source(3));
        BTreeSet::from_iter((0..3).map(execute).map(|result| result.trace_hash)).len()
    };
    assert_eq!(count_hashes(""), 1);
    for leak in [
        "wall_clock",
        "hash_order",
        "entropy",
        "address",
        "thread",
        "file_read",
        "cycle_counter",
    ] {
        assert!(count_hashes(&format!("leak={leak}")) > 1, "{leak}");
    }
}

/// Even the level `off` forks, and the fork is what contains this leak.
#[test]
fn global_state_diverges_in_a_process_that_is_not_reset() {
    let plan = start_executor("", Off)
        .generate_plan(&SCENARIO, Seed(3))
        .unwrap();
    let engine =
        ReferenceEngine::configure(create_build("leak=global_state").get_options()).unwrap();
    let [first, second] = [(); 2].map(|()| execute_plan(&engine, &plan, Box::new(NullObserver)));
    assert_ne!(first.trace_hash, second.trace_hash);
}
