//! What an action can do to an execution. The simulator implements it.

use crate::contract::FaultKind;
use crate::distribution::Distribution;
use crate::engine::error_response::ErrorStatus;
use crate::id::{ClientId, NodeId, NotebookId};
use crate::plan::parameters::{
    CrashTrigger, MessageFault, MessageSelector, NetworkCondition, PausePoint, StorageCondition,
    UnsyncedWrites,
};
use crate::random::Probability;
use crate::time::{ClockOffset, VirtualDuration};

/// The execution, as one step sees it. "The process" is the one that the step concerns, and "the
/// device" is the one that it runs on.
pub trait Environment {
    /// Adds `count` to the coverage of `fault`.
    fn count_fault(&mut self, fault: FaultKind, count: u64);

    /// Returns whether the engine's contract has `fault`.
    fn is_fault_survived(&self, fault: FaultKind) -> bool;

    /// Calls [`ActionKind::end`](super::ActionKind::end) after `delay`, or at the barrier.
    fn schedule_end(&mut self, delay: VirtualDuration);

    /// Hands the step's edit to the process as soon as that is ready.
    fn queue_edit(&mut self);

    /// Reads the process as soon as it is ready, and after each of its next `message_count` messages.
    fn queue_read(&mut self, message_count: u32);

    /// Takes the device's link down. Returns false if another outage had done so.
    fn begin_outage(&mut self) -> bool;

    /// Ends one outage. The link comes up after the last one.
    fn end_outage(&mut self);

    /// Breaks the connections of the device, and returns how many had been intact.
    ///
    /// `is_notified` receives the node of an end, and whether that end is on the device. If it returns
    /// false, the end learns of the break only after the transport timeout, or after it has sent.
    fn break_connections(&mut self, is_notified: &dyn Fn(NodeId, bool) -> bool) -> u64;

    /// Keeps the processes of the device from handling events.
    fn begin_suspension(&mut self);

    /// Ends one suspension. The processes continue after the last one.
    fn end_suspension(&mut self);

    /// Tells the processes of the device that their app has left the foreground, and suspends or kills
    /// them after `time_limit`. Returns false if another step had done so.
    fn enter_background(&mut self, time_limit: VirtualDuration, is_killed: bool) -> bool;

    /// Lets them run for another `time_limit`. Returns false unless their earlier time has expired.
    fn launch_in_background(&mut self, time_limit: VirtualDuration, is_killed: bool) -> bool;

    /// Ends one period in the background. The app returns to the foreground after the last one.
    fn leave_background(&mut self);

    /// Replaces the disk of the device, which has never started, by the synced data of `source`. Returns false
    /// and does nothing if that is empty, or if the two cannot be devices of one user.
    fn copy_disk(&mut self, source: ClientId) -> bool;

    /// Makes the thread of the node that reaches `point` after `skip_count` others pause for `duration`.
    fn arm_thread_pause(&mut self, point: PausePoint, skip_count: u32, duration: VirtualDuration);

    /// Keeps the processes of the device, which must be stopped, from starting.
    fn begin_downtime(&mut self);

    /// Ends one downtime. The processes start after the last one.
    fn end_downtime(&mut self);

    /// Crashes the process, now or at `trigger`, and counts that fault when it happens.
    fn crash_process(
        &mut self,
        trigger: Option<CrashTrigger>,
        unsynced_writes: UnsyncedWrites,
        downtime: VirtualDuration,
    );

    /// Stops the processes of the device. They start after `downtime` with an empty disk.
    fn wipe_disk(&mut self, downtime: VirtualDuration);

    /// Copies the synced data of the device.
    fn back_up_disk(&mut self);

    /// Stops the processes of the device. They start after `downtime` from the backup of this step.
    fn restore_disk(&mut self, downtime: VirtualDuration);

    /// Copies the data of all devices of the backend.
    fn back_up_backend(&mut self);

    /// Stops every service. They start after `downtime` from the backup of this step, or without one
    /// from empty disks.
    fn restore_backend(&mut self, downtime: VirtualDuration);

    /// Excludes the client from `notebook` before the execution starts.
    fn withhold_access(&mut self, notebook: NotebookId);

