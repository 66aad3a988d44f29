//! Which files a confined process may read.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use crate::runtime_paths::list_runtime_paths;

static PROTECTED_PATHS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
static LISTABLE_PATHS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// Hides the file or directory `path` from every engine that this process starts from now on, even
/// if it lies beneath a runtime path.
pub fn protect_path(path: &Path) {
    lock_paths(&PROTECTED_PATHS).insert(path.to_owned());
}

/// Declares that the names beneath the protected directory `path` are no secret, so that a runtime
/// path which contains it stays listable.
pub fn tolerate_listing(path: &Path) {
    lock_paths(&LISTABLE_PATHS).insert(path.to_owned());
}

fn lock_paths(paths: &Mutex<BTreeSet<PathBuf>>) -> MutexGuard<'_, BTreeSet<PathBuf>> {
    paths.lock().expect("no holder panicked")
}

/// What a confined process may read and execute.
///
/// For each file, the nearest listed ancestor decides. A path in both lists is protected.
#[derive(Clone, Debug, Default)]
pub struct Policy {
    pub readable_paths: Vec<PathBuf>,
    pub protected_paths: Vec<PathBuf>,
    /// The protected directories beneath these need not hide the names of their files.
    pub listable_paths: Vec<PathBuf>,
    /// Whether the process may read `/proc` beyond its own entry, as it must to supervise a child.
    /// The memory, environment and files of unconfined processes stay unreadable there.
    pub has_child_processes: bool,
}

/// The canonical paths that a [`Policy`] allows, each with everything beneath it.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Grants {
    pub readable_paths: BTreeSet<PathBuf>,
    /// Directories that contain a protected path. Only the names beneath them are readable.
    pub listable_directories: BTreeSet<PathBuf>,
}

impl Policy {
    /// Returns the policy for the build in `build_directory`. `program` is the first word of its
    /// command, if its engine is a child process.
    pub fn for_build(build_directory: &Path, program: Option<&str>) -> Self {
        let mut policy = Self::for_runtime(program);
        policy.readable_paths.push(build_directory.to_owned());
        policy
    }

    /// Like [`Self::for_build`], but it allows no file of any build.
    pub fn for_runtime(program: Option<&str>) -> Self {
        let readable_paths = list_runtime_paths(program, |name| std::env::var_os(name));
        let mut protected_paths = Vec::from_iter(lock_paths(&PROTECTED_PATHS).iter().cloned());
        // Other builds are extracted there.
        protected_paths.push(std::env::temp_dir());
        Self {
            readable_paths,
            protected_paths,
            listable_paths: Vec::from_iter(lock_paths(&LISTABLE_PATHS).iter().cloned()),
            has_child_processes: program.is_some(),
        }
    }

    /// Returns whether the file that `path` leads to in this process may be read.
    pub fn allows_reading(&self, path: &Path) -> bool {
        let path = resolve_path(path);
        (self.resolve_grants().readable_paths.iter()).any(|readable| path.starts_with(readable))
    }

    /// Landlock has no rule that denies, so a directory with a protected path in it is replaced by
    /// its other entries. The right to list it would extend to a protected directory.
    pub(crate) fn resolve_grants(&self) -> Grants {
        let protected_paths =
            Vec::from_iter(self.protected_paths.iter().map(|path| resolve_path(path)));
        let listable_paths =
            Vec::from_iter(self.listable_paths.iter().map(|path| resolve_path(path)));
        let has_secret_names = |path: &&PathBuf| {
            !path.is_file()
                && !listable_paths
                    .iter()
                    .any(|listable| path.starts_with(listable))
        };
        let readable_paths = self.readable_paths.iter();
        let mut pending_paths = Vec::from_iter(readable_paths.flat_map(|path| path.canonicalize()));
        let mut grants = Grants::default();
        while let Some(path) = pending_paths.pop() {
            if protected_paths.contains(&path) {
                continue;
            }
            if !(protected_paths.iter()).any(|protected| protected.starts_with(&path)) {
                grants.readable_paths.insert(path);
                continue;
            }
            // A rule for a symbolic link would apply to its target.
            let entries = path.read_dir().into_iter().flatten().flatten();
            let entries =
                entries.filter(|entry| entry.file_type().is_ok_and(|kind| !kind.is_symlink()));
            pending_paths.extend(entries.map(|entry| entry.path()));
            let inner_paths = protected_paths
                .iter()
                .filter(|protected| protected.starts_with(&path));
            if inner_paths.filter(has_secret_names).count() == 0 {
                grants.listable_directories.insert(path);
            }
        }
        grants
    }
}

/// Returns the canonical form of `path`, whose last components need not exist yet.
fn resolve_path(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.to_owned());
    let resolve_beneath = |ancestor: &Path| {
        let suffix = path.strip_prefix(ancestor).ok()?;
        Some(ancestor.canonicalize().ok()?.join(suffix))
    };
    (path.ancestors().find_map(resolve_beneath)).unwrap_or(path)
}
