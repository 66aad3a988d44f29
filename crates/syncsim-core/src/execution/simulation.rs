//! The event loop: takes events from the world's queue and runs the engine's handlers.

use std::borrow::Cow;
use std::collections::BTreeMap;

use super::checkers::oracle::settlement;
use super::instance::Instance;
use super::probes::idle_state::IdleState;
use crate::boundary::Context;
use crate::contract::Contract;
use crate::contract::EditKind;
use crate::engine::{
    BackendConfig, ClientConfig, CloseReason, ConnectionId, Engine, EngineResult, Event, SyncId,
    TimerId,
};
use crate::id::{ClientId, MessageKey, NodeId, NotebookId};
use crate::index::{IndexedVec, ProcessIndex};
use crate::model::view::ViewLog;
use crate::plan::{Action, Plan};
use crate::result::{HarnessError, HarnessErrorReason, Violation};
use crate::time::VirtualTime;
use crate::trace::{DropCause, Handler, Observer, TraceEvent};
use crate::world::World;
use crate::world::network::EndState;
use crate::world::network::payloads::PayloadId;
use crate::world::process::timers::Timer;
use crate::world::scheduler::pending::{Cause, Input, Pending, PendingKind};

/// The longest causal chain without a delayed timer, unless the plan has many edits.
const MAX_CAUSAL_DEPTH: u32 = 5_000;
const MAX_CAUSAL_DEPTH_PER_EDIT: u32 = 20;
/// The backlog in bytes at which the messages in flight are first examined.
const FIRST_BACKLOG_CHECK_BYTES: u64 = 8 << 20;

/// Why an execution ends before it has passed.
pub(crate) enum Abort {
    Violation(Box<Violation>),
    HarnessError(Box<HarnessError>),
}

impl Abort {
    pub(crate) fn from_reason(reason: HarnessErrorReason, message: String) -> Self {
        Self::HarnessError(Box::new(HarnessError { reason, message }))
    }
}

impl From<Box<Violation>> for Abort {
    fn from(violation: Box<Violation>) -> Self {
        Self::Violation(violation)
    }
}

pub(crate) struct Simulation<'a, E: Engine> {
    pub(crate) engine: &'a E,
    pub(crate) plan: &'a Plan,
    pub(crate) contract: Contract,
    pub(crate) world: World,
    pub(crate) model: E::Model,
    pub(crate) view_log: ViewLog,
    pub(crate) instances: IndexedVec<ProcessIndex, Instance<E>>,
    /// The plan's clients in each notebook. After settlement, only those that are still members.
    pub(crate) groups: BTreeMap<NotebookId, Vec<ClientId>>,
    /// A member of every notebook that a plan of version 1 does not list.
    pub(crate) implicit_member: Option<ClientId>,
    pub(crate) planned_edit_count: u32,
    pub(crate) executed_edit_count: u32,
    /// The kind of each edit of the ledger, or `None` for a substitute of the planned kind.
    pub(crate) edit_kinds: Vec<Option<&'a EditKind>>,
    /// Whether any client has shown any item.
    pub(crate) has_visible_edit: bool,
    pub(crate) event_limit: u64,
    pub(crate) idle: IdleState,
    /// One process of each device that wrote during quiescence, if this seed looks for a storage leak.
    pub(crate) idle_writers: Vec<ProcessIndex>,
    pub(crate) next_backlog_check_bytes: u64,
    max_causal_depth: u32,
}

