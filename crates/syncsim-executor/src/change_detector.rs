//! Detects that a file which executions read was deleted, replaced, changed or added.
//!
//! The files' metadata decides. Reading it for thousands of files would cost more than a short
//! execution, so inotify, where it is available, says when that is necessary. It reports no write
//! through another hard link, so the few files of a build that have one are always compared, and
//! those of a runtime are watched themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use syncsim_blob::{BlobId, map_in_parallel};

use self::notification::DirectoryWatch;

/// A smaller tree is cheap to compare, and a user has only 128 inotify instances.
const MIN_WATCHED_ENTRY_COUNT: usize = 16;
/// The unit in which common file systems allocate.
const BLOCK_BYTES: usize = 4096;

/// The metadata that every change of a file or directory alters. No program can set `ctime`.
#[derive(Clone, Copy, PartialEq, Eq)]
struct FileVersion {
    inode: u64,
    mode: u32,
    length: u64,
    modified_at: (i64, i64),
    changed_at: (i64, i64),
    link_count: u64,
}

impl From<Metadata> for FileVersion {
    fn from(metadata: Metadata) -> Self {
        Self {
            inode: metadata.ino(),
            mode: metadata.mode(),
            length: metadata.len(),
            modified_at: (metadata.mtime(), metadata.mtime_nsec()),
            changed_at: (metadata.ctime(), metadata.ctime_nsec()),
            link_count: metadata.nlink(),
        }
    }
}

impl FileVersion {
    /// Ignores what a new hard link or mode changes.
    fn has_same_data(&self, other: &Self) -> bool {
        (self.inode, self.length, self.modified_at)
            == (other.inode, other.length, other.modified_at)
    }
}

/// A read of any other kind of file might block.
fn read_regular_file(path: &Path) -> Option<Vec<u8>> {
    path.is_file().then(|| std::fs::read(path).ok())?
}

/// The digests of a runtime's file, and of each of its complete blocks.
struct RecordedContent {
    id: BlobId,
    block_ids: Vec<BlobId>,
}

impl RecordedContent {
    fn new(bytes: &[u8]) -> Self {
        Self {
            id: BlobId::from_content(bytes),
            block_ids: bytes
                .chunks_exact(BLOCK_BYTES)
                .map(BlobId::from_content)
                .collect(),
        }
    }

    /// Returns true if `bytes` has only the first blocks of the content, and then nothing or zeros.
    /// A copy to a full disk leaves such a file.
    fn is_incomplete_copy(&self, bytes: &[u8]) -> bool {
        let blocks = bytes.chunks(BLOCK_BYTES).zip(&self.block_ids);
        let equal_blocks = blocks.take_while(|(block, id)| BlobId::from_content(block) == **id);
        bytes[equal_blocks.count() * BLOCK_BYTES..]
            .iter()
            .all(|&byte| byte == 0)
    }
}

type Entry = (PathBuf, FileVersion);

fn read_entry(path: PathBuf) -> io::Result<Entry> {
    let version = path.metadata()?.into();
    Ok((path, version))
}

fn find_changed_entry(entries: &[Entry]) -> Option<PathBuf> {
    let is_changed = |(path, version): &&Entry| {
        !(path.metadata()).is_ok_and(|metadata| FileVersion::from(metadata) == *version)
    };
    entries.iter().find(is_changed).map(|entry| entry.0.clone())
}

/// Like [`find_changed_entry`], but accepts a new or removed hard link, as conda makes for each environment.
fn find_changed_runtime_entry(
    entries: &mut [Entry],
    contents: &BTreeMap<PathBuf, RecordedContent>,
) -> Option<PathBuf> {
    entries.iter_mut().find_map(|(path, recorded)| {
        let Ok(current) = path.metadata().map(FileVersion::from) else {
            return Some(path.clone());
        };
        if current.link_count != recorded.link_count
            && current.mode == recorded.mode
            && current.has_same_data(recorded)
            && (contents.get(path)).is_none_or(|content| content.id.matches_file(path))
        {
            *recorded = current;
        }
        (current != *recorded).then(|| path.clone())
    })
}

/// A file whose `ctime` also changes when another build links to it, or no longer does.
struct LinkedFile {
    entry: Entry,
    content: BlobId,
}

impl LinkedFile {
    fn has_recorded_version(&self) -> bool {
        find_changed_entry(std::slice::from_ref(&self.entry)).is_none()
    }

