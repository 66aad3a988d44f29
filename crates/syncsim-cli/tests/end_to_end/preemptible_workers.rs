//! Workers that get SIGTERM, exit when they are idle, or have too little memory.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use syncsim_farm::client::FarmClient;
use syncsim_farm::config::{ClientConfig, ConfigFile};
use syncsim_farm::message::CampaignStatus;

use crate::workers::start_store;
use crate::workspace::{BackgroundCommand, Workspace, assert_contains, send_signal, wait_until};

const HEAVY_CAMPAIGN: &str = "--engine heavy --scenario tiny.toml";

fn create_workspace() -> Workspace {
    let workspace = Workspace::new();
    workspace.write_file("heavy/main.py", include_str!("heavy_engine.py"));
    workspace.write_file(
        "heavy/engine.py",
        include_str!("../../../../tests/conformance/python/engine.py"),
    );
    workspace.write_file(
        "heavy/syncsim.toml",
        "version = 1\ncommand = ['python3', 'main.py']\nfiles = ['main.py', 'engine.py']\n",
    );
    workspace.write_file(
        "tiny.toml",
        "version = 1\nclient_count = 2\nedit_count = 4\nduration = '1m'\n",
    );
    workspace
}

fn start_worker(workspace: &Workspace, name: &str, options: &str) -> BackgroundCommand {
    workspace.start_command(&format!(
        "worker --config farm/worker/worker.toml --machine-name {name} {options}"
    ))
}

/// Returns the campaign's ID.
fn submit_campaign(workspace: &Workspace, options: &str) -> String {
    let submit = format!("campaign submit --farm farm {HEAVY_CAMPAIGN} {options}");
    workspace.run_command(&submit, 0).stdout.trim().to_owned()
}

/// Waits for the campaign, and asserts that all seeds pass without a failed attempt.
fn assert_clean_pass(workspace: &Workspace, campaign: &str) {
    workspace.run_command(
        &format!("campaign wait {campaign} --farm farm --timeout 4m"),
        0,
    );
    assert_eq!(
        get_status(workspace, campaign)
            .overview
            .counts
            .attempt_count,
        0
    );
}

/// The commands do not print all counts.
fn query_farm<T>(workspace: &Workspace, query: impl AsyncFnOnce(FarmClient) -> T) -> T {
    let config =
        ClientConfig::load(&workspace.get_path("farm/clients/default/client.toml")).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    runtime.block_on(async { query(FarmClient::from_config(&config).unwrap()).await })
}

fn get_status(workspace: &Workspace, campaign: &str) -> CampaignStatus {
    let campaign = campaign.parse().unwrap();
    query_farm(workspace, async |client| {
        client.get_campaign(campaign).await.unwrap()
    })
}

/// Returns the resident MiB of each descendant of `worker`, by process ID.
fn measure_descendants(worker: &BackgroundCommand) -> BTreeMap<i32, u64> {
    let read_process = |entry: fs::DirEntry| {
        let id: i32 = entry.file_name().to_str()?.parse().ok()?;
        let status = fs::read_to_string(entry.path().join("status")).ok()?;
        let find_number = |key| {
            let value = status.lines().find_map(|line| line.strip_prefix(key))?;
            value.split_whitespace().next()?.parse::<u64>().ok()
        };
        Some((
            id,
            (find_number("PPid:")? as i32, find_number("RssAnon:")? >> 10),
        ))
    };
    let entries = fs::read_dir("/proc").unwrap().flatten();
    let processes = BTreeMap::from_iter(entries.filter_map(read_process));
    let is_descendant = |id: i32| {
        let find_parent = |id: &i32| Some(processes.get(id)?.0);
        std::iter::successors(find_parent(&id), find_parent)
            .any(|parent| parent == worker.get_process_id())
    };
    let descendants = processes.iter().filter(|&(&id, _)| is_descendant(id));
    descendants
        .map(|(&id, &(_, mebibytes))| (id, mebibytes))
        .collect()
}

/// Waits until `worker` runs an execution with `hold_mib=50`.
fn wait_for_execution(worker: &BackgroundCommand) {
    wait_until(|| {
        measure_descendants(worker)
            .into_values()
            .find(|&size| size >= 50)
    });
}

#[test]
fn seed_passes_after_ten_workers_have_returned_it() {
    let workspace = create_workspace();
    let _guard = start_store(&workspace);
    let campaign = submit_campaign(
        &workspace,
        "--seed-count 1 --execution-count 1 --engine-option hold_mib=50 --engine-option sleep_seconds=5",
    );
    for index in 0..10 {
        let mut worker = start_worker(
            &workspace,
            &format!("spot-{index}"),
            "--jobs 1 --drain-timeout 100ms",
        );
        wait_for_execution(&worker);
        let descendants = measure_descendants(&worker);
        send_signal(worker.get_process_id(), Signal::TERM);
        // A service manager or a shutdown signals all processes.
        for id in descendants.into_keys().filter(|_| index % 2 == 1) {
            _ = kill_process(Pid::from_raw(id).unwrap(), Signal::TERM);
        }
        worker.wait_for_exit(Some(0));
    }
    let _worker = start_worker(&workspace, "stable", "--jobs 1");
    assert_clean_pass(&workspace, &campaign);
    let status = query_farm(&workspace, async |client| {
        client.get_farm_status().await.unwrap()
    });
    assert_eq!(status.fleet.expired_lease_count, 0);
}

