//! A campaign from start to finish, and the files that it leaves.

use serde_json::json;

use crate::workspace::{FAILING_RUN, RUN, Workspace, assert_contains};

#[test]
fn correct_engine_passes_every_seed_twice() {
    let workspace = Workspace::new();
    let first_seed = u64::MAX - 49;
    let summary = workspace.run_json_command(
        &format!("{RUN} --first-seed {first_seed} --seed-count 50 --output-directory out"),
        0,
    );
    assert_eq!(summary, workspace.read_json("out/summary.json"));
    let expected = json!({
        "version": 1, "complete": true, "revision": 0, "seed_count": 50, "pass_count": 50, "fail_count": 0,
        "harness_error_count": 0, "pending_count": 0, "verified_count": 50, "shrunk_count": 0, "failure_groups": [],
    });
    for (key, value) in expected.as_object().unwrap() {
        assert_eq!(&summary[key], value, "{key}");
    }
    for key in ["verdict_seconds", "total_seconds", "execution_cpu_seconds"] {
        assert!(summary[key].as_f64().unwrap() > 0.0, "{key}");
    }
    assert!(summary["coverage"]["checked_edit_count"].as_u64().unwrap() > 0);
    let verdicts = workspace.read_verdicts("out");
    assert_eq!(verdicts.len(), 50);
    for (line, seed) in verdicts.iter().zip(first_seed..=u64::MAX) {
        assert_eq!(
            (&line["seed"], &line["verdict"]),
            (&json!(seed.to_string()), &json!("pass"))
        );
        assert_eq!(
            (&line["execution_count"], &line["edit_count"]),
            (&json!(2), &json!(60))
        );
    }
    let replay = workspace.run_json_command(
        &format!("replay --seed {} --scenario out/scenario.toml", u64::MAX),
        0,
    );
    assert_eq!(replay["trace_hash"], verdicts[49]["trace_hash"]);
    let expected_names = [
        "builds",
        "campaign.json",
        "costs.jsonl",
        "failures",
        "harness_errors.jsonl",
        "junit.xml",
        "machines.jsonl",
        "report.html",
        "revisions.jsonl",
        "scenario.toml",
        "summary.json",
        "verdicts.jsonl",
    ];
    let mut names = workspace.list_directory("out");
    let name_count = names.len();
    names.retain(|name| name != "line_coverage.lcov");
    assert_eq!(names, expected_names);
    let has_line_coverage = cfg!(all(target_os = "linux", target_arch = "x86_64"));
    assert_eq!(name_count - names.len(), usize::from(has_line_coverage));
    workspace.run_command("replay out", 0);
}

#[test]
fn each_bug_is_found_shrunk_and_replayed_from_a_copy() {
    for (bug, seed_count) in [
        ("ack_before_sync", 80),
        ("duplicate_applied", 10),
        ("arrival_order_tiebreak", 10),
    ] {
        let workspace = Workspace::new();
        let laptop = Workspace::new();
        let summary = workspace.run_json_command(
            &format!(
                "{RUN} --seed-count {seed_count} --engine-option bug={bug} --output-directory out"
            ),
            1,
        );
        assert_eq!(summary["shrunk_count"], summary["fail_count"]);
        std::fs::rename(workspace.get_path("out"), laptop.get_path("copy")).unwrap();
        drop(workspace);
        let mut verdicts = laptop.read_verdicts("copy");
        verdicts.retain(|line| line["verdict"] == "fail");
        assert_eq!(summary["fail_count"], verdicts.len());
        let [original, shrunk] = ["replay copy --original", "replay copy"]
            .map(|command| laptop.run_json_command(command, 1));
        for (index, line) in verdicts.iter().enumerate() {
            let failure = laptop.read_json(&format!(
                "copy/failures/{}.json",
                line["seed"].as_str().unwrap()
            ));
            let shrunk_failure = &failure["shrunk_failure"];
            let shrunk_replay = &shrunk["replays"][index];
            assert_eq!(original["replays"][index]["trace_hash"], line["trace_hash"]);
            assert_eq!(failure["trace_hash"], line["trace_hash"]);
            assert_eq!(shrunk_replay["trace_hash"], shrunk_failure["trace_hash"]);
            assert_eq!(
                [&shrunk_replay["oracle"], &shrunk_failure["oracle"]],
                [&line["oracle"]; 2]
            );
            assert!(
                shrunk_failure["steps"].as_array().unwrap().len() <= 36,
                "{bug}: {shrunk_failure}"
            );
        }
        let on_correct_engine =
            laptop.run_json_command("replay copy --engine reference --ignore-saved-options", 0);
        assert_eq!(on_correct_engine["pass_count"], verdicts.len());
    }
}

