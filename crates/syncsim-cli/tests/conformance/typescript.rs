//! The TypeScript SDK, its project template and the example of its manual.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;
use std::process::Command;

use syncsim_core::id::Seed;
use syncsim_core::result::{HarnessErrorReason, Oracle, Outcome};
use syncsim_core::trace::TraceEvent;
use syncsim_executor::{Build, Executor, ExecutorError, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_project::{BuildTarget, build_project};
use syncsim_runner::ExecutionLimits;

use crate::project::{
    Project, assert_contains, create_minimal_scenario, execute_seed, find_failure, read_scenario,
    resolve_path, start_executor,
};
use crate::typescript_node_version::create_fixed_node_script;

pub static SDK_TEST: Project = Project::new("hosts/javascript/test", BuildTarget::Native);

pub fn execute_misuse(misuse: &str) -> Outcome {
    let mut executor = SDK_TEST.start_executor(&[("misuse", misuse)]).unwrap();
    execute_seed(&mut executor, &create_minimal_scenario(), 0).outcome
}

/// Returns the `file:line` of the first line with `text` in a `file` of the SDK's test engine.
fn find_line(file: &str, text: &str) -> String {
    let source = fs::read_to_string(resolve_path("hosts/javascript/test").join(file)).unwrap();
    let index = source.lines().position(|line| line.contains(text));
    format!("{file}:{}", index.unwrap() + 1)
}

/// Returns the source location of the entry `misuse` in misuses.ts.
fn find_location(misuse: &str) -> String {
    find_line("src/misuses.ts", &format!("  {misuse}:"))
}

/// Returns the messages that the engine logs in the first seed of the minimal scenario.
pub fn read_log(executor: &mut Executor) -> Vec<String> {
    read_scenario_log(executor, &create_minimal_scenario())
}

pub fn read_scenario_log(executor: &mut Executor, scenario: &Scenario) -> Vec<String> {
    let mut messages = Vec::new();
    let source = PlanSource::Seed(scenario, Seed(0));
    let attempt = executor.trace(source, ExecutionLimits::default(), &mut |record| {
        if let TraceEvent::Log { message } = record.event {
            messages.push(message.to_string());
        }
        ControlFlow::Continue(())
    });
    attempt.unwrap();
    messages
}

pub fn create_project(directory: &Path) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_syncsim"));
    let output = command
        .args(["init", "--language=typescript"])
        .arg(directory)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// Type-checks the project with the SDK's own compiler and Node types, then builds it.
fn check_and_build(directory: &Path) -> Build {
    let packages = resolve_path("hosts/javascript/node_modules");
    std::os::unix::fs::symlink(&packages, directory.join("node_modules")).unwrap();
    let output = Command::new(packages.join(".bin/tsc"))
        .current_dir(directory)
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stdout)
    );
    build_project(directory, BuildTarget::Native, &Default::default()).unwrap()
}

/// The engine passes the template's scenario, and loses an edit with `defect_option`.
fn assert_durability_depends_on(build: &Build, defect_option: (&str, &str)) {
    let scenario = read_scenario("hosts/javascript/template/scenario.toml");
    let mut defective = start_executor(build, &[defect_option]).unwrap();
    let (seed, violation) = find_failure(&mut defective, &scenario, 30);
    assert_eq!(
        violation.oracle,
        Oracle::Durability,
        "{}",
        violation.message
    );
    assert!(violation.witness.edit.is_some());
    let mut correct = start_executor(build, &[]).unwrap();
    assert!(!correct.get_description().checks_convergence_only);
    for seed in seed.0..seed.0 + 3 {
        let result = execute_seed(&mut correct, &scenario, seed);
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
        assert!(result.coverage.checked_edit_count > 0);
    }
}

