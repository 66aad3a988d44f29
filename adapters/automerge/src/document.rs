//! One notebook on one node: its document, its storage and its sync state with each peer.

use std::collections::BTreeMap;

use automerge::sync::{Message, State, SyncDoc};
use automerge::{AutoCommit, TextEncoding};
use syncsim::{ConnectionId, Context, EngineError, EngineResult, NotebookId};
use syncsim_relay::ReplicaId;

/// The number of stored chunks that a snapshot replaces.
const MAX_CHUNK_COUNT: u32 = 64;

pub struct Document {
    pub content: AutoCommit,
    /// A sync state is valid for one connection, because the protocol never resends a message.
    pub peers: BTreeMap<ConnectionId, State>,
    /// The notebook's ID, which precedes each storage key and each message.
    prefix: [u8; 4],
    chunk_count: u32,
}

impl Document {
    pub fn load(context: &mut Context<'_>, notebook: NotebookId) -> EngineResult<Self> {
        let actor = ReplicaId::generate(context).0.to_be_bytes();
        let mut document = Self {
            content: AutoCommit::new_with_encoding(TextEncoding::UnicodeCodePoint),
            peers: BTreeMap::new(),
            prefix: notebook.0.to_be_bytes(),
            chunk_count: 0,
        };
        for (_, chunk) in context.scan_prefix(&document.prefix) {
            document.content.load_incremental(chunk)?;
            document.chunk_count += 1;
        }
        document.content.set_actor(actor[..].into());
        // The next incremental save then starts after what was loaded.
        document.content.save_incremental();
        Ok(document)
    }

    /// Writes the changes since the last call, without a sync. Returns false if there are none.
    pub fn store_changes(&mut self, context: &mut Context<'_>) -> bool {
        let chunk = self.content.save_incremental();
        if chunk.is_empty() {
            return false;
        }
        let encode_key = |index: u32| [self.prefix, index.to_be_bytes()].concat();
        if self.chunk_count < MAX_CHUNK_COUNT {
            context.put_value(&encode_key(self.chunk_count), &chunk);
            self.chunk_count += 1;
        } else {
            let keys: Vec<_> = (0..self.chunk_count).map(encode_key).collect();
            let snapshot = self.content.save();
            let mut batch: Vec<_> = keys.iter().map(|key| (&key[..], None)).collect();
            batch[0].1 = Some(&snapshot[..]);
            context.write_batch(&batch);
            self.chunk_count = 1;
        }
        true
    }

    /// Sends the next message of the sync protocol, if any, on `connection` or to every peer.
    pub fn send_messages(&mut self, context: &mut Context<'_>, connection: Option<ConnectionId>) {
        for (&peer, state) in &mut self.peers {
            if connection.is_none_or(|connection| connection == peer)
                && let Some(message) = self.content.sync().generate_sync_message(state)
            {
                context.send(peer, &[&self.prefix[..], &message.encode()].concat());
            }
        }
    }

    pub fn receive_message(&mut self, connection: ConnectionId, bytes: &[u8]) -> EngineResult<()> {
        let state = self.peers.entry(connection).or_default();
        let message = Message::decode(bytes)?;
        Ok(self.content.sync().receive_sync_message(state, message)?)
    }
}

/// Splits a payload into its notebook and its sync message.
pub fn split_payload(payload: &[u8]) -> EngineResult<(NotebookId, &[u8])> {
    let (prefix, bytes) = (payload.split_first_chunk())
        .ok_or_else(|| EngineError::new("the payload is shorter than a notebook ID"))?;
    Ok((NotebookId(u32::from_be_bytes(*prefix)), bytes))
}
