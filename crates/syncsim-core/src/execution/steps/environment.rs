//! The operations on the world from which actions build their effects.

use super::access_state::AccessState;
use crate::contract::FaultKind;
use crate::distribution::Distribution;
use crate::engine::{AccessChange, ErrorStatus};
use crate::id::{ClientId, NodeId, NotebookId};
use crate::index::ProcessIndex;
use crate::observation::Observation;
use crate::plan::action::Environment;
use crate::plan::{
    CrashTrigger, MessageFault, MessageSelector, NetworkCondition, PausePoint, Plan, Step,
    StorageCondition, UnsyncedWrites,
};
use crate::random::Probability;
use crate::time::{ClockOffset, VirtualDuration};
use crate::trace::TraceEvent;
use crate::world::World;
use crate::world::network::ProxyFault;
use crate::world::process::Process;
use crate::world::process::crash::Crash;
use crate::world::scheduler::pending::{Cause, Input, Internal};

pub(crate) struct StepEnvironment<'a> {
    pub(in crate::execution) plan: &'a Plan,
    pub(in crate::execution) world: &'a mut World,
    pub(in crate::execution) access: &'a mut AccessState,
    pub(in crate::execution) step: &'a Step,
    pub(in crate::execution) step_index: u32,
    /// `None` for an action without a node.
    pub(in crate::execution) process: Option<ProcessIndex>,
    pub(in crate::execution) cause: Cause,
}

impl StepEnvironment<'_> {
    fn get_process(&self) -> ProcessIndex {
        self.process
            .expect("an action that changes a process or a device names its node")
    }

    fn queue_input(&mut self, input: Input, cause: Cause) {
        let process = self.world.find_open_process(self.get_process());
        self.world.processes[process]
            .inbox
            .push_back((input, cause));
    }

    fn change_access(&mut self, notebook: NotebookId, is_member: bool, is_late: bool) -> bool {
        let change = AccessChange {
            client: self.world.get_client_id(self.get_process()),
            notebook,
            is_member,
        };
        self.access
            .change_access(self.world, change, is_late, self.cause)
    }
}

