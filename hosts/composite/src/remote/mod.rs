//! The host of a Rust engine that is linked into another runner. See `syncsim_runner::remote`.

mod child;
#[cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]
mod embedded;
#[cfg(not(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu")))]
#[path = "without_embedding.rs"]
mod embedded;
mod session;
mod transport;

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
use syncsim_runner::protocol::EngineConfiguration;
use syncsim_runner::remote::{RemoteDescription, RemoteHandler};

pub use self::embedded::{contain_runners, load_runners};
use self::session::RemoteSession;
use crate::node::Host;

fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> EngineResult<T> {
    // The standard library's validation of text that is not ASCII would take a tenth of an execution.
    Ok(serde_json::from_str(simdutf8::basic::from_utf8(bytes)?)?)
}

/// A remote engine that has been configured.
pub struct RemoteEngine {
    session: Rc<RefCell<RemoteSession>>,
    pub description: RemoteDescription,
}

impl RemoteEngine {
    pub fn start(
        task: &Task,
        part_index: usize,
        part: &Part,
        options: &EngineOptions,
    ) -> Result<Self, RunnerError> {
        let setup = task.create_remote_setup(EngineConfiguration {
            options: options.clone(),
            metadata: part.metadata.clone(),
        });
        let (session, description) = RemoteSession::start(part_index, &setup)?;
        Ok(Self {
            session: Rc::new(session.into()),
            description,
        })
    }

    pub fn create_host(&self) -> RemoteHost {
        RemoteHost {
            session: self.session.clone(),
            invariant_names: self.description.invariant_names.clone(),
        }
    }
}

pub struct RemoteHost {
    session: Rc<RefCell<RemoteSession>>,
    invariant_names: Vec<String>,
}

impl RemoteHost {
    fn check_invariant(&self, index: u32, system: &SystemState) -> EngineResult<Option<String>> {
        let handler = RemoteHandler::CheckInvariant(index, &serde_json::to_string(system)?);
        (self.session.borrow_mut()).run_handler(None, 0, handler, parse_json)
    }

    fn start_node(
        &self,
        context: &mut Context<'_>,
        handler: RemoteHandler<'_>,
    ) -> EngineResult<RemoteNode> {
        let node = RemoteNode {
            session: self.session.clone(),
            instance: self.session.borrow_mut().allocate_instance(),
        };
        node.run_handler(context, handler).map(|()| node)
    }
}

impl<M: Model> Host<M> for RemoteHost {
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
        let handler = RemoteHandler::StartClient(&serde_json::to_string(config)?);
        Ok(Box::new(self.start_node(context, handler)?))
    }

    fn start_boxed_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<Box<dyn Node>> {
        let handler = RemoteHandler::StartBackend(&serde_json::to_string(config)?);
        Ok(Box::new(self.start_node(context, handler)?))
    }
}

/// One start of a process in a remote engine.
struct RemoteNode {
    session: Rc<RefCell<RemoteSession>>,
    instance: u32,
}

impl RemoteNode {
    fn run_handler(
        &self,
        context: &mut Context<'_>,
        handler: RemoteHandler<'_>,
    ) -> EngineResult<()> {
        let mut session = self.session.borrow_mut();
        session.run_handler(Some(context), self.instance, handler, |_| Ok(()))
    }

    fn run_read<T: DeserializeOwned>(
        &self,
        context: &mut Context<'_>,
        handler: RemoteHandler<'_>,
    ) -> EngineResult<T> {
        (self.session.borrow_mut()).run_handler(Some(context), self.instance, handler, parse_json)
    }
}

impl Drop for RemoteNode {
    fn drop(&mut self) {
        self.session.borrow_mut().stop_instance(self.instance);
    }
}

#[deny(clippy::missing_trait_methods)]
impl Node for RemoteNode {
    fn report_state(&mut self, context: &mut Context<'_>) -> EngineResult<JsonValue> {
        self.run_read(context, RemoteHandler::ReportState)
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        let timer_name = match event {
            Event::Timer { name, .. } => name,
            _ => "",
        };
        self.run_handler(context, RemoteHandler::Event { event, timer_name })
    }

    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        self.run_handler(context, RemoteHandler::DeviceEvent(event))
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        self.run_handler(context, RemoteHandler::AccessChange(change))
    }

    fn handle_error_response(
        &mut self,
        context: &mut Context<'_>,
        response: ErrorResponse,
    ) -> EngineResult<()> {
        self.run_handler(context, RemoteHandler::ErrorResponse(response))
    }

    fn handle_stream_event(
        &mut self,
        context: &mut Context<'_>,
        event: StreamEvent,
    ) -> EngineResult<()> {
        self.run_handler(context, RemoteHandler::StreamEvent(event))
    }
}

#[deny(clippy::missing_trait_methods)]
impl<M: Model> Client<M> for RemoteNode {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &M::Edit,
    ) -> EngineResult<()> {
        let json = &serde_json::to_string(edit)?;
        let handler = RemoteHandler::ApplyEdit {
            notebook,
            edit: id,
            json,
        };
        self.run_handler(context, handler)
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        self.run_read(context, RemoteHandler::ListItems { notebook })
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<M::Item>> {
        self.run_read(context, RemoteHandler::ReadItem { notebook, item })
    }

    fn read_notebook(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<NotebookState<M>> {
        self.run_read(context, RemoteHandler::ReadNotebook { notebook })
    }
}
