//! `--fix-option`, and the exit status 5 that it avoids. The conformance tests have `--fix-patch`.

use serde_json::Value;

use crate::problems::{KNOWN_BUG, NEW_BUG, create_known_failures, format_run, list_problems};
use crate::workspace::{Workspace, assert_contains};

fn has_only_status(summary: &Value, status: &str) -> bool {
    let problems = list_problems(summary);
    !problems.is_empty() && problems.iter().all(|problem| problem["status"] == status)
}

#[test]
fn old_failure_without_a_file_needs_review_in_every_output() {
    let workspace = Workspace::new();
    create_known_failures(&workspace);
    let run = format_run(&format!("{KNOWN_BUG},{NEW_BUG}"), "both");
    workspace.run_command(&run, 1);
    let gated_run = format!("{run} --known-failures known --baseline both");
    let output = workspace.run_command(&gated_run, 5);
    assert_contains(&output.stdout, "Problem to review 1");
    assert_contains(&output.stdout, "no committed file covers it");
    assert_contains(&output.stdout, "REVIEW 100 seeds");

    let summary = workspace.read_json("both/summary.json");
    let problems = list_problems(&summary);
    assert_eq!(problems.last().unwrap()["status"], "known");
    for problem in problems {
        let needs_review = problem["status"] == "review";
        assert_eq!(problem["is_known"], !needs_review);
        let count = problem["review_reasons"]["no_file"].as_u64();
        assert_eq!(count >= problem["failure_count"].as_u64(), needs_review);
    }
    assert_contains(&workspace.read_text("both/junit.xml"), "type=\"review\"");
    assert_contains(&workspace.read_text("both/report.html"), ">REVIEW<");
    assert_contains(
        &workspace.run_command(&gated_run, 5).stderr,
        "already holds",
    );
}

#[test]
fn fix_explains_a_known_bug_after_a_harmless_change_but_no_added_bug() {
    let workspace = Workspace::new();
    let bug = "stale_connection_state";
    workspace.run_command(&format_run(bug, "first"), 1);
    let run_gate = |bugs: &str, fixed_bugs: &str, expected_status| {
        let command = format!(
            "run --scenario quick --first-seed 1000 --seed-count 60 --jobs 2 --overwrite --output-directory out \
             --engine-option bug={bugs} --engine-option protocol_change=initial_heartbeat \
             --known-failures first --baseline first --fix-option bug={fixed_bugs}"
        );
        workspace.run_json_command(&command, expected_status)
    };
    let summary = run_gate(bug, "", 0);
    assert!(has_only_status(&summary, "explained"), "{summary:#}");
    let gate = &summary["known_failures"];
    assert_eq!(gate["explained_seed_count"], summary["fail_count"]);
    assert!(gate["fixed_build"].is_string());
    assert_contains(&workspace.read_text("out/junit.xml"), "type=\"explained\"");

    let summary = run_gate(&format!("{bug},{KNOWN_BUG}"), KNOWN_BUG, 1);
    assert_eq!(summary["problems"][0]["status"], "regression");
}

#[test]
fn unusable_fix_is_refused_before_the_campaign() {
    let workspace = Workspace::new();
    create_known_failures(&workspace);
    workspace.write_file("fix.patch", "");
    let run = format_run(&format!("{KNOWN_BUG},{NEW_BUG}"), "out");
    for (options, expected) in [
        (
            format!("--fix-option bug={KNOWN_BUG}"),
            "these do not: failures-",
        ),
        (
            "--fix-option bug=misspelled".to_owned(),
            "cannot use --fix-option",
        ),
        (
            "--fix-patch fix.patch".to_owned(),
            "a project directory as --engine",
        ),
    ] {
        let output = workspace.run_command(&format!("{run} --known-failures known {options}"), 2);
        assert_contains(&output.stderr, expected);
    }
    workspace.run_command(&format!("{run} --fix-option bug="), 2);
    assert!(!workspace.get_path("out").exists());
}
