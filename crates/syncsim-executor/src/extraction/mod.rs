//! Puts a native build's runner and files on the disk, once for all executors of a process. A cached
//! build is extracted in its cache, once for all processes.
//!
//! Nothing keeps a privileged cleaner from a directory, so each use of the files ends with a check
//! that they are intact.

mod content_check;
mod directory;
mod tree;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use syncsim_blob::{BlobCache, BlobId};
use syncsim_runner::{Attempt, BuildDigest};

use self::content_check::ContentCheck;
use self::directory::list_directories;
pub use self::directory::{
    TemporaryDirectory, delete_abandoned_extractions, delete_own_extractions,
};
use self::tree::describe_change;
pub use self::tree::{FILES_DIRECTORY_NAME, FileTree, RUNNER_FILE_NAME};
use crate::build::{FileContent, find_local_cache};
use crate::change_detector::ChangeDetector;
use crate::fixed_address::fix_load_address;
use crate::programs::list_runtime_files;
use crate::{Build, ExecutorError};

/// The subdirectory of a cache that has its extractions.
const CACHE_SUBDIRECTORY_NAME: &str = "extracted";
/// If another process extracts a build for longer, as when it is paused, this one does so too.
const EXTRACTION_LOCK_TIMEOUT: Duration = Duration::from_secs(60);

/// A directory that only this user can enter, and that is deleted when no process uses it.
pub struct Extraction {
    directory: TemporaryDirectory,
    change_detector: Mutex<ChangeDetector>,
    content_check: Mutex<ContentCheck>,
    /// The source of a build may be gone by the time of a check.
    file_digests: Vec<(PathBuf, BlobId)>,
    /// The difference between the addresses of the extracted runner and those of the build's.
    pub base_address: u64,
}

/// Its lock is held while the build is extracted, which delays no other build.
type LatestExtraction = Arc<Mutex<Weak<Extraction>>>;

fn get_latest_extraction(build: BuildDigest) -> LatestExtraction {
    static EXTRACTIONS: Mutex<BTreeMap<BuildDigest, LatestExtraction>> =
        Mutex::new(BTreeMap::new());
    let mut extractions = EXTRACTIONS.lock().expect("no holder panicked");
    extractions.retain(|_, latest| {
        Arc::strong_count(latest) > 1 || latest.lock().is_ok_and(|weak| weak.strong_count() > 0)
    });
    extractions.entry(build).or_default().clone()
}

/// A build with the runner that is extracted for it.
struct Source<'a> {
    build: &'a Build,
    runner: FileContent,
    base_address: u64,
}

impl Extraction {
    /// Returns the extraction of `build`, and creates it unless an intact one is in use.
    pub fn get_or_create(build: &Build) -> Result<Arc<Self>, ExecutorError> {
        let latest = get_latest_extraction(build.get_digest());
        let mut latest = latest.lock().expect("no holder panicked");
        if let Some(extraction) = latest
            .upgrade()
            .filter(|extraction| extraction.check_intact().is_ok())
        {
            return Ok(extraction);
        }
        let local_cache =
            find_local_cache(build.count_bytes()).filter(|_| build.get_cache().is_none());
        // After damage to the cache, the second attempt replaces the deleted blobs.
        let mut cached_attempts = local_cache.into_iter().cycle().take(2);
        let extraction =
            cached_attempts.find_map(|cache| Self::create(&build.copy_to_cache(cache).ok()?).ok());
        let extraction = Arc::new(extraction.map_or_else(|| Self::create(build), Ok)?);
        *latest = Arc::downgrade(&extraction);
        Ok(extraction)
    }

    fn create(build: &Build) -> Result<Self, ExecutorError> {
        let source = Source::new(build)?;
        let result = match build.get_cache() {
            Some(cache) => source.extract_in_cache(cache).map_err(|error| {
                format!("cannot extract the build in the worker's cache_directory: {error}")
            }),
            None => source.extract_privately().map_err(|error| {
                format!(
                    "cannot extract the build into {} (set TMPDIR to change it): {error}",
                    std::env::temp_dir().display()
                )
            }),
        };
        result.map_err(ExecutorError::Host)
    }

    /// Fails if a file of the build or its runtime's program has changed since the extraction.
    pub fn check_intact(&self) -> Result<(), ExecutorError> {
        let mut change_detector = self.change_detector.lock().expect("no holder panicked");
        match change_detector.find_changed_path() {
            Some(path) => Err(ExecutorError::Host(describe_change(path))),
            None => Ok(()),
        }
    }

    /// Fails if the files that gave `attempt` have lost their content, although their metadata is intact.
    /// [`ContentCheck`] decides whether they are read.
    pub fn check_content(build: &Build, attempt: &Attempt) -> Result<(), ExecutorError> {
        let latest = get_latest_extraction(build.get_digest());
        let Some(extraction) = latest.lock().expect("no holder panicked").upgrade() else {
            return Ok(());
        };
        let mut check = extraction.content_check.lock().expect("no holder panicked");
        check
            .verify_if_due(attempt, || {
                let root = extraction.get_directory();
                let is_intact = (extraction.file_digests.iter())
                    .all(|(path, digest)| digest.matches_file(path));
                if !is_intact {
                    let mut detector = extraction
                        .change_detector
                        .lock()
                        .expect("no holder panicked");
                    detector.record_change(root);
                }
                is_intact
            })
            .then_some(())
            .ok_or_else(|| ExecutorError::Host(describe_change(extraction.get_directory())))
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory.path
    }

