//! Downloads a build from the worker's ancestors in the chunk tree, and then from the store nodes.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use syncsim_farm::client::FarmClient;
use syncsim_farm::http::{Connection, TlsContext};
use syncsim_farm::id::{Digest, generate_random_u64};
use syncsim_farm::identity::Identity;
use syncsim_farm::message::{BuildChunk, BuildManifest, BuildOffer, FarmError, Request, Response};
use tokio::time::{Instant, timeout};

use super::chunk_server::{CHUNK_WAIT, ChunkPublisher};
use crate::build_error::BuildError;

/// Enough to keep a 1 Gbit/s link busy at a round trip of 15 ms.
const CONCURRENT_CHUNK_COUNT: usize = 4;
/// A parent that sends nothing for this long is replaced.
const PEER_TIMEOUT: Duration = CHUNK_WAIT.saturating_mul(3);
/// So is one that keeps answering that it waits for its own parent. The longer timeout keeps a
/// subtree together while its root changes parent.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

/// A verified chunk and its content.
type VerifiedChunk = (BuildChunk, Vec<u8>);

struct Download<'a> {
    manifest: &'a BuildManifest,
    publisher: ChunkPublisher,
    content: Vec<u8>,
    next_index: u32,
}

/// Returns the verified content, and how many of its bytes came from other workers.
pub(super) async fn download_build(
    offer: &BuildOffer,
    publisher: ChunkPublisher,
    client: &FarmClient,
    tls: &TlsContext,
) -> Result<(Vec<u8>, u64), BuildError> {
    let manifest = &offer.manifest;
    manifest.validate()?;
    let content = Vec::with_capacity(manifest.size_bytes as usize);
    let mut download = Download {
        manifest,
        publisher,
        content,
        next_index: 0,
    };
    for address in &offer.peer_addresses {
        let peer = Connection::new(tls, address, Identity::Worker);
        match download
            .fetch_remaining(|index| fetch_from_peer(&peer, manifest, index))
            .await
        {
            Ok(()) => break,
            Err(error) => tracing::info!(address, %error, "changing parent in the chunk tree"),
        }
    }
    let peer_bytes = download.content.len() as u64;
    let store = AtomicU64::new(1 + generate_random_u64() % client.get_store_count());
    let fetch_from_store = |index| {
        let store = &store;
        async move {
            let mut id = store.load(Ordering::Relaxed);
            let result = client.download_chunk(manifest, index, &mut id).await;
            store.store(id, Ordering::Relaxed);
            result.map_err(|error| BuildError::Download {
                build: manifest.digest,
                error,
            })
        }
    };
    download.fetch_remaining(fetch_from_store).await?;
    if Digest::from_content(&download.content).0 != manifest.digest.0 {
        return Err(BuildError::DigestMismatch(manifest.digest));
    }
    download.publisher.complete_download();
    Ok((download.content, peer_bytes))
}

impl Download<'_> {
    /// Fetches and publishes chunks until the build is complete or a fetch fails.
    async fn fetch_remaining<F: Future<Output = Result<VerifiedChunk, BuildError>>>(
        &mut self,
        fetch_chunk: impl Fn(u32) -> F,
    ) -> Result<(), BuildError> {
        let indexes = self.next_index..self.manifest.chunk_digests.len() as u32;
        let mut chunks = stream::iter(indexes)
            .map(fetch_chunk)
            .buffered(CONCURRENT_CHUNK_COUNT);
        while let Some(result) = chunks.next().await {
            let (chunk, content) = result?;
            self.publisher.publish_chunk(self.next_index, chunk);
            self.content.extend(content);
            self.next_index += 1;
        }
        Ok(())
    }
}

async fn fetch_from_peer(
    peer: &Connection,
    manifest: &BuildManifest,
    index: u32,
) -> Result<VerifiedChunk, BuildError> {
    let request = Request::GetBuildChunk {
        build: manifest.digest,
        index,
    };
    let deadline = Instant::now() + STALL_TIMEOUT;
    loop {
        let reply = timeout(PEER_TIMEOUT, peer.send_request(&request))
            .await
            .map_err(|_| BuildError::PeerTimeout(PEER_TIMEOUT))??;
        match reply.result {
            Ok(Response::BuildChunk(chunk)) => {
                let content = manifest.verify_chunk(index, &chunk)?;
                return Ok((chunk, content));
            }
            Ok(_) => return Err(BuildError::UnexpectedAnswer),
            Err(FarmError::Unavailable(_)) if Instant::now() < deadline => {}
            Err(error) => return Err(error.into()),
        }
    }
}
