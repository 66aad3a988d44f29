//! A sync engine of rows over byte streams, with selectable defects.
//!
//! The backend keeps one log of edits for each notebook. A client shows its copy of that log with its
//! unconfirmed edits on top. A frame is a length of 4 bytes and a postcard message.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use syncsim_core::contract::{AcknowledgementLevel, Contract, EditKind, TransportMode};
use syncsim_core::engine::stream::{StreamError, StreamEvent, StreamId};
use syncsim_core::engine::*;
use syncsim_core::id::{EditId, ItemId, NodeId, NotebookId};
use syncsim_core::model::rows::{Row, RowEdit, RowModel};

const PORT: u16 = 7_000;
const KEEPALIVE: Duration = Duration::from_secs(60);
/// Makes some snapshots larger than a send buffer.
const PADDING_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    /// Discards the start of a frame whose rest has not arrived.
    DropsPartialFrame,
    /// Decodes only the first frame of what one read returns.
    DropsSecondFrame,
    /// Forgets the bytes that a write did not take.
    IgnoresShortWrite,
    /// A client waits for data without a keepalive.
    NoKeepalive,
}

type Entry = (EditId, RowEdit);

#[derive(Serialize, Deserialize)]
enum Message {
    /// Asks for the notebook's entries from this index on.
    Subscribe(NotebookId, usize),
    /// An unconfirmed edit of a client, or the backend's next entry.
    Append(NotebookId, Entry, Vec<u8>),
}

#[derive(Default)]
struct FramedStream {
    input: Vec<u8>,
    output: Vec<u8>,
    subscriptions: BTreeSet<NotebookId>,
}

#[derive(Default, Serialize, Deserialize)]
struct Notebook {
    log: Vec<Entry>,
    outbox: Vec<Entry>,
}

pub struct StreamEngine(pub Option<Defect>);

pub struct StreamNode {
    defect: Option<Defect>,
    notebooks: BTreeMap<NotebookId, Notebook>,
    streams: BTreeMap<StreamId, FramedStream>,
}

impl StreamEngine {
    fn load_node(&self, context: &mut Context<'_>) -> EngineResult<StreamNode> {
        // What a crashed process wrote may be unsynced.
        context.sync_blocking(SyncScope::KeyValueStore);
        let stored = context.get_value(b"notebooks").map(postcard::from_bytes);
        Ok(StreamNode {
            defect: self.0,
            notebooks: stored.transpose()?.unwrap_or_default(),
            streams: BTreeMap::new(),
        })
    }
}

impl Engine for StreamEngine {
    type Model = RowModel;
    type Client = StreamNode;
    type Backend = StreamNode;

    fn configure(_: &EngineOptions) -> EngineResult<Self> {
        Ok(Self(None))
    }

    fn get_contract(&self) -> Contract {
        Contract {
            // It concerns only messages: the plans' duplicates must not reach a stream.
            transport_mode: TransportMode::Unordered,
            edit_kinds: EditKind::ROW_KINDS.into(),
            ..Contract::default()
        }
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<StreamNode> {
        let mut node = self.load_node(context)?;
        for &notebook in &config.notebooks {
            let state = node.notebooks.entry(notebook).or_default();
            for (edit, _) in &state.outbox {
                context.acknowledge_edit(*edit, AcknowledgementLevel::Local);
            }
        }
        context.connect_stream(NodeId::Backend, PORT);
        Ok(node)
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        _: &BackendConfig,
    ) -> EngineResult<StreamNode> {
        context.listen(PORT)?;
        self.load_node(context)
    }
}

impl StreamNode {
    fn save_notebooks(&self, context: &mut Context<'_>) -> EngineResult<()> {
        context.put_value(b"notebooks", &postcard::to_stdvec(&self.notebooks)?);
        context.sync_blocking(SyncScope::KeyValueStore);
        Ok(())
    }

    fn send_message(
        &mut self,
        context: &mut Context<'_>,
        stream: StreamId,
        message: &Message,
    ) -> EngineResult<()> {
        let body = postcard::to_stdvec(message)?;
        let output = &mut self.streams.entry(stream).or_default().output;
        output.extend((body.len() as u32).to_le_bytes());
        output.extend(body);
        self.flush_output(context, stream)
    }

    fn send_entries(
        &mut self,
        context: &mut Context<'_>,
        stream: StreamId,
        notebook: NotebookId,
        entries: &[Entry],
    ) -> EngineResult<()> {
        entries.iter().try_for_each(|entry| {
            let message = Message::Append(notebook, entry.clone(), vec![0; PADDING_BYTES]);
            self.send_message(context, stream, &message)
        })
    }

    fn publish_entry(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        entry: Entry,
    ) -> EngineResult<()> {
        let subscribers: Vec<_> = (self.streams.iter())
            .filter_map(|(&id, stream)| stream.subscriptions.contains(&notebook).then_some(id))
            .collect();
        let entries = [entry];
        (subscribers.into_iter())
            .try_for_each(|stream| self.send_entries(context, stream, notebook, &entries))
    }

