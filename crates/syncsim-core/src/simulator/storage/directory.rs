//! The directory tree and the journal of its changes.
//!
//! One journal orders the changes of all directories, as in ext4: a power loss keeps a prefix of
//! them, and any sync makes the earlier ones durable. So every crash leaves a tree that once existed.

use std::collections::BTreeMap;

use super::file::File;
use super::{Disk, FileId};

/// The root directory, which has no element in `Disk::inodes`.
pub(in crate::simulator) const ROOT: FileId = FileId(u32::MAX);

pub(super) type Entries = BTreeMap<String, FileId>;

/// A name in a directory, which may or may not exist.
#[derive(Clone, Copy)]
pub(in crate::simulator) struct EntryName<'a> {
    pub(super) directory: FileId,
    pub(super) name: &'a str,
}

/// An unsynced creation, deletion or rename.
#[derive(Clone)]
pub(super) struct DirectoryChange {
    pub(super) sequence: u64,
    directory: FileId,
    name: String,
    /// The file that `name` referred to before.
    replaced_file: Option<FileId>,
    /// For a rename, the file's previous directory and name.
    source: Option<(FileId, String)>,
}

impl Disk {
    /// Returns `None` unless `directory` is one.
    pub(in crate::simulator) fn get_entries(&self, directory: FileId) -> Option<&Entries> {
        match directory {
            ROOT => Some(&self.root),
            _ => self.inodes.get(directory.0 as usize)?.entries.as_deref(),
        }
    }

    pub(in crate::simulator) fn is_directory(&self, file: FileId) -> bool {
        self.get_entries(file).is_some()
    }

    /// Returns `None` for the root and for a file without a name.
    pub(super) fn get_parent(&self, file: FileId) -> Option<FileId> {
        self.inodes.get(file.0 as usize)?.parent
    }

    pub(in crate::simulator) fn find_entry(&self, entry: EntryName<'_>) -> Option<FileId> {
        self.get_entries(entry.directory)?.get(entry.name).copied()
    }

    /// Returns the paths of all files that are not directories, ascending.
    pub(in crate::simulator) fn list_files(&self) -> Vec<String> {
        let mut paths = Vec::with_capacity(self.root.len());
        let mut directories = vec![(String::new(), &self.root)];
        while let Some((prefix, entries)) = directories.pop() {
            for (name, &file) in entries {
                match self.get_entries(file) {
                    Some(children) => directories.push((format!("{prefix}{name}/"), children)),
                    None => paths.push([prefix.as_str(), name].concat()),
                }
            }
        }
        paths.sort_unstable();
        paths
    }

    pub(in crate::simulator) fn create_file(&mut self, entry: EntryName<'_>) -> FileId {
        let file = self.add_inode(None);
        self.bind_name(entry, Some(file), None);
        file
    }

    pub(in crate::simulator) fn create_directory(&mut self, entry: EntryName<'_>) -> FileId {
        let directory = self.add_inode(Some(Box::default()));
        self.bind_name(entry, Some(directory), None);
        directory
    }

    pub(in crate::simulator) fn remove_entry(&mut self, entry: EntryName<'_>) {
        self.bind_name(entry, None, None);
    }

    pub(in crate::simulator) fn rename_entry(&mut self, from: EntryName<'_>, to: EntryName<'_>) {
        let file = self.replace_entry(from, None);
        self.bind_name(to, file, Some((from.directory, from.name.to_owned())));
    }

    /// Makes the changes before `end_sequence` durable.
    pub(super) fn commit_directories(&mut self, end_sequence: u64) {
        let count =
            (self.directory_changes).partition_point(|change| change.sequence < end_sequence);
        let changes = self.directory_changes.drain(..count);
        for file in changes.filter_map(|change| change.replaced_file) {
            let inode = &mut self.inodes[file.0 as usize];
            inode.is_orphan = true;
            inode.free_if_unreachable();
        }
    }

    /// Undoes the changes from `first_sequence` on.
    pub(super) fn roll_back_directories(&mut self, first_sequence: u64) {
        while let Some(change) =
            (self.directory_changes).pop_if(|change| change.sequence >= first_sequence)
        {
            let entry = EntryName {
                directory: change.directory,
                name: &change.name,
            };
            let file = self.replace_entry(entry, change.replaced_file);
            match (&change.source, file) {
                (&Some((directory, ref name)), _) => {
                    self.replace_entry(EntryName { directory, name }, file);
                }
                (None, Some(created)) => self.inodes[created.0 as usize].file = File::default(),
                (None, None) => {}
            }
        }
    }

    fn bind_name(
        &mut self,
        entry: EntryName<'_>,
        file: Option<FileId>,
        source: Option<(FileId, String)>,
    ) {
        let replaced_file = self.replace_entry(entry, file);
        self.directory_changes.push(DirectoryChange {
            sequence: self.change_count,
            directory: entry.directory,
            name: entry.name.to_owned(),
            replaced_file,
            source,
        });
        self.change_count += 1;
    }

    /// Returns the file that `entry` referred to.
    fn replace_entry(&mut self, entry: EntryName<'_>, file: Option<FileId>) -> Option<FileId> {
        let entries = match entry.directory {
            ROOT => &mut self.root,
            directory => (self.inodes[directory.0 as usize].entries.as_deref_mut())
                .expect("an entry is in a directory"),
        };
        let replaced_file = match file {
            Some(file) => entries.insert(entry.name.to_owned(), file),
            None => entries.remove(entry.name),
        };
        if let Some(replaced_file) = replaced_file {
            self.inodes[replaced_file.0 as usize].parent = None;
        }
        if let Some(file) = file {
            let prefix = match entry.directory {
                ROOT => "",
                directory => self.get_name(directory),
            };
            let suffix = if self.is_directory(file) { "/" } else { "" };
            let name = [prefix, entry.name, suffix].concat();
            let inode = &mut self.inodes[file.0 as usize];
            inode.parent = Some(entry.directory);
            inode.name = name;
        }
        replaced_file
    }
}
