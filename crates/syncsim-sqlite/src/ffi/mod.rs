//! The C interface of the VFS. Each callback only converts its arguments and calls safe code.
//!
//! Only SQLite calls the callbacks, with the pointers that its documentation of `sqlite3_vfs` and
//! `sqlite3_io_methods` promises.

mod io_methods;
mod registration;

use std::borrow::Cow;
use std::ffi::{CStr, c_char, c_int};
use std::{mem, ptr, slice};

use libsqlite3_sys as sqlite;
use libsqlite3_sys::{sqlite3_file, sqlite3_vfs};

use self::io_methods::FileHandle;
pub use self::registration::select_node_vfs;
use crate::file::{self, OpenFile, OpenOptions, VfsResult, access_node};

const MAX_PATH_BYTES: c_int = 1024;
/// The Unix epoch in milliseconds since the start of the Julian period.
const UNIX_EPOCH_JULIAN_MILLISECONDS: i64 = 210_866_760_000_000;

/// Returns the callbacks of the simulated VFS.
fn create_vfs() -> sqlite3_vfs {
    sqlite3_vfs {
        iVersion: 2,
        szOsFile: size_of::<FileHandle>() as c_int,
        mxPathname: MAX_PATH_BYTES,
        zName: c"syncsim".as_ptr(),
        xOpen: Some(open_file),
        xDelete: Some(delete_file),
        xAccess: Some(check_access),
        xFullPathname: Some(copy_path),
        xDlOpen: Some(refuse_library),
        xDlError: Some(describe_library_error),
        xRandomness: Some(fill_random_bytes),
        xSleep: Some(skip_sleep),
        xCurrentTimeInt64: Some(get_current_time),
        // SAFETY: The other fields are pointers and optional callbacks, for which null is valid.
        ..unsafe { mem::zeroed() }
    }
}

pub fn initialize_library() -> VfsResult<()> {
    // SAFETY: It has no precondition, and repeating it does nothing.
    let code = unsafe { sqlite::sqlite3_initialize() };
    (code == sqlite::SQLITE_OK).then_some(()).ok_or(code)
}

/// Makes SQLite seed its generator from the VFS again at its next use.
pub fn reset_randomness() {
    // SAFETY: A null buffer is the documented request for a reset.
    unsafe { sqlite::sqlite3_randomness(0, ptr::null_mut()) }
}

fn to_code(result: VfsResult<()>) -> c_int {
    result.err().unwrap_or(sqlite::SQLITE_OK)
}

/// # Safety
/// `output` must be valid for a write.
unsafe fn write_output<T>(output: *mut T, result: VfsResult<T>) -> c_int {
    // SAFETY: The caller guarantees it.
    to_code(result.map(|value| unsafe { output.write(value) }))
}

/// # Safety
/// `name` must be a C string that is valid for `'a`.
unsafe fn read_name<'a>(name: *const c_char) -> Cow<'a, str> {
    // SAFETY: The caller guarantees it.
    unsafe { CStr::from_ptr(name) }.to_string_lossy()
}

unsafe extern "C" fn open_file(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    handle: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: `name` is null or a C string.
    let name = (!name.is_null()).then(|| unsafe { read_name(name) });
    let options = OpenOptions {
        may_create: flags & sqlite::SQLITE_OPEN_CREATE != 0,
        is_writable: flags & sqlite::SQLITE_OPEN_READWRITE != 0,
        should_delete_on_close: flags & sqlite::SQLITE_OPEN_DELETEONCLOSE != 0,
    };
    let file = OpenFile::open(name.as_deref(), options);
    // SAFETY: `handle` has `szOsFile` bytes with 8-byte alignment. `output_flags` is null or valid.
    unsafe {
        // Null methods tell SQLite not to close a file that failed to open.
        (*handle).pMethods = ptr::null();
        if !output_flags.is_null() {
            output_flags.write(flags);
        }
        write_output(handle.cast(), file.map(FileHandle::new))
    }
}

unsafe extern "C" fn delete_file(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    sync_directory: c_int,
) -> c_int {
    // SAFETY: `name` is a C string.
    let name = unsafe { read_name(name) };
    to_code(file::delete_file(&name, sync_directory != 0))
}

unsafe extern "C" fn check_access(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    _flags: c_int,
    output: *mut c_int,
) -> c_int {
    // SAFETY: `name` is a C string, and `output` is valid.
    unsafe { write_output(output, file::has_content(&read_name(name)).map(c_int::from)) }
}

/// There is no working directory, so every name is its own full path.
unsafe extern "C" fn copy_path(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    capacity: c_int,
    output: *mut c_char,
) -> c_int {
    // SAFETY: `name` is a C string.
    let length = unsafe { CStr::from_ptr(name) }.count_bytes() + 1;
    if length > capacity as usize {
        return sqlite::SQLITE_CANTOPEN;
    }
    // SAFETY: `output` has `capacity` bytes.
    unsafe { ptr::copy(name, output, length) };
    sqlite::SQLITE_OK
}

extern "C" fn refuse_library(_: *mut sqlite3_vfs, _: *const c_char) -> *mut std::ffi::c_void {
    ptr::null_mut()
}

unsafe extern "C" fn describe_library_error(
    vfs: *mut sqlite3_vfs,
    capacity: c_int,
    output: *mut c_char,
) {
    let message = c"syncsim cannot load extensions; link them statically";
    // SAFETY: `output` has `capacity` bytes.
    unsafe { copy_path(vfs, message.as_ptr(), capacity, output) };
}

unsafe extern "C" fn fill_random_bytes(
    _: *mut sqlite3_vfs,
    length: c_int,
    output: *mut c_char,
) -> c_int {
    // SAFETY: `output` has `length` bytes, which are initialized before the slice is formed.
    let output = unsafe {
        output.write_bytes(0, length as usize);
        slice::from_raw_parts_mut(output.cast::<u8>(), length as usize)
    };
    for chunk in output.chunks_mut(8) {
        let value = access_node(|context| context.generate_random_u64()).unwrap_or_default();
        chunk.copy_from_slice(&value.to_le_bytes()[..chunk.len()]);
    }
    length
}

/// No other connection can run during a handler, so a busy handler may as well time out at once.
extern "C" fn skip_sleep(_: *mut sqlite3_vfs, microseconds: c_int) -> c_int {
    microseconds
}

unsafe extern "C" fn get_current_time(_: *mut sqlite3_vfs, output: *mut i64) -> c_int {
    let milliseconds = access_node(|context| context.get_wall_clock().as_millis() as i64);
    let julian_milliseconds = milliseconds.map(|value| value + UNIX_EPOCH_JULIAN_MILLISECONDS);
    // SAFETY: `output` is valid.
    unsafe { write_output(output, julian_milliseconds) }
}
