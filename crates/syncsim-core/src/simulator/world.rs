//! The simulated environment: time, queue, network, devices and trace. It holds no engine code.

use std::collections::BTreeMap;

use super::backend_pause::BackendPause;
use super::counters::Counters;
use super::idle::{HandlerOutput, TimerMeter};
use super::network::{Conditions, Connection, Payloads};
use super::node::NodeState;
use super::pending::{Cause, Input, Internal, Pending, PendingKind};
use super::queue::EventQueue;
use super::storage::Disk;
use super::timers::Timers;
use crate::activity::ActivityLog;
use crate::contract::{Contract, FaultKind, TransportMode};
use crate::distribution::Sampler;
use crate::id::NodeId;
use crate::ledger::Ledger;
use crate::plan::Plan;
use crate::random::{Probability, RandomKey};
use crate::result::Violation;
use crate::time::{VirtualDuration, VirtualTime};
use crate::trace::hasher::{Tag, TraceHasher};
use crate::trace::progress::Progress;
use crate::trace::{Handler, HandlerFrame, Interest, Observer, TraceEvent, TraceRecord};

/// The kinds of random choice that a handler makes. Each kind is numbered separately, so that one
/// more timer does not change the key of the next sync.
#[derive(Clone, Copy)]
pub(super) enum Choice {
    Random,
    Timer,
    Connect,
    Sync,
    FaultPoint,
}

#[derive(Default)]
pub(super) struct RunningHandler {
    pub(super) node: u32,
    pub(super) cause: Cause,
    /// No crash is triggered during a read, because its edit has already been recorded.
    pub(super) is_read: bool,
    pub(super) output: HandlerOutput,
    choice_counts: [u32; 5],
}

pub(super) struct World {
    pub(super) now: VirtualTime,
    /// The total length of the idle probes, by which every later step is delayed.
    pub(super) plan_delay: VirtualDuration,
    pub(super) seed_key: RandomKey,
    /// The number of handlers entered.
    pub(super) event_count: u64,
    pub(super) handler: RunningHandler,
    pub(super) queue: EventQueue<Pending>,
    /// Indexed by node number. Numbers that the plan does not use belong to nodes that never join.
    pub(super) nodes: Vec<NodeState>,
    pub(super) timers: Timers,
    /// While timers are stopped, the pending timers and transport timeouts.
    pub(super) stopped_timers: Option<Vec<(VirtualTime, Pending)>>,
    pub(super) timer_meter: TimerMeter,
    pub(super) backend_pause: BackendPause,
    pub(super) connections: Vec<Connection>,
    pub(super) payloads: Payloads,
    pub(super) conditions: Conditions,
    pub(super) sync_latency: Option<Sampler<VirtualDuration>>,
    pub(super) fault_points: BTreeMap<String, Probability>,
    /// By the index of their `Restore` step.
    pub(super) backups: BTreeMap<u32, Disk>,
    pub(super) is_ordered: bool,
    pub(super) transport_timeout: VirtualDuration,
    pub(super) allows_half_open_connections: bool,
    pub(super) allows_rejections: bool,
    pub(super) ledger: Ledger,
    pub(super) activity: ActivityLog,
    pub(super) counters: Counters,
    /// The first failed assertion or misuse of the context.
    pub(super) violation: Option<Box<Violation>>,
    pub(super) hasher: TraceHasher,
    pub(super) interest: Interest,
    pub(super) observer: Box<dyn Observer>,
    frame_target: Option<(&'static Progress, VirtualTime)>,
    pub(super) scratch_buffer: Vec<u8>,
}

impl World {
    pub(super) fn new(
        plan: &Plan,
        contract: &Contract,
        node_count: u32,
        observer: Box<dyn Observer>,
    ) -> Self {
        Self {
            now: VirtualTime(0),
            plan_delay: VirtualDuration::ZERO,
            seed_key: RandomKey::from_seed(plan.seed).derive_named("execution"),
            event_count: 0,
            handler: RunningHandler::default(),
            queue: EventQueue::new(),
            nodes: (0..node_count).map(|_| NodeState::new()).collect(),
            timers: Timers::default(),
            stopped_timers: None,
            timer_meter: TimerMeter::new(plan, contract, node_count),
            backend_pause: BackendPause::new(plan.clients.len() as u32),
            connections: Vec::new(),
            payloads: Payloads::default(),
            conditions: Conditions::new(plan, contract),
            sync_latency: None,
            fault_points: BTreeMap::new(),
            backups: BTreeMap::new(),
            is_ordered: contract.transport_mode == TransportMode::Ordered,
            transport_timeout: contract.transport_timeout,
            allows_half_open_connections: contract
                .survived_faults
                .contains(&FaultKind::HalfOpenConnection),
            allows_rejections: contract.rejects_edits,
            ledger: Ledger::default(),
            activity: ActivityLog::new(node_count),
            counters: Counters::new(contract),
            violation: None,
            hasher: TraceHasher::new(),
            interest: observer.get_interest(),
            observer,
            frame_target: None,
            scratch_buffer: Vec::new(),
        }
    }

    /// Returns the current time as the plan's steps count it.
    pub(super) fn get_plan_time(&self) -> VirtualTime {
        VirtualTime(self.now.0 - self.plan_delay.0)
    }

    #[inline(always)]
    pub(super) fn schedule_input(
        &mut self,
        time: VirtualTime,
        node: u32,
        cause: Cause,
        input: Input,
    ) {
        self.queue.push(
            time,
            Pending {
                node,
                cause,
                kind: PendingKind::Input(input),
            },
        );
    }

