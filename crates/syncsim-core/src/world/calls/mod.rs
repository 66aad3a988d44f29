//! The calls on the device, on connections and for the oracles.

mod fallible;
pub(crate) mod file_system;
pub(crate) mod storage;
pub(crate) mod stream;
mod thread_pause;

use std::borrow::Cow;
use std::fmt;
use std::time::Duration;

use super::World;
use super::device::Device;
use super::network::EndState;
use super::process::handler::Choice;
use super::process::timers::Timer;
use super::scheduler::pending::{Effect, Input};
use crate::contract::AcknowledgementLevel;
use crate::engine::{CloseReason, ConnectionId, Query, SyncStatus, TimerId};
use crate::id::{ClientId, EditId, NodeId, NotebookId};
use crate::index::ProcessIndex;
use crate::observation::Observation;
use crate::plan::ProcessPlan;
use crate::time::VirtualDuration;
use crate::trace::hasher::Tag;
use crate::trace::{TraceEvent, discard_log_message};

/// Implements the calls of `boundary/calls.rs` on the world. They are documented there.
pub(crate) struct WorldContext<'a> {
    pub(crate) world: &'a mut World,
}

/// The device.
impl WorldContext<'_> {
    #[inline]
    pub fn get_node_id(&self) -> NodeId {
        self.world.get_node_id(self.world.handler.process)
    }

    pub fn list_read_only_members(&self) -> Vec<(ClientId, NotebookId)> {
        self.world.read_only_members.iter().copied().collect()
    }

    pub fn find_query(&self, notebook: NotebookId) -> Option<Query> {
        let NodeId::Client(client) = self.get_node_id() else {
            return None;
        };
        self.world
            .queries
            .get(&(client, notebook))
            .map(|query| Query::clone(query))
    }

    pub fn get_process_plan(&self) -> &ProcessPlan {
        &self.world.table.rows[self.world.handler.process].plan
    }

    #[inline]
    pub fn get_simulator_time(&self) -> Duration {
        Duration::from_micros(self.world.now.0)
    }

    pub fn get_total_suspended_time(&self) -> Duration {
        Duration::from_micros(self.get_device().suspension_clock.get_total_micros())
    }

    #[inline]
    pub fn get_boot_times(&self) -> (Duration, Duration) {
        (self.get_device().boot_times).expect("the device of a running process has booted")
    }

    #[inline]
    pub fn get_wall_clock(&self) -> Duration {
        Duration::from_micros(self.get_device().clock.get_micros(self.world.now))
    }

    #[inline]
    pub fn generate_random_u64(&mut self) -> u64 {
        self.world.derive_choice(Choice::Random).key.0
    }

    pub fn allocate_serial_number(&mut self) -> u64 {
        let device = self.world.get_device_mut(self.world.handler.process);
        device.allocate_serial_number()
    }

    #[inline]
    pub fn is_online(&self) -> bool {
        self.get_device().is_online()
    }

    #[inline(always)]
    pub fn set_timer(&mut self, name: &'static str, token: u64, delay: Duration) -> TimerId {
        let process = self.world.handler.process;
        let start_count = self.world.processes[process].get_start_count();
        let delay = VirtualDuration::from_delay(delay);
        let world = &mut *self.world;
        let timer = world.timers.insert(Timer {
            name,
            token,
            process,
            start_count,
            delay_magnitude: (u64::BITS - delay.0.leading_zeros()) as u8,
        });
        let mut cause = world.derive_choice(Choice::Timer);
        if delay != VirtualDuration::ZERO {
            let idle_budget = world.get_contract(process).idle_budget;
            cause.record_delay(world.handler.count_fast_cycles(delay, idle_budget));
        }
        world.tracer.hasher.update(Tag::Timer, 0, delay.0);
        world.record_trace(process, || TraceEvent::TimerSet {
            name: Cow::Borrowed(name),
            delay,
        });
        world.schedule_timeout(delay, process, cause, Input::Timer(timer));
        timer
    }

    #[inline]
    pub fn cancel_timer(&mut self, timer: TimerId) {
        self.world.timers.remove(timer, self.world.handler.process);
    }

    #[inline]
    pub(crate) fn get_device(&self) -> &Device {
        self.world.get_device(self.world.handler.process)
    }

    #[cold]
    pub(super) fn report_misuse(&mut self, kind: &str, message: fmt::Arguments<'_>) {
        self.world
            .report_engine_error(self.world.handler.process, kind, message.to_string());
    }
}

