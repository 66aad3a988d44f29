//! The chunk tree and the cache, over real sockets on loopback.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use syncsim_blob::{Blob, BlobCache, BlobList};
use syncsim_farm::client::{BoxFuture, Transport, TransportError};
use syncsim_farm::config::{ClientConfig, FarmDirectory, FarmOptions};
use syncsim_farm::id::StoreId;
use syncsim_farm::identity::TeamName;
use syncsim_farm::limits::BUILD_CHUNK_BYTES;
use syncsim_farm::message::{BuildChunk, get_chunk_range};
use tempfile::TempDir;

use super::*;

const CLUSTER_ID: ClusterId = ClusterId(1);

/// A store node that serves these blobs.
struct ChunkStore(Vec<Blob>);

impl Transport for ChunkStore {
    fn send_request<'a>(
        &'a self,
        _: StoreId,
        request: &'a Request,
    ) -> BoxFuture<'a, Result<Reply, TransportError>> {
        let Request::GetBuildChunk { build, index } = request else {
            panic!("{request:?}")
        };
        let mut blobs = self.0.iter();
        let blob = blobs.find(|blob| blob.get_id().digest == *build).unwrap();
        let content = blob.read_range(get_chunk_range(blob.get_id().size_bytes, *index));
        let result = Ok(Response::BuildChunk(BuildChunk::compress(
            &content.unwrap(),
        )));
        Box::pin(async {
            Ok(Reply {
                cluster_id: CLUSTER_ID,
                log_id: None,
                result,
            })
        })
    }
}

/// Returns a root and one blob of several chunks for each of `seeds`.
fn create_build(seeds: &[u64]) -> Vec<Blob> {
    let create_blob = |&seed: &u64| {
        let mut content = vec![0; 3 * BUILD_CHUNK_BYTES + 1];
        fastrand::Rng::with_seed(seed).fill(&mut content);
        Blob::from_content(content)
    };
    let mut blobs = Vec::from_iter(seeds.iter().map(create_blob));
    let list = BlobList(blobs.iter().map(Blob::get_id).collect());
    blobs.insert(0, Blob::from_content(list.encode()));
    blobs
}

fn count_bytes<'a>(blobs: impl IntoIterator<Item = &'a Blob>) -> u64 {
    blobs.into_iter().map(|blob| blob.get_id().size_bytes).sum()
}

/// Changes one byte of the cache's file of `blob`.
fn damage_blob(cache: &BlobCache, blob: &Blob) {
    let cached = cache.get_blob(blob.get_id());
    let path = cached.get_cache_path().unwrap();
    let mut content = std::fs::read(path).unwrap();
    *content.last_mut().unwrap() ^= 1;
    std::fs::remove_file(path).unwrap();
    std::fs::write(path, content).unwrap();
    std::fs::set_permissions(path, PermissionsExt::from_mode(BlobCache::FILE_MODE)).unwrap();
}

struct Fleet {
    root: TempDir,
    tls: TlsContext,
    client_tls: TlsContext,
    build: Vec<Blob>,
}

impl Fleet {
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let directory = FarmDirectory::new(root.path());
        let store_addresses = vec!["store.invalid:1".to_owned()];
        directory
            .generate(&FarmOptions {
                store_addresses,
                teams: vec![TeamName::default()],
                worker_port: 0,
            })
            .unwrap();
        let config = WorkerConfig::load(&directory.get_worker_config_path()).unwrap();
        let client_path = directory.get_client_config_path(&TeamName::default());
        Self {
            tls: TlsContext::load(&config.farm).unwrap(),
            client_tls: TlsContext::load(&ClientConfig::load(&client_path).unwrap().farm).unwrap(),
            root,
            build: create_build(&[1, 2, 3]),
        }
    }

    /// Starts a worker whose cache has the name `cache_name`.
    async fn start_peer(&self, cache_name: &str) -> BuildFetcher {
        let listener = bind_listener("127.0.0.1:0").await.unwrap();
        let cache = BlobCache::new(self.root.path().join(cache_name), u64::MAX);
        let store = Arc::new(ChunkStore(self.build.clone()));
        let fetcher = BuildFetcher {
            client: FarmClient::new(store, CLUSTER_ID, 1),
            tls: self.tls.clone(),
            chunk_server: ChunkServer::new(cache.clone()),
            cache,
            metrics: WorkerMetrics::default(),
            peer_address: Some(listener.local_addr().unwrap().to_string()),
            peer_prober: Default::default(),
        };
        fetcher.register_address().await.unwrap();
        let chunk_server = fetcher.chunk_server.clone();
        let router = create_router(
            self.tls.clone(),
            CLUSTER_ID,
            chunk_server,
            Default::default(),
        );
        tokio::spawn(serve_router(listener, self.tls.clone(), router));
        fetcher
    }

    /// Checks the content, and returns how many bytes came from `ancestors` and from the store.
    async fn download(&self, peer: &BuildFetcher, ancestors: &[&BuildFetcher]) -> (u64, u64) {
        let addresses = Vec::from_iter(ancestors.iter().flat_map(|peer| peer.peer_address.clone()));
        let root = self.build[0].get_id();
        peer.fetch_build(root, &addresses).await.unwrap();
        for blob in &self.build {
            peer.cache.get_blob(blob.get_id()).verify_content().unwrap();
        }
        let metrics = &peer.metrics;
        (
            metrics.peer_download_bytes.get(),
            metrics.store_download_bytes.get(),
        )
    }
}

