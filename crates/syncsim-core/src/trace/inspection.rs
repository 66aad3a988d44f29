//! The state of an execution after one event, as a stream of records.

use serde::{Deserialize, Serialize};

use crate::contract::AcknowledgementLevel;
use crate::engine::{ConnectionId, FileId};
use crate::id::{EditId, ItemId, NodeId, NotebookId};
use crate::index::{DeviceIndex, ProcessIndex};
use crate::time::{VirtualDuration, VirtualTime};

/// What to inspect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InspectionRequest {
    /// The execution stops when this handler has returned, or at its end.
    pub event_index: u64,
    /// `None` selects every node.
    pub node: Option<NodeId>,
    /// Whether the records include the content of each disk.
    pub includes_disks: bool,
}

/// `Position` is the first record. All that needs no call of the engine precedes the first
/// `Notebook`, so it has arrived even if a read crashes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InspectionRecord {
    /// The latest handler. It is later than the requested one if that was a read or a destructor
    /// which the simulator calls together with others.
    Position {
        event_index: u64,
        time: VirtualTime,
    },
    /// The following records, up to the next device, describe its processes and its disk.
    Device(DeviceState),
    Process(ProcessState),
    /// An entry of the disk. Its directory precedes it.
    Entry {
        path: Vec<String>,
        file: FileId,
        kind: EntryKind,
    },
    /// A part of the latest entry. The parts that are omitted have only zeros.
    Content {
        offset: u64,
        bytes: Vec<u8>,
    },
    KeyValue {
        key: Vec<u8>,
        value: Vec<u8>,
    },
    /// The result of `report_state`, as JSON.
    ExposedState {
        process: ProcessIndex,
        json: String,
    },
    /// The following `Item` records belong to it.
    Notebook {
        process: ProcessIndex,
        notebook: NotebookId,
        /// How long the process's timers and syncs had run when the read completed.
        wait_time: VirtualDuration,
    },
    Item {
        id: ItemId,
        json: String,
    },
    /// The remaining notebooks of the process have no record.
    UnreadableProcess {
        process: ProcessIndex,
        reason: String,
    },
    /// The last record, unless the engine has crashed in a read.
    End,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceState {
    pub index: DeviceIndex,
    pub node: NodeId,
    pub is_online: bool,
    /// In microseconds since the Unix epoch.
    pub wall_clock_micros: u64,
    pub disk_bytes: u64,
    /// Whether the disk has changes that no sync has covered. A writeback may have saved old ones.
    pub has_unsynced_changes: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessState {
    pub index: ProcessIndex,
    /// `None` if its node has one process.
    pub name: Option<String>,
    pub status: ProcessStatus,
    /// The user's edits that wait until the process can handle them.
    pub waiting_edits: Vec<EditId>,
    /// Those that it has handled, and that lack the contract's highest acknowledgement or a rejection.
    pub unacknowledged_edits: Vec<UnacknowledgedEdit>,
    /// Ascending by time.
    pub timers: Vec<TimerState>,
    pub connections: Vec<ConnectionState>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProcessStatus {
    Running,
    /// A blocking sync of its device is running.
    Blocked,
    /// Its device is suspended, or it is a frozen tab.
    Suspended,
    Stopped,
    Closed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnacknowledgedEdit {
    pub id: EditId,
    pub notebook: NotebookId,
    /// The highest one so far.
    pub acknowledgement: Option<AcknowledgementLevel>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimerState {
    pub name: String,
    /// Zero for one that is due, and waits until the process can run.
    pub remaining_time: VirtualDuration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectionState {
    pub id: ConnectionId,
    pub peer: NodeId,
    pub peer_process: Option<String>,
    /// False while it is opening.
    pub is_open: bool,
    /// Whether what is sent on it is lost. The process may not know that yet.
    pub is_broken: bool,
    /// The messages or segments that are on their way to this process, or wait until it can run.
    pub incoming_message_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    Directory,
    File { length: u64 },
    SymbolicLink { target: String },
}
