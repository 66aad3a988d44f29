//! Who made a read, and what can have reached that process.

use crate::id::{ClientId, NotebookId};
use crate::index::ProcessIndex;
use crate::time::VirtualTime;

/// The circumstances of one read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Reader {
    pub client: ClientId,
    pub process: ProcessIndex,
    pub notebook: NotebookId,
    pub start_count: u32,
    pub disk_replacement_count: u32,
    pub time: VirtualTime,
    /// The number of edits made before the read, on any client.
    pub edit_count: u32,
    /// The number of those whose data can have reached the process through storage or the network.
    pub reachable_edit_count: u32,
    /// The number of those that were made before the latest message to the reader's device. A
    /// notification or a write of another tab carries no later edit of another client.
    pub received_edit_count: u32,
    /// The number of those that were made before the latest revocation of the reader. It may have
    /// discarded them, and may be downloading them again.
    pub discarded_edit_count: u32,
    /// The length of the history of the client's queries in the notebook. It is 0 if it has had none.
    pub query_history_length: u32,
    /// The number of restores of the backend before the read.
    pub restore_count: u32,
    /// The time of the latest start, message or change of access on the reader's device.
    pub last_input_at: VirtualTime,
}
