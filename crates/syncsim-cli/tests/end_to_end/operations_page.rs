//! Follows each recipe of docs/farm/operations.md literally, while a campaign runs.
//!
//! Each machine is a directory with its own loopback address. `ssh` and `scp` are shell functions
//! that act on those directories.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};
use syncsim_farm::id::generate_random_u64;

use crate::workspace::{Workspace, assert_contains, send_signal, wait_until};

const PAGE: &str = include_str!("../../../../docs/farm/operations.md");
/// The block with the variables, and the recipe that needs an earlier release and has its own test.
const OTHER_HEADINGS: [&str; 2] = ["Set-up", "Upgrade"];
const REMOTE_COMMANDS: &str = r#"
set -euo pipefail
ssh() { local host=$1; shift; mkdir -p "machines/$host"; (cd "machines/$host" && bash -c "$*"); }
scp() { local target=${*: -1}; cp "${@:1:$#-1}" "machines/${target/://}"; }
"#;
const NOTES: &str = "--farm laptop/notes";
const FINISHED_SPEC: &str =
    "--scenario small.toml --seed-count 6 --engine-option bug=duplicate_applied";

/// Returns the shell blocks of the page by their headings.
fn extract_recipes() -> BTreeMap<&'static str, String> {
    let mut recipes = BTreeMap::<_, String>::new();
    let mut heading = "";
    let mut language = None;
    for line in PAGE.lines() {
        match (language, line.strip_prefix("```")) {
            (None, Some(name)) => language = Some(name),
            (Some(_), Some(_)) => language = None,
            (Some("sh"), None) => recipes.entry(heading).or_default().extend([line, "\n"]),
            (None, None) if line.starts_with('#') => heading = line.trim_start_matches(['#', ' ']),
            _ => {}
        }
    }
    recipes
}

struct Fleet {
    workspace: Workspace,
    stores: Vec<String>,
    worker: String,
    spare: String,
    /// The recipes that have not been followed yet.
    recipes: BTreeMap<&'static str, String>,
}

impl Fleet {
    fn new(store_count: u8) -> Self {
        let [first, second, ..] = generate_random_u64().to_le_bytes();
        let create_host = |index| format!("127.{}.{second}.{index}", first.max(1));
        let mut recipes = extract_recipes();
        recipes.retain(|heading, _| !OTHER_HEADINGS.contains(heading));
        Self {
            workspace: Workspace::new(),
            stores: (1..=store_count).map(create_host).collect(),
            worker: create_host(10),
            spare: create_host(20),
            recipes,
        }
    }

    #[track_caller]
    fn follow_recipe(&mut self, heading: &str) {
        let recipe = self.recipes.remove(heading).expect(heading);
        self.run_script(&recipe);
    }

    #[track_caller]
    fn run_script(&self, script: &str) {
        let stores: String = (1..)
            .zip(&self.stores)
            .map(|(node, host)| format!(" [{node}]={host}"))
            .collect();
        let variables = format!(
            "stores=({stores}); workers=({}); spare={}; jobs=1",
            self.worker, self.spare
        );
        let program_directory = Path::new(env!("CARGO_BIN_EXE_syncsim")).parent().unwrap();
        let output = Command::new("bash")
            .args(["-c", &format!("{REMOTE_COMMANDS}{variables}\n{script}")])
            .current_dir(self.workspace.get_path(""))
            .env(
                "PATH",
                format!(
                    "{}:{}",
                    program_directory.display(),
                    std::env::var("PATH").unwrap()
                ),
            )
            .env_remove("SYNCSIM_FARM")
            .output()
            .unwrap();
        let text = [output.stdout, output.stderr].concat();
        assert!(
            output.status.success(),
            "{script}\n{}",
            String::from_utf8_lossy(&text)
        );
    }

    fn read_process_id(&self, host: &str, node_name: &str) -> i32 {
        self.workspace
            .read_process_id(&format!("machines/{host}/farm"), node_name)
    }

    /// Returns the process IDs of the worker and of all store nodes but node 2.
    fn list_other_process_ids(&self) -> Vec<i32> {
        let stores = (1..).zip(&self.stores).filter(|&(node, _)| node != 2);
        let stores =
            stores.map(|(node, host)| self.read_process_id(host, &format!("store-{node}")));
        stores
            .chain([self.read_process_id(&self.worker, "worker-1")])
            .collect()
    }

    fn submit_campaign(&self, spec: &str) -> String {
        let output = self
            .workspace
            .run_command(&format!("campaign submit {NOTES} {spec}"), 0);
        output.stdout.trim().to_owned()
    }

    fn count_passes(&self, campaign: &str) -> u64 {
        let status = self.workspace.query_json(&format!(
            "campaign status {campaign} {NOTES} --retry-timeout 5m"
        ));
        status["pass_count"]
            .as_u64()
            .unwrap_or_else(|| panic!("{status}"))
    }

    /// Asserts that `campaign` has lost none of `pass_count` verdicts, and waits for further ones.
    #[track_caller]
    fn wait_for_progress(&self, campaign: &str, pass_count: &mut u64) {
        let present_count = self.count_passes(campaign);
        assert!(
            present_count >= *pass_count,
            "{present_count} of {pass_count} verdicts are left"
        );
        *pass_count =
            wait_until(|| Some(self.count_passes(campaign)).filter(|&count| count > present_count));
    }