    fn flush_output(&mut self, context: &mut Context<'_>, stream: StreamId) -> EngineResult<()> {
        let output = &mut self.streams.entry(stream).or_default().output;
        match context.write_stream(stream, output) {
            _ if self.defect == Some(Defect::IgnoresShortWrite) => output.clear(),
            Ok(length) => _ = output.drain(..length),
            Err(StreamError::WouldBlock) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    fn receive_messages(
        &mut self,
        context: &mut Context<'_>,
        stream: StreamId,
    ) -> EngineResult<()> {
        let mut input = std::mem::take(&mut self.streams.entry(stream).or_default().input);
        let mut buffer = [0; 4_096];
        while let Ok(length @ 1..) = context.read_stream(stream, &mut buffer) {
            input.extend(&buffer[..length]);
        }
        while let Some(&header) = input.first_chunk()
            && let Some(body) = input[4..].get(..u32::from_le_bytes(header) as usize)
        {
            let message = postcard::from_bytes(body)?;
            input.drain(..4 + body.len());
            self.handle_message(context, stream, message)?;
            if self.defect == Some(Defect::DropsSecondFrame) {
                input.clear();
            }
        }
        if self.defect != Some(Defect::DropsPartialFrame) {
            self.streams.entry(stream).or_default().input = input;
        }
        Ok(())
    }

    fn handle_message(
        &mut self,
        context: &mut Context<'_>,
        stream: StreamId,
        message: Message,
    ) -> EngineResult<()> {
        match message {
            Message::Subscribe(notebook, index) => {
                self.streams
                    .entry(stream)
                    .or_default()
                    .subscriptions
                    .insert(notebook);
                let log = &self.notebooks.entry(notebook).or_default().log;
                let entries = log.get(index..).map(Vec::from);
                let entries =
                    entries.ok_or_else(|| EngineError::new(format!("no entry {index}")))?;
                self.send_entries(context, stream, notebook, &entries)
            }
            Message::Append(notebook, entry, _) => {
                let state = self.notebooks.entry(notebook).or_default();
                if state.log.iter().any(|(edit, _)| *edit == entry.0) {
                    return Ok(());
                }
                state.log.push(entry.clone());
                let is_own = state.outbox.iter().any(|(edit, _)| *edit == entry.0);
                state.outbox.retain(|(edit, _)| *edit != entry.0);
                if is_own {
                    context.acknowledge_edit(entry.0, AcknowledgementLevel::Backend);
                }
                self.save_notebooks(context)?;
                match context.get_node_id() {
                    NodeId::Backend => self.publish_entry(context, notebook, entry),
                    NodeId::Client(_) => Ok(()),
                }
            }
        }
    }

    fn subscribe_notebooks(
        &mut self,
        context: &mut Context<'_>,
        stream: StreamId,
    ) -> EngineResult<()> {
        for notebook in Vec::from_iter(self.notebooks.keys().copied()) {
            let state = &self.notebooks[&notebook];
            let outbox = state.outbox.clone();
            self.send_message(
                context,
                stream,
                &Message::Subscribe(notebook, state.log.len()),
            )?;
            self.send_entries(context, stream, notebook, &outbox)?;
            self.streams
                .entry(stream)
                .or_default()
                .subscriptions
                .insert(notebook);
        }
        Ok(())
    }

    fn compute_rows(&self, notebook: NotebookId) -> BTreeMap<ItemId, Row> {
        let state = &self.notebooks[&notebook];
        let mut rows = BTreeMap::new();
        for (_, edit) in state.log.iter().chain(&state.outbox) {
            let id = edit.get_row_id();
            let row = edit.apply_to(rows.remove(&id));
            rows.extend(row.map(|row| (id, row)));
        }
        rows
    }
}

impl Node for StreamNode {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        if let Event::Timer { .. } = event {
            context.connect_stream(NodeId::Backend, PORT);
        }
        Ok(())
    }

    fn handle_stream_event(
        &mut self,
        context: &mut Context<'_>,
        event: StreamEvent,
    ) -> EngineResult<()> {
        match event {
            StreamEvent::Accepted { stream, .. } => {
                context.set_stream_keepalive(stream, KEEPALIVE)?
            }
            StreamEvent::Connected { stream } => {
                if self.defect != Some(Defect::NoKeepalive) {
                    context.set_stream_keepalive(stream, KEEPALIVE)?;
                }
                self.subscribe_notebooks(context, stream)?;
            }
            StreamEvent::Readable { stream } => self.receive_messages(context, stream)?,
            StreamEvent::Writable { stream } => self.flush_output(context, stream)?,
            StreamEvent::Failed { stream, .. } => {
                self.streams.remove(&stream);
                context.close_stream(stream)?;
                if context.get_node_id() != NodeId::Backend {
                    context.set_timer("reconnect", 0, Duration::from_secs(30));
                }
            }
            _ => {}
        }
        Ok(())
    }
}

impl Client<RowModel> for StreamNode {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &RowEdit,
    ) -> EngineResult<()> {
        let entry = (id, edit.clone());
        self.notebooks
            .entry(notebook)
            .or_default()
            .outbox
            .push(entry.clone());
        self.save_notebooks(context)?;
        context.acknowledge_edit(id, AcknowledgementLevel::Local);
        self.publish_entry(context, notebook, entry)
    }

    fn list_items(
        &mut self,
        _: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        Ok(self.compute_rows(notebook).into_keys().collect())
    }

    fn read_item(
        &mut self,
        _: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<Row>> {
        Ok(self.compute_rows(notebook).remove(&item))
    }
}
