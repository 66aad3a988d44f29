//! `--known-failures` with `--baseline`, and what must not change its exit status.

use std::collections::BTreeSet;

use rustix::process::Signal;
use serde_json::Value;

use crate::problems::{KNOWN_BUG, create_known_failures, format_run, list_problems};
use crate::workspace::{Workspace, assert_contains, send_signal, wait_until};

/// It has the oracle and the kind of `KNOWN_BUG`.
const SIMILAR_BUG: &str = "long_insertion_dropped";
const GATE_OPTIONS: &str = "--known-failures known --baseline first";

fn list_statuses(summary: &Value) -> BTreeSet<&str> {
    (list_problems(summary).iter())
        .map(|problem| problem["status"].as_str().unwrap())
        .collect()
}

#[test]
fn new_bug_with_a_known_symptom_is_a_regression() {
    let workspace = Workspace::new();
    let first_summary = create_known_failures(&workspace);
    let run = format_run(&format!("{KNOWN_BUG},{SIMILAR_BUG}"), "both");
    let summary = workspace.run_json_command(&format!("{run} {GATE_OPTIONS}"), 1);
    assert_eq!(summary["problems"][0]["status"], "regression");
    assert_eq!(
        summary["problems"][0]["kind"],
        first_summary["problems"][0]["kind"]
    );
    assert_eq!(list_statuses(&summary), ["known", "regression"].into());
    for problem in list_problems(&summary) {
        assert_eq!(problem["is_known"], problem["status"] == "known");
        let path = problem["failure_file"].as_str().unwrap();
        let replay =
            format!("replay both/{path} --engine reference --engine-option bug={KNOWN_BUG}");
        workspace.run_command(&replay, i32::from(problem["is_known"] == true));
    }

    // With itself as the baseline, nothing is a regression, and without a file nothing is known.
    std::fs::create_dir(workspace.get_path("empty")).unwrap();
    let summary =
        workspace.run_json_command(&format!("{run} --known-failures empty --baseline both"), 1);
    assert_eq!(list_statuses(&summary), ["new"].into());
}

#[test]
fn new_bug_with_the_trigger_of_a_known_assertion_is_a_regression() {
    let workspace = Workspace::new();
    let run = "run --scenario quick --seed-count 20 --jobs 2 --engine-option bug=retry_after_close";
    workspace.run_command(&format!("{run} --output-directory first"), 1);
    let summary = workspace.run_json_command(
        &format!("{run},stale_connection_state --known-failures first --baseline first"),
        1,
    );
    assert_eq!(summary["problems"][0]["status"], "regression");
    assert_ne!(summary["problems"][0]["oracle"], "engine_error");
}

#[test]
fn known_bug_stays_known_after_a_change_of_the_protocol() {
    let workspace = Workspace::new();
    // Its plans select a message by position.
    let bug = "stale_connection_state";
    workspace.run_command(&format_run(bug, "first"), 1);
    let summary = workspace.run_json_command(
        &format!(
            "run --scenario quick --first-seed 1000 --seed-count 20 --jobs 2 --engine-option bug={bug} \
             --engine-option protocol_change=initial_heartbeat --known-failures first --baseline first"
        ),
        0,
    );
    assert_eq!(list_statuses(&summary), ["known"].into());
}

#[test]
fn presumed_failures_are_counted_and_have_files() {
    let workspace = Workspace::new();
    create_known_failures(&workspace);
    let run = format!("{} {GATE_OPTIONS}", format_run(KNOWN_BUG, "first"));
    let output = workspace.run_command(&run, 0);
    let known_failures = &workspace.read_json("first/summary.json")["known_failures"];
    let failures = known_failures["presumed_failures"].as_array().unwrap();
    let mut seed_count = 0;
    for (index, failure) in failures.iter().enumerate() {
        let path = failure["failure_file"].as_str().unwrap();
        assert_contains(&output.stdout, path);
        assert_contains(&workspace.read_text("first/report.html"), "Presumed known");
        let replay = workspace.run_json_command(&format!("replay first/{path}"), 1);
        assert_eq!(replay["oracle"], failure["oracle"]);
        seed_count += failure["seeds"].as_array().unwrap().len();
        let text = workspace.read_text(&format!("first/{path}"));
        workspace.write_file(&format!("known/presumed-{index}.json"), text);
    }
    assert!(seed_count > 0);
    assert_eq!(known_failures["presumed_seed_count"], seed_count);

    let summary = workspace.run_json_command(&run, 0);
    assert_eq!(summary["known_failures"]["presumed_seed_count"], 0);
}

