//! A device's disk: directories, files and a key-value store. Only synced changes are sure to survive.
//!
//! Every change has a sequence number and applies at once, so that reads see it. A power loss
//! undoes unsynced changes, and a process crash leaves them as they are.

mod directory;
pub(super) mod errors;
mod failure;
mod file;
mod handles;
mod inspection;
mod key_value;
mod lost_writes;
mod path;
mod tearing;
#[cfg(test)]
mod tests;
mod writeback;

use std::ops::Range;

use self::directory::{DirectoryChange, Entries, ROOT};
pub(crate) use self::directory::{EntryDurability, EntryName};
use self::errors::WriteLoss;
use self::file::File;
use self::handles::Handles;
pub(crate) use self::handles::OpenFile;
use self::key_value::KeyValueIndex;
pub(super) use self::key_value::describe_batch;
pub(crate) use self::path::{OpenTarget, Rename};
pub(crate) use self::tearing::WriteAtomicity;
pub(crate) use self::writeback::WRITEBACK_DELAY;
use self::writeback::Writebacks;
use crate::engine::file_system::FileAttributes;
use crate::engine::{FileId, SyncScope};
use crate::plan::UnsyncedWrites;
use crate::random::RandomKey;
use crate::time::VirtualTime;

/// The unit in which the page cache tracks changes.
pub(super) const PAGE_BYTES: usize = 4096;

/// The pages of a file that a sync covers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct PageRange {
    start: u32,
    end: u32,
}

impl PageRange {
    /// It ends beyond the largest file, and within the address space of a 32-bit target.
    pub(crate) const ALL: Self = Self {
        start: 0,
        end: u32::MAX / PAGE_BYTES as u32,
    };

    pub(crate) fn from_bytes(range: Range<u64>) -> Self {
        let limit_index = |index: u64| index.min(Self::ALL.end.into()) as u32;
        Self {
            start: limit_index(range.start / PAGE_BYTES as u64),
            end: limit_index(range.end.div_ceil(PAGE_BYTES as u64)),
        }
    }
}

/// The log of the key-value store, which has no name in the directory.
pub(super) const KEY_VALUE_FILE: FileId = FileId(0);

#[derive(Clone)]
struct Inode {
    file: File,
    /// `None` unless this is a directory.
    entries: Option<Box<Entries>>,
    /// The path that it had when it got its latest name, for traces.
    name: String,
    /// The directory in which it has its name.
    parent: Option<FileId>,
    attributes: Option<Box<FileAttributes>>,
    handle_count: u32,
    /// Whether the removal of its name is durable.
    is_orphan: bool,
    /// Whether `Disk::dirty_files` holds this file.
    is_listed_as_dirty: bool,
    /// Until this time, a store into a mapping joins the writeback that an earlier one has caused.
    store_writeback_time: VirtualTime,
}

impl Inode {
    /// Frees content that neither a handle nor a crash can make readable again.
    fn free_if_unreachable(&mut self) {
        if self.is_orphan && self.handle_count == 0 {
            self.file = File::default();
        }
    }
}

#[derive(Clone)]
pub(crate) struct Disk {
    inodes: Vec<Inode>,
    root: Entries,
    /// Whether a directory has ever been created.
    has_subdirectories: bool,
    directory_changes: Vec<DirectoryChange>,
    /// A superset of the files with unsynced changes.
    dirty_files: Vec<FileId>,
    key_value_index: KeyValueIndex,
    handles: Handles,
    writebacks: Writebacks,
    /// `change_count` at the latest call of [`Disk::take_has_new_changes`].
    reported_change_count: u64,
    /// The number of changes made.
    pub(crate) change_count: u64,
    /// The number of those that are stores into a mapping, and have joined a pending writeback.
    coalesced_store_count: u64,
    /// The number of changes whose effects have happened. The others follow a blocking sync or a
    /// crash inside the handler, and no crash keeps them.
    pub(super) issued_count: u64,
}

