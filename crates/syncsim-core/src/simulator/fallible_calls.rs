//! The calls of [`Context`] on named files and the key-value store that report storage errors.

use super::context::Context;
use super::pending::SyncCompletion;
use super::remote::link::forward_call;
use super::storage::{EntryDurability, FileId, SyncScope};
use super::storage_errors::StorageCall;
use crate::engine::file_system::StorageResult;

/// Each of these is the call without `try_`, but returns the errors of the fault `storage_error`.
impl Context<'_> {
    /// Like [`Context::open_file`].
    pub fn try_open_file(&mut self, name: &str) -> StorageResult<FileId> {
        forward_call!(mut self.try_open_file(name));
        let entry = self.get_disk().resolve_name(name);
        if let Some(file) = self.get_disk().find_entry(entry) {
            return Ok(file);
        }
        self.check_storage_call(StorageCall::Allocation)?;
        Ok(self.create_entry(entry, name, EntryDurability::AnySync))
    }

    /// Like [`Context::delete_file`].
    pub fn try_delete_file(&mut self, name: &str) -> StorageResult<()> {
        forward_call!(mut self.try_delete_file(name));
        if let Some((entry, file)) = self.find_named_file(name) {
            self.check_storage_call(StorageCall::Change)?;
            self.remove_entry(entry, file, name, EntryDurability::AnySync);
        }
        Ok(())
    }

    /// Like [`Context::read_file`].
    pub fn try_read_file(&self, file: FileId) -> StorageResult<&[u8]> {
        self.check_storage_read()?;
        Ok(self.read_file(file))
    }

    /// Like [`Context::write_file`].
    #[inline]
    pub fn try_write_file(&mut self, file: FileId, offset: u64, data: &[u8]) -> StorageResult<()> {
        forward_call!(mut self.try_write_file(file, offset, data));
        let end = offset.saturating_add(data.len() as u64);
        if self.check_file(file, end) {
            self.check_storage_call(self.classify_write(file, end))?;
            self.write_inode(file, offset, data);
        }
        Ok(())
    }

    /// Like [`Context::append_file`].
    #[inline]
    pub fn try_append_file(&mut self, file: FileId, data: &[u8]) -> StorageResult<()> {
        forward_call!(mut self.try_append_file(file, data));
        let length = self.get_disk().read_file(file).len();
        self.try_write_file(file, length as u64, data)
    }

    /// Like [`Context::get_value`].
    pub fn try_get_value(&self, key: &[u8]) -> StorageResult<Option<&[u8]>> {
        self.check_storage_read()?;
        Ok(self.get_value(key))
    }

    /// Like [`Context::scan_prefix`].
    pub fn try_scan_prefix<'s>(
        &'s self,
        prefix: &'s [u8],
    ) -> StorageResult<impl Iterator<Item = (&'s [u8], &'s [u8])>> {
        self.check_storage_read()?;
        Ok(self.scan_prefix(prefix))
    }

    /// Like [`Context::write_batch`]. A batch of deletions succeeds on a full disk.
    pub fn try_write_batch(&mut self, batch: &[(&[u8], Option<&[u8]>)]) -> StorageResult<()> {
        forward_call!(mut self.try_write_batch(batch));
        self.check_storage_call(Self::classify_batch(batch))?;
        self.apply_batch(batch);
        Ok(())
    }

    /// Like [`Context::sync_blocking`]. After an error, the unsynced writes in `scope` may have been
    /// undone.
    pub fn try_sync_blocking(&mut self, scope: SyncScope) -> StorageResult<()> {
        forward_call!(mut self.try_sync_blocking(scope));
        if self.check_scope(scope) {
            self.check_blocking_sync(scope)?;
            self.emit_sync(scope, SyncCompletion::Blocking);
        }
        Ok(())
    }
}
