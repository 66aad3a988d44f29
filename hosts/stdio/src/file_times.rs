//! The times and permissions of the files that a child changes by calls, as on a file system with `noatime`.

use syncsim_core::engine::file_system::{
    Access, FileAttributes, FileHandle, Metadata, OpenMode, StorageResult,
};
use syncsim_core::engine::{Context, FileId};

use crate::protocol::call::FileTimes;

const NANOS_PER_MICRO: u64 = 1_000;
const DIRECTORY_MODE: u32 = 0o040_755;
const FILE_MODE: u32 = 0o100_644;
const PERMISSION_BITS: u32 = 0o7777;

/// A file that no call has changed has the time 0.
pub fn get_times(context: &Context<'_>, file: FileId) -> FileTimes {
    (context.get_file_attributes(file)).map_or_else(FileTimes::default, |attributes| FileTimes {
        access_micros: attributes.access_nanos / NANOS_PER_MICRO,
        modification_micros: attributes.modification_nanos / NANOS_PER_MICRO,
        change_micros: attributes.change_nanos / NANOS_PER_MICRO,
        permissions: Some(attributes.mode & PERMISSION_BITS),
    })
}

/// Sets the change time of a file to the wall clock, and then applies `change`.
pub fn change_times(
    context: &mut Context<'_>,
    metadata: Metadata,
    change: impl FnOnce(&mut FileTimes),
) {
    let mut times = get_times(context, metadata.file);
    times.change_micros = context.get_wall_clock().as_micros() as u64;
    change(&mut times);
    let default_mode = match metadata.is_directory {
        true => DIRECTORY_MODE,
        false => FILE_MODE,
    };
    let permissions = times.permissions.unwrap_or(default_mode) & PERMISSION_BITS;
    let attributes = FileAttributes {
        mode: default_mode & !PERMISSION_BITS | permissions,
        access_nanos: times.access_micros.saturating_mul(NANOS_PER_MICRO),
        modification_nanos: times.modification_micros.saturating_mul(NANOS_PER_MICRO),
        change_nanos: times.change_micros.saturating_mul(NANOS_PER_MICRO),
        link_target: None,
    };
    context.set_file_attributes(metadata.file, attributes);
}

fn mark_modified(times: &mut FileTimes) {
    times.modification_micros = times.change_micros;
}

pub fn record_write(context: &mut Context<'_>, handle: FileHandle) {
    if let Ok(metadata) = context.get_handle_metadata(handle) {
        change_times(context, metadata, mark_modified);
    }
}

fn change_path_times(context: &mut Context<'_>, path: &str, change: fn(&mut FileTimes)) {
    if let Ok(metadata) = context.get_path_metadata(path) {
        change_times(context, metadata, change);
    }
}

/// Updates the times of the directory in which `path` was added or removed.
pub fn record_entry_change(context: &mut Context<'_>, path: &str) {
    let (parent, _) = (path.trim_end_matches('/').rsplit_once('/')).unwrap_or_default();
    change_path_times(context, &format!("{parent}/"), mark_modified);
}

pub fn record_creation(context: &mut Context<'_>, path: &str) {
    change_path_times(context, path, |times| {
        mark_modified(times);
        times.access_micros = times.change_micros;
    });
    record_entry_change(context, path);
}

pub fn record_rename(context: &mut Context<'_>, from: &str, to: &str) {
    change_path_times(context, to, |_| {});
    record_entry_change(context, from);
    record_entry_change(context, to);
}

/// Opens `path`, and updates the times if that creates or truncates it.
pub fn open_path(
    context: &mut Context<'_>,
    path: &str,
    access: Access,
    mode: OpenMode,
) -> StorageResult<FileHandle> {
    let is_new = mode != OpenMode::Existing && context.get_path_metadata(path).is_err();
    let handle = context.open_path(path, access, mode)?;
    if is_new {
        record_creation(context, path);
    } else if mode == OpenMode::CreateOrTruncate {
        record_write(context, handle);
    }
    Ok(handle)
}
