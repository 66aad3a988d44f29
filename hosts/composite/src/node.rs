//! Clients and backends whose type is known only at run time.

use syncsim_core::engine::invariant::{Invariant, JsonValue};
use syncsim_core::engine::stream::StreamEvent;
use syncsim_core::engine::{
    AccessChange, BackendConfig, Client, ClientConfig, Context, DeviceEvent, Engine, EngineResult,
    ErrorResponse, Event, Node,
};
use syncsim_core::id::{EditId, ItemId, NotebookId};
use syncsim_core::model::{Model, NotebookState};

/// Starts the processes of one part.
pub trait Host<M: Model> {
    fn list_part_invariants(&self) -> Vec<Invariant<'_>>;

    fn start_boxed_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<Box<dyn Client<M>>>;

    fn start_boxed_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<Box<dyn Node>>;
}

impl<E: Engine> Host<E::Model> for E {
    fn list_part_invariants(&self) -> Vec<Invariant<'_>> {
        self.list_invariants()
    }

    fn start_boxed_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<Box<dyn Client<E::Model>>> {
        Ok(Box::new(self.start_client(context, config)?))
    }

    fn start_boxed_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<Box<dyn Node>> {
        Ok(Box::new(self.start_backend(context, config)?))
    }
}

pub struct BoxedNode<N: ?Sized>(pub Box<N>);

#[deny(clippy::missing_trait_methods)]
impl<N: Node + ?Sized> Node for BoxedNode<N> {
    fn report_state(&mut self, context: &mut Context<'_>) -> EngineResult<JsonValue> {
        self.0.report_state(context)
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        self.0.handle_event(context, event)
    }

    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        self.0.handle_device_event(context, event)
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        self.0.handle_access_change(context, change)
    }

    fn handle_error_response(
        &mut self,
        context: &mut Context<'_>,
        response: ErrorResponse,
    ) -> EngineResult<()> {
        self.0.handle_error_response(context, response)
    }

    fn handle_stream_event(
        &mut self,
        context: &mut Context<'_>,
        event: StreamEvent,
    ) -> EngineResult<()> {
        self.0.handle_stream_event(context, event)
    }
}

#[deny(clippy::missing_trait_methods)]
impl<M: Model> Client<M> for BoxedNode<dyn Client<M>> {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &M::Edit,
    ) -> EngineResult<()> {
        self.0.apply_edit(context, notebook, id, edit)
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        self.0.list_items(context, notebook)
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<M::Item>> {
        self.0.read_item(context, notebook, item)
    }

    fn read_notebook(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<NotebookState<M>> {
        self.0.read_notebook(context, notebook)
    }
}
