//! The event loop: takes events from the world's queue and runs the engine's handlers.

use std::borrow::Cow;
use std::collections::BTreeMap;

use super::context::Context;
use super::idle::IdleState;
use super::network::{EndState, PayloadId};
use super::pending::{Cause, Input, Pending, PendingKind};
use super::timers::Timer;
use super::world::World;
use crate::contract::Contract;
use crate::contract::EditKind;
use crate::engine::{
    BackendConfig, ClientConfig, CloseReason, ConnectionId, Engine, EngineResult, Event, Node,
    SyncId, TimerId,
};
use crate::id::{ClientId, MessageKey, NodeId, NotebookId};
use crate::model::view::ViewLog;
use crate::oracle::settlement;
use crate::plan::{Action, Plan};
use crate::result::{HarnessError, HarnessErrorReason, Violation};
use crate::time::VirtualTime;
use crate::trace::{DropCause, Handler, Observer, TraceEvent};

/// The longest causal chain without a delayed timer, unless the plan has many edits.
const MAX_CAUSAL_DEPTH: u32 = 5_000;
const MAX_CAUSAL_DEPTH_PER_EDIT: u32 = 20;

/// Why an execution ends before it has passed.
pub(super) enum Abort {
    Violation(Box<Violation>),
    HarnessError(Box<HarnessError>),
}

impl Abort {
    pub(super) fn from_reason(reason: HarnessErrorReason, message: String) -> Self {
        Self::HarnessError(Box::new(HarnessError { reason, message }))
    }
}

impl From<Box<Violation>> for Abort {
    fn from(violation: Box<Violation>) -> Self {
        Self::Violation(violation)
    }
}

pub(super) struct Simulation<'a, E: Engine> {
    engine: &'a E,
    pub(super) plan: &'a Plan,
    pub(super) contract: Contract,
    pub(super) world: World,
    pub(super) model: E::Model,
    pub(super) view_log: ViewLog,
    backend: Option<E::Backend>,
    /// Indexed by client ID.
    pub(super) clients: Vec<Option<E::Client>>,
    /// The plan's clients in each notebook.
    pub(super) groups: BTreeMap<NotebookId, Vec<ClientId>>,
    /// A member of every notebook that a plan of version 1 does not list.
    pub(super) implicit_member: Option<ClientId>,
    pub(super) planned_edit_count: u32,
    pub(super) executed_edit_count: u32,
    /// The kind of each edit of the ledger, or `None` for a substitute of the planned kind.
    pub(super) edit_kinds: Vec<Option<&'a EditKind>>,
    /// Whether any client has shown any item.
    pub(super) has_visible_edit: bool,
    pub(super) event_limit: u64,
    pub(super) idle: IdleState,
    max_causal_depth: u32,
}

impl<'a, E: Engine> Simulation<'a, E> {
    pub(super) fn new(engine: &'a E, plan: &'a Plan, mut observer: Box<dyn Observer>) -> Self {
        let contract = engine.get_contract();
        observer.enter_model();
        let implicit_member = plan.find_implicit_member();
        let last_client = implicit_member.or(plan.clients.last().map(|client| client.id));
        let client_id_count = last_client.map_or(0, |client| client.0 + 1);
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
        Self {
            engine,
            plan,
            world: World::new(plan, &contract, client_id_count + 1, observer),
            model: engine.create_model(plan, &contract),
            view_log: ViewLog::new::<E::Model>(contract.conflict_policy),
            contract,
            backend: None,
            clients: (0..client_id_count).map(|_| None).collect(),
            groups,
            implicit_member,
            planned_edit_count,
            executed_edit_count: 0,
            edit_kinds: Vec::with_capacity(planned_edit_count as usize),
            has_visible_edit: false,
            event_limit: plan.event_limit,
            idle: IdleState::default(),
            max_causal_depth: MAX_CAUSAL_DEPTH.max(planned_edit_count * MAX_CAUSAL_DEPTH_PER_EDIT),
        }
    }

    pub(super) fn run_until(&mut self, deadline: VirtualTime) -> Result<(), Abort> {
        self.world.queue.push(
            deadline,
            Pending {
                node: 0,
                cause: Cause::default(),
                kind: PendingKind::Deadline,
            },
        );
        self.run_events()
    }

    /// Runs until a deadline is due or the queue is empty.
    pub(super) fn run_events(&mut self) -> Result<(), Abort> {
        while let Some((time, Pending { node, cause, kind })) = self.world.queue.pop() {
            self.world.now = time;
            match kind {
                PendingKind::Input(input) if self.world.nodes[node as usize].is_ready() => {
                    self.handle_input(node, input, cause)?;
                    if self.world.nodes[node as usize].triggered_crash.is_some() {
                        self.advance_node(node)?;
                    }
                }
                PendingKind::Input(input) => self.world.nodes[node as usize]
                    .inbox
                    .push_back((input, cause)),
                PendingKind::Internal(event) => {
                    self.world
                        .handle_internal_event(self.plan, node, event, cause);
                    self.advance_node(node)?;
                }
                PendingKind::IdleCheck => self.check_timer_activity()?,
                PendingKind::Deadline => break,
            }
        }
        Ok(())
    }

