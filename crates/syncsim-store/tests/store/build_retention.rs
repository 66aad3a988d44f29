//! How long the store keeps a build that no campaign has.

use syncsim_blob::Blob;
use syncsim_farm::client::QueueClient;
use syncsim_farm::message::{
    BuildChunk, BuildKey, BuildManifest, FarmError, Request, Response, TaskRequest,
};

use crate::builds::{create_build, has_file, list_missing_blobs};
use crate::exchange::{create_task_request, send_task_request};
use crate::farm::{TestFarm, create_spec, get_farm_error, wait_until};

/// Uploads `blobs`, and returns a function that deletes the only campaign of that build.
async fn submit_canceled_campaign(farm: &TestFarm, blobs: &[Blob]) -> impl AsyncFnOnce() {
    let spec = create_spec(farm.client.upload_blobs(blobs).await.unwrap(), 0, 1);
    let status = farm.client.submit_campaign("old", &spec).await.unwrap();
    let campaign = status.overview.id;
    farm.client.cancel_campaign(campaign).await.unwrap();
    async move || farm.client.delete_campaign(campaign).await.unwrap()
}

#[tokio::test]
async fn a_deletion_keeps_a_build_that_is_confirmed_for_a_submission() {
    let farm = TestFarm::start(1);
    let blobs = create_build(&["runtime", "source"]);
    let delete_campaign = submit_canceled_campaign(&farm, &blobs).await;
    let build = farm.client.upload_blobs(&blobs).await.unwrap();
    delete_campaign().await;
    let spec = create_spec(build, 0, 1);
    farm.client.submit_campaign("new", &spec).await.unwrap();
    farm.client.download_blobs(build).await.unwrap();
}

#[tokio::test]
async fn a_deletion_keeps_a_build_only_while_a_task_queue_has_it() {
    for is_closed in [false, true] {
        let farm = TestFarm::start(1);
        let blobs = create_build(&["runtime", "source"]);
        let delete_campaign = submit_canceled_campaign(&farm, &blobs).await;
        let build = farm.client.upload_blobs(&blobs).await.unwrap();
        for is_closing in [false, is_closed] {
            let request = TaskRequest {
                is_closing,
                ..create_task_request(&create_spec(build, 0, 1), Vec::new())
            };
            send_task_request(&farm, request).await;
        }
        delete_campaign().await;
        let manifest = farm.client.get_build(build).await.unwrap();
        assert_eq!(manifest.is_none(), is_closed);
    }
}

#[tokio::test]
async fn a_lack_of_disk_space_removes_the_unused_builds_that_nothing_needs() {
    let mut farm = TestFarm::start(1);
    let [unused, queued, submitted] =
        ["unused", "queued", "submitted"].map(|text| create_build(&[text, "runtime"]));
    let unused_build = farm.client.upload_blobs(&unused).await.unwrap();
    let queued_build = farm.client.upload_blobs(&queued).await.unwrap();
    drop(submit_canceled_campaign(&farm, &submitted).await);
    farm.stop_node(1).await;
    farm.configs[0].admission.min_free_disk_bytes = u64::MAX;
    farm.start_node(1);
    let spec = create_spec(unused_build, 0, 1);
    let error = get_farm_error(farm.client.submit_campaign("key", &spec).await);
    assert!(matches!(error, FarmError::Refused(_)), "{error}");
    wait_until(async || {
        let request = create_task_request(&create_spec(queued_build, 0, 1), Vec::new());
        send_task_request(&farm, request).await;
        !has_file(&farm, 1, &unused[0])
    })
    .await;
    for blobs in [queued, submitted] {
        assert_eq!(list_missing_blobs(&farm.client, &blobs).await, []);
    }
}

#[tokio::test]
async fn a_repeated_save_of_a_blob_is_no_unfinished_upload() {
    let farm = TestFarm::start(1);
    for index in 0..100_u8 {
        let manifest = BuildManifest::from_content(&[index]);
        let put = Request::PutBuildChunk {
            build: manifest.digest,
            index: 0,
            chunk: BuildChunk::compress(&[index]),
        };
        let save = Request::SaveBlob(manifest);
        for request in [&put, &put, &save, &save] {
            let response = farm.client.call_leader(request).await;
            assert_eq!(response.unwrap(), Response::Done);
        }
    }
}

#[tokio::test]
async fn a_task_queue_uploads_its_build_again_after_later_uploads_have_displaced_it() {
    let farm = TestFarm::start(1);
    let blobs = create_build(&["runtime", "source"]);
    let build = farm.client.upload_blobs(&blobs).await.unwrap();
    let key = BuildKey::from(&create_spec(build, 0, 1));
    let queue = QueueClient::new(farm.client.clone(), key, 1);
    let displace_build = async {
        wait_until(async || queue.get_status().is_some()).await;
        for index in 0..64 {
            farm.client.upload_build(&[index]).await.unwrap();
        }
        wait_until(async || farm.client.get_build(build).await.unwrap().is_some()).await;
    };
    tokio::select! {
        () = queue.run_exchanges_with_build(&blobs) => panic!("the queue has ended"),
        () = displace_build => {}
    }
}
