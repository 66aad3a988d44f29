//! Telling the processes of grants and revocations.
//!
//! The backend learns of a change at once, and a client's device when it is next online. A running
//! process then gets an input, and any other finds the result in the configuration of its next start.
//!
//! A late revocation reaches the device just before its next message. So it still precedes whatever the
//! backend sends after the change, such as a refusal.

use std::collections::BTreeMap;

use super::access_state::update_set;
use crate::boundary::Context;
use crate::engine::{AccessChange, CloseReason, Engine};
use crate::execution::simulation::{Abort, Simulation};
use crate::id::{ClientId, NodeId, NotebookId};
use crate::index::ProcessIndex;
use crate::trace::{Handler, TraceEvent};
use crate::world::World;
use crate::world::scheduler::pending::{Cause, Input, PendingKind};

impl World {
    /// Begins or ends one exclusion. Returns true if that changes the members. With `is_late`, the
    /// client is told with its next message.
    pub(crate) fn change_access(
        &mut self,
        change: AccessChange,
        is_late: bool,
        cause: Cause,
    ) -> bool {
        let AccessChange {
            client, notebook, ..
        } = change;
        let memberships = &mut self.access.memberships;
        let has_changed = match change.is_member {
            true => memberships.end_exclusion(client, notebook),
            false => memberships.begin_exclusion(client, notebook, self.activity.get_edit_count()),
        };
        if has_changed {
            if !change.is_member {
                memberships.record_revocation(client, notebook, self.now);
            }
            self.notify_processes(NodeId::Backend, change, cause);
            let changes = self.access.undelivered_changes.entry(client).or_default();
            let unnotified_clients = &mut self.access.unnotified_clients;
            let is_late = is_late && (changes.is_empty() || unnotified_clients.contains(&client));
            update_set(unnotified_clients, client, is_late);
            changes.push(change);
            self.deliver_access_changes(self.table.get_main_process(client.into()), cause);
        }
        has_changed
    }

    /// Tells the device of `process` the changes that it has missed, if it is online.
    pub(crate) fn deliver_access_changes(&mut self, process: ProcessIndex, cause: Cause) {
        let NodeId::Client(client) = self.get_node_id(process) else {
            return;
        };
        if !self.get_device(process).is_online() || self.access.unnotified_clients.contains(&client)
        {
            return;
        }
        let access = &mut self.access;
        let changes = access.undelivered_changes.remove(&client);
        for (index, change) in (0..).zip(changes.unwrap_or_default()) {
            let exclusion = (client, change.notebook);
            let access = &mut self.access;
            update_set(&mut access.device_exclusions, exclusion, !change.is_member);
            if !change.is_member {
                access.notification_times.insert(exclusion, self.now);
                let edit_count = self.activity.get_edit_count();
                (access.memberships).record_notification(client, change.notebook, None, edit_count);
            }
            self.notify_processes(client.into(), change, cause.derive(index));
        }
    }

    /// Stops waiting for the next message of any client.
    pub(crate) fn deliver_all_late_revocations(&mut self) {
        let key = self.seed_key.derive_named("late revocation");
        for client in std::mem::take(&mut self.access.unnotified_clients) {
            let cause = Cause::from_key(key.derive(client.0.into()));
            self.deliver_access_changes(self.table.get_main_process(client.into()), cause);
        }
    }

    /// Queues `change` for the running processes of `node`, ahead of whatever is sent from now on.
    fn notify_processes(&mut self, node: NodeId, change: AccessChange, cause: Cause) {
        let change_index = self.access.delivered_changes.len() as u32;
        self.access.delivered_changes.push(change);
        for &process in self.table.clone().list_node_processes(node) {
            let state = &mut self.processes[process];
            if state.is_running() {
                let input = Input::AccessChanged {
                    start_count: state.get_start_count(),
                    change_index,
                };
                let key = cause.key.derive_named("access").derive(state.get_number());
                self.schedule_input(self.now, process, Cause::from_key(key), input);
            }
        }
    }
}

