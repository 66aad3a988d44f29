//! Everything that a handler can do.

use std::borrow::Cow;
use std::fmt;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use super::device::Device;
use super::network::EndState;
use super::pending::{Effect, Input, StorageEffect, StorageOperation, SyncCompletion};
use super::storage::{Disk, EntryName, FileId, KEY_VALUE_FILE, Rename, SyncScope};
use super::timers::Timer;
use super::world::{Choice, World};
use crate::contract::AcknowledgementLevel;
use crate::engine::{CloseReason, ConnectionId, SyncId, TimerId};
use crate::id::{EditId, NodeId};
use crate::index::ProcessIndex;
use crate::plan::ProcessPlan;
use crate::time::VirtualDuration;
use crate::trace::TraceEvent;
use crate::trace::hasher::Tag;

/// The largest simulated file.
pub(super) const MAX_FILE_BYTES: u64 = 1 << 30;

/// A handler's access to time, randomness, timers, connections, storage and the oracles.
///
/// A misuse of a call that returns no `Result`, such as a write to a deleted file, fails the
/// `engine_error` oracle once the handler has returned.
pub struct Context<'a> {
    pub(super) world: &'a mut World,
}

/// The device.
impl Context<'_> {
    /// Returns the same context with a shorter lifetime, for code that must store it by value.
    #[inline]
    pub fn reborrow(&mut self) -> Context<'_> {
        Context { world: self.world }
    }

    /// Returns the node whose handler is running.
    #[inline]
    pub fn get_node_id(&self) -> NodeId {
        self.world.get_node_id(self.world.handler.process)
    }

    /// Returns the row of the plan's topology that describes the running process.
    pub fn get_process_plan(&self) -> &ProcessPlan {
        &self.world.table.rows[self.world.handler.process].plan
    }

    /// The monotonic clock. It does not advance inside a handler.
    #[inline]
    pub fn get_monotonic_time(&self) -> Duration {
        Duration::from_micros(self.world.now.0)
    }

    /// The device's wall clock since the Unix epoch. It may be wrong and may jump.
    #[inline]
    pub fn get_wall_clock(&self) -> Duration {
        Duration::from_micros(self.get_device().clock.get_micros(self.world.now))
    }

    /// Returns a value that depends only on the seed and the execution.
    #[inline]
    pub fn generate_random_u64(&mut self) -> u64 {
        self.world.derive_choice(Choice::Random).key.0
    }

    /// Returns 0, 1, 2 and so on for this device, across its crashes, wipes and restores.
    ///
    /// No real device has such a counter. It stands in for a random ID that is too short to be
    /// unique in every execution of a campaign.
    pub fn allocate_serial_number(&mut self) -> u64 {
        let device = self.world.get_device_mut(self.world.handler.process);
        device.allocate_serial_number()
    }

    /// Returns whether the device has a network.
    #[inline]
    pub fn is_online(&self) -> bool {
        self.get_device().is_online()
    }

    /// `name` appears in traces and reports; `token` is for the engine.
    #[inline(always)]
    pub fn set_timer(&mut self, name: &'static str, token: u64, delay: Duration) -> TimerId {
        let process = self.world.handler.process;
        let start_count = self.world.processes[process].get_start_count();
        let delay = VirtualDuration::from(delay);
        let world = &mut *self.world;
        let timer = world.timers.insert(Timer {
            name,
            token,
            process,
            start_count,
            delay_magnitude: (u64::BITS - delay.0.leading_zeros()) as u8,
        });
        let mut cause = world.derive_choice(Choice::Timer);
        if delay != VirtualDuration::ZERO {
            cause.record_delay(world.timer_meter.count_fast_cycles(&world.handler, delay));
        }
        world.tracer.hasher.update(Tag::Timer, 0, delay.0);
        world.record_trace(process, || TraceEvent::TimerSet {
            name: Cow::Borrowed(name),
            delay,
        });
        world.schedule_timeout(delay, process, cause, Input::Timer(timer));
        timer
    }

    /// Does nothing for a timer that has fired or was canceled.
    #[inline]
    pub fn cancel_timer(&mut self, timer: TimerId) {
        self.world.timers.remove(timer, self.world.handler.process);
    }

    #[inline]
    fn get_device(&self) -> &Device {
        self.world.get_device(self.world.handler.process)
    }

    #[cold]
    pub(super) fn report_misuse(&mut self, kind: &str, message: fmt::Arguments<'_>) {
        self.world
            .report_engine_error(self.world.handler.process, kind, &message.to_string());
    }
}

