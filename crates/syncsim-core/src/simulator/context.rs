//! Everything that a handler can do.

use std::borrow::Cow;
use std::fmt;
use std::time::Duration;

use super::device::Device;
use super::handler::Choice;
use super::network::EndState;
use super::pending::{Effect, Input};
use super::remote::link::forward_call;
use super::timers::Timer;
use super::world::World;
use crate::contract::AcknowledgementLevel;
use crate::engine::{CloseReason, ConnectionId, TimerId};
use crate::id::{EditId, NodeId};
use crate::index::ProcessIndex;
use crate::plan::ProcessPlan;
use crate::time::VirtualDuration;
use crate::trace::TraceEvent;
use crate::trace::hasher::Tag;

/// A handler's access to time, randomness, timers, connections, storage and the oracles.
///
/// A misuse of a call that returns no `Result`, such as a write to a deleted file, fails the
/// `engine_error` oracle once the handler has returned.
pub struct Context<'a> {
    pub(super) world: &'a mut World,
}

/// The device.
impl Context<'_> {
    /// Returns the same context with a shorter lifetime, for code that must store it by value.
    #[inline]
    pub fn reborrow(&mut self) -> Context<'_> {
        Context { world: self.world }
    }

    /// Returns the node whose handler is running.
    #[inline]
    pub fn get_node_id(&self) -> NodeId {
        forward_call!(self.get_node_id());
        self.world.get_node_id(self.world.handler.process)
    }

    /// Returns the row of the plan's topology that describes the running process.
    pub fn get_process_plan(&self) -> &ProcessPlan {
        if let Some(link) = &self.world.remote_link {
            return link.get_process_plan();
        }
        &self.world.table.rows[self.world.handler.process].plan
    }

    /// The monotonic clock. It does not advance inside a handler.
    #[inline]
    pub fn get_monotonic_time(&self) -> Duration {
        forward_call!(self.get_monotonic_time());
        Duration::from_micros(self.world.now.0)
    }

    /// The part of the monotonic clock for which the device was suspended.
    pub fn get_suspended_time(&self) -> Duration {
        forward_call!(self.get_suspended_time());
        Duration::from_micros(self.get_device().suspension_clock.get_total_micros())
    }

    /// The device's wall clock since the Unix epoch. It may be wrong and may jump.
    #[inline]
    pub fn get_wall_clock(&self) -> Duration {
        forward_call!(self.get_wall_clock());
        Duration::from_micros(self.get_device().clock.get_micros(self.world.now))
    }

    /// Returns a value that depends only on the seed and the execution.
    #[inline]
    pub fn generate_random_u64(&mut self) -> u64 {
        forward_call!(mut self.generate_random_u64());
        self.world.derive_choice(Choice::Random).key.0
    }

    /// Returns 0, 1, 2 and so on for this device, across its crashes, wipes and restores.
    ///
    /// No real device has such a counter. It stands in for a random ID that is too short to be
    /// unique in every execution of a campaign.
    pub fn allocate_serial_number(&mut self) -> u64 {
        forward_call!(mut self.allocate_serial_number());
        let device = self.world.get_device_mut(self.world.handler.process);
        device.allocate_serial_number()
    }

    /// Returns whether the device has a network.
    #[inline]
    pub fn is_online(&self) -> bool {
        forward_call!(self.is_online());
        self.get_device().is_online()
    }

    /// `name` appears in traces and reports; `token` is for the engine.
    #[inline(always)]
    pub fn set_timer(&mut self, name: &'static str, token: u64, delay: Duration) -> TimerId {
        forward_call!(mut self.set_timer(name, token, delay));
        let process = self.world.handler.process;
        let start_count = self.world.processes[process].get_start_count();
        let delay = VirtualDuration::from(delay);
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
            cause.record_delay(world.timer_meter.count_fast_cycles(&world.handler, delay));
        }
        world.tracer.hasher.update(Tag::Timer, 0, delay.0);
        world.record_trace(process, || TraceEvent::TimerSet {
            name: Cow::Borrowed(name),
            delay,
        });
        world.schedule_timeout(delay, process, cause, Input::Timer(timer));
        timer
    }

    /// Does nothing for a timer that has fired or was canceled.
    #[inline]
    pub fn cancel_timer(&mut self, timer: TimerId) {
        forward_call!(mut self.cancel_timer(timer));
        self.world.timers.remove(timer, self.world.handler.process);
    }

    #[inline]
    pub(super) fn get_device(&self) -> &Device {
        self.world.get_device(self.world.handler.process)
    }

    #[cold]
    pub(super) fn report_misuse(&mut self, kind: &str, message: fmt::Arguments<'_>) {
        self.world
            .report_engine_error(self.world.handler.process, kind, &message.to_string());
    }
}

