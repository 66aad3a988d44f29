//! One running node of the child. The child numbers its own timers, connections and syncs, so that
//! no effect needs an answer; this module translates between its numbers and the simulator's.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::value::RawValue;
use syncsim_core::boundary::ClientRequest;
use syncsim_core::engine::invariant::JsonValue;
use syncsim_core::engine::stream::StreamEvent;
use syncsim_core::engine::{
    AccessChange, AppStateFields, Client, ConnectionId, Context, DeviceEvent, EngineResult,
    ErrorResponse, Event, Node, SyncId, TimerId,
};
use syncsim_core::id::{EditId, ItemId, NodeId, NotebookId};
use syncsim_core::model::{Model, NotebookState};

use crate::calls::{CallTarget, HandleTable, borrow_batch, resolve_scope};
use crate::protocol::call::AssetPaths;
use crate::protocol::{Bytes, Effect, FaultDecision, Frame, NodeName, Request, StoredData};
use crate::read::{parse_item, parse_notebook};
use crate::session::{SharedSession, create_protocol_error, parse_result, parse_state};
use crate::streams::{Ending, StreamTable};

pub struct ChildNode {
    session: SharedSession,
    timers: BTreeMap<u64, TimerId>,
    syncs: BTreeMap<SyncId, u64>,
    connections: BTreeMap<u64, ConnectionId>,
    connection_numbers: BTreeMap<ConnectionId, u64>,
    /// Accepted connections get even numbers, and the child gives its own odd ones.
    last_accepted_number: u64,
    /// Whether the child has deferred the latest request, whose response then needs no result.
    is_request_deferred: bool,
    streams: StreamTable,
    handles: HandleTable,
    assets: AssetPaths,
}