impl<'a, E: Engine> Simulation<'a, E> {
    pub(crate) fn new(engine: &'a E, plan: &'a Plan, mut observer: Box<dyn Observer>) -> Self {
        let contract = engine.get_contract();
        observer.enter_model();
        let implicit_member = plan.find_implicit_member();
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for client in &plan.clients {
            for &notebook in &client.notebooks {
                groups.entry(notebook).or_default().push(client.id);
            }
        }
        let planned_edit_count = plan
            .steps
            .iter()
            .filter(|step| matches!(step.action, Action::Edit(_)))
            .count() as u32;
        let world = World::new(plan, &contract, observer);
        let model = engine.create_model(plan, &contract);
        Self {
            engine,
            plan,
            instances: world.processes.map(|_| Instance::Stopped),
            world,
            view_log: ViewLog::new(&model),
            model,
            contract,
            groups,
            implicit_member,
            planned_edit_count,
            executed_edit_count: 0,
            edit_kinds: Vec::with_capacity(planned_edit_count as usize),
            has_visible_edit: false,
            event_limit: plan.event_limit,
            idle: IdleState::default(),
            idle_writers: Vec::new(),
            next_backlog_check_bytes: FIRST_BACKLOG_CHECK_BYTES,
            max_causal_depth: MAX_CAUSAL_DEPTH.max(planned_edit_count * MAX_CAUSAL_DEPTH_PER_EDIT),
        }
    }

    pub(crate) fn run_until(&mut self, deadline: VirtualTime) -> Result<(), Abort> {
        self.world.scheduler.push(
            deadline.max(self.world.now),
            Pending::from_kind(PendingKind::Deadline),
        );
        self.run_events()
    }

    /// Runs until a deadline is due or the queue is empty.
    pub(crate) fn run_events(&mut self) -> Result<(), Abort> {
        while let Some((
            time,
            Pending {
                process,
                cause,
                kind,
            },
        )) = self.world.scheduler.pop()
        {
            debug_assert!(time >= self.world.now, "virtual time never goes back");
            self.world.now = time;
            if !self.world.access.unnotified_clients.is_empty()
                && let PendingKind::Input(input) = kind
            {
                self.deliver_late_revocations(process, input, cause)?;
            }
            match kind {
                PendingKind::Input(input) if self.world.processes[process].accepts_any_input() => {
                    self.handle_input(process, input, cause)?;
                    if self.world.processes[process].triggered_crash.is_some() {
                        self.advance_device(process)?;
                    }
                }
                PendingKind::Input(input) => {
                    let state = &mut self.world.processes[process];
                    state.inbox.push_back((input, cause));
                    if state.is_ready() {
                        self.advance_device(process)?;
                    }
                }
                PendingKind::Internal(event) => {
                    self.world
                        .handle_internal_event(self.plan, process, event, cause);
                    self.advance_device(process)?;
                }
                PendingKind::IdleCheck => self.check_timer_activity()?,
                PendingKind::Deadline => break,
            }
        }
        Ok(())
    }

    /// Crashes, drops, starts or feeds each process on the device of `process`, as its state
    /// demands, until none has anything to do.
    ///
    /// `process` comes last, so that one blocking sync after another does not starve the others.
    pub(crate) fn advance_device(&mut self, process: ProcessIndex) -> Result<(), Abort> {
        self.finish_handler(Ok(()))?;
        self.apply_triggered_crash(process);
        self.drop_stopped_instance(process);
        let mut current = process;
        let mut last = process;
        loop {
            current = self.world.table.rows[current].next_on_device;
            if self.advance_process(current)? {
                last = current;
            } else if current == last {
                return Ok(());
            }
        }
    }

    /// Returns true if `process` has crashed, which may have stopped or unblocked other processes.
    #[inline(always)]
    fn advance_process(&mut self, process: ProcessIndex) -> Result<bool, Abort> {
        loop {
            if self.apply_triggered_crash(process) {
                return Ok(true);
            }
            self.drop_stopped_instance(process);
            let state = &mut self.world.processes[process];
            if state.can_start() {
                self.start_instance(process)?;
            } else if state.is_ready()
                && let Some((input, cause)) = state.inbox.pop_front()
            {
                if state.operation.is_none() || !self.world.hold_input(process, input, cause) {
                    self.record_waiting_edit_clock(process);
                    self.handle_input(process, input, cause)?;
                }
            } else {
                return Ok(false);
            }
        }
    }