#[test]
fn draining_worker_saves_its_running_execution_and_starts_no_other() {
    let workspace = create_workspace();
    let _guard = start_store(&workspace);
    let campaign = submit_campaign(
        &workspace,
        "--seed-count 3 --engine-option hold_mib=50 --engine-option sleep_seconds=3",
    );
    let mut worker = start_worker(&workspace, "spot", "--jobs 1 --drain-timeout 4m");
    wait_for_execution(&worker);
    send_signal(worker.get_process_id(), Signal::TERM);
    worker.wait_for_exit(Some(0));
    assert_eq!(
        get_status(&workspace, &campaign)
            .overview
            .counts
            .result_count,
        1
    );
}

#[test]
fn worker_exits_once_its_campaign_is_complete_and_it_has_been_idle() {
    let workspace = create_workspace();
    let _guard = start_store(&workspace);
    let campaign = submit_campaign(&workspace, "--seed-count 1 --engine-option sleep_seconds=3");
    let log =
        start_worker(&workspace, "elastic", "--jobs 1 --exit-when-idle 2s").wait_for_exit(Some(0));
    assert_contains(&log, "has had no work");
    assert_eq!(
        get_status(&workspace, &campaign).overview.counts.pass_count,
        1
    );
}

/// Stands in for the kernel: kills the largest process of `worker` while they have over `max_mib`.
/// Returns the number of kills.
fn limit_memory(worker: &BackgroundCommand, max_mib: u64, is_done: &AtomicBool) -> u32 {
    let mut kill_count = 0;
    while !is_done.load(Ordering::Relaxed) {
        let sizes = measure_descendants(worker);
        if sizes.values().sum::<u64>() > max_mib {
            let (&id, _) = sizes.iter().max_by_key(|&(_, size)| size).unwrap();
            _ = kill_process(Pid::from_raw(id).unwrap(), Signal::KILL);
            kill_count += 1;
            wait_until(|| (!measure_descendants(worker).contains_key(&id)).then_some(()));
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    kill_count
}

#[test]
fn seeds_pass_on_a_machine_that_kills_all_but_one_of_its_four_jobs() {
    let workspace = create_workspace();
    let _guard = start_store(&workspace);
    let campaign = submit_campaign(
        &workspace,
        "--seed-count 4 --engine-option hold_mib=150 --engine-option sleep_seconds=1",
    );
    let worker = start_worker(&workspace, "small", "--jobs 4");
    let is_done = AtomicBool::new(false);
    let kill_count = std::thread::scope(|scope| {
        let killer = scope.spawn(|| limit_memory(&worker, 290, &is_done));
        wait_until(|| {
            get_status(&workspace, &campaign)
                .overview
                .state
                .has_ended()
                .then_some(())
        });
        is_done.store(true, Ordering::Relaxed);
        killer.join().unwrap()
    });
    assert!(kill_count > 0);
    assert_clean_pass(&workspace, &campaign);
}

#[test]
fn worker_postpones_jobs_that_exceed_its_memory_until_it_knows_their_peak() {
    let workspace = create_workspace();
    let _guard = start_store(&workspace);
    let campaign = submit_campaign(
        &workspace,
        "--seed-count 6 --engine-option hold_mib=150 --engine-option sleep_seconds=2",
    );
    let worker = start_worker(&workspace, "small", "--jobs 4 --memory 450");
    assert_clean_pass(&workspace, &campaign);
    // Two of the first four jobs do not fit. Every later one waits for its memory.
    let postponed_count = worker.read_log().matches("postponing a job").count();
    assert!((1..=3).contains(&postponed_count), "{}", worker.read_log());
}

#[test]
fn seed_that_fits_no_worker_waits_with_a_reason_for_a_larger_one() {
    let workspace = create_workspace();
    let _guard = start_store(&workspace);
    let campaign = submit_campaign(
        &workspace,
        "--seed-count 1 --engine-option hold_mib=200 --engine-option sleep_seconds=3",
    );
    let _small = start_worker(&workspace, "small", "--jobs 1 --memory 150");
    let status = format!("campaign status {campaign} --farm farm");
    let reason = "seed 0 needs more memory than the largest worker has (150 MiB)";
    wait_until(|| {
        workspace
            .run_command(&status, 4)
            .stdout
            .contains(reason)
            .then_some(())
    });
    let _large = start_worker(&workspace, "large", "--jobs 1");
    assert_clean_pass(&workspace, &campaign);
}
