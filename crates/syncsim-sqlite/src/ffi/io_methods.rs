//! The callbacks of an open file.

use std::ffi::{c_int, c_void};
use std::slice;

use libsqlite3_sys as sqlite;
use libsqlite3_sys::{sqlite3_file, sqlite3_io_methods};

use super::{to_code, write_output};
use crate::file::OpenFile;
use crate::lock::LockLevel;
use crate::shared_memory::SharedMemory;

const SECTOR_BYTES: c_int = 4096;

/// What SQLite allocates for each open file.
#[repr(C)]
pub struct FileHandle {
    base: sqlite3_file,
    file: OpenFile,
}

impl FileHandle {
    pub fn new(file: OpenFile) -> Self {
        let base = sqlite3_file { pMethods: &METHODS };
        Self { base, file }
    }
}

static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 2,
    xClose: Some(close_file),
    xRead: Some(read_bytes),
    xWrite: Some(write_bytes),
    xTruncate: Some(set_length),
    xSync: Some(sync_data),
    xFileSize: Some(get_length),
    xLock: Some(acquire_lock),
    xUnlock: Some(release_lock),
    xCheckReservedLock: Some(check_for_writer),
    xFileControl: Some(refuse_file_control),
    xSectorSize: Some(get_sector_size),
    xDeviceCharacteristics: Some(get_device_characteristics),
    xShmMap: Some(map_region),
    xShmLock: Some(change_slot_locks),
    xShmBarrier: Some(skip_memory_barrier),
    xShmUnmap: Some(unmap_memory),
    xFetch: None,
    xUnfetch: None,
};

/// # Safety
/// `handle` must be an open file of this VFS, and the reference must end with the callback.
unsafe fn get_file<'a>(handle: *mut sqlite3_file) -> &'a mut OpenFile {
    // SAFETY: `open_file` wrote a `FileHandle` there, and callbacks on one file never overlap.
    unsafe { &mut (*handle.cast::<FileHandle>()).file }
}

fn to_lock_code(is_acquired: bool) -> c_int {
    to_code(is_acquired.then_some(()).ok_or(sqlite::SQLITE_BUSY))
}

unsafe extern "C" fn close_file(handle: *mut sqlite3_file) -> c_int {
    // SAFETY: `handle` is open, and SQLite does not use it afterwards.
    unsafe { handle.cast::<FileHandle>().drop_in_place() };
    sqlite::SQLITE_OK
}

unsafe extern "C" fn read_bytes(
    handle: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: `handle` is open. `buffer` has `length` bytes, which are zeroed here first, as
    // SQLite requires for a short read.
    let (file, buffer) = unsafe {
        let buffer = buffer.cast::<u8>();
        let length = length as usize;
        buffer.write_bytes(0, length);
        (get_file(handle), slice::from_raw_parts_mut(buffer, length))
    };
    to_code(file.read_bytes(offset as u64, buffer))
}

unsafe extern "C" fn write_bytes(
    handle: *mut sqlite3_file,
    data: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: `handle` is open, and `data` has `length` bytes.
    let (file, data) = unsafe {
        (
            get_file(handle),
            slice::from_raw_parts(data.cast(), length as usize),
        )
    };
    to_code(file.write_bytes(offset as u64, data))
}

unsafe extern "C" fn set_length(handle: *mut sqlite3_file, length: i64) -> c_int {
    // SAFETY: `handle` is open.
    to_code(unsafe { get_file(handle) }.set_length(length as u64))
}

unsafe extern "C" fn sync_data(handle: *mut sqlite3_file, _flags: c_int) -> c_int {
    // SAFETY: `handle` is open.
    to_code(unsafe { get_file(handle) }.sync_data())
}

unsafe extern "C" fn get_length(handle: *mut sqlite3_file, output: *mut i64) -> c_int {
    // SAFETY: `handle` is open, and `output` is valid.
    unsafe { write_output(output, get_file(handle).get_length().map(u64::cast_signed)) }
}

unsafe extern "C" fn acquire_lock(handle: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: `handle` is open.
    to_code(unsafe { get_file(handle) }.acquire_lock(LockLevel::from_code(level)))
}

unsafe extern "C" fn release_lock(handle: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: `handle` is open.
    let file = unsafe { get_file(handle) };
    (file.shared.lock).release(file.handle, LockLevel::from_code(level));
    sqlite::SQLITE_OK
}

unsafe extern "C" fn check_for_writer(handle: *mut sqlite3_file, output: *mut c_int) -> c_int {
    // SAFETY: `handle` is open, and `output` is valid.
    unsafe { write_output(output, Ok(get_file(handle).shared.lock.has_writer().into())) }
}

extern "C" fn refuse_file_control(_: *mut sqlite3_file, _: c_int, _: *mut c_void) -> c_int {
    sqlite::SQLITE_NOTFOUND
}

extern "C" fn get_sector_size(_: *mut sqlite3_file) -> c_int {
    SECTOR_BYTES
}

/// A torn write changes no byte outside its own range. No write is atomic or ordered.
extern "C" fn get_device_characteristics(_: *mut sqlite3_file) -> c_int {
    sqlite::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}

unsafe extern "C" fn map_region(
    handle: *mut sqlite3_file,
    index: c_int,
    size_bytes: c_int,
    should_extend: c_int,
    output: *mut *mut c_void,
) -> c_int {
    // SAFETY: `handle` is open.
    let memory = unsafe { get_file(handle) }.map_memory();
    let address = memory.map_region(index as usize, size_bytes as usize, should_extend != 0);
    // SAFETY: `output` is valid.
    unsafe { write_output(output, Ok(address.cast())) }
}

unsafe extern "C" fn change_slot_locks(
    handle: *mut sqlite3_file,
    first_slot: c_int,
    slot_count: c_int,
    flags: c_int,
) -> c_int {
    // SAFETY: `handle` is open.
    let file = unsafe { get_file(handle) };
    let handle = file.handle;
    let slots = ((1 << slot_count) - 1) << first_slot;
    let Some(SharedMemory { locks, .. }) = file.get_mapped_memory() else {
        return sqlite::SQLITE_IOERR_SHMLOCK;
    };
    if flags & sqlite::SQLITE_SHM_UNLOCK != 0 {
        locks.release(handle, slots);
        return sqlite::SQLITE_OK;
    }
    to_lock_code(locks.acquire(handle, slots, flags & sqlite::SQLITE_SHM_EXCLUSIVE != 0))
}

/// A node has one thread, so no barrier is needed.
extern "C" fn skip_memory_barrier(_: *mut sqlite3_file) {}

unsafe extern "C" fn unmap_memory(handle: *mut sqlite3_file, _should_delete: c_int) -> c_int {
    // SAFETY: `handle` is open.
    unsafe { get_file(handle) }.unmap_memory();
    sqlite::SQLITE_OK
}
