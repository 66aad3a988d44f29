//! A data directory that an earlier release wrote opens with all its content.

use std::fs::{self, File};
use std::path::Path;

use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{Request, Response};
use syncsim_farm::verdict::Verdict;
use syncsim_store::NodeIdentity;

use crate::discard::{MISMATCH, PASS, save_result};
use crate::farm::{TestFarm, create_client, create_pass};
use crate::history::wait_for_summary;
use crate::verdicts::list_verdicts;

fn decompress_file(path: &Path) -> Vec<u8> {
    zstd::decode_all(File::open(path).unwrap()).unwrap()
}

/// Returns a stopped farm with new certificates, and the fixture's data and cluster ID.
fn restore_farm(fixture_directory: &Path) -> TestFarm {
    let mut farm = TestFarm::create(1);
    let data_directory = farm.get_data_directory(1);
    for entry in fs::read_dir(fixture_directory.join("data")).unwrap() {
        let path = entry.unwrap().path();
        let restored_path = data_directory.join(path.file_stem().unwrap());
        fs::write(restored_path, decompress_file(&path)).unwrap();
    }
    let identity_file = fs::read(data_directory.join("store.json")).unwrap();
    let mut identity_file: serde_json::Value = serde_json::from_slice(&identity_file).unwrap();
    let identity: NodeIdentity = serde_json::from_value(identity_file["identity"].take()).unwrap();
    let mut access = farm.get_team_access("first");
    access.cluster_id = identity.cluster_id;
    farm.configs[0].farm.cluster_id = identity.cluster_id;
    farm.client = create_client(&access);
    let mut access = farm.get_worker_access();
    access.cluster_id = identity.cluster_id;
    farm.worker = create_client(&access);
    farm
}

async fn assert_responses(farm: &TestFarm, responses: &[(Request, Response)]) {
    for (request, expected) in responses {
        let mut actual = farm.client.call_leader(request).await.unwrap();
        if let Response::Campaign(status) = &mut actual {
            status.scheduling = None;
        }
        assert_eq!(actual, *expected, "{request:?}");
    }
}

/// A new campaign must get an ID above `last_campaign`.
async fn check_fixture(version: u8, response_count: usize, last_campaign: CampaignId) {
    let fixture_directory =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/version_{version}"));
    let responses = decompress_file(&fixture_directory.join("responses.json.zst"));
    let mut responses: Vec<(Request, Response)> = serde_json::from_slice(&responses).unwrap();
    assert_eq!(responses.len(), response_count);
    let mut farm = restore_farm(&fixture_directory);
    farm.start_node(1);
    assert_responses(&farm, &responses).await;
    assert!(farm.submit_campaign("new", 0, 1).await > last_campaign);

    let campaigns = farm.client.list_campaigns().await.unwrap();
    let history = farm
        .client
        .list_history(&Default::default(), 100, true)
        .await;
    assert_eq!(history.unwrap().len(), campaigns.len());
    for overview in campaigns.iter().filter(|it| it.state.has_ended()) {
        let summary = wait_for_summary(&farm.client, overview.id).await;
        assert_eq!(summary.counts, overview.counts);
        assert_eq!(summary.problems.is_empty(), overview.counts.fail_count == 0);
    }

    // The directory now has rows and log entries of both versions.
    farm.stop_node(1).await;
    farm.start_node(1);
    responses.retain(|(request, _)| !matches!(request, Request::ListCampaigns { .. }));
    assert_responses(&farm, &responses).await;
}

#[tokio::test]
async fn version_1_gives_the_responses_of_the_release_that_wrote_it() {
    check_fixture(1, 24, CampaignId(9)).await;
}

#[tokio::test]
async fn version_2_gives_the_responses_of_the_release_that_wrote_it() {
    check_fixture(2, 13, CampaignId(5_861_303_440)).await;
}

#[tokio::test]
async fn version_4_gives_the_responses_of_the_release_that_wrote_it() {
    check_fixture(4, 13, CampaignId(5_986_045_493)).await;
}

#[tokio::test]
async fn version_3_applies_the_entry_that_stopped_its_release_and_keeps_its_verdicts() {
    let fixture_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/version_3");
    let mut farm = restore_farm(&fixture_directory);
    farm.start_node(1);
    let campaign = farm.client.list_campaigns().await.unwrap()[0].id;
    let expected = [PASS, Some(Verdict::ATTEMPTS_EXHAUSTED), MISMATCH];
    assert_eq!(list_verdicts(&farm, campaign).await, expected);

    // The submission enables version 4, in which these attempts would not exhaust the seed.
    farm.submit_campaign("new", 0, 1).await;
    save_result(&farm, campaign, "healthy", create_pass(1, 1)).await;
    assert_eq!(list_verdicts(&farm, campaign).await, expected);
}
