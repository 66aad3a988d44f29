//! Lost leaders and empty, damaged or foreign data directories. The seeded simulation covers
//! combinations of faults.

use std::fs;
use std::time::Duration;

use syncsim_core::id::TraceHash;
use syncsim_farm::client::ClientError;
use syncsim_farm::limits::BUILD_CHUNK_BYTES;
use syncsim_farm::message::{BuildChunk, BuildManifest, CampaignState, Request};
use syncsim_store::{StoreError, initialize_store};

use crate::farm::{TestFarm, create_client, create_pass, create_spec, wait_until};

fn create_build_content() -> Vec<u8> {
    let mut content = vec![0; 2 * BUILD_CHUNK_BYTES + 1];
    fastrand::Rng::with_seed(1).fill(&mut content);
    content
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn data_survives_the_loss_of_each_disk_in_turn() {
    let mut farm = TestFarm::start(3);
    let content = create_build_content();
    let build = farm.client.upload_build(&content).await.unwrap();
    let submission = farm
        .client
        .submit_campaign("key", &create_spec(build, 0, 300))
        .await;
    let campaign = submission.unwrap().overview.id;
    for id in 1..=3 {
        farm.stop_node(id).await;
        farm.save_passes(campaign, (id - 1) * 100..id * 100).await;
        fs::remove_dir_all(farm.get_data_directory(id)).unwrap();
        farm.start_node(id);
        farm.wait_for_recovery(id).await;
    }
    for id in 1..=3 {
        farm.stop_node(id).await;
    }
    (1..=3).for_each(|id| farm.start_node(id));
    let overview = farm.client.get_campaign(campaign).await.unwrap().overview;
    assert_eq!(
        (overview.state, overview.counts.result_count),
        (CampaignState::Complete, 600)
    );
    assert!(farm.client.download_build(build).await.unwrap() == content);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_build_is_copied_from_a_peer() {
    let farm = TestFarm::start(3);
    let build = farm
        .client
        .upload_build(&create_build_content())
        .await
        .unwrap();
    let get_path = |id| farm.get_data_directory(id).join(format!("build-{build}"));
    wait_until(async || (1..=3).all(|id| get_path(id).exists())).await;
    let original = fs::read(get_path(2)).unwrap();
    let mut damaged = original.clone();
    damaged[100] ^= 1;
    fs::write(get_path(2), damaged).unwrap();
    let request = Request::GetBuildChunk { build, index: 0 };
    wait_until(async || farm.client.call_store(2, &request).await.is_ok()).await;
    assert!(fs::read(get_path(2)).unwrap() == original);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_build_is_repaired_before_its_node_has_recovered() {
    let mut farm = TestFarm::start(3);
    let content = create_build_content();
    let build = farm.client.upload_build(&content).await.unwrap();
    let paths = [1, 2, 3].map(|id| farm.get_data_directory(id).join(format!("build-{build}")));
    wait_until(async || paths.iter().all(|path| path.exists())).await;
    for (id, path) in (1..).zip(&paths) {
        farm.stop_node(id).await;
        let original = fs::read(path).unwrap();
        let mut damaged = original.clone();
        damaged[BUILD_CHUNK_BYTES * 3 / 2] ^= 1;
        fs::write(path, damaged).unwrap();
        farm.start_node(id);
        farm.wait_for_recovery(id).await;
        assert!(fs::read(path).unwrap() == original, "node {id}");
    }
    assert!(farm.client.download_build(build).await.unwrap() == content);
}

#[tokio::test]
async fn a_single_node_gets_a_damaged_build_from_the_next_upload() {
    let farm = TestFarm::start(1);
    let build = farm.client.upload_build(b"build").await.unwrap();
    let path = farm.get_data_directory(1).join(format!("build-{build}"));
    fs::write(path, [0xff; 32]).unwrap();
    let request = Request::GetBuildChunk { build, index: 0 };
    farm.client.call_store(1, &request).await.unwrap_err();
    assert_eq!(farm.client.get_build(build).await.unwrap(), None);
    farm.client.upload_build(b"build").await.unwrap();
    assert_eq!(farm.client.download_build(build).await.unwrap(), b"build");
}

#[tokio::test]
async fn a_request_for_a_chunk_past_the_manifest_removes_no_build() {
    let farm = TestFarm::start(1);
    let build = BuildManifest::from_content(b"build").digest;
    let extra_chunk = Request::PutBuildChunk {
        build,
        index: 2,
        chunk: BuildChunk::compress(b"extra"),
    };
    farm.client.call_leader(&extra_chunk).await.unwrap();
    farm.client.upload_build(b"build").await.unwrap();
    let request = Request::GetBuildChunk { build, index: 1 };
    farm.client.call_store(1, &request).await.unwrap_err();
    assert_eq!(farm.client.download_build(build).await.unwrap(), b"build");
}

#[tokio::test]
async fn a_corrupt_state_file_stops_the_node() {
    let mut farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 1).await;
    farm.save_passes(campaign, 0..1).await;
    let path = farm.get_data_directory(1).join("state.redb");
    let trace_hash: TraceHash = create_pass(0, 1).trace_hash;
    let pattern = postcard::to_stdvec(&trace_hash).unwrap();
    let find_pattern = |content: &[u8]| -> Vec<usize> {
        (0..content.len())
            .filter(|&offset| content[offset..].starts_with(&pattern))
            .collect()
    };
    wait_until(async || !find_pattern(&fs::read(&path).unwrap()).is_empty()).await;
    // A later commit keeps redb from taking the damage for an interrupted write.
    farm.submit_campaign("later campaign", 1, 1).await;
    wait_until(async || {
        fs::read(&path)
            .unwrap()
            .windows(14)
            .any(|window| window == b"later campaign")
    })
    .await;
    farm.stop_node(1).await;
    let mut content = fs::read(&path).unwrap();
    find_pattern(&content)
        .into_iter()
        .for_each(|offset| content[offset] ^= 1);
    fs::remove_file(&path).unwrap();
    fs::write(&path, content).unwrap();
    farm.start_node(1);
    let error = farm.wait_for_error(1).await;
    assert!(matches!(error, StoreError::Corrupt(_)), "{error}");
}

/// Returns a stopped farm of one node that has no checkpoint, and its log as a power loss leaves
/// it. The last commit holds the second campaign, whose idempotency key is `last campaign`.
async fn create_farm_without_checkpoint() -> (TestFarm, Vec<u8>) {
    let mut farm = TestFarm::create(1);
    farm.settings.checkpoint_interval = Duration::MAX;
    farm.start_node(1);
    farm.submit_campaign("first campaign", 0, 1).await;
    farm.submit_campaign("last campaign", 0, 1).await;
    let log_content = fs::read(farm.get_data_directory(1).join("log.redb")).unwrap();
    farm.stop_node(1).await;
    (farm, log_content)
}

async fn assert_loss_is_reported(farm: &mut TestFarm) {
    farm.start_node(1);
    let error = farm.wait_for_error(1).await;
    assert!(
        matches!(error, StoreError::ConfirmedEntriesLost { .. }),
        "{error}"
    );
}

#[tokio::test]
async fn a_damaged_last_commit_stops_a_single_node_until_the_loss_is_accepted() {
    let (mut farm, mut log_content) = create_farm_without_checkpoint().await;
    let mut windows = log_content.windows(13);
    let offset = windows
        .position(|window| window == b"last campaign")
        .unwrap();
    log_content[offset] ^= 1;
    let directory = farm.get_data_directory(1);
    fs::remove_file(directory.join("log.redb")).unwrap();
    fs::write(directory.join("log.redb"), log_content).unwrap();
    // The first start makes redb's rollback permanent.
    for _ in 0..2 {
        assert_loss_is_reported(&mut farm).await;
    }
    fs::remove_file(directory.join("confirmed-log-end")).unwrap();
    farm.start_node(1);
    let result = farm.client.list_campaigns().await;
    assert!(
        matches!(result, Err(ClientError::LogRegression { .. })),
        "{result:?}"
    );
    let new_client = create_client(&farm.get_team_access("first"));
    assert_eq!(new_client.list_campaigns().await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_missing_log_stops_a_single_node_until_the_loss_is_accepted() {
    let (mut farm, _) = create_farm_without_checkpoint().await;
    // The checkpoint must have a later term than a node without a vote would choose.
    farm.settings.checkpoint_interval = Duration::ZERO;
    farm.start_node(1);
    farm.submit_campaign("second term", 0, 1).await;
    let directory = farm.get_data_directory(1);
    wait_until(async || {
        let content = fs::read(directory.join("state.redb")).unwrap();
        content.windows(11).any(|window| window == b"second term")
    })
    .await;
    farm.stop_node(1).await;
    fs::remove_file(directory.join("log.redb")).unwrap();
    assert_loss_is_reported(&mut farm).await;
    fs::remove_file(directory.join("confirmed-log-end")).unwrap();
    farm.start_node(1);
    farm.submit_campaign("after the loss", 0, 1).await;
    assert_eq!(farm.client.list_campaigns().await.unwrap().len(), 4);
}

#[tokio::test]
async fn a_torn_confirmed_log_end_is_no_loss() {
    let (mut farm, _) = create_farm_without_checkpoint().await;
    let path = farm.get_data_directory(1).join("confirmed-log-end");
    fs::write(path, [0xff; 16]).unwrap();
    farm.start_node(1);
    assert_eq!(farm.client.list_campaigns().await.unwrap().len(), 2);
}

#[tokio::test]
async fn a_damaged_confirmed_log_end_hides_no_loss() {
    let (mut farm, _) = create_farm_without_checkpoint().await;
    let directory = farm.get_data_directory(1);
    let path = directory.join("confirmed-log-end");
    let mut content = fs::read(&path).unwrap();
    content[3] ^= 1;
    fs::write(&path, &content).unwrap();
    fs::remove_file(directory.join("log.redb")).unwrap();
    assert_loss_is_reported(&mut farm).await;

    *content.last_mut().unwrap() ^= 1;
    fs::write(&path, &content).unwrap();
    farm.start_node(1);
    assert_eq!(
        farm.wait_for_error(1).await,
        StoreError::ConfirmedEndDamaged
    );
}

#[tokio::test]
async fn a_blob_that_no_node_has_does_not_keep_a_node_from_catching_up() {
    let farm = TestFarm::start(1);
    let build = farm.client.upload_build(b"build").await.unwrap();
    fs::remove_file(farm.get_data_directory(1).join(format!("build-{build}"))).unwrap();
    let request = Request::GetBuildChunk { build, index: 0 };
    farm.client.call_store(1, &request).await.unwrap_err();
    let confirmed = farm.client.get_confirmed_log_id();
    wait_until(async || (farm.client.get_node_progress(1).await.unwrap()).has_caught_up(confirmed))
        .await;
}

#[tokio::test]
async fn a_truncated_log_stops_the_node() {
    let mut farm = TestFarm::start(1);
    farm.submit_campaign("key", 0, 1).await;
    farm.stop_node(1).await;
    let path = farm.get_data_directory(1).join("log.redb");
    fs::remove_file(&path).unwrap();
    fs::write(&path, []).unwrap();
    farm.start_node(1);
    let error = farm.wait_for_error(1).await;
    assert!(matches!(error, StoreError::Corrupt(_)), "{error}");
}

#[tokio::test]
async fn a_foreign_or_newer_data_directory_is_refused() {
    let mut farm = TestFarm::create(3);
    farm.configs[0].data_directory = farm.get_data_directory(2);
    farm.start_node(1);
    let error = farm.wait_for_error(1).await.to_string();
    assert!(error.contains("belongs to node 2 of 3"), "{error}");

    let path = farm.get_data_directory(3).join("store.json");
    fs::write(path, r#"{"format_version": 1000}"#).unwrap();
    farm.start_node(3);
    let error = farm.wait_for_error(3).await.to_string();
    assert!(error.contains("format version 1000"), "{error}");
}

#[tokio::test]
async fn a_used_data_directory_cannot_be_initialized() {
    let mut farm = TestFarm::start(1);
    farm.wait_for_recovery(1).await;
    farm.stop_node(1).await;
    let config = farm.configs[0].clone();
    let result = tokio::task::spawn_blocking(move || initialize_store(&config)).await;
    let error = result.unwrap().unwrap_err().to_string();
    assert!(error.contains("already in use"), "{error}");
}
