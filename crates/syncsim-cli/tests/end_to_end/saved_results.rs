//! A repeated or resumed `run` loses no saved verdict, and deletes only its own farm.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::workers::{start_store, start_worker};
use crate::workspace::{FAILING_RUN, RUN, Workspace, assert_contains};

const UNFINISHED_RUN: &str =
    "run --scenario small.toml --jobs 2 --seed-count 1000000 --output-directory out --timeout 1s";

/// Appends the path of each file that the command itself syncs to `syncs.log`.
const SYNC_LOGGER_SOURCE: &str = r#"
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
__attribute__((constructor)) static void exclude_children(void) { unsetenv("LD_PRELOAD"); }
int fsync(int descriptor) {
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", descriptor);
    FILE *log = fopen("syncs.log", "ae");
    if (readlink(link, path, sizeof path - 1) > 0) fprintf(log, "%s\n", path);
    fclose(log);
    return syscall(SYS_fsync, descriptor);
}
int fdatasync(int descriptor) { return fsync(descriptor); }
"#;

/// Returns the paths in the order of their syncs, each as `.` followed by its path in the workspace.
fn record_syncs(workspace: &Workspace, arguments: &str, expected_status: i32) -> Vec<String> {
    workspace.write_file("logger.c", SYNC_LOGGER_SOURCE);
    workspace.write_file("syncs.log", "");
    let root = workspace.get_path("").canonicalize().unwrap();
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "logger.c", "-o", "logger.so"]);
    assert!(compiler.current_dir(&root).status().unwrap().success());
    let mut command = workspace.create_command(arguments);
    let output = command.env("LD_PRELOAD", "./logger.so").output().unwrap();
    assert_eq!(output.status.code(), Some(expected_status), "{output:?}");
    (workspace.read_text("syncs.log").lines())
        .map(|path| path.replace(root.to_str().unwrap(), "."))
        .collect()
}

fn delete_file(workspace: &Workspace, path: &str) {
    fs::remove_file(workspace.get_path(path)).unwrap();
}

#[test]
fn farm_of_the_user_in_the_output_directory_is_never_deleted() {
    let workspace = Workspace::new();
    workspace.run_command(FAILING_RUN, 1);
    workspace.run_command("farm init out/farm", 0);
    let key = workspace.read_text("out/farm/authority/ca.key");
    workspace.run_command(FAILING_RUN, 1);
    workspace.run_command(&format!("{FAILING_RUN} --overwrite"), 2);
    delete_file(&workspace, "out/summary.json");
    assert_contains(
        &workspace.run_command(FAILING_RUN, 2).stderr,
        "left unchanged",
    );
    assert_eq!(workspace.read_text("out/farm/authority/ca.key"), key);
    assert!(
        workspace
            .get_path("out/farm/store-1/data/store.json")
            .exists()
    );
    assert_eq!(workspace.read_verdicts("out").len(), 6);
}

#[test]
fn damaged_configuration_or_marker_does_not_delete_the_local_farm() {
    let workspace = Workspace::new();
    workspace.run_command(UNFINISHED_RUN, 4);
    let identity = workspace.read_text("out/farm/store-1/data/store.json");
    for name in [
        "clients/default/client.toml",
        "store-1/store.toml",
        "initialized",
    ] {
        let path = format!("out/farm/{name}");
        let text = workspace.read_text(&path);
        delete_file(&workspace, &path);
        assert_contains(&workspace.run_command(UNFINISHED_RUN, 2).stderr, name);
        workspace.write_file(&path, text);
    }
    workspace.run_command(UNFINISHED_RUN, 4);
    assert_eq!(
        workspace.read_text("out/farm/store-1/data/store.json"),
        identity
    );
}

