//! `--known-failures` with `--baseline`, and what must not change its exit status.

use std::collections::BTreeSet;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::problems::{
    KNOWN_BUG, commit_masked_failures, commit_new_problems, create_known_failures, format_run,
    list_problems,
};
use crate::workspace::{FAILING_RUN, Workspace, assert_contains, send_signal, wait_until};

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
    commit_masked_failures(&workspace);
    let run = format_run(&format!("{KNOWN_BUG},{SIMILAR_BUG}"), "both");
    let summary = workspace.run_json_command(&format!("{run} {GATE_OPTIONS}"), 1);
    assert_eq!(summary["problems"][0]["status"], "regression");
    assert_eq!(
        summary["problems"][0]["kind"],
        first_summary["problems"][0]["kind"]
    );
    assert_eq!(list_statuses(&summary), ["known", "regression"].into());
    let cpu_times = summary["timeline"]["cpu"].as_array().unwrap();
    for purpose in ["gate", "baseline", "masked_search"] {
        assert!(
            cpu_times.iter().any(|time| time["purpose"] == purpose),
            "{purpose}"
        );
    }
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
        workspace.run_json_command(&format!("{run} --known-failures empty --baseline both"), 5);
    assert_eq!(list_statuses(&summary), ["review"].into());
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
fn known_bug_is_known_or_undecided_after_a_change_of_the_protocol() {
    let workspace = Workspace::new();
    // Its plans select a message by position.
    let bug = "stale_connection_state";
    let first_run = format_run(bug, "first");
    commit_new_problems(
        &workspace,
        "first",
        &workspace.run_json_command(&first_run, 1),
    );
    let summary = workspace.query_json(&format!("{first_run} --known-failures known"));
    commit_new_problems(&workspace, "first", &summary);
    let run = format!(
        "run --scenario quick --first-seed 1000 --seed-count 20 --jobs 2 --engine-option bug={bug} \
         --engine-option protocol_change=initial_heartbeat --known-failures known --output-directory changed"
    );
    let summary = workspace.run_json_command(&format!("{run} --baseline first"), 5);
    let tally = &summary["known_failures"];
    assert_eq!(tally["regression_seed_count"], 0);
    // The heartbeat gives the bug a few triggers that the baseline lacks.
    let undecided = tally["undecided_failures"].as_array().unwrap();
    assert!(undecided.iter().any(|it| it["reason"] == "moved_trigger"));
    let undecided_seeds = undecided.iter().flat_map(|it| it["seeds"].as_array());
    let undecided_seeds = Vec::from_iter(undecided_seeds.flatten());
    // A seed is decided only if its shrunk plan itself fails on the baseline.
    let mut verdicts = workspace.read_verdicts("changed");
    verdicts.retain(|it| it["verdict"] == "fail" && !undecided_seeds.contains(&&it["seed"]));
    assert!(!verdicts.is_empty(), "{tally:#}");
    for verdict in verdicts {
        let replay = format!(
            "replay changed/failures/{}.json --engine reference --ignore-saved-options --engine-option bug={bug}",
            verdict["seed"].as_str().unwrap()
        );
        assert_eq!(workspace.run_json_command(&replay, 1)["plan"], "shrunk");
    }

    // This is how docs/guides/ci.md accepts a night. A seed that was new may mask further symptoms.
    commit_new_problems(&workspace, "changed", &summary);
    let summary = workspace.query_json(&format!("{run} --baseline changed"));
    commit_new_problems(&workspace, "changed", &summary);
    let summary = workspace.run_json_command(&format!("{run} --baseline changed"), 0);
    assert_eq!(list_statuses(&summary), ["known"].into());
}

#[test]
fn same_build_and_seeds_pass_once_the_masked_files_are_committed() {
    let workspace = Workspace::new();
    create_known_failures(&workspace);
    let run = format!("{} --known-failures known", format_run(KNOWN_BUG, "first"));
    let summary = workspace.run_json_command(&run, 1);
    for path in commit_new_problems(&workspace, "first", &summary) {
        assert!(path.starts_with("masked_failures/"), "{path}");
    }
    for options in ["", "--baseline first"] {
        let summary = workspace.run_json_command(&format!("{run} {options}"), 0);
        assert_eq!(list_statuses(&summary), ["known"].into());
    }
}

