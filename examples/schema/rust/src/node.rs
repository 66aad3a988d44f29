//! A client sends all of its operations, and the backend answers with all that the client may see.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use syncsim::invariant::{JsonValue, json};
use syncsim::model::schema::{Edit, Item, SchemaModel};
use syncsim::{
    AcknowledgementLevel, BackendConfig, Client, Context, EditId, EngineResult, Event, ItemId,
    Node, NodeId, NotebookId, SyncScope,
};
use syncsim_relay::Uplink;

use crate::operation::{Operation, OperationKey, Operations, replay_operations};

const POLL_TIMER: &str = "poll";
const POLL_INTERVAL: Duration = Duration::from_secs(20);

fn load_operations(context: &mut Context<'_>) -> EngineResult<Operations> {
    context.sync_blocking(SyncScope::KeyValueStore);
    (context.scan_prefix(&[]))
        .map(|(key, value)| Ok((postcard::from_bytes(key)?, postcard::from_bytes(value)?)))
        .collect()
}

fn store_operations(
    context: &mut Context<'_>,
    operations: &mut Operations,
    mut received: Operations,
) -> EngineResult<()> {
    received.retain(|key, _| !operations.contains_key(key));
    if received.is_empty() {
        return Ok(());
    }
    let entries = (received.iter())
        .map(|(key, value)| Ok((postcard::to_allocvec(key)?, postcard::to_allocvec(value)?)))
        .collect::<EngineResult<Vec<_>>>()?;
    context.write_batch(&Vec::from_iter(
        entries
            .iter()
            .map(|(key, value)| (&key[..], Some(&value[..]))),
    ));
    context.sync_blocking(SyncScope::KeyValueStore);
    operations.append(&mut received);
    Ok(())
}

pub struct TaskBackend {
    operations: Operations,
    config: BackendConfig,
}

impl TaskBackend {
    pub(crate) fn start(context: &mut Context<'_>, config: &BackendConfig) -> EngineResult<Self> {
        Ok(Self {
            operations: load_operations(context)?,
            config: config.clone(),
        })
    }
}

impl Node for TaskBackend {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        if let Event::Message {
            connection,
            peer: NodeId::Client(client),
            payload,
        } = event
        {
            store_operations(
                context,
                &mut self.operations,
                postcard::from_bytes(payload)?,
            )?;
            let mut visible: BTreeMap<_, _> = self.operations.iter().collect();
            visible.retain(|key, _| self.config.members[&key.0].contains(&client));
            context.send(connection, &postcard::to_allocvec(&visible)?);
        }
        Ok(())
    }

    fn report_state(&mut self, _: &mut Context<'_>) -> EngineResult<JsonValue> {
        Ok(self.operations.keys().map(|key| json!(key.2)).collect())
    }
}

pub struct TaskClient {
    operations: Operations,
    /// The operations of this process that the backend has not confirmed.
    pending_keys: BTreeSet<OperationKey>,
    uplink: Uplink,
    /// The level at which a stored edit is acknowledged.
    stored_level: AcknowledgementLevel,
}

impl TaskClient {
    pub(crate) fn start(
        context: &mut Context<'_>,
        stored_level: AcknowledgementLevel,
    ) -> EngineResult<Self> {
        context.set_timer(POLL_TIMER, 0, POLL_INTERVAL);
        Ok(Self {
            operations: load_operations(context)?,
            pending_keys: BTreeSet::new(),
            uplink: Uplink::start(context),
            stored_level,
        })
    }

    fn send_operations(&self, context: &mut Context<'_>) -> EngineResult<()> {
        if let Some(connection) = self.uplink.get_open_connection() {
            context.send(connection, &postcard::to_allocvec(&self.operations)?);
        }
        Ok(())
    }
}

impl Node for TaskClient {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        self.uplink.handle_event(context, event);
        match event {
            Event::ConnectionOpened { .. } => self.send_operations(context),
            Event::Timer {
                name: POLL_TIMER, ..
            } => {
                context.set_timer(POLL_TIMER, 0, POLL_INTERVAL);
                self.send_operations(context)
            }
            Event::Message { payload, .. } => {
                let received: Operations = postcard::from_bytes(payload)?;
                for key in self
                    .pending_keys
                    .extract_if(.., |key| received.contains_key(key))
                {
                    context.acknowledge_edit(key.2, AcknowledgementLevel::Backend);
                }
                store_operations(context, &mut self.operations, received)
            }
            _ => Ok(()),
        }
    }
}

impl Client<SchemaModel> for TaskClient {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &Edit,
    ) -> EngineResult<()> {
        let timestamp = 1 + self.operations.keys().map(|key| key.1).max().unwrap_or(0);
        let key = (notebook, timestamp, id);
        let item = self.read_item(context, notebook, edit.item)?;
        let operation = Operation::new(edit.clone(), item.as_ref());
        store_operations(context, &mut self.operations, [(key, operation)].into())?;
        self.pending_keys.insert(key);
        context.acknowledge_edit(id, self.stored_level);
        self.send_operations(context)
    }

    fn list_items(
        &mut self,
        _: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        Ok(replay_operations(&self.operations, notebook)
            .into_keys()
            .collect())
    }

    fn read_item(
        &mut self,
        _: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<Item>> {
        Ok(replay_operations(&self.operations, notebook).remove(&item))
    }

    fn read_notebook(
        &mut self,
        _: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<BTreeMap<ItemId, Item>> {
        Ok(replay_operations(&self.operations, notebook))
    }
}
