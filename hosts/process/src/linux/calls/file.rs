//! The calls on open files and directories.

use std::ops::Range;

use libc::{EBADF, EINVAL, ENOTDIR, ESPIPE};
use syncsim_core::engine::FileId;
use syncsim_core::engine::SyncScope;
use syncsim_core::engine::file_system::{Access, FileHandle, OpenMode, StorageError};
use syncsim_core::random::RandomKey;

use super::call::Call;
use crate::linux::kernel::description::{DescriptionId, DiskFile, Object};
use crate::linux::kernel::error::{CallError, CallResult, fail_with, require};
use crate::linux::kernel::file_tree::is_on_disk;
use crate::linux::kernel::thread::WaitKey;
use crate::manifest::normalize_path;

/// The offset of the name in `linux_dirent64`.
const NAME_OFFSET: usize = 19;
const WHOLE_FILE: Range<u64> = 0..u64::MAX;

impl Call<'_, '_> {
    pub fn write_file(
        &mut self,
        id: DescriptionId,
        opened: DiskFile,
        bytes: &[u8],
        offset: Option<u64>,
    ) -> CallResult {
        self.kernel.flush_mapped_files(self.context);
        let description = self.kernel.get_description(id);
        let flags = description.status_flags;
        let start = match flags & libc::O_APPEND {
            0 => offset.unwrap_or(description.offset),
            _ => self.context.get_handle_metadata(opened.handle)?.length,
        };
        self.context
            .write_handle_sectors(opened.handle, start, bytes)?;
        if offset.is_none() && !bytes.is_empty() {
            description.offset = start + bytes.len() as u64;
        }
        if let Some(object) = self.kernel.find_mapped_file(opened.file) {
            object.write_bytes(start, bytes);
        }
        self.record_modification(opened)?;
        let length = bytes.len() as u64;
        if flags & libc::O_DSYNC == 0 || length == 0 {
            return Ok(length);
        }
        self.wait_for_sync(opened.handle, start..start + length, length)
    }

    /// `lseek`.
    pub fn seek_descriptor(&mut self, number: i32, offset: i64, origin: i32) -> CallResult {
        let id = self.find_description_id(number)?;
        let length = self.describe_description(id)?.length;
        let description = self.kernel.get_description(id);
        match description.object {
            Object::Pipe(_) | Object::Socket(_) => return fail_with(ESPIPE),
            Object::Device(_) => return Ok(0),
            ref object if !object.is_seekable() => return Ok(0),
            _ => {}
        }
        let position = match origin {
            libc::SEEK_SET => Some(offset),
            libc::SEEK_CUR => offset.checked_add_unsigned(description.offset),
            libc::SEEK_END => offset.checked_add_unsigned(length),
            libc::SEEK_DATA | libc::SEEK_HOLE if offset as u64 >= length => {
                return fail_with(libc::ENXIO);
            }
            libc::SEEK_DATA => Some(offset),
            libc::SEEK_HOLE => Some(length as i64),
            _ => None,
        };
        description.offset = position
            .filter(|&value| value >= 0)
            .ok_or(CallError::Errno(EINVAL))? as u64;
        Ok(description.offset)
    }

    /// `ftruncate`.
    pub fn truncate_descriptor(&mut self, number: i32, length: i64) -> CallResult {
        require(length >= 0, EINVAL)?;
        match self.find_description(number)?.object {
            Object::DiskFile(opened) => self.set_file_length(opened, length as u64),
            _ => fail_with(EINVAL),
        }
    }

    pub fn set_file_length(&mut self, opened: DiskFile, length: u64) -> CallResult {
        self.kernel.flush_mapped_files(self.context);
        self.context.set_handle_length(opened.handle, length)?;
        if let Some(object) = self.kernel.find_mapped_file(opened.file) {
            object.set_length(length);
        }
        self.record_modification(opened)?;
        Ok(0)
    }

    /// `fallocate`. No space is reserved, and holes are not supported, as on some file systems.
    pub fn allocate_file(
        &mut self,
        number: i32,
        mode: i32,
        offset: i64,
        length: i64,
    ) -> CallResult {
        let description = self.find_description(number)?;
        require(offset >= 0 && length > 0, EINVAL)?;
        require(mode & !libc::FALLOC_FL_KEEP_SIZE == 0, libc::EOPNOTSUPP)?;
        require(description.is_writable(), EBADF)?;
        let Object::DiskFile(opened) = description.object else {
            return fail_with(libc::ENODEV);
        };
        let end = offset as u64 + length as u64;
        if mode == 0 && end > self.context.get_handle_metadata(opened.handle)?.length {
            self.set_file_length(opened, end)?;
        }
        Ok(0)
    }

