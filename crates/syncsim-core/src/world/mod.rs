//! The simulated environment: time, the event queue, the network, devices and processes.
//!
//! It runs no engine code and judges nothing. What the checkers must know leaves it as an
//! [`Observation`]. A handler reaches it through the calls of `calls`.

pub(crate) mod calls;
mod counters;
pub(crate) mod device;
mod effect;
pub(crate) mod faults;
mod inspection;
pub(crate) mod network;
pub(crate) mod process;
pub(crate) mod scheduler;
pub(crate) mod storage;
mod thread_pauses;
mod tracer;

use self::faults::AmbientFaults;
use std::borrow::Cow;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use self::counters::Counters;
use self::device::Device;
use self::device::backend_backups::BackendBackups;
use self::device::backend_pause::BackendPause;
use self::network::payloads::Payloads;
use self::network::{Connections, LimitedLinks, Proxy};
use self::process::Process;
use self::process::handler::{Choice, RunningHandler};
use self::process::timers::Timers;
use self::scheduler::Scheduler;
use self::scheduler::pending::{Cause, Input, Internal, Pending, PendingKind};
use self::tracer::Tracer;
use crate::contract::{Contract, FaultKind, NodeContracts};
use crate::engine::{EngineError, Query};
use crate::id::{ClientId, NodeId, NotebookId};
use crate::index::{DeviceIndex, IndexedVec, ProcessIndex};
use crate::observation::{EngineFailure, Observation, ObservationRecord};
use crate::plan::Plan;
use crate::process_table::ProcessTable;
use crate::random::RandomKey;
use crate::time::{VirtualDuration, VirtualTime};
use crate::trace::hasher::Tag;
use crate::trace::{Handler, HandlerFrame, Observer, TraceEvent, TraceRecord};

pub(crate) struct World {
    pub(crate) now: VirtualTime,
    pub(crate) seed_key: RandomKey,
    /// The number of handlers entered.
    pub(crate) event_count: u64,
    /// Whether any read or edit has been deferred.
    pub(crate) has_had_operation: bool,
    /// Whether a storage read of the running handler has failed. A read cannot record that itself.
    unrecorded_read_failure: Cell<bool>,
    /// Whether the running handler is the first of its process's start that has read its disk.
    unrecorded_read: Cell<bool>,
    pub(crate) handler: RunningHandler,
    pub(crate) scheduler: Scheduler,
    pub(crate) table: Rc<ProcessTable>,
    pub(crate) processes: IndexedVec<ProcessIndex, Process>,
    pub(crate) devices: IndexedVec<DeviceIndex, Device>,
    pub(crate) timers: Timers,
    pub(crate) backend_pause: BackendPause,
    pub(crate) connections: Connections,
    pub(crate) links: LimitedLinks,
    pub(crate) payloads: Payloads,
    pub(crate) proxy: Proxy,
    backend_backups: BackendBackups,
    pub(crate) faults: AmbientFaults,
    pub(crate) read_only_members: BTreeSet<(ClientId, NotebookId)>,
    /// A member without an entry subscribes to the whole notebook.
    pub(crate) queries: BTreeMap<(ClientId, NotebookId), Rc<Query>>,
    pub(crate) contracts: Rc<NodeContracts>,
    pub(crate) counters: Counters,
    /// Those that the checkers have not received yet, the oldest first.
    pub(crate) observations: Vec<ObservationRecord>,
    /// The first message of `Context::report_missing_api`.
    pub(crate) missing_api: Option<String>,
    pub(crate) tracer: Tracer,
    pub(crate) scratch_buffer: Vec<u8>,
}

