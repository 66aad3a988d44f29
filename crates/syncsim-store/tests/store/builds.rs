//! Builds of several blobs: deduplication, authorization, replication and collection.

use std::fs;

use syncsim_blob::{Blob, BlobList};
use syncsim_farm::client::FarmClient;
use syncsim_farm::message::{BuildManifest, FarmError, Request, Response};
use syncsim_runner::BuildDigest;

use crate::farm::{TestFarm, create_client, create_spec, get_farm_error, wait_until};

/// Returns a root and one blob for each of `texts`.
pub fn create_build(texts: &[&str]) -> Vec<Blob> {
    let mut blobs = Vec::from_iter(texts.iter().map(|&text| Blob::from_content(text.into())));
    let list = BlobList(blobs.iter().map(Blob::get_id).collect());
    blobs.insert(0, Blob::from_content(list.encode()));
    blobs
}

fn list_digests<'a>(blobs: impl IntoIterator<Item = &'a Blob>) -> Vec<BuildDigest> {
    blobs.into_iter().map(|blob| blob.get_id().digest).collect()
}

pub async fn list_missing_blobs(client: &FarmClient, build: &[Blob]) -> Vec<BuildDigest> {
    let request = Request::CommitBlobList(BlobList(build[1..].iter().map(Blob::get_id).collect()));
    match client.call_leader(&request).await.unwrap() {
        Response::MissingBlobs(digests) => digests,
        response => panic!("{response:?}"),
    }
}

pub fn has_file(farm: &TestFarm, store: u64, blob: &Blob) -> bool {
    let name = format!("build-{}", blob.get_id().digest);
    farm.get_data_directory(store).join(name).exists()
}

#[tokio::test]
async fn a_team_uploads_only_the_blobs_that_its_builds_lack() {
    let farm = TestFarm::start(1);
    let old_build = create_build(&["runtime", "old source"]);
    let new_build = create_build(&["runtime", "new source"]);
    farm.client.upload_blobs(&old_build).await.unwrap();
    assert_eq!(
        list_missing_blobs(&farm.client, &new_build).await,
        list_digests([&new_build[0], &new_build[2]])
    );
    let build = farm.client.upload_blobs(&new_build).await.unwrap();
    let downloaded = farm.client.download_blobs(build).await.unwrap();
    assert_eq!(list_digests(&downloaded), list_digests(&new_build));
}

/// Returns what `client` learns from each request about `build`, of which it sends no content.
async fn collect_answers(client: &FarmClient, build: &[Blob]) -> Vec<String> {
    let mut answers = vec![format!("{:?}", list_missing_blobs(client, build).await)];
    for blob in build {
        let manifest = BuildManifest::from_content(&blob.read_content().unwrap());
        let build = manifest.digest;
        for request in [
            Request::GetBuild { build },
            Request::GetBuildChunk { build, index: 0 },
            Request::SaveBlob(manifest.clone()),
            Request::CommitBuild(manifest),
            Request::SubmitCampaign {
                gate: None,
                idempotency_key: "key".into(),
                spec: Box::new(create_spec(build, 0, 1)),
            },
        ] {
            answers.push(format!("{:?}", client.call_leader(&request).await));
        }
    }
    answers
}

#[tokio::test]
async fn another_team_gets_the_same_answers_whether_or_not_a_build_exists() {
    let farm = TestFarm::start(1);
    let other_client = create_client(&farm.get_team_access("second"));
    let build = create_build(&["secret", "single blob"]);
    let expected = collect_answers(&other_client, &build).await;
    farm.client.upload_blobs(&build).await.unwrap();
    farm.client.upload_build(b"single blob").await.unwrap();
    assert_eq!(collect_answers(&other_client, &build).await, expected);

    let root = build[0].read_content().unwrap();
    let error = get_farm_error(other_client.upload_build(&root).await);
    assert!(matches!(error, FarmError::InvalidRequest(_)), "{error}");
    let digest = other_client.upload_blobs(&build).await.unwrap();
    other_client.download_blobs(digest).await.unwrap();
}

#[tokio::test]
async fn a_blob_is_deleted_with_the_last_build_that_has_it() {
    let farm = TestFarm::start(1);
    let other_client = create_client(&farm.get_team_access("second"));
    let old_build = create_build(&["runtime", "old source"]);
    let new_build = create_build(&["runtime", "new source"]);
    let mut campaigns = Vec::new();
    for (client, blobs) in [
        (&farm.client, &old_build),
        (&other_client, &old_build),
        (&farm.client, &new_build),
    ] {
        let build = client.upload_blobs(blobs).await.unwrap();
        let spec = create_spec(build, 0, 1);
        let status = client.submit_campaign(&build.to_string(), &spec).await;
        let campaign = status.unwrap().overview.id;
        client.cancel_campaign(campaign).await.unwrap();
        campaigns.push(campaign);
    }
    farm.client.delete_campaign(campaigns[0]).await.unwrap();
    let old_digest = old_build[0].get_id().digest;
    assert_eq!(farm.client.get_build(old_digest).await.unwrap(), None);
    other_client.download_blobs(old_digest).await.unwrap();

    other_client.delete_campaign(campaigns[1]).await.unwrap();
    wait_until(async || !has_file(&farm, 1, &old_build[0]) && !has_file(&farm, 1, &old_build[2]))
        .await;
    assert!(new_build.iter().all(|blob| has_file(&farm, 1, blob)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn blobs_are_on_a_majority_and_survive_the_loss_of_each_disk_in_turn() {
    let mut farm = TestFarm::start(3);
    let blobs = create_build(&["runtime", "library", "source"]);
    let build = farm.client.upload_blobs(&blobs).await.unwrap();
    let has_all = |farm: &TestFarm, store| blobs.iter().all(|blob| has_file(farm, store, blob));
    assert!((1..=3).filter(|&store| has_all(&farm, store)).count() >= 2);
    for store in 1..=3 {
        farm.stop_node(store).await;
        fs::remove_dir_all(farm.get_data_directory(store)).unwrap();
        farm.start_node(store);
        farm.wait_for_recovery(store).await;
        assert!(has_all(&farm, store), "node {store}");
    }
    farm.client.download_blobs(build).await.unwrap();
}

#[tokio::test]
async fn a_single_node_gets_a_damaged_blob_from_the_next_upload() {
    let farm = TestFarm::start(1);
    let blobs = create_build(&["runtime", "source"]);
    let build = farm.client.upload_blobs(&blobs).await.unwrap();
    let damaged = blobs[1].get_id().digest;
    let path = farm.get_data_directory(1).join(format!("build-{damaged}"));
    fs::write(path, [0xff; 32]).unwrap();
    let request = Request::GetBuildChunk {
        build: damaged,
        index: 0,
    };
    farm.client.call_store(1, &request).await.unwrap_err();
    assert_eq!(list_missing_blobs(&farm.client, &blobs).await, [damaged]);
    farm.client.upload_blobs(&blobs).await.unwrap();
    farm.client.download_blobs(build).await.unwrap();
}
