//! A private copy of a project's source tree, to which a patch is applied.
//!
//! The copy is in the user's cache directory, at a path that depends only on the project's. Debug information has that
//! path, so equal sources give an equal build digest, and Cargo's artifacts stay valid between commands.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use walkdir::WalkDir;

use super::manifest::MANIFEST_NAME;

const LOCK_FILE_NAME: &str = "lock";
const TREE_DIRECTORY_NAME: &str = "tree";
/// The copy of a project that no command has used for this long is deleted.
const MAX_UNUSED_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);

/// Other commands for the same project wait until it is dropped.
pub struct ProjectCopy {
    /// The copy of the checkout or workspace that contains the project.
    pub root: PathBuf,
    /// The copy of the project directory: `root` or a descendant of it.
    pub project_directory: PathBuf,
    source_root: PathBuf,
    _lock: File,
}

impl ProjectCopy {
    /// Copies the checkout of `project_directory` into a subdirectory of `copies_directory`.
    pub fn create(project_directory: &Path, copies_directory: &Path) -> io::Result<Self> {
        let project_directory = project_directory.canonicalize()?;
        let source_root = find_source_root(&project_directory);
        let hash = blake3::hash(project_directory.as_os_str().as_encoded_bytes());
        let directory = copies_directory.join(&hash.to_hex()[..16]);
        fs::DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&directory)?;
        let directory = directory.canonicalize()?;
        let lock = File::create(directory.join(LOCK_FILE_NAME))?;
        lock.lock()?;
        lock.set_modified(SystemTime::now())?;
        delete_unused_copies(copies_directory);
        let tree = directory.join(TREE_DIRECTORY_NAME);
        let map_path = |path: &Path| tree.join(path.strip_prefix("/").unwrap_or(path));
        delete_sources(&tree)?;
        copy_sources(source_root, &copies_directory.canonicalize()?, &map_path)?;
        Ok(Self {
            root: map_path(source_root),
            project_directory: map_path(&project_directory),
            source_root: source_root.to_owned(),
            _lock: lock,
        })
    }

    /// Returns true if a manifest of the copy, which may be that of a service, mentions `build_command`.
    pub fn has_build_command(&self) -> bool {
        WalkDir::new(&self.root)
            .into_iter()
            .filter_entry(|entry| entry.file_name() != super::command::CHECKOUTS_DIRECTORY_NAME)
            .flatten()
            .filter(|entry| entry.file_name() == MANIFEST_NAME)
            .filter_map(|entry| fs::read_to_string(entry.path()).ok())
            .any(|text| text.contains("build_command"))
    }

    /// Returns the path in the user's checkout for `path` of the copy.
    pub fn get_source_path(&self, path: &Path) -> io::Result<PathBuf> {
        let path = path.canonicalize().unwrap_or_else(|_| path.to_owned());
        let relative_path = path.strip_prefix(&self.root).map_err(io::Error::other)?;
        Ok(self.source_root.join(relative_path))
    }

    /// Gives each of `paths` the user's content again, and a modification time after that of every artifact.
    pub fn revert_sources(&self, paths: &[PathBuf]) -> io::Result<()> {
        for path in paths {
            let path = path.canonicalize().unwrap_or_else(|_| path.clone());
            let source = self.get_source_path(&path)?;
            if path.exists() {
                fs::remove_file(&path)?;
            }
            if source.is_file() {
                fs::copy(source, &path)?;
                // The file system's own clock is coarse, so it could give the time of the last artifact.
                File::open(&path)?.set_modified(SystemTime::now())?;
            }
        }
        Ok(())
    }
}

/// Returns the git checkout of `directory`, or else its outermost ancestor with a manifest. Cargo and npm write lock
/// files and packages at the root of a workspace, so that root must be part of the copy.
pub fn find_source_root(directory: &Path) -> &Path {
    let has_manifest = |path: &&Path| {
        ["Cargo.toml", "package.json", MANIFEST_NAME]
            .iter()
            .any(|name| path.join(name).is_file())
    };
    directory
        .ancestors()
        .find(|path| path.join(".git").exists())
        .or_else(|| directory.ancestors().filter(has_manifest).last())
        .unwrap_or(directory)
}

fn is_cargo_target_directory(path: &Path) -> bool {
    path.join(super::command::CHECKOUTS_DIRECTORY_NAME).is_dir()
        || path.join(".rustc_info.json").is_file()
}

/// Deletes everything below `directory` except Cargo's artifacts, whose validity `source_record` checks.
fn delete_sources(directory: &Path) -> io::Result<()> {
    let Ok(entries) = fs::read_dir(directory) else {
        return Ok(());
    };
    for entry in entries {
        let entry = entry?;
        let path = entry.path();
        if !entry.file_type()?.is_dir() {
            fs::remove_file(&path)?;
        } else if !is_cargo_target_directory(&path) {
            delete_sources(&path)?;
            // This fails for an ancestor of a target directory.
            _ = fs::remove_dir(&path);
        }
    }
    Ok(())
}

fn copy_sources(
    root: &Path,
    copies_directory: &Path,
    map_path: &impl Fn(&Path) -> PathBuf,
) -> io::Result<()> {
    let is_output_directory =
        |path: &Path| path.join("campaign.json").is_file() && path.join("builds").is_dir();
    let mut entries = WalkDir::new(root).into_iter();
    while let Some(entry) = entries.next() {
        let entry = entry?;
        let source = entry.path();
        let destination = map_path(source);
        if entry.file_name() == ".git" {
            // The empty directory still marks the checkout's root, and no tool can reach the user's repository.
            fs::create_dir(&destination)?;
            if entry.file_type().is_dir() {
                entries.skip_current_dir();
            }
        } else if entry.file_type().is_dir() {
            let is_generated = source == copies_directory
                || is_cargo_target_directory(source)
                || is_output_directory(source);
            if is_generated && entry.depth() > 0 {
                entries.skip_current_dir();
            } else {
                fs::create_dir_all(&destination)?;
            }
        } else if entry.file_type().is_symlink() {
            // A build could write through a link that leaves the copy, and so put the fix into the user's artifacts.
            match source.canonicalize() {
                Ok(target) if target.starts_with(root) => symlink(map_path(&target), &destination)?,
                Ok(target) if target.is_file() => _ = fs::copy(target, &destination)?,
                _ => {}
            }
        } else if entry.file_type().is_file() {
            fs::copy(source, &destination)?;
            // With the original time, Cargo compiles only what has changed.
            File::open(&destination)?.set_modified(entry.metadata()?.modified()?)?;
        }
    }
    Ok(())
}

/// An error only leaves a copy in place.
fn delete_unused_copies(copies_directory: &Path) {
    for entry in fs::read_dir(copies_directory)
        .into_iter()
        .flatten()
        .flatten()
    {
        if let Ok(lock) = File::open(entry.path().join(LOCK_FILE_NAME))
            && let Ok(time) = lock.metadata().and_then(|metadata| metadata.modified())
            && time.elapsed().is_ok_and(|age| age > MAX_UNUSED_DURATION)
            && lock.try_lock().is_ok()
        {
            _ = fs::remove_dir_all(entry.path());
        }
    }
}
