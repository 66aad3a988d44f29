//! What a farm tells about running work, and where it keeps a campaign's timed events.

use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, StoreId};
use syncsim_farm::message::{CampaignState, WorkerActivity};
use syncsim_timeline::{
    CampaignTotals, ExecutionCost, Purpose, TaskEvent, TaskStatus, TimelineBuilder,
};

use crate::exchange::{create_worker, take_leases};
use crate::farm::{TestFarm, create_client, wait_until};

fn create_execution(seed: u64, status: TaskStatus) -> TaskEvent {
    let cost = ExecutionCost {
        cpu_micros: 1,
        peak_memory_bytes: 1,
        has_result: true,
    };
    TaskEvent {
        purpose: Purpose::Execution,
        status,
        slot_index: 0,
        seed: Some(Seed(seed)),
        start_micros: 0,
        duration_micros: 1,
        cpu_micros: Some(1),
        cpu_parts: Vec::new(),
        disk_micros: 0,
        executions: Vec::from_iter((status == TaskStatus::Completed).then_some(cost)),
    }
}

/// A new worker reports an execution of `seed`.
async fn report_execution(farm: &TestFarm, campaign: CampaignId, seed: u64) {
    // It also finds the leader for `take_leases`.
    farm.save_passes(campaign, seed..seed + 1).await;
    let spec = farm.client.get_campaign(campaign).await.unwrap().spec;
    let mut worker = create_worker(&format!("machine-{seed}"), &spec, 1);
    worker.machine_name = Some(format!("machine-{seed}"));
    worker.activity = Some(WorkerActivity {
        ended_tasks: vec![(campaign, create_execution(seed, TaskStatus::Completed))],
        ..WorkerActivity::default()
    });
    take_leases(farm, &mut worker).await;
}

async fn list_timed_seeds(farm: &TestFarm, campaign: CampaignId) -> Vec<u64> {
    let status = farm.client.get_campaign(campaign).await.unwrap();
    let mut builder = TimelineBuilder::new(CampaignTotals {
        submitted_at_unix_millis: status.overview.submitted_at_unix_millis,
        duration_seconds: 1.0,
        first_seed: Seed(0),
        seed_count: status.spec.seeds.count,
        result_count: status.overview.counts.result_count,
        execution_cpu_seconds: 0.0,
    });
    farm.client
        .read_timeline(campaign, &mut builder)
        .await
        .unwrap();
    builder.list_costs().map(|cost| cost.seed.0).collect()
}

fn read_file(farm: &TestFarm, id: StoreId, campaign: CampaignId) -> Option<Vec<u8>> {
    std::fs::read(
        farm.get_data_directory(id)
            .join(format!("timeline-{campaign}")),
    )
    .ok()
}

async fn wait_for_copy(farm: &TestFarm, id: StoreId, campaign: CampaignId, machine: &str) {
    let has_machine = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).contains(machine);
    wait_until(async || read_file(farm, id, campaign).is_some_and(has_machine)).await;
}

#[tokio::test]
async fn events_survive_the_leader_and_a_client_merges_the_copies() {
    let mut farm = TestFarm::start(3);
    let campaign = farm.submit_campaign("key", 0, 10).await;
    report_execution(&farm, campaign, 0).await;
    for id in 1..=3 {
        wait_for_copy(&farm, id, campaign, "machine-0").await;
    }
    let old_leader = farm.client.get_farm_status().await.unwrap().leader;
    farm.stop_node(old_leader).await;
    let leader = farm.client.get_farm_status().await.unwrap().leader;
    // Only the follower is left with the first leader's events.
    std::fs::remove_file(
        farm.get_data_directory(leader)
            .join(format!("timeline-{campaign}")),
    )
    .unwrap();
    report_execution(&farm, campaign, 1).await;
    assert_eq!(list_timed_seeds(&farm, campaign).await, [0, 1]);
}

#[tokio::test]
async fn files_are_deleted_with_their_campaign_and_when_the_disk_is_full() {
    let mut farm = TestFarm::start(1);
    let mut campaigns = Vec::new();
    for key in ["deleted", "kept"] {
        let campaign = farm.submit_campaign(key, 0, 10).await;
        farm.client.cancel_campaign(campaign).await.unwrap();
        wait_until(async || read_file(&farm, 1, campaign).is_some()).await;
        campaigns.push(campaign);
    }
    farm.client.delete_campaign(campaigns[0]).await.unwrap();
    wait_until(async || read_file(&farm, 1, campaigns[0]).is_none()).await;
    assert!(read_file(&farm, 1, campaigns[1]).is_some());

    farm.stop_node(1).await;
    farm.configs[0].admission.min_free_disk_bytes = 1 << 60;
    farm.start_node(1);
    wait_until(async || read_file(&farm, 1, campaigns[1]).is_none()).await;
    farm.client.get_campaign(campaigns[1]).await.unwrap();
}

#[tokio::test]
async fn campaign_is_running_from_its_first_lease() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 1).await;
    let list_states = async || {
        let status = farm.client.get_campaign(campaign).await.unwrap();
        [
            status.overview.state,
            farm.client.list_campaigns().await.unwrap()[0].state,
        ]
    };
    assert_eq!(list_states().await, [CampaignState::Queued; 2]);
    let mut worker = create_worker("machine", &farm.create_spec(0, 1).await, 1);
    assert_eq!(take_leases(&farm, &mut worker).await.leases.len(), 1);
    assert_eq!(list_states().await, [CampaignState::Running; 2]);
}

#[tokio::test]
async fn team_sees_only_its_own_tasks_on_a_worker() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 7, 1).await;
    let mut worker = create_worker("machine", &farm.create_spec(7, 1).await, 1);
    worker.activity = Some(WorkerActivity {
        running_tasks: vec![(campaign, create_execution(7, TaskStatus::Running))],
        ..WorkerActivity::default()
    });
    take_leases(&farm, &mut worker).await;
    let other_client = create_client(&farm.get_team_access("second"));
    for (client, expected_tasks) in [
        (&farm.client, vec![(Some(campaign), Some(Seed(7)))]),
        (&other_client, vec![]),
    ] {
        let worker = client.list_workers().await.unwrap().remove(0);
        let tasks = worker
            .tasks
            .unwrap()
            .into_iter()
            .map(|task| (task.campaign, task.seed));
        assert_eq!(
            (worker.busy_job_count, Vec::from_iter(tasks)),
            (1, expected_tasks)
        );
    }
}

/// Each page is a round trip, and an export after `--timeout` reads them all.
#[tokio::test]
async fn list_of_machines_skips_the_seeds_without_a_record() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 1_000_000).await;
    let recorded_seeds = [3, 700_000];
    for seed in recorded_seeds {
        farm.save_passes(campaign, seed..seed + 1).await;
    }
    let mut pages = Vec::new();
    let mut next_seed = Some(Seed(0));
    while let Some(first) = next_seed {
        let page = farm.client.list_machines(campaign, first).await.unwrap();
        next_seed = page.next;
        pages.push(page.entries);
    }
    assert_eq!(pages.len(), 2);
    let entries = pages
        .into_iter()
        .flatten()
        .filter(|entry| !entry.machines.is_empty());
    assert_eq!(
        Vec::from_iter(entries.map(|entry| entry.seeds.first.0)),
        recorded_seeds
    );
}
