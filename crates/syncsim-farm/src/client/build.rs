//! Upload and download of builds.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use syncsim_blob::{Blob, BlobId, BlobList};
use syncsim_runner::BuildDigest;
use tokio::time::{Instant, sleep};

use super::{ClientError, FarmClient, compute_retry_delay, create_mismatch_error};
use crate::id::{Digest, StoreId};
use crate::message::{
    BuildChunk, BuildManifest, FarmError, Request, Response, count_chunks, get_chunk_range,
};

const CONCURRENT_CHUNK_COUNT: usize = 4;
/// The fsyncs of several blobs overlap.
const CONCURRENT_BLOB_COUNT: usize = 8;
/// Each leader change during an upload costs one round.
const MAX_UPLOAD_ROUND_COUNT: usize = 10;
/// A long upload repeats its commit this often, because the leader keeps an uncommitted blob for
/// 10 minutes after the last one.
const COMMIT_INTERVAL: Duration = Duration::from_secs(60);

impl FarmClient {
    /// For a store on this machine, where compressing a build takes longer than all the rest of its upload.
    pub fn without_upload_compression(mut self) -> Self {
        self.compresses_uploads = false;
        self
    }

    /// Returns the manifest if the build is saved on a majority.
    pub async fn get_build(
        &self,
        build: BuildDigest,
    ) -> Result<Option<BuildManifest>, ClientError> {
        match self.call_leader(&Request::GetBuild { build }).await? {
            Response::Build(manifest) => Ok(manifest),
            _ => Err(create_mismatch_error()),
        }
    }

    /// Uploads a build that is one blob. See [`Self::upload_blobs`].
    pub async fn upload_build(&self, content: &[u8]) -> Result<BuildDigest, ClientError> {
        (self.upload_blobs(&[Blob::from_content(content.to_vec())])).await
    }

    /// Returns once the build is saved on a majority. `blobs` are its root and the blobs that this
    /// lists. Only those that no retained build of the team has are sent.
    pub async fn upload_blobs(&self, blobs: &[Blob]) -> Result<BuildDigest, ClientError> {
        let root = &blobs[0];
        let build = root.get_id().digest;
        if blobs.len() > 1 {
            return self.upload_blob_list(blobs).await.map(|()| build);
        }
        for _ in 0..MAX_UPLOAD_ROUND_COUNT {
            if self.get_build(build).await?.is_some()
                || self.upload_blob(root, Request::CommitBuild).await?
            {
                return Ok(build);
            }
        }
        Err(create_incomplete_error())
    }

    async fn upload_blob_list(&self, blobs: &[Blob]) -> Result<(), ClientError> {
        let list = BlobList(blobs[1..].iter().map(Blob::get_id).collect());
        let commit = Request::CommitBlobList(list);
        let mut previous_missing_count = usize::MAX;
        let mut repeated_round_count = 0;
        while repeated_round_count < MAX_UPLOAD_ROUND_COUNT {
            let Response::MissingBlobs(digests) = self.call_leader(&commit).await? else {
                return Err(create_mismatch_error());
            };
            if digests.is_empty() {
                return Ok(());
            }
            repeated_round_count += usize::from(digests.len() >= previous_missing_count);
            previous_missing_count = digests.len();
            let digests = BTreeSet::from_iter(digests);
            let is_missing = |index: &usize| digests.contains(&blobs[*index].get_id().digest);
            let indexes = Vec::from_iter((0..blobs.len()).filter(is_missing));
            let uploads = stream::iter(indexes)
                .map(|index| self.upload_blob(&blobs[index], Request::SaveBlob))
                .buffer_unordered(CONCURRENT_BLOB_COUNT)
                .try_for_each(|_| std::future::ready(Ok(())));
            let renew_blobs = async {
                loop {
                    sleep(COMMIT_INTERVAL).await;
                    // The uploads report an error that lasts.
                    _ = self.call_leader(&commit).await;
                }
            };
            tokio::select! {
                biased;
                result = uploads => result?,
                () = renew_blobs => {}
            }
        }
        Err(create_incomplete_error())
    }

    /// Sends the chunks and then the request that `create_request` makes. Returns false if the
    /// leader lacks a chunk, as a new one does.
    async fn upload_blob(
        &self,
        blob: &Blob,
        create_request: fn(BuildManifest) -> Request,
    ) -> Result<bool, ClientError> {
        let id = blob.get_id();
        let report = |error| FarmError::InvalidRequest(format!("cannot read the build: {error}"));
        let put_chunk = |index| async move {
            let content = blob.read_range(get_chunk_range(id.size_bytes, index));
            let content = content.map_err(report)?;
            let digest = Digest::from_content(&content);
            let chunk = if self.compresses_uploads {
                BuildChunk::compress(&content)
            } else {
                BuildChunk::copy_from(&content)
            };
            let chunk_bytes = chunk.0.len();
            let request = Request::PutBuildChunk {
                build: id.digest,
                index,
                chunk,
            };
            let permit = self.shared.upload_window.acquire_permit(chunk_bytes).await;
            self.call_leader(&request).await?;
            permit.record_delivery(chunk_bytes);
            Ok::<_, ClientError>(digest)
        };
        let puts = stream::iter(0..count_chunks(id)).map(put_chunk);
        let manifest = BuildManifest {
            digest: id.digest,
            size_bytes: id.size_bytes,
            chunk_digests: puts.buffered(CONCURRENT_CHUNK_COUNT).try_collect().await?,
        };
        match self.call_leader(&create_request(manifest)).await {
            Err(ClientError::Farm(FarmError::UploadIncomplete)) => {
                blob.verify_content().map_err(report)?;
                Ok(false)
            }
            result => result.map(|_| true),
        }
    }

