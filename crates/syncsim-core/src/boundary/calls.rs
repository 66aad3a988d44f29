//! The one declaration of the calls that an engine makes.
//!
//! To add a call, declare it here and implement it on `WorldContext`. Its section selects the engines
//! that get it. Every section reaches linked and remote Rust engines.
//!
//! | Section | Also becomes |
//! | --- | --- |
//! | `reports` | The same as `effects`, and a message of the driver protocol with a method of its `Reporter`. |
//! | `effects` | An effect of the stdio protocol, and a method of a TypeScript node. It has no result. |
//! | `queries` | A call of the stdio protocol, and a method of a TypeScript node. |
//! | `translated` | Nothing. A stdio engine numbers its own objects and gets the clocks with each request, so its host translates. |
//! | `custom` | Nothing. Its Rust signature has no encoding, so `context` and `server` convert it. |
//!
//! In JSON and in TypeScript, bytes are base64 and a `Duration` is a number of microseconds. Only a new
//! type needs a conversion, in `declared_calls.rs` of `syncsim-stdio`.
//!
//! Saved builds are remote engines of later releases: a call keeps its name, the names of its parameters,
//! and the encoding of its arguments and its result.

/// The types that the declarations name. A user of [`with_declared_calls`](crate::with_declared_calls) imports them.
pub mod types {
    pub use std::ops::Range;
    pub use std::option::Option;
    pub use std::primitive::{bool, i64, str, u16, u32, u64, usize};
    pub use std::time::Duration;

    pub use crate::contract::AcknowledgementLevel;
    pub use crate::engine::file_system::{
        Access, FileAttributes, FileHandle, LockMode, Metadata, OpenMode, StorageError,
        StorageResult,
    };
    pub use crate::engine::stream::{StreamId, StreamResult};
    pub use crate::engine::{
        ConnectionId, DeviceSession, FileId, Query, SyncId, SyncScope, SyncStatus, TimerId,
    };
    pub use crate::id::{ClientId, EditId, NodeId, NotebookId};
    pub use crate::plan::PausePoint;
}

