//! The calls of [`WorldContext`] on named files and the key-value store, and the effects of all changes of
//! the disk.

use xxhash_rust::xxh3::xxh3_64;

use super::WorldContext;
use crate::engine::{FileId, SyncId, SyncScope};
use crate::world::process::handler::Choice;
use crate::world::scheduler::pending::{Effect, StorageEffect, StorageOperation, SyncCompletion};
use crate::world::storage::errors::StorageCall;
use crate::world::storage::{
    Disk, EntryDurability, EntryName, KEY_VALUE_FILE, PageRange, Rename, WriteAtomicity,
};

/// The largest simulated file.
pub(super) const MAX_FILE_BYTES: u64 = 1 << 30;

/// Files, the key-value store and syncs. Under the fault `storage_error` these reads never fail, and a
/// change or a blocking sync that fails calls `exit_process`.
impl WorldContext<'_> {
    pub fn open_file(&mut self, name: &str) -> FileId {
        let entry = self.get_disk().resolve_name(name);
        (self.get_disk().find_entry(entry)).unwrap_or_else(|| {
            self.require_storage_call(StorageCall::Allocation);
            self.create_entry(entry, name, EntryDurability::AnySync)
        })
    }

    pub fn find_file(&self, name: &str) -> Option<FileId> {
        self.find_named_file(name).map(|(_, file)| file)
    }

    pub fn list_files(&self) -> Vec<String> {
        self.read_disk().list_files()
    }

    #[inline]
    pub fn read_file(&self, file: FileId) -> &[u8] {
        read_linked_file(self.read_disk(), file)
    }

    #[inline]
    pub fn write_file(&mut self, file: FileId, offset: u64, data: &[u8]) {
        let end = offset.saturating_add(data.len() as u64);
        if self.check_file(file, end) {
            self.require_storage_call(self.classify_write(file, end));
            self.write_inode(file, offset, data, WriteAtomicity::Byte);
        }
    }

    #[inline]
    pub fn append_file(&mut self, file: FileId, data: &[u8]) {
        let length = read_linked_file(&self.get_device().disk, file).len();
        self.write_file(file, length as u64, data);
    }

    pub fn set_file_length(&mut self, file: FileId, length: u64) {
        if self.check_file(file, length) {
            self.require_storage_call(StorageCall::Change);
            self.set_inode_length(file, length);
        }
    }

    pub fn delete_file(&mut self, name: &str) {
        if let Some((entry, file)) = self.find_named_file(name) {
            self.require_storage_call(StorageCall::Change);
            self.remove_entry(entry, file, name, EntryDurability::AnySync);
        }
    }

    pub fn rename_file(&mut self, from: &str, to: &str) {
        let Some((source, file)) = self.find_named_file(from) else {
            return self.report_misuse(
                "missing_file",
                format_args!("renamed {from:?}, which does not exist"),
            );
        };
        let Some(rename) = self.prepare_rename(source, file, to) else {
            return self.report_misuse(
                "is_a_directory",
                format_args!("renamed the file {from:?} to the directory {to:?}"),
            );
        };
        self.require_storage_call(StorageCall::Change);
        self.rename_entry(rename, to, EntryDurability::AnySync);
    }

    /// Returns `None` if `to` is a directory.
    pub(super) fn prepare_rename<'n>(
        &self,
        from: EntryName<'n>,
        file: FileId,
        to: &'n str,
    ) -> Option<Rename<'n>> {
        let disk = self.get_disk();
        let to = disk.resolve_name(to);
        let is_directory = (disk.find_entry(to)).is_some_and(|target| disk.is_directory(target));
        (!is_directory).then_some(Rename { file, from, to })
    }

    pub fn get_value(&self, key: &[u8]) -> Option<&[u8]> {
        self.read_disk().get_value(key)
    }

    pub fn scan_prefix<'s>(
        &'s self,
        prefix: &'s [u8],
    ) -> impl Iterator<Item = (&'s [u8], &'s [u8])> {
        self.read_disk().scan_prefix(prefix)
    }

    pub fn write_batch(&mut self, batch: &[(&[u8], Option<&[u8]>)]) {
        self.require_storage_call(Self::classify_batch(batch));
        self.apply_batch(batch);
    }

    pub(super) fn classify_batch(batch: &[(&[u8], Option<&[u8]>)]) -> StorageCall {
        match batch.iter().any(|(_, value)| value.is_some()) {
            true => StorageCall::Allocation,
            false => StorageCall::Change,
        }
    }

    /// Returns the kind of a write to `file` that ends at the offset `end`.
    #[inline]
    pub(super) fn classify_write(&self, file: FileId, end: u64) -> StorageCall {
        match end > self.get_disk().read_file(file).len() as u64 {
            true => StorageCall::Allocation,
            false => StorageCall::Change,
        }
    }

    pub(super) fn apply_batch(&mut self, batch: &[(&[u8], Option<&[u8]>)]) {
        let world = &mut *self.world;
        let device = world.processes[world.handler.process].get_device();
        world.devices[device]
            .disk
            .write_batch(batch, &mut world.scratch_buffer);
        let length = world.scratch_buffer.len();
        let content_hash = xxh3_64(&world.scratch_buffer);
        let has_deletion = batch.iter().any(|(_, value)| value.is_none());
        let operation = if has_deletion {
            StorageOperation::WriteWithDeletion
        } else {
            StorageOperation::Write
        };
        self.emit_storage_change(operation, KEY_VALUE_FILE, 0, length, content_hash);
    }

    pub fn start_sync(&mut self, scope: SyncScope) -> SyncId {
        let sync_number = self.allocate_sync_number();
        if self.check_scope(scope) {
            self.emit_sync(scope, SyncCompletion::Ordered(sync_number));
        }
        SyncId(sync_number.into())
    }

    pub fn sync_blocking(&mut self, scope: SyncScope) {
        if self.check_scope(scope) {
            let failed_call = self.require_storage_call(StorageCall::Sync);
            if let Some(loss) = failed_call.and_then(|call| call.find_write_loss(scope)) {
                let process = &mut self.world.processes[self.world.handler.process];
                process.storage_history.exit_loss = Some(loss);
            }
            self.emit_sync(scope, SyncCompletion::Blocking);
        }
    }

    pub(super) fn find_named_file<'n>(&self, name: &'n str) -> Option<(EntryName<'n>, FileId)> {
        let disk = self.get_disk();
        let entry = disk.resolve_name(name);
        let file = disk.find_entry(entry)?;
        disk.is_linked_file(file).then_some((entry, file))
    }

    #[inline]
    pub(super) fn check_scope(&mut self, scope: SyncScope) -> bool {
        !matches!(scope, SyncScope::File(file) if !self.check_file(file, 0))
    }
}

