//! A node's disk: named files and a key-value store. Only synced changes are sure to survive.
//!
//! Every change has a sequence number and applies at once, so that reads see it. A power loss
//! undoes unsynced changes, and a process crash leaves them as they are. Creations, renames and
//! deletions are journaled: a power loss keeps a prefix of them, and any sync makes the earlier ones
//! durable.

mod file;
mod key_value;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use self::file::File;
use self::key_value::KeyValueIndex;
pub(super) use self::key_value::describe_batch;
use crate::plan::UnsyncedWrites;
use crate::random::RandomKey;

/// An open file. It follows renames, and is valid until the file is deleted or the node stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId(pub u32);

/// What a sync makes durable, besides all earlier creations, renames and deletions of files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SyncScope {
    All,
    File(FileId),
    KeyValueStore,
    /// Nothing else, like an `fsync` of the directory.
    Directory,
}

/// The log of the key-value store, which has no name in the directory.
pub(super) const KEY_VALUE_FILE: FileId = FileId(0);

#[derive(Clone)]
struct Inode {
    file: File,
    /// The latest name, for traces.
    name: String,
    is_linked: bool,
    /// Whether `Disk::dirty_files` holds this file.
    is_listed_as_dirty: bool,
}

/// An unsynced creation, deletion or rename.
#[derive(Clone)]
struct DirectoryChange {
    sequence: u64,
    name: String,
    /// The file that `name` referred to before.
    replaced_file: Option<FileId>,
    /// For a rename, the file's previous name.
    previous_name: Option<String>,
}

#[derive(Clone)]
pub(super) struct Disk {
    inodes: Vec<Inode>,
    directory: BTreeMap<String, FileId>,
    directory_changes: Vec<DirectoryChange>,
    /// A superset of the files with unsynced changes.
    dirty_files: Vec<FileId>,
    key_value_index: KeyValueIndex,
    /// `change_count` at the latest call of [`Disk::take_has_new_changes`].
    reported_change_count: u64,
    /// The number of changes made.
    pub(super) change_count: u64,
    /// The number of changes whose effects have happened. The others follow a blocking sync or a
    /// crash inside the handler, and no crash keeps them.
    pub(super) issued_count: u64,
}

impl Disk {
    pub(super) fn new() -> Self {
        let mut disk = Self {
            inodes: Vec::new(),
            directory: BTreeMap::new(),
            directory_changes: Vec::new(),
            dirty_files: Vec::new(),
            key_value_index: KeyValueIndex::default(),
            reported_change_count: 0,
            change_count: 0,
            issued_count: 0,
        };
        disk.add_inode("(key-value store)").is_linked = false;
        disk
    }

    pub(super) fn find_file(&self, name: &str) -> Option<FileId> {
        self.directory.get(name).copied()
    }

    pub(super) fn list_files(&self) -> Vec<String> {
        self.directory.keys().cloned().collect()
    }

    #[inline]
    pub(super) fn is_linked(&self, file: FileId) -> bool {
        self.inodes
            .get(file.0 as usize)
            .is_some_and(|inode| inode.is_linked)
    }

    pub(super) fn get_name(&self, file: FileId) -> &str {
        &self.inodes[file.0 as usize].name
    }

    #[inline]
    pub(super) fn read_file(&self, file: FileId) -> &[u8] {
        self.inodes
            .get(file.0 as usize)
            .map_or(&[], |inode| &inode.file.content)
    }

    pub(super) fn create_file(&mut self, name: &str) -> FileId {
        let file = FileId(self.inodes.len() as u32);
        self.add_inode(name);
        self.bind_name(name, Some(file), None);
        file
    }

    pub(super) fn delete_file(&mut self, name: &str) {
        self.bind_name(name, None, None);
    }

    pub(super) fn rename_file(&mut self, from: &str, to: &str) {
        let file = self.directory.remove(from);
        self.bind_name(to, file, Some(from.to_owned()));
    }

    #[inline]
    pub(super) fn write_file(&mut self, file: FileId, offset: usize, data: &[u8]) {
        let (sequence, file) = self.begin_change(file);
        file.write(sequence, offset, data);
    }

    pub(super) fn set_file_length(&mut self, file: FileId, length: usize) {
        let (sequence, file) = self.begin_change(file);
        file.set_length(sequence, length);
    }

    pub(super) fn get_value(&self, key: &[u8]) -> Option<&[u8]> {
        self.key_value_index
            .get_value(self.read_file(KEY_VALUE_FILE), key)
    }

