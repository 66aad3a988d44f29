//! Problems, suspects, line coverage and `--known-failures`.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::workspace::{Workspace, assert_contains};

/// It needs a crash of the client.
pub const KNOWN_BUG: &str = "ack_before_sync";
/// It needs a message that is lost or late.
pub const NEW_BUG: &str = "retry_loop";

pub fn format_run(bugs: &str, output_directory: &str) -> String {
    let option = match bugs {
        "" => String::new(),
        _ => format!("--engine-option bug={bugs}"),
    };
    format!(
        "run --scenario quick --seed-count 100 --execution-count 1 --jobs 2 {option} --output-directory {output_directory}"
    )
}

pub fn list_problems(summary: &Value) -> &[Value] {
    summary["problems"].as_array().unwrap()
}

/// Copies the file of each problem of `KNOWN_BUG` to `known/`.
pub fn create_known_failures(workspace: &Workspace) -> Value {
    let summary = workspace.run_json_command(&format_run(KNOWN_BUG, "first"), 1);
    commit_new_problems(workspace, "first", &summary);
    summary
}

/// Copies the file of each problem that is not known to `known/`, and returns its paths in `directory`.
pub fn commit_new_problems(workspace: &Workspace, directory: &str, summary: &Value) -> Vec<String> {
    let commit_problem = |problem: &Value| {
        let path = problem["failure_file"].as_str().unwrap();
        let text = workspace.read_text(&format!("{directory}/{path}"));
        workspace.write_file(&format!("known/{}", path.replace('/', "-")), text);
        path.to_owned()
    };
    let problems = list_problems(summary).iter();
    (problems
        .filter(|problem| problem["is_known"] == false)
        .map(commit_problem))
    .collect()
}

/// Adds the files of the failures that those of `create_known_failures` mask.
pub fn commit_masked_failures(workspace: &Workspace) {
    let run = format!("{} --known-failures known", format_run(KNOWN_BUG, "first"));
    commit_new_problems(workspace, "first", &workspace.query_json(&run));
}

#[test]
fn each_bug_leads_a_problem_and_each_failure_has_one() {
    let workspace = Workspace::new();
    let bugs = [KNOWN_BUG, NEW_BUG, "echo_resurrects_note"];
    let summary = workspace.run_json_command(&format_run(&bugs.join(","), "out"), 1);
    let problems = list_problems(&summary);
    let group_count = summary["failure_groups"].as_array().unwrap().len();
    assert!(problems.len() * 2 <= group_count, "{problems:#?}");
    for bug in bugs {
        let is_led_by_bug = |problem: &Value| {
            let path = problem["failure_file"].as_str().unwrap();
            let command = format!("replay out/{path} --engine reference --engine-option bug={bug}");
            workspace.query_json(&command)["outcome"] == "fail"
        };
        assert!(problems.iter().any(is_led_by_bug), "{bug}: {problems:#?}");
    }
    let verdicts = workspace.read_verdicts("out");
    for verdict in &verdicts {
        assert_eq!(verdict["problem"].is_string(), verdict["verdict"] == "fail");
    }
    let junit = workspace.read_text("out/junit.xml");
    let mut groups = BTreeSet::new();
    for problem in problems {
        let count = verdicts
            .iter()
            .filter(|line| line["problem"] == problem["id"])
            .count();
        assert_eq!(problem["failure_count"], count);
        assert_contains(&junit, problem["id"].as_str().unwrap());
        groups.extend(
            problem["groups"]
                .as_array()
                .unwrap()
                .iter()
                .map(Value::as_u64),
        );
    }
    assert_eq!(groups.len(), group_count);
}

#[test]
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
fn suspects_and_coverage_show_the_code_of_the_bug() {
    let workspace = Workspace::new();
    let summary = workspace.run_json_command(&format_run("echo_resurrects_note", "buggy"), 1);
    let suspects = list_problems(&summary)[0]["suspects"].as_array().unwrap();
    let is_injected =
        |suspect: &Value| suspect["file"].as_str().unwrap().ends_with("/injection.rs");
    assert!(
        suspects.len() <= 5 && suspects.iter().any(is_injected),
        "{suspects:#?}"
    );

    // The correct engine never enters the wrapper that injects bugs.
    workspace.run_command(&format_run("", "correct"), 0);
    let count_executed_lines = |directory: &str, file: &str| {
        let lcov = workspace.read_text(&format!("{directory}/line_coverage.lcov"));
        let mut records = lcov.split("SF:");
        let record = records.find(|record| {
            record
                .lines()
                .next()
                .is_some_and(|line| line.ends_with(file))
        });
        record.unwrap().matches(",1\n").count()
    };
    let injection = "client/injection.rs";
    assert!(
        count_executed_lines("correct", injection) + 10 < count_executed_lines("buggy", injection)
    );
    assert!(count_executed_lines("correct", "log_file.rs") > 0);
}

