//! Gets a build's blobs into the cache, once for all workers that share it.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use syncsim_blob::{BlobCache, BlobId, BlobList, CachePin, map_in_parallel};
use syncsim_executor::{Build, ExecutorError};
use syncsim_farm::client::FarmClient;
use syncsim_farm::http::{Connection, TlsContext};
use syncsim_farm::id::Digest;
use syncsim_farm::identity::Identity;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::chunk_server::ChunkServer;
use super::download::{Download, Peer};
use super::metrics::WorkerMetrics;
use super::peer_probe::PeerProber;
use crate::build_error::BuildError;

/// The subdirectory of the cache with an empty file for the address of each worker that uses it.
const WORKERS_DIRECTORY_NAME: &str = "workers";
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// If the process that downloads a build completes no blob for this long, as when it is paused, the
/// others download it too.
const LOCK_STALL_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct BuildFetcher {
    pub client: FarmClient,
    pub tls: TlsContext,
    pub cache: BlobCache,
    pub chunk_server: ChunkServer,
    pub metrics: WorkerMetrics,
    /// Where this worker serves chunks.
    pub peer_address: Option<String>,
    pub peer_prober: PeerProber,
}

/// A build that stays in the cache while this value exists.
#[derive(Clone)]
pub(super) struct CachedBuild {
    /// The root is the first.
    pub blobs: Arc<[BlobId]>,
    /// The number of bytes that the cache lacked.
    pub missing_bytes: u64,
    _pin: Arc<CachePin>,
}

