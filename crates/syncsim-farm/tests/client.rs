//! The client against scripted store nodes, under paused time.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::try_join_all;
use proptest::prelude::*;
use syncsim_blob::Blob;
use syncsim_farm::client::*;
use syncsim_farm::id::{CampaignId, ClusterId, LogId, StoreId};
use syncsim_farm::limits::BUILD_CHUNK_BYTES;
use syncsim_farm::message::*;
use tokio::time::Instant;

const CLUSTER_ID: ClusterId = ClusterId(7);
const REQUEST: Request = Request::DeleteCampaign {
    campaign: CampaignId(1),
};

/// The script returns `None` for a node that never answers.
struct ScriptedTransport<F>(F);

impl<F: Fn(StoreId, &Request) -> Option<Reply> + Send + Sync> Transport for ScriptedTransport<F> {
    fn send_request<'a>(
        &'a self,
        store: StoreId,
        request: &'a Request,
    ) -> BoxFuture<'a, Result<Reply, TransportError>> {
        match self.0(store, request) {
            Some(reply) => Box::pin(std::future::ready(Ok(reply))),
            None => Box::pin(std::future::pending()),
        }
    }
}

fn create_client(
    script: impl Fn(StoreId, &Request) -> Option<Reply> + Send + Sync + 'static,
) -> FarmClient {
    FarmClient::new(Arc::new(ScriptedTransport(script)), CLUSTER_ID, 5)
}

fn create_reply(result: Result<Response, FarmError>) -> Option<Reply> {
    Some(Reply {
        cluster_id: CLUSTER_ID,
        log_id: None,
        result,
    })
}

#[tokio::test(start_paused = true)]
async fn client_follows_the_leader_hint_and_remembers_it() {
    let calls = Arc::new(Mutex::new(Vec::new()));
    let recorded_calls = calls.clone();
    let client = create_client(move |store, _| {
        recorded_calls.lock().unwrap().push(store);
        create_reply(match store {
            1 => Err(FarmError::NotLeader { leader: Some(99) }),
            2 => Err(FarmError::NotLeader { leader: Some(5) }),
            _ => Ok(Response::Done),
        })
    });
    client.call_leader(&REQUEST).await.unwrap();
    client.call_leader(&REQUEST).await.unwrap();
    assert_eq!(*calls.lock().unwrap(), [1, 2, 5, 5]);
}

