//! Atomic and durable writing of files, and advisory locks.

use std::fs::{File, Permissions, TryLockError};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use serde::Serialize;
use tempfile::NamedTempFile;
use walkdir::{DirEntry, WalkDir};

pub use syncsim_project::TEMPORARY_FILE_PREFIX;

use crate::error::{CliError, CliResult};

const LOCK_RETRY_COUNT: u32 = 50;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(10);

/// Concurrent syncs share the file system's journal commits, however few cores there are.
const SYNC_THREAD_COUNT: usize = 32;

/// Runs `operation` so that its parallel iterators use threads for waiting on the disk.
fn run_on_sync_threads<T: Send>(operation: impl FnOnce() -> T + Send) -> T {
    static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
        ThreadPoolBuilder::new()
            .num_threads(SYNC_THREAD_COUNT)
            .build()
            .ok()
    });
    match &*POOL {
        Some(pool) => pool.install(operation),
        None => operation(),
    }
}

/// A file that replaces `path` as a whole when it is committed, and vanishes if it is dropped.
pub struct AtomicFile {
    path: PathBuf,
    writer: BufWriter<NamedTempFile>,
}

impl AtomicFile {
    pub fn create(path: &Path) -> CliResult<Self> {
        // Renaming onto a device or directory would replace it or fail late.
        if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
            return Err(CliError::InvalidInput(format!(
                "{} exists and is not a regular file",
                path.display()
            )));
        }
        let file = tempfile::Builder::new()
            .prefix(TEMPORARY_FILE_PREFIX)
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(path.parent().unwrap_or(path))
            .map_err(|error| CliError::from_io("create", path)(error.kind().into()))?;
        Ok(Self {
            path: path.to_owned(),
            writer: BufWriter::with_capacity(64 << 10, file),
        })
    }

    /// Like [`Self::create`], and creates the missing directories of `path`.
    pub fn create_with_parents(path: &Path) -> CliResult<Self> {
        create_directory(get_parent_directory(path))?;
        Self::create(path)
    }

    pub fn write_with(
        &mut self,
        write: impl FnOnce(&mut BufWriter<NamedTempFile>) -> io::Result<()>,
    ) -> CliResult<()> {
        write(&mut self.writer).map_err(CliError::from_io("write", &self.path))
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) -> CliResult<()> {
        self.write_with(|writer| writer.write_all(bytes))
    }

    pub fn write_json_line(&mut self, value: &impl Serialize) -> CliResult<()> {
        self.write_with(|writer| {
            serde_json::to_writer(&mut *writer, value)?;
            writer.write_all(b"\n")
        })
    }

    /// Returns when the content and the name are durable.
    pub fn commit(self) -> CliResult<()> {
        let commit = || {
            let file = self.writer.into_inner()?;
            file.as_file().sync_data()?;
            file.persist(&self.path)?;
            Ok(())
        };
        commit().map_err(CliError::from_io("write", &self.path))?;
        sync_path(get_parent_directory(&self.path))
    }

    /// Starts writing the file to the disk, for [`commit_staged_files`].
    pub fn start_writeback(self) -> CliResult<StagedFile> {
        let file = self.writer.into_inner().map_err(io::Error::from);
        let file = file.map_err(CliError::from_io("write", &self.path))?;
        // This advice starts the writeback without waiting for it. A failure costs only speed.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(file.as_file(), 0, None, rustix::fs::Advice::DontNeed);
        Ok(StagedFile {
            path: self.path,
            file,
        })
    }
}

/// A complete file that still has its temporary name, and vanishes if it is dropped.
pub struct StagedFile {
    path: PathBuf,
    /// It stays open, because the kernel may forget a writeback error of a closed file.
    file: NamedTempFile,
}