#[test]
fn resuming_syncs_each_configuration_before_it_replaces_the_old_one() {
    let workspace = Workspace::new();
    workspace.run_command(UNFINISHED_RUN, 4);
    let paths = record_syncs(&workspace, UNFINISHED_RUN, 4);
    for role in ["worker", "store-1", "clients/default"] {
        let temporary_prefix = format!("./out/farm/{role}/.tmp");
        assert!(
            paths.iter().any(|path| path.starts_with(&temporary_prefix)),
            "{role}: {paths:?}"
        );
    }
}

#[test]
fn finished_command_has_synced_its_directories() {
    let workspace = Workspace::new();
    let paths = record_syncs(&workspace, FAILING_RUN, 1);
    assert_eq!(paths[paths.len() - 2..], ["./out/farm", "./out"]);
    let failure_file = workspace.create_failure_file();
    let command = format!("shrink {failure_file} --jobs 2 --output new/regressions/a.json");
    let paths = record_syncs(&workspace, &command, 0);
    for directory in [".", "./new"] {
        assert!(paths.contains(&directory.into()), "{directory}: {paths:?}");
    }
    assert_eq!(paths.last().unwrap(), "./new/regressions");
}

#[test]
fn lost_report_is_written_again_without_executing_a_seed() {
    let workspace = Workspace::new();
    let expected = workspace.run_json_command(FAILING_RUN, 1);
    let build_name = format!("builds/{}", expected["build"].as_str().unwrap());
    for name in ["junit.xml", "report.html", "scenario.toml", &build_name] {
        let path = format!("out/{name}");
        delete_file(&workspace, &path);
        let summary = workspace.run_json_command(FAILING_RUN, 1);
        assert_eq!(summary["campaign_id"], expected["campaign_id"], "{name}");
        assert!(workspace.get_path(&path).exists(), "{name}");
    }
}

#[test]
fn seeds_that_run_again_for_a_lost_file_change_no_verdict() {
    for (lost_name, has_shared_farm) in [
        ("summary.json", false),
        ("harness_errors.jsonl", false),
        ("verdicts.jsonl", false),
        ("harness_errors.jsonl", true),
    ] {
        let workspace = Workspace::new();
        let _farm =
            has_shared_farm.then(|| (start_store(&workspace), start_worker(&workspace, "machine")));
        let command = match has_shared_farm {
            true => "run --farm farm --scenario small.toml --timeout 5m",
            false => RUN,
        };
        let command = format!("{command} --seed-count 4 --output-directory out");
        let mut summary = workspace.run_json_command(&command, 0);
        // The results are those of a campaign in which one execution happened to differ.
        // A shared farm without that revision has been restored.
        summary["revision"] = 1.into();
        summary["pass_count"] = 3.into();
        summary["harness_error_count"] = 1.into();
        workspace.write_file("out/summary.json", summary.to_string());
        let mut verdicts = workspace.read_verdicts("out");
        verdicts[2]["verdict"] = "harness_error".into();
        verdicts[2]["reason"] = "nondeterminism".into();
        let lines = String::from_iter(verdicts.iter().map(|line| format!("{line}\n")));
        workspace.write_file("out/verdicts.jsonl", lines);
        let mut record = workspace.read_json("out/campaign.json");
        record["file_digests"] = Value::Object(Default::default());
        workspace.write_file("out/campaign.json", record.to_string());

        delete_file(&workspace, &format!("out/{lost_name}"));
        for _ in 0..2 {
            assert_contains(
                &workspace.run_command(&command, 3).stderr,
                "verdicts are unchanged",
            );
        }
        match lost_name {
            "verdicts.jsonl" => assert_eq!(workspace.read_json("out/summary.json"), summary),
            _ => assert_eq!(workspace.read_verdicts("out"), verdicts),
        }
        workspace.run_command(&format!("{command} --overwrite"), 0);
    }
}

