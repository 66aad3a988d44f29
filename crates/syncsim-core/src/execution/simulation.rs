//! The event loop: takes events from the world's queue and runs the engine's handlers.

use super::checkers::Checkers;
use super::checkers::oracle::isolation::ValueRenamer;
use super::client::continuation::Continuation;
use super::steps::access_state::AccessState;
use crate::observation::Observation;
use std::collections::BTreeMap;
use std::rc::Rc;

use super::instance::Instance;
use super::probes::idle_state::IdleState;
use crate::boundary::Context;
use crate::contract::Contract;
use crate::contract::EditKind;
use crate::engine::{BackendConfig, ClientConfig, Engine, EngineResult};
use crate::id::{ClientId, NodeId, NotebookId};
use crate::index::{IndexedVec, ProcessIndex};
use crate::model::view::ViewLog;
use crate::plan::{Action, EditIntent, Plan};
use crate::result::{HarnessError, HarnessErrorReason, Violation};
use crate::stage::PassedProbes;
use crate::time::VirtualTime;
use crate::trace::{Handler, Observer, TraceEvent};
use crate::world::World;
use crate::world::scheduler::pending::{Cause, Pending, PendingKind};

/// The longest causal chain without a delayed timer, unless the plan has many edits.
const MAX_CAUSAL_DEPTH: u32 = 5_000;
const MAX_CAUSAL_DEPTH_PER_EDIT: u32 = 20;
/// The backlog in bytes at which the messages in flight are first examined.
const FIRST_BACKLOG_CHECK_BYTES: u64 = 8 << 20;

/// Why an execution ends before it has passed.
pub(crate) enum Abort {
    Violation(Box<Violation>),
    HarnessError(Box<HarnessError>),
    /// The plan must be executed again without these probes.
    ProbePassed(Box<PassedProbes>),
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

pub(crate) struct Simulation<'a, E: Engine> {
    pub(super) engine: &'a E,
    pub(super) plan: &'a Plan,
    /// What all clients promise together. `World::get_contract` has that of one.
    pub(super) contract: Rc<Contract>,
    pub(super) world: World,
    pub(super) model: E::Model,
    pub(super) checkers: Checkers,
    pub(super) access: AccessState,
    /// Only the control run of `isolation` has one.
    pub(super) value_renamer: Option<ValueRenamer>,
    /// For each process with an operation that waits, what follows it.
    pub(super) continuations: IndexedVec<ProcessIndex, Option<Continuation>>,
    pub(super) instances: IndexedVec<ProcessIndex, Instance<E>>,
    /// The plan's clients in each notebook. After settlement, only those that are still members.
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
    /// The execution stops once this handler has returned. It is `u64::MAX` without an inspection.
    pub(super) inspected_event_index: u64,
    pub(super) idle: IdleState,
    /// One process of each device that wrote during quiescence, if this seed looks for a storage leak.
    pub(super) idle_writers: Vec<ProcessIndex>,
    /// The process with the most outgoing connections after settlement, if it may leak them.
    pub(super) connection_suspect: Option<ProcessIndex>,
    /// The process with the most timers of one name at the settlement timeout, if it may leak them.
    pub(super) timer_suspect: Option<ProcessIndex>,
    /// Whether the power loss of the recovery stage has destroyed a write of the backend.
    pub(super) has_backend_lost_writes: bool,
    /// The edit of the plan that a probe repeats.
    pub(super) repeated_edit: Option<EditIntent>,
    pub(super) repeated_edit_count: u32,
    pub(super) next_backlog_check_bytes: u64,
    pub(super) next_idle_check_event_count: u64,
    pub(super) max_causal_depth: u32,
    /// The end of the background time that each process was last told. `None` stands for the foreground.
    pub(super) announced_deadlines: IndexedVec<ProcessIndex, Option<VirtualTime>>,
}

impl<'a, E: Engine> Simulation<'a, E> {
    pub(super) fn new(engine: &'a E, plan: &'a Plan, mut observer: Box<dyn Observer>) -> Self {
        let contracts = Rc::new(plan.resolve_contracts(engine.get_contract()));
        let contract = contracts.shared.clone();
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
        let world = World::new(plan, contracts.clone(), observer);
        let model = engine.create_model(plan, &contract);
        let view_log = ViewLog::new(&model);
        Self {
            engine,
            plan,
            instances: world.processes.map(|_| Instance::Stopped),
            continuations: world.processes.map(|_| None),
            announced_deadlines: world.processes.map(|_| None),
            access: AccessState::new(view_log.queried_register.clone()),
            checkers: Checkers::new(plan, contracts, world.table.clone(), view_log),
            value_renamer: None,
            world,
            model,
            contract,
            groups,
            implicit_member,
            planned_edit_count,
            executed_edit_count: 0,
            edit_kinds: Vec::with_capacity(planned_edit_count as usize),
            has_visible_edit: false,
            event_limit: plan.event_limit,
            inspected_event_index: u64::MAX,
            idle: IdleState::default(),
            idle_writers: Vec::new(),
            connection_suspect: None,
            timer_suspect: None,
            has_backend_lost_writes: false,
            repeated_edit: None,
            repeated_edit_count: 0,
            next_idle_check_event_count: 0,
            next_backlog_check_bytes: FIRST_BACKLOG_CHECK_BYTES,
            max_causal_depth: MAX_CAUSAL_DEPTH.max(planned_edit_count * MAX_CAUSAL_DEPTH_PER_EDIT),
        }
    }