impl ChildNode {
    /// Starts a node with the request that `create_request` makes from the node's storage.
    pub(crate) fn start<'a>(
        session: &SharedSession,
        context: &mut Context<'_>,
        create_request: impl FnOnce(StoredData) -> Request<'a>,
    ) -> EngineResult<Self> {
        let mut node = Self {
            session: session.clone(),
            timers: BTreeMap::new(),
            syncs: BTreeMap::new(),
            assets: AssetPaths::default(),
            connections: BTreeMap::new(),
            connection_numbers: BTreeMap::new(),
            last_accepted_number: 0,
            is_request_deferred: false,
            streams: StreamTable::new(session.borrow().transport_timeout),
            handles: HandleTable::default(),
        };
        let has_content = !session.borrow().reads_storage_by_calls;
        let request = create_request(read_stored_data(context, has_content));
        node.run_handler::<IgnoredAny>(context, &request)?;
        Ok(node)
    }

    /// Returns `None` if the child has deferred the request.
    fn run_handler<T: DeserializeOwned>(
        &mut self,
        context: &mut Context<'_>,
        request: &Request<'_>,
    ) -> EngineResult<Option<T>> {
        self.is_request_deferred = false;
        let random = context.generate_random_u64() >> 11;
        let frame = Frame {
            node: NodeName(context.get_node_id()),
            process: &context.get_process_plan().name,
            monotonic_micros: context.get_monotonic_time().as_micros(),
            wall_clock_micros: context.get_wall_clock().as_micros(),
            is_online: context.is_online(),
            random,
        };
        let mut response = (self.session.borrow_mut()).send_request(request, Some(frame))?;
        loop {
            for effect in std::mem::take(&mut response.effects) {
                self.apply_effect(context, effect)?;
            }
            if response.is_partial {
                response = self.session.borrow_mut().receive_next_part(&response)?;
                continue;
            }
            if response.error.is_some()
                && (response.call.is_some() || response.fault_point.is_some())
            {
                return Err(create_protocol_error(
                    "a response with `error` is the last one, so it may have no `call` or `fault_point`",
                ));
            }
            if let Some(call) = response.call.take() {
                let target = CallTarget {
                    handles: &mut self.handles,
                    assets: &mut self.assets,
                    streams: &mut self.streams,
                    syncs: &mut self.syncs,
                };
                let answer = target.answer_call(context, call);
                response = self.session.borrow_mut().send_answer(&answer)?;
                continue;
            }
            let Some(name) = &response.fault_point else {
                if self.is_request_deferred {
                    return parse_result::<IgnoredAny>(response).map(|_| None);
                }
                return parse_result(response).map(Some);
            };
            let inject = context.should_inject_fault(name);
            response = (self.session.borrow_mut()).send_message(&FaultDecision { inject })?;
        }
    }

    fn apply_effect(&mut self, context: &mut Context<'_>, effect: Effect) -> EngineResult<()> {
        match effect {
            Effect::SetTimer {
                timer,
                name,
                delay_micros,
            } => {
                self.cancel_timer(context, timer);
                let name = self.session.borrow_mut().intern_timer_name(name);
                let id = context.set_timer(name, timer, Duration::from_micros(delay_micros));
                self.timers.insert(timer, id);
            }
            Effect::CancelTimer { timer } => self.cancel_timer(context, timer),
            Effect::Connect {
                connection,
                peer,
                service,
            } => self.connect(context, connection, peer.0, service.as_deref())?,
            Effect::Send {
                connection,
                payload,
            } => {
                if let Some(&id) = self.connections.get(&connection) {
                    context.send(id, &payload.0);
                }
            }
            Effect::Close { connection } => {
                if let Some(id) = self.remove_connection(connection) {
                    context.close(id);
                }
            }
            Effect::Listen { port } => context.listen(port).map_err(|_| {
                create_protocol_error(format!("`listen` needs a free port, but got {port}"))
            })?,
            Effect::ConnectStream {
                stream,
                peer,
                service,
                port,
            } => (self.streams).connect(context, stream, peer.0, service.as_deref(), port)?,
            Effect::WriteStream { stream, data } => self.streams.write(context, stream, &data.0),
            Effect::PauseStream { stream } => self.streams.pause(stream),
            Effect::SetStreamKeepalive {
                stream,
                timeout_micros,
            } => {
                (self.streams).set_keepalive(context, stream, Duration::from_micros(timeout_micros))
            }
            Effect::ShutDownStream { stream } => {
                self.streams.end(context, stream, Ending::ShutDown)
            }
            Effect::CloseStream { stream } => self.streams.end(context, stream, Ending::Close),
            Effect::ResetStream { stream } => self.streams.reset(context, stream),
            Effect::WriteBatch { entries } => context.write_batch(&borrow_batch(&entries)),
            Effect::WriteFile { name, offset, data } => {
                let file = context.open_file(&name);
                match offset {
                    Some(offset) => context.write_file(file, offset, &data.0),
                    None => context.append_file(file, &data.0),
                }
            }
            Effect::SetFileLength { name, length } => {
                let file = context.open_file(&name);
                context.set_file_length(file, length);
            }
            Effect::StartSync { sync, scope } => {
                let scope = resolve_scope(context, scope);
                self.syncs.insert(context.start_sync(scope), sync);
            }
            Effect::SyncBlocking { scope } => context.sync_blocking(resolve_scope(context, scope)),
            Effect::NotifyProcesses { payload } => context.notify_device_processes(&payload.0),
            Effect::ExitProcess {} => {
                // The response of a process that has exited needs no result.
                self.is_request_deferred = true;
                context.exit_process();
            }
            Effect::RestartProcess {} => {
                self.is_request_deferred = true;
                context.restart_process();
            }
            Effect::DeferOperation { description } => {
                self.is_request_deferred = true;
                context.defer_operation(&description);
            }
            Effect::RecordEdit { edit, data } => {
                self.session
                    .borrow()
                    .edit_data
                    .borrow_mut()
                    .insert(edit, data);
            }
            Effect::Log { message } => context.log(format_args!("{message}")),
            effect => drop(effect.make_declared_call(context)),
        }
        Ok(())
    }

    fn cancel_timer(&mut self, context: &mut Context<'_>, number: u64) {
        if let Some(timer) = self.timers.remove(&number) {
            context.cancel_timer(timer);
        }
    }

    fn connect(
        &mut self,
        context: &mut Context<'_>,
        number: u64,
        peer: NodeId,
        service: Option<&str>,
    ) -> EngineResult<()> {
        if number.is_multiple_of(2) || self.connections.contains_key(&number) {
            return Err(create_protocol_error(format!(
                "`connect` needs an odd connection number that is not in use, but got {number}"
            )));
        }
        let connection = match service {
            Some(name) => context.connect_to_service(name),
            None => context.connect(peer),
        };
        self.insert_connection(number, connection);
        Ok(())
    }

    fn insert_connection(&mut self, number: u64, connection: ConnectionId) {
        self.connections.insert(number, connection);
        self.connection_numbers.insert(connection, number);
    }

    fn remove_connection(&mut self, number: u64) -> Option<ConnectionId> {
        let connection = self.connections.remove(&number)?;
        self.connection_numbers.remove(&connection);
        Some(connection)
    }

    /// Returns `None` for an event of a connection that the child has closed.
    fn convert_event<'a>(&mut self, event: Event<'a>) -> Option<Request<'a>> {
        Some(match event {
            Event::ConnectionOpened { connection, peer } => {
                if !self.connection_numbers.contains_key(&connection) {
                    self.last_accepted_number += 2;
                    self.insert_connection(self.last_accepted_number, connection);
                }
                Request::ConnectionOpened {
                    connection: self.connection_numbers[&connection],
                    peer: NodeName(peer),
                }
            }
            Event::ConnectionClosed { connection, reason } => {
                let connection = *self.connection_numbers.get(&connection)?;
                self.remove_connection(connection);
                Request::ConnectionClosed { connection, reason }
            }
            Event::Message {
                connection,
                peer,
                payload,
            } => Request::Message {
                connection: *self.connection_numbers.get(&connection)?,
                peer: NodeName(peer),
                payload: Bytes(payload.into()),
            },
            Event::Timer { token, .. } => {
                self.timers.remove(&token);
                Request::Timer { timer: token }
            }
            Event::SyncCompleted { sync } => Request::SyncCompleted {
                sync: self.syncs.remove(&sync)?,
            },
            Event::ConnectivityChanged { .. } => Request::ConnectivityChanged,
        })
    }
}

