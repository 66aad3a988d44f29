//! The user's cache of the blobs of large builds.
//!
//! With it, a command holds no large file in memory, and copies only those that its earlier builds
//! lacked. A smaller build needs no cache, and so depends on none.

use std::path::PathBuf;
use std::sync::LazyLock;

use syncsim_blob::{Blob, BlobCache, CacheLock};
use syncsim_confinement::protect_path;

use super::{FileContent, MIN_LARGE_FILE_BYTES};

const MAX_UNCACHED_BUILD_BYTES: u64 = 256 << 20;
/// Room for a build of the largest size and its baseline.
const MAX_CACHE_BYTES: u64 = 4 << 30;

/// Returns the directory of syncsim's files that may be deleted between two commands.
pub fn find_user_cache_directory() -> Option<PathBuf> {
    let directory = (std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from))
        .filter(|path| path.is_absolute())
        .or_else(|| Some(std::env::home_dir()?.join(".cache")))?;
    Some(directory.join("syncsim"))
}

/// Returns the cache for a build of `build_bytes`. It evicts nothing until this process has ended.
pub fn find_local_cache(build_bytes: u64) -> Option<&'static BlobCache> {
    static CACHE: LazyLock<Option<(BlobCache, CacheLock)>> = LazyLock::new(|| {
        let directory = find_user_cache_directory()?.join("builds");
        protect_path(&directory);
        let cache = BlobCache::new(directory, MAX_CACHE_BYTES);
        let lock = cache.check_usable().and_then(|()| cache.suspend_eviction());
        Some((cache, lock.ok()?))
    });
    let cache = (build_bytes > MAX_UNCACHED_BUILD_BYTES).then(|| CACHE.as_ref())?;
    cache.map(|(cache, _)| cache)
}

/// Returns `bytes` as a file of a build that has at least `build_bytes`.
pub fn store_file(bytes: Vec<u8>, build_bytes: u64) -> FileContent {
    store_blob(Blob::from_content(bytes), build_bytes).into()
}

/// Moves a large `blob` of a build that has at least `build_bytes` from memory to the cache.
pub fn store_blob(blob: Blob, build_bytes: u64) -> Blob {
    let is_large = blob.get_id().size_bytes >= MIN_LARGE_FILE_BYTES;
    match find_local_cache(build_bytes).filter(|_| is_large) {
        // The content is still at hand here, so this is where a damaged blob is replaced.
        Some(cache) if cache.add_verified_blob(&blob).is_ok() => cache.get_blob(blob.get_id()),
        _ => blob,
    }
}
