//! The messages and the storage records of the relay.

use serde::{Deserialize, Serialize};
use syncsim::{ConnectionId, Context, EngineResult, NotebookId};

use crate::ReplicaId;

/// The largest number of updates that one push carries or one fetch returns.
pub const MAX_BATCH_COUNT: usize = 1024;

/// The index of an entry in a notebook's log.
pub type Sequence = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateId {
    pub replica: ReplicaId,
    /// The number of earlier updates of `replica` in the notebook.
    pub counter: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    pub id: UpdateId,
    /// Its author had applied every entry before this one.
    pub base: Sequence,
    #[serde(with = "serde_bytes")]
    pub payload: Vec<u8>,
}

/// A replica that has applied the first `entry_count` entries of a log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub entry_count: Sequence,
    /// It lacks the history of this many entries, so it cannot merge an update with a lower `base`.
    pub compacted_count: Sequence,
    #[serde(with = "serde_bytes")]
    pub payload: Vec<u8>,
}

/// What a client lacks of a log.
#[derive(Debug, Serialize, Deserialize)]
pub struct Fetch {
    /// The client has every entry before this one.
    pub cursor: Sequence,
    pub missing: Vec<Sequence>,
    pub accepts_snapshot: bool,
    /// Whether the client has met an entry that its compacted replica cannot merge.
    pub needs_history: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ClientMessage {
    /// The oldest updates of the outbox. Whatever they depend on is among them or in the log, so the
    /// log is in causal order even if pushes are lost or reordered.
    Push(Vec<Update>),
    /// The reply to [`BackendMessage::Status`].
    Fetch(Fetch),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum BackendMessage {
    /// A durable entry. For the update's author it is also the acknowledgement.
    Entry(Sequence, Update),
    Snapshot(Snapshot),
    /// The length of the log. It is repeated until the client's cursor has reached it.
    Status {
        entry_count: Sequence,
    },
    /// The whole log with its history, for a client that needs that.
    History(Snapshot),
}

/// Every message is about one notebook.
pub fn encode_message(notebook: NotebookId, message: &impl Serialize) -> EngineResult<Vec<u8>> {
    Ok(postcard::to_allocvec(&(notebook, message))?)
}

pub fn send_message(
    context: &mut Context<'_>,
    connection: ConnectionId,
    notebook: NotebookId,
    message: &impl Serialize,
) -> EngineResult<()> {
    context.send(connection, &encode_message(notebook, message)?);
    Ok(())
}

/// The kinds of record in a node's key-value store.
#[derive(Clone, Copy)]
pub enum Table {
    /// The backend's [`Update`] for each sequence number, or a client's batches of entries in the
    /// order of their arrival.
    Log,
    /// A client's updates that are not known to be in the log, in the order of their creation.
    Outbox,
    /// A client's [`Snapshot`], with the index 0.
    Snapshot,
}

impl Table {
    const PREFIX_BYTES: usize = 5;

    /// Keys of one table and notebook sort by `index`.
    pub fn encode_key(self, notebook: NotebookId, index: u64) -> [u8; 13] {
        let mut key = [self as u8; 13];
        key[1..Self::PREFIX_BYTES].copy_from_slice(&notebook.0.to_be_bytes());
        key[Self::PREFIX_BYTES..].copy_from_slice(&index.to_be_bytes());
        key
    }

    /// Returns each index and record of `notebook`, ascending.
    pub fn read_records<T: for<'a> Deserialize<'a>>(
        self,
        context: &Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<(u64, T)>> {
        let prefix = &self.encode_key(notebook, 0)[..Self::PREFIX_BYTES];
        let decode_record = |(key, value): (&[u8], &[u8])| {
            let index = u64::from_be_bytes(key[Self::PREFIX_BYTES..].try_into()?);
            Ok((index, postcard::from_bytes(value)?))
        };
        context.scan_prefix(prefix).map(decode_record).collect()
    }
}