/// The network.
impl WorldContext<'_> {
    pub fn connect(&mut self, peer: NodeId) -> ConnectionId {
        let peer_process = self.world.table.list_node_processes(peer).first().copied();
        let peer_process = peer_process.map(|process| self.world.find_open_process(process));
        self.connect_to_process(peer_process, format_args!("{peer}"))
    }

    pub fn connect_to_service(&mut self, name: &str) -> ConnectionId {
        let service = self.world.table.find_service(name);
        self.connect_to_process(service, format_args!("the service {name:?}"))
    }

    fn connect_to_process(
        &mut self,
        peer: Option<ProcessIndex>,
        peer_name: fmt::Arguments<'_>,
    ) -> ConnectionId {
        let process = self.world.handler.process;
        let Some(peer) = peer.filter(|&peer| peer != process) else {
            self.report_misuse(
                "invalid_peer",
                format_args!("cannot connect to {peer_name}"),
            );
            return ConnectionId(u32::MAX);
        };
        let connection = self.world.create_connection(process, peer);
        let is_link_working = self.world.is_reachable(process) && self.world.is_reachable(peer);
        self.world.handler.output.peer_count += u32::from(is_link_working);
        let cause = self.world.derive_choice(Choice::Connect);
        self.world.emit_effect(Effect::Connect(connection), cause);
        connection
    }

    #[inline]
    pub fn send(&mut self, connection: ConnectionId, payload: &[u8]) {
        let process = self.world.handler.process;
        match self
            .world
            .connections
            .find_mut(connection)
            .map(|state| (state.is_broken, state.get_ends(process)))
        {
            Some((is_broken, (end, peer_end)))
                if end.process == process && end.state == EndState::Open =>
            {
                let peer = peer_end.process;
                let cause = self.world.derive_message_cause(peer, !is_broken);
                let payload = self.world.payloads.insert(payload);
                self.world
                    .emit_effect(Effect::Send(connection, payload), cause);
            }
            Some((_, (end, peer_end)))
                if end.process == process && end.state == EndState::Closed =>
            {
                let peer = peer_end.process;
                let start_count = self.world.processes[process].get_start_count();
                let observation = Observation::SentAfterClose {
                    connection,
                    peer,
                    start_count,
                };
                self.world.observe(process, observation);
            }
            _ => self.report_misuse(
                "send_before_open",
                format_args!("sent on {connection:?} before its `ConnectionOpened` event"),
            ),
        }
    }

    pub fn close(&mut self, connection: ConnectionId) {
        self.close_connection(connection, CloseReason::ClosedByPeer);
    }

    fn close_connection(&mut self, connection: ConnectionId, reason: CloseReason) {
        if let Some(peer) = self.world.close_end(self.world.handler.process, connection) {
            let cause = self.world.derive_message_cause(peer, false);
            self.world
                .emit_effect(Effect::Close(connection, reason), cause);
        }
    }
}

/// What the oracles and reports learn from the engine.
impl WorldContext<'_> {
    pub fn acknowledge_edit(&mut self, edit: EditId, level: AcknowledgementLevel) {
        self.world
            .emit_effect(Effect::Acknowledge(edit, level), self.world.handler.cause);
    }

    pub fn report_loading(&mut self, is_loading: bool) {
        let process = self.world.handler.process;
        self.world
            .observe(process, Observation::LoadingChanged { is_loading });
    }

    pub fn report_sync_status(&mut self, status: SyncStatus) {
        let process = self.world.handler.process;
        if self.get_node_id() != NodeId::Backend {
            (self.world).record_trace(process, || TraceEvent::SyncStatusReported { status });
            (self.world).observe(process, Observation::SyncStatusReported(status));
        }
    }

    pub fn report_queued_edit(&mut self, edit: EditId) {
        self.world
            .observe(self.world.handler.process, Observation::EditQueued(edit));
    }

    pub fn report_missing_api(&mut self, message: &str) {
        (self.world.missing_api).get_or_insert_with(|| message.to_owned());
    }

    pub fn reject_edit(&mut self, edit: EditId) {
        self.world
            .emit_effect(Effect::Reject(edit), self.world.handler.cause);
    }

    #[inline]
    pub fn assert_always(&mut self, name: &str, condition: bool) {
        if !condition {
            self.report_misuse(
                &format!("assertion {name}"),
                format_args!("the assertion {name:?} failed"),
            );
        }
    }

    #[inline]
    pub fn assert_sometimes(&mut self, name: &str, condition: bool) {
        if condition {
            self.world.counters.count_sometimes(name);
        }
    }

    #[inline]
    pub fn should_inject_fault(&mut self, name: &str) -> bool {
        let Some(probability) = self.world.faults.find_fault_point(name) else {
            return false;
        };
        let is_injected = self
            .world
            .derive_choice(Choice::FaultPoint)
            .key
            .draw_bool(probability);
        if is_injected {
            self.world.counters.count_fault_point(name);
            self.world
                .record_trace(self.world.handler.process, || TraceEvent::FaultPoint {
                    name: Cow::Borrowed(name),
                });
        }
        is_injected
    }

    #[inline]
    pub fn log(&mut self, message: fmt::Arguments<'_>) {
        if self.world.tracer.get_interest().trace {
            let node = self.get_node_id();
            self.world.tracer.observer.record_log(
                self.world.event_count - 1,
                self.world.now,
                node,
                self.world
                    .table
                    .find_process_name(self.world.handler.process),
                message,
            );
        } else {
            discard_log_message(message);
        }
    }
}