    /// Returns true if `process` had a crash to apply.
    #[inline(always)]
    fn apply_triggered_crash(&mut self, process: ProcessIndex) -> bool {
        let Some(crash) = self.world.processes[process].triggered_crash.take() else {
            return false;
        };
        self.world.crash_process(process, crash);
        self.drop_instance(process);
        true
    }

    /// A host frees what a process shares with others in its destructor, so that runs before they do.
    #[inline(always)]
    fn drop_stopped_instance(&mut self, process: ProcessIndex) {
        if !self.world.processes[process].is_running() {
            self.drop_instance(process);
        }
    }

    fn drop_instance(&mut self, process: ProcessIndex) {
        let instance = std::mem::replace(&mut self.instances[process], Instance::Stopped);
        if !matches!(instance, Instance::Stopped) {
            let state = &self.world.processes[process];
            let key = self.world.seed_key.derive_named("stop");
            let key = key
                .derive(state.get_number())
                .derive(state.get_start_count().into());
            self.world
                .enter_handler(process, Handler::Stop, Cause::from_key(key), 0);
            drop(instance);
            self.world.exit_handler();
        }
    }

    fn start_instance(&mut self, process: ProcessIndex) -> Result<(), Abort> {
        let world = &mut self.world;
        let start_count = world.get_device_mut(process).count_start();
        let state = &mut world.processes[process];
        state.start(start_count);
        world.activity.record_start(process, world.now);
        let key = world.seed_key.derive_named("start");
        let key = key.derive(state.get_number()).derive(start_count.into());
        world.enter_handler(
            process,
            Handler::Start,
            Cause::from_key(key),
            start_count.into(),
        );
        world.record_trace(process, || TraceEvent::Started);
        let result = match world.get_node_id(process) {
            NodeId::Backend => {
                let mut members = self.list_members();
                members
                    .values_mut()
                    .for_each(|clients| clients.extend(self.implicit_member));
                let config = BackendConfig { members };
                let world = &mut self.world;
                let backend = self.engine.start_backend(&mut Context::new(world), &config);
                backend.map(Instance::Backend)
            }
            NodeId::Client(client) => {
                let config = ClientConfig {
                    client,
                    notebooks: self.load_accessible_notebooks(process),
                };
                let world = &mut self.world;
                let instance = self.engine.start_client(&mut Context::new(world), &config);
                instance.map(Instance::Client)
            }
        };
        let result = result.map(|instance| self.instances[process] = instance);
        self.finish_event_handler(result)
    }

    pub(crate) fn list_notebooks(&self, client: ClientId) -> Vec<NotebookId> {
        match self
            .plan
            .clients
            .binary_search_by_key(&client, |client| client.id)
        {
            Ok(index) => self.plan.clients[index].notebooks.clone(),
            Err(_) => self.groups.keys().copied().collect(),
        }
    }

