//! The directory of an extraction or of a local farm's credentials, which the last process that
//! uses it deletes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use syncsim_blob::map_in_parallel;

const DIRECTORY_PREFIX: &str = "syncsim-extracted-build-";
const CREDENTIALS_PREFIX: &str = "syncsim-credentials-";
/// A command waits for the deletion before it exits, so a large build is deleted on several threads.
const DELETION_BATCH_FILE_COUNT: usize = 256;
const LOCK_FILE_NAME: &str = "lock";

/// Shared locks on the lock file, which other processes test, and on the directory itself, which
/// `systemd-tmpfiles` then skips.
type Locks = Arc<[File; 2]>;

/// The directories that this process uses. `None` once it is exiting.
static USED_DIRECTORIES: Mutex<Option<BTreeMap<PathBuf, Locks>>> =
    Mutex::new(Some(BTreeMap::new()));

fn lock_used_directories() -> MutexGuard<'static, Option<BTreeMap<PathBuf, Locks>>> {
    USED_DIRECTORIES.lock().expect("no holder panicked")
}

/// A directory that only its owner can access. If its process is killed, the next process that
/// creates one in the same parent deletes it.
pub struct TemporaryDirectory {
    pub path: PathBuf,
    locks: Locks,
}

impl TemporaryDirectory {
    /// Creates a directory in `TMPDIR`, which confined engines cannot read. Its path is absolute.
    pub fn create_for_credentials() -> io::Result<Self> {
        let parent = std::path::absolute(std::env::temp_dir())?;
        Self::create_with_prefix(&parent, CREDENTIALS_PREFIX)
    }

    /// Creates a directory in `parent` that [`list_directories`] finds by `label`.
    pub(super) fn create(parent: &Path, label: &str) -> io::Result<Self> {
        Self::create_with_prefix(parent, &format!("{DIRECTORY_PREFIX}{label}"))
    }

    fn create_with_prefix(parent: &Path, prefix: &str) -> io::Result<Self> {
        delete_abandoned_directories(parent);
        let mut used_directories = lock_used_directories();
        let directory = tempfile::Builder::new()
            .prefix(prefix)
            .permissions(fs::Permissions::from_mode(0o700))
            .tempdir_in(parent)?;
        // The file gets its name only once it is locked, or it would look abandoned.
        let lock = tempfile::NamedTempFile::new_in(directory.path())?;
        lock.as_file().lock_shared()?;
        let lock = lock.persist(directory.path().join(LOCK_FILE_NAME))?;
        let result = Self::register(directory.path(), lock, &mut used_directories);
        result.inspect(|_| _ = directory.keep())
    }

    /// Uses a directory of another process, unless it is being deleted.
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let lock = File::open(path.join(LOCK_FILE_NAME))?;
        lock.try_lock_shared()?;
        Self::register(path, lock, &mut lock_used_directories())
    }

    fn register(
        path: &Path,
        lock: File,
        used_directories: &mut Option<BTreeMap<PathBuf, Locks>>,
    ) -> io::Result<Self> {
        let used_directories = (used_directories.as_mut())
            .ok_or_else(|| io::Error::other("the process is exiting"))?;
        if used_directories.contains_key(path) {
            return Err(io::Error::other("this process has found it changed"));
        }
        let directory_lock = File::open(path)?;
        // Some network file systems cannot lock a directory.
        _ = directory_lock.try_lock_shared();
        let locks = Arc::new([lock, directory_lock]);
        used_directories.insert(path.to_owned(), locks.clone());
        let path = path.to_owned();
        Ok(Self { path, locks })
    }
}

impl Drop for TemporaryDirectory {
    fn drop(&mut self) {
        release_directory(&self.path, &self.locks);
        if let Some(directories) = &mut *lock_used_directories() {
            directories.remove(&self.path);
        }
    }
}

fn release_directory(path: &Path, locks: &Locks) {
    // A cleaner may have deleted the lock file, but not this process's descriptor of it.
    let [lock, _] = &**locks;
    _ = lock.unlock();
    if lock.try_lock().is_ok() {
        delete_directory(path);
    }
}

/// Deletes the lock file last, so that another process continues if this one is killed.
fn delete_directory(path: &Path) {
    let entries = walkdir::WalkDir::new(path)
        .min_depth(1)
        .into_iter()
        .flatten();
    let (directories, files): (Vec<_>, Vec<_>) =
        entries.partition(|entry| entry.file_type().is_dir());
    let files = Vec::from_iter(files.iter().filter(|entry| entry.depth() > 1));
    map_in_parallel(files.chunks(DELETION_BATCH_FILE_COUNT), |batch| {
        batch
            .iter()
            .for_each(|entry| _ = fs::remove_file(entry.path()));
    });
    directories
        .iter()
        .rev()
        .for_each(|entry| _ = fs::remove_dir(entry.path()));
    _ = fs::remove_dir_all(path);
}

/// Deletes the extractions that only this process uses, and refuses new ones. Call it before the
/// process exits while other threads hold executors. Their running tasks end without a result.
pub fn delete_own_extractions() {
    let directories = lock_used_directories().take();
    for (path, locks) in directories.into_iter().flatten() {
        release_directory(&path, &locks);
    }
}

pub(super) fn list_directories(parent: &Path, label: &str) -> impl Iterator<Item = PathBuf> {
    list_prefixed_paths(parent, format!("{DIRECTORY_PREFIX}{label}"))
}

fn list_prefixed_paths(parent: &Path, prefix: String) -> impl Iterator<Item = PathBuf> {
    (fs::read_dir(parent).into_iter().flatten().flatten())
        .filter(move |entry| entry.file_name().to_string_lossy().starts_with(&prefix))
        .map(|entry| entry.path())
}

/// Deletes the temporary directories of executors that were killed.
pub fn delete_abandoned_extractions() {
    delete_abandoned_directories(&std::env::temp_dir());
}

/// An error only leaves a directory in place.
fn delete_abandoned_directories(parent: &Path) {
    let credential_paths = list_prefixed_paths(parent, CREDENTIALS_PREFIX.to_owned());
    for path in list_directories(parent, "").chain(credential_paths) {
        if let Ok(lock) = File::open(path.join(LOCK_FILE_NAME))
            && lock.try_lock().is_ok()
        {
            delete_directory(&path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unlocked_extractions_are_deleted() {
        let parent = tempfile::tempdir().unwrap();
        let names = [
            format!("{DIRECTORY_PREFIX}a"),
            format!("{DIRECTORY_PREFIX}b"),
            "c".into(),
        ];
        let directories = names.map(|name| parent.path().join(name));
        let locks = directories.each_ref().map(|directory| {
            fs::create_dir(directory).unwrap();
            File::create(directory.join(LOCK_FILE_NAME)).unwrap()
        });
        locks[0].lock().unwrap();
        delete_abandoned_directories(parent.path());
        assert_eq!(
            directories.map(|directory| directory.exists()),
            [true, false, true]
        );
    }
}
