//! The directory tree and the journal of its changes.
//!
//! One journal orders the changes of all directories. A sync takes the changes that it covers out of
//! it, with those that they depend on, and a power loss keeps a prefix of the others. So every crash
//! leaves a valid tree.

use std::collections::{BTreeMap, BTreeSet};

use super::Disk;
use super::file::File;
use crate::engine::{FileId, SyncScope};

/// The root directory, which has no element in `Disk::inodes`.
pub(super) const ROOT: FileId = FileId(u32::MAX);

pub(super) type Entries = BTreeMap<String, FileId>;

/// A name in a directory, which may or may not exist.
#[derive(Clone, Copy)]
pub(crate) struct EntryName<'a> {
    pub(super) directory: FileId,
    pub(super) name: &'a str,
}

/// A sync leaves at most this many changes in the journal, as a file system commits old ones anyway.
const MAX_UNSYNCED_CHANGE_COUNT: usize = 256;

/// Which syncs make a change of a directory durable.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EntryDurability {
    /// Every sync, as the calls on named files promise.
    AnySync,
    /// A sync of the directory, as on Linux. A creation is also durable with the new file.
    DirectorySync,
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
    /// The file that `name` refers to afterwards.
    file: Option<FileId>,
    durability: EntryDurability,
}

impl DirectoryChange {
    /// Returns the entries that the change binds or removes.
    fn list_entries(&self) -> impl Iterator<Item = (FileId, &str)> {
        let source = self
            .source
            .as_ref()
            .map(|(directory, name)| (*directory, name.as_str()));
        std::iter::once((self.directory, self.name.as_str())).chain(source)
    }

    fn find_created_file(&self) -> Option<FileId> {
        self.file.filter(|_| self.source.is_none())
    }

    fn is_covered_by(&self, scope: SyncScope) -> bool {
        self.durability == EntryDurability::AnySync
            || match scope {
                SyncScope::All | SyncScope::Directory => true,
                SyncScope::KeyValueStore => false,
                SyncScope::File(file) => {
                    self.find_created_file() == Some(file)
                        || self.list_entries().any(|(directory, _)| directory == file)
                }
            }
    }
}

impl Disk {
    /// Returns `None` unless `directory` is one.
    pub(in crate::world) fn get_entries(&self, directory: FileId) -> Option<&Entries> {
        match directory {
            ROOT => Some(&self.root),
            _ => self.inodes.get(directory.0 as usize)?.entries.as_deref(),
        }
    }

    pub(crate) fn is_directory(&self, file: FileId) -> bool {
        self.get_entries(file).is_some()
    }

    /// Returns `None` for the root and for a file without a name.
    pub(super) fn get_parent(&self, file: FileId) -> Option<FileId> {
        self.inodes.get(file.0 as usize)?.parent
    }

    pub(in crate::world) fn find_entry(&self, entry: EntryName<'_>) -> Option<FileId> {
        self.get_entries(entry.directory)?.get(entry.name).copied()
    }

