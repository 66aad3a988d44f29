//! An engine whose behavior is one closure, over a model that is a grow-only set.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use syncsim_core::contract::{AcknowledgementLevel, Contract, TransportMode};
use syncsim_core::engine::*;
use syncsim_core::id::{EditId, ItemId, NodeId, NotebookId};
use syncsim_core::ledger::{Ledger, Requirement};
use syncsim_core::model::{Difference, Model, NotebookState, StateReader};
use syncsim_core::plan::{EditIntent, Plan};
use syncsim_core::result::{Coverage, ExecutionResult, Oracle, Outcome, Violation};
use syncsim_core::simulator::execute_plan;
use syncsim_core::time::VirtualTime;
use syncsim_core::trace::{FiredFault, HandlerFrame, Interest, Observer, TraceEvent, TraceRecord};

thread_local! {
    /// What the `Recorder` was last told; `None` without one.
    static IS_IN_MODEL: Cell<Option<bool>> = const { Cell::new(None) };
    /// The size of the latest prepared edit.
    pub static EDIT_SIZE_BYTES: Cell<u32> = const { Cell::new(0) };
    /// The kind of the latest prepared edit.
    pub static EDIT_KIND: RefCell<String> = const { RefCell::new(String::new()) };
}

/// Asserts that a crash at this point would be attributed to the right code.
#[track_caller]
fn assert_is_in_model(expected: bool) {
    assert_eq!(IS_IN_MODEL.get().unwrap_or(expected), expected);
}

/// The name of the edit kind that adds no item.
pub const UNDO_KIND: &str = "undo";

#[derive(Default)]
pub struct SetModel {
    undo_edits: BTreeSet<EditId>,
}

impl Model for SetModel {
    const NAME: &'static str = "set";
    type Edit = String;
    type Item = ();

    fn new(_: &Plan, _: &Contract) -> Self {
        assert_is_in_model(true);
        Self::default()
    }

    fn prepare_edit(
        &mut self,
        id: EditId,
        intent: &EditIntent,
        _: &mut dyn StateReader<Self>,
    ) -> EngineResult<Option<String>> {
        assert_is_in_model(true);
        EDIT_SIZE_BYTES.set(intent.size_bytes);
        EDIT_KIND.set(intent.kind.to_string());
        if intent.kind.to_string() == UNDO_KIND {
            self.undo_edits.insert(id);
        }
        Ok(Some(format!("value-{}", id.0)))
    }

    fn check_durability(
        &mut self,
        _: NotebookId,
        state: &NotebookState<Self>,
        ledger: &Ledger,
        _: &mut Coverage,
    ) -> Result<(), Box<Violation>> {
        assert_is_in_model(true);
        let mut required = ledger
            .get_records()
            .iter()
            .filter(|record| record.requirement == Requirement::Required)
            .filter(|record| !self.undo_edits.contains(&record.id));
        match required.find(|record| !state.contains_key(&ItemId(record.id.0))) {
            Some(record) => Err(Violation::new(
                Oracle::Durability,
                "missing",
                record.describe_history(),
            )),
            None => Ok(()),
        }
    }

    fn check_state(
        &mut self,
        _: NotebookId,
        state: &NotebookState<Self>,
        ledger: &Ledger,
    ) -> Result<(), Box<Violation>> {
        assert_is_in_model(true);
        match state
            .keys()
            .find(|item| ledger.get_record(EditId(item.0)).is_none())
        {
            Some(item) => Err(Violation::new(Oracle::Model, "unknown", item.to_string())),
            None => Ok(()),
        }
    }

    fn describe_difference(&self, item: ItemId, _: Option<&()>, _: Option<&()>) -> Difference {
        assert_is_in_model(true);
        Difference {
            edit: Some(EditId(item.0)),
            lines: Vec::new(),
        }
    }
}

