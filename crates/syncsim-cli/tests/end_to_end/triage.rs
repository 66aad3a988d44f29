//! The gate on a farm's workers: a detached submission, lost processes, discards and later gates.

use std::collections::BTreeSet;

use rustix::process::Signal;
use serde_json::Value;

use crate::farm::FarmGuard;
use crate::problems::{KNOWN_BUG, commit_masked_failures, create_known_failures, list_problems};
use crate::workers::{start_store, start_worker};
use crate::workspace::{Workspace, assert_contains, send_signal, wait_until};

const GATE_OPTIONS: &str = "--known-failures known --baseline first";

/// It has the bug of the baseline, and a regression with the same symptom.
fn format_spec(seed_count: u64) -> String {
    format!(
        "--scenario quick --first-seed 1000 --seed-count {seed_count} --execution-count 1 \
         --engine-option bug={KNOWN_BUG},long_insertion_dropped"
    )
}

fn submit_campaign(workspace: &Workspace, options: &str) -> String {
    let output = workspace.run_command(&format!("campaign submit --farm farm {options}"), 0);
    format!("{} --farm farm", output.stdout.trim())
}

/// Returns everything of an output directory that must not depend on the machines or on faults.
fn read_triage(workspace: &Workspace, directory: &str) -> Vec<(String, Value)> {
    let mut summary = workspace.read_json(&format!("{directory}/summary.json"));
    for problem in summary["problems"].as_array_mut().unwrap() {
        problem["replay_command"].take();
    }
    let mut entries = Vec::from_iter(
        ["problems", "known_failures", "shrunk_count"]
            .map(|name| (name.to_owned(), summary[name].take())),
    );
    entries.push((
        "verdicts".to_owned(),
        workspace.read_verdicts(directory).into(),
    ));
    for subdirectory in ["failures", "masked_failures"] {
        let path = format!("{directory}/{subdirectory}");
        if workspace.get_path(&path).exists() {
            for name in workspace.list_directory(&path) {
                let file = workspace.read_json(&format!("{path}/{name}"));
                entries.push((format!("{subdirectory}/{name}"), file));
            }
        }
    }
    entries
}

#[track_caller]
fn assert_equal_triage(workspace: &Workspace, directory: &str, expected_directory: &str) {
    let [actual, expected] = [directory, expected_directory].map(|it| read_triage(workspace, it));
    for (actual, expected) in std::iter::zip(&actual, &expected) {
        assert_eq!(actual, expected);
    }
    assert_eq!(actual.len(), expected.len());
}

fn count_conclusions(gate: &Value) -> u64 {
    ["known", "explained", "review", "new", "regression", "error"]
        .map(|class| gate[format!("{class}_count")].as_u64().unwrap_or(0))
        .iter()
        .sum()
}

/// Waits until the first gate of `campaign` has over `count` conclusions, and asserts that it has not ended.
#[track_caller]
fn wait_for_conclusions(workspace: &Workspace, campaign: &str, count: u64) -> u64 {
    wait_until(|| {
        let status = workspace.query_json(&format!("campaign status {campaign}"));
        let gate = &status["gates"][0];
        assert_ne!(gate["state"], "complete", "the gate ended before the fault");
        Some(count_conclusions(gate)).filter(|&current_count| current_count > count)
    })
}

fn list_statuses(summary: &Value) -> BTreeSet<&str> {
    let problems = list_problems(summary).iter();
    problems.map(|it| it["status"].as_str().unwrap()).collect()
}

#[test]
fn lost_client_leader_and_worker_change_no_plan_status_or_problem() {
    let workspace = Workspace::new();
    create_known_failures(&workspace);
    let run = format!("run {} {GATE_OPTIONS}", format_spec(300));
    let single_worker = "--jobs 1 --worker-count 1 --output-directory undisturbed";
    let expected = workspace.run_json_command(&format!("{run} {single_worker}"), 1);
    assert!(list_statuses(&expected).is_superset(&["known", "regression"].into()));

    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm --store-count 3", 0);
    workspace.run_command("farm up farm --no-workers", 0);
    let [lost_worker, _second, _third] = ["a", "b", "c"].map(|name| start_worker(&workspace, name));
    let run = format!("{run} --farm farm --output-directory out");
    let mut client = workspace.start_command(&run);
    let campaign = wait_until(|| {
        let campaigns = workspace.query_json("campaign list --farm farm");
        Some(format!(
            "{} --farm farm",
            campaigns[0]["campaign_id"].as_str()?
        ))
    });
    let leader = wait_until(|| workspace.query_json("farm status farm")["leader"].as_u64());
    let count = wait_for_conclusions(&workspace, &campaign, 0);
    send_signal(client.get_process_id(), Signal::KILL);
    drop(lost_worker);
    let leader_id = workspace.read_process_id("farm", &format!("store-{leader}"));
    send_signal(leader_id, Signal::KILL);
    client.wait_for_exit(None);

    // The triage continues without any client.
    wait_until(|| {
        let status = workspace.query_json(&format!("campaign status {campaign}"));
        (count_conclusions(&status["gates"][0]) > count).then_some(())
    });
    let stderr = workspace.run_command(&run, 1).stderr;
    assert_contains(&stderr, "saved conclusion");
    assert!(
        !stderr.contains("the gate runs on this machine"),
        "{stderr}"
    );
    assert_equal_triage(&workspace, "out", "undisturbed");
}

