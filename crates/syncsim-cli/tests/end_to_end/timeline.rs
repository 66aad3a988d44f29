//! A campaign shows where its time went. These tests check the accounting, and assert no speed.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::farm::FarmGuard;
use crate::workspace::{
    FAILING_RUN, Workspace, assert_contains, parse_json_lines, send_signal, wait_until,
};

fn get_number(value: &Value) -> f64 {
    value.as_f64().unwrap()
}

/// Checks the events against the totals that the store has saved with the results.
fn assert_every_execution_is_timed(workspace: &Workspace, directory: &str) -> Vec<Value> {
    let summary = workspace.read_json(&format!("{directory}/summary.json"));
    assert_eq!(summary["timeline"]["gaps"], json!([]));
    let costs = parse_json_lines(&workspace.read_text(&format!("{directory}/costs.jsonl")));
    let verdicts = workspace.read_verdicts(directory);
    assert!(
        costs
            .iter()
            .map(|cost| &cost["seed"])
            .eq(verdicts.iter().map(|verdict| &verdict["seed"]))
    );
    let mut total_seconds = 0.0;
    for cost in &costs {
        assert!(
            get_number(&cost["execution_count"]) >= 2.0
                && get_number(&cost["peak_memory_bytes"]) > 0.0,
            "{cost}"
        );
        total_seconds += get_number(&cost["cpu_seconds"]) * get_number(&cost["execution_count"]);
    }
    // A duplicate that ends after its campaign has an event, but no saved result.
    assert!(total_seconds > 0.999 * get_number(&summary["execution_cpu_seconds"]));
    let limit_cpu_seconds = get_number(&summary["timeline"]["limit_cpu_seconds"]);
    let seed_seconds: f64 = costs
        .iter()
        .map(|cost| get_number(&cost["cpu_seconds"]))
        .sum();
    assert!((limit_cpu_seconds / seed_seconds - 2.0).abs() < 0.1);
    costs
}

#[test]
fn run_reports_its_phases_and_the_cost_of_each_seed() {
    let workspace = Workspace::new();
    let stdout = workspace.run_command(FAILING_RUN, 1).stdout;
    assert_contains(&stdout, " times the limit of ");
    assert_contains(
        &workspace.read_text("out/report.html"),
        "<path class=\"use-shrink\"",
    );
    let costs = assert_every_execution_is_timed(&workspace, "out");
    for (cost, verdict) in costs.iter().zip(workspace.read_verdicts("out")) {
        assert_eq!(
            get_number(&cost["triage_cpu_seconds"]) > 0.0,
            verdict["verdict"] == "fail"
        );
    }
    let timeline = workspace.read_json("out/summary.json")["timeline"].take();
    let phases = timeline["phases"].as_array().unwrap().iter();
    let mut names = Vec::from_iter(phases.map(|phase| phase["name"].as_str().unwrap()));
    // Not every platform has line coverage.
    names.retain(|&name| name != "coverage");
    assert_eq!(
        names,
        ["start", "execution", "shrink", "export", "analysis"]
    );
    let shares = ["computing", "sending", "disk", "waiting"]
        .map(|name| get_number(&timeline["shares"][name]));
    assert!((shares.iter().sum::<f64>() - 1.0).abs() < 0.001);

    // The farm is gone now. Neither file is a reason to execute the seeds again.
    for name in ["costs.jsonl", "report.html"] {
        std::fs::remove_file(workspace.get_path("out").join(name)).unwrap();
    }
    assert_eq!(
        workspace.run_json_command(FAILING_RUN, 1)["timeline"],
        timeline
    );
}

#[test]
fn detached_campaign_keeps_its_timeline_through_the_loss_of_the_leader_and_a_restart() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command(
        "farm init farm --store-count 3 --team first --team second",
        0,
    );
    workspace.run_command("farm up farm --jobs 2", 0);
    let farm = "farm/clients/second/client.toml";
    let submit = format!("campaign submit --farm {farm} --scenario small.toml --seed-count 1000");
    let campaign = workspace.run_command(&submit, 0).stdout.trim().to_owned();
    // The directory has the certificate of each team, and another team's configuration only its own.
    wait_until(|| {
        let text = workspace
            .run_command("farm status farm --workers", 0)
            .stdout;
        text.contains(&format!("campaign {campaign}: "))
            .then_some(())
    });
    let foreign_status =
        workspace.run_json_command("farm status farm/clients/first/client.toml --workers", 0);
    assert_eq!(foreign_status["workers"][0]["tasks"], json!([]));

    workspace.wait_for_verdicts(farm);
    let leader = wait_until(|| workspace.query_json("farm status farm")["leader"].as_u64());
    send_signal(
        workspace.read_process_id("farm", &format!("store-{leader}")),
        Signal::KILL,
    );
    workspace.run_command(&format!("campaign wait {campaign} --farm {farm}"), 0);
    workspace.run_command("farm down farm", 0);
    workspace.run_command("farm up farm --no-workers", 0);
    let export = format!("campaign export {campaign} --farm {farm} --output-directory out");
    let timeline = workspace.run_json_command(&export, 0)["timeline"].take();
    assert!(
        get_number(&timeline["leader_change_count"]) >= 1.0,
        "{timeline}"
    );
    assert_every_execution_is_timed(&workspace, "out");
}