    /// Records the current version if only `ctime` is new. Returns false if more has changed.
    fn update_version(&mut self) -> bool {
        let (path, recorded) = &mut self.entry;
        let Ok(current) = path.metadata().map(FileVersion::from) else {
            return false;
        };
        recorded.changed_at = current.changed_at;
        recorded.link_count = current.link_count;
        current == *recorded && self.content.matches_file(path)
    }
}

fn find_changed_link(files: &mut [LinkedFile]) -> Option<PathBuf> {
    let updated_files = files.iter_mut().filter(|file| !file.has_recorded_version());
    let check = |file: &mut LinkedFile| (!file.update_version()).then(|| file.entry.0.clone());
    map_in_parallel(updated_files, check)
        .into_iter()
        .flatten()
        .next()
}

pub struct ChangeDetector {
    linked_files: Vec<LinkedFile>,
    /// The runtime's files, and the root, which may move with a directory that is not watched.
    unwatched_entries: Vec<Entry>,
    /// Each directory follows its content, so that the first changed entry is the most specific.
    entries: Vec<Entry>,
    /// Only a runtime has these.
    contents: BTreeMap<PathBuf, RecordedContent>,
    watch: Option<DirectoryWatch>,
    changed_path: Option<PathBuf>,
}

impl ChangeDetector {
    /// Records the current state of the tree at `root` and of `runtime_files`.
    ///
    /// `linked_files` are the files of the tree that may have further hard links, with their content.
    pub fn new(
        root: &Path,
        runtime_files: Vec<PathBuf>,
        linked_files: BTreeMap<PathBuf, BlobId>,
    ) -> io::Result<Self> {
        let walk = walkdir::WalkDir::new(root)
            .min_depth(1)
            .contents_first(true);
        let tree: Vec<_> = walk.into_iter().collect::<Result<_, _>>()?;
        let directories = (tree.iter().filter(|entry| entry.file_type().is_dir()))
            .map(walkdir::DirEntry::path)
            .chain([root]);
        let watch = (tree.len() >= MIN_WATCHED_ENTRY_COUNT)
            .then(|| DirectoryWatch::start(directories))
            .flatten();
        let unwatched_paths = runtime_files.into_iter().chain([root.to_owned()]);
        let paths = tree.into_iter().map(walkdir::DirEntry::into_path);
        let paths = paths.filter(|path| !linked_files.contains_key(path));
        let read_link = |(path, &content): (&PathBuf, _)| {
            read_entry(path.clone()).map(|entry| LinkedFile { entry, content })
        };
        Ok(Self {
            linked_files: linked_files
                .iter()
                .map(read_link)
                .collect::<Result<_, _>>()?,
            unwatched_entries: unwatched_paths.map(read_entry).collect::<Result<_, _>>()?,
            entries: paths.map(read_entry).collect::<Result<_, _>>()?,
            contents: BTreeMap::new(),
            watch,
            changed_path: None,
        })
    }

    /// Records the current state of those files that exist. It ignores files that are added later.
    pub fn from_files(
        files: impl IntoIterator<Item = PathBuf>,
        unwatched_files: impl IntoIterator<Item = PathBuf>,
    ) -> Self {
        let files = Vec::from_iter(files);
        let directories = BTreeSet::from_iter(files.iter().filter_map(|path| path.parent()));
        // A write through another path of a file causes no event in its directory.
        let has_other_path = |path: &&Path| {
            (path.symlink_metadata())
                .is_ok_and(|metadata| metadata.is_symlink() || metadata.nlink() > 1)
        };
        let links = (files.iter().map(PathBuf::as_path))
            .filter(|path| has_other_path(path) && path.exists());
        let watch = (files.len() >= MIN_WATCHED_ENTRY_COUNT)
            .then(|| DirectoryWatch::start(directories.into_iter().chain(links)))
            .flatten();
        Self {
            linked_files: Vec::new(),
            unwatched_entries: unwatched_files.into_iter().flat_map(read_entry).collect(),
            entries: files.into_iter().flat_map(read_entry).collect(),
            contents: BTreeMap::new(),
            watch,
            changed_path: None,
        }
    }