    /// Returns the paths of all files that are not directories, ascending.
    pub(in crate::world) fn list_files(&self) -> Vec<String> {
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

    pub(in crate::world) fn create_file(
        &mut self,
        entry: EntryName<'_>,
        durability: EntryDurability,
    ) -> FileId {
        let file = self.add_inode(None);
        self.bind_name(entry, Some(file), None, durability);
        file
    }

    pub(in crate::world) fn create_directory(&mut self, entry: EntryName<'_>) -> FileId {
        let directory = self.add_inode(Some(Box::default()));
        self.bind_name(entry, Some(directory), None, EntryDurability::DirectorySync);
        directory
    }

    pub(in crate::world) fn remove_entry(
        &mut self,
        entry: EntryName<'_>,
        durability: EntryDurability,
    ) {
        self.bind_name(entry, None, None, durability);
    }

    pub(in crate::world) fn rename_entry(
        &mut self,
        from: EntryName<'_>,
        to: EntryName<'_>,
        durability: EntryDurability,
    ) {
        let file = self.replace_entry(from, None);
        self.bind_name(
            to,
            file,
            Some((from.directory, from.name.to_owned())),
            durability,
        );
    }

    /// Makes the changes before `end_sequence` durable that a sync of `scope` covers.
    pub(super) fn commit_directories(&mut self, scope: SyncScope, end_sequence: u64) {
        if self.directory_changes.is_empty() {
            return;
        }
        let count =
            (self.directory_changes).partition_point(|change| change.sequence < end_sequence);
        let mut selection = self.select_durable_changes(scope, count).into_iter().rev();
        let changes =
            (self.directory_changes).extract_if(..count, |_| selection.next() == Some(true));
        for file in changes.filter_map(|change| change.replaced_file) {
            let inode = &mut self.inodes[file.0 as usize];
            inode.is_orphan = true;
            inode.free_if_unreachable();
        }
    }

    /// Returns whether a sync of `scope` commits each of the first `count` changes, the latest first.
    /// Those that it leaves can still be undone, because no committed change depends on them.
    fn select_durable_changes(&self, scope: SyncScope, count: usize) -> Vec<bool> {
        let mut entries = BTreeSet::new();
        let mut directories = BTreeSet::new();
        let mut selection = Vec::with_capacity(count);
        for change in self.directory_changes[..count]
            .iter()
            .rev()
            .take(MAX_UNSYNCED_CHANGE_COUNT)
        {
            let is_selected = change.is_covered_by(scope)
                || change.list_entries().any(|entry| entries.contains(&entry))
                || change
                    .find_created_file()
                    .is_some_and(|file| directories.contains(&file));
            // Any other change may depend on the move or the removal of a directory, and the reverse.
            if (is_selected || !entries.is_empty()) && self.is_directory_unlinked_by(change) {
                break;
            }
            if is_selected {
                entries.extend(change.list_entries());
                directories.extend(change.list_entries().map(|(directory, _)| directory));
            }
            selection.push(is_selected);
        }
        selection.resize(count, true);
        selection
    }

    fn is_directory_unlinked_by(&self, change: &DirectoryChange) -> bool {
        let moved_file = change.file.filter(|_| change.source.is_some());
        (moved_file.into_iter().chain(change.replaced_file)).any(|file| self.is_directory(file))
    }

    /// Durably removes every file, directory and key. Open handles keep their files.
    pub(in crate::world) fn remove_all(&mut self) {
        self.commit(SyncScope::All, self.change_count);
        self.root.clear();
        self.key_value_index = Default::default();
        for inode in &mut self.inodes {
            inode.parent = None;
            inode.is_orphan = true;
            inode.entries.iter_mut().for_each(|entries| entries.clear());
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
        durability: EntryDurability,
    ) {
        let replaced_file = self.replace_entry(entry, file);
        self.directory_changes.push(DirectoryChange {
            sequence: self.change_count,
            directory: entry.directory,
            name: entry.name.to_owned(),
            replaced_file,
            source,
            file,
            durability,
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
            if !suffix.is_empty() {
                self.rename_descendants(file);
            }
        }
        replaced_file
    }

    /// Updates the names that traces show for all that is beneath `root`.
    #[cold]
    fn rename_descendants(&mut self, root: FileId) {
        let mut directories = vec![root];
        // While a power loss undoes renames, directories may contain each other.
        let mut visited = BTreeSet::from([root]);
        while let Some(directory) = directories.pop() {
            for (name, file) in self.get_entries(directory).cloned().unwrap_or_default() {
                let suffix = if self.is_directory(file) { "/" } else { "" };
                if visited.insert(file) {
                    self.inodes[file.0 as usize].name =
                        [self.get_name(directory), &name, suffix].concat();
                    directories.push(file);
                }
            }
        }
    }
}
