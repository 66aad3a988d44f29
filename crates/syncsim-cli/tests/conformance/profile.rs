//! `syncsim profile` attributes planted work on the hosts whose engines are not linked.

use serde_json::{Value, json};

use crate::project::resolve_path;
use crate::workspace::{Workspace, assert_contains};

const SCENARIO: &str = "version = 1\nclient_count = 2\nedit_count = 6\nduration = '5m'";
const HOT_FUNCTION: &str = "
let checksum = 0;
function computeChecksum(termCount: number): void {
  for (let term = 0; term < termCount; term++) checksum = (Math.imul(checksum, 31) + term) | 0;
}
";

/// Returns a workspace with the TypeScript template, in which `planted_code` follows `anchor`.
fn create_planted_engine(anchor: &str, planted_code: &str) -> Workspace {
    let workspace = Workspace::new();
    workspace.run_command("init engine --language typescript", 0);
    let source = workspace.read_text("engine/src/engine.ts");
    assert_contains(&source, anchor);
    let source = source.replace(anchor, &format!("{anchor}\n{planted_code}")) + HOT_FUNCTION;
    workspace.write_file("engine/src/engine.ts", source);
    workspace.write_file("engine/package.json", r#"{ "type": "module" }"#);
    workspace
}

/// Profiles seed 0, and checks its trace hash against `replay`, and that each table covers the execution.
fn profile_engine(workspace: &Workspace, engine: &str) -> Value {
    workspace.write_file("profile.toml", SCENARIO);
    let arguments = format!("--engine {engine} --scenario profile.toml");
    let profile = workspace.run_json_command(&format!("profile {arguments} --seed-count 1"), 0);
    let replay = workspace.run_json_command(&format!("replay {arguments} --seed 0"), 0);
    let seed = &profile["seeds"][0];
    assert_eq!(seed["trace_hash"].as_str().unwrap(), replay["trace_hash"]);
    let get_number = |value: &Value, key: &str| value[key].as_f64().unwrap();
    let other_keys = ["setup_seconds", "simulator_seconds", "unsampled_seconds"];
    let other_seconds: f64 = other_keys.iter().map(|key| get_number(&profile, key)).sum();
    for table in ["nodes", "causes"] {
        let rows = profile[table].as_array().unwrap();
        let sum_column = |key| rows.iter().map(|row| get_number(row, key)).sum::<f64>();
        assert_eq!(sum_column("event_count"), get_number(seed, "event_count"));
        let total_seconds = sum_column("cpu_seconds") + other_seconds;
        assert!((total_seconds - get_number(&profile, "cpu_seconds")).abs() < 1e-6);
    }
    profile
}

fn quote_project(path: &str) -> String {
    let path = resolve_path(path);
    shlex::try_quote(path.to_str().unwrap()).unwrap().into()
}

#[test]
fn idle_timer_and_its_hot_function_are_attributed() {
    let planted_code = "setInterval(() => computeChecksum(2e6), 70_000);";
    let workspace = create_planted_engine("let isSyncing = false;", planted_code);
    let profile = profile_engine(&workspace, "engine");
    assert_eq!(profile["nodes"][0]["node"], "clients");
    assert_eq!(profile["causes"][0]["cause"], "idle_timer", "{profile}");
    let timer = profile["causes"][0]["timer"].as_str().unwrap();
    assert_contains(timer, "setInterval(70000)");
    let function = &profile["functions"][0];
    assert_eq!(function["function"], "computeChecksum", "{profile}");
    assert_contains(function["location"].as_str().unwrap(), "src/engine.ts:");
    assert_eq!(profile["function_notes"], json!([]));

    let command = "profile --engine engine --scenario profile.toml --seed-count 1";
    let text = workspace.run_command(command, 0).stdout;
    assert_contains(&text, "idle timer: setInterval(70000)");
    assert_contains(&text, "computeChecksum (src/engine.ts:");
}

#[test]
fn work_of_the_backend_belongs_to_the_edit_that_sent_the_request() {
    let planted_code = "computeChecksum(log.excludeKnown(edits).length * 3e7);";
    let workspace = create_planted_engine("so some edits may be known.", planted_code);
    let profile = profile_engine(&workspace, "engine");
    assert_eq!(profile["nodes"][0]["node"], "backend", "{profile}");
    assert_eq!(profile["causes"][0]["cause"], "edit", "{profile}");
}

#[test]
fn timer_moves_data_if_a_later_event_of_its_path_writes() {
    let planted_code = r#"
        const write = () => storage.put("checksum", "0");
        const compute = () => { computeChecksum(2e6); setTimeout(write, 5); };
        setInterval(compute, 70_000);"#;
    let workspace = create_planted_engine("let isSyncing = false;", planted_code);
    let profile = profile_engine(&workspace, "engine");
    assert_eq!(profile["causes"][0]["cause"], "data_timer", "{profile}");
    let timer = profile["causes"][0]["timer"].as_str().unwrap();
    assert_contains(timer, "setInterval(70000)");
}

fn assert_functions_are_unresolved(project_path: &str, expected_note: &str) {
    let profile = profile_engine(&Workspace::new(), &quote_project(project_path));
    assert_eq!(profile["functions"], json!([]));
    assert_contains(
        profile["function_notes"][0].as_str().unwrap(),
        expected_note,
    );
    let causes = profile["causes"].as_array().unwrap();
    assert!(causes.iter().any(|row| row["cause"] == "edit"));
    assert!(
        causes.iter().all(|row| row["cause"] != "unknown"),
        "{profile}"
    );
}

#[test]
fn stdio_engine_has_causes_and_no_functions() {
    assert_functions_are_unresolved("tests/conformance/python", "stdio protocol");
}

#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
#[test]
fn process_host_has_causes_and_no_functions() {
    assert_functions_are_unresolved("tests/conformance/process/python", "process host");
}

#[test]
fn seed_with_a_harness_error_is_reported_and_has_no_profile() {
    let engine = quote_project("tests/conformance/misbehaving");
    let command = format!(
        "profile --engine {engine} --engine-option misbehavior=unsupported --scenario small.toml --seed-count 1"
    );
    let profile = Workspace::new().run_json_command(&command, 3);
    assert_eq!(profile["errors"][0]["reason"], "unsupported");
    assert_eq!(profile["seeds"], json!([]));
}