    /// `fsync` and `fdatasync`. Only the calling thread waits.
    pub fn sync_descriptor(&mut self, number: i32) -> CallResult {
        let description = self.find_description(number)?;
        require(description.status_flags & libc::O_PATH == 0, EBADF)?;
        match description.object {
            Object::DiskFile(opened) => self.wait_for_sync(opened.handle, WHOLE_FILE, 0),
            Object::Directory(ref directory) if is_on_disk(&directory.path) => {
                let path = directory.path.clone();
                match self
                    .context
                    .open_path(&path, Access::Read, OpenMode::Existing)
                {
                    Err(StorageError::NotFound) => Ok(0),
                    handle => self.sync_and_close(handle?),
                }
            }
            Object::Directory(_) | Object::ImageFile(_) => Ok(0),
            _ => fail_with(EINVAL),
        }
    }

    pub fn sync_mapped_range(&mut self, file: FileId, range: Range<u64>) -> CallResult {
        self.wait_for_sync(self.kernel.mapping_handles[&file], range, 0)
    }

    /// `sync` and `syncfs`.
    pub fn sync_disk(&mut self) -> CallResult {
        self.kernel.flush_mapped_files(self.context);
        let sync = self.context.start_sync(SyncScope::All);
        Err(self.block_for_result(WaitKey::Sync(sync)))
    }

    /// `getdents64`.
    pub fn read_directory(&mut self, number: i32, output: u64, max_length: u32) -> CallResult {
        let id = self.find_description_id(number)?;
        let description = self.kernel.get_description(id);
        let start_index = description.offset as usize;
        let Object::Directory(directory) = &mut description.object else {
            return fail_with(ENOTDIR);
        };
        let path = directory.path.clone();
        let mut names = std::mem::take(&mut directory.names);
        if start_index == 0 {
            names = vec![".".into(), "..".into()];
            names.extend(
                self.kernel
                    .list_names(self.context, self.process_id, &path)?,
            );
            // As on ext4, the order is that of a salted hash. The salt differs between starts.
            let salt = RandomKey(self.kernel.main_process_id.into());
            names[2..].sort_by_cached_key(|name| salt.derive_named(name).0);
        }
        let mut bytes = Vec::new();
        let mut end_index = start_index;
        while let Some(name) = names.get(end_index) {
            let length = (NAME_OFFSET + name.len() + 1).next_multiple_of(8);
            if bytes.len() + length > max_length as usize {
                break;
            }
            end_index += 1;
            let path = normalize_path(&path, name);
            // An entry that has been removed since the listing is skipped.
            if let Ok(entry) = self.kernel.find_entry(self.context, self.process_id, &path) {
                let status = self.describe_entry(&entry, &path);
                let end = bytes.len() + length;
                bytes.extend(
                    [status.inode, end_index as u64]
                        .map(u64::to_le_bytes)
                        .as_flattened(),
                );
                bytes.extend((length as u16).to_le_bytes());
                bytes.push((status.attributes.mode >> 12) as u8);
                bytes.extend(name.as_bytes());
                bytes.resize(end, 0);
            }
        }
        let has_ended = end_index >= names.len();
        let description = self.kernel.get_description(id);
        description.offset = end_index as u64;
        if let Object::Directory(directory) = &mut description.object {
            directory.names = names;
        }
        require(has_ended || !bytes.is_empty(), EINVAL)?;
        self.memory.write_bytes(output, &bytes)?;
        Ok(bytes.len() as u64)
    }

    fn record_modification(&mut self, opened: DiskFile) -> CallResult<()> {
        let metadata = self.context.get_handle_metadata(opened.handle)?;
        self.kernel.record_modification(self.context, metadata);
        if !self.kernel.watch_queues.is_empty()
            && let Some(path) = self.kernel.file_paths.get(&opened.file).cloned()
        {
            self.kernel.report_path_event(&path, libc::IN_MODIFY, 0);
        }
        Ok(())
    }

    fn sync_and_close(&mut self, handle: FileHandle) -> CallResult {
        let result = self.wait_for_sync(handle, WHOLE_FILE, 0);
        self.context.close_handle(handle)?;
        result
    }

    /// Returns `value` from the call once a new sync of `range` has completed.
    fn wait_for_sync(&mut self, handle: FileHandle, range: Range<u64>, value: u64) -> CallResult {
        self.kernel.flush_mapped_files(self.context);
        let sync = self.context.start_range_sync(handle, range)?;
        self.get_pending_call().transferred_bytes = value;
        Err(self.block_for_result(WaitKey::Sync(sync)))
    }
}
