//! `replay` and `shrink` on saved failures.

use serde_json::json;

use crate::workspace::{FAILING_RUN, RUN, Workspace, assert_contains};

#[test]
fn replay_prints_numbered_steps_and_the_finding() {
    let workspace = Workspace::new();
    let path = workspace.create_failure_file();
    let shrunk = &workspace.read_json(&path)["shrunk_failure"];
    let stdout = workspace.run_command(&format!("replay {path}"), 1).stdout;
    for (step, number) in shrunk["steps"].as_array().unwrap().iter().zip(1..) {
        let line = stdout
            .lines()
            .find(|line| line.trim_start().starts_with(&format!("{number}. ")))
            .unwrap();
        assert_contains(line, step["description"].as_str().unwrap());
    }
    assert_contains(&stdout, "acknowledged (local) at ");
    assert_contains(&stdout, shrunk["message"].as_str().unwrap());
    assert_contains(
        &stdout,
        &format!(
            "trace hash {} matches",
            shrunk["trace_hash"].as_str().unwrap()
        ),
    );
}

#[test]
fn result_on_another_build_is_labeled() {
    let workspace = Workspace::new();
    let path = workspace.create_failure_file();
    assert_contains(
        &workspace
            .run_command(
                &format!("replay {path} --engine reference --ignore-saved-options"),
                0,
            )
            .stdout,
        "Passed on a different build",
    );
    let with_second_bug = format!(
        "replay {path} --engine reference --engine-option bug=duplicate_applied,timestamp_cursor"
    );
    assert_contains(
        &workspace.run_command(&with_second_bug, 1).stdout,
        "different build",
    );

    workspace.write_file("regressions/retry.json", workspace.read_text(&path));
    assert_contains(
        &workspace.run_command("replay regressions", 2).stderr,
        "pass --engine",
    );
    assert_contains(
        &workspace
            .run_command(
                "replay regressions --engine reference --ignore-saved-options",
                0,
            )
            .stdout,
        "retry.json: PASS (different build)",
    );
    workspace.run_command(
        "replay regressions --engine reference --ignore-saved-options \
         --engine-option bug=duplicate_applied",
        1,
    );
}

#[test]
fn saved_engine_options_apply_on_another_build_unless_they_are_overridden() {
    let workspace = Workspace::new();
    let mut failure = workspace.read_json(&workspace.create_failure_file());
    assert_eq!(
        failure["engine_options"],
        json!({ "bug": "duplicate_applied" })
    );
    workspace.write_file("regressions/retry.json", failure.to_string());
    let replay = "replay regressions --engine reference --jobs 1";
    workspace.run_command(replay, 1);
    workspace.run_command(&format!("{replay} --engine-option leak=hash_order"), 1);
    workspace.run_command(&format!("{replay} --engine-option bug=timestamp_cursor"), 0);

    failure["engine_options"]["removed"] = json!("1");
    workspace.write_file("regressions/retry.json", failure.to_string());
    assert_contains(
        &workspace.run_command(replay, 2).stderr,
        "--ignore-saved-options",
    );

    failure.as_object_mut().unwrap().remove("engine_options");
    workspace.write_file("old.json", failure.to_string());
    let output = workspace.run_command("replay old.json --engine reference", 0);
    assert_contains(&output.stdout, "does not record its engine options");
}

#[test]
fn shrink_creates_the_directory_of_its_output() {
    let workspace = Workspace::new();
    let path = workspace.create_failure_file();
    workspace.run_command(&format!("shrink {path} --output new/regressions/1.json"), 0);
    workspace.run_command("replay new/regressions --engine reference", 1);
}

#[test]
fn shrink_keeps_the_members_that_a_file_covers() {
    let workspace = Workspace::new();
    let summary = workspace.run_json_command(FAILING_RUN, 1);
    let path = format!(
        "out/{}",
        summary["problems"][0]["failure_file"].as_str().unwrap()
    );
    let members = workspace.read_json(&path)["problem_members"].take();
    assert!(!members.as_array().unwrap().is_empty());
    workspace.run_command(&format!("shrink {path}"), 0);
    assert_eq!(workspace.read_json(&path)["problem_members"], members);
}

/// Another plan of the same crash can have other values in its message.
#[test]
fn shrink_keeps_the_members_although_the_message_changes() {
    let workspace = Workspace::new();
    let options = "--scenario quick --seed-count 4 --jobs 2 --engine-option bug=retry_after_close";
    let summary = workspace.run_json_command(&format!("run {options} --output-directory out"), 1);
    let file = summary["problems"][0]["failure_file"].as_str().unwrap();
    let mut failure = workspace.read_json(&format!("out/{file}"));
    assert_eq!(failure["shrunk_failure"]["oracle"], "engine_error");
    let message = &mut failure["shrunk_failure"]["message"];
    *message = format!("{} for alice", message.as_str().unwrap()).into();
    workspace.write_file("out/saved.json", failure.to_string());
    let shrunk = workspace.run_json_command("shrink out/saved.json", 0);
    assert!(failure["problem_members"][0].is_object());
    assert_eq!(shrunk["problem_members"], failure["problem_members"]);
}

