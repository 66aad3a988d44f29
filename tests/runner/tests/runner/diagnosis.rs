//! Divergence location, hash seeds and the debugger's entry point.

use std::process::Command;

use syncsim_core::id::{ClientId, NodeId, Seed};
use syncsim_core::result::Outcome;
use syncsim_core::time::VirtualTime;
use syncsim_core::trace::Handler;
use syncsim_core::trace::inspection::{InspectionRecord, InspectionRequest};
use syncsim_executor::locate_divergence;
use syncsim_runner::ContainmentLevel::{Full, Off};
use syncsim_runner::{Attempt, ExecutionLimits};

use crate::fixture::*;

#[test]
fn divergence_names_the_handler_and_both_versions() {
    let build = create_build("action=read_urandom");
    let locate = |level| {
        locate_divergence(
            &build,
            Some(level),
            get_source(1),
            ExecutionLimits::default(),
            2,
        )
        .unwrap()
    };
    assert_eq!(locate(Full), None);
    let divergence = locate(Off).unwrap();
    assert_eq!(divergence.node, NodeId::Client(ClientId(1)));
    assert_eq!(divergence.handler, Handler::Start);
    let [Some(first), Some(second)] = &divergence.records else {
        panic!("expected two records: {divergence}");
    };
    assert_eq!(
        (first.event_index, second.event_index),
        (divergence.event_index, divergence.event_index)
    );
    assert_ne!(first.event, second.event);
}

const LAST_EVENT: InspectionRequest = InspectionRequest {
    event_index: u64::MAX,
    node: None,
    includes_disks: false,
};

#[test]
fn inspection_of_a_crash_has_the_state_before_its_handler() {
    let mut executor = start_executor("action=panic", Full);
    let (attempt, records) = executor
        .inspect(get_source(1), ExecutionLimits::default(), LAST_EVENT)
        .unwrap();
    let event_count = get_result(attempt).event_count;
    let InspectionRecord::Position { event_index, .. } = records[0] else {
        panic!("expected a position: {records:?}");
    };
    assert_eq!(event_index, event_count - 2);
    assert_eq!(records.last(), Some(&InspectionRecord::End));
}

#[test]
fn inspection_refuses_a_state_of_another_execution() {
    let mut executor = start_executor("action=read_urandom", Off);
    let error = executor
        .inspect(get_source(1), ExecutionLimits::default(), LAST_EVENT)
        .unwrap_err();
    assert!(error.to_string().contains("nondeterministic"), "{error}");
}

#[test]
fn checkpoints_give_the_window_of_a_divergence() {
    let mut executor = start_executor("action=read_urandom", Off);
    let barrier = executor.generate_plan(&SCENARIO, Seed(1)).unwrap().barrier;
    let [first, second] =
        [(); 2].map(
            |()| match executor.execute(get_source(1), ExecutionLimits::default()) {
                Ok(Attempt::Completed(report)) => report.checkpoints,
                attempt => panic!("expected a result: {attempt:?}"),
            },
        );
    // Either low half-word of two hashes is equal in 1 of 65,536 cases, which moves the window.
    let window = first.find_divergence_window(&second, barrier);
    assert!(window.start <= VirtualTime(barrier.0 / 16), "{window}");
    assert_eq!(first.find_divergence_window(&first, barrier).end, None);
}

#[test]
fn hash_seed_check_separates_order_dependent_failures() {
    for (action, is_order_dependent) in [("panic", false), ("fail_by_hash_order", true)] {
        let mut executor = start_executor(&format!("action={action}"), Full);
        let (source, result) = (0..100)
            .map(|seed| {
                (
                    get_source(seed),
                    execute_source(&mut executor, get_source(seed)),
                )
            })
            .find(|(_, result)| result.outcome != Outcome::Pass)
            .unwrap();
        let sensitivity = executor
            .check_hash_seeds(source, ExecutionLimits::default(), &get_violation(result))
            .unwrap();
        assert_eq!(
            sensitivity.failure_count < sensitivity.hash_seed_count,
            is_order_dependent
        );
    }
}

#[test]
fn debugging_command_stops_at_the_event_and_gives_the_same_hash() {
    let mut executor = start_executor("leak=hash_order,address action=panic", Full);
    let event_index = execute_source(&mut executor, get_source(1)).event_count - 1;
    let mut executor = start_executor("leak=hash_order,address action=read_clocks", Full);
    let result = execute_source(&mut executor, get_source(1));
    let directory = tempfile::tempdir().unwrap();
    let command = executor
        .prepare_debugging(get_source(1), event_index, directory.path())
        .unwrap();
    let breakpoint = format!("tbreak {}", find_action_line("SystemTime::now"));
    let output = Command::new("gdb")
        .args(["--batch", "--nx"])
        .args(
            ["run", &breakpoint, "continue", "continue"]
                .map(|command| ["-ex", command])
                .concat(),
        )
        .arg("--args")
        .args(&command)
        .output()
        .expect("this test needs gdb");
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(text.matches("received signal SIGTRAP").count(), 1, "{text}");
    assert!(
        text.contains("is next: the start handler of client 1"),
        "{text}"
    );
    assert!(text.contains("\"read_clocks\" =>"), "{text}");
    assert!(text.contains(&result.trace_hash.to_string()), "{text}");
}
