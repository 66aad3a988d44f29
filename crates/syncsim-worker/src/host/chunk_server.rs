//! Serves chunks to a worker's children in the chunk tree, while its own download is still running.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use syncsim_farm::message::{BuildChunk, FarmError};
use syncsim_runner::BuildDigest;
use tokio::sync::watch;

use super::cache::BuildCache;

/// How long a request waits for a chunk that is yet to arrive.
pub(super) const CHUNK_WAIT: Duration = Duration::from_secs(2);
/// How long compressed chunks stay in memory after a download. Later requests read the cache.
const RETENTION: Duration = Duration::from_secs(30);

type Downloads = BTreeMap<BuildDigest, Vec<BuildChunk>>;

#[derive(Clone)]
pub(super) struct ChunkServer {
    /// The verified chunks of current and recent downloads, in order.
    downloads: Arc<watch::Sender<Downloads>>,
    cache: BuildCache,
}

impl ChunkServer {
    pub fn new(cache: BuildCache) -> Self {
        Self {
            downloads: Arc::new(watch::Sender::default()),
            cache,
        }
    }

    pub fn start_download(&self, build: BuildDigest) -> ChunkPublisher {
        self.downloads
            .send_modify(|downloads| _ = downloads.entry(build).or_default());
        ChunkPublisher {
            downloads: self.downloads.clone(),
            build,
            is_complete: false,
        }
    }

    /// `Unavailable` means that the download is running and the child should ask again. `NotFound`
    /// means that it should change parent.
    pub async fn get_chunk(&self, build: BuildDigest, index: u32) -> Result<BuildChunk, FarmError> {
        let is_downloading = || self.downloads.borrow().contains_key(&build);
        if !is_downloading() {
            let cache = self.cache.clone();
            let read = move || {
                cache
                    .read_chunk(build, index)
                    .map(|data| BuildChunk::compress(&data))
            };
            if let Ok(Ok(chunk)) = tokio::task::spawn_blocking(read).await {
                return Ok(chunk);
            }
        }
        // The child's offer can overtake its parent's, so an unknown build is awaited too.
        let find_chunk =
            |downloads: &Downloads| downloads.get(&build)?.get(index as usize).cloned();
        let mut receiver = self.downloads.subscribe();
        let arrival = receiver.wait_for(|downloads| find_chunk(downloads).is_some());
        _ = tokio::time::timeout(CHUNK_WAIT, arrival).await;
        let chunk = find_chunk(&self.downloads.borrow());
        chunk.ok_or_else(|| {
            let subject = format!("chunk {index} of build {build}");
            if is_downloading() {
                FarmError::Unavailable(subject)
            } else {
                FarmError::NotFound(subject)
            }
        })
    }
}

/// One running download. Dropping it before it is complete withdraws its chunks.
pub(super) struct ChunkPublisher {
    downloads: Arc<watch::Sender<Downloads>>,
    build: BuildDigest,
    is_complete: bool,
}

impl ChunkPublisher {
    pub fn publish_chunk(&self, index: u32, chunk: BuildChunk) {
        self.downloads.send_modify(|downloads| {
            // Two downloads of one build, for different environments, publish the same chunks.
            let chunks = downloads.get_mut(&self.build);
            if let Some(chunks) = chunks.filter(|chunks| chunks.len() == index as usize) {
                chunks.push(chunk);
            }
        });
    }

    pub fn complete_download(mut self) {
        self.is_complete = true;
        let downloads = self.downloads.clone();
        let build = self.build;
        tokio::spawn(async move {
            tokio::time::sleep(RETENTION).await;
            downloads.send_modify(|downloads| _ = downloads.remove(&build));
        });
    }
}

impl Drop for ChunkPublisher {
    fn drop(&mut self) {
        if !self.is_complete {
            self.downloads
                .send_modify(|downloads| _ = downloads.remove(&self.build));
        }
    }
}