    pub(super) fn run_until(&mut self, deadline: VirtualTime) -> Result<(), Abort> {
        self.world.scheduler.push(
            deadline.max(self.world.now),
            Pending::from_kind(PendingKind::Deadline),
        );
        self.run_events()
    }

    /// Runs until a deadline is due or the queue is empty.
    pub(super) fn run_events(&mut self) -> Result<(), Abort> {
        self.forward_observations();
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
            if !self.access.unnotified_clients.is_empty()
                && let PendingKind::Input(input) = kind
            {
                self.deliver_late_revocations(process, input, cause)?;
            }
            match kind {
                PendingKind::Input(input) if self.world.processes[process].accepts_any_input() => {
                    self.handle_input(process, input, cause)?;
                    if self.world.processes[process].crashes.is_triggered() {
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
                    self.get_step_runner()
                        .handle_internal_event(process, event, cause);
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
    pub(super) fn advance_device(&mut self, process: ProcessIndex) -> Result<(), Abort> {
        self.finish_handler(Ok(()))?;
        self.apply_triggered_crash(process);
        self.drop_stopped_instances(process);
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
            if !self.world.processes[process].is_running() {
                self.drop_stopped_instances(process);
            }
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
        let Some(crash) = self.world.processes[process].crashes.take_triggered() else {
            return false;
        };
        self.world.crash_process(process, crash);
        self.drop_stopped_instances(process);
        self.forward_observations();
        true
    }

    /// Drops each stopped process on the device of `process`. A host frees what a process shares with
    /// others in its destructor, so all of those run before any process does.
    #[inline(always)]
    fn drop_stopped_instances(&mut self, process: ProcessIndex) {
        let mut current = process;
        loop {
            if !self.world.processes[current].is_running() {
                self.drop_instance(current);
            }
            current = self.world.table.rows[current].next_on_device;
            if current == process {
                return;
            }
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
            let mut instance = Some(instance);
            (self.world.tracer.observer).drop_stopped_node(&mut || drop(instance.take()));
            std::mem::forget(instance);
            self.world.exit_handler();
            self.interrupt_read(process);
        }
    }

    fn start_instance(&mut self, process: ProcessIndex) -> Result<(), Abort> {
        // A process that ends itself in each start never gets an input.
        if self.world.event_count >= self.event_limit {
            return Err(self.report_exceeded_limit(process, Cause::default()));
        }
        let world = &mut self.world;
        let now = world.now;
        world.get_device_mut(process).record_boot(now);
        let start_count = world.get_device_mut(process).count_start();
        let state = &mut world.processes[process];
        state.start(start_count);
        self.announced_deadlines[process] = None;

        let key = world.seed_key.derive_named("start");
        let key = key.derive(state.get_number()).derive(start_count.into());
        if world.get_device(process).background.is_some() {
            world.queue_app_state(process, Cause::from_key(key.derive_named("app state")));
        }
        world.observe(process, Observation::Started);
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

    /// Like `finish_handler`, for a handler whose error may be an exit.
    #[inline(always)]
    pub(super) fn finish_event_handler(&mut self, result: EngineResult<()>) -> Result<(), Abort> {
        let result = result.or_else(|error| self.world.exit_after_error(error));
        self.finish_handler(result)
    }

    /// Turns a handler's error, failed assertion or misuse of the context into a violation.
    #[inline(always)]
    pub(super) fn finish_handler<T>(&mut self, result: EngineResult<T>) -> Result<T, Abort> {
        self.world.exit_handler();
        if let Err(error) = &result {
            self.world.report_returned_error(error);
        }
        self.forward_observations();
        self.checkers.check_observations()?;
        if self.world.event_count > self.inspected_event_index {
            return Err(self.stop_for_inspection());
        }
        Ok(result.unwrap_or_else(|_| unreachable!("the checkers turn an error into a violation")))
    }

    /// Passes the world's observations on. Call it before the checkers are asked or told anything else.
    #[inline(always)]
    pub(super) fn forward_observations(&mut self) {
        if !self.world.observations.is_empty() {
            self.checkers.observe_all(&mut self.world.observations);
        }
    }
}