#[derive(Clone, Copy)]
pub enum Call<'a> {
    Start,
    Edit(EditId),
    Event(Event<'a>),
    Stream(stream::StreamEvent),
    Device(DeviceEvent<'a>),
}

#[derive(Default)]
pub struct State {
    /// One byte an item.
    pub items: BTreeSet<u8>,
    pub connections: BTreeSet<ConnectionId>,
    /// The connection of a forwarding service to the next one.
    pub upstream: Option<ConnectionId>,
    /// Stands for what a host releases in its destructor.
    pub resource: Option<Rc<()>>,
    /// It runs in each read of the list of items.
    pub on_read: Option<fn(&mut Context<'_>)>,
}

type Script = Rc<dyn Fn(&mut State, &mut Context<'_>, Call<'_>)>;

pub struct ScriptedEngine(Script, Contract);
pub struct ScriptedNode(Script, State);

impl ScriptedEngine {
    fn start_node(&self, context: &mut Context<'_>) -> EngineResult<ScriptedNode> {
        let mut state = State::default();
        assert_is_in_model(false);
        self.0(&mut state, context, Call::Start);
        Ok(ScriptedNode(self.0.clone(), state))
    }
}

impl Engine for ScriptedEngine {
    type Model = SetModel;
    type Client = ScriptedNode;
    type Backend = ScriptedNode;

    fn configure(_: &EngineOptions) -> EngineResult<Self> {
        Ok(Self(
            Rc::new(run_correct_engine),
            create_contract(TransportMode::Ordered),
        ))
    }

    fn get_contract(&self) -> Contract {
        self.1.clone()
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        _: &ClientConfig,
    ) -> EngineResult<ScriptedNode> {
        self.start_node(context)
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        _: &BackendConfig,
    ) -> EngineResult<ScriptedNode> {
        self.start_node(context)
    }
}

impl Node for ScriptedNode {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        assert_is_in_model(false);
        self.0(&mut self.1, context, Call::Event(event));
        Ok(())
    }

    fn handle_access_change(&mut self, _: &mut Context<'_>, _: AccessChange) -> EngineResult<()> {
        Ok(())
    }

    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        self.0(&mut self.1, context, Call::Device(event));
        Ok(())
    }

    fn handle_stream_event(
        &mut self,
        context: &mut Context<'_>,
        event: stream::StreamEvent,
    ) -> EngineResult<()> {
        assert_is_in_model(false);
        self.0(&mut self.1, context, Call::Stream(event));
        Ok(())
    }
}

impl Client<SetModel> for ScriptedNode {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        _: NotebookId,
        id: EditId,
        _: &String,
    ) -> EngineResult<()> {
        assert_is_in_model(false);
        self.0(&mut self.1, context, Call::Edit(id));
        Ok(())
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        _: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        assert_is_in_model(false);
        if let Some(on_read) = self.1.on_read {
            on_read(context);
        }
        Ok(self
            .1
            .items
            .iter()
            .map(|&item| ItemId(item.into()))
            .collect())
    }

    fn read_item(
        &mut self,
        _: &mut Context<'_>,
        _: NotebookId,
        _: ItemId,
    ) -> EngineResult<Option<()>> {
        Ok(Some(()))
    }
}

/// Sends the whole set on every change. It is correct in ordered mode, and goes idle.
pub fn run_correct_engine(state: &mut State, context: &mut Context<'_>, call: Call<'_>) {
    let is_client = context.get_node_id() != NodeId::Backend;
    match call {
        Call::Start => {
            state.items = context
                .get_value(b"items")
                .unwrap_or_default()
                .iter()
                .copied()
                .collect();
            if is_client {
                context.connect(NodeId::Backend);
            }
        }
        Call::Edit(edit) => {
            state.items.insert(edit.0 as u8);
            save_items(state, context);
            context.acknowledge_edit(edit, AcknowledgementLevel::Local);
            broadcast_items(state, context);
        }
        Call::Event(Event::ConnectionOpened { connection, .. }) => {
            state.connections.insert(connection);
            if is_client {
                broadcast_items(state, context);
            }
        }
        Call::Event(Event::ConnectionClosed { connection, .. }) => {
            state.connections.remove(&connection);
            if is_client {
                context.set_timer("reconnect", 0, Duration::from_secs(5));
            }
        }
        Call::Event(Event::Timer {
            name: "reconnect", ..
        }) => _ = context.connect(NodeId::Backend),
        Call::Event(Event::Message { payload, .. }) => {
            state.items.extend(payload);
            save_items(state, context);
            if is_client {
                payload.iter().for_each(|&item| {
                    context.acknowledge_edit(EditId(item.into()), AcknowledgementLevel::Backend)
                });
            } else {
                broadcast_items(state, context);
            }
        }
        Call::Event(_) | Call::Stream(_) | Call::Device(_) => {}
    }
}

pub fn save_items(state: &State, context: &mut Context<'_>) {
    context.put_value(b"items", &Vec::from_iter(state.items.iter().copied()));
    context.sync_blocking(SyncScope::KeyValueStore);
}

pub fn broadcast_items(state: &State, context: &mut Context<'_>) {
    let payload = Vec::from_iter(state.items.iter().copied());
    state
        .connections
        .iter()
        .for_each(|&connection| context.send(connection, &payload));
}

pub fn create_contract(transport_mode: TransportMode) -> Contract {
    Contract {
        transport_mode,
        ..Contract::default()
    }
}

