//! Upload and download of builds.

use futures_util::{StreamExt, TryStreamExt, stream};
use syncsim_runner::BuildDigest;
use tokio::time::{Instant, sleep};

use super::{ClientError, FarmClient, compute_retry_delay, create_mismatch_error};
use crate::id::{Digest, StoreId};
use crate::limits::BUILD_CHUNK_BYTES;
use crate::message::{BuildChunk, BuildManifest, FarmError, Request, Response};

const CONCURRENT_CHUNK_COUNT: usize = 4;
/// Each leader change during an upload costs one round.
const MAX_UPLOAD_ROUND_COUNT: usize = 10;

impl FarmClient {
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

    /// Returns once the build is saved on a majority. It sends nothing if it already is.
    pub async fn upload_build(&self, content: &[u8]) -> Result<BuildDigest, ClientError> {
        let manifest = BuildManifest::from_content(content);
        manifest.validate()?;
        let build = manifest.digest;
        for _ in 0..MAX_UPLOAD_ROUND_COUNT {
            if self.get_build(build).await?.is_some() {
                return Ok(build);
            }
            let put_chunk = |index: usize| async move {
                let content = content
                    .chunks(BUILD_CHUNK_BYTES)
                    .nth(index)
                    .unwrap_or_default();
                let index = index as u32;
                let chunk = BuildChunk::compress(content);
                self.call_leader(&Request::PutBuildChunk {
                    build,
                    index,
                    chunk,
                })
                .await
                .map(drop)
            };
            let puts = stream::iter(0..manifest.chunk_digests.len()).map(put_chunk);
            puts.buffered(CONCURRENT_CHUNK_COUNT)
                .try_collect::<()>()
                .await?;
            match self
                .call_leader(&Request::CommitBuild(manifest.clone()))
                .await
            {
                Err(ClientError::Farm(FarmError::UploadIncomplete)) => {}
                result => return result.map(|_| build),
            }
        }
        Err(ClientError::Unreachable(
            FarmError::UploadIncomplete.to_string(),
        ))
    }

    /// Returns the verified content of a build.
    pub async fn download_build(&self, build: BuildDigest) -> Result<Vec<u8>, ClientError> {
        let manifest = self.get_build(build).await?;
        let manifest = manifest.ok_or_else(|| FarmError::NotFound(format!("build {build}")))?;
        manifest.validate()?;
        let mut content = Vec::with_capacity(manifest.size_bytes as usize);
        let mut store = 1;
        for index in 0..manifest.chunk_digests.len() as u32 {
            content.extend(self.download_chunk(&manifest, index, &mut store).await?.1);
        }
        if Digest::from_content(&content).0 != build.0 {
            return Err(ClientError::InvalidResponse(format!(
                "build {build} has another digest"
            )));
        }
        Ok(content)
    }

    /// Returns a verified chunk and its content. It asks `store` first, and moves `store` on to the
    /// next node for as long as one fails.
    pub async fn download_chunk(
        &self,
        manifest: &BuildManifest,
        index: u32,
        store: &mut StoreId,
    ) -> Result<(BuildChunk, Vec<u8>), ClientError> {
        let request = Request::GetBuildChunk {
            build: manifest.digest,
            index,
        };
        let start = Instant::now();
        let mut retry_count = 0;
        loop {
            let error = match self.call_store(*store, &request).await {
                Ok(Response::BuildChunk(chunk)) => match manifest.verify_chunk(index, &chunk) {
                    Ok(content) => return Ok((chunk, content)),
                    Err(error) => error.into(),
                },
                Ok(_) => create_mismatch_error(),
                Err(error) => error,
            };
            retry_count += 1;
            let has_asked_all = u64::from(retry_count) >= self.get_store_count();
            if has_asked_all && start.elapsed() >= self.retry_timeout {
                return Err(ClientError::Unreachable(error.to_string()));
            }
            *store = *store % self.get_store_count() + 1;
            sleep(compute_retry_delay(retry_count)).await;
        }
    }
}
