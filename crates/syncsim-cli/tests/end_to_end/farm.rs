//! A farm that is started by hand, and the `campaign` commands.

use rustix::process::Signal;
use serde_json::json;

pub use crate::workspace::FarmGuard;
use crate::workspace::{FAILING_RUN, Workspace, assert_contains, send_signal, wait_until};

const SPEC: &str = "--scenario small.toml --seed-count 6 --engine-option bug=duplicate_applied";

#[test]
fn campaign_survives_a_restart_of_the_farm_and_exports_like_a_run() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm --store-count 3", 0);
    workspace.run_command("farm up farm --no-workers", 0);
    let submit = format!("campaign submit --farm farm {SPEC} --idempotency-key nightly");
    let campaign = workspace.run_command(&submit, 0).stdout.trim().to_owned();
    assert_eq!(workspace.run_command(&submit, 0).stdout.trim(), campaign);
    assert_eq!(
        workspace.run_json_command(
            &format!("campaign wait {campaign} --farm farm --timeout 2s"),
            4
        )["state"],
        "queued"
    );

    workspace.run_command("farm down farm", 0);
    assert_eq!(
        workspace.run_json_command("farm status farm", 4)["processes"],
        json!([])
    );
    assert_contains(
        &workspace
            .run_command("campaign list --farm farm --retry-timeout 100ms", 4)
            .stderr,
        "unreachable",
    );
    workspace.run_command("farm up farm --jobs 2", 0);
    assert_contains(
        &workspace
            .run_command(
                &format!("campaign status {campaign} --farm farm --watch"),
                1,
            )
            .stdout,
        "complete",
    );

    let status_command = format!("campaign status {campaign} --farm farm");
    let status = workspace.run_json_command(&status_command, 1);
    let problems = status["problems"].as_array().unwrap();
    let counts = problems
        .iter()
        .map(|group| group["failure_count"].as_u64().unwrap());
    assert_eq!(status["fail_count"], counts.sum::<u64>());
    assert_contains(
        &workspace.run_command(&status_command, 1).stdout,
        &format!("Problem 1: {}", problems[0]["title"].as_str().unwrap()),
    );

    workspace.run_command(&format!("campaign export {campaign} --farm farm/clients/default/client.toml --output-directory exported"), 1);
    workspace.run_command(
        &format!("run --farm farm {SPEC} --output-directory remote"),
        1,
    );
    workspace.run_command(
        &format!("run --farm farm {SPEC} --output-directory remote"),
        1,
    );
    assert_eq!(
        workspace
            .run_json_command("campaign list --farm farm", 0)
            .as_array()
            .unwrap()
            .len(),
        2
    );
    workspace.run_command(
        &format!("campaign export {campaign} --farm farm --output-directory remote"),
        2,
    );
    workspace.run_command(FAILING_RUN, 1);
    assert_eq!(
        workspace.read_verdicts("exported"),
        workspace.read_verdicts("out")
    );
    assert_eq!(
        workspace.read_verdicts("remote"),
        workspace.read_verdicts("out")
    );
    workspace.run_command("replay exported", 1);

    // The results of a deleted campaign exist only in the output directory, so they are kept.
    let summary = workspace.read_json("remote/summary.json");
    let remote_campaign = summary["campaign_id"].as_str().unwrap();
    workspace.run_command(&format!("campaign delete {remote_campaign} --farm farm"), 0);
    assert_eq!(
        workspace.run_json_command(
            &format!("run --farm farm {SPEC} --output-directory remote"),
            1
        ),
        summary
    );
}

#[test]
fn canceled_campaign_is_never_a_success_and_can_be_deleted() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm --store-count 1 --team notes", 0);
    workspace.run_command("farm up farm --jobs 1", 0);
    let campaign = workspace
        .run_command(
            "campaign submit --farm farm --scenario small.toml --seed-count 100000",
            0,
        )
        .stdout;
    let target = format!("{} --farm farm/clients/notes", campaign.trim());
    workspace.wait_for_verdicts("farm");
    workspace.run_command(&format!("campaign delete {target}"), 2);
    let other_team = workspace
        .run_command("farm add-team farm calendar", 0)
        .stdout;
    workspace.run_command(
        &format!("campaign cancel {} --farm {other_team}", campaign.trim()),
        2,
    );

    assert_eq!(
        workspace.run_json_command(&format!("campaign cancel {target}"), 0)["state"],
        "canceled"
    );
    workspace.run_command(&format!("campaign wait {target}"), 4);
    let summary = workspace.run_json_command(
        &format!("campaign export {target} --output-directory out"),
        4,
    );
    assert_eq!(
        (&summary["complete"], &summary["fail_count"]),
        (&json!(false), &json!(0))
    );
    workspace.run_command(&format!("campaign delete {target}"), 0);
    workspace.run_command(&format!("campaign status {target}"), 2);
}

#[test]
fn farm_up_starts_only_the_nodes_that_are_not_running() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm --store-count 1", 0);
    workspace.run_command("farm up farm --jobs 2", 0);
    let read_process_ids =
        || ["store-1", "worker-1", "worker-2"].map(|name| workspace.read_process_id("farm", name));
    let before = read_process_ids();
    send_signal(before[1], Signal::KILL);
    wait_until(|| {
        (workspace.query_json("farm status farm")["processes"]
            .as_array()?
            .len()
            == 2)
            .then_some(())
    });
    workspace.run_command("farm up farm --jobs 2", 0);
    let after = read_process_ids();
    assert_eq!([after[0], after[2]], [before[0], before[2]]);
    assert_contains(
        &workspace.run_command("farm status farm", 0).stdout,
        &format!("worker-1: {}", after[1]),
    );
    assert_ne!(after[1], before[1]);
    let log = workspace.read_text("farm/store-1.log");
    assert!(!log.is_empty() && !log.contains('\x1b'), "{log}");
}
