//! `syncsim farm discard-results` on a farm with real workers.

use std::collections::BTreeSet;

use crate::workers::{start_store, start_worker};
use crate::workspace::{Workspace, assert_contains, parse_json_lines, wait_until};

const RUN: &str = "run --farm farm --scenario small.toml --engine-option bug=duplicate_applied \
                   --timeout 5m";
const BACKUP_COMMAND: &str = "cp -a farm/store-1/data backup";
const RESTORE_COMMAND: &str =
    "rm -r farm/store-1/data farm/clients/*/state.json && mv backup farm/store-1/data";

/// Runs `shell_command` while the store is stopped.
fn restart_store(workspace: &Workspace, shell_command: &str) {
    workspace.run_command("farm down farm", 0);
    (workspace.with_program("sh".into())).run_command(&format!("-c '{shell_command}'"), 0);
    workspace.run_command("farm up farm --no-workers", 0);
}

/// Returns the machines of each seed's results.
fn read_machines(workspace: &Workspace, directory: &str) -> Vec<BTreeSet<String>> {
    let lines = parse_json_lines(&workspace.read_text(&format!("{directory}/machines.jsonl")));
    let expand_line = |line: serde_json::Value| {
        let machines = serde_json::from_value(line["machines"].clone()).unwrap();
        vec![machines; line["seed_count"].as_u64().unwrap() as usize]
    };
    lines.into_iter().flat_map(expand_line).collect()
}

#[test]
fn discarded_seeds_run_again_on_two_other_machines() {
    let workspace = Workspace::new();
    let _guard = start_store(&workspace);
    let _suspect = start_worker(&workspace, "suspect");
    let first =
        workspace.run_json_command(&format!("{RUN} --seed-count 6 --output-directory out"), 1);
    let expected = workspace.read_verdicts("out");
    assert_eq!(
        read_machines(&workspace, "out"),
        vec![["suspect".into()].into(); 6]
    );

    let _others = ["a", "b"].map(|name| start_worker(&workspace, name));
    // Both must have the build, or the farm would rightly run both executions on one.
    let mut ready_machines = BTreeSet::new();
    wait_until(|| {
        let options = "--first-seed 100 --seed-count 30 --max-shrink-count 0 --overwrite";
        workspace.run_command(&format!("{RUN} {options} --output-directory other"), 1);
        ready_machines.extend(read_machines(&workspace, "other").into_iter().flatten());
        (ready_machines.contains("a") && ready_machines.contains("b")).then_some(())
    });

    workspace.run_command("farm discard-results farm --machine absent", 2);
    let output = workspace.run_command("farm discard-results farm --machine suspect", 0);
    assert_contains(&output.stdout, "results of machine \"suspect\"");
    let campaign = format!("{} --farm farm", first["campaign_id"].as_str().unwrap());
    workspace.run_command(&format!("campaign wait {campaign}"), 1);
    workspace.run_command(
        &format!("campaign export {campaign} --output-directory out"),
        1,
    );
    let summary = workspace.read_json("out/summary.json");
    assert_eq!(summary["revision"], 6);
    assert_eq!(summary["shrunk_count"], first["shrunk_count"]);
    assert_eq!(workspace.read_verdicts("out"), expected);
    assert_eq!(
        read_machines(&workspace, "out"),
        vec![["a".into(), "b".into()].into(); 6]
    );
    let revisions = parse_json_lines(&workspace.read_text("out/revisions.jsonl"));
    assert_eq!(revisions.len(), 6);
    assert!(revisions.iter().all(|line| line["is_changed"] == false));
}

#[test]
fn run_exports_a_revision_that_has_the_number_of_one_that_a_restore_has_lost() {
    let workspace = Workspace::new();
    let _guard = start_store(&workspace);
    let run = "run --farm farm --scenario small.toml --seed-count 2 --timeout 5m \
               --output-directory out";
    let first_worker = start_worker(&workspace, "first");
    let campaign = workspace.run_json_command(run, 0)["campaign_id"].clone();
    let wait = format!("campaign wait {} --farm farm", campaign.as_str().unwrap());
    drop(first_worker);
    restart_store(&workspace, BACKUP_COMMAND);
    let rerun_seeds_twice = |machines: [&str; 2]| {
        for (discarded, machine) in ["first", machines[0]].into_iter().zip(machines) {
            workspace.run_command(
                &format!("farm discard-results farm --machine {discarded}"),
                0,
            );
            let _worker = start_worker(&workspace, machine);
            workspace.run_command(&wait, 0);
        }
        assert_eq!(workspace.run_json_command(run, 0)["revision"], 4);
    };
    rerun_seeds_twice(["second", "third"]);
    restart_store(&workspace, RESTORE_COMMAND);

    // The directory keeps a revision that the farm has merely lost.
    assert_eq!(workspace.run_json_command(run, 0)["revision"], 4);
    rerun_seeds_twice(["fourth", "fifth"]);
    assert_eq!(
        read_machines(&workspace, "out"),
        vec![["fifth".into()].into(); 2]
    );
}

#[test]
fn gate_runs_again_after_a_discard_that_has_the_number_of_one_that_a_restore_has_lost() {
    let workspace = Workspace::new();
    let _guard = start_store(&workspace);
    let run = format!("{RUN} --seed-count 2 --output-directory out");
    // The gate's verdict does not matter here.
    let run_gate = || {
        let command = format!("{run} --known-failures base/failures");
        let output = workspace.create_command(&command).output().unwrap();
        let messages = String::from_utf8_lossy(&output.stderr);
        assert!(
            matches!(output.status.code(), Some(0 | 1 | 5)),
            "{messages}"
        );
        assert_contains(&messages, "with the known failures");
    };
    let worker = start_worker(&workspace, "seeds");
    workspace.run_command(&run, 1);
    drop(worker);
    (workspace.with_program("cp".into())).run_command("-r out base", 0);
    let worker = start_worker(&workspace, "tasks");
    // Without a connected worker, the gate would run on this machine.
    let other_run = "run --farm farm --scenario small.toml --seed-count 2 --output-directory other";
    workspace.run_command(other_run, 0);
    run_gate();
    drop(worker);
    restart_store(&workspace, BACKUP_COMMAND);
    let _worker = start_worker(&workspace, "other");
    for is_restored in [false, true] {
        if is_restored {
            restart_store(&workspace, RESTORE_COMMAND);
        }
        workspace.run_command("farm discard-results farm --machine tasks", 0);
        run_gate();
        assert_eq!(workspace.read_json("out/summary.json")["revision"], 1);
    }
}
