//! Writes and verifies the files of a build.
//!
//! A large file of a cached build is a hard link to its blob, so that builds share its disk space
//! and its page cache. Any other file is a copy. Equal large files of one build are links to each
//! other in either case, because a dynamic loader would notice the difference.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::SystemTime;

use syncsim_blob::{Blob, BlobCache, BlobId, map_in_parallel};

use crate::Build;
use crate::build::{EMPTY_DIRECTORY_MARKER, FileContent, MIN_LARGE_FILE_BYTES};

pub const RUNNER_FILE_NAME: &str = "runner";
pub const FILES_DIRECTORY_NAME: &str = "files";

/// The paths that a build has below a root.
pub struct FileTree<'a> {
    /// Each precedes those below it.
    directories: BTreeSet<PathBuf>,
    files: Vec<(PathBuf, &'a FileContent)>,
}

impl<'a> FileTree<'a> {
    /// `runner` takes the place of the build's.
    pub fn new(build: &'a Build, runner: &'a FileContent, root: &Path) -> Self {
        let files_directory = root.join(FILES_DIRECTORY_NAME);
        let files = build.list_files();
        let mut files =
            Vec::from_iter(files.map(|(path, file)| (files_directory.join(path), file)));
        let mut directories = BTreeSet::from([files_directory]);
        for (path, _) in &files {
            for directory in path.ancestors().skip(1) {
                if !directories.insert(directory.to_owned()) {
                    break;
                }
            }
        }
        files.retain(|(path, _)| !path.ends_with(EMPTY_DIRECTORY_MARKER));
        files.push((root.join(RUNNER_FILE_NAME), runner));
        Self { directories, files }
    }

    pub fn count_entries(&self) -> usize {
        self.directories.len() + self.files.len()
    }

    /// Returns the files that may share an inode with a file outside of the tree.
    pub fn list_linked_files(&self) -> BTreeMap<PathBuf, BlobId> {
        (self.files.iter().filter(|(_, file)| is_linked(file)))
            .map(|(path, file)| (path.clone(), file.get_blob().get_id()))
            .collect()
    }

    /// Writes the files, all read-only and executable. None may exist.
    pub fn write_files(&self) -> io::Result<()> {
        self.directories.iter().try_for_each(fs::create_dir_all)?;
        let modified_at = SystemTime::now() - BlobCache::INITIAL_FILE_AGE;
        self.visit_files(|path, content| {
            if let Content::Whole(file, first_path) = content
                && file.get_size() >= MIN_LARGE_FILE_BYTES
                && let Some(source) = first_path.or(file.get_blob().get_cache_path())
                && fs::hard_link(source, path).is_ok()
            {
                return Ok(());
            }
            let mut options = File::options();
            options.write(true).create_new(true);
            let mut output = options.mode(BlobCache::FILE_MODE).open(path)?;
            match content {
                Content::Whole(file, _) => file.get_blob().copy_to(&mut output)?,
                Content::Part(bytes) => output.write_all(bytes)?,
            }
            output.set_modified(modified_at)
        })
    }

    /// Fails unless each file is executable and has its content. Returns the digest of each.
    pub fn verify_files(&self) -> io::Result<Vec<(PathBuf, BlobId)>> {
        let digests = Mutex::new(Vec::new());
        self.visit_files(|path, content| {
            let is_executable = (path.symlink_metadata()).is_ok_and(|metadata| {
                metadata.is_file() && metadata.permissions().mode() & 0o500 == 0o500
            });
            let digest = match content {
                Content::Whole(file, _) => file.get_blob().get_id(),
                Content::Part(bytes) => BlobId::from_content(bytes),
            };
            let has_content = digest.matches_file(path);
            (digests.lock().expect("no holder panicked")).push((path.to_owned(), digest));
            if let (Content::Whole(file, _), false) = (content, has_content) {
                // This deletes the blob if the damage is in the cache.
                file.get_blob().verify_content()?;
            }
            match is_executable && has_content {
                true => Ok(()),
                false => Err(io::Error::other(describe_change(path))),
            }
        })?;
        Ok(digests.into_inner().expect("no holder panicked"))
    }

    /// An error does not keep the other blobs from being visited, so one pass finds all damage.
    fn visit_files(
        &self,
        visit: impl Fn(&Path, Content<'_>) -> io::Result<()> + Sync,
    ) -> io::Result<()> {
        let files = self.files.iter().map(|(path, file)| (path, *file));
        let visit_blob = |(blob, files): (&Blob, Vec<(&PathBuf, &FileContent)>)| {
            let is_whole = files.iter().all(|(_, file)| file.is_whole_blob());
            let first_path = files[0].0.as_path();
            let content = (!is_whole).then(|| blob.read_content()).transpose()?;
            files
                .into_iter()
                .try_for_each(|(path, file)| match &content {
                    None => visit(
                        path,
                        Content::Whole(file, Some(first_path).filter(|first| first != path)),
                    ),
                    Some(content) => visit(path, Content::Part(file.select_bytes(content))),
                })
        };
        let results = map_in_parallel(FileContent::group_by_blob(files), visit_blob);
        results.into_iter().collect()
    }
}

#[derive(Clone, Copy)]
enum Content<'a> {
    /// A blob that need not fit into memory, and the path of an earlier file that has it.
    Whole(&'a FileContent, Option<&'a Path>),
    Part(&'a [u8]),
}

fn is_linked(file: &FileContent) -> bool {
    file.is_whole_blob()
        && file.get_size() >= MIN_LARGE_FILE_BYTES
        && file.get_blob().get_cache_path().is_some()
}

pub fn describe_change(path: &Path) -> String {
    format!(
        "another program deleted or changed {} while the build was in use",
        path.display()
    )
}