impl Environment for StepEnvironment<'_> {
    fn count_fault(&mut self, fault: FaultKind, count: u64) {
        let node = self.step.action.find_node();
        self.world.counters.count_fault([node, None], fault, count);
    }

    fn is_fault_survived(&self, fault: FaultKind) -> bool {
        let node = self.step.action.find_node().unwrap_or(NodeId::Backend);
        self.world.contracts.survives_fault(node, fault)
    }

    fn schedule_end(&mut self, delay: VirtualDuration) {
        let process = self.process.unwrap_or_default();
        let cause = self.cause.derive(u64::MAX);
        self.world
            .schedule_internal(delay, process, cause, Internal::EndFault(self.step_index));
    }

    fn queue_edit(&mut self) {
        self.queue_input(
            Input::Edit(self.step_index),
            Cause::from_edit(self.cause.key),
        );
    }

    fn queue_read(&mut self, message_count: u32) {
        self.queue_input(Input::Read { message_count }, self.cause);
    }

    fn begin_outage(&mut self) -> bool {
        self.world.begin_outage(self.get_process(), self.cause)
    }

    fn end_outage(&mut self) {
        if self.world.get_device_mut(self.get_process()).end_outage() {
            (self.access).deliver_changes(self.world, self.get_process(), self.cause);
            self.world
                .notify_connectivity(self.get_process(), true, self.cause);
        }
    }

    fn break_connections(&mut self, is_notified: &dyn Fn(NodeId, bool) -> bool) -> u64 {
        self.world
            .break_connections(self.get_process(), self.cause, is_notified)
    }

    fn begin_suspension(&mut self) {
        self.world.suspend_device(self.get_process());
    }

    fn end_suspension(&mut self) {
        self.world.resume_device(self.get_process());
    }

    fn enter_background(&mut self, time_limit: VirtualDuration, is_killed: bool) -> bool {
        self.world
            .enter_background(self.get_process(), time_limit, is_killed, self.cause)
    }

    fn launch_in_background(&mut self, time_limit: VirtualDuration, is_killed: bool) -> bool {
        self.world
            .launch_in_background(self.get_process(), time_limit, is_killed, self.cause)
    }

    fn leave_background(&mut self) {
        self.world.leave_background(self.get_process(), self.cause);
    }

    fn arm_thread_pause(&mut self, point: PausePoint, skip_count: u32, duration: VirtualDuration) {
        let node = self.world.get_node_id(self.get_process());
        let pauses = &mut self.world.faults.thread_pauses;
        pauses.arm_pause(node, point, skip_count, duration);
    }

    fn begin_downtime(&mut self) {
        self.world
            .change_device_processes(self.get_process(), Process::begin_downtime);
    }

    fn end_downtime(&mut self) {
        self.world
            .change_device_processes(self.get_process(), Process::end_downtime);
    }

    fn crash_process(
        &mut self,
        trigger: Option<CrashTrigger>,
        unsynced_writes: UnsyncedWrites,
        downtime: VirtualDuration,
    ) {
        let process = self.world.find_open_process(self.get_process());
        let crash = Crash {
            unsynced_writes,
            downtime,
            cause: self.cause,
            is_exit: false,
        };
        let state = &mut self.world.processes[process];
        match trigger {
            Some(trigger) => state.crashes.arm_crash(trigger, crash),
            None if state.is_running() => state.crashes.trigger_crash(crash),
            // A power loss also empties the page cache of a process that has crashed.
            None => _ = self.world.crash_device(process, crash),
        }
    }

    fn wipe_disk(&mut self, downtime: VirtualDuration) {
        self.world
            .wipe_device(self.get_process(), downtime, self.cause);
    }

    fn back_up_disk(&mut self) {
        let now = self.world.now;
        let device = self.world.get_device_mut(self.get_process());
        device.back_up_disk(self.step.id, self.cause.key, now);
    }

    fn restore_disk(&mut self, downtime: VirtualDuration) {
        let process = self.get_process();
        let backup = self.world.get_device_mut(process).take_backup(self.step.id);
        self.world
            .replace_disk(process, backup, downtime, self.cause);
        self.world.record_trace(process, || TraceEvent::Restored);
    }

    fn copy_disk(&mut self, source: ClientId) -> bool {
        let process = self.get_process();
        let client = self.world.get_client_id(process);
        let source_process = self.world.table.get_main_process(source.into());
        self.plan.has_equal_access(client, source)
            && self.world.clone_device(process, source_process, self.cause)
    }

    fn back_up_backend(&mut self) {
        self.world.back_up_backend(self.step.id, self.cause);
    }

    fn restore_backend(&mut self, downtime: VirtualDuration) {
        (self.world).restore_backend(self.step.id, downtime, self.cause);
    }

    fn withhold_access(&mut self, notebook: NotebookId) {
        let client = self.world.get_client_id(self.get_process());
        self.access.withhold_access(client, notebook);
        self.world
            .observe(self.get_process(), Observation::AccessWithheld { notebook });
    }

    fn revoke_access(&mut self, notebook: NotebookId, is_notification_late: bool) -> bool {
        self.change_access(notebook, false, is_notification_late)
    }

    fn grant_access(&mut self, notebook: NotebookId) -> bool {
        self.change_access(notebook, true, false)
    }

    fn withhold_write_access(&mut self, notebook: NotebookId) {
        let client = self.world.get_client_id(self.get_process());
        self.world.read_only_members.insert((client, notebook));
    }

    fn change_query(&mut self, notebook: NotebookId, prefixes: Option<&[String]>) -> bool {
        let register = self.access.queried_register.as_ref();
        let register = register.expect("`run_plan` refuses a query without a register");
        let query = prefixes.map(|prefixes| register.create_query(prefixes).into());
        self.world
            .change_query(self.get_process(), notebook, query, self.cause)
    }

    fn enable_proxy(&mut self) {
        self.world.proxy.is_enabled = true;
    }

    fn begin_error_responses(&mut self, client: ClientId, status: ErrorStatus, is_handled: bool) {
        let fault = ProxyFault::Error { status, is_handled };
        (self.world.faults).add_proxy_rule(self.step.id, client, fault);
    }

    fn refuse_request(&mut self, client: ClientId, status: ErrorStatus, skip_count: u32) {
        let fault = ProxyFault::Refusal { status, skip_count };
        (self.world.faults).add_proxy_rule(self.step.id, client, fault);
    }

    fn enable_cache(&mut self, client: ClientId) {
        self.world.proxy.enable_cache(client);
    }

    fn begin_stale_responses(&mut self, client: ClientId) {
        (self.world.faults).add_proxy_rule(self.step.id, client, ProxyFault::Cache);
    }

    fn begin_altered_responses(&mut self, client: ClientId) {
        (self.world.faults).add_proxy_rule(self.step.id, client, ProxyFault::CaptivePortal);
    }

    fn end_proxy_responses(&mut self) {
        self.world.faults.remove_proxy_rule(self.step.id);
    }

    fn add_pending_upgrade(&mut self) {
        let device = self.world.get_device_mut(self.get_process());
        device.version.pending_upgrade_count += 1;
    }

    fn upgrade_device(&mut self, downtime: VirtualDuration) {
        (self.world).apply_pending_upgrade(self.get_process(), downtime, self.cause);
    }

    fn begin_partition(&mut self, is_silent: bool) {
        (self.world).begin_partition(self.get_process(), self.cause, is_silent);
    }

    fn end_partition(&mut self) {
        self.world.end_partition(self.get_process());
    }

    fn evict_storage(&mut self) {
        self.world.request_eviction(self.get_process(), self.cause);
    }

    fn add_storage_condition(&mut self, condition: StorageCondition) {
        let now = self.world.now;
        let device = self.world.get_device_mut(self.get_process());
        device
            .storage_errors
            .add_condition(self.step.id, condition, now);
    }

    fn remove_storage_condition(&mut self) {
        let device = self.world.get_device_mut(self.get_process());
        device.storage_errors.remove_condition(self.step.id);
    }

    fn open_process(&mut self) -> bool {
        let process = self.get_process();
        std::mem::take(&mut self.world.processes[process].is_closed)
    }

    fn close_process(&mut self) -> bool {
        self.world.close_process(self.get_process(), self.cause)
    }

    fn reload_process(&mut self, downtime: VirtualDuration) -> bool {
        self.world
            .reload_process(self.get_process(), downtime, self.cause)
    }

    fn freeze_process(&mut self, duration: VirtualDuration) -> bool {
        self.world.freeze_process(self.get_process(), duration)
    }

    fn resume_frozen_process(&mut self) {
        self.world.resume_frozen_process(self.get_process());
    }

    fn has_device_started(&self) -> bool {
        self.world.get_device(self.get_process()).has_started()
    }

    fn shift_clock(&mut self, offset: ClockOffset) {
        let device = self.world.get_device_mut(self.get_process());
        device.clock.shift(offset);
        self.world.report_wall_clock_change(self.get_process());
    }

    fn set_clock_drift(&mut self, parts_per_million: i32) {
        let now = self.world.now;
        let device = self.world.get_device_mut(self.get_process());
        device.clock.set_drift(now, parts_per_million);
    }

    fn add_network_condition(
        &mut self,
        from: Option<NodeId>,
        to: Option<NodeId>,
        condition: &NetworkCondition,
    ) {
        let conditions = &mut self.world.faults.conditions;
        conditions.activate(self.step.id, from, to, condition);
    }

    fn remove_network_condition(&mut self) {
        self.world.faults.conditions.deactivate(self.step.id);
    }

    fn add_message_fault(
        &mut self,
        from: NodeId,
        to: NodeId,
        message: MessageSelector,
        fault: MessageFault,
    ) {
        let conditions = &mut self.world.faults.conditions;
        conditions.add_message_fault(self.step.at, (from, to), message, fault);
    }

    fn set_sync_latency(&mut self, latency: &Distribution<VirtualDuration>) {
        self.world.faults.set_sync_latency(latency);
    }

    fn set_fault_point(&mut self, name: &str, probability: Probability) {
        self.world.faults.set_fault_point(name, probability);
    }
}