/// The network.
impl Context<'_> {
    /// Connects to the main process of `peer`. Either `ConnectionOpened` or `ConnectionClosed` follows.
    pub fn connect(&mut self, peer: NodeId) -> ConnectionId {
        forward_call!(mut self.connect(peer));
        let peer_process = self.world.table.list_node_processes(peer).first().copied();
        let peer_process = peer_process.map(|process| self.world.find_open_process(process));
        self.connect_to_process(peer_process, format_args!("{peer}"))
    }

    /// Like [`Context::connect`], for the backend's service `name` in the plan's topology.
    pub fn connect_to_service(&mut self, name: &str) -> ConnectionId {
        forward_call!(mut self.connect_to_service(name));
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

    /// Sending before `ConnectionOpened` is an engine error; sending after a close does nothing.
    #[inline]
    pub fn send(&mut self, connection: ConnectionId, payload: &[u8]) {
        forward_call!(mut self.send(connection, payload));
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
                self.world.record_stale_send(connection, peer);
            }
            _ => self.report_misuse(
                "send_before_open",
                format_args!("sent on {connection:?} before its `ConnectionOpened` event"),
            ),
        }
    }

    /// Does nothing for a connection that is closed.
    pub fn close(&mut self, connection: ConnectionId) {
        forward_call!(mut self.close(connection));
        self.close_connection(connection, CloseReason::ClosedByPeer);
    }

    pub(super) fn close_connection(&mut self, connection: ConnectionId, reason: CloseReason) {
        if let Some(peer) = self.world.close_end(self.world.handler.process, connection) {
            let cause = self.world.derive_message_cause(peer, false);
            self.world
                .emit_effect(Effect::Close(connection, reason), cause);
        }
    }
}

/// What the oracles and reports learn from the engine.
impl Context<'_> {
    /// Promises that the edit is durable at `level`. Repeating it has no further effect.
    pub fn acknowledge_edit(&mut self, edit: EditId, level: AcknowledgementLevel) {
        forward_call!(mut self.acknowledge_edit(edit, level));
        self.world
            .emit_effect(Effect::Acknowledge(edit, level), self.world.handler.cause);
    }

    /// Tells the oracles that the client begins or ends a slow start, as behind a loading screen. Its
    /// reads need not show its stored state meanwhile, for at most the contract's `persistence_delay`.
    pub fn report_loading(&mut self, is_loading: bool) {
        forward_call!(mut self.report_loading(is_loading));
        let process = self.world.handler.process;
        let now = self.world.now;
        (self.world.activity).record_loading(process, is_loading, now);
    }

    /// Tells the oracles that the edit waits until the client has finished starting, as behind a
    /// loading screen. No timeout then applies to it before its first acknowledgement, and its
    /// wall-clock time is unknown.
    pub fn report_queued_edit(&mut self, edit: EditId) {
        forward_call!(mut self.report_queued_edit(edit));
        if let Some(record) = self.world.ledger.get_record_mut(edit) {
            record.is_queued = true;
        }
    }

    /// Tells the oracles that the engine has tried to use something that its real platform has and
    /// the simulation lacks. A failure is then the harness error `unsupported`, with `message`.
    pub fn report_missing_api(&mut self, message: &str) {
        forward_call!(mut self.report_missing_api(message));
        (self.world.missing_api).get_or_insert_with(|| message.to_owned());
    }

    /// Promises that the edit will be absent. The contract must set `rejects_edits`.
    pub fn reject_edit(&mut self, edit: EditId) {
        forward_call!(mut self.reject_edit(edit));
        self.world
            .emit_effect(Effect::Reject(edit), self.world.handler.cause);
    }

    /// Fails the `engine_error` oracle if `condition` is false.
    #[inline]
    pub fn assert_always(&mut self, name: &str, condition: bool) {
        forward_call!(mut self.assert_always(name, condition));
        if !condition {
            self.report_misuse(
                &format!("assertion {name}"),
                format_args!("the assertion {name:?} failed"),
            );
        }
    }

    /// Counts in the campaign's coverage how often `condition` held. An assertion that never held
    /// is listed if the contract declares it.
    #[inline]
    pub fn assert_sometimes(&mut self, name: &str, condition: bool) {
        forward_call!(mut self.assert_sometimes(name, condition));
        if condition {
            self.world.counters.count_sometimes(name);
        }
    }

    /// Returns true if the plan injects the contract's fault point `name` at this call.
    #[inline]
    pub fn should_inject_fault(&mut self, name: &str) -> bool {
        forward_call!(mut self.should_inject_fault(name));
        let Some(&probability) = self.world.faults.fault_points.get(name) else {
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

    /// Adds a line to the trace, but not to its hash. It is formatted only when tracing.
    #[inline]
    pub fn log(&mut self, message: fmt::Arguments<'_>) {
        if let Some(link) = &self.world.remote_link {
            return link.log(message);
        }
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
        }
    }
}
