//! Resolving paths, and deciding whether a call on one is valid. The order of the checks is that of
//! Linux, so that a path with several defects gives the same error.

use super::Disk;
use super::directory::{EntryName, ROOT};
use crate::engine::FileId;
use crate::engine::file_system::{Access, OpenMode, StorageError, StorageResult};

const MAX_NAME_BYTES: usize = 255;
const MAX_PATH_BYTES: usize = 4_095;

/// A path whose components are resolved, except for the last one.
#[derive(Clone, Copy)]
struct ResolvedPath<'a> {
    /// Its name is empty for the root.
    entry: EntryName<'a>,
    has_trailing_slash: bool,
}

impl ResolvedPath<'_> {
    fn has_ordinary_name(&self) -> bool {
        !matches!(self.entry.name, "" | "." | "..")
    }
}

/// What opening a path refers to.
pub(crate) enum OpenTarget<'a> {
    Existing(FileId),
    Missing(EntryName<'a>),
}

/// A valid rename.
pub(crate) struct Rename<'a> {
    pub(crate) file: FileId,
    pub(crate) from: EntryName<'a>,
    pub(crate) to: EntryName<'a>,
}

impl Disk {
    /// Resolves the name of a call that cannot fail. Any text is such a name: unless the part before
    /// its last slash is a subdirectory, all of it is one name in the root.
    #[inline]
    pub(in crate::world) fn resolve_name<'a>(&self, name: &'a str) -> EntryName<'a> {
        if self.has_subdirectories
            && !self.root.contains_key(name)
            && let Ok(path) = self.resolve_path(name)
            && path.entry.directory != ROOT
            && path.has_ordinary_name()
        {
            return path.entry;
        }
        let directory = ROOT;
        EntryName { directory, name }
    }

    /// Returns the file or directory at `path`.
    pub(in crate::world) fn find_path(&self, path: &str) -> StorageResult<FileId> {
        let path = self.resolve_path(path)?;
        let file = self.look_up(path.entry)?.ok_or(StorageError::NotFound)?;
        if path.has_trailing_slash && !self.is_directory(file) {
            return Err(StorageError::NotADirectory);
        }
        Ok(file)
    }

    pub(in crate::world) fn check_open<'a>(
        &self,
        path: &'a str,
        access: Access,
        mode: OpenMode,
    ) -> StorageResult<OpenTarget<'a>> {
        if mode == OpenMode::Existing {
            let file = self.find_path(path)?;
            if access != Access::Read && self.is_directory(file) {
                return Err(StorageError::IsADirectory);
            }
            return Ok(OpenTarget::Existing(file));
        }
        let path = self.resolve_path(path)?;
        if path.has_trailing_slash && path.has_ordinary_name() {
            return Err(StorageError::IsADirectory);
        }
        match self.look_up(path.entry)? {
            None => Ok(OpenTarget::Missing(path.entry)),
            Some(_) if mode == OpenMode::CreateNew => Err(StorageError::AlreadyExists),
            Some(file) if self.is_directory(file) => Err(StorageError::IsADirectory),
            Some(file) => Ok(OpenTarget::Existing(file)),
        }
    }

    pub(in crate::world) fn check_directory_creation<'a>(
        &self,
        path: &'a str,
    ) -> StorageResult<EntryName<'a>> {
        let entry = self.resolve_path(path)?.entry;
        match self.look_up(entry)? {
            Some(_) => Err(StorageError::AlreadyExists),
            None => Ok(entry),
        }
    }

    pub(in crate::world) fn check_file_removal<'a>(
        &self,
        path: &'a str,
    ) -> StorageResult<(EntryName<'a>, FileId)> {
        let file = self.find_path(path)?;
        if self.is_directory(file) {
            return Err(StorageError::IsADirectory);
        }
        Ok((self.resolve_path(path)?.entry, file))
    }

    pub(in crate::world) fn check_directory_removal<'a>(
        &self,
        path: &'a str,
    ) -> StorageResult<(EntryName<'a>, FileId)> {
        let directory = self.find_path(path)?;
        let entries = (self.get_entries(directory)).ok_or(StorageError::NotADirectory)?;
        let entry = self.resolve_path(path)?.entry;
        match entry.name {
            "" => Err(StorageError::Busy),
            "." => Err(StorageError::InvalidArgument),
            name if name == ".." || !entries.is_empty() => Err(StorageError::DirectoryNotEmpty),
            _ => Ok((entry, directory)),
        }
    }

    /// Returns `None` if both paths name the same file.
    pub(in crate::world) fn check_rename<'a>(
        &self,
        from: &'a str,
        to: &'a str,
    ) -> StorageResult<Option<Rename<'a>>> {
        let from = self.resolve_path(from)?;
        let to = self.resolve_path(to)?;
        if !from.has_ordinary_name() || !to.has_ordinary_name() {
            return Err(StorageError::Busy);
        }
        let file = self.look_up(from.entry)?.ok_or(StorageError::NotFound)?;
        let target = self.look_up(to.entry)?;
        let is_directory = self.is_directory(file);
        if !is_directory && (from.has_trailing_slash || to.has_trailing_slash) {
            return Err(StorageError::NotADirectory);
        }
        if self.is_within(to.entry.directory, file) {
            return Err(StorageError::InvalidArgument);
        }
        match target.map(|target| (target, self.get_entries(target))) {
            Some((target, _)) if target == file => Ok(None),
            Some((target, _)) if self.is_within(from.entry.directory, target) => {
                Err(StorageError::DirectoryNotEmpty)
            }
            Some((_, None)) if is_directory => Err(StorageError::NotADirectory),
            Some((_, Some(_))) if !is_directory => Err(StorageError::IsADirectory),
            Some((_, Some(entries))) if !entries.is_empty() => Err(StorageError::DirectoryNotEmpty),
            _ => Ok(Some(Rename {
                file,
                from: from.entry,
                to: to.entry,
            })),
        }
    }

    fn resolve_path<'a>(&self, path: &'a str) -> StorageResult<ResolvedPath<'a>> {
        if path.is_empty() {
            return Err(StorageError::NotFound);
        } else if path.contains('\0') {
            return Err(StorageError::InvalidArgument);
        } else if path.len() > MAX_PATH_BYTES {
            return Err(StorageError::NameTooLong);
        }
        let mut names = path.split('/').filter(|name| !name.is_empty());
        let last_name = names.next_back().unwrap_or_default();
        let mut directory = ROOT;
        for name in names {
            let file = self.look_up(EntryName { directory, name })?;
            directory = file.ok_or(StorageError::NotFound)?;
            if !self.is_directory(directory) {
                return Err(StorageError::NotADirectory);
            }
        }
        Ok(ResolvedPath {
            entry: EntryName {
                directory,
                name: last_name,
            },
            has_trailing_slash: path.ends_with('/'),
        })
    }

    fn look_up(&self, entry: EntryName<'_>) -> StorageResult<Option<FileId>> {
        match entry.name {
            "" | "." => Ok(Some(entry.directory)),
            ".." => Ok(Some(self.get_parent(entry.directory).unwrap_or(ROOT))),
            name if name.len() > MAX_NAME_BYTES => Err(StorageError::NameTooLong),
            _ => Ok(self.find_entry(entry)),
        }
    }

    /// Returns whether `directory` is `ancestor` or is below it.
    fn is_within(&self, directory: FileId, ancestor: FileId) -> bool {
        std::iter::successors(Some(directory), |&file| self.get_parent(file))
            .any(|file| file == ancestor)
    }
}