#[test]
fn json_of_shrink_and_trace_has_no_log_command() {
    let workspace = Workspace::new();
    let scenario = workspace.read_text("small.toml") + "\n[[client_classes]]\nname = '##[error]'\n";
    workspace.write_file("small.toml", scenario);
    let path = workspace.create_failure_file();
    let shrink = format!("shrink {path} --json --output '##[error].json'");
    for command in [&shrink, "trace '##[error].json' --json"] {
        let stdout = workspace.run_command(command, 0).stdout;
        assert_contains(&stdout, r"#\u0023[error]");
        assert!(!stdout.contains("##"), "{command}");
    }
}

#[test]
fn edited_plan_runs_on_the_saved_build_and_is_compared_with_the_saved_result() {
    let workspace = Workspace::new();
    let failure = workspace.read_json(&workspace.create_failure_file());
    let steps = failure["shrunk_failure"]["steps"].as_array().unwrap();
    let edit = steps.iter().find(|step| step["action"]["edit"].is_object());
    // A later barrier changes the trace, but not the failure.
    for (pointer, value, status, expected) in [
        (
            "/shrunk_failure/steps",
            json!([edit]),
            0,
            "passes; the saved",
        ),
        (
            "/shrunk_failure/barrier",
            json!("3h"),
            1,
            "fails with the saved",
        ),
    ] {
        let mut edited = failure.clone();
        *edited.pointer_mut(pointer).unwrap() = value;
        workspace.write_file("out/what-if.json", edited.to_string());
        let output = workspace.run_command("replay out/what-if.json", 3);
        assert_contains(&output.stdout, "pass --edited");
        let output = workspace.run_command("replay out/what-if.json --edited", status);
        assert_contains(&output.stdout, "On the saved build, the edited plan ");
        assert_contains(&output.stdout, expected);
        let replay = workspace.run_json_command("replay out/what-if.json --edited", status);
        assert_eq!(replay["plan"], "edited");
        assert_eq!(replay["is_saved_failure"], status == 1);
        assert_ne!(replay["trace_hash"], replay["saved_trace_hash"]);
        workspace.run_command("trace out/what-if.json --edited", 0);
    }
}

#[test]
fn altered_failure_is_a_harness_error() {
    let workspace = Workspace::new();
    let failure = workspace.read_json(&workspace.create_failure_file());
    let only_first_step = json!([failure["shrunk_failure"]["steps"][0]]);
    for (pointer, value, option, expected) in [
        (
            "/shrunk_failure/trace_hash",
            json!("1".repeat(32)),
            "",
            "differs from the saved failure",
        ),
        (
            "/shrunk_failure/oracle",
            json!("settlement"),
            "",
            "differs from the saved failure",
        ),
        (
            "/shrunk_failure/kind",
            json!("other_kind"),
            "",
            "was edited",
        ),
        ("/kind", json!("other_kind"), "--original", "was edited"),
        ("/shrunk_failure/steps", only_first_step, "", "Replay: pass"),
        (
            "/trace_hash",
            json!("1".repeat(32)),
            "--original",
            "differs from the saved failure",
        ),
        (
            "/trace_hash",
            json!("1".repeat(32)),
            "",
            "differs from the line of seed",
        ),
        (
            "/oracle",
            json!("settlement"),
            "",
            "differs from the line of seed",
        ),
        (
            "/build",
            json!("1".repeat(64)),
            "",
            "is not in a builds/ directory",
        ),
    ] {
        let mut altered = failure.clone();
        *altered.pointer_mut(pointer).unwrap() = value;
        workspace.write_file("out/failures/altered.json", altered.to_string());
        for command in ["replay", "trace"] {
            let output =
                workspace.run_command(&format!("{command} out/failures/altered.json {option}"), 3);
            assert_contains(&(output.stdout + &output.stderr), expected);
        }
    }
}

#[test]
fn replay_says_what_verified_the_result_of_the_whole_plan() {
    let workspace = Workspace::new();
    let command = format!("replay {}", workspace.create_failure_file());
    let get_verification = |option| {
        workspace.run_json_command(&format!("{command} {option}"), 1)["original_verified_by"].take()
    };
    assert_eq!(get_verification("--original"), "execution");
    assert_eq!(get_verification(""), "saved_verdict");
    std::fs::remove_file(workspace.get_path("out/verdicts.jsonl")).unwrap();
    assert_eq!(get_verification(""), json!(null));
    assert_contains(
        &workspace.run_command(&command, 1).stdout,
        "is not verified",
    );
}

