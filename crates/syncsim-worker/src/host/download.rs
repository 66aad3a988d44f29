//! Downloads blobs into the cache, from the worker's ancestors in the chunk tree and then from the
//! store nodes.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use prometheus_client::metrics::counter::Counter;
use syncsim_blob::{BlobCache, BlobId, BlobWriter};
use syncsim_farm::client::FarmClient;
use syncsim_farm::http::Connection;
use syncsim_farm::id::generate_random_u64;
use syncsim_farm::message::{BuildChunk, FarmError, Request, Response, count_chunks};
use tokio::time::{Instant, timeout};

use super::chunk_server::{CHUNK_WAIT, ChunkPublisher};
use super::metrics::WorkerMetrics;
use super::peer_probe::PeerProbe;
use crate::build_error::BuildError;

/// Enough to keep a 1 Gbit/s link busy at a round trip of 15 ms, with chunks that compress to half.
const CONCURRENT_CHUNK_COUNT: usize = 8;
/// A parent that sends nothing for this long is replaced.
const PEER_TIMEOUT: Duration = CHUNK_WAIT.saturating_mul(3);
/// So is one that keeps answering that it waits for its own parent. The longer timeout keeps a
/// subtree together while its root changes parent.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

/// A chunk and its content.
type DecodedChunk = (BuildChunk, Vec<u8>);

/// The download of one build.
pub(super) struct Download<'a> {
    pub cache: &'a BlobCache,
    pub client: &'a FarmClient,
    pub metrics: &'a WorkerMetrics,
    pub publisher: ChunkPublisher,
    /// The ancestors that have not failed.
    pub peers: VecDeque<Peer>,
}

pub(super) struct Peer {
    pub address: String,
    pub connection: Connection,
    /// `None` once it has succeeded.
    pub probe: Option<PeerProbe>,
}

impl Download<'_> {
    /// Returns once the cache has `blobs`. A new source starts with the blob that is incomplete.
    pub async fn download_blobs(&mut self, blobs: Vec<BlobId>) -> Result<(), BuildError> {
        let mut blobs = VecDeque::from(blobs);
        while let Some(peer) = self.peers.front_mut() {
            if let Some(probe) = peer.probe.take()
                && !probe.wait_for_answer().await
            {
                tracing::info!(
                    peer.address,
                    "skipping an unreachable parent in the chunk tree"
                );
                self.peers.pop_front();
                continue;
            }
            let Peer {
                address,
                connection,
                ..
            } = &self.peers[0];
            let fetch = |blob, index| fetch_from_peer(connection, blob, index);
            let counter = &self.metrics.peer_download_bytes;
            match self.fetch_remaining(&mut blobs, fetch, counter).await {
                result @ (Ok(()) | Err(BuildError::Cache(_))) => return result,
                Err(error) => tracing::info!(address, %error, "changing parent in the chunk tree"),
            }
            self.peers.pop_front();
        }
        let client = self.client;
        let store = &AtomicU64::new(1 + generate_random_u64() % client.get_store_count());
        let fetch_from_store = |blob: BlobId, index| async move {
            let mut id = store.load(Ordering::Relaxed);
            let result = client.download_chunk(blob, index, &mut id).await;
            store.store(id, Ordering::Relaxed);
            result.map_err(|error| BuildError::Download {
                build: blob.digest,
                error,
            })
        };
        let counter = &self.metrics.store_download_bytes;
        (self.fetch_remaining(&mut blobs, fetch_from_store, counter)).await
    }

    /// Fetches and publishes chunks, and removes each blob that is complete, until a fetch fails.
    async fn fetch_remaining<F: Future<Output = Result<DecodedChunk, BuildError>>>(
        &self,
        blobs: &mut VecDeque<BlobId>,
        fetch_chunk: impl Fn(BlobId, u32) -> F,
        byte_counter: &Counter,
    ) -> Result<(), BuildError> {
        let list_chunks = |&blob: &BlobId| (0..count_chunks(blob)).map(move |index| (blob, index));
        let chunk_ids = Vec::from_iter(blobs.iter().flat_map(list_chunks));
        let fetches = stream::iter(chunk_ids.clone()).map(|(blob, index)| fetch_chunk(blob, index));
        let mut chunks = fetches.buffered(CONCURRENT_CHUNK_COUNT);
        let mut writer = None;
        for (blob, index) in chunk_ids {
            let (chunk, content) = chunks.next().await.expect("each chunk has a fetch")?;
            self.publisher.publish_chunk((blob.digest, index), chunk);
            let cache = self.cache.clone();
            let append = move || append_content(&cache, blob, writer, &content);
            writer = match tokio::task::spawn_blocking(append).await? {
                Ok(writer) => writer,
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    self.publisher.withdraw_chunks();
                    return Err(BuildError::DigestMismatch(blob.digest));
                }
                Err(error) => return Err(BuildError::Cache(error)),
            };
            if writer.is_none() {
                byte_counter.inc_by(blob.size_bytes);
                blobs.pop_front();
            }
        }
        Ok(())
    }
}

/// Returns the writer for the next chunk, or `None` once `blob` is verified and in the cache.
fn append_content(
    cache: &BlobCache,
    blob: BlobId,
    writer: Option<BlobWriter>,
    content: &[u8],
) -> io::Result<Option<BlobWriter>> {
    let mut writer = writer.map_or_else(|| cache.create_writer(blob), Ok)?;
    writer.write_all(content)?;
    match writer.is_complete() {
        true => writer.commit().map(|()| None),
        false => Ok(Some(writer)),
    }
}

async fn fetch_from_peer(
    peer: &Connection,
    blob: BlobId,
    index: u32,
) -> Result<DecodedChunk, BuildError> {
    let request = Request::GetBuildChunk {
        build: blob.digest,
        index,
    };
    let deadline = Instant::now() + STALL_TIMEOUT;
    loop {
        let reply = timeout(PEER_TIMEOUT, peer.send_request(&request))
            .await
            .map_err(|_| BuildError::PeerTimeout(PEER_TIMEOUT))??;
        match reply.result {
            Ok(Response::BuildChunk(chunk)) => {
                let content = chunk.decompress_part(blob, index)?;
                return Ok((chunk, content));
            }
            Ok(_) => return Err(BuildError::UnexpectedAnswer),
            Err(FarmError::Unavailable(_)) if Instant::now() < deadline => {}
            Err(error) => return Err(error.into()),
        }
    }
}