/// The network.
impl Context<'_> {
    /// Connects to the main process of `peer`. Either `ConnectionOpened` or `ConnectionClosed` follows.
    pub fn connect(&mut self, peer: NodeId) -> ConnectionId {
        let peer_process = self.world.table.list_node_processes(peer).first().copied();
        self.connect_to_process(peer_process, format_args!("{peer}"))
    }

    /// Like [`Context::connect`], for the backend's service `name` in the plan's topology.
    pub fn connect_to_service(&mut self, name: &str) -> ConnectionId {
        let table = &self.world.table;
        let mut services = table.list_node_processes(NodeId::Backend).iter().copied();
        let service = services.find(|&service| table.rows[service].plan.name == name);
        self.connect_to_process(service, format_args!("the service {name:?}"))
    }

    fn connect_to_process(
        &mut self,
        peer: Option<ProcessIndex>,
        peer_name: fmt::Arguments<'_>,
    ) -> ConnectionId {
        let process = self.world.handler.process;
        let Some(peer) = peer.filter(|&peer| peer != process) else {
            self.report_misuse(
                "invalid_peer",
                format_args!("cannot connect to {peer_name}"),
            );
            return ConnectionId(u32::MAX);
        };
        let connection = self.world.create_connection(process, peer);
        let is_link_working = self.world.is_reachable(process) && self.world.is_reachable(peer);
        self.world.handler.output.peer_count += u32::from(is_link_working);
        let cause = self.world.derive_choice(Choice::Connect);
        self.world.emit_effect(Effect::Connect(connection), cause);
        connection
    }

    /// Sending before `ConnectionOpened` is an engine error; sending after a close does nothing.
    #[inline]
    pub fn send(&mut self, connection: ConnectionId, payload: &[u8]) {
        let process = self.world.handler.process;
        match self
            .world
            .connections
            .get_mut(connection.0 as usize)
            .map(|state| (state.is_broken, state.get_ends(process)))
        {
            Some((is_broken, (end, peer_end)))
                if end.process == process && end.state == EndState::Open =>
            {
                let peer = peer_end.process;
                let cause = self.world.derive_message_cause(peer, !is_broken);
                let payload = self.world.payloads.insert(payload);
                self.world
                    .emit_effect(Effect::Send(connection, payload), cause);
            }
            Some((_, (end, _))) if end.process == process && end.state == EndState::Closed => {}
            _ => self.report_misuse(
                "send_before_open",
                format_args!("sent on {connection:?} before its `ConnectionOpened` event"),
            ),
        }
    }

    /// Does nothing for a connection that is closed.
    pub fn close(&mut self, connection: ConnectionId) {
        self.close_connection(connection, CloseReason::ClosedByPeer);
    }

    pub(super) fn close_connection(&mut self, connection: ConnectionId, reason: CloseReason) {
        if let Some(peer) = self.world.close_end(self.world.handler.process, connection) {
            let cause = self.world.derive_message_cause(peer, false);
            self.world
                .emit_effect(Effect::Close(connection, reason), cause);
        }
    }
}