#[test]
fn every_test_of_the_simulated_globals_passes_with_a_repeatable_hash() {
    let mut executor = SDK_TEST.start_executor(&[]).unwrap();
    assert!(executor.get_description().checks_convergence_only);
    let scenario = create_minimal_scenario();
    let result = execute_seed(&mut executor, &scenario, 0);
    assert_eq!(result.outcome, Outcome::Pass);
    let counts = &result.coverage.sometimes_counts;
    assert!(
        counts.len() >= 20 && counts.values().all(|&count| count == 1),
        "{counts:?}"
    );
    assert_eq!(execute_seed(&mut executor, &scenario, 0), result);
}

#[test]
fn logged_error_has_source_lines_only() {
    let log = read_log(&mut SDK_TEST.start_executor(&[]).unwrap()).concat();
    assert_contains(&log, "logged Error: created by the engine\n");
    assert_contains(&log, "(src/platform.ts:");
    assert!(!log.contains("js:"), "{log}");
}

#[test]
fn unsupported_api_is_a_harness_error_with_its_source_line() {
    for (misuse, expected) in [
        ("link", "`symlinkSync` of node:fs"),
        ("caught_link", "without links"),
        ("busy_wait", "a loop that waits for a clock"),
        ("socket", "the option `path` of a socket"),
        ("key_pair", "`generateKeyPairSync` of node:crypto"),
        ("ecdsa", "randomized algorithm ECDSA"),
        ("cache_storage", "`caches` cannot be simulated"),
        ("cache_storage_of_window", "`caches` cannot be simulated"),
        ("web_transport", "`WebTransport`"),
        ("peer_connection_of_self", "`RTCPeerConnection`"),
        ("memory_usage", "`process.memoryUsage`"),
        ("service_worker", "`navigator.serviceWorker`"),
        ("caught_global", "`caches` cannot be simulated"),
        ("caught_global_without_failure", "`screen`"),
        (
            "caught_window_member",
            "`RTCPeerConnection` cannot be simulated",
        ),
        (
            "caught_member",
            "`navigator.serviceWorker` cannot be simulated",
        ),
        ("caught_member_without_failure", "`navigator.serviceWorker`"),
        ("caught_member_of_document", "`document.createElement`"),
        ("caught_rare_global", "`IntersectionObserver`"),
        ("caught_global_of_window", "`getComputedStyle`"),
        ("caught_rare_member", "`navigator.clipboard`"),
        ("caught_alias", "`navigator.serviceWorker`"),
        ("synchronous_request", "a synchronous `XMLHttpRequest`"),
        ("integrity", "the option `integrity`"),
    ] {
        let Outcome::HarnessError(error) = execute_misuse(misuse) else {
            panic!("{misuse} was not a harness error");
        };
        assert_eq!(error.reason, HarnessErrorReason::Unsupported);
        assert_contains(&error.message, expected);
        assert_contains(&error.message, &find_location(misuse));
    }
}

#[test]
fn import_of_a_missing_module_fails_only_when_it_is_reached() {
    let Outcome::HarnessError(error) = execute_misuse("missing_module") else {
        panic!("the import was not a harness error");
    };
    assert_contains(&error.message, "`require(bun:sqlite)` cannot be simulated");
}

#[test]
fn missing_api_changes_no_verdict_if_it_is_detected_harmless_or_absent_from_the_platform() {
    assert_eq!(execute_misuse("harmless_caught_member"), Outcome::Pass);
    assert_eq!(execute_misuse("harmless_member_of_node"), Outcome::Pass);
    for option in [
        ("misuse", "detected_global"),
        ("misuse", "detected_member"),
        ("misuse", "detected_by_operator"),
        ("misuse", "detected_on_a_later_line"),
        ("backend_misuse", "caught_global"),
    ] {
        let mut executor = SDK_TEST.start_executor(&[option]).unwrap();
        let (_, violation) = find_failure(&mut executor, &create_minimal_scenario(), 1);
        assert_contains(&violation.kind, "SyntaxError");
    }
}

#[test]
fn handler_may_have_more_effects_than_fit_in_one_line() {
    assert_pass_within_one_gibibyte("large_effects");
}