#[test]
fn without_a_baseline_another_build_knows_only_the_seeds_of_the_files() {
    let workspace = Workspace::new();
    let first_summary = create_known_failures(&workspace);
    let run = format_run(&format!("{KNOWN_BUG},{SIMILAR_BUG}"), "both");
    let output = workspace.run_command(&format!("{run} --known-failures known"), 1);
    assert_contains(&output.stdout, "pass --baseline");
    let summary = workspace.read_json("both/summary.json");
    let undecided = &summary["known_failures"]["undecided_failures"][0];
    assert_eq!(undecided["reason"], "no_baseline");
    let file_seeds = Vec::from_iter(list_problems(&first_summary).iter().map(|it| &it["seed"]));
    let is_known = |verdict: &&Value| {
        (list_problems(&summary).iter())
            .any(|problem| problem["id"] == verdict["problem"] && problem["is_known"] == true)
    };
    let verdicts = workspace.read_verdicts("both");
    let known_seeds = Vec::from_iter(verdicts.iter().filter(is_known).map(|it| &it["seed"]));
    assert!(
        !known_seeds.is_empty() && known_seeds.iter().all(|seed| file_seeds.contains(seed)),
        "{known_seeds:?}"
    );
}

#[test]
fn many_files_of_one_shape_leave_a_seed_as_the_example() {
    let workspace = Workspace::new();
    let run = "run --scenario quick --seed-count 1 --jobs 2 --engine-option bug=status_stays_syncing \
               --output-directory out";
    workspace.run_command(run, 1);
    for index in 0..12 {
        let text = workspace.read_text("out/failures/0.json");
        workspace.write_file(&format!("known/{index}.json"), text);
    }
    let summary = workspace.query_json(&format!("{run} --known-failures known"));
    assert_eq!(
        summary["problems"].as_array().unwrap().last().unwrap()["status"],
        "known"
    );
}

#[test]
fn undeclared_fault_point_is_an_invalid_plan_and_covers_nothing() {
    let workspace = Workspace::new();
    let mut failure = workspace.read_json(&workspace.create_failure_file());
    let step = json!({
        "id": 1_000_000,
        "at": "0s",
        "action": { "fault_point": { "name": "renamed", "probability": 1.0 } },
    });
    let steps = failure["shrunk_failure"]["steps"].as_array_mut().unwrap();
    steps.insert(0, step);
    workspace.write_file("known/renamed.json", failure.to_string());
    let replay = "replay known/renamed.json --engine reference --ignore-saved-options";
    let replay = workspace.run_json_command(replay, 3);
    assert_eq!(replay["reason"], "invalid_plan");
    assert_contains(replay["message"].as_str().unwrap(), "\"renamed\"");

    let summary = workspace.run_json_command(&format!("{FAILING_RUN} --known-failures known"), 1);
    assert_eq!(summary["known_failures"]["files"][0]["status"], "changed");
}

#[test]
fn shrink_keeps_the_failure_of_a_masked_file() {
    let workspace = Workspace::new();
    let run = "run --scenario quick --seed-count 20 --jobs 2 --engine-option bug=retry_after_close";
    workspace.run_command(&format!("{run} --output-directory first"), 1);
    let summary = workspace.run_json_command(
        &format!(
            "{run},{KNOWN_BUG} --known-failures first --baseline first --output-directory both"
        ),
        1,
    );
    let mut paths = list_problems(&summary)
        .iter()
        .map(|it| it["failure_file"].as_str().unwrap());
    let path = format!(
        "both/{}",
        paths.find(|path| path.starts_with("masked_")).unwrap()
    );
    let saved = workspace.read_json(&path);
    // The page's list of seeds names the regression, which is no seed's own failure.
    assert_contains(
        &workspace.read_text("both/report.html"),
        ">fail: problem 1,",
    );
    assert_ne!(saved["oracle"], saved["shrunk_failure"]["oracle"]);
    let shrunk = workspace.run_json_command(&format!("shrink {path} --jobs 2"), 0);
    assert_eq!(
        shrunk["shrunk_failure"]["kind"],
        saved["shrunk_failure"]["kind"]
    );
    assert_eq!(shrunk["trace_hash"], saved["trace_hash"]);
    assert_contains(&workspace.run_command("replay both", 1).stdout, &path);
}

