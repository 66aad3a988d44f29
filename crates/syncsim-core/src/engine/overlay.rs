//! The read-only files of a build, laid over a device's disk. Every host with such files shares it.

use std::collections::BTreeSet;

use super::file_system::{Access, OpenMode, StorageError, StorageResult};
use crate::boundary::Context;

/// The *fixed* entries, which exist even on an empty disk and hide the disk's entry at their path. Paths
/// are absolute and normalized.
///
/// A fixed directory is put on the disk only when it is needed, so that a start writes nothing.
pub trait Overlay {
    /// Returns true if `path` is a fixed directory.
    fn has_directory(&self, path: &str) -> bool;

    /// Returns true if `path` is any other fixed entry.
    fn has_file(&self, path: &str) -> bool;

    /// Returns the names of the fixed entries in the directory `path`.
    fn list_fixed_names(&self, path: &str) -> BTreeSet<String>;

    /// Returns false if the disk cannot hold `path`.
    fn is_on_disk(&self, path: &str) -> bool;

    /// Returns true if removing, renaming or replacing `path` fails with `EROFS`.
    fn is_read_only(&self, path: &str) -> bool {
        !self.is_on_disk(path) || self.has_directory(path) || self.has_file(path)
    }

    /// Returns the fixed names and those on the disk, ascending.
    fn list_directory(&self, context: &Context<'_>, path: &str) -> StorageResult<Vec<String>> {
        let mut names = self.list_fixed_names(path);
        match self.is_on_disk(path).then(|| context.list_directory(path)) {
            None => {}
            Some(Err(StorageError::NotFound)) if self.has_directory(path) => {}
            Some(result) => names.extend(result?),
        }
        Ok(names.into_iter().collect())
    }

    /// Call it before the disk's directory `path` is opened or gets an entry.
    fn prepare_directory(&self, context: &mut Context<'_>, path: &str) -> StorageResult<()> {
        match self.has_directory(path) {
            true => create_durable_directory(context, path),
            false => Ok(()),
        }
    }
}

/// Returns the directory that holds the absolute `path`.
pub fn get_parent(path: &str) -> &str {
    match path.rsplit_once('/') {
        None | Some(("", _)) => "/",
        Some((parent, _)) => parent,
    }
}

/// Returns the names of those of `paths` that are in `directory`.
pub fn list_child_names<'a>(
    paths: impl Iterator<Item = &'a str>,
    directory: &str,
) -> BTreeSet<String> {
    let children = paths.filter(|&path| path != "/" && get_parent(path) == directory);
    (children.filter_map(|child| Some(child.rsplit_once('/')?.1.to_owned()))).collect()
}

/// Creates a directory and its ancestors as if they had always existed: no power loss removes them.
pub fn create_durable_directory(context: &mut Context<'_>, path: &str) -> StorageResult<()> {
    if path == "/" || context.get_path_metadata(path).is_ok() {
        return Ok(());
    }
    let parent = get_parent(path);
    create_durable_directory(context, parent)?;
    context.create_directory(path)?;
    let handle = context.open_path(parent, Access::Read, OpenMode::Existing)?;
    let result = context.sync_handle_blocking(handle);
    context.close_handle(handle)?;
    result
}