impl<E: Engine> Simulation<'_, E> {
    /// Tells the device of `process` its late revocations ahead of `input`, which is arriving, if that
    /// may be the backend's reaction to them.
    #[cold]
    pub(crate) fn deliver_late_revocations(
        &mut self,
        process: ProcessIndex,
        input: Input,
        cause: Cause,
    ) -> Result<(), Abort> {
        let is_from_peer = match input {
            Input::Closed(_, CloseReason::Unreachable | CloseReason::TimedOut) => false,
            Input::Message { .. } | Input::Closed(..) => true,
            _ => false,
        };
        let world = &mut self.world;
        let node = world.get_node_id(process);
        let NodeId::Client(client) = node else {
            return Ok(());
        };
        if !is_from_peer
            || !world.get_device(process).is_online()
            || !world.access.unnotified_clients.remove(&client)
        {
            return Ok(());
        }
        world.deliver_access_changes(process, cause);
        let is_change = |kind| matches!(kind, PendingKind::Input(Input::AccessChanged { .. }));
        for (time, pending) in world.scheduler.take_matching(world.now, is_change) {
            match pending.kind {
                PendingKind::Input(change) if world.get_node_id(pending.process) == node => {
                    let inbox = &mut world.processes[pending.process].inbox;
                    inbox.push_back((change, pending.cause));
                }
                _ => world.scheduler.push(time, pending),
            }
        }
        self.advance_device(process)
    }

    /// Returns the current members of every notebook of the plan.
    pub(crate) fn list_members(&self) -> BTreeMap<NotebookId, Vec<ClientId>> {
        let memberships = &self.world.access.memberships;
        let mut members = self.groups.clone();
        for (&notebook, clients) in &mut members {
            clients.retain(|&client| !memberships.get_membership(client, notebook).is_excluded());
        }
        members
    }

    /// Returns the notebooks of which the running `process` takes itself for a member.
    pub(crate) fn list_accessible_notebooks(&self, process: ProcessIndex) -> Vec<NotebookId> {
        let mut notebooks = self.list_notebooks(self.world.get_client_id(process));
        notebooks.retain(|&notebook| self.world.access.is_accessible(process, notebook));
        notebooks
    }

    /// Returns the notebooks with which `process` starts.
    pub(crate) fn load_accessible_notebooks(&mut self, process: ProcessIndex) -> Vec<NotebookId> {
        let client = self.world.get_client_id(process);
        let notebooks = self.list_notebooks(client);
        let edit_count = self.world.activity.get_edit_count();
        (self.world.access).record_start(process, client, &notebooks, edit_count);
        self.list_accessible_notebooks(process)
    }

    #[cold]
    pub(crate) fn handle_access_change(
        &mut self,
        process: ProcessIndex,
        change_index: u32,
        cause: Cause,
    ) -> Result<(), Abort> {
        let world = &mut self.world;
        let change = world.access.delivered_changes[change_index as usize];
        let AccessChange {
            client,
            notebook,
            is_member,
        } = change;
        if world.get_node_id(process) != NodeId::Backend {
            let access = &mut world.access;
            update_set(
                &mut access.process_exclusions,
                (process, notebook),
                !is_member,
            );
            if !is_member {
                let edit_count = world.activity.get_edit_count();
                (access.memberships).record_notification(
                    client,
                    notebook,
                    Some(process),
                    edit_count,
                );
            }
            world.activity.record_input(process, world.now);
        }
        if !is_member && world.get_node_id(process) != NodeId::Backend {
            (world.access.notification_times).insert((client, notebook), world.now);
        }
        let input = u64::from(client.0) << 33 | u64::from(notebook.0) << 1 | u64::from(is_member);
        world.enter_handler(process, Handler::AccessChanged, cause, input);
        world.record_trace(process, || TraceEvent::AccessChanged {
            client,
            notebook,
            is_member,
        });
        let result = self.instances[process].handle_access_change(&mut Context::new(world), change);
        self.finish_event_handler(result)
    }
}
