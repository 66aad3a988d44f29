//! Keeps a fix out of the builds without `--fix-patch`.
//!
//! A `build_command` may write its artifacts to an absolute path, which the patched copy and the user's checkout
//! then share. Each checkout has one record in the user's cache directory. A patched build locks it, and lists the
//! patched files in it until it has overwritten those artifacts. If it does not get that far, the next build gives the
//! user's files a later modification time than every artifact.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use super::project_copy::find_source_root;

const RECORDS_DIRECTORY_NAME: &str = "patch-records";
/// The build tools of a killed command may take this long to exit.
const ORPHAN_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The file is empty, or has the root of the copy and then the user's paths, each followed by a zero byte.
/// Its lock lasts until it is dropped.
pub struct PatchRecord {
    file: File,
}

impl PatchRecord {
    /// Opens the record of the checkout of `project_directory`, without a lock.
    pub fn open(project_directory: &Path, cache_directory: &Path) -> io::Result<Self> {
        let project_directory = project_directory.canonicalize()?;
        let hash = blake3::hash(find_source_root(&project_directory).as_os_str().as_bytes());
        let directory = cache_directory.join(RECORDS_DIRECTORY_NAME);
        fs::DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&directory)?;
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(directory.join(&hash.to_hex()[..16]))?;
        Ok(Self { file })
    }

    /// Waits for the checkout's patched builds, and blocks later ones.
    pub fn lock_for_plain_build(&self) -> io::Result<()> {
        // Like Cargo, this continues on a file system without locks. No patched build can start there.
        _ = self.file.lock_shared();
        self.invalidate_artifacts()
    }

    /// Waits for all builds of the checkout that use the record, and blocks later ones.
    pub fn lock_for_patched_build(&self) -> io::Result<()> {
        self.file.lock()?;
        self.invalidate_artifacts()
    }

    /// Records that artifacts of the copy at `copy_root` may differ from those of the user's `source_paths`.
    pub fn save_paths(&self, copy_root: &Path, source_paths: &[PathBuf]) -> io::Result<()> {
        let mut bytes = Vec::new();
        for path in std::iter::once(copy_root).chain(source_paths.iter().map(PathBuf::as_path)) {
            bytes.extend(path.as_os_str().as_bytes());
            bytes.push(0);
        }
        self.file.write_all_at(&bytes, 0)?;
        self.file.sync_all()
    }

    pub fn clear_paths(&self) -> io::Result<()> {
        self.file.set_len(0)
    }

    fn invalidate_artifacts(&self) -> io::Result<()> {
        let mut bytes = Vec::new();
        (&self.file).read_to_end(&mut bytes)?;
        let mut paths = bytes
            .split(|&byte| byte == 0)
            .filter(|path| !path.is_empty())
            .map(|path| Path::new(OsStr::from_bytes(path)));
        let Some(copy_root) = paths.next() else {
            return Ok(());
        };
        wait_for_orphans(copy_root)?;
        for path in paths {
            // A file that the patch has created is missing. Its directory then stands for it.
            let path = path.ancestors().find(|it| it.exists()).unwrap_or(path);
            update_modification_time(path).map_err(|error| {
                io::Error::other(format!(
                    "cannot set the modification time of {}: {error}; make it a file of this user",
                    path.display()
                ))
            })?;
        }
        self.clear_paths()
    }
}

fn update_modification_time(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    file.set_modified(SystemTime::now())?;
    file.sync_all()
}

/// A build tool outlives a killed command, and could write the fix after the sources have got their new time.
fn wait_for_orphans(copy_root: &Path) -> io::Result<()> {
    let deadline = Instant::now() + ORPHAN_TIMEOUT;
    while let Some(process_id) = find_process_in_directory(copy_root) {
        if Instant::now() >= deadline {
            return Err(io::Error::other(format!(
                "process {process_id} still runs in {}; wait for it or end it, and run the command again",
                copy_root.display()
            )));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

fn find_process_in_directory(directory: &Path) -> Option<u32> {
    fs::read_dir("/proc").ok()?.flatten().find_map(|entry| {
        let process_id = entry.file_name().to_str()?.parse().ok()?;
        let working_directory = fs::read_link(entry.path().join("cwd")).ok()?;
        working_directory
            .starts_with(directory)
            .then_some(process_id)
    })
}
