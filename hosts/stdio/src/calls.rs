//! Answers the calls of one node, and numbers its file handles.

use std::collections::BTreeMap;
use std::ops::Range;

use serde_json::{Value, json};
use syncsim_core::engine::file_system::{FileHandle, StorageError, StorageResult};
use syncsim_core::engine::{Context, FileId, SyncId, SyncScope};

use crate::file_times;
use crate::protocol::call::{AssetPaths, Call, CallAnswer, CallResult, Metadata};
use crate::protocol::{Bytes, Scope};
use crate::streams::StreamTable;

const WHOLE_FILE: Range<u64> = 0..u64::MAX;

#[derive(Default)]
pub struct HandleTable {
    handles: BTreeMap<u64, FileHandle>,
    last_number: u64,
}

/// The state of a node that its calls use.
pub struct CallTarget<'a> {
    pub handles: &'a mut HandleTable,
    pub assets: &'a mut AssetPaths,
    pub streams: &'a mut StreamTable,
    /// The child's number of each running sync.
    pub syncs: &'a mut BTreeMap<SyncId, u64>,
}

impl HandleTable {
    fn insert_handle(&mut self, handle: FileHandle) -> u64 {
        self.last_number += 1;
        self.handles.insert(self.last_number, handle);
        self.last_number
    }

    fn find_handle(&self, number: u64) -> StorageResult<FileHandle> {
        (self.handles.get(&number).copied()).ok_or(StorageError::BadHandle)
    }
}

