//! The programs of an earlier release and of this one work together.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use serde_json::{Value, json};

use crate::workspace::{BackgroundCommand, Workspace, assert_contains, wait_until};

const STORE_COUNT: usize = 3;
const FAILING_SPEC: &str = "--scenario small.toml --engine-option bug=ack_before_sync";
const SMALL_SEED_COUNT: usize = 100;

/// Returns a handle of the same directory that runs the released `syncsim`.
fn use_released_program(workspace: &Workspace) -> Workspace {
    let program = std::env::var_os("SYNCSIM_RELEASED_PROGRAM").expect(
        "SYNCSIM_RELEASED_PROGRAM must be the path of a released `syncsim`; \
         scripts/test.d/upgrade.sh builds it and runs this test",
    );
    workspace.with_program(PathBuf::from(program))
}

/// Returns the build of the output directory `directory`.
fn get_saved_build(workspace: &Workspace, directory: &str) -> String {
    let names = workspace.list_directory(&format!("{directory}/builds"));
    format!("{directory}/builds/{}", names[0])
}

/// A released farm, and a campaign that is too large to end.
struct LoadedFarm {
    released: Workspace,
    stores: Vec<Option<BackgroundCommand>>,
    workers: Vec<BackgroundCommand>,
    campaign: String,
    result_count: u64,
}

impl LoadedFarm {
    fn start(released: Workspace) -> Self {
        released.run_command(&format!("farm init farm --store-count {STORE_COUNT}"), 0);
        let stores = (1..=STORE_COUNT).map(|id| Some(start_store(&released, id)));
        let stores = stores.collect();
        let workers = vec![start_worker(&released), start_worker(&released)];
        let submit = format!(
            "campaign submit --farm farm --retry-timeout 5m {FAILING_SPEC} --seed-count 200000 \
             --max-shrink-count 5"
        );
        let campaign = released.run_command(&submit, 0).stdout.trim().to_owned();
        let mut farm = Self {
            released,
            stores,
            workers,
            campaign,
            result_count: 0,
        };
        farm.wait_for_progress();
        farm
    }

    /// Waits until all nodes have recovered and more results are saved. None may have been lost.
    fn wait_for_progress(&mut self) {
        wait_until(|| {
            let status = self.released.query_json("farm status farm");
            let is_running =
                |store: &Value| store["role"] == "leader" || store["role"] == "follower";
            status["stores"]
                .as_array()?
                .iter()
                .all(is_running)
                .then_some(())
        });
        let status = format!("campaign status {} --farm farm", self.campaign);
        let count_results = || self.released.query_json(&status)["result_count"].as_u64();
        let first_count = wait_until(count_results);
        assert!(first_count >= self.result_count);
        self.result_count = wait_until(|| count_results().filter(|&count| count > first_count));
    }

    fn get_leader(&self) -> usize {
        wait_until(|| self.released.query_json("farm status farm")["leader"].as_u64()) as usize
    }

    fn kill_store(&mut self, id: usize) {
        self.stores[id - 1] = None;
    }

    fn restart_store(&mut self, id: usize, program: &Workspace) {
        self.kill_store(id);
        self.stores[id - 1] = Some(start_store(program, id));
        self.wait_for_progress();
    }

    /// Returns the verdicts so far, by seed.
    fn export_verdicts(&self, program: &Workspace) -> Vec<Value> {
        let export = format!(
            "campaign export {} --farm farm --output-directory load",
            self.campaign
        );
        program.run_command(&export, 4);
        let verdicts = read_released_fields(program, "load");
        let seeds = BTreeSet::from_iter(verdicts.iter().map(|line| line["seed"].to_string()));
        assert_eq!(seeds.len(), verdicts.len(), "a seed has several lines");
        verdicts
    }
}

fn assert_verdicts_are_kept(early_verdicts: &[Value], verdicts: &[Value]) {
    assert!(
        verdicts
            .iter()
            .all(|line| line["verdict"] != "harness_error")
    );
    // An export may have no line for a pending seed, so the indexes of two exports differ.
    for earlier in early_verdicts
        .iter()
        .filter(|line| line["verdict"] != "pending")
    {
        let later = verdicts.iter().find(|line| line["seed"] == earlier["seed"]);
        assert_eq!(later, Some(earlier));
    }
}

fn start_store(program: &Workspace, id: usize) -> BackgroundCommand {
    program.start_command(&format!("store --config farm/store-{id}/store.toml"))
}

fn start_worker(program: &Workspace) -> BackgroundCommand {
    program.start_command("worker --config farm/worker/worker.toml --jobs 1")
}

