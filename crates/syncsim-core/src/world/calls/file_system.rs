//! The calls of [`WorldContext`] on paths and handles.

use std::ops::Range;

use super::WorldContext;
use super::storage::MAX_FILE_BYTES;
use crate::engine::file_system::{
    Access, FileAttributes, FileHandle, LockMode, Metadata, OpenMode, StorageError, StorageResult,
};
use crate::engine::{FileId, SyncId, SyncScope};
use crate::world::scheduler::pending::{StorageOperation, SyncCompletion};
use crate::world::storage::errors::StorageCall;
use crate::world::storage::{
    EntryDurability, OpenFile, OpenTarget, PAGE_BYTES, PageRange, WriteAtomicity,
};

/// Paths. All of them start at the root of the device's disk, with or without a leading slash. Each
/// call fails as the Linux call that it names does. Its change of a directory is sure to be durable only
/// after a sync of that directory, or after the background writeback 35 s later.
impl WorldContext<'_> {
    pub fn create_directory(&mut self, path: &str) -> StorageResult<()> {
        let entry = self.get_disk().check_directory_creation(path)?;
        self.check_storage_call(StorageCall::Allocation)?;
        let directory = self.get_disk_mut().create_directory(entry);
        self.emit_directory_change(StorageOperation::Create, directory, path);
        Ok(())
    }

    pub fn remove_directory(&mut self, path: &str) -> StorageResult<()> {
        let (entry, directory) = self.get_disk().check_directory_removal(path)?;
        self.check_storage_call(StorageCall::Change)?;
        self.remove_entry(entry, directory, path, EntryDurability::DirectorySync);
        Ok(())
    }

    pub fn remove_file(&mut self, path: &str) -> StorageResult<()> {
        let (entry, file) = self.get_disk().check_file_removal(path)?;
        self.check_storage_call(StorageCall::Change)?;
        self.remove_entry(entry, file, path, EntryDurability::DirectorySync);
        Ok(())
    }

    pub fn rename_path(&mut self, from: &str, to: &str) -> StorageResult<()> {
        if let Some(rename) = self.get_disk().check_rename(from, to)? {
            self.check_storage_call(StorageCall::Change)?;
            self.rename_entry(rename, to, EntryDurability::DirectorySync);
        }
        Ok(())
    }

    pub fn list_directory(&self, path: &str) -> StorageResult<Vec<String>> {
        let disk = self.read_disk();
        let entries = disk.get_entries(disk.find_path(path)?);
        let names = entries.ok_or(StorageError::NotADirectory)?.keys();
        self.check_storage_read()?;
        Ok(names.cloned().collect())
    }

    pub fn get_path_metadata(&self, path: &str) -> StorageResult<Metadata> {
        let disk = self.read_disk();
        Ok(disk.get_metadata(disk.find_path(path)?))
    }

    pub fn open_path(
        &mut self,
        path: &str,
        access: Access,
        mode: OpenMode,
    ) -> StorageResult<FileHandle> {
        let file = match self.get_disk().check_open(path, access, mode)? {
            OpenTarget::Missing(entry) => {
                self.check_storage_call(StorageCall::Allocation)?;
                self.create_entry(entry, path, EntryDurability::DirectorySync)
            }
            OpenTarget::Existing(file) if mode == OpenMode::CreateOrTruncate => {
                self.check_storage_call(StorageCall::Change)?;
                self.set_inode_length(file, 0);
                file
            }
            OpenTarget::Existing(file) => file,
        };
        let owner = self.world.handler.process;
        Ok(self.get_disk_mut().open_handle(owner, file, access))
    }
}