    /// Crashes, drops, starts or feeds `node`, as its state demands, until it has nothing to do.
    pub(super) fn advance_node(&mut self, node: u32) -> Result<(), Abort> {
        self.finish_handler(Ok(()))?;
        loop {
            if let Some(crash) = self.world.nodes[node as usize].triggered_crash.take() {
                self.world.crash_node(node, crash);
            }
            if !self.world.nodes[node as usize].is_running {
                self.drop_instance(node);
            }
            let state = &mut self.world.nodes[node as usize];
            if state.can_start() {
                self.start_instance(node)?;
            } else if state.is_ready()
                && let Some((input, cause)) = state.inbox.pop_front()
            {
                self.handle_input(node, input, cause)?;
            } else {
                return Ok(());
            }
        }
    }

    fn drop_instance(&mut self, node: u32) {
        let instance = match NodeId::from_number(node) {
            NodeId::Backend => (self.backend.take(), None),
            NodeId::Client(client) => (None, self.clients[client.0 as usize].take()),
        };
        if instance.0.is_some() || instance.1.is_some() {
            let start_count = self.world.nodes[node as usize].start_count;
            let key = self.world.seed_key.derive_named("stop");
            let cause = Cause::from_key(key.derive(node.into()).derive(start_count.into()));
            self.world.enter_handler(node, Handler::Stop, cause, 0);
            drop(instance);
            self.world.exit_handler();
        }
    }

    fn start_instance(&mut self, node: u32) -> Result<(), Abort> {
        let state = &mut self.world.nodes[node as usize];
        state.is_running = true;
        state.start_count += 1;
        let start_count = state.start_count.into();
        self.world.activity.record_start(node, self.world.now);
        let key = self
            .world
            .seed_key
            .derive_named("start")
            .derive(node.into())
            .derive(start_count);
        self.world
            .enter_handler(node, Handler::Start, Cause::from_key(key), start_count);
        self.world.record_trace(node, || TraceEvent::Started);
        let result = match NodeId::from_number(node) {
            NodeId::Backend => {
                let mut members = self.groups.clone();
                members
                    .values_mut()
                    .for_each(|clients| clients.extend(self.implicit_member));
                let backend = self.engine.start_backend(
                    &mut Context {
                        world: &mut self.world,
                    },
                    &BackendConfig { members },
                );
                backend.map(|backend| self.backend = Some(backend))
            }
            NodeId::Client(client) => {
                let config = ClientConfig {
                    client,
                    notebooks: self.list_notebooks(client),
                };
                let instance = self.engine.start_client(
                    &mut Context {
                        world: &mut self.world,
                    },
                    &config,
                );
                instance.map(|instance| self.clients[client.0 as usize] = Some(instance))
            }
        };
        self.finish_handler(result)
    }

    pub(super) fn list_notebooks(&self, client: ClientId) -> Vec<NotebookId> {
        match self
            .plan
            .clients
            .binary_search_by_key(&client, |client| client.id)
        {
            Ok(index) => self.plan.clients[index].notebooks.clone(),
            Err(_) => self.groups.keys().copied().collect(),
        }
    }

    /// Handles an input of a ready node, unless it was meant for an earlier start or a closed end.
    #[inline(always)]
    fn handle_input(&mut self, node: u32, input: Input, cause: Cause) -> Result<(), Abort> {
        if cause.get_depth() > self.max_causal_depth || self.world.event_count >= self.event_limit {
            return Err(self.report_exceeded_limit(node, cause));
        }
        let world = &mut self.world;
        let event = match input {
            Input::Message {
                connection,
                payload,
                is_copy,
            } => return self.handle_message(node, connection, payload, is_copy, cause),
            Input::Edit(step_index) => return self.apply_edit(step_index, cause),
            Input::Read { message_count } => return self.apply_read(node, message_count),
            Input::Timer(timer) => return self.handle_timer(node, timer, cause),
            Input::Opened(connection) => {
                let (end, peer_end) = world.get_ends(connection, node);
                if end.state != EndState::Opening {
                    return Ok(());
                }
                end.state = EndState::Open;
                let peer = NodeId::from_number(peer_end.node);
                world.enter_handler(node, Handler::ConnectionOpened, cause, connection.0.into());
                world.record_trace(node, || TraceEvent::ConnectionOpened { connection, peer });
                Event::ConnectionOpened { connection, peer }
            }
            Input::Closed(connection, reason) => {
                let Some(peer) = world.close_end(node, connection) else {
                    return Ok(());
                };
                if reason == CloseReason::Unreachable {
                    self.check_reconnect_rate(node, cause)?;
                }
                let world = &mut self.world;
                world.enter_handler(
                    node,
                    Handler::ConnectionClosed,
                    cause,
                    u64::from(connection.0) << 8 | reason as u64,
                );
                world.record_trace(node, || TraceEvent::ConnectionClosed {
                    connection,
                    peer,
                    reason: Some(reason),
                });
                Event::ConnectionClosed { connection, reason }
            }
            Input::SyncCompleted { start_count, .. }
            | Input::ConnectivityChanged { start_count, .. }
                if start_count != world.nodes[node as usize].start_count =>
            {
                return Ok(());
            }
            Input::SyncCompleted { sync_number, .. } => {
                world.enter_handler(node, Handler::SyncCompleted, cause, sync_number.into());
                Event::SyncCompleted {
                    sync: SyncId(sync_number.into()),
                }
            }
            Input::ConnectivityChanged { is_online, .. } => {
                world.enter_handler(node, Handler::ConnectivityChanged, cause, is_online.into());
                Event::ConnectivityChanged { is_online }
            }
        };
        self.call_handler(node, event)
    }