    /// Records the content of the first files, up to `max_bytes` in all, for [`Self::find_damaged_path`].
    pub fn record_contents(&mut self, owner: &Path, mut max_bytes: u64) {
        let entries = self.unwatched_entries.iter().chain(&self.entries);
        let selected = entries.filter(|(path, version)| {
            let remaining_bytes = max_bytes
                .checked_sub(version.length)
                .filter(|_| path != owner);
            remaining_bytes.map(|bytes| max_bytes = bytes).is_some()
        });
        let hash_file = |(path, _): &Entry| {
            Some((
                path.clone(),
                RecordedContent::new(&read_regular_file(path)?),
            ))
        };
        let contents = map_in_parallel(Vec::from_iter(selected), hash_file);
        self.contents = contents.into_iter().flatten().collect();
    }

    /// Returns a file that is missing, unreadable, overwritten, or replaced by an incomplete copy.
    /// Returns `None` if `owner`, one of the recorded files, has changed too.
    pub fn find_damaged_path(&self, owner: &Path) -> Option<&Path> {
        let mut entries = self.unwatched_entries.iter().chain(&self.entries);
        let (_, owner_version) = entries.clone().find(|(path, _)| path == owner)?;
        if !FileVersion::from(owner.metadata().ok()?).has_same_data(owner_version) {
            return None;
        }
        let is_damaged = |(path, recorded): &&Entry| {
            let Ok(current) = path.metadata().map(FileVersion::from) else {
                return true;
            };
            if current == *recorded || path == owner {
                return false;
            }
            let Some(expected) = self.contents.get(path) else {
                return current.inode == recorded.inode && !current.has_same_data(recorded);
            };
            read_regular_file(path).is_none_or(|bytes| {
                BlobId::from_content(&bytes) != expected.id
                    && (current.inode == recorded.inode || expected.is_incomplete_copy(&bytes))
            })
        };
        entries.find(is_damaged).map(|(path, _)| path.as_path())
    }

    /// Records a change that the metadata does not show.
    pub fn record_change(&mut self, path: &Path) {
        self.changed_path.get_or_insert_with(|| path.to_owned());
    }

    /// Returns the number of files and directories that the tree had.
    pub fn count_entries(&self) -> usize {
        self.entries.len() + self.linked_files.len()
    }

    /// Returns a path that has changed at any time since the detector was created.
    pub fn find_changed_path(&mut self) -> Option<&Path> {
        if self.changed_path.is_none() {
            let may_have_changed = self.watch.as_ref().is_none_or(DirectoryWatch::take_events);
            self.changed_path = find_changed_link(&mut self.linked_files)
                .or_else(|| match (may_have_changed, self.contents.is_empty()) {
                    (false, _) => None,
                    (true, true) => find_changed_entry(&self.entries),
                    (true, false) => find_changed_runtime_entry(&mut self.entries, &self.contents),
                })
                .or_else(|| {
                    find_changed_runtime_entry(&mut self.unwatched_entries, &self.contents)
                });
        }
        self.changed_path.as_deref()
    }
}

#[cfg(target_os = "linux")]
mod notification {
    use std::os::fd::OwnedFd;
    use std::path::Path;

    use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

    pub struct DirectoryWatch(OwnedFd);

    impl DirectoryWatch {
        /// Returns `None` if the user's inotify instances or watches are exhausted.
        pub fn start<'a>(paths: impl Iterator<Item = &'a Path>) -> Option<Self> {
            let descriptor = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?;
            let reads = WatchFlags::ACCESS | WatchFlags::OPEN | WatchFlags::CLOSE_NOWRITE;
            for path in paths {
                inotify::add_watch(&descriptor, path, WatchFlags::ALL_EVENTS - reads).ok()?;
            }
            Some(Self(descriptor))
        }

        /// Empties the queue, and returns false only if it is certain that there was no event.
        pub fn take_events(&self) -> bool {
            let mut has_events = false;
            loop {
                match rustix::io::read(&self.0, &mut [0; 1024]) {
                    Ok(_) => has_events = true,
                    Err(error) => return has_events || error != rustix::io::Errno::AGAIN,
                }
            }
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod notification {
    pub enum DirectoryWatch {}

    impl DirectoryWatch {
        pub fn start<'a>(_: impl Iterator<Item = &'a std::path::Path>) -> Option<Self> {
            None
        }

        pub fn take_events(&self) -> bool {
            match *self {}
        }
    }
}
