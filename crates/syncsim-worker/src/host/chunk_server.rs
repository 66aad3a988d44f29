//! Serves chunks to a worker's children in the chunk tree, while its own download is still running.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use syncsim_blob::BlobCache;
use syncsim_farm::message::{BuildChunk, FarmError, count_chunks, get_chunk_range};
use syncsim_runner::BuildDigest;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// How long a request waits for a chunk that is yet to arrive.
pub(super) const CHUNK_WAIT: Duration = Duration::from_secs(2);
/// How often it looks whether another process has added the blob to the cache.
const CACHE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The latest chunks stay in memory up to this size, so that they need not be compressed again.
const MAX_RECENT_BYTES: usize = 64 << 20;
/// They are dropped this long after the last download.
const RETENTION: Duration = Duration::from_secs(30);

/// The digest of a blob, and an index.
type ChunkId = (BuildDigest, u32);

#[derive(Default)]
struct Downloads {
    running_count: usize,
    recent_chunks: VecDeque<(ChunkId, BuildChunk)>,
    recent_bytes: usize,
}

impl Downloads {
    fn find_chunk(&self, id: ChunkId) -> Option<BuildChunk> {
        let entry = self.recent_chunks.iter().rfind(|(other, _)| *other == id);
        entry.map(|(_, chunk)| chunk.clone())
    }
}

#[derive(Clone)]
pub(super) struct ChunkServer {
    downloads: Arc<watch::Sender<Downloads>>,
    cache: BlobCache,
}

impl ChunkServer {
    pub fn new(cache: BlobCache) -> Self {
        Self {
            downloads: Arc::new(watch::Sender::default()),
            cache,
        }
    }

    pub fn start_download(&self) -> ChunkPublisher {
        (self.downloads).send_modify(|downloads| downloads.running_count += 1);
        ChunkPublisher(self.downloads.clone())
    }

    /// Returns an unverified chunk. `Unavailable` means that a download is running and the child
    /// should ask again. `NotFound` means that it should change parent.
    pub async fn get_chunk(&self, blob: BuildDigest, index: u32) -> Result<BuildChunk, FarmError> {
        let deadline = Instant::now() + CHUNK_WAIT;
        let mut receiver = self.downloads.subscribe();
        let mut has_read_cache = false;
        // The child's offer can overtake its parent's, so a chunk is awaited without a download too.
        while Instant::now() < deadline {
            let mut chunk = None;
            let arrival = receiver.wait_for(|downloads| {
                chunk = downloads.find_chunk((blob, index));
                chunk.is_some() || !has_read_cache
            });
            _ = timeout(CACHE_POLL_INTERVAL, arrival).await;
            if chunk.is_none() {
                let cache = self.cache.clone();
                let read = tokio::task::spawn_blocking(move || read_chunk(&cache, (blob, index)));
                chunk = read.await.unwrap_or_default();
            }
            if let Some(chunk) = chunk {
                return Ok(chunk);
            }
            has_read_cache = true;
        }
        let subject = format!("chunk {index} of blob {blob}");
        Err(match self.downloads.borrow().running_count {
            0 => FarmError::NotFound(subject),
            _ => FarmError::Unavailable(subject),
        })
    }
}

fn read_chunk(cache: &BlobCache, (digest, index): ChunkId) -> Option<BuildChunk> {
    let blob = (cache.find_blob(digest)).filter(|blob| index < count_chunks(blob.get_id()))?;
    let content = blob.read_range(get_chunk_range(blob.get_id().size_bytes, index));
    Some(BuildChunk::compress(&content.ok()?))
}

/// One running download.
pub(super) struct ChunkPublisher(Arc<watch::Sender<Downloads>>);

impl ChunkPublisher {
    pub fn publish_chunk(&self, id: ChunkId, chunk: BuildChunk) {
        self.0.send_modify(|downloads| {
            downloads.recent_bytes += chunk.0.len();
            downloads.recent_chunks.push_back((id, chunk));
            while downloads.recent_bytes > MAX_RECENT_BYTES
                && let Some((_, oldest)) = downloads.recent_chunks.pop_front()
            {
                downloads.recent_bytes -= oldest.0.len();
            }
        });
    }

    /// Drops the published chunks, of which some may be wrong.
    pub fn withdraw_chunks(&self) {
        self.0.send_modify(clear_chunks);
    }
}

fn clear_chunks(downloads: &mut Downloads) {
    downloads.recent_chunks = VecDeque::new();
    downloads.recent_bytes = 0;
}

impl Drop for ChunkPublisher {
    fn drop(&mut self) {
        self.0.send_modify(|downloads| downloads.running_count -= 1);
        let downloads = self.0.clone();
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move {
                tokio::time::sleep(RETENTION).await;
                if downloads.borrow().running_count == 0 {
                    downloads.send_modify(clear_chunks);
                }
            });
        }
    }
}
