//! The sans-I/O boundary between the simulator and an engine.
//!
//! A node starts from its storage and handles events. A handler runs to completion and emits
//! ordered effects through its [`Context`]. A crash inside a handler applies a prefix of them and
//! drops the node, so the engine never sees an interrupted call.

mod access;
mod device;
pub(crate) mod error;
pub(crate) mod error_response;
mod event;
pub mod file_system;
pub mod invariant;
#[doc(hidden)]
pub mod overlay;
mod query;
mod read;
mod storage;
pub mod stream;
pub(crate) mod sync_status;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use self::access::AccessChange;
pub use self::device::{AppState, AppStateFields, DeviceEvent, DeviceSession};
pub use self::error::{EngineError, EngineResult};
pub use self::error_response::{ErrorResponse, ErrorStatus};
pub use self::event::{CloseReason, ConnectionId, Event, SyncId, TimerId};
use self::invariant::{Invariant, JsonValue};
pub use self::query::Query;
pub(crate) use self::read::validate_item_list;
pub use self::read::{InvalidRead, collect_items};
pub use self::storage::{FileId, SyncScope};
use self::stream::StreamEvent;
pub use self::sync_status::SyncStatus;
pub use crate::boundary::Context;
use crate::contract::Contract;
use crate::id::{ClientId, EditId, ItemId, NotebookId};
use crate::model::{Model, NotebookState};
use crate::plan::Plan;

/// The values of `--engine-option KEY=VALUE`.
pub type EngineOptions = BTreeMap<String, String>;

/// A sync engine: a factory of clients and backends.
pub trait Engine: Sized + 'static {
    /// Selects the edits and their checks.
    type Model: Model;
    /// The state of one running client.
    type Client: Client<Self::Model>;
    /// The state of the running backend.
    type Backend: Node;

    /// Creates the engine. An unknown option should be an error.
    fn configure(options: &EngineOptions) -> EngineResult<Self>;

    /// Returns what the engine needs and promises.
    fn get_contract(&self) -> Contract;

    /// Starts a client from whatever its storage holds: at first, and after every crash.
    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<Self::Client>;

    /// Starts the backend from whatever its storage holds.
    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<Self::Backend>;

    /// Returns true if the model checks nothing beyond convergence. Every output then says so.
    fn checks_convergence_only(&self) -> bool {
        Self::Model::CHECKS_CONVERGENCE_ONLY
    }

    /// Returns the engine's own invariants over what [`Node::report_state`] returns.
    fn list_invariants(&self) -> Vec<Invariant<'_>> {
        Vec::new()
    }

    /// Creates the model of one execution. Override it for a model that needs the engine.
    fn create_model(&self, plan: &Plan, contract: &Contract) -> Self::Model {
        Self::Model::new(plan, contract)
    }
}

/// What a client knows when it starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientConfig {
    /// The ID of this client.
    pub client: ClientId,
    /// The notebooks that the client must sync, ascending.
    pub notebooks: Vec<NotebookId>,
}

/// What the backend knows when it starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackendConfig {
    /// The members of each notebook, ascending, including clients that join later.
    pub members: BTreeMap<NotebookId, Vec<ClientId>>,
}

/// A running client or backend.
pub trait Node {
    /// Handles one event. An error fails the `engine_error` oracle.
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()>;

    /// Only an engine that declares the fault `grant` or `revoke` gets these changes: the backend all
    /// of them at once, and a client its own when it is next online. A client is then read and edited
    /// in a notebook exactly if it is a member. The configuration of a start includes earlier changes.
    fn handle_access_change(
        &mut self,
        _context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        Err(EngineError::with_kind(
            "unhandled_access_change",
            format!("got {change:?}, but does not implement `Node::handle_access_change`"),
        ))
    }

    /// Only a client of an engine that declares `error_response` or `permanent_error` gets these responses,
    /// on a connection of messages. `ConnectionClosed` follows. The backend may have got the request.
    fn handle_error_response(
        &mut self,
        _context: &mut Context<'_>,
        _response: ErrorResponse,
    ) -> EngineResult<()> {
        Ok(())
    }

    /// Handles an event of the faults `storage_error`, `eviction`, `tab`, `background` and `subscription`. By
    /// default a failed sync is an error, and the other events are ignored.
    fn handle_device_event(
        &mut self,
        _context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        match event {
            DeviceEvent::SyncFailed { error, .. } => Err(EngineError::with_kind(
                "unhandled_storage_error",
                format!(
                    "a sync failed ({error}), but the node does not implement `Node::handle_device_event`"
                ),
            )),
            DeviceEvent::StorageEvicted
            | DeviceEvent::Notification { .. }
            | DeviceEvent::LockReleased
            | DeviceEvent::WallClockChanged
            | DeviceEvent::AppStateChanged(_)
            | DeviceEvent::QueryChanged { .. } => Ok(()),
        }
    }

    /// Returns what [`Engine::list_invariants`] need to know of this node. It must not wait.
    fn report_state(&mut self, _context: &mut Context<'_>) -> EngineResult<JsonValue> {
        Ok(JsonValue::Null)
    }

    /// Only a node that calls [`Context::listen`] or [`Context::connect_stream`] gets these events.
    fn handle_stream_event(
        &mut self,
        _context: &mut Context<'_>,
        event: StreamEvent,
    ) -> EngineResult<()> {
        Err(EngineError::with_kind(
            "unhandled_stream_event",
            format!("got {event:?}, but does not implement `Node::handle_stream_event`"),
        ))
    }
}

/// A running client. Its reads return what its user would see now. A read or an edit that must wait
/// calls [`Context::defer_operation`].
pub trait Client<M: Model>: Node {
    /// Applies a user's edit. Acknowledge it, now or later, with [`Context::acknowledge_edit`].
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &M::Edit,
    ) -> EngineResult<()>;

    /// Returns the visible notes or rows, each once and in any order. Do not remove duplicates: a
    /// user would see them, so they fail the `model` oracle.
    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>>;

    /// Returns `None` for an item that is unknown or deleted.
    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<M::Item>>;

    /// Returns every visible item. Override it where one call is cheaper than many, and build the
    /// result with [`collect_items`].
    fn read_notebook(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<NotebookState<M>> {
        let mut entries = Vec::new();
        for id in self.list_items(context, notebook)? {
            entries.push((id, self.read_item(context, notebook, id)?));
        }
        Ok(collect_items::<M>(entries)?)
    }
}
