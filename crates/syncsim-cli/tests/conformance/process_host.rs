//! What a guest of the process host observes, and what becomes of one that misbehaves.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use syncsim_core::id::Seed;
use syncsim_core::result::{HarnessErrorReason, Oracle, Outcome};
use syncsim_executor::{Executor, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;
use syncsim_runner::{Attempt, ExecutionLimits};

use crate::project::{
    Project, assert_contains, create_minimal_scenario, execute_seed, find_failure, resolve_path,
};

const PROGRAM_DIRECTORY: &str = "tests/conformance/process/misbehaving";

static PROGRAM: Project = Project::new(PROGRAM_DIRECTORY, BuildTarget::Native);
static PROBE: Project = Project::new(
    "tests/conformance/process/differential",
    BuildTarget::Native,
);
static SEMANTICS: Project =
    Project::new("tests/conformance/process/semantics", BuildTarget::Native);
static SEND_QUEUE: Project =
    Project::new("tests/conformance/process/send-queue", BuildTarget::Native);

fn start_action(action: &str) -> Executor {
    PROGRAM.start_executor(&[("action", action)]).unwrap()
}

/// Returns what the program reports as the kind of its error.
fn observe_seed(executor: &mut Executor, seed: u64) -> String {
    match execute_seed(executor, &create_minimal_scenario(), seed).outcome {
        Outcome::Fail(violation) if violation.oracle == Oracle::EngineError => violation.kind,
        outcome => panic!("{outcome:?}"),
    }
}

/// Returns the message of the harness error or the failed attempt.
fn describe_attempt(action: &str, limits: ExecutionLimits) -> String {
    let source = PlanSource::Seed(&create_minimal_scenario(), Seed(0));
    match start_action(action).execute(source, limits).unwrap() {
        Attempt::Failed(attempt) => attempt.message,
        Attempt::Completed(report) => match report.result.outcome {
            Outcome::HarnessError(error) if error.reason == HarnessErrorReason::Unsupported => {
                error.message
            }
            outcome => panic!("{outcome:?}"),
        },
    }
}

/// Returns `program.rs:LINE` for the first line that has `text`.
fn find_line(text: &str) -> String {
    let source =
        std::fs::read_to_string(resolve_path(PROGRAM_DIRECTORY).join("program.rs")).unwrap();
    let index = source.lines().position(|line| line.contains(text));
    format!("program.rs:{}", index.unwrap() + 1)
}

#[test]
fn system_calls_have_the_results_that_they_have_on_linux() {
    for (mode, expected_kind) in [("compare", "equal"), ("shifted", "different")] {
        let mut executor = PROBE.start_executor(&[("mode", mode)]).unwrap();
        let (_, violation) = find_failure(&mut executor, &create_minimal_scenario(), 1);
        assert_eq!(violation.kind, expected_kind, "{}", violation.message);
    }
}

#[test]
fn locks_attributes_links_and_timers_behave_as_on_linux() {
    let mut executor = SEMANTICS.start_executor(&[]).unwrap();
    let (_, violation) = find_failure(&mut executor, &create_minimal_scenario(), 1);
    assert_eq!(violation.kind, "equal", "{}", violation.message);
}

#[test]
fn loop_on_a_writable_socket_gets_the_response_when_it_arrives() {
    let mut executor = SEND_QUEUE.start_executor(&[]).unwrap();
    let scenario = Scenario::parse("client_count = 1\nedit_count = 1\nduration = '60s'").unwrap();
    let (_, violation) = find_failure(&mut executor, &scenario, 1);
    // The bytes of `SIOCOUTQ` after the write and after the response, and the seconds between the two.
    assert_eq!(violation.kind, "[1000, 0, 20]", "{}", violation.message);
}

#[test]
fn each_wait_follows_its_own_clock_across_suspensions_and_jumps() {
    let mut executor = SEMANTICS.start_executor(&[("mode", "clocks")]).unwrap();
    // For each seed and each wait of 100 s, the seconds on the wall, monotonic and boot clocks.
    let mut measure_waits = |faults: &str| -> Vec<BTreeMap<String, [i64; 3]>> {
        let text = format!("client_count = 1\nedit_count = 1\nduration = '60s'\n{faults}");
        let scenario = Scenario::parse(&text).unwrap();
        let outcomes = (0..4).map(|seed| execute_seed(&mut executor, &scenario, seed).outcome);
        let waits = outcomes.map(|outcome| match outcome {
            Outcome::Fail(violation) => {
                serde_json::from_str(&violation.kind).expect(&violation.message)
            }
            outcome => panic!("{outcome:?}"),
        });
        waits.collect()
    };
    let suspensions = measure_waits("[devices]\nsuspension_count = 1\nsuspension_duration = '5s'");
    let jumps = measure_waits("[clocks]\njump_count = 1\njump_size = '20s'");
    for waits in suspensions.iter().chain(&jumps) {
        let own_durations = [
            ("realtime", 0),
            ("monotonic", 1),
            ("relative", 1),
            ("boot", 2),
        ]
        .map(|(name, clock_index)| waits[name][clock_index]);
        assert_eq!(own_durations, [100; 4], "{waits:?}");
    }
    assert!(
        suspensions
            .iter()
            .any(|waits| waits["monotonic"] == [105, 100, 105]),
        "{suspensions:?}"
    );
    assert!(
        jumps.iter().any(|waits| waits["realtime"] == [100, 80, 80]),
        "{jumps:?}"
    );
}

#[test]
fn code_without_unwind_tables_sees_the_simulated_processor() {
    // The signature, `XCR0`, and the high half of 100,000 s in nanoseconds.
    assert_eq!(
        observe_seed(&mut start_action("processor"), 0),
        "[800f12, 7, 5af3]"
    );
}

#[test]
fn generated_code_sees_the_simulated_counter_and_where_possible_the_processor() {
    let processors = std::fs::read_to_string("/proc/cpuinfo").unwrap();
    let expected = match processors.contains(" cpuid_fault ") {
        true => 0x80_0f12,
        false => std::arch::x86_64::__cpuid(1).eax,
    };
    assert_eq!(
        observe_seed(&mut start_action("generated_code"), 0),
        format!("{expected:x} 5af3")
    );
}

#[test]
fn guest_sees_one_fixed_machine_and_no_file_of_the_real_one() {
    let expected = "[] processors=Some(2) avx2=true avx512=false rdrand=false";
    assert_eq!(observe_seed(&mut start_action("machine"), 0), expected);
}

#[test]
fn addresses_clocks_and_entropy_depend_on_the_seed_alone() {
    let [first, second] = [(); 2].map(|()| observe_seed(&mut start_action("leak"), 0));
    assert_eq!(first, second);
    assert_ne!(first, observe_seed(&mut start_action("leak"), 1));
}

#[test]
fn seed_chooses_the_order_of_threads() {
    let mut executor = start_action("threads");
    let orders = Vec::from_iter((0..80).map(|seed| observe_seed(&mut executor, seed)));
    assert_eq!(BTreeSet::from_iter(&orders).len(), 6, "{orders:?}");
    for (seed, order) in (0..10).zip(orders) {
        assert_eq!(observe_seed(&mut executor, seed), order);
    }
}

#[test]
fn children_signals_and_shared_memory_work_in_every_order() {
    for (action, expected) in [
        ("fork", "shared=14 private=1 status=7 seconds=5"),
        ("pipeline", r#""one\ntwo\n" Some(3)"#),
        ("poll_clock", ""),
    ] {
        let mut executor = start_action(action);
        for seed in 0..10 {
            assert_eq!(
                observe_seed(&mut executor, seed),
                expected,
                "{action}, seed {seed}"
            );
        }
    }
}

#[test]
fn no_state_of_a_process_or_thread_reaches_another() {
    for (action, expected) in [
        // The last child reads an address that only the earlier ones have mapped, and exits with 11.
        ("repeated_fork", "[0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2816]"),
        ("repeated_execution", "identities=6 code=Some(127)"),
        ("private_page", "[1, 0, 0]"),
        ("regrown_heap", "0"),
        ("registers", "0"),
    ] {
        let mut executor = start_action(action);
        for seed in 0..3 {
            let observation = observe_seed(&mut executor, seed);
            assert_eq!(observation, expected, "{action}, seed {seed}");
        }
    }
}

#[test]
fn crash_names_its_source_line() {
    for (action, expected_cause, expected_line) in [
        ("panic", "died of signal 6", find_line("\"panic\"")),
        ("segfault", "died of signal 11", find_line("\"segfault\"")),
        (
            "child_fault",
            "a child process died of signal 11",
            find_line("\"child_fault\""),
        ),
        (
            "child_abort",
            "a child process died of signal 6",
            find_line("\"child_abort\""),
        ),
        ("exit", "exited with status 3", String::new()),
    ] {
        let kind = observe_seed(&mut start_action(action), 0);
        assert_contains(&kind, expected_cause);
        assert!(kind.ends_with(&expected_line), "{kind}");
    }
}

#[test]
fn child_that_exits_or_is_killed_has_not_crashed() {
    for (action, expected_status) in [("child_exit", "768"), ("killed_child", "6")] {
        assert_eq!(observe_seed(&mut start_action(action), 0), expected_status);
    }
}

#[test]
fn panic_that_the_program_catches_is_an_engine_error() {
    let project = Project::new(
        "tests/conformance/process/caught-panic",
        BuildTarget::Native,
    );
    for (mode, expected) in [
        ("default_hook", "a thread panicked at program.rs:18"),
        (
            "silent_hook",
            "a thread panicked at program::main::{{closure}} in program.rs:18",
        ),
        ("no_panic", "the process exited with status 7"),
    ] {
        let mut executor = project.start_executor(&[("mode", mode)]).unwrap();
        assert_contains(&observe_seed(&mut executor, 0), expected);
    }
}

#[test]
fn report_precedes_the_later_writes_of_its_handler() {
    assert_seeds_pass("tests/conformance/process/outbox", 5..15);
}

#[test]
fn read_that_fails_after_a_storage_error_is_repeated() {
    assert_seeds_pass("tests/conformance/process/failed-read", 6..10);
}

#[test]
fn read_is_not_unchanged_after_another_tab_has_written() {
    assert_seeds_pass("tests/conformance/process/shared-file", 0..10);
}

#[test]
fn jump_to_the_instruction_after_a_frequent_system_call_works() {
    assert_eq!(observe_seed(&mut start_action("shared_check"), 0), "50");
}

/// Executes the project in `directory` with its own scenario.
fn assert_seeds_pass(directory: &'static str, seeds: std::ops::Range<u64>) {
    let text = std::fs::read_to_string(resolve_path(directory).join("scenario.toml")).unwrap();
    let scenario = Scenario::parse(&text).unwrap();
    let project = Project::new(directory, BuildTarget::Native);
    let mut executor = project.start_executor(&[]).unwrap();
    for seed in seeds {
        assert_eq!(
            execute_seed(&mut executor, &scenario, seed).outcome,
            Outcome::Pass,
            "seed {seed}"
        );
    }
}

#[test]
fn unknown_call_or_flag_is_unsupported_with_its_source_line() {
    for (action, expected) in [
        ("unknown_call", "`chroot`"),
        ("unknown_flag", "`eventfd2` with the flags 0x40"),
    ] {
        let message = describe_attempt(action, ExecutionLimits::default());
        assert_contains(&message, expected);
        assert_contains(&message, &find_line(action));
    }
}

#[test]
fn failure_for_lack_of_a_call_is_unsupported_and_other_failures_are_not() {
    let message = describe_attempt("required_call", ExecutionLimits::default());
    assert_contains(&message, "`memfd_create`");
    for action in ["optional_call", "earlier_call"] {
        assert_contains(&observe_seed(&mut start_action(action), 0), "program.rs");
    }
}

#[test]
fn one_execution_lists_all_refused_calls() {
    let message = describe_attempt("two_refusals", ExecutionLimits::default());
    assert_contains(&message, "`chroot` (in the start handler of ");
    assert_contains(&message, "nor the system call `eventfd2`");
}

#[test]
fn each_refused_call_has_its_own_node_and_event() {
    let message = describe_attempt("refusals_of_two_nodes", ExecutionLimits::default());
    assert_contains(
        &message,
        "`chroot` (in the start handler of backend (event 0,",
    );
    assert_contains(
        &message,
        "flags 0x40 (in the timer handler of client 0, event ",
    );
}

#[test]
fn each_thread_has_its_directory_in_proc() {
    assert_eq!(
        observe_seed(&mut start_action("thread_files"), 0),
        r#"own=R states=["S", "S", "R"] tasks=2"#
    );
}

#[test]
fn failure_for_lack_of_a_file_of_sys_is_unsupported_and_other_failures_are_not() {
    for suffix in ["trap", "named", "unnamed"] {
        let action = format!("missing_file_{suffix}");
        let message = describe_attempt(&action, ExecutionLimits::default());
        assert_contains(&message, "does not simulate the file /sys/kernel/mm/");
    }
    for suffix in [
        "in_crash_report",
        "of_dead_process",
        "before_defect",
        "before_lost_data",
        "before_recovery",
    ] {
        let kind = observe_seed(&mut start_action(&format!("missing_file_{suffix}")), 0);
        assert_contains(&kind, "proc_files.rs");
    }
}

#[test]
fn thread_that_spins_lets_the_others_run_repeatably() {
    for (action, seed_count) in [("spin_for_thread", 4), ("spin_in_long_loop", 1)] {
        let mut executor = start_action(action);
        for seed in 0..seed_count {
            let [first, second] = [(); 2].map(|()| observe_seed(&mut executor, seed));
            assert_contains(&first, "seconds=3 ");
            assert_eq!(first, second);
        }
    }
}

#[test]
fn pause_takes_time_and_lets_other_threads_run() {
    let mut executor = start_action("pause");
    for seed in 0..4 {
        assert_eq!(observe_seed(&mut executor, seed), "micros=10");
    }
}

#[test]
fn vsyscall_page_never_shows_the_real_clock() {
    let observation = observe_seed(&mut start_action("vsyscall"), 0);
    match std::fs::read_to_string("/proc/self/maps")
        .unwrap()
        .contains("[vsyscall]")
    {
        true => assert_eq!(observation, "{0}"),
        false => assert_contains(&observation, "died of signal 11"),
    }
}

#[test]
fn check_for_a_spin_is_invisible_to_a_computation() {
    assert_eq!(
        observe_seed(&mut start_action("collect_flags"), 0),
        "trap_flag=0"
    );
}

#[test]
fn hang_is_located_and_a_spin_that_counts_is_unsupported() {
    let limits = ExecutionLimits {
        handler_timeout_millis: 2_000,
        ..ExecutionLimits::default()
    };
    for action in ["hang", "hang_in_thread", "busy_loop"] {
        assert_contains(
            &describe_attempt(action, limits),
            &find_line(&format!("{action:?}")),
        );
    }
    assert_contains(
        &describe_attempt("count_while_spinning", limits),
        "makes no system call",
    );
}

#[test]
fn memory_limit_applies_to_guests() {
    let limits = ExecutionLimits {
        memory_limit_bytes: 128 << 20,
        ..ExecutionLimits::default()
    };
    for action in ["allocate", "private_peak", "shared_peak"] {
        assert_contains(&describe_attempt(action, limits), "memory");
    }
    let source = PlanSource::Seed(&create_minimal_scenario(), Seed(0));
    let attempt = start_action("small_peaks").execute(source, limits).unwrap();
    assert!(
        matches!(&attempt, Attempt::Completed(report) if matches!(report.result.outcome, Outcome::Fail(_))),
        "{attempt:?}"
    );
}

#[test]
fn memory_that_is_only_reserved_does_not_count() {
    let observation = observe_seed(&mut start_action("reserve"), 0);
    assert_eq!(observation, "reserved reserved ");
}

#[test]
fn debugger_stops_at_a_breakpoint_in_the_guest() {
    let directory = tempfile::tempdir().unwrap();
    let source = PlanSource::Seed(&create_minimal_scenario(), Seed(0));
    let command = start_action("machine")
        .prepare_debugging(source, 0, directory.path())
        .unwrap();
    let script = format!(
        "source {}/files/.syncsim-attach.gdb",
        directory.path().display()
    );
    let breakpoint = format!("break {}", find_line("\"machine\" =>"));
    let steps = [
        "run",
        &script,
        &breakpoint,
        "continue",
        "next",
        "backtrace",
        "kill",
    ];
    let output = Command::new("gdb")
        .args(["--batch", "--nx"])
        .args(steps.map(|step| ["-ex", step]).concat())
        .arg("--args")
        .args(&command)
        .output()
        .expect("this test needs gdb");
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_contains(&text, &format!("enter: {script}"));
    assert_contains(&text, "program::main () at program.rs");
}