    /// Schedules a timer or a transport timeout. Neither fires while timers are stopped.
    #[inline(always)]
    pub(super) fn schedule_timeout(
        &mut self,
        delay: VirtualDuration,
        node: u32,
        cause: Cause,
        input: Input,
    ) {
        let pending = Pending {
            node,
            cause,
            kind: PendingKind::Input(input),
        };
        match &mut self.stopped_timers {
            Some(stopped_timers) => stopped_timers.push((self.now + delay, pending)),
            None => self.queue.push(self.now + delay, pending),
        }
    }

    #[inline]
    pub(super) fn schedule_internal(
        &mut self,
        delay: VirtualDuration,
        node: u32,
        cause: Cause,
        event: Internal,
    ) {
        self.queue.push(
            self.now + delay,
            Pending {
                node,
                cause,
                kind: PendingKind::Internal(event),
            },
        );
    }

    /// Prepares for a call into engine code. `input` identifies what the handler receives.
    #[inline(always)]
    pub(super) fn enter_handler(&mut self, node: u32, handler: Handler, cause: Cause, input: u64) {
        self.hasher.update(
            Tag::Handler,
            u64::from(node) << 8 | handler as u64,
            self.now.0,
        );
        self.hasher.update(Tag::Input, 0, input);
        self.handler = RunningHandler {
            node,
            cause,
            is_read: handler == Handler::Read,
            output: HandlerOutput::default(),
            choice_counts: [0; 5],
        };
        self.nodes[node as usize].handled_event_count += 1;
        match self.frame_target {
            Some((progress, end_time)) if self.now < end_time => {
                progress.set_frame(&self.create_frame(handler));
            }
            _ => self.report_frame(handler),
        }
        self.event_count += 1;
    }

    /// Records that the engine has returned, so that a crash is no longer blamed on it.
    #[inline(always)]
    pub(super) fn exit_handler(&mut self) {
        match self.frame_target {
            Some((progress, _)) => progress.enter_model(),
            None => self.observer.enter_model(),
        }
    }

    #[inline(always)]
    fn create_frame(&self, handler: Handler) -> HandlerFrame {
        let node = self.handler.node;
        HandlerFrame {
            event_index: self.event_count,
            time: self.now,
            node: NodeId::from_number(node),
            handler,
            wall_clock_micros: self.nodes[node as usize].clock.get_micros(self.now),
            random_key: self.handler.cause.key.0,
            trace_hash: self.hasher.get_hash(),
            edit_count: self.ledger.get_records().len() as u32,
        }
    }

    #[inline(never)]
    fn report_frame(&mut self, handler: Handler) {
        self.observer.enter_handler(&self.create_frame(handler));
        self.frame_target = self.observer.get_frame_target();
    }

    /// Returns the cause of the running handler's next choice of this kind.
    #[inline]
    pub(super) fn derive_choice(&mut self, choice: Choice) -> Cause {
        let count = &mut self.handler.choice_counts[choice as usize];
        *count = count.wrapping_add(1);
        self.handler
            .cause
            .derive(1 << 63 | (choice as u64) << 32 | u64::from(*count))
    }

    /// Returns the cause of the running handler's next message to `peer`. Messages to other nodes
    /// do not change it.
    #[inline]
    pub(super) fn derive_message_cause(&mut self, peer: u32, is_link_working: bool) -> Cause {
        let (event_count, message_count) = &mut self.nodes[peer as usize].latest_sender;
        *message_count = if *event_count == self.event_count {
            *message_count + 1
        } else {
            0
        };
        *event_count = self.event_count;
        self.handler.output.peer_count += u32::from(is_link_working && *message_count == 0);
        self.handler
            .cause
            .derive(1 << 62 | u64::from(peer) << 32 | u64::from(*message_count))
    }

    pub(super) fn create_record<'a>(
        &self,
        node: Option<u32>,
        event: TraceEvent<'a>,
    ) -> TraceRecord<'a> {
        TraceRecord {
            event_index: self.event_count.saturating_sub(1),
            time: self.now,
            node: node.map(NodeId::from_number),
            event,
        }
    }

    /// `create_event` must not allocate, so that tracing does not move the engine's addresses.
    #[inline]
    pub(super) fn record_trace<'a>(
        &mut self,
        node: impl Into<Option<u32>>,
        create_event: impl FnOnce() -> TraceEvent<'a>,
    ) {
        if self.interest.trace {
            let record = self.create_record(node.into(), create_event());
            self.observer.record_trace(&record);
        }
    }

    /// Reports an error that the running handler returned.
    #[cold]
    pub(super) fn report_returned_error(&mut self, error: &crate::engine::EngineError) {
        let node = self.handler.node;
        match error.get_invalid_read() {
            Some(read) if self.violation.is_none() => {
                self.violation =
                    Some(read.create_violation(NodeId::from_number(node), self.now, &self.ledger));
            }
            _ => self.report_engine_error(node, error.get_kind(), &error.to_string()),
        }
    }

    #[cold]
    pub(super) fn report_engine_error(&mut self, node: u32, kind: &str, message: &str) {
        if self.violation.is_none() {
            let node = NodeId::from_number(node);
            self.violation = Some(crate::oracle::engine_error::create_violation(
                node, self.now, kind, message,
            ));
        }
    }
}
