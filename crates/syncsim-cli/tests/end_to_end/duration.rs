//! `--duration`: consecutive seeds until the time has passed, and never fewer than `--seed-count`.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::farm::FarmGuard;
use crate::workspace::{RUN, Workspace, assert_contains, send_signal, wait_until};

/// Returns the seed count of the complete campaign in `directory`.
fn check_complete_range(workspace: &Workspace, directory: &str, min_seed_count: u64) -> u64 {
    let summary = workspace.read_json(&format!("{directory}/summary.json"));
    assert_eq!(summary["complete"], true);
    assert_eq!(summary["min_seed_count"], min_seed_count);
    let verdicts = workspace.read_verdicts(directory);
    assert_eq!(summary["seed_count"], verdicts.len());
    for (seed, verdict) in verdicts.iter().enumerate() {
        assert_eq!(
            verdict["seed"].to_string().trim_matches('"'),
            seed.to_string()
        );
        assert_ne!(verdict["verdict"], "pending");
    }
    verdicts.len() as u64
}

#[test]
fn duration_requires_a_minimum_and_never_runs_fewer_seeds() {
    let workspace = Workspace::new();
    let output = workspace.run_command(&format!("{RUN} --duration 1s"), 2);
    assert_contains(&output.stderr, "--seed-count");
    let command = format!("{RUN} --duration 1ms --seed-count 50 --output-directory out");
    let output = workspace.run_command(&command, 0);
    assert_contains(&output.stdout, "50 seeds (at least 50, for 1.0ms)");
    assert_eq!(check_complete_range(&workspace, "out", 50), 50);
    let other_command = format!("{RUN} --seed-count 50 --output-directory out");
    assert_contains(
        &workspace.run_command(&other_command, 2).stderr,
        "duration of 1ms",
    );
}

#[test]
fn interrupted_duration_resumes_and_lost_files_are_computed_from_the_same_seeds() {
    let workspace = Workspace::new();
    let command = format!("{RUN} --duration 6s --seed-count 1 --output-directory out");
    let mut run = workspace.start_command(&command);
    let saved_count =
        wait_until(|| Some(workspace.wait_for_verdicts("out/farm")).filter(|&count| count > 1));
    send_signal(run.get_process_id(), Signal::INT);
    run.wait_for_exit(Some(4));
    assert_contains(&workspace.run_command(&command, 0).stderr, "Resuming");
    assert!(check_complete_range(&workspace, "out", 1) > saved_count);

    let verdicts = workspace.read_verdicts("out");
    assert_contains(&workspace.run_command(&command, 0).stderr, "already holds");
    std::fs::remove_file(workspace.get_path("out/verdicts.jsonl")).unwrap();
    workspace.run_command(&command, 0);
    assert!(workspace.read_verdicts("out") == verdicts);
}

#[test]
fn gate_judges_every_appended_seed_of_a_detached_campaign() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    std::fs::create_dir(workspace.get_path("known")).unwrap();
    workspace.run_command("farm init farm --store-count 1", 0);
    workspace.run_command("farm up farm --jobs 2", 0);
    let submit = "campaign submit --farm farm --scenario small.toml --seed-count 1 --duration 5s \
        --engine-option bug=duplicate_applied --known-failures known --idempotency-key night";
    let campaign = workspace.run_command(submit, 0).stdout.trim().to_owned();
    let status = workspace.run_json_command(&format!("campaign wait {campaign} --farm farm"), 1);
    assert_eq!(status["remaining_duration_seconds"], json!(0.0));
    assert_eq!(workspace.run_command(submit, 0).stdout.trim(), campaign);
    let export = format!("campaign export {campaign} --farm farm --output-directory out");
    let summary: Value = workspace.run_json_command(&export, 1);
    assert!(check_complete_range(&workspace, "out", 1) > 1);
    assert_eq!(summary["shrunk_count"], summary["fail_count"]);
    assert_eq!(
        summary["known_failures"]["new_seed_count"],
        summary["fail_count"]
    );
}