/// Files, the key-value store and syncs.
impl Context<'_> {
    /// Opens the file, and creates it if it does not exist.
    pub fn open_file(&mut self, name: &str) -> FileId {
        let entry = self.get_disk().resolve_name(name);
        (self.get_disk().find_entry(entry)).unwrap_or_else(|| self.create_entry(entry, name))
    }

    /// Returns the file `name`, if it exists.
    pub fn find_file(&self, name: &str) -> Option<FileId> {
        self.find_named_file(name).map(|(_, file)| file)
    }

    /// The files of all directories, ascending by path.
    pub fn list_files(&self) -> Vec<String> {
        self.read_disk().list_files()
    }

    /// The whole content, unsynced writes included. A deleted file is empty.
    #[inline]
    pub fn read_file(&self, file: FileId) -> &[u8] {
        read_linked_file(self.read_disk(), file)
    }

    /// A gap before `offset` is filled with zeros. A file holds at most 1 GiB.
    #[inline]
    pub fn write_file(&mut self, file: FileId, offset: u64, data: &[u8]) {
        if self.check_file(file, offset.saturating_add(data.len() as u64)) {
            self.write_inode(file, offset, data);
        }
    }

    /// Writes `data` at the end of `file`.
    #[inline]
    pub fn append_file(&mut self, file: FileId, data: &[u8]) {
        let length = read_linked_file(&self.get_device().disk, file).len();
        self.write_file(file, length as u64, data);
    }

    /// Truncates `file`, or extends it with zeros.
    pub fn set_file_length(&mut self, file: FileId, length: u64) {
        if self.check_file(file, length) {
            self.set_inode_length(file, length);
        }
    }

    /// Does nothing if there is no such file.
    pub fn delete_file(&mut self, name: &str) {
        if let Some((entry, file)) = self.find_named_file(name) {
            self.remove_entry(entry, file, name);
        }
    }

    /// Atomically replaces `to`.
    pub fn rename_file(&mut self, from: &str, to: &str) {
        let Some((source, file)) = self.find_named_file(from) else {
            return self.report_misuse(
                "missing_file",
                format_args!("renamed {from:?}, which does not exist"),
            );
        };
        let disk = self.get_disk();
        let rename = Rename {
            file,
            from: source,
            to: disk.resolve_name(to),
        };
        if (disk.find_entry(rename.to)).is_some_and(|target| disk.is_directory(target)) {
            return self.report_misuse(
                "is_a_directory",
                format_args!("renamed the file {from:?} to the directory {to:?}"),
            );
        }
        self.rename_entry(rename, to);
    }

    /// Returns the value of `key`, including unsynced writes.
    pub fn get_value(&self, key: &[u8]) -> Option<&[u8]> {
        self.read_disk().get_value(key)
    }

    /// The entries whose keys start with `prefix`, ascending.
    pub fn scan_prefix<'s>(
        &'s self,
        prefix: &'s [u8],
    ) -> impl Iterator<Item = (&'s [u8], &'s [u8])> {
        self.read_disk().scan_prefix(prefix)
    }

    /// Sets the value of `key`. It is durable only after a sync.
    pub fn put_value(&mut self, key: &[u8], value: &[u8]) {
        self.write_batch(&[(key, Some(value))]);
    }

    /// Removes `key`. The removal is durable only after a sync.
    pub fn delete_value(&mut self, key: &[u8]) {
        self.write_batch(&[(key, None)]);
    }

    /// Atomically puts (`Some`) and deletes (`None`). A crash keeps a prefix of the batches.
    pub fn write_batch(&mut self, batch: &[(&[u8], Option<&[u8]>)]) {
        let world = &mut *self.world;
        let device = world.processes[world.handler.process].get_device();
        world.devices[device]
            .disk
            .write_batch(batch, &mut world.scratch_buffer);
        let length = world.scratch_buffer.len();
        let content_hash = xxh3_64(&world.scratch_buffer);
        let has_deletion = batch.iter().any(|(_, value)| value.is_none());
        let operation = if has_deletion {
            StorageOperation::WriteWithDeletion
        } else {
            StorageOperation::Write
        };
        self.emit_storage_change(operation, KEY_VALUE_FILE, 0, length, content_hash);
    }

    /// Starts a sync of the writes so far. `SyncCompleted` follows.
    pub fn start_sync(&mut self, scope: SyncScope) -> SyncId {
        let sync_number = self.allocate_sync_number();
        if self.check_scope(scope) {
            self.emit_sync(scope, SyncCompletion::Ordered(sync_number));
        }
        SyncId(sync_number.into())
    }

    /// Syncs like `fsync`: the process's later effects, and the events of every process of its
    /// device, wait until the sync completes.
    pub fn sync_blocking(&mut self, scope: SyncScope) {
        if self.check_scope(scope) {
            self.emit_sync(scope, SyncCompletion::Blocking);
        }
    }

    fn find_named_file<'n>(&self, name: &'n str) -> Option<(EntryName<'n>, FileId)> {
        let disk = self.get_disk();
        let entry = disk.resolve_name(name);
        let file = disk.find_entry(entry)?;
        disk.is_linked_file(file).then_some((entry, file))
    }

    #[inline]
    fn check_scope(&mut self, scope: SyncScope) -> bool {
        !matches!(scope, SyncScope::File(file) if !self.check_file(file, 0))
    }
}

