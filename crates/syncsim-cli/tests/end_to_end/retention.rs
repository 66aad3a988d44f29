//! What the commands say of a campaign that has expired.

use crate::farm::FarmGuard;
use crate::workspace::{Workspace, assert_contains, wait_until};

const SPEC: &str =
    "--farm farm --scenario small.toml --seed-count 6 --engine-option bug=duplicate_applied";
/// The nights stay, and a campaign of the rule expires at once.
const POLICY: &str = "
[retention]
full_night_count = 90
summary_night_count = 365
min_idle_time = '1s'

[[retention.rules]]
labels = { event = 'pull_request' }
full_night_count = 0
";

#[test]
fn every_command_says_that_a_campaign_has_expired_and_then_that_it_is_revised() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm --store-count 1", 0);
    workspace.run_command("farm up farm --jobs 2", 0);
    let run_night = format!("run {SPEC} --output-directory night");
    let night_summary = workspace.run_json_command(&run_night, 1);
    let run = format!("run {SPEC} --label event=pull_request --output-directory out");
    let summary = workspace.run_json_command(&run, 1);
    let campaign = summary["campaign_id"].as_str().unwrap();
    // This later gate has another exit status, which does not change that of `wait`.
    let gate = "--known-failures night/failures --baseline night";
    workspace.run_command(
        &format!("campaign export {campaign} --farm farm --output-directory gated {gate}"),
        5,
    );
    workspace.run_command("farm down farm", 0);
    let config_path = "farm/store-1/store.toml";
    workspace.write_file(config_path, workspace.read_text(config_path) + POLICY);
    workspace.run_command("farm up farm --jobs 2", 0);

    let get_states = || {
        let list = workspace.run_json_command("campaign list --farm farm", 0);
        let find_state = |id: &serde_json::Value| {
            let entry = list
                .as_array()
                .unwrap()
                .iter()
                .find(|entry| entry["campaign_id"] == *id);
            entry.unwrap()["expired"].as_bool().unwrap()
        };
        [&night_summary, &summary].map(|summary| find_state(&summary["campaign_id"]))
    };
    wait_until(|| get_states()[1].then_some(()));
    assert_eq!(get_states(), [false, true]);
    assert_contains(
        &workspace.run_command("campaign list --farm farm", 0).stdout,
        "expired",
    );
    for (command, expected_status) in [("status", 1), ("wait", 1), ("cancel", 0)] {
        let output = workspace.run_command(
            &format!("campaign {command} {campaign} --farm farm"),
            expected_status,
        );
        assert_contains(&output.stdout, "It has expired");
        assert_contains(&output.stdout, "  Problem ");
    }
    let export = format!("campaign export {campaign} --farm farm --output-directory exported");
    assert_contains(&workspace.run_command(&export, 2).stderr, "has expired");
    assert!(!workspace.get_path("exported").exists());
    let accept = format!("campaign accept {campaign} --farm farm --known-failures known --force");
    assert_contains(&workspace.run_command(&accept, 2).stderr, "has expired");
    assert!(!workspace.get_path("known").exists());
    let history_command = "history --farm farm --label event=pull_request";
    let history = workspace.run_json_command(history_command, 0);
    assert_eq!(history["campaigns"][0]["expired"], true);
    let problem = history["problems"][0]["id"].as_str().unwrap();
    let save = format!("{history_command} --problem {problem} --save-example example.json");
    assert_contains(&workspace.run_command(&save, 0).stdout, ", expired");
    workspace.run_command("replay example.json", 1);
    assert_contains(&workspace.run_command(&run, 1).stderr, "has expired");
    assert_eq!(workspace.read_json("out/summary.json"), summary);

    let machines = crate::workspace::parse_json_lines(&workspace.read_text("out/machines.jsonl"));
    let machine = machines[0]["machines"][0].as_str().unwrap();
    workspace.run_command(&format!("farm discard-results farm --machine {machine}"), 0);
    let output = workspace.run_command(&format!("campaign status {campaign} --farm farm"), 4);
    assert_contains(&output.stdout, "expired and revised");
    let list = workspace.run_command("campaign list --farm farm", 0).stdout;
    let [header, row] = [list.lines().next(), list.lines().last()].map(Option::unwrap);
    assert_eq!(header.find("NAME"), row.find("reference"));
    assert_contains(&workspace.run_command(&run, 4).stderr, "was revised");
    std::fs::remove_file(workspace.get_path("out/summary.json")).unwrap();
    assert_contains(&workspace.run_command(&run, 2).stderr, "has expired");
}
