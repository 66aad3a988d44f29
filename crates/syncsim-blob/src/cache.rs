//! The blobs on one machine. Processes share the directory, and it may be deleted at any time.
//!
//! | Path | Content |
//! | --- | --- |
//! | `blobs/DIGEST` | A blob. It is not synced, because each use verifies it. |
//! | `lists/DIGEST` | The blobs of one build, with its root. Its users hold a shared lock, and its modification time is that of the last use. |
//! | `locks/` | Files whose locks order the processes' downloads and evictions |

use std::collections::BTreeSet;
use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use rustix::fs::Access;
use syncsim_runner::BuildDigest;
use tempfile::NamedTempFile;

use crate::{Blob, BlobId, map_in_parallel};

const BLOBS_DIRECTORY_NAME: &str = "blobs";
const LISTS_DIRECTORY_NAME: &str = "lists";
const LOCKS_DIRECTORY_NAME: &str = "locks";
const SUSPENSION_LOCK_NAME: &str = "suspension";
const EVICTION_LOCK_NAME: &str = "eviction";
/// A process that is paused while it evicts delays the others this long.
const EVICTION_LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Release 0.1 and its successor kept each build in one file with this extension.
const WHOLE_BUILD_EXTENSION: &str = "build";
/// A temporary file that was not written for this long belongs to a process that was killed.
const ABANDONED_FILE_AGE: Duration = Duration::from_secs(600);

#[derive(Clone, Debug)]
pub struct BlobCache {
    directory: PathBuf,
    max_bytes: u64,
}

/// Keeps the blobs of one build from being evicted.
pub struct CachePin(File);

impl Drop for CachePin {
    fn drop(&mut self) {
        _ = self.0.set_modified(SystemTime::now());
    }
}

/// A lock among the processes that use a cache.
pub struct CacheLock(File);

impl Drop for CacheLock {
    fn drop(&mut self) {
        // A child process that is just being started has a copy of the descriptor.
        _ = self.0.unlock();
    }
}

impl BlobCache {
    pub const DEFAULT_MAX_BYTES: u64 = 8 << 30;
    /// The mode of a blob's file, and of every file of an extracted build.
    pub const FILE_MODE: u32 = 0o555;
    /// Those files get a modification time this far in the past, so that a write changes it even on
    /// a file system with coarse timestamps.
    pub const INITIAL_FILE_AGE: Duration = Duration::from_secs(10);

    /// Beyond `max_bytes`, the blobs of the least recently used builds are deleted unless pinned.
    pub fn new(directory: PathBuf, max_bytes: u64) -> Self {
        Self {
            directory,
            max_bytes,
        }
    }

    /// Returns the subdirectory `name`, which only this user can enter. It creates it if necessary.
    pub fn create_subdirectory(&self, name: &str) -> io::Result<PathBuf> {
        let path = std::path::absolute(self.directory.join(name))?;
        let mut builder = fs::DirBuilder::new();
        builder.recursive(true).mode(0o700).create(&path)?;
        Ok(path)
    }

    /// Fails if the directory is read-only or forbids execution. A full disk is no such failure.
    pub fn check_usable(&self) -> io::Result<()> {
        let check = || {
            let file = NamedTempFile::new_in(self.create_subdirectory(BLOBS_DIRECTORY_NAME)?)?;
            (file.as_file()).set_permissions(Permissions::from_mode(Self::FILE_MODE))?;
            io::Result::Ok(rustix::fs::access(file.path(), Access::EXEC_OK)?)
        };
        match check() {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
            result => result,
        }
    }

    /// The blob need not be in the cache yet.
    pub fn get_blob(&self, id: BlobId) -> Blob {
        Blob::from_cache_file(id, self.get_blob_path(id.digest))
    }

    /// Returns the blob with `digest` if there is a file for it.
    pub fn find_blob(&self, digest: BuildDigest) -> Option<Blob> {
        let size_bytes = self.get_blob_path(digest).metadata().ok()?.len();
        Some(self.get_blob(BlobId { digest, size_bytes }))
    }

