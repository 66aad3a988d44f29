//! Answers a remote engine's calls with the context of the real world.

use std::collections::BTreeMap;

use serde::Serialize;

use super::file_delta::FileDelta;
use super::timer_names::TimerNames;
use crate::simulator::context::Context;
use crate::simulator::storage::FileId;

/// No read of a stream returns more, because a stream's window is smaller.
const MAX_STREAM_READ_BYTES: usize = 16 << 20;

/// Why a remote engine's call has no answer.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    /// The remote engine was built with a later release.
    #[error("this release has no call `{0}`")]
    UnknownName(String),
    /// The arguments are not those of the call.
    #[error("invalid arguments: {0}")]
    Arguments(#[from] postcard::Error),
}

/// Answers the calls of one remote engine.
#[derive(Default)]
pub struct CallServer {
    /// What each instance last read of each file.
    file_contents: BTreeMap<(u32, FileId), Vec<u8>>,
    timer_names: TimerNames,
}

fn encode_result(result: impl Serialize) -> Result<Vec<u8>, CallError> {
    Ok(postcard::to_stdvec(&result)?)
}

/// Defines `answer_plain_call` for the calls whose arguments decode as the method takes them.
macro_rules! define_plain_calls {
    ($($name:ident($($argument:ident),*),)+) => {
        fn answer_plain_call(
            context: &mut Context<'_>,
            name: &str,
            arguments: &[u8],
        ) -> Result<Vec<u8>, CallError> {
            match name {
                $(stringify!($name) => {
                    let ($($argument,)*) = postcard::from_bytes(arguments)?;
                    encode_result(context.$name($($argument),*))
                })+
                _ => Err(CallError::UnknownName(name.into())),
            }
        }
    };
}

define_plain_calls! {
    acknowledge_edit(edit, level),
    allocate_serial_number(),
    append_file(file, data),
    assert_always(name, condition),
    assert_sometimes(name, condition),
    cancel_timer(timer),
    check_storage_read(),
    close(connection),
    close_handle(handle),
    close_listener(port),
    close_stream(stream),
    complete_operation(),
    connect(peer),
    connect_stream(peer, port),
    connect_stream_to_service(name, port),
    connect_to_service(name),
    create_directory(path),
    defer_operation(description),
    delete_file(name),
    exit_process(),
    find_conflicting_lock(handle, range, mode),
    find_file(name),
    generate_random_u64(),
    get_handle_metadata(handle),
    get_monotonic_time(),
    get_node_id(),
    get_path_metadata(path),
    get_restore_count(),
    get_device_session(),
    get_file_attributes(file),
    get_suspended_time(),
    get_value(key),
    get_version_age(),
    get_wall_clock(),
    is_online(),
    list_directory(path),
    list_files(),
    list_handle_locks(handle),
    listen(port),
    may_exit_process(),
    notify_device_processes(payload),
    open_file(name),
    open_handle(file, access),
    open_path(path, access, mode),
    read_handle(handle, offset, max_length),
    reject_edit(edit),
    remove_directory(path),
    remove_file(path),
    rename_file(from, to),
    rename_path(from, to),
    reopen_handle(handle, access),
    report_loading(is_loading),
    report_missing_api(message),
    report_queued_edit(edit),
    reset_stream(stream),
    send(connection, payload),
    set_file_attributes(file, attributes),
    set_file_length(file, length),
    set_handle_length(handle, length),
    set_stream_keepalive(stream, timeout),
    should_inject_fault(name),
    shut_down_stream(stream),
    start_handle_sync(handle),
    start_sync(scope),
    sync_blocking(scope),
    sync_handle_blocking(handle),
    try_append_file(file, data),
    try_delete_file(name),
    try_lock_range(handle, range, mode),
    try_open_file(name),
    try_sync_blocking(scope),
    try_write_file(file, offset, data),
    unlock_range(handle, range),
    watch_locks(),
    watch_wall_clock(),
    write_file(file, offset, data),
    write_handle(handle, offset, data),
    write_stream(stream, data),
}

impl CallServer {
    /// Returns the encoded result of a call by `instance`. An empty one is not sent to the remote engine.
    pub fn answer_call(
        &mut self,
        context: &mut Context<'_>,
        instance: u32,
        name: &str,
        arguments: &[u8],
    ) -> Result<Vec<u8>, CallError> {
        match name {
            "get_process_plan" => {
                encode_result(serde_json::json!(context.get_process_plan()).to_string())
            }
            "list_service_names" => encode_result(Vec::from_iter(context.list_service_names())),
            "log" => {
                context.log(format_args!("{}", String::from_utf8_lossy(arguments)));
                Ok(Vec::new())
            }
            "read_file" => {
                let file = postcard::from_bytes(arguments)?;
                let content = self.file_contents.entry((instance, file)).or_default();
                let delta = FileDelta::between(content, context.read_file(file));
                delta.apply_to(content);
                encode_result(delta)
            }
            "read_stream" => {
                let (stream, max_length): (_, usize) = postcard::from_bytes(arguments)?;
                let mut buffer = vec![0; max_length.min(MAX_STREAM_READ_BYTES)];
                let length = context.read_stream(stream, &mut buffer);
                encode_result(length.map(|length| &buffer[..length]))
            }
            "scan_prefix" => {
                let prefix = postcard::from_bytes(arguments)?;
                encode_result(Vec::from_iter(context.scan_prefix(prefix)))
            }
            "set_timer" => {
                let (name, token, delay) = postcard::from_bytes(arguments)?;
                encode_result(context.set_timer(self.timer_names.intern_name(name), token, delay))
            }
            "write_batch" => {
                let batch: Vec<_> = postcard::from_bytes(arguments)?;
                context.write_batch(&batch);
                Ok(Vec::new())
            }
            "try_write_batch" => {
                let batch: Vec<_> = postcard::from_bytes(arguments)?;
                encode_result(context.try_write_batch(&batch))
            }
            _ => answer_plain_call(context, name, arguments),
        }
    }

    /// Frees what was kept for `instance`, which has stopped.
    pub fn remove_instance(&mut self, instance: u32) {
        (self.file_contents).retain(|&(owner, _), _| owner != instance);
    }
}