#[test]
#[ignore = "needs the released program, which scripts/test.d/upgrade.sh builds"]
fn released_farm_upgrades_node_by_node_under_load() {
    let current = Workspace::new();
    let released = use_released_program(&current);
    let small_spec = format!("{FAILING_SPEC} --seed-count {SMALL_SEED_COUNT}");
    released.run_command(
        &format!("run {small_spec} --jobs 2 --output-directory expected"),
        1,
    );
    let expected = read_released_fields(&released, "expected");
    let mut farm = LoadedFarm::start(released.clone());
    // This campaign waits behind the large one, and its client stays connected throughout.
    let queued_run = format!("run --farm farm {small_spec} --output-directory queued");
    let mut released_client = released.start_command(&queued_run);
    let repeated_options = "--farm farm --scenario small.toml --seed-count 1 --idempotency-key key";
    let submit = format!("campaign submit {repeated_options} --engine-option bug=ack_before_sync");
    let repeated_campaign = released.run_command(&submit, 0).stdout;
    let early_verdicts = farm.export_verdicts(&current);

    // A released node leads upgraded ones. Then it follows one, and copies all data from them.
    let last_id = farm.get_leader();
    for id in (1..=STORE_COUNT).filter(|&id| id != last_id) {
        farm.restart_store(id, &current);
    }
    while farm.get_leader() == last_id {
        // A node that restarts at once would win each election, because it waits for no leader's lease.
        farm.kill_store(last_id);
        wait_until(|| (farm.get_leader() != last_id).then_some(()));
        farm.restart_store(last_id, &released);
    }
    let new_submit = "campaign submit --farm farm --scenario small.toml --seed-count 5";
    let refusal = current.run_command(new_submit, 4);
    assert_contains(&refusal.stderr, "upgrade");
    farm.kill_store(last_id);
    fs::remove_dir_all(current.get_path(&format!("farm/store-{last_id}/data"))).unwrap();
    farm.restart_store(last_id, &released);

    farm.restart_store(last_id, &current);
    let new_campaign = current.run_command(new_submit, 0).stdout.trim().to_owned();
    let build = get_saved_build(&current, "expected");
    let submit = format!("campaign submit {repeated_options} --engine {build}");
    assert_eq!(current.run_command(&submit, 0).stdout, repeated_campaign);
    farm.restart_store(farm.get_leader(), &current);
    farm.workers[0] = start_worker(&current);
    farm.wait_for_progress();

    released.run_command(&format!("campaign cancel {} --farm farm", farm.campaign), 0);
    released_client.wait_for_exit(Some(1));
    assert_eq!(read_released_fields(&released, "queued"), expected);
    current.run_command(&format!("campaign wait {new_campaign} --farm farm"), 0);
    let verdicts = farm.export_verdicts(&released);
    assert_verdicts_are_kept(&early_verdicts, &verdicts);

    farm.kill_store(last_id);
    let refusal = start_store(&released, last_id).wait_for_exit(Some(2));
    assert_contains(&refusal, "format version 5");
}

#[test]
#[ignore = "needs the released program, which scripts/test.d/upgrade.sh builds"]
fn interrupted_run_of_the_released_program_resumes() {
    let current = Workspace::new();
    let released = use_released_program(&current);
    let options = "--scenario small.toml --jobs 2 --seed-count 300 --max-shrink-count 2";
    let run = format!("run {options} --engine-option bug=ack_before_sync --output-directory");
    released.run_command(&format!("{run} expected"), 1);
    let interrupted = released.run_json_command(&format!("{run} out --timeout 1ms"), 4);

    let build = get_saved_build(&current, "out");
    let resume = format!("run {options} --engine {build} --output-directory out");
    let summary = current.run_json_command(&resume, 1);
    assert_eq!(summary["campaign_id"], interrupted["campaign_id"]);
    assert_eq!(summary["shrunk_count"], json!(2));
    assert_eq!(
        read_released_fields(&current, "out"),
        read_released_fields(&current, "expected")
    );
}

#[test]
#[ignore = "needs the released program, which scripts/test.d/upgrade.sh builds"]
fn backup_of_a_released_farm_is_restored() {
    let current = Workspace::new();
    let released = use_released_program(&current);
    released.run_command(&format!("farm init farm --store-count {STORE_COUNT}"), 0);
    let start_stores =
        |program| Vec::from_iter((1..=STORE_COUNT).map(|id| start_store(program, id)));
    let stores = start_stores(&released);
    let worker = start_worker(&released);
    let status_command = "farm status farm --wait 5m";
    let get_leader = || released.query_json("farm status farm")["leader"].as_u64();
    wait_until(get_leader);
    let run = format!("run --farm farm {FAILING_SPEC} --seed-count {SMALL_SEED_COUNT}");
    let summary = released.run_json_command(&format!("{run} --output-directory expected"), 1);
    // A node of 0.2.0 or earlier does not report its blobs.
    let count_blobs = |id: usize| {
        let names = current.list_directory(&format!("farm/store-{id}/data"));
        (names.iter().filter(|name| name.starts_with("build-"))).count()
    };
    let backup_id = wait_until(get_leader) as usize;
    wait_until(|| {
        (1..=STORE_COUNT)
            .all(|id| count_blobs(id) == count_blobs(backup_id))
            .then_some(())
    });
    drop((worker, stores));

    for id in (1..=STORE_COUNT).filter(|&id| id != backup_id) {
        fs::remove_dir_all(current.get_path(&format!("farm/store-{id}/data"))).unwrap();
    }
    let _stores = start_stores(&current);
    current.run_command(status_command, 0);
    let campaign = summary["campaign_id"].as_str().unwrap();
    let export = format!("campaign export {campaign} --farm farm --output-directory restored");
    current.run_command(&export, 1);
    assert_eq!(
        read_released_fields(&current, "restored"),
        read_released_fields(&current, "expected")
    );
}