    #[inline(always)]
    fn handle_timer(&mut self, node: u32, timer: TimerId, mut cause: Cause) -> Result<(), Abort> {
        let world = &mut self.world;
        let start_count = world.nodes[node as usize].start_count;
        let removed = world.timers.remove(timer, node);
        let Some(fired @ Timer { name, token, .. }) =
            removed.filter(|fired| fired.start_count == start_count)
        else {
            return Ok(());
        };
        let is_backend = NodeId::from_number(node) == NodeId::Backend;
        let had_delay = cause.get_depth() == 0;
        let is_overdue =
            is_backend && !had_delay && world.backend_pause.consume_skipped_timer(name);
        if is_overdue {
            cause.record_delay(0);
        }
        world.counters.count_timer(name);
        world.enter_handler(node, Handler::Timer, cause, cause.key.0);
        world.record_trace(node, || TraceEvent::TimerFired {
            name: Cow::Borrowed(name),
        });
        self.call_handler(node, Event::Timer { timer, name, token })?;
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
        node: u32,
        connection: ConnectionId,
        payload: PayloadId,
        is_copy: bool,
        cause: Cause,
    ) -> Result<(), Abort> {
        let (world, message) = (&mut self.world, MessageKey(cause.key.0));
        let (end, peer_end) = world.get_ends(connection, node);
        let (is_open, sender) = (end.state == EndState::Open, peer_end.node);
        if !is_open {
            world.drop_message((sender, node), message, payload, DropCause::Disconnected);
            return Ok(());
        }
        world.record_delivery(sender, node, cause);
        let (peer, buffer) = (NodeId::from_number(sender), world.payloads.take(payload));
        let bytes = (buffer.as_deref().or(payload.get_inline_bytes())).unwrap_or_default();
        world.enter_handler(
            node,
            Handler::Message,
            if is_copy { cause.derive(2) } else { cause },
            message.0,
        );
        world.record_trace(node, || TraceEvent::MessageDelivered {
            message,
            connection,
            from: peer,
            payload: Cow::Borrowed(bytes),
        });
        let result = self.call_handler(
            node,
            Event::Message {
                connection,
                peer,
                payload: bytes,
            },
        );
        self.world.payloads.release(payload, buffer);
        result
    }

    #[inline(always)]
    fn call_handler(&mut self, node: u32, event: Event<'_>) -> Result<(), Abort> {
        const EXPECTATION: &str = "a ready node has an instance";
        let context = &mut Context {
            world: &mut self.world,
        };
        let result = match NodeId::from_number(node) {
            NodeId::Backend => self
                .backend
                .as_mut()
                .expect(EXPECTATION)
                .handle_event(context, event),
            NodeId::Client(client) => self.clients[client.0 as usize]
                .as_mut()
                .expect(EXPECTATION)
                .handle_event(context, event),
        };
        self.finish_handler(result)
    }

    /// Turns a handler's error, failed assertion or misuse of the context into a violation.
    #[inline(always)]
    pub(super) fn finish_handler<T>(&mut self, result: EngineResult<T>) -> Result<T, Abort> {
        self.world.exit_handler();
        match result {
            Ok(value) if self.world.violation.is_none() => return Ok(value),
            Ok(_) => {}
            Err(error) => self.world.report_returned_error(&error),
        }
        Err(self
            .world
            .violation
            .take()
            .expect("an error has been reported")
            .into())
    }

    #[cold]
    fn report_exceeded_limit(&self, node: u32, cause: Cause) -> Abort {
        let (node, now) = (NodeId::from_number(node), self.world.now);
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
