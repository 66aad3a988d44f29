//! A campaign with a handler that does not return ends with the hang located, shrunk and saved.

use crate::workspace::{Workspace, assert_contains};

pub const CHILD_DIRECTORY: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../tests/conformance/misbehaving"
);

#[test]
fn hang_is_a_located_harness_error_whose_shrunk_plan_replays() {
    let workspace = Workspace::new();
    let engine = format!(
        "--engine {} --engine-option misbehavior=spin --engine-option skipped_edit_count=2 \
         --scenario small.toml --handler-timeout 400ms",
        shlex::try_quote(CHILD_DIRECTORY).unwrap()
    );
    let command = format!("run {engine} --jobs 2 --seed-count 3 --output-directory out");
    let summary = workspace.run_json_command(&command, 3);
    assert_eq!(
        (&summary["harness_error_count"], &summary["fail_count"]),
        (&3.into(), &0.into())
    );
    for line in workspace.read_verdicts("out") {
        assert_eq!(line["reason"], "handler_timeout");
    }
    let group = &summary["harness_error_groups"][0];
    assert_eq!(group["location"], "misbehave in child.py", "{summary}");
    assert_eq!(group["step_count"], 3, "{summary}");
    assert_contains(group["message"].as_str().unwrap(), " at child.py:");
    assert_contains(&workspace.read_text("out/junit.xml"), " at child.py:");
    assert_eq!(
        workspace.get_path("out/hangs").read_dir().unwrap().count(),
        2
    );

    let command = group["replay_command"].as_str().unwrap();
    let replay = workspace.run_json_command(command.strip_prefix("syncsim ").unwrap(), 3);
    assert_eq!(replay["reason"], "handler_timeout");
    assert_eq!(replay["plan"], "shrunk");
    assert_contains(replay["message"].as_str().unwrap(), " at child.py:");

    // A timeout of a plan that has had a result is this machine's, and replaces no saved failure.
    let mut failure =
        workspace.read_json(&format!("out/{}", group["failure_file"].as_str().unwrap()));
    for pointer in ["", "/shrunk_failure"] {
        let record = failure.pointer_mut(pointer).unwrap();
        record["kind"] = "outbox_overflow".into();
        record["trace_hash"] = "1".repeat(32).into();
    }
    workspace.write_file("out/saved.json", failure.to_string());
    workspace.run_command("shrink out/saved.json --handler-timeout 400ms", 3);
    assert_eq!(workspace.read_json("out/saved.json"), failure);

    let stdout = workspace.run_command(&format!("check {engine}"), 3).stdout;
    assert_contains(&stdout, "handler_timeout");

    let command = "run --scenario small.toml --jobs 2 --seed-count 1 --output-directory out";
    workspace.run_command(&format!("{command} --overwrite"), 0);
    assert_eq!(
        workspace.get_path("out/hangs").read_dir().unwrap().count(),
        0
    );
}