impl Disk {
    pub(crate) fn new() -> Self {
        let mut disk = Self {
            inodes: Vec::new(),
            root: Entries::new(),
            has_subdirectories: false,
            handles: Handles::default(),
            writebacks: Writebacks::default(),
            directory_changes: Vec::new(),
            dirty_files: Vec::new(),
            key_value_index: KeyValueIndex::default(),
            reported_change_count: 0,
            change_count: 0,
            coalesced_store_count: 0,
            issued_count: 0,
        };
        disk.add_inode(None);
        disk
    }

    #[inline]
    pub(super) fn is_linked_file(&self, file: FileId) -> bool {
        self.inodes
            .get(file.0 as usize)
            .is_some_and(|inode| inode.parent.is_some() && inode.entries.is_none())
    }

    /// Returns the size of the keys and values, and of the files that are linked or open.
    pub(crate) fn count_used_bytes(&self) -> u64 {
        let files =
            (self.inodes.iter()).filter(|inode| inode.parent.is_some() || inode.handle_count > 0);
        let file_bytes: usize = files.map(|inode| inode.file.content.len()).sum();
        (file_bytes + self.key_value_index.get_live_bytes()) as u64
    }

    pub(crate) fn get_name(&self, file: FileId) -> &str {
        // The root has no inode.
        (self.inodes.get(file.0 as usize)).map_or("/", |inode| &inode.name)
    }

    #[inline]
    pub(crate) fn read_file(&self, file: FileId) -> &[u8] {
        self.inodes
            .get(file.0 as usize)
            .map_or(&[], |inode| &inode.file.content)
    }

    #[inline]
    pub(super) fn write_file(
        &mut self,
        file: FileId,
        offset: usize,
        data: &[u8],
        atomicity: WriteAtomicity,
    ) {
        let (sequence, file) = self.begin_change(file);
        file.write(sequence, offset, data, atomicity);
    }

    pub(super) fn set_file_length(&mut self, file: FileId, length: usize) {
        let (sequence, file) = self.begin_change(file);
        file.set_length(sequence, length);
    }

    pub(crate) fn get_value(&self, key: &[u8]) -> Option<&[u8]> {
        self.key_value_index
            .get_value(self.read_file(KEY_VALUE_FILE), key)
    }

