//! No command takes one campaign for another.

use std::fs;
use std::process::Command;

use serde_json::json;

use crate::farm::FarmGuard;
use crate::workspace::{Workspace, wait_until};

const PASSING_SPEC: &str = "--scenario small.toml --seed-count 6";
const FAILING_RUN: &str = "run --farm farm --scenario small.toml --seed-count 6 --engine-option bug=duplicate_applied --output-directory out";

/// Submits the failing campaign to a farm without workers, and returns its ID.
fn interrupt_failing_run(workspace: &Workspace) -> String {
    let _run = workspace.start_command(FAILING_RUN);
    wait_until(|| {
        let record = fs::read(workspace.get_path("out/campaign.json")).ok()?;
        let record: serde_json::Value = serde_json::from_slice(&record).ok()?;
        record["campaign_id"].as_u64().map(|id| id.to_string())
    })
}

fn run_passing_campaign(workspace: &Workspace, client: &str) -> u64 {
    let submit = format!("campaign submit --farm {client} {PASSING_SPEC}");
    let campaign = workspace.run_command(&submit, 0).stdout.trim().to_owned();
    workspace.run_command(&format!("campaign wait {campaign} --farm {client}"), 0);
    campaign.parse().unwrap()
}

fn assert_campaign_is_unknown(workspace: &Workspace, campaign: &str) {
    for subcommand in ["status", "wait", "export", "cancel"] {
        let output =
            workspace.run_command(&format!("campaign {subcommand} {campaign} --farm farm"), 2);
        assert!(output.stderr.contains("not found"), "{}", output.stderr);
    }
    // This must not delete the campaign that has the same sequence number.
    workspace.query_json(&format!("campaign delete {campaign} --farm farm"));
    let campaigns = workspace.run_json_command("campaign list --farm farm", 0);
    assert_eq!(campaigns.as_array().unwrap().len(), 1);
}

#[test]
fn campaign_that_a_restore_lost_is_unknown_and_runs_again() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm --store-count 1", 0);
    workspace.run_command("farm up farm --no-workers", 0);
    workspace.run_command("farm down farm", 0);
    let data_directory = workspace.get_path("farm/store-1/data");
    let backup_directory = workspace.get_path("backup");
    let mut copy = Command::new("cp");
    copy.arg("-a").arg(&data_directory).arg(&backup_directory);
    assert!(copy.status().unwrap().success());
    workspace.run_command("farm up farm --no-workers", 0);
    let lost_campaign = interrupt_failing_run(&workspace);

    workspace.run_command("farm down farm", 0);
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(&backup_directory, &data_directory).unwrap();
    fs::remove_file(workspace.get_path("farm/clients/default/state.json")).unwrap();
    workspace.run_command("farm up farm --jobs 2", 0);
    run_passing_campaign(&workspace, "farm");

    assert_campaign_is_unknown(&workspace, &lost_campaign);
    workspace.run_command(FAILING_RUN, 1);
}

#[test]
fn new_farm_does_not_answer_for_a_campaign_of_the_old_one() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm --store-count 1", 0);
    workspace.run_command("farm up farm --no-workers", 0);
    let lost_campaign = interrupt_failing_run(&workspace);
    let status = workspace.run_json_command("farm status farm", 0);
    let address = status["stores"][0]["address"].as_str().unwrap();

    workspace.run_command("farm down farm", 0);
    fs::remove_dir_all(workspace.get_path("farm")).unwrap();
    workspace.run_command(&format!("farm init farm --store-address {address}"), 0);
    workspace.run_command("farm up farm --jobs 2", 0);
    run_passing_campaign(&workspace, "farm");

    assert_campaign_is_unknown(&workspace, &lost_campaign);
    let output = workspace.run_command(FAILING_RUN, 2);
    assert!(output.stderr.contains("holds another campaign"));
}

/// A farm of the first release assigned IDs again, and its output directories still hold them.
#[test]
fn output_directory_whose_id_names_another_campaign_gets_its_own_verdicts() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm --store-count 1 --team default,other", 0);
    workspace.run_command("farm up farm --jobs 2", 0);
    for client in ["farm", "farm/clients/other"] {
        let passing_campaign = run_passing_campaign(&workspace, client);
        let expected = workspace.run_json_command(FAILING_RUN, 1);
        let mut record = workspace.read_json("out/campaign.json");
        record["campaign_id"] = json!(passing_campaign);
        workspace.write_file("out/campaign.json", record.to_string());
        fs::remove_file(workspace.get_path("out/summary.json")).unwrap();
        let summary = workspace.run_json_command(FAILING_RUN, 1);
        assert_eq!(summary["campaign_id"], expected["campaign_id"]);
    }
}
