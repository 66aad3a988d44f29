//! Writes a native build's runner and files to disk, once for all executors of a process.
//!
//! Nothing keeps a privileged cleaner from a directory, so each use of the files ends with a check
//! that they are intact.

use std::fs::{self, File, OpenOptions};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, Weak};
use std::time::{Duration, SystemTime};

use syncsim_runner::BuildDigest;
use tempfile::TempDir;

use crate::change_detector::ChangeDetector;
use crate::confinement::list_runtime_files;
use crate::fixed_address::fix_load_address;
use crate::{Build, ExecutorError};

const DIRECTORY_PREFIX: &str = "syncsim-extracted-build-";
/// Containers that share a temporary directory may have equal process IDs, so the suffix is random.
static OWN_DIRECTORY_PREFIX: LazyLock<String> = LazyLock::new(|| {
    let process_key = RandomState::new().hash_one(());
    format!("{DIRECTORY_PREFIX}{process_key:016x}")
});
const LOCK_FILE_NAME: &str = "lock";
pub const RUNNER_FILE_NAME: &str = "runner";
const FILES_DIRECTORY_NAME: &str = "files";
/// The files get a modification time this far in the past, so that a write changes it even on a
/// file system with coarse timestamps.
const INITIAL_FILE_AGE: Duration = Duration::from_secs(10);

/// A private temporary directory that is deleted with this value.
pub struct Extraction {
    directory: TempDir,
    /// Held as long as this process uses the directory: on the lock file, which other executors
    /// test, and on the directory itself, which `systemd-tmpfiles` then skips.
    _locks: [File; 2],
    change_detector: Mutex<ChangeDetector>,
    /// The difference between the addresses of the extracted runner and those of the build's.
    pub base_address: u64,
}

type ExtractionList = Vec<(BuildDigest, Weak<Extraction>)>;

/// `None` once the process is exiting.
static EXTRACTIONS: Mutex<Option<ExtractionList>> = Mutex::new(Some(Vec::new()));

fn lock_extractions() -> MutexGuard<'static, Option<ExtractionList>> {
    EXTRACTIONS.lock().expect("no holder panicked")
}

impl Extraction {
    /// Returns the extraction of `build`, and creates it unless an intact one is in use.
    pub fn get_or_create(build: &Build) -> Result<Arc<Self>, ExecutorError> {
        let mut extractions = lock_extractions();
        let Some(extractions) = &mut *extractions else {
            return Err(ExecutorError::Host("the process is exiting".into()));
        };
        extractions.retain(|(_, extraction)| extraction.strong_count() > 0);
        let existing = (extractions.iter())
            .filter(|(digest, _)| *digest == build.get_digest())
            .filter_map(|(_, extraction)| extraction.upgrade())
            .find(|extraction| extraction.check_intact().is_ok());
        if let Some(extraction) = existing {
            return Ok(extraction);
        }
        let extraction = Arc::new(Self::create(build).map_err(|error| {
            ExecutorError::Host(format!(
                "cannot extract the build into {} (set TMPDIR to change it): {error}",
                std::env::temp_dir().display()
            ))
        })?);
        extractions.push((build.get_digest(), Arc::downgrade(&extraction)));
        Ok(extraction)
    }

    fn create(build: &Build) -> io::Result<Self> {
        delete_abandoned_extractions();
        // A cleaner may have removed it. If it cannot be created, the next call reports that.
        let _ = fs::create_dir(std::env::temp_dir());
        let directory = tempfile::Builder::new()
            .prefix(&*OWN_DIRECTORY_PREFIX)
            .permissions(fs::Permissions::from_mode(0o700))
            .tempdir()?;
        let root = directory.path();
        let directory_lock = File::open(root)?;
        // Some network file systems cannot lock a directory.
        let _ = directory_lock.try_lock_shared();
        // The file gets its name only once it is locked, or it would look abandoned.
        let lock = tempfile::NamedTempFile::new_in(root)?;
        lock.as_file().lock()?;
        let lock = lock.persist(root.join(LOCK_FILE_NAME))?;
        let fixed_runner = fix_load_address(build.get_runner());
        let runner = (fixed_runner.as_ref()).map_or(build.get_runner(), |fixed| &fixed.bytes);
        let runner_path = root.join(RUNNER_FILE_NAME);
        let files_directory = root.join(FILES_DIRECTORY_NAME);
        let modified_at = write_build(build, runner, &runner_path, &files_directory)?;
        let change_detector = ChangeDetector::new(root, list_runtime_files(build))?;
        // The detector knows nothing of the time before it was created.
        for (path, bytes) in list_build_files(build, runner, &runner_path, &files_directory) {
            let metadata = path.metadata()?;
            if metadata.len() != bytes.len() as u64 || metadata.modified()? > modified_at {
                return Err(io::Error::other(describe_change(&path)));
            }
        }
        Ok(Self {
            directory,
            _locks: [lock, directory_lock],
            change_detector: Mutex::new(change_detector),
            base_address: fixed_runner.map_or(0, |fixed| fixed.base_address),
        })
    }