    /// Returns whether the blob has a file of the right size and mode. It reads no content.
    pub fn contains(&self, id: BlobId) -> bool {
        (self.get_blob_path(id.digest).symlink_metadata()).is_ok_and(|metadata| {
            let mode = metadata.permissions().mode() & 0o7777;
            metadata.len() == id.size_bytes && mode == Self::FILE_MODE
        })
    }

    pub fn create_writer(&self, id: BlobId) -> io::Result<BlobWriter> {
        Ok(BlobWriter {
            id,
            file: NamedTempFile::new_in(self.create_subdirectory(BLOBS_DIRECTORY_NAME)?)?,
            hasher: blake3::Hasher::new(),
            path: self.get_blob_path(id.digest),
        })
    }

    fn add_blob(&self, blob: &Blob) -> io::Result<()> {
        let mut writer = self.create_writer(blob.get_id())?;
        blob.copy_to(&mut writer)?;
        writer.commit()
    }

    /// Adds `blob` unless the cache has an intact file of it.
    pub fn add_verified_blob(&self, blob: &Blob) -> io::Result<()> {
        let id = blob.get_id();
        match self.contains(id) && self.get_blob(id).verify_content().is_ok() {
            true => Ok(()),
            false => self.add_blob(blob),
        }
    }

    /// Evicts what exceeds the limit, and then nothing while the result exists, so that blobs may be
    /// added before their build is known.
    pub fn suspend_eviction(&self) -> io::Result<CacheLock> {
        let lock = self.lock_file(EVICTION_LOCK_NAME, EVICTION_LOCK_TIMEOUT)?;
        lock.as_ref().inspect(|_| self.evict_builds(self.max_bytes));
        let file = self.open_file(LOCKS_DIRECTORY_NAME, SUSPENSION_LOCK_NAME)?;
        file.try_lock_shared()?;
        Ok(CacheLock(file))
    }

    /// Adds those of `blobs` that the cache lacks. The first is the root of the others.
    pub fn add_build(&self, blobs: &[Blob]) -> io::Result<CachePin> {
        let pin = self.pin_build(&Vec::from_iter(blobs.iter().map(Blob::get_id)))?;
        let missing_blobs = blobs.iter().filter(|blob| !self.contains(blob.get_id()));
        let results = map_in_parallel(missing_blobs, |blob| self.add_blob(blob));
        results.into_iter().collect::<io::Result<()>>()?;
        Ok(pin)
    }

    /// Returns the lock that a process holds while it downloads or extracts `build`, or `None` if
    /// another one still has it after `timeout`. It only saves repeated work.
    pub fn lock_build(
        &self,
        build: BuildDigest,
        timeout: Duration,
    ) -> io::Result<Option<CacheLock>> {
        self.lock_file(&build.to_string(), timeout)
    }

    /// Pins `blobs`, of which the first is the root, and makes room for them.
    pub fn pin_build(&self, blobs: &[BlobId]) -> io::Result<CachePin> {
        let lock = self.lock_file(EVICTION_LOCK_NAME, EVICTION_LOCK_TIMEOUT)?;
        let file = self.open_file(LISTS_DIRECTORY_NAME, &blobs[0].digest.to_string())?;
        file.lock_shared()?;
        // A build's list only grows, from its root alone to all its blobs.
        let format_line = |id: &BlobId| format!("{} {}\n", id.digest, id.size_bytes);
        file.write_all_at(
            String::from_iter(blobs.iter().map(format_line)).as_bytes(),
            0,
        )?;
        lock.inspect(|_| self.evict_builds(self.max_bytes));
        Ok(CachePin(file))
    }

    /// Deletes every blob that no process has pinned, as when the disk is full.
    pub fn evict_unpinned_builds(&self) -> io::Result<()> {
        let lock = self.lock_file(EVICTION_LOCK_NAME, EVICTION_LOCK_TIMEOUT)?;
        lock.inspect(|_| self.evict_builds(0));
        Ok(())
    }

