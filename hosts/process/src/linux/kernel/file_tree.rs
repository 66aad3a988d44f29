//! The tree of paths: the build's files and the synthetic ones, laid over the device's disk.

use std::collections::BTreeSet;
use std::rc::Rc;

use libc::{ENOENT, ENOTDIR, EROFS};
use syncsim_core::engine::Context;
use syncsim_core::engine::file_system::{Access, Metadata, OpenMode, StorageError};

use super::description::Device;
use super::error::{CallResult, fail_with, require};
use super::state::Kernel;
use super::synthetic_file::HOME_DIRECTORY;
use crate::linux::image::{ImageEntry, ImageFile};
use crate::manifest::PROJECT_DIRECTORY;

/// The paths beneath these directories are on the device's disk.
pub const WRITABLE_DIRECTORIES: [&str; 7] = [
    PROJECT_DIRECTORY,
    "/data",
    "/dev/shm",
    "/home",
    "/run",
    "/tmp",
    "/var",
];
/// The other directories that always exist.
const STANDARD_DIRECTORIES: [&str; 12] = [
    "/",
    "/dev",
    "/etc",
    HOME_DIRECTORY,
    "/proc",
    "/proc/self",
    "/sys",
    "/var/cache",
    "/var/lib",
    "/var/log",
    "/var/run",
    "/var/tmp",
];

/// What a path names.
pub enum Entry {
    DiskFile(Metadata),
    ImageFile(Rc<ImageFile>),
    SyntheticFile(String),
    /// A directory is fixed if it exists even on an empty disk.
    Directory {
        is_fixed: bool,
    },
    Device(Device),
}

/// Returns the directory that holds `path`.
pub fn get_parent(path: &str) -> &str {
    &path[..path.rfind('/').unwrap_or(0).max(1)]
}

pub fn is_on_disk(path: &str) -> bool {
    let is_within = |directory| {
        (path.strip_prefix(directory))
            .is_some_and(|rest: &str| rest.is_empty() || rest.starts_with('/'))
    };
    WRITABLE_DIRECTORIES.into_iter().any(is_within)
}

fn list_standard_directories() -> impl Iterator<Item = &'static str> {
    WRITABLE_DIRECTORIES.into_iter().chain(STANDARD_DIRECTORIES)
}

impl Kernel {
    /// Looks up a normalized path for the process `process_id`.
    pub fn find_entry(
        &self,
        context: &Context<'_>,
        process_id: u32,
        path: &str,
    ) -> CallResult<Entry> {
        match self.settings.image.find_entry(path) {
            Some(ImageEntry::File(file)) => return Ok(Entry::ImageFile(file)),
            Some(ImageEntry::Directory) => return Ok(Entry::Directory { is_fixed: true }),
            None => {}
        }
        if list_standard_directories().any(|directory| directory == path) {
            return Ok(Entry::Directory { is_fixed: true });
        } else if is_on_disk(path) {
            return Ok(match context.get_path_metadata(path)? {
                metadata if metadata.is_directory => Entry::Directory { is_fixed: false },
                metadata => Entry::DiskFile(metadata),
            });
        }
        match path {
            "/dev/null" => Ok(Entry::Device(Device::Null)),
            "/dev/zero" => Ok(Entry::Device(Device::Zero)),
            "/dev/random" | "/dev/urandom" => Ok(Entry::Device(Device::Random)),
            _ => (self.generate_file(process_id, path))
                .map_or(fail_with(ENOENT), |text| Ok(Entry::SyntheticFile(text))),
        }
    }

    /// Returns the names in a directory, ascending.
    pub fn list_names(&self, context: &Context<'_>, path: &str) -> CallResult<Vec<String>> {
        let mut names = BTreeSet::from_iter(self.settings.image.list_names(path));
        let children =
            list_standard_directories().filter(|&it| it != "/" && get_parent(it) == path);
        names.extend(children.filter_map(|child| Some(child.rsplit_once('/')?.1.to_owned())));
        match is_on_disk(path).then(|| context.list_directory(path)) {
            None | Some(Err(StorageError::NotFound)) => {}
            Some(result) => names.extend(result?),
        }
        Ok(names.into_iter().collect())
    }

    /// Checks that an entry may be added at `path`, and puts its directory on the disk.
    pub fn prepare_creation(
        &self,
        context: &mut Context<'_>,
        process_id: u32,
        path: &str,
    ) -> CallResult<()> {
        let parent = get_parent(path);
        let Entry::Directory { is_fixed } = self.find_entry(context, process_id, parent)? else {
            return fail_with(ENOTDIR);
        };
        require(is_on_disk(parent), EROFS)?;
        if is_fixed {
            create_durable_directory(context, parent)
        } else {
            Ok(())
        }
    }
}

/// Creates a directory and its ancestors as if they had always existed: no power loss removes them.
pub fn create_durable_directory(context: &mut Context<'_>, path: &str) -> CallResult<()> {
    if path == "/" || context.get_path_metadata(path).is_ok() {
        return Ok(());
    }
    let parent = get_parent(path);
    create_durable_directory(context, parent)?;
    context.create_directory(path)?;
    let handle = context.open_path(parent, Access::Read, OpenMode::Existing)?;
    let result = context.sync_handle_blocking(handle);
    context.close_handle(handle)?;
    Ok(result?)
}