#[tokio::test]
async fn chunks_flow_down_a_chain_while_the_root_downloads() {
    let fleet = Fleet::new();
    let (root, child, leaf) = tokio::join!(
        fleet.start_peer("a"),
        fleet.start_peer("b"),
        fleet.start_peer("c")
    );
    let ancestors = [[&child], [&root]];
    let byte_counts = tokio::join!(
        fleet.download(&leaf, &ancestors[0]),
        fleet.download(&child, &ancestors[1]),
        fleet.download(&root, &[]),
    );
    let size = count_bytes(&fleet.build);
    assert_eq!(byte_counts, ((size, 0), (size, 0), (0, size)));
}

#[tokio::test]
async fn workers_with_one_cache_download_each_new_blob_once() {
    let fleet = Fleet::new();
    let (first, second) = tokio::join!(fleet.start_peer("a"), fleet.start_peer("a"));
    first.cache.add_build(&create_build(&[1, 4, 3])).unwrap();
    let ancestors = [&second];
    let (first_counts, second_counts) = tokio::join!(
        fleet.download(&first, &ancestors),
        fleet.download(&second, &[])
    );
    assert_eq!(first_counts.0, 0);
    let new_bytes = count_bytes([&fleet.build[0], &fleet.build[2]]);
    assert_eq!(first_counts.1 + second_counts.1, new_bytes);
}

#[tokio::test]
async fn corrupt_parent_is_replaced_from_the_first_wrong_blob_on() {
    let fleet = Fleet::new();
    let (root, parent) = tokio::join!(fleet.start_peer("a"), fleet.start_peer("b"));
    root.cache.add_build(&fleet.build).unwrap();
    parent.cache.add_build(&fleet.build).unwrap();
    damage_blob(&parent.cache, &fleet.build[2]);
    assert_eq!(
        fleet
            .download(&fleet.start_peer("c").await, &[&parent])
            .await,
        (
            count_bytes(&fleet.build[..2]),
            count_bytes(&fleet.build[2..])
        )
    );
    assert_eq!(
        fleet
            .download(&fleet.start_peer("d").await, &[&parent, &root])
            .await,
        (count_bytes(&fleet.build), 0)
    );
}

#[tokio::test]
async fn store_serves_a_worker_whose_ancestors_are_silent_or_lack_the_build() {
    let fleet = Fleet::new();
    let (root, leaf) = tokio::join!(fleet.start_peer("a"), fleet.start_peer("b"));
    let silent_listener = bind_listener("127.0.0.1:0").await.unwrap();
    let silent_parent = BuildFetcher {
        peer_address: Some(silent_listener.local_addr().unwrap().to_string()),
        ..fleet.start_peer("c").await
    };
    let byte_counts = fleet.download(&leaf, &[&silent_parent, &root]).await;
    assert_eq!(byte_counts, (0, count_bytes(&fleet.build)));
}

#[tokio::test]
async fn corrupt_cached_root_is_downloaded_again() {
    let fleet = Fleet::new();
    let peer = fleet.start_peer("a").await;
    peer.cache.add_build(&fleet.build).unwrap();
    damage_blob(&peer.cache, &fleet.build[0]);
    assert_eq!(
        fleet.download(&peer, &[]).await,
        (0, count_bytes(&fleet.build[..1]))
    );
    assert_eq!(peer.metrics.corrupt_cached_builds.get(), 1);
}

#[tokio::test]
async fn client_gets_no_chunk_from_a_worker() {
    let fleet = Fleet::new();
    let peer = fleet.start_peer("a").await;
    peer.cache.add_build(&fleet.build).unwrap();
    let address = peer.peer_address.as_ref().unwrap();
    let request = Request::GetBuildChunk {
        build: fleet.build[0].get_id().digest,
        index: 0,
    };
    let connection = Connection::new(&fleet.client_tls, address, Identity::Worker);
    let result = connection.send_request(&request).await.unwrap().result;
    assert!(
        matches!(result, Err(FarmError::PermissionDenied(_))),
        "{result:?}"
    );
}