    pub(crate) fn scan_prefix<'a>(
        &'a self,
        prefix: &'a [u8],
    ) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        self.key_value_index
            .scan_prefix(self.read_file(KEY_VALUE_FILE), prefix)
    }

    /// Leaves the encoded batch in `buffer`.
    pub(crate) fn write_batch(&mut self, batch: &[(&[u8], Option<&[u8]>)], buffer: &mut Vec<u8>) {
        key_value::encode_batch(batch.iter().copied(), buffer);
        let offset = self.read_file(KEY_VALUE_FILE).len();
        self.write_file(KEY_VALUE_FILE, offset, buffer, WriteAtomicity::Byte);
        self.key_value_index
            .insert_batch(&self.inodes[KEY_VALUE_FILE.0 as usize].file.content, offset);
    }

    /// Returns whether the disk has changed since the previous call.
    pub(super) fn take_has_new_changes(&mut self) -> bool {
        std::mem::replace(&mut self.reported_change_count, self.change_count) != self.change_count
    }

    /// Returns whether no sync has covered some change that followed the first `change_count`.
    pub(crate) fn has_unsynced_change_since(&self, change_count: u64) -> bool {
        (self.dirty_files.iter())
            .filter_map(|file| {
                self.inodes[file.0 as usize]
                    .file
                    .get_last_unsynced_sequence()
            })
            .chain(self.directory_changes.iter().map(|change| change.sequence))
            .any(|sequence| sequence >= change_count)
    }

    /// Makes the changes in `scope` before `end_sequence` durable.
    fn commit(&mut self, scope: SyncScope, end_sequence: u64) {
        match scope {
            SyncScope::File(ROOT) | SyncScope::Directory => {}
            SyncScope::File(file) => self.inodes[file.0 as usize].file.commit(end_sequence),
            SyncScope::KeyValueStore => self.inodes[KEY_VALUE_FILE.0 as usize]
                .file
                .commit(end_sequence),
            SyncScope::All => self.dirty_files.retain(|file| {
                let inode = &mut self.inodes[file.0 as usize];
                inode.file.commit(end_sequence);
                inode.is_listed_as_dirty = !inode.file.is_synced();
                inode.is_listed_as_dirty
            }),
        }
        self.commit_directories(scope, end_sequence);
        let log = &mut self.inodes[KEY_VALUE_FILE.0 as usize].file;
        if log.is_synced() {
            self.key_value_index.compact_if_sparse(&mut log.content);
        }
    }

    /// Like [`Disk::commit`], but a scope of one file covers only the writes to its `pages`.
    #[inline]
    pub(super) fn commit_pages(&mut self, scope: SyncScope, pages: PageRange, end_sequence: u64) {
        match scope {
            SyncScope::File(file) if pages != PageRange::ALL && file != ROOT => {
                let range = pages.start as usize * PAGE_BYTES..pages.end as usize * PAGE_BYTES;
                (self.inodes[file.0 as usize].file).commit_range(end_sequence, range);
                self.commit_directories(scope, end_sequence);
            }
            _ => self.commit(scope, end_sequence),
        }
    }

    /// Loses the unsynced changes of the content in the scope of `loss`. Returns false if there are none, or if
    /// some change is not issued.
    pub(super) fn drop_unsynced_writes(&mut self, loss: WriteLoss, now: VirtualTime) -> bool {
        if self.issued_count != self.change_count {
            return false;
        }
        self.complete_writebacks(now);
        let mut has_dropped = false;
        for &file in &self.dirty_files {
            let is_in_scope = match loss.scope {
                SyncScope::All => true,
                SyncScope::File(synced_file) => file == synced_file,
                SyncScope::KeyValueStore => file == KEY_VALUE_FILE,
                SyncScope::Directory => false,
            };
            let content = &mut self.inodes[file.0 as usize].file;
            if is_in_scope && !content.is_synced() {
                has_dropped = true;
                if file == KEY_VALUE_FILE {
                    content.roll_back(0);
                    self.key_value_index = KeyValueIndex::recover(&mut content.content);
                } else if loss.is_delayed {
                    content.mark_writes_clean();
                } else {
                    content.roll_back(0);
                }
            }
        }
        has_dropped
    }

    /// Applies a process crash or a power loss, before which the writeback has run until
    /// `writeback_end`. Returns whether an issued change was unsynced.
    pub(crate) fn crash(
        &mut self,
        unsynced_writes: UnsyncedWrites,
        key: RandomKey,
        writeback_end: VirtualTime,
    ) -> bool {
        if unsynced_writes != UnsyncedWrites::Keep {
            self.complete_writebacks(writeback_end);
        }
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
            // A journal often commits before the data: a renamed file is then empty or torn.
            UnsyncedWrites::Tear if key.derive_named("journal").draw_below(2) == 0 => {
                self.issued_count
            }
            UnsyncedWrites::KeepPrefix | UnsyncedWrites::Tear => {
                first_unsynced + key.draw_below(unsynced_count + 1)
            }
        };
        self.roll_back_directories(first_lost);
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
        let mut has_lost_writes = unsynced_count > 0;
        if unsynced_writes == UnsyncedWrites::Keep {
            self.change_count = self.issued_count;
        } else {
            self.issued_count = self.change_count;
            self.close_matching_handles(|_| true);
            self.commit(SyncScope::All, self.change_count);
            for inode in &mut self.inodes {
                has_lost_writes |= inode.file.drop_page_cache();
            }
        }
        has_lost_writes
    }

    fn add_inode(&mut self, entries: Option<Box<Entries>>) -> FileId {
        self.has_subdirectories |= entries.is_some();
        self.inodes.push(Inode {
            file: File::default(),
            entries,
            name: String::new(),
            parent: None,
            attributes: None,
            handle_count: 0,
            is_orphan: false,
            is_listed_as_dirty: false,
            store_writeback_time: VirtualTime::default(),
        });
        FileId(self.inodes.len() as u32 - 1)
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
}