#[test]
fn detached_campaign_has_the_exit_status_and_results_of_its_gate() {
    let workspace = Workspace::new();
    create_known_failures(&workspace);
    commit_masked_failures(&workspace);
    let spec = format_spec(100);
    let local_run = format!("run {spec} --jobs 2 --output-directory local");
    // The second command has no farm any more, and judges the saved failures itself.
    workspace.run_command(&local_run, 1);
    workspace.run_command(&format!("{local_run} {GATE_OPTIONS}"), 1);

    let _guard = start_store(&workspace);
    let regressed = submit_campaign(&workspace, &format!("{spec} {GATE_OPTIONS}"));
    let known_spec = format!("--scenario quick --seed-count 100 --engine-option bug={KNOWN_BUG}");
    let accepted = submit_campaign(&workspace, &format!("{known_spec} {GATE_OPTIONS}"));
    std::fs::remove_dir_all(workspace.get_path("known")).unwrap();
    std::fs::remove_dir_all(workspace.get_path("first")).unwrap();
    let status = workspace.run_json_command(&format!("campaign status {accepted}"), 4);
    assert_eq!(status["gates"][0]["state"], "running");
    let export = format!("campaign export {accepted} --output-directory accepted");
    let summary = workspace.run_json_command(&export, 4);
    assert!(summary["known_failures"]["pending_file_count"].as_u64() > Some(0));

    let worker = start_worker(&workspace, "a");
    let output = workspace.run_command(
        &format!("campaign export {regressed} --wait --output-directory out"),
        1,
    );
    assert_contains(&output.stdout, "Regression 1");
    assert_equal_triage(&workspace, "out", "local");
    let status = workspace.run_json_command(&format!("campaign wait {accepted}"), 0);
    assert_eq!(status["gates"][0]["known_count"], status["fail_count"]);
    workspace.run_command(&format!("campaign wait {regressed}"), 1);

    drop(worker);
    let summary = workspace.run_json_command(&export, 0);
    assert_eq!(list_statuses(&summary), ["known"].into());
    assert!(!workspace.get_path("accepted/gate_progress.jsonl").exists());
}

#[test]
fn later_gate_repeats_no_execution_and_leaves_the_submitted_one() {
    let workspace = Workspace::new();
    create_known_failures(&workspace);
    commit_masked_failures(&workspace);
    std::fs::create_dir(workspace.get_path("empty")).unwrap();
    let _guard = start_store(&workspace);
    let _worker = start_worker(&workspace, "a");
    let spec = format!("--scenario quick --seed-count 100 --engine-option bug={KNOWN_BUG}");
    let campaign = submit_campaign(
        &workspace,
        &format!("{spec} --known-failures empty --baseline first"),
    );
    let output = workspace.run_command(&format!("campaign wait {campaign}"), 5);
    assert_contains(&output.stdout, "to review");
    let before = workspace.run_json_command(&format!("campaign status {campaign}"), 5);

    let export = format!("campaign export {campaign} --output-directory out");
    workspace.run_command(&format!("{export} {GATE_OPTIONS}"), 0);
    let after = workspace.run_json_command(&format!("campaign status {campaign}"), 5);
    assert_eq!(after["gates"][1]["known_count"], after["fail_count"]);
    assert_eq!(after["gates"][0], before["gates"][0]);
    assert_eq!(after["result_count"], before["result_count"]);
    workspace.run_command(&export, 5);
}