#[test]
fn summary_gives_a_working_replay_command_for_each_group() {
    let workspace = Workspace::new();
    let stdout = workspace
        .run_command(&FAILING_RUN.replace(" out", " \"it's $out\""), 1)
        .stdout;
    let summary = workspace.read_json("it's $out/summary.json");
    let groups = summary["failure_groups"].as_array().unwrap();
    let failure_count: u64 = groups
        .iter()
        .map(|group| group["failure_count"].as_u64().unwrap())
        .sum();
    assert_eq!(summary["fail_count"], failure_count);
    for problem in summary["problems"].as_array().unwrap() {
        let command = problem["replay_command"].as_str().unwrap();
        assert_contains(&stdout, command);
        workspace.run_command(command.strip_prefix("syncsim ").unwrap(), 1);
    }
    for group in groups {
        let command = group["replay_command"].as_str().unwrap();
        workspace.run_command(command.strip_prefix("syncsim ").unwrap(), 1);
        assert_eq!(
            group["hash_seed_sensitivity"]["failure_count"],
            group["hash_seed_sensitivity"]["hash_seed_count"]
        );
    }
    let report = workspace.read_text("it's $out/report.html");
    assert_eq!(
        report.matches("<div class=\"layout wide\"").count(),
        summary["problems"].as_array().unwrap().len()
    );
    assert_eq!(
        workspace
            .read_text("it's $out/junit.xml")
            .matches("<failure ")
            .count(),
        summary["problems"].as_array().unwrap().len()
    );
}

#[test]
fn single_execution_still_verifies_failures_and_shrinking_can_be_capped() {
    let workspace = Workspace::new();
    let summary = workspace.run_json_command(
        &format!("{FAILING_RUN} --execution-count 1 --max-shrink-count 1"),
        1,
    );
    assert!(summary["fail_count"].as_u64().unwrap() > 1);
    assert_eq!(
        (&summary["complete"], &summary["shrunk_count"]),
        (&json!(true), &json!(1))
    );
    for line in workspace
        .read_verdicts("out")
        .iter()
        .filter(|line| line["verdict"] == "fail")
    {
        assert_eq!(line["execution_count"], 2);
    }
}

#[test]
fn check_passes_the_correct_engine_and_reports_a_frequent_bug() {
    let workspace = Workspace::new();
    let report = workspace.run_json_command("check --scenario small.toml", 0);
    assert_eq!(report["fault_free_outcome"], "pass");
    assert!(report["sample"]["mean_cpu_seconds"].as_f64().unwrap() > 0.0);
    assert!(report["sample"]["busiest_timer"].is_string());
    let stdout = workspace
        .run_command(
            "check --scenario small.toml --engine-option bug=duplicate_applied",
            1,
        )
        .stdout;
    assert_contains(&stdout, "FAIL");
}

#[test]
fn color_needs_a_terminal_or_a_request_and_yields_to_no_color() {
    let workspace = Workspace::new();
    for (variables, expects_color) in [
        (&[][..], false),
        (&["CLICOLOR_FORCE"], true),
        (&["CLICOLOR_FORCE", "NO_COLOR"], false),
    ] {
        let mut command = workspace.create_command("replay --seed 1 --scenario small.toml");
        let output = command
            .envs(variables.iter().map(|name| (name, "1")))
            .output()
            .unwrap();
        assert!(output.status.success());
        assert_eq!(
            output.stdout.contains(&0x1b),
            expects_color,
            "{variables:?}"
        );
    }
    assert_contains(
        &workspace.run_command("completions bash", 0).stdout,
        "--seed-count",
    );
}

#[test]
fn every_output_lists_what_never_took_effect() {
    let workspace = Workspace::new();
    let output = workspace.run_command(&format!("{RUN} --seed-count 20 --output-directory out"), 0);
    let summary = workspace.read_json("out/summary.json");
    let untested = summary["untested"].as_array().unwrap();
    let expected =
        serde_json::json!({ "category": "fault", "name": "wipe", "reason": "not in the scenario" });
    assert!(untested.contains(&expected), "{untested:?}");
    assert!(
        !untested
            .iter()
            .any(|feature| feature["name"] == "create_note")
    );
    assert_contains(&output.stdout, "Untested faults (not in the scenario): ");
    assert_contains(
        &workspace.read_text("out/junit.xml"),
        "untested fault: wipe",
    );
    assert_contains(
        &workspace.read_text("out/report.html"),
        "<td>wipe</td><td>not in the scenario",
    );
}