impl BuildFetcher {
    /// Returns what `start` makes of the build. After a fault of the host, it repairs the cache and
    /// tries once more.
    pub async fn start_build<T: Send + 'static>(
        &self,
        cached: &CachedBuild,
        start: impl Fn(Build) -> Result<T, BuildError> + Clone + Send + 'static,
    ) -> Result<T, BuildError> {
        let try_start = async || {
            let cache = self.cache.clone();
            let blobs = Vec::from_iter(cached.blobs.iter().map(|&id| cache.get_blob(id)));
            let start = start.clone();
            spawn_blocking(move || start(Build::from_blobs(blobs, Some(cache))?)).await?
        };
        match try_start().await {
            Err(BuildError::Executor(ExecutorError::Host(_))) => {
                self.delete_damaged_blobs(cached).await?;
                self.fetch_build(cached.blobs[0], &[]).await?;
                try_start().await
            }
            result => result,
        }
    }

    /// Downloads what the cache lacks of the build with this root, first from `peer_addresses`.
    pub async fn fetch_build(
        &self,
        root: BlobId,
        peer_addresses: &[String],
    ) -> Result<CachedBuild, BuildError> {
        match self.try_fetch_build(root, peer_addresses).await {
            Err(BuildError::Cache(error)) => {
                tracing::warn!(%error, "cannot write to the cache; deleting its unused builds");
                self.run_on_cache(BlobCache::evict_unpinned_builds).await?;
                self.try_fetch_build(root, peer_addresses).await
            }
            result => result,
        }
    }

    async fn try_fetch_build(
        &self,
        root: BlobId,
        peer_addresses: &[String],
    ) -> Result<CachedBuild, BuildError> {
        let create_peer = |(address, probe): (String, _)| Peer {
            connection: Connection::new(&self.tls, &address, Identity::Worker),
            address,
            probe: Some(probe),
        };
        let peer_addresses = self.select_peers(peer_addresses.to_vec()).await?;
        let probes = self.peer_prober.start_probes(&peer_addresses);
        let mut download = Download {
            cache: &self.cache,
            client: &self.client,
            metrics: &self.metrics,
            publisher: self.chunk_server.start_download(),
            peers: peer_addresses
                .into_iter()
                .zip(probes)
                .map(create_peer)
                .collect(),
        };
        let mut build = self.fetch_blobs([root].into(), &mut download).await?;
        if self.delete_damaged_blobs(&build).await? {
            build = self.fetch_blobs([root].into(), &mut download).await?;
        }
        let read_root = move |cache: &BlobCache| {
            let length = root.size_bytes.min(BlobList::MAX_ENCODED_BYTES);
            cache.get_blob(root).read_range(0..length)
        };
        let list = BlobList::decode(&self.run_on_cache(read_root).await?[..])
            .map_err(|error| ExecutorError::InvalidInput(error.to_string()))?;
        match list {
            None => Ok(build),
            Some(list) if BlobId::from_content(&list.encode()) == root => {
                let blobs = [root].into_iter().chain(list.0).collect();
                self.fetch_blobs(blobs, &mut download).await
            }
            Some(_) => Err(BuildError::DigestMismatch(root.digest)),
        }
    }

    /// Tells the other workers that use this cache which address is this one's.
    pub async fn register_address(&self) -> Result<(), BuildError> {
        let address = self.peer_address.clone().unwrap_or_default();
        self.run_on_cache(move |cache| std::fs::write(get_marker_path(cache, &address)?, ""))
            .await
    }

    /// Leaves out the workers that share this cache. They have nothing more, and may be waiting for
    /// this one's download.
    async fn select_peers(&self, mut addresses: Vec<String>) -> Result<Vec<String>, BuildError> {
        self.register_address().await?;
        let select = move |cache: &BlobCache| {
            addresses
                .retain(|address| !get_marker_path(cache, address).is_ok_and(|path| path.exists()));
            Ok(addresses)
        };
        self.run_on_cache(select).await
    }

    /// Pins `blobs` and downloads the missing ones, unless another process is doing that.
    async fn fetch_blobs(
        &self,
        blobs: Arc<[BlobId]>,
        download: &mut Download<'_>,
    ) -> Result<CachedBuild, BuildError> {
        let pinned_blobs = blobs.clone();
        let pin = self.run_on_cache(move |cache| cache.pin_build(&pinned_blobs));
        let pin = Arc::new(pin.await?);
        let mut missing_blobs = self.list_missing_blobs(blobs.to_vec()).await?;
        let missing_bytes = missing_blobs.iter().map(|blob| blob.size_bytes).sum();
        let build = blobs[0].digest;
        let mut progress_time = Instant::now();
        while !missing_blobs.is_empty() {
            let lock = self.run_on_cache(move |cache| cache.lock_build(build, Duration::ZERO));
            let lock = lock.await?;
            let previous_count = missing_blobs.len();
            missing_blobs = self.list_missing_blobs(missing_blobs).await?;
            if missing_blobs.len() < previous_count {
                progress_time = Instant::now();
            }
            if lock.is_some() || progress_time.elapsed() >= LOCK_STALL_TIMEOUT {
                download.download_blobs(missing_blobs).await?;
                break;
            }
            sleep(LOCK_POLL_INTERVAL).await;
        }
        Ok(CachedBuild {
            blobs,
            missing_bytes,
            _pin: pin,
        })
    }

    async fn list_missing_blobs(&self, mut blobs: Vec<BlobId>) -> Result<Vec<BlobId>, BuildError> {
        let list = move |cache: &BlobCache| {
            blobs.retain(|&blob| !cache.contains(blob));
            Ok(blobs)
        };
        self.run_on_cache(list).await
    }

    /// Reads all blobs of `build`. Returns whether one was damaged or missing.
    async fn delete_damaged_blobs(&self, build: &CachedBuild) -> Result<bool, BuildError> {
        let blobs = build.blobs.clone();
        let verify = move |cache: &BlobCache| {
            let is_intact = |&blob: &BlobId| cache.get_blob(blob).verify_content().is_ok();
            Ok(map_in_parallel(blobs.iter(), is_intact).contains(&false))
        };
        let is_damaged = self.run_on_cache(verify).await?;
        if is_damaged {
            let build = build.blobs[0].digest;
            tracing::warn!(%build, "the cached build is corrupt; downloading it again");
            self.metrics.corrupt_cached_builds.inc();
        }
        Ok(is_damaged)
    }

    async fn run_on_cache<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&BlobCache) -> io::Result<T> + Send + 'static,
    ) -> Result<T, BuildError> {
        let cache = self.cache.clone();
        (spawn_blocking(move || operation(&cache)).await?).map_err(BuildError::Cache)
    }
}

fn get_marker_path(cache: &BlobCache, address: &str) -> io::Result<PathBuf> {
    let name = Digest::from_content(address.as_bytes()).to_string();
    Ok(cache
        .create_subdirectory(WORKERS_DIRECTORY_NAME)?
        .join(name))
}
