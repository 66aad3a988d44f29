//! Worker processes that are paused, or whose cache is corrupt.

use std::collections::BTreeSet;

use rustix::process::Signal;

use crate::farm::FarmGuard;
use crate::workspace::{
    BackgroundCommand, RUN, Workspace, assert_contains, parse_json_lines, send_signal, wait_until,
};

const SUBMIT: &str = "campaign submit --farm farm --scenario small.toml";

pub fn start_store(workspace: &Workspace) -> FarmGuard<'_> {
    let guard = FarmGuard(workspace);
    workspace.run_command("farm init farm --store-count 1", 0);
    workspace.run_command("farm up farm --no-workers", 0);
    guard
}

pub fn start_worker(workspace: &Workspace, name: &str) -> BackgroundCommand {
    workspace.start_command(&format!(
        "worker --config farm/worker/worker.toml --jobs 1 --machine-name {name} \
         --cache-directory {name} --history-file {name}.jsonl"
    ))
}

/// Returns the IDs of the results that the worker's history shows as confirmed.
fn read_confirmed_executions(workspace: &Workspace, name: &str) -> BTreeSet<String> {
    let history = parse_json_lines(&workspace.read_text(&format!("{name}.jsonl")));
    let confirmed = history
        .windows(2)
        .filter(|pair| pair[1]["event"] == "confirmed");
    confirmed
        .inspect(|pair| assert_eq!(pair[0]["sequence"], pair[1]["sequence"]))
        .flat_map(|pair| pair[0]["batches"].as_array().unwrap())
        .flat_map(|batch| batch["results"].as_array().unwrap())
        .map(|result| result["execution_id"].to_string())
        .collect()
}

#[test]
fn paused_worker_changes_no_verdict_and_works_again_when_resumed() {
    let workspace = Workspace::new();
    let _guard = start_store(&workspace);
    let paused = start_worker(&workspace, "paused");
    let campaign = workspace
        .run_command(&format!("{SUBMIT} --seed-count 1000"), 0)
        .stdout;
    workspace.wait_for_verdicts("farm");
    send_signal(paused.get_process_id(), Signal::STOP);
    let other = start_worker(&workspace, "other");
    workspace.run_command(&format!("campaign wait {campaign} --farm farm"), 0);
    drop(other);

    send_signal(paused.get_process_id(), Signal::CONT);
    workspace.run_command("run --farm farm --scenario small.toml --seed-count 5", 0);
    workspace.run_command(
        &format!("campaign export {campaign} --farm farm --output-directory out"),
        0,
    );
    workspace.run_command(
        &format!("{RUN} --seed-count 1000 --output-directory undisturbed"),
        0,
    );
    assert!(workspace.read_verdicts("out") == workspace.read_verdicts("undisturbed"));
}

#[test]
fn corrupt_cached_build_is_downloaded_again() {
    let workspace = Workspace::new();
    let _guard = start_store(&workspace);
    let run = "run --farm farm --scenario small.toml --seed-count 5 --output-directory";
    let worker = start_worker(&workspace, "worker");
    workspace.run_command(&format!("{run} first"), 0);
    wait_until(|| (read_confirmed_executions(&workspace, "worker").len() == 10).then_some(()));
    drop(worker);

    let names = workspace.list_directory("worker/blobs").into_iter();
    let paths = names.map(|name| workspace.get_path(&format!("worker/blobs/{name}")));
    let path = paths
        .max_by_key(|path| path.metadata().unwrap().len())
        .unwrap();
    let content = std::fs::read(&path).unwrap();
    let permissions = path.metadata().unwrap().permissions();
    let mut corrupt_content = content.clone();
    corrupt_content[content.len() / 2] ^= 1;
    std::fs::remove_file(&path).unwrap();
    std::fs::write(&path, corrupt_content).unwrap();
    std::fs::set_permissions(&path, permissions).unwrap();

    let mut worker = start_worker(&workspace, "worker");
    workspace.run_command(&format!("{run} second"), 0);
    send_signal(worker.get_process_id(), Signal::TERM);
    assert_contains(
        &worker.wait_for_exit(Some(0)),
        "the cached build is corrupt",
    );
    assert!(std::fs::read(&path).unwrap() == content);
    assert_eq!(
        workspace.read_verdicts("first"),
        workspace.read_verdicts("second")
    );
}

#[test]
fn worker_without_a_usable_cache_directory_runs_builds_from_a_temporary_one() {
    let workspace = Workspace::new();
    let _guard = start_store(&workspace);
    workspace.write_file("worker/blobs", "not a directory");
    let mut worker = start_worker(&workspace, "worker");
    workspace.run_command(
        "run --farm farm --scenario small.toml --seed-count 2 --timeout 5m",
        0,
    );
    send_signal(worker.get_process_id(), Signal::TERM);
    assert_contains(&worker.wait_for_exit(Some(0)), "using TMPDIR instead");
}

#[test]
fn shrink_with_helpers_gives_the_plan_of_a_single_worker() {
    let workspace = Workspace::new();
    let _guard = start_store(&workspace);
    // This search needs samples, and has many rejected candidates in a row. Other workers can execute both.
    let shrink_seed = || {
        let run = "run --farm farm --scenario release --first-seed 9040945 --seed-count 1 \
                   --engine-option bug=backend_ack_before_write --timeout 10m --overwrite \
                   --engine-option protocol_change=longer_backoff \
                   --output-directory out";
        workspace.run_command(run, 1);
        let failure = workspace.read_json("out/failures/9040945.json");
        assert_eq!(failure["shrunk_failure"]["status"], "complete");
        failure["shrunk_failure"].clone()
    };
    let names = ["a", "b", "c"];
    let _first_worker = start_worker(&workspace, names[0]);
    let expected = shrink_seed();
    assert!(
        expected["execution_count"].as_u64().unwrap() > 200,
        "the search is too short for helpers; choose another seed"
    );
    let _other_workers = [names[1], names[2]].map(|name| start_worker(&workspace, name));
    // A worker helps only once it has the build, which may be after the first search.
    let has_used_helpers = (0..3).any(|_| {
        assert_eq!(shrink_seed(), expected);
        names
            .iter()
            .any(|name| has_shrink_with_helpers(&workspace, name))
    });
    assert!(has_used_helpers);
}

fn has_shrink_with_helpers(workspace: &Workspace, name: &str) -> bool {
    let history = parse_json_lines(&workspace.read_text(&format!("{name}.jsonl")));
    let batches = history.iter().filter_map(|line| line["batches"].as_array());
    batches
        .flatten()
        .flat_map(|batch| batch["shrinks"].as_array().unwrap())
        .filter_map(|shrink| shrink["helper_machines"].as_array())
        .any(|machines| !machines.is_empty())
}
