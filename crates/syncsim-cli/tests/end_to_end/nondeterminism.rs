//! Nondeterminism is a harness error with a location, in `run`, in the report and in `replay`.

use crate::workspace::{RUN, Workspace, assert_contains};

#[test]
fn mismatch_is_located_and_never_passes() {
    let workspace = Workspace::new();
    let command = format!(
        "{RUN} --seed-count 4 --engine-option leak=entropy --containment off --output-directory out"
    );
    let summary = workspace.run_json_command(&command, 3);
    assert_eq!(summary["harness_error_count"], 4);
    assert!(
        workspace
            .read_verdicts("out")
            .iter()
            .all(|line| line["reason"] == "nondeterminism")
    );
    let group = &summary["harness_error_groups"][0];
    assert_contains(
        group["message"].as_str().unwrap(),
        "They diverged between virtual times",
    );
    assert!(group["divergence"]["event_index"].is_u64(), "{group}");
    assert_contains(
        &workspace.read_text("out/report.html"),
        "First difference: event ",
    );
    assert_eq!(
        workspace
            .read_text("out/harness_errors.jsonl")
            .lines()
            .count(),
        4
    );

    let replay_command = group["replay_command"]
        .as_str()
        .unwrap()
        .strip_prefix("syncsim ")
        .unwrap();
    let stdout = workspace.run_command(replay_command, 3).stdout;
    assert_contains(&stdout, "First difference: event ");
    assert_contains(&stdout, " handler of client ");
}

#[cfg(target_os = "linux")]
#[test]
fn containment_trap_names_its_source_line() {
    let workspace = Workspace::new();
    let stdout = workspace
        .run_command(
            &format!("{RUN} --seed-count 3 --engine-option leak=thread --output-directory out"),
            3,
        )
        .stdout;
    assert_contains(&stdout, "leak.rs:");
    assert_contains(
        &workspace.read_text("out/junit.xml"),
        "type=\"unsupported\"",
    );
    assert_contains(
        &workspace
            .run_command("check --scenario small.toml --engine-option leak=thread", 3)
            .stdout,
        "leak.rs:",
    );
}
