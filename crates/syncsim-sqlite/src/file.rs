//! SQLite's files, on the running node's disk.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use libsqlite3_sys::{
    SQLITE_BUSY, SQLITE_CANTOPEN, SQLITE_FULL, SQLITE_IOERR, SQLITE_IOERR_DELETE,
    SQLITE_IOERR_DIR_FSYNC, SQLITE_IOERR_FSTAT, SQLITE_IOERR_FSYNC, SQLITE_IOERR_LOCK,
    SQLITE_IOERR_READ, SQLITE_IOERR_SHORT_READ, SQLITE_IOERR_TRUNCATE, SQLITE_IOERR_WRITE,
};
use syncsim::ambient::{get_node_local, try_get_node_local, try_with_context};
use syncsim::file_system::{Access, FileHandle, StorageError, StorageResult};
use syncsim::{Context, FileId, NodeId, SyncScope};

use crate::lock::{FileLock, LockLevel};
use crate::shared_memory::SharedMemory;

/// The error is a SQLite result code.
pub type VfsResult<T> = Result<T, i32>;

/// A crashed node's connections are closed without a context. Failing their I/O keeps SQLite from
/// checkpointing or rolling back, which a crashed process could not have done.
pub fn access_node<T>(function: impl FnOnce(&mut Context<'_>) -> T) -> VfsResult<T> {
    try_with_context(function).ok_or(SQLITE_IOERR)
}

/// Like [`access_node`], and turns an error of `function` into the code of SQLite's Unix VFS.
fn call_storage<T>(
    error_code: i32,
    function: impl FnOnce(&mut Context<'_>) -> StorageResult<T>,
) -> VfsResult<T> {
    access_node(function)?.map_err(|error| match error {
        StorageError::NoSpace if error_code == SQLITE_IOERR_WRITE => SQLITE_FULL,
        _ => error_code,
    })
}

/// What the handles of one file share.
#[derive(Default)]
pub struct SharedFile {
    pub lock: FileLock,
    memory: RefCell<Weak<SharedMemory>>,
}

thread_local! {
    /// The files that are open in any process, by node, index of the device and file.
    static SHARED_FILES: RefCell<BTreeMap<(NodeId, u32, FileId), Weak<SharedFile>>> = const { RefCell::new(BTreeMap::new()) };
}

/// The number of files that one start of a process has opened.
#[derive(Default)]
struct OpenedCount(Cell<u64>);

/// The files that one start of a process has open. Its end releases them, also if a connection has leaked.
#[derive(Default)]
struct ProcessFiles(RefCell<BTreeMap<FileHandle, Weak<SharedFile>>>);

impl Drop for ProcessFiles {
    fn drop(&mut self) {
        for (handle, shared) in self.0.take() {
            let Some(shared) = shared.upgrade() else {
                continue;
            };
            shared.lock.release(handle, LockLevel::Unlocked);
            if let Some(memory) = shared.memory.borrow().upgrade() {
                memory.locks.remove_handle(handle);
                memory.invalidate_header();
            }
        }
    }
}

pub struct OpenFile {
    pub handle: FileHandle,
    pub shared: Rc<SharedFile>,
    memory: Option<Rc<SharedMemory>>,
    name_to_delete: Option<String>,
    is_writable: bool,
}

#[derive(Clone, Copy)]
pub struct OpenOptions {
    pub may_create: bool,
    pub is_writable: bool,
    pub should_delete_on_close: bool,
}

impl OpenFile {
    /// Without a `name` it opens an empty temporary file.
    pub fn open(name: Option<&str>, options: OpenOptions) -> VfsResult<Self> {
        let count = try_get_node_local::<OpenedCount>().ok_or(SQLITE_CANTOPEN)?;
        let number = count.0.replace(count.0.get() + 1);
        let (node, process) =
            access_node(|context| (context.get_node_id(), context.get_process_plan().clone()))?;
        let path = name.map_or_else(
            || format!("sqlite-{}{number}.tmp", process.name),
            String::from,
        );
        let file = call_storage(SQLITE_CANTOPEN, |context| {
            if name.is_none() {
                // A crash may have left one behind.
                context.try_delete_file(&path)?;
            }
            match options.may_create {
                true => context.try_open_file(&path).map(Some),
                false => Ok(context.find_file(&path)),
            }
        })?;
        let file = file.ok_or(SQLITE_CANTOPEN)?;
        let access = match options.is_writable {
            true => Access::ReadWrite,
            false => Access::Read,
        };
        let handle = call_storage(SQLITE_CANTOPEN, |context| context.open_handle(file, access))?;
        let shared = SHARED_FILES.with_borrow_mut(|files| {
            files.retain(|_, shared| shared.strong_count() > 0);
            upgrade_or_create(files.entry((node, process.device.0, file)).or_default())
        });
        let files = get_node_local::<ProcessFiles>();
        files.0.borrow_mut().insert(handle, Rc::downgrade(&shared));
        Ok(Self {
            handle,
            shared,
            memory: None,
            name_to_delete: options.should_delete_on_close.then_some(path),
            is_writable: options.is_writable,
        })
    }

    /// Leaves the part of `buffer` beyond the end of the file unchanged.
    pub fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> VfsResult<()> {
        let length = call_storage(SQLITE_IOERR_READ, |context| {
            let bytes = context.read_handle(self.handle, offset, buffer.len())?;
            buffer[..bytes.len()].copy_from_slice(bytes);
            Ok(bytes.len())
        })?;
        (length == buffer.len())
            .then_some(())
            .ok_or(SQLITE_IOERR_SHORT_READ)
    }

    pub fn write_bytes(&self, offset: u64, data: &[u8]) -> VfsResult<()> {
        call_storage(SQLITE_IOERR_WRITE, |context| {
            context.write_handle_sectors(self.handle, offset, data)
        })
    }

    pub fn get_length(&self) -> VfsResult<u64> {
        call_storage(SQLITE_IOERR_FSTAT, |context| {
            Ok(context.get_handle_metadata(self.handle)?.length)
        })
    }

    pub fn set_length(&self, length: u64) -> VfsResult<()> {
        call_storage(SQLITE_IOERR_TRUNCATE, |context| {
            context.set_handle_length(self.handle, length)
        })
    }

    /// Returns at once, but the node's later effects wait for the sync, as they would for `fsync`.
    pub fn sync_data(&self) -> VfsResult<()> {
        call_storage(SQLITE_IOERR_FSYNC, |context| {
            context.sync_handle_blocking(self.handle)
        })
    }

    /// As with `fcntl`, a file that is open for reading only can have no lock above `Shared`.
    pub fn acquire_lock(&self, level: LockLevel) -> VfsResult<()> {
        let lock = &self.shared.lock;
        lock.acquire(self.handle, level)
            .then_some(())
            .ok_or(SQLITE_BUSY)?;
        if level > LockLevel::Shared && !self.is_writable {
            lock.release(self.handle, LockLevel::Shared);
            return Err(SQLITE_IOERR_LOCK);
        }
        Ok(())
    }

    /// Returns the file's WAL index, which is created if no handle has it mapped.
    pub fn map_memory(&mut self) -> &SharedMemory {
        let memory = &self.shared.memory;
        (self.memory).get_or_insert_with(|| upgrade_or_create(&mut memory.borrow_mut()))
    }

    pub fn get_mapped_memory(&self) -> Option<&SharedMemory> {
        self.memory.as_deref()
    }

    pub fn unmap_memory(&mut self) {
        if let Some(memory) = self.memory.take() {
            memory.locks.remove_handle(self.handle);
            // A crash undoes the writes that follow it in its handler, which the index may describe.
            if access_node(|_| ()).is_err() {
                memory.invalidate_header();
            }
        }
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        if let Some(files) = try_get_node_local::<ProcessFiles>() {
            files.0.borrow_mut().remove(&self.handle);
        }
        self.unmap_memory();
        self.shared.lock.release(self.handle, LockLevel::Unlocked);
        try_with_context(|context| context.close_handle(self.handle));
        if let Some(name) = &self.name_to_delete {
            try_with_context(|context| context.try_delete_file(name));
        }
    }
}

pub fn delete_file(name: &str, should_sync_directory: bool) -> VfsResult<()> {
    call_storage(SQLITE_IOERR_DELETE, |context| context.try_delete_file(name))?;
    if should_sync_directory {
        call_storage(SQLITE_IOERR_DIR_FSYNC, |context| {
            context.try_sync_blocking(SyncScope::Directory)
        })?;
    }
    Ok(())
}

/// An empty file counts as missing, as in SQLite's Unix VFS.
pub fn has_content(name: &str) -> VfsResult<bool> {
    access_node(|context| {
        (context.find_file(name)).is_some_and(|file| !context.read_file(file).is_empty())
    })
}

fn upgrade_or_create<T: Default>(weak: &mut Weak<T>) -> Rc<T> {
    let strong = weak.upgrade().unwrap_or_default();
    *weak = Rc::downgrade(&strong);
    strong
}