/// The changes of the disk, with their effects. The caller has validated the arguments.
impl Context<'_> {
    pub(super) fn create_entry(&mut self, entry: EntryName<'_>, path: &str) -> FileId {
        let file = self.get_disk_mut().create_file(entry);
        self.emit_directory_change(StorageOperation::Create, file, path);
        file
    }

    pub(super) fn remove_entry(&mut self, entry: EntryName<'_>, file: FileId, path: &str) {
        self.get_disk_mut().remove_entry(entry);
        self.emit_directory_change(StorageOperation::Delete, file, path);
    }

    pub(super) fn rename_entry(&mut self, rename: Rename<'_>, new_path: &str) {
        self.get_disk_mut().rename_entry(rename.from, rename.to);
        self.emit_directory_change(StorageOperation::Rename, rename.file, new_path);
    }

    #[inline]
    pub(super) fn write_inode(&mut self, file: FileId, offset: u64, data: &[u8]) {
        self.get_disk_mut().write_file(file, offset as usize, data);
        self.emit_storage_change(
            StorageOperation::Write,
            file,
            offset as u32,
            data.len(),
            xxh3_64(data),
        );
    }

    pub(super) fn set_inode_length(&mut self, file: FileId, length: u64) {
        self.get_disk_mut().set_file_length(file, length as usize);
        self.emit_storage_change(StorageOperation::Truncate, file, length as u32, 0, 0);
    }

    #[inline]
    pub(super) fn allocate_sync_number(&mut self) -> u32 {
        let process = &mut self.world.processes[self.world.handler.process];
        process.sync_count += 1;
        process.sync_count
    }

    pub(super) fn emit_sync(&mut self, scope: SyncScope, completion: SyncCompletion) {
        self.world.handler.output.has_used_disk |= self.get_disk_mut().take_has_new_changes();
        let cause = self.world.derive_choice(Choice::Sync);
        self.world
            .emit_effect(Effect::StartSync { scope, completion }, cause);
    }

    #[inline]
    pub(super) fn get_disk(&self) -> &Disk {
        &self.get_device().disk
    }

    /// Returns the disk for a call that hands stored data to the engine.
    #[inline]
    pub(super) fn read_disk(&self) -> &Disk {
        self.world
            .activity
            .record_storage_read(self.world.handler.process);
        &self.get_device().disk
    }

    #[inline]
    pub(super) fn get_disk_mut(&mut self) -> &mut Disk {
        &mut self.world.get_device_mut(self.world.handler.process).disk
    }

    /// Returns whether `file` exists and may be `length` bytes long.
    #[inline]
    fn check_file(&mut self, file: FileId, length: u64) -> bool {
        if !self.get_device().disk.is_linked_file(file) {
            self.report_misuse(
                "missing_file",
                format_args!("used {file:?}, which is deleted or was never opened"),
            );
        } else if length > MAX_FILE_BYTES {
            self.report_misuse(
                "file_too_large",
                format_args!("a file of {length} bytes exceeds the limit of {MAX_FILE_BYTES}"),
            );
        } else {
            return true;
        }
        false
    }

    pub(super) fn emit_directory_change(
        &mut self,
        operation: StorageOperation,
        file: FileId,
        name: &str,
    ) {
        self.emit_storage_change(operation, file, 0, 0, xxh3_64(name.as_bytes()));
    }

    #[inline]
    fn emit_storage_change(
        &mut self,
        operation: StorageOperation,
        file: FileId,
        offset: u32,
        length: usize,
        content_hash: u64,
    ) {
        self.world.handler.output.has_used_disk = true;
        let effect = StorageEffect {
            operation,
            file,
            offset,
            length: length as u32,
            content_hash,
        };
        self.world
            .emit_effect(Effect::Storage(effect), self.world.handler.cause);
    }
}

