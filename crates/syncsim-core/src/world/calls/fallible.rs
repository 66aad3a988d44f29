//! The calls of [`WorldContext`] on named files and the key-value store that report storage errors.

use super::WorldContext;
use crate::engine::file_system::{StorageError, StorageResult};
use crate::engine::{FileId, SyncScope};
use crate::world::scheduler::pending::SyncCompletion;
use crate::world::storage::errors::StorageCall;
use crate::world::storage::{EntryDurability, WriteAtomicity};

/// Each of these is the call without `try_`, but returns the errors of the fault `storage_error`.
impl WorldContext<'_> {
    pub fn try_open_file(&mut self, name: &str) -> StorageResult<FileId> {
        let entry = self.get_disk().resolve_name(name);
        if let Some(file) = self.get_disk().find_entry(entry) {
            return Ok(file);
        }
        self.check_storage_call(StorageCall::Allocation)?;
        Ok(self.create_entry(entry, name, EntryDurability::AnySync))
    }

    pub fn try_delete_file(&mut self, name: &str) -> StorageResult<()> {
        if let Some((entry, file)) = self.find_named_file(name) {
            self.check_storage_call(StorageCall::Change)?;
            self.remove_entry(entry, file, name, EntryDurability::AnySync);
        }
        Ok(())
    }

    #[inline]
    pub fn try_write_file(&mut self, file: FileId, offset: u64, data: &[u8]) -> StorageResult<()> {
        let end = offset.saturating_add(data.len() as u64);
        if self.check_file(file, end) {
            self.check_storage_call(self.classify_write(file, end))?;
            self.write_inode(file, offset, data, WriteAtomicity::Byte);
        }
        Ok(())
    }

    #[inline]
    pub fn try_append_file(&mut self, file: FileId, data: &[u8]) -> StorageResult<()> {
        let length = self.get_disk().read_file(file).len();
        self.try_write_file(file, length as u64, data)
    }

    pub fn try_set_file_length(&mut self, file: FileId, length: u64) -> StorageResult<()> {
        if self.check_file(file, length) {
            self.check_storage_call(StorageCall::Change)?;
            self.set_inode_length(file, length);
        }
        Ok(())
    }

    pub fn try_rename_file(&mut self, from: &str, to: &str) -> StorageResult<()> {
        let (source, file) = self.find_named_file(from).ok_or(StorageError::NotFound)?;
        let rename = self
            .prepare_rename(source, file, to)
            .ok_or(StorageError::IsADirectory)?;
        self.check_storage_call(StorageCall::Change)?;
        self.rename_entry(rename, to, EntryDurability::AnySync);
        Ok(())
    }

    pub fn try_write_batch(&mut self, batch: &[(&[u8], Option<&[u8]>)]) -> StorageResult<()> {
        self.check_storage_call(Self::classify_batch(batch))?;
        self.apply_batch(batch);
        Ok(())
    }

    pub fn try_sync_blocking(&mut self, scope: SyncScope) -> StorageResult<()> {
        if self.check_scope(scope) {
            self.check_blocking_sync(scope)?;
            self.emit_sync(scope, SyncCompletion::Blocking);
        }
        Ok(())
    }
}