/// Invokes the macro `$generator` with `$input`, followed by the sections of declarations.
#[doc(hidden)]
#[macro_export]
macro_rules! with_declared_calls {
    ($($generator:ident)::+ $(, $($input:tt)*)?) => {
        $($generator)::+! {
            $($($input)*)?
            reports {
                /// Promises that the edit is durable at `level`. Repeating it has no further effect.
                fn acknowledge_edit(&mut self, edit: EditId, level: AcknowledgementLevel);
                /// Promises that the edit will be absent. The contract must set `rejects_edits`.
                fn reject_edit(&mut self, edit: EditId);
                /// Tells the oracles that the edit waits until the client has finished starting, as behind a loading
                /// screen. No timeout then applies to it before its first acknowledgement, and its wall-clock time is
                /// unknown.
                fn report_queued_edit(&mut self, edit: EditId);
                /// Tells the oracles that the client begins or ends a slow start, as behind a loading screen. Its reads
                /// need not show its stored state meanwhile, for at most the contract's `persistence_delay`.
                fn report_loading(&mut self, is_loading: bool);
                /// Fails the `engine_error` oracle if `condition` is false.
                fn assert_always(&mut self, name: &str, condition: bool);
                /// Counts in the campaign's coverage how often `condition` held. An assertion that never held is listed
                /// if the contract declares it.
                fn assert_sometimes(&mut self, name: &str, condition: bool);
                /// Reports the status that a client's process shows from now on. It must not be `synced` while an edit of
                /// that process is unconfirmed, and must not stay `syncing` after settlement. A backend's is ignored.
                fn report_sync_status(&mut self, status: SyncStatus);
            }
            effects {
                /// Tells the oracles that the engine has tried to use something that its real platform has and the
                /// simulation lacks. A failure is then the harness error `unsupported`, with `message`.
                fn report_missing_api(&mut self, message: &str);
                /// Declares that the deferred edit is visible, or that the deferred read can be answered.
                fn complete_operation(&mut self);
                /// Refuses further streams to `port`. Those that were accepted stay open.
                fn close_listener(&mut self, port: u16);
                /// Asks for one `DeviceEvent::LockReleased` after any process of the device next unlocks a range,
                /// closes a handle that has a lock, or stops.
                fn watch_locks(&mut self);
                /// Tells the oracles whether the process holds or has queued for a lock that is not on a file. The
                /// other processes of the device may then wait for the whole of its freeze.
                fn report_lock_use(&mut self, is_using_lock: bool);
                /// Tells the oracles that the process has read memory which another process of its device, or an
                /// earlier start, has written. It may then show what they had, as after a notification.
                fn report_shared_memory_read(&mut self);
                /// Does nothing if there is no such file.
                fn delete_file(&mut self, name: &str);
                /// Atomically replaces `to`.
                fn rename_file(&mut self, from: &str, to: &str);
            }
            queries {
                /// Returns 0, 1, 2 and so on for this device, across its crashes, wipes and restores.
                ///
                /// No real device has such a counter. It stands in for a random ID that is too short to be unique in
                /// every execution of a campaign.
                fn allocate_serial_number(&mut self) -> u64;
                /// Returns each client with each notebook that it may only read, ascending. It is the same on every node and
                /// in the whole execution, and empty unless the contract declares the fault `read_only_member`.
                fn list_read_only_members(&self) -> Vec<(ClientId, NotebookId)>;
                /// Returns the query that selects this client's items of `notebook` now, or nothing if it subscribes to all of
                /// them. Only a client whose contract declares the fault `subscription` can have one.
                fn find_query(&self, notebook: NotebookId) -> Option<Query>;
                /// Returns which processes of the device are running, and since which crash of all of them.
                fn get_device_session(&self) -> DeviceSession;
                /// The files of all directories, ascending by path.
                fn list_files(&self) -> Vec<String>;
                /// Like `mkdir`.
                fn create_directory(&mut self, path: &str) -> StorageResult<()>;
                /// Like `rmdir`.
                fn remove_directory(&mut self, path: &str) -> StorageResult<()>;
                /// Like `unlink`. Open handles can still read and write the file.
                fn remove_file(&mut self, path: &str) -> StorageResult<()>;
                /// Like `rename`: atomically replaces a file or an empty directory at `to`.
                fn rename_path(&mut self, from: &str, to: &str) -> StorageResult<()>;
                /// Like `readdir`, but ascending and without `.` and `..`.
                fn list_directory(&self, path: &str) -> StorageResult<Vec<String>>;
                /// Like `stat`.
                fn get_path_metadata(&self, path: &str) -> StorageResult<Metadata>;
            }
            translated {
                /// Returns the node whose handler is running.
                fn get_node_id(&self) -> NodeId;
                /// Returns the simulator's time and the device's total suspended time at its latest boot. Both are 0 until
                /// a power loss or a replacement of the disk. The first start of a process after that is the next boot.
                #[doc(hidden)]
                fn get_boot_times(&self) -> (Duration, Duration);
                /// The device's wall clock since the Unix epoch. It may be wrong and may jump.
                fn get_wall_clock(&self) -> Duration;
                /// Returns a value that depends only on the seed and the execution.
                fn generate_random_u64(&mut self) -> u64;
                /// Returns whether the device has a network.
                fn is_online(&self) -> bool;
                /// Does nothing for a timer that has fired or was canceled.
                fn cancel_timer(&mut self, timer: TimerId);
                /// Connects to the main process of `peer`. Either `ConnectionOpened` or `ConnectionClosed` follows.
                fn connect(&mut self, peer: NodeId) -> ConnectionId;
                /// Like [`Context::connect`], for the backend's service `name` in the plan's topology.
                fn connect_to_service(&mut self, name: &str) -> ConnectionId;
                /// Sending before `ConnectionOpened` is an engine error; sending after a close does nothing.
                fn send(&mut self, connection: ConnectionId, payload: &[u8]);
                /// Does nothing for a connection that is closed.
                fn close(&mut self, connection: ConnectionId);
                /// Returns true if the plan injects the contract's fault point `name` at this call.
                fn should_inject_fault(&mut self, name: &str) -> bool;
                /// Returns 0 if the running process is the engine under test, 1 if it is the first of the contract's
                /// `previous_versions`, and so on. It changes only between two starts.
                fn get_version_age(&self) -> u32;
                /// Like [`Context::get_version_age`], for the host that selects among separate builds.
                #[doc(hidden)]
                fn get_build_age(&self) -> u32;
                /// Returns the index of the running client's kind in the contract's `client_kinds`, and otherwise 0.
                #[doc(hidden)]
                fn get_client_kind_index(&self) -> u32;
                /// Returns whether a `pause_thread` step waits for a system call of this node.
                #[doc(hidden)]
                fn is_thread_pause_armed(&self) -> bool;
                /// Returns whether such a step waits for a `PausePointKind::Relock`, and counts one search for that.
                #[doc(hidden)]
                fn begin_relock_search(&mut self) -> bool;
                /// Counts that a thread has reached `point`, and returns for how long the host must pause it there.
                #[doc(hidden)]
                fn take_thread_pause(&mut self, point: PausePoint, thread_id: u32, call_name: &str) -> Option<Duration>;
                /// Returns how often the backend has been restored, and 0 on a client.
                ///
                /// It stands for an epoch that an operator raises with each restore. An engine whose backend gets no
                /// such value must detect a restore from its data.
                fn get_restore_count(&self) -> u32;
                /// Sends `payload` to every other running process of the device, like `BroadcastChannel`. Each gets it
                /// after 1 ms, in order, with or without a network, unless it stops first.
                fn notify_device_processes(&mut self, payload: &[u8]);
                /// Asks for one `DeviceEvent::WallClockChanged` after the next jump of the device's wall clock.
                fn watch_wall_clock(&mut self);
                /// Returns whether the contract has `exits_on_storage_error`, and the process has met a storage error
                /// or an eviction since it started.
                fn may_exit_process(&self) -> bool;
                /// Ends the process as a process crash does: the handler's later calls have no effect. It is restarted
                /// after at least 1 s. Unless [`Context::may_exit_process`], this is an engine error.
                fn exit_process(&mut self);
                /// Ends the process as [`Context::exit_process`] does, but at the engine's own request, like
                /// `location.reload()`. It needs no storage error. The oracles treat it as a crash of the process.
                fn restart_process(&mut self);
                /// Declares that the running read or `apply_edit` must wait for a timer, a sync or a lock. The client
                /// gets no message, edit or read until it calls [`Context::complete_operation`].
                ///
                /// The result of a deferred read is ignored. After the completion the client is read again: by the same
                /// call, or by `read_notebook`. A wait of 60 s is the harness error `unsupported`, whose message has
                /// `description`.
                fn defer_operation(&mut self, description: &str);
                /// Accepts every stream to `port`, until the listener is closed or the process ends.
                fn listen(&mut self, port: u16) -> StreamResult<()>;
                /// Either `Connected` or `Failed` follows.
                fn connect_stream(&mut self, peer: NodeId, port: u16) -> StreamId;
                /// Like [`Context::connect_stream`], for the backend's service `name` in the plan's topology.
                fn connect_stream_to_service(&mut self, name: &str, port: u16) -> StreamId;
                /// Like `send`: returns how many bytes of `data` it took. If that is not all of them, or the error is
                /// `WouldBlock`, write the rest after `Writable` or `Connected`.
                fn write_stream(&mut self, stream: StreamId, data: &[u8]) -> StreamResult<usize>;
                /// Like `shutdown` with `SHUT_WR`: the peer reads the end of the data, and can still write.
                fn shut_down_stream(&mut self, stream: StreamId) -> StreamResult<()>;
                /// Like `close`: the peer reads the end of the data, and its further writes cause a reset. If received
                /// bytes are unread, the peer gets a reset instead. No further event follows here.
                fn close_stream(&mut self, stream: StreamId) -> StreamResult<()>;
                /// Closes the stream with a reset, like `close` with an `SO_LINGER` of 0.
                fn reset_stream(&mut self, stream: StreamId) -> StreamResult<()>;
                /// Makes this end fail `timeout` after the stream has broken silently. By default only an end that
                /// writes learns of that, and a `timeout` of `Duration::MAX` restores that default.
                fn set_stream_keepalive(&mut self, stream: StreamId, timeout: Duration) -> StreamResult<()>;
                /// Like `TCP_USER_TIMEOUT`: makes this end fail `timeout` after its first write on a silently broken
                /// stream, instead of 60 s. From that write on, the keepalive does not apply.
                fn set_stream_send_timeout(&mut self, stream: StreamId, timeout: Duration) -> StreamResult<()>;
                /// By default the end of a process resets its streams. Without `should_reset`, it closes `stream`
                /// as [`Context::close_stream`] does, and as Linux does. A power loss still resets it.
                fn set_stream_reset_on_exit(&mut self, stream: StreamId, should_reset: bool) -> StreamResult<()>;
                /// Returns the index in [`Context::list_service_names`] of the peer of `stream`, if that is a service.
                #[doc(hidden)]
                fn find_stream_service(&mut self, stream: StreamId) -> Option<u32>;
                /// Like `SIOCOUTQ`: returns how many of the bytes written to `stream` have not reached its peer.
                #[doc(hidden)]
                fn count_undelivered_bytes(&mut self, stream: StreamId) -> u32;
                /// Opens the file, and creates it if it does not exist.
                fn open_file(&mut self, name: &str) -> FileId;
                /// Returns the file `name`, if it exists.
                fn find_file(&self, name: &str) -> Option<FileId>;
                /// A gap before `offset` is filled with zeros. A file holds at most 1 GiB.
                fn write_file(&mut self, file: FileId, offset: u64, data: &[u8]);
                /// Writes `data` at the end of `file`.
                fn append_file(&mut self, file: FileId, data: &[u8]);
                /// Truncates `file`, or extends it with zeros.
                fn set_file_length(&mut self, file: FileId, length: u64);
                /// Returns the value of `key`, including unsynced writes.
                fn get_value(&self, key: &[u8]) -> Option<&[u8]>;
                /// Starts a sync of the writes so far. `SyncCompleted` follows.
                fn start_sync(&mut self, scope: SyncScope) -> SyncId;
                /// Syncs like `fsync`: the process's later effects, and the events of every process of its device, wait
                /// until the sync completes.
                fn sync_blocking(&mut self, scope: SyncScope);
                /// Like [`Context::open_file`].
                fn try_open_file(&mut self, name: &str) -> StorageResult<FileId>;
                /// Like [`Context::delete_file`].
                fn try_delete_file(&mut self, name: &str) -> StorageResult<()>;
                /// Like [`Context::write_file`].
                fn try_write_file(&mut self, file: FileId, offset: u64, data: &[u8]) -> StorageResult<()>;
                /// Like [`Context::append_file`].
                fn try_append_file(&mut self, file: FileId, data: &[u8]) -> StorageResult<()>;
                /// Like [`Context::set_file_length`].
                fn try_set_file_length(&mut self, file: FileId, length: u64) -> StorageResult<()>;
                /// Like [`Context::rename_file`], but a missing file or a directory at `to` is an error too.
                fn try_rename_file(&mut self, from: &str, to: &str) -> StorageResult<()>;
                /// Like [`Context::sync_blocking`]. After an error, the unsynced writes in `scope` may have been
                /// undone.
                fn try_sync_blocking(&mut self, scope: SyncScope) -> StorageResult<()>;
                /// Fails while the fault `storage_error` makes reads fail. A host calls it before it answers a read
                /// from its own copy of the storage.
                fn check_storage_read(&self) -> StorageResult<()>;
                /// Like `open`.
                fn open_path(&mut self, path: &str, access: Access, mode: OpenMode) -> StorageResult<FileHandle>;
                /// Opens a handle of a file that [`Context::open_file`] or [`Context::find_file`] returned.
                fn open_handle(&mut self, file: FileId, access: Access) -> StorageResult<FileHandle>;
                /// Opens another handle of the same file, with its own locks, even if the file has no name.
                fn reopen_handle(&mut self, handle: FileHandle, access: Access) -> StorageResult<FileHandle>;
                /// Like `close`. It releases the handle's locks, and syncs nothing.
                fn close_handle(&mut self, handle: FileHandle) -> StorageResult<()>;
                /// Like `fstat`.
                fn get_handle_metadata(&self, handle: FileHandle) -> StorageResult<Metadata>;
                /// Returns what [`Context::set_file_attributes`] last stored for `file`.
                fn get_file_attributes(&self, file: FileId) -> Option<FileAttributes>;
                /// Stores `attributes` with a file or directory. They need no sync, and last as long as it does.
                fn set_file_attributes(&mut self, file: FileId, attributes: FileAttributes);
                /// Like `pread`. It returns fewer than `max_length` bytes only at the end of the file.
                fn read_handle(&self, handle: FileHandle, offset: u64, max_length: usize) -> StorageResult<&[u8]>;
                /// Like `pwrite`. It writes all of `data`, and fills a gap before `offset` with zeros.
                fn write_handle(&mut self, handle: FileHandle, offset: u64, data: &[u8]) -> StorageResult<()>;
                /// Like [`Context::write_handle`], but a power loss tears the write only between sectors of 512
                /// bytes. Code that was written for a real disk may rely on that.
                fn write_handle_sectors(&mut self, handle: FileHandle, offset: u64, data: &[u8]) -> StorageResult<()>;
                /// Passes the `content` of a shared mapping from `offset` on to the page cache. The pages that differ
                /// become unsynced writes, which no storage error fails and no crash trigger counts. The file does not grow.
                /// Returns true if a page differed.
                fn store_mapped_pages(&mut self, handle: FileHandle, offset: u64, content: &[u8]) -> StorageResult<bool>;
                /// Returns the whole file as the page cache holds it for shared mappings. No storage error fails it.
                #[doc(hidden)]
                fn read_mapped_pages(&self, handle: FileHandle) -> StorageResult<&[u8]>;
                /// Like `ftruncate`.
                fn set_handle_length(&mut self, handle: FileHandle, length: u64) -> StorageResult<()>;
                /// Starts a sync of the file's writes so far and of its creation, or of the entries of a directory.
                /// `SyncCompleted` or `SyncFailed` follows: after the earlier syncs of this file, but possibly before
                /// those of others.
                fn start_handle_sync(&mut self, handle: FileHandle) -> StorageResult<SyncId>;
                /// Like [`Context::start_handle_sync`], but only for the pages of 4 KiB that overlap `range`, as
                /// with `O_DSYNC` and `msync`.
                fn start_range_sync(&mut self, handle: FileHandle, range: Range<u64>) -> StorageResult<SyncId>;
                /// Like `fsync`: it blocks as [`Context::sync_blocking`] does.
                fn sync_handle_blocking(&mut self, handle: FileHandle) -> StorageResult<()>;
                /// Like [`Context::start_range_sync`], but it blocks as [`Context::sync_blocking`] does.
                fn sync_range_blocking(&mut self, handle: FileHandle, range: Range<u64>) -> StorageResult<()>;
                /// Like `fcntl` with `F_OFD_SETLK`: replaces the handle's own locks on `range`, or fails with
                /// [`StorageError::Locked`]. `0..u64::MAX` is the whole file. Locks do not prevent any access.
                fn try_lock_range(&mut self, handle: FileHandle, range: Range<u64>, mode: LockMode) -> StorageResult<()>;
                /// Like `fcntl` with `F_OFD_GETLK`: returns a lock for which `try_lock_range` would fail.
                fn find_conflicting_lock(&self, handle: FileHandle, range: Range<u64>, mode: LockMode) -> StorageResult<Option<(Range<u64>, LockMode)>>;
                /// Returns the locks that `handle` holds.
                fn list_handle_locks(&self, handle: FileHandle) -> StorageResult<Vec<(Range<u64>, LockMode)>>;
                /// Releases the parts of the handle's locks that are within `range`.
                fn unlock_range(&mut self, handle: FileHandle, range: Range<u64>) -> StorageResult<()>;
            }
            [custom: borrow_file, get_monotonic_time, get_process_plan, get_suspended_time, list_service_names, log, read_file,
                read_stream, scan_prefix, set_timer, write_batch, try_write_batch]
        }
    };
}
