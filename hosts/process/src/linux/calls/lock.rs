//! Record locks and `flock`, on the locks of the device's disk.

use std::ops::Range;

use libc::{EAGAIN, EBADF, EINVAL, F_RDLCK, F_UNLCK, F_WRLCK};
use syncsim_core::engine::file_system::{
    Access, FIRST_FLOCK_OFFSET, FileHandle, LockMode, OpenMode, StorageError,
};

use super::call::Call;
use crate::linux::kernel::description::{DiskFile, Object};
use crate::linux::kernel::error::{CallError, CallResult, fail_with, require};
use crate::linux::kernel::lock_wait::{LockWait, RecordLock};
use crate::linux::kernel::thread::WaitKey;

/// Record locks end here.
const MAX_OFFSET: u64 = FIRST_FLOCK_OFFSET;
/// `flock` is independent of record locks, so it has a range beyond theirs.
const FLOCK_RANGE: Range<u64> = MAX_OFFSET..MAX_OFFSET + 1;

impl Call<'_, '_> {
    /// The commands of `fcntl` that take a `struct flock`.
    pub fn lock_record(&mut self, number: i32, command: i32, address: u64) -> CallResult {
        let [header, start, length, _] = self.memory.read_value::<[i64; 4]>(address)?;
        let mode = match i32::from(header as i16) {
            F_RDLCK => Some(LockMode::Shared),
            F_WRLCK => Some(LockMode::Exclusive),
            F_UNLCK => None,
            _ => return fail_with(EINVAL),
        };
        let range = self.resolve_lock_range(number, (header >> 16) as i16, start, length)?;
        let is_query = matches!(command, libc::F_GETLK | libc::F_OFD_GETLK);
        let description = self.find_description(number)?;
        let has_access = match mode {
            Some(LockMode::Shared) => description.is_readable(),
            Some(LockMode::Exclusive) => description.is_writable(),
            None => true,
        };
        require(has_access || is_query, EBADF)?;
        let Object::DiskFile(opened) = description.object else {
            // Nothing can write another kind of file, so no lock on it conflicts.
            return if is_query {
                self.report_lock(address, None)
            } else {
                Ok(0)
            };
        };
        let handle = match command {
            libc::F_OFD_GETLK | libc::F_OFD_SETLK | libc::F_OFD_SETLKW => opened.handle,
            _ => self.get_process_lock_handle(opened)?,
        };
        let create_lock = |(range, mode)| RecordLock {
            file: opened.file,
            range,
            mode,
        };
        if is_query {
            let mode = mode.ok_or(CallError::Errno(EINVAL))?;
            let lock = self.context.find_conflicting_lock(handle, range, mode)?;
            return self.report_lock(address, lock.map(create_lock));
        }
        if let (libc::F_SETLKW, Some(mode)) = (command, mode)
            && self
                .context
                .find_conflicting_lock(handle, range.clone(), mode)?
                .is_some()
        {
            return self.wait_for_record_lock(create_lock((range, mode)));
        }
        self.set_lock(
            handle,
            range,
            mode,
            matches!(command, libc::F_SETLKW | libc::F_OFD_SETLKW),
        )
    }

    /// `flock`.
    pub fn lock_file(&mut self, number: i32, operation: i32) -> CallResult {
        let mode = match operation & !libc::LOCK_NB {
            libc::LOCK_SH => Some(LockMode::Shared),
            libc::LOCK_EX => Some(LockMode::Exclusive),
            libc::LOCK_UN => None,
            _ => return fail_with(EINVAL),
        };
        let id = self.find_description_id(number)?;
        let object = &self.kernel.get_description(id).object;
        let (file_handle, range) = match object {
            Object::DiskFile(opened) => (Some(opened.handle), FLOCK_RANGE),
            // A directory or a file of the build is locked as one byte of the disk's root directory.
            _ if object.is_seekable() => {
                let offset = FIRST_FLOCK_OFFSET + self.describe_description(id)?.inode;
                (None, offset..offset + 1)
            }
            _ => return Ok(0),
        };
        let handle = match (self.kernel.flock_handles.get(&id), file_handle) {
            (Some(&handle), _) => handle,
            (None, Some(handle)) => self.context.reopen_handle(handle, Access::ReadWrite)?,
            (None, None) => self
                .context
                .open_path("/", Access::Read, OpenMode::Existing)?,
        };
        self.kernel.flock_handles.insert(id, handle);
        let held_mode = self
            .context
            .list_handle_locks(handle)?
            .pop()
            .map(|(_, mode)| mode);
        if held_mode == mode {
            return Ok(0);
        } else if held_mode.is_some() {
            // A conversion releases the old lock first.
            self.set_lock(handle, range.clone(), None, false)?;
        }
        let result = self.set_lock(handle, range, mode, operation & libc::LOCK_NB == 0);
        if result == Err(CallError::Blocked) {
            self.pin_descriptor(id);
            self.hold_description(id);
        }
        result
    }