#[tokio::test(start_paused = true)]
async fn cycle_of_stale_hints_does_not_hide_the_leader() {
    for leader in 3..=5 {
        let client = create_client(move |store, _| {
            create_reply(match store {
                1 => Err(FarmError::Unavailable("no majority".to_owned())),
                _ if store == leader => Ok(Response::Done),
                _ => Err(FarmError::NotLeader { leader: Some(1) }),
            })
        });
        client.call_leader(&REQUEST).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn silent_leader_is_replaced_within_a_second() {
    let client = create_client(|id, request| match (id, request) {
        (1 | 2, _) => None,
        (_, Request::GetNodeStatus) => {
            let role = if id == 4 {
                NodeRole::Leader
            } else {
                NodeRole::Follower
            };
            create_reply(Ok(Response::Node(NodeStatus {
                id,
                role,
                leader: None,
                last_applied: None,
                is_rebuilding: Some(false),
            })))
        }
        _ => create_reply(Ok(Response::Done)),
    });
    let start = Instant::now();
    client.call_leader(&REQUEST).await.unwrap();
    assert!(start.elapsed() < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn unreachable_farm_ends_the_call_but_a_refusal_is_not_retried() {
    let result = create_client(|_, _| None).call_leader(&REQUEST).await;
    assert!(
        matches!(result, Err(ClientError::Unreachable(_))),
        "{result:?}"
    );
    let client = create_client(|_, _| create_reply(Err(FarmError::Refused("full".to_owned()))));
    let result = client.call_leader(&REQUEST).await;
    assert!(
        matches!(result, Err(ClientError::Farm(FarmError::Refused(_)))),
        "{result:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn deadline_ends_the_retries_and_leaves_a_later_call_some_time() {
    let timeout = Duration::from_secs(5);
    let start = Instant::now();
    let client = create_client(|_, _| None)
        .with_retry_timeout(Duration::from_secs(300))
        .with_deadline(Some((start + timeout).into_std()));
    for expected in [timeout, timeout + LATE_RETRY_TIMEOUT] {
        client.call_leader(&REQUEST).await.unwrap_err();
        assert_eq!(start.elapsed().as_secs(), expected.as_secs());
    }
}

#[tokio::test(start_paused = true)]
async fn reply_of_another_farm_is_an_error() {
    let client = create_client(|_, _| {
        Some(Reply {
            cluster_id: ClusterId(8),
            log_id: None,
            result: Ok(Response::Done),
        })
    });
    assert!(matches!(
        client.call_leader(&REQUEST).await,
        Err(ClientError::WrongCluster { .. })
    ));
}

#[tokio::test(start_paused = true)]
async fn log_id_below_a_confirmed_one_is_a_regression() {
    for (term, index, expected) in [(2, 10, false), (3, 11, false), (3, 9, true), (1, 12, true)] {
        let log_ids = Mutex::new(vec![LogId { term, index }, LogId { term: 2, index: 10 }]);
        let client = create_client(move |_, request| {
            if *request == (Request::GetLogTerm { index: 10 }) {
                return create_reply(Ok(Response::LogTerm(Some(2))));
            }
            let log_id = log_ids.lock().unwrap().pop();
            Some(Reply {
                cluster_id: CLUSTER_ID,
                log_id,
                result: Ok(Response::Done),
            })
        });
        client.call_leader(&REQUEST).await.unwrap();
        let result = client.call_leader(&REQUEST).await;
        assert_eq!(
            matches!(result, Err(ClientError::LogRegression { .. })),
            expected
        );
    }
}

#[tokio::test(start_paused = true)]
async fn upload_starts_again_when_a_new_leader_lacks_chunks() {
    let put_count = Arc::new(AtomicU64::new(0));
    let counter = put_count.clone();
    let client = create_client(move |_, request| {
        create_reply(match request {
            Request::GetBuild { .. } => Ok(Response::Build(None)),
            Request::CommitBuild(_) if counter.load(Ordering::Relaxed) < 4 => {
                Err(FarmError::UploadIncomplete)
            }
            Request::CommitBuild(_) => Ok(Response::Done),
            _ => {
                counter.fetch_add(1, Ordering::Relaxed);
                Ok(Response::Done)
            }
        })
    });
    client
        .upload_build(&vec![1; BUILD_CHUNK_BYTES + 1])
        .await
        .unwrap();
    assert_eq!(put_count.load(Ordering::Relaxed), 4);
}

#[tokio::test(start_paused = true)]
async fn download_skips_nodes_with_a_corrupt_or_missing_chunk() {
    let manifest = BuildManifest::from_content(b"build");
    let build = manifest.digest;
    let client = create_client(move |store, request| {
        create_reply(match (store, request) {
            (_, Request::GetBuild { .. }) => Ok(Response::Build(Some(manifest.clone()))),
            (1, _) => Ok(Response::BuildChunk(BuildChunk::compress(b"built"))),
            (2, _) => Ok(Response::BuildChunk(BuildChunk::compress(
                &[0; 2 * BUILD_CHUNK_BYTES],
            ))),
            (3, _) => Err(FarmError::NotFound("build".to_owned())),
            _ => Ok(Response::BuildChunk(BuildChunk::compress(b"build"))),
        })
    });
    assert_eq!(client.download_build(build).await.unwrap(), b"build");
}

/// A link that serves all requests in flight at the same rate, as HTTP/2 does.
struct SlowLink {
    content: Vec<u8>,
    /// Tokio's mutex is fair.
    frame_lock: tokio::sync::Mutex<()>,
}

impl Transport for SlowLink {
    fn send_request<'a>(
        &'a self,
        _: StoreId,
        request: &'a Request,
    ) -> BoxFuture<'a, Result<Reply, TransportError>> {
        const FRAME_BYTES: usize = 16 << 10;
        const FRAME_DURATION: Duration = Duration::from_millis(125);
        let (size_bytes, response) = match request {
            Request::PutBuildChunk { chunk, .. } => (chunk.0.len(), Response::Done),
            Request::GetBuild { .. } => (0, Response::Build(None)),
            Request::GetBuildChunk { .. } => {
                let chunk = BuildChunk::compress(&self.content);
                (chunk.0.len(), Response::BuildChunk(chunk))
            }
            _ => (0, Response::Done),
        };
        Box::pin(async move {
            for _ in 0..size_bytes.div_ceil(FRAME_BYTES) {
                let _guard = self.frame_lock.lock().await;
                tokio::time::sleep(FRAME_DURATION).await;
            }
            Ok(create_reply(Ok(response)).unwrap())
        })
    }
}

/// The script returns how long a request takes, and its result.
struct DelayingTransport<F>(F);

impl<F> Transport for DelayingTransport<F>
where
    F: Fn(&Request) -> (Duration, Result<Response, FarmError>) + Send + Sync,
{
    fn send_request<'a>(
        &'a self,
        _: StoreId,
        request: &'a Request,
    ) -> BoxFuture<'a, Result<Reply, TransportError>> {
        let (duration, result) = self.0(request);
        Box::pin(async move {
            tokio::time::sleep(duration).await;
            Ok(create_reply(result).unwrap())
        })
    }
}

#[tokio::test(start_paused = true)]
async fn commit_that_fails_after_the_retry_timeout_is_retried() {
    let commit_count = AtomicU64::new(0);
    let transport = DelayingTransport(move |request: &Request| match request {
        Request::GetBuild { .. } => (Duration::ZERO, Ok(Response::Build(None))),
        Request::CommitBuild(_) if commit_count.fetch_add(1, Ordering::Relaxed) == 0 => {
            let error = FarmError::Unavailable("it is no longer the leader".to_owned());
            (2 * DEFAULT_RETRY_TIMEOUT, Err(error))
        }
        _ => (Duration::ZERO, Ok(Response::Done)),
    });
    let client = FarmClient::new(Arc::new(transport), CLUSTER_ID, 1);
    client.upload_build(b"build").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn late_reply_is_awaited_only_from_a_node_that_still_leads() {
    for role in [NodeRole::Leader, NodeRole::Candidate] {
        let transport = DelayingTransport(move |request: &Request| match request {
            Request::GetNodeStatus => {
                let status = NodeStatus {
                    id: 1,
                    role,
                    leader: None,
                    last_applied: None,
                    is_rebuilding: Some(false),
                };
                (Duration::ZERO, Ok(Response::Node(status)))
            }
            _ => (Duration::from_secs(40), Ok(Response::Done)),
        });
        let client = FarmClient::new(Arc::new(transport), CLUSTER_ID, 1);
        let result = client.call_leader(&REQUEST).await;
        assert_eq!(result.is_ok(), role == NodeRole::Leader);
    }
}

#[tokio::test(start_paused = true)]
async fn upload_of_one_long_blob_keeps_renewing_the_others() {
    let blobs = [vec![0], vec![1]].map(Blob::from_content);
    let digest = blobs[1].get_id().digest;
    let commit_times = Arc::new(Mutex::new(Vec::new()));
    let recorded_times = commit_times.clone();
    let start = Instant::now();
    let upload_duration = Duration::from_secs(250);
    let transport = DelayingTransport(move |request: &Request| match request {
        Request::CommitBlobList(_) => {
            recorded_times
                .lock()
                .unwrap()
                .push(start.elapsed().as_secs());
            let digests = (start.elapsed() < upload_duration).then_some(digest);
            (
                Duration::ZERO,
                Ok(Response::MissingBlobs(Vec::from_iter(digests))),
            )
        }
        Request::SaveBlob(_) => (upload_duration, Ok(Response::Done)),
        _ => (Duration::ZERO, Ok(Response::Done)),
    });
    let client = FarmClient::new(Arc::new(transport), CLUSTER_ID, 1);
    client.upload_blobs(&blobs).await.unwrap();
    assert_eq!(*commit_times.lock().unwrap(), [0, 60, 120, 180, 240, 250]);
}

#[tokio::test(start_paused = true)]
async fn concurrent_transfers_complete_on_a_link_of_128_kib_per_second() {
    let mut content = vec![0; BUILD_CHUNK_BYTES];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    let build = content.repeat(4);
    let link = SlowLink {
        content,
        frame_lock: Default::default(),
    };
    let client = FarmClient::new(Arc::new(link), CLUSTER_ID, 1);
    try_join_all((0..8).map(|_| client.upload_build(&build)))
        .await
        .unwrap();
    let blob = BuildManifest::from_content(&build).get_id();
    let download = async |index: u32| client.download_chunk(blob, index % 4, &mut 1).await;
    try_join_all((0..8).map(download)).await.unwrap();
}

proptest! {
    #[test]
    fn decoded_request_survives_both_encodings(
        variant in 0..16u8,
        rest in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..200),
    ) {
        if let Ok(request) = postcard::from_bytes::<Request>(&[&[variant], &rest[..]].concat()) {
            let json = serde_json::to_string(&request).unwrap();
            prop_assert_eq!(&serde_json::from_str::<Request>(&json).unwrap(), &request);
            let bytes = postcard::to_stdvec(&request).unwrap();
            prop_assert_eq!(postcard::from_bytes::<Request>(&bytes).unwrap(), request);
        }
    }
}