#[test]
fn known_failures_are_a_success_only_with_their_option() {
    let workspace = Workspace::new();
    let first_summary = create_known_failures(&workspace);
    commit_masked_failures(&workspace);
    let run = format_run(KNOWN_BUG, "first");
    workspace.run_command(&format!("{run} --known-failures known --baseline first"), 0);
    let output = workspace.run_command(&format!("{run} --known-failures known"), 0);
    assert_contains(&output.stdout, "known failures");
    assert!(!output.stdout.contains("PASS"), "{}", output.stdout);
    let summary = workspace.read_json("first/summary.json");
    assert_eq!(summary["fail_count"], first_summary["fail_count"]);
    assert!(
        list_problems(&summary)
            .iter()
            .all(|problem| problem["is_known"] == true)
    );
    assert!(!workspace.read_text("first/junit.xml").contains("<failure"));

    workspace.run_command(&run, 1);
    std::fs::create_dir(workspace.get_path("empty")).unwrap();
    workspace.run_command(&format!("{run} --known-failures empty"), 1);
    workspace.run_command(&format!("{run} --known-failures missing"), 2);

    let fixed_run = format_run("", "fixed") + " --known-failures known";
    assert_contains(&workspace.run_command(&fixed_run, 0).stdout, "Fixed: ");
}

#[test]
fn failure_behind_a_known_one_in_the_same_seed_is_new() {
    let workspace = Workspace::new();
    create_known_failures(&workspace);
    let run = format_run(&format!("{KNOWN_BUG},{NEW_BUG}"), "both");
    let summary =
        workspace.run_json_command(&format!("{run} --known-failures known --baseline first"), 1);
    let problems = list_problems(&summary);
    assert_eq!(problems[0]["is_known"], false);
    assert_eq!(problems.last().unwrap()["is_known"], true);

    // This bug's assertion ends an execution before any other oracle judges it.
    let masking_run = format_run("retry_after_close", "masking");
    let summary = workspace.run_json_command(&masking_run, 1);
    let path = format!(
        "masking/{}",
        summary["problems"][0]["failure_file"].as_str().unwrap()
    );
    workspace.write_file("known/masking.json", workspace.read_text(&path));
    let bugs = "retry_after_close,echo_resurrects_note";
    workspace.run_command(&format_run("echo_resurrects_note", "masked"), 1);
    workspace.run_command(&format_run(bugs, "mixed"), 1);
    let verdicts = std::iter::zip(
        workspace.read_verdicts("masked"),
        workspace.read_verdicts("mixed"),
    );
    let seeds = verdicts
        .filter(|(alone, mixed)| alone["oracle"] == "model" && mixed["oracle"] == "engine_error")
        .map(|(verdict, _)| verdict["seed"].as_str().unwrap().to_owned());
    let seeds = Vec::from_iter(seeds.take(5));
    let find_masked_oracle = |seed: &str| {
        let summary = workspace.query_json(&format!(
            "run --scenario quick --seed-count 1 --first-seed {seed} --engine-option bug={bugs} \
             --known-failures known --baseline masking --output-directory seed-{seed} --jobs 1"
        ));
        let path = summary["problems"][0]["failure_file"].as_str().unwrap();
        path.starts_with("masked_failures/").then(|| {
            workspace.run_json_command(&format!("replay seed-{seed}/{path}"), 1)["oracle"].clone()
        })
    };
    let oracles = Vec::from_iter((seeds.iter()).filter_map(|seed| find_masked_oracle(seed)));
    assert!(
        !oracles.is_empty() && oracles.iter().all(|oracle| oracle == "model"),
        "{oracles:?}"
    );
}

#[test]
fn failure_count_has_no_estimated_seed() {
    let workspace = Workspace::new();
    let run = format!("{} --max-shrink-count 1", crate::workspace::FAILING_RUN);
    let summary = workspace.run_json_command(&run, 1);
    let problem = &summary["problems"][0];
    assert_eq!(problem["failure_count"], 1, "{problem}");
    assert!(
        problem["estimated_failure_count"].as_u64().unwrap() > 0,
        "{problem}"
    );
}
