//! Expiry, revocation and replacement on a farm whose nodes all run from one directory.

use std::fs;

use rustix::process::Signal;

use crate::farm::FarmGuard;
use crate::workspace::{Workspace, assert_contains, send_signal, wait_until};

const NOTES: &str = "--farm farm/clients/notes";

fn count_warnings(workspace: &Workspace, path: &str) -> usize {
    let status = workspace.query_json(&format!("farm status {path}"));
    let certificates = status["certificates"].as_array().unwrap().iter();
    certificates
        .filter(|certificate| certificate["warning"].is_string())
        .count()
}

#[test]
fn farm_warns_of_an_expiry_stops_serving_after_it_and_resumes_after_a_renewal() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm --team notes --valid-for 30d", 0);
    workspace.run_command("farm up farm --jobs 1", 0);
    let warning = "renews it with `syncsim farm renew`";
    assert_contains(
        &workspace
            .run_command(&format!("campaign list {NOTES}"), 0)
            .stderr,
        warning,
    );
    assert_eq!(count_warnings(&workspace, "farm"), 5);
    for log in ["farm/store-1.log", "farm/worker-1.log"] {
        wait_until(|| workspace.read_text(log).contains(warning).then_some(()));
    }

    // On a loaded machine the certificates expire before the nodes confirm them.
    workspace
        .create_command("farm renew farm --valid-for 2s")
        .output()
        .unwrap();
    wait_until(|| {
        let advice = workspace.query_json("farm status farm")["advice"].to_string();
        advice
            .contains("has expired. Run: syncsim farm renew farm")
            .then_some(())
    });
    workspace.run_command("farm renew farm --valid-for 200d", 0);
    let output = workspace.run_command(
        &format!("run {NOTES} --scenario small.toml --seed-count 2"),
        0,
    );
    assert!(!output.stderr.contains(warning), "{}", output.stderr);
    assert_eq!(count_warnings(&workspace, "farm"), 0);
}

#[test]
fn farm_on_loopback_is_renewed_when_it_starts() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm --store-count 1 --team notes", 0);
    workspace.run_command("farm renew farm --valid-for 1s", 0);
    wait_until(|| {
        let certificates =
            workspace.query_json("farm status farm/clients/notes")["certificates"].to_string();
        certificates.contains("expired").then_some(())
    });
    workspace.run_command("farm up farm --no-workers", 0);
    assert_eq!(count_warnings(&workspace, "farm/clients/notes"), 0);
}

#[test]
fn expired_farm_on_loopback_is_renewed_however_short_its_validity() {
    let workspace = Workspace::new();
    workspace.run_command(
        "farm init farm --store-count 1 --team notes --valid-for 30d",
        0,
    );
    workspace.run_command("farm renew farm --valid-for 1s", 0);
    let _guard = FarmGuard(&workspace);
    wait_until(|| {
        let certificates = workspace.query_json("farm status farm")["certificates"].to_string();
        (certificates.matches("expired").count() == 3).then_some(())
    });
    workspace.run_command("farm up farm --no-workers", 0);
}

#[test]
fn status_of_a_directory_uses_a_team_that_has_not_expired() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command(
        "farm init farm --store-count 1 --team archive,notes --valid-for 30d",
        0,
    );
    workspace.run_command("farm up farm --no-workers", 0);
    workspace.run_command("farm renew farm --team archive --valid-for 1s", 0);
    wait_until(|| {
        let certificates = workspace.query_json("farm status farm")["certificates"].to_string();
        certificates.contains("expired").then_some(())
    });
    workspace.run_command("farm status farm --wait 1m", 0);
}

#[test]
fn revocation_ends_a_waiting_command_and_outlasts_a_restore_of_the_only_node() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm --store-count 1 --team notes,search", 0);
    let first_registry = workspace.read_text("farm/authority/registry.json");
    workspace.run_command("farm up farm --no-workers", 0);
    let campaign =
        workspace.run_command(&format!("campaign submit {NOTES} --scenario small.toml"), 0);
    let mut waiting =
        workspace.start_command(&format!("campaign wait {} {NOTES}", campaign.stdout.trim()));
    workspace.run_command("farm revoke farm --team notes", 0);
    assert_contains(&waiting.wait_for_exit(Some(2)), "revoked");

    workspace.run_command("farm down farm", 0);
    fs::remove_file(workspace.get_path("farm/store-1/data/registry.json")).unwrap();
    for directory in ["store-1", "worker", "clients/notes", "clients/search"] {
        workspace.write_file(&format!("farm/{directory}/registry.json"), &first_registry);
    }
    workspace.run_command("farm up farm --no-workers", 0);
    workspace.write_file("farm/clients/notes/registry.json", &first_registry);
    workspace.run_command(&format!("campaign list {NOTES}"), 2);
    workspace.run_command("farm add-team farm notes", 0);
    assert_eq!(
        workspace
            .run_json_command(&format!("campaign list {NOTES}"), 0)
            .as_array()
            .unwrap()
            .len(),
        1
    );
}

