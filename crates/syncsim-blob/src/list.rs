//! The root of a build of format version 2.
//!
//! It is the magic bytes, the version, the blob count, and the digest and size of each blob.
//! Integers are little-endian. In a build file, the blobs follow in this order.

use std::collections::BTreeSet;
use std::io::Read;

use serde::{Deserialize, Serialize};
use syncsim_runner::BuildDigest;

use crate::BlobId;

/// How a build file of every version starts. The version follows as 4 bytes.
pub const BUILD_MAGIC: &[u8] = b"syncsim build\n";
/// The limit of the sum of a build's blobs.
pub const MAX_BUILD_BYTES: u64 = 2 << 30;
const FORMAT_VERSION: u32 = 2;
/// Small files are packed, so a build of the largest size has about half as many.
const MAX_BLOB_COUNT: usize = 16_384;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlobListError {
    #[error("the build has format version {0}, but this syncsim reads 1 to {FORMAT_VERSION}")]
    UnknownVersion(u32),
    #[error("the build is truncated or was altered")]
    Damaged,
    #[error("the build has {0} blobs, but must have 1 to {MAX_BLOB_COUNT}")]
    InvalidBlobCount(usize),
    #[error("the build has {0} bytes; the limit is {MAX_BUILD_BYTES}")]
    TooLarge(u64),
    #[error("the build's blob {0} is empty or repeated")]
    InvalidBlob(BuildDigest),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct BlobList(pub Vec<BlobId>);

impl BlobList {
    /// More than the size of any valid list.
    pub const MAX_ENCODED_BYTES: u64 = 1 << 20;

    pub fn validate(&self) -> Result<(), BlobListError> {
        let mut digests = BTreeSet::new();
        let mut is_invalid = |id: &&BlobId| id.size_bytes == 0 || !digests.insert(id.digest);
        if !(1..=MAX_BLOB_COUNT).contains(&self.0.len()) {
            Err(BlobListError::InvalidBlobCount(self.0.len()))
        } else if self.count_bytes() > MAX_BUILD_BYTES {
            Err(BlobListError::TooLarge(self.count_bytes()))
        } else if let Some(id) = self.0.iter().find(&mut is_invalid) {
            Err(BlobListError::InvalidBlob(id.digest))
        } else {
            Ok(())
        }
    }

    /// Returns the sum of the blobs' sizes.
    pub fn count_bytes(&self) -> u64 {
        (self.0.iter()).fold(0, |sum, id| sum.saturating_add(id.size_bytes))
    }

    /// Returns the content of the root.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = BUILD_MAGIC.to_vec();
        bytes.extend(FORMAT_VERSION.to_le_bytes());
        bytes.extend((self.0.len() as u32).to_le_bytes());
        for id in &self.0 {
            bytes.extend(id.digest.0);
            bytes.extend(id.size_bytes.to_le_bytes());
        }
        bytes
    }

    /// Returns whether `content` starts as a root does that lists further blobs.
    pub fn is_start_of_list(content: &[u8]) -> bool {
        (content.strip_prefix(BUILD_MAGIC))
            .is_some_and(|rest| rest.starts_with(&FORMAT_VERSION.to_le_bytes()))
    }

    /// Reads the list at the start of `input`. Returns `None` for a build of version 1, and for
    /// content that is no build.
    pub fn decode(mut input: impl Read) -> Result<Option<Self>, BlobListError> {
        if read_array::<{ BUILD_MAGIC.len() }>(&mut input).is_none_or(|bytes| bytes != BUILD_MAGIC)
        {
            return Ok(None);
        }
        let mut read_number = || read_array(&mut input).map(u32::from_le_bytes);
        match read_number().ok_or(BlobListError::Damaged)? {
            1 => return Ok(None),
            FORMAT_VERSION => {}
            version => return Err(BlobListError::UnknownVersion(version)),
        }
        let blob_count = read_number().filter(|&count| count as usize <= MAX_BLOB_COUNT);
        let read_id = |_| {
            Some(BlobId {
                digest: BuildDigest(read_array(&mut input)?),
                size_bytes: u64::from_le_bytes(read_array(&mut input)?),
            })
        };
        let ids = blob_count.and_then(|count| (0..count).map(read_id).collect());
        // No program writes an invalid list.
        let list = ids.map(Self).filter(|list| list.validate().is_ok());
        list.map(Some).ok_or(BlobListError::Damaged)
    }
}

fn read_array<const LENGTH: usize>(input: &mut impl Read) -> Option<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    input.read_exact(&mut bytes).ok().map(|()| bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_list(sizes: &[u64]) -> BlobList {
        let create_id = |(&size_bytes, index)| BlobId {
            digest: BuildDigest([index; 32]),
            size_bytes,
        };
        BlobList(sizes.iter().zip(0..).map(create_id).collect())
    }

    #[test]
    fn only_a_whole_list_is_decoded() {
        let list = create_list(&[1, 700]);
        let bytes = list.encode();
        assert!(BlobList::is_start_of_list(&bytes));
        assert_eq!(BlobList::decode(&bytes[..]), Ok(Some(list)));
        for length in BUILD_MAGIC.len()..bytes.len() {
            let result = BlobList::decode(&bytes[..length]);
            assert_eq!(result, Err(BlobListError::Damaged));
        }
        let first_version = [BUILD_MAGIC, &[1, 0, 0, 0]].concat();
        assert_eq!(BlobList::decode(&first_version[..]), Ok(None));
    }

    #[test]
    fn limits_are_enforced() {
        assert!(create_list(&[MAX_BUILD_BYTES - 1, 1]).validate().is_ok());
        for sizes in [&[][..], &[0], &[MAX_BUILD_BYTES, 1], &[u64::MAX, 2]] {
            assert!(create_list(sizes).validate().is_err(), "{sizes:?}");
        }
        assert!(BlobList(create_list(&[1]).0.repeat(2)).validate().is_err());
    }
}
