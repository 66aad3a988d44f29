//! The calls that a child makes inside a handler, and their answers.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use syncsim_core::engine::file_system::{self, Access, LockMode, OpenMode};

use super::Scope;
use super::bytes::Bytes;
use crate::define_call_messages;

define_call_messages! {
    /// An operation whose outcome the child needs before its handler can continue.
    #[derive(Deserialize)]
    #[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
    pub enum Call {
        GetValue {
            key: String,
        },
        ScanValues {
            prefix: String,
        },
        /// It and the next five are like their effects, but a storage error is their result.
        WriteBatch {
            entries: Vec<(String, Option<Bytes<'static>>)>,
        },
        WriteFile {
            name: String,
            offset: Option<u64>,
            data: Bytes<'static>,
        },
        SetFileLength {
            name: String,
            length: u64,
        },
        RenameFile {
            from: String,
            to: String,
        },
        DeleteFile {
            name: String,
        },
        SyncBlocking {
            #[serde(default)]
            scope: Scope,
        },
        ReadFile {
            name: String,
        },
        OpenPath {
            path: String,
            access: Access,
            mode: OpenMode,
        },
        CloseHandle {
            handle: u64,
        },
        GetHandleMetadata {
            handle: u64,
        },
        GetFileTimes {
            inode: u32,
        },
        SetFileTimes {
            handle: u64,
            access_micros: u64,
            modification_micros: u64,
        },
        SetFilePermissions {
            handle: u64,
            permissions: u32,
        },
        ReadHandle {
            handle: u64,
            offset: u64,
            max_length: usize,
        },
        /// Without an `offset`, it appends. The result is the offset after `data`.
        WriteHandle {
            handle: u64,
            offset: Option<u64>,
            data: Bytes<'static>,
        },
        SetHandleLength {
            handle: u64,
            length: u64,
        },
        StartHandleSync {
            handle: u64,
            sync: u64,
            range: Option<ByteRange>,
        },
        SyncHandleBlocking {
            handle: u64,
            range: Option<ByteRange>,
        },
        /// Without an `end` the range is unbounded, and without a `mode` it is unlocked.
        SetLock {
            handle: u64,
            start: u64,
            end: Option<u64>,
            mode: Option<LockMode>,
        },
        ResumeStream {
            stream: u64,
        },
        CountUnsentBytes {
            stream: u64,
        },
        /// Makes `call` with the build's assets over the disk. A node's first one lists them. Only the
        /// TypeScript host of the same release may send it.
        UseOverlay {
            call: Box<Call>,
            assets: Option<AssetPaths>,
        },
    }
    with queries
}

/// Absolute and normalized paths.
#[derive(Default, Deserialize)]
pub struct AssetPaths {
    pub files: BTreeSet<String>,
    pub directories: BTreeSet<String>,
}

/// The answer to a response that has a `call`.
#[derive(Serialize)]
pub struct CallAnswer {
    pub result: CallResult,
    /// The error number of Linux, if the call failed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub errno: Option<i32>,
}

impl CallAnswer {
    pub fn from_errno(errno: i32) -> Self {
        Self {
            result: CallResult::Json(Value::Null),
            errno: Some(errno),
        }
    }
}

impl From<CallResult> for CallAnswer {
    fn from(result: CallResult) -> Self {
        Self {
            result,
            errno: None,
        }
    }
}

/// Its bytes stay unencoded until it is sent.
#[derive(Serialize)]
pub enum CallResult {
    #[serde(untagged)]
    Json(Value),
    #[serde(untagged)]
    Bytes(Bytes<'static>),
    #[serde(untagged)]
    Entries(Vec<(String, Bytes<'static>)>),
    #[serde(untagged)]
    Received(StreamData),
}

/// The result of `get_path_metadata` and `get_handle_metadata`.
#[derive(Serialize)]
pub struct Metadata {
    pub inode: u32,
    pub is_directory: bool,
    pub is_linked: bool,
    pub length: u64,
}

/// The result of `get_file_times`, in microseconds since the Unix epoch.
#[derive(Default, Serialize)]
pub struct FileTimes {
    pub access_micros: u64,
    pub modification_micros: u64,
    pub change_micros: u64,
    /// The lower 12 bits of the mode. They are absent if no call has changed the file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub permissions: Option<u32>,
}

/// The bytes that a stream has received, and whether they are the last ones.
#[derive(Default, Serialize)]
pub struct StreamData {
    pub data: Bytes<'static>,
    pub is_ended: bool,
}

impl From<file_system::Metadata> for Metadata {
    fn from(metadata: file_system::Metadata) -> Self {
        Self {
            inode: metadata.file.0,
            is_directory: metadata.is_directory,
            is_linked: metadata.is_linked,
            length: metadata.length,
        }
    }
}

/// The bytes of a file from `start` up to, but without, `end`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ByteRange {
    pub start: u64,
    pub end: u64,
}

impl From<ByteRange> for Range<u64> {
    fn from(range: ByteRange) -> Self {
        range.start..range.end
    }
}
