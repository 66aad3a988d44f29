//! `syncsim compare`.

use serde_json::Value;

use crate::problems::{KNOWN_BUG, NEW_BUG, format_run};
use crate::workspace::{FAILING_RUN, RUN, Workspace, assert_contains};

fn list_problems<'a>(comparison: &'a Value, status: &str) -> Vec<&'a Value> {
    let problems = comparison["problems"].as_array().unwrap().iter();
    problems
        .filter(|problem| problem["status"] == status)
        .collect()
}

/// Asserts that there are `problems`, and that each one's plan fails on the engine with only `bug`.
fn assert_caused_by(workspace: &Workspace, problems: &[&Value], bug: &str) {
    assert!(!problems.is_empty());
    for problem in problems {
        let command = problem["replay_command"].as_str().unwrap();
        let command = command.strip_prefix("syncsim ").unwrap();
        workspace.run_command(
            &format!("{command} --engine reference --engine-option bug={bug}"),
            1,
        );
    }
}

#[test]
fn added_bug_is_new_and_removed_bug_is_fixed() {
    let workspace = Workspace::new();
    workspace.run_command(&format_run(KNOWN_BUG, "one"), 1);
    workspace.run_command(&format_run(&format!("{KNOWN_BUG},{NEW_BUG}"), "two"), 1);

    let comparison = workspace.run_json_command("compare one two", 1);
    assert_eq!(comparison["outcome"], "new_problem");
    assert_caused_by(&workspace, &list_problems(&comparison, "new"), NEW_BUG);
    assert_caused_by(
        &workspace,
        &list_problems(&comparison, "persisting"),
        KNOWN_BUG,
    );
    assert!(list_problems(&comparison, "fixed").is_empty());
    assert_contains(
        &workspace.read_text("two/compare.html"),
        "<title>NEW PROBLEM",
    );

    let comparison = workspace.run_json_command("compare two one --output pages/back.html", 0);
    assert_caused_by(&workspace, &list_problems(&comparison, "fixed"), NEW_BUG);
    assert_contains(
        &workspace.read_text("pages/back.html"),
        "<title>NO NEW PROBLEM",
    );
    assert_contains(&workspace.run_command("compare two two", 0).stdout, "0 new");
}

/// Both bugs can bring a deleted note back, and a saved plan of the first can meet the second.
#[test]
fn added_bug_with_a_symptom_of_an_old_one_is_new() {
    let workspace = Workspace::new();
    let added_bug = "echo_resurrects_note";
    workspace.run_command(&format_run(KNOWN_BUG, "old").replace("100", "300"), 1);
    workspace.run_command(&format_run(&format!("{KNOWN_BUG},{added_bug}"), "new"), 1);
    let comparison = workspace.run_json_command("compare old new", 1);
    assert_caused_by(&workspace, &list_problems(&comparison, "new"), added_bug);
    assert_caused_by(
        &workspace,
        &list_problems(&comparison, "persisting"),
        KNOWN_BUG,
    );
}

/// Clustering puts the two failures of the added bug into the old bug's problem.
#[test]
fn added_bug_that_is_merged_with_an_old_problem_is_new() {
    let workspace = Workspace::new();
    let added_bug = "compaction_deletes_snapshot";
    let run = "run --scenario quick --seed-count 40 --execution-count 1 --jobs 2 --engine-option";
    workspace.run_command(&format!("{run} bug={KNOWN_BUG} --output-directory old"), 1);
    workspace.run_command(
        &format!("{run} bug={KNOWN_BUG},{added_bug} --output-directory new"),
        1,
    );
    let comparison = workspace.run_json_command("compare old new", 1);
    assert_caused_by(&workspace, &list_problems(&comparison, "new"), added_bug);
}

#[test]
fn damaged_incomplete_or_undecided_campaign_never_succeeds() {
    let workspace = Workspace::new();
    let run_passing = format!("{RUN} --seed-count 4 --output-directory");
    workspace.run_command(&format!("{run_passing} pass"), 0);
    workspace.run_command(
        &format!("{run_passing} error --engine-option leak=entropy --containment off"),
        3,
    );
    workspace.run_command(
        &format!("{RUN} --seed-count 1000000 --timeout 1ms --output-directory stopped"),
        4,
    );
    workspace.run_command(&format!("{FAILING_RUN} --max-shrink-count 0"), 1);
    workspace.run_command("compare pass pass", 0);
    let assert_status = |other: &str, expected_status| {
        workspace.run_command(&format!("compare pass {other}"), expected_status);
        workspace.run_command(&format!("compare {other} pass"), expected_status);
    };
    assert_status("missing", 2);
    assert_status("error", 3);
    assert_status("stopped", 4);

    // Failures without a shrunk plan are never reported as fixed.
    let comparison = workspace.run_json_command("compare out pass", 0);
    assert!(!list_problems(&comparison, "unresolved").is_empty());
    assert!(list_problems(&comparison, "fixed").is_empty());

    let summary = workspace.read_text("out/summary.json");
    workspace.write_file(
        "out/summary.json",
        summary.replace("\"is_known\": false", "\"is_known\": true"),
    );
    assert_status("out", 3);
}

#[test]
fn unshrunk_failure_is_old_only_if_the_old_campaign_has_the_same_execution() {
    let workspace = Workspace::new();
    for shrink_count in [0, 2] {
        let run = |name: &str, options: &str| {
            let command = format_run(KNOWN_BUG, &format!("{name}{shrink_count}"));
            workspace.run_command(
                &format!("{command} --max-shrink-count {shrink_count} {options}"),
                1,
            );
        };
        run("first", "");
        run("later", "--first-seed 50");
        let comparison = workspace.run_json_command(
            &format!("compare first{shrink_count} first{shrink_count}"),
            0,
        );
        let problem_count = comparison["problems"].as_array().unwrap().len();
        assert_eq!(
            list_problems(&comparison, "persisting").len(),
            problem_count
        );
        workspace.run_command(
            &format!("compare first{shrink_count} later{shrink_count}"),
            1,
        );
    }
}

#[test]
fn output_never_replaces_a_result() {
    let workspace = Workspace::new();
    workspace.run_command(&format!("{FAILING_RUN} --max-shrink-count 0"), 1);
    for path in [
        "summary.json",
        "campaign.json",
        "failures/../report.html",
        "failures/0.json",
        "builds/new",
    ] {
        let output = workspace.run_command(&format!("compare out out --output out/{path}"), 2);
        assert_contains(&output.stderr, "belongs to the results of a campaign");
    }
    workspace.run_command("build . --output out/summary.json", 2);
    workspace.run_command("compare out out --output summary.json", 0);
}