    pub fn get_runner_path(&self) -> PathBuf {
        self.get_directory().join(RUNNER_FILE_NAME)
    }

    pub fn get_files_directory(&self) -> PathBuf {
        self.get_directory().join(FILES_DIRECTORY_NAME)
    }
}

impl<'a> Source<'a> {
    fn new(build: &'a Build) -> Result<Self, ExecutorError> {
        let fixed_runner = fix_load_address(&build.get_runner().read_bytes()?);
        Ok(Self {
            build,
            base_address: fixed_runner.as_ref().map_or(0, |fixed| fixed.base_address),
            runner: fixed_runner
                .map_or_else(|| build.get_runner().clone(), |fixed| fixed.bytes.into()),
        })
    }

    fn extract_privately(&self) -> io::Result<Extraction> {
        let parent = std::env::temp_dir();
        // A cleaner may have removed it. If it cannot be created, the next call reports that.
        _ = std::fs::create_dir(&parent);
        self.verify_directory(self.write_directory(&parent, "")?)
    }

    /// Uses the directory of another process if that is intact.
    fn extract_in_cache(&self, cache: &BlobCache) -> io::Result<Extraction> {
        let digest = self.build.get_digest();
        let label = format!("{:.16}-", digest.to_string());
        let mut tried_paths = Vec::new();
        loop {
            let parent = cache.create_subdirectory(CACHE_SUBDIRECTORY_NAME)?;
            let lock = cache.lock_build(digest, EXTRACTION_LOCK_TIMEOUT)?;
            let Some(path) = list_directories(&parent, &label)
                .find(|candidate| !tried_paths.contains(candidate))
            else {
                let result = self.write_directory(&parent, &label);
                drop(lock);
                return self.verify_directory(result?);
            };
            let directory = TemporaryDirectory::open(&path);
            drop(lock);
            match directory.and_then(|directory| self.verify_directory(directory)) {
                Ok(extraction) => return Ok(extraction),
                Err(_) => tried_paths.push(path),
            }
        }
    }

    fn write_directory(&self, parent: &Path, label: &str) -> io::Result<TemporaryDirectory> {
        let directory = TemporaryDirectory::create(parent, label)?;
        FileTree::new(self.build, &self.runner, &directory.path).write_files()?;
        Ok(directory)
    }

    /// The detector starts before the content is read, so no change escapes both.
    fn verify_directory(&self, directory: TemporaryDirectory) -> io::Result<Extraction> {
        let root = &directory.path;
        let tree = FileTree::new(self.build, &self.runner, root);
        let runtime_files = list_runtime_files(self.build);
        let change_detector = ChangeDetector::new(root, runtime_files, tree.list_linked_files())?;
        let file_digests = tree.verify_files()?;
        // The directory also has its lock file.
        if change_detector.count_entries() != tree.count_entries() + 1 {
            return Err(io::Error::other(describe_change(root)));
        }
        Ok(Extraction {
            directory,
            change_detector: Mutex::new(change_detector),
            content_check: Mutex::default(),
            file_digests,
            base_address: self.base_address,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::PermissionsExt;

    use syncsim_runner::{AttemptFailureCause, FailedAttempt};

    use super::*;
    use crate::BuildContent;

    #[test]
    fn damage_that_the_metadata_hides_voids_a_new_kind_of_failure() {
        let content = BuildContent {
            runner: crate::read_bundled_runner("syncsim-reference-runner").unwrap(),
            files: BTreeMap::from([("table".into(), b"a".to_vec())]),
            ..BuildContent::default()
        };
        let build = Build::new(content).unwrap();
        let check_failure = |cause| {
            let attempt = FailedAttempt {
                cause,
                message: String::new(),
                cpu_micros: 0,
                hang: None,
            };
            Extraction::check_content(&build, &Attempt::Failed(attempt))
        };
        let extraction = Extraction::get_or_create(&build).unwrap();
        check_failure(AttemptFailureCause::Killed).unwrap();

        let path = extraction.get_files_directory().join("table");
        fs::set_permissions(&path, Permissions::from_mode(0o700)).unwrap();
        fs::write(&path, "b").unwrap();
        let detector = ChangeDetector::new(extraction.get_directory(), Vec::new(), BTreeMap::new());
        *extraction.change_detector.lock().unwrap() = detector.unwrap();
        extraction.check_intact().unwrap();

        assert!(check_failure(AttemptFailureCause::MemoryLimit).is_err());
        let replacement = Extraction::get_or_create(&build).unwrap();
        assert_eq!(
            fs::read(replacement.get_files_directory().join("table")).unwrap(),
            b"a"
        );
    }
}
