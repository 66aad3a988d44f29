//! The output directory that the first release wrote, with its saved build, works in this release.
//!
//! The build is the stripped reference engine with two injected bugs, for `x86_64-linux`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::Path;

use serde_json::{Value, json};
use syncsim_generator::scenario::Scenario;

use crate::workspace::{RUN, Workspace, assert_contains, parse_json_lines};

const BUILD: &str = "out/builds/87166aa263000389e6cc5cab205de0b4691c587d6685e8d27f5aeb2d7ab68c87";
const SEED_COUNT: usize = 8;

/// Returns a workspace with the released output directory in `out`, and its first trace.
fn create_released_workspace() -> Workspace {
    let workspace = Workspace::new();
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/released");
    for entry in walkdir::WalkDir::new(&fixtures) {
        let path = entry.unwrap().into_path();
        let relative_path = path.strip_prefix(&fixtures).unwrap().to_str().unwrap();
        let target = relative_path.replacen("output", "out", 1);
        if let Some(target) = target.strip_suffix(".zst") {
            let content = zstd::decode_all(File::open(&path).unwrap()).unwrap();
            workspace.write_file(target, content);
        } else if path.is_file() {
            workspace.write_file(&target, fs::read(&path).unwrap());
        }
    }
    workspace
}

fn list_outcomes(verdicts: &[Value]) -> Vec<[&Value; 4]> {
    (verdicts.iter())
        .map(|verdict| ["seed", "verdict", "oracle", "trace_hash"].map(|key| &verdict[key]))
        .collect()
}

#[test]
fn released_failures_replay_with_their_hashes() {
    let workspace = create_released_workspace();
    for seed in 0..SEED_COUNT {
        let path = format!("out/failures/{seed}.json");
        let failure = workspace.read_json(&path);
        let replay = workspace.run_json_command(&format!("replay {path}"), 1);
        assert_eq!(replay["is_saved_build"], true);
        assert_eq!(
            replay["trace_hash"],
            failure["shrunk_failure"]["trace_hash"]
        );
    }
    workspace.run_command("replay out", 1);
}

#[test]
fn released_build_traces_the_same_events() {
    let workspace = create_released_workspace();
    let output = workspace.run_command("trace out/failures/0.json --json", 0);
    let expected = parse_json_lines(&workspace.read_text("trace.jsonl"));
    let actual = parse_json_lines(&output.stdout);
    assert_eq!(actual.len(), expected.len());
    for (actual, expected) in actual.iter().zip(&expected) {
        for (key, value) in expected.as_object().unwrap() {
            assert_eq!(&actual[key], value, "{key} of {expected}");
        }
    }
}

#[test]
fn released_build_runs_a_new_campaign_with_the_same_verdicts() {
    let workspace = create_released_workspace();
    let summary = workspace.run_json_command(
        &format!(
            "run --engine {BUILD} --scenario out/scenario.toml --seed-count {SEED_COUNT} \
             --jobs 2 --output-directory new"
        ),
        1,
    );
    assert_eq!(
        list_outcomes(&workspace.read_verdicts("new")),
        list_outcomes(&workspace.read_verdicts("out"))
    );
    let failure_file = summary["failure_groups"][0]["failure_file"]
        .as_str()
        .unwrap();
    let failure = workspace.read_json(&format!("new/{failure_file}"));
    assert_eq!(failure["shrunk_failure"]["status"], "complete");
}

#[test]
fn released_build_runs_the_current_quick_preset() {
    let workspace = create_released_workspace();
    workspace.run_command(
        &format!(
            "run --engine {BUILD} --scenario quick --seed-count 8 --max-shrink-count 1 --jobs 2 \
             --output-directory new"
        ),
        1,
    );
    assert_eq!(workspace.read_verdicts("new").len(), 8);
    assert_eq!(workspace.read_text("new/harness_errors.jsonl"), "");
    let summary = workspace.read_json("new/summary.json");
    let untested = summary["untested"].as_array().unwrap();
    assert!(
        untested.iter().any(|entry| entry["name"] == "view"),
        "{untested:?}"
    );
}

