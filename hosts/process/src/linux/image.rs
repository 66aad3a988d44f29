//! The read-only files of a build, as a guest sees them. Nothing else of the machine is visible.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::rc::Rc;

use rustc_hash::FxHashMap;

use crate::linux::machine::platform::require_success;
use crate::manifest::{DIRECTORY_MARKER, LINK_SUFFIX};

pub struct Image {
    root: PathBuf,
    /// The paths that were looked up, also those that are absent.
    entries: RefCell<FxHashMap<String, Option<ImageEntry>>>,
}

#[derive(Clone)]
pub enum ImageEntry {
    Directory,
    File(Rc<ImageFile>),
    /// A symbolic link, with the absolute path of a file.
    Link(String),
}

pub struct ImageFile {
    /// The path that a guest sees.
    pub path: String,
    pub real_path: PathBuf,
    pub length: u64,
    /// By the offset after a `syscall` instruction, its traps in all processes of the execution.
    pub call_sites: RefCell<BTreeMap<u64, CallSite>>,
    file: OnceCell<File>,
}

/// The traps of one `syscall` instruction of a file.
#[derive(Clone, Copy, Default)]
pub struct CallSite {
    pub trap_count: u32,
    /// The number of the latest call.
    pub number: u32,
}

impl Image {
    pub fn new(root: PathBuf) -> Self {
        Self {
            root,
            entries: RefCell::default(),
        }
    }

    /// `path` must be absolute, and without `.` and `..`.
    pub fn find_entry(&self, path: &str) -> Option<ImageEntry> {
        if let Some(entry) = self.entries.borrow().get(path) {
            return entry.clone();
        }
        // Most paths are on the disk, beneath a directory that the build lacks.
        if let Some((parent, _)) = path.rsplit_once('/')
            && !parent.is_empty()
        {
            self.find_entry(parent)?;
        }
        let real_path = self.root.join(&path[1..]);
        let is_absent = |kind| {
            use ErrorKind::{InvalidFilename, NotADirectory, NotFound};
            matches!(kind, NotFound | NotADirectory | InvalidFilename)
        };
        let entry = match real_path.metadata() {
            Err(error) if is_absent(error.kind()) => self.find_link(path),
            result => Some(match require_success("read the build", result) {
                metadata if metadata.is_dir() => ImageEntry::Directory,
                metadata => ImageEntry::File(Rc::new(ImageFile {
                    path: path.to_owned(),
                    real_path,
                    length: metadata.len(),
                    call_sites: RefCell::default(),
                    file: OnceCell::new(),
                })),
            }),
        };
        (self.entries.borrow_mut()).insert(path.to_owned(), entry.clone());
        entry
    }

    fn find_link(&self, path: &str) -> Option<ImageEntry> {
        let marker_path = (!path.ends_with(LINK_SUFFIX)).then(|| format!("{path}{LINK_SUFFIX}"))?;
        let ImageEntry::File(marker) = self.find_entry(&marker_path)? else {
            return None;
        };
        let target = marker.read_bytes(0, marker.length);
        Some(ImageEntry::Link(String::from_utf8_lossy(&target).into()))
    }

    /// Returns the names in the directory `path` in ascending order, or none if there is no such one.
    pub fn list_names(&self, path: &str) -> Vec<String> {
        if !matches!(self.find_entry(path), Some(ImageEntry::Directory)) {
            return Vec::new();
        }
        let entries = require_success("list the build", self.root.join(&path[1..]).read_dir());
        let entries = entries.map(|entry| require_success("list the build", entry));
        let mut names = Vec::from_iter(entries.map(|entry| {
            entry
                .file_name()
                .to_string_lossy()
                .trim_end_matches(LINK_SUFFIX)
                .to_owned()
        }));
        names.retain(|name| name != DIRECTORY_MARKER);
        names.sort();
        names
    }
}

impl ImageFile {
    /// Returns a number that is unique within the execution, because its `Image` keeps every file.
    pub fn get_id(&self) -> u64 {
        std::ptr::from_ref(self).addr() as u64
    }

    pub fn get_file(&self) -> &File {
        (self.file).get_or_init(|| require_success("open the build", File::open(&self.real_path)))
    }

    /// Returns fewer than `max_length` bytes only at the end of the file.
    pub fn read_bytes(&self, offset: u64, max_length: u64) -> Vec<u8> {
        let mut bytes = vec![0; self.length.saturating_sub(offset).min(max_length) as usize];
        let result = self.get_file().read_exact_at(&mut bytes, offset);
        require_success("read the build", result);
        bytes
    }
}