/// Syncs all `files`, and then renames them. The names are durable once their directory is synced.
/// A sync between two changes of a directory is several times slower (journal/output-directory.md).
pub fn commit_staged_files(files: Vec<StagedFile>) -> CliResult<()> {
    let sync_file = |staged: &StagedFile| {
        (staged.file.as_file().sync_data()).map_err(CliError::from_io("write", &staged.path))
    };
    run_on_sync_threads(|| files.par_iter().try_for_each(sync_file))?;
    files.into_iter().try_for_each(|staged| {
        (staged.file.persist(&staged.path).map(drop))
            .map_err(|error| CliError::from_io("write", &staged.path)(error.error))
    })
}

/// Returns `.` for a bare file name.
pub fn get_parent_directory(path: &Path) -> &Path {
    (path.parent().filter(|parent| *parent != Path::new(""))).unwrap_or(Path::new("."))
}

/// Durably creates the directory `path` and its missing ancestors.
pub fn create_directory(path: &Path) -> CliResult<()> {
    let is_missing = |ancestor: &&Path| *ancestor != Path::new("") && !ancestor.exists();
    let missing_paths = Vec::from_iter(path.ancestors().take_while(is_missing));
    std::fs::create_dir_all(path).map_err(CliError::from_io("create the directory", path))?;
    (missing_paths.into_iter()).try_for_each(|path| sync_path(get_parent_directory(path)))
}

pub fn write_file_atomically(path: &Path, bytes: &[u8]) -> CliResult<()> {
    let mut file = AtomicFile::create(path)?;
    file.write_bytes(bytes)?;
    file.commit()
}

pub fn write_json_file(path: &Path, value: &impl Serialize) -> CliResult<()> {
    let mut file = AtomicFile::create(path)?;
    file.write_with(|writer| Ok(serde_json::to_writer_pretty(writer, value)?))?;
    file.write_bytes(b"\n")?;
    file.commit()
}

pub fn sync_path(path: &Path) -> CliResult<()> {
    File::open(path)
        .and_then(|file| file.sync_all())
        .map_err(CliError::from_io("sync", path))
}

/// Makes every file and directory below `path` durable.
pub fn sync_tree(path: &Path) -> CliResult<()> {
    let paths: Vec<PathBuf> = WalkDir::new(path)
        .into_iter()
        .flatten()
        .map(DirEntry::into_path)
        .collect();
    run_on_sync_threads(|| paths.par_iter().try_for_each(|path| sync_path(path)))
}

/// Removes a file, a symbolic link or a directory tree, if it exists.
pub fn remove_path(path: &Path) -> CliResult<()> {
    match path.symlink_metadata() {
        Err(_) => Ok(()),
        Ok(metadata) if metadata.is_dir() => std::fs::remove_dir_all(path),
        Ok(_) => std::fs::remove_file(path),
    }
    .map_err(CliError::from_io("delete", path))
}

/// Removes those of `paths` that are not directories. Each waits for the disk, so they run concurrently.
pub fn remove_files(paths: &[PathBuf]) -> CliResult<()> {
    let files = paths.par_iter().filter(|path| !path.is_dir());
    run_on_sync_threads(|| files.try_for_each(|path| remove_path(path)))
}

/// Returns false if another process keeps its lock on `file`. It retries briefly, because the holder
/// may be a process that was just killed.
pub fn try_lock_exclusively(file: &File) -> io::Result<bool> {
    for _ in 0..LOCK_RETRY_COUNT {
        match file.try_lock() {
            Ok(()) => return Ok(true),
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_RETRY_DELAY),
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn staged_files_replace_their_paths_only_when_committed() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("7.json");
        let stage_text = |text: &str| {
            let mut file = AtomicFile::create(&path).unwrap();
            file.write_bytes(text.as_bytes()).unwrap();
            file.start_writeback().unwrap()
        };
        write_file_atomically(&path, b"old").unwrap();
        let committed = stage_text("committed");
        let dropped = stage_text("dropped");
        assert_eq!(std::fs::read(&path).unwrap(), b"old");
        commit_staged_files(vec![committed]).unwrap();
        drop(dropped);
        assert_eq!(std::fs::read(&path).unwrap(), b"committed");
        assert_eq!(directory.path().read_dir().unwrap().count(), 1);
    }
}
