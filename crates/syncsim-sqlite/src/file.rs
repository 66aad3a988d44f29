//! SQLite's files, on the running node's disk.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use libsqlite3_sys::{
    SQLITE_BUSY, SQLITE_CANTOPEN, SQLITE_IOERR, SQLITE_IOERR_LOCK, SQLITE_IOERR_SHORT_READ,
    SQLITE_IOERR_TRUNCATE, SQLITE_IOERR_WRITE,
};
use syncsim::ambient::{try_get_node_local, try_with_context};
use syncsim::{Context, FileId, SyncScope};

use crate::lock::{FileLock, HandleId, LockLevel};
use crate::shared_memory::SharedMemory;

/// The error is a SQLite result code.
pub type VfsResult<T> = Result<T, i32>;

/// A crashed node's connections are closed without a context. Failing their I/O keeps SQLite from
/// checkpointing or rolling back, which a crashed process could not have done.
pub fn access_node<T>(function: impl FnOnce(&mut Context<'_>) -> T) -> VfsResult<T> {
    try_with_context(function).ok_or(SQLITE_IOERR)
}

/// What the handles of one file share.
#[derive(Default)]
pub struct SharedFile {
    pub lock: FileLock,
    memory: RefCell<Weak<SharedMemory>>,
    /// As on Unix, a deleted file stays usable through its open handles. No crash can keep it.
    deleted_content: RefCell<Option<Vec<u8>>>,
}

/// The open files of one start of a node.
#[derive(Default)]
struct FileTable {
    files: RefCell<BTreeMap<FileId, Weak<SharedFile>>>,
    next_handle: Cell<HandleId>,
}

pub struct OpenFile {
    file: FileId,
    pub handle: HandleId,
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
        let table = try_get_node_local::<FileTable>().ok_or(SQLITE_CANTOPEN)?;
        let handle = table.next_handle.replace(table.next_handle.get() + 1);
        let path = name.map_or_else(|| format!("sqlite-{handle}.tmp"), String::from);
        let file = access_node(|context| {
            if name.is_none() {
                // A crash may have left one behind.
                context.delete_file(&path);
            }
            match options.may_create {
                true => Some(context.open_file(&path)),
                false => context.find_file(&path),
            }
        })?;
        let file = file.ok_or(SQLITE_CANTOPEN)?;
        let mut files = table.files.borrow_mut();
        files.retain(|_, shared| shared.strong_count() > 0);
        Ok(Self {
            file,
            handle,
            shared: upgrade_or_create(files.entry(file).or_default()),
            memory: None,
            name_to_delete: options.should_delete_on_close.then_some(path),
            is_writable: options.is_writable,
        })
    }

    fn read_content<T>(&self, function: impl FnOnce(&[u8]) -> T) -> VfsResult<T> {
        let deleted_content = self.shared.deleted_content.borrow();
        access_node(|context| match deleted_content.as_deref() {
            Some(content) => function(content),
            None => function(context.read_file(self.file)),
        })
    }

    /// Leaves the part of `buffer` beyond the end of the file unchanged.
    pub fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> VfsResult<()> {
        self.read_content(|content| {
            let available = content.get(offset as usize..).unwrap_or_default();
            let (filled, unfilled) = buffer.split_at_mut(available.len().min(buffer.len()));
            filled.copy_from_slice(&available[..filled.len()]);
            unfilled
                .is_empty()
                .then_some(())
                .ok_or(SQLITE_IOERR_SHORT_READ)
        })?
    }

    pub fn write_bytes(&self, offset: u64, data: &[u8]) -> VfsResult<()> {
        self.check_writable(SQLITE_IOERR_WRITE)?;
        access_node(
            |context| match &mut *self.shared.deleted_content.borrow_mut() {
                Some(content) => {
                    let range = offset as usize..offset as usize + data.len();
                    content.resize(content.len().max(range.end), 0);
                    content[range].copy_from_slice(data);
                }
                None => context.write_file(self.file, offset, data),
            },
        )
    }

    pub fn get_length(&self) -> VfsResult<u64> {
        self.read_content(|content| content.len() as u64)
    }

    pub fn set_length(&self, length: u64) -> VfsResult<()> {
        self.check_writable(SQLITE_IOERR_TRUNCATE)?;
        access_node(
            |context| match &mut *self.shared.deleted_content.borrow_mut() {
                Some(content) => content.resize(length as usize, 0),
                None => context.set_file_length(self.file, length),
            },
        )
    }

    /// Returns at once, but the node's later effects wait for the sync, as they would for `fsync`.
    pub fn sync_data(&self) -> VfsResult<()> {
        let scope = match *self.shared.deleted_content.borrow() {
            Some(_) => SyncScope::Directory,
            None => SyncScope::File(self.file),
        };
        access_node(|context| context.sync_blocking(scope))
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

    fn check_writable(&self, error_code: i32) -> VfsResult<()> {
        self.is_writable.then_some(()).ok_or(error_code)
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
        }
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.unmap_memory();
        self.shared.lock.release(self.handle, LockLevel::Unlocked);
        if let Some(name) = &self.name_to_delete {
            try_with_context(|context| context.delete_file(name));
        }
    }
}

pub fn delete_file(name: &str, should_sync_directory: bool) -> VfsResult<()> {
    let table = try_get_node_local::<FileTable>().ok_or(SQLITE_IOERR)?;
    access_node(|context| {
        if let Some(file) = context.find_file(name)
            && let Some(shared) = table.files.borrow().get(&file).and_then(Weak::upgrade)
        {
            (shared.deleted_content).replace(Some(context.read_file(file).to_vec()));
        }
        context.delete_file(name);
        if should_sync_directory {
            context.sync_blocking(SyncScope::Directory);
        }
    })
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
