//! The traits of an async engine, and their adapter to the sans-I/O boundary.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use syncsim_core::boundary::ClientRequest;

use super::executor::AsyncNode;
use super::operation::OperationRunner;
use super::spawn_checked;
use crate::invariant::{Invariant, JsonValue};
use crate::model::{Model, NotebookState};
use crate::{
    AccessChange, BackendConfig, Client, ClientConfig, Context, Contract, DeviceEvent, EditId,
    Engine, EngineError, EngineOptions, EngineResult, ErrorResponse, Event, ItemId, Node,
    NotebookId,
};

/// The async counterpart of [`Engine`]. No future needs to be `Send`.
pub trait AsyncEngine: Sized + 'static {
    /// Selects the edits and their checks.
    type Model: Model;
    /// The state of one running client.
    type Client: AsyncClient<Self::Model>;

    /// Creates the engine. An unknown option should be an error.
    fn configure(options: &EngineOptions) -> EngineResult<Self>;

    /// Returns what the engine needs and promises.
    fn get_contract(&self) -> Contract;

    /// Returns the engine's own invariants over what nodes pass to [`expose_state`](super::expose_state).
    fn list_invariants(&self) -> Vec<Invariant<'_>> {
        Vec::new()
    }

    /// Starts a client from whatever its storage holds, and spawns its background tasks. Until the
    /// future completes, the client shows no items and its edits wait. It must not wait for the
    /// network, because the device may be offline.
    fn start_client(
        &self,
        config: ClientConfig,
    ) -> impl Future<Output = EngineResult<Self::Client>>;

    /// Runs the backend on whatever its storage holds. Tasks that it spawned outlive the future.
    fn run_backend(&self, config: BackendConfig) -> impl Future<Output = EngineResult<()>>;
}

/// The async counterpart of [`Client`].
///
/// A read may wait for timers, storage and locks, but not for the network. Meanwhile the client gets
/// no message, edit or other read.
pub trait AsyncClient<M: Model>: 'static {
    /// Whether `apply_edit` may wait as a read does. The edit must then be visible when the future
    /// completes, so spawn a task for whatever needs the network.
    const EDITS_MAY_WAIT: bool = false;

    /// Applies a user's edit in a task of its own. The edit refers to the visible state at the time
    /// of the call. Without [`Self::EDITS_MAY_WAIT`], apply it before waiting for a timer, a message
    /// or a sync.
    fn apply_edit(
        &self,
        notebook: NotebookId,
        id: EditId,
        edit: M::Edit,
    ) -> impl Future<Output = EngineResult<()>>;

    /// Joins or leaves a notebook, in a task of its own; see [`Node::handle_access_change`]. A notebook
    /// that the client joins may be read and edited as soon as this first waits.
    fn change_access(&self, change: AccessChange) -> impl Future<Output = EngineResult<()>> {
        std::future::ready(Err(EngineError::with_kind(
            "unhandled_access_change",
            format!("got {change:?}, but does not implement `AsyncClient::change_access`"),
        )))
    }

    /// Returns the visible notes or rows, in any order.
    fn list_items(&self, notebook: NotebookId) -> impl Future<Output = EngineResult<Vec<ItemId>>>;

    /// Returns `None` for an item that is unknown or deleted.
    fn read_item(
        &self,
        notebook: NotebookId,
        item: ItemId,
    ) -> impl Future<Output = EngineResult<Option<M::Item>>>;

    /// Returns every visible item. Override it where one call is cheaper than many.
    fn read_notebook(
        &self,
        notebook: NotebookId,
    ) -> impl Future<Output = EngineResult<NotebookState<M>>> {
        async move {
            let mut entries = Vec::new();
            for id in self.list_items(notebook).await? {
                entries.push((id, self.read_item(notebook, id).await?));
            }
            Ok(crate::collect_items::<M>(entries)?)
        }
    }
}

/// Makes an [`AsyncEngine`] an [`Engine`]: `syncsim::define_main!(AsyncAdapter<MyEngine>);`.
pub struct AsyncAdapter<E>(Rc<E>);

impl<E> AsyncAdapter<E> {
    /// Wraps an engine that is already configured.
    pub fn new(engine: E) -> Self {
        Self(Rc::new(engine))
    }
}