#[test]
fn untouched_wasm_memory_does_not_count() {
    assert_pass_within_one_gibibyte("reserved_memory");
}

fn assert_pass_within_one_gibibyte(misuse: &str) {
    let mut executor = SDK_TEST.start_executor(&[("misuse", misuse)]).unwrap();
    let limits = ExecutionLimits {
        memory_limit_bytes: 1 << 30,
        ..ExecutionLimits::default()
    };
    let source = PlanSource::Seed(&create_minimal_scenario(), Seed(0));
    let attempt = executor.execute(source, limits).unwrap();
    let syncsim_runner::Attempt::Completed(report) = attempt else {
        panic!("expected a result: {attempt:?}");
    };
    assert_eq!(report.result.outcome, Outcome::Pass);
}

#[test]
fn uncaught_error_is_an_engine_error_whose_kind_is_its_source_line() {
    for (misuse, error_name) in [
        ("exception_in_timer", "SyntaxError"),
        ("misspelled_member", "TypeError"),
        ("exit", "Error"),
    ] {
        let Outcome::Fail(violation) = execute_misuse(misuse) else {
            panic!("{misuse} did not fail");
        };
        assert_eq!(violation.oracle, Oracle::EngineError);
        assert_error_kind(&violation, error_name, misuse);
    }
}

/// Asserts that the kind has `error_name`, the function of the first frame and the line of `misuse`.
fn assert_error_kind(violation: &syncsim_core::result::Violation, error_name: &str, misuse: &str) {
    let location = find_location(misuse);
    let function = (violation.details[0].strip_prefix("at "))
        .and_then(|frame| frame.strip_suffix(&format!(" ({location})")))
        .unwrap();
    assert_eq!(
        violation.kind,
        format!("{error_name} at {function} in {location}")
    );
}

#[test]
fn unhandled_rejection_is_logged_on_a_client_and_fails_the_backend() {
    for misuse in ["unhandled_rejection", "lone_surrogate"] {
        let mut executor = SDK_TEST.start_executor(&[("misuse", misuse)]).unwrap();
        let log = read_log(&mut executor).join("\n");
        assert_contains(&log, "Uncaught (in promise) RangeError");
        assert_contains(&log, &find_location(misuse));
        assert_eq!(execute_misuse(misuse), Outcome::Pass);

        let mut executor = SDK_TEST
            .start_executor(&[("backend_misuse", misuse)])
            .unwrap();
        let (_, violation) = find_failure(&mut executor, &create_minimal_scenario(), 1);
        assert_eq!(violation.oracle, Oracle::EngineError);
        assert_error_kind(&violation, "RangeError", misuse);
    }
}

#[test]
fn read_that_never_completes_is_unsupported_with_its_source_line() {
    for misuse in ["remote_read", "blocked_read"] {
        let Outcome::HarnessError(error) = execute_misuse(misuse) else {
            panic!("{misuse} was not a harness error");
        };
        assert_eq!(error.reason, HarnessErrorReason::Unsupported);
        assert_contains(&error.message, "but not for the network");
        assert_contains(
            &error.message,
            &find_line("src/engine.ts", "async readState()"),
        );
    }
}

#[test]
fn state_that_could_hide_a_divergence_is_never_a_pass() {
    for (misuse, expected) in [
        ("map_in_state", "it has a Map at the key"),
        ("iterator_in_state", "it has a Set Iterator at the key"),
        ("constant_state", "VacuousExecution"),
    ] {
        assert_contains(&format!("{:?}", execute_misuse(misuse)), expected);
    }
}