    fn export_verdicts(&self, campaign: &str, directory: &str) -> Vec<Value> {
        (self.workspace).run_command(
            &format!("campaign export {campaign} {NOTES} --output-directory {directory}"),
            1,
        );
        self.workspace.read_verdicts(directory)
    }

    #[track_caller]
    fn assert_search_is_revoked(&self) {
        let output = self
            .workspace
            .run_command("campaign list --farm laptop/search --retry-timeout 5m", 2);
        assert_contains(&output.stderr, "team search has been revoked");
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        let machines = std::fs::read_dir(self.workspace.get_path("machines"));
        for machine in machines.into_iter().flatten().flatten() {
            _ = self
                .workspace
                .create_command("farm down")
                .arg(machine.path().join("farm"))
                .output();
        }
    }
}

/// Kills node 2 and restarts so many others that the farm cannot serve, and replaces node 2.
fn replace_dead_node(fleet: &mut Fleet) {
    let old_host = fleet.stores[1].clone();
    send_signal(fleet.read_process_id(&old_host, "store-2"), Signal::KILL);
    for action in ["down", "up"] {
        for host in &fleet.stores[2..=fleet.stores.len() / 2 + 1] {
            fleet.run_script(&format!("ssh {host} syncsim farm {action} farm"));
        }
    }
    let status = fleet.workspace.run_json_command("farm status farm", 4);
    assert!(
        status["awaited_stores"]
            .as_array()
            .unwrap()
            .contains(&json!(2)),
        "{status}"
    );
    assert_contains(
        &status["advice"].to_string(),
        "syncsim farm replace-node farm --node 2 --address",
    );

    let process_ids = fleet.list_other_process_ids();
    fleet.follow_recipe("Replacing a node");
    fleet.stores[1] = fleet.spare.clone();
    let old_node = format!("store --config machines/{old_host}/farm/store-2/store.toml");
    assert_contains(
        &fleet
            .workspace
            .start_command(&old_node)
            .wait_for_exit(Some(4)),
        "revoked or replaced",
    );
    assert_eq!(fleet.list_other_process_ids(), process_ids);
    let status = fleet
        .workspace
        .run_json_command("farm status laptop/notes --wait 5m", 0);
    assert_eq!(
        status["stores"][1]["address"],
        format!("{}:7400", fleet.spare)
    );
}

fn follow_all_recipes(store_count: u8) {
    let mut fleet = Fleet::new(store_count);
    fleet.follow_recipe("Creating a farm");
    // The teams keep these first copies throughout.
    fleet.run_script("cp -rp farm/clients laptop; cp -rp farm first-farm");
    let finished = fleet.submit_campaign(FINISHED_SPEC);
    fleet
        .workspace
        .run_command(&format!("campaign wait {finished} {NOTES}"), 1);
    let verdicts = fleet.export_verdicts(&finished, "first-export");
    let running = fleet.submit_campaign("--scenario small.toml --seed-count 500000");
    let mut pass_count = 0;
    fleet.wait_for_progress(&running, &mut pass_count);
    fleet.follow_recipe("Making a backup");

    for heading in [
        "Adding a team",
        "Renewing certificates",
        "Revoking a team",
        "Changing a key",
    ] {
        fleet.follow_recipe(heading);
        fleet.wait_for_progress(&running, &mut pass_count);
    }
    fleet
        .workspace
        .run_command("campaign list --farm farm/clients/calendar", 0);
    fleet.assert_search_is_revoked();
    let mut old_worker = fleet
        .workspace
        .start_command("worker --config first-farm/worker/worker.toml --jobs 1");
    assert_contains(&old_worker.wait_for_exit(Some(2)), "revoked");

    replace_dead_node(&mut fleet);
    fleet.wait_for_progress(&running, &mut pass_count);
    fleet.follow_recipe("Restarting the store nodes");
    fleet.wait_for_progress(&running, &mut pass_count);
    fleet.assert_search_is_revoked();
    assert_eq!(
        fleet.export_verdicts(&finished, "replaced-export"),
        verdicts
    );

    // The backup is older than the revocation and the replacement.
    fleet.follow_recipe("Restoring a backup");
    fleet.run_script("rm laptop/notes/state.json");
    pass_count = 0;
    fleet.wait_for_progress(&running, &mut pass_count);
    fleet.assert_search_is_revoked();

    fleet.run_script("cp -rp farm old-farm; syncsim farm add-team old-farm late");
    let process_ids = fleet.list_other_process_ids();
    fleet.follow_recipe("Rotating the authority");
    fleet.wait_for_progress(&running, &mut pass_count);
    assert_eq!(fleet.list_other_process_ids(), process_ids);
    fleet.assert_search_is_revoked();
    fleet.workspace.run_command(
        "campaign list --farm old-farm/clients/late --retry-timeout 1s",
        4,
    );
    assert_eq!(
        fleet.export_verdicts(&finished, "restored-export"),
        verdicts
    );
    assert!(
        fleet.recipes.is_empty(),
        "not followed: {:?}",
        fleet.recipes.keys()
    );
}

#[test]
fn every_recipe_works_on_three_nodes() {
    follow_all_recipes(3);
}

#[test]
fn every_recipe_works_on_five_nodes() {
    follow_all_recipes(5);
}
