//! A remote engine is contained and located as a linked one is, embedded or as a child process.
//!
//! These builds need `syncsim-stdio-runner`, which a test of the workspace builds.
#![cfg(target_arch = "x86_64")]

use std::sync::LazyLock;

use object::{Object, ObjectSection};
use syncsim_core::id::Seed;
use syncsim_core::plan::Action;
use syncsim_core::result::{ExecutionResult, HarnessErrorReason, Oracle, Outcome};
use syncsim_executor::{Build, Executor, ExecutorError, PlanSource, combine_versions};
use syncsim_runner::ContainmentLevel::Full;
use syncsim_runner::ExecutionLimits;
use syncsim_runner::protocol::MARKER_SECTION_NAME;

use crate::fixture::*;

static EMBEDDED_BUILD: LazyLock<Build> = LazyLock::new(|| {
    let build = create_build("");
    combine_versions(&build, &build).unwrap()
});

/// Its runner's marker lacks the version of the embedding, as that of an earlier release does.
static CHILD_BUILD: LazyLock<Build> = LazyLock::new(|| {
    let mut bytes = std::fs::read(RUNNER_PATH).unwrap();
    let file = object::File::parse(&*bytes).unwrap();
    let marker = file.section_by_name(MARKER_SECTION_NAME).unwrap();
    let offset = marker.file_range().unwrap().0 as usize;
    bytes[offset + 4..][..4].fill(0);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    combine_versions(&create_build(""), &Build::open(file.path()).unwrap()).unwrap()
});

/// Both versions get `option`.
fn start_versions(build: &Build, option: &str) -> Executor {
    let build = apply_options(build, &format!("{option} previous:{option}"));
    Executor::start(&build, None).unwrap()
}

fn start_each_transport(option: &str) -> [Executor; 2] {
    [&EMBEDDED_BUILD, &CHILD_BUILD].map(|build| start_versions(build, option))
}

/// Returns what identifies a failure or a harness error, and has its source line.
fn describe_outcome(result: ExecutionResult) -> String {
    match result.outcome {
        Outcome::Pass => "pass".into(),
        Outcome::Fail(violation) => format!("{}: {}", violation.oracle, violation.kind),
        Outcome::HarnessError(error) => format!("{}: {}", error.reason, error.message),
    }
}

#[test]
fn crashes_and_traps_have_the_outcome_of_a_linked_engine() {
    for action in [
        "panic",
        "abort",
        "segfault",
        "overflow_stack",
        "deadlock",
        "sleep",
        "stat_file",
        "spawn_process",
    ] {
        let option = format!("action={action}");
        let mut linked_executor = start_executor(&option, Full);
        let mut plan = linked_executor.generate_plan(&SCENARIO, Seed(1)).unwrap();
        (plan.steps).retain(|step| !matches!(step.action, Action::Upgrade(_)));
        let expected = describe_outcome(execute_source(
            &mut linked_executor,
            PlanSource::Plan(&plan),
        ));
        assert_ne!(expected, "pass", "{action}");
        for mut executor in start_each_transport(&option) {
            let actual = describe_outcome(execute_source(&mut executor, PlanSource::Plan(&plan)));
            assert_eq!(actual, expected, "{action}");
        }
    }
}

#[test]
fn exit_is_an_engine_error_and_the_trace_keeps_the_last_log() {
    for status in [0, 3] {
        for mut executor in start_each_transport(&format!("action=exit_{status}")) {
            let (result, log) = trace_source(&mut executor, get_source(1));
            let violation = get_violation(result);
            assert_eq!(violation.oracle, Oracle::EngineError);
            assert_eq!(violation.kind, format!("exit with status {status}"));
            assert_eq!(log.last(), Some(&format!("about to exit_{status}")));
        }
    }
}

#[test]
fn observations_are_equal_in_every_fork_server_with_and_without_a_trace() {
    for action in [
        "read_clocks",
        "read_urandom",
        "read_environment",
        "read_addresses",
        "read_thread_local_address",
        "read_library_address",
        "use_c_heap",
        "use_startup_clocks",
    ] {
        let [first_results, second_results] = [(); 2].map(|()| {
            start_each_transport(&format!("action={action}"))
                .map(|mut executor| execute_every_way(&mut executor, 1))
        });
        assert_eq!(first_results, second_results, "{action}");
        assert!(
            first_results
                .iter()
                .all(|result| result.outcome == Outcome::Pass),
            "{action}"
        );
    }
}

#[test]
fn only_a_build_whose_parts_can_all_be_embedded_has_one_address_space() {
    let [embedded_count, child_count] = start_each_transport("action=read_thread_local_address")
        .map(|mut executor| {
            let logs = (0..8).flat_map(|seed| trace_source(&mut executor, get_source(seed)).1);
            let addresses = logs.filter(|line| line.starts_with("observed"));
            std::collections::BTreeSet::from_iter(addresses).len()
        });
    assert_eq!((embedded_count, child_count), (2, 1));
}

#[test]
fn each_part_has_the_memory_limit() {
    let limits = ExecutionLimits {
        memory_limit_bytes: 32 << 20,
        ..ExecutionLimits::default()
    };
    for action in ["allocate", "allocate_in_c"] {
        for mut executor in start_each_transport(&format!("action={action}")) {
            let error =
                get_harness_error(get_result(executor.execute(get_source(1), limits).unwrap()));
            assert_eq!(error.reason, HarnessErrorReason::MemoryLimit, "{error:?}");
        }
    }
}

#[test]
fn busy_loop_is_located_and_shrunk() {
    assert_spin_is_located_and_shrunk(&mut start_versions(&EMBEDDED_BUILD, "action=spin"));
}

#[test]
fn option_that_a_part_refuses_is_invalid_input() {
    for build in [&EMBEDDED_BUILD, &CHILD_BUILD] {
        let error = Executor::start(&apply_options(build, "previous:color=red"), None).err();
        assert!(
            matches!(&error, Some(ExecutorError::InvalidInput(message)) if message.contains("color")),
            "{error:?}"
        );
    }
}

#[test]
fn messages_may_exceed_the_buffer_of_a_transport() {
    let scenario = "version = 1\nclient_count = 2\nedit_count = 30\nduration = '1m'\n[workload]\ninsert_bytes = 60_000";
    let scenario = syncsim_generator::scenario::Scenario::parse(scenario).unwrap();
    let [embedded_result, child_result] = start_each_transport("action=count_cores")
        .map(|mut executor| execute_source(&mut executor, PlanSource::Seed(&scenario, Seed(0))));
    assert_eq!(embedded_result.outcome, Outcome::Pass);
    assert_eq!(embedded_result, child_result);
}
