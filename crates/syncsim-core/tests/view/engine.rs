//! A polling engine: the backend orders the operations, and a client shows that log with its outbox
//! on top.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use syncsim_core::contract::{AcknowledgementLevel, Contract};
use syncsim_core::engine::*;
use syncsim_core::id::{EditId, ItemId, NodeId, NotebookId};

use crate::design::{Design, EditModel, Operation};

const POLL_INTERVAL: Duration = Duration::from_secs(30);

pub struct PollingEngine<M: EditModel> {
    pub design: Rc<Design<M>>,
    /// The time from which no item is evicted.
    pub barrier: Duration,
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
struct Request<M: EditModel> {
    cursor: usize,
    outbox: Vec<Operation<M>>,
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
struct Response<M: EditModel> {
    /// The index in the log of the first of `operations`.
    start: usize,
    operations: Vec<Operation<M>>,
    accepted_edits: Vec<EditId>,
    rejected_edits: Vec<EditId>,
}

fn load_operations<M: EditModel>(
    context: &Context<'_>,
    prefix: &str,
) -> EngineResult<Vec<Operation<M>>> {
    let values = context.scan_prefix(prefix.as_bytes());
    Ok(values
        .map(|(_, value)| postcard::from_bytes(value))
        .collect::<Result<_, _>>()?)
}

fn encode_key(prefix: &str, index: usize) -> Vec<u8> {
    format!("{prefix}{index:09}").into_bytes()
}

impl<M: EditModel> Engine for PollingEngine<M> {
    type Model = M;
    type Client = PollingClient<M>;
    type Backend = PollingBackend<M>;

    fn configure(_: &EngineOptions) -> EngineResult<Self> {
        Err(EngineError::new("a test creates the engine from a design"))
    }

    fn get_contract(&self) -> Contract {
        self.design.contract.clone()
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        _: &ClientConfig,
    ) -> EngineResult<Self::Client> {
        let log = load_operations(context, "log")?;
        let outbox = load_operations(context, "outbox")?;
        context.sync_blocking(SyncScope::All);
        context.set_timer("load", 0, Duration::from_secs(self.design.load_seconds));
        Ok(PollingClient {
            design: Rc::clone(&self.design),
            barrier: self.barrier,
            stored_count: log.len(),
            log,
            outbox,
            lingering_operations: Vec::new(),
            is_loaded: self.design.load_seconds == 0,
            connection: None,
            is_open: false,
        })
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        _: &BackendConfig,
    ) -> EngineResult<Self::Backend> {
        let log = load_operations(context, "log")?;
        context.sync_blocking(SyncScope::All);
        Ok(PollingBackend {
            design: Rc::clone(&self.design),
            log,
        })
    }
}

pub struct PollingBackend<M: EditModel> {
    design: Rc<Design<M>>,
    log: Vec<Operation<M>>,
}

impl<M: EditModel> Node for PollingBackend<M> {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        let Event::Message {
            connection,
            payload,
            ..
        } = event
        else {
            return Ok(());
        };
        let request: Request<M> = postcard::from_bytes(payload)?;
        let old_length = self.log.len();
        let mut accepted_edits = Vec::new();
        let mut rejected_edits = Vec::new();
        for operation in request.outbox {
            if self.design.rejects_edits && operation.id.0.is_multiple_of(5) {
                rejected_edits.push(operation.id);
                continue;
            }
            accepted_edits.push(operation.id);
            // An update of an item whose creation was rejected needs no write.
            let item_id = M::get_item_id(&operation.edit);
            let has_item =
                operation.base.is_none() || self.log.iter().any(|logged| logged.id.0 == item_id.0);
            if has_item && self.log.iter().all(|logged| logged.id != operation.id) {
                context.put_value(
                    &encode_key("log", self.log.len()),
                    &postcard::to_stdvec(&operation)?,
                );
                self.log.push(operation);
            }
        }
        if self.log.len() > old_length {
            context.sync_blocking(SyncScope::All);
        }
        let end = if self.design.confirms_before_echo {
            old_length
        } else {
            self.log.len()
        };
        let response = Response {
            start: request.cursor,
            operations: self.log[request.cursor..end].to_vec(),
            accepted_edits,
            rejected_edits,
        };
        context.send(connection, &postcard::to_stdvec(&response)?);
        Ok(())
    }
}

pub struct PollingClient<M: EditModel> {
    design: Rc<Design<M>>,
    barrier: Duration,
    log: Vec<Operation<M>>,
    /// The length of the part of `log` that is written.
    stored_count: usize,
    outbox: Vec<Operation<M>>,
    /// The rejected operations that `Design::keeps_rejected_edits` still shows.
    lingering_operations: Vec<Operation<M>>,
    is_loaded: bool,
    connection: Option<ConnectionId>,
    is_open: bool,
}

impl<M: EditModel> PollingClient<M> {
    fn send_request(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        match self.connection {
            Some(connection) if self.is_open => {
                let request = Request {
                    cursor: self.log.len(),
                    outbox: self.outbox.clone(),
                };
                context.send(connection, &postcard::to_stdvec(&request)?);
            }
            None if context.is_online() && self.is_loaded => {
                self.connection = Some(context.connect(NodeId::Backend))
            }
            _ => {}
        }
        Ok(())
    }

    fn store_log(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        for index in self.stored_count..self.log.len() {
            context.put_value(
                &encode_key("log", index),
                &postcard::to_stdvec(&self.log[index])?,
            );
        }
        self.stored_count = self.log.len();
        Ok(())
    }