impl World {
    pub(crate) fn new(
        plan: &Plan,
        contracts: Rc<NodeContracts>,
        observer: Box<dyn Observer>,
    ) -> Self {
        let table = Rc::new(ProcessTable::from_plan(plan));
        Self {
            now: VirtualTime(0),
            seed_key: RandomKey::from_seed(plan.seed).derive_named("execution"),
            event_count: 0,
            has_had_operation: false,
            unrecorded_read_failure: Cell::new(false),
            unrecorded_read: Cell::new(false),
            handler: RunningHandler::default(),
            scheduler: Scheduler::new(),
            processes: table.rows.map(Process::new),
            devices: table.device_processes.map(|_| Device::new()),
            timers: Timers::default(),
            backend_pause: BackendPause::new(plan.clients.len() as u32),
            connections: Connections::default(),
            links: LimitedLinks::new(plan),
            payloads: Payloads::default(),
            proxy: Proxy::default(),
            backend_backups: BackendBackups::default(),
            faults: AmbientFaults::new(contracts.clone()),
            read_only_members: BTreeSet::new(),
            queries: BTreeMap::new(),
            counters: Counters::new(contracts.clone()),
            contracts,
            observations: Vec::new(),
            missing_api: None,
            tracer: Tracer::new(observer),
            table,
            scratch_buffer: Vec::new(),
        }
    }

    #[inline(always)]
    pub(crate) fn get_node_id(&self, process: ProcessIndex) -> NodeId {
        self.processes[process].get_node_id()
    }

    /// Returns the contract of the node of `process`.
    #[inline(always)]
    pub(crate) fn get_contract(&self, process: ProcessIndex) -> &Contract {
        self.contracts.get_contract(self.get_node_id(process))
    }

    /// Counts `count` faults that have hit `process`.
    #[inline]
    pub(crate) fn count_fault(&mut self, process: ProcessIndex, fault: FaultKind, count: u64) {
        let node = self.get_node_id(process);
        self.counters.count_fault([Some(node), None], fault, count);
    }

    /// Counts one fault of a message between `processes`.
    fn count_link_fault(&mut self, processes: [ProcessIndex; 2], fault: FaultKind) {
        let nodes = processes.map(|process| Some(self.get_node_id(process)));
        self.counters.count_fault(nodes, fault, 1);
    }

    /// Returns the device that `process` runs on.
    #[inline(always)]
    pub(crate) fn get_device(&self, process: ProcessIndex) -> &Device {
        &self.devices[self.processes[process].get_device()]
    }

    #[inline(always)]
    pub(crate) fn get_device_mut(&mut self, process: ProcessIndex) -> &mut Device {
        &mut self.devices[self.processes[process].get_device()]
    }

    #[inline(always)]
    pub(crate) fn schedule_input(
        &mut self,
        time: VirtualTime,
        process: ProcessIndex,
        cause: Cause,
        input: Input,
    ) {
        self.scheduler.push(
            time,
            Pending {
                process,
                cause,
                kind: PendingKind::Input(input),
            },
        );
    }

    /// Schedules a timer or a transport timeout. Neither fires while timers are stopped.
    #[inline(always)]
    fn schedule_timeout(
        &mut self,
        delay: VirtualDuration,
        process: ProcessIndex,
        cause: Cause,
        input: Input,
    ) {
        let pending = Pending {
            process,
            cause,
            kind: PendingKind::Input(input),
        };
        self.scheduler.push_timeout(self.now + delay, pending);
    }

    #[inline]
    pub(crate) fn schedule_internal(
        &mut self,
        delay: VirtualDuration,
        process: ProcessIndex,
        cause: Cause,
        event: Internal,
    ) {
        self.scheduler.push(
            self.now + delay,
            Pending {
                process,
                cause,
                kind: PendingKind::Internal(event),
            },
        );
    }

    /// Prepares for a call into engine code. `input` identifies what the handler receives.
    #[inline(always)]
    pub(crate) fn enter_handler(
        &mut self,
        process: ProcessIndex,
        handler: Handler,
        cause: Cause,
        input: u64,
    ) {
        let state = &mut self.processes[process];
        debug_assert!(
            state.is_running() || handler == Handler::Stop,
            "only a running process handles an event"
        );
        state.handled_event_count += 1;
        self.tracer.edit_count += u32::from(handler == Handler::Edit);
        self.tracer.hasher.update(
            Tag::Handler,
            state.get_number() << 8 | handler as u64,
            self.now.0,
        );
        self.tracer.hasher.update(Tag::Input, 0, input);
        self.handler = RunningHandler::new(process, handler, cause);
        match self.tracer.find_frame_target(self.now) {
            Some(progress) => progress.set_frame(&self.create_frame(handler)),
            None => self.report_frame(handler),
        }
        self.event_count += 1;
    }