/// The changes of the disk, with their effects. The caller has validated the arguments.
impl WorldContext<'_> {
    pub(super) fn create_entry(
        &mut self,
        entry: EntryName<'_>,
        path: &str,
        durability: EntryDurability,
    ) -> FileId {
        let file = self.get_disk_mut().create_file(entry, durability);
        self.emit_directory_change(StorageOperation::Create, file, path);
        file
    }

    pub(in crate::world) fn remove_entry(
        &mut self,
        entry: EntryName<'_>,
        file: FileId,
        path: &str,
        durability: EntryDurability,
    ) {
        self.get_disk_mut().remove_entry(entry, durability);
        self.emit_directory_change(StorageOperation::Delete, file, path);
    }

    pub(in crate::world) fn rename_entry(
        &mut self,
        rename: Rename<'_>,
        new_path: &str,
        durability: EntryDurability,
    ) {
        self.get_disk_mut()
            .rename_entry(rename.from, rename.to, durability);
        self.emit_directory_change(StorageOperation::Rename, rename.file, new_path);
    }

    #[inline]
    pub(super) fn write_inode(
        &mut self,
        file: FileId,
        offset: u64,
        data: &[u8],
        atomicity: WriteAtomicity,
    ) {
        self.get_disk_mut()
            .write_file(file, offset as usize, data, atomicity);
        self.emit_storage_change(
            StorageOperation::Write,
            file,
            offset as u32,
            data.len(),
            xxh3_64(data),
        );
    }

    pub(super) fn store_page(&mut self, file: FileId, offset: usize, page: &[u8]) {
        let now = self.world.now;
        let is_write = self.get_disk_mut().store_page(file, offset, page, now);
        let had_used_disk = self.world.handler.output.has_used_disk;
        let operation = StorageOperation::Store;
        self.emit_storage_change(operation, file, offset as u32, page.len(), xxh3_64(page));
        self.world.handler.output.has_used_disk = had_used_disk || is_write;
    }

    pub(super) fn set_inode_length(&mut self, file: FileId, length: u64) {
        self.get_disk_mut().set_file_length(file, length as usize);
        self.emit_storage_change(StorageOperation::Truncate, file, length as u32, 0, 0);
    }

    #[inline]
    pub(super) fn allocate_sync_number(&mut self) -> u32 {
        let process = &mut self.world.processes[self.world.handler.process];
        process.running_syncs.allocate_number()
    }

    pub(super) fn emit_sync(&mut self, scope: SyncScope, completion: SyncCompletion) {
        self.emit_page_sync(scope, PageRange::ALL, completion);
    }

    pub(super) fn emit_page_sync(
        &mut self,
        scope: SyncScope,
        pages: PageRange,
        completion: SyncCompletion,
    ) {
        self.world.handler.output.has_used_disk |= self.get_disk_mut().take_has_new_changes();
        let cause = self.world.derive_choice(Choice::Sync);
        self.world.emit_effect(
            Effect::StartSync {
                scope,
                pages,
                completion,
            },
            cause,
        );
    }

    #[inline]
    pub(super) fn get_disk(&self) -> &Disk {
        &self.get_device().disk
    }

    /// Returns the disk for a call that hands stored data to the engine.
    #[inline]
    pub(super) fn read_disk(&self) -> &Disk {
        if !self.world.processes[self.world.handler.process].has_read_storage {
            self.world.unrecorded_read.set(true);
        }
        &self.get_device().disk
    }

    #[inline]
    pub(super) fn get_disk_mut(&mut self) -> &mut Disk {
        &mut self.world.get_device_mut(self.world.handler.process).disk
    }

    /// Returns whether `file` exists and may be `length` bytes long.
    #[inline]
    pub(super) fn check_file(&mut self, file: FileId, length: u64) -> bool {
        if !self.get_device().disk.is_linked_file(file) {
            self.report_misuse(
                "missing_file",
                format_args!("used {file:?}, which is deleted or was never opened"),
            );
        } else if length > MAX_FILE_BYTES {
            self.report_misuse(
                "file_too_large",
                format_args!("a file of {length} bytes exceeds the limit of {MAX_FILE_BYTES}"),
            );
        } else {
            return true;
        }
        false
    }

    pub(super) fn emit_directory_change(
        &mut self,
        operation: StorageOperation,
        file: FileId,
        name: &str,
    ) {
        self.emit_storage_change(operation, file, 0, 0, xxh3_64(name.as_bytes()));
    }

    #[inline]
    fn emit_storage_change(
        &mut self,
        operation: StorageOperation,
        file: FileId,
        offset: u32,
        length: usize,
        content_hash: u64,
    ) {
        self.world.handler.output.has_used_disk = true;
        let effect = StorageEffect {
            operation,
            file,
            offset,
            length: length as u32,
            content_hash,
        };
        self.world
            .emit_effect(Effect::Storage(effect), self.world.handler.cause);
    }
}

#[inline]
fn read_linked_file(disk: &Disk, file: FileId) -> &[u8] {
    if disk.is_linked_file(file) {
        disk.read_file(file)
    } else {
        &[]
    }
}
