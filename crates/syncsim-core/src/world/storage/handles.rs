//! The open handles of a device and their locks. Neither is stored, so no crash restores them.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Disk;
use super::directory::ROOT;
use crate::engine::FileId;
use crate::engine::file_system::{
    Access, FIRST_FLOCK_OFFSET, FileAttributes, FileHandle, LockMode, Metadata, StorageError,
    StorageResult,
};
use crate::index::ProcessIndex;

#[derive(Clone)]
pub(crate) struct OpenFile {
    pub(crate) file: FileId,
    pub(crate) access: Access,
    /// The process that opened it.
    owner: ProcessIndex,
    /// No two of the ranges overlap.
    pub(crate) locks: Vec<(Range<u64>, LockMode)>,
}

impl OpenFile {
    pub(in crate::world) fn has_lock(&self) -> bool {
        !self.locks.is_empty()
    }
}

#[derive(Clone, Default)]
pub(super) struct Handles {
    open_files: BTreeMap<FileHandle, OpenFile>,
    opened_count: u64,
}

impl Disk {
    pub(in crate::world) fn open_handle(
        &mut self,
        owner: ProcessIndex,
        file: FileId,
        access: Access,
    ) -> FileHandle {
        let handle = FileHandle(self.handles.opened_count);
        self.handles.opened_count += 1;
        let open_file = OpenFile {
            file,
            access,
            owner,
            locks: Vec::new(),
        };
        self.handles.open_files.insert(handle, open_file);
        if file != ROOT {
            self.inodes[file.0 as usize].handle_count += 1;
        }
        handle
    }

    pub(in crate::world) fn get_open_file(
        &self,
        owner: ProcessIndex,
        handle: FileHandle,
    ) -> StorageResult<&OpenFile> {
        (self.handles.open_files.get(&handle))
            .filter(|open_file| open_file.owner == owner)
            .ok_or(StorageError::BadHandle)
    }

    pub(in crate::world) fn close_handle(&mut self, handle: FileHandle) {
        if let Some(open_file) = self.handles.open_files.remove(&handle)
            && open_file.file != ROOT
        {
            let inode = &mut self.inodes[open_file.file.0 as usize];
            inode.handle_count -= 1;
            inode.free_if_unreachable();
        }
    }

    pub(in crate::world) fn has_process_lock(&self, owner: ProcessIndex) -> bool {
        let mut open_files = self.handles.open_files.values();
        open_files.any(|open_file| open_file.owner == owner && open_file.has_lock())
    }

    /// Closes the handles of a process that has ended, which releases its locks.
    pub(in crate::world) fn close_process_handles(&mut self, owner: ProcessIndex) {
        self.close_matching_handles(|open_file| open_file.owner == owner);
    }

    pub(super) fn close_matching_handles(&mut self, is_match: impl Fn(&OpenFile) -> bool) {
        let handles: Vec<_> = (self.handles.open_files.iter())
            .filter_map(|(&handle, open_file)| is_match(open_file).then_some(handle))
            .collect();
        for handle in handles {
            self.close_handle(handle);
        }
    }

    pub(in crate::world) fn get_metadata(&self, file: FileId) -> Metadata {
        Metadata {
            file,
            is_directory: self.is_directory(file),
            is_linked: file == ROOT || self.get_parent(file).is_some(),
            length: self.read_file(file).len() as u64,
        }
    }

    pub(in crate::world) fn get_attributes(&self, file: FileId) -> Option<FileAttributes> {
        self.inodes
            .get(file.0 as usize)?
            .attributes
            .as_deref()
            .cloned()
    }

    pub(in crate::world) fn set_attributes(&mut self, file: FileId, attributes: FileAttributes) {
        if let Some(inode) = self.inodes.get_mut(file.0 as usize) {
            inode.attributes = Some(Box::new(attributes));
        }
    }

    /// Replaces the locks of `handle` on `range` by one of `mode`, or by none.
    pub(in crate::world) fn set_lock(
        &mut self,
        owner: ProcessIndex,
        handle: FileHandle,
        range: Range<u64>,
        mode: Option<LockMode>,
    ) -> StorageResult<()> {
        let open_file = self.get_open_file(owner, handle)?;
        if range.is_empty() {
            return Err(StorageError::InvalidArgument);
        }
        let is_directory_flock =
            range.start >= FIRST_FLOCK_OFFSET && self.is_directory(open_file.file);
        match (mode, open_file.access) {
            (Some(LockMode::Shared), Access::Write) | (Some(LockMode::Exclusive), Access::Read)
                if !is_directory_flock =>
            {
                return Err(StorageError::BadHandle);
            }
            (Some(mode), _)
                if (self.find_conflicting_lock(handle, open_file.file, &range, mode)).is_some() =>
            {
                return Err(StorageError::Locked);
            }
            _ => {}
        }
        let remaining_locks = open_file.locks.iter().flat_map(|(held, mode)| {
            let before = held.start..held.end.min(range.start);
            let after = held.start.max(range.end)..held.end;
            [(before, *mode), (after, *mode)]
        });
        let locks = remaining_locks
            .filter(|(held, _)| !held.is_empty())
            .chain(mode.map(|mode| (range.clone(), mode)))
            .collect();
        (self.handles.open_files.entry(handle)).and_modify(|open_file| open_file.locks = locks);
        Ok(())
    }

    pub(in crate::world) fn find_conflicting_lock(
        &self,
        handle: FileHandle,
        file: FileId,
        range: &Range<u64>,
        mode: LockMode,
    ) -> Option<&(Range<u64>, LockMode)> {
        (self.handles.open_files.iter())
            .filter(|&(&other, open_file)| other != handle && open_file.file == file)
            .flat_map(|(_, open_file)| &open_file.locks)
            .filter(|(held, _)| held.start < range.end && range.start < held.end)
            .find(|(_, held)| mode == LockMode::Exclusive || *held == LockMode::Exclusive)
    }
}
