//! Killed nodes and interrupted commands cost time, but change no verdict.

use std::collections::BTreeSet;
use std::process::Command;

use rustix::process::Signal;

use crate::workspace::{RUN, Workspace, assert_contains, send_signal, wait_until};

/// Long enough that a fault arrives in mid-campaign, and with failures so that shrinking is hit too.
const CAMPAIGN: &str =
    "--seed-count 600 --engine-option bug=duplicate_applied --max-shrink-count 5";

fn assert_equals_undisturbed_run(workspace: &Workspace) {
    workspace.run_command(
        &format!("{RUN} {CAMPAIGN} --output-directory undisturbed"),
        1,
    );
    // Which failures are shrunk, and so have a problem, depends on the order of their verdicts.
    let read_verdicts = |directory| {
        let mut verdicts = workspace.read_verdicts(directory);
        let problems = verdicts.iter_mut().map(|verdict| verdict["problem"].take());
        assert_eq!(problems.filter(|problem| problem.is_string()).count(), 5);
        verdicts
    };
    assert!(read_verdicts("out") == read_verdicts("undisturbed"));
    assert_eq!(
        workspace.list_directory("out/failures"),
        workspace.list_directory("undisturbed/failures")
    );
}

/// Returns the ID and parent ID of each process that is not a zombie.
fn list_processes() -> Vec<(i32, i32)> {
    let output = Command::new("ps")
        .args(["-A", "-o", "pid=,ppid=,stat="])
        .output()
        .unwrap();
    let parse_line = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [id, parent_id, state] if !state.starts_with('Z') => {
            Some((id.parse().unwrap(), parent_id.parse().unwrap()))
        }
        _ => None,
    };
    String::from_utf8(output.stdout)
        .unwrap()
        .lines()
        .filter_map(parse_line)
        .collect()
}

fn list_process_tree(root_id: i32) -> BTreeSet<i32> {
    let processes = list_processes();
    let mut tree = BTreeSet::new();
    let mut pending_ids = vec![root_id];
    while let Some(id) = pending_ids.pop() {
        tree.insert(id);
        pending_ids.extend(
            processes
                .iter()
                .filter(|(_, parent_id)| *parent_id == id)
                .map(|(child_id, _)| child_id),
        );
    }
    tree
}

#[test]
fn killed_worker_and_leader_change_no_verdict() {
    let workspace = Workspace::new();
    let mut run = workspace.start_command(&format!(
        "{RUN} {CAMPAIGN} --store-count 3 --output-directory out"
    ));
    workspace.wait_for_verdicts("out/farm");
    let leader = wait_until(|| workspace.query_json("farm status out")["leader"].as_u64());
    for name in ["worker-1", &format!("store-{leader}")] {
        send_signal(workspace.read_process_id("out/farm", name), Signal::KILL);
    }
    assert_contains(
        &run.wait_for_exit(Some(1)),
        &format!("store-{leader} ended with signal: 9"),
    );
    assert_equals_undisturbed_run(&workspace);
}

#[test]
fn killed_run_leaves_no_process_and_resumes() {
    let workspace = Workspace::new();
    let command = format!("{RUN} {CAMPAIGN} --output-directory out");
    let mut run = workspace.start_command(&command);
    let saved_count = workspace.wait_for_verdicts("out/farm");
    let tree = list_process_tree(run.get_process_id());
    assert!(
        tree.len() >= 5,
        "expected the command, a store node, two workers and a runner: {tree:?}"
    );
    send_signal(run.get_process_id(), Signal::KILL);
    run.wait_for_exit(None);
    wait_until(|| {
        list_processes()
            .iter()
            .all(|(id, _)| !tree.contains(id))
            .then_some(())
    });
    assert!(!workspace.get_path("out/summary.json").exists());

    let stderr = workspace.run_command(&command, 1).stderr;
    let resumed_count = stderr
        .split(" with a saved verdict")
        .next()
        .unwrap()
        .rsplit(' ')
        .next()
        .unwrap();
    assert!(
        resumed_count.replace(',', "").parse::<u64>().unwrap() >= saved_count,
        "{stderr}"
    );
    assert_equals_undisturbed_run(&workspace);
}

#[test]
fn interrupted_run_writes_consistent_partial_results_and_resumes() {
    let workspace = Workspace::new();
    let command = format!("{RUN} {CAMPAIGN} --output-directory out");
    let mut run = workspace.start_command(&command);
    workspace.wait_for_verdicts("out/farm");
    send_signal(run.get_process_id(), Signal::INT);
    assert_contains(&run.wait_for_exit(Some(4)), "INCOMPLETE");
    let summary = workspace.read_json("out/summary.json");
    let verdicts = workspace.read_verdicts("out");
    assert_eq!(
        (summary["complete"].as_bool(), verdicts.len()),
        (Some(false), 600)
    );
    for verdict in ["pass", "fail", "pending"] {
        let count = verdicts
            .iter()
            .filter(|line| line["verdict"] == verdict)
            .count();
        assert_eq!(summary[format!("{verdict}_count")], count, "{verdict}");
    }
    assert_contains(&workspace.read_text("out/junit.xml"), "type=\"incomplete\"");
    workspace.run_command(&command, 1);
    assert_equals_undisturbed_run(&workspace);
}

#[test]
fn timeout_is_never_a_success() {
    let workspace = Workspace::new();
    let output = workspace.run_command(
        &format!("{RUN} --seed-count 200000 --timeout 1ms --output-directory out"),
        4,
    );
    assert_contains(&output.stderr, "--timeout 1ms has ended");
    assert_eq!(workspace.read_json("out/summary.json")["complete"], false);
}
