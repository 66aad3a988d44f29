//! Files and the key-value store as futures.
//!
//! Reads and writes complete at their first poll, as they do from a page cache. Only a sync takes
//! virtual time, and other tasks run meanwhile. Only synced data is sure to survive a crash.
//!
//! Under the fault `storage_error`, a change or a sync that returns no `Result` ends the process if it
//! fails. The functions whose names begin with `try_` return the error instead.

use super::reactor::{Reactor, poll_reactor};
use crate::ambient::{get_node_local, with_context};
use crate::file_system::{FileHandle, StorageResult};
use crate::{EngineError, SyncId, SyncScope};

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

/// Like [`read_file`].
pub async fn try_read_file(name: &str) -> StorageResult<Option<Vec<u8>>> {
    with_context(|context| context.check_storage_read())?;
    Ok(read_file(name).await)
}

/// Like [`write_file`].
pub async fn try_write_file(name: &str, offset: u64, data: &[u8]) -> StorageResult<()> {
    with_context(|context| {
        let file = context.try_open_file(name)?;
        context.try_write_file(file, offset, data)
    })
}

/// Like [`append_file`].
pub async fn try_append_file(name: &str, data: &[u8]) -> StorageResult<()> {
    with_context(|context| {
        let file = context.try_open_file(name)?;
        context.try_append_file(file, data)
    })
}

/// Like [`get_value`].
pub async fn try_get_value(key: &[u8]) -> StorageResult<Option<Vec<u8>>> {
    with_context(|context| context.check_storage_read())?;
    Ok(get_value(key).await)
}

/// Like [`scan_prefix`].
pub async fn try_scan_prefix(prefix: &[u8]) -> StorageResult<Vec<(Vec<u8>, Vec<u8>)>> {
    with_context(|context| context.check_storage_read())?;
    Ok(scan_prefix(prefix).await)
}

/// Like [`write_batch`].
pub async fn try_write_batch(batch: &[(&[u8], Option<&[u8]>)]) -> StorageResult<()> {
    with_context(|context| context.try_write_batch(batch))
}

/// Makes the earlier changes in `scope` durable. After an error, they may have been undone.
pub async fn try_sync(scope: SyncScope) -> StorageResult<()> {
    wait_for_sync(with_context(|context| context.start_sync(scope))).await
}

/// Makes the earlier writes to the file of `handle` durable, or the entries of its directory. It may
/// complete before an earlier sync of another file.
pub async fn sync_handle(handle: FileHandle) -> StorageResult<()> {
    wait_for_sync(with_context(|context| context.start_handle_sync(handle))?).await
}

async fn sync_scope(scope: SyncScope) {
    if let Err(error) = try_sync(scope).await {
        let message = format!(
            "a sync failed ({error}); use `try_sync`, or set the contract's `exits_on_storage_error`"
        );
        let error = EngineError::with_kind("unhandled_storage_error", message);
        get_node_local::<Reactor>()
            .unhandled_error
            .replace(Some(error));
        std::future::pending().await
    }
}

async fn wait_for_sync(sync: SyncId) -> StorageResult<()> {
    (get_node_local::<Reactor>().running_syncs.borrow_mut()).insert(sync);
    poll_reactor(|reactor, waker| {
        let is_completed = !reactor.running_syncs.borrow().contains(&sync);
        (reactor.sync_waiters).register_unless_ready(is_completed.then_some(()), waker)
    })
    .await;
    let error = get_node_local::<Reactor>()
        .failed_syncs
        .borrow_mut()
        .remove(&sync);
    error.map_or(Ok(()), Err)
}