    /// Returns the verified content of a build's file.
    pub async fn download_build(&self, build: BuildDigest) -> Result<Vec<u8>, ClientError> {
        let mut content = Vec::new();
        for blob in self.download_blobs(build).await? {
            blob.copy_to(&mut content).expect("the blob is in memory");
        }
        Ok(content)
    }

    /// Returns the root of a build and the blobs that it lists, all verified.
    pub async fn download_blobs(&self, build: BuildDigest) -> Result<Vec<Blob>, ClientError> {
        self.download_and_store_blobs(build, |blob, _| blob).await
    }

    /// Like [`Self::download_blobs`]. `store_blob` gets each listed blob and the size of all, and may move it to a file.
    pub async fn download_and_store_blobs(
        &self,
        build: BuildDigest,
        store_blob: fn(Blob, u64) -> Blob,
    ) -> Result<Vec<Blob>, ClientError> {
        let root = self.download_blob(self.get_root_id(build).await?).await?;
        let ids = decode_blob_ids(&root)?;
        let build_bytes = ids
            .iter()
            .map(|id| id.size_bytes)
            .fold(0, u64::saturating_add);
        let downloads = stream::iter(ids).map(|id| self.download_blob(id));
        let blobs: Vec<Blob> = downloads
            .buffered(CONCURRENT_BLOB_COUNT)
            .map_ok(|blob| store_blob(blob, build_bytes))
            .try_collect()
            .await?;
        Ok([root].into_iter().chain(blobs).collect())
    }

    async fn get_root_id(&self, build: BuildDigest) -> Result<BlobId, ClientError> {
        let manifest = self.get_build(build).await?;
        let manifest = manifest.ok_or_else(|| FarmError::NotFound(format!("build {build}")))?;
        manifest.validate()?;
        Ok(manifest.get_id())
    }

    /// After a blob with another digest, it starts again at the next node.
    async fn download_blob(&self, id: BlobId) -> Result<Blob, ClientError> {
        let mut store = self.shared.presumed_leader.load(Ordering::Relaxed);
        for _ in 0..self.get_store_count() {
            let mut content = Vec::with_capacity(id.size_bytes as usize);
            for index in 0..count_chunks(id) {
                content.extend(self.download_chunk(id, index, &mut store).await?.1);
            }
            let blob = Blob::from_content(content);
            if blob.get_id() == id {
                return Ok(blob);
            }
            store = store % self.get_store_count() + 1;
        }
        let message = format!("blob {} has another digest", id.digest);
        Err(ClientError::InvalidResponse(message))
    }

    /// Returns a chunk and its content, which the caller verifies with the rest of `blob`. It asks
    /// `store` first, and moves `store` on to the next node for as long as one fails.
    pub async fn download_chunk(
        &self,
        blob: BlobId,
        index: u32,
        store: &mut StoreId,
    ) -> Result<(BuildChunk, Vec<u8>), ClientError> {
        let request = Request::GetBuildChunk {
            build: blob.digest,
            index,
        };
        let max_bytes = get_chunk_range(blob.size_bytes, index).count();
        let mut start = None;
        let mut retry_count = 0;
        loop {
            let queued_at = Instant::now();
            let permit = self.shared.download_window.acquire_permit(max_bytes).await;
            let start = *start.get_or_insert_with(Instant::now);
            // Otherwise the queued chunks would wait for a dead node one after another.
            let last_failure = *self.shared.last_download_failure.lock().unwrap();
            if last_failure.is_some_and(|(id, time)| id == *store && time > queued_at)
                && retry_count == 0
            {
                *store = *store % self.get_store_count() + 1;
            }
            let error = match self.call_store(*store, &request).await {
                Ok(Response::BuildChunk(chunk)) => match chunk.decompress_part(blob, index) {
                    Ok(content) => {
                        permit.record_delivery(chunk.0.len());
                        return Ok((chunk, content));
                    }
                    Err(error) => error.into(),
                },
                Ok(_) => create_mismatch_error(),
                Err(error) => error,
            };
            *self.shared.last_download_failure.lock().unwrap() = Some((*store, Instant::now()));
            drop(permit);
            retry_count += 1;
            let has_asked_all = u64::from(retry_count) >= self.get_store_count();
            if has_asked_all && start.elapsed() >= self.get_retry_timeout(start) {
                return Err(ClientError::Unreachable(error.to_string()));
            }
            *store = *store % self.get_store_count() + 1;
            sleep(compute_retry_delay(retry_count)).await;
        }
    }
}

fn decode_blob_ids(root: &Blob) -> Result<Vec<BlobId>, ClientError> {
    let content = root.read_content().expect("the blob is in memory");
    let list = BlobList::decode(&content[..])
        .map_err(|error| ClientError::InvalidResponse(error.to_string()))?;
    Ok(list.map_or(Vec::new(), |list| list.0))
}

fn create_incomplete_error() -> ClientError {
    ClientError::Unreachable(FarmError::UploadIncomplete.to_string())
}