impl<E: AsyncEngine> Engine for AsyncAdapter<E> {
    type Model = E::Model;
    type Client = AsyncClientNode<E>;
    type Backend = AsyncNode;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        E::configure(options).map(Self::new)
    }

    fn get_contract(&self) -> Contract {
        self.0.get_contract()
    }

    fn list_invariants(&self) -> Vec<Invariant<'_>> {
        self.0.list_invariants()
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<Self::Client> {
        let slot = Rc::new(ClientSlot {
            client: OnceCell::new(),
            waiting_calls: RefCell::default(),
        });
        let engine = Rc::clone(&self.0);
        let config = config.clone();
        let task_slot = Rc::clone(&slot);
        let node = AsyncNode::new(Some(slot.clone()));
        context.report_loading(true);
        node.run_task(context, async move {
            let client = Rc::new(engine.start_client(config).await?);
            super::with_context(|context| context.report_loading(false));
            task_slot.client.get_or_init(|| client);
            task_slot.spawn_waiting_calls();
            Ok(())
        })?;
        Ok(AsyncClientNode {
            node,
            slot,
            operations: OperationRunner::default(),
        })
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<AsyncNode> {
        let engine = Rc::clone(&self.0);
        let config = config.clone();
        let node = AsyncNode::new(None);
        node.run_task(context, async move { engine.run_backend(config).await })?;
        Ok(node)
    }
}

/// A call that is made in a task of its own.
enum WaitingCall<M: Model> {
    ApplyEdit(NotebookId, EditId, M::Edit),
    ChangeAccess(AccessChange),
}

struct ClientSlot<E: AsyncEngine> {
    /// Empty until `start_client` completes.
    client: OnceCell<Rc<E::Client>>,
    waiting_calls: RefCell<Vec<WaitingCall<E::Model>>>,
}

impl<E: AsyncEngine> ClientSlot<E> {
    fn spawn_waiting_calls(&self) {
        let Some(client) = self.client.get() else {
            return;
        };
        for call in self.waiting_calls.take() {
            let client = Rc::clone(client);
            spawn_checked(async move {
                match call {
                    WaitingCall::ApplyEdit(notebook, id, edit) => {
                        client.apply_edit(notebook, id, edit).await
                    }
                    WaitingCall::ChangeAccess(change) => client.change_access(change).await,
                }
            });
        }
    }
}

/// One start of an [`AsyncClient`].
pub struct AsyncClientNode<E: AsyncEngine> {
    slot: Rc<ClientSlot<E>>,
    operations: OperationRunner,
    /// It is dropped last, so that it has the last reference to `slot`.
    node: AsyncNode,
}

impl<E: AsyncEngine> AsyncClientNode<E> {
    /// Makes `call` as soon as the client has started.
    fn queue_call(
        &self,
        context: &mut Context<'_>,
        call: WaitingCall<E::Model>,
    ) -> EngineResult<()> {
        let slot = Rc::clone(&self.slot);
        slot.waiting_calls.borrow_mut().push(call);
        self.node.run_task(context, async move {
            slot.spawn_waiting_calls();
            Ok(())
        })
    }

    fn run_read<T: Default + 'static>(
        &mut self,
        context: &mut Context<'_>,
        request: ClientRequest,
        read: impl AsyncFnOnce(&E::Client) -> EngineResult<T> + 'static,
    ) -> EngineResult<T> {
        let Some(client) = self.slot.client.get().cloned() else {
            return Ok(T::default());
        };
        // The simulator judges an error of a read, which a partial cache may excuse.
        let future = async move { Ok(read(&client).await) };
        let output = (self.operations).run_operation(&self.node, context, Some(request), future)?;
        output.unwrap_or_else(|| Ok(T::default()))
    }
}

impl<E: AsyncEngine> Node for AsyncClientNode<E> {
    fn report_state(&mut self, context: &mut Context<'_>) -> EngineResult<JsonValue> {
        self.node.report_state(context)
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        self.queue_call(context, WaitingCall::ChangeAccess(change))
    }

    fn handle_error_response(
        &mut self,
        context: &mut Context<'_>,
        response: ErrorResponse,
    ) -> EngineResult<()> {
        self.node.handle_error_response(context, response)
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        self.node.handle_event(context, event)
    }

    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        self.node.handle_device_event(context, event)
    }
}

impl<E: AsyncEngine> Client<E::Model> for AsyncClientNode<E> {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &<E::Model as Model>::Edit,
    ) -> EngineResult<()> {
        match self.slot.client.get().cloned() {
            None => context.report_queued_edit(id),
            Some(client) if E::Client::EDITS_MAY_WAIT => {
                let edit = edit.clone();
                let future = async move { client.apply_edit(notebook, id, edit).await };
                let operations = &mut self.operations;
                return (operations.run_operation(&self.node, context, None, future)).map(drop);
            }
            Some(_) => {}
        }
        self.queue_call(context, WaitingCall::ApplyEdit(notebook, id, edit.clone()))
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        self.run_read(
            context,
            ClientRequest::ListItems { notebook },
            async move |client| client.list_items(notebook).await,
        )
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<<E::Model as Model>::Item>> {
        self.run_read(
            context,
            ClientRequest::ReadItem { notebook, item },
            async move |client| client.read_item(notebook, item).await,
        )
    }

    fn read_notebook(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<NotebookState<E::Model>> {
        self.run_read(
            context,
            ClientRequest::ReadNotebook { notebook },
            async move |client| client.read_notebook(notebook).await,
        )
    }
}