#[test]
fn revocation_on_loopback_succeeds_only_if_the_node_will_enforce_it() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command(
        "farm init farm --store-count 1 --team early,notes,search",
        0,
    );
    // The node may run from a copy of its directory.
    workspace.run_command("farm revoke farm --team early", 4);

    workspace.run_command("farm up farm --no-workers", 0);
    let process_id = workspace.read_process_id("farm", "store-1");
    send_signal(process_id, Signal::STOP);
    let output = workspace
        .create_command("farm revoke farm --team notes")
        .output();
    send_signal(process_id, Signal::CONT);
    assert_eq!(output.unwrap().status.code(), Some(4));
    workspace.run_command("farm publish farm", 0);
    workspace.run_command(&format!("campaign list {NOTES}"), 2);

    workspace.run_command("farm down farm", 0);
    workspace.run_command("farm revoke farm --team search", 0);
    workspace.run_command("farm up farm --no-workers", 0);
    workspace.run_command("campaign list --farm farm/clients/search", 2);
}

#[test]
fn commands_refuse_mistakes_and_the_replacement_of_a_majority() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm --team notes", 0);
    workspace.run_command("farm up farm --no-workers", 0);
    let status = workspace.run_json_command("farm status farm --wait 5m", 0);
    let get_replacement = |node: usize| {
        let address = status["stores"][node - 1]["address"].as_str().unwrap();
        format!("farm replace-node farm --node {node} --address {address}")
    };
    workspace.run_command(&get_replacement(1), 0);
    let registry = workspace.read_text("farm/authority/registry.json");
    for (command, expected) in [
        ("farm revoke farm", "--team"),
        ("farm revoke farm --team nots", "no record of team nots"),
        ("farm revoke farm --node 4", "no store node 4"),
        ("farm renew farm --team nots", "add-team"),
        ("farm renew farm --new-key", "--team"),
        ("farm renew farm --valid-for 0s", "1s to"),
        (&get_replacement(2), "could lose confirmed data"),
    ] {
        assert_contains(&workspace.run_command(command, 2).stderr, expected);
    }
    assert_eq!(
        workspace.read_text("farm/authority/registry.json"),
        registry
    );

    workspace.run_command("farm up farm --no-workers", 0);
    workspace.run_command("farm status farm --wait 5m", 0);
    workspace.run_command("farm revoke farm --node 2", 0);
    let stdout = workspace
        .run_command("farm status farm --wait 1s", 4)
        .stdout;
    assert_contains(
        &stdout,
        "store node 2 is revoked. Run: syncsim farm replace-node farm --node 2",
    );
    workspace.run_command(&get_replacement(2), 0);
}

#[test]
fn backup_is_restored_on_a_farm_whose_nodes_have_all_been_replaced() {
    for store_count in [1, 3] {
        let workspace = Workspace::new();
        let _guard = FarmGuard(&workspace);
        workspace.run_command(
            &format!("farm init farm --store-count {store_count} --team notes"),
            0,
        );
        workspace.run_command("farm up farm --no-workers", 0);
        workspace.run_command(&format!("campaign submit {NOTES} --scenario small.toml"), 0);
        let status = workspace.run_json_command("farm status farm --wait 5m", 0);
        workspace.run_command("farm down farm", 0);
        // Only the leader is certain to have the campaign.
        let leader = &status["leader"];
        for store in status["stores"].as_array().unwrap() {
            let address = store["address"].as_str().unwrap();
            let id = &store["id"];
            workspace.run_command(
                &format!("farm replace-node farm --node {id} --address {address} --force"),
                0,
            );
        }
        fs::rename(
            workspace.get_path(&format!("farm/store-{leader}-data-before-generation-2")),
            workspace.get_path(&format!("farm/store-{leader}/data")),
        )
        .unwrap();
        workspace.run_command("farm up farm --no-workers", 0);
        let campaigns = workspace.run_json_command(&format!("campaign list {NOTES}"), 0);
        assert_eq!(campaigns.as_array().unwrap().len(), 1);
    }
}
