//! A data directory on the real file system.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rustix::io::Errno;

use super::pending_operations::PendingOperations;
use super::{Disk, DiskFile};
use crate::error::StoreError;

/// A process that was just killed may hold the lock for a moment longer.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(10);
const OPEN_RETRY_DELAY: Duration = Duration::from_millis(20);
/// With more files, one sync of the whole file system is faster.
#[cfg(target_os = "linux")]
const MAX_SYNCED_FILE_COUNT: usize = 256;

/// A directory that this process has locked.
#[derive(Debug)]
pub(crate) struct DataDirectory {
    path: PathBuf,
    handle: Arc<File>,
    operations: Arc<PendingOperations>,
}

impl DataDirectory {
    /// Creates the directory if it does not exist, and locks it.
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        let describe = |reason: String| StoreError::DataDirectory {
            path: path.to_owned(),
            reason,
        };
        let handle = create_directory(path)
            .and_then(|()| File::open(path))
            .map_err(|error| describe(error.to_string()))?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        while let Err(error) = handle.try_lock() {
            match error {
                TryLockError::WouldBlock if Instant::now() < deadline => {
                    std::thread::sleep(LOCK_RETRY_DELAY);
                }
                TryLockError::WouldBlock => {
                    return Err(describe("another store node is using it".into()));
                }
                TryLockError::Error(error) => return Err(describe(error.to_string())),
            }
        }
        Ok(Self {
            path: path.to_owned(),
            handle: Arc::new(handle),
            operations: Arc::default(),
        })
    }

    /// Makes the files durable that the operator has just copied into the directory, and its own
    /// name. A database is synced when it is verified.
    pub fn sync_files(&self) -> io::Result<()> {
        let mut names = self.list_files()?;
        names.retain(|name| !name.ends_with(".redb"));
        #[cfg(target_os = "linux")]
        if names.len() > MAX_SYNCED_FILE_COUNT {
            return Ok(rustix::fs::syncfs(&self.handle)?);
        }
        let paths = names.iter().map(|name| self.path.join(name));
        for path in paths.filter(|path| path.is_file()) {
            File::open(&path)
                .and_then(|file| file.sync_data())
                .map_err(|error| add_path(error, &path))?;
        }
        // Without the right to read the parent, its entries cannot be synced.
        let result = File::open(self.path.join("..")).map_or(Ok(()), |parent| parent.sync_all());
        ignore_unsupported_sync(result)
    }

    fn open_with_options(&self, name: &str, create: bool) -> io::Result<Box<dyn DiskFile>> {
        let path = self.path.join(name);
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(create);
        match retry_until_descriptor_is_free(|| {
            self.operations.run_operation(|| options.open(&path))
        }) {
            Ok(file) => Ok(Box::new(NamedFile {
                file,
                path,
                operations: self.operations.clone(),
                _directory_lock: self.handle.clone(),
            })),
            Err(error) => Err(add_path(error, &path)),
        }
    }
}

/// Creates `path` and its ancestors, and makes their directory entries durable.
fn create_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else {
        return Ok(());
    };
    create_directory(parent)?;
    let mut builder = fs::DirBuilder::new();
    builder.recursive(true).mode(0o700).create(&path)?;
    File::open(parent)?.sync_all()
}

/// A lack of file descriptors is no fault of the disk, and ends when other files are closed.
fn retry_until_descriptor_is_free<T>(mut open: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut has_warned = false;
    loop {
        match open() {
            Err(error)
                if matches!(
                    Errno::from_io_error(&error),
                    Some(Errno::MFILE | Errno::NFILE)
                ) =>
            {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "waiting for a file descriptor");
                }
                std::thread::sleep(OPEN_RETRY_DELAY);
            }
            result => return result,
        }
    }
}

/// The parent of a mount point is on another file system, which may be read-only or have no fsync.
fn ignore_unsupported_sync(result: io::Result<()>) -> io::Result<()> {
    match result.as_ref().err().and_then(Errno::from_io_error) {
        Some(Errno::INVAL | Errno::ROFS | Errno::NOTSUP) => Ok(()),
        _ => result,
    }
}

fn add_path(error: io::Error, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

impl Disk for DataDirectory {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.open_with_options(name, true)
    }

    fn open_file(&self, name: &str) -> io::Result<Option<Box<dyn DiskFile>>> {
        ignore_not_found(self.open_with_options(name, false))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let old_path = self.path.join(old_name);
        let rename = || fs::rename(&old_path, self.path.join(new_name));
        (self.operations.run_operation(rename)).map_err(|error| add_path(error, &old_path))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let remove = || fs::remove_file(self.path.join(name));
        ignore_not_found(self.operations.run_operation(remove)).map(drop)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        retry_until_descriptor_is_free(|| {
            self.operations.run_operation(|| fs::read_dir(&self.path))
        })?
        .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
        .collect()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.operations.run_operation(|| self.handle.sync_all())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.operations
            .run_operation(|| fs4::available_space(&self.path))
    }

    fn run_blocking(&self, task: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        tokio::task::spawn_blocking(task).map(drop).boxed()
    }

    fn get_longest_operation_duration(&self) -> Duration {
        self.operations.get_longest_duration()
    }
}

/// A file whose errors name its path.
#[derive(Debug)]
struct NamedFile {
    file: File,
    path: PathBuf,
    operations: Arc<PendingOperations>,
    _directory_lock: Arc<File>,
}

impl NamedFile {
    fn describe<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.map_err(|error| add_path(error, &self.path))
    }

    fn run_operation(&self, operation: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.describe(self.operations.run_operation(operation))
    }
}

impl DiskFile for NamedFile {
    fn get_length(&self) -> io::Result<u64> {
        self.describe(self.file.metadata().map(|metadata| metadata.len()))
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.run_operation(|| self.file.set_len(length))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.run_operation(|| self.file.read_exact_at(buffer, offset))
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.run_operation(|| self.file.write_all_at(data, offset))
    }

    fn sync(&self) -> io::Result<()> {
        self.run_operation(|| self.file.sync_data())
    }

    fn is_unlinked(&self) -> io::Result<bool> {
        let get_identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        let linked = self.describe(ignore_not_found(fs::metadata(&self.path)))?;
        Ok(linked.map(get_identity) != Some(get_identity(self.describe(self.file.metadata())?)))
    }

    #[cfg(target_os = "linux")]
    fn evict_cached_pages(&self, offset: u64, length: u64) -> io::Result<()> {
        let length = std::num::NonZero::new(length);
        let result = rustix::fs::fadvise(&self.file, offset, length, rustix::fs::Advice::DontNeed);
        self.describe(result.map_err(io::Error::from))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    fn a_parent_directory_without_fsync_is_no_error() {
        let directory = DataDirectory::open(Path::new("/proc/self/task")).unwrap();
        directory.sync_files().unwrap();
    }

    #[test]
    fn only_a_lack_of_descriptors_is_retried() {
        let mut errors = [Errno::MFILE, Errno::NFILE, Errno::IO, Errno::NOSPC].into_iter();
        let result = retry_until_descriptor_is_free::<()>(|| Err(errors.next().unwrap().into()));
        assert_eq!(Errno::from_io_error(&result.unwrap_err()), Some(Errno::IO));
    }
}
