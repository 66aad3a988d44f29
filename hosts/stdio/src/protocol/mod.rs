//! The messages of the stdio protocol. docs/hosts/stdio.md is their specification.

pub mod binary;
mod bytes;
pub mod call;

use std::collections::BTreeMap;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use serde_json::{Map, Value};
use syncsim_core::boundary::ClientRequest;
use syncsim_core::contract::AcknowledgementLevel;
use syncsim_core::engine::{CloseReason, EngineOptions};
use syncsim_core::id::{ClientId, EditId, NodeId, NotebookId};

pub use self::bytes::Bytes;
use self::call::{Call, StreamData};
use crate::define_call_messages;

pub const PROTOCOL_VERSION: u32 = 1;
/// The exit status with which a child says, before `configure`, that the host cannot run it.
pub const INCOMPATIBLE_HOST_STATUS: i32 = 78;

/// A node, which is `"backend"` or the client's ID in JSON.
#[derive(Clone, Copy, Debug)]
pub struct NodeName(pub NodeId);

impl Serialize for NodeName {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            NodeId::Backend => serializer.serialize_str("backend"),
            NodeId::Client(client) => client.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for NodeName {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = Value::deserialize(deserializer)?;
        if value == "backend" {
            return Ok(Self(NodeId::Backend));
        }
        let client = ClientId::deserialize(&value).map_err(|_| {
            D::Error::custom(format!(
                "invalid node {value}, expected \"backend\" or a client ID"
            ))
        })?;
        Ok(Self(client.into()))
    }
}

#[derive(Serialize)]
pub struct Envelope<'a> {
    pub id: u64,
    #[serde(flatten)]
    pub request: &'a Request<'a>,
    #[serde(flatten)]
    pub frame: Option<Frame<'a>>,
}

/// The fields of every request that is addressed to a node.
#[derive(Clone, Copy, Serialize)]
pub struct Frame<'a> {
    pub node: NodeName,
    /// The name of the service or of the client's process, unless it is empty.
    #[serde(skip_serializing_if = "str::is_empty")]
    pub process: &'a str,
    pub monotonic_micros: u128,
    pub wall_clock_micros: u128,
    pub is_online: bool,
    /// 53 bits, which a JSON number holds in every language.
    pub random: u64,
}

/// What a start request has for a client and for the backend alike.
#[derive(Default, Serialize)]
pub struct StoredData {
    /// The names of the backend's services, that of its main process first.
    pub services: Vec<String>,
    /// 0 for the engine under test, and 1 for the first of the contract's `previous_versions`.
    pub version_age: u32,
    pub values: BTreeMap<String, Bytes<'static>>,
    pub files: BTreeMap<String, Bytes<'static>>,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Request<'a> {
    Configure {
        protocol_version: u32,
        options: &'a EngineOptions,
        /// Only the host of the TypeScript SDK gets it.
        #[serde(skip_serializing_if = "Option::is_none")]
        shares_code: Option<bool>,
    },
    StartClient {
        notebooks: &'a [NotebookId],
        #[serde(flatten)]
        data: StoredData,
    },
    StartBackend {
        members: &'a BTreeMap<NotebookId, Vec<ClientId>>,
        restore_count: u32,
        #[serde(flatten)]
        data: StoredData,
    },
    ConnectionOpened {
        connection: u64,
        peer: NodeName,
    },
    ConnectionClosed {
        connection: u64,
        reason: CloseReason,
    },
    Message {
        connection: u64,
        peer: NodeName,
        payload: Bytes<'a>,
    },
    ErrorResponse {
        connection: u64,
        status: u16,
    },
    AccessChanged {
        client: ClientId,
        notebook: NotebookId,
        is_member: bool,
    },
    StreamAccepted {
        stream: u64,
        peer: NodeName,
        port: u16,
    },
    StreamConnected {
        stream: u64,
    },
    StreamData {
        stream: u64,
        #[serde(flatten)]
        received: StreamData,
    },
    StreamDrained {
        stream: u64,
    },
    StreamFailed {
        stream: u64,
        #[serde(flatten)]
        received: StreamData,
        errno: i32,
    },
    Timer {
        timer: u64,
    },
    SyncCompleted {
        sync: u64,
    },
    SyncFailed {
        sync: u64,
        errno: i32,
    },
    StorageEvicted,
    Notification {
        payload: Bytes<'a>,
    },
    LockReleased,
    ConnectivityChanged,
    AppStateChanged {
        is_background: bool,
        remaining_micros: u64,
    },
    QueryChanged {
        notebook: NotebookId,
    },
    Check {
        oracle: Check,
        notebook: NotebookId,
        state: Box<RawValue>,
        edits: Vec<EditSummary<'a>>,
    },
    ReportState,
    CheckInvariant {
        name: &'a str,
        system: Box<RawValue>,
    },
    LocateSchema,
    TakeCoverage,
    TakeProfile,
    OpenInspector,
    WaitForDebugger,
    #[serde(untagged)]
    Client(ClientRequest),
}

/// An oracle that the child implements for its custom model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    Durability,
    Model,
}