#[inline]
fn read_linked_file(disk: &Disk, file: FileId) -> &[u8] {
    if disk.is_linked_file(file) {
        disk.read_file(file)
    } else {
        &[]
    }
}

/// What the oracles and reports learn from the engine.
impl Context<'_> {
    /// Promises that the edit is durable at `level`. Repeating it has no further effect.
    pub fn acknowledge_edit(&mut self, edit: EditId, level: AcknowledgementLevel) {
        self.world
            .emit_effect(Effect::Acknowledge(edit, level), self.world.handler.cause);
    }

    /// Tells the oracles that the edit waits until the client has finished starting, as behind a
    /// loading screen. No timeout then applies to it before its first acknowledgement.
    pub fn report_queued_edit(&mut self, edit: EditId) {
        self.world.activity.queued_edits.insert(edit);
    }

    /// Promises that the edit will be absent. The contract must set `rejects_edits`.
    pub fn reject_edit(&mut self, edit: EditId) {
        self.world
            .emit_effect(Effect::Reject(edit), self.world.handler.cause);
    }

    /// Fails the `engine_error` oracle if `condition` is false.
    #[inline]
    pub fn assert_always(&mut self, name: &str, condition: bool) {
        if !condition {
            self.report_misuse(
                &format!("assertion {name}"),
                format_args!("the assertion {name:?} failed"),
            );
        }
    }

    /// Counts in the campaign's coverage how often `condition` held. An assertion that never held
    /// is listed if the contract declares it.
    #[inline]
    pub fn assert_sometimes(&mut self, name: &str, condition: bool) {
        if condition {
            self.world.counters.count_sometimes(name);
        }
    }

    /// Returns true if the plan injects the contract's fault point `name` at this call.
    #[inline]
    pub fn should_inject_fault(&mut self, name: &str) -> bool {
        let Some(&probability) = self.world.faults.fault_points.get(name) else {
            return false;
        };
        let is_injected = self
            .world
            .derive_choice(Choice::FaultPoint)
            .key
            .draw_bool(probability);
        if is_injected {
            self.world.counters.count_fault_point(name);
            self.world
                .record_trace(self.world.handler.process, || TraceEvent::FaultPoint {
                    name: Cow::Borrowed(name),
                });
        }
        is_injected
    }

    /// Adds a line to the trace, but not to its hash. It is formatted only when tracing.
    #[inline]
    pub fn log(&mut self, message: fmt::Arguments<'_>) {
        if self.world.tracer.get_interest().trace {
            let node = self.get_node_id();
            self.world.tracer.observer.record_log(
                self.world.event_count - 1,
                self.world.now,
                node,
                message,
            );
        }
    }
}