    pub(super) fn scan_prefix<'a>(
        &'a self,
        prefix: &'a [u8],
    ) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        self.key_value_index
            .scan_prefix(self.read_file(KEY_VALUE_FILE), prefix)
    }

    /// Leaves the encoded batch in `buffer`.
    pub(super) fn write_batch(&mut self, batch: &[(&[u8], Option<&[u8]>)], buffer: &mut Vec<u8>) {
        key_value::encode_batch(batch.iter().copied(), buffer);
        let offset = self.read_file(KEY_VALUE_FILE).len();
        self.write_file(KEY_VALUE_FILE, offset, buffer);
        self.key_value_index
            .insert_batch(&self.inodes[KEY_VALUE_FILE.0 as usize].file.content, offset);
    }

    /// Returns whether the disk has changed since the previous call.
    pub(super) fn take_has_new_changes(&mut self) -> bool {
        std::mem::replace(&mut self.reported_change_count, self.change_count) != self.change_count
    }

    /// Makes the changes in `scope` before `end_sequence` durable.
    pub(super) fn commit(&mut self, scope: SyncScope, end_sequence: u64) {
        match scope {
            SyncScope::File(file) => self.inodes[file.0 as usize].file.commit(end_sequence),
            SyncScope::KeyValueStore => self.inodes[KEY_VALUE_FILE.0 as usize]
                .file
                .commit(end_sequence),
            SyncScope::Directory => {}
            SyncScope::All => self.dirty_files.retain(|file| {
                let inode = &mut self.inodes[file.0 as usize];
                inode.file.commit(end_sequence);
                inode.is_listed_as_dirty = !inode.file.is_synced();
                inode.is_listed_as_dirty
            }),
        }
        let count = self
            .directory_changes
            .partition_point(|change| change.sequence < end_sequence);
        for file in self
            .directory_changes
            .drain(..count)
            .filter_map(|change| change.replaced_file)
        {
            self.inodes[file.0 as usize].file = File::default();
        }
        let log = &mut self.inodes[KEY_VALUE_FILE.0 as usize].file;
        if log.is_synced() {
            self.key_value_index.compact_if_sparse(&mut log.content);
        }
    }

    /// Applies a process crash or a power loss. Returns whether an issued change was unsynced.
    pub(super) fn crash(&mut self, unsynced_writes: UnsyncedWrites, key: RandomKey) -> bool {
        let dirty_files = self
            .dirty_files
            .iter()
            .map(|file| &self.inodes[file.0 as usize].file);
        let first_unsynced = dirty_files
            .filter_map(File::get_first_unsynced_sequence)
            .chain(self.directory_changes.first().map(|change| change.sequence))
            .fold(self.issued_count, u64::min);
        let unsynced_count = self.issued_count - first_unsynced;
        let first_lost = match unsynced_writes {
            UnsyncedWrites::Lose => first_unsynced,
            UnsyncedWrites::Keep => self.issued_count,
            UnsyncedWrites::KeepPrefix | UnsyncedWrites::Tear => {
                first_unsynced + key.draw_below(unsynced_count + 1)
            }
        };
        self.roll_back_directory(first_lost);
        for file in &self.dirty_files {
            let content = &mut self.inodes[file.0 as usize].file;
            if unsynced_writes == UnsyncedWrites::Tear {
                content.roll_back(self.issued_count);
                content.tear(key.derive(file.0.into()));
            } else {
                content.roll_back(first_lost);
            }
        }
        self.key_value_index =
            KeyValueIndex::recover(&mut self.inodes[KEY_VALUE_FILE.0 as usize].file.content);
        if unsynced_writes == UnsyncedWrites::Keep {
            self.change_count = self.issued_count;
        } else {
            self.issued_count = self.change_count;
            self.commit(SyncScope::All, self.change_count);
        }
        unsynced_count > 0
    }

    fn add_inode(&mut self, name: &str) -> &mut Inode {
        let index = self.inodes.len();
        self.inodes.push(Inode {
            file: File::default(),
            name: name.to_owned(),
            is_linked: true,
            is_listed_as_dirty: false,
        });
        &mut self.inodes[index]
    }

    #[inline]
    fn begin_change(&mut self, file: FileId) -> (u64, &mut File) {
        let inode = &mut self.inodes[file.0 as usize];
        if !std::mem::replace(&mut inode.is_listed_as_dirty, true) {
            self.dirty_files.push(file);
        }
        self.change_count += 1;
        (self.change_count - 1, &mut inode.file)
    }

    fn bind_name(&mut self, name: &str, file: Option<FileId>, previous_name: Option<String>) {
        let replaced_file = self.replace_directory_entry(name, file);
        let sequence = self.change_count;
        self.directory_changes.push(DirectoryChange {
            sequence,
            name: name.to_owned(),
            replaced_file,
            previous_name,
        });
        self.change_count += 1;
    }

    fn replace_directory_entry(&mut self, name: &str, file: Option<FileId>) -> Option<FileId> {
        let replaced_file = self.directory.remove(name);
        if let Some(replaced_file) = replaced_file {
            self.inodes[replaced_file.0 as usize].is_linked = false;
        }
        if let Some(file) = file {
            let inode = &mut self.inodes[file.0 as usize];
            inode.is_linked = true;
            name.clone_into(&mut inode.name);
            self.directory.insert(name.to_owned(), file);
        }
        replaced_file
    }

    fn roll_back_directory(&mut self, first_sequence: u64) {
        while let Some(change) = self
            .directory_changes
            .pop_if(|change| change.sequence >= first_sequence)
        {
            let file = self.replace_directory_entry(&change.name, change.replaced_file);
            match (change.previous_name, file) {
                (Some(previous_name), _) => _ = self.replace_directory_entry(&previous_name, file),
                (None, Some(created_file)) => {
                    self.inodes[created_file.0 as usize].file = File::default()
                }
                (None, None) => {}
            }
        }
    }
}
