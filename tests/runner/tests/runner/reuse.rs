//! An execution in a reused process has the result that it has in a new one.

use std::time::{Duration, Instant};

use rustix::process::{Signal, kill_process};
use syncsim_core::id::Seed;
use syncsim_core::result::{ExecutionResult, HarnessErrorReason, Outcome};
use syncsim_executor::{Executor, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_runner::ContainmentLevel::{Full, Reduced};
use syncsim_runner::{Attempt, AttemptFailureCause, ExecutionLimits};

use crate::fixture::*;
use crate::process_tree::*;

/// A traced execution always gets a new process.
fn assert_equal_to_new_processes(
    executor: &mut Executor,
    seed_count: u64,
    options: &str,
) -> Vec<ExecutionResult> {
    let mut tracer = start_executor(options, executor.get_description().containment_level);
    let execute_seed = |seed| {
        let result = execute_source(executor, get_source(seed));
        let (expected, _) = trace_source(&mut tracer, get_source(seed));
        assert_eq!(result, expected, "seed {seed} with {options}");
        result
    };
    (0..seed_count).map(execute_seed).collect()
}

fn check_action(action: &str, expected_process_count: usize) {
    let options = format!("action={action}");
    let (mut executor, runner) = start_identified_executor(&options);
    for result in assert_equal_to_new_processes(&mut executor, 12, &options) {
        assert_eq!(result.outcome, Outcome::Pass, "{action}");
    }
    let processes = list_children(runner);
    assert_eq!(processes.len(), expected_process_count, "{action}");
    execute_source(&mut executor, get_source(12));
    assert_eq!(list_children(runner), processes, "{action}");
}

#[test]
fn memory_is_reset_in_a_reused_process() {
    for action in [
        "change_static",
        "change_thread_local",
        "change_c_library",
        "change_heaps",
        "change_large_block",
        "change_freed_large_block",
        "change_stack",
        "change_rounding_mode",
        "print",
        "read_addresses",
        "read_clocks",
        "read_urandom",
        "use_c_heap",
    ] {
        check_action(action, 1);
    }
}

#[test]
fn engine_that_changes_other_state_gets_new_processes() {
    for action in [
        "change_descriptors",
        "change_environment",
        "change_mappings",
        "change_signal_handler",
    ] {
        check_action(action, 0);
    }
}

#[test]
fn fragmented_heap_changes_no_result() {
    let options = "action=change_large_blocks";
    for result in assert_equal_to_new_processes(&mut start_executor(options, Full), 13, options) {
        assert_eq!(result.outcome, Outcome::Pass);
    }
}

#[test]
fn reserved_memory_does_not_become_resident() {
    for action in ["change_large_block", "change_freed_large_block"] {
        let (mut executor, runner) = start_identified_executor(&format!("action={action}"));
        for seed in 0..4 {
            execute_source(&mut executor, get_source(seed));
        }
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", wait_for_child(runner))).unwrap();
        let mut fields = status
            .split_whitespace()
            .skip_while(|&field| field != "VmRSS:");
        let resident_kibibytes: u64 = fields.nth(1).unwrap().parse().unwrap();
        assert!(
            resident_kibibytes < 100 << 10,
            "{action}: {resident_kibibytes}"
        );
    }
}

#[test]
#[cfg(target_arch = "x86_64")]
fn second_execution_detects_the_real_process_id() {
    let mut executor = start_executor("action=read_real_process_id", Full);
    let hashes = [(); 8].map(|()| execute_source(&mut executor, get_source(0)).trace_hash);
    assert!(hashes.windows(2).all(|pair| pair[0] != pair[1]));
}

#[test]
fn crashes_between_passes_keep_their_results() {
    let mut executor = start_executor("action=fail_by_hash_order", Full);
    let results = assert_equal_to_new_processes(&mut executor, 100, "action=fail_by_hash_order");
    let pass_count = (results.iter())
        .filter(|result| result.outcome == Outcome::Pass)
        .count();
    assert!((50..100).contains(&pass_count), "{pass_count}");
}

#[test]
fn result_larger_than_the_output_ring_is_complete() {
    let mut executor = start_executor("assertion_count=1000", Full);
    for result in assert_equal_to_new_processes(&mut executor, 3, "assertion_count=1000") {
        assert!(result.coverage.sometimes_counts.len() >= 1_000);
    }
}

#[test]
fn lower_memory_limit_applies_to_the_next_execution() {
    let mut executor = start_executor("action=change_large_block", Full);
    assert_equal_to_new_processes(&mut executor, 2, "action=change_large_block");
    let limits = ExecutionLimits {
        memory_limit_bytes: 64 << 20,
        ..ExecutionLimits::default()
    };
    // A repeated seed would go to the other fork server, which has no process to reuse.
    let result = get_result(executor.execute(get_source(2), limits).unwrap());
    assert_eq!(
        get_harness_error(result).reason,
        HarnessErrorReason::MemoryLimit
    );
}

/// Returns a scenario that has client 19, which `SCENARIO` lacks.
fn create_20_client_scenario() -> Scenario {
    Scenario::parse("version = 1\nclient_count = 20\nedit_count = 20").unwrap()
}

#[test]
fn cpu_time_is_counted_for_each_execution() {
    let options = "configure_action=compute action=spin client=19";
    let (mut executor, runner) = start_identified_executor(options);
    // The first execution gets a fork, and the later ones share a process.
    execute_source(&mut executor, get_source(0));
    let attempts = (1..=15).map(|seed| executor.execute(get_source(seed), Default::default()));
    let reported_times = attempts.map(|attempt| match attempt {
        Ok(Attempt::Completed(report)) => Duration::from_micros(report.cpu_micros),
        _ => panic!("expected a result: {attempt:?}"),
    });
    let reported_time: Duration = reported_times.sum();
    let [process] = list_children(runner)[..] else {
        panic!("expected one reused process");
    };
    let process_time = read_cpu_time(process);
    assert!(
        (process_time / 2..process_time * 2).contains(&reported_time),
        "{reported_time:?} were reported for {process_time:?}"
    );

    // The earlier executions have used this much. One thread cannot use it again in less wall time.
    let limits = ExecutionLimits {
        cpu_timeout_millis: process_time.as_millis() as u64,
        handler_timeout_millis: 600_000,
        ..ExecutionLimits::default()
    };
    let start = Instant::now();
    let source = PlanSource::Seed(&create_20_client_scenario(), Seed(0));
    let Ok(Attempt::Failed(attempt)) = executor.execute(source, limits) else {
        panic!("expected a failed attempt");
    };
    assert_eq!(attempt.cause, AttemptFailureCause::CpuTimeout);
    assert!(start.elapsed() > process_time / 2);
    assert_eq!(list_children(runner), []);
}

#[test]
fn timeout_ends_a_reused_process() {
    let (mut executor, runner) = start_identified_executor("action=spin client=19");
    let scenario = create_20_client_scenario();
    let expected = execute_source(&mut executor, get_source(0));
    // The second execution has another fork server, and the third returns to `runner`.
    execute_source(&mut executor, get_source(0));
    execute_source(&mut executor, get_source(1));
    assert_eq!(list_children(runner).len(), 1);
    let attempt = executor.execute(PlanSource::Seed(&scenario, Seed(0)), create_hang_limits());
    let Ok(Attempt::Failed(attempt)) = attempt else {
        panic!("expected a failed attempt: {attempt:?}");
    };
    assert_eq!(
        attempt.cause,
        AttemptFailureCause::HandlerTimeout,
        "{attempt:?}"
    );
    assert_eq!(list_children(runner), []);
    assert_eq!(execute_source(&mut executor, get_source(0)), expected);
}

#[test]
fn stall_ends_a_reused_process() {
    let (mut executor, runner) = start_identified_executor("");
    let expected = execute_source(&mut executor, get_source(0));
    // The second execution has another fork server, and the third returns to `runner`.
    execute_source(&mut executor, get_source(0));
    execute_source(&mut executor, get_source(1));
    kill_process(wait_for_child(runner), Signal::STOP).unwrap();
    let limits = ExecutionLimits {
        handler_timeout_millis: 100,
        ..ExecutionLimits::default()
    };
    let Attempt::Failed(attempt) = executor.execute(get_source(0), limits).unwrap() else {
        panic!("expected a failed attempt");
    };
    assert_eq!(attempt.cause, AttemptFailureCause::Killed);
    assert!(attempt.message.contains("stalled"), "{attempt:?}");
    assert_eq!(list_children(runner), []);
    assert_eq!(execute_source(&mut executor, get_source(0)), expected);
}

#[test]
fn killed_idle_process_changes_no_result() {
    let (mut executor, runner) = start_identified_executor("");
    let expected = execute_source(&mut executor, get_source(1));
    assert_eq!(list_children(runner), []);
    execute_source(&mut executor, get_source(2));
    let process = wait_for_child(runner);
    kill_process(process, Signal::KILL).unwrap();
    wait_for_exit(process);
    // Every second execution is on `runner`.
    for _ in 0..6 {
        assert_eq!(execute_source(&mut executor, get_source(1)), expected);
    }
    let process = wait_for_child(runner);
    drop(executor);
    wait_for_exit(process);
}

#[test]
fn state_does_not_survive_without_the_filter() {
    let mut executor = start_executor("action=change_mappings", Reduced);
    assert_equal_to_new_processes(&mut executor, 4, "action=change_mappings");
}
