//! Runs the engine's handlers on request of another runner, which simulates.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use syncsim_core::boundary::{Bytes, Call, CallChannel, RemoteLink, TimerNames};
use syncsim_core::model::Model;
use syncsim_runner::protocol::decode_value;
use syncsim_runner::remote::{RemoteDescription, RemoteHandler, RemoteMessage, RemoteRequest};
use syncsim_runner::termination::TerminationCause;
use syncsim_sandbox::{RemoteChannel, get_progress, run_on_observer_heap, terminate_task};

use crate::{Client, Context, Engine, EngineError, EngineResult, Event, Node};

struct Channel {
    remote: &'static RemoteChannel,
    records_logs: bool,
}

fn abandon_after_error(error: impl fmt::Display) -> ! {
    terminate_task(|| {
        TerminationCause::Killed(format!("a remote engine lost its simulator: {error}"))
    })
}

impl Channel {
    #[inline]
    fn send_message(&self, message: &RemoteMessage<'_>) {
        (self.remote.send_message(message)).unwrap_or_else(|error| abandon_after_error(error));
    }
}

impl CallChannel for Channel {
    fn shares_address_space(&self) -> bool {
        self.remote.is_embedded
    }

    fn send_call(&self, call: Call, arguments: &[u8]) {
        self.send_message(&match self.remote.is_embedded {
            true => RemoteMessage::IndexedCall {
                index: call as u32,
                arguments,
            },
            false => RemoteMessage::Call {
                name: call.get_name(),
                arguments,
            },
        });
    }

    #[inline]
    fn receive_result(&self, bytes: &mut Vec<u8>) {
        (self.remote.receive_message(bytes)).unwrap_or_else(|error| abandon_after_error(error));
    }

    fn send_log(&self, message: fmt::Arguments<'_>) {
        if !self.records_logs {
            return syncsim_core::trace::discard_log_message(message);
        }
        let message = syncsim_sandbox::format_log_message(message);
        run_on_observer_heap(&mut || {
            self.send_call(Call::log, message.as_bytes());
            // The handler may yet hang or exit.
            (self.remote.flush_messages()).unwrap_or_else(|error| abandon_after_error(error));
        });
    }
}

enum Instance<E: Engine> {
    Client(E::Client),
    Backend(E::Backend),
}

struct RemoteNodes<'a, E: Engine> {
    engine: &'a E,
    instances: BTreeMap<u32, Instance<E>>,
    timer_names: TimerNames,
}

/// Describes `engine`, and answers requests until the process is killed.
#[cold]
#[inline(never)]
pub(super) fn serve_requests<E: Engine>(
    remote: &'static RemoteChannel,
    engine: &E,
    engine_name: &str,
    records_logs: bool,
) -> ! {
    let channel: &Channel = Box::leak(Box::new(Channel {
        remote,
        records_logs,
    }));
    let description = RemoteDescription {
        engine_name: engine_name.into(),
        model_name: E::Model::NAME.into(),
        contract: engine.get_contract(),
        invariant_names: (engine.list_invariants().iter())
            .map(|invariant| invariant.get_name().into())
            .collect(),
        call_names: Call::ALL
            .iter()
            .map(|call| call.get_name().into())
            .collect(),
    };
    let description = serde_json::json!(description).to_string();
    channel.send_message(&RemoteMessage::Configured(Ok(description)));
    let mut link = RemoteLink::new(channel);
    let mut bytes = Vec::new();
    let mut json = Vec::new();
    let mut nodes = RemoteNodes {
        engine,
        instances: BTreeMap::new(),
        timer_names: TimerNames::default(),
    };
    loop {
        channel.receive_result(&mut bytes);
        let request: RemoteRequest<'_> =
            decode_value(&bytes).unwrap_or_else(|error| abandon_after_error(error));
        if let Some(frame) = &request.frame {
            get_progress().set_frame(frame);
        }
        if matches!(request.handler, RemoteHandler::Stop) {
            link.remove_instance(request.instance);
        }
        let context = &mut Context::for_remote_handler(&mut link, request.instance);
        json.clear();
        let result = nodes.run_handler(context, request.instance, request.handler, &mut json);
        let result = result.map(|()| Bytes(&json));
        channel.send_message(&RemoteMessage::Returned(result));
    }
}