impl Node for ChildNode {
    fn report_state(&mut self, context: &mut Context<'_>) -> EngineResult<JsonValue> {
        if !self.session.borrow().reports_state {
            return Ok(JsonValue::Null);
        }
        let state: Option<Box<RawValue>> = self.run_handler(context, &Request::ReportState)?;
        state.map_or(Ok(JsonValue::Null), |state| parse_state(state.get()))
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        if let Some(request) = self.convert_event(event) {
            self.run_handler::<IgnoredAny>(context, &request)?;
        }
        Ok(())
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        let request = Request::AccessChanged {
            client: change.client,
            notebook: change.notebook,
            is_member: change.is_member,
        };
        self.run_handler::<IgnoredAny>(context, &request).map(drop)
    }

    fn handle_error_response(
        &mut self,
        context: &mut Context<'_>,
        response: ErrorResponse,
    ) -> EngineResult<()> {
        if let Some(&connection) = self.connection_numbers.get(&response.connection) {
            let status = response.status.get_code();
            self.run_handler::<IgnoredAny>(
                context,
                &Request::ErrorResponse { connection, status },
            )?;
        }
        Ok(())
    }

    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        let request = match event {
            DeviceEvent::SyncFailed { sync, error } => {
                self.syncs.remove(&sync).map(|sync| Request::SyncFailed {
                    sync,
                    errno: error.get_linux_errno(),
                })
            }
            DeviceEvent::StorageEvicted => Some(Request::StorageEvicted),
            DeviceEvent::Notification { payload } => Some(Request::Notification {
                payload: Bytes(payload.into()),
            }),
            DeviceEvent::LockReleased => Some(Request::LockReleased),
            DeviceEvent::QueryChanged { notebook } => Some(Request::QueryChanged { notebook }),
            DeviceEvent::AppStateChanged(state) => {
                let AppStateFields {
                    is_background,
                    remaining_micros,
                } = state.into();
                Some(Request::AppStateChanged {
                    is_background,
                    remaining_micros,
                })
            }
            _ => None,
        };
        if let Some(request) = request {
            self.run_handler::<IgnoredAny>(context, &request)?;
        }
        Ok(())
    }

    fn handle_stream_event(
        &mut self,
        context: &mut Context<'_>,
        event: StreamEvent,
    ) -> EngineResult<()> {
        if let Some(request) = self.streams.convert_event(context, event) {
            self.run_handler::<IgnoredAny>(context, &request)?;
        }
        Ok(())
    }
}

impl<M: Model> Client<M> for ChildNode {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &M::Edit,
    ) -> EngineResult<()> {
        let request = Request::Client(ClientRequest::from_edit(notebook, id, edit)?);
        self.run_handler::<IgnoredAny>(context, &request).map(drop)
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        let items = self.run_handler(
            context,
            &Request::Client(ClientRequest::ListItems { notebook }),
        )?;
        Ok(items.unwrap_or_default())
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<M::Item>> {
        let result = self.run_handler(
            context,
            &Request::Client(ClientRequest::ReadItem { notebook, item }),
        )?;
        result.map_or(Ok(None), parse_item::<M>)
    }

    fn read_notebook(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<NotebookState<M>> {
        let result = self.run_handler(
            context,
            &Request::Client(ClientRequest::ReadNotebook { notebook }),
        )?;
        result.map_or_else(|| Ok(BTreeMap::new()), parse_notebook::<M>)
    }
}

fn read_stored_data(context: &Context<'_>, has_content: bool) -> StoredData {
    let services = context.list_service_names().map(String::from).collect();
    let version_age = context.get_version_age();
    if !has_content {
        return StoredData {
            services,
            version_age,
            ..StoredData::default()
        };
    }
    let copy_bytes = |bytes: &[u8]| Bytes(bytes.to_vec().into());
    let values = (context.scan_prefix(b""))
        .map(|(key, value)| (String::from_utf8_lossy(key).into(), copy_bytes(value)));
    let files = context.list_files().into_iter().filter_map(|name| {
        let content = copy_bytes(context.read_file(context.find_file(&name)?));
        Some((name, content))
    });
    StoredData {
        services,
        version_age,
        values: values.collect(),
        files: files.collect(),
    }
}