    /// Excludes the client from `notebook`. Returns false if another step had done so.
    fn revoke_access(&mut self, notebook: NotebookId, is_notification_late: bool) -> bool;

    /// Ends one exclusion. Returns true after the last one, when the client becomes a member.
    fn grant_access(&mut self, notebook: NotebookId) -> bool;

    /// Makes the client a read-only member of `notebook`. Call it before the execution starts.
    fn withhold_write_access(&mut self, notebook: NotebookId);

    /// Subscribes the client to the items of `notebook` with one of `prefixes`, or for `None` to all. Returns
    /// false if it has that query.
    fn change_query(&mut self, notebook: NotebookId, prefixes: Option<&[String]>) -> bool;

    /// Makes the proxy follow all connections, which it must do from their first byte.
    fn enable_proxy(&mut self);

    /// Makes the proxy answer `client` with `status`. With `is_handled`, the backend gets each request.
    fn begin_error_responses(&mut self, client: ClientId, status: ErrorStatus, is_handled: bool);

    /// Makes the proxy answer one request of `client` with `status`, after `skip_count` others.
    fn refuse_request(&mut self, client: ClientId, status: ErrorStatus, skip_count: u32);

    /// Makes the proxy store the cacheable responses to `client`. Call it before the execution starts.
    fn enable_cache(&mut self, client: ClientId);

    /// Makes the proxy answer `client` with stored responses, where it may.
    fn begin_stale_responses(&mut self, client: ClientId);

    /// Makes the proxy answer `client` with the page of a captive portal.
    fn begin_altered_responses(&mut self, client: ClientId);

    /// Ends the proxy's responses of this step.
    fn end_proxy_responses(&mut self);

    /// Makes the device start one version older. Call it before the execution starts.
    fn add_pending_upgrade(&mut self);

    /// Stops the processes of the device. They start after `downtime` with the next version.
    fn upgrade_device(&mut self, downtime: VirtualDuration);

    /// Breaks and prevents the connections between the device and the backend's other devices.
    fn begin_partition(&mut self, is_silent: bool);

    /// Ends one partition. The services reach each other after the last one.
    fn end_partition(&mut self);

    /// Removes every file and key of the device as soon as no blocking sync is running, and counts that
    /// fault when it happens.
    fn evict_storage(&mut self);

    /// Makes storage calls on the device fail, and counts each failure.
    fn add_storage_condition(&mut self, condition: StorageCondition);

    /// Removes the storage condition of this step.
    fn remove_storage_condition(&mut self);

    /// Lets the process start. Returns false if it is open.
    fn open_process(&mut self) -> bool;

    /// Stops the process until it is opened. Returns false if it is closed, or is the last open one of
    /// the device.
    fn close_process(&mut self) -> bool;

    /// Stops the process for `downtime`. Returns false if it is not running.
    fn reload_process(&mut self, downtime: VirtualDuration) -> bool;

    /// Keeps the process from handling events, for at most `duration`. Returns false if it is closed.
    fn freeze_process(&mut self, duration: VirtualDuration) -> bool;

    /// Ends one freeze. The process continues after the last one.
    fn resume_frozen_process(&mut self);

    /// Returns whether a process has ever started on the device.
    fn has_device_started(&self) -> bool;

    /// Moves the device's wall clock.
    fn shift_clock(&mut self, offset: ClockOffset);

    /// Sets the microseconds that the device's wall clock gains in a second.
    fn set_clock_drift(&mut self, parts_per_million: i32);

    /// Applies `condition` to the matching links. `None` matches every node.
    fn add_network_condition(
        &mut self,
        from: Option<NodeId>,
        to: Option<NodeId>,
        condition: &NetworkCondition,
    );

    /// Removes the condition of this step.
    fn remove_network_condition(&mut self);

    /// Applies `fault` to one message of a link.
    fn add_message_fault(
        &mut self,
        from: NodeId,
        to: NodeId,
        message: MessageSelector,
        fault: MessageFault,
    );

    /// Sets the duration of the syncs of all devices.
    fn set_sync_latency(&mut self, latency: &Distribution<VirtualDuration>);

    /// Sets the probability of the engine's fault point `name`.
    fn set_fault_point(&mut self, name: &str, probability: Probability);
}
