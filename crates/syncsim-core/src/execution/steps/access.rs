//! Telling the processes of grants and revocations.
//!
//! The backend learns of a change at once, and a client's device when it is next online. A running
//! process then gets an input, and any other finds the result in the configuration of its next start.
//!
//! A late revocation reaches the device just before its next message. So it still precedes whatever the
//! backend sends after the change, such as a refusal.

use crate::observation::Observation;
use std::collections::BTreeMap;

use super::access_state::{AccessState, update_set};
use crate::boundary::Context;
use crate::engine::{AccessChange, CloseReason, Engine};
use crate::execution::simulation::{Abort, Simulation};
use crate::id::{ClientId, NodeId, NotebookId};
use crate::index::ProcessIndex;
use crate::trace::{Handler, TraceEvent};
use crate::world::World;
use crate::world::scheduler::pending::{Cause, Input, PendingKind};

impl AccessState {
    /// Begins or ends one exclusion. Returns true if that changes the members. With `is_late`, the
    /// client is told with its next message.
    pub(super) fn change_access(
        &mut self,
        world: &mut World,
        change: AccessChange,
        is_late: bool,
        cause: Cause,
    ) -> bool {
        let AccessChange {
            client,
            notebook,
            is_member,
        } = change;
        let has_changed = self.count_exclusion(client, notebook, is_member);
        if has_changed {
            let process = world.table.get_main_process(client.into());
            world.observe(
                process,
                Observation::AccessChanged {
                    notebook,
                    is_member,
                },
            );
            self.notify_processes(world, NodeId::Backend, change, cause);
            let changes = self.undelivered_changes.entry(client).or_default();
            let unnotified_clients = &mut self.unnotified_clients;
            let is_late = is_late && (changes.is_empty() || unnotified_clients.contains(&client));
            update_set(unnotified_clients, client, is_late);
            changes.push(change);
            self.deliver_changes(world, process, cause);
        }
        has_changed
    }

    /// Tells the device of `process` the changes that it has missed, if it is online.
    pub(super) fn deliver_changes(
        &mut self,
        world: &mut World,
        process: ProcessIndex,
        cause: Cause,
    ) {
        let NodeId::Client(client) = world.get_node_id(process) else {
            return;
        };
        if !world.get_device(process).is_online() || self.unnotified_clients.contains(&client) {
            return;
        }

        let changes = self.undelivered_changes.remove(&client);
        for (index, change) in (0..).zip(changes.unwrap_or_default()) {
            let exclusion = (client, change.notebook);

            update_set(&mut self.device_exclusions, exclusion, !change.is_member);
            if !change.is_member {
                self.notification_times.insert(exclusion, world.now);
                let notebook = change.notebook;
                world.observe(process, Observation::RevocationDelivered { notebook });
            }
            self.notify_processes(world, client.into(), change, cause.derive(index));
        }
    }

    /// Stops waiting for the next message of any client.
    pub(super) fn deliver_all_late_revocations(&mut self, world: &mut World) {
        let key = world.seed_key.derive_named("late revocation");
        for client in std::mem::take(&mut self.unnotified_clients) {
            let cause = Cause::from_key(key.derive(client.0.into()));
            self.deliver_changes(world, world.table.get_main_process(client.into()), cause);
        }
    }

    /// Queues `change` for the running processes of `node`, ahead of whatever is sent from now on.
    fn notify_processes(
        &mut self,
        world: &mut World,
        node: NodeId,
        change: AccessChange,
        cause: Cause,
    ) {
        let change_index = self.delivered_changes.len() as u32;
        self.delivered_changes.push(change);
        for &process in world.table.clone().list_node_processes(node) {
            let state = &mut world.processes[process];
            if state.is_running() {
                let input = Input::AccessChanged {
                    start_count: state.get_start_count(),
                    change_index,
                };
                let key = cause.key.derive_named("access").derive(state.get_number());
                world.schedule_input(world.now, process, Cause::from_key(key), input);
            }
        }
    }
}

impl<E: Engine> Simulation<'_, E> {
    /// Tells the device of `process` its late revocations ahead of `input`, which is arriving, if that
    /// may be the backend's reaction to them.
    #[cold]
    pub(in crate::execution) fn deliver_late_revocations(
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
            || !self.access.unnotified_clients.remove(&client)
        {
            return Ok(());
        }
        self.access.deliver_changes(world, process, cause);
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
    pub(in crate::execution) fn list_members(&self) -> BTreeMap<NotebookId, Vec<ClientId>> {
        let mut members = self.groups.clone();
        for (&notebook, clients) in &mut members {
            clients.retain(|&client| self.access.is_member(client, notebook));
        }
        members
    }

    /// Returns the notebooks of which the running `process` takes itself for a member.
    pub(in crate::execution) fn list_accessible_notebooks(
        &self,
        process: ProcessIndex,
    ) -> Vec<NotebookId> {
        let mut notebooks = self.list_notebooks(self.world.get_client_id(process));
        notebooks.retain(|&notebook| self.access.is_accessible(process, notebook));
        notebooks
    }

    /// Returns the notebooks with which `process` starts.
    pub(in crate::execution) fn load_accessible_notebooks(
        &mut self,
        process: ProcessIndex,
    ) -> Vec<NotebookId> {
        let client = self.world.get_client_id(process);
        let notebooks = self.list_notebooks(client);
        self.access.record_start(process, client, &notebooks);
        for notebook in notebooks {
            self.world
                .observe(process, Observation::AccessLoaded { notebook });
        }
        self.list_accessible_notebooks(process)
    }

    #[cold]
    pub(in crate::execution) fn handle_access_change(
        &mut self,
        process: ProcessIndex,
        change_index: u32,
        cause: Cause,
    ) -> Result<(), Abort> {
        let world = &mut self.world;
        let change = self.access.delivered_changes[change_index as usize];
        let AccessChange {
            client,
            notebook,
            is_member,
        } = change;
        if world.get_node_id(process) != NodeId::Backend {
            update_set(
                &mut self.access.process_exclusions,
                (process, notebook),
                !is_member,
            );
            world.observe(
                process,
                Observation::AccessChangeHandled {
                    notebook,
                    is_member,
                },
            );
            if !is_member {
                (self.access.notification_times).insert((client, notebook), world.now);
            }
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
