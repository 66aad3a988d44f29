//! Files and the key-value store as futures.
//!
//! Reads and writes complete at their first poll, as they do from a page cache. Only a sync takes
//! virtual time, and other tasks run meanwhile. Only synced data is sure to survive a crash.

use super::reactor::{Reactor, poll_reactor};
use crate::ambient::{get_node_local, with_context};
use crate::file_system::{FileHandle, StorageResult};
use crate::{SyncId, SyncScope};

/// Returns `None` if there is no such file.
pub async fn read_file(name: &str) -> Option<Vec<u8>> {
    with_context(|context| Some(context.read_file(context.find_file(name)?).to_vec()))
}

/// Creates the file if needed. A gap before `offset` is filled with zeros.
pub async fn write_file(name: &str, offset: u64, data: &[u8]) {
    with_context(|context| {
        let file = context.open_file(name);
        context.write_file(file, offset, data);
    });
}

/// Creates the file if needed.
pub async fn append_file(name: &str, data: &[u8]) {
    with_context(|context| {
        let file = context.open_file(name);
        context.append_file(file, data);
    });
}

/// Creates the file if needed.
pub async fn set_file_length(name: &str, length: u64) {
    with_context(|context| {
        let file = context.open_file(name);
        context.set_file_length(file, length);
    });
}

/// Atomically replaces `to`.
pub async fn rename_file(from: &str, to: &str) {
    with_context(|context| context.rename_file(from, to));
}

/// Does nothing if there is no such file.
pub async fn delete_file(name: &str) {
    with_context(|context| context.delete_file(name));
}

/// Ascending by name.
pub async fn list_files() -> Vec<String> {
    with_context(|context| context.list_files())
}

/// Returns the value of `key`, including unsynced writes.
pub async fn get_value(key: &[u8]) -> Option<Vec<u8>> {
    with_context(|context| context.get_value(key).map(Vec::from))
}

/// Returns the entries whose keys start with `prefix`, ascending.
pub async fn scan_prefix(prefix: &[u8]) -> Vec<(Vec<u8>, Vec<u8>)> {
    with_context(|context| {
        let entries = context.scan_prefix(prefix);
        entries
            .map(|(key, value)| (key.into(), value.into()))
            .collect()
    })
}

/// Sets the value of `key`. It is durable only after a sync.
pub async fn put_value(key: &[u8], value: &[u8]) {
    with_context(|context| context.put_value(key, value));
}

/// Removes `key`. The removal is durable only after a sync.
pub async fn delete_value(key: &[u8]) {
    with_context(|context| context.delete_value(key));
}

/// Atomically puts (`Some`) and deletes (`None`). A crash keeps a prefix of the batches.
pub async fn write_batch(batch: &[(&[u8], Option<&[u8]>)]) {
    with_context(|context| context.write_batch(batch));
}

/// Makes the earlier writes to one file durable, and all earlier creations, renames and deletions.
/// It creates the file if needed.
pub async fn sync_file(name: &str) {
    sync_scope(SyncScope::File(with_context(|context| {
        context.open_file(name)
    })))
    .await;
}

/// Makes all earlier changes to files and to the key-value store durable.
pub async fn sync_all() {
    sync_scope(SyncScope::All).await;
}

/// Makes the earlier writes to the file of `handle` durable, and all earlier changes of directories.
/// It may complete before an earlier sync of another file.
pub async fn sync_handle(handle: FileHandle) -> StorageResult<()> {
    wait_for_sync(with_context(|context| context.start_handle_sync(handle))?).await;
    Ok(())
}

async fn sync_scope(scope: SyncScope) {
    wait_for_sync(with_context(|context| context.start_sync(scope))).await;
}

async fn wait_for_sync(sync: SyncId) {
    (get_node_local::<Reactor>().running_syncs.borrow_mut()).insert(sync);
    poll_reactor(|reactor, waker| {
        let is_completed = !reactor.running_syncs.borrow().contains(&sync);
        (reactor.sync_waiters).register_unless_ready(is_completed.then_some(()), waker)
    })
    .await;
}