impl CallTarget<'_> {
    pub fn answer_call(self, context: &mut Context<'_>, call: Call) -> CallAnswer {
        (self.run_overlaid_call(context, call))
            .unwrap_or_else(|error| CallAnswer::from_errno(error.get_linux_errno()))
    }

    fn run_overlaid_call(
        self,
        context: &mut Context<'_>,
        mut call: Call,
    ) -> StorageResult<CallAnswer> {
        if let Call::UseOverlay {
            call: inner_call,
            assets,
        } = call
        {
            call = *inner_call;
            if let Some(assets) = assets {
                *self.assets = assets;
            }
            if let Some(answer) = self.assets.intercept_call(context, &call)? {
                return Ok(answer);
            }
        }
        self.run_call(context, call).map(CallAnswer::from)
    }

    fn run_call(self, context: &mut Context<'_>, call: Call) -> StorageResult<CallResult> {
        let content = match call {
            Call::GetValue { key } => context.try_get_value(key.as_bytes())?,
            Call::ReadFile { name } => {
                let file = context.find_file(&name);
                file.map(|file| context.try_read_file(file)).transpose()?
            }
            Call::ReadHandle {
                handle,
                offset,
                max_length,
            } => {
                Some(context.read_handle(self.handles.find_handle(handle)?, offset, max_length)?)
            }
            Call::ScanValues { prefix } => {
                let entries = (context.try_scan_prefix(prefix.as_bytes())?)
                    .map(|(key, value)| (String::from_utf8_lossy(key).into(), copy_bytes(value)));
                return Ok(CallResult::Entries(entries.collect()));
            }
            Call::ResumeStream { stream } => {
                return Ok(CallResult::Received(self.streams.resume(context, stream)));
            }
            call => return self.run_json_call(context, call).map(CallResult::Json),
        };
        Ok(content
            .map(copy_bytes)
            .map_or(CallResult::Json(Value::Null), CallResult::Bytes))
    }

    /// Runs a call whose result has no bytes.
    fn run_json_call(self, context: &mut Context<'_>, call: Call) -> StorageResult<Value> {
        let handles = self.handles;
        Ok(match call {
            Call::WriteBatch { entries } => {
                context.try_write_batch(&borrow_batch(&entries))?.into()
            }
            Call::WriteFile { name, offset, data } => {
                let file = context.try_open_file(&name)?;
                match offset {
                    Some(offset) => context.try_write_file(file, offset, &data.0)?.into(),
                    None => context.try_append_file(file, &data.0)?.into(),
                }
            }
            Call::SetFileLength { name, length } => {
                let file = context.try_open_file(&name)?;
                context.try_set_file_length(file, length)?.into()
            }
            Call::RenameFile { from, to } => context.try_rename_file(&from, &to)?.into(),
            Call::DeleteFile { name } => context.try_delete_file(&name)?.into(),
            Call::SyncBlocking { scope } => context
                .try_sync_blocking(resolve_scope(context, scope))?
                .into(),
            Call::OpenPath { path, access, mode } => {
                let handle = file_times::open_path(context, &path, access, mode)?;
                handles.insert_handle(handle).into()
            }
            Call::CloseHandle { handle } => {
                let handle = handles.handles.remove(&handle);
                (context.close_handle(handle.ok_or(StorageError::BadHandle)?)?).into()
            }
            Call::GetHandleMetadata { handle } => {
                let metadata = context.get_handle_metadata(handles.find_handle(handle)?)?;
                json!(Metadata::from(metadata))
            }
            Call::WriteHandle {
                handle,
                offset,
                data,
            } => {
                let handle = handles.find_handle(handle)?;
                let offset = match offset {
                    Some(offset) => offset,
                    None => context.get_handle_metadata(handle)?.length,
                };
                context.write_handle_sectors(handle, offset, &data.0)?;
                file_times::record_write(context, handle);
                offset.saturating_add(data.0.len() as u64).into()
            }
            Call::SetHandleLength { handle, length } => {
                let handle = handles.find_handle(handle)?;
                context.set_handle_length(handle, length)?;
                file_times::record_write(context, handle);
                Value::Null
            }
            Call::create_directory { path } => {
                context.create_directory(&path)?;
                file_times::record_creation(context, &path);
                Value::Null
            }
            Call::remove_directory { path } => {
                context.remove_directory(&path)?;
                file_times::record_entry_change(context, &path);
                Value::Null
            }
            Call::remove_file { path } => {
                context.remove_file(&path)?;
                file_times::record_entry_change(context, &path);
                Value::Null
            }
            Call::rename_path { from, to } => {
                context.rename_path(&from, &to)?;
                file_times::record_rename(context, &from, &to);
                Value::Null
            }
            Call::GetFileTimes { inode } => json!(file_times::get_times(context, FileId(inode))),
            Call::SetFileTimes {
                handle,
                access_micros,
                modification_micros,
            } => {
                let metadata = context.get_handle_metadata(handles.find_handle(handle)?)?;
                file_times::change_times(context, metadata, |times| {
                    times.access_micros = access_micros;
                    times.modification_micros = modification_micros;
                });
                Value::Null
            }
            Call::SetFilePermissions {
                handle,
                permissions,
            } => {
                let metadata = context.get_handle_metadata(handles.find_handle(handle)?)?;
                file_times::change_times(context, metadata, |times| {
                    times.permissions = Some(permissions);
                });
                Value::Null
            }
            Call::StartHandleSync {
                handle,
                sync,
                range,
            } => {
                let id = context.start_range_sync(
                    handles.find_handle(handle)?,
                    range.map_or(WHOLE_FILE, Into::into),
                )?;
                self.syncs.insert(id, sync);
                Value::Null
            }
            Call::SyncHandleBlocking { handle, range } => (context.sync_range_blocking(
                handles.find_handle(handle)?,
                range.map_or(WHOLE_FILE, Into::into),
            )?)
            .into(),
            Call::SetLock {
                handle,
                start,
                end,
                mode,
            } => {
                let handle = handles.find_handle(handle)?;
                let range = start..end.unwrap_or(u64::MAX);
                match mode {
                    Some(mode) => context.try_lock_range(handle, range, mode)?.into(),
                    None => context.unlock_range(handle, range)?.into(),
                }
            }
            Call::CountUnsentBytes { stream } => self.streams.count_unsent_bytes(stream).into(),
            Call::UseOverlay { .. } => return Err(StorageError::InvalidArgument),
            call => call.make_declared_call(context)?,
        })
    }
}

fn copy_bytes(bytes: &[u8]) -> Bytes<'static> {
    Bytes(bytes.to_vec().into())
}

pub fn borrow_batch<'a>(
    entries: &'a [(String, Option<Bytes<'_>>)],
) -> Vec<(&'a [u8], Option<&'a [u8]>)> {
    (entries.iter())
        .map(|(key, value)| (key.as_bytes(), value.as_ref().map(|value| &*value.0)))
        .collect()
}

pub fn resolve_scope(context: &Context<'_>, scope: Scope) -> SyncScope {
    match scope {
        Scope::All => SyncScope::All,
        Scope::Values => SyncScope::KeyValueStore,
        Scope::File(name) => {
            (context.find_file(&name)).map_or(SyncScope::Directory, SyncScope::File)
        }
    }
}