    /// Fails if a file of the build or its runtime's program has changed since the extraction.
    pub fn check_intact(&self) -> Result<(), ExecutorError> {
        let mut change_detector = self.change_detector.lock().expect("no holder panicked");
        match change_detector.find_changed_path() {
            Some(path) => Err(ExecutorError::Host(describe_change(path))),
            None => Ok(()),
        }
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_runner_path(&self) -> PathBuf {
        self.directory.path().join(RUNNER_FILE_NAME)
    }

    pub fn get_files_directory(&self) -> PathBuf {
        self.directory.path().join(FILES_DIRECTORY_NAME)
    }
}

fn describe_change(path: &Path) -> String {
    format!(
        "another program deleted or changed {} while the build was in use",
        path.display()
    )
}

fn list_build_files<'a>(
    build: &'a Build,
    runner: &'a [u8],
    runner_path: &'a Path,
    files_directory: &'a Path,
) -> impl Iterator<Item = (PathBuf, &'a [u8])> {
    let files = (build.list_files()).map(|(path, bytes)| (files_directory.join(path), bytes));
    files.chain([(runner_path.into(), runner)])
}

/// Writes `runner` and the files of `build`, all executable, and returns their modification time.
pub fn write_build(
    build: &Build,
    runner: &[u8],
    runner_path: &Path,
    files_directory: &Path,
) -> io::Result<SystemTime> {
    let modified_at = SystemTime::now() - INITIAL_FILE_AGE;
    fs::create_dir_all(files_directory)?;
    for (path, bytes) in list_build_files(build, runner, runner_path, files_directory) {
        path.parent().map(fs::create_dir_all).transpose()?;
        let mut options = OpenOptions::new();
        options.write(true).create(true).truncate(true).mode(0o755);
        let mut file = options.open(path)?;
        file.write_all(bytes)?;
        file.set_modified(modified_at)?;
    }
    Ok(modified_at)
}

/// Deletes the extractions of this process, and refuses new ones. Call it before the process exits
/// while other threads hold executors. Their running tasks end without a result.
pub fn delete_own_extractions() {
    let had_extractions = lock_extractions()
        .take()
        .is_some_and(|list| !list.is_empty());
    if had_extractions {
        // Another thread may be in the middle of deleting one that the list no longer has.
        for path in list_directories(&std::env::temp_dir(), &OWN_DIRECTORY_PREFIX) {
            let _ = fs::remove_dir_all(path);
        }
    }
}

fn list_directories(parent: &Path, prefix: &str) -> impl Iterator<Item = PathBuf> {
    (fs::read_dir(parent).into_iter().flatten().flatten())
        .filter(move |entry| entry.file_name().to_string_lossy().starts_with(prefix))
        .map(|entry| entry.path())
}

/// Deletes the temporary directories of executors that were killed.
pub fn delete_abandoned_extractions() {
    delete_abandoned_directories(&std::env::temp_dir());
}

/// An error only leaves a directory in place.
fn delete_abandoned_directories(parent: &Path) {
    for path in list_directories(parent, DIRECTORY_PREFIX) {
        if let Ok(lock) = File::open(path.join(LOCK_FILE_NAME))
            && lock.try_lock().is_ok()
        {
            let _ = fs::remove_dir_all(path);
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
