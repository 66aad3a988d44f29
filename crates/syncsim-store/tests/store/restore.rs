//! A restored farm uses log indexes again. Neither a node nor a client may mistake its history for
//! the abandoned one.

use std::fs;
use std::process::Command;
use std::time::{Duration, SystemTime};

use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::id::StoreId;
use syncsim_store::StoreError;
use tempfile::TempDir;

use crate::farm::{TestFarm, create_client, wait_until};

async fn wait_for_catch_up(farm: &TestFarm, id: StoreId) {
    farm.client.get_farm_status().await.unwrap();
    let confirmed = farm.client.get_confirmed_log_id();
    farm.wait_for_recovery(id).await;
    wait_until(async || {
        let progress = farm.client.get_node_progress(id).await;
        progress.is_ok_and(|progress| progress.has_caught_up(confirmed))
    })
    .await;
}

/// Copies the data of node `id` once its state file has the campaign with `idempotency_key`.
async fn create_backup(farm: &mut TestFarm, id: StoreId, idempotency_key: &str) -> TempDir {
    farm.submit_campaign(idempotency_key, 0, 1).await;
    wait_for_checkpoint(farm, id, idempotency_key).await;
    farm.stop_node(id).await;
    let backup = copy_data(farm, id);
    farm.start_node(id);
    wait_for_catch_up(farm, id).await;
    backup
}

fn copy_data(farm: &TestFarm, id: StoreId) -> TempDir {
    let backup = tempfile::tempdir().unwrap();
    let mut copy = Command::new("cp");
    copy.arg("-a").arg(farm.get_data_directory(id));
    assert!(copy.arg(backup.path()).status().unwrap().success());
    backup
}

/// Stops three nodes once each has all confirmed data.
async fn stop_farm(farm: &mut TestFarm) {
    for id in 1..=3 {
        wait_for_catch_up(farm, id).await;
    }
    for id in 1..=3 {
        farm.stop_node(id).await;
    }
}

async fn wait_for_checkpoint(farm: &TestFarm, id: StoreId, idempotency_key: &str) {
    wait_for_catch_up(farm, id).await;
    wait_until(async || {
        let content = fs::read(farm.get_data_directory(id).join("state.redb")).unwrap();
        (content.windows(idempotency_key.len())).any(|window| window == idempotency_key.as_bytes())
    })
    .await;
}

fn replace_data(farm: &TestFarm, id: StoreId, backup: Option<TempDir>) {
    fs::remove_dir_all(farm.get_data_directory(id)).unwrap();
    if let Some(backup) = backup {
        fs::rename(backup.path().join("data"), farm.get_data_directory(id)).unwrap();
    }
}

/// Restores `backup` on node 1, and returns the client from before that.
async fn restore_backup(farm: &mut TestFarm, backup: TempDir) -> FarmClient {
    let ids = 1..=farm.client.get_store_count();
    let mut backup = Some(backup);
    for id in ids.clone() {
        farm.stop_node(id).await;
        replace_data(farm, id, backup.take());
    }
    ids.for_each(|id| farm.start_node(id));
    let client = create_client(&farm.get_team_access("first"));
    std::mem::replace(&mut farm.client, client)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_from_before_a_restore_stops_its_node() {
    for restarts_all in [false, true] {
        let mut farm = TestFarm::create(3);
        // With a purged log, a snapshot would replace the old disk's data.
        farm.settings.retained_log_bytes = 1 << 30;
        (1..=3).for_each(|id| farm.start_node(id));
        let backup = create_backup(&mut farm, 1, "restored campaign").await;
        let old_disk = create_backup(&mut farm, 3, "abandoned campaign").await;
        restore_backup(&mut farm, backup).await;
        let campaign = farm.submit_campaign("later campaign", 0, 1).await;
        for id in 1..=3 {
            wait_for_checkpoint(&farm, id, "later campaign").await;
        }

        let ids = if restarts_all { 1..=3 } else { 3..=3 };
        for id in ids.clone() {
            farm.stop_node(id).await;
        }
        replace_data(&farm, 3, Some(old_disk));
        ids.for_each(|id| farm.start_node(id));
        assert_eq!(farm.wait_for_error(3).await, StoreError::AbandonedHistory);

        replace_data(&farm, 3, None);
        farm.start_node(3);
        wait_for_catch_up(&farm, 3).await;
        let campaigns = farm.client.list_campaigns().await.unwrap();
        assert_eq!((campaigns.len(), campaigns[1].id), (2, campaign));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_reports_its_lost_entry_after_the_restored_log_has_passed_it() {
    for store_count in [1, 3] {
        let mut farm = TestFarm::start(store_count);
        let backup = create_backup(&mut farm, 1, "restored campaign").await;
        // Only the blank entry of a node's start lies between the backup and this read.
        let unaffected_client = create_client(&farm.get_team_access("first"));
        unaffected_client.list_campaigns().await.unwrap();
        farm.submit_campaign("lost campaign", 0, 1).await;
        let old_client = restore_backup(&mut farm, backup).await;
        // Each start of all nodes raises the term.
        while farm.client.get_confirmed_log_id().term <= old_client.get_confirmed_log_id().term {
            for id in 1..=store_count {
                farm.stop_node(id).await;
            }
            (1..=store_count).for_each(|id| farm.start_node(id));
            let key = farm.client.get_confirmed_log_id().to_string();
            farm.submit_campaign(&key, 0, 1).await;
        }
        while farm.client.get_confirmed_log_id().index <= old_client.get_confirmed_log_id().index {
            let key = farm.client.get_confirmed_log_id().to_string();
            farm.submit_campaign(&key, 0, 1).await;
        }

        for _ in 0..2 {
            let result = old_client.list_campaigns().await;
            assert!(
                matches!(result, Err(ClientError::LogRegression { .. })),
                "{result:?}"
            );
        }
        unaffected_client.list_campaigns().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_with_higher_terms_from_before_a_restore_replaces_no_unapplied_log() {
    let mut farm = TestFarm::create(3);
    farm.settings.checkpoint_interval = Duration::MAX;
    (1..=3).for_each(|id| farm.start_node(id));
    farm.submit_campaign("restored campaign", 0, 1).await;
    stop_farm(&mut farm).await;
    let mut backup = Some(copy_data(&farm, 1));

    farm.settings.wall_clock = || SystemTime::now() + Duration::from_secs(86_400);
    (1..=3).for_each(|id| farm.start_node(id));
    stop_farm(&mut farm).await;
    let old_disk = copy_data(&farm, 3);

    farm.settings.wall_clock = SystemTime::now;
    (1..=3).for_each(|id| replace_data(&farm, id, backup.take()));
    (1..=3).for_each(|id| farm.start_node(id));
    farm.client = create_client(&farm.get_team_access("first"));
    let campaign = farm.submit_campaign("later campaign", 0, 1).await;
    stop_farm(&mut farm).await;

    replace_data(&farm, 3, Some(old_disk));
    (1..=3).for_each(|id| farm.start_node(id));
    assert_eq!(farm.wait_for_error(3).await, StoreError::AbandonedHistory);
    replace_data(&farm, 3, None);
    farm.start_node(3);
    let campaigns = farm.client.list_campaigns().await.unwrap();
    assert_eq!((campaigns.len(), campaigns[1].id), (2, campaign));
}