    /// Handles an input of a ready process, unless it was meant for an earlier start or a closed end.
    #[inline(always)]
    fn handle_input(
        &mut self,
        process: ProcessIndex,
        input: Input,
        cause: Cause,
    ) -> Result<(), Abort> {
        if cause.get_depth() > self.max_causal_depth || self.world.event_count >= self.event_limit {
            return Err(self.report_exceeded_limit(process, cause));
        }
        let world = &mut self.world;
        let event = match input {
            Input::Operation(id, event) => return self.handle_operation_event(process, id, event),
            Input::Message {
                connection,
                payload,
                is_copy,
            } => return self.handle_message(process, connection, payload, is_copy, cause),
            Input::Device { start_count, input } => {
                return self.handle_device_input(process, start_count, input, cause);
            }
            Input::Edit(step_index) => return self.apply_edit(process, step_index, cause, None),
            Input::Read { message_count } => return self.apply_read(process, message_count),
            Input::Timer(timer) => return self.handle_timer(process, timer, cause),
            Input::Readable(connection) => {
                return self.report_readable_stream(process, connection, cause);
            }
            Input::WindowUpdate {
                connection,
                byte_count,
            } => {
                return self.handle_window_update(process, connection, byte_count, cause);
            }
            Input::Closed(connection, CloseReason::ClosedByPeer) if world.is_stream(connection) => {
                return self.handle_peer_close(process, connection, cause);
            }
            Input::Closed(connection, CloseReason::TimedOut)
                if world.is_retransmitting(process, connection) =>
            {
                return Ok(());
            }
            Input::Opened(connection) => {
                let (end, peer_end) = world.get_ends(connection, process);
                if end.state != EndState::Opening {
                    return Ok(());
                }
                end.state = EndState::Open;
                let peer = peer_end.process;
                let peer = world.get_node_id(peer);
                world.enter_handler(
                    process,
                    Handler::ConnectionOpened,
                    cause,
                    connection.0.into(),
                );
                world.record_trace(process, || TraceEvent::ConnectionOpened {
                    connection,
                    peer,
                });
                if world.is_stream(connection) {
                    return self.report_opened_stream(process, connection, peer);
                }
                Event::ConnectionOpened { connection, peer }
            }
            Input::Closed(connection, reason) => {
                let Some(peer) = world.close_end(process, connection) else {
                    return Ok(());
                };
                if reason == CloseReason::Unreachable {
                    self.check_reconnect_rate(process, cause)?;
                }
                let world = &mut self.world;
                let peer = world.get_node_id(peer);
                world.enter_handler(
                    process,
                    Handler::ConnectionClosed,
                    cause,
                    u64::from(connection.0) << 8 | reason as u64,
                );
                world.record_trace(process, || TraceEvent::ConnectionClosed {
                    connection,
                    peer,
                    reason: Some(reason),
                });
                if world.is_stream(connection) {
                    return self.report_failed_stream(process, connection, reason);
                }
                Event::ConnectionClosed { connection, reason }
            }
            Input::SyncCompleted { start_count, .. }
            | Input::ConnectivityChanged { start_count, .. }
            | Input::AccessChanged { start_count, .. }
                if start_count != world.processes[process].get_start_count() =>
            {
                return Ok(());
            }
            Input::AccessChanged { change_index, .. } => {
                return self.handle_access_change(process, change_index, cause);
            }
            Input::ErrorResponse(connection, status) => {
                return self.handle_error_response(process, connection, status, cause);
            }
            Input::SyncCompleted { sync_number, .. } => {
                world.enter_handler(process, Handler::SyncCompleted, cause, sync_number.into());
                Event::SyncCompleted {
                    sync: SyncId(sync_number.into()),
                }
            }
            Input::ConnectivityChanged { is_online, .. } => {
                world.enter_handler(
                    process,
                    Handler::ConnectivityChanged,
                    cause,
                    is_online.into(),
                );
                Event::ConnectivityChanged { is_online }
            }
        };
        self.call_handler(process, event)
    }

    #[inline(always)]
    fn handle_timer(
        &mut self,
        process: ProcessIndex,
        timer: TimerId,
        mut cause: Cause,
    ) -> Result<(), Abort> {
        let world = &mut self.world;
        let start_count = world.processes[process].get_start_count();
        let removed = world.timers.remove(timer, process);
        let Some(fired @ Timer { name, token, .. }) =
            removed.filter(|fired| fired.start_count == start_count)
        else {
            return Ok(());
        };
        let is_backend = world.get_node_id(process) == NodeId::Backend;
        let had_delay = cause.get_depth() == 0;
        let is_overdue =
            is_backend && !had_delay && world.backend_pause.consume_skipped_timer(name);
        if is_overdue {
            cause.record_delay(0);
        }
        world.counters.count_timer(name);
        world.enter_handler(process, Handler::Timer, cause, cause.key.0);
        world.record_trace(process, || TraceEvent::TimerFired {
            name: Cow::Borrowed(name),
        });
        self.call_handler(process, Event::Timer { timer, name, token })?;
        if !is_overdue {
            self.world.meter_timer(&fired);
        }
        if is_backend && had_delay {
            self.world.pause_backend_if_idle(name);
        }
        Ok(())
    }