    /// Records that the engine has returned, so that a crash is no longer blamed on it.
    #[inline(always)]
    pub(crate) fn exit_handler(&mut self) {
        self.tracer.exit_handler();
        if self.unrecorded_read.get() | self.unrecorded_read_failure.get() {
            self.record_reads();
        }
    }

    #[inline(never)]
    fn record_reads(&mut self) {
        if self.unrecorded_read.take() {
            self.processes[self.handler.process].has_read_storage = true;
            self.observe(self.handler.process, Observation::StorageRead);
        }
        self.record_read_failure();
    }

    #[inline(always)]
    fn create_frame(&self, handler: Handler) -> HandlerFrame {
        let process = self.handler.process;
        HandlerFrame {
            event_index: self.event_count,
            time: self.now,
            node: self.get_node_id(process),
            handler,
            wall_clock_micros: self.get_device(process).clock.get_micros(self.now),
            random_key: self.handler.cause.key.0,
            trace_hash: self.tracer.hasher.get_hash(),
            edit_count: self.tracer.edit_count,
        }
    }

    #[inline(never)]
    fn report_frame(&mut self, handler: Handler) {
        self.tracer.report_frame(&self.create_frame(handler));
    }

    /// Returns the cause of the running handler's next choice of this kind.
    #[inline]
    fn derive_choice(&mut self, choice: Choice) -> Cause {
        self.handler.derive_choice(choice)
    }

    /// Returns the cause of the running handler's next message to `peer`. Messages to other processes
    /// do not change it.
    #[inline]
    fn derive_message_cause(&mut self, peer: ProcessIndex, is_link_working: bool) -> Cause {
        let peer = &mut self.processes[peer];
        let peer_number = peer.get_number();
        let (event_count, message_count) = &mut peer.latest_sender;
        *message_count = if *event_count == self.event_count {
            *message_count + 1
        } else {
            0
        };
        *event_count = self.event_count;
        self.handler.output.peer_count += u32::from(is_link_working && *message_count == 0);
        self.handler
            .cause
            .derive(1 << 62 | peer_number << 32 | u64::from(*message_count))
    }

    /// `create_event` must not allocate, so that tracing does not move the engine's addresses.
    #[inline]
    pub(crate) fn record_trace<'a>(
        &mut self,
        process: impl Into<Option<ProcessIndex>>,
        create_event: impl FnOnce() -> TraceEvent<'a>,
    ) {
        if self.tracer.get_interest().trace {
            let record = create_record(
                &self.table,
                self.event_count,
                self.now,
                process.into(),
                create_event(),
            );
            self.tracer.observer.record_trace(&record);
        }
    }

    /// Tells the checkers what has just happened to `process`.
    #[inline]
    pub(crate) fn observe(&mut self, process: ProcessIndex, observation: Observation) {
        self.observations.push(ObservationRecord {
            time: self.now,
            process,
            observation,
        });
    }

    /// Reports an error that the running handler returned.
    #[cold]
    pub(crate) fn report_returned_error(&mut self, error: &EngineError) {
        let process = self.handler.process;
        match error.get_invalid_read() {
            Some(read) => self.observe(process, Observation::ReadInvalid(Box::new(read.clone()))),
            None => self.report_engine_error(process, error.get_kind(), error.to_string()),
        }
    }

    #[cold]
    fn report_engine_error(&mut self, process: ProcessIndex, kind: &str, message: String) {
        // Only the first failure is reported, and a handler may repeat one in a loop.
        let latest = self.observations.last().map(|record| &record.observation);
        if matches!(latest, Some(Observation::EngineFailed(_))) {
            return;
        }
        let failure = EngineFailure {
            kind: kind.into(),
            message,
        };
        self.observe(process, Observation::EngineFailed(Box::new(failure)));
    }
}

/// Takes the parts of the world that it needs, so that the record can go to the world's observer.
fn create_record<'a>(
    table: &'a ProcessTable,
    event_count: u64,
    time: VirtualTime,
    process: Option<ProcessIndex>,
    event: TraceEvent<'a>,
) -> TraceRecord<'a> {
    TraceRecord {
        event_index: event_count.saturating_sub(1),
        time,
        node: process.map(|process| table.rows[process].node),
        event,
        process: process.and_then(|process| table.find_process_name(process).map(Cow::Borrowed)),
    }
}
