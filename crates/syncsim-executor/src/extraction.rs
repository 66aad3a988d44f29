//! Writes a native build's runner and files to disk, once for all executors of a process.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};

use syncsim_runner::BuildDigest;
use tempfile::TempDir;

use crate::fixed_address::fix_load_address;
use crate::{Build, ExecutorError};

const DIRECTORY_PREFIX: &str = "syncsim-extracted-build-";
const LOCK_FILE_NAME: &str = "lock";
pub const RUNNER_FILE_NAME: &str = "runner";

/// A private temporary directory that is deleted with this value.
pub struct Extraction {
    directory: TempDir,
    /// Held as long as this process uses the directory.
    _lock: File,
    /// The difference between the addresses of the extracted runner and those of the build's.
    pub base_address: u64,
}

static EXTRACTIONS: Mutex<Vec<(BuildDigest, Weak<Extraction>)>> = Mutex::new(Vec::new());

impl Extraction {
    /// Returns the extraction of `build`, and creates it unless an intact one is in use.
    pub fn get_or_create(build: &Build) -> Result<Arc<Self>, ExecutorError> {
        let mut extractions = EXTRACTIONS.lock().expect("no holder panicked");
        extractions.retain(|(_, extraction)| extraction.strong_count() > 0);
        let existing = (extractions.iter())
            .filter(|(digest, _)| *digest == build.get_digest())
            .filter_map(|(_, extraction)| extraction.upgrade())
            .find(|extraction| extraction.get_runner_path().exists());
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
        let directory = tempfile::Builder::new()
            .prefix(DIRECTORY_PREFIX)
            .permissions(fs::Permissions::from_mode(0o700))
            .tempdir()?;
        // The file gets its name only once it is locked, or it would look abandoned.
        let lock = tempfile::NamedTempFile::new_in(&directory)?;
        lock.as_file().lock()?;
        let lock = lock.persist(directory.path().join(LOCK_FILE_NAME))?;
        let fixed_runner = fix_load_address(build.get_runner());
        let extraction = Self {
            directory,
            _lock: lock,
            base_address: fixed_runner.as_ref().map_or(0, |fixed| fixed.base_address),
        };
        write_build(
            build,
            (fixed_runner.as_ref()).map_or(build.get_runner(), |fixed| &fixed.bytes),
            &extraction.get_runner_path(),
            &extraction.get_files_directory(),
        )?;
        Ok(extraction)
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_runner_path(&self) -> PathBuf {
        self.directory.path().join(RUNNER_FILE_NAME)
    }

    pub fn get_files_directory(&self) -> PathBuf {
        self.directory.path().join("files")
    }
}

/// Writes `runner` and the files of `build`, all executable.
pub fn write_build(
    build: &Build,
    runner: &[u8],
    runner_path: &Path,
    files_directory: &Path,
) -> io::Result<()> {
    fs::create_dir_all(files_directory)?;
    let files = (build.list_files()).map(|(path, bytes)| (files_directory.join(path), bytes));
    for (path, bytes) in files.chain([(runner_path.into(), runner)]) {
        path.parent().map(fs::create_dir_all).transpose()?;
        let mut options = OpenOptions::new();
        options.write(true).create(true).truncate(true).mode(0o755);
        options.open(path)?.write_all(bytes)?;
    }
    Ok(())
}

/// Deletes the temporary directories of executors that were killed.
pub fn delete_abandoned_extractions() {
    delete_abandoned_directories(&std::env::temp_dir());
}

/// An error only leaves a directory in place.
fn delete_abandoned_directories(parent: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        if entry
            .file_name()
            .to_string_lossy()
            .starts_with(DIRECTORY_PREFIX)
            && let Ok(lock) = File::open(entry.path().join(LOCK_FILE_NAME))
            && lock.try_lock().is_ok()
        {
            let _ = fs::remove_dir_all(entry.path());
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