/// Handles.
impl WorldContext<'_> {
    pub fn open_handle(&mut self, file: FileId, access: Access) -> StorageResult<FileHandle> {
        if !self.get_disk().is_linked_file(file) {
            return Err(StorageError::NotFound);
        }
        let owner = self.world.handler.process;
        Ok(self.get_disk_mut().open_handle(owner, file, access))
    }

    pub fn reopen_handle(
        &mut self,
        handle: FileHandle,
        access: Access,
    ) -> StorageResult<FileHandle> {
        let file = self.get_open_file(handle)?.file;
        if access != Access::Read && self.get_disk().is_directory(file) {
            return Err(StorageError::IsADirectory);
        }
        let owner = self.world.handler.process;
        Ok(self.get_disk_mut().open_handle(owner, file, access))
    }

    pub fn close_handle(&mut self, handle: FileHandle) -> StorageResult<()> {
        if self.get_open_file(handle)?.has_lock() {
            self.report_released_lock();
        }
        self.get_disk_mut().close_handle(handle);
        Ok(())
    }

    pub fn get_handle_metadata(&self, handle: FileHandle) -> StorageResult<Metadata> {
        let file = self.get_open_file(handle)?.file;
        Ok(self.read_disk().get_metadata(file))
    }

    pub fn get_file_attributes(&self, file: FileId) -> Option<FileAttributes> {
        self.get_disk().get_attributes(file)
    }

    pub fn set_file_attributes(&mut self, file: FileId, attributes: FileAttributes) {
        self.get_disk_mut().set_attributes(file, attributes);
    }

    pub fn read_handle(
        &self,
        handle: FileHandle,
        offset: u64,
        max_length: usize,
    ) -> StorageResult<&[u8]> {
        let open_file = self.get_open_file(handle)?;
        if open_file.access == Access::Write {
            return Err(StorageError::BadHandle);
        } else if self.get_disk().is_directory(open_file.file) {
            return Err(StorageError::IsADirectory);
        }
        self.check_storage_read()?;
        let content = self.read_disk().read_file(open_file.file);
        let available = &content[offset.min(content.len() as u64) as usize..];
        Ok(&available[..available.len().min(max_length)])
    }

    pub fn write_handle(
        &mut self,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
    ) -> StorageResult<()> {
        self.write_open_file(handle, offset, data, WriteAtomicity::Byte)
    }

    pub fn write_handle_sectors(
        &mut self,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
    ) -> StorageResult<()> {
        self.write_open_file(handle, offset, data, WriteAtomicity::Sector)
    }

    pub fn store_mapped_pages(
        &mut self,
        handle: FileHandle,
        offset: u64,
        content: &[u8],
    ) -> StorageResult<bool> {
        let mut has_changed = false;
        let file = self.get_writable_file(handle)?;
        let max_length = (self.get_disk().read_file(file).len() as u64).saturating_sub(offset);
        let pages = content[..content.len().min(max_length as usize)].chunks(PAGE_BYTES);
        for (page, offset) in pages.zip((offset as usize..).step_by(PAGE_BYTES)) {
            if !self.get_disk().read_file(file)[offset..].starts_with(page) {
                self.store_page(file, offset, page);
                has_changed = true;
            }
        }
        Ok(has_changed)
    }

    pub fn read_mapped_pages(&self, handle: FileHandle) -> StorageResult<&[u8]> {
        Ok(self.get_disk().read_file(self.get_open_file(handle)?.file))
    }

    pub fn set_handle_length(&mut self, handle: FileHandle, length: u64) -> StorageResult<()> {
        let open_file = self.get_open_file(handle)?;
        if open_file.access == Access::Read {
            return Err(StorageError::InvalidArgument);
        }
        check_length(length)?;
        let file = open_file.file;
        self.check_storage_call(StorageCall::Change)?;
        self.set_inode_length(file, length);
        Ok(())
    }

    pub fn start_handle_sync(&mut self, handle: FileHandle) -> StorageResult<SyncId> {
        self.start_range_sync(handle, 0..u64::MAX)
    }

    pub fn start_range_sync(
        &mut self,
        handle: FileHandle,
        range: Range<u64>,
    ) -> StorageResult<SyncId> {
        let scope = self.get_sync_scope(handle)?;
        let sync_number = self.allocate_sync_number();
        self.emit_page_sync(
            scope,
            PageRange::from_bytes(range),
            SyncCompletion::Unordered(sync_number),
        );
        Ok(SyncId(sync_number.into()))
    }

    pub fn sync_handle_blocking(&mut self, handle: FileHandle) -> StorageResult<()> {
        self.sync_range_blocking(handle, 0..u64::MAX)
    }

    pub fn sync_range_blocking(
        &mut self,
        handle: FileHandle,
        range: Range<u64>,
    ) -> StorageResult<()> {
        let scope = self.get_sync_scope(handle)?;
        self.check_blocking_sync(scope)?;
        self.emit_page_sync(
            scope,
            PageRange::from_bytes(range),
            SyncCompletion::Blocking,
        );
        Ok(())
    }

    pub fn try_lock_range(
        &mut self,
        handle: FileHandle,
        range: Range<u64>,
        mode: LockMode,
    ) -> StorageResult<()> {
        let owner = self.world.handler.process;
        (self.get_disk_mut()).set_lock(owner, handle, range, Some(mode))
    }

    pub fn find_conflicting_lock(
        &self,
        handle: FileHandle,
        range: Range<u64>,
        mode: LockMode,
    ) -> StorageResult<Option<(Range<u64>, LockMode)>> {
        let file = self.get_open_file(handle)?.file;
        let lock = (self.get_disk()).find_conflicting_lock(handle, file, &range, mode);
        Ok(lock.cloned())
    }

    pub fn list_handle_locks(
        &self,
        handle: FileHandle,
    ) -> StorageResult<Vec<(Range<u64>, LockMode)>> {
        Ok(self.get_open_file(handle)?.locks.clone())
    }

    pub fn unlock_range(&mut self, handle: FileHandle, range: Range<u64>) -> StorageResult<()> {
        let owner = self.world.handler.process;
        self.get_disk_mut().set_lock(owner, handle, range, None)?;
        self.report_released_lock();
        Ok(())
    }

    fn write_open_file(
        &mut self,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        atomicity: WriteAtomicity,
    ) -> StorageResult<()> {
        let file = self.get_writable_file(handle)?;
        if !data.is_empty() {
            let end = offset.saturating_add(data.len() as u64);
            check_length(end)?;
            self.check_storage_call(self.classify_write(file, end))?;
            self.write_inode(file, offset, data, atomicity);
        }
        Ok(())
    }

    fn get_writable_file(&self, handle: FileHandle) -> StorageResult<FileId> {
        let open_file = self.get_open_file(handle)?;
        (open_file.access != Access::Read)
            .then_some(open_file.file)
            .ok_or(StorageError::BadHandle)
    }

    fn report_released_lock(&mut self) {
        let handler = &self.world.handler;
        self.world
            .report_released_lock(handler.process, handler.cause);
    }

    fn get_open_file(&self, handle: FileHandle) -> StorageResult<&OpenFile> {
        (self.get_disk()).get_open_file(self.world.handler.process, handle)
    }

    fn get_sync_scope(&self, handle: FileHandle) -> StorageResult<SyncScope> {
        Ok(SyncScope::File(self.get_open_file(handle)?.file))
    }
}

fn check_length(length: u64) -> StorageResult<()> {
    (length <= MAX_FILE_BYTES)
        .then_some(())
        .ok_or(StorageError::FileTooLarge)
}
