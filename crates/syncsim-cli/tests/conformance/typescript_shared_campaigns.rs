//! A campaign that shares code ends with the verdicts of separate contexts.

use serde_json::{Value, json};

use crate::workspace::Workspace;

const SMALL_SCENARIO: &str = "client_count = 2\nedit_count = 10\nduration = '1m'\nswarm = false\n";
const LARGE_SCENARIO: &str =
    "client_count = 2\nedit_count = 1000\nduration = '1m'\nswarm = false\n";
/// The host wraps `Object.defineProperty` only in a shared context, which changes its text.
const ENGINE: &str = r#"import template from "./template.ts";
const path = String(Object.defineProperty).includes("defineProperty") ? "separate" : "shared";
export default {
    ...template,
    options: { failing_paths: "" },
    startClient(node) {
        if (node.options.failing_paths.includes(path)) throw new Error("failing path");
        return template.startClient(node);
    },
};"#;
const TEMPLATE: &str = include_str!("../../../../hosts/javascript/template/src/engine.ts");

/// Runs the seeds 30 to 33, of which 32 is audited, and returns the summary.
fn run_campaign(scenario: &str, arguments: &str, expected_status: i32) -> Value {
    let workspace = Workspace::new();
    workspace.write_file("scenario.toml", scenario);
    workspace.write_file("engine/package.json", r#"{"type": "module"}"#);
    workspace.write_file("engine/src/template.ts", TEMPLATE);
    workspace.write_file("engine/src/engine.ts", ENGINE);
    let command = format!(
        "run --engine engine --scenario scenario.toml --first-seed 30 --seed-count 4 --jobs 2 \
         --max-shrink-count 0 {arguments}"
    );
    workspace.run_json_command(&command, expected_status)
}

#[test]
fn only_large_plans_share_code_and_a_sample_of_their_passes_is_audited() {
    for (scenario, mode, pass_count, audited_count) in [
        (SMALL_SCENARIO, "by_plan", 0, 0),
        (LARGE_SCENARIO, "never", 0, 0),
        (LARGE_SCENARIO, "by_plan", 3, 1),
        (SMALL_SCENARIO, "always --execution-count 1", 3, 1),
    ] {
        let summary = run_campaign(scenario, &format!("--code-sharing {mode}"), 0);
        let expected = json!({"pass_count": pass_count, "audited_count": audited_count, "mismatch_seed": null});
        assert_eq!(summary["shared_code"], expected, "{mode}");
    }
}

#[test]
fn each_failure_has_a_result_from_separate_contexts() {
    let arguments = "--code-sharing always --engine-option failing_paths=shared,separate";
    let summary = run_campaign(SMALL_SCENARIO, arguments, 1);
    assert_eq!(summary["fail_count"], 4, "{summary}");
    assert_eq!(summary["shared_code"]["audited_count"], 4, "{summary}");
}

#[test]
fn failed_audit_repeats_the_passes_that_shared_code() {
    let arguments = "--code-sharing always --engine-option failing_paths=separate";
    let summary = run_campaign(SMALL_SCENARIO, arguments, 1);
    assert_eq!(summary["fail_count"], 4, "{summary}");
    assert_eq!(summary["shared_code"]["mismatch_seed"], "32", "{summary}");
}

#[test]
fn failure_that_needs_shared_code_is_no_verdict() {
    let arguments = "--code-sharing always --engine-option failing_paths=shared";
    let summary = run_campaign(SMALL_SCENARIO, arguments, 0);
    assert_eq!(summary["pass_count"], 4, "{summary}");
    assert_eq!(summary["verified_count"], 4, "{summary}");
    assert!(
        summary["shared_code"]["mismatch_seed"].is_string(),
        "{summary}"
    );
}
