//! Gives each start of a node its own VFS object.
//!
//! SQLite shares a cache between connections with the same path and the same VFS address, also for
//! `mode=memory`, and its `memdb` VFS shares a database between connections with the same path. A
//! real process shares neither with another one.

use std::ffi::{c_char, c_int};
use std::ptr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};

use libsqlite3_sys as sqlite;
use libsqlite3_sys::sqlite3_vfs;
use syncsim::ambient::{get_node_local, try_get_node_local};

use super::{copy_path, create_vfs, read_name};

/// The VFS of one start of a node. It is never freed, because a connection may outlive
/// its node, and because a later node must not get the same address.
#[derive(Clone, Copy)]
struct NodeVfs {
    files: *mut sqlite3_vfs,
    /// Distinguishes the node's `memdb` databases from those of all other nodes of the process.
    namespace: u64,
}

// SAFETY: Only SQLite dereferences the pointer, under its own mutex.
unsafe impl Send for NodeVfs {}

impl Default for NodeVfs {
    fn default() -> Self {
        static NEXT_NAMESPACE: AtomicU64 = AtomicU64::new(0);
        Self {
            files: Box::into_raw(Box::new(create_vfs())),
            namespace: NEXT_NAMESPACE.fetch_add(1, Ordering::Relaxed),
        }
    }
}

/// Replaces the VFS of the node that ran last by that of the running node.
pub fn select_node_vfs() {
    static REGISTERED: Mutex<Option<NodeVfs>> = Mutex::new(None);
    let current = *get_node_local::<NodeVfs>();
    let mut registered = REGISTERED.lock().unwrap_or_else(PoisonError::into_inner);
    // SAFETY: SQLite is initialized, and each VFS is initialized and is never freed.
    unsafe {
        match registered.replace(current) {
            None => {
                sqlite::sqlite3_vfs_register(current.files, 1);
                redirect_memory_vfs(current.files);
            }
            Some(previous) if previous.files == current.files => {}
            Some(previous) => {
                // An engine may have made its own wrapper of this VFS the default.
                let is_default = sqlite::sqlite3_vfs_find(ptr::null()) == previous.files;
                sqlite::sqlite3_vfs_register(current.files, is_default.into());
                sqlite::sqlite3_vfs_unregister(previous.files);
            }
        }
    }
}

/// Makes SQLite's `memdb` VFS use the paths of the running node, and the clock of `files`.
///
/// # Safety
/// SQLite must be initialized, and `files` must be a VFS that is never freed.
unsafe fn redirect_memory_vfs(files: *mut sqlite3_vfs) {
    // SAFETY: The result is null or a mutable static of SQLite, whose `pAppData` is the VFS that it
    // delegates to.
    if let Some(memory) = unsafe { sqlite::sqlite3_vfs_find(c"memdb".as_ptr()).as_mut() } {
        memory.xFullPathname = Some(append_namespace);
        memory.pAppData = files.cast();
    }
}

/// SQLite never shows the full path of a `memdb` database, so the namespace cannot reach a trace.
unsafe extern "C" fn append_namespace(
    vfs: *mut sqlite3_vfs,
    name: *const c_char,
    capacity: c_int,
    output: *mut c_char,
) -> c_int {
    let Some(node) = try_get_node_local::<NodeVfs>() else {
        return sqlite::SQLITE_CANTOPEN;
    };
    // SAFETY: `name` is a C string.
    let path = format!("{}#{}\0", unsafe { read_name(name) }, node.namespace);
    // SAFETY: `path` is a C string, and `output` has `capacity` bytes.
    unsafe { copy_path(vfs, path.as_ptr().cast(), capacity, output) }
}