#[test]
fn shrink_on_another_build_starts_from_the_plan_of_the_file() {
    let workspace = Workspace::new();
    let summary = create_known_failures(&workspace);
    let path = format!(
        "first/{}",
        summary["problems"][0]["failure_file"].as_str().unwrap()
    );
    let other_build = format!("--engine-option bug={KNOWN_BUG},move_cycle");
    workspace.run_command(&format!("shrink {path} {other_build} --output {path}"), 2);
    workspace.run_command(
        &format!("shrink {path} --output first/failures/100.json"),
        2,
    );

    // Another generator derives a plan without the trigger from the seed.
    let mut failure = workspace.read_json(&path);
    failure["scenario"] = workspace.read_json(&workspace.create_failure_file())["scenario"].take();
    failure["scenario"]["crashes"]["client_crash_count"] = 0.into();
    workspace.write_file("saved.json", failure.to_string());
    let replay = format!("replay saved.json --engine reference {other_build} --original");
    workspace.run_command(&replay, 0);
    let shrink = format!("shrink saved.json --engine reference {other_build} --output new.json");
    let shrunk = workspace.run_json_command(&shrink, 0);
    assert_eq!(shrunk["problem_members"], failure["problem_members"]);
    workspace.run_command("replay new.json", 1);
    workspace.run_command("replay new.json --original", 0);
}

#[test]
fn signal_during_the_gate_writes_the_results() {
    let workspace = Workspace::new();
    create_known_failures(&workspace);
    let run = format_run(&format!("{KNOWN_BUG},{SIMILAR_BUG}"), "both");
    workspace.run_command(&run, 1);
    let run = run.replace("--jobs 2", "--jobs 1");
    let mut command = workspace.start_command(&format!("{run} {GATE_OPTIONS}"));
    // The gate's first conclusion is far from its last.
    let progress_path = workspace.get_path("both/gate_progress.jsonl");
    wait_until(|| {
        std::fs::metadata(&progress_path)
            .ok()
            .filter(|file| file.len() > 0)
    });
    send_signal(command.get_process_id(), Signal::TERM);
    command.wait_for_exit(Some(4));
    let known_failures = &workspace.read_json("both/summary.json")["known_failures"];
    assert!(known_failures["pending_seed_count"].as_u64().unwrap() > 0);
}

#[test]
fn masked_assertion_of_an_old_bug_needs_review() {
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
        workspace.run_json_command(&format!("{run} --known-failures first --baseline both"), 5);
    assert_eq!(summary["problems"][0]["status"], "review");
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
    workspace.run_command("compare first both", 4);
    workspace.run_command("replay both", 4);
    assert_contains(
        &workspace.read_text("both/junit.xml"),
        "type=\"incomplete\"",
    );
    assert_contains(&workspace.read_text("both/report.html"), "INCOMPLETE");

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
    commit_masked_failures(&workspace);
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

    workspace.run_command(FAILING_RUN, 1);
    let get_build_path = |directory| {
        let name = workspace
            .list_directory(&format!("{directory}/builds"))
            .remove(0);
        format!("{directory}/builds/{name}")
    };
    let other_build = std::fs::read(workspace.get_path(&get_build_path("first"))).unwrap();
    workspace.write_file(&get_build_path("out"), other_build);
    let output = workspace.run_command(&format!("{run} --known-failures known --baseline out"), 2);
    assert_contains(&output.stderr, "altered");
}