#[derive(Serialize)]
pub struct EditSummary<'a> {
    pub id: EditId,
    pub kind: &'a str,
    pub client: ClientId,
    pub requirement: &'static str,
    pub acknowledgement: Option<AcknowledgementLevel>,
    pub data: Option<Box<RawValue>>,
}

/// The answer to a response that has a `fault_point`.
#[derive(Serialize)]
pub struct FaultDecision {
    pub inject: bool,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Response {
    pub id: u64,
    #[serde(default)]
    pub effects: Vec<Effect>,
    pub result: Option<Box<RawValue>>,
    pub error: Option<Failure>,
    pub fault_point: Option<String>,
    pub call: Option<Call>,
    /// Whether another response to the same request follows, without an answer to this one.
    #[serde(default)]
    pub is_partial: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Failure {
    pub kind: String,
    pub message: String,
    #[serde(default)]
    pub details: Vec<String>,
    #[serde(default)]
    pub is_unsupported: bool,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    #[default]
    All,
    Values,
    File(String),
}

define_call_messages! {
    #[derive(Deserialize)]
    #[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
    pub enum Effect {
        SetTimer {
            timer: u64,
            name: String,
            delay_micros: u64,
        },
        CancelTimer {
            timer: u64,
        },
        Connect {
            connection: u64,
            peer: NodeName,
            service: Option<String>,
        },
        Send {
            connection: u64,
            payload: Bytes<'static>,
        },
        Close {
            connection: u64,
        },
        Listen {
            port: u16,
        },
        ConnectStream {
            stream: u64,
            peer: NodeName,
            service: Option<String>,
            port: u16,
        },
        WriteStream {
            stream: u64,
            data: Bytes<'static>,
        },
        PauseStream {
            stream: u64,
        },
        SetStreamKeepalive {
            stream: u64,
            timeout_micros: u64,
        },
        ShutDownStream {
            stream: u64,
        },
        CloseStream {
            stream: u64,
        },
        ResetStream {
            stream: u64,
        },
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
        StartSync {
            sync: u64,
            #[serde(default)]
            scope: Scope,
        },
        SyncBlocking {
            #[serde(default)]
            scope: Scope,
        },
        NotifyProcesses {
            payload: Bytes<'static>,
        },
        ExitProcess {},
        RestartProcess {},
        DeferOperation {
            description: String,
        },
        RecordEdit {
            edit: EditId,
            data: Value,
        },
        Log {
            message: String,
        },
    }
    with reports, effects
}

/// The result of `configure`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Configuration {
    pub protocol_version: u32,
    pub name: String,
    pub model: ModelName,
    #[serde(default)]
    pub contract: Map<String, Value>,
    #[serde(default)]
    pub checks: Vec<Check>,
    /// The names of the invariants that the child evaluates.
    #[serde(default)]
    pub invariants: Vec<String>,
    /// Whether the child answers `report_state` even without invariants, for those of another project.
    #[serde(default)]
    pub reports_state: bool,
    /// Whether the child can tell where its source declares the parts of its schema.
    #[serde(default)]
    pub locates_schema: bool,
    /// Whether the child watches the pipe of `SYNCSIM_STACK_DESCRIPTOR`.
    #[serde(default)]
    pub answers_stack_requests: bool,
    /// Whether the child reads storage with calls, so that a start request need not carry it.
    #[serde(default)]
    pub reads_storage_by_calls: bool,
    /// Only the TypeScript host of the same release may set it.
    #[serde(default)]
    pub uses_binary_messages: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ModelName {
    Notebook,
    Rows,
    Schema,
    Custom,
    RichText,
}

/// The result of `check`, if the check failed.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Finding {
    pub kind: String,
    pub message: String,
    pub edit: Option<EditId>,
}