#[test]
fn released_build_refuses_a_plan_with_a_later_step_kind() {
    let workspace = create_released_workspace();
    let mut failure = workspace.read_json("out/failures/0.json");
    let steps = failure["shrunk_failure"]["steps"].as_array_mut().unwrap();
    let action = json!({"read": {"client": 0, "message_count": 0}});
    steps.push(json!({"id": 999, "at": steps.last().unwrap()["at"], "action": action}));
    workspace.write_file("out/failures/new.json", failure.to_string());
    let output = workspace.run_command("replay out/failures/new.json", 2);
    assert_contains(
        &output.stderr,
        "`steps.action.read` is unknown; rebuild the engine",
    );
}

#[test]
fn released_build_executes_a_bulk_step_as_its_edits() {
    let workspace = create_released_workspace();
    let edit = json!({"client": 0, "notebook": 0, "kind": "create_note", "target": null, "selector": 0, "size_bytes": 1, "non_ascii": false});
    let bulk_edit = json!({"edit": edit, "count": 3, "duration": "0s"});
    let plans = [
        json!([{"id": 1, "at": "0s", "action": {"bulk_edit": bulk_edit}}]),
        json!([1, 2, 3].map(|id| json!({"id": id, "at": "0s", "action": {"edit": edit}}))),
    ];
    let traces = plans.map(|steps| {
        let mut failure = workspace.read_json("out/failures/0.json");
        failure["shrunk_failure"]["clients"] = json!([{"id": 0, "notebooks": [0]}]);
        failure["shrunk_failure"]["steps"] = steps;
        workspace.write_file("out/failures/new.json", failure.to_string());
        let replay = workspace.run_json_command("replay --edited out/failures/new.json", 0);
        assert_eq!(replay["is_saved_build"], true);
        replay["trace_hash"].as_str().unwrap().to_owned()
    });
    assert_eq!(traces[0], traces[1]);
}

#[test]
fn released_build_shrinks_to_a_failure_that_replays() {
    let workspace = create_released_workspace();
    workspace.run_command("shrink out/failures/0.json --output out/new.json", 0);
    let shrunk = &workspace.read_json("out/new.json")["shrunk_failure"];
    assert_eq!(shrunk["oracle"], "durability");
    assert!(shrunk["steps"].as_array().unwrap().len() < 10, "{shrunk}");
    let replay = workspace.run_json_command("replay out/new.json", 1);
    assert_eq!(replay["trace_hash"], shrunk["trace_hash"]);
}

#[test]
fn released_scenario_keeps_its_digest() {
    let workspace = create_released_workspace();
    let scenario = Scenario::parse(&workspace.read_text("out/scenario.toml")).unwrap();
    let digest =
        syncsim_runner::compute_scenario_digest(&scenario).map(|byte| format!("{byte:02x}"));
    assert_eq!(
        workspace.read_json("out/campaign.json")["scenario"],
        digest.concat()
    );
}

#[test]
fn released_directory_is_either_side_of_a_comparison() {
    let workspace = create_released_workspace();
    let list_statuses = |command: &str| {
        let comparison = workspace.run_json_command(command, 0);
        let problems = comparison["problems"].as_array().unwrap().iter();
        BTreeSet::from_iter(problems.map(|problem| problem["status"].as_str().unwrap().to_owned()))
    };
    assert_eq!(
        list_statuses("compare out out"),
        ["persisting".to_owned()].into()
    );
    workspace.run_command(
        &format!("{RUN} --seed-count 4 --output-directory correct"),
        0,
    );
    assert_eq!(
        list_statuses("compare out correct"),
        ["fixed".to_owned()].into()
    );
    workspace.run_command("compare correct out", 1);
}
