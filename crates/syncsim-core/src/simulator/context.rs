//! Everything that a handler can do.
#![allow(unused_variables)]

use std::fmt;
use std::time::Duration;

use crate::contract::AcknowledgementLevel;
use crate::engine::{ConnectionId, SyncId, TimerId};
use crate::id::{EditId, NodeId};

/// An open file. It is valid until the node stops, also after the file is renamed or deleted.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct FileId(pub u32);

/// What a sync makes durable, besides all earlier creations, renames and deletions of files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SyncScope {
    All,
    File(FileId),
    KeyValueStore,
}

pub struct Context<'a>(&'a mut ());

impl Context<'_> {
    pub fn get_node_id(&self) -> NodeId {
        let _ = &self.0;
        todo!()
    }
    /// The monotonic clock. It does not advance inside a handler.
    pub fn get_monotonic_time(&self) -> Duration {
        todo!()
    }
    /// The device's wall clock since the Unix epoch. It may be wrong and may jump.
    pub fn get_wall_clock(&self) -> Duration {
        todo!()
    }
    pub fn generate_random_u64(&mut self) -> u64 {
        todo!()
    }
    pub fn is_online(&self) -> bool {
        todo!()
    }

    /// `name` appears in traces and reports; `token` is for the engine.
    pub fn set_timer(&mut self, name: &'static str, token: u64, delay: Duration) -> TimerId {
        todo!()
    }
    /// Does nothing for a timer that has fired or was canceled.
    pub fn cancel_timer(&mut self, timer: TimerId) {
        todo!()
    }

    /// Either `ConnectionOpened` or `ConnectionClosed` follows.
    pub fn connect(&mut self, peer: NodeId) -> ConnectionId {
        todo!()
    }
    /// Sending before `ConnectionOpened` is an engine error; sending after a close does nothing.
    pub fn send(&mut self, connection: ConnectionId, payload: &[u8]) {
        todo!()
    }
    pub fn close(&mut self, connection: ConnectionId) {
        todo!()
    }

    /// Opens the file, and creates it if it does not exist.
    pub fn open_file(&mut self, name: &str) -> FileId {
        todo!()
    }
    pub fn find_file(&self, name: &str) -> Option<FileId> {
        todo!()
    }
    /// Ascending by name.
    pub fn list_files(&self) -> Vec<String> {
        todo!()
    }
    /// The whole content, unsynced writes included.
    pub fn read_file(&self, file: FileId) -> &[u8] {
        todo!()
    }
    pub fn write_file(&mut self, file: FileId, offset: u64, data: &[u8]) {
        todo!()
    }
    pub fn append_file(&mut self, file: FileId, data: &[u8]) {
        todo!()
    }
    pub fn set_file_length(&mut self, file: FileId, length: u64) {
        todo!()
    }
    pub fn delete_file(&mut self, name: &str) {
        todo!()
    }
    /// Atomically replaces `to`.
    pub fn rename_file(&mut self, from: &str, to: &str) {
        todo!()
    }

    pub fn get_value(&self, key: &[u8]) -> Option<&[u8]> {
        todo!()
    }
    /// The entries whose keys start with `prefix`, ascending.
    pub fn scan_prefix<'s>(
        &'s self,
        prefix: &'s [u8],
    ) -> impl Iterator<Item = (&'s [u8], &'s [u8])> {
        std::iter::empty()
    }
    pub fn put_value(&mut self, key: &[u8], value: &[u8]) {
        todo!()
    }
    pub fn delete_value(&mut self, key: &[u8]) {
        todo!()
    }
    /// Atomically puts (`Some`) and deletes (`None`). A crash keeps a prefix of the batches.
    pub fn write_batch(&mut self, batch: &[(&[u8], Option<&[u8]>)]) {
        todo!()
    }

    /// Starts a sync of the writes so far. `SyncCompleted` follows.
    pub fn start_sync(&mut self, scope: SyncScope) -> SyncId {
        todo!()
    }
    /// Syncs like `fsync`: the node's later effects and events wait until the sync completes.
    pub fn sync_blocking(&mut self, scope: SyncScope) {
        todo!()
    }

    pub fn acknowledge_edit(&mut self, edit: EditId, level: AcknowledgementLevel) {
        todo!()
    }
    pub fn reject_edit(&mut self, edit: EditId) {
        todo!()
    }

    /// Fails the `engine_error` oracle if `condition` is false.
    pub fn assert_always(&mut self, name: &str, condition: bool) {
        todo!()
    }
    /// Counts in the campaign's coverage how often `condition` held.
    pub fn assert_sometimes(&mut self, name: &str, condition: bool) {
        todo!()
    }
    /// Returns true if the plan injects the contract's fault point `name` at this call.
    pub fn should_inject_fault(&mut self, name: &str) -> bool {
        todo!()
    }
    /// Adds a line to the trace, but not to its hash. It is formatted only when tracing.
    pub fn log(&mut self, message: fmt::Arguments<'_>) {
        todo!()
    }
}