#[test]
fn timeout_while_seeds_run_again_keeps_the_saved_results() {
    let workspace = Workspace::new();
    let command = format!("{RUN} --seed-count 300 --output-directory out");
    workspace.run_command(&command, 0);
    let verdicts = workspace.read_verdicts("out");
    delete_file(&workspace, "out/machines.jsonl");
    workspace.run_command(&format!("{command} --timeout 1ms"), 4);
    assert_eq!(workspace.read_verdicts("out"), verdicts);
    workspace.run_command(&command, 0);
    assert!(workspace.get_path("out/machines.jsonl").exists());
    assert!(!workspace.get_path("out/farm").exists());
}

#[test]
fn local_campaign_ends_when_its_store_has_too_little_disk_space() {
    let workspace = Workspace::new();
    workspace.run_command(UNFINISHED_RUN, 4);
    let path = "out/farm/store-1/store.toml";
    let key = "min_free_disk_bytes";
    let text = workspace.read_text(path).replace(
        &format!("{key} = 268435456"),
        &format!("{key} = {}", i64::MAX),
    );
    workspace.write_file(path, text);
    let output = workspace.run_command(&UNFINISHED_RUN.replace("1s", "2m"), 4);
    assert_contains(&output.stderr, "free some space");
}

#[test]
fn every_file_of_a_campaign_is_protected() {
    let workspace = Workspace::new();
    workspace.run_command(FAILING_RUN, 1);
    for name in [
        "machines.jsonl",
        "revisions.jsonl",
        "gate_progress.jsonl",
        "problem_ids.json",
    ] {
        workspace.run_command(&format!("compare out out --output out/{name}"), 2);
        let path = format!("other/{name}");
        workspace.write_file(&path, "mine");
        workspace.run_command(&format!("{RUN} --seed-count 1 --output-directory other"), 2);
        assert_eq!(workspace.read_text(&path), "mine");
        delete_file(&workspace, &path);
    }
}

#[test]
fn failure_file_with_edited_options_does_not_replay() {
    let workspace = Workspace::new();
    let path = workspace.create_failure_file();
    let mut failure = workspace.read_json(&path);
    failure["engine_options"]["bug"] = "move_cycle".into();
    workspace.write_file(&path, failure.to_string());
    assert_contains(
        &workspace.run_command(&format!("replay {path}"), 3).stderr,
        "was altered",
    );
}

#[test]
fn copy_without_empty_directories_is_an_output_directory() {
    let workspace = Workspace::new();
    let command = format!("{RUN} --seed-count 2");
    workspace.run_command(&format!("{command} --output-directory out"), 0);
    fs::remove_dir(workspace.get_path("out/failures")).unwrap();
    assert_contains(
        &workspace.run_command("replay out", 0).stdout,
        "0 failure files",
    );
    workspace.run_command(&format!("{command} --known-failures out"), 0);
}

#[test]
fn default_directory_with_the_cpu_timeout_of_an_earlier_release_is_reused() {
    let workspace = Workspace::new();
    let command = format!("{RUN} --seed-count 2");
    workspace.run_command(&format!("{command} --cpu-timeout 5m"), 0);
    assert_contains(&workspace.run_command(&command, 0).stderr, "already holds");
}

#[test]
fn companion_files_of_macos_and_emacs_are_no_failure_files() {
    let workspace = Workspace::new();
    workspace.create_failure_file();
    for name in ["._0.json", ".#0.json"] {
        workspace.write_file(&format!("out/failures/{name}"), [0, 5, 22, 7, 255]);
    }
    assert_eq!(
        workspace.run_json_command("replay out/failures", 1)["error_count"],
        0
    );
}

#[test]
fn known_bug_of_every_seed_is_accepted_by_the_edits_of_its_remainders() {
    let workspace = Workspace::new();
    let run = "run --scenario quick --seed-count 3 --jobs 2 --engine-option bug=retry_after_close";
    let summary = workspace.run_json_command(&format!("{run} --output-directory old"), 1);
    assert_eq!(summary["pass_count"], 0);
    let gate = format!("{run} --baseline old --known-failures");
    workspace.query_json(&format!("{gate} old --output-directory masked"));
    workspace.run_command(&format!("{gate} masked --output-directory new"), 0);
}
