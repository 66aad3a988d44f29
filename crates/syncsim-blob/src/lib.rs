//! A build is a list of blobs: byte strings that are identified by their BLAKE3 digests.
//!
//! The encoded [`BlobList`] is the build's *root* blob, and the root's digest is the build's. A farm
//! stores and transfers blobs without knowing what they hold, so that two builds share the ones
//! that they have in common. A build of format version 1 is a root with no further blob.

mod blob;
mod cache;
mod list;
mod parallel;

pub use self::blob::{Blob, BlobId};
pub use self::cache::{BlobCache, BlobWriter, CacheLock, CachePin};
pub use self::list::{BUILD_MAGIC, BlobList, BlobListError, MAX_BUILD_BYTES};
pub use self::parallel::map_in_parallel;