#[test]
fn masked_assertion_of_an_old_bug_is_new() {
    let workspace = Workspace::new();
    workspace.run_command(&format_run("stale_connection_state", "first"), 1);
    // The second bug needs only kinds of steps that trigger the first one too.
    let run = "run --scenario quick --first-seed 779922023801 --seed-count 1 --jobs 2 --output-directory both \
               --engine-option bug=stale_connection_state,backend_ack_before_write";
    assert_eq!(
        workspace.run_json_command(run, 1)["problems"][0]["oracle"],
        "convergence"
    );
    let summary =
        workspace.run_json_command(&format!("{run} --known-failures first --baseline both"), 1);
    assert_eq!(summary["problems"][0]["status"], "new");
    assert_eq!(summary["problems"][0]["oracle"], "engine_error");
}

#[test]
fn unfinished_gate_is_incomplete_and_resumes_with_equal_results() {
    let workspace = Workspace::new();
    create_known_failures(&workspace);
    let ungated_run = format_run(&format!("{KNOWN_BUG},{SIMILAR_BUG}"), "both");
    let run = format!("{ungated_run} {GATE_OPTIONS}");
    let expected = workspace.run_json_command(&run, 1);
    workspace.run_command(&ungated_run, 1);

    let summary = workspace.run_json_command(&format!("{run} --timeout 1ms"), 4);
    assert_eq!(
        summary["known_failures"]["pending_seed_count"],
        expected["fail_count"]
    );
    assert_eq!(list_statuses(&summary), ["new"].into());

    let single_job_run = run.replace("--jobs 2", "--jobs 1");
    let mut command = workspace.start_command(&single_job_run);
    let progress_path = workspace.get_path("both/gate_progress.jsonl");
    let progress = wait_until(|| {
        std::fs::read_to_string(&progress_path)
            .ok()
            .filter(|text| text.ends_with('\n'))
    });
    send_signal(command.get_process_id(), Signal::KILL);
    command.wait_for_exit(None);
    workspace.write_file("both/gate_progress.jsonl", progress + "{\"key\":");

    assert_contains(
        &workspace.run_command(&single_job_run, 1).stderr,
        "saved conclusion",
    );
    assert_eq!(
        workspace.read_json("both/summary.json")["known_failures"],
        expected["known_failures"]
    );
    assert!(!progress_path.exists());
}

#[test]
fn failure_that_was_not_shrunk_is_not_known() {
    let workspace = Workspace::new();
    create_known_failures(&workspace);
    let run = format_run(KNOWN_BUG, "partial");
    let summary =
        workspace.run_json_command(&format!("{run} --max-shrink-count 2 {GATE_OPTIONS}"), 1);
    assert_eq!(
        summary["known_failures"]["unshrunk_seed_count"],
        summary["fail_count"].as_u64().unwrap() - 2
    );
    assert_eq!(list_statuses(&summary), ["known", "new"].into());
}

#[test]
fn every_file_of_the_directory_is_read_or_reported() {
    let workspace = Workspace::new();
    create_known_failures(&workspace);
    let names = workspace.list_directory("known");
    std::fs::create_dir(workspace.get_path("known/upstream")).unwrap();
    for name in &names {
        let new_path = format!("known/upstream/{}", name.to_uppercase());
        std::fs::rename(
            workspace.get_path(&format!("known/{name}")),
            workspace.get_path(&new_path),
        )
        .unwrap();
    }
    workspace.write_file("known/lost-title.jsn", "{}");
    let run = format_run(KNOWN_BUG, "first");
    let output = workspace.run_command(&format!("{run} {GATE_OPTIONS}"), 0);
    assert_contains(&output.stderr, "lost-title.jsn is not read");
    let summary = workspace.read_json("first/summary.json");
    assert_eq!(
        summary["known_failures"]["files"].as_array().unwrap().len(),
        names.len()
    );

    let output = workspace.run_command(
        &format!("{run} --known-failures known --baseline missing"),
        2,
    );
    assert_contains(&output.stderr, "--baseline missing");
    workspace.run_command(&format!("{run} --baseline first"), 2);
}