    fn wait_for_record_lock(&mut self, requested_lock: RecordLock) -> CallResult {
        let settings = &self.kernel.settings;
        let wait = settings.lock_waits.register_wait(LockWait {
            device: settings.device,
            owner: (self.context.get_device_session().own_start, self.process_id),
            requested_lock,
            held_locks: self.list_record_locks(self.process_id),
        });
        require(wait.is_some(), libc::EDEADLK)?;
        let error = self.block_on_lock();
        self.get_thread().lock_wait = wait.filter(|_| error == CallError::Blocked);
        Err(error)
    }

    fn block_on_lock(&mut self) -> CallError {
        self.context.watch_locks();
        self.block([WaitKey::Lock], true)
    }

    fn list_record_locks(&self, process_id: u32) -> Vec<RecordLock> {
        let handles = self.kernel.processes[&process_id].lock_handles.iter();
        let locks = handles.flat_map(|(&file, &handle)| {
            let locks = self.context.list_handle_locks(handle).unwrap_or_default();
            (locks.into_iter()).map(move |(range, mode)| RecordLock { file, range, mode })
        });
        locks.collect()
    }

    /// Returns the one handle that holds all record locks of this process on the file.
    fn get_process_lock_handle(&mut self, opened: DiskFile) -> CallResult<FileHandle> {
        if let Some(&handle) = self.get_process().lock_handles.get(&opened.file) {
            return Ok(handle);
        }
        let handle = self
            .context
            .reopen_handle(opened.handle, Access::ReadWrite)?;
        self.get_process().lock_handles.insert(opened.file, handle);
        Ok(handle)
    }

    fn set_lock(
        &mut self,
        handle: FileHandle,
        range: Range<u64>,
        mode: Option<LockMode>,
        may_wait: bool,
    ) -> CallResult {
        let result = match mode {
            Some(mode) => self.context.try_lock_range(handle, range, mode),
            None => self.context.unlock_range(handle, range),
        };
        if result == Err(StorageError::Locked) {
            require(may_wait, EAGAIN)?;
            return Err(self.block_on_lock());
        }
        result?;
        self.kernel.wake_waiters(WaitKey::Lock, None);
        Ok(0)
    }

    fn resolve_lock_range(
        &mut self,
        number: i32,
        origin: i16,
        start: i64,
        length: i64,
    ) -> CallResult<Range<u64>> {
        let id = self.find_description_id(number)?;
        let base = match origin.into() {
            libc::SEEK_SET => 0,
            libc::SEEK_CUR => self.kernel.get_description(id).offset,
            libc::SEEK_END => self.describe_description(id)?.length,
            _ => return fail_with(EINVAL),
        };
        let start = start.saturating_add_unsigned(base);
        let first = start.saturating_add(length.min(0));
        require(first >= 0, EINVAL)?;
        let end = match length {
            0 => MAX_OFFSET,
            _ => (start as u64 + length.max(0) as u64).min(MAX_OFFSET),
        };
        Ok(first as u64..end)
    }

    fn report_lock(&mut self, address: u64, lock: Option<RecordLock>) -> CallResult {
        match lock {
            None => self.memory.write_value(address, F_UNLCK as i16)?,
            Some(lock) => {
                // The holder's ID is -1 for the lock of a description, and for that of another node.
                let holder_id = self
                    .kernel
                    .processes
                    .keys()
                    .copied()
                    .find(|&process_id| self.list_record_locks(process_id).contains(&lock));
                let RecordLock { range, mode, .. } = lock;
                let kind = if mode == LockMode::Shared {
                    F_RDLCK
                } else {
                    F_WRLCK
                };
                let length = if range.end == MAX_OFFSET {
                    0
                } else {
                    range.end - range.start
                };
                self.memory.write_value(
                    address,
                    [
                        kind as u64,
                        range.start,
                        length,
                        holder_id.unwrap_or(u32::MAX).into(),
                    ],
                )?;
            }
        }
        Ok(0)
    }
}