fn write_json(json: &mut Vec<u8>, value: impl Serialize) -> EngineResult<()> {
    Ok(serde_json::to_writer(json, &value)?)
}

impl<E: Engine> RemoteNodes<'_, E> {
    /// Writes the result of a read to `json`.
    fn run_handler(
        &mut self,
        context: &mut Context<'_>,
        instance: u32,
        handler: RemoteHandler<'_>,
        json: &mut Vec<u8>,
    ) -> EngineResult<()> {
        match handler {
            RemoteHandler::StartClient(config) => {
                let client = (self.engine).start_client(context, &serde_json::from_str(config)?)?;
                self.instances.insert(instance, Instance::Client(client));
            }
            RemoteHandler::StartBackend(config) => {
                let backend =
                    (self.engine).start_backend(context, &serde_json::from_str(config)?)?;
                self.instances.insert(instance, Instance::Backend(backend));
            }
            RemoteHandler::Stop => {
                let node = self.instances.remove(&instance);
                syncsim_sandbox::run_destructors(syncsim_sandbox::NodePart::Node, || drop(node));
            }
            RemoteHandler::Event {
                mut event,
                timer_name,
            } => {
                if let Event::Timer { name, .. } = &mut event {
                    *name = self.timer_names.intern_name(timer_name);
                }
                self.get_node(instance)?.handle_event(context, event)?;
            }
            RemoteHandler::StreamEvent(event) => {
                (self.get_node(instance)?).handle_stream_event(context, event)?;
            }
            RemoteHandler::DeviceEvent(event) => {
                (self.get_node(instance)?).handle_device_event(context, event)?;
            }
            RemoteHandler::AccessChange(change) => {
                (self.get_node(instance)?).handle_access_change(context, change)?;
            }
            RemoteHandler::ErrorResponse(response) => {
                (self.get_node(instance)?).handle_error_response(context, response)?;
            }
            RemoteHandler::ApplyEdit {
                notebook,
                edit: id,
                json,
            } => {
                let edit = serde_json::from_str(json)?;
                (self.get_client(instance)?).apply_edit(context, notebook, id, &edit)?;
            }
            RemoteHandler::ReportState => {
                return write_json(json, self.get_node(instance)?.report_state(context)?);
            }
            RemoteHandler::CheckInvariant(index, system) => {
                let invariant = &self.engine.list_invariants()[index as usize];
                return write_json(
                    json,
                    invariant.find_violation(&serde_json::from_str(system)?),
                );
            }
            RemoteHandler::ListItems { notebook } => {
                return write_json(
                    json,
                    self.get_client(instance)?.list_items(context, notebook)?,
                );
            }
            RemoteHandler::ReadItem { notebook, item } => {
                let client = self.get_client(instance)?;
                return write_json(json, client.read_item(context, notebook, item)?);
            }
            RemoteHandler::ReadNotebook { notebook } => {
                let client = self.get_client(instance)?;
                return write_json(json, client.read_notebook(context, notebook)?);
            }
        }
        Ok(())
    }

    fn get_node(&mut self, instance: u32) -> EngineResult<&mut dyn Node> {
        match self.instances.get_mut(&instance) {
            Some(Instance::Client(client)) => Ok(client),
            Some(Instance::Backend(backend)) => Ok(backend),
            None => Err(EngineError::new(format!("instance {instance} has stopped"))),
        }
    }

    fn get_client(&mut self, instance: u32) -> EngineResult<&mut E::Client> {
        match self.instances.get_mut(&instance) {
            Some(Instance::Client(client)) => Ok(client),
            _ => Err(EngineError::new(format!(
                "instance {instance} is no client"
            ))),
        }
    }
}
