//! The blobs of builds travel as compressed chunks. A build's digest is that of its root blob.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use syncsim_blob::BlobId;
use syncsim_runner::BuildDigest;

use super::FarmError;
use crate::id::Digest;
use crate::limits::{BUILD_CHUNK_BYTES, MAX_BUILD_BYTES};

/// Level 1 compresses faster than a 1 Gbit/s link carries the result.
const COMPRESSION_LEVEL: i32 = 1;
/// At this level zstd searches almost no match, and is about as fast as a copy.
const COPY_LEVEL: i32 = -10_000;

/// Describes one blob.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildManifest {
    /// The digest of the whole blob.
    pub digest: BuildDigest,
    pub size_bytes: u64,
    /// The digest of each uncompressed chunk.
    pub chunk_digests: Vec<Digest>,
}

impl BuildManifest {
    pub fn from_content(content: &[u8]) -> Self {
        Self {
            digest: BuildDigest(Digest::from_content(content).0),
            size_bytes: content.len() as u64,
            chunk_digests: content
                .chunks(BUILD_CHUNK_BYTES)
                .map(Digest::from_content)
                .collect(),
        }
    }

    pub fn get_id(&self) -> BlobId {
        BlobId {
            digest: self.digest,
            size_bytes: self.size_bytes,
        }
    }

    /// Checks the size and the chunk count.
    pub fn validate(&self) -> Result<(), FarmError> {
        let size_bytes = self.size_bytes;
        let chunk_count = self.chunk_digests.len() as u64;
        if !(1..=MAX_BUILD_BYTES).contains(&size_bytes) {
            return Err(FarmError::InvalidRequest(format!(
                "the build has {size_bytes} bytes, but must have 1 to {MAX_BUILD_BYTES}"
            )));
        }
        if chunk_count != size_bytes.div_ceil(BUILD_CHUNK_BYTES as u64) {
            return Err(FarmError::InvalidRequest(format!(
                "a build of {size_bytes} bytes cannot have {chunk_count} chunks"
            )));
        }
        Ok(())
    }

    /// Returns the content of `chunk` if it matches the digest at `index`.
    pub fn verify_chunk(&self, index: u32, chunk: &BuildChunk) -> Result<Vec<u8>, FarmError> {
        let content = chunk.decompress()?;
        if self.chunk_digests.get(index as usize) != Some(&Digest::from_content(&content)) {
            return Err(FarmError::InvalidRequest(format!(
                "chunk {index} of build {} does not match the manifest",
                self.digest
            )));
        }
        Ok(content)
    }
}

/// Returns the bytes of a blob of `size_bytes` that the chunk at `index` holds.
pub fn get_chunk_range(size_bytes: u64, index: u32) -> std::ops::Range<u64> {
    let get_offset = |index: u64| (index * BUILD_CHUNK_BYTES as u64).min(size_bytes);
    get_offset(index.into())..get_offset(u64::from(index) + 1)
}

pub fn count_chunks(blob: BlobId) -> u32 {
    blob.size_bytes.div_ceil(BUILD_CHUNK_BYTES as u64) as u32
}

/// One zstd frame that holds up to [`BUILD_CHUNK_BYTES`] of a build.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct BuildChunk(pub Bytes);

impl BuildChunk {
    pub fn compress(content: &[u8]) -> Self {
        Self::encode(content, COMPRESSION_LEVEL)
    }

    /// Returns a frame of about the size of `content`, for a receiver on the same machine.
    pub fn copy_from(content: &[u8]) -> Self {
        Self::encode(content, COPY_LEVEL)
    }

    fn encode(content: &[u8], level: i32) -> Self {
        let frame = zstd::bulk::compress(content, level);
        Self(frame.expect("zstd compresses any input").into())
    }

    /// Returns the content if it has the size of the chunk at `index` of `blob`.
    pub fn decompress_part(&self, blob: BlobId, index: u32) -> Result<Vec<u8>, FarmError> {
        let content = self.decompress()?;
        let range = get_chunk_range(blob.size_bytes, index);
        if content.len() as u64 != range.end - range.start {
            return Err(FarmError::InvalidRequest(format!(
                "chunk {index} of blob {} has {} bytes, expected those of {range:?}",
                blob.digest,
                content.len()
            )));
        }
        Ok(content)
    }

    pub fn decompress(&self) -> Result<Vec<u8>, FarmError> {
        zstd::bulk::decompress(&self.0, BUILD_CHUNK_BYTES).map_err(|error| {
            FarmError::InvalidRequest(format!(
                "the chunk is not a zstd frame of at most {BUILD_CHUNK_BYTES} bytes: {error}"
            ))
        })
    }
}