    #[inline(always)]
    fn handle_message(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        payload: PayloadId,
        is_copy: bool,
        cause: Cause,
    ) -> Result<(), Abort> {
        if self.world.payloads.get(&payload).len() >= self.world.payload_meter.min_examined_length {
            let sender = self.world.get_ends(connection, process).1.process;
            self.examine_payload(sender, payload)?;
        }
        let world = &mut self.world;
        if !world.inspect_delivery(process, connection, payload, cause) {
            return Ok(());
        }
        let message = MessageKey(cause.key.0);
        let (end, peer_end) = world.get_ends(connection, process);
        if end.stream.is_some() {
            return self.handle_segment(process, connection, payload, cause);
        }
        let sender = peer_end.process;
        let peer = peer_end.node;
        if end.state != EndState::Open {
            world.drop_message(sender, process, message, payload, DropCause::Disconnected);
            return Ok(());
        }
        world.record_delivery(sender, peer, process, cause);
        let buffer = world.payloads.take(payload);
        let bytes = (buffer.as_deref().or(payload.get_inline_bytes())).unwrap_or_default();
        world.enter_handler(
            process,
            Handler::Message,
            if is_copy { cause.derive(2) } else { cause },
            message.0,
        );
        world.record_trace(process, || TraceEvent::MessageDelivered {
            message,
            connection,
            from: peer,
            payload: Cow::Borrowed(bytes),
        });
        let result = self.call_handler(
            process,
            Event::Message {
                connection,
                peer,
                payload: bytes,
            },
        );
        self.world.payloads.release(payload, buffer);
        if self.world.payloads.get_backlog_bytes() >= self.next_backlog_check_bytes {
            return result.and_then(|()| self.check_message_backlog());
        }
        result
    }

    #[inline(always)]
    fn call_handler(&mut self, process: ProcessIndex, event: Event<'_>) -> Result<(), Abort> {
        let context = &mut Context::new(&mut self.world);
        let result = self.instances[process].handle_event(context, event);
        self.finish_event_handler(result)
    }

    /// Like `finish_handler`, for a handler whose error may be an exit.
    #[inline(always)]
    pub(crate) fn finish_event_handler(&mut self, result: EngineResult<()>) -> Result<(), Abort> {
        let result = result.or_else(|error| self.world.exit_after_error(error));
        self.finish_handler(result)
    }

    /// Turns a handler's error, failed assertion or misuse of the context into a violation.
    #[inline(always)]
    pub(crate) fn finish_handler<T>(&mut self, result: EngineResult<T>) -> Result<T, Abort> {
        self.world.exit_handler();
        match result {
            Ok(value) if !self.world.has_violation() => return Ok(value),
            Ok(_) => {}
            Err(error) => self.world.report_returned_error(&error),
        }
        Err(self
            .world
            .take_violation()
            .expect("an error has been reported")
            .into())
    }

    #[cold]
    fn report_exceeded_limit(&self, process: ProcessIndex, cause: Cause) -> Abort {
        let node = self.world.get_node_id(process);
        let now = self.world.now;
        let activity = self.describe_activity(&Default::default());
        if cause.get_depth() > self.max_causal_depth {
            return settlement::report_endless_chain(node, now, self.max_causal_depth, &activity)
                .into();
        }
        let message = format!(
            "the execution reached the event limit of {} at {now}; {activity}",
            self.event_limit
        );
        Abort::from_reason(HarnessErrorReason::EventLimit, message)
    }
}
