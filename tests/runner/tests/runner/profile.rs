//! A profile attributes a planted hot function of a linked or embedded engine, and changes no result.

use syncsim_executor::{CauseKind, Executor, FunctionResolver, Profile};
use syncsim_runner::ContainmentLevel::{Full, Reduced};
use syncsim_runner::ExecutionLimits;

use crate::fixture::*;

/// Checks that the profiled execution has the result of an ordinary one.
fn profile_seed(executor: &mut Executor, seed: u64) -> Profile {
    let mut resolver = FunctionResolver::new(executor.get_build()).unwrap();
    let limits = ExecutionLimits::default();
    let result = executor.profile_plan(get_source(seed), limits, &mut resolver);
    let (report, profile) = result.unwrap().unwrap();
    assert_eq!(report.result, execute_source(executor, get_source(seed)));
    profile
}

fn sum_event_seconds(profile: &Profile) -> f64 {
    profile.events.values().map(|usage| usage.cpu_seconds).sum()
}

fn assert_client_start_dominates(profile: &Profile) {
    let half_seconds = (sum_event_seconds(profile) + profile.simulator_seconds) / 2.0;
    let mut events = profile.events.iter();
    let (class, _) = events
        .find(|(_, usage)| usage.cpu_seconds > half_seconds)
        .unwrap();
    assert_eq!((class.is_backend, class.cause), (false, CauseKind::Start));
    for name in ["perform_action", "start_client"] {
        let is_attributed = profile.functions.iter().any(|(key, usage)| {
            key.function.ends_with(name) && key.is_engine_code && usage.total_seconds > half_seconds
        });
        assert!(is_attributed, "{name}: {:?}", profile.functions);
    }
    let self_seconds: f64 = profile
        .functions
        .iter()
        .filter(|(key, _)| {
            key.location
                .as_ref()
                .is_some_and(|file| file.ends_with("/actions.rs"))
        })
        .map(|(_, usage)| usage.self_seconds)
        .sum();
    assert!(self_seconds > half_seconds, "{:?}", profile.functions);
}

#[test]
fn hot_function_of_a_linked_engine_is_attributed() {
    for level in [Full, Reduced] {
        let mut executor = start_executor("action=compute", level);
        assert_client_start_dominates(&profile_seed(&mut executor, 1));
    }
}

#[cfg(target_arch = "x86_64")]
#[test]
fn hot_function_of_an_embedded_engine_is_attributed() {
    let build = create_build("");
    let build = syncsim_executor::combine_versions(&build, &build).unwrap();
    let build = apply_options(&build, "action=compute previous:action=compute");
    let mut executor = Executor::start(&build, None).unwrap();
    assert_client_start_dominates(&profile_seed(&mut executor, 1));
}

#[test]
fn time_of_the_model_is_not_attributed_to_a_handler() {
    let profile = profile_seed(&mut start_executor("model_action=compute", Full), 1);
    let harness_seconds = profile.setup_seconds + profile.simulator_seconds;
    assert!(harness_seconds > sum_event_seconds(&profile), "{profile:?}");
}

#[test]
fn sampling_changes_neither_a_crash_nor_the_addresses() {
    for action in ["panic", "segfault", "overflow_stack", "read_addresses"] {
        let mut executor = start_executor(&format!("action={action} needs_stored_data=1"), Full);
        for seed in 0..3 {
            profile_seed(&mut executor, seed);
        }
    }
}