    fn receive_response(
        &mut self,
        context: &mut Context<'_>,
        response: Response<M>,
    ) -> EngineResult<()> {
        // A response to a request of an earlier process may start after the log's end.
        let Some(known_count) = self.log.len().checked_sub(response.start) else {
            return Ok(());
        };
        self.log
            .extend(response.operations.into_iter().skip(known_count));
        self.lingering_operations.clear();
        let is_answered = |operation: &mut Operation<M>| {
            response.rejected_edits.contains(&operation.id)
                || response.accepted_edits.contains(&operation.id)
        };
        let answered: Vec<_> = self.outbox.extract_if(.., is_answered).collect();
        if !answered.is_empty() || self.design.checkpoint_seconds == 0 {
            self.store_log(context)?;
        }
        for operation in answered {
            context.delete_value(&encode_key("outbox", operation.id.0 as usize));
            if response.accepted_edits.contains(&operation.id) {
                context.acknowledge_edit(operation.id, AcknowledgementLevel::Backend);
            } else {
                context.reject_edit(operation.id);
                self.lingering_operations
                    .extend(Some(operation).filter(|_| self.design.keeps_rejected_edits));
            }
        }
        Ok(())
    }

    fn build_view(
        &self,
        context: &Context<'_>,
        notebook: NotebookId,
        selected_id: Option<ItemId>,
        has_evicted_items: bool,
    ) -> BTreeMap<ItemId, M::Item> {
        let design = &self.design;
        let logged_ids: BTreeSet<_> = self.log.iter().map(|operation| operation.id).collect();
        let confirmed = (self.log.iter()).filter(|operation| {
            context.is_online() || !(design.hides_confirmed_edit)(&operation.edit)
        });
        let pending = (self.outbox.iter()).filter(|operation| {
            !logged_ids.contains(&operation.id) && !(design.hides_pending_edit)(&operation.edit)
        });
        let mut pending: Vec<_> = pending.cloned().collect();
        for operation in &mut pending {
            (design.alters_pending_edit)(&mut operation.edit, &self.outbox);
        }
        let mut operations = BTreeMap::<_, Vec<_>>::new();
        for operation in confirmed.chain(&pending).chain(&self.lingering_operations) {
            let id = M::get_item_id(&operation.edit);
            if operation.notebook == notebook && selected_id.is_none_or(|selected| selected == id) {
                operations.entry(id).or_default().push(operation);
            }
        }
        let now = context.get_simulator_time();
        let is_evicted = |id: ItemId| {
            design.evicts_items
                && now < self.barrier
                && (u64::from(id.0) + now.as_secs() / 60).is_multiple_of(3)
        };
        (operations.into_iter())
            .filter(|&(id, _)| self.is_loaded && (has_evicted_items || !is_evicted(id)))
            .filter_map(|(id, operations)| Some((id, design.merge_operations(operations)?)))
            .collect()
    }
}

impl<M: EditModel> Node for PollingClient<M> {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::Timer {
                name: "checkpoint", ..
            } => {
                context.set_timer(
                    "checkpoint",
                    0,
                    Duration::from_secs(self.design.checkpoint_seconds),
                );
                self.store_log(context)
            }
            Event::Timer { name, .. } => {
                if name == "load" && self.design.checkpoint_seconds > 0 {
                    context.set_timer("checkpoint", 0, Duration::ZERO);
                }
                self.is_loaded = true;
                context.set_timer("poll", 0, POLL_INTERVAL);
                self.send_request(context)
            }
            Event::ConnectionOpened { .. } => {
                self.is_open = true;
                self.send_request(context)
            }
            Event::ConnectionClosed { .. } => {
                self.connection = None;
                self.is_open = false;
                Ok(())
            }
            Event::Message { payload, .. } => {
                self.receive_response(context, postcard::from_bytes(payload)?)
            }
            Event::ConnectivityChanged { .. } | Event::SyncCompleted { .. } => Ok(()),
        }
    }
}

impl<M: EditModel> Client<M> for PollingClient<M> {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &M::Edit,
    ) -> EngineResult<()> {
        let operation = Operation {
            id,
            notebook,
            edit: edit.clone(),
            base: self.read_item(context, notebook, M::get_item_id(edit))?,
            wall_clock_millis: context.get_wall_clock().as_millis() as u64,
        };
        // A client makes its edits in the order of their IDs, so the keys keep that order.
        context.put_value(
            &encode_key("outbox", id.0 as usize),
            &postcard::to_stdvec(&operation)?,
        );
        if self.design.syncs_edits {
            context.sync_blocking(SyncScope::All);
        }
        let levels = &self.design.contract.acknowledgement_levels;
        if levels.contains(&AcknowledgementLevel::Local) {
            context.acknowledge_edit(id, AcknowledgementLevel::Local);
        }
        self.outbox.push(operation);
        self.send_request(context)
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        Ok(self
            .build_view(context, notebook, None, self.design.lists_evicted_items)
            .into_keys()
            .collect())
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<M::Item>> {
        let mut items = self.build_view(context, notebook, Some(item), false);
        items.values_mut().for_each(self.design.alters_read_item);
        Ok(items.remove(&item))
    }

    fn read_notebook(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<BTreeMap<ItemId, M::Item>> {
        let items = self.build_view(context, notebook, None, false);
        if self.design.lists_evicted_items {
            let ids = self.list_items(context, notebook)?;
            if let Some(&id) = ids.iter().find(|id| !items.contains_key(id)) {
                return Err(InvalidRead::UnreadableItem(id).into());
            }
        }
        Ok(items)
    }
}