#[test]
fn discard_repeats_the_triage_on_other_machines() {
    let workspace = Workspace::new();
    create_known_failures(&workspace);
    let _guard = start_store(&workspace);
    let run = format!("run {} --farm farm", format_spec(60));
    let run = format!("{run} --output-directory out");
    // Only the suspect judges, so the discard revises no verdict.
    let other_worker = start_worker(&workspace, "other");
    let summary = workspace.run_json_command(&run, 1);
    drop(other_worker);
    let campaign = format!("{} --farm farm", summary["campaign_id"].as_str().unwrap());
    let suspect = start_worker(&workspace, "suspect");
    workspace.run_command("run --farm farm --scenario small.toml --seed-count 1", 0);
    let export = format!("campaign export {campaign} {GATE_OPTIONS} --output-directory expected");
    workspace.run_command(&export, 1);
    workspace.run_command(&format!("{run} {GATE_OPTIONS}"), 1);
    let read_gate =
        || workspace.query_json(&format!("campaign status {campaign}"))["gates"][0].take();
    assert_eq!(count_conclusions(&read_gate()), summary["fail_count"]);

    drop(suspect);
    workspace.run_command("farm discard-results farm --machine suspect", 0);
    let gate = wait_until(|| Some(read_gate()).filter(|gate| count_conclusions(gate) == 0));
    assert_eq!(gate["state"], "running");
    let _other_worker = start_worker(&workspace, "other");
    wait_until(|| (read_gate()["state"] == "complete").then_some(()));
    let summary = workspace.run_json_command(&format!("{run} {GATE_OPTIONS}"), 1);
    assert!(summary["revision"].as_u64() > Some(0));
    assert_equal_triage(&workspace, "out", "expected");
}

#[test]
fn idempotency_key_returns_a_campaign_only_for_the_same_gate() {
    let workspace = Workspace::new();
    workspace.create_failure_file();
    let _guard = start_store(&workspace);
    let spec = "--scenario small.toml --seed-count 2 --idempotency-key night";
    let options = format!("{spec} --known-failures out");
    let campaign = submit_campaign(&workspace, &options);
    assert_eq!(submit_campaign(&workspace, &options), campaign);
    for other_options in [spec, &format!("{options} --baseline out")] {
        let output =
            workspace.run_command(&format!("campaign submit --farm farm {other_options}"), 2);
        assert_contains(&output.stderr, "submitted with another gate");
    }
}

#[test]
fn failures_that_are_written_during_the_campaign_equal_those_of_a_later_export() {
    let workspace = Workspace::new();
    let _guard = start_store(&workspace);
    let suspect = start_worker(&workspace, "suspect");
    let spec = "--scenario small.toml --seed-count 400 --engine-option bug=duplicate_applied";
    let campaign = submit_campaign(&workspace, spec);
    wait_until(|| {
        let status = workspace.query_json(&format!("campaign status {campaign}"));
        (status["shrunk_count"].as_u64() > Some(100)).then_some(())
    });
    send_signal(suspect.get_process_id(), Signal::KILL);
    workspace.run_command(&format!("campaign status {campaign}"), 4);

    // Without a worker the campaign cannot end, so these files precede the final export.
    let export = format!("campaign export {campaign} --output-directory");
    let mut command = workspace.start_command(&format!("{export} out --wait"));
    wait_until(|| {
        let names = std::fs::read_dir(workspace.get_path("out/failures"))
            .ok()?
            .flatten();
        let is_failure =
            |name: &std::fs::DirEntry| name.path().extension() == Some("json".as_ref());
        (names.filter(is_failure).count() > 100).then_some(())
    });
    workspace.run_command("farm discard-results farm --machine suspect", 0);
    let _worker = start_worker(&workspace, "other");
    command.wait_for_exit(Some(1));
    workspace.run_command(&format!("{export} expected"), 1);
    assert_equal_triage(&workspace, "out", "expected");
}

#[test]
fn export_never_replaces_the_inputs_of_a_submitted_gate() {
    let workspace = Workspace::new();
    workspace.write_file("known/.keep", "");
    let passing_run = "run --scenario quick --seed-count 2";
    workspace.run_command(passing_run, 0);
    workspace.run_command(&format!("{passing_run} --output-directory first"), 0);
    let _guard = start_store(&workspace);
    let spec = format_spec(2);
    for inputs in [
        "known --baseline syncsim-output/latest",
        "syncsim-output/latest",
    ] {
        let submit = format!("campaign submit --farm farm {spec} --known-failures {inputs}");
        assert_contains(
            &workspace.run_command(&submit, 2).stderr,
            "points that link",
        );
    }
    let campaign = submit_campaign(&workspace, &format!("{spec} {GATE_OPTIONS}"));
    let export = format!("campaign export {campaign} --output-directory first --overwrite");
    let output = workspace.run_command(&export, 2);
    assert_contains(&output.stderr, "has the campaign's baseline");
}