#[test]
fn output_directory_with_only_harness_errors_does_not_pass() {
    let workspace = Workspace::new();
    let options = "--engine-option leak=entropy --containment off --output-directory out";
    workspace.run_command(&format!("{RUN} --seed-count 2 {options}"), 3);
    assert_contains(
        &workspace.run_command("replay out", 3).stderr,
        "2 harness errors",
    );
    let report = workspace.run_json_command("replay out --engine reference", 3);
    assert_eq!(report["outcome"], "harness_error");
}

#[test]
fn output_directory_without_all_its_results_is_incomplete() {
    let workspace = Workspace::new();
    let path = workspace.create_failure_file();
    workspace.run_command("replay out --ignore-saved-options", 0);
    for (deleted_path, expected) in [
        (&*path, "is missing"),
        ("out/summary.json", "is incomplete"),
    ] {
        std::fs::remove_file(workspace.get_path(deleted_path)).unwrap();
        let output = workspace.run_command("replay out --ignore-saved-options", 4);
        assert_contains(&output.stderr, expected);
        workspace.run_command("replay out/failures --ignore-saved-options", 0);
    }
}

#[test]
fn altered_build_is_a_harness_error() {
    let workspace = Workspace::new();
    let path = workspace.create_failure_file();
    let build_path = format!(
        "out/builds/{}",
        workspace.read_json(&path)["build"].as_str().unwrap()
    );
    let mut bytes = std::fs::read(workspace.get_path(&build_path)).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    workspace.write_file(&build_path, bytes);
    for command in ["replay", "shrink", "trace"] {
        assert_contains(
            &workspace
                .run_command(&format!("{command} {path}"), 3)
                .stderr,
            "was altered",
        );
    }
}

#[test]
fn shrink_saves_a_repeatable_plan_that_replays() {
    let workspace = Workspace::new();
    let summary = workspace.run_json_command(&format!("{FAILING_RUN} --max-shrink-count 0"), 1);
    let seed = summary["failure_groups"][0]["seed"].as_str().unwrap();
    let path = format!("out/failures/{seed}.json");
    assert_eq!(
        workspace.run_json_command(&format!("replay {path}"), 1)["plan"],
        "original"
    );

    let failure = workspace.run_json_command(&format!("shrink {path}"), 0);
    assert_eq!(workspace.read_json(&path), failure);
    assert_eq!(failure["shrunk_failure"]["oracle"], failure["oracle"]);
    assert_eq!(
        workspace.run_json_command(&format!("replay {path}"), 1)["plan"],
        "shrunk"
    );

    let by_seed = format!(
        "shrink --seed {seed} --scenario small.toml --engine-option bug=duplicate_applied --output saved.json"
    );
    assert_eq!(workspace.run_json_command(&by_seed, 0), failure);
    workspace.run_command("replay saved.json", 1);
}

#[test]
fn shrink_timeout_gives_a_verified_partial_plan_from_which_the_command_continues() {
    let workspace = Workspace::new();
    let run =
        "run --scenario small.toml --jobs 2 --seed-count 6 --engine-option bug=duplicate_applied";
    let summary = workspace.run_json_command(
        &format!("{run} --shrink-timeout 1ms --output-directory cut"),
        1,
    );
    assert_eq!(summary["shrunk_count"], summary["fail_count"]);
    let name = summary["failure_groups"][0]["failure_file"]
        .as_str()
        .unwrap();
    let read_shrunk_failure = |path: &str| workspace.read_json(path)["shrunk_failure"].clone();
    assert_eq!(
        read_shrunk_failure(&format!("cut/{name}"))["status"],
        "partial"
    );
    workspace.run_command(&format!("replay cut/{name}"), 1);
    let output = workspace.run_command(&format!("{run} --output-directory cut"), 2);
    assert_contains(&output.stderr, "its shrink timeout is 1ms");

    // Both searches start from the seed's whole plan, and one replaces the file that it has read.
    workspace.run_command(
        &format!("{run} --max-shrink-count 0 --output-directory out"),
        1,
    );
    let shrink = format!("shrink out/{name}");
    workspace.run_command(&format!("{shrink} --output expected.json"), 0);
    workspace.run_command(&format!("{shrink} --shrink-timeout 1ms"), 0);
    assert_eq!(
        read_shrunk_failure(&format!("out/{name}"))["status"],
        "partial"
    );
    assert_contains(
        &workspace.run_command(&shrink, 0).stderr,
        "Continuing after",
    );
    assert_eq!(
        read_shrunk_failure(&format!("out/{name}")),
        read_shrunk_failure("expected.json")
    );
}