#[derive(Default)]
pub struct Recording {
    /// The number of idle probes that have passed.
    pub restart_count: u32,
    pub records: Vec<TraceRecord<'static>>,
    pub frames: Vec<HandlerFrame>,
    pub fired_faults: Vec<FiredFault>,
}

struct Recorder(Rc<RefCell<Recording>>);

impl Observer for Recorder {
    fn get_interest(&self) -> Interest {
        Interest {
            trace: true,
            fired_faults: true,
        }
    }

    fn restart_execution(&mut self) {
        let restart_count = self.0.take().restart_count + 1;
        self.0.borrow_mut().restart_count = restart_count;
    }

    fn enter_handler(&mut self, frame: &HandlerFrame) {
        self.0.borrow_mut().frames.push(*frame);
        IS_IN_MODEL.set(Some(false));
    }

    fn enter_model(&mut self) {
        IS_IN_MODEL.set(Some(true));
    }

    fn record_trace(&mut self, record: &TraceRecord<'_>) {
        let bytes = postcard::to_stdvec(record).unwrap();
        self.0
            .borrow_mut()
            .records
            .push(postcard::from_bytes(&bytes).unwrap());
    }

    fn record_fired_fault(&mut self, fault: &FiredFault) {
        self.0.borrow_mut().fired_faults.push(*fault);
    }
}

pub struct Execution {
    pub result: ExecutionResult,
    pub recording: Recording,
}

impl Execution {
    /// Returns `pass`, `ORACLE/KIND` or a harness error's reason.
    pub fn describe_outcome(&self) -> String {
        match &self.result.outcome {
            Outcome::Pass => "pass".to_owned(),
            Outcome::Fail(violation) => format!("{}/{}", violation.oracle, violation.kind),
            Outcome::HarnessError(error) => error.reason.to_string(),
        }
    }

    pub fn get_violation(&self) -> &Violation {
        match &self.result.outcome {
            Outcome::Fail(violation) => violation,
            outcome => panic!("expected a failure, got {outcome:?}"),
        }
    }

    /// Lists the events of `node` before the recovery phase.
    pub fn list_events(
        &self,
        node: NodeId,
    ) -> impl Iterator<Item = (VirtualTime, &TraceEvent<'static>)> {
        let records = self.recording.records.iter();
        records
            .take_while(
                |record| !matches!(&record.event, TraceEvent::Phase { name } if name == "recovery"),
            )
            .filter(move |record| record.node == Some(node))
            .map(|record| (record.time, &record.event))
    }

    /// Returns the times in milliseconds of the matching events of `node`.
    pub fn list_times(&self, node: NodeId, is_match: impl Fn(&TraceEvent<'_>) -> bool) -> Vec<u64> {
        self.list_events(node)
            .filter(|(_, event)| is_match(event))
            .map(|(time, _)| time.0 / 1_000)
            .collect()
    }
}

pub fn execute_script(
    plan: &Plan,
    script: impl Fn(&mut State, &mut Context<'_>, Call<'_>) + 'static,
) -> Execution {
    execute_with_contract(plan, create_contract(TransportMode::Ordered), script)
}

/// Executes `plan` only once, for a script that has state of its own.
pub fn execute_unobserved(
    plan: &Plan,
    script: impl Fn(&mut State, &mut Context<'_>, Call<'_>) + 'static,
) -> ExecutionResult {
    let engine = ScriptedEngine(Rc::new(script), create_contract(TransportMode::Unordered));
    execute_plan(&engine, plan, Box::new(syncsim_core::trace::NullObserver))
}

/// Executes once and records nothing, for a script with very many events.
pub fn execute_unrecorded(
    plan: &Plan,
    script: impl Fn(&mut State, &mut Context<'_>, Call<'_>) + 'static,
) -> Execution {
    Execution {
        result: execute_unobserved(plan, script),
        recording: Recording::default(),
    }
}

/// Also checks that observing an execution does not change its result.
pub fn execute_with_contract(
    plan: &Plan,
    contract: Contract,
    script: impl Fn(&mut State, &mut Context<'_>, Call<'_>) + 'static,
) -> Execution {
    let engine = ScriptedEngine(Rc::new(script), contract);
    let recording = Rc::new(RefCell::default());
    let result = execute_plan(&engine, plan, Box::new(Recorder(recording.clone())));
    IS_IN_MODEL.set(None);
    assert_eq!(
        result,
        execute_plan(&engine, plan, Box::new(syncsim_core::trace::NullObserver))
    );
    Execution {
        result,
        recording: recording.take(),
    }
}