/// Returns the verdicts without `problem`, which the first release does not write.
fn read_released_fields(workspace: &Workspace, directory: &str) -> Vec<serde_json::Value> {
    let mut verdicts = workspace.read_verdicts(directory);
    for verdict in &mut verdicts {
        verdict.as_object_mut().unwrap().remove("problem");
    }
    verdicts
}

/// Checks the files of `team` after a request, which gives it the registry of a store node.
fn assert_no_other_team_is_named(workspace: &Workspace, team: &str) {
    let directory = format!("farm/clients/{team}");
    workspace.run_command(&format!("campaign list --farm {directory}/client.toml"), 0);
    for name in workspace.list_directory(&directory) {
        let text = workspace.read_text(&format!("{directory}/{name}"));
        assert!(!text.contains("search"), "{name}: {text}");
    }
}

#[test]
fn team_that_is_added_to_a_farm_from_before_views_learns_no_other_name() {
    for stopped_count in [0, 1, STORE_COUNT] {
        let workspace = create_farm_without_registry();
        let mut stores = Vec::from_iter((1..=STORE_COUNT).map(|id| start_store(&workspace, id)));
        // The first status enables the version, and the second waits until each node has applied that.
        for _ in 0..2 {
            workspace.run_command("farm status farm --wait 5m", 0);
        }
        stores.drain(..stopped_count);
        workspace.run_command("farm add-team farm calendar", 0);
        stores.extend((1..=stopped_count).map(|id| start_store(&workspace, id)));
        assert_no_other_team_is_named(&workspace, "calendar");
    }
}

#[test]
fn team_is_not_added_while_a_silent_node_may_lack_the_views() {
    let workspace = create_farm_without_registry();
    // The registry has views from now on, but no node has confirmed that.
    workspace.run_command("farm publish farm", 4);
    let refusal = workspace.run_command("farm add-team farm calendar", 4);
    assert_contains(&refusal.stderr, "no team was added");
    assert_eq!(workspace.list_directory("farm/clients"), ["search"]);
}

/// Returns a workspace whose `farm` has no registry, as one of the first release.
fn create_farm_without_registry() -> Workspace {
    let workspace = Workspace::new();
    workspace.run_command(
        &format!("farm init farm --store-count {STORE_COUNT} --team search"),
        0,
    );
    let stores = (1..=STORE_COUNT).map(|id| format!("store-{id}"));
    for name in stores.chain(["authority", "worker", "clients/search"].map(String::from)) {
        fs::remove_file(workspace.get_path(&format!("farm/{name}/registry.json"))).unwrap();
    }
    workspace
}

#[test]
#[ignore = "needs an older release, which scripts/test.d/upgrade.sh --all-releases builds"]
fn unsupported_farm_is_refused_and_continues_after_a_stop() {
    let current = Workspace::new();
    let mut farm = LoadedFarm::start(use_released_program(&current));
    let early_verdicts = farm.export_verdicts(&farm.released);
    let list = "campaign list --farm farm --retry-timeout 2s";
    assert_contains(&current.run_command(list, 4).stderr, "stop all store nodes");
    let refusal = current.run_command("farm add-team farm calendar", 2);
    assert_contains(&refusal.stderr, "stop all store nodes");

    // A node that is upgraded alone waits, and says for what.
    for id in 1..=STORE_COUNT {
        farm.kill_store(id);
        let store = farm.stores[id - 1].insert(start_store(&current, id));
        if id < STORE_COUNT {
            wait_until(|| {
                store
                    .read_log()
                    .contains("stop all store nodes")
                    .then_some(())
            });
        }
    }
    current.run_command("farm status farm --wait 5m", 0);
    assert_contains(&farm.workers[0].wait_for_exit(Some(2)), "upgrade it");
    assert_contains(&farm.released.run_command(list, 2).stderr, "upgrade it");

    farm.released = current.clone();
    farm.workers = vec![start_worker(&current)];
    farm.wait_for_progress();
    current.run_command(&format!("campaign cancel {} --farm farm", farm.campaign), 0);
    assert_verdicts_are_kept(&early_verdicts, &farm.export_verdicts(&current));
    current.run_command("farm add-team farm calendar", 0);
}
