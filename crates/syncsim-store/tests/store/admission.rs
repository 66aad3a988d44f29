//! Bounded queues, disk reservation, idempotent submission, cancellation and deletion.

use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{CampaignState, FarmError};

use crate::farm::{TestFarm, create_client, create_spec, get_farm_error, wait_until};

#[tokio::test]
async fn a_full_queue_refuses_only_its_own_team() {
    let mut farm = TestFarm::create(1);
    farm.configs[0].admission.max_campaign_count_per_team = 2;
    farm.configs[0].admission.max_campaign_count = 3;
    farm.start_node(1);
    let spec = farm.create_spec(0, 1).await;
    let first = farm.submit_campaign("1", 0, 1).await;
    farm.submit_campaign("2", 0, 1).await;
    let error = get_farm_error(farm.client.submit_campaign("3", &spec).await);
    assert!(
        error.to_string().contains("team first has 2 unfinished"),
        "{error}"
    );
    assert_eq!(farm.submit_campaign("1", 0, 1).await, first);

    let other_client = create_client(&farm.get_team_access("second"));
    other_client.upload_build(b"build").await.unwrap();
    other_client.submit_campaign("1", &spec).await.unwrap();
    let error = get_farm_error(other_client.submit_campaign("2", &spec).await);
    assert!(
        error.to_string().contains("the farm has 3 unfinished"),
        "{error}"
    );

    farm.client.cancel_campaign(first).await.unwrap();
    farm.client.submit_campaign("3", &spec).await.unwrap();
}

#[tokio::test]
async fn a_full_disk_refuses_builds_and_campaigns() {
    let mut farm = TestFarm::start(1);
    let spec = farm.create_spec(0, 1).await;
    farm.stop_node(1).await;
    farm.configs[0].admission.min_free_disk_bytes = u64::MAX;
    farm.start_node(1);
    let error = get_farm_error(farm.client.submit_campaign("key", &spec).await);
    assert!(matches!(error, FarmError::Refused(_)), "{error}");
    let error = get_farm_error(farm.client.upload_build(b"other").await);
    assert!(matches!(error, FarmError::Refused(_)), "{error}");
    assert_eq!(farm.client.list_campaigns().await.unwrap(), []);
}

#[tokio::test]
async fn an_idempotency_key_cannot_name_another_specification() {
    let farm = TestFarm::start(1);
    farm.submit_campaign("key", 0, 1).await;
    let error = get_farm_error(
        farm.client
            .submit_campaign("key", &farm.create_spec(0, 2).await)
            .await,
    );
    assert!(matches!(error, FarmError::InvalidRequest(_)), "{error}");
}

#[tokio::test]
async fn a_canceled_campaign_never_becomes_complete() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 1).await;
    let error = get_farm_error(farm.client.delete_campaign(campaign).await);
    assert!(matches!(error, FarmError::InvalidRequest(_)), "{error}");
    farm.client.cancel_campaign(campaign).await.unwrap();
    farm.save_passes(campaign, 0..1).await;
    let overview = farm.client.get_campaign(campaign).await.unwrap().overview;
    assert_eq!(
        (overview.state, overview.counts.pending_count),
        (CampaignState::Canceled, 1)
    );
}

#[tokio::test]
async fn deleting_a_campaign_frees_its_rows_and_its_build() {
    const SEED_COUNT: u64 = 150_000;
    let farm = TestFarm::start(1);
    let kept = farm.submit_campaign("kept", 0, 100).await;
    farm.save_passes(kept, 0..100).await;
    let build = farm.client.upload_build(b"other").await.unwrap();
    let spec = create_spec(build, 0, SEED_COUNT);
    let campaign = farm
        .client
        .submit_campaign("key", &spec)
        .await
        .unwrap()
        .overview
        .id;
    for first_seed in (0..SEED_COUNT).step_by(10_000) {
        farm.save_passes(campaign, first_seed..first_seed + 10_000)
            .await;
    }
    let directory = farm.get_data_directory(1);
    let get_state_bytes = || directory.join("state.redb").metadata().unwrap().len();
    wait_until(async || get_state_bytes() > SEED_COUNT * 50).await;
    let build_file = directory.join(format!("build-{build}"));
    assert!(build_file.exists());

    farm.client.delete_campaign(campaign).await.unwrap();
    farm.client.delete_campaign(campaign).await.unwrap();
    wait_until(async || get_state_bytes() < SEED_COUNT * 15 && !build_file.exists()).await;
    let error = get_farm_error(farm.client.get_campaign(campaign).await);
    assert!(matches!(error, FarmError::NotFound(_)), "{error}");
    let export = farm.client.export_campaign(kept).await.unwrap();
    assert!(export.verdicts.iter().all(|entry| entry.verdict.is_some()));
}

#[tokio::test]
async fn only_an_id_that_the_team_has_deleted_can_be_deleted_again() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("old", 0, 1).await;
    farm.submit_campaign("new", 0, 1).await;
    farm.client.cancel_campaign(campaign).await.unwrap();
    for _ in 0..2 {
        farm.client.delete_campaign(campaign).await.unwrap();
    }
    for id in [1, campaign.0 ^ 1] {
        let error = get_farm_error(farm.client.delete_campaign(CampaignId(id)).await);
        assert!(matches!(error, FarmError::NotFound(_)), "{error}");
    }
}
