//! The host of a Rust engine that is linked into another runner. See `syncsim_runner::guest`.

mod process;
mod session;

use std::cell::RefCell;
use std::rc::Rc;

use serde::de::DeserializeOwned;
use syncsim::runner::{RunnerError, Task, report_model_error};
use syncsim_core::engine::invariant::{Invariant, JsonValue, SystemState};
use syncsim_core::engine::stream::StreamEvent;
use syncsim_core::engine::{
    AccessChange, BackendConfig, Client, ClientConfig, Context, DeviceEvent, EngineOptions,
    EngineResult, ErrorResponse, Event, Node,
};
use syncsim_core::id::{EditId, ItemId, NotebookId};
use syncsim_core::model::{Model, NotebookState};
use syncsim_runner::composition::Part;
use syncsim_runner::guest::{GuestDescription, GuestHandler};
use syncsim_runner::protocol::EngineConfiguration;

use self::session::GuestSession;
use crate::node::Host;

/// A guest that has configured its engine.
pub struct GuestEngine {
    session: Rc<RefCell<GuestSession>>,
    pub description: GuestDescription,
}

impl GuestEngine {
    pub fn start(
        task: &Task,
        part_index: usize,
        part: &Part,
        options: &EngineOptions,
    ) -> Result<Self, RunnerError> {
        let setup = task.create_guest_setup(EngineConfiguration {
            options: options.clone(),
            metadata: part.metadata.clone(),
        });
        let (session, description) = GuestSession::start(part_index, &setup)?;
        Ok(Self {
            session: Rc::new(session.into()),
            description,
        })
    }

    pub fn create_host(&self) -> GuestHost {
        GuestHost {
            session: self.session.clone(),
            invariant_names: self.description.invariant_names.clone(),
        }
    }
}

pub struct GuestHost {
    session: Rc<RefCell<GuestSession>>,
    invariant_names: Vec<String>,
}

impl GuestHost {
    fn check_invariant(&self, index: u32, system: &SystemState) -> EngineResult<Option<String>> {
        let handler = GuestHandler::CheckInvariant(index, &serde_json::to_string(system)?);
        let result = self.session.borrow_mut().run_handler(None, 0, handler)?;
        Ok(serde_json::from_str(&result)?)
    }

    fn start_node(
        &self,
        context: &mut Context<'_>,
        handler: GuestHandler<'_>,
    ) -> EngineResult<GuestNode> {
        let node = GuestNode {
            session: self.session.clone(),
            instance: self.session.borrow_mut().allocate_instance(),
        };
        node.run_handler(context, handler).map(|()| node)
    }
}

impl<M: Model> Host<M> for GuestHost {
    fn list_part_invariants(&self) -> Vec<Invariant<'_>> {
        let invariants = (0..).zip(&self.invariant_names).map(|(index, name)| {
            Invariant::new(name, move |system: &SystemState| {
                self.check_invariant(index, system).unwrap_or_else(|error| {
                    report_model_error(&format!("the invariant `{name}` failed to run: {error}"))
                })
            })
        });
        invariants.collect()
    }

    fn start_boxed_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<Box<dyn Client<M>>> {
        let handler = GuestHandler::StartClient(&serde_json::to_string(config)?);
        Ok(Box::new(self.start_node(context, handler)?))
    }

    fn start_boxed_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<Box<dyn Node>> {
        let handler = GuestHandler::StartBackend(&serde_json::to_string(config)?);
        Ok(Box::new(self.start_node(context, handler)?))
    }
}

/// One start of a process in a guest.
struct GuestNode {
    session: Rc<RefCell<GuestSession>>,
    instance: u32,
}

impl GuestNode {
    fn run_handler(
        &self,
        context: &mut Context<'_>,
        handler: GuestHandler<'_>,
    ) -> EngineResult<()> {
        let mut session = self.session.borrow_mut();
        (session.run_handler(Some(context), self.instance, handler)).map(drop)
    }

    fn run_read<T: DeserializeOwned>(
        &self,
        context: &mut Context<'_>,
        handler: GuestHandler<'_>,
    ) -> EngineResult<T> {
        let result = (self.session.borrow_mut()).run_handler(Some(context), self.instance, handler);
        Ok(serde_json::from_str(&result?)?)
    }
}

impl Drop for GuestNode {
    fn drop(&mut self) {
        self.session.borrow_mut().stop_instance(self.instance);
    }
}

#[deny(clippy::missing_trait_methods)]
impl Node for GuestNode {
    fn report_state(&mut self, context: &mut Context<'_>) -> EngineResult<JsonValue> {
        self.run_read(context, GuestHandler::ReportState)
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        let timer_name = match event {
            Event::Timer { name, .. } => name,
            _ => "",
        };
        self.run_handler(context, GuestHandler::Event { event, timer_name })
    }

    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        self.run_handler(context, GuestHandler::DeviceEvent(event))
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        self.run_handler(context, GuestHandler::AccessChange(change))
    }

    fn handle_error_response(
        &mut self,
        context: &mut Context<'_>,
        response: ErrorResponse,
    ) -> EngineResult<()> {
        self.run_handler(context, GuestHandler::ErrorResponse(response))
    }

    fn handle_stream_event(
        &mut self,
        context: &mut Context<'_>,
        event: StreamEvent,
    ) -> EngineResult<()> {
        self.run_handler(context, GuestHandler::StreamEvent(event))
    }
}

#[deny(clippy::missing_trait_methods)]
impl<M: Model> Client<M> for GuestNode {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &M::Edit,
    ) -> EngineResult<()> {
        let edit = serde_json::to_string(edit)?;
        self.run_handler(context, GuestHandler::ApplyEdit(notebook, id, &edit))
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        self.run_read(context, GuestHandler::ListItems(notebook))
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<M::Item>> {
        self.run_read(context, GuestHandler::ReadItem(notebook, item))
    }

    fn read_notebook(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<NotebookState<M>> {
        self.run_read(context, GuestHandler::ReadNotebook(notebook))
    }
}
