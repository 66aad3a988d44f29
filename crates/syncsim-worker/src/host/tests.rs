//! The chunk tree and the cache, over real sockets on loopback.

use std::sync::Arc;

use syncsim_farm::client::{BoxFuture, Transport, TransportError};
use syncsim_farm::config::{FarmDirectory, FarmOptions};
use syncsim_farm::id::StoreId;
use syncsim_farm::limits::BUILD_CHUNK_BYTES;
use syncsim_farm::message::{BuildChunk, BuildManifest, BuildOffer, Environment};
use syncsim_runner::ContainmentLevel;
use tempfile::TempDir;

use super::cache::CacheLookup;
use super::download::download_build;
use super::*;

const CLUSTER_ID: ClusterId = ClusterId(1);

/// A store node that serves one build.
struct ChunkStore(Vec<u8>);

impl Transport for ChunkStore {
    fn send_request<'a>(
        &'a self,
        _: StoreId,
        request: &'a Request,
    ) -> BoxFuture<'a, Result<Reply, TransportError>> {
        let Request::GetBuildChunk { index, .. } = request else {
            panic!("{request:?}")
        };
        let content = self
            .0
            .chunks(BUILD_CHUNK_BYTES)
            .nth(*index as usize)
            .unwrap();
        let result = Ok(Response::BuildChunk(BuildChunk::compress(content)));
        Box::pin(async {
            Ok(Reply {
                cluster_id: CLUSTER_ID,
                log_id: None,
                result,
            })
        })
    }
}

struct Fleet {
    root: TempDir,
    tls: TlsContext,
    content: Vec<u8>,
    manifest: BuildManifest,
}

struct Peer {
    address: String,
    cache: BuildCache,
    chunk_server: ChunkServer,
}

impl Fleet {
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let directory = FarmDirectory::new(root.path());
        let store_addresses = vec!["store.invalid:1".to_owned()];
        directory
            .generate(&FarmOptions {
                store_addresses,
                teams: vec![],
                worker_port: 0,
            })
            .unwrap();
        let config = WorkerConfig::load(&directory.get_worker_config_path()).unwrap();
        let mut content = vec![0; 5 * BUILD_CHUNK_BYTES + 1];
        fastrand::Rng::with_seed(1).fill(&mut content);
        let manifest = BuildManifest::from_content(&content);
        Self {
            root,
            tls: TlsContext::load(&config.farm).unwrap(),
            content,
            manifest,
        }
    }

    async fn start_peer(&self) -> Peer {
        let listener = bind_listener("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let cache = BuildCache::new(self.root.path().join(&address));
        let chunk_server = ChunkServer::new(cache.clone());
        let router = create_router(
            self.tls.clone(),
            CLUSTER_ID,
            chunk_server.clone(),
            WorkerMetrics::default(),
        );
        tokio::spawn(serve_router(listener, self.tls.clone(), router));
        Peer {
            address,
            cache,
            chunk_server,
        }
    }

    /// Checks the content, and returns how many of its bytes came from `ancestors`.
    fn download(&self, peer: &Peer, ancestors: &[&Peer]) -> impl Future<Output = usize> + use<'_> {
        let offer = BuildOffer {
            manifest: self.manifest.clone(),
            environment: Environment {
                platform: String::new(),
                containment_level: ContainmentLevel::Full,
            },
            peer_addresses: ancestors.iter().map(|peer| peer.address.clone()).collect(),
        };
        let client = FarmClient::new(Arc::new(ChunkStore(self.content.clone())), CLUSTER_ID, 1);
        let publisher = peer.chunk_server.start_download(self.manifest.digest);
        async move {
            let (content, peer_bytes) = download_build(&offer, publisher, &client, &self.tls)
                .await
                .unwrap();
            assert!(content == self.content);
            peer_bytes as usize
        }
    }
}

#[tokio::test]
async fn chunks_flow_down_a_chain_while_the_root_downloads() {
    let fleet = Fleet::new();
    let (root, child, leaf) =
        tokio::join!(fleet.start_peer(), fleet.start_peer(), fleet.start_peer());
    let peer_bytes = tokio::join!(
        fleet.download(&leaf, &[&child]),
        fleet.download(&child, &[&root]),
        fleet.download(&root, &[]),
    );
    assert_eq!(peer_bytes, (fleet.content.len(), fleet.content.len(), 0));
}

#[tokio::test]
async fn corrupt_parent_is_replaced_from_the_first_wrong_chunk_on() {
    let fleet = Fleet::new();
    let (root, parent, leaf) =
        tokio::join!(fleet.start_peer(), fleet.start_peer(), fleet.start_peer());
    let mut corrupt_content = fleet.content.clone();
    corrupt_content[2 * BUILD_CHUNK_BYTES] ^= 1;
    parent
        .cache
        .save_build(fleet.manifest.digest, &corrupt_content);
    root.cache.save_build(fleet.manifest.digest, &fleet.content);
    assert_eq!(
        fleet.download(&leaf, &[&parent]).await,
        2 * BUILD_CHUNK_BYTES
    );
    assert_eq!(
        fleet.download(&leaf, &[&parent, &root]).await,
        fleet.content.len()
    );
}

#[tokio::test]
async fn store_serves_a_worker_whose_ancestors_are_silent_or_lack_the_build() {
    let fleet = Fleet::new();
    let (root, leaf) = tokio::join!(fleet.start_peer(), fleet.start_peer());
    let silent_listener = bind_listener("127.0.0.1:0").await.unwrap();
    let address = silent_listener.local_addr().unwrap().to_string();
    let silent_parent = Peer {
        address,
        ..fleet.start_peer().await
    };
    assert_eq!(fleet.download(&leaf, &[&silent_parent, &root]).await, 0);
}

#[test]
fn corrupt_cached_build_is_never_returned() {
    let root = tempfile::tempdir().unwrap();
    let cache = BuildCache::new(root.path().join("cache"));
    let manifest = BuildManifest::from_content(b"build");
    for corrupt_content in [&b"built"[..], b"buil", b""] {
        cache.save_build(manifest.digest, corrupt_content);
        assert!(matches!(cache.load_build(&manifest), CacheLookup::Corrupt));
        assert!(matches!(cache.load_build(&manifest), CacheLookup::Miss));
    }
    cache.save_build(manifest.digest, b"build");
    assert!(
        matches!(cache.load_build(&manifest), CacheLookup::Hit(content) if content == b"build")
    );
}
