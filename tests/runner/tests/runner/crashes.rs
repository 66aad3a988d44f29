//! Whatever an engine does to its process, the executor returns an attempt and stays usable.

use syncsim::{Engine, Seed};
use syncsim_core::result::{HarnessErrorReason, Oracle, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::{HandlerFrame, Observer};
use syncsim_executor::{Executor, ExecutorError};
use syncsim_generator::generate_plan;
use syncsim_reference::ReferenceEngine;
use syncsim_runner::ContainmentLevel;
use syncsim_runner::ContainmentLevel::{Full, Off, Reduced};
use syncsim_runner::failure::Symptom;
use syncsim_runner::{Attempt, AttemptFailureCause, ExecutionLimits, FailedAttempt};
use syncsim_shrink::{ShrinkDepth, ShrinkOutcome};
use syncsim_task::shrink_plan;

use crate::fixture::*;

#[test]
fn crashes_are_engine_errors_at_their_source_line() {
    for (action, kind, code) in [
        ("panic", "panic at ", "panic!(\"requested"),
        ("panic_with_own_hook", "panic at ", "panic!(\"caught"),
        ("panic_with_kept_hook", "panic at ", "panic!(\"hidden"),
        ("abort", "abort at ", "process::abort()"),
        ("exit_0", "exit with status 0 at ", "exit(0)"),
        ("exit_3", "exit with status 3 at ", "exit(3)"),
        ("segfault", "segmentation fault at ", "read_volatile"),
    ] {
        for level in [Full, Reduced, Off] {
            let mut executor = start_executor(&format!("action={action}"), level);
            let violation = get_violation(execute_every_way(&mut executor, 1));
            assert_eq!(violation.oracle, Oracle::EngineError);
            assert!(violation.kind.starts_with(kind), "{level} {violation:#?}");
            assert!(
                violation.kind.ends_with(&find_action_line(code)),
                "{level} {violation:#?}"
            );
            assert!(
                violation
                    .message
                    .contains("in the start handler of client 1")
            );
            let other_violation = get_violation(execute_source(&mut executor, get_source(2)));
            assert_eq!(other_violation.kind, violation.kind);
        }
    }
}

#[test]
fn unwinding_without_a_panic_is_no_error() {
    let (result, log) = trace_source(
        &mut start_executor("action=resume_unwind", Full),
        get_source(1),
    );
    assert_eq!(result.outcome, Outcome::Pass);
    assert!(
        log.iter().any(|line| line == "observed [true, false]"),
        "{log:?}"
    );
}

#[test]
fn destructors_that_panic_in_a_crash_are_no_errors() {
    assert_destructor_panics_pass(|options| start_executor(options, Full));
}

#[test]
fn returned_errors_of_one_file_have_different_symptoms() {
    let [_, first, second] = [
        ("fail_in_mapping", "error at parse_count in "),
        ("fail_to_parse", "error at parse_number in "),
        ("fail_in_closure", "error at find_note in "),
    ]
    .map(|(action, prefix)| {
        let mut executor = start_executor(&format!("action={action}"), Full);
        let violation = get_violation(execute_every_way(&mut executor, 1));
        assert!(violation.kind.starts_with(prefix), "{violation:#?}");
        let symptom = Symptom::from(&violation);
        let released_symptom = Symptom {
            kind: violation.kind.replace(prefix, "error at "),
            ..symptom.clone()
        };
        assert!(released_symptom.matches_other_build(&symptom));
        symptom
    });
    assert!(!first.matches_other_build(&second));
}

#[test]
fn crashes_of_the_model_are_harness_errors() {
    for (action, expected) in [
        ("panic", "requested panic with value 7"),
        ("abort", "crashed: abort"),
        ("segfault", "crashed: segmentation fault"),
        ("overflow_stack", "crashed: stack overflow"),
    ] {
        for level in [Full, Off] {
            let mut executor = start_executor(&format!("model_action={action}"), level);
            let error = get_harness_error(execute_every_way(&mut executor, 1));
            assert_eq!(error.reason, HarnessErrorReason::InternalError);
            assert!(error.message.contains(expected), "{level} {error:?}");
        }
    }
}

#[test]
fn crash_in_a_call_of_the_context_is_a_harness_error() {
    for level in [Full, Reduced, Off] {
        assert_simulator_is_blamed(&mut start_executor("action=crash_in_simulator", level));
    }
}

#[test]
fn simulator_is_marked_as_running_after_every_handler() {
    struct MarkerObserver {
        is_in_handler: bool,
    }
    impl Observer for MarkerObserver {
        fn enter_handler(&mut self, frame: &HandlerFrame) {
            assert!(!self.is_in_handler, "before {frame:?}");
            self.is_in_handler = true;
        }

        fn enter_model(&mut self) {
            self.is_in_handler = false;
        }
    }
    let engine = ReferenceEngine::configure(&Default::default()).unwrap();
    for seed in 0..20 {
        let plan = generate_plan(&SCENARIO, &engine.get_contract(), Seed(seed)).unwrap();
        let observer = Box::new(MarkerObserver {
            is_in_handler: false,
        });
        assert_eq!(
            execute_plan(&engine, &plan, observer).outcome,
            Outcome::Pass
        );
    }
}

#[test]
fn stack_overflow_names_the_recursion() {
    for level in [Full, Reduced, Off] {
        let mut executor = start_executor("action=overflow_stack", level);
        let violation = get_violation(execute_every_way(&mut executor, 1));
        assert_eq!(violation.kind, "stack overflow");
        assert!(
            violation.details[0].contains("recurse_forever"),
            "{violation:#?}"
        );
    }
}

#[test]
fn deadlock_is_a_result_without_a_timeout() {
    for level in [Full, Reduced] {
        let violation = get_violation(execute_every_way(
            &mut start_executor("action=deadlock", level),
            1,
        ));
        assert!(violation.kind.starts_with("deadlock at "), "{violation:#?}");
    }
}

#[test]
fn trace_keeps_the_records_before_a_crash() {
    let (_, log) = trace_source(&mut start_executor("action=segfault", Full), get_source(1));
    assert_eq!(log.last().unwrap(), "about to segfault");
}

#[test]
fn trace_keeps_the_records_before_a_timeout() {
    let limits = ExecutionLimits {
        cpu_timeout_millis: 300,
        ..ExecutionLimits::default()
    };
    let mut last_event = String::new();
    let attempt = start_executor("action=spin", Full).trace(get_source(1), limits, &mut |record| {
        last_event = format!("{:?}", record.event);
        std::ops::ControlFlow::Continue(())
    });
    assert!(
        matches!(attempt, Ok(Some(Attempt::Failed(_)))),
        "{attempt:?}"
    );
    assert!(last_event.contains("about to spin"), "{last_event}");
}

#[test]
fn engine_output_and_input_leave_the_protocol_intact() {
    let mut executor = start_executor("action=print configure_action=print", Full);
    assert_eq!(
        execute_source(&mut executor, get_source(1)).outcome,
        Outcome::Pass
    );
}

#[test]
fn exceeding_the_memory_limit_is_a_result() {
    let limits = ExecutionLimits {
        memory_limit_bytes: 32 << 20,
        ..ExecutionLimits::default()
    };
    for (action, level) in [
        ("allocate", Full),
        ("allocate_in_c", Full),
        ("allocate", Off),
    ] {
        let mut executor = start_executor(&format!("action={action}"), level);
        let error = get_harness_error(get_result(executor.execute(get_source(1), limits).unwrap()));
        assert_eq!(error.reason, HarnessErrorReason::MemoryLimit);
        assert!(error.message.contains("client 1"), "{error:?}");
    }
}

fn execute_failing_attempt(action: &str, level: ContainmentLevel) -> FailedAttempt {
    let limits = ExecutionLimits {
        cpu_timeout_millis: 300,
        ..ExecutionLimits::default()
    };
    let mut executor = start_executor(&format!("action={action}"), level);
    match executor.execute(get_source(1), limits).unwrap() {
        Attempt::Failed(attempt) => attempt,
        attempt => panic!("expected a failed attempt: {attempt:?}"),
    }
}

#[test]
fn hangs_and_kills_are_failed_attempts() {
    use AttemptFailureCause::{CpuTimeout, Killed};
    for (action, level, cause, text) in [
        ("spin", Full, CpuTimeout, "CPU timeout of 300 ms"),
        (
            "close_descriptors_and_spin",
            Full,
            CpuTimeout,
            "CPU timeout of 300 ms",
        ),
        ("kill_self", Full, Killed, "signal 9"),
        ("kill_self", Off, Killed, "signal 9"),
    ] {
        let attempt = execute_failing_attempt(action, level);
        assert_eq!(attempt.cause, cause, "{attempt:?}");
        assert!(attempt.message.contains(text), "{attempt:?}");
        assert!(
            attempt.message.contains("start handler of client 1"),
            "{attempt:?}"
        );
    }
}

#[test]
fn failure_to_configure_is_invalid_input() {
    for (options, text) in [
        ("color=red", "color"),
        ("configure_action=abort", "abort at"),
    ] {
        let Err(ExecutorError::InvalidInput(message)) =
            Executor::start(&create_build(options), None)
        else {
            panic!("{options} was accepted");
        };
        assert!(message.contains(text), "{message}");
    }
}

#[test]
fn crash_is_shrunk() {
    let mut executor = start_executor("action=segfault", Full);
    let original = get_violation(execute_source(&mut executor, get_source(1)));
    let outcome = shrink_plan(
        &executor.into(),
        get_source(1),
        ExecutionLimits::default(),
        ShrinkDepth::Fine,
    );
    let Ok(Ok(ShrinkOutcome::Shrunk(failure))) = outcome else {
        panic!("expected a shrunk failure: {outcome:?}");
    };
    assert_eq!(failure.violation.kind, original.kind);
    assert!(failure.plan.steps.len() <= 1, "{:?}", failure.plan);
}

#[test]
fn engine_output_is_shown_only_on_request_and_escaped() {
    if is_subprocess() {
        let mut executor = start_executor("action=print", Full);
        trace_source(&mut executor, get_source(1));
        eprintln!("requested");
        executor.show_engine_output(true);
        execute_source(&mut executor, get_source(1));
        return;
    }
    let output = create_subprocess().output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(
        output.status.success() && stderr.starts_with("requested\n"),
        "{stderr:.300}"
    );
    assert!(stderr.contains("engine: \\u{1b}[2J\"engine output\"\n"));
    assert!(!stderr.contains(['\u{1}', '\u{1b}']));
}