    fn lock_file(&self, name: &str, timeout: Duration) -> io::Result<Option<CacheLock>> {
        let file = self.open_file(LOCKS_DIRECTORY_NAME, name)?;
        let deadline = Instant::now() + timeout;
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(Some(CacheLock(file))),
                Err(TryLockError::Error(error)) => return Err(error),
                Err(TryLockError::WouldBlock) if Instant::now() >= deadline => return Ok(None),
                Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_POLL_INTERVAL),
            }
        }
    }

    /// An error only leaves a file in place.
    fn evict_builds(&self, max_bytes: u64) {
        let Ok(Some(_lock)) = self.lock_file(SUSPENSION_LOCK_NAME, Duration::ZERO) else {
            return;
        };
        let read_use = |path: PathBuf| {
            let file = File::open(&path).ok()?;
            let is_pinned = file.try_lock().is_err();
            _ = file.unlock();
            Some((is_pinned, file.metadata().ok()?.modified().ok()?, path))
        };
        let lists = list_paths(&self.directory.join(LISTS_DIRECTORY_NAME));
        let mut uses = Vec::from_iter(lists.filter_map(read_use));
        uses.sort();
        let mut kept_names = BTreeSet::new();
        let mut kept_bytes: u64 = 0;
        for (is_pinned, _, path) in uses.into_iter().rev() {
            let text = fs::read_to_string(&path).unwrap_or_default();
            let entries = text.lines().filter_map(|line| line.split_once(' '));
            let added = Vec::from_iter(entries.filter(|(name, _)| !kept_names.contains(*name)));
            let sizes = added.iter().map(|(_, size)| size.parse().unwrap_or(0));
            let total_bytes = sizes.fold(kept_bytes, u64::saturating_add);
            if is_pinned || total_bytes <= max_bytes {
                kept_bytes = total_bytes;
                kept_names.extend(added.into_iter().map(|(name, _)| name.to_owned()));
            } else {
                let lock_directory = self.directory.join(LOCKS_DIRECTORY_NAME);
                _ = fs::remove_file(lock_directory.join(path.file_name().unwrap_or_default()));
                _ = fs::remove_file(path);
            }
        }
        let is_garbage = |path: &PathBuf| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            match name.parse::<BuildDigest>() {
                Ok(_) => !kept_names.contains(&*name),
                Err(_) => is_abandoned(path),
            }
        };
        let whole_builds = list_paths(&self.directory)
            .filter(|path| path.extension() == Some(WHOLE_BUILD_EXTENSION.as_ref()))
            .filter(|path| is_abandoned(path));
        let blobs = list_paths(&self.directory.join(BLOBS_DIRECTORY_NAME));
        for path in blobs.filter(is_garbage).chain(whole_builds) {
            _ = fs::remove_file(path);
        }
    }

    fn open_file(&self, directory_name: &str, name: &str) -> io::Result<File> {
        let path = self.create_subdirectory(directory_name)?.join(name);
        let mut options = File::options();
        (options.read(true).write(true).create(true).truncate(false)).open(path)
    }

    fn get_blob_path(&self, digest: BuildDigest) -> PathBuf {
        (self.directory.join(BLOBS_DIRECTORY_NAME)).join(digest.to_string())
    }
}

fn list_paths(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    (fs::read_dir(directory).into_iter().flatten().flatten()).map(|entry| entry.path())
}

fn is_abandoned(path: &Path) -> bool {
    let modified_at = path.metadata().and_then(|metadata| metadata.modified());
    modified_at.is_ok_and(|time| time.elapsed().is_ok_and(|age| age > ABANDONED_FILE_AGE))
}

/// Writes one blob in order. It vanishes unless it is committed.
pub struct BlobWriter {
    id: BlobId,
    file: NamedTempFile,
    hasher: blake3::Hasher,
    path: PathBuf,
}

impl Write for BlobWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.file.write(bytes)?;
        self.hasher.update(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl BlobWriter {
    pub fn is_complete(&self) -> bool {
        self.hasher.count() >= self.id.size_bytes
    }

    /// Fails with [`io::ErrorKind::InvalidData`] if the content has another digest.
    pub fn commit(self) -> io::Result<()> {
        if self.hasher.finalize() != self.id.digest.0 {
            let message = format!("the content of blob {} has another digest", self.id.digest);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let file = self.file.as_file();
        file.set_permissions(Permissions::from_mode(BlobCache::FILE_MODE))?;
        file.set_modified(SystemTime::now() - BlobCache::INITIAL_FILE_AGE)?;
        // A file that is open for writing cannot be executed.
        Ok(self.file.into_temp_path().persist(self.path)?)
    }
}