#[test]
fn template_passes_and_its_build_is_reproducible() {
    let parents = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let directories = parents.each_ref().map(|parent| parent.path().join("notes"));
    directories
        .iter()
        .for_each(|directory| create_project(directory));
    let build = check_and_build(&directories[0]);
    // The second copy was saved by an editor that writes a byte order mark and CRLF.
    let manifest_path = directories[1].join("package.json");
    let manifest = fs::read_to_string(&manifest_path).unwrap();
    fs::write(
        manifest_path,
        format!("\u{feff}{}", manifest.replace('\n', "\r\n")),
    )
    .unwrap();
    let other_build =
        build_project(&directories[1], BuildTarget::Native, &Default::default()).unwrap();
    assert_eq!(build.get_digest(), other_build.get_digest());
    assert_durability_depends_on(&build, ("bug", "ack_before_sync"));
}

#[test]
fn example_of_the_manual_passes() {
    let manual = fs::read_to_string(resolve_path("docs/hosts/typescript.md")).unwrap();
    let examples: Vec<_> = manual.split("```ts\n").skip(1).collect();
    assert_eq!(examples.len(), 1, "this test covers one example");
    let directory = tempfile::tempdir().unwrap();
    create_project(directory.path());
    let (source, _) = examples[0].split_once("```").unwrap();
    fs::write(directory.path().join("src/engine.ts"), source).unwrap();
    assert_durability_depends_on(&check_and_build(directory.path()), ("sync", "off"));
}

#[test]
fn other_node_version_is_an_incompatible_host() {
    // This `node` tells the build that it is version 99, and otherwise runs the real one.
    let script = &create_fixed_node_script("v99.0.0");
    let directory = tempfile::tempdir().unwrap();
    create_project(directory.path());
    let mut install = Command::new("sh");
    install.args(["-c", "printf %s \"$0\" > node && chmod +x node", script]);
    assert!(install.current_dir(&directory).status().unwrap().success());
    let path = format!(
        "{}:{}",
        directory.path().display(),
        std::env::var("PATH").unwrap()
    );
    let mut command = Command::new(env!("CARGO_BIN_EXE_syncsim"));
    command
        .args(["check", "--engine=."])
        .current_dir(&directory);
    let output = command.env("PATH", path).output().unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stderr), "needs Node 99");
    assert_eq!(output.status.code(), Some(3));
}

#[test]
fn invalid_project_is_invalid_input() {
    let directory = tempfile::tempdir().unwrap();
    create_project(directory.path());
    let minified = format!(
        "{}throw new Error('late');export default {{}};",
        "void 0;".repeat(100)
    );
    for (source, expected) in [
        (
            "import fs from 'node:fs';\nimport path from 'node:path';\n\
             const file = path.join(import.meta.dirname, '..', 'tsconfig.json');\n\
             throw new Error(`collected: ${fs.existsSync(file)}`);\nexport default {};",
            "collected: true",
        ),
        (minified.as_str(), "src/engine.ts:1:707: late"),
        ("import 'absent-package';", "failed"),
        ("export default {};", "export default defineEngine"),
        (
            "throw new Error('early');\nexport default {};",
            "src/engine.ts:1: early",
        ),
    ] {
        fs::write(directory.path().join("src/engine.ts"), source).unwrap();
        let build = build_project(directory.path(), BuildTarget::Native, &Default::default());
        let Err(ExecutorError::InvalidInput(message)) =
            build.and_then(|build| start_executor(&build, &[]))
        else {
            panic!("{source} was not refused as invalid input");
        };
        assert_contains(&message, expected);
    }
}

#[test]
fn hang_is_located_at_its_source_line() {
    let limits = ExecutionLimits {
        handler_timeout_millis: 3_000,
        ..ExecutionLimits::default()
    };
    for (misuse, function) in [
        ("busy_loop", "spin"),
        ("endless_microtasks", "awaitForever"),
    ] {
        let mut executor = SDK_TEST.start_executor(&[("misuse", misuse)]).unwrap();
        let source = PlanSource::Seed(&create_minimal_scenario(), Seed(0));
        let attempt = executor.execute(source, limits).unwrap();
        let location = attempt.get_hang().map(|hang| hang.get_location());
        assert_eq!(
            location,
            Some(format!("{function} in src/misuses.ts")),
            "{attempt:?}"
        );
    }
}
